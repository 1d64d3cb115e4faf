//! A decoder that the user wrote: row-wise operations from a pair's two embeddings and its type to its score.
//!
//! They are written as the formula of a message is. [`EdgeInput::Source`] reads the head's embedding and the tail's,
//! side by side. A score depends on nothing else in its strip, so both ends of a pair get the same bits.

use std::ops::Range;

use anyhow::Result;
use stratum_base::{bad_input, progress};
use stratum_kernels::random::Stream;
use stratum_kernels::{dense, entries};

use crate::formula::EdgeInput;
use crate::ops::Unary;
use crate::{Model, Op, OpNode, Param, Value, rows, tape};

/// The most pairs that are scored at once.
pub(super) const STRIP_PAIRS: usize = 64;

/// What is scored.
#[derive(Clone, Copy)]
pub struct Pair<'a> {
    /// The embeddings of its head and its tail.
    pub ends: [&'a [f32]; 2],
    /// Its type.
    pub pair_type: usize,
    /// What its dropouts draw from, in training.
    pub draws: Option<Stream>,
}

/// A model's [own decoder](Model::scorer), with its gradient.
#[derive(Clone, Debug, PartialEq)]
pub struct Scorer {
    /// The first `forward` give the logit, and the others go back from it.
    nodes: Vec<OpNode>,
    forward: usize,
    /// Whether the user's ends in a sigmoid. The losses take what that is applied to.
    pub(super) gives_probabilities: bool,
    /// For each node, the words of its parameter as it reads that, and where it adds to that one's gradient.
    held_words: Vec<usize>,
    gradients: Vec<Range<usize>>,
}

/// A thread's room to run a [`Scorer`].
#[derive(Default)]
pub struct Scratch {
    /// By node.
    values: Vec<Vec<f32>>,
    weights: Vec<Vec<f32>>,
}

impl Model {
    /// The parameters that its own decoder reads, in order.
    pub fn scorer_parameters(&self) -> Vec<Param> {
        let all = self.scorer.iter().filter_map(|node| node.op.parameter());
        std::collections::BTreeSet::from_iter(all).into_iter().collect()
    }

    /// Refuses an own decoder that is not well formed for pairs of so many `types`.
    pub(crate) fn check_scorer(&self, types: usize) -> Result<()> {
        self.check_nodes(&self.scorer, 0)?;
        let width = self.predicted(false).width;
        for node in &self.scorer {
            let fits = match node.op {
                Op::Edge(EdgeInput::Source(start)) => {
                    start < 2 * width && start % width + node.width <= width
                }
                Op::Edge(EdgeInput::Table(table)) => {
                    let (name, rows) =
                        (&self.parameters[table.0].name, self.parameters[table.0].entries() / node.width);
                    if rows < types {
                        bad_input!(
                            "{name} has {rows} rows: give it one for each of the {types} types of pair"
                        );
                    }
                    true
                }
                Op::Edge(EdgeInput::Type) | Op::Dropout { .. } => true,
                Op::MatMul { .. } | Op::Bias(_) | Op::Gain(_) => node.part.is_none(),
                ref op => op.is_arithmetic(),
            };
            if !fits || node.layer + 1 != self.layers() {
                bad_input!("the model's decoder has {:?}, which is no function of one pair", node.op);
            }
        }
        if self.scorer.last().is_none_or(|last| last.width != 1) {
            bad_input!("the model's decoder must end in one score for each pair");
        }
        Ok(())
    }
}

