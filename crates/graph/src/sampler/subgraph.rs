//! The subgraph among some vertices, as a small graph of its own in memory.

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;

use super::Source;
use super::shuffle::mix;
use super::sweep::{Wanted, row_bytes};
use crate::{Direction, Meta, TileEdges, Vertex};

/// A step's subgraph keeps at most so many edges for each of its vertices. If it has more, they are halved at random until
/// they fit, so that its memory does not depend on the graph's edges.
const MOST_EDGES_A_ROW: usize = 64;

/// Some of a dataset's vertices with edges among them. Its rows are in the dataset's order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Subgraph {
    /// Their records, with the degrees that they have here. Those that only come along are marked [`Vertex::CONTEXT`].
    pub vertices: Vec<Vertex>,
    /// A row for each.
    pub features: Vec<f32>,
    /// Likewise. Only those of the source's [`labelled`](Source::labelled) splits are not zeros.
    pub labels: Vec<f32>,
    /// By [`Direction`], and then by tile.
    lists: [Vec<TileEdges>; 2],
}

/// Which vertices and edges a subgraph has.
pub(super) struct Choice {
    /// In order.
    pub ids: Vec<u32>,
    /// Those that it was drawn for, in order.
    pub centres: Vec<u32>,
    /// If set, an edge between two of the dataset's tiles is kept only if it has one of these at an end.
    pub bridges: Option<Vec<u32>>,
    /// The key by which edges are halved. Without one, all are kept.
    pub thinning: Option<u64>,
}

impl Choice {
    pub fn around(centres: Vec<u32>, thinning: Option<u64>) -> Self {
        Self { ids: centres.clone(), centres, bridges: None, thinning }
    }
}

impl Subgraph {
    /// The rows in each tile but the last. Sums over vertices go by tile, so the bits of a sampled step depend on this.
    pub const TILE_ROWS: usize = 64;

    /// The neighbour lists of each tile. The neighbours are numbered as this graph's rows.
    pub fn tiles(&self, direction: Direction) -> &[TileEdges] {
        &self.lists[direction as usize]
    }

    /// The most edges that one of so many `rows` has.
    fn most_edges(meta: &Meta, rows: usize) -> u64 {
        meta.edges.min((rows * MOST_EDGES_A_ROW) as u64)
    }

    /// The most memory that it takes, also while it is made: its edges are then held as they were found, with room to
    /// grow, beside the lists of both directions.
    pub(super) fn most_bytes(meta: &Meta, rows: usize) -> u64 {
        const IDS_AND_OFFSETS_BYTES: u64 = 80;
        let edges = Self::most_edges(meta, rows) * (4 * meta.edge_bytes() + 12);
        rows as u64 * (row_bytes(meta) + IDS_AND_OFFSETS_BYTES) + edges
    }
}

impl Source<'_> {
    pub(super) fn subgraphs(&self, choices: Vec<Choice>) -> Result<Vec<Subgraph>> {
        let (meta, wanted) = (self.dataset.meta(), Vec::from_iter(choices.iter().map(|it| &it.ids[..])));
        let mut found = Vec::from_iter(choices.iter().map(|choice| Found::new(choice, meta)));
        self.sweep_edges(&wanted, &mut found, Found::add)?;
        let empty = |found: Found| Subgraph {
            vertices: Vec::with_capacity(found.choice.ids.len()),
            features: Vec::with_capacity(found.choice.ids.len() * meta.features),
            labels: Vec::with_capacity(found.choice.ids.len() * meta.labels.width()),
            lists: [Direction::In, Direction::Out].map(|direction| found.tiles(direction)),
        };
        let mut all: Vec<_> = found.into_par_iter().map(empty).collect();
        self.sweep_rows(&wanted, &mut all, |graph, vertex, features, labels| {
            let row = graph.vertices.len();
            let [incoming, outgoing] = graph.lists.each_ref().map(|tiles| {
                let lists = &tiles[row / Subgraph::TILE_ROWS];
                &lists.neighbours[lists.span(row % Subgraph::TILE_ROWS)]
            });
            let self_loops = incoming.iter().filter(|&&source| source as usize == row).count() as u32;
            let (in_degree, out_degree) = (incoming.len() as u32, outgoing.len() as u32);
            graph.vertices.push(Vertex { in_degree, out_degree, self_loops, ..vertex });
            graph.features.extend(features);
            graph.labels.extend(labels);
        })?;
        for (graph, Choice { ids, centres, .. }) in all.iter_mut().zip(&choices) {
            let others =
                graph.vertices.iter_mut().zip(ids).filter(|(_, id)| centres.binary_search(id).is_err());
            others.for_each(|(vertex, _)| vertex.split |= Vertex::CONTEXT);
        }
        Ok(all)
    }
}

