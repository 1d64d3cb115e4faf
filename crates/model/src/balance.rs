//! Decides which sums over neighbours need a scale for each column.
//!
//! One scale for a destination's whole row is cheap, and leaves every column with an error of about 2⁻²⁵ of the
//! largest term. A matrix product leaves the same error in float32, since each of its columns is a sum over the
//! whole input row. So one scale costs no accuracy where the terms come from a product, and nothing afterwards
//! magnifies a small column. Everywhere else, such as after `exp` or before `log`, each column gets its own.
//!
//! An operation that is not named here is taken to need them, which is slower but never wrong.

use crate::ops::{Node, Op, Unary};

/// Sets [`Edges::column_scales`](crate::Edges::column_scales) on the sums that need it.
pub(crate) fn choose_scales(nodes: &mut [Node]) {
    let (balanced, magnified) = (balanced(nodes), magnified(nodes));
    for at in 0..nodes.len() {
        let needs = nodes[at].width > 1 && (!balanced[at] || magnified[at]);
        if let Op::Aggregate(edges) | Op::Route { edges, .. } = &mut nodes[at].op {
            edges.column_scales = needs;
        } else if let Op::Attend(attention) = &mut nodes[at].op {
            attention.edges.column_scales = needs;
        }
    }
}

/// For each value, whether no column of a row is known more exactly than the row's largest.
pub(crate) fn balanced(nodes: &[Node]) -> Vec<bool> {
    let mut balanced: Vec<bool> = Vec::with_capacity(nodes.len());
    for node in nodes {
        let input = |at: usize| balanced[node.inputs[at].0];
        let is = match node.op {
            _ if node.width == 1 => true,
            Op::MatMul { .. } | Op::Constant(_) => true,
            Op::Bias(_) | Op::Gain(_) | Op::Gate(_) | Op::Dropout { .. } | Op::Detach => input(0),
            Op::Slice(_) | Op::Pad(_) | Op::Spread | Op::Map(Unary::Tanh) => input(0),
            Op::Aggregate(_) | Op::Attend(_) | Op::Route { .. } => input(0),
            Op::Combine(_) => (0..node.inputs.len()).all(input),
            Op::Multiply => input(0) && nodes[node.inputs[1].0].width == 1,
            _ => false,
        };
        balanced.push(is);
    }
    balanced
}

/// For each value, whether the error of a small column may grow before a product mixes the columns.
pub(crate) fn magnified(nodes: &[Node]) -> Vec<bool> {
    let mut magnified = vec![false; nodes.len()];
    for (at, node) in nodes.iter().enumerate().rev() {
        let magnifies = match node.op {
            _ if node.width <= 1 => false,
            Op::MatMul { .. } | Op::Positive | Op::LossGradient => false,
            Op::Bias(_) | Op::Gain(_) | Op::Gate(_) | Op::Dropout { .. } | Op::Detach => magnified[at],
            Op::Slice(_) | Op::Pad(_) | Op::Spread | Op::Concat | Op::GroupSum => magnified[at],
            Op::Aggregate(_) | Op::Attend(_) | Op::Route { .. } | Op::Maximum(_) => magnified[at],
            Op::Combine(_) | Op::Multiply => magnified[at],
            Op::Map(Unary::Tanh | Unary::Sigmoid | Unary::Exp | Unary::Shift(_) | Unary::AtLeast(_)) => {
                magnified[at]
            }
            _ => true,
        };
        node.inputs.iter().for_each(|input| magnified[input.0] |= magnifies);
    }
    magnified
}
