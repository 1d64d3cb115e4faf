//! The `[cluster]` and `[plan]` tables. Nothing here changes a bit of the result.

use serde::{Deserialize, Serialize};
use stratum_base::{ByteRate, ByteSize};

/// The `[cluster]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSpec {
    /// How many nodes there are in all.
    pub nodes: Option<u32>,
    /// How many machines they are spread over.
    pub machines: Option<u32>,
    /// The hard cap on each node's memory.
    pub memory: Option<ByteSize>,
    /// The most that a node may spill. Left out: its share of what is free.
    pub disk: Option<ByteSize>,
    /// Each machine's cores. This and the keys below are measured when left out.
    pub cores: Option<u32>,
    /// The memory that each machine has for its nodes together.
    pub machine_memory: Option<ByteSize>,
    /// One core's speed at dense float32 products.
    pub core_gflops: Option<f64>,
    /// How fast each machine's disk writes and reads.
    pub disk_rate: Option<ByteRate>,
    /// How fast each machine's network link carries data, each way.
    pub link_rate: Option<ByteRate>,
}

/// The `[plan]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlanSpec {
    /// Pins the number of partitions.
    pub partitions: Option<u32>,
    /// Pins the number of stages.
    pub stages: Option<u32>,
    /// Pins how many graph layers each stage has. The first also has the encoder, the last the head.
    pub layers_per_stage: Option<Vec<usize>>,
    /// Pins the degree (in and out together) above which a vertex is split.
    pub hub_degree: Option<u64>,
    /// Pins what every layer does with its activations.
    pub stash: Option<Stash>,
    /// Pins each node's number of threads.
    pub threads: Option<u32>,
    /// Deals the tiles to partitions at random, from this seed.
    pub random_tiles: Option<u64>,
    /// Considers only grids that leave no node idle.
    pub use_all_nodes: bool,
}

/// What a layer does with the activations that its backward pass needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stash {
    /// Holds them in memory.
    Keep,
    /// Drops them, and computes them again.
    Recompute,
    /// Writes them to disk, and reads them back.
    Spill,
}

impl PlanSpec {
    /// The number of stages, if either key pins it.
    pub fn pinned_stages(&self) -> Option<u32> {
        self.stages.or(self.layers_per_stage.as_ref().map(|layers| layers.len() as u32))
    }
}
