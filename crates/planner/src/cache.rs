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

/// What a grid leaves of its machines' disks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Disks {
    /// What every node may spill.
    pub spill_bytes: u64,
    /// The first machine that has no room for its tiles.
    pub overfull: Option<Overfull>,
}

/// A machine whose disk cannot hold its tiles.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Overfull {
    pub cached_bytes: u64,
    pub disk_bytes: u64,
}

impl Disks {
    /// Given each partition's footprint and each node's machine. Who is whose neighbour changes when a machine
    /// is lost, so each is charged for the most demanding one.
    pub fn new(resources: &Resources, footprints: &[Footprint], machine_of: &[u32]) -> Self {
        let stages = machine_of.len() / footprints.len();
        let [mut nodes, mut needed, mut unshared] = [(); 3].map(|()| vec![0; resources.machines.len()]);
        for (row, footprint) in machine_of.chunks(stages).zip(footprints) {
            for same in row.chunk_by(u32::eq) {
                nodes[same[0] as usize] += same.len() as u64;
                needed[same[0] as usize] += footprint.needed_bytes;
                unshared[same[0] as usize] += if same.len() == stages { footprint.spare_bytes } else { 0 };
            }
        }
        let (spare, whole) = (unshared.into_iter().max().unwrap_or(0), footprints[0].dataset_bytes);
        let shared = resources.host.map(|host| host.disk_bytes / machine_of.len() as u64);
        let spill_bytes = resources.spill_bytes.into_iter().chain(shared).min().unwrap_or(u64::MAX);
        let mut disks = Self { spill_bytes, overfull: None };
        for ((machine, nodes), needed) in
            resources.machines.iter().zip(nodes).zip(needed).filter(|it| it.0.1 > 0)
        {
            let cached_bytes = match resources.cache {
                Cache::Nothing => 0,
                Cache::Needed => needed.min(whole),
                Cache::NeededAndSpare => (needed + spare).min(whole),
            };
            let disk_bytes = machine.hardware.disk_bytes;
            if cached_bytes > disk_bytes {
                disks.overfull.get_or_insert(Overfull { cached_bytes, disk_bytes });
            }
            disks.spill_bytes = disks.spill_bytes.min(disk_bytes.saturating_sub(cached_bytes) / nodes);
        }
        disks
    }
}
