//! The type of every value on the tape, and of every operation's first operand.
//!
//! The compiler, the budget, the planner and the reference all read these, and none knows the job's precision.
//! In int8, products and sums over neighbours round their operand, and a value that outlives its pass is rounded once
//! for all of its readers. Whatever is not named here stays float32. int16 rounds residual streams too, but no product.

use anyhow::Result;
use stratum_base::bad_input;
use stratum_graph::Labels;
use stratum_job::{Precision, TrainingSpec};
use stratum_kernels::quantized::{self, Bits};

use crate::balance::{balanced, magnified};
use crate::graph::{Model, Parameter, Role, is_within};
use crate::messages::Attention;
use crate::ops::{Op, OpNode, Unary, Value};
use crate::tape::Tape;

/// Narrower values are degrees, scores and statistics. They cost little, and many are divided by.
const LEAST_COLUMNS: usize = 16;

/// How a row is held. The wider comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Type {
    /// A 32-bit word for each column.
    #[default]
    Float32,
    /// A 16-bit integer for each column, and one scale: see [`quantized`].
    Int16,
    /// The same with 8 bits.
    Int8,
}

impl Type {
    /// The width of its integers, if it is rounded.
    pub fn bits(self) -> Option<Bits> {
        match self {
            Type::Float32 => None,
            Type::Int16 => Some(Bits::Sixteen),
            Type::Int8 => Some(Bits::Eight),
        }
    }

    /// Whether it is one of the integers.
    pub fn is_rounded(self) -> bool {
        self != Type::Float32
    }

    /// The 32-bit words in a row of so many columns.
    pub fn words(self, columns: usize) -> usize {
        self.bits().map_or(columns, |bits| bits.row_words(columns))
    }

    fn int8_if(rounded: bool) -> Self {
        if rounded { Type::Int8 } else { Type::Float32 }
    }
}

/// The types of one operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Types {
    /// What it takes its first input as. It takes all others as float32.
    pub operand: Type,
    /// What its result is rounded to.
    pub result: Type,
}

impl Types {
    /// The width that a conversion goes to or from. None goes between two widths.
    pub fn converted_bits(self) -> Bits {
        self.result.max(self.operand).bits().expect("one side is rounded")
    }

    /// What it takes an input as.
    pub fn input(self, position: usize) -> Type {
        if position == 0 { self.operand } else { Type::Float32 }
    }
}

/// Whether a job rounds rows for its scores and predictions. Rounding averages out of a gradient, and seldom changes a
/// class, but it would cost each number of a regression digits. And what a model does only in evaluation has no gradient,
/// so nothing could tell [whether rounding harms it](crate::rounding).
pub fn rounds_results(model: &Model, training: &TrainingSpec, labels: Labels) -> bool {
    training.rounds() && !matches!(labels, Labels::Regression(_)) && model.evaluation.is_empty()
}

/// The precision of each layer.
pub(crate) fn by_layer(model: &Model, training: &TrainingSpec) -> Vec<Precision> {
    let of = |name: &String| {
        let named = training.layer_precision.iter().flatten().filter(|(start, _)| is_within(name, start));
        named.max_by_key(|(start, _)| start.len()).map_or(training.precision, |(_, &precision)| precision)
    };
    model.layer_names.iter().map(of).collect()
}

/// Refuses a precision for a layer that the model lacks.
pub(crate) fn check_layers(model: &Model, training: &TrainingSpec) -> Result<()> {
    for (start, _) in training.layer_precision.iter().flatten() {
        if !model.layer_names.iter().any(|name| is_within(name, start)) {
            let names = model.layer_names.join(", ");
            bad_input!(
                "[training] layer_precision names `{start}`, which is no layer; the model has {names}"
            );
        }
    }
    Ok(())
}

/// Gives types to a tape whose first `forward` nodes are the model's. `precisions` has each layer's.
///
/// A value has the widest precision of the layers that make or read it, so it is never rounded twice.
pub(crate) fn choose_types(
    nodes: &mut [OpNode],
    parameters: &[Parameter],
    forward: usize,
    embedding: Value,
    precisions: &[Precision],
) {
    if precisions.iter().all(|&it| it == Precision::Float32) {
        return;
    }
    let mut widest = Vec::from_iter(nodes.iter().map(|node| precisions[node.layer]));
    for node in nodes.iter() {
        node.inputs.iter().for_each(|input| widest[input.0] = widest[input.0].min(precisions[node.layer]));
    }
    round_among(&learned(nodes, parameters, forward), &widest, nodes, parameters, forward, embedding);
    for (node, &own) in nodes.iter_mut().zip(&widest) {
        if node.types.result.is_rounded() && own == Precision::Int16 {
            node.types.result = Type::Int16;
        }
        if node.types.operand.is_rounded() && widest[node.inputs[0].0] == Precision::Int16 {
            node.types.operand = if node.op.crosses_edges() { Type::Int16 } else { Type::Float32 };
        }
    }
}

