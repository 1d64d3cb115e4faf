//! A dataset as the planner knows it: its summary, and the way to count a split over every edge.

use anyhow::Result;
use stratum_base::{Partition, TileId};
use stratum_graph::summary::Summary;
use stratum_graph::{Dataset, Direction, TileEdges};

use crate::counting::Graph;
use crate::partition::Tiles;
use crate::sample::Sample;

/// Threads take few tiles at a time, since a hub's tile may take as long as a hundred others.
pub(crate) const TILES_A_TASK: usize = 16;

/// A dataset with its summary.
pub(crate) struct Survey<'a> {
    pub dataset: &'a Dataset,
    /// Without it, nothing is counted.
    pub graph: Option<&'a dyn Graph>,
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

    pub fn stored(&self) -> &[TileEdges] {
        &self.stored[..self.directions]
    }

    /// The sources of the edges of the tile's `row`-th vertex, and the destinations if they differ.
    pub fn of(&self, row: usize) -> impl ExactSizeIterator<Item = &[u32]> + Clone {
        self.stored().iter().map(move |edges| &edges.neighbours[edges.span(row)])
    }
}

impl<'a> Survey<'a> {
    pub fn of(dataset: &'a Dataset, graph: Option<&'a dyn Graph>) -> Result<Self> {
        let (meta, Summary { groups, sample: vertices, lists_by_length }) =
            (dataset.meta(), dataset.summary()?);
        let mut sample = Sample::new(meta);
        for (&length, &lists) in lists_by_length {
            sample.lists_by_length[usize::from(length)] =
                lists as f64 * if meta.symmetric { 2.0 } else { 1.0 };
        }
        sample.vertices.clone_from(vertices);
        Ok(Self { dataset, graph, tiles: Tiles::new(meta, groups), sample })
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
