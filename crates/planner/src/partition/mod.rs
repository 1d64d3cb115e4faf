//! Deals tiles to partitions so that few rows cross, and rows, edges and traffic are all shared out as wanted.
//!
//! The method is multilevel: merge tiles that belong together into ever larger groups, place the
//! groups, then take them apart again and move what is misplaced at each level. Communities thus move
//! whole, which evens out the loads without cutting anything.

mod coarsen;
mod refine;
mod relieve;

use stratum_base::{Partition, progress};
use stratum_graph::Meta;
use stratum_graph::summary::{Group, Summary};
use stratum_plan::Racks;

use refine::Deal;

/// What a tile adds to its partition, by [`ROWS`], [`EDGES`] and [`TRAFFIC`].
pub(crate) type Load = [f64; 3];
/// Rows held, which decide memory and dense work.
pub(crate) const ROWS: usize = 0;
/// Edges summed.
pub(crate) const EDGES: usize = 1;
/// Rows exchanged.
pub(crate) const TRAFFIC: usize = 2;

/// Tiles, or groups of them, and how strongly they are tied to each other.
#[derive(Clone, Debug, Default)]
pub(crate) struct TileGraph {
    pub loads: Vec<Load>,
    /// For each tile, other tiles with about the rows that keeping the two together saves. Symmetric.
    pub ties: Vec<Vec<(u32, f32)>>,
}

impl TileGraph {
    /// Builds the graph from ties that may be one-sided or repeated.
    pub fn new(loads: Vec<Load>, one_sided: impl Iterator<Item = (u32, u32, f32)>) -> Self {
        let mut ties = vec![Vec::new(); loads.len()];
        for (a, b, strength) in one_sided.filter(|(a, b, _)| a != b) {
            ties[a as usize].push((b, strength / 2.0));
            ties[b as usize].push((a, strength / 2.0));
        }
        for list in &mut ties {
            progress::note();
            list.sort_by_key(|&(other, _)| other);
            list.dedup_by(|next, kept| {
                kept.1 += if next.0 == kept.0 { next.1 } else { 0.0 };
                next.0 == kept.0
            });
            list.shrink_to_fit();
        }
        Self { loads, ties }
    }

    /// Each partition's load, given the owner of each tile.
    pub fn loads_by_owner(&self, owners: impl Iterator<Item = u32>, partitions: u32) -> Vec<Load> {
        let mut loads = vec![[0.0; 3]; partitions as usize];
        for (owner, &load) in owners.zip(&self.loads) {
            loads[owner as usize] = plus(loads[owner as usize], load);
        }
        loads
    }

    /// The graph of some `members`, which are in order.
    fn within(&self, members: &[u32]) -> Self {
        let inside =
            |&(other, strength): &(u32, f32)| Some((members.binary_search(&other).ok()? as u32, strength));
        let each = members
            .iter()
            .map(|&it| (self.loads[it as usize], self.ties[it as usize].iter().filter_map(inside).collect()));
        let (loads, ties) = progress::bounded(|| each.unzip());
        Self { loads, ties }
    }

    pub fn total(&self) -> Load {
        self.loads.iter().fold([0.0; 3], |sum, load| plus(sum, *load))
    }
}

/// A dataset's tiles, which are dealt in the groups of its summary.
pub(crate) struct Tiles {
    pub groups: TileGraph,
    tiles: usize,
    pub tiles_a_group: usize,
}

impl Tiles {
    pub fn new(meta: &Meta, groups: &[Group]) -> Self {
        let tiles_a_group = Summary::tiles_a_group(meta) as usize;
        let rows = (tiles_a_group * meta.tile_rows) as u64;
        let load = |(at, it): (u64, &Group)| {
            [rows.min(meta.vertices - at * rows), it.edges, it.traffic].map(|it| it as f64)
        };
        let ties =
            (0..).zip(groups).flat_map(|(a, it)| it.ties.iter().map(move |&(b, strength)| (a, b, strength)));
        Self {
            groups: TileGraph::new((0..).zip(groups).map(load).collect(), ties),
            tiles: meta.tiles() as usize,
            tiles_a_group,
        }
    }

