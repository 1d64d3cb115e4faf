//! The pairs of vertices that link prediction learns and is scored on.
//!
//! A pair is stored twice, once in the tile of each end. So a tile holds all that its own vertices' gradients
//! and rankings need to know, and a partition reads no other's pairs.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

/// The name of the pairs' file inside a dataset's folder.
pub(crate) const PAIRS_FILE: &str = "pairs.bin";

/// The most kinds of vertex.
pub(crate) const MAX_KINDS: u64 = 256;

/// What a dataset says about its pairs. Their numbers by split are in [`Meta`](crate::Meta).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairs {
    /// Number of types of pair; 0 if they have none.
    pub types: u32,
    /// For each `node_type`, how many vertices have it; 0 if none of them is in a pair.
    pub kinds: Vec<u32>,
    /// Number of stored ends, which is two for each pair.
    pub ends: u64,
    /// The most ends that any tile has.
    pub most_tile_ends: u64,
    /// The most distinct vertices that any tile's are paired with.
    pub most_tile_partners: u64,
    /// Whether only the edges' features keep the graph from being [`symmetric`](crate::Meta::symmetric).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub symmetric_but_for_features: bool,
    /// Whether every edge has a reverse, which has another type only between two kinds of vertex, as PyG's `rev_` types do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub symmetric_but_for_types: bool,
    /// Whether import left out the edges between the ends of the pairs that are learned.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disjoint: bool,
}

impl Pairs {
    pub(crate) fn is_possible(&self, vertices: u64) -> bool {
        self.types <= 1 << 16
            && self.kinds.len() as u64 <= MAX_KINDS
            && (1..=vertices).contains(&self.kinds.iter().map(|&size| u64::from(size)).sum())
            && self.most_tile_ends.max(self.most_tile_partners) <= self.ends
    }

    /// Whether the engine may index with a vertex's kind and rank. Only some kinds can be `in_a_pair`.
    pub(crate) fn has(&self, Candidate { kind, rank }: Candidate, in_a_pair: bool) -> bool {
        self.kinds.get(kind as usize).is_some_and(|&size| rank < size || size == 0 && !in_a_pair)
    }
}

/// A vertex as a possible answer. This is the label of each vertex of a dataset that has pairs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Candidate {
    /// Its `node_type`.
    pub kind: u32,
    /// How many vertices of that kind come before it in the source.
    pub rank: u32,
}

/// One end of a pair. A tile's are sorted by vertex, type, the partner's kind, and heads before tails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PairEnd {
    /// The vertex at this end.
    pub vertex: u32,
    /// From the highest bits down: 16 of type, 8 of the partner's kind, whether this is the tail, and 7 of split.
    key: u32,
    /// The vertex at the other end.
    pub partner: u32,
    partner_rank: u32,
}

impl PairEnd {
    pub(crate) fn new(
        [vertex, partner]: [u32; 2],
        Candidate { kind, rank }: Candidate,
        pair_type: u32,
        split: u8,
        is_tail: bool,
    ) -> Self {
        let key = pair_type << 16 | kind << 8 | u32::from(is_tail) << 7 | u32::from(split);
        Self { vertex, key, partner, partner_rank: rank }
    }

    /// The pair's type, or 0 if pairs have none.
    pub fn pair_type(&self) -> usize {
        (self.key >> 16) as usize
    }

    /// The partner's kind and rank.
    pub fn answer(&self) -> Candidate {
        Candidate { kind: self.key >> 8 & 0xff, rank: self.partner_rank }
    }

    /// One of the flags of [`Vertex::split`](crate::Vertex::split). A training pair that is left to the
    /// messages has none.
    pub fn split(&self) -> u8 {
        self.key as u8 & 0x7f
    }

    /// Whether this end is in row 1 of its index.
    pub fn is_tail(&self) -> bool {
        self.key >> 7 & 1 == 1
    }

    /// Whether both ask the same: which vertices of one kind are paired with this one, by this type.
    pub fn has_query_of(&self, other: &Self) -> bool {
        (self.vertex, self.key >> 8) == (other.vertex, other.key >> 8)
    }
}
