//! A loss that the user wrote: a few operations from one vertex's output and label to its terms.
//!
//! It is differentiated as a model is, and run on one row at a time in float32.

use serde::{Deserialize, Serialize};

use crate::ops::{Op, OpNode, Value};
use crate::rows;
use crate::tape;

/// What an [`Op::Given`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Given {
    /// The model's output.
    Output,
    /// The vertex's class, or its labels, with 0 for a missing one.
    Label,
    /// For each term, 1 unless its label is missing. Only gradients use it.
    #[serde(skip)]
    Counted,
}

/// A batch's loss is the sum of its vertices' terms, divided by the sum of their masses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    /// The first is the output. The last is the terms, of which there is one for each label if any is missing.
    pub nodes: Vec<OpNode>,
    /// One column that follows from the label alone. Left out, it is the number of terms.
    pub mass: Option<Value>,
    /// What validation and test use in its place, if that is another function.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub evaluation: Option<Box<Loss>>,
}

impl Loss {
    /// About the most bytes that a thread needs to differentiate it.
    pub fn scratch_bytes(&self) -> usize {
        let nodes = Differentiated::new(self).nodes;
        let own: usize = nodes.iter().map(|node| 4 * node.width + 64).sum();
        own.max(self.evaluation.as_ref().map_or(0, |loss| loss.scratch_bytes()))
    }
}

/// A loss with its gradient.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Differentiated {
    nodes: Vec<OpNode>,
    terms: Value,
    mass: Option<Value>,
    gradient: Option<Value>,
}

impl Differentiated {
    pub fn new(loss: &Loss) -> Self {
        let (nodes, gradient) = tape::differentiate_loss(&loss.nodes);
        Self { nodes, terms: Value(loss.nodes.len() - 1), mass: loss.mass, gradient }
    }

    pub fn value(&self, output: &[f32], label: &[f32]) -> f64 {
        let terms = self.compute(self.terms, output, label).into_iter().zip(self.counted(label));
        terms.filter(|&(_, counts)| counts).map(|(term, _)| f64::from(term)).sum()
    }

    pub fn mass(&self, label: &[f32]) -> f64 {
        match self.mass {
            Some(mass) => self.compute(mass, &vec![0.0; self.nodes[0].width], label)[0].into(),
            None => self.counted(label).filter(|&counts| counts).count() as f64,
        }
    }

    /// The derivative of [`Self::value`] in each column of the output.
    pub fn gradient(&self, output: &[f32], label: &[f32]) -> Vec<f32> {
        self.gradient
            .map_or_else(|| vec![0.0; output.len()], |gradient| self.compute(gradient, output, label))
    }

    /// The same two for many `scores` that share a `label`: it replaces each by its derivative, and returns the sum of their
    /// values. A score's value is the mean of its terms.
    pub fn of_scores(&self, scores: &mut [f32], label: f32) -> f64 {
        let labels = vec![label; scores.len()];
        let values = self.values(Value(self.nodes.len() - 1), scores, &labels);
        let terms = self.nodes[self.terms.0].width;
        match self.gradient {
            Some(gradient) => {
                scores.iter_mut().zip(&values[gradient.0]).for_each(|(it, sum)| *it = sum / terms as f32)
            }
            None => scores.fill(0.0),
        }
        values[self.terms.0].iter().copied().map(f64::from).sum::<f64>() / terms as f64
    }

    fn counted(&self, label: &[f32]) -> impl Iterator<Item = bool> {
        (0..self.nodes[self.terms.0].width).map(|term| label.get(term).is_none_or(|label| !label.is_nan()))
    }

    fn compute(&self, wanted: Value, output: &[f32], label: &[f32]) -> Vec<f32> {
        self.values(wanted, output, label).swap_remove(wanted.0)
    }

    /// Those up to the `wanted` one, for as many rows as `output` has.
    fn values(&self, wanted: Value, output: &[f32], label: &[f32]) -> Vec<Vec<f32>> {
        let count = output.len() / self.nodes[0].width;
        let mut values = Vec::<Vec<f32>>::with_capacity(wanted.0 + 1);
        for node in &self.nodes[..=wanted.0] {
            let row = match node.op {
                Op::Given(Given::Output) => output.to_vec(),
                Op::Given(Given::Label) => label.iter().map(|&y| if y.is_nan() { 0.0 } else { y }).collect(),
                Op::Given(Given::Counted) => Vec::from_iter(self.counted(label).map(f32::from)).repeat(count),
                _ => {
                    let mut row = vec![0.0; count * node.width];
                    let inputs = Vec::from_iter(node.inputs.iter().map(|input| &values[input.0][..]));
                    rows::compute_arithmetic(node, &mut row, &inputs);
                    row
                }
            };
            values.push(row);
        }
        values
    }
}
