//! Reverse-mode differentiation, done once, on the graph.
//!
//! The gradient is written in the same operations as the model. The order of every addition is fixed
//! here, before any plan exists, so a value that crosses stages is summed alike wherever they are cut.

use std::collections::{BTreeMap, BTreeSet};

use stratum_graph::Labels;
use stratum_job::{Precision, TrainingSpec};

use crate::balance;
use crate::formula::{EdgeInput, Formula};
use crate::graph::{Model, Parameter, Role};
use crate::loss::Given;
use crate::messages::{Attention, Side};
use crate::ops::{Edges, Op, OpNode, Unary, Value};
use crate::precision;
use crate::softmax::Softmax;

/// One batch as a straight line of operations: the model's, then its gradient's.
#[derive(Clone, Debug)]
pub struct Tape {
    /// The model's nodes, and then the backward ones, from the last layer to the first.
    pub nodes: Vec<OpNode>,
    /// How many of them are the model's.
    pub forward: usize,
    /// The gradient of each of those, if it has one. A tape that only evaluates has no list.
    pub(crate) gradients: Vec<Option<Value>>,
    /// For each backward value that is all or a part of the gradient of one of the model's, that one.
    pub(crate) gradients_of: BTreeMap<Value, Value>,
    /// What evaluates, unless the forward part does. It is never rounded.
    evaluation: Option<Box<Tape>>,
}

impl Tape {
    /// Differentiates `model`, and gives its values their types.
    pub fn new(model: &Model, precision: Precision) -> Self {
        Self::by_layer(model, &vec![precision; model.layers()])
    }

    fn by_layer(model: &Model, precisions: &[Precision]) -> Self {
        let forward = model.nodes.len();
        let mut writer = Writer::new(&model.nodes, &model.parameters);
        let seed = writer.apply(
            if model.decoder.is_some() { Op::PairGradient } else { Op::LossGradient },
            &[model.output()],
        );
        writer.go_back(&model.nodes, seed);
        let Writer { nodes, gradients, gradients_of, .. } = writer;
        let evaluation = (!model.evaluation.is_empty()).then(|| Self::exact_evaluation(model));
        let embedding = if evaluation.is_some() { model.output() } else { model.embedding };
        Self {
            evaluation,
            gradients,
            gradients_of,
            ..Self::typed(model, nodes, forward, precisions, embedding)
        }
    }

    fn exact_evaluation(model: &Model) -> Box<Self> {
        let (nodes, exact) = (model.evaluated(), vec![Precision::Float32; model.layers()]);
        Self::typed(model, nodes.to_vec(), nodes.len(), &exact, model.embedding).into()
    }

    /// The same for a job, which is evaluated as its `labels` need.
    pub fn for_job(model: &Model, training: &TrainingSpec, labels: Labels) -> Self {
        let mut tape = Self::by_layer(model, &precision::by_layer(model, training));
        if training.rounds() && !precision::rounds_results(model, training, labels) {
            tape.evaluation.get_or_insert_with(|| Self::exact_evaluation(model));
        }
        tape
    }

    fn typed(
        model: &Model,
        mut nodes: Vec<OpNode>,
        forward: usize,
        precisions: &[Precision],
        embedding: Value,
    ) -> Self {
        balance::choose_scales(&mut nodes, model);
        precision::choose_types(&mut nodes, &model.parameters, forward, embedding, precisions);
        Self { nodes, forward, gradients: Vec::new(), gradients_of: BTreeMap::new(), evaluation: None }
    }

    /// Whether a node multiplies rounded rows by a number each. That changes their scales alone, and rounds nothing.
    pub fn rescales(&self, node: &OpNode) -> bool {
        let input = |position: usize| &self.nodes[node.inputs[position].0];
        node.op == Op::Multiply
            && node.types.result.is_rounded()
            && (input(0).types.result, input(1).width) == (node.types.result, 1)
    }

    /// The tape whose forward part evaluates the model.
    pub fn evaluating(&self) -> &Self {
        self.evaluation.as_deref().unwrap_or(self)
    }
}

/// A loss's nodes and then its gradient's, with the gradient of its first node, unless that is zero.
pub(crate) fn differentiate_loss(nodes: &[OpNode]) -> (Vec<OpNode>, Option<Value>) {
    let mut writer = Writer::new(nodes, &[]);
    let seed = writer.push(Op::Given(Given::Counted), &[], nodes[nodes.len() - 1].width);
    let gradient = writer.go_back(nodes, seed);
    (writer.nodes, gradient)
}

