//! The loss of a batch's pairs, and its gradient. With `s` a pair's score and `n` its query's scores against the
//! pool, each of its two ends adds:
//!
//! ```text
//! cross-entropy:         softplus(logsumexp(n) - s)
//! binary cross-entropy:  softplus(-s) + mean(softplus(n))
//! ```
//!
//! A vertex gathers its whole gradient itself, its part in its partners' terms too. Under cross-entropy that takes
//! their `logsumexp(n)`, the *normalizers*, so these are worked out first and travel with the embeddings.

use stratum_graph::{Candidate, PairEnd};
use stratum_job::LinkLoss;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::{dense, entries, scoring};

use super::own::Returning;
use super::{Decoding, Links, Product, Tile};
use crate::objective::softplus;
use crate::twice::digest;

/// What tiles add to.
pub struct LinkSums<'a> {
    /// [`Links::gradient_blocks`] blocks: the loss, and then the pool's gradient.
    pub tally: &'a mut [Block],
    /// The gradient of each parameter that the decoder [reads](Links::reads), in order.
    pub relations: Vec<&'a mut [Block]>,
}

impl Tile {
    /// Adds what [`Links::differentiate`] has left here.
    pub fn add_to(&self, links: &Links, LinkSums { tally, relations }: &mut LinkSums) {
        if !self.ends.is_empty() {
            binned::add(tally, &[self.loss]);
            binned::add(&mut tally[1..], &self.pool_gradient);
            let mut rest = &self.relation_gradient[..];
            for (sums, &(_, entries)) in relations.iter_mut().zip(&links.parameters) {
                binned::add(sums, rest.split_off(..entries).expect("the tile has each gradient"));
            }
        }
    }

    /// The digest of the same.
    pub fn digest(&self) -> u64 {
        let parts = [&[self.loss][..], &self.pool_gradient, &self.relation_gradient];
        if self.ends.is_empty() { 0 } else { parts.into_iter().fold(0, digest) }
    }
}

impl Links {
    /// The size of [`LinkSums::tally`].
    pub fn gradient_blocks(&self) -> usize {
        1 + binned::blocks_for(self.pool_rows(true) * self.width)
    }

    /// How many normalizers a vertex has: one for each query that it could ask, if the loss has any.
    pub fn normalizers(&self) -> usize {
        if self.loss == LinkLoss::CrossEntropy { self.column(self.kinds.len(), 0) } else { 0 }
    }

    fn column(&self, kind: usize, relation: usize) -> usize {
        self.kinds[..kind].iter().filter(|&&size| size > 0).count() * self.relations + relation
    }

    /// Fills in the normalizers of a tile's queries. It needs no partner's row.
    pub fn normalize(&self, tile: &mut Tile, decoding: Decoding, out: &mut [f32]) {
        let (Tile { ends, queries, scores, first_vertex, room, .. }, width) = (tile, self.normalizers());
        out.fill(0.0);
        self.each_product(
            (ends, queries, scores),
            (decoding, self.own(room, decoding)),
            |_| true,
            |Product { kind, negatives, ends, scores, .. }| {
                for (ends, scores) in ends.iter().zip(scores.chunks_exact_mut(negatives)) {
                    let row = (ends[0].vertex - *first_vertex) as usize;
                    out[row * width + self.column(kind, self.relations_of(&ends[0])[0])] =
                        scoring::softmax(scores);
                }
            },
        );
    }

    /// Turns a query's scores into the derivatives of what it returns: the score that an answer has to beat, and
    /// what the negatives add to the loss by themselves.
    pub(super) fn weigh_negatives(&self, scores: &mut [f32], trains: bool) -> [f32; 2] {
        match (&self.own_loss, self.loss) {
            (Some(own), _) => [0.0, own.weigh(scores, 0.0, trains) as f32],
            (_, LinkLoss::CrossEntropy) => [scoring::softmax(scores), 0.0],
            (_, LinkLoss::BinaryCrossEntropy) => [0.0, scoring::mean_softplus(scores)],
        }
    }

    /// What an answer adds to the loss, given the `bar` that it has to beat.
    pub(super) fn answer_loss(&self, score: f32, bar: f64, trains: bool) -> f64 {
        self.own_loss
            .as_ref()
            .map_or_else(|| softplus(bar - f64::from(score)), |own| own.weigh(&mut [score], 1.0, trains))
    }

