//! The built-in models: an encoder, a stack of one kind of graph layer, and a head.

mod ends;
mod gcn;
mod gcnii;
mod sage;
mod unused;

use std::cell::OnceCell;

use anyhow::Result;
use stratum_base::{BadInput, Refused, bad_input, warn};
use stratum_graph::Meta;
use stratum_job::{Job, ModelSpec, Precision};
use stratum_kernels::binned::MOST_TERMS;

use crate::builder::Builder;
use crate::graph::Model;
use crate::links::{Decoder, Links};
use crate::ops::Value;
use crate::{Objective, Optimizer};
pub use ends::RELATIONS;

/// In all versions of the weights. Their bytes, with moments and gradients, can then be counted without overflow.
const MOST_ENTRIES: f64 = (1u64 << 52) as f64;

/// What a model needs to know of a dataset.
#[derive(Clone, Copy)]
struct Shape {
    vertices: usize,
    features: usize,
    /// The width of the labels, unless pairs are predicted.
    outputs: Option<usize>,
    weighted: bool,
    has_unequal_loops: bool,
}

/// What a graph layer is given.
struct Inputs<'a> {
    spec: &'a ModelSpec,
    /// The layer's number, from 1.
    depth: usize,
    /// The previous layer's result.
    x: Value,
    /// The encoder's result.
    x0: Value,
    /// GCN's normalisation on a graph with edge weights, which the first layer to need it makes for all.
    weighted: Option<&'a OnceCell<gcn::WeightedNorm>>,
    has_unequal_loops: bool,
}

type Layer = fn(&mut Builder, &Inputs) -> Value;

const LAYERS: [(&str, Layer); 3] = [("gcn", gcn::layer), ("sage", sage::layer), ("gcnii", gcnii::layer)];

impl Model {
    /// The model that a job asks for, once everything that it asks of the dataset has been checked.
    /// The user is warned of what it leaves unused.
    pub fn for_job(job: &Job, meta: &Meta) -> Result<Self> {
        let mut model = match job.training.epochs {
            // Such a job can only predict, which needs no labels.
            0 if job.model.graph.is_some() => {
                let mut model = custom(&job.model)?;
                model.check(meta.features, model.nodes.last().map_or(0, |node| node.width))?;
                model.check_tables(meta)?;
                // A trained model gives only embeddings on a new graph.
                if model.decoder.take().is_none() && meta.pairs.is_some() {
                    ends::add_decoder(&mut model, &job.model, meta)?;
                }
                model
            }
            _ if meta.train == 0 => bad_input!(
                "the dataset has no labels: import it with `y` and `train_mask`, or only predict on it with --new-graph"
            ),
            _ => Self::for_graph(&job.model, meta)?,
        };
        crate::precision::check_layers(&model, &job.training)?;
        model.two_digits = job.training.precision == Precision::Int8;
        let entries: f64 =
            model.parameters.iter().map(|it| it.shape.iter().map(|&axis| axis as f64).product::<f64>()).sum();
        if entries * (job.training.staleness + 1) as f64 > MOST_ENTRIES {
            anyhow::bail!(Refused(format!(
                "the model has {entries:.1e} weights, which no cluster holds: make it smaller"
            )));
        }
        model.check_loss(meta)?;
        model.check_inputs(meta)?;
        model.check_formulas(meta)?;
        if model.loss.is_some() && job.training.class_weights.is_some() {
            bad_input!("[training] class_weights are for the usual loss: weigh the classes in your own");
        }
        for node in &model.nodes {
            let (Some(edges), layer) = (node.op.edges(), model.layer_name(node.layer)) else { continue };
            if edges.weighted && !meta.weighted {
                bad_input!("layer {layer} weighs its edges: import the dataset with an `edge_weight`");
            }
            if edges.edge_type.is_some() && meta.edge_types == 0 {
                bad_input!("layer {layer} follows one type of edge: import the dataset with an `edge_type`");
            }
            // Nodes give the last type to the self loops that they add, which pass every filter.
            if edges.edge_type.is_some() && meta.edge_types > u16::MAX.into() {
                bad_input!("layer {layer} follows one type of edge: number the types below {}", u16::MAX);
            }
        }
        if u64::from(meta.tiles()) > MOST_TERMS {
            let most = MOST_TERMS * meta.tile_rows as u64;
            bad_input!(
                "the dataset has {} vertices, and exact sums hold {most}: train on fewer",
                meta.vertices
            );
        }
        if job.training.patience.is_some() && meta.val == 0 {
            bad_input!(
                "[training] patience watches the validation vertices: import the dataset with a `val_mask`"
            );
        }
        crate::sampled::check(&model, &job.training, meta)?;
        Objective::new(meta.labels, &job.training)?;
        Links::new(&model, meta, &job.training)?;
        Optimizer::new(&job.optimizer, &model, job.training.batches_per_epoch)?;
        unused::complaints(job, &model, meta).into_iter().for_each(warn);
        Ok(model)
    }

