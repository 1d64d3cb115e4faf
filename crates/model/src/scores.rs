//! Evaluation. Every metric is a function of a few sums over vertices, so tiles can be tallied anywhere.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_graph::{Labels, Vertex};
use stratum_job::Metric;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::exact::{self, Terms};

use crate::objective::{Objective, known, log_sum_exp};
use crate::roc;
use crate::rows::Rows;
use crate::{Model, diverged};

/// How well some weights do, without dropout. A split with no vertices has no numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scores {
    /// The mean loss of the validation vertices.
    pub val_loss: Option<f64>,
    /// The job's metric on them.
    pub val_score: Option<f64>,
    /// The job's metric on the test vertices.
    pub test_score: Option<f64>,
}

const SPLITS: [u8; 2] = [Vertex::VAL, Vertex::TEST];

/// The error of a spread is below this share of the labels' squares. One float32 that differs among 2^32 is above.
const ROUNDING: f64 = 1e-28;

impl Objective {
    /// The blocks in each part of a split's tally. Sums in one block share a scale, so only counts do that.
    ///
    /// 1. Exact sums: the loss, the mass, the known labels, and for each regression target its squared error,
    ///    label and squared label.
    /// 2. For each class or binary label, counts of hits, predicted and actual.
    /// 3. For each of those, histograms of scores, if the metric is an area under a curve.
    fn tally_parts(&self) -> [usize; 3] {
        let outputs = self.labels.outputs();
        let has_curves = matches!(self.metric, Metric::RocAuc | Metric::AveragePrecision);
        let curves = if has_curves { outputs * roc::BLOCKS } else { 0 };
        match self.labels {
            Labels::Regression(_) => [3 + 3 * outputs, 0, 0],
            _ => [3, binned::blocks_for(3 * outputs), curves],
        }
    }

    /// The size of the tally that [`Objective::add_scores`] adds to.
    pub fn score_blocks(&self) -> usize {
        SPLITS.len() * self.tally_parts().iter().sum::<usize>()
    }

    /// Adds a tile's validation and test vertices to `tally`.
    pub fn add_scores(&self, outputs: &[f32], rows: &Rows, tally: &mut [Block]) -> Result<()> {
        let (labels, [sum_blocks, count_blocks, _]) = (rows.labels()?, self.tally_parts());
        for (split, tally) in SPLITS.iter().zip(tally.chunks_mut(self.score_blocks() / SPLITS.len())) {
            let pairs = outputs.chunks(self.labels.outputs()).zip(labels.chunks(self.labels.width()));
            let chosen = pairs.zip(rows.vertices).filter(|(_, vertex)| vertex.split & split != 0);
            let pairs = Vec::from_iter(chosen.map(|(pair, _)| pair));
            let (sums, rest) = tally.split_at_mut(sum_blocks);
            let (counts, curves) = rest.split_at_mut(count_blocks);
            for (triple, sums) in sums.chunks_mut(3).enumerate() {
                let mut all = [(); 3].map(|()| Terms::default());
                for &(output, label) in &pairs {
                    all.iter_mut()
                        .zip(self.terms(triple, output, label))
                        .for_each(|(all, term)| all.push(term));
                }
                all.iter().zip(sums).for_each(|(terms, sum)| terms.add_to(sum));
            }
            if !counts.is_empty() {
                binned::add(counts, self.count(&pairs).as_flattened());
            }
            if !curves.is_empty() {
                pairs.iter().for_each(|(output, label)| self.add_to_curves(curves, output, label));
            }
        }
        Ok(())
    }

    /// Each class is scored against all the others, by its softmax.
    fn add_to_curves(&self, curves: &mut [Block], output: &[f32], label: &[f32]) {
        let total = matches!(self.labels, Labels::Classes(_)).then(|| log_sum_exp(output));
        for (column, (curve, &x)) in curves.chunks_mut(roc::BLOCKS).zip(output).enumerate() {
            match total.map(|total| f64::from(x) - total) {
                Some(log) => roc::add(curve, log - libm::log(-libm::expm1(log)), column == label[0] as usize),
                None if label[column].is_nan() => {}
                None => roc::add(curve, x.into(), label[column] > 0.5),
            }
        }
    }

