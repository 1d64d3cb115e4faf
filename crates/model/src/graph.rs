//! A model: parameters, and a graph of operations from features to outputs.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;
use stratum_graph::{Meta, Uneven};
use stratum_job::ModelSpec;

use crate::formula::EdgeInput;
use crate::links::Decoder;
use crate::loss::{Given, Loss};
use crate::messages::Attention;
use crate::ops::{Loops, Op, OpNode, Param, Value};

/// How a parameter's first values are drawn.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Init {
    /// Uniformly between minus and plus this bound.
    Uniform(f32),
    /// All equal to this.
    Constant(f32),
}

/// How a parameter changes from step to step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The optimizer moves it against its gradient.
    #[default]
    Learned,
    /// It never changes.
    Frozen,
    /// A running statistic, such as BatchNorm's. A step scales it by `keep`, and adds each of the batch's
    /// `means` times its share. That sum stands where its gradient would.
    Running {
        /// One minus torch's `momentum`.
        keep: f32,
        /// Results of [`Op::Mean`] in the parameter's layer, with their shares.
        means: Vec<(Value, f32)>,
    },
}

/// A tensor of the model's state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameter {
    /// Its key in the PyTorch module's `state_dict`.
    pub name: String,
    /// Its shape there.
    pub shape: Vec<usize>,
    /// Set for a table of which the module has only these rows, those of one kind of vertex. The others are padding, and
    /// are neither given, exported nor hashed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<std::ops::Range<usize>>,
    /// Its first values.
    pub init: Init,
    /// The one layer that uses it, as often as it likes.
    pub layer: usize,
    /// How it changes.
    #[serde(default)]
    pub role: Role,
    /// Whether its first values make some columns of a row far larger than others, as the units of targets do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uneven: bool,
}

/// Whether `name` is `start`, or is in the module of that name.
pub(crate) fn is_within(name: &str, start: &str) -> bool {
    name.strip_prefix(start).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
}

impl Parameter {
    /// How many numbers it holds.
    pub fn entries(&self) -> usize {
        self.shape.iter().product()
    }

    /// Whether its name is `start`, or it is in the module of that name.
    pub fn is_in(&self, start: &str) -> bool {
        is_within(&self.name, start)
    }

    /// Whether it is taken from the job's `initial_weights`, and not drawn.
    pub fn is_given_by(&self, spec: &ModelSpec) -> bool {
        let is_chosen = |parts: &Vec<String>| parts.iter().any(|part| self.is_in(part));
        spec.initial_weights.is_some() && spec.initial_weights_for.as_ref().is_none_or(is_chosen)
    }

    /// Its rows and columns as a matrix, with all dimensions but the last flattened.
    pub fn as_matrix(&self) -> [usize; 2] {
        self.shape.split_last().map_or([0, 0], |(&columns, rest)| [rest.iter().product(), columns])
    }
}

/// The forward pass of a network. Its JSON form is what a `custom` model's file holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Model {
    /// Everything that is saved.
    pub parameters: Vec<Parameter>,
    /// The operations, layer by layer. The last is the output.
    pub nodes: Vec<OpNode>,
    /// The operations that evaluate, if they differ from `nodes` by more than dropout. A layer may have none.
    #[serde(default)]
    pub evaluation: Vec<OpNode>,
    /// What the head is given, among [`Model::evaluated`].
    pub embedding: Value,
    /// Each layer's name in messages.
    pub layer_names: Vec<String>,
    /// The user's loss, in place of the one that suits the labels.
    #[serde(default)]
    pub loss: Option<Loss>,
    /// What the tracer knows the module by, so that a run's weights are not put into another.
    #[serde(default)]
    pub signature: String,
    /// The module's class, which only the run's page reads. It is not kept, so a run outlasts a renaming.
    #[serde(default, skip_serializing)]
    pub name: serde::de::IgnoredAny,
    /// How a traced module's parameters are drawn if the job does not give them. Loading moves these to `init`.
    #[serde(default, skip_serializing)]
    pub draws: BTreeMap<String, Init>,
    /// Whether the module keeps something of the first graph that it meets, which the operations compute anew.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_its_graph: bool,
    /// Whether the module computes otherwise on some graphs of another size.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub asks_for_size: bool,
    /// Only a record, by which nothing computes: an int8 run whose stored model lacks it was trained before 8-bit products
    /// had second digits. Builds of that time cannot read a model that has it, so they never compute one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub two_digits: bool,
    /// As the dataset that it is trained on says.
    #[serde(default, skip_serializing_if = "Uneven::is_none")]
    pub uneven: Uneven,
    /// What scores pairs from the output, on a dataset that has them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decoder: Option<Decoder>,
    /// The operations of a decoder that the user wrote: see [`Scorer`](crate::links::Scorer).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scorer: Vec<OpNode>,
    /// What the tracer knew of the dataset's kinds of vertex, which only it reads.
    #[serde(default, skip_serializing)]
    pub kinds: serde::de::IgnoredAny,
    /// Which edition of the tracer wrote it, which only that reads too.
    #[serde(default, skip_serializing)]
    pub edition: serde::de::IgnoredAny,
    /// Which runs a traced module's weights came from, which only a new run reads.
    #[serde(default, skip_serializing)]
    pub origins: serde::de::IgnoredAny,
    /// The further keys that shared parameters have in the module's `state_dict`, each with the parameter's name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub aliases: BTreeMap<String, String>,
}

