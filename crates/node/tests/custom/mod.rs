//! Random custom models: every operation that follows edges, on every kind of edges.

use stratum_graph::Meta;
use stratum_model::{Attention, Builder, Edges, Init, Loops, Model, Op, Unary, Value};

use crate::Dice;

pub fn random_model(dice: &mut Dice, meta: &Meta) -> Model {
    let (heads, mut net) = (dice.pick(&[1, 3]), Builder::default());
    let width = heads * dice.pick(&[1, 5, 16, 100]);
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], meta.features);
    let mut x = net.linear(x, "", width);
    for layer in 0..1 + dice.below(4) {
        net.begin_layer(&format!("convs.{layer}"));
        let gathered = follow_edges(dice, &mut net, x, heads);
        let both = net.push(Op::Concat, &[x, gathered], 2 * width);
        let mixed = net.linear(both, "", width);
        x = net.map(Unary::Tanh, mixed);
    }
    net.begin_layer("head");
    net.linear(x, "", meta.labels.outputs());
    net.finish(x)
}

fn follow_edges(dice: &mut Dice, net: &mut Builder, x: Value, heads: usize) -> Value {
    let edges = Edges {
        reversed: dice.below(2) == 0,
        loops: dice.pick(&[Loops::Keep, Loops::Drop, Loops::One]),
        weighted: dice.below(2) == 0,
        edge_type: dice.pick(&[None, None, Some(1)]),
    };
    let width = net.width(x);
    match dice.below(3) {
        0 => net.aggregate(x, edges),
        1 => {
            let names = net.push(Op::Name, &[], 1);
            let and_winners = net.push(Op::Maximum(edges), &[x, names], 2 * width);
            net.push(Op::Slice(0), &[and_winners], width)
        }
        _ => {
            let source = net.project(x, "source", heads, Init::fan_in(width));
            let target = net.project(x, "target", 2 * heads, Init::fan_in(width));
            let edges = Edges { weighted: false, ..edges };
            net.apply(Op::Attend(Attention { edges, slope: 0.2, derivative: false }), &[x, source, target])
        }
    }
}
