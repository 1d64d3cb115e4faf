//! Reads what many subgraphs need in one go through the dataset: each tile once, in order, a stretch at a time.

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::TileId;

use super::{Source, sorted};
use crate::partial::Part;
use crate::{Direction, Meta, TileEdges, Vertex};

/// A stretch is this large at most, unless it is one tile.
const STRETCH_BYTES: u64 = 32 << 20;

/// A vertex's place in the list that wants it, and its id.
pub(super) type Wanted = (usize, u32);

/// What a sweep holds, if no tile's edges take more than `tile_bytes`.
pub(super) fn memory_bytes(meta: &Meta, tile_bytes: u64) -> u64 {
    STRETCH_BYTES.max(tile_bytes + offsets_bytes(meta)).max(tile_row_bytes(meta))
}

pub(super) fn row_bytes(meta: &Meta) -> u64 {
    (size_of::<Vertex>() + size_of::<f32>() * (meta.features + meta.labels.width())) as u64
}

fn tile_row_bytes(meta: &Meta) -> u64 {
    meta.tile_rows as u64 * row_bytes(meta)
}

fn offsets_bytes(meta: &Meta) -> u64 {
    8 * (meta.tile_rows as u64 + 1)
}

/// A tile's rows from the first that is wanted to the last.
struct Rows {
    first: u32,
    vertices: Vec<Vertex>,
    features: Vec<f32>,
    labels: Vec<f32>,
}

impl Source<'_> {
    /// Visits the records of all vertices.
    pub(super) fn each_tile_of_vertices(&self, mut visit: impl FnMut(TileId, &[Vertex])) -> Result<()> {
        const TILES_AT_ONCE: u32 = 2048;
        let meta = self.dataset.meta();
        for first in (0..meta.tiles()).step_by(TILES_AT_ONCE as usize) {
            let tiles = Vec::from_iter((first..meta.tiles().min(first + TILES_AT_ONCE)).map(TileId));
            let parts = tiles.iter().flat_map(|&tile| Part::structure(meta, tile));
            (self.fetch)(&Vec::from_iter(parts.filter(|part| part.rows().is_some())))?;
            let read = tiles.par_iter().map(|&tile| self.vertices(meta.tile_range(tile)));
            tiles.iter().zip(read.collect::<Result<Vec<_>>>()?).for_each(|(&tile, it)| visit(tile, &it));
        }
        Ok(())
    }

    fn vertices(&self, rows: Range<u32>) -> Result<Vec<Vertex>> {
        let mut vertices = vec![Vertex::default(); rows.len()];
        self.dataset.read_vertices(rows, &mut vertices).map(|()| vertices)
    }

    /// Shows each of the `states` the edges into the vertices that it has `wanted`, as a span of their tile's.
    pub(super) fn sweep_edges<S: Send>(
        &self,
        wanted: &[&[u32]],
        states: &mut [S],
        visit: impl Fn(&mut S, Wanted, &TileEdges, Range<usize>) + Sync,
    ) -> Result<()> {
        let (dataset, meta) = (self.dataset, self.dataset.meta());
        let bytes =
            |tile| dataset.tile_edge_count(tile, Direction::In) * meta.edge_bytes() + offsets_bytes(meta);
        let read = |ids: &[u32]| {
            let mut lists = TileEdges::default();
            dataset.read_edges(meta.tile_of(ids[0]), Direction::In, &mut lists).map(|()| lists)
        };
        let parts = |tile| Part::edges(meta, tile).take(1);
        self.sweep(wanted, states, (bytes, parts, read), |state, (at, id), lists| {
            visit(state, (at, id), lists, lists.span(id as usize % meta.tile_rows))
        })
    }

    /// The same for the vertices' records, features and labels.
    pub(super) fn sweep_rows<S: Send>(
        &self,
        wanted: &[&[u32]],
        states: &mut [S],
        visit: impl Fn(&mut S, Vertex, &[f32], &[f32]) + Sync,
    ) -> Result<()> {
        let meta = self.dataset.meta();
        let parts = |tile| Part::tile(meta, tile).filter(|part| part.rows().is_some());
        let reader = (|_| tile_row_bytes(meta), parts, |ids: &[u32]| self.rows(ids));
        self.sweep(wanted, states, reader, |state, (_, id), rows| {
            let (row, [features, labels]) =
                ((id - rows.first) as usize, [meta.features, meta.labels.width()]);
            let features = &rows.features[row * features..][..features];
            visit(state, rows.vertices[row], features, &rows.labels[row * labels..][..labels])
        })
    }

    fn rows(&self, ids: &[u32]) -> Result<Rows> {
        let (meta, span) = (self.dataset.meta(), ids[0]..ids[ids.len() - 1] + 1);
        let (first, vertices, width) = (span.start, self.vertices(span.clone())?, meta.labels.width());
        let (mut features, mut labels) =
            (vec![0.0; span.len() * meta.features], vec![0.0; span.len() * width]);
        if meta.features > 0 {
            self.dataset.read_features(span, &mut features)?;
        }
        let is_labelled = |&id: &u32| vertices[(id - first) as usize].split & self.labelled != 0;
        for run in Vec::from_iter(ids.iter().copied().filter(is_labelled)).chunk_by(|&a, &b| a + 1 == b) {
            let into = &mut labels[(run[0] - first) as usize * width..][..run.len() * width];
            self.dataset.read_labels(run[0]..run[0] + run.len() as u32, into)?;
        }
        Ok(Rows { first, vertices, features, labels })
    }

    /// `read` is given the ids that anyone wants of one tile, and holds its `bytes` at most.
    fn sweep<S: Send, T: Send + Sync, P: Iterator<Item = Part>>(
        &self,
        wanted: &[&[u32]],
        states: &mut [S],
        (bytes, parts, read): (
            impl Fn(TileId) -> u64,
            impl Fn(TileId) -> P,
            impl Fn(&[u32]) -> Result<T> + Sync,
        ),
        visit: impl Fn(&mut S, Wanted, &T) + Sync,
    ) -> Result<()> {
        let (meta, all) = (self.dataset.meta(), sorted(wanted.iter().copied().flatten().copied()));
        let mut by_tile = all.chunk_by(|&a, &b| meta.tile_of(a) == meta.tile_of(b)).peekable();
        while let Some(first) = by_tile.next() {
            let (mut stretch, mut held_bytes) = (vec![first], bytes(meta.tile_of(first[0])));
            stretch.extend(std::iter::from_fn(|| {
                by_tile.next_if(|ids| {
                    held_bytes += bytes(meta.tile_of(ids[0]));
                    held_bytes <= STRETCH_BYTES
                })
            }));
            let tiles = Vec::from_iter(stretch.iter().map(|ids| meta.tile_of(ids[0])));
            (self.fetch)(&Vec::from_iter(tiles.iter().copied().flat_map(&parts)))?;
            let held = stretch.par_iter().map(|ids| read(ids)).collect::<Result<Vec<_>>>()?;
            states.par_iter_mut().zip(wanted).for_each(|(state, ids)| {
                for (at, &id) in ids.iter().enumerate().skip(ids.partition_point(|&id| id < first[0])) {
                    let Ok(tile) = tiles.binary_search(&meta.tile_of(id)) else { break };
                    visit(state, (at, id), &held[tile]);
                }
            });
        }
        Ok(())
    }
}
