//! Decides which sums over neighbours need a scale for each column.
//!
//! One scale for a destination's whole row is cheap, and leaves every column with an error of about 2⁻²⁵ of the
//! largest term. A matrix product leaves the same error in float32, since each of its columns is a sum over the
//! whole input row. So one scale costs no accuracy where the terms come from a product, and nothing afterwards
//! magnifies a small column. Everywhere else, such as after `exp` or before `log`, each column gets its own.
//!
//! Columns may also be in different units. That comes from a dataset or a parameter whose values say so, or from
//! putting separate values side by side. Then each column gets its own scale too, and so does each entry of a weight's gradient.
//!
//! An operation that is not named here is taken to need them, which is slower but never wrong.

use crate::graph::Model;
use crate::ops::{Op, OpNode, Unary, Value};

/// Sets [`OpNode::uneven`], and [`Edges::column_scales`](crate::Edges::column_scales) on the sums that need it.
pub(crate) fn choose_scales(nodes: &mut [OpNode], model: &Model) {
    mark_uneven(nodes, model);
    let (balanced, magnified) = (balanced(nodes), magnified(nodes));
    for at in 0..nodes.len() {
        let needs = nodes[at].width > 1 && (!balanced[at] || magnified[at]);
        if let Op::Aggregate(edges) | Op::Route { edges, .. } = &mut nodes[at].op {
            edges.column_scales = needs;
        } else if let Op::Attend(attention) = &mut nodes[at].op {
            attention.edges.column_scales = needs;
        } else if let Op::Messages(formula) = &mut nodes[at].op {
            formula.edges.column_scales = !formula.greatest;
        }
    }
}

fn mark_uneven(nodes: &mut [OpNode], Model { parameters, uneven: data, .. }: &Model) {
    let mut padded: Vec<bool> = Vec::with_capacity(nodes.len());
    for at in 0..nodes.len() {
        let node = &nodes[at];
        padded.push(match node.op {
            Op::Pad(_) => true,
            Op::MatMul { .. } | Op::Slice(_) => false,
            _ => node.inputs.first().is_some_and(|input| padded[input.0]),
        });
        let input = |input: &Value| nodes[input.0].uneven;
        let by_parameter = node.op.parameter().is_some_and(|param| parameters[param.0].uneven);
        nodes[at].uneven = match node.op {
            _ if node.width == 1 => false,
            Op::Features => data.features,
            Op::LossGradient if data.targets => true,
            Op::MatMul { .. } => by_parameter,
            Op::Positive | Op::Less | Op::Equal => false,
            Op::Constants(_) | Op::Concat => true,
            // Zeros beside a row do no harm until another row is added to them.
            Op::Combine(_) if node.inputs.len() > 1 && node.inputs.iter().any(|it| padded[it.0]) => true,
            _ if node.op.crosses_edges() => input(&node.inputs[0]),
            _ => by_parameter || node.inputs.iter().any(input),
        };
        if let Op::MessagesGradient(formula) = &mut nodes[at].op {
            formula.nodes.iter_mut().for_each(|inner| inner.uneven = !data.is_none());
        }
    }
}

/// For each value, whether no column of a row is known more exactly than the row's largest.
pub(crate) fn balanced(nodes: &[OpNode]) -> Vec<bool> {
    let mut balanced: Vec<bool> = Vec::with_capacity(nodes.len());
    for node in nodes {
        let input = |at: usize| balanced[node.inputs[at].0];
        let is = match node.op {
            _ if node.width == 1 => true,
            _ if node.uneven => false,
            Op::MatMul { .. } | Op::Constant(_) | Op::Random | Op::Embedding(_) | Op::PairGradient => true,
            Op::Bias(_) | Op::Gain(_) | Op::Gate(_) | Op::Dropout { .. } | Op::Detach => input(0),
            Op::Slice(_) | Op::Pad(_) | Op::Spread | Op::Mean => input(0),
            Op::Map(Unary::Tanh | Unary::Gelu | Unary::Expm1) => input(0),
            Op::Select => input(0) && input(1),
            Op::Aggregate(_) | Op::Attend(_) | Op::Route { .. } => input(0),
            Op::Combine(_) => (0..node.inputs.len()).all(input),
            Op::Multiply => input(0) && is_even_factor(nodes, node.inputs[1]),
            _ => false,
        };
        balanced.push(is);
    }
    balanced
}