impl Model {
    /// How many layers there are, with the encoder and the head.
    pub fn layers(&self) -> usize {
        self.layer_names.len()
    }

    /// The operations that scores and predictions come from.
    pub fn evaluated(&self) -> &[OpNode] {
        if self.evaluation.is_empty() { &self.nodes } else { &self.evaluation }
    }

    /// The operation whose result a prediction holds.
    pub fn predicted(&self, embedding: bool) -> &OpNode {
        let nodes = self.evaluated();
        &nodes[if embedding { self.embedding.0 } else { nodes.len() - 1 }]
    }

    /// Whether the optimizer moves a parameter.
    pub fn learns(&self, param: Param) -> bool {
        self.parameters[param.0].role == Role::Learned
    }

    /// Whether it takes the mean of a vertex's weighted loops, which stands for the last only while they are equal.
    pub fn averages_loops(&self) -> bool {
        let mut edges = self.evaluated().iter().filter_map(|node| node.op.edges());
        edges.any(|it| it.weighted && it.loops == Loops::Only)
    }

    /// The logits, or the predicted numbers.
    pub fn output(&self) -> Value {
        Value(self.nodes.len() - 1)
    }

    /// The parameters of some layers.
    pub fn parameters_of(&self, layers: Range<usize>) -> impl Iterator<Item = (Param, &Parameter)> {
        let all = self.parameters.iter().enumerate().map(|(index, parameter)| (Param(index), parameter));
        all.filter(move |(_, parameter)| layers.contains(&parameter.layer))
    }

    /// A layer's name in messages.
    pub fn layer_name(&self, layer: usize) -> String {
        self.layer_names[layer].clone()
    }

    /// Refuses a graph that is not well formed, or does not map `features` columns to `outputs`.
    pub fn check(&self, features: usize, outputs: usize) -> Result<()> {
        for nodes in [&self.nodes, self.evaluated()] {
            self.check_nodes(nodes, features)?;
            if nodes.iter().any(|node| matches!(node.op, Op::Edge(_))) {
                bad_input!("the model reads an edge outside the formula of a message");
            }
            if nodes.last().is_none_or(|node| node.width != outputs || node.layer + 1 != self.layers()) {
                bad_input!(
                    "the model's last layer must end in {outputs} columns, as the dataset's labels do"
                );
            }
        }
        if self.nodes.chunk_by(|a, b| a.layer == b.layer).count() != self.layers() {
            bad_input!("a layer has no operations: remove its name");
        }
        if self.embedding.0 >= self.evaluated().len() {
            bad_input!("the embedding is no result of an operation");
        }
        if self.evaluated().iter().any(|node| matches!(node.op, Op::Draw(_) | Op::Uniform(_))) {
            bad_input!("the model draws random numbers while it is evaluated: give it an `evaluation`");
        }
        let mut names = HashSet::new();
        if let Some(twin) = self.parameters.iter().find(|parameter| !names.insert(&parameter.name)) {
            bad_input!("two parameters are named {}: rename one, as shards store them by name", twin.name);
        }
        self.parameters.iter().try_for_each(|parameter| self.check_parameter(parameter))
    }