impl Scorer {
    /// There is none unless the model has its own decoder.
    pub fn of(model: &Model) -> Option<Self> {
        let last = model.scorer.last()?;
        let gives_probabilities = last.op == Op::Map(Unary::Sigmoid);
        let forward = if gives_probabilities { last.inputs[0].0 + 1 } else { model.scorer.len() };
        let nodes = tape::differentiate_scorer(&model.scorer[..forward], &model.parameters);
        let (parameters, entries) =
            (model.scorer_parameters(), |it: &Param| model.parameters[it.0].entries());
        let held_words = |node: &OpNode| match node.op {
            Op::MatMul { weight, .. } => dense::packed_words(entries(&weight) / node.width, node.width),
            _ => node.op.parameter().as_ref().map_or(0, entries),
        };
        let gradient = |node: &OpNode| {
            node.op.gradient_of().map_or(0..0, |param| {
                let start = parameters.iter().filter(|&&it| it < param).map(entries).sum();
                start..start + entries(&param)
            })
        };
        let (held_words, gradients) =
            (nodes.iter().map(held_words).collect(), nodes.iter().map(gradient).collect());
        Some(Self { nodes, forward, gives_probabilities, held_words, gradients })
    }

    /// The size of [`Self::scratch`].
    pub fn scratch_bytes(&self) -> usize {
        let each = self.nodes.iter().zip(&self.held_words);
        each.map(|(node, held)| 4 * (STRIP_PAIRS * node.width + held) + 256).sum()
    }

    /// The operations in the products of one score, and the entries that its other steps write.
    pub fn work(&self) -> [f64; 2] {
        let forward = &self.nodes[..self.forward];
        let products = forward.iter().filter(|node| matches!(node.op, Op::MatMul { .. }));
        let flops: usize = products.map(|node| 2 * node.width * forward[node.inputs[0].0].width).sum();
        [flops as f64, forward.iter().map(|node| node.width as f64).sum()]
    }

    /// Room to run it, which is yet to be [loaded](Self::load).
    pub fn scratch(&self) -> Scratch {
        Scratch {
            values: self.nodes.iter().map(|node| vec![0.0; STRIP_PAIRS * node.width]).collect(),
            weights: self.held_words.iter().map(|&words| vec![0.0; words]).collect(),
        }
    }

