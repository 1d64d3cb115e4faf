//! The first pass over the edges: it checks them, counts degrees and finds out whether the graph is symmetric.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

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
}

impl Census {
    pub fn take(workspace: &Workspace, source: &Source) -> Result<Self> {
        let degrees: Vec<[AtomicU32; 2]> = (0..source.vertices()).map(|_| Default::default()).collect();
        let count = |range: &Range<u64>| {
            let (mut edges, mut imbalance, mut last_kind) = (0u64, 0u128, 0);
            for Edge { from, to, kind, weight_bits } in source.read_edges(range)? {
                degrees[to as usize][Direction::In as usize].fetch_add(1, Ordering::Relaxed);
                degrees[from as usize][Direction::Out as usize].fetch_add(1, Ordering::Relaxed);
                // Each edge adds its hash and takes away its reverse's. The total is 0 for a symmetric graph,
                // and for any other with a chance near 2^-128.
                let hash = |a: u32, b: u32| xxh3_128(bytemuck::bytes_of(&[a, b, kind, weight_bits]));
                imbalance = imbalance.wrapping_add(hash(from, to)).wrapping_sub(hash(to, from));
                (edges, last_kind) = (edges + 1, last_kind.max(kind));
            }
            Ok((edges, imbalance, last_kind))
        };
        let (mut edges, mut imbalance, mut last_kind) = (0u64, 0u128, 0);
        workspace.map_in_order(
            "checking edges",
            &source.edge_tasks(workspace, 16),
            count,
            |(count, part, kind)| {
                (edges, imbalance, last_kind) =
                    (edges + count, imbalance.wrapping_add(part), last_kind.max(kind));
                Ok(())
            },
        )?;

        let degrees: Vec<_> = degrees.into_iter().map(|both| both.map(AtomicU32::into_inner)).collect();
        if degrees.iter().flatten().map(|&degree| u64::from(degree)).sum::<u64>() != 2 * edges {
            bad_input!("a vertex has over {} edges in one direction; remove repeated edges", u32::MAX);
        }
        let edge_types = if source.edge_type.is_some() { last_kind + 1 } else { 0 };
        Ok(Self { degrees, edges, symmetric: imbalance == 0, edge_types })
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
