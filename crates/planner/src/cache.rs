//! The disk that machines give to their copies of the dataset, before anything is spilled.

use serde::{Deserialize, Serialize};
use stratum_graph::Meta;

use crate::resources::Resources;

/// Which tiles a machine keeps on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cache {
    /// None that a plan counts: the machine is emulated or imagined.
    #[default]
    Nothing,
    /// Those that its nodes read.
    Needed,
    /// Also a spare of those that only its neighbour needs.
    NeededAndSpare,
}

/// The most disk that one partition takes in a cache, and that all do.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Footprint {
    /// Its tiles, and the hubs that it mirrors.
    needed_bytes: u64,
    /// Its tiles alone.
    spare_bytes: u64,
    dataset_bytes: u64,
}

impl Footprint {
    /// For partitions that store up to so many tiles, edges in either direction, and mirrors.
    pub fn new(meta: &Meta, tiles: u64, edges: u64, mirrors: u64) -> Self {
        Self {
            needed_bytes: meta.copy_bytes(tiles, edges, mirrors),
            spare_bytes: meta.copy_bytes(tiles, edges, 0),
            dataset_bytes: meta.copy_bytes(meta.tiles().into(), meta.edges, 0),
        }
    }

    /// The same with only a `share` of the mirrors.
    pub fn shrunk(self, share: f64) -> Self {
        Self {
            needed_bytes: self.spare_bytes + (share * (self.needed_bytes - self.spare_bytes) as f64) as u64,
            ..self
        }
    }

    /// Each machine's cache, given each node's machine. Who is whose neighbour changes when a machine is lost, so
    /// each is charged for the most demanding one.
    pub fn by_machine(&self, resources: &Resources, stages: usize, machine_of: &[u32]) -> Vec<u64> {
        let (mut needed, mut unshared) =
            (vec![0; resources.machines.len()], vec![0; resources.machines.len()]);
        for row in machine_of.chunks(stages) {
            for same in row.chunk_by(u32::eq) {
                needed[same[0] as usize] += self.needed_bytes;
                unshared[same[0] as usize] += if same.len() == stages { self.spare_bytes } else { 0 };
            }
        }
        let spare = unshared.into_iter().max().unwrap_or(0);
        let cached = |needed: u64| match resources.cache {
            Cache::Nothing => 0,
            Cache::Needed => needed.min(self.dataset_bytes),
            Cache::NeededAndSpare => (needed + spare).min(self.dataset_bytes),
        };
        needed.into_iter().map(cached).collect()
    }
}