    /// A trained model as the `graph` of a job of no epochs. Having a decoder marks it as trained, so that it gets no
    /// other, whether or not the new graph has pairs.
    pub fn for_new_graph(&self) -> Self {
        Self { loss: None, decoder: self.decoder.or(Some(Decoder::Dot)), ..self.clone() }
    }

    /// The model that `spec` means on a dataset.
    pub fn for_graph(spec: &ModelSpec, meta: &Meta) -> Result<Self> {
        let outputs = meta.pairs.is_none().then(|| meta.labels.outputs());
        let Meta { vertices, features, weighted, has_unequal_loops, .. } = *meta;
        let mut model = Self::build(
            spec,
            Shape { vertices: vertices as usize, features, outputs, weighted, has_unequal_loops },
        )?;
        model.uneven = meta.uneven;
        model.check_tables(meta)?;
        ends::add_decoder(&mut model, spec, meta)?;
        Ok(model)
    }

    /// The same on any dataset with `features` columns, `outputs` labels and no edge weights.
    pub fn new(spec: &ModelSpec, features: usize, outputs: usize) -> Result<Self> {
        Self::build(
            spec,
            Shape {
                vertices: 1,
                features,
                outputs: Some(outputs),
                weighted: false,
                has_unequal_loops: false,
            },
        )
    }

    fn build(spec: &ModelSpec, shape: Shape) -> Result<Self> {
        let model = match LAYERS.iter().find(|(name, _)| *name == spec.kind) {
            Some(&(_, layer)) => stack(spec, layer, shape),
            None if spec.kind == "custom" => custom(spec)?,
            None => {
                let known = LAYERS.map(|(name, _)| name).join(", ");
                bad_input!("[model] kind = \"{}\" is unknown: use {known} or custom", spec.kind)
            }
        };
        model.check(
            shape.features,
            shape.outputs.or(model.nodes.last().map(|last| last.width)).unwrap_or(1),
        )?;
        Ok(model)
    }
}

fn stack(spec: &ModelSpec, layer: Layer, shape: Shape) -> Model {
    let (mut net, norm) = (Builder::default(), shape.weighted.then(OnceCell::new));
    let x0 = ends::encoder(&mut net, spec, shape);

    let embedding = (1..=spec.num_layers).fold(x0, |x, depth| {
        net.begin_layer(&format!("convs.{}", depth - 1));
        let x = net.dropout(x, spec.dropout);
        let x = layer(
            &mut net,
            &Inputs {
                spec,
                depth,
                x,
                x0,
                weighted: norm.as_ref(),
                has_unequal_loops: shape.has_unequal_loops,
            },
        );
        net.relu(x)
    });

    net.begin_layer("head");
    let x = net.dropout(embedding, spec.dropout);
    net.linear(x, "", shape.outputs.unwrap_or(spec.hidden_channels));
    net.finish(embedding)
}

