//! Draws the small subgraphs that sampled steps train on. Each follows from the dataset, the seed and its step's number.
//!
//! Two kinds take turns, because each alone misses the signal of some graphs (`journal/sampled-steps.md`):
//!
//! - **Blocks,** on even steps, as in Cluster-GCN (Chiang et al., 2019): the next tiles of a shuffled order, and the
//!   largest hubs. Edges between tiles are dropped, and those of hubs are kept.
//! - **Neighbourhoods,** on odd steps, as in GraphSAGE (Hamilton et al., 2017): the next training vertices of a shuffled
//!   order, two hops of random in-neighbours, and all edges among them.
//!
//! Many steps are drawn together, so that the dataset is read in a few `sweep`s from its start to its end.

mod shuffle;
mod subgraph;
mod sweep;

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::TileId;

use self::shuffle::{Shuffle, mix};
use self::subgraph::Choice;
pub use self::subgraph::Subgraph;
use crate::partial::Part;
use crate::table::Table;
use crate::{Dataset, Meta, Vertex};

/// How many in-neighbours each vertex brings along in each hop.
const FANOUTS: [u32; 2] = [10, 5];
/// So a training vertex comes with at most so many rows, its own included.
const ROWS_A_SEED: usize = (1 + FANOUTS[0] * (1 + FANOUTS[1])) as usize;

const MOST_HUBS: usize = 256;
/// A hub has at least so many edges, in and out together.
const HUB_DEGREE: u64 = 2000;

/// Steps are drawn together while their subgraphs take at most this much, at their largest.
const GROUP_BYTES: u64 = 256 << 20;

/// Is told of parts before they are read, and puts them into the dataset if that is a partial copy.
pub type Fetch<'a> = &'a (dyn Fn(&[Part]) -> Result<()> + Sync);

/// A dataset to take subgraphs from.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    /// It need hold only what is fetched.
    pub dataset: &'a Dataset,
    /// Fetches that.
    pub fetch: Fetch<'a>,
    /// The splits whose labels are read, such as [`Vertex::TRAIN`]. All other vertices get zeros.
    pub labelled: u8,
}

/// Draws the subgraph of any step.
pub struct Sampler<'a> {
    source: Source<'a>,
    seed: u64,
    rows: usize,
    /// By id.
    hubs: Vec<u32>,
    /// Those that have training vertices.
    tiles: Vec<TrainingTile>,
}

struct TrainingTile {
    tile: TileId,
    /// The training vertices of this tile and all before it.
    so_far: u32,
    is_training: [u64; 4],
}

/// What a shuffled order is of.
enum Draw {
    Tiles,
    Seeds,
    Neighbours,
    Thinning,
}

impl<'a> Sampler<'a> {
    /// For subgraphs of about so many `rows`. It reads every vertex's record once, to find the training vertices.
    pub fn new(source: Source<'a>, seed: u64, rows: usize) -> Result<Self> {
        let (dataset, meta) = (source.dataset, source.dataset.meta());
        let (mut tiles, mut so_far) = (Vec::new(), 0);
        source.each_tile_of_vertices(|tile, vertices| {
            let mut is_training = [0u64; 4];
            for (row, _) in vertices.iter().enumerate().filter(|(_, it)| it.split & Vertex::TRAIN != 0) {
                (is_training[row / 64], so_far) = (is_training[row / 64] | 1 << (row % 64), so_far + 1);
            }
            tiles.extend((is_training != [0; 4]).then_some(TrainingTile { tile, so_far, is_training }));
        })?;
        if tiles.is_empty() {
            stratum_base::bad_input!("the dataset has no training vertices to sample around");
        }

        let mut ranked = vec![[0u32; 3]; MOST_HUBS.min(rows / 8).min(meta.vertices as usize)];
        (source.fetch)(&Vec::from_iter(Part::ranking(meta, ranked.len() as u64)))?;
        dataset.read_table(Table::Ranking, 0..ranked.len() as u32, &mut ranked)?;
        ranked.retain(|&[_, ins, outs]| u64::from(ins) + u64::from(outs) >= HUB_DEGREE);
        let hubs = sorted(ranked.iter().map(|it| it[0]));
        Ok(Self { source, seed, rows, hubs, tiles })
    }

    /// The most vertices in a subgraph of about so many `rows`.
    pub fn most_rows(meta: &Meta, rows: usize) -> usize {
        (rows.max(meta.tile_rows) + MOST_HUBS).min(meta.vertices as usize)
    }

    /// How many steps are best [drawn](Self::draw) together. No subgraph depends on it.
    pub fn steps_at_once(meta: &Meta, rows: usize) -> u64 {
        (GROUP_BYTES / Subgraph::most_bytes(meta, Self::most_rows(meta, rows))).max(2)
    }

    /// The most memory that it holds while it draws so many `steps` together, if no tile's edges take more than `tile_bytes`.
    pub fn memory_bytes(meta: &Meta, rows: usize, steps: u64, tile_bytes: u64) -> u64 {
        let subgraphs = steps * Subgraph::most_bytes(meta, Self::most_rows(meta, rows));
        let tiles = 2 * u64::from(meta.tiles()) * size_of::<TrainingTile>() as u64;
        subgraphs + tiles + sweep::memory_bytes(meta, tile_bytes)
    }