/// Whether multiplying by a value leaves a row balanced: it is one number, a gate as in SiLU, or BatchNorm's
/// `1 / sqrt(variance + ε)`, which brings every column to the same size.
fn is_even_factor(nodes: &[OpNode], factor: Value) -> bool {
    let mut back = std::iter::successors(Some(&nodes[factor.0]), |node| Some(&nodes[node.inputs.first()?.0]));
    let ops = [(); 4].map(|()| back.next().map(|node| &node.op));
    let is_variance = matches!(ops[2..], [Some(Op::Mean), _] | [Some(Op::Bias(_)), Some(Op::Constant(_))]);
    let is_standardising = matches!(ops[..2], [Some(Op::Map(Unary::Rsqrt)), Some(Op::Map(Unary::Shift(_)))]);
    nodes[factor.0].width == 1 || ops[0] == Some(&Op::Map(Unary::Sigmoid)) || is_standardising && is_variance
}

/// For each value, whether the error of a small column may grow before a product mixes the columns.
pub(crate) fn magnified(nodes: &[OpNode]) -> Vec<bool> {
    let mut magnified = vec![false; nodes.len()];
    for (at, node) in nodes.iter().enumerate().rev() {
        let magnifies = match node.op {
            _ if node.width <= 1 => false,
            Op::MatMul { .. } | Op::Positive | Op::Less | Op::Equal | Op::LossGradient | Op::PairGradient => {
                false
            }
            Op::Bias(_) | Op::Gain(_) | Op::Gate(_) | Op::Dropout { .. } | Op::Detach => magnified[at],
            Op::Slice(_) | Op::Pad(_) | Op::Spread | Op::Concat | Op::GroupSum | Op::Mean => magnified[at],
            Op::Aggregate(_) | Op::Attend(_) | Op::Route { .. } | Op::Maximum(_) => magnified[at],
            Op::Combine(_) | Op::Multiply | Op::Select | Op::GroupMax => magnified[at],
            Op::Map(Unary::Gelu | Unary::Expm1) => magnified[at],
            Op::Map(Unary::Tanh | Unary::Sigmoid | Unary::Exp | Unary::Shift(_) | Unary::AtLeast(_)) => {
                magnified[at]
            }
            _ => true,
        };
        node.inputs.iter().for_each(|input| magnified[input.0] |= magnifies);
    }
    magnified
}

#[cfg(test)]
mod tests {
    use stratum_job::{ModelSpec, Precision};

    use super::*;
    use crate::{Builder, Edges, Model, Tape, Value};

    /// Which sums have column scales, forward and then backward.
    fn choices(model: &Model) -> Vec<bool> {
        let nodes = Tape::new(model, Precision::Float32).nodes;
        nodes.iter().filter_map(|node| Some(node.op.edges()?.column_scales)).collect()
    }

    /// A sum between two products, with these before it and after it.
    fn around(before: Option<Unary>, after: Option<Unary>) -> Vec<bool> {
        let (mut net, map) = (Builder::default(), |net: &mut Builder, x: Value, it: Option<Unary>| {
            it.map_or(x, |function| net.map(function, x))
        });
        net.begin_layer("encoder");
        let x = net.push(Op::Features, &[], 8);
        let x = net.linear(x, "first.", 8);
        let x = map(&mut net, x, before);
        let x = net.aggregate(x, Edges::default());
        let x = map(&mut net, x, after);
        net.linear(x, "last.", 8);
        choices(&net.finish(x))
    }

    #[test]
    fn built_in_models_have_one_scale_a_row() {
        for kind in ["gcn", "sage", "gcnii"] {
            let spec = ModelSpec { kind: kind.into(), num_layers: 3, dropout: 0.5, ..ModelSpec::default() };
            assert_eq!(choices(&Model::new(&spec, 10, 7).unwrap()), [false; 6]);
        }
    }

    #[test]
    fn columns_that_are_far_apart_or_magnified_have_their_own() {
        assert_eq!(around(None, None), [false, false]);
        assert_eq!(around(Some(Unary::Exp), None), [true, false]);
        assert_eq!(around(None, Some(Unary::Log)), [true, true]);
    }
}
