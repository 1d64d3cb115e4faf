//! A small model with all the operators of a large one, for the [trial of arithmetic](super).
//!
//! Layers that bring no new operator are left out, large products go through a few columns, and tables lose rows.
//! Runs record what this model computes, so a change here needs a new field in [`Arithmetic`](super::Arithmetic).

use std::collections::BTreeSet;

use serde_json::{Value as Json, json};
use stratum_graph::{Meta, Pairs, Vertex};
use stratum_model::formula::EdgeInput;
use stratum_model::links::Decoder;
use stratum_model::{Init, Model, Op, OpNode, Param, Parameter, Role, Unary, Value};

use super::VERTICES;

/// The most types of edge, and of pair, that it is fit for.
const TYPES: u32 = 8;

/// A product by a matrix with more entries becomes two products, with so many columns between them. Fewer would not be rounded.
const MOST_MATRIX_ENTRIES: usize = 1 << 12;
const NARROW: usize = 16;

/// What an operation does, without its numbers. The words are those of the model's file, which later builds keep.
fn operator(node: &OpNode) -> Vec<String> {
    fn words(json: &Json) -> Vec<String> {
        match json {
            Json::String(word) => vec![word.clone()],
            Json::Array(items) => items.iter().flat_map(words).collect(),
            Json::Object(fields) => {
                let named = fields.iter().filter(|&(_, value)| fields.len() == 1 || value == true);
                named.map(|it| it.0.clone()).chain(fields.values().flat_map(words)).collect()
            }
            _ => Vec::new(),
        }
    }
    words(&json!([node.op, node.op.edges().and_then(|it| it.edge_type).map(|_| "typed")]))
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Dropped,
    Kept,
    /// Its result is needed, and any numbers will do.
    Drawn,
}

fn gives_numbers(op: &Op) -> bool {
    !matches!(op, Op::Positive | Op::Name) && !op.is_maximum()
}

fn fates(model: &Model) -> Vec<Fate> {
    let (mut seen, mut layers) = (BTreeSet::new(), BTreeSet::from([model.layers() - 1]));
    layers.extend(model.nodes.iter().filter(|node| seen.insert(operator(node))).map(|node| node.layer));
    let mut has_weights = Vec::<bool>::new();
    for node in &model.nodes {
        has_weights.push(node.parameters().count() > 0 || node.inputs.iter().any(|it| has_weights[it.0]));
    }
    let mut fates = vec![Fate::Dropped; model.nodes.len()];
    for (at, node) in model.nodes.iter().enumerate().rev() {
        if layers.contains(&node.layer) || fates[at] == Fate::Kept {
            fates[at] = Fate::Kept;
            for &Value(input) in &node.inputs {
                let may_be_drawn = has_weights[input] && gives_numbers(&model.nodes[input].op);
                fates[input] = if may_be_drawn { Fate::Drawn } else { Fate::Kept };
            }
        }
    }
    fates
}

/// Appends to one layer of a model.
struct Layer<'a>(&'a mut Model, usize);

impl Layer<'_> {
    fn push(&mut self, op: Op, inputs: &[Value], width: usize) -> Value {
        let (inputs, types) = (inputs.to_vec(), Default::default());
        self.0.nodes.push(OpNode { op, inputs, width, layer: self.1, part: None, types, uneven: false });
        self.0.output()
    }

    fn parameter(&mut self, shape: &[usize], init: Init, role: Role) -> Param {
        let (at, shape) = (self.0.parameters.len(), shape.to_vec());
        let name = format!("abridged.{at}");
        self.0.parameters.push(Parameter {
            name,
            shape,
            rows: None,
            init,
            layer: self.1,
            role,
            uneven: false,
        });
        Param(at)
    }

    /// Numbers between 0 and 1 that depend on all of `earlier`, and that a gradient flows back through.
    fn drawn(&mut self, earlier: impl Iterator<Item = Value>, width: usize) -> Value {
        let (x, bias) =
            (self.push(Op::Random, &[], width), self.parameter(&[width], Init::Uniform(0.3), Role::Learned));
        let mut terms = vec![self.push(Op::Bias(bias), &[x], width)];
        terms.extend(earlier.map(|x| self.through_few_columns(x, width, false, &Role::Learned)));
        let x = self.push(Op::Combine(vec![1.0; terms.len()]), &terms, width);
        self.push(Op::Map(Unary::Sigmoid), &[x], width)
    }

    fn through_few_columns(&mut self, x: Value, width: usize, transposed: bool, role: &Role) -> Value {
        [NARROW, width].into_iter().fold(x, |x, width| {
            let inputs = self.0.nodes[x.0].width;
            let shape = if transposed { [width, inputs] } else { [inputs, width] };
            let weight = self.parameter(&shape, Init::fan_in(inputs), role.clone());
            self.push(Op::MatMul { weight, transposed }, &[x], width)
        })
    }
}

