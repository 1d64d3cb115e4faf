//! Merges tiles in pairs, level by level, while there are pairs tied far more strongly than by chance.

use stratum_base::progress;

use super::{ROWS, TileGraph, plus};

/// A tie counts if it is this many times what two groups of those sizes would have at random.
const ABOVE_CHANCE: f64 = 2.0;

/// A level must be smaller than the one before by this factor.
const LEAST_SHRINKAGE: f64 = 0.97;

/// A coarser view of the level before it.
pub(super) struct Level {
    /// For each member of the finer level, its group here.
    pub group_of: Vec<u32>,
    pub graph: TileGraph,
}

/// Ever coarser views of `tiles`.
pub(super) fn levels(tiles: &TileGraph, partitions: u32) -> Vec<Level> {
    // No group outgrows a partition, so that partitions can be filled evenly.
    let largest_rows = tiles.total()[ROWS] / f64::from(partitions);
    let mut levels: Vec<Level> = Vec::new();
    loop {
        let finer = levels.last().map_or(tiles, |level| &level.graph);
        let level = contract(finer, &mates(finer, largest_rows));
        if level.graph.loads.len() as f64 > finer.loads.len() as f64 * LEAST_SHRINKAGE {
            return levels;
        }
        levels.push(level);
    }
}

/// Pairs members off, the densest ties first. A member left over is its own mate.
fn mates(graph: &TileGraph, largest_rows: f64) -> Vec<u32> {
    let rows = |member: u32| graph.loads[member as usize][ROWS];
    // Each row has ties of strength 1 in all, so by chance two rows are tied by 1 / rows.
    let least_density = ABOVE_CHANCE / graph.total()[ROWS];
    let mut pairs = Vec::new();
    for (a, ties) in (0..).zip(&graph.ties) {
        let fitting = ties.iter().filter(|&&(b, _)| a < b && rows(a) + rows(b) <= largest_rows);
        let rated = fitting.map(|&(b, strength)| (f64::from(strength) / (rows(a) * rows(b)), a, b));
        pairs.extend(rated.filter(|&(density, ..)| density > least_density));
    }
    progress::bounded(|| pairs.sort_by(|x, y| y.0.total_cmp(&x.0)));
    let mut mates: Vec<u32> = (0..graph.loads.len() as u32).collect();
    for (_, a, b) in pairs {
        if mates[a as usize] == a && mates[b as usize] == b {
            mates.swap(a as usize, b as usize);
        }
    }
    mates
}

/// Groups are numbered in the order of their first members, which keeps the dataset's order.
fn contract(graph: &TileGraph, mates: &[u32]) -> Level {
    let (mut group_of, mut loads) = (Vec::<u32>::new(), Vec::new());
    for (&mate, &load) in mates.iter().zip(&graph.loads) {
        let group = group_of.get(mate as usize).copied().unwrap_or_else(|| {
            loads.push([0.0; 3]);
            loads.len() as u32 - 1
        });
        loads[group as usize] = plus(loads[group as usize], load);
        group_of.push(group);
    }
    let groups = &group_of;
    let ties = graph.ties.iter().zip(groups).flat_map(|(ties, &group)| {
        ties.iter().map(move |&(other, strength)| (group, groups[other as usize], strength))
    });
    Level { graph: TileGraph::new(loads, ties), group_of }
}
