//! The first pass over the edges: it checks them, counts degrees and finds out whether the graph is symmetric.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use stratum_base::{bad_input, warn};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::Direction;
use crate::source::{Edge, Source};
use crate::workspace::Workspace;

/// About how many edges are looked at to tell what share of all have their reverse.
const SAMPLED_EDGES: u64 = 1 << 16;

/// Whether there are reverses to add to a source, for `--undirected`. Adding them to a graph that has them all would
/// count each neighbour twice.
pub(super) fn lacks_reverses(workspace: &Workspace, source: &Source) -> Result<bool> {
    // An edge and its reverse are in the sample together.
    let one_in = source.ends[0].shape[0].div_ceil(SAMPLED_EDGES).max(1);
    let is_sampled =
        |it: &Edge| it.from != it.to && xxh3_64(&it.unordered().to_le_bytes()).is_multiple_of(one_in);
    let read = |range: &Range<u64>| {
        Ok(BTreeSet::from_iter(
            source.read_edges(range)?.filter(is_sampled).map(|it| (it.from, it.to, it.kind)),
        ))
    };
    let mut sample = BTreeSet::new();
    workspace.map_in_order("looking for reverses", &source.edge_tasks(workspace, 32), read, |more| {
        sample.extend(more);
        Ok(())
    })?;
    let mutual = sample.iter().filter(|&&(from, to, kind)| sample.contains(&(to, from, kind))).count();
    // An edge with other features is no reverse.
    if mutual > 0
        && mutual == sample.len()
        && source.edge_attr.is_none()
        && Census::take(workspace, source)?.symmetric
    {
        warn("every edge has its reverse already, so --undirected adds none");
        return Ok(false);
    }
    if 2 * mutual > sample.len() {
        warn(format_args!(
            "about {}% of the edges have their reverse already, and --undirected makes those count twice; list each \
             edge once",
            100 * mutual / sample.len()
        ));
    }
    Ok(true)
}

/// What one pass over the edges tells. Vertices have their original ids.
pub(crate) struct Census {
    /// Indexed by vertex, then by [`Direction`].
    degrees: Vec<[u32; 2]>,
    pub edges: u64,
    pub symmetric: bool,
    pub edge_types: u32,
    pub has_negative_weights: bool,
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
        // One thread counts: with atomic counters, all threads fight over the hubs'.
        let count = |tally: Tally| {
            for &(from, to) in &tally.ends {
                for (vertex, direction) in [(to, Direction::In), (from, Direction::Out)] {
                    let degree = &mut degrees[vertex as usize][direction as usize];
                    *degree = degree.wrapping_add(1);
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
        Ok(Self { degrees, edges, symmetric: imbalance == 0, edge_types, has_negative_weights })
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