/// A decoder's nodes and then its gradient's.
pub(crate) fn differentiate_scorer(nodes: &[OpNode], parameters: &[Parameter]) -> Vec<OpNode> {
    let mut writer = Writer::new(nodes, parameters);
    let seed = writer.push(Op::Edge(EdgeInput::Incoming), &[], 1);
    writer.go_back(nodes, seed);
    writer.nodes
}

/// The operations that are `wanted`, and all that they need.
fn without_unused(nodes: Vec<OpNode>, wanted: impl Fn((usize, &OpNode)) -> bool) -> Vec<OpNode> {
    let mut is_used = Vec::from_iter(nodes.iter().enumerate().map(wanted));
    for (at, node) in nodes.iter().enumerate().rev() {
        node.inputs.iter().for_each(|input| is_used[input.0] |= is_used[at]);
    }
    let renumbered = |input: &Value| Value(is_used[..input.0].iter().filter(|&&is| is).count());
    let used = nodes.into_iter().zip(&is_used).filter(|(_, is)| **is);
    used.map(|(node, _)| OpNode { inputs: node.inputs.iter().map(renumbered).collect(), ..node }).collect()
}

/// An empty list for each value that is cut into three or more slices, and read in no other way. Padding each one's
/// gradient would take time with the square of their number.
fn only_sliced(nodes: &[OpNode]) -> Vec<Option<Vec<(usize, Value)>>> {
    let mut read = vec![Vec::new(); nodes.len()];
    for (node, input) in nodes.iter().flat_map(|node| node.inputs.iter().map(move |input| (node, input.0))) {
        read[input].push(match node.op {
            Op::Slice(start) if node.layer == nodes[input].layer => [start, start + node.width],
            _ => [0, nodes[input].width],
        });
    }
    let are_apart = |mut spans: Vec<[usize; 2]>| {
        spans.sort_unstable();
        spans.len() > 2 && spans.is_sorted_by(|a, b| a[1] <= b[0])
    };
    read.into_iter().map(|spans| are_apart(spans).then(Vec::new)).collect()
}

/// What one sum of attention adds to the gradient of each head's score.
struct Share {
    gradient: Value,
    /// Its rounding error, as a factor times a size.
    error: (f32, Value),
}

struct Writer<'a> {
    parameters: &'a [Parameter],
    nodes: Vec<OpNode>,
    /// Whether each forward value depends on a learned parameter.
    learned: Vec<bool>,
    /// Each forward value's gradient so far, as a weighted sum that is not yet computed.
    terms: Vec<Vec<(f32, Value)>>,
    /// The values that have been given a term since the last [`Writer::settle`].
    unsettled: BTreeSet<Value>,
    /// For a value that is only read in several slices apart, their gradients so far with their first columns.
    slices: Vec<Option<Vec<(usize, Value)>>>,
    /// For attention's scalars, the rounding error of their gradient so far, in the same form.
    errors: Vec<Vec<(f32, Value)>>,
    /// Each forward value's finished gradient.
    gradients: Vec<Option<Value>>,
    /// The first forward value that each term or sum was made for.
    gradients_of: BTreeMap<Value, Value>,
    softmaxes: Vec<Softmax>,
    layer: usize,
}

impl<'a> Writer<'a> {
    fn new(nodes: &[OpNode], parameters: &'a [Parameter]) -> Self {
        let (terms, layer) = (vec![Vec::new(); nodes.len()], nodes[nodes.len() - 1].layer);
        let (learned, errors) = (Vec::new(), vec![Vec::new(); nodes.len()]);
        let (softmaxes, gradients) = (Softmax::all(nodes), vec![None; nodes.len()]);
        let mut writer = Self {
            parameters,
            nodes: nodes.to_vec(),
            learned,
            terms,
            unsettled: BTreeSet::new(),
            slices: only_sliced(nodes),
            errors,
            gradients,
            gradients_of: BTreeMap::new(),
            softmaxes,
            layer,
        };
        for node in nodes {
            let passes = !matches!(
                node.op,
                Op::Positive | Op::Peak | Op::GroupMax | Op::Less | Op::Equal | Op::Quotient | Op::Detach
            ) && !matches!(node.op, Op::Mask { .. });
            let inherits = passes && node.inputs.iter().any(|input| writer.learned[input.0]);
            let is_given = matches!(
                node.op,
                Op::Given(Given::Output) | Op::Edge(EdgeInput::Source(_) | EdgeInput::Target(_))
            );
            let is_shift = node.op.formula().is_some_and(|formula| formula.greatest);
            writer.learned.push((inherits || writer.learns(node) || is_given) && !is_shift);
        }
        writer
    }