    /// The subgraphs of some steps.
    pub fn draw(&self, steps: Range<u64>) -> Result<Vec<Subgraph>> {
        let choice = |step: u64| match step % 2 {
            0 => self.block(step),
            _ => Choice::around(self.seeds(step), Some(self.key(Draw::Thinning, step))),
        };
        let mut choices = Vec::from_iter(steps.clone().map(choice));
        let (mut around, keys): (Vec<_>, Vec<_>) = (choices.iter_mut().zip(steps))
            .filter(|(_, step)| step % 2 == 1)
            .map(|(choice, step)| (choice, self.key(Draw::Neighbours, step)))
            .unzip();
        self.source.add_hops(&mut around, &keys, &FANOUTS)?;
        self.source.subgraphs(choices)
    }

    fn key(&self, draw: Draw, number: u64) -> u64 {
        mix(mix(self.seed, draw as u64), number)
    }

    /// A step's share of `count` things, which are shuffled again whenever too few are left for a step.
    fn next(&self, draw: Draw, step: u64, count: usize, each: usize) -> impl Iterator<Item = usize> {
        let (turn, each) = (step / 2, each.clamp(1, count) as u64);
        let turns = count as u64 / each;
        let (order, first) = (Shuffle::new(count as u64, self.key(draw, turn / turns)), turn % turns * each);
        (first..first + each).map(move |at| order.at(at) as usize)
    }

    fn block(&self, step: u64) -> Choice {
        let meta = self.source.dataset.meta();
        let chosen = self.next(Draw::Tiles, step, self.tiles.len(), self.rows / meta.tile_rows);
        let centres = sorted(chosen.flat_map(|at| meta.tile_range(self.tiles[at].tile)));
        let ids = sorted(centres.iter().chain(&self.hubs).copied());
        Choice {
            ids,
            centres,
            bridges: Some(self.hubs.clone()),
            thinning: Some(self.key(Draw::Thinning, step)),
        }
    }

    fn seeds(&self, step: u64) -> Vec<u32> {
        let (meta, count) = (self.source.dataset.meta(), self.tiles.last().map_or(0, |it| it.so_far));
        sorted(self.next(Draw::Seeds, step, count as usize, self.rows / ROWS_A_SEED).map(|rank| {
            let it = &self.tiles[self.tiles.partition_point(|it| it.so_far as usize <= rank)];
            let rows = meta.tile_range(it.tile).enumerate().rev();
            let mut training = rows.filter(|(row, _)| it.is_training[row / 64] >> (row % 64) & 1 == 1);
            training.nth(it.so_far as usize - 1 - rank).expect("they were counted").1
        }))
    }
}

impl Source<'_> {
    /// The subgraph among some vertices, given by their original ids, and hops of up to so many random in-neighbours.
    pub fn neighbourhood(&self, original_ids: &[u32], fanouts: &[u32], seed: u64) -> Result<Subgraph> {
        let (wanted, mut centres) = (sorted(original_ids.iter().copied()), Vec::new());
        self.each_tile_of_vertices(|tile, vertices| {
            let all = self.dataset.meta().tile_range(tile).zip(vertices);
            centres
                .extend(all.filter(|(_, it)| wanted.binary_search(&it.original_id).is_ok()).map(|it| it.0));
        })?;
        let mut choice = Choice::around(centres, None);
        self.add_hops(&mut [&mut choice], &[mix(seed, Draw::Neighbours as u64)], fanouts)?;
        Ok(self.subgraphs(vec![choice])?.remove(0))
    }

    /// Adds in-neighbours to each choice, hop by hop. Each has its own key.
    fn add_hops(&self, choices: &mut [&mut Choice], keys: &[u64], fanouts: &[u32]) -> Result<()> {
        let mut frontiers = Vec::from_iter(choices.iter().map(|it| it.ids.clone()));
        for &fanout in fanouts {
            let mut reached = Vec::from_iter(keys.iter().map(|&key| (key, Vec::new())));
            let wanted = Vec::from_iter(frontiers.iter().map(Vec::as_slice));
            self.sweep_edges(&wanted, &mut reached, |(key, reached), (_, id), lists, span| {
                let (list, fanout) = (&lists.neighbours[span], fanout as usize);
                let order = Shuffle::new(list.len() as u64, mix(*key, id.into()));
                match list.len() <= fanout {
                    true => reached.extend(list),
                    false => reached.extend((0..fanout as u64).map(|at| list[order.at(at) as usize])),
                }
            })?;
            let advance = |(choice, (_, reached)): (&mut &mut Choice, (u64, Vec<u32>))| {
                let new = sorted(reached.into_iter().filter(|id| choice.ids.binary_search(id).is_err()));
                choice.ids = sorted(choice.ids.iter().chain(&new).copied());
                new
            };
            frontiers = choices.par_iter_mut().zip(reached).map(advance).collect();
        }
        Ok(())
    }
}

/// Each id once, in order.
fn sorted(ids: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids.dedup();
    ids.shrink_to_fit();
    ids
}
