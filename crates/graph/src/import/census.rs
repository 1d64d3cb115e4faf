//! The first pass over the edges: it checks them, counts degrees and finds out whether the graph is symmetric.

use std::ops::Range;

use anyhow::Result;
use num_integer::Integer;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;
use xxhash_rust::xxh3::xxh3_128;

use crate::source::{Edge, Source};
use crate::tasks::{Bucket, Files, in_any_order};
use crate::workspace::{Workspace, prefer_huge_pages};
use crate::{Candidate, Direction};

/// What one pass over the edges tells.
pub(crate) struct Census {
    pub shuffle: Permutation,
    /// The in-degree, out-degree and loops at each position.
    counts: Vec<[u32; 3]>,
    pub edges: u64,
    pub symmetric: bool,
    /// Whether it would be without the types of the edges between two kinds of vertex.
    pub undirected: bool,
    pub edge_types: u32,
    pub has_negative_weights: bool,
}

/// Each vertex's neighbours, as records of two positions.
pub(crate) struct Neighbours {
    /// For each run of positions, its edges in, and those out unless the graph is symmetric.
    pub buckets: Vec<Vec<Bucket>>,
    files: Vec<Files>,
}

/// Gives each vertex a position far from those of the ids around it, by steps of the golden ratio.
///
/// That gives equal runs of positions about equally many edges. In clustering it keeps neighbours out of each other's
/// batch, and spreads the vertices that belong nowhere.
#[derive(Clone, Copy)]
pub(crate) struct Permutation {
    count: u64,
    step: u64,
    inverse: u64,
}

impl Permutation {
    fn of(count: u64) -> Self {
        let step =
            ((count * 0x9e37_79b9) >> 32..).find(|step| step.gcd(&count) == 1).expect("count + 1 is one");
        let inverse = (step as i64).extended_gcd(&(count as i64)).x.rem_euclid(count as i64) as u64;
        Self { count, step, inverse }
    }

    fn position_of(self, vertex: u32) -> u32 {
        (u64::from(vertex) * self.step % self.count) as u32
    }

    pub fn vertex_at(self, position: u32) -> u32 {
        (u64::from(position) * self.inverse % self.count) as u32
    }
}

/// What one task has read.
#[derive(Default, Serialize, Deserialize)]
struct Tally {
    edges: u64,
    /// Each edge adds a hash that it shares with its reverse, or takes it away if it starts at the greater end. The
    /// total is 0 for a symmetric graph, and for any other with a chance near 2^-128.
    imbalance: u128,
    /// The same without the types of the edges between two kinds.
    untyped_imbalance: u128,
    last_kind: u32,
    has_negative_weights: bool,
}

impl Tally {
    fn see(&mut self, Edge { from, to, kind, weight_bits, .. }: Edge, candidates: &[Candidate]) {
        let term = |kind| {
            let hash = xxh3_128(bytemuck::bytes_of(&[from.min(to), from.max(to), kind, weight_bits]));
            hash.wrapping_mul(to.cmp(&from) as i128 as u128)
        };
        let (typed, kind_of) = (term(kind), |end: u32| candidates.get(end as usize).map(|it| it.kind));
        let untyped = if kind == 0 || kind_of(from) == kind_of(to) { typed } else { term(0) };
        self.imbalance = self.imbalance.wrapping_add(typed);
        self.untyped_imbalance = self.untyped_imbalance.wrapping_add(untyped);
        self.edges += 1;
        self.last_kind = self.last_kind.max(kind);
        self.has_negative_weights |= f32::from_bits(weight_bits) < 0.0;
    }

    fn merge(self, other: &Self) -> Self {
        Self {
            edges: self.edges + other.edges,
            imbalance: self.imbalance.wrapping_add(other.imbalance),
            untyped_imbalance: self.untyped_imbalance.wrapping_add(other.untyped_imbalance),
            last_kind: self.last_kind.max(other.last_kind),
            has_negative_weights: self.has_negative_weights || other.has_negative_weights,
        }
    }
}

