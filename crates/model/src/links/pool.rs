//! The negatives that all of a batch's queries share.
//!
//! A batch shuffles each kind's vertices by `rank ↦ (step · rank + shift) mod size`, and takes those that land
//! first. So a pool has a fixed size and no repeats, and a vertex's owner can tell its place without asking anyone.
//! An evaluation's pool may go on beyond its negatives, with more tails for [rivals](super::rivals).

use std::ops::Range;

use stratum_graph::Candidate;
use stratum_kernels::random::Stream;
use stratum_kernels::{checksum, dense};

use super::Links;

/// A random order of one kind's vertices.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Shuffle {
    size: u64,
    step: u64,
    shift: u64,
}

impl Shuffle {
    pub fn new(size: u32, stream: Stream) -> Self {
        let size = u64::from(size);
        let [step, shift] = [0, 1].map(|draw| u64::from(stream.bits(draw)) % size.max(1));
        Self { size, step: (step..).find(|&step| are_coprime(step, size)).expect("size + 1 will do"), shift }
    }

    /// There is none for a kind that is in no pair.
    pub fn place(self, rank: u32) -> Option<u64> {
        (self.step * u64::from(rank) + self.shift).checked_rem(self.size)
    }
}

/// One kind's part of a pool.
#[derive(Clone, Debug, Default, PartialEq)]
struct Share {
    slots: Range<usize>,
    /// So many of the first are negatives.
    negatives: usize,
    shuffle: Shuffle,
    /// Where its rows are when packed for scoring, and for gradients.
    packed: [Range<usize>; 2],
}

impl Share {
    fn negatives<'r>(&self, rows: &'r [f32], width: usize) -> &'r [f32] {
        &rows[self.slots.start * width..][..self.negatives * width]
    }
}

/// The embeddings of some vertices of each kind.
pub struct Pool {
    width: usize,
    shares: Vec<Share>,
    /// By slot.
    rows: Vec<f32>,
    packed: Vec<f32>,
    /// Each vertex's row in the dataset and its slot, in order, if ranks [leave edges out](Links::ranks_without_edges).
    pub places: Vec<[u32; 2]>,
}

impl Links {
    fn negatives_among(&self, size: u32, training: bool) -> usize {
        self.negatives[usize::from(!training)].min(size as usize)
    }

    /// How many negatives of all kinds a batch has, or an evaluation.
    pub fn negative_rows(&self, training: bool) -> usize {
        self.kinds.iter().map(|&size| self.negatives_among(size, training)).sum()
    }

    fn shares(&self, training: bool) -> Vec<Share> {
        let (mut slots, mut words) = (0..0, 0..0);
        let share = |&size: &u32| {
            let count = self.negatives_among(size, training);
            let tails = if training { 0 } else { self.rival_tails().min(size as usize) };
            slots = slots.end..slots.end + count.max(tails);
            let lengths = [
                dense::packed_words(self.width, count),
                dense::packed_words(count, self.width) * usize::from(training),
            ];
            let packed = lengths.map(|length| {
                words = words.end..words.end + length;
                words.clone()
            });
            Share { slots: slots.clone(), negatives: count, shuffle: Shuffle::default(), packed }
        };
        self.kinds.iter().map(share).collect()
    }

    /// How many vertices are in a batch's pool, or in an evaluation's.
    pub fn pool_rows(&self, training: bool) -> usize {
        self.shares(training).last().map_or(0, |last| last.slots.end)
    }

    /// The words of the larger pool's rows, as they are and packed.
    pub fn pool_words(&self) -> [usize; 2] {
        let packed = |training| self.shares(training).last().map_or(0, |last| last.packed[1].end);
        [self.pool_rows(true).max(self.pool_rows(false)) * self.width, packed(true).max(packed(false))]
    }

    /// Room for either pool.
    pub fn pool(&self) -> Pool {
        let [rows, packed] = self.pool_words().map(|words| vec![0.0; words]);
        Pool { width: self.width, shares: Vec::new(), rows, packed, places: Vec::new() }
    }

