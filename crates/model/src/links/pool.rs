//! The negatives that all of a batch's queries share.
//!
//! A batch shuffles each kind's vertices by `rank ↦ (step · rank + shift) mod size`, and takes those that land
//! first. So a pool has a fixed size and no repeats, and a vertex's owner can tell its place without asking anyone.

use std::ops::Range;

use stratum_graph::Candidate;
use stratum_kernels::{checksum, dense};

use super::Links;

/// One kind's part of a pool.
#[derive(Clone, Debug, Default, PartialEq)]
struct Share {
    slots: Range<usize>,
    size: u64,
    step: u64,
    shift: u64,
    /// Where its rows are when packed for scoring, and for gradients.
    packed: [Range<usize>; 2],
}

/// The embeddings of some vertices of each kind.
pub struct Pool {
    width: usize,
    shares: Vec<Share>,
    /// By slot.
    rows: Vec<f32>,
    packed: Vec<f32>,
}

impl Links {
    fn shares(&self, training: bool) -> Vec<Share> {
        let (mut slots, mut words) = (0..0, 0..0);
        let share = |&size: &u32| {
            let count = self.negatives[usize::from(!training)].min(size as usize);
            slots = slots.end..slots.end + count;
            let lengths = [
                dense::packed_words(self.width, count),
                dense::packed_words(count, self.width) * usize::from(training),
            ];
            let packed = lengths.map(|length| {
                words = words.end..words.end + length;
                words.clone()
            });
            Share { slots: slots.clone(), size: size.into(), step: 1, shift: 0, packed }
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
        Pool { width: self.width, shares: Vec::new(), rows, packed }
    }

    /// Chooses the negatives of `batch`, or those of every evaluation. Their rows are yet to be put in.
    pub fn draw(&self, batch: Option<u64>, pool: &mut Pool) {
        pool.shares = self.drawn_shares(batch);
    }

    /// Whether `pool` is still drawn as it was for `batch`, and its rows have this `checksum`, in each layout.
    pub fn is_intact(&self, batch: Option<u64>, pool: &Pool, checksum: u32) -> bool {
        let Share { slots, packed, .. } = pool.shares.last().cloned().unwrap_or_default();
        let layouts = 1 + u32::from(batch.is_some());
        pool.shares == self.drawn_shares(batch)
            && checksum::words(&pool.rows[..slots.end * self.width]) == checksum
            && checksum::words(&pool.packed[..packed[1].end]) == checksum.wrapping_mul(layouts)
    }

    fn drawn_shares(&self, batch: Option<u64>) -> Vec<Share> {
        let stream = batch.map_or(self.stream.split(2), |batch| self.stream.split(1).split(batch));
        let mut shares = self.shares(batch.is_some());
        for (share, kind) in shares.iter_mut().zip(0..).filter(|(share, _)| share.size > 1) {
            let [step, shift] = [0, 1].map(|draw| u64::from(stream.split(kind).bits(draw)) % share.size);
            share.step = (step..).find(|&step| are_coprime(step, share.size)).expect("size + 1 will do");
            share.shift = shift;
        }
        shares
    }
}

fn are_coprime(a: u64, b: u64) -> bool {
    if b == 0 { a == 1 } else { are_coprime(b, a % b) }
}

impl Pool {
    /// A vertex's place, if it was drawn.
    pub fn slot(&self, Candidate { kind, rank }: Candidate) -> Option<usize> {
        let Share { slots, size, step, shift, .. } = &self.shares[kind as usize];
        slots.clone().nth((step * u64::from(rank) + shift).checked_rem(*size)? as usize)
    }

    /// Puts a vertex's embedding in its slot.
    pub fn put(&mut self, slot: usize, row: &[f32]) {
        self.rows[slot * self.width..][..self.width].copy_from_slice(row);
    }

    /// Readies it for products, once every slot is filled.
    pub fn pack(&mut self) {
        let width = self.width;
        for Share { slots, packed, .. } in &self.shares {
            let rows = &self.rows[slots.start * width..slots.end * width];
            for (words, (columns, transposed)) in packed.iter().zip([(slots.len(), true), (width, false)]) {
                if !words.is_empty() {
                    dense::pack(&mut self.packed[words.clone()], rows, columns, transposed);
                }
            }
        }
    }

    pub(super) fn row(&self, slot: usize) -> &[f32] {
        &self.rows[slot * self.width..][..self.width]
    }

    pub(super) fn slots(&self, kind: usize) -> Range<usize> {
        self.shares[kind].slots.clone()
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
