//! The built-in models: an encoder, a stack of one kind of graph layer, and a head.

mod gcn;
mod gcnii;
mod sage;
mod unused;

use std::cell::OnceCell;

use anyhow::Result;
use stratum_base::{BadInput, bad_input, warn};
use stratum_graph::Meta;
use stratum_job::{Job, ModelSpec};
use stratum_kernels::binned::MOST_TERMS;

use crate::builder::Builder;
use crate::graph::Model;
use crate::ops::{Op, Value};
use crate::{Objective, Optimizer};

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
}

type Layer = fn(&mut Builder, &Inputs) -> Value;

const LAYERS: [(&str, Layer); 3] = [("gcn", gcn::layer), ("sage", sage::layer), ("gcnii", gcnii::layer)];

impl Model {
    /// The model that a job asks for, once everything that it asks of the dataset has been checked.
    /// The user is warned of what it leaves unused.
    pub fn for_job(job: &Job, meta: &Meta) -> Result<Self> {
        let model = match job.training.epochs {
            // Such a job can only predict, which needs no labels.
            0 if job.model.graph.is_some() => {
                let model = custom(&job.model)?;
                model.check(meta.features, model.nodes.last().map_or(0, |node| node.width))?;
                model
            }
            _ if meta.train == 0 => bad_input!(
                "the dataset has no labels: import it with `y` and `train_mask`, or only predict on it with --new-graph"
            ),
            _ => Self::for_graph(&job.model, meta)?,
        };
        model.check_loss(meta)?;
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
        Objective::new(meta.labels, &job.training)?;
        Optimizer::new(&job.optimizer, &model, job.training.batches_per_epoch)?;
        unused::complaints(job, &model, meta).into_iter().for_each(warn);
        Ok(model)
    }

    /// The model that `spec` means on a dataset.
    pub fn for_graph(spec: &ModelSpec, meta: &Meta) -> Result<Self> {
        Self::build(spec, meta.features, meta.labels.outputs(), meta.weighted)
    }

    /// The same on any dataset with `features` columns, `outputs` labels and no edge weights.
    pub fn new(spec: &ModelSpec, features: usize, outputs: usize) -> Result<Self> {
        Self::build(spec, features, outputs, false)
    }

    fn build(spec: &ModelSpec, features: usize, outputs: usize, weighted: bool) -> Result<Self> {
        let model = match LAYERS.iter().find(|(name, _)| *name == spec.kind) {
            Some(&(_, layer)) => stack(spec, layer, features, outputs, weighted),
            None if spec.kind == "custom" => custom(spec)?,
            None => {
                let known = LAYERS.map(|(name, _)| name).join(", ");
                bad_input!("[model] kind = \"{}\" is unknown: use {known} or custom", spec.kind)
            }
        };
        model.check(features, outputs)?;
        Ok(model)
    }
}

fn stack(spec: &ModelSpec, layer: Layer, features: usize, outputs: usize, weighted: bool) -> Model {
    let (mut net, norm) = (Builder::default(), weighted.then(OnceCell::new));
    net.begin_layer("encoder");
    let x = net.push(Op::Features, &[], features);
    let x = net.dropout(x, spec.dropout);
    let x = net.linear(x, "", spec.hidden_channels);
    let x0 = net.relu(x);

    let embedding = (1..=spec.num_layers).fold(x0, |x, depth| {
        net.begin_layer(&format!("convs.{}", depth - 1));
        let x = net.dropout(x, spec.dropout);
        let x = layer(&mut net, &Inputs { spec, depth, x, x0, weighted: norm.as_ref() });
        net.relu(x)
    });

    net.begin_layer("head");
    let x = net.dropout(embedding, spec.dropout);
    net.linear(x, "", outputs);
    net.finish(embedding)
}

fn custom(spec: &ModelSpec) -> Result<Model> {
    let Some(path) = &spec.graph else {
        bad_input!("[model] kind = \"custom\" needs `graph`, the file that holds its operations");
    };
    let refuse = |error: String| BadInput(format!("[model] graph {}: {error}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| refuse(error.to_string()))?;
    Ok(serde_json::from_str(&text).map_err(|error| refuse(error.to_string()))?)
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
            preparation: Default::default(),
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
                if let Op::Aggregate(edges) = &mut node.op {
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
