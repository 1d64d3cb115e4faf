//! Evaluation. Every metric is a function of a few sums over vertices, so tiles can be tallied anywhere.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_graph::{Labels, Vertex};
use stratum_job::Metric;
use stratum_kernels::binned::{self, Block};

use crate::objective::{Objective, log_sum_exp};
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

/// A tally's relative error is below this.
const ROUNDING: f64 = 1e-13;

impl Objective {
    /// A split's tally is triples of sums. The first is (loss, mass, vertices). Then each output has
    /// (hits, predicted, actual), or for regression (squared error, label, squared label).
    fn split_sums(&self) -> usize {
        3 * (1 + self.labels.outputs())
    }

    /// The size of the tally that [`Objective::add_scores`] adds to.
    pub fn score_blocks(&self) -> usize {
        let curves = if self.metric == Metric::RocAuc { self.labels.outputs() } else { 0 };
        SPLITS.len() * (binned::blocks_for(self.split_sums()) + curves * roc::BLOCKS)
    }

    /// Adds a tile's validation and test vertices to `tally`.
    pub fn add_scores(&self, outputs: &[f32], rows: &Rows, tally: &mut [Block]) -> Result<()> {
        let labels = rows.labels()?;
        for (split, tally) in SPLITS.iter().zip(tally.chunks_mut(self.score_blocks() / SPLITS.len())) {
            let (sums, curves) = tally.split_at_mut(binned::blocks_for(self.split_sums()));
            let mut tile = vec![0.0; self.split_sums()];
            let pairs = outputs.chunks(self.labels.outputs()).zip(labels.chunks(self.labels.width()));
            for (_, (output, label)) in rows.vertices.iter().zip(pairs).filter(|(v, _)| v.split & split != 0)
            {
                tile.iter_mut().zip(self.terms(output, label).flatten()).for_each(|(sum, term)| *sum += term);
                if !curves.is_empty() {
                    self.add_to_curves(curves, output, label);
                }
            }
            // Added as two floats, since R² takes a difference of sums that may be nearly equal.
            binned::add(sums, &Vec::from_iter(tile.iter().map(|&sum| sum as f32)));
            binned::add(sums, &Vec::from_iter(tile.iter().map(|&sum| (sum - f64::from(sum as f32)) as f32)));
        }
        Ok(())
    }

    /// Each class is scored against all the others, by its softmax.
    fn add_to_curves(&self, curves: &mut [Block], output: &[f32], label: &[f32]) {
        let total = matches!(self.labels, Labels::Classes(_)).then(|| log_sum_exp(output));
        for (column, (curve, &x)) in curves.chunks_mut(roc::BLOCKS).zip(output).enumerate() {
            match total.map(|total| f64::from(x) - total) {
                Some(log) => roc::add(curve, log - libm::log(-libm::expm1(log)), column == label[0] as usize),
                None => roc::add(curve, x.into(), label[column] > 0.5),
            }
        }
    }

    fn terms(&self, output: &[f32], label: &[f32]) -> impl Iterator<Item = [f64; 3]> {
        let best = (0..output.len()).fold(0, |best, i| if output[i] > output[best] { i } else { best });
        let count = |predicted: bool, actual: bool| [predicted && actual, predicted, actual].map(f64::from);
        let columns = output.iter().enumerate().map(move |(column, &x)| match self.labels {
            Labels::Classes(_) => count(column == best, column == label[0] as usize),
            Labels::MultiLabel(_) => count(x > 0.0, label[column] > 0.5),
            Labels::Regression(_) => {
                let (x, y) = (f64::from(x), f64::from(label[column]));
                [(x - y) * (x - y), y, y * y]
            }
        });
        std::iter::once([self.loss(output, label, |_, _| ()), self.mass(label), 1.0]).chain(columns)
    }

    /// The scores of an epoch, from the tally of all tiles. They must be finite.
    pub fn scores(&self, tally: &[Block], model: &Model, epoch: u64) -> Result<Scores> {
        let blocks = self.score_blocks() / SPLITS.len();
        let [val, test] = [0, 1].map(|split| {
            let tally = &tally[split * blocks..][..blocks];
            let (sums, curves) = tally.split_at(binned::blocks_for(self.split_sums()));
            let sums: Vec<f64> = (0..self.split_sums()).map(|i| binned::value(sums, i)).collect();
            let (&[loss, mass, vertices], columns) =
                sums.as_chunks().0.split_first().expect("there is a first triple");
            (mass != 0.0).then(|| (loss / mass, self.score(vertices, columns, curves)))
        });
        let finite = val.iter().chain(&test).all(|(loss, _)| loss.is_finite());
        anyhow::ensure!(finite, diverged(model, "the evaluation's loss", model.layers() - 1, epoch));
        Ok(Scores { val_loss: val.map(|v| v.0), val_score: val.map(|v| v.1), test_score: test.map(|t| t.1) })
    }

    fn score(&self, vertices: f64, columns: &[[f64; 3]], curves: &[Block]) -> f64 {
        let [hits, predicted, actual] =
            [0, 1, 2].map(|i| columns.iter().map(|column| column[i]).sum::<f64>());
        let ratio = |a: f64, b: f64| if b == 0.0 { 0.0 } else { a / b };
        let mean = |each: Vec<f64>| ratio(each.iter().sum(), each.len() as f64);
        let classes = matches!(self.labels, Labels::Classes(_));
        match self.metric {
            Metric::Accuracy if classes => hits / vertices,
            Metric::Accuracy => 1.0 - (predicted + actual - 2.0 * hits) / (vertices * columns.len() as f64),
            Metric::F1 => ratio(2.0 * hits, predicted + actual),
            Metric::RocAuc => mean(curves.chunks(roc::BLOCKS).filter_map(roc::area).collect()),
            Metric::MacroF1 => {
                let seen =
                    columns.iter().filter(|[_, predicted, actual]| !classes || predicted + actual > 0.0);
                mean(seen.map(|[hits, predicted, actual]| ratio(2.0 * hits, predicted + actual)).collect())
            }
            Metric::R2 => mean(columns.iter().map(|&column| r_squared(column, vertices)).collect()),
        }
    }
}

/// Labels that are all equal have no spread to explain. As in scikit-learn, any error then scores zero.
fn r_squared([error, sum, squares]: [f64; 3], vertices: f64) -> f64 {
    let spread = squares - sum * sum / vertices;
    if spread > ROUNDING * squares { 1.0 - error / spread } else { f64::from(error == 0.0) }
}