    /// Refuses a model that reads kinds or labels which the dataset's vertices do not have.
    pub(crate) fn check_inputs(&self, meta: &Meta) -> Result<()> {
        for node in self.nodes.iter().chain(&self.evaluation) {
            match node.op {
                Op::Kind if !meta.has_kinds && meta.pairs.is_none() => {
                    bad_input!(
                        "the model reads the kinds of vertex: import the dataset anew, with a `node_type`"
                    )
                }
                Op::KnownLabel if meta.train > 0 && node.width != meta.labels.width() => {
                    bad_input!(
                        "the model reads other labels than the dataset's {}: import it without",
                        meta.labels
                    )
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Refuses a loss that is not well formed, or does not suit a dataset's labels.
    pub fn check_loss(&self, meta: &Meta) -> Result<()> {
        std::iter::successors(self.loss.as_ref(), |loss| loss.evaluation.as_deref())
            .try_for_each(|loss| self.check_one_loss(loss, meta))
    }

    fn check_one_loss(&self, Loss { nodes, mass, .. }: &Loss, meta: &Meta) -> Result<()> {
        let of_pairs = meta.pairs.is_some();
        let [outputs, labels] = if of_pairs { [1; 2] } else { [meta.labels.outputs(), meta.labels.width()] };
        let suits = |(at, node): (usize, &OpNode)| match node.op {
            _ if node.width == 0 || node.inputs.iter().any(|input| input.0 >= at) => false,
            Op::Given(Given::Output) => at == 0 && node.width == outputs,
            Op::Given(_) => at > 0 && node.width == labels,
            _ => at > 0 && node.op.is_arithmetic() && self.shapes_agree(node, nodes, 0),
        };
        let has_mass =
            mass.is_none_or(|mass| !of_pairs && nodes.get(mass.0).is_some_and(|node| node.width == 1));
        if nodes.is_empty() || !nodes.iter().enumerate().all(suits) || !has_mass {
            bad_input!("the model's loss is no function of an output and the dataset's {}", meta.labels);
        }
        if meta.has_missing_labels && (mass.is_some() || nodes[nodes.len() - 1].width != meta.labels.width())
        {
            bad_input!("some labels are missing, so the model's loss must have a term for each label");
        }
        Ok(())
    }

    pub(crate) fn check_nodes(&self, nodes: &[OpNode], features: usize) -> Result<()> {
        let mut layer = 0;
        for (index, node) in nodes.iter().enumerate() {
            let place = format!("operation {index} ({:?}) of layer {}", node.op, node.layer);
            if node.layer < layer {
                bad_input!("{place} is out of order: list the layers one after another, from 0");
            }
            layer = node.layer;
            if node.inputs.iter().any(|input| input.0 >= index) {
                bad_input!("{place} reads a value that comes after it");
            }
            let parameter = node.op.parameter().map(|param| self.parameters.get(param.0));
            if parameter.is_some_and(|found| found.is_none_or(|parameter| parameter.layer != layer)) {
                bad_input!("{place} uses a parameter of another layer: make one layer of all that share it");
            }
            if let Some(formula) = node.op.formula() {
                if formula.nodes.iter().any(|inner| inner.layer != layer) {
                    bad_input!("{place} has a formula with operations of another layer");
                }
                self.check_nodes(&formula.nodes, 0)?;
            }
            if node.width == 0 || !self.shapes_agree(node, nodes, features) {
                bad_input!("{place} has inputs or a parameter that do not suit its width, {}", node.width);
            }
        }
        Ok(())
    }

    fn check_parameter(&self, parameter: &Parameter) -> Result<()> {
        let Parameter { name, layer, role, .. } = parameter;
        if *layer >= self.layers() {
            bad_input!("parameter {name} belongs to a layer that does not exist");
        }
        let suits =
            |node: &OpNode| (&node.op, node.layer, node.width) == (&Op::Mean, *layer, parameter.entries());
        if let Role::Running { means, .. } = role
            && !means.iter().all(|(mean, _)| self.nodes.get(mean.0).is_some_and(suits))
        {
            bad_input!("parameter {name} must follow means of its own layer and size");
        }
        Ok(())
    }

    fn shapes_agree(&self, node: &OpNode, nodes: &[OpNode], features: usize) -> bool {
        let widths: Vec<usize> = node.inputs.iter().map(|input| nodes[input.0].width).collect();
        let width = node.width;
        if let Some(edges) = node.op.edges().filter(|edges| edges.loops.are_all()) {
            let is_plain = !edges.weighted && edges.edge_type.is_none();
            return !is_plain && matches!(node.op, Op::Aggregate(_)) && widths == [1] && width == 1;
        }
        if let Some(part) = node.part {
            let (&Op::MatMul { weight, transposed }, &[x]) = (&node.op, &widths[..]) else { return false };
            let (parameter, entries) = (&self.parameters[weight.0], part.entries());
            return parameter.as_matrix()[1] == if transposed { x } else { width }
                && entries.start.is_multiple_of(stratum_kernels::binned::BLOCK_SUMS)
                && entries.end <= parameter.entries()
                && Some(entries.len()) == x.checked_mul(width);
        }
        match (&node.op, &widths[..]) {
            (Op::Features, []) => width == features,
            (Op::Degree(_) | Op::Name | Op::Count | Op::Draw(_), []) | (Op::Peak, [_]) => width == 1,
            (Op::Edge(EdgeInput::Table(table)), []) => {
                self.parameters[table.0].entries().is_multiple_of(width)
            }
            (Op::Edge(EdgeInput::Transformed(it)), []) => {
                self.parameters[it.weight.0].entries().is_multiple_of(it.entries())
            }
            (Op::Constant(_) | Op::Random | Op::TypeCounts | Op::Edge(_), []) => true,
            (Op::Kind | Op::InSplit(_), []) => width == 1,
            (Op::Uniform(_) | Op::KnownLabel, []) => true,
            (Op::Messages(formula), _) => formula.suits(&widths, width),
            (&Op::Fold(run), &[x]) => x.is_multiple_of(width) && width.is_multiple_of(run),
            (&Op::Unfold(run), &[x]) => width.is_multiple_of(x) && x.is_multiple_of(run),
            (Op::Embedding(table), []) => self.parameters[table.0].as_matrix()[1] == width,
            (Op::Constants(row), []) => row.len() == width,
            (&Op::MatMul { weight, transposed }, &[x]) => {
                self.parameters[weight.0].as_matrix() == if transposed { [width, x] } else { [x, width] }
            }
            (Op::Bias(row) | Op::Gain(row), &[x]) => x == width && self.parameters[row.0].entries() == x,
            (Op::Combine(factors), [_, ..]) => {
                factors.len() == widths.len() && widths.iter().all(|&x| x == width)
            }
            (Op::Multiply, &[a, b]) => a == width && a.is_multiple_of(b),
            (Op::Power | Op::Less | Op::Equal | Op::Quotient, &[a, b]) => a == width && b == width,
            (Op::Mask { chance }, &[1, 1]) => (0.0..1.0).contains(chance),
            (Op::Select, &[a, b, bits]) => a == width && b == width && bits == width.div_ceil(32),
            (Op::Dropout { chance, .. }, &[x]) => x == width && (0.0..1.0).contains(chance),
            (Op::Map(_) | Op::Detach | Op::Mean | Op::Aggregate(_), &[x]) => x == width,
            (Op::Concat, [_, ..]) => widths.iter().sum::<usize>() == width,
            (Op::Maximum(_), &[x, _]) => width == 2 * x && nodes[node.inputs[1].0].op == Op::Name,
            (Op::Attend(attention), &[x, source, target]) => {
                let plain = !attention.derivative && !attention.edges.weighted;
                let heads = source - usize::from(attention.dropout > 0.0);
                plain
                    && (0.0..1.0).contains(&attention.dropout)
                    && (1..=Attention::MOST_HEADS).contains(&heads)
                    && x == width
                    && x.is_multiple_of(heads)
                    && target == source + heads
            }
            (Op::GroupSum | Op::GroupMax, &[x]) => x.is_multiple_of(width),
            (Op::Spread, &[x]) => width.is_multiple_of(x),
            (Op::Slice(start), &[x]) => start.saturating_add(width) <= x,
            (Op::Pad(start), &[x]) => start.saturating_add(x) <= width,
            (Op::Positive, &[x]) => width == x.div_ceil(32),
            (Op::Gate(_), &[x, bits]) => x == width && bits == x.div_ceil(32),
            _ => false,
        }
    }
}
