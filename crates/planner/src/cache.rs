//! The disk that machines give to their copies of the dataset and to checkpoints, before anything is spilled.

use serde::{Deserialize, Serialize};
use stratum_graph::Meta;
use stratum_job::{Job, KeepEpochs};
use stratum_model::{Model, Optimizer};

use crate::resources::Resources;

/// The latest checkpoints, all of which may fall to one machine. Older ones that are kept are spread over all.
const LATEST_CHECKPOINTS: u64 = 3;

/// A machine may also hold the first, the best, the one that its nodes started from, one that they are writing,
/// and one that is not yet saved.
const OTHER_CHECKPOINTS: u64 = 5;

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

/// The disk that checkpoints take on each of so many machines.
///
/// A job that keeps all its epochs may mean to stop long before its last, so only its latest are counted.
pub(crate) fn checkpoint_bytes(job: &Job, model: &Model, machines: usize) -> u64 {
    let Job { training, optimizer, cluster, .. } = job;
    let sets = training.staleness + 1 + Optimizer::moments(optimizer) as u64;
    let each = 4 * sets * model.parameters.iter().map(|it| it.entries() as u64).sum::<u64>();
    let kept = match training.keep_epochs {
        KeepEpochs::All => LATEST_CHECKPOINTS,
        KeepEpochs::Latest(count) => count,
    };
    let kept = kept.min(training.epochs.div_ceil(training.save_every));
    let older = kept.saturating_sub(LATEST_CHECKPOINTS).saturating_mul(cluster.copies().into());
    each.saturating_mul(OTHER_CHECKPOINTS + kept.min(LATEST_CHECKPOINTS + older.div_ceil(machines as u64)))
}

/// What a grid leaves of its machines' disks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Disks {
    /// What every node may spill.
    pub spill_bytes: u64,
    /// The first machine that has no room for its tiles and checkpoints.
    pub overfull: Option<Overfull>,
}

/// A machine whose disk cannot hold its tiles and checkpoints.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Overfull {
    pub cached_bytes: u64,
    pub checkpoint_bytes: u64,
    pub disk_bytes: u64,
}

impl Disks {
    /// Given each partition's footprint and each node's machine. Who is whose neighbour changes when a machine
    /// is lost, so each is charged for the most demanding one.
    pub fn new(
        resources: &Resources,
        footprints: &[Footprint],
        machine_of: &[u32],
        checkpoint_bytes: u64,
    ) -> Self {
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
        let all_checkpoints = checkpoint_bytes.saturating_mul(resources.machines.len() as u64);
        let shared = resources
            .host
            .map(|host| host.disk_bytes.saturating_sub(all_checkpoints) / machine_of.len() as u64);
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
            let (disk_bytes, taken) =
                (machine.hardware.disk_bytes, cached_bytes.saturating_add(checkpoint_bytes));
            if taken > disk_bytes {
                disks.overfull.get_or_insert(Overfull { cached_bytes, checkpoint_bytes, disk_bytes });
            }
            disks.spill_bytes = disks.spill_bytes.min(disk_bytes.saturating_sub(taken) / nodes);
        }
        disks
    }
}