/// Whether int8 leaves any value of `model` exact only because no gradient reaches it. Earlier builds rounded those.
pub fn spares_frozen(model: &Model) -> bool {
    let Tape { mut nodes, forward, .. } = Tape::new(model, Precision::Float32);
    let mut weighted: Vec<bool> = Vec::new();
    for node in &nodes {
        weighted
            .push(node.parameters().next().is_some() || node.inputs.iter().any(|input| weighted[input.0]));
    }
    let embedding = if model.evaluation.is_empty() { model.embedding } else { model.output() };
    let mut all_rounded = nodes.clone();
    round_among(
        &weighted,
        &vec![Precision::Int8; nodes.len()],
        &mut all_rounded,
        &model.parameters,
        forward,
        embedding,
    );
    choose_types(&mut nodes, &model.parameters, forward, embedding, &vec![Precision::Int8; model.layers()]);
    nodes != all_rounded
}

/// Marks all that is to be rounded as 8-bit.
fn round_among(
    learned: &[bool],
    widest: &[Precision],
    nodes: &mut [OpNode],
    parameters: &[Parameter],
    forward: usize,
    embedding: Value,
) {
    let head = nodes[forward - 1].layer;
    // A dataset's own columns may be in any units, and the head's results are what users get.
    let scored = goes_into_scores(&nodes[..forward]);
    let in_units = in_units(nodes, parameters);
    let is_exact = |at: usize, node: &OpNode| {
        let has_units = in_units[at] || node.inputs.iter().any(|input| in_units[input.0]);
        node.layer == head || at < forward && scored[at] || has_units
    };
    let is_open = |at: usize| learned[at] && widest[at] != Precision::Float32;
    let may_round = |at: usize, node: &OpNode| {
        learned[at] && !is_exact(at, node) && node.inputs.first().is_some_and(|x| is_open(x.0))
    };
    for at in 0..nodes.len() {
        nodes[at].types.operand =
            Type::int8_if(may_round(at, &nodes[at]) && is_wide_product(&nodes[at], nodes));
    }

    let for_products = only_for_products(nodes);
    for (at, (node, &for_products)) in nodes.iter_mut().zip(&for_products).enumerate() {
        let may = may_round(at, node) && node.width >= LEAST_COLUMNS;
        if let Op::Aggregate(edges) | Op::Attend(Attention { edges, .. }) = &mut node.op {
            edges.column_scales &= !(may && for_products);
            node.types.operand = Type::int8_if(may && !edges.column_scales);
        }
    }

    let (mut is_stored, mut read_as_floats) = (vec![false; nodes.len()], vec![false; nodes.len()]);
    for (at, node) in nodes.iter().enumerate() {
        for (position, &Value(input)) in node.inputs.iter().enumerate() {
            is_stored[input] |= nodes[input].layer != node.layer || (input < forward) != (at < forward);
            read_as_floats[input] |= node.types.input(position) == Type::Float32;
        }
    }
    let (balanced, magnified) = (balanced(nodes), magnified(nodes));
    let residual = residual(nodes, forward, learned);
    for (at, node) in nodes.iter_mut().enumerate() {
        let is_sum = matches!(node.op, Op::Aggregate(_)) && node.types.operand == Type::Int8;
        let is_even = may_be_rounded(&node.op) && balanced[at] && !magnified[at];
        let bears_it = node.width >= LEAST_COLUMNS && (is_even || for_products[at] && node.op.is_row_wise());
        let is_rescaled = node.op == Op::Multiply && !read_as_floats[at];
        // 16 bits keep the little that a deep layer adds.
        let is_lost = residual[at] && widest[at] == Precision::Int8;
        let pays = is_sum || is_rescaled || is_stored[at] && (!read_as_floats[at] || bears_it && !is_lost);
        let is_fetched_for = matches!(node.op, Op::MessagesGradient(_) | Op::Embedding(_));
        node.types.result =
            Type::int8_if(pays && !is_fetched_for && is_open(at) && !is_exact(at, node) && at != embedding.0);
    }
}

/// For each of the model's values, whether attention's scores depend on it. An error in a score is a factor in a weight,
/// and scores may grow to any size, so nothing before them bears rounding.
fn goes_into_scores(nodes: &[OpNode]) -> Vec<bool> {
    let mut scored = vec![false; nodes.len()];
    for (at, node) in nodes.iter().enumerate().rev() {
        let is_softmax = node.with_inner().skip(1).any(|inner| inner.op == Op::Map(Unary::Exp));
        for (position, input) in node.inputs.iter().enumerate() {
            scored[input.0] |= scored[at] || is_softmax || matches!(node.op, Op::Attend(_)) && position > 0;
        }
    }
    scored
}