/// `model` made small, and its `real` graph with as few types as it then has.
pub(super) fn abridged(model: &Model, real: &Meta) -> (Model, Meta) {
    let mut small = Model { nodes: Vec::new(), evaluation: Vec::new(), ..model.clone() };
    let (fates, mut values) = (fates(model), Vec::<Option<Value>>::new());
    let is_large = |weight: Param| model.parameters[weight.0].entries() > MOST_MATRIX_ENTRIES;
    // What goes into a part that is left out must still reach the output, and does so by the next numbers that are drawn.
    let left_out = model.nodes.iter().zip(&fates).filter(|(_, fate)| **fate != Fate::Kept);
    let (cut_off, mut loose) =
        (BTreeSet::from_iter(left_out.flat_map(|(node, _)| &node.inputs).map(|it| it.0)), Vec::new());
    for (at, (node, fate)) in model.nodes.iter().zip(&fates).enumerate() {
        let inputs = Vec::from_iter(node.inputs.iter().filter_map(|it| values[it.0]));
        let mut layer = Layer(&mut small, node.layer);
        values.push(match (fate, &node.op) {
            (Fate::Dropped, _) => None,
            (Fate::Drawn, _) => Some(layer.drawn(loose.drain(..), node.width)),
            (Fate::Kept, &Op::MatMul { weight, transposed }) if is_large(weight) => {
                let role = &model.parameters[weight.0].role;
                Some(layer.through_few_columns(inputs[0], node.width, transposed, role))
            }
            // The trial's graph has kinds only with pairs.
            (Fate::Kept, Op::Kind) => Some(layer.push(Op::InSplit(Vertex::TRAIN), &[], 1)),
            (Fate::Kept, _) => {
                small.nodes.push(OpNode { inputs, ..node.clone() });
                Some(small.output())
            }
        });
        loose.extend(
            values[at].filter(|_| *fate == Fate::Kept && cut_off.contains(&at) && gives_numbers(&node.op)),
        );
    }
    for parameter in &mut small.parameters {
        if let Role::Running { means, .. } = &mut parameter.role {
            let kept = means.iter().filter(|(mean, _)| fates[mean.0] == Fate::Kept);
            *means = kept.filter_map(|&(mean, share)| Some((values[mean.0]?, share))).collect();
        }
    }
    small.embedding = small.output();
    shrink_parameters(&mut small, real);
    let pairs = real.pairs.clone().map(|it| Pairs { types: it.types.min(TYPES), ..it });
    // The trial's graph cannot be imported without features.
    (
        small,
        Meta {
            features: real.features.max(1),
            edge_types: real.edge_types.min(TYPES),
            pairs,
            ..real.clone()
        },
    )
}

fn shrink_parameters(Model { parameters, nodes, scorer, decoder, .. }: &mut Model, real: &Meta) {
    let few_types = |parameter: &mut Parameter, entries_a_type: usize| {
        let entries = parameter.entries().min(TYPES as usize * entries_a_type);
        let columns = parameter.as_matrix()[1];
        parameter.shape = vec![entries.div_ceil(columns), columns];
    };
    let mut used = BTreeSet::new();
    let formulas = nodes.iter().filter_map(|node| node.op.formula()).flat_map(|it| &it.nodes);
    for node in nodes.iter().chain(formulas).chain(&*scorer) {
        let Some(param) = node.op.parameter() else { continue };
        let parameter = &mut parameters[param.0];
        match node.op {
            Op::Embedding(_) => (parameter.shape[0], parameter.rows) = (VERTICES as usize, None),
            Op::Edge(EdgeInput::Table(_)) => few_types(parameter, node.width),
            Op::Edge(EdgeInput::Transformed(it)) => few_types(parameter, it.entries()),
            _ => {}
        }
        used.insert(param);
    }
    if let (Some(Decoder::DistMult(param)), Some(pairs)) = (*decoder, &real.pairs) {
        let (rows, types) = (&mut parameters[param.0].shape[0], pairs.types.max(1));
        *rows = *rows / types as usize * types.min(TYPES) as usize;
        used.insert(param);
    }
    for (at, parameter) in parameters.iter_mut().enumerate() {
        let follows_means = matches!(&parameter.role, Role::Running { means, .. } if !means.is_empty());
        if !used.contains(&Param(at)) && !follows_means {
            (parameter.shape, parameter.rows, parameter.role) = (vec![1], None, Role::Frozen);
        }
    }
}
