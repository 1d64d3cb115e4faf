//! The job file: what to train, on what, and where.

mod cluster;
mod learning;
mod load;
mod validate;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use cluster::{ClusterSpec, EtcdSpec, Launcher, PlanSpec, Ports, Stash};
pub use learning::*;

/// A parsed job file. Paths have been resolved against the file's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Job {
    /// An imported dataset.
    pub dataset: String,
    /// The run's folder.
    pub run: PathBuf,
    /// The network to train.
    pub model: ModelSpec,
    /// How gradients become steps.
    #[serde(default)]
    pub optimizer: OptimizerSpec,
    /// How long to train, and what to keep.
    #[serde(default)]
    pub training: TrainingSpec,
    /// The machines.
    #[serde(default)]
    pub cluster: ClusterSpec,
    /// Choices taken away from the planner.
    #[serde(default)]
    pub plan: PlanSpec,
}
