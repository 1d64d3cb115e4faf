//! Evaluation. Every metric is a function of a few sums over vertices, so tiles can be tallied anywhere.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_graph::{Labels, Vertex};
use stratum_job::Metric;
use stratum_kernels::binned::{self, Block};

use crate::objective::Objective;
use crate::rows::Rows;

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

impl Objective {
    /// A split's tally is triples of sums. The first is (loss, mass, vertices). Then each output has
    /// (hits, predicted, actual), or for regression (squared error, label, squared label).
    fn split_sums(&self) -> usize {
        3 * (1 + self.labels.outputs())
    }

    /// The size of the tally that [`Objective::add_scores`] adds to.
    pub fn score_blocks(&self) -> usize {
        binned::blocks_for(SPLITS.len() * self.split_sums())
    }

    /// Adds a tile's validation and test vertices to `tally`.
    pub fn add_scores(&self, outputs: &[f32], rows: &Rows, tally: &mut [Block]) -> Result<()> {
        let (labels, mut tile) = (rows.labels()?, vec![0.0; SPLITS.len() * self.split_sums()]);
        let pairs = outputs.chunks(self.labels.outputs()).zip(labels.chunks(self.labels.width()));
        for (vertex, (output, label)) in rows.vertices.iter().zip(pairs) {
            for (split, sums) in SPLITS.iter().zip(tile.chunks_mut(self.split_sums())) {
                if vertex.split & split != 0 {
                    sums.iter_mut()
                        .zip(self.terms(output, label).flatten())
                        .for_each(|(sum, term)| *sum += term);
                }
            }
        }
        binned::add(tally, &tile.iter().map(|&sum| sum as f32).collect::<Vec<_>>());
        Ok(())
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

    /// The scores, from the tally of all tiles.
    pub fn scores(&self, tally: &[Block]) -> Scores {
        let [val, test] = [0, 1].map(|split| {
            let sums: Vec<f64> =
                (0..self.split_sums()).map(|i| binned::value(tally, split * self.split_sums() + i)).collect();
            let (&[loss, mass, vertices], columns) =
                sums.as_chunks().0.split_first().expect("there is a first triple");
            (mass != 0.0).then(|| (loss / mass, self.score(vertices, columns)))
        });
        Scores { val_loss: val.map(|v| v.0), val_score: val.map(|v| v.1), test_score: test.map(|t| t.1) }
    }

    fn score(&self, vertices: f64, columns: &[[f64; 3]]) -> f64 {
        let [hits, predicted, actual] =
            [0, 1, 2].map(|i| columns.iter().map(|column| column[i]).sum::<f64>());
        let ratio = |a: f64, b: f64| if b == 0.0 { 0.0 } else { a / b };
        let mean = |each: Vec<f64>| ratio(each.iter().sum(), each.len() as f64);
        let classes = matches!(self.labels, Labels::Classes(_));
        match self.metric {
            Metric::Accuracy if classes => hits / vertices,
            Metric::Accuracy => 1.0 - (predicted + actual - 2.0 * hits) / (vertices * columns.len() as f64),
            Metric::F1 => ratio(2.0 * hits, predicted + actual),
            Metric::MacroF1 | Metric::RocAuc => {
                let seen =
                    columns.iter().filter(|[_, predicted, actual]| !classes || predicted + actual > 0.0);
                mean(seen.map(|[hits, predicted, actual]| ratio(2.0 * hits, predicted + actual)).collect())
            }
            Metric::R2 => mean(
                columns
                    .iter()
                    .map(|[error, y, squares]| 1.0 - ratio(*error, squares - y * y / vertices))
                    .collect(),
            ),
        }
    }
}
