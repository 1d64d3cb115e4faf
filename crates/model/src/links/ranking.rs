//! Evaluates the validation and test pairs.
//!
//! For MRR and Hits@k each end's answer is ranked in the pool, less the other answers that the dataset knows. A tie
//! counts as half a place. For ROC-AUC and average precision each pair is set against one random pair of the same
//! type and kinds, and the result is the mean over types.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use stratum_base::lock;
use stratum_graph::{PairEnd, Vertex};
use stratum_job::{LinkLoss, Metric};
use stratum_kernels::binned::Block;
use stratum_kernels::exact::{self, Terms};
use stratum_kernels::scoring;

use super::{Decoding, Links, Product, Tile, is_held_out, pair_stream};
use crate::objective::softplus;
use crate::{Model, Scores, diverged, roc};

/// A split's tally starts with these exact sums: the loss, the ends, and the metric if it is of ranks.
const SUMS: usize = 3;

/// With more types than this, each one's histograms are coarser.
const FEW_TYPES: usize = 64;

/// How many random pairs show where a type's scores lie.
const SAMPLED_PAIRS: u32 = 64;

fn split_of(end: &PairEnd) -> usize {
    usize::from(end.split() == Vertex::TEST)
}

impl Links {
    /// The size of one type's histograms.
    fn curve_blocks(&self) -> usize {
        if self.types > FEW_TYPES { roc::BLOCKS / 8 } else { roc::BLOCKS }
    }

    /// The size of the tally that [`Self::add_scores`] adds to.
    pub fn score_blocks(&self) -> usize {
        2 * (SUMS + if self.metric.ranks() { 0 } else { self.types * self.curve_blocks() })
    }

    /// Adds a tile's validation and test pairs to `tally`.
    pub fn add_scores(&self, tile: &mut Tile, decoding: Decoding, tally: &Mutex<&mut [Block]>) {
        let (Decoding { pool, rows, .. }, split_blocks) = (decoding, self.score_blocks() / 2);
        let mut sums = [(); 2].map(|()| [(); SUMS].map(|()| Terms::default()));
        let Tile { ends, queries, scores, .. } = tile;
        self.each_product(
            (ends, queries, scores),
            decoding,
            is_held_out,
            |Product { kind, negatives, ends, queries, scores }| {
                // The loss is that of a pool as large as a batch's.
                let excess =
                    libm::log(negatives as f64 / self.negatives[0].min(self.kinds[kind] as usize) as f64);
                let excess = if self.loss == LinkLoss::CrossEntropy { excess } else { 0.0 };
                for ((ends, query), scores) in
                    ends.iter().zip(queries.chunks_exact(self.width)).zip(scores.chunks_exact_mut(negatives))
                {
                    let scored = || {
                        ends.iter()
                            .filter(|end| is_held_out(end))
                            .map(|end| (end, scoring::chained_dot(query, rows(end.partner)[0])))
                    };
                    // The scores of the known tails, and of the known heads.
                    let known = [false, true].map(|is_tail| {
                        let known = ends.iter().filter(|end| {
                            self.metric.ranks() && (self.undirected || end.is_tail() == is_tail)
                        });
                        let slots = BTreeSet::from_iter(known.filter_map(|end| pool.slot(end.answer())));
                        Vec::from_iter(slots.iter().map(|slot| scores[slot - pool.slots(kind).start]))
                    });
                    for (end, score) in scored().filter(|_| self.metric.ranks()) {
                        let rank = 1.0 + scoring::count_better(scores, score)
                            - scoring::count_better(&known[usize::from(end.is_tail())], score);
                        sums[split_of(end)][2]
                            .push(self.metric.hits_at().map_or(1.0 / rank, |k| f64::from(rank <= k.into())));
                    }
                    let [bar, negative_loss] = self.weigh_negatives(scores).map(f64::from);
                    for (end, score) in scored() {
                        let [loss, count, _] = &mut sums[split_of(end)];
                        loss.push(softplus(bar - excess - f64::from(score)) + negative_loss);
                        count.push(1.0);
                    }
                }
            },
        );
        for (sums, tally) in sums.iter().zip(lock(tally).chunks_mut(split_blocks)) {
            sums.iter().zip(tally).for_each(|(terms, sum)| terms.add_to(sum));
        }
        if !self.metric.ranks() {
            self.add_to_curves(tile, decoding, tally);
        }
    }

