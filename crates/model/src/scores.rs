//! Evaluation. Every metric is a function of a few sums over vertices, so tiles can be tallied anywhere, or
//! else an area under [`curves`].

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_graph::{Labels, Vertex};
use stratum_job::Metric;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::exact::{self, Terms};

use crate::curves::{self, Areas, Curves, Key};
use crate::objective::{Objective, known};
use crate::rows::Rows;
use crate::{Model, diverged};

/// How well some weights do, without dropout. A split with no vertices has no numbers, and a metric that is
/// undefined on a split is absent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scores {
    /// The mean loss of the validation vertices.
    pub val_loss: Option<f64>,
    /// The name of the job's metric, which may change when the run resumes.
    pub metric: Option<String>,
    /// That metric on the validation vertices.
    pub val_score: Option<f64>,
    /// The job's metric on the test vertices.
    pub test_score: Option<f64>,
    /// And on the training vertices, unless it is of pairs or an area under a curve.
    pub train_score: Option<f64>,
    /// If the job has several metrics, each of them on the validation vertices, by [`Metric::name`].
    pub val_scores: BTreeMap<String, f64>,
    /// And on the test vertices.
    pub test_scores: BTreeMap<String, f64>,
    /// Which definition of the job's metric `val_score` follows, unless it is the first. A change that moves the score
    /// of the same weights takes a new number, so that a run which goes on never compares the two.
    pub metric_revision: Option<u32>,
}

impl Scores {
    /// `losses` has the mean loss of each split that is not empty, and `score` gives a metric of such a split.
    /// The losses must be finite.
    pub(crate) fn new(
        (metrics, is_sampled): (&[Metric], bool),
        losses: [Option<f64>; 2],
        score: impl Fn(Metric, usize) -> Option<f64>,
        (model, epoch): (&Model, u64),
    ) -> Result<Self> {
        let finite = losses.iter().flatten().all(|loss| loss.is_finite());
        anyhow::ensure!(finite, diverged(model, "the evaluation's loss", model.layers() - 1, epoch));
        let each = [0, 1].map(|split| {
            let found = metrics.iter().filter(|_| losses[split].is_some());
            BTreeMap::from_iter(
                found.filter_map(|&metric| Some((metric.name(is_sampled), score(metric, split)?))),
            )
        });
        let [val_score, test_score] =
            each.each_ref().map(|scores| scores.get(&metrics[0].name(is_sampled)).copied());
        let [val_scores, test_scores] = if metrics.len() > 1 { each } else { Default::default() };
        Ok(Self {
            val_loss: losses[0],
            metric: Some(metrics[0].name(is_sampled)),
            val_score,
            test_score,
            train_score: None,
            val_scores,
            test_scores,
            metric_revision: None,
        })
    }
}

const SPLITS: [u8; 3] = [Vertex::VAL, Vertex::TEST, Vertex::TRAIN];

/// The error of a spread is below this share of the labels' squares. One float32 that differs among 2^32 is above.
const ROUNDING: f64 = 1e-28;

impl Objective {
    /// The blocks in each part of a split's tally. Sums in one block share a scale, so only counts do that.
    ///
    /// 1. Exact sums: the loss, the mass, the known labels, and for each regression target its squared error,
    ///    label and squared label.
    /// 2. For each class or binary label, counts of hits, predicted and actual. Then, for each binary label, of the
    ///    vertices for which it is known.
    fn tally_parts(&self) -> [usize; 2] {
        let outputs = self.labels.outputs();
        match self.labels {
            Labels::Regression(_) => [3 + 3 * outputs, 0],
            Labels::Classes(_) => [3, binned::blocks_for(3 * outputs)],
            _ => [3, binned::blocks_for(4 * outputs)],
        }
    }

    /// The size of the tally that [`Objective::add_scores`] adds to.
    pub fn score_blocks(&self) -> usize {
        SPLITS.len() * self.tally_parts().iter().sum::<usize>()
    }

    /// Adds a tile's vertices to `tally`.
    pub fn add_scores(&self, outputs: &[f32], rows: &Rows, tally: &mut [Block]) -> Result<()> {
        let (labels, [sum_blocks, _]) = (rows.labels()?, self.tally_parts());
        for (split, tally) in SPLITS.iter().zip(tally.chunks_mut(self.score_blocks() / SPLITS.len())) {
            let pairs = outputs.chunks(self.labels.outputs()).zip(labels.chunks(self.labels.width()));
            let chosen = pairs.zip(rows.vertices).filter(|(_, vertex)| vertex.split & split != 0);
            let pairs = Vec::from_iter(chosen.map(|(pair, _)| pair));
            let (sums, counts) = tally.split_at_mut(sum_blocks);
            for (triple, sums) in sums.chunks_mut(3).enumerate() {
                let mut all = [(); 3].map(|()| Terms::default());
                for &(output, label) in &pairs {
                    all.iter_mut()
                        .zip(self.terms(*split, triple, output, label))
                        .for_each(|(all, term)| all.push(term));
                }
                all.iter().zip(sums).for_each(|(terms, sum)| terms.add_to(sum));
            }
            if !counts.is_empty() {
                binned::add(counts, &self.count(&pairs));
            }
        }
        Ok(())
    }

