//! Evaluates the validation and test pairs.
//!
//! For MRR and Hits@k each end's answer is ranked in the pool, less the other answers that the dataset knows. A tie
//! counts as half a place. For ROC-AUC and average precision each pair is set against a [rival](super::rivals), and the
//! result is the mean over types.

use std::collections::BTreeSet;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{lock, progress};
use stratum_graph::{Meta, PairEnd, Vertex};
use stratum_job::{LinkLoss, Metric};
use stratum_kernels::binned::Block;
use stratum_kernels::exact::{self, Terms};
use stratum_kernels::scoring;

use super::{Decoder, Decoding, Links, Product, Tile, is_held_out, is_undirected};
use crate::curves::{self, Areas};
use crate::{Model, Scores};

/// A split's tally starts with these exact sums: the loss and the ends. One for each metric of ranks follows.
const SUMS: usize = 2;

/// [`Scores::metric_revision`] for a job's `metric`.
pub(super) fn revision(metric: Metric, decoder: Decoder, meta: &Meta) -> Option<u32> {
    // The first definitions drew rivals from a pair's tile, and under the user's decoder left out no reverses.
    let is_revised = metric.has_curves() || decoder == Decoder::Own && is_undirected(meta);
    let has_reverse_types = meta.pairs.as_ref().is_some_and(|it| it.symmetric_but_for_types);
    has_reverse_types.then_some(2).or(is_revised.then_some(1))
}

fn split_of(end: &PairEnd) -> usize {
    usize::from(end.split() == Vertex::TEST)
}

impl Links {
    fn by_rank(&self) -> impl Iterator<Item = Metric> {
        self.metrics.iter().copied().filter(|metric| metric.ranks())
    }

    /// The size of the tally that [`Self::add_scores`] adds to.
    pub fn score_blocks(&self) -> usize {
        2 * (SUMS + self.by_rank().count())
    }

    /// Adds a tile's validation and test pairs to `tally`.
    pub fn add_scores(&self, tile: &mut Tile, decoding: Decoding, tally: &Mutex<&mut [Block]>) {
        let (Decoding { pool, rows, .. }, split_blocks) = (decoding, self.score_blocks() / 2);
        let mut sums = [(); 2].map(|()| Vec::from_iter((0..split_blocks).map(|_| Terms::default())));
        let ranks = split_blocks > SUMS;
        let Tile { ends, queries, scores, room, .. } = tile;
        let own = self.own(room, decoding);
        let score = |query: &[f32], end: &PairEnd| {
            let Some(own) = own else { return scoring::chained_dot(query, rows(end.partner)[0]) };
            own.score_answers(std::iter::once(end)).next().expect("each has one")
        };
        self.each_product(
            (ends, queries, scores),
            (decoding, own),
            is_held_out,
            |Product { kind, negatives, ends, either_way, queries, scores }| {
                // A reciprocal type is another relation.
                let known = if own.is_some() { either_way } else { ends };
                // The loss is that of a pool as large as a batch's.
                let excess =
                    libm::log(negatives as f64 / self.negatives[0].min(self.kinds[kind] as usize) as f64);
                let excess = if self.loss == LinkLoss::CrossEntropy { excess } else { 0.0 };
                for (((ends, known), query), scores) in ends
                    .iter()
                    .zip(known)
                    .zip(queries.chunks_exact(self.width))
                    .zip(scores.chunks_exact_mut(negatives))
                {
                    let scored =
                        || ends.iter().filter(|end| is_held_out(end)).map(|end| (end, score(query, end)));
                    // The scores of the known tails, and of the known heads.
                    let known = [false, true].map(|is_tail| {
                        let known =
                            known.iter().filter(|end| ranks && (self.undirected || end.is_tail() == is_tail));
                        // One at a time, since `from_iter` would first list every repeat of a pair.
                        let mut slots = BTreeSet::new();
                        for slot in known.filter_map(|end| pool.slot(end.answer())) {
                            progress::note();
                            slots.insert(slot);
                        }
                        Vec::from_iter(slots.iter().map(|slot| scores[slot - pool.slots(kind).start]))
                    });
                    for (end, score) in scored().filter(|_| ranks) {
                        let rank = 1.0 + scoring::count_better(scores, score)
                            - scoring::count_better(&known[usize::from(end.is_tail())], score);
                        for (metric, sum) in self.by_rank().zip(&mut sums[split_of(end)][SUMS..]) {
                            sum.push(metric.hits_at().map_or(1.0 / rank, |k| f64::from(rank <= k.into())));
                        }
                    }
                    let [bar, negative_loss] = self.weigh_negatives(scores, false).map(f64::from);
                    for (end, score) in scored() {
                        sums[split_of(end)][0]
                            .push(self.answer_loss(score, bar - excess, false) + negative_loss);
                        sums[split_of(end)][1].push(1.0);
                    }
                }
            },
        );
        for (sums, tally) in sums.iter().zip(lock(tally).chunks_mut(split_blocks)) {
            sums.iter().zip(tally).for_each(|(terms, sum)| terms.add_to(sum));
        }
    }

    /// The scores of an epoch, from the tally of all tiles and the areas of all keys.
    pub fn scores(&self, tally: &[Block], areas: &[Areas], model: &Model, epoch: u64) -> Result<Scores> {
        let sum = |split: usize, at: usize| exact::value(&tally[split * self.score_blocks() / 2 + at])[0];
        let losses = [0, 1].map(|split| (sum(split, 1) != 0.0).then(|| sum(split, 0) / sum(split, 1)));
        let score = |metric, split| match self.by_rank().position(|it| it == metric) {
            Some(at) => Some(sum(split, SUMS + at) / sum(split, 1)),
            None => curves::mean(metric, areas, split),
        };
        let scores = Scores::new((&self.metrics, self.is_sampled), losses, score, (model, epoch))?;
        Ok(Scores { metric_revision: self.metric_revision, ..scores })
    }
}
