//! The disk that machines give to their copies of the dataset.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_base::Rack;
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
    /// Also a spare of those that only its neighbour, or its neighbour's rack, needs.
    NeededAndSpare,
}

impl Cache {
    /// That of a job's machines, if they fetch their tiles.
    pub(crate) fn of(job: &Job) -> Self {
        if job.keeps_spare_tiles() { Self::NeededAndSpare } else { Self::Needed }
    }

    /// What each machine caches, given their `racks`, each partition's footprint and each node's machine. Who is whose
    /// neighbour changes when a machine is lost, so each is charged for the most demanding one.
    pub(crate) fn bytes(
        self,
        racks: &[Option<Rack>],
        footprints: &[Footprint],
        machine_of: &[u32],
    ) -> Vec<u64> {
        let stages = machine_of.len() / footprints.len();
        let mut sizes = BTreeMap::<_, u64>::new();
        BTreeSet::from_iter(machine_of)
            .into_iter()
            .for_each(|&it| *sizes.entry(racks[it as usize]).or_default() += 1);
        let [mut needed, mut unshared] = [(); 2].map(|()| vec![0; racks.len()]);
        for (row, footprint) in machine_of.chunks(stages).zip(footprints) {
            row.chunk_by(u32::eq).for_each(|same| needed[same[0] as usize] += footprint.needed_bytes);
            let goes_too =
                |&it: &u32| it == row[0] || (sizes.len() > 1 && racks[it as usize] == racks[row[0] as usize]);
            unshared[row[0] as usize] += if row.iter().all(goes_too) { footprint.spare_bytes } else { 0 };
        }
        let (spare, whole) = (unshared.into_iter().max().unwrap_or(0), footprints[0].dataset_bytes);
        // The machines outside a rack that has most of them share its spare tiles.
        let (largest, all) = (sizes.values().copied().max().unwrap_or(0), sizes.values().sum::<u64>());
        let neighbours = |rack| if sizes[rack] < largest { largest.div_ceil(all - largest) } else { 1 };
        let cached = |(needed, rack): (u64, _)| match self {
            Self::Needed => needed.min(whole),
            Self::NeededAndSpare if needed > 0 => (needed + neighbours(rack) * spare).min(whole),
            _ => 0,
        };
        needed.into_iter().zip(racks).map(cached).collect()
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
