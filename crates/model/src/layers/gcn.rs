//! PyG's `GCNConv`, from Kipf and Welling, "Semi-Supervised Classification with Graph Convolutional
//! Networks" (2017):
//!
//! ```text
//! X' = P X Wᵀ + b,    P = D^-1/2 (A + I) D^-1/2
//! ```
//!
//! `X` and `X'` are `[vertices, hidden]`, `W` is `[hidden, hidden]`. `A` holds the edges' weights if they have any.

use super::Inputs;
use crate::builder::Builder;
use crate::graph::Init;
use crate::ops::{Degree, Edges, Loops, Op, Unary, Value};

pub(super) fn layer(net: &mut Builder, inputs: &Inputs) -> Value {
    let width = net.width(inputs.x);
    let x = propagate(net, inputs);
    let x = net.project(x, "lin.weight", width, Init::glorot(width));
    net.bias(x, "bias", Init::Constant(0.0))
}

/// `P X`. Scaling rows before and after the sum leaves the edges' own weights as they are.
pub(super) fn propagate(net: &mut Builder, &Inputs { x, weighted, has_unequal_loops, .. }: &Inputs) -> Value {
    if let Some(norm) = weighted {
        return norm.get_or_init(|| WeightedNorm::new(net, has_unequal_loops)).propagate(net, x);
    }
    let (incoming, loops) = (net.degree(Degree::In), net.degree(Degree::Loops));
    let others = net.combine(&[(1.0, incoming), (-1.0, loops)]);
    let degree = net.map(Unary::Shift(1.0), others);
    let scale = net.map(Unary::Rsqrt, degree);

    let x = net.multiply(x, scale);
    let x = net.aggregate(x, Edges { loops: Loops::One, ..Edges::default() });
    net.multiply(x, scale)
}

/// PyG's `gcn_norm` with `edge_weight`, as two columns. A vertex's own loop keeps its weight, and one without
/// gets a loop of weight 1. Of repeated loops PyG keeps the last, which is their mean if they are equal.
pub(super) struct WeightedNorm {
    /// `D^-1/2`. It is zero where the degree is, and NaN where that is negative.
    scale: Value,
    loop_weight: Value,
}

impl WeightedNorm {
    const OTHERS: Edges =
        Edges { reversed: false, loops: Loops::Drop, weighted: true, edge_type: None, column_scales: false };

    fn new(net: &mut Builder, has_unequal_loops: bool) -> Self {
        let one = net.push(Op::Constant(1.0), &[], 1);
        let kept = if has_unequal_loops { Loops::Last } else { Loops::Only };
        let own = net.aggregate(one, Edges { loops: kept, ..Self::OTHERS });
        let others = net.aggregate(one, Self::OTHERS);
        let loops = net.degree(Degree::Loops);
        let at_least_one = net.map(Unary::AtLeast(1.0), loops);
        let added = net.combine(&[(1.0, at_least_one), (-1.0, loops)]);
        let total = net.combine(&[(1.0, own), (1.0, added)]);
        let share = (kept == Loops::Only).then(|| net.map(Unary::Reciprocal, at_least_one));
        let loop_weight = share.map_or(total, |share| net.multiply(total, share));

        let degree = net.combine(&[(1.0, others), (1.0, loop_weight)]);
        let nonzero = net.map(Unary::Shift(f32::MIN_POSITIVE), degree);
        let root = net.map(Unary::Rsqrt, nonzero);
        let positive = net.push(Op::Positive, &[degree], 1);
        Self { scale: net.apply(Op::Gate(0.0), &[root, positive]), loop_weight }
    }

    fn propagate(&self, net: &mut Builder, x: Value) -> Value {
        let x = net.multiply(x, self.scale);
        let others = net.aggregate(x, Self::OTHERS);
        let own = net.multiply(x, self.loop_weight);
        let sum = net.combine(&[(1.0, others), (1.0, own)]);
        net.multiply(sum, self.scale)
    }
}