    /// Takes the weights to score with.
    pub fn load<'w>(&self, scratch: &mut Scratch, weights: impl Fn(Param) -> &'w [f32]) {
        for (node, held) in self.nodes.iter().zip(&mut scratch.weights) {
            match node.op {
                Op::MatMul { weight, transposed } => {
                    dense::pack(held, weights(weight), node.width, transposed)
                }
                _ => held.copy_from_slice(node.op.parameter().map_or(&[], &weights)),
            }
        }
    }

    /// What the user's module gives for a pair.
    pub fn score(&self, scratch: &mut Scratch, pair: Pair) -> f32 {
        self.output(self.logit(scratch, pair))
    }

    /// What it gives for a pair with this `logit`.
    pub fn output(&self, logit: f32) -> f32 {
        if self.gives_probabilities { super::loss::sigmoid(logit.into()) as f32 } else { logit }
    }

    pub(super) fn logit(&self, scratch: &mut Scratch, pair: Pair) -> f32 {
        let mut logit = [0.0];
        self.logits(scratch, &|_| pair, &mut logit);
        logit[0]
    }

    /// Fills `out` for the pairs of those numbers.
    pub fn logits<'a>(&self, scratch: &mut Scratch, pairs: &dyn Fn(usize) -> Pair<'a>, out: &mut [f32]) {
        for (out, first) in out.chunks_mut(STRIP_PAIRS).zip((0..).step_by(STRIP_PAIRS)) {
            self.run(scratch, &Vec::from_iter((first..first + out.len()).map(pairs)), &[]);
            out.copy_from_slice(&scratch.values[self.forward - 1][..out.len()]);
        }
    }

    /// Goes back from the `slopes` of a strip's logits. It adds to `sums`, the gradients of its parameters end to end, and
    /// gives `add` a pair's number, one of its ends, a column of that end's embedding and the gradient from there on.
    /// All is added as if each of the strip's `parts` had gone back by itself.
    pub(super) fn differentiate(
        &self,
        scratch: &mut Scratch,
        (strip, slopes, parts): (&[Pair], &[f32], &[Range<usize>]),
        sums: &mut [f32],
        mut add: impl FnMut(usize, usize, usize, &[f32]),
    ) {
        self.run(scratch, strip, slopes);
        let mut consume = |at: usize, pairs: Range<usize>| {
            let (node, sums, width) =
                (&self.nodes[at], &mut sums[self.gradients[at].clone()], strip[0].ends[0].len());
            let rows = |it: &Value| {
                &scratch.values[it.0]
                    [pairs.start * self.nodes[it.0].width..pairs.end * self.nodes[it.0].width]
            };
            let each =
                rows(&node.inputs[0]).chunks_exact(self.nodes[node.inputs[0].0].width).zip(pairs.clone());
            match node.op {
                Op::EdgeGradient(EdgeInput::Source(start)) => {
                    each.for_each(|(row, pair)| add(pair, start / width, start % width, row))
                }
                Op::EdgeGradient(_) => each.for_each(|(row, pair)| {
                    entries::update(&mut sums[strip[pair].pair_type * row.len()..], row, |a, b| a + b);
                }),
                _ => {
                    _ = rows::add_gradient(
                        node,
                        sums,
                        &Vec::from_iter(node.inputs.iter().map(rows)),
                        pairs.len(),
                    )
                }
            }
        };
        // The order is the same for a gradient that only one node adds to.
        let is_alone = |&at: &usize| {
            !self.gradients[at].is_empty()
                && self.gradients.iter().filter(|it| **it == self.gradients[at]).count() == 1
        };
        let (whole, by_part): (Vec<_>, Vec<_>) =
            (0..self.nodes.len()).filter(|&at| self.nodes[at].width == 0).partition(is_alone);
        whole.into_iter().for_each(|at| consume(at, 0..strip.len()));
        parts.iter().for_each(|part| by_part.iter().for_each(|&at| consume(at, part.clone())));
    }

    /// Runs it on a strip, and back again if there are `slopes`. Nodes that have no result are left out.
    fn run(&self, scratch: &mut Scratch, strip: &[Pair], slopes: &[f32]) {
        progress::note();
        let count = if slopes.is_empty() { self.forward } else { self.nodes.len() };
        for (at, (node, weights)) in self.nodes[..count].iter().zip(&scratch.weights).enumerate() {
            let ((earlier, later), width) = (scratch.values.split_at_mut(at), node.width);
            let input = |at: usize| &earlier[at][..strip.len() * self.nodes[at].width];
            let (out, inputs) = (
                &mut later[0][..strip.len() * width],
                Vec::from_iter(node.inputs.iter().map(|it| input(it.0))),
            );
            match node.op {
                _ if width == 0 => {}
                Op::Edge(EdgeInput::Incoming) => out.copy_from_slice(slopes),
                Op::MatMul { .. } => _ = dense::product(out, inputs[0], weights, width),
                ref op if op.is_arithmetic() => rows::compute_arithmetic(node, out, &inputs),
                ref op => {
                    for (row, (out, pair)) in out.chunks_exact_mut(width).zip(strip).enumerate() {
                        let x = inputs.first().map_or(&[][..], |x| &x[row * width..][..width]);
                        compute_row(op, out, x, weights, pair);
                    }
                }
            }
        }
    }
}

fn compute_row(
    op: &Op,
    out: &mut [f32],
    x: &[f32],
    weights: &[f32],
    &Pair { ends, pair_type, draws }: &Pair,
) {
    let (width, columns) = (ends[0].len(), out.len());
    match (op, draws) {
        (Op::Edge(EdgeInput::Source(start)), _) => {
            out.copy_from_slice(&ends[start / width][start % width..][..columns]);
        }
        (Op::Edge(EdgeInput::Table(_)), _) => out.copy_from_slice(&weights[pair_type * columns..][..columns]),
        (Op::Edge(EdgeInput::Type), _) => out.fill(pair_type as f32),
        (Op::Bias(_), _) => entries::zip(out, x, weights, |x, b| x + b),
        (Op::Gain(_), _) => entries::zip(out, x, weights, |x, g| x * g),
        (&Op::Dropout { chance, key }, Some(draws)) => entries::dropout(out, x, chance, draws.split(key)),
        (Op::Dropout { .. }, None) => out.copy_from_slice(x),
        _ => unreachable!("a checked decoder has no {op:?}"),
    }
}