    fn learns(&self, node: &OpNode) -> bool {
        node.parameters().any(|param| self.parameters[param.0].role == Role::Learned)
    }

    /// Passes `seed`, the gradient of the last of `nodes`, back through them all. Returns that of the first.
    fn go_back(&mut self, nodes: &[OpNode], seed: Value) -> Option<Value> {
        self.contribute(Value(nodes.len() - 1), |_| seed);
        let mut gradient = None;
        for (index, node) in nodes.iter().enumerate().rev() {
            if node.layer != self.layer {
                self.settle();
                self.layer = node.layer;
            }
            if let Some(parts) = self.slices[index].take().filter(|parts| !parts.is_empty()) {
                self.contribute(Value(index), |w| w.placed(parts, node.width));
            }
            gradient = self.gradient(Value(index)).map(|sum| self.unless_cancelled(Value(index), sum));
            self.gradients[index] = gradient;
            if let Some(gradient) = gradient {
                self.differentiate(Value(index), node, gradient);
            }
        }
        gradient
    }

    fn push(&mut self, op: Op, inputs: &[Value], width: usize) -> Value {
        self.nodes.push(OpNode::new(op, inputs, width, self.layer));
        Value(self.nodes.len() - 1)
    }

    fn apply(&mut self, op: Op, inputs: &[Value]) -> Value {
        self.push(op, inputs, self.width(inputs[0]))
    }

    fn product(&mut self, [a, b, c]: [Value; 3]) -> Value {
        let first = self.apply(Op::Multiply, &[a, b]);
        self.apply(Op::Multiply, &[first, c])
    }

    fn width(&self, x: Value) -> usize {
        self.nodes[x.0].width
    }

    fn contribute(&mut self, to: Value, term: impl FnOnce(&mut Self) -> Value) {
        self.contribute_scaled(to, 1.0, term);
    }

    fn contribute_scaled(&mut self, to: Value, factor: f32, term: impl FnOnce(&mut Self) -> Value) {
        if self.learned[to.0] {
            let term = term(self);
            self.gradients_of.entry(term).or_insert(to);
            self.add_term(to, factor, term);
        }
    }

    fn add_term(&mut self, to: Value, factor: f32, term: Value) {
        self.terms[to.0].push((factor, term));
        self.unsettled.insert(to);
    }

    /// Computes the sum of what has been contributed to `of`, and forgets the terms.
    fn gradient(&mut self, of: Value) -> Option<Value> {
        let (factors, inputs): (Vec<_>, Vec<_>) = std::mem::take(&mut self.terms[of.0]).into_iter().unzip();
        match factors[..] {
            [] => None,
            [1.0] => Some(inputs[0]),
            _ => {
                let sum = self.apply(Op::Combine(factors), &inputs);
                self.gradients_of.insert(sum, of);
                Some(sum)
            }
        }
    }

    /// A softmax's numerator and denominator are summed apart, and where one neighbour has all of the weight, their
    /// gradients cancel. torch then gets exactly zero. The rounding error that is left here would be multiplied by
    /// features that are large enough to saturate a softmax, so it is made zero too.
    fn unless_cancelled(&mut self, of: Value, sum: Value) -> Value {
        let errors = std::mem::take(&mut self.errors[of.0]);
        if errors.len() < 2 { sum } else { self.unless_within(errors, sum) }
    }

    /// `sum`, but zero where it is no larger than its `errors` together.
    fn unless_within(&mut self, errors: Vec<(f32, Value)>, sum: Value) -> Value {
        let (factors, sizes): (Vec<_>, Vec<_>) = errors.into_iter().unzip();
        let error = self.apply(Op::Combine(factors), &sizes);
        let size = self.apply(Op::Peak, &[sum]);
        let is_more = self.apply(Op::Less, &[error, size]);
        self.apply(Op::Multiply, &[sum, is_more])
    }

    /// Each head's `row · sum`. Its rounding error follows `size` if that is known, and else its largest product.
    fn share(&mut self, heads: usize, [row, sum]: [Value; 2], size: Option<Value>) -> Share {
        let product = self.apply(Op::Multiply, &[row, sum]);
        let size = size.unwrap_or_else(|| self.push(Op::Peak, &[product], heads));
        // A lone product is rounded about once. The entries of a wider head have also shared a scale in their sum.
        let products = self.width(row) / heads;
        let roundings = if products == 1 { 1.0 } else { (8.0 * products.max(8) as f32).sqrt() };
        Share {
            gradient: self.push(Op::GroupSum, &[product], heads),
            error: (f32::EPSILON * roundings, size),
        }
    }