/// For each value, whether a parameter has made some of its columns so large that rounding would zero the others.
fn in_units(nodes: &[OpNode], parameters: &[Parameter]) -> Vec<bool> {
    let mut in_units: Vec<bool> = Vec::with_capacity(nodes.len());
    for node in nodes {
        let inherits = !matches!(node.op, Op::MatMul { .. }) && node.inputs.iter().any(|it| in_units[it.0]);
        in_units.push(inherits || node.parameters().any(|param| parameters[param.0].uneven));
    }
    in_units
}

/// For each value, whether it lies between a learned parameter and the output, or is a gradient. Only those are
/// rounded, since it takes a gradient to tell [whether rounding does harm](crate::rounding).
fn learned(nodes: &[OpNode], parameters: &[Parameter], forward: usize) -> Vec<bool> {
    let mut is_reached = Vec::from_iter((0..nodes.len()).map(|at| at + 1 >= forward));
    for (at, node) in nodes[..forward].iter().enumerate().rev().filter(|(_, node)| node.op != Op::Detach) {
        node.inputs.iter().for_each(|input| is_reached[input.0] |= is_reached[at]);
    }
    let mut learned: Vec<bool> = Vec::with_capacity(nodes.len());
    for (node, is_reached) in nodes.iter().zip(is_reached) {
        let learns = node.parameters().any(|param| parameters[param.0].role == Role::Learned);
        let inherits = node.op != Op::Detach && node.inputs.iter().any(|input| learned[input.0]);
        learned.push(is_reached && (learns || inherits));
    }
    learned
}

fn is_wide_product(node: &OpNode, nodes: &[OpNode]) -> bool {
    let width = |position: usize| nodes[node.inputs[position].0].width;
    let suits = |width| (LEAST_COLUMNS..=quantized::MOST_INNER).contains(&width);
    match node.op {
        _ if node.part.is_some() => false,
        Op::MatMul { .. } => suits(width(0)) && suits(node.width),
        Op::MatrixGradient { .. } => suits(width(0)) && suits(width(1)),
        _ => false,
    }
}

/// For each value, whether it only goes on to 8-bit products, with all of a row's columns treated alike on the way.
/// Its small columns will then be rounded anyway, however far apart they are.
fn only_for_products(nodes: &[OpNode]) -> Vec<bool> {
    let mut only = vec![true; nodes.len()];
    for (at, node) in nodes.iter().enumerate().rev() {
        for (position, input) in node.inputs.iter().enumerate() {
            only[input.0] &= match node.op {
                Op::MatMul { .. } | Op::MatrixGradient { .. } => node.types.input(position) == Type::Int8,
                Op::Combine(_) | Op::Bias(_) | Op::Concat | Op::Map(Unary::Shift(_)) => only[at],
                Op::Aggregate(_) | Op::Gate(_) | Op::Dropout { .. } => only[at] && position == 0,
                Op::Multiply => only[at] && position == 0 && nodes[node.inputs[1].0].width == 1,
                _ => false,
            };
        }
    }
    only
}

/// Attention's sums are not among these, as each head's is still to be divided by a total of its own.
fn may_be_rounded(op: &Op) -> bool {
    carries(op) && !matches!(op, Op::Concat) || matches!(op, Op::MatMul { .. })
}

/// Whether an input's rounding error goes on into the result as it is, with no sum to average it.
fn carries(op: &Op) -> bool {
    matches!(op, Op::Combine(_) | Op::Bias(_) | Op::Gain(_) | Op::Multiply | Op::Gate(_) | Op::Dropout { .. })
        || matches!(op, Op::Map(Unary::Tanh) | Op::Slice(_) | Op::Pad(_) | Op::Concat)
}

/// For each value, whether it is part of a sum that runs through many layers, such as a residual stream or the
/// gradient of GCNII's initial residual. A deep layer adds little to such a sum, and rounding would lose it.
fn residual(nodes: &[OpNode], forward: usize, learned: &[bool]) -> Vec<bool> {
    // Layers in the order in which they run: up the model, and then down its gradient.
    let turn = |at: usize| if at < forward { nodes[at].layer } else { 4 * nodes.len() - nodes[at].layer };
    // A row that is weighed by the graph, as for a self loop, is one term of a sum over neighbours.
    let is_weighed = |node: &OpNode| node.op == Op::Multiply && !learned[node.inputs[1].0];
    let links = || {
        let users = nodes.iter().enumerate().filter(|(_, node)| carries(&node.op) && !is_weighed(node));
        let all = users.flat_map(|(user, node)| node.inputs.iter().map(move |input| (input.0, user)));
        all.filter(|&(input, user)| {
            (input < forward) == (user < forward) && nodes[input].width >= LEAST_COLUMNS
        })
    };
    let (mut first, mut last): (Vec<_>, Vec<_>) = (0..nodes.len()).map(|at| (turn(at), turn(at))).unzip();
    links().for_each(|(input, user)| first[user] = first[user].min(first[input]));
    links().rev().for_each(|(input, user)| last[input] = last[input].max(last[user]));
    (0..nodes.len()).map(|at| first[at] < turn(at) && turn(at) + 1 < last[at]).collect()
}

