//! A few thousand vertices with their neighbours: enough to estimate any split in milliseconds.

use stratum_graph::Meta;
use stratum_graph::summary::{End, Sampled};
use stratum_plan::{Counts, MirrorIndex, Racks};

use crate::counting::Counted;
use crate::tally::{self, Tally};
use crate::uplinks::Crossing;

/// About how many rows stay in cache while a core sums.
const CACHED_ROWS: u32 = 8192;

/// Weights are counted in whole numbers of this part of a vertex.
const WEIGHT_PARTS: u64 = 64;

/// The drawn vertices of a graph.
#[derive(Clone)]
pub(crate) struct Sample {
    graph_vertices: u64,
    graph_edges: u64,
    pub mean_degree: f64,
    pub vertices: Vec<Sampled>,
    /// Entry `n` is how many of the graph's lists, two a vertex, name `n` other vertices.
    pub lists_by_length: Vec<f64>,
}

impl Sample {
    pub fn new(meta: &Meta) -> Self {
        Self {
            graph_vertices: meta.vertices,
            graph_edges: meta.edges,
            mean_degree: meta.mean_degree(),
            vertices: Vec::new(),
            lists_by_length: vec![0.0; usize::from(u16::MAX) + 1],
        }
    }

    /// The mean partition, without its tiles, the number of hubs, and what crosses each rack's uplink.
    pub fn estimate(
        &self,
        partitions: u32,
        racks: &Racks,
        hub_degree: u64,
        owner: impl Fn(u32) -> usize,
    ) -> (Counts, u64, Vec<Counts>) {
        let unlisted = MirrorIndex::default();
        let mut tally = Tally::new(partitions, racks, hub_degree, &unlisted);
        for Sampled { vertex, weight, neighbours } in &self.vertices {
            let times = (weight * WEIGHT_PARTS as f64).round() as u64;
            let lists = neighbours.iter().map(|list| list.iter().copied());
            tally.add(*vertex, times, lists, &owner);
        }
        let Counted { counts, crossing, hubs } = tally.finish();
        let mut mean = tally::mean(&counts, WEIGHT_PARTS);
        for flow in [&mut mean.forward, &mut mean.backward] {
            // Thinning hides edges, but their total is known.
            flow.local_edges = (self.graph_edges / u64::from(partitions)).saturating_sub(flow.remote_edges);
        }
        (mean, hubs.div_ceil(WEIGHT_PARTS), Crossing::means(racks, &crossing, WEIGHT_PARTS))
    }

    /// The share of edges whose source is far from their destination, and too minor to stay in cache.
    pub fn far_share(&self) -> f64 {
        let popular = self.graph_vertices as f64 * self.mean_degree / f64::from(CACHED_ROWS);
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
