//! Which machines need which tiles, and who seeds each.

use std::collections::BTreeMap;

use stratum_base::{Partition, TileId};

/// Consecutive tiles go to the same seeder in runs of this many, which keeps reads from the source long.
const SEEDED_RUN: u32 = 16;
/// With fewer partitions, deputies would spare the source little, and each would keep much that no plan has counted.
const FEWEST_FOR_DEPUTIES: usize = 4;

/// A plan, as far as the dataset is concerned.
#[derive(Clone, Debug)]
pub struct Shares {
    /// The partition that owns each tile.
    pub owners: Vec<Partition>,
    /// For each partition, the machines that the plan gives a node of it, each once.
    pub holders: Vec<Vec<String>>,
    /// The degree above which a vertex is mirrored.
    pub hub_degree: u64,
    /// How many vertices are above it.
    pub hubs: u64,
    /// For each partition, the other vertices that it mirrors. It may be empty for none at all.
    pub listed: Vec<Vec<u32>>,
}

impl Shares {
    pub(crate) fn tiles_of(&self, partition: Partition) -> Vec<TileId> {
        (0..)
            .map(TileId)
            .zip(&self.owners)
            .filter(|&(_, &owner)| owner == partition)
            .map(|(tile, _)| tile)
            .collect()
    }

    /// Who seeds a tile while its `seeder` does not answer. All machines name the same, and its tiles are spread over all others.
    pub(crate) fn deputy(&self, seeder: &str, tile: TileId) -> Option<&str> {
        let first = tile.index() % self.holders.len();
        let mut all = self.holders.iter().cycle().skip(first).take(self.holders.len()).flatten();
        all.find(|it| *it != seeder).map(String::as_str).filter(|_| self.holders.len() >= FEWEST_FOR_DEPUTIES)
    }

    /// Groups things by the seeder of their tile, and by partition so that any holder has a whole group.
    pub(crate) fn by_seeder<T>(&self, items: impl IntoIterator<Item = (TileId, T)>) -> Vec<(&str, Vec<T>)> {
        let mut groups = BTreeMap::<_, Vec<T>>::new();
        for (tile, item) in items {
            let owner = self.owners[tile.index()];
            let holders = &self.holders[owner.index()];
            let seeder = holders[(tile.0 / SEEDED_RUN) as usize % holders.len()].as_str();
            groups.entry((seeder, owner)).or_default().push(item);
        }
        groups.into_iter().map(|((seeder, _), group)| (seeder, group)).collect()
    }
}
