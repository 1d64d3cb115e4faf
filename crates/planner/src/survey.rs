//! A dataset as the planner knows it: its summary, and the way to count a split over every edge.

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::{Partition, TileId, progress};
use stratum_graph::summary::{End, Summary};
use stratum_graph::{Dataset, Direction, TileEdges};
use stratum_plan::{Counts, ListedMirrors, VertexSet};

use crate::partition::Tiles;
use crate::sample::Sample;
use crate::tally::Tally;

/// Threads take few tiles at a time, since a hub's tile may take as long as a hundred others.
pub(crate) const TILES_A_TASK: usize = 16;

/// A dataset with its summary.
pub(crate) struct Survey<'a> {
    pub dataset: &'a Dataset,
    pub tiles: Tiles,
    pub sample: Sample,
}

/// One tile's neighbour lists, in both directions.
#[derive(Default)]
pub(crate) struct Lists {
    stored: [TileEdges; 2],
    /// How many of them the dataset has.
    directions: usize,
}

impl Lists {
    pub fn read(&mut self, dataset: &Dataset, tile: TileId) -> Result<()> {
        let directions = Direction::stored(dataset.meta());
        self.directions = directions.len();
        directions
            .iter()
            .zip(&mut self.stored)
            .try_for_each(|(&way, into)| dataset.read_edges(tile, way, into))
    }

    /// The sources of the edges of the tile's `row`-th vertex, and the destinations if they differ.
    pub fn of(&self, row: usize) -> impl ExactSizeIterator<Item = &[u32]> + Clone {
        self.stored[..self.directions].iter().map(move |edges| &edges.neighbours[edges.span(row)])
    }
}

impl<'a> Survey<'a> {
    pub fn of(dataset: &'a Dataset) -> Result<Self> {
        let (meta, Summary { groups, sample: vertices, lists_by_length }) =
            (dataset.meta(), dataset.summary()?);
        let mut sample = Sample::new(meta);
        for (length, lists) in lists_by_length {
            sample.lists_by_length[usize::from(length)] =
                lists as f64 * if meta.symmetric { 2.0 } else { 1.0 };
        }
        sample.vertices = vertices;
        Ok(Self { dataset, tiles: Tiles::new(meta, &groups), sample })
    }

    /// Streams the edges, to count exactly what `owners` gives each partition, and the hubs.
    pub fn count(
        &self,
        owners: &[Partition],
        partitions: u32,
        hub_degree: u64,
        listed: &ListedMirrors,
    ) -> Result<(Vec<Counts>, u64)> {
        let meta = self.dataset.meta();
        let owner = |id: u32| owners[meta.tile_of(id).index()].index();
        let index = listed.by_vertex();
        let empty = || Tally::new(partitions, hub_degree, &index);
        // Only the degrees of hubs matter.
        let hubs = self.dataset.hubs(hub_degree)?;
        let numbers = VertexSet::new(hubs.iter().map(|&(id, _)| id));
        let end = |id: u32| End { degree: numbers.number(id).map_or(0, |at| hubs[at].1 as u32), id };
        let count_tile = |(mut tally, mut lists): (_, Lists), tile: TileId| {
            lists.read(self.dataset, tile)?;
            Tally::add_tile(&mut tally, owners[tile.index()]);
            progress::bounded(|| {
                for (row, id) in meta.tile_range(tile).enumerate() {
                    let neighbours = lists.of(row).map(|list| list.iter().map(|&other| end(other)));
                    tally.add(end(id), 1, neighbours, owner);
                }
            });
            anyhow::Ok((tally, lists))
        };
        let tiles = (0..meta.tiles()).into_par_iter().with_max_len(TILES_A_TASK).map(TileId);
        let parts = tiles.try_fold(|| (empty(), Lists::default()), count_tile);
        let tally = parts.map(|part| anyhow::Ok(part?.0)).try_reduce(empty, |a, b| Ok(a.merged(b)))?;
        Ok((tally.counts, tally.hubs))
    }

    /// The most edges that each partition's tiles list in one direction.
    pub fn stored_edges(&self, owners: &[Partition], partitions: u32) -> Vec<u64> {
        let mut edges = vec![[0; 2]; partitions as usize];
        for (tile, owner) in (0..).map(TileId).zip(owners) {
            for way in [Direction::In, Direction::Out] {
                edges[owner.index()][way as usize] += self.dataset.tile_edge_count(tile, way);
            }
        }
        edges.into_iter().map(|[ins, outs]| u64::max(ins, outs)).collect()
    }
}