    /// Whether they are in groups. Partitions are then so large that runs of the order cut hardly more than the best deal.
    pub fn are_many(&self) -> bool {
        self.tiles_a_group > 1
    }

    /// As [`split_by_rack`].
    pub fn split(&self, shares: &[f64], racks: &Racks) -> Vec<Partition> {
        self.by_tile(&split_by_rack(&self.groups, shares, racks))
    }

    /// As [`rebalance`].
    pub fn rebalance(&self, owners: &[Partition], shares: &[f64], unexplained: &[Load]) -> Vec<Partition> {
        self.by_tile(&rebalance(&self.groups, &self.by_group(owners), shares, unexplained))
    }

    /// Deals the tiles that have no owner, and fills the partitions that have no tiles. Few others move, if any.
    pub fn hand_over(&self, owners: &[Option<Partition>], shares: &[f64]) -> Vec<Partition> {
        let owners = Vec::from_iter(owners.iter().copied().step_by(self.tiles_a_group));
        self.by_tile(&Deal::handed_over(&self.groups, shares, &owners))
    }

    /// As [`relieve::relieve`].
    pub fn relieve(&self, owners: &[Partition], shares: &[f64], room: &[f64]) -> Vec<Partition> {
        self.by_tile(&relieve::relieve(&self.groups, &self.by_group(owners), shares, room))
    }

    /// Each partition's load, given the owner of each tile.
    pub fn loads_by_owner(&self, owners: &[Partition], partitions: u32) -> Vec<Load> {
        self.groups.loads_by_owner(self.by_group(owners).iter().map(|owner| owner.0), partitions)
    }

    pub fn by_tile(&self, owners: &[Partition]) -> Vec<Partition> {
        (0..self.tiles).map(|tile| owners[tile / self.tiles_a_group]).collect()
    }

    pub fn by_group(&self, owners: &[Partition]) -> Vec<Partition> {
        owners.iter().copied().step_by(self.tiles_a_group).collect()
    }
}

fn plus(a: Load, b: Load) -> Load {
    std::array::from_fn(|kind| a[kind] + b[kind])
}

/// The owner of each tile, given each partition's size over the mean. There must be at least as many tiles as
/// partitions; none is left empty.
fn split(tiles: &TileGraph, shares: &[f64]) -> Vec<Partition> {
    let levels = coarsen::levels(tiles, shares.len() as u32);
    let coarsest = levels.last().map_or(tiles, |level| &level.graph);
    let mut owners = Deal::start(coarsest, shares);
    for level in levels.iter().rev() {
        let placed = Deal::new(&level.graph, shares, owners).refined();
        owners = level.group_of.iter().map(|&group| placed[group as usize]).collect();
    }
    Deal::new(tiles, shares, owners).finished()
}

/// The same, but the tiles are first dealt to racks. A community that no partition holds then stays in one of those.
fn split_by_rack(tiles: &TileGraph, shares: &[f64], racks: &Racks) -> Vec<Partition> {
    if racks.each().len() == 0 {
        return split(tiles, shares);
    }
    let over_mean = |sizes: &[f64]| {
        Vec::from_iter(sizes.iter().map(|size| size * sizes.len() as f64 / sizes.iter().sum::<f64>()))
    };
    let within = || racks.each().map(|rack| (rack.start, &shares[rack.start as usize..rack.end as usize]));
    let homes = split(tiles, &over_mean(&Vec::from_iter(within().map(|(_, shares)| shares.iter().sum()))));
    let mut owners = homes.clone();
    for (rack, (first, shares)) in (0..).map(Partition).zip(within()) {
        let members = Vec::from_iter((0..homes.len() as u32).filter(|&tile| homes[tile as usize] == rack));
        for (&tile, owner) in members.iter().zip(split(&tiles.within(&members), &over_mean(shares))) {
            owners[tile as usize] = Partition(first + owner.0);
        }
    }
    rebalance(tiles, &owners, shares, &[])
}