    /// Where a gradient of the first columns of attention's `scalars` goes, and those `columns` made as wide as that.
    fn widened<const N: usize>(&mut self, scalars: Value, columns: [Value; N]) -> (Value, [Value; N]) {
        let heads = self.width(columns[0]);
        let scalars = match &self.nodes[scalars.0] {
            OpNode { op: Op::Concat, inputs, .. } if self.width(inputs[0]) == heads => inputs[0],
            _ => scalars,
        };
        let width = self.width(scalars);
        (scalars, columns.map(|it| if width == heads { it } else { self.push(Op::Pad(0), &[it], width) }))
    }

    fn contribute_scores(&mut self, scalars: Value, Share { gradient, error: (factor, size) }: Share) {
        let (scalars, [gradient, size]) = self.widened(scalars, [gradient, size]);
        self.contribute(scalars, |_| gradient);
        self.errors[scalars.0].push((factor, size));
    }

    /// Adds up every unfinished sum, so that each holds one matrix through an exchange or a hand-off.
    fn settle(&mut self) {
        for Value(index) in std::mem::take(&mut self.unsettled) {
            if self.terms[index].len() > 1 {
                self.terms[index] = Vec::from_iter(self.gradient(Value(index)).map(|sum| (1.0, sum)));
            }
        }
    }

    /// Passes `dy`, the gradient of `y`, on to the inputs and the parameter of `y`'s node.
    fn differentiate(&mut self, y: Value, node: &OpNode, dy: Value) {
        match node.op {
            Op::Embedding(table) => _ = self.push(Op::EmbeddingGradient(table), &[dy], 0),
            Op::Edge(input) => _ = self.push(Op::EdgeGradient(input), &[dy], 0),
            _ => {}
        }
        let Some(&x) = node.inputs.first() else { return };
        let (width, learns) = (self.width(x), self.learns(node));
        match node.op {
            Op::MatMul { weight, transposed } => {
                let first = self.nodes.len();
                if learns {
                    self.push(Op::MatrixGradient { weight, transposed }, &[x, dy], 0);
                }
                self.contribute(x, |w| w.push(Op::MatMul { weight, transposed: !transposed }, &[dy], width));
                self.nodes[first..].iter_mut().for_each(|it| it.part = node.part);
            }
            Op::Bias(row) => {
                if learns {
                    self.push(Op::RowGradient(row), &[dy], 0);
                }
                self.contribute(x, |_| dy);
            }
            Op::Gain(row) => {
                if learns {
                    let product = self.apply(Op::Multiply, &[dy, x]);
                    self.push(Op::RowGradient(row), &[product], 0);
                }
                self.contribute(x, |w| w.apply(Op::Gain(row), &[dy]));
            }
            Op::Combine(ref factors) => {
                for (&factor, &input) in factors.iter().zip(&node.inputs) {
                    self.contribute_scaled(input, factor, |_| dy);
                }
            }
            Op::Multiply => {
                let b = node.inputs[1];
                self.contribute(b, |w| match w.apply(Op::Multiply, &[dy, x]) {
                    product if w.width(b) == width => product,
                    product => w.push(Op::GroupSum, &[product], w.width(b)),
                });
                self.contribute(x, |w| w.apply(Op::Multiply, &[dy, b]));
            }
            Op::Map(function) => self.contribute(x, |w| w.chain(function, x, y, dy)),
            Op::GroupSum => self.contribute(x, |w| w.push(Op::Spread, &[dy], width)),
            Op::Spread => self.contribute(x, |w| w.push(Op::GroupSum, &[dy], width)),
            Op::Fold(run) => self.contribute(x, |w| w.push(Op::Unfold(run), &[dy], width)),
            Op::Unfold(run) => self.contribute(x, |w| w.push(Op::Fold(run), &[dy], width)),
            Op::Slice(start) => match &mut self.slices[x.0] {
                Some(parts) => parts.push((start, dy)),
                None => self.contribute(x, |w| w.push(Op::Pad(start), &[dy], width)),
            },
            Op::Pad(start) => self.contribute(x, |w| w.push(Op::Slice(start), &[dy], width)),
            Op::Concat => {
                let mut start = 0;
                for &part in &node.inputs {
                    self.contribute(part, |w| w.push(Op::Slice(start), &[dy], w.width(part)));
                    start += self.width(part);
                }
            }
            Op::Gate(slope) => self.contribute(x, |w| w.apply(Op::Gate(slope), &[dy, node.inputs[1]])),
            Op::Power => {
                let exponent = node.inputs[1];
                self.contribute(exponent, |w| {
                    let log = w.apply(Op::Map(Unary::Log), &[x]);
                    w.product([dy, y, log])
                });
                self.contribute(x, |w| {
                    let lowered = w.apply(Op::Map(Unary::Shift(-1.0)), &[exponent]);
                    let power = w.apply(Op::Power, &[x, lowered]);
                    w.product([dy, exponent, power])
                });
            }
            Op::Select => {
                let (zero, bits) = (self.push(Op::Constant(0.0), &[], width), node.inputs[2]);
                self.contribute(x, |w| w.apply(Op::Select, &[dy, zero, bits]));
                self.contribute(node.inputs[1], |w| w.apply(Op::Select, &[zero, dy, bits]));
            }
            Op::Dropout { .. } | Op::Mean => self.contribute(x, |w| w.apply(node.op.clone(), &[dy])),
            Op::Aggregate(edges) => {
                self.settle();
                self.contribute(x, |w| {
                    let inputs = Vec::from_iter([dy].into_iter().chain(w.wanted(x)));
                    w.apply(Op::Aggregate(edges.back()), &inputs)
                });
            }
            Op::Maximum(edges) => {
                self.settle();
                self.contribute(x, |w| w.route(edges.back(), [x, node.inputs[1]], y, dy));
            }
            Op::Messages(ref formula) => {
                self.settle();
                self.differentiate_messages(formula, node, dy);
            }
            Op::Attend(attention) => {
                self.settle();
                self.differentiate_attention(attention, &node.inputs, y, dy);
            }
            _ => unreachable!("no gradient reaches {:?}", node.op),
        }
    }

