//! Writes a model's graph the way one writes its `forward` method.

use crate::graph::{Init, Model, Parameter, Role};
use crate::ops::{Degree, Edges, Op, OpNode, Param, Unary, Value};

/// A model under construction. Operations and parameters go to the current layer.
#[derive(Default)]
pub struct Builder {
    parameters: Vec<Parameter>,
    nodes: Vec<OpNode>,
    layer: usize,
    layer_names: Vec<String>,
}

impl Builder {
    /// Begins a layer whose parameters' names start with `name`.
    pub fn begin_layer(&mut self, name: &str) {
        self.layer = self.layer_names.len();
        self.layer_names.push(name.into());
    }

    /// The finished model, whose output is the last value made.
    pub fn finish(self, embedding: Value) -> Model {
        let Self { parameters, nodes, layer_names, .. } = self;
        Model {
            parameters,
            nodes,
            evaluation: Vec::new(),
            embedding,
            layer_names,
            loss: None,
            decoder: None,
            scorer: Vec::new(),
            kinds: serde::de::IgnoredAny,
            origins: Default::default(),
            edition: serde::de::IgnoredAny,
            aliases: Default::default(),
            signature: String::new(),
            draws: Default::default(),
            keeps_its_graph: false,
            asks_for_size: false,
            two_digits: false,
            uneven: Default::default(),
            name: serde::de::IgnoredAny,
        }
    }

    /// How many columns `x` has.
    pub fn width(&self, x: Value) -> usize {
        self.nodes[x.0].width
    }

    /// Adds any operation.
    pub fn push(&mut self, op: Op, inputs: &[Value], width: usize) -> Value {
        self.nodes.push(OpNode::new(op, inputs, width, self.layer));
        Value(self.nodes.len() - 1)
    }

    /// Adds an operation as wide as its first input.
    pub fn apply(&mut self, op: Op, inputs: &[Value]) -> Value {
        self.push(op, inputs, self.width(inputs[0]))
    }

    /// Declares a parameter of the current layer.
    pub fn parameter(&mut self, name: &str, shape: &[usize], init: Init) -> Param {
        self.parameter_named(format!("{}.{name}", self.layer_names[self.layer]), shape, init)
    }

    /// The same, under a name that does not start with the layer's.
    pub fn parameter_named(&mut self, name: String, shape: &[usize], init: Init) -> Param {
        let layer = self.layer;
        self.parameters.push(Parameter {
            rows: None,
            name,
            shape: shape.to_vec(),
            init,
            layer,
            role: Role::Learned,
            uneven: false,
        });
        Param(self.parameters.len() - 1)
    }

    /// `x Wᵀ`, for a new parameter `name` of shape `[width, x's width]`.
    pub fn project(&mut self, x: Value, name: &str, width: usize, init: Init) -> Value {
        let weight = self.parameter(name, &[width, self.width(x)], init);
        self.push(Op::MatMul { weight, transposed: true }, &[x], width)
    }

    /// `x + b`, for a new parameter `name`.
    pub fn bias(&mut self, x: Value, name: &str, init: Init) -> Value {
        let bias = self.parameter(name, &[self.width(x)], init);
        self.apply(Op::Bias(bias), &[x])
    }

    /// `torch.nn.Linear`, with parameters `{prefix}weight` and `{prefix}bias`.
    pub fn linear(&mut self, x: Value, prefix: &str, width: usize) -> Value {
        let init = Init::fan_in(self.width(x));
        let product = self.project(x, &format!("{prefix}weight"), width, init);
        self.bias(product, &format!("{prefix}bias"), init)
    }

    /// A weighted sum of values.
    pub fn combine(&mut self, terms: &[(f32, Value)]) -> Value {
        let (factors, inputs): (_, Vec<_>) = terms.iter().copied().unzip();
        self.apply(Op::Combine(factors), &inputs)
    }

    /// `a * b`, where `b` may be a single column.
    pub fn multiply(&mut self, a: Value, b: Value) -> Value {
        self.apply(Op::Multiply, &[a, b])
    }

    /// A function of each entry.
    pub fn map(&mut self, function: Unary, x: Value) -> Value {
        self.apply(Op::Map(function), &[x])
    }

    /// `max(x, 0)`
    pub fn relu(&mut self, x: Value) -> Value {
        let positive = self.push(Op::Positive, &[x], self.width(x).div_ceil(32));
        self.apply(Op::Gate(0.0), &[x, positive])
    }

    /// Dropout, keyed by the layer, so once in each.
    pub fn dropout(&mut self, x: Value, chance: f64) -> Value {
        if chance == 0.0 {
            return x;
        }
        self.apply(Op::Dropout { chance: chance as f32, key: self.layer as u64 }, &[x])
    }

    /// A column of degrees.
    pub fn degree(&mut self, degree: Degree) -> Value {
        self.push(Op::Degree(degree), &[], 1)
    }

    /// The sum of `x` over each vertex's neighbours.
    pub fn aggregate(&mut self, x: Value, edges: Edges) -> Value {
        self.apply(Op::Aggregate(edges), &[x])
    }
}

impl Init {
    /// `torch.nn.Linear`'s default.
    pub fn fan_in(inputs: usize) -> Self {
        Init::Uniform(1.0 / (inputs as f32).sqrt())
    }

    /// Glorot and Bengio's, for a square matrix.
    pub fn glorot(width: usize) -> Self {
        Init::Uniform((3.0 / width as f32).sqrt())
    }
}