/// Brings `owners` to their shares by moving few tiles, given each partition's load that its tiles do not
/// explain, such as mirrors.
fn rebalance(
    tiles: &TileGraph,
    owners: &[Partition],
    shares: &[f64],
    unexplained: &[Load],
) -> Vec<Partition> {
    Deal::new(tiles, shares, owners.iter().map(|owner| owner.0).collect()).burdened(unexplained).finished()
}

/// Deals the tiles like shuffled cards.
pub(crate) fn at_random(tiles: u32, partitions: u32, seed: u64) -> Vec<Partition> {
    let mut owners: Vec<_> = (0..tiles).map(|tile| Partition(tile % partitions)).collect();
    fastrand::Rng::with_seed(seed).shuffle(&mut owners);
    owners
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cliques of 10 tiles whose members are scattered over the order; the first half is thrice as dense.
    pub(super) fn scattered_cliques(cliques: u32) -> TileGraph {
        let tiles = 10 * cliques;
        let density = |tile: u32| if tile % cliques < cliques / 2 { 3.0 } else { 1.0 };
        let loads = (0..tiles).map(|tile| [256.0, density(tile), density(tile)]).collect();
        let ties = (0..tiles).flat_map(|a| (0..10).map(move |i| (a, a % cliques + i * cliques, 25.0)));
        TileGraph::new(loads, ties)
    }

    #[test]
    fn communities_stay_whole_and_every_load_is_even() {
        let tiles = scattered_cliques(40);
        let owners = split(&tiles, &[1.0; 5]);
        assert!((0..400).all(|tile| owners[tile] == owners[tile % 40]));
        let loads = tiles.loads_by_owner(owners.iter().map(|owner| owner.0), 5);
        assert_eq!(loads, [[80.0 * 256.0, 160.0, 160.0]; 5]);
    }

    #[test]
    fn partitions_get_their_shares_and_a_change_of_shares_moves_few_tiles() {
        let (tiles, shares) = (scattered_cliques(40), [0.5, 1.125, 1.125, 1.125, 1.125]);
        let even = split(&tiles, &[1.0; 5]);
        let moved = rebalance(&tiles, &even, &shares, &[]);
        assert!(even.iter().zip(&moved).filter(|(was, is)| was != is).count() <= 60);
        for owners in [split(&tiles, &shares), moved] {
            let loads = tiles.loads_by_owner(owners.iter().map(|owner| owner.0), 5);
            assert_eq!(
                Vec::from_iter(loads.iter().map(|load| load[ROWS] / 256.0)),
                shares.map(|it| 80.0 * it)
            );
        }
    }

    #[test]
    fn a_community_of_two_partitions_stays_in_one_rack() {
        let tiles = TileGraph { loads: vec![[256.0, 1.0, 1.0]; 60], ..scattered_cliques(6) };
        let racks = Racks::new([4, 2, 6]);
        let is_whole =
            |owners: &[Partition]| (0..60).all(|tile| racks.of(owners[tile]) == racks.of(owners[tile % 6]));
        let owners = split_by_rack(&tiles, &[1.0; 12], &racks);
        assert!(is_whole(&owners), "{owners:?}");
        assert!(!is_whole(&split(&tiles, &[1.0; 12])));
        assert!((0..12).all(|partition| owners.iter().filter(|owner| owner.0 == partition).count() == 5));
    }

    #[test]
    fn no_partition_is_empty_or_more_than_a_tile_ahead() {
        let tiles = scattered_cliques(3);
        for partitions in 1..=30 {
            let owners = split(&tiles, &vec![1.0; partitions as usize]);
            for partition in 0..partitions {
                let owned = owners.iter().filter(|owner| owner.0 == partition).count() as u32;
                assert!((30 / partitions..=30u32.div_ceil(partitions)).contains(&owned));
            }
        }
    }
}