    /// A source gathers its gradient, and that of the weights, against the edges. A target's is a sum over the very
    /// edges that it summed, of a function of the same rows and of its own `dy`. So it is one more sum of messages.
    fn differentiate_messages(&mut self, formula: &Formula, node: &OpNode, dy: Value) {
        let (x, target) = (node.inputs[0], node.inputs.get(1).copied());
        let mut inner = Writer::new(&formula.nodes, self.parameters);
        let seed = inner.push(Op::Edge(EdgeInput::Incoming), &[], node.width);
        inner.go_back(&formula.nodes, seed);
        let of_target = |node: &OpNode| match node.op {
            Op::EdgeGradient(EdgeInput::Target(start)) => Some((start, node.inputs[0])),
            _ => None,
        };
        let nodes = without_unused(inner.nodes.clone(), |(_, it)| it.width == 0 && of_target(it).is_none());
        // A message may detach all that it reads.
        if !nodes.is_empty() {
            let inputs = Vec::from_iter([x, dy].into_iter().chain(target));
            let dx = self.apply(Op::MessagesGradient(Formula { nodes, ..*formula }.into()), &inputs);
            self.contribute(x, |_| dx);
        }

        let parts = Vec::from_iter(inner.nodes.iter().filter_map(of_target));
        let Some(target) = target.filter(|_| !parts.is_empty()) else { return };
        self.contribute(target, |w| {
            let width = w.width(target);
            let sum = inner.placed(parts, width);
            inner.nodes[seed.0].op = Op::Edge(EdgeInput::Target(width));
            let nodes = without_unused(inner.nodes, |(at, _)| at == sum.0);
            let told = w.push(Op::Concat, &[target, dy], width + node.width);
            w.push(Op::Messages(Formula { nodes, ..*formula }.into()), &[x, told], width)
        });
    }

    /// A row of `width` that is the sum of some `parts`, each from its own column on.
    fn placed(&mut self, parts: Vec<(usize, Value)>, width: usize) -> Value {
        let mut sorted = parts.clone();
        sorted.sort();
        if let [(start, only)] = parts[..] {
            return if self.width(only) == width { only } else { self.push(Op::Pad(start), &[only], width) };
        }
        if sorted.is_sorted_by(|a, b| a.0 + self.width(a.1) <= b.0) {
            let (mut all, mut end) = (Vec::new(), 0);
            for (start, part) in
                sorted.into_iter().map(|(start, it)| (start, Some(it))).chain([(width, None)])
            {
                all.extend((start > end).then(|| self.push(Op::Constant(0.0), &[], start - end)));
                all.extend(part);
                end = start + part.map_or(0, |it| self.width(it));
            }
            return self.push(Op::Concat, &all, width);
        }
        let parts = Vec::from_iter(parts.iter().map(|&(start, it)| self.push(Op::Pad(start), &[it], width)));
        self.apply(Op::Combine(vec![1.0; parts.len()]), &parts)
    }

