//! Random models whose messages are formulas, on a graph whose edges have weights, types and features.

use stratum_graph::Meta;
use stratum_model::formula::{EdgeInput, Formula};
use stratum_model::{Builder, Edges, Init, Loops, Model, Op, OpNode, Unary, Value};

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
