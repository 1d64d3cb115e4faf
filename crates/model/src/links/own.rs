//! A query's pairs under the user's own decoder, which scores each of them apart.

use std::cell::RefCell;

use stratum_graph::PairEnd;
use stratum_kernels::entries;
use stratum_kernels::random::Stream;

use super::Decoding;
use super::scorer::{Pair, Scorer, Scratch};

/// What a tile keeps for it.
#[derive(Default)]
pub(super) struct Room {
    pub scratch: RefCell<Scratch>,
    /// Those of the batch in hand.
    pub draws: Option<Stream>,
}

/// The decoder, with its weights loaded.
#[derive(Clone, Copy)]
pub(super) struct Own<'t, 'a> {
    scorer: &'t Scorer,
    room: &'t Room,
    decoding: Decoding<'a>,
}

impl<'t, 'a> Own<'t, 'a> {
    pub fn load(scorer: &'t Scorer, room: &'t Room, decoding: Decoding<'a>) -> Self {
        scorer.load(&mut room.scratch.borrow_mut(), |param| &decoding.weights[param]);
        Self { scorer, room, decoding }
    }

    /// The vertex of `end`, with another at the other end. Its draws are keyed by that one's `name`.
    fn pair(self, end: &PairEnd, other: &'a [f32], name: u64) -> Pair<'a> {
        let mut ends = [((self.decoding.rows)(end.vertex)[0], end.vertex.into()), (other, name)];
        if end.is_tail() {
            ends.reverse();
        }
        let draws =
            self.room.draws.map(|it| it.split(ends[0].1).split(ends[1].1).split(end.pair_type() as u64));
        Pair { ends: ends.map(|it| it.0), pair_type: end.pair_type(), draws }
    }

    fn answer(self, end: &PairEnd) -> Pair<'a> {
        self.pair(end, (self.decoding.rows)(end.partner)[0], end.partner.into())
    }

    fn first_slot(self, end: &PairEnd) -> usize {
        self.decoding.pool.slots(end.answer().kind as usize).start
    }

    fn negative(self, end: &PairEnd, number: usize) -> Pair<'a> {
        let slot = self.first_slot(end) + number;
        self.pair(end, self.decoding.pool.row(slot), 1 << 32 | slot as u64)
    }

    pub fn logit(self, ends: [&[f32]; 2], pair_type: usize) -> f32 {
        self.scorer.logit(&mut self.room.scratch.borrow_mut(), Pair { ends, pair_type, draws: None })
    }

    pub fn score_answers(self, ends: &[PairEnd], out: &mut [f32]) {
        self.scorer.logits(&mut self.room.scratch.borrow_mut(), &|at| self.answer(&ends[at]), out);
    }

    pub fn score_negatives(self, end: &PairEnd, out: &mut [f32]) {
        self.scorer.logits(&mut self.room.scratch.borrow_mut(), &|at| self.negative(end, at), out);
    }

    /// Adds to the gradient of their vertex's `row`, and to the `sums` of the weights. The slopes are halved, since the
    /// other end of each pair adds to those too.
    pub fn return_answers(self, ends: &[PairEnd], half_slopes: &[f32], row: &mut [f32], sums: &mut [f32]) {
        let (scratch, pairs) = (&mut *self.room.scratch.borrow_mut(), |at: usize| self.answer(&ends[at]));
        self.scorer.differentiate(scratch, (&pairs, half_slopes), sums, |_, side, start, more| {
            if side == usize::from(ends[0].is_tail()) {
                entries::update(&mut row[start..][..more.len()], more, |sum, x| sum + 2.0 * x);
            }
        });
    }

    /// The same with whole slopes, and to the gradient of the `pool`.
    pub fn return_negatives(self, end: &PairEnd, slopes: &[f32], [row, pool, sums]: [&mut [f32]; 3]) {
        let (scratch, pairs) = (&mut *self.room.scratch.borrow_mut(), |at| self.negative(end, at));
        let (first, width) = (self.first_slot(end), row.len());
        self.scorer.differentiate(scratch, (&pairs, slopes), sums, |at, side, start, more| {
            let into = if side == usize::from(end.is_tail()) {
                &mut *row
            } else {
                &mut pool[(first + at) * width..]
            };
            entries::update(&mut into[start..][..more.len()], more, |sum, x| sum + x);
        });
    }
}