    /// What a vertex adds to one triple of the exact sums.
    fn terms(&self, triple: usize, output: &[f32], label: &[f32]) -> [f64; 3] {
        let Some(target) = triple.checked_sub(1) else {
            return [self.loss(output, label), self.mass(label), known(label)];
        };
        let (x, y) = (f64::from(output[target]), f64::from(label[target]));
        [(x - y) * (x - y), y, y * y]
    }

    /// Each column's hits, predicted and actual among some outputs and their labels.
    fn count(&self, pairs: &[(&[f32], &[f32])]) -> Vec<[f32; 3]> {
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
        counts
    }

    /// The scores of an epoch, from the tally of all tiles. They must be finite.
    pub fn scores(&self, tally: &[Block], model: &Model, epoch: u64) -> Result<Scores> {
        let blocks = self.score_blocks() / SPLITS.len();
        let [val, test] = [0, 1].map(|split| {
            let tally = &tally[split * blocks..][..blocks];
            let [loss, mass, labels] = [0, 1, 2].map(|sum| exact::value(&tally[sum])[0]);
            (mass != 0.0).then(|| (loss / mass, self.score(labels, &tally[3..])))
        });
        let finite = val.iter().chain(&test).all(|(loss, _)| loss.is_finite());
        anyhow::ensure!(finite, diverged(model, "the evaluation's loss", model.layers() - 1, epoch));
        Ok(Scores { val_loss: val.map(|v| v.0), val_score: val.map(|v| v.1), test_score: test.map(|t| t.1) })
    }

    /// The job's metric, from what follows the first three sums of a split's tally.
    fn score(&self, labels: f64, blocks: &[Block]) -> f64 {
        let (counts, curves) = blocks.split_at(self.tally_parts()[1]);
        let outputs = self.labels.outputs();
        let columns = || (0..outputs).map(|column| [0, 1, 2].map(|i| binned::value(counts, 3 * column + i)));
        let totals = || [0, 1, 2].map(|i| columns().map(|column| column[i]).sum::<f64>());
        let ratio = |a: f64, b: f64| if b == 0.0 { 0.0 } else { a / b };
        let f1 = |[hits, predicted, actual]: [f64; 3]| ratio(2.0 * hits, predicted + actual);
        let mean = |each: Vec<f64>| ratio(each.iter().sum(), each.len() as f64);
        let classes = matches!(self.labels, Labels::Classes(_));
        match self.metric {
            Metric::Accuracy if classes => totals()[0] / labels,
            Metric::Accuracy => {
                let [hits, predicted, actual] = totals();
                1.0 - (predicted + actual - 2.0 * hits) / labels
            }
            Metric::F1 => f1(totals()),
            Metric::RocAuc => mean(curves.chunks(roc::BLOCKS).filter_map(roc::area).collect()),
            Metric::AveragePrecision => {
                mean(curves.chunks(roc::BLOCKS).filter_map(roc::average_precision).collect())
            }
            Metric::MacroF1 => {
                let seen = columns().filter(|[_, predicted, actual]| !classes || predicted + actual > 0.0);
                mean(seen.map(f1).collect())
            }
            Metric::R2 => mean(
                blocks.as_chunks().0.iter().map(|sums| r_squared(sums, labels / outputs as f64)).collect(),
            ),
            other => unreachable!("{other:?} is for pairs"),
        }
    }
}

/// Labels that are all equal have no spread to explain. As in scikit-learn, any error then scores zero.
fn r_squared(sums: &[Block; 3], vertices: f64) -> f64 {
    let [[error, _], [sum, sum_rest], [squares, squares_rest]] = sums.each_ref().map(exact::value);
    // The spread is Σy² - (Σy)² / n, whose terms may be nearly equal. So what the products round off is kept.
    let (scaled, squared) = (vertices * squares, sum * sum);
    let scaled_rest = libm::fma(vertices, squares, -scaled) + vertices * squares_rest;
    let squared_rest = libm::fma(sum, sum, -squared) + 2.0 * sum * sum_rest;
    let spread = ((scaled - squared) + (scaled_rest - squared_rest)) / vertices;
    if spread > ROUNDING * squares { 1.0 - error / spread } else { f64::from(error == 0.0) }
}
