//! PyG's `SAGEConv`, from Hamilton et al., "Inductive Representation Learning on Large Graphs" (2017):
//!
//! ```text
//! x'ᵥ = W_l mean(xᵤ : u → v) + b + W_r xᵥ
//! ```
//!
//! The mean of no neighbours is zero. Rows have `hidden` columns, and both matrices are square.

use super::Inputs;
use crate::builder::Builder;
use crate::graph::Init;
use crate::ops::{Degree, Edges, Unary, Value};

pub(super) fn layer(net: &mut Builder, &Inputs { x, .. }: &Inputs) -> Value {
    let width = net.width(x);
    let degree = net.degree(Degree::In);
    let degree = net.map(Unary::AtLeast(1.0), degree);
    let share = net.map(Unary::Reciprocal, degree);

    let sum = net.aggregate(x, Edges::default());
    let mean = net.multiply(sum, share);
    let neighbours = net.linear(mean, "lin_l.", width);
    let root = net.project(x, "lin_r.weight", width, Init::fan_in(width));
    net.combine(&[(1.0, neighbours), (1.0, root)])
}
