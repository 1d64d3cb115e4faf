//! The first pass over the edges: it checks them, counts degrees and finds out whether the graph is symmetric.

use std::ops::Range;

use anyhow::Result;
use stratum_base::bad_input;
use xxhash_rust::xxh3::xxh3_128;

use crate::Direction;
use crate::source::{Edge, Source};
use crate::workspace::Workspace;

/// What one pass over the edges tells. Vertices have their original ids.
pub(crate) struct Census {
    /// Indexed by vertex, then by [`Direction`].
    degrees: Vec<[u32; 2]>,
    pub edges: u64,
    pub symmetric: bool,
    pub edge_types: u32,
    pub has_negative_weights: bool,
    /// For each vertex of a weighted graph, its loops up to 255. It is empty unless some vertex has several.
    pub repeated_loops: Vec<u8>,
}

/// What one task has read.
#[derive(Default)]
struct Tally {
    ends: Vec<(u32, u32)>,
    /// Each edge adds its hash and takes away its reverse's. The total is 0 for a symmetric graph, and for any
    /// other with a chance near 2^-128.
    imbalance: u128,
    last_kind: u32,
    has_negative_weights: bool,
}

impl Tally {
    fn of(source: &Source, range: &Range<u64>) -> Result<Self> {
        let mut tally = Self::default();
        source.read_edges(range)?.for_each(|Edge { from, to, kind, weight_bits, .. }| {
            let hash = |a: u32, b: u32| xxh3_128(bytemuck::bytes_of(&[a, b, kind, weight_bits]));
            tally.imbalance = tally.imbalance.wrapping_add(hash(from, to)).wrapping_sub(hash(to, from));
            tally.last_kind = tally.last_kind.max(kind);
            tally.has_negative_weights |= f32::from_bits(weight_bits) < 0.0;
            tally.ends.push((from, to));
        });
        Ok(tally)
    }
}

impl Census {
    pub fn take(workspace: &Workspace, source: &Source) -> Result<Self> {
        let mut degrees = vec![[0u32; 2]; source.vertices() as usize];
        let (mut edges, mut imbalance, mut last_kind) = (0, 0u128, 0);
        let mut has_negative_weights = false;
        let mut loops = vec![0u8; if source.edge_weight.is_some() { degrees.len() } else { 0 }];
        // One thread counts: with atomic counters, all threads fight over the hubs'.
        let count = |tally: Tally| {
            for &(from, to) in &tally.ends {
                for (vertex, direction) in [(to, Direction::In), (from, Direction::Out)] {
                    let degree = &mut degrees[vertex as usize][direction as usize];
                    *degree = degree.wrapping_add(1);
                }
                if let Some(count) = loops.get_mut(to as usize).filter(|_| from == to) {
                    *count = count.saturating_add(1);
                }
            }
            has_negative_weights |= tally.has_negative_weights;
            edges += tally.ends.len() as u64;
            (imbalance, last_kind) =
                (imbalance.wrapping_add(tally.imbalance), last_kind.max(tally.last_kind));
            Ok(())
        };
        let tasks = source.edge_tasks(workspace, 16);
        workspace.map_in_order("checking edges", &tasks, |range| Tally::of(source, range), count)?;

        if degrees.iter().flatten().map(|&degree| u64::from(degree)).sum::<u64>() != 2 * edges {
            bad_input!("a vertex has over {} edges in one direction; remove repeated edges", u32::MAX);
        }
        let edge_types = if source.edge_type.is_some() { last_kind + 1 } else { 0 };
        let repeated_loops = if loops.iter().any(|&count| count > 1) { loops } else { Vec::new() };
        Ok(Self {
            degrees,
            edges,
            symmetric: imbalance == 0,
            edge_types,
            has_negative_weights,
            repeated_loops,
        })
    }

    /// The in-degree and out-degree of a vertex.
    pub fn degrees(&self, vertex: u32) -> [u32; 2] {
        self.degrees[vertex as usize]
    }

    /// The sum of the two.
    pub fn degree(&self, vertex: u32) -> u64 {
        self.degrees(vertex).map(u64::from).iter().sum()
    }
}
