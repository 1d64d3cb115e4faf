//! The job file: what to train, on what, and where.

mod cluster;
mod learning;
mod load;
mod validate;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use cluster::{ClusterSpec, EtcdSpec, Launcher, Network, PlanSpec, Ports, Stash};
pub use learning::*;

/// A parsed job file. Paths have been resolved against the file's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Job {
    /// An imported dataset.
    pub dataset: String,
    /// The seal that import printed. A dataset with any other is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset_seal: Option<String>,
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

impl Job {
    /// Whether the dataset is in a bucket, and not in a folder.
    pub fn reads_a_bucket(&self) -> bool {
        stratum_base::is_url(&self.dataset)
    }

    /// Whether emulated machines read the dataset's own folder. Otherwise they keep copies, as real ones do.
    pub fn can_read_in_place(&self) -> bool {
        !self.reads_a_bucket() && !stratum_base::private::hides_others_writes(self.dataset.as_ref())
    }

    /// The most versions by which any weights that a batch reads are behind it: the job file's `staleness`.
    pub fn staleness_bound(&self) -> u64 {
        self.training.oldest_age(u64::MAX, &self.optimizer)
    }

    /// From this many edges on, a plan's are counted by the machines and not by the submitter.
    pub fn edges_for_machines(&self) -> u64 {
        match (self.cluster.launcher, self.cluster.count_on_machines) {
            (Launcher::Local, _) | (_, Some(false)) => u64::MAX,
            (_, Some(true)) => 0,
            (_, None) => 1 << 30,
        }
    }

    /// Whether plans must have room to cache the tiles that only one machine needs on a second. A bucket seldom fails.
    pub fn keeps_spare_tiles(&self) -> bool {
        self.cluster.spare_tiles.unwrap_or(!self.reads_a_bucket())
    }
}