    /// The entries of `x`'s gradient that matter, if ReLU or dropout will zero some on their way back.
    /// The others need not cross the network.
    fn wanted(&mut self, mut x: Value) -> Option<Value> {
        let (width, mut signs, mut dropouts) = (self.width(x), None, Vec::new());
        while signs.is_none() {
            let node = &self.nodes[x.0];
            match node.op {
                Op::Gate(0.0) => signs = Some(node.inputs[1]),
                Op::Dropout { .. } => dropouts.push(node.op.clone()),
                // A factor's own gradient is multiplied by the zeros too.
                Op::Multiply | Op::Gain(_) => {}
                Op::Combine(ref factors) if factors.len() == 1 => {}
                _ => break,
            }
            x = node.inputs[0];
        }
        if dropouts.is_empty() {
            return signs;
        }
        let ones = self.push(Op::Constant(1.0), &[], width);
        let kept = dropouts.into_iter().fold(ones, |kept, dropout| self.apply(dropout, &[kept]));
        let kept = signs.map_or(kept, |signs| self.apply(Op::Gate(0.0), &[kept, signs]));
        Some(self.push(Op::Positive, &[kept], width.div_ceil(32)))
    }

    /// Sends the gradient of each maximum in `y` back to the entry of `x` that won it.
    fn route(&mut self, edges: Edges, [x, names]: [Value; 2], y: Value, dy: Value) -> Value {
        let width = self.width(x);
        let inputs = [self.push(Op::Slice(0), &[dy], width), self.push(Op::Slice(width), &[y], width), names];
        let by_greatest = self.apply(Op::Route { edges, least_weight: false }, &inputs);
        if !edges.weighted {
            return by_greatest;
        }
        // Among repeated edges, a positive entry won by the greatest weight, and a negative one by the least.
        let by_least = self.apply(Op::Route { edges, least_weight: true }, &inputs);
        let positive = self.push(Op::Positive, &[x], width.div_ceil(32));
        let [kept, dropped] = [by_greatest, by_least].map(|sum| self.apply(Op::Gate(0.0), &[sum, positive]));
        self.apply(Op::Combine(vec![1.0, -1.0, 1.0]), &[by_least, dropped, kept])
    }

    /// An edge's share of a score's gradient is `w' x[u] · dy[v]`, which needs both ends' rows. Summed
    /// over either end it factors into a row-wise product with one more aggregation:
    ///
    /// ```text
    /// dx[u] = Σᵥ w dy[v]        da[u] = x[u] · Σᵥ w' dy[v]        db[v] = dy[v] · Σᵤ w' x[u]
    /// ```
    fn differentiate_attention(&mut self, attention: Attention, inputs: &[Value], y: Value, dy: Value) {
        let &[x, source, target] = inputs else { unreachable!("a checked attention has three inputs") };
        let back = Op::Attend(Attention { edges: attention.edges.back(), ..attention });
        // A head of one column is rounded no more often than in torch, and all of its exchanges are wide.
        let is_wide =
            |it: &&Softmax| it.numerators.iter().any(|&sum| self.width(sum) > self.width(it.denominator));
        let softmax = self.softmaxes.iter().filter(is_wide).find(|it| it.has(y));
        let mut dx = None;
        if let Some(softmax) =
            softmax.filter(|it| self.learned[self.nodes[it.denominator.0].inputs[1].0]).cloned()
        {
            // All of its sums' gradients are known once the denominator's is, so they are kept for then.
            self.add_term(y, 1.0, dy);
            if y == softmax.denominator {
                self.differentiate_softmax(&softmax, attention);
            }
        } else {
            let (slopes, open) = (Attention { derivative: true, ..attention }, self.unless_saturated(y, dy));
            if self.learned[target.0] {
                let share = self.at_targets(slopes, [x, source, target], open);
                self.contribute_scores(target, share);
            }
            if self.learned[source.0] {
                let (share, sum) = self.at_sources(slopes, [x, source, target], open);
                // With a slope of 1, `w'` is `w`, and one sum may serve twice.
                dx = Some(sum).filter(|_| attention.slope == 1.0 && open == dy);
                self.contribute_scores(source, share);
            }
        }
        self.contribute(x, |w| dx.unwrap_or_else(|| w.apply(back, &[dy, target, source])));
    }

    /// The gradient of the scores of each target's edges.
    fn at_targets(
        &mut self,
        attention: Attention,
        inputs @ [_, source, target]: [Value; 3],
        dy: Value,
    ) -> Share {
        let sum = self.apply(Op::Attend(attention), &inputs);
        self.share(self.width(target) - self.width(source), [dy, sum], None)
    }

