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

use std::sync::Mutex;

use stratum_base::lock;
use stratum_graph::PairEnd;
use stratum_job::LinkLoss;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::{dense, entries, scoring};

use super::{Decoding, Links, Product, Tile};
use crate::objective::softplus;

/// What tiles add to.
pub struct LinkSums<'a> {
    /// [`Links::gradient_blocks`] blocks: the loss, and then the pool's gradient.
    pub tally: &'a mut [Block],
    /// The gradient of DistMult's rows, or nothing.
    pub relations: &'a mut [Block],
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

    fn column(&self, kind: usize, pair_type: usize) -> usize {
        self.kinds[..kind].iter().filter(|&&size| size > 0).count() * self.types + pair_type
    }

    /// Fills in the normalizers of a tile's queries. It needs no partner's row.
    pub fn normalize(&self, tile: &mut Tile, decoding: Decoding, out: &mut [f32]) {
        let (Tile { ends, queries, scores, first_vertex, .. }, width) = (tile, self.normalizers());
        out.fill(0.0);
        self.each_product(
            (ends, queries, scores),
            decoding,
            |_| true,
            |Product { kind, negatives, ends, scores, .. }| {
                for (ends, scores) in ends.iter().zip(scores.chunks_exact_mut(negatives)) {
                    let row = (ends[0].vertex - *first_vertex) as usize;
                    out[row * width + self.column(kind, ends[0].pair_type())] = scoring::softmax(scores);
                }
            },
        );
    }

    /// Turns a query's scores into the derivatives of what it returns: the score that an answer has to beat, and
    /// what the negatives add to the loss by themselves.
    pub(super) fn weigh_negatives(&self, scores: &mut [f32]) -> [f32; 2] {
        match self.loss {
            LinkLoss::CrossEntropy => [scoring::softmax(scores), 0.0],
            LinkLoss::BinaryCrossEntropy => [0.0, scoring::mean_softplus(scores)],
        }
    }

    /// Sets `out` to the gradient of a tile's embeddings, but for what they get as negatives, and adds to `sums`.
    pub fn differentiate(
        &self,
        tile: &mut Tile,
        decoding: Decoding,
        out: &mut [f32],
        sums: &Mutex<LinkSums>,
    ) {
        out.fill(0.0);
        if tile.ends.is_empty() {
            return;
        }
        let Tile {
            ends,
            queries,
            scores,
            query_gradients,
            pool_gradient,
            relation_gradient,
            first_vertex,
            candidates,
        } = tile;
        let (Decoding { weights, pool, rows }, width, mut loss) = (decoding, self.width, 0.0);
        let (answers, query_gradients) = query_gradients.split_at_mut(width);
        [&mut *pool_gradient, &mut *relation_gradient].into_iter().for_each(|sums| sums.fill(0.0));
        self.each_product(
            (ends, queries, scores),
            decoding,
            |_| true,
            |Product { kind, negatives, ends, queries, scores }| {
                let row_of = |end: &PairEnd| (end.vertex - *first_vertex) as usize;
                let mut add = |end: &PairEnd, gradient: &[f32], relation_share: f32| {
                    let out = &mut out[row_of(end) * width..][..width];
                    let Some(relation) = self.relation(end, weights) else {
                        return entries::update(out, gradient, |sum, x| sum + x);
                    };
                    entries::add_product(out, gradient, relation, 1.0);
                    let sums = &mut relation_gradient[end.pair_type() * width..][..width];
                    entries::add_product(sums, gradient, rows(end.vertex)[0], relation_share);
                };
                for ((ends, query), scores) in
                    ends.iter().zip(queries.chunks_exact(width)).zip(scores.chunks_exact_mut(negatives))
                {
                    let ([bar, negative_loss], mut weight) = (self.weigh_negatives(scores), 0.0);
                    let their_column =
                        self.column(candidates[row_of(&ends[0])].kind as usize, ends[0].pair_type());
                    answers.fill(0.0);
                    for end in *ends {
                        let [row, their_bars] = rows(end.partner);
                        let score = f64::from(scoring::dot(query, row));
                        let shortfall = |bar: f32| f64::from(bar) - score;
                        let ours = sigmoid(shortfall(bar));
                        let theirs =
                            their_bars.get(their_column).map_or(ours, |&bar| sigmoid(shortfall(bar)));
                        loss += softplus(shortfall(bar)) + f64::from(negative_loss);
                        weight += if self.loss == LinkLoss::CrossEntropy { ours } else { 1.0 };
                        let slope = (-self.scale * (ours + theirs)) as f32;
                        entries::update(answers, row, move |sum, x| sum + slope * x);
                    }
                    // The other end counts this pair toward the relation too.
                    add(&ends[0], answers, 0.5);
                    let weight = (self.scale * weight) as f32;
                    scores.iter_mut().for_each(|slope| *slope *= weight);
                }
                let (slots, gradients) = (pool.slots(kind), &mut query_gradients[..queries.len()]);
                dense::add_transposed_product(
                    &mut pool_gradient[slots.start * width..slots.end * width],
                    scores,
                    queries,
                    width,
                );
                dense::product(gradients, scores, pool.by_row(kind), width);
                ends.iter()
                    .zip(gradients.chunks_exact(width))
                    .for_each(|(ends, gradient)| add(&ends[0], gradient, 1.0));
            },
        );
        let LinkSums { tally, relations } = &mut *lock(sums);
        binned::add(tally, &[loss as f32]);
        binned::add(&mut tally[1..], pool_gradient);
        binned::add(relations, relation_gradient);
    }

    /// Adds to a vertex's gradient what it got in a slot of the pool, from the tally of all tiles.
    pub fn add_as_negative(&self, gradient: &mut [f32], slot: usize, tally: &[Block]) {
        gradient
            .iter_mut()
            .zip(slot * self.width..)
            .for_each(|(sum, at)| *sum += binned::value(&tally[1..], at) as f32);
    }

    /// The batch's loss, from the same.
    pub fn mean_loss(&self, tally: &[Block]) -> f64 {
        binned::value(tally, 0) * self.scale
    }
}

fn sigmoid(x: f64) -> f64 {
    1.0 / (1.0 + libm::exp(-x))
}
