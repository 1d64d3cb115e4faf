//! A few thousand vertices with their neighbours: enough to estimate any split in milliseconds.
//!
//! A vertex is drawn more often the higher its degree, and then stands for correspondingly fewer.

use stratum_plan::{Counts, MirrorIndex};

use crate::tally::{self, End, Tally};

/// About how many vertices are drawn.
pub(crate) const VERTICES_DRAWN: f64 = 6000.0;

/// Longer lists are thinned evenly. They reach nearly every partition all the same.
pub(crate) const NEIGHBOURS_KEPT: usize = 2048;

/// About how many rows stay in cache while a core sums.
const CACHED_ROWS: u32 = 8192;

/// Weights are counted in whole numbers of this part of a vertex.
const WEIGHT_PARTS: u64 = 64;

/// A drawn vertex.
pub(crate) struct Sampled {
    pub vertex: End,
    /// How many vertices it stands for.
    pub weight: f64,
    /// The sources of its edges, and the destinations if they differ.
    pub neighbours: Vec<Vec<End>>,
}

/// The drawn vertices of a graph.
pub(crate) struct Sample {
    graph_vertices: u64,
    graph_edges: u64,
    pub vertices: Vec<Sampled>,
    /// Entry `n` is how many of the graph's lists, two a vertex, name `n` other vertices.
    pub lists_by_length: Vec<f64>,
}

impl Sample {
    pub fn new(graph_vertices: u64, graph_edges: u64) -> Self {
        let lists_by_length = vec![0.0; usize::from(u16::MAX) + 1];
        Self { graph_vertices, graph_edges, vertices: Vec::new(), lists_by_length }
    }

    /// Edges in and out together, as hubs are judged.
    pub fn mean_degree(&self) -> f64 {
        (2.0 * self.graph_edges as f64 / self.graph_vertices as f64).max(1.0)
    }

    /// The vertex, if its id is drawn.
    pub fn draw<'a>(
        &self,
        vertex: End,
        lists: impl Iterator<Item = &'a [u32]>,
        end: impl Fn(u32) -> End,
    ) -> Option<Sampled> {
        let favour = (0.5 + f64::from(vertex.degree) / self.mean_degree()).sqrt();
        let chance = (favour * VERTICES_DRAWN / self.graph_vertices as f64).min(1.0);
        let thinned = |list: &[u32]| {
            list.iter().step_by(list.len().div_ceil(NEIGHBOURS_KEPT).max(1)).map(|&id| end(id)).collect()
        };
        let drawn = fastrand::Rng::with_seed(vertex.id.into()).f64() < chance;
        drawn.then(|| Sampled { vertex, weight: 1.0 / chance, neighbours: lists.map(thinned).collect() })
    }

    /// The mean partition, without its tiles, and the number of hubs.
    pub fn estimate(&self, partitions: u32, hub_degree: u64, owner: impl Fn(u32) -> usize) -> (Counts, u64) {
        let unlisted = MirrorIndex::default();
        let mut tally = Tally::new(partitions, hub_degree, &unlisted);
        for Sampled { vertex, weight, neighbours } in &self.vertices {
            let times = (weight * WEIGHT_PARTS as f64).round() as u64;
            let lists = neighbours.iter().map(|list| list.iter().copied());
            tally.add(*vertex, times, lists, &owner);
        }
        let mut mean = tally::mean(&tally.counts, WEIGHT_PARTS);
        for flow in [&mut mean.forward, &mut mean.backward] {
            // Thinning hides edges, but their total is known.
            flow.local_edges = (self.graph_edges / u64::from(partitions)).saturating_sub(flow.remote_edges);
        }
        (mean, tally.hubs.div_ceil(WEIGHT_PARTS))
    }

    /// The share of edges whose source is far from their destination, and too minor to stay in cache.
    pub fn far_share(&self) -> f64 {
        let popular = self.graph_vertices as f64 * self.mean_degree() / f64::from(CACHED_ROWS);
        let far_edges = |drawn: &Sampled| {
            let is_far = |end: &&End| {
                end.id.abs_diff(drawn.vertex.id) > CACHED_ROWS && f64::from(end.degree) < popular
            };
            drawn.weight * drawn.neighbours[0].iter().filter(is_far).count() as f64
        };
        self.vertices.iter().map(far_edges).sum::<f64>() / self.graph_edges.max(1) as f64
    }

    /// The rows that one layer moves, forward and backward, if vertices are hashed over `nodes`.
    pub fn naive_rows(&self, nodes: u32) -> f64 {
        let (others, miss) = (f64::from(nodes - 1), 1.0 - 1.0 / f64::from(nodes));
        let lengths = (0..).zip(&self.lists_by_length).filter(|&(_, &lists)| lists > 0.0);
        lengths.map(|(length, lists)| lists * others * (1.0 - miss.powi(length))).sum()
    }
}
