//! The disk that machines give to their copies of the dataset.

use serde::{Deserialize, Serialize};
use stratum_graph::Meta;
use stratum_job::Job;

/// Which tiles a machine keeps on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cache {
    /// None that a plan counts: the machine is imagined, or reads the folder of its host.
    #[default]
    Nothing,
    /// Those that its nodes read.
    Needed,
    /// Also a spare of those that only its neighbour needs.
    NeededAndSpare,
}

impl Cache {
    /// That of a job's machines, if they fetch their tiles.
    pub(crate) fn of(job: &Job) -> Self {
        if job.keeps_spare_tiles() { Self::NeededAndSpare } else { Self::Needed }
    }

    /// What each of so many machines caches, given each partition's footprint and each node's machine. Who is whose
    /// neighbour changes when a machine is lost, so each is charged for the most demanding one.
    pub(crate) fn bytes(self, machines: usize, footprints: &[Footprint], machine_of: &[u32]) -> Vec<u64> {
        let stages = machine_of.len() / footprints.len();
        let [mut needed, mut unshared] = [(); 2].map(|()| vec![0; machines]);
        for (row, footprint) in machine_of.chunks(stages).zip(footprints) {
            for same in row.chunk_by(u32::eq) {
                needed[same[0] as usize] += footprint.needed_bytes;
                unshared[same[0] as usize] += if same.len() == stages { footprint.spare_bytes } else { 0 };
            }
        }
        let (spare, whole) = (unshared.into_iter().max().unwrap_or(0), footprints[0].dataset_bytes);
        let cached = |needed: u64| match self {
            Self::Needed => needed.min(whole),
            Self::NeededAndSpare if needed > 0 => (needed + spare).min(whole),
            _ => 0,
        };
        needed.into_iter().map(cached).collect()
    }
}

/// The disk that one partition takes in a cache, and that all do.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Footprint {
    /// Its tiles, and the hubs that it mirrors.
    needed_bytes: u64,
    /// Its tiles alone.
    spare_bytes: u64,
    dataset_bytes: u64,
}

impl Footprint {
    /// For a partition that stores so many tiles, edges in either direction, and mirrors.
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
}