    /// How fast that falls as the score rises.
    fn answer_slope(&self, score: f32, bar: f32) -> f64 {
        let Some(own) = &self.own_loss else { return sigmoid(f64::from(bar) - f64::from(score)) };
        let mut slope = [score];
        own.weigh(&mut slope, 1.0, true);
        -f64::from(slope[0])
    }

    /// Sets `out` to the gradient of a tile's embeddings, but for what they get as negatives, and leaves in `tile`
    /// what it adds to the [`LinkSums`].
    pub fn differentiate(&self, tile: &mut Tile, decoding: Decoding, out: &mut [f32]) {
        out.fill(0.0);
        if tile.ends.is_empty() {
            return;
        }
        let Tile { ends, queries, scores, query_gradients, pool_gradient, relation_gradient, .. } = tile;
        let (Decoding { pool, .. }, width, mut loss) = (decoding, self.width, 0.0);
        let (scratch, query_gradients) = query_gradients.split_at_mut(3 * width);
        [&mut *pool_gradient, &mut *relation_gradient].into_iter().for_each(|sums| sums.fill(0.0));
        let (first_vertex, candidates) = (tile.first_vertex, &tile.candidates[..]);
        let own = self.own(&tile.room, decoding);
        let mut gradient = Gradient {
            links: self,
            decoding,
            first_vertex,
            candidates,
            rows: out,
            relations: relation_gradient,
        };
        self.each_product(
            (ends, queries, scores),
            (decoding, own),
            |_| true,
            |product| {
                let Product { kind, negatives, ends, queries, scores, .. } = product;
                let mut own = own.map(|own| {
                    (own.score_answers(ends.iter().copied().flatten()), Returning::new(own, first_vertex))
                });
                for ((ends, query), scores) in
                    ends.iter().zip(queries.chunks_exact(width)).zip(scores.chunks_exact_mut(negatives))
                {
                    let [bar, negative_loss] = self.weigh_negatives(scores, true);
                    let [answers_loss, slope] = match &mut own {
                        Some((scores, returning)) => {
                            gradient.add_own_answers(returning, ends, scores, bar, pool_gradient)
                        }
                        None => gradient.add_answers(ends, query, bar, scratch),
                    };
                    loss += answers_loss + f64::from(negative_loss) * ends.len() as f64;
                    let weight = if self.loss == LinkLoss::CrossEntropy { slope } else { ends.len() as f64 };
                    let weight = (self.scale * weight) as f32;
                    scores.iter_mut().for_each(|slope| *slope *= weight);
                    if let Some((_, returning)) = &mut own {
                        returning.add_negatives(
                            &ends[0],
                            scores,
                            &mut [gradient.rows, pool_gradient, gradient.relations],
                        );
                    }
                }
                if let Some((_, returning)) = &mut own {
                    return returning.finish(&mut [gradient.rows, pool_gradient, gradient.relations]);
                }
                let (slots, gradients) = (pool.slots(kind), &mut query_gradients[..queries.len()]);
                dense::add_transposed_product(
                    &mut pool_gradient[slots.start * width..slots.end * width],
                    scores,
                    queries,
                    width,
                );
                dense::product(gradients, scores, pool.by_row(kind), width);
                for (ends, of_query) in ends.iter().zip(gradients.chunks_exact(width)) {
                    gradient.add(ends[0].vertex, self.relations_of(&ends[0])[0], of_query, 1.0);
                }
            },
        );
        tile.loss = loss as f32;
    }

    /// Adds to a vertex's gradient what it got in a slot of the pool, from the tally of all tiles. Returns what that
    /// adds to the gradient's checksum.
    pub fn add_as_negative(&self, gradient: &mut [f32], slot: usize, tally: &[Block]) -> u32 {
        gradient.iter_mut().zip(slot * self.width..).fold(0, |change, (sum, at)| {
            let more = binned::value(&tally[1..], at) as f32;
            let old = std::mem::replace(sum, *sum + more);
            change.wrapping_add(sum.to_bits().wrapping_sub(old.to_bits()))
        })
    }

    /// The batch's loss, from the same.
    pub fn mean_loss(&self, tally: &[Block]) -> f64 {
        binned::value(tally, 0) * self.scale
    }
}

/// A tile's gradient, as it is added up.
struct Gradient<'a, 'd> {
    links: &'a Links,
    decoding: Decoding<'d>,
    first_vertex: u32,
    candidates: &'a [Candidate],
    rows: &'a mut [f32],
    relations: &'a mut [f32],
}

