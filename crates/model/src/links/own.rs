//! A query's pairs under the user's own decoder, which scores each of them apart.

use std::cell::RefCell;
use std::ops::Range;

use stratum_graph::PairEnd;
use stratum_kernels::entries;
use stratum_kernels::random::Stream;

use super::Decoding;
use super::scorer::{Pair, STRIP_PAIRS, Scorer, Scratch};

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

    /// The scores of some true pairs, which are made a strip at a time.
    pub fn score_answers<'e>(self, mut ends: impl Iterator<Item = &'e PairEnd>) -> impl Iterator<Item = f32> {
        let next_strip = move || {
            let strip = Vec::from_iter(ends.by_ref().take(STRIP_PAIRS));
            let mut scores = vec![0.0; strip.len()];
            self.scorer.logits(
                &mut self.room.scratch.borrow_mut(),
                &|at| self.answer(strip[at]),
                &mut scores,
            );
            Some(scores).filter(|it| !it.is_empty())
        };
        std::iter::from_fn(next_strip).flatten()
    }

    /// Fills `out` for each of some queries in turn.
    pub fn score_negatives(self, queries: &[&[PairEnd]], out: &mut [f32]) {
        let count = out.len() / queries.len();
        self.scorer.logits(
            &mut self.room.scratch.borrow_mut(),
            &|at| self.negative(&queries[at / count][0], at % count),
            out,
        );
    }
}

/// Pairs whose slopes are known, and that wait to go back in a full strip. A query may have only one or two.
pub(super) struct Returning<'t, 'a> {
    own: Own<'t, 'a>,
    first_vertex: u32,
    pairs: Vec<Pair<'a>>,
    slopes: Vec<f32>,
    /// Each one's end in the tile, and its other end's slot if that is in the pool.
    ends: Vec<(PairEnd, Option<usize>)>,
    parts: Vec<Range<usize>>,
}

/// The gradients of a tile's rows, of the pool and of the decoder's weights.
type Gradients<'g> = [&'g mut [f32]; 3];

impl<'t, 'a> Returning<'t, 'a> {
    pub fn new(own: Own<'t, 'a>, first_vertex: u32) -> Self {
        Self { own, first_vertex, pairs: Vec::new(), slopes: Vec::new(), ends: Vec::new(), parts: Vec::new() }
    }

    /// The slopes are halved, since the other end of each pair adds to the weights' gradient too.
    pub fn add_answers(&mut self, ends: &[PairEnd], half_slopes: &[f32], gradients: &mut Gradients) {
        let own = self.own;
        self.add(half_slopes, |at| (own.answer(&ends[at]), (ends[at], None)), gradients);
    }

    pub fn add_negatives(&mut self, end: &PairEnd, slopes: &[f32], gradients: &mut Gradients) {
        let own = self.own;
        self.add(slopes, |at| (own.negative(end, at), (*end, Some(own.first_slot(end) + at))), gradients);
    }

    fn add(
        &mut self,
        slopes: &[f32],
        pair: impl Fn(usize) -> (Pair<'a>, (PairEnd, Option<usize>)),
        gradients: &mut Gradients,
    ) {
        for (slopes, first) in slopes.chunks(STRIP_PAIRS).zip((0..).step_by(STRIP_PAIRS)) {
            if self.pairs.len() + slopes.len() > STRIP_PAIRS {
                self.finish(gradients);
            }
            self.parts.push(self.pairs.len()..self.pairs.len() + slopes.len());
            self.slopes.extend(slopes);
            for (pair, end) in (first..first + slopes.len()).map(&pair) {
                self.pairs.push(pair);
                self.ends.push(end);
            }
        }
    }

    /// Takes those that wait back. This must follow the last.
    pub fn finish(&mut self, [rows, pool, sums]: &mut Gradients) {
        let Some(width) = self.pairs.first().map(|it| it.ends[0].len()) else { return };
        let (scratch, strip) =
            (&mut *self.own.room.scratch.borrow_mut(), (&self.pairs[..], &self.slopes[..], &self.parts[..]));
        self.own.scorer.differentiate(scratch, strip, sums, |at, side, start, more| {
            let (end, slot) = self.ends[at];
            let row = &mut rows[(end.vertex - self.first_vertex) as usize * width + start..];
            match (side == usize::from(end.is_tail()), slot) {
                (true, None) => entries::update(row, more, |sum, x| sum + 2.0 * x),
                (true, Some(_)) => entries::update(row, more, |sum, x| sum + x),
                (false, Some(slot)) => {
                    entries::update(&mut pool[slot * width + start..], more, |sum, x| sum + x)
                }
                (false, None) => {}
            }
        });
        *self = Self::new(self.own, self.first_vertex);
    }
}
