//! Chooses mirrors for racks that relay.
//!
//! To the uplinks such a rack is one large partition, so the [search](crate::listing) first runs on whole racks. It then
//! runs on the partitions, within the [`Bounds`] that this has set.

use std::ops::BitOr;

use rayon::prelude::*;
use stratum_base::Partition;
use stratum_kernels::Pages;
use stratum_plan::Racks;

use crate::partition_set::PartitionSet;
use crate::tolls::Terms;

/// The share of a rack's room that is for each vertex's first mirror there.
const FIRST_SHARE: f64 = 0.8;

impl Terms {
    /// Those for whole racks.
    pub fn of_racks(&self, racks: &Racks) -> Self {
        let members = || racks.each().map(|rack| rack.start as usize..rack.end as usize);
        let size = self.room.len() as f64 / members().len() as f64;
        Self {
            room: members()
                .map(|it| (FIRST_SHARE * self.room[it].iter().sum::<u64>() as f64) as u64)
                .collect(),
            shares: members().map(|it| self.shares[it].iter().sum::<f64>() / size).collect(),
            most_listed: (FIRST_SHARE * size * self.most_listed as f64) as u64,
            may_move_tiles: false,
            ..*self
        }
    }
}

/// What a search on whole racks has decided.
pub(crate) struct Bounds<'a, const W: usize> {
    pub racks: &'a Racks,
    /// By partition, all those of its rack.
    pub mates: Vec<PartitionSet<W>>,
    /// By partition, its relays. Their racks' rows pass through them, so a sum or a total there costs nothing more.
    pub relays: Vec<PartitionSet<W>>,
    /// By vertex, the partitions of the racks that hold it.
    pub holders: Pages<PartitionSet<W>>,
    /// By vertex and stored direction, those of the racks that sum for it.
    pub sites: Vec<PartitionSet<W>>,
}

impl<'a, const W: usize> Bounds<'a, W> {
    /// `holders` and `sites` are sets of racks.
    pub fn new(
        racks: &'a Racks,
        mut holders: Pages<PartitionSet<W>>,
        mut sites: Vec<PartitionSet<W>>,
    ) -> Self {
        let set = |all: &mut dyn Iterator<Item = u32>| {
            all.map(|it| PartitionSet::of(it as usize)).fold(PartitionSet::EMPTY, BitOr::bitor)
        };
        let members = Vec::from_iter(racks.each().map(|mut rack| set(&mut rack)));
        holders.par_iter_mut().chain(&mut sites).for_each(|set| {
            std::mem::replace(set, PartitionSet::EMPTY).each(|rack| *set |= members[rack]);
        });
        let each = racks.each().flatten().map(Partition).map(|home| {
            let mates = members[racks.of(home)];
            (mates, set(&mut racks.each().map(|rack| racks.relay(Partition(rack.start), home).0)) - mates)
        });
        let (mates, relays) = each.unzip();
        Self { racks, mates, relays, holders, sites }
    }

    /// The relays that the total of one of `home`'s vertices passes through.
    pub fn relays_of(&self, vertex: u32, home: usize) -> PartitionSet<W> {
        self.holders[vertex as usize] & self.relays[home]
    }

    /// The partition next to `site` on the way to `home`.
    pub fn next_hop(&self, site: usize, home: usize) -> usize {
        Some(self.racks.relay(Partition(site as u32), Partition(home as u32)).index())
            .filter(|&it| it != site)
            .unwrap_or(home)
    }
}