    /// Gives `take` the keys of each of a tile's validation and test vertices, if the job has `curves`.
    pub fn add_keys(
        &self,
        curves: Curves,
        outputs: &[f32],
        rows: &Rows,
        mut take: impl FnMut(&[Key]),
    ) -> Result<()> {
        if curves.is_empty() {
            return Ok(());
        }
        let labels = rows.labels()?;
        let pairs = outputs.chunks(self.labels.outputs()).zip(labels.chunks(self.labels.width()));
        let is_wanted = |vertex: &Vertex| vertex.split & (Vertex::VAL | Vertex::TEST) != 0;
        for ((output, label), vertex) in pairs.zip(rows.vertices).filter(|(_, vertex)| is_wanted(vertex)) {
            let key = |column, score, is_positive| curves.key(column, score, vertex.split, is_positive);
            take(&if let Labels::Classes(_) = self.labels {
                let each = log_odds(output).enumerate();
                Vec::from_iter(each.map(|(class, score)| key(class, score, class == label[0] as usize)))
            } else {
                let known = (0..output.len()).filter(|&column| !label[column].is_nan());
                Vec::from_iter(known.map(|column| key(column, output[column].into(), label[column] > 0.5)))
            });
        }
        Ok(())
    }

    /// What a vertex adds to one triple of the exact sums. The training vertices' loss is known already.
    fn terms(&self, split: u8, triple: usize, output: &[f32], label: &[f32]) -> [f64; 3] {
        let Some(target) = triple.checked_sub(1) else {
            let [loss, mass] =
                if split == Vertex::TRAIN { [0.0; 2] } else { self.held_out_loss_and_mass(output, label) };
            return [loss, mass, known(label)];
        };
        let (x, y) = (f64::from(output[target]), f64::from(label[target]));
        [(x - y) * (x - y), y, y * y]
    }

    /// The second part of a tally, for some outputs and their labels.
    fn count(&self, pairs: &[(&[f32], &[f32])]) -> Vec<f32> {
        let mut counts = vec![[0.0; 3]; self.labels.outputs()];
        for (output, label) in pairs {
            let best = (0..output.len()).fold(0, |best, i| if output[i] > output[best] { i } else { best });
            for (column, counts) in counts.iter_mut().enumerate() {
                let (predicted, actual) = match self.labels {
                    Labels::Classes(_) => (column == best, column == label[0] as usize),
                    _ if label[column].is_nan() => (false, false),
                    _ => (output[column] > 0.0, label[column] > 0.5),
                };
                let found = [predicted && actual, predicted, actual];
                counts.iter_mut().zip(found).for_each(|(count, found)| *count += f32::from(found));
            }
        }
        let binary = if let Labels::Classes(_) = self.labels { 0 } else { counts.len() };
        let known = |column: usize| pairs.iter().filter(|(_, label)| !label[column].is_nan()).count() as f32;
        counts.into_iter().flatten().chain((0..binary).map(known)).collect()
    }

    /// The scores of an epoch, from the tally of all tiles and the areas of all keys.
    pub fn scores(&self, tally: &[Block], areas: &[Areas], model: &Model, epoch: u64) -> Result<Scores> {
        let blocks = self.score_blocks() / SPLITS.len();
        let tallies = [0, 1, 2].map(|split| &tally[split * blocks..][..blocks]);
        let losses = [tallies[0], tallies[1]].map(|tally| {
            let [loss, mass] = [0, 1].map(|sum| exact::value(&tally[sum])[0]);
            (mass != 0.0).then_some(loss / mass)
        });
        let score = |metric: Metric, split: usize| match metric.has_curves() {
            true => curves::mean(metric, areas, split),
            false => self.score(metric, exact::value(&tallies[split][2])[0], &tallies[split][3..]),
        };
        let counted = Some(self.metrics[0]).filter(|metric| !metric.has_curves());
        let train_score = counted.and_then(|metric| score(metric, 2)).filter(|score| score.is_finite());
        let skips_a_label = self.metrics[0] == Metric::MacroF1
            && matches!(self.labels, Labels::MultiLabel(_))
            && (0..self.labels.outputs()).any(|label| !self.is_ever_known(label, &tallies[0][3..]));
        let metric_revision = skips_a_label.then_some(1);
        Ok(Scores {
            train_score,
            metric_revision,
            ..Scores::new((&self.metrics, false), losses, score, (model, epoch))?
        })
    }