/// The edges of a choice that have been found so far, in the order of the dataset's lists.
struct Found<'a> {
    choice: &'a Choice,
    meta: &'a Meta,
    /// Has the bit of each chosen id, modulo its length, so that most other ids need no search.
    filter: Vec<u64>,
    targets: Vec<u32>,
    /// Without offsets.
    edges: TileEdges,
    halvings: u32,
}

impl<'a> Found<'a> {
    fn new(choice: &'a Choice, meta: &'a Meta) -> Self {
        let mut filter = vec![0u64; choice.ids.len().next_power_of_two()];
        let mask = filter.len() - 1;
        choice.ids.iter().for_each(|&id| filter[(id as usize / 64) & mask] |= 1 << (id % 64));
        Self { choice, meta, filter, targets: Vec::new(), edges: TileEdges::default(), halvings: 0 }
    }

    /// Takes what it keeps of the edges into one vertex.
    fn add(&mut self, (target, id): Wanted, lists: &TileEdges, span: Range<usize>) {
        let (Choice { ids, bridges, .. }, meta) = (self.choice, self.meta);
        let is_bridge = |id: u32| bridges.as_ref().is_none_or(|all| all.binary_search(&id).is_ok());
        let (takes_all, mask) = (is_bridge(id), self.filter.len() - 1);
        // A list is sorted, and a hub's is far longer than the choice.
        let (list, mut at) = (&lists.neighbours[..span.end], span.start);
        let is_long = span.len() > 64 * ids.len();
        while let Some(&neighbour) = list.get(at) {
            let may_be_chosen = self.filter[(neighbour as usize / 64) & mask] >> (neighbour % 64) & 1 == 1;
            match (may_be_chosen || is_long).then(|| ids.binary_search(&neighbour)) {
                Some(Ok(source))
                    if takes_all || meta.tile_of(neighbour) == meta.tile_of(id) || is_bridge(neighbour) =>
                {
                    self.push([source as u32, target as u32], lists, at);
                }
                Some(Err(next)) if is_long => {
                    let Some(&next) = ids.get(next) else { return };
                    at += list[at + 1..].partition_point(|&it| it < next);
                }
                _ => {}
            }
            at += 1;
        }
    }

    fn push(&mut self, [source, target]: [u32; 2], lists: &TileEdges, at: usize) {
        // An edge and its reverse share their fate.
        let pair = u64::from(source.min(target)) << 32 | u64::from(source.max(target));
        if self.choice.thinning.is_some_and(|key| mix(key, pair).leading_zeros() < self.halvings) {
            return;
        }
        self.targets.push(target);
        copy_edge(&mut self.edges, source, lists, at);
        if self.choice.thinning.is_some() && self.targets.len() > self.choice.ids.len() * MOST_EDGES_A_ROW {
            self.halvings += 1;
            let (targets, edges) = (std::mem::take(&mut self.targets), std::mem::take(&mut self.edges));
            for (at, ends) in edges.neighbours.iter().zip(targets).enumerate() {
                self.push([*ends.0, ends.1], &edges, at);
            }
        }
    }

    /// Both directions keep the order among repeated edges, which some layers go by.
    fn tiles(&self, direction: Direction) -> Vec<TileEdges> {
        let (rows, neighbours) = match direction {
            Direction::In => (&self.targets, &self.edges.neighbours),
            Direction::Out => (&self.edges.neighbours, &self.targets),
        };
        let mut order = Vec::from_iter(0..rows.len() as u32);
        order.sort_by_key(|&edge| rows[edge as usize]);
        let (mut rest, count) = (&order[..], self.choice.ids.len());
        let tile = |first: usize| {
            let before =
                |row: usize| rest.partition_point(|&edge| (rows[edge as usize] as usize) < row) as u64;
            let offsets = Vec::from_iter((first..=count.min(first + Subgraph::TILE_ROWS)).map(before));
            let own = rest.split_off(..offsets[offsets.len() - 1] as usize).expect("they were counted");
            let mut lists = TileEdges { offsets, ..TileEdges::default() };
            own.iter().for_each(|&edge| {
                copy_edge(&mut lists, neighbours[edge as usize], &self.edges, edge as usize)
            });
            lists.neighbours.shrink_to_fit();
            lists.weights.shrink_to_fit();
            lists.types.shrink_to_fit();
            lists.attrs.shrink_to_fit();
            lists
        };
        (0..count).step_by(Subgraph::TILE_ROWS).map(tile).collect()
    }
}

/// Appends an edge of `from`, with another `neighbour`.
fn copy_edge(onto: &mut TileEdges, neighbour: u32, from: &TileEdges, edge: usize) {
    onto.neighbours.push(neighbour);
    onto.weights.extend(from.weights.get(edge));
    onto.types.extend(from.types.get(edge));
    onto.attrs.extend(from.attr(edge));
}