    /// Chooses the negatives of `batch`, or those of every evaluation. Their rows are yet to be put in.
    pub fn draw(&self, batch: Option<u64>, pool: &mut Pool) {
        (pool.shares, pool.places) = (self.drawn_shares(batch), Vec::new());
    }

    /// Whether `pool` is still drawn as it was for `batch`, and its rows have this `checksum`, in each layout.
    pub fn is_intact(&self, batch: Option<u64>, pool: &Pool, checksum: u32) -> bool {
        let Share { slots, packed, .. } = pool.shares.last().cloned().unwrap_or_default();
        let layouts = 1 + u32::from(batch.is_some());
        let negatives = pool.shares.iter().map(|it| checksum::words(it.negatives(&pool.rows, self.width)));
        pool.shares == self.drawn_shares(batch)
            && checksum::words(&pool.rows[..slots.end * self.width]) == checksum
            && checksum::words(&pool.packed[..packed[1].end])
                == negatives.fold(0, u32::wrapping_add).wrapping_mul(layouts)
    }

    fn drawn_shares(&self, batch: Option<u64>) -> Vec<Share> {
        let stream = batch.map_or(self.stream.split(2), |batch| self.stream.split(1).split(batch));
        let mut shares = self.shares(batch.is_some());
        for ((share, &size), kind) in shares.iter_mut().zip(&self.kinds).zip(0..) {
            share.shuffle = Shuffle::new(size, stream.split(kind));
        }
        shares
    }
}

fn are_coprime(a: u64, b: u64) -> bool {
    if b == 0 { a == 1 } else { are_coprime(b, a % b) }
}

impl Pool {
    /// A vertex's place, if it was drawn.
    pub fn held_slot(&self, Candidate { kind, rank }: Candidate) -> Option<usize> {
        let Share { slots, shuffle, .. } = &self.shares[kind as usize];
        slots.clone().nth(shuffle.place(rank)? as usize)
    }

    /// The same, if it is a negative.
    pub(super) fn slot(&self, vertex: Candidate) -> Option<usize> {
        self.held_slot(vertex).filter(|&slot| slot < self.slots(vertex.kind as usize).end)
    }

    /// The slot of the vertex in that row of the dataset, if it is among the negatives of `kind`.
    pub(super) fn slot_of_row(&self, row: u32, kind: usize) -> Option<usize> {
        let at = self.places.binary_search_by_key(&row, |place| place[0]).ok()?;
        Some(self.places[at][1] as usize).filter(|slot| self.slots(kind).contains(slot))
    }

    /// Puts a vertex's embedding in its slot.
    pub fn put(&mut self, slot: usize, row: &[f32]) {
        self.rows[slot * self.width..][..self.width].copy_from_slice(row);
    }

    /// Readies it for products, once every slot is filled.
    pub fn pack(&mut self) {
        let width = self.width;
        self.places.sort_unstable();
        for share @ &Share { negatives, ref packed, .. } in &self.shares {
            let rows = share.negatives(&self.rows, width);
            for (words, (columns, transposed)) in packed.iter().zip([(negatives, true), (width, false)]) {
                if !words.is_empty() {
                    dense::pack(&mut self.packed[words.clone()], rows, columns, transposed);
                }
            }
        }
    }

    pub(super) fn row(&self, slot: usize) -> &[f32] {
        &self.rows[slot * self.width..][..self.width]
    }

    /// Those of a kind's negatives.
    pub(super) fn slots(&self, kind: usize) -> Range<usize> {
        let Share { slots, negatives, .. } = &self.shares[kind];
        slots.start..slots.start + negatives
    }

    /// A kind's rows, to multiply queries by.
    pub(super) fn by_column(&self, kind: usize) -> &[f32] {
        &self.packed[self.shares[kind].packed[0].clone()]
    }

    /// The same, to multiply the gradients of their scores by.
    pub(super) fn by_row(&self, kind: usize) -> &[f32] {
        &self.packed[self.shares[kind].packed[1].clone()]
    }
}