impl Gradient<'_, '_> {
    /// Which of its partner's normalizers an end has to beat as that one's answer.
    fn their_column(&self, end: &PairEnd) -> usize {
        let kind = self.candidates[(end.vertex - self.first_vertex) as usize].kind;
        self.links.column(kind as usize, self.links.relations_of(end)[1])
    }

    /// [`Self::add_answers`] for the user's own decoder.
    fn add_own_answers(
        &mut self,
        returning: &mut Returning,
        ends: &[PairEnd],
        made: &mut impl Iterator<Item = f32>,
        bar: f32,
        pool: &mut [f32],
    ) -> [f64; 2] {
        let (their_column, mut scores) = (self.their_column(&ends[0]), [0.0; 256]);
        let (mut loss, mut slope) = (0.0, 0.0);
        for ends in ends.chunks(scores.len()) {
            let scores = &mut scores[..ends.len()];
            scores.fill_with(|| made.next().expect("each has one"));
            for (end, score) in ends.iter().zip(&mut *scores) {
                let their_bar =
                    (self.decoding.rows)(end.partner)[1].get(their_column).copied().unwrap_or(bar);
                let [ours, theirs] = [bar, their_bar].map(|bar| self.links.answer_slope(*score, bar));
                (loss, slope) = (loss + self.links.answer_loss(*score, bar.into(), true), slope + ours);
                *score = (-0.5 * self.links.scale * (ours + theirs)) as f32;
            }
            returning.add_answers(ends, scores, &mut [self.rows, pool, self.relations]);
        }
        [loss, slope]
    }

    /// Passes the gradient of a query on to its vertex, and a `share` of it to its relation.
    fn add(&mut self, vertex: u32, relation: usize, of_query: &[f32], share: f32) {
        let (Decoding { weights, rows, .. }, width) = (self.decoding, self.links.width);
        let out = &mut self.rows[(vertex - self.first_vertex) as usize * width..][..width];
        let Some(factors) = self.links.factors(relation, weights) else {
            return entries::update(out, of_query, |sum, x| sum + x);
        };
        entries::add_product(out, of_query, factors, 1.0);
        entries::add_product(
            &mut self.relations[relation * width..][..width],
            of_query,
            rows(vertex)[0],
            share,
        );
    }

    /// Adds what a query's true pairs give its vertex, by its own terms and by its partners'. Returns the sum of its
    /// own terms, and their derivative in the `bar` that they have to beat. `scratch` has room for three rows.
    fn add_answers(&mut self, ends: &[PairEnd], query: &[f32], bar: f32, scratch: &mut [f32]) -> [f64; 2] {
        let (Self { links, decoding: Decoding { weights, rows, .. }, .. }, vertex) = (&*self, ends[0].vertex);
        let relations = links.relations_of(&ends[0]);
        let (their_query, answers) = scratch.split_at_mut(links.width);
        let (is_shared, their_column) = (relations[0] == relations[1], self.their_column(&ends[0]));
        links.query(their_query, rows(vertex)[0], relations[1], weights);
        answers.fill(0.0);
        let (mut loss, mut slope) = (0.0, 0.0);
        for end in ends {
            let [row, their_bars] = rows(end.partner);
            let score = scoring::dot(query, row);
            let their_score = if is_shared { score } else { scoring::dot(their_query, row) };
            let their_bar = their_bars.get(their_column).copied().unwrap_or(bar);
            let [ours, theirs] = [links.answer_slope(score, bar), links.answer_slope(their_score, their_bar)];
            (loss, slope) = (loss + links.answer_loss(score, bar.into(), true), slope + ours);
            let slopes: &[f64] = if is_shared { &[ours + theirs] } else { &[ours, theirs] };
            for (answers, slope) in answers.chunks_exact_mut(links.width).zip(slopes) {
                let factor = (-links.scale * slope) as f32;
                entries::update(answers, row, move |sum, x| sum + factor * x);
            }
        }
        for (answers, relation) in
            answers.chunks_exact(query.len()).zip(relations).take(if is_shared { 1 } else { 2 })
        {
            // The other end counts each term toward the relation too.
            self.add(vertex, relation, answers, 0.5);
        }
        [loss, slope]
    }
}

pub(super) fn sigmoid(x: f64) -> f64 {
    1.0 / (1.0 + libm::exp(-x))
}