    /// The same for each source's, and the sum of `dy` that it comes from.
    fn at_sources(
        &mut self,
        attention: Attention,
        [x, source, target]: [Value; 3],
        dy: Value,
    ) -> (Share, Value) {
        let heads = self.width(target) - self.width(source);
        let back = Op::Attend(Attention { edges: attention.edges.back(), ..attention });
        let sum = self.apply(back.clone(), &[dy, target, source]);
        // The rows of `dy` may cancel in that sum, and leave their rounding error in the denominator's.
        let size = (self.width(x) > heads).then(|| {
            let [of_x, of_dy] = [x, dy].map(|rows| self.push(Op::Peak, &[rows], heads));
            let total = self.apply(back, &[of_dy, target, source]);
            self.apply(Op::Multiply, &[of_x, total])
        });
        (self.share(heads, [x, sum], size), sum)
    }

    /// Passes the gradients of all of a softmax's sums on to its scores.
    ///
    /// Where one source has nearly all of the weight, its score's gradient is the small difference of the numerator's
    /// share and the denominator's, and keeps few digits. But the gradients of a softmax's scores add up to zero. So
    /// each head's winners are left out of the sums, and share minus the losers' total.
    fn differentiate_softmax(&mut self, softmax: &Softmax, attention: Attention) {
        let [ones, source, target] = [0, 1, 2].map(|at| self.nodes[softmax.denominator.0].inputs[at]);
        let brought =
            Vec::from_iter(softmax.numerators.iter().flat_map(|y| &self.nodes[y.0].inputs[..2]).copied());
        let (heads, name) = (self.width(source), self.push(Op::Digest, &brought, 1));
        let greatest = self.push(Op::Maximum(attention.edges), &[source, name], 2 * heads);
        let [top, mut winners] = [0, heads].map(|start| self.push(Op::Slice(start), &[greatest], heads));
        // Where something else is divided by, nothing adds up to zero, and nobody wins.
        for &bits in &softmax.choices {
            let nobody = self.push(Op::Constant(0.0), &[], heads);
            winners = self.apply(Op::Select, &[winners, nobody, bits]);
        }
        let names = self.push(Op::Spread, &[name], heads);
        let named = |w: &mut Self, source, target| {
            [[source, names], [target, winners]]
                .map(|parts| w.push(Op::Concat, &parts, w.width(parts[0]) + heads))
        };

        let (mut unbent, mut of_targets, mut of_sources) = (Vec::new(), Vec::new(), Vec::new());
        let learns_target = self.learned[target.0];
        for &y in softmax.numerators.iter().chain([&softmax.denominator]) {
            let (OpNode { op: Op::Attend(attention), inputs, .. }, Some(dy)) =
                (self.nodes[y.0].clone(), self.gradient(y))
            else {
                continue;
            };
            self.add_term(y, 1.0, dy);
            let [source, target] = named(self, inputs[1], inputs[2]);
            let (losers, inputs) =
                (Attention { only: Some(Side::Losers), ..attention }, [inputs[0], source, target]);
            let slopes = Attention { derivative: true, ..losers };
            unbent.push(self.at_targets(losers, inputs, dy));
            of_targets.extend(learns_target.then(|| self.at_targets(slopes, inputs, dy)));
            of_sources.push(self.at_sources(slopes, inputs, dy).0);
        }

        let (won, [at_source, at_target]) =
            (Attention { only: Some(Side::Winners), ..attention }, named(self, source, target));
        let count = self.apply(Op::Attend(won), &[ones, at_source, at_target]);
        let own = self.push(Op::Slice(0), &[target], heads);
        let score = self.apply(Op::Combine(vec![1.0; 2]), &[top, own]);
        let [has_winner, is_positive] =
            [count, score].map(|it| self.push(Op::Positive, &[it], heads.div_ceil(32)));
        let lost = self.total(&unbent);
        let lost = self.apply(Op::Gate(0.0), &[lost, has_winner]);
        let lost = self.apply(Op::Gate(attention.slope), &[lost, is_positive]);
        if learns_target {
            let of_losers = self.total(&of_targets);
            let gradient = self.apply(Op::Combine(vec![1.0, -1.0]), &[of_losers, lost]);
            let (target, [gradient]) = self.widened(target, [gradient]);
            self.contribute(target, |_| gradient);
        }
        let count = self.apply(Op::Map(Unary::AtLeast(1.0)), &[count]);
        let each = self.apply(Op::Quotient, &[lost, count]);
        let back = Attention { edges: won.edges.back(), ..won };
        let won = self.apply(Op::Attend(back), &[each, at_target, at_source]);
        self.contribute(source, |w| w.total(&of_sources));
        self.contribute_scaled(source, -1.0, |_| won);
    }