impl Census {
    /// `candidates` is empty unless the source has pairs.
    pub fn take(
        workspace: &Workspace,
        source: &Source,
        candidates: &[Candidate],
    ) -> Result<(Self, Neighbours)> {
        let (steps, vertices) = (workspace.steps(), source.vertices());
        let (shuffle, tasks) = (Permutation::of(vertices), source.edge_tasks(workspace, 16));
        let row_bytes = 24 + 8 * source.most_edges().div_ceil(vertices);
        let rows = workspace.buckets(vertices as u32, 1, |_| row_bytes);
        let list = |direction: Direction| {
            steps.shuffle_near(
                "checking edges",
                (2, &rows),
                &tasks,
                |it| source.ends[0].file_of(it),
                |range: &Range<u64>| {
                    let (mut records, mut tally) = (Vec::new(), Tally::default());
                    let edges = source.read_edges(range)?;
                    records.reserve_exact((range.end - range.start) as usize);
                    edges.for_each(|edge| {
                        let ends = if direction == Direction::In {
                            [edge.to, edge.from]
                        } else {
                            [edge.from, edge.to]
                        };
                        records.push(ends.map(|end| shuffle.position_of(end)));
                        tally.see(edge, candidates);
                    });
                    Ok((records.into_flattened(), tally))
                },
            )
        };
        let ins = list(Direction::In)?;
        let Tally { edges, imbalance, untyped_imbalance, last_kind, has_negative_weights } =
            ins.notes.iter().fold(Tally::default(), Tally::merge);
        let (symmetric, undirected) = (imbalance == 0, untyped_imbalance == 0);
        let mut neighbours =
            Neighbours { buckets: rows.iter().map(|_| Vec::new()).collect(), files: Vec::new() };
        for listed in [ins].into_iter().chain((!symmetric).then(|| list(Direction::Out)).transpose()?) {
            neighbours.buckets.iter_mut().zip(listed.buckets).for_each(|(all, bucket)| all.push(bucket));
            neighbours.files.push(listed.files);
        }

        let counted = steps.run("counting degrees", &neighbours.buckets, |buckets, output| {
            let mut counts = vec![[0u32; 3]; buckets[0].rows.len()];
            for (direction, bucket) in buckets.iter().enumerate() {
                bucket.scan(&steps, |records| {
                    for &[row, other] in records.as_chunks().0 {
                        let own = &mut counts[(row - bucket.rows.start) as usize];
                        own[direction] = own[direction].wrapping_add(1);
                        own[2] = own[2].wrapping_add(u32::from(row == other && direction == 0));
                    }
                })?;
            }
            counts.iter_mut().filter(|_| symmetric).for_each(|own| own[1] = own[0]);
            // Every process reads these, and most counts fit a byte.
            output.section(&counts.iter().try_fold(Vec::new(), |all, own| postcard::to_extend(own, all))?)?;
            Ok(counts.iter().map(|&own| degree(own)).sum::<u64>())
        })?;
        if counted.notes.iter().sum::<u64>() != 2 * edges {
            bad_input!("a vertex has over {} edges in one direction; remove repeated edges", u32::MAX);
        }
        let edge_types = if source.edge_type.is_some() { last_kind + 1 } else { 0 };
        let counts = load_counts(&counted.files, &rows)?;
        Ok((
            Self { shuffle, counts, edges, symmetric, undirected, edge_types, has_negative_weights },
            neighbours,
        ))
    }

    /// The in-degree, out-degree and loops of the vertex with this original id.
    pub fn counts(&self, vertex: u32) -> [u32; 3] {
        self.counts[self.shuffle.position_of(vertex) as usize]
    }

    pub fn degrees_by_position(&self) -> impl IndexedParallelIterator<Item = u64> {
        self.counts.par_iter().map(|&own| degree(own))
    }

    pub fn has_repeated_loops(&self) -> bool {
        self.counts.par_iter().any(|own| own[2] > 1)
    }
}

/// The counts that the tasks of these `rows` have written.
fn load_counts(files: &Files, rows: &[Range<u32>]) -> Result<Vec<[u32; 3]>> {
    let mut counts = vec![[0; 3]; rows.last().map_or(0, |last| last.end as usize)];
    prefer_huge_pages(&mut counts);
    let mut rest = &mut counts[..];
    let pieces = rows.iter().map(|rows| rest.split_off_mut(..rows.len()).expect("the rows add up to it"));
    in_any_order(pieces.enumerate().collect()).try_for_each(|(task, piece)| {
        let bytes = files.of_task(task)[0].read_all::<u8>()?;
        let mut unread = &bytes[..];
        for own in piece {
            (*own, unread) = postcard::take_from_bytes(unread)?;
        }
        anyhow::Ok(())
    })?;
    Ok(counts)
}

fn degree([ins, outs, _]: [u32; 3]) -> u64 {
    u64::from(ins) + u64::from(outs)
}

impl Neighbours {
    pub fn discard(&self, workspace: &Workspace) {
        self.files.iter().for_each(|files| workspace.steps().discard(files))
    }
}