#[cfg(test)]
mod tests {
    use stratum_job::ModelSpec;

    use super::*;
    use crate::{Builder, Edges, Model, Tape};

    /// An encoder, six of `layer`, and a head.
    fn stack(layer: impl Fn(&mut Builder, Value) -> Value) -> Tape {
        let mut net = Builder::default();
        net.begin_layer("encoder");
        let features = net.push(Op::Features, &[], 32);
        let first = net.linear(features, "", 32);
        let last = (0..6).fold(first, |x, depth| {
            net.begin_layer(&format!("convs.{depth}"));
            layer(&mut net, x)
        });
        net.begin_layer("head");
        net.linear(last, "", 32);
        Tape::new(&net.finish(last), Precision::Int8)
    }

    /// The types of the wide values that `layer` hands on, forward and then backward.
    fn handed_on(tape: &Tape, layer: usize) -> Vec<Type> {
        let is_read_elsewhere =
            |at| tape.nodes.iter().any(|it| it.layer != layer && it.inputs.contains(&Value(at)));
        let own = tape.nodes.iter().enumerate().filter(|(_, node)| node.layer == layer && node.width >= 32);
        own.filter(|&(at, _)| is_read_elsewhere(at)).map(|(_, node)| node.types.result).collect()
    }

    #[test]
    fn gcnii_hands_on_bytes_but_for_the_running_gradient_of_its_initial_residual() {
        let model = Model::new(&ModelSpec { num_layers: 6, ..ModelSpec::default() }, 32, 32).unwrap();
        let tape = Tape::new(&model, Precision::Int8);
        assert_eq!(handed_on(&tape, 3), [Type::Int8, Type::Float32, Type::Int8]);
        for node in tape.nodes.iter().filter(|node| matches!(node.op, Op::MatMul { .. })) {
            assert_eq!(node.types.operand == Type::Int8, (1..=6).contains(&node.layer));
        }
    }

    #[test]
    fn in_int16_it_hands_on_no_floats_and_multiplies_nothing_else() {
        let model = Model::new(&ModelSpec { num_layers: 6, ..ModelSpec::default() }, 32, 32).unwrap();
        let tape = Tape::new(&model, Precision::Int16);
        assert_eq!(handed_on(&tape, 3), [Type::Int16; 3]);
        assert!(tape.nodes.iter().all(|node| node.op.crosses_edges() || !node.types.operand.is_rounded()));
    }

    #[test]
    fn a_residual_stream_stays_float32_both_ways() {
        let tape = stack(|net, x| {
            let sum = net.aggregate(x, Edges::default());
            let more = net.linear(sum, "", 32);
            net.combine(&[(1.0, x), (1.0, more)])
        });
        assert_eq!(handed_on(&tape, 3), [Type::Float32; 2]);
        assert!(tape.nodes.iter().all(|node| !node.op.crosses_edges() || node.types.operand == Type::Int8));
    }

    #[test]
    fn a_sum_that_a_product_would_round_anyway_is_of_bytes() {
        let tape = stack(|net, x| {
            let x = net.map(Unary::Exp, x);
            let sum = net.aggregate(x, Edges::default());
            net.linear(sum, "", 32)
        });
        let mut sums = tape.nodes[..tape.forward].iter().filter(|node| node.op.crosses_edges());
        assert!(sums.all(|sum| sum.types.operand == Type::Int8 && sum.scales_a_row() == 1));
    }

    #[test]
    fn sums_that_are_divided_by_stay_float32() {
        let tape = stack(|net, x| {
            let weights = net.map(Unary::Exp, x);
            let weighted = net.multiply(weights, x);
            let [sum, total] = [weighted, weights].map(|x| net.aggregate(x, Edges::default()));
            let share = net.map(Unary::Reciprocal, total);
            let mean = net.multiply(sum, share);
            net.linear(mean, "", 32)
        });
        assert!(tape.nodes.iter().all(|node| !node.op.crosses_edges() || node.types == Types::default()));
    }
}