    /// The sum of `shares`, unless they cancel, as they do where a loser has nearly the winner's row.
    fn total(&mut self, shares: &[Share]) -> Value {
        let gradients = Vec::from_iter(shares.iter().map(|it| it.gradient));
        let sum = self.apply(Op::Combine(vec![1.0; shares.len()]), &gradients);
        self.unless_within(shares.iter().map(|it| it.error).collect(), sum)
    }

    /// If `y` is one of a softmax's sums, `dy` without the heads in which one edge has all of the weight. Their scores
    /// have no gradient, and would only add rounding error to those of their sources' other edges.
    fn unless_saturated(&mut self, y: Value, dy: Value) -> Value {
        let is_scored = self.nodes[y.0].inputs[1..].iter().any(|it| self.learned[it.0]);
        let Some(softmax) = self.softmaxes.iter().find(|it| is_scored && it.has(y)) else { return dy };
        let (total, choices) = (softmax.denominator, softmax.choices.clone());
        let [zero, one] = [0.0, 1.0].map(|it| self.push(Op::Constant(it), &[], self.width(total)));
        let mut is_saturated = self.apply(Op::Equal, &[total, one]);
        for bits in choices {
            is_saturated = self.apply(Op::Select, &[is_saturated, zero, bits]);
        }
        let is_open = self.apply(Op::Combine(vec![1.0, -1.0]), &[one, is_saturated]);
        self.apply(Op::Multiply, &[dy, is_open])
    }

    /// `dy` times the derivative of `y = function(x)`.
    fn chain(&mut self, function: Unary, x: Value, y: Value, dy: Value) -> Value {
        let times = |w: &mut Self, a, b| w.apply(Op::Multiply, &[a, b]);
        // `dy` times `factor` times some functions of `of`, applied one after another.
        let through = |w: &mut Self, factor: f32, of, functions: &[Unary]| {
            let slope = functions.iter().fold(of, |of, &function| w.apply(Op::Map(function), &[of]));
            let product = times(w, dy, slope);
            if factor == 1.0 { product } else { w.apply(Op::Combine(vec![factor]), &[product]) }
        };
        match function {
            Unary::Shift(_) => dy,
            Unary::Exp => times(self, dy, y),
            Unary::Expm1 => through(self, 1.0, y, &[Unary::Shift(1.0)]),
            Unary::Log => through(self, 1.0, x, &[Unary::Reciprocal]),
            Unary::Log1p => through(self, 1.0, x, &[Unary::Shift(1.0), Unary::Reciprocal]),
            Unary::Sqrt => through(self, 0.5, y, &[Unary::Reciprocal]),
            Unary::Power(exponent) => through(self, exponent, x, &[Unary::Power(exponent - 1.0)]),
            Unary::Sin => through(self, 1.0, x, &[Unary::Cos]),
            Unary::Cos => through(self, -1.0, x, &[Unary::Sin]),
            Unary::Erf => {
                let square = times(self, x, x);
                let exponent = self.apply(Op::Combine(vec![-1.0]), &[square]);
                through(self, std::f32::consts::FRAC_2_SQRT_PI, exponent, &[Unary::Exp])
            }
            Unary::Gelu => through(self, 1.0, x, &[Unary::GeluSlope]),
            Unary::Lgamma => through(self, 1.0, x, &[Unary::Digamma]),
            Unary::GeluSlope | Unary::Digamma => unreachable!("no model holds it"),
            Unary::AtLeast(floor) => {
                let excess = self.apply(Op::Map(Unary::Shift(-floor)), &[x]);
                let above = self.push(Op::Positive, &[excess], self.width(x).div_ceil(32));
                self.apply(Op::Gate(0.0), &[dy, above])
            }
            // The other derivatives are polynomials in `y`.
            Unary::Tanh | Unary::Sigmoid | Unary::Rsqrt | Unary::Reciprocal => {
                let first = times(self, dy, y);
                let second = times(self, first, y);
                match function {
                    Unary::Tanh => self.apply(Op::Combine(vec![1.0, -1.0]), &[dy, second]),
                    Unary::Sigmoid => self.apply(Op::Combine(vec![1.0, -1.0]), &[first, second]),
                    Unary::Reciprocal => self.apply(Op::Combine(vec![-1.0]), &[second]),
                    _ => {
                        let third = times(self, second, y);
                        self.apply(Op::Combine(vec![-0.5]), &[third])
                    }
                }
            }
        }
    }
}
