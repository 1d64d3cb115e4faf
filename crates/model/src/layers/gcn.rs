//! PyG's `GCNConv`, from Kipf and Welling, "Semi-Supervised Classification with Graph Convolutional
//! Networks" (2017):
//!
//! ```text
//! X' = P X Wᵀ + b,    P = D^-1/2 (A + I) D^-1/2
//! ```
//!
//! `X` and `X'` are `[vertices, hidden]`, `W` is `[hidden, hidden]`.

use super::Inputs;
use crate::builder::Builder;
use crate::graph::Init;
use crate::ops::{Degree, Edges, Loops, Unary, Value};

pub(super) fn layer(net: &mut Builder, &Inputs { x, .. }: &Inputs) -> Value {
    let width = net.width(x);
    let x = propagate(net, x);
    let x = net.project(x, "lin.weight", width, Init::glorot(width));
    net.bias(x, "bias", Init::Constant(0.0))
}

/// `P X`. Scaling rows before and after the sum needs no weight on any edge.
pub(super) fn propagate(net: &mut Builder, x: Value) -> Value {
    let (incoming, loops) = (net.degree(Degree::In), net.degree(Degree::Loops));
    let others = net.combine(&[(1.0, incoming), (-1.0, loops)]);
    let degree = net.map(Unary::Shift(1.0), others);
    let scale = net.map(Unary::Rsqrt, degree);

    let x = net.multiply(x, scale);
    let x = net.aggregate(x, Edges { loops: Loops::One, ..Edges::default() });
    net.multiply(x, scale)
}