fn custom(spec: &ModelSpec) -> Result<Model> {
    if spec.embeddings.is_some() {
        bad_input!("[model] embeddings is for built-in models: give a module a `torch.nn.Embedding` instead");
    }
    let Some(path) = &spec.graph else {
        bad_input!("[model] kind = \"custom\" needs `graph`, the file that holds its operations");
    };
    let refuse = |error: String| BadInput(format!("[model] graph {}: {error}", path.display()));
    let text = stratum_base::input::open_named_text(path)
        .and_then(std::io::read_to_string)
        .map_err(|error| refuse(error.to_string()))?;
    let mut model = serde_json::from_str(&text).map_err(|error| refuse(error.to_string()))?;
    choose_draws(&mut model, spec).map(|()| model)
}

/// A traced module's `init` only stands in for its weights, so those that the job lacks need a real one.
fn choose_draws(model: &mut Model, spec: &ModelSpec) -> Result<()> {
    let (draws, is_traced) = (std::mem::take(&mut model.draws), !model.signature.is_empty());
    for parameter in model.parameters.iter_mut().filter(|it| is_traced && !it.is_given_by(spec)) {
        let Some(&init) = draws.get(&parameter.name) else {
            bad_input!(
                "[model] graph does not say how to draw {}: take it from `initial_weights`, or set it in the \
                 module and save the job again",
                parameter.name
            );
        };
        parameter.init = init;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stratum_graph::Labels;

    use super::*;

    fn meta() -> Meta {
        Meta {
            vertices: 1000,
            edges: 1000,
            features: 4,
            labels: Labels::Classes(2),
            tile_rows: 256,
            symmetric: false,
            weighted: false,
            edge_types: 2,
            train: 10,
            val: 0,
            test: 0,
            has_missing_labels: false,
            has_kinds: false,
            feature_window: None,
            has_unequal_loops: false,
            uneven: Default::default(),
            preparation: Default::default(),
            pairs: None,
            summary: None,
            edge_features: 0,
            fingerprint: String::new(),
        }
    }

    /// What is said of a small model after `change`, given as a custom one. Nothing if it is accepted.
    fn complaint(meta: &Meta, change: impl FnOnce(&mut Model)) -> Result<String> {
        let text = "dataset = 'd'\nrun = 'r'\n[model]\nkind = 'gcn'\nnum_layers = 1\nhidden_channels = 4\n\
                    [optimizer]\nlr = 0.01\n[training]\nepochs = 1";
        let (mut job, file) = (Job::parse(text, "job")?, tempfile::NamedTempFile::new()?);
        let mut model = Model::new(&job.model, meta.features, meta.labels.outputs())?;
        change(&mut model);
        serde_json::to_writer(&file, &model)?;
        (job.model.kind, job.model.graph) = ("custom".into(), Some(file.path().into()));
        Ok(Model::for_job(&job, meta).err().map_or(String::new(), |error| error.to_string()))
    }

    #[test]
    fn two_parameters_of_one_name_are_refused() -> Result<()> {
        let twins = |model: &mut Model| model.parameters[1].name = model.parameters[0].name.clone();
        assert!(complaint(&meta(), twins)?.contains("two parameters are named"));
        Ok(())
    }

    #[test]
    fn a_filter_on_edges_refuses_the_type_that_added_loops_have() -> Result<()> {
        let filter = |model: &mut Model| {
            for node in &mut model.nodes {
                if let crate::Op::Aggregate(edges) = &mut node.op {
                    edges.edge_type = Some(0);
                }
            }
        };
        assert_eq!(complaint(&Meta { edge_types: 65_535, ..meta() }, filter)?, "");
        assert!(complaint(&Meta { edge_types: 65_536, ..meta() }, filter)?.contains("below 65535"));
        Ok(())
    }

    #[test]
    fn more_tiles_than_an_exact_sum_holds_are_refused() -> Result<()> {
        let most = MOST_TERMS * 256;
        assert_eq!(complaint(&Meta { vertices: most, ..meta() }, |_| ())?, "");
        assert!(complaint(&Meta { vertices: most + 1, ..meta() }, |_| ())?.contains("exact sums hold"));
        Ok(())
    }
}
