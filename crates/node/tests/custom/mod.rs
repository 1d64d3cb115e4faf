//! Random custom models: every operation on every kind of edges, with values that skip layers or go unused.

pub mod formulas;

use stratum_graph::Meta;
use stratum_job::Precision;
use stratum_model::{
    Attention, Builder, Edges, Init, Loops, Model, Op, OpNode, Param, Parameter, Role, Tape, Unary, Value,
};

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

/// Each layer sums rows of which a few are not finite, whole or in part, and puts zeros in the place of the NaNs.
/// A sum of trained values lies between any two, which delta coding would code against them.
pub fn cleaning_model(dice: &mut Dice, meta: &Meta) -> Model {
    let (width, mut net) = (dice.pick(&[5, 16, 70]), Builder::default());
    let edges =
        Edges { reversed: false, loops: Loops::Keep, weighted: false, edge_type: None, column_scales: false };
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], meta.features);
    let mut hidden = net.linear(x, "", width);
    for layer in 0..2 + dice.below(3) {
        net.begin_layer(&format!("convs.{layer}"));
        let columns = dice.pick(&[1, width]);
        let [noise, rows] = [columns, width].map(|width| net.push(Op::Random, &[], width));
        let mut noise = net.map(Unary::Sin, noise);
        noise = net.map(Unary::Shift(dice.pick(&[0.0, 0.9])), noise);
        if dice.below(2) == 0 {
            noise = net.map(Unary::AtLeast(0.0), noise);
        }
        let factors = net.map(Unary::Log, noise);
        let terms = net.multiply(rows, factors);
        let sums = net.aggregate(terms, edges);
        let is_number = net.apply(Op::Equal, &[sums, sums]);
        let bits = net.push(Op::Positive, &[is_number], width.div_ceil(32));
        let zeros = net.push(Op::Constant(0.0), &[], width);
        let cleaned = net.apply(Op::Select, &[sums, zeros, bits]);
        let cleaned = net.linear(cleaned, "cleaned.", width);
        let sums = net.aggregate(hidden, edges);
        let both = net.combine(&[(0.1, sums), (1.0, cleaned)]);
        hidden = net.map(Unary::Tanh, both);
    }
    net.begin_layer("head");
    net.linear(hidden, "", meta.labels.outputs());
    net.finish(hidden)
}

/// Has a model read a table in the place of the features.
pub fn learn_features(model: &mut Model, meta: &Meta) {
    let table = Op::Embedding(Param(model.parameters.len()));
    let nodes = model.nodes.iter_mut().chain(&mut model.evaluation);
    nodes.filter(|node| node.op == Op::Features).for_each(|node| node.op = table.clone());
    model.parameters.push(Parameter {
        rows: None,
        uneven: false,
        name: "table".into(),
        shape: vec![meta.vertices as usize, meta.features],
        init: Init::Uniform(1.0),
        layer: 0,
        role: Role::Learned,
    });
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
    let mut model = net.finish(embedding);
    vary_roles(dice, &mut model);
    // Evaluation weighs every edge, where training drops some.
    if model.nodes.iter().any(|node| matches!(node.op, Op::Draw(_))) {
        let undrawn = |node: &OpNode| match node.op {
            Op::Draw(_) => OpNode { op: Op::Constant(0.5), ..node.clone() },
            _ => node.clone(),
        };
        model.evaluation = model.nodes.iter().map(undrawn).collect();
    }
    model
}

/// Freezes some parameters, and has a running statistic follow each mean.
fn vary_roles(dice: &mut Dice, model: &mut Model) {
    for parameter in &mut model.parameters {
        parameter.role = if dice.below(8) == 0 { Role::Frozen } else { Role::Learned };
    }
    for (at, node) in model.nodes.iter().enumerate().filter(|(_, node)| node.op == Op::Mean) {
        model.parameters.push(Parameter {
            rows: None,
            uneven: false,
            name: format!("running.{at}"),
            shape: vec![node.width],
            init: Init::Constant(1.0),
            layer: node.layer,
            role: Role::Running { keep: 0.9, means: vec![(Value(at), 0.1)] },
        });
    }
}

fn row_wise(dice: &mut Dice, net: &mut Builder, [x, other]: [Value; 2], name: &str) -> Value {
    let width = net.width(x);
    match dice.below(12) {
        0 => net.multiply(x, other),
        1 => net.relu(x),
        2 => net.dropout(x, 0.3),
        3 => net.apply(Op::Detach, &[x]),
        4 => {
            let constant = net.push(Op::Constant(0.5), &[], width);
            net.bias(constant, name, Init::Uniform(1.0))
        }
        5 => net.apply(Op::Mean, &[x]),
        6 | 7 => {
            let mean = net.apply(Op::Mean, &[x]);
            let centred = net.combine(&[(1.0, x), (-1.0, mean)]);
            let square = net.multiply(centred, centred);
            let variance = net.apply(Op::Mean, &[square]);
            let floored = net.map(Unary::Shift(0.1), variance);
            let scale = net.map(Unary::Rsqrt, floored);
            net.multiply(centred, scale)
        }
        8 => {
            let less = net.apply(Op::Less, &[x, other]);
            let bits = net.push(Op::Positive, &[less], width.div_ceil(32));
            net.apply(Op::Select, &[other, x, bits])
        }
        9 => net.map(Unary::Gelu, x),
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
            let dropout = dice.pick(&[0.0, 0.4]);
            let [source, target] = [heads, 2 * heads].map(|columns| {
                let scores = net.project(x, &format!("{step}.{columns}"), columns, Init::fan_in(width));
                let scores = net.map(Unary::Tanh, scores);
                if dropout == 0.0 {
                    return scores;
                }
                let draws = net.push(Op::Draw(step as u64), &[], 1);
                net.push(Op::Concat, &[scores, draws], columns + 1)
            });
            let edges = Edges { weighted: false, ..edges };
            net.apply(
                Op::Attend(Attention { edges, slope: 0.2, dropout, derivative: false, only: None }),
                &[x, source, target],
            )
        }
    }
}
