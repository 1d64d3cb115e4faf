//! Counts a split over every edge, which makes a plan's memory budget exact.
//!
//! A tile's share follows from its own lists and the degrees of hubs. So any machines can count any tiles, and the sum
//! is the same.

use std::hint::black_box;

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use stratum_base::{Partition, TileId, progress};
use stratum_graph::summary::End;
use stratum_graph::{Dataset, Meta, TileEdges};
use stratum_kernels::scaled;
use stratum_plan::{Counts, ListedMirrors, MirrorIndex, Racks, VertexSet};

use crate::far_lists::sift;
use crate::survey::{Lists, TILES_A_TASK};
use crate::tally::{self, Tally};

/// So many lines stay in a core's cache. A hub's long list overlaps its own misses.
const MOST_PREFETCHED: usize = 16 << 10;

/// A dataset, and the way to count a split of it. A [`Dataset`] reads its own edges for that.
pub trait Graph: Sync {
    /// It has a summary or can make one, and need have nothing else.
    fn dataset(&self) -> &Dataset;

    /// Whether the planner may read edges itself, as it must to list mirrors.
    fn has_edges(&self) -> bool;

    /// Hears which tiles the named machines will probably get, with seconds of planning still to come.
    fn expect(&self, _tiles: Vec<(&str, Vec<TileId>)>) {}

    /// The count of all tiles.
    fn count(&self, split: &Partitioning) -> Result<Counted>;
}

/// All that decides where an edge is summed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partitioning {
    pub(crate) owners: Vec<Partition>,
    pub(crate) partitions: u32,
    pub(crate) racks: Racks,
    /// Vertices with more edges than this are mirrored.
    pub hub_degree: u64,
    pub(crate) listed: ListedMirrors,
}

/// What some tiles add to each partition's counts, and their hubs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counted {
    pub(crate) counts: Vec<Counts>,
    /// By rack.
    pub(crate) crossing: Vec<Counts>,
    pub(crate) hubs: u64,
}

impl Counted {
    /// That of the tiles of both.
    #[must_use]
    pub fn merged(mut self, other: Self) -> Self {
        self.hubs += other.hubs;
        for (mine, theirs) in [(&mut self.counts, other.counts), (&mut self.crossing, other.crossing)] {
            mine.resize(mine.len().max(theirs.len()), Counts::default());
            for (mine, theirs) in mine.iter_mut().zip(theirs) {
                *mine = tally::combine(*mine, theirs, u64::saturating_add);
            }
        }
        self
    }
}

/// Counts tiles for one split.
pub struct Counter<'a> {
    meta: &'a Meta,
    split: &'a Partitioning,
    listed: MirrorIndex,
    hubs: VertexSet,
    /// Those of the hubs. No other matters.
    degrees: Vec<u32>,
}

impl<'a> Counter<'a> {
    /// It reads only the start of the dataset's ranking.
    pub fn new(dataset: &'a Dataset, split: &'a Partitioning) -> Result<Self> {
        let hubs = dataset.hubs(split.hub_degree)?;
        Ok(Self {
            meta: dataset.meta(),
            split,
            listed: split.listed.by_vertex(),
            hubs: VertexSet::new(hubs.iter().map(|&(id, _)| id)),
            degrees: hubs.iter().map(|&(_, degree)| degree.try_into()).collect::<Result<_, _>>()?,
        })
    }

    /// Counts the tiles that `each_tile` visits, each with its edges in every stored direction.
    pub fn count(
        &self,
        each_tile: impl FnOnce(&mut dyn FnMut(TileId, &[TileEdges])) -> Result<()>,
    ) -> Result<Counted> {
        let Partitioning { ref owners, partitions, ref racks, hub_degree, .. } = *self.split;
        let mut tally = Tally::new(partitions, racks, hub_degree, &self.listed);
        let owner = |id: u32| owners[self.meta.tile_of(id).index()].index();
        let end = |id: u32| End { degree: self.hubs.number(id).map_or(0, |at| self.degrees[at]), id };
        let mut far = Vec::new();
        each_tile(&mut |tile, stored| {
            tally.add_tile(owners[tile.index()]);
            let home = owners[tile.index()].index();
            // The degree of a neighbour at home decides nothing.
            let other_end = |id| if owner(id) == home { End { degree: 0, id } } else { end(id) };
            progress::bounded(|| {
                // In a loop by itself, many misses of the cache are awaited at once.
                far.clear();
                let neighbours =
                    stored.iter().flat_map(|edges| edges.neighbours.iter().take(MOST_PREFETCHED));
                sift(&mut far, neighbours.map(|&id| (id, owner(id) != home)));
                far.iter().for_each(|&id| scaled::fetch(self.listed.of(id), 0, 1));
                black_box(far.iter().fold(0, |any, &id| any ^ end(id).degree));
                for (row, id) in self.meta.tile_range(tile).enumerate() {
                    let lists = stored.iter().map(|edges| &edges.neighbours[edges.span(row)]);
                    tally.add(
                        end(id),
                        1,
                        lists.map(|list| list.iter().map(|&other| other_end(other))),
                        owner,
                    );
                }
            })
        })?;
        Ok(tally.finish())
    }
}

impl Graph for Dataset {
    fn dataset(&self) -> &Dataset {
        self
    }

    fn has_edges(&self) -> bool {
        true
    }

    fn count(&self, split: &Partitioning) -> Result<Counted> {
        let (counter, tiles) =
            (Counter::new(self, split)?, (0..self.meta().tiles()).into_par_iter().map(TileId));
        let count = |lists: &mut Lists, tiles: Vec<TileId>| {
            counter.count(|visit| {
                tiles
                    .iter()
                    .try_for_each(|&tile| lists.read(self, tile).map(|()| visit(tile, lists.stored())))
            })
        };
        tiles
            .chunks(TILES_A_TASK)
            .with_max_len(1)
            .map_init(Lists::default, count)
            .try_reduce(Counted::default, |a, b| Ok(a.merged(b)))
    }
}
