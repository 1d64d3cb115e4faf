//! Random custom models: every operation on every kind of edges, with values that skip layers or go unused.

use stratum_graph::Meta;
use stratum_job::Precision;
use stratum_model::{Attention, Builder, Edges, Init, Loops, Model, Op, Tape, Unary, Value};

use crate::Dice;

pub fn random_model(dice: &mut Dice, meta: &Meta) -> Model {
    with_head_widths(dice, meta, &[1, 5, 16, 100])
}

/// A model too wide for a full tile to be one strip, whose gradient passes through attention and a maximum.
pub fn wide_model(dice: &mut Dice, meta: &Meta) -> Model {
    loop {
        let model = with_head_widths(dice, meta, &[70, 100]);
        let nodes = Tape::new(&model, Precision::Float32).nodes;
        if nodes.iter().any(|node| matches!(node.op, Op::Route { .. }))
            && nodes.iter().any(|node| matches!(node.op, Op::Attend(Attention { derivative: true, .. })))
        {
            return model;
        }
    }
}

fn with_head_widths(dice: &mut Dice, meta: &Meta, head_widths: &[usize]) -> Model {
    let (heads, mut net) = (dice.pick(&[1, 3]), Builder::default());
    let width = heads * dice.pick(head_widths);
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], meta.features);
    let mut values = vec![net.linear(x, "", width)];
    for layer in 0..1 + dice.below(5) {
        net.begin_layer(&format!("convs.{layer}"));
        for step in 0..1 + dice.below(4) {
            let latest = values[values.len() - 1];
            let [any, other] = [(); 2].map(|()| dice.pick(&values));
            let x = dice.pick(&[latest, latest, latest, any]);
            let y = match dice.below(2) {
                0 => follow_edges(dice, &mut net, x, heads, step),
                _ => row_wise(dice, &mut net, [x, other], &step.to_string()),
            };
            values.push(if dice.below(4) == 0 { y } else { net.map(Unary::Tanh, y) });
        }
    }
    net.begin_layer("head");
    let embedding = values[values.len() - 1];
    let x = net.combine(&[(1.0, embedding), (0.5, dice.pick(&values))]);
    net.linear(x, "", meta.labels.outputs());
    net.finish(embedding)
}

fn row_wise(dice: &mut Dice, net: &mut Builder, [x, other]: [Value; 2], name: &str) -> Value {
    let width = net.width(x);
    match dice.below(7) {
        0 => net.multiply(x, other),
        1 => net.relu(x),
        2 => net.dropout(x, 0.3),
        3 => net.apply(Op::Detach, &[x]),
        4 => {
            let constant = net.push(Op::Constant(0.5), &[], width);
            net.bias(constant, name, Init::Uniform(1.0))
        }
        _ => {
            let both = net.push(Op::Concat, &[x, other], 2 * width);
            net.linear(both, name, width)
        }
    }
}

fn follow_edges(dice: &mut Dice, net: &mut Builder, x: Value, heads: usize, step: usize) -> Value {
    let edges = Edges {
        reversed: dice.below(2) == 0,
        loops: dice.pick(&[Loops::Keep, Loops::Drop, Loops::One]),
        weighted: dice.below(2) == 0,
        edge_type: dice.pick(&[None, None, Some(1)]),
        ..Edges::default()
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
            let [source, target] = [heads, 2 * heads].map(|columns| {
                let scores = net.project(x, &format!("{step}.{columns}"), columns, Init::fan_in(width));
                net.map(Unary::Tanh, scores)
            });
            let edges = Edges { weighted: false, ..edges };
            net.apply(Op::Attend(Attention { edges, slope: 0.2, derivative: false }), &[x, source, target])
        }
    }
}
