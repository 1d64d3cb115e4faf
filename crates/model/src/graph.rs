//! A model: parameters, and a graph of operations from features to outputs.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;

use crate::messages::Attention;
use crate::ops::{Node, Op, Param, Value};

/// How a parameter's first values are drawn.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Init {
    /// Uniformly between minus and plus this bound.
    Uniform(f32),
    /// All equal to this.
    Constant(f32),
}

/// A learned tensor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameter {
    /// Its key in the PyTorch module's `state_dict`.
    pub name: String,
    /// Its shape there.
    pub shape: Vec<usize>,
    /// Its first values.
    pub init: Init,
    /// The one layer that uses it.
    pub layer: usize,
}

impl Parameter {
    /// How many numbers it holds.
    pub fn entries(&self) -> usize {
        self.shape.iter().product()
    }

    /// Its rows and columns as a matrix, with all dimensions but the last flattened.
    pub fn as_matrix(&self) -> [usize; 2] {
        self.shape.split_last().map_or([0, 0], |(&columns, rest)| [rest.iter().product(), columns])
    }
}

/// The forward pass of a network. Its JSON form is what a `custom` model's file holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Model {
    /// Everything that is learned.
    pub parameters: Vec<Parameter>,
    /// The operations, layer by layer. The last is the output.
    pub nodes: Vec<Node>,
    /// What the head is given: the last graph layer's result.
    pub embedding: Value,
}

impl Model {
    /// How many layers there are, with the encoder and the head.
    pub fn layers(&self) -> usize {
        self.nodes.last().map_or(0, |node| node.layer + 1)
    }

    /// The logits, or the predicted numbers.
    pub fn output(&self) -> Value {
        Value(self.nodes.len() - 1)
    }

    /// The parameters of some layers.
    pub fn parameters_of(&self, layers: Range<usize>) -> impl Iterator<Item = (Param, &Parameter)> {
        let all = self.parameters.iter().enumerate().map(|(index, parameter)| (Param(index), parameter));
        all.filter(move |(_, parameter)| layers.contains(&parameter.layer))
    }

    /// A layer's name in messages.
    pub fn layer_name(&self, layer: usize) -> String {
        match layer {
            0 => "encoder".into(),
            last if last + 1 == self.layers() => "head".into(),
            conv => format!("convs.{}", conv - 1),
        }
    }

    /// Refuses a graph that is not well formed, or does not map `features` columns to `outputs`.
    pub fn check(&self, features: usize, outputs: usize) -> Result<()> {
        let mut layer = 0;
        for (index, node) in self.nodes.iter().enumerate() {
            let place = format!("operation {index} ({:?}) of layer {}", node.op, node.layer);
            if node.layer != layer && (node.layer != layer + 1 || index == 0) {
                bad_input!("{place} is out of order: list the layers one after another, from 0");
            }
            layer = node.layer;
            if node.inputs.iter().any(|input| input.0 >= index) {
                bad_input!("{place} reads a value that comes after it");
            }
            let parameter = node.op.parameter().map(|param| self.parameters.get(param.0));
            if parameter.is_some_and(|found| found.is_none_or(|parameter| parameter.layer != layer)) {
                bad_input!("{place} uses a parameter of another layer: give each layer its own");
            }
            if node.width == 0 || !self.shapes_agree(node, features) {
                bad_input!("{place} has inputs or a parameter that do not suit its width, {}", node.width);
            }
        }
        if self.nodes.last().is_none_or(|node| node.width != outputs) || self.embedding > self.output() {
            bad_input!("the model must end in {outputs} columns, as the dataset's labels do");
        }
        let mut names = HashSet::new();
        if let Some(twin) = self.parameters.iter().find(|parameter| !names.insert(&parameter.name)) {
            bad_input!("two parameters are named {}: rename one, as shards store them by name", twin.name);
        }
        match self.parameters.iter().find(|parameter| parameter.layer > layer) {
            Some(stray) => bad_input!("parameter {} belongs to a layer that does not exist", stray.name),
            None => Ok(()),
        }
    }

    fn shapes_agree(&self, node: &Node, features: usize) -> bool {
        let widths: Vec<usize> = node.inputs.iter().map(|input| self.nodes[input.0].width).collect();
        let width = node.width;
        match (&node.op, &widths[..]) {
            (Op::Features, []) => width == features,
            (Op::Degree(_) | Op::Name, []) | (Op::Peak, [_]) => width == 1,
            (Op::Constant(_), []) => true,
            (&Op::MatMul { weight, transposed }, &[x]) => {
                self.parameters[weight.0].as_matrix() == if transposed { [width, x] } else { [x, width] }
            }
            (Op::Bias(row) | Op::Gain(row), &[x]) => x == width && self.parameters[row.0].entries() == x,
            (Op::Combine(factors), [_, ..]) => {
                factors.len() == widths.len() && widths.iter().all(|&x| x == width)
            }
            (Op::Multiply, &[a, b]) => a == width && a.is_multiple_of(b),
            (Op::Dropout { chance, .. }, &[x]) => x == width && (0.0..1.0).contains(chance),
            (Op::Map(_) | Op::Detach | Op::Aggregate(_), &[x]) => x == width,
            (Op::Concat, [_, ..]) => widths.iter().sum::<usize>() == width,
            (Op::Maximum(_), &[x, _]) => width == 2 * x && self.nodes[node.inputs[1].0].op == Op::Name,
            (Op::Attend(attention), &[x, heads, target]) => {
                let plain = !attention.derivative && !attention.edges.weighted;
                plain
                    && heads <= Attention::MOST_HEADS
                    && x == width
                    && x.is_multiple_of(heads)
                    && target == 2 * heads
            }
            (Op::GroupSum, &[x]) => x.is_multiple_of(width),
            (Op::Spread, &[x]) => width.is_multiple_of(x),
            (Op::Slice(start), &[x]) => start.saturating_add(width) <= x,
            (Op::Pad(start), &[x]) => start.saturating_add(x) <= width,
            (Op::Positive, &[x]) => width == x.div_ceil(32),
            (Op::Gate(_), &[x, bits]) => x == width && bits == x.div_ceil(32),
            _ => false,
        }
    }
}