    /// The score that goes to the middle of a type's histograms, and the unit of their bins.
    ///
    /// They are taken from pairs of the pool, which are the same for every tile. Binary cross-entropy learns log-odds,
    /// which the bins are made for, so it keeps those unless the pairs show that they do not suit. Among several
    /// kinds the pairs cannot show that, as they may not be of the type's own.
    fn centre_and_unit(&self, pair_type: usize, Decoding { weights, pool, .. }: Decoding) -> [f64; 2] {
        let (stream, mut query) = (self.stream.split(4), vec![0.0; self.width]);
        let drawn = |draw| pool.row(stream.bits(draw) as usize % pool.slots(self.kinds.len() - 1).end);
        let mut scores = Vec::from_iter((0..SAMPLED_PAIRS).map(|pair| {
            self.query(&mut query, drawn(2 * pair), pair_type, weights);
            f64::from(scoring::dot(&query, drawn(2 * pair + 1)))
        }));
        scores.sort_by(f64::total_cmp);
        let median = scores[scores.len() / 2];
        let spread = scores.iter().map(|score| (score - median).abs()).sum::<f64>() / scores.len() as f64;
        let has_kinds = self.kinds.iter().filter(|&&size| size > 0).count() > 1;
        let are_log_odds =
            self.loss == LinkLoss::BinaryCrossEntropy && (has_kinds || roc::suits(median, spread));
        if are_log_odds || spread == 0.0 { [0.0, 1.0] } else { [median, spread] }
    }

    fn add_to_curves(&self, tile: &Tile, decoding: Decoding, tally: &Mutex<&mut [Block]>) {
        let Decoding { weights, pool, rows } = decoding;
        let (mut query, mut scales) = (vec![0.0; self.width], BTreeMap::new());
        for end in tile.ends.iter().filter(|end| is_held_out(end) && !end.is_tail()) {
            let [centre, unit] = *scales
                .entry(end.pair_type())
                .or_insert_with(|| self.centre_and_unit(end.pair_type(), decoding));
            let stream = pair_stream(self.stream.split(3), tile.own(end), end);
            let strangers = [(0, tile.own(end).kind), (1, end.answer().kind)].map(|(draw, kind)| {
                let slots = pool.slots(kind as usize);
                pool.row(slots.start + stream.bits(draw) as usize % slots.len())
            });
            let first =
                split_of(end) * self.score_blocks() / 2 + SUMS + end.pair_type() * self.curve_blocks();
            for ([head, tail], is_true) in
                [([end.vertex, end.partner].map(|it| rows(it)[0]), true), (strangers, false)]
            {
                self.query(&mut query, head, end.pair_type(), weights);
                let score = (f64::from(scoring::dot(&query, tail)) - centre) / unit;
                roc::add(&mut lock(tally)[first..][..self.curve_blocks()], score, is_true);
            }
        }
    }

    /// The scores of an epoch, from the tally of all tiles. They must be finite.
    pub fn scores(&self, tally: &[Block], model: &Model, epoch: u64) -> Result<Scores> {
        let [val, test] = [0, 1].map(|split| {
            let (sums, curves) =
                tally[split * self.score_blocks() / 2..][..self.score_blocks() / 2].split_at(SUMS);
            let [loss, ends, by_rank] = [0, 1, 2].map(|sum| exact::value(&sums[sum])[0]);
            let measure = if self.metric == Metric::RocAuc { roc::area } else { roc::average_precision };
            let each = Vec::from_iter(curves.chunks(self.curve_blocks()).filter_map(measure));
            let score = if self.metric.ranks() {
                by_rank / ends
            } else {
                each.iter().sum::<f64>() / each.len() as f64
            };
            (ends != 0.0).then_some((loss / ends, score))
        });
        let finite = val.iter().chain(&test).all(|(loss, _)| loss.is_finite());
        ensure!(finite, diverged(model, "the evaluation's loss", model.layers() - 1, epoch));
        Ok(Scores { val_loss: val.map(|v| v.0), val_score: val.map(|v| v.1), test_score: test.map(|t| t.1) })
    }
}
