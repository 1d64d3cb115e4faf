//! PyG's `GCN2Conv`, from Chen et al., "Simple and Deep Graph Convolutional Networks" (2020):
//!
//! ```text
//! Z  = (1 - α) P X + α X₀
//! X' = (1 - β) Z + β Z W,    β = ln(θ / depth + 1)
//! ```
//!
//! `P` is GCN's propagation. `X`, `X₀` and `X'` are `[vertices, hidden]`, `W` is `[hidden, hidden]`.

use super::Inputs;
use super::gcn::propagate;
use crate::builder::Builder;
use crate::graph::Init;
use crate::ops::{Op, Value};

pub(super) fn layer(net: &mut Builder, inputs @ &Inputs { spec, depth, x, x0, .. }: &Inputs) -> Value {
    let (alpha, beta) = (spec.alpha, libm::log(spec.theta / depth as f64 + 1.0));
    let width = net.width(x);
    // The paper's initialisation, which its published scores rest on. PyG's is wider.
    let weight = net.parameter("weight1", &[width, width], Init::fan_in(width));

    let x = propagate(net, inputs);
    let z = net.combine(&[((1.0 - alpha) as f32, x), (alpha as f32, x0)]);
    let zw = net.apply(Op::MatMul { weight, transposed: false }, &[z]);
    net.combine(&[((1.0 - beta) as f32, z), (beta as f32, zw)])
}
