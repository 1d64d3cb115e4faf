//! Random models whose messages are formulas, on a graph whose edges have weights, types and features.

use stratum_graph::Meta;
use stratum_model::formula::{EdgeInput, Formula, Transform};
use stratum_model::{Builder, Edges, Init, Loops, Model, Op, OpNode, Submatrix, Unary, Value};

use crate::Dice;

pub fn random_model(dice: &mut Dice, meta: &Meta) -> Model {
    let (width, types, mut net) = (dice.pick(&[2, 18, 40]), meta.edge_types as usize, Builder::default());
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], meta.features);
    let mut x = net.linear(x, "", width);
    for layer in 1..2 + dice.below(3) {
        net.begin_layer(&format!("convs.{layer}"));
        let edges = Edges {
            loops: dice.pick(&[Loops::Keep, Loops::Drop]),
            edge_type: dice.pick(&[None, None, Some(1)]),
            reversed: layer % 2 == 0,
            ..Edges::default()
        };
        let weight = net.parameter("weight", &[width, meta.edge_features], Init::Uniform(1.0));
        let table = net.parameter("blocks", &[types, 2 * width], Init::Uniform(1.0));
        let mut nodes = Vec::new();
        let mut push = |op, inputs: &[usize], width| {
            nodes.push(OpNode::new(op, &Vec::from_iter(inputs.iter().copied().map(Value)), width, layer))
        };
        push(Op::Edge(EdgeInput::Source(0)), &[], width);
        push(Op::Edge(EdgeInput::Attr), &[], meta.edge_features);
        push(Op::MatMul { weight, transposed: true }, &[1], width);
        push(Op::Combine(vec![1.0, 1.0]), &[0, 2], width);
        push(Op::Map(Unary::Tanh), &[3], width);
        push(Op::Edge(EdgeInput::Table(table)), &[], 2 * width);
        push(Op::Multiply, &[5, 4], 2 * width);
        push(Op::Fold(2), &[6], width);
        let message = nodes.clone();
        let mut push = |op, inputs: &[usize], width| {
            nodes.push(OpNode::new(op, &Vec::from_iter(inputs.iter().copied().map(Value)), width, layer))
        };
        let target = match dice.below(3) {
            0 => {
                push(Op::Edge(EdgeInput::Weight), &[], 1);
                push(Op::Multiply, &[7, 8], width);
                None
            }
            1 => {
                push(Op::Edge(EdgeInput::TargetByType(0)), &[], 1);
                // A vertex may have no edge of a type coming in, and one going out.
                push(Op::Map(if edges.reversed { Unary::Sigmoid } else { Unary::Reciprocal }), &[8], 1);
                push(Op::Multiply, &[7, 9], width);
                Some(net.push(Op::TypeCounts, &[], types))
            }
            _ => {
                push(Op::Edge(EdgeInput::Target(0)), &[], width);
                push(Op::Combine(vec![1.0, -1.0]), &[7, 8], width);
                push(Op::Map(Unary::Exp), &[9], width);
                let greatest = Formula { edges, greatest: true, nodes: message };
                let maxima = net.push(Op::Messages(greatest.into()), &[x], 2 * width);
                Some(net.push(Op::Slice(0), &[maxima], width))
            }
        };
        let inputs = Vec::from_iter([x].into_iter().chain(target));
        let sum = net.push(Op::Messages(Formula { edges, greatest: false, nodes }.into()), &inputs, width);
        let y = net.linear(sum, "lin.", width);
        let y = net.map(Unary::Tanh, y);
        x = net.combine(&[(1.0, x), (1.0, y)]);
    }
    net.begin_layer("head");
    net.linear(x, "", meta.labels.outputs());
    let model = net.finish(x);
    model.check(meta.features, meta.labels.outputs()).expect("it is well formed");
    model
}

/// A layer like GATv2's, and one like R-GCN's. Nodes take most of these formulas' operations together, and the reference does not.
pub fn relational_model(dice: &mut Dice, meta: &Meta) -> Model {
    let ([heads, channels], mut net) = (dice.pick(&[[1, 5], [3, 7], [4, 32], [2, 20]]), Builder::default());
    let (width, types, blocks) = (heads * channels, meta.edge_types as usize, dice.pick(&[1, heads]));
    let edges = Edges { loops: dice.pick(&[Loops::Keep, Loops::Drop]), ..Edges::default() };
    let messages = |layer, nodes: &[(Op, &[usize], usize)]| {
        let node = |(op, inputs, width): &(Op, &[usize], usize)| {
            OpNode::new(op.clone(), &Vec::from_iter(inputs.iter().copied().map(Value)), *width, layer)
        };
        Op::Messages(Formula { edges, greatest: false, nodes: nodes.iter().map(node).collect() }.into())
    };
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], meta.features);
    let [x, query] = ["", "query."].map(|name| net.linear(x, name, width));

    net.begin_layer("attention");
    let gain = net.parameter("att", &[width], Init::Uniform(1.0));
    let attention = messages(
        1,
        &[
            (Op::Edge(EdgeInput::Source(0)), &[], width),
            (Op::Edge(EdgeInput::Target(0)), &[], width),
            (Op::Combine(vec![1.0, -0.5, 0.3]), &[0, 1, 0], width),
            (Op::Positive, &[2], width.div_ceil(32)),
            (Op::Gate(0.2), &[2, 3], width),
            (Op::Gain(gain), &[4], width),
            (Op::GroupSum, &[5], heads),
            (Op::Map(Unary::Sigmoid), &[6], heads),
            (Op::Slice(width - channels), &[0], channels),
            (Op::Unfold(channels), &[8], width),
            (Op::Multiply, &[9, 7], width),
            (Op::Concat, &[7, 10], heads + width),
        ],
    );
    let sums = net.push(attention, &[x, query], heads + width);
    let x = net.linear(sums, "lin.", width);
    let x = net.map(Unary::Tanh, x);

    net.begin_layer("relations");
    let shape = [blocks, width / blocks, 9];
    let weight = net.parameter("weight", &[types, shape[0], shape[1], shape[2]], Init::Uniform(0.3));
    let relations = messages(
        2,
        &[
            (
                Op::Edge(EdgeInput::Transformed(Transform { weight, shape: shape.map(|it| it as u32) })),
                &[],
                9 * blocks,
            ),
            (Op::Edge(EdgeInput::TargetByType(0)), &[], 1),
            (Op::Map(Unary::Reciprocal), &[1], 1),
            (Op::Multiply, &[0, 2], 9 * blocks),
        ],
    );
    let counts = net.push(Op::TypeCounts, &[], types);
    let sums = net.push(relations, &[x, counts], 9 * blocks);
    let stack = net.parameter("stack", &[4 + 9 * blocks + 1, 16], Init::Uniform(0.3));
    let x = net.push(Op::MatMul { weight: stack, transposed: false }, &[sums], 16);

    net.begin_layer("head");
    net.linear(x, "", meta.labels.outputs());
    let mut model = net.finish(x);
    let end = (16 * (4 + 9 * blocks as u32)).try_into().expect("it is not zero");
    model.nodes[x.0].part = Some(Submatrix { start: 64, end });
    model.check(meta.features, meta.labels.outputs()).expect("it is well formed");
    model
}