    /// Whether any vertex of a split has a binary label, by the split's `counts`.
    fn is_ever_known(&self, label: usize, counts: &[Block]) -> bool {
        binned::value(counts, 3 * self.labels.outputs() + label) > 0.0
    }

    /// A metric, from what follows the first three sums of a split's tally.
    fn score(&self, metric: Metric, labels: f64, blocks: &[Block]) -> Option<f64> {
        let outputs = self.labels.outputs();
        let columns = || (0..outputs).map(|column| [0, 1, 2].map(|i| binned::value(blocks, 3 * column + i)));
        let totals = || [0, 1, 2].map(|i| columns().map(|column| column[i]).sum::<f64>());
        let ratio = |a: f64, b: f64| if b == 0.0 { 0.0 } else { a / b };
        let f1 = |[hits, predicted, actual]: [f64; 3]| ratio(2.0 * hits, predicted + actual);
        let mean = |each: Vec<f64>| ratio(each.iter().sum(), each.len() as f64);
        let classes = matches!(self.labels, Labels::Classes(_));
        let targets =
            || blocks.as_chunks().0.iter().map(|sums| error_and_spread(sums, labels / outputs as f64));
        let is_defined = match metric {
            Metric::F1 | Metric::MacroF1 => totals()[1] + totals()[2] > 0.0,
            Metric::R2 => labels > outputs as f64 && targets().any(|(_, spread)| spread.is_some()),
            _ => true,
        };
        is_defined.then(|| match metric {
            Metric::Accuracy if classes => totals()[0] / labels,
            Metric::Accuracy => {
                let [hits, predicted, actual] = totals();
                1.0 - (predicted + actual - 2.0 * hits) / labels
            }
            Metric::F1 => f1(totals()),
            Metric::MacroF1 => {
                let seen = columns().enumerate().filter(|(at, [_, predicted, actual])| match classes {
                    true => predicted + actual > 0.0,
                    false => self.is_ever_known(*at, blocks),
                });
                mean(seen.map(|(_, counts)| f1(counts)).collect())
            }
            Metric::R2 => mean(targets().map(r_squared).collect()),
            other => unreachable!("{other:?} is not counted"),
        })
    }
}

/// Each class against all the others. This orders vertices as the softmax does, also where that rounds to 0 or 1.
/// Only the logits' differences enter, in order of size, so rows that tie in exact arithmetic still do.
fn log_odds(logits: &[f32]) -> impl Iterator<Item = f64> {
    let mut sorted = Vec::from_iter(logits.iter().map(|&x| f64::from(x)));
    sorted.sort_unstable_by(f64::total_cmp);
    let best = sorted.pop().expect("there is a class");
    let second = sorted.last().copied().unwrap_or(best);
    let rivals = sorted.iter().map(|x| libm::exp(x - second)).sum::<f64>();
    let total = 1.0 + rivals * libm::exp(second - best);
    logits.iter().map(move |&x| match f64::from(x) - best {
        0.0 => best - second - libm::log(rivals),
        behind => behind - libm::log(total - libm::exp(behind)),
    })
}

/// Beside targets that have a spread, one without counts as in scikit-learn, where any error scores zero.
fn r_squared((error, spread): (f64, Option<f64>)) -> f64 {
    spread.map_or(f64::from(error == 0.0), |spread| 1.0 - error / spread)
}

/// A target's squared error, and the spread of its labels unless they are all equal.
fn error_and_spread(sums: &[Block; 3], vertices: f64) -> (f64, Option<f64>) {
    let [[error, _], [sum, sum_rest], [squares, squares_rest]] = sums.each_ref().map(exact::value);
    // The spread is Σy² - (Σy)² / n, whose terms may be nearly equal. So what the products round off is kept.
    let (scaled, squared) = (vertices * squares, sum * sum);
    let scaled_rest = libm::fma(vertices, squares, -scaled) + vertices * squares_rest;
    let squared_rest = libm::fma(sum, sum, -squared) + 2.0 * sum * sum_rest;
    let spread = ((scaled - squared) + (scaled_rest - squared_rest)) / vertices;
    (error, (spread > ROUNDING * squares).then_some(spread))
}
