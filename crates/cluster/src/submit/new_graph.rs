//! Prediction on a graph that the run was not trained on.
//!
//! The new graph needs its own plan, tiles and machines, which is all that a run is. So it gets a run of no
//! epochs that starts from the trained weights, inside the trained run's folder, for as long as it takes.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;
use stratum_graph::{EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, IDS_FILE, Meta, NODE_TYPES_FILE};
use stratum_job::{ClusterSpec, Job, Launcher, ModelSpec, TrainingSpec};
use stratum_model::Model;
use stratum_protocol::Epoch;
use stratum_protocol::store::Checksum;
use stratum_supply::Need;

use super::pass::{located, open_run};
use super::{Question, User, predict, train};
use crate::archive::{Place, export};
use crate::assignment::{Assignment, Subject};
use crate::run_folder::{NAMES, RunFolder};

/// What a dataset's numbers stand for, as far as it says so and a model's weights depend on it.
#[derive(Serialize, Deserialize)]
struct Names {
    feature_columns: Option<String>,
    kinds: Option<String>,
    edge_types: Option<String>,
    /// Only for a model that has a row for each vertex.
    ids: Option<Checksum>,
}

impl Names {
    fn of(dataset: &str, model: &Model) -> Self {
        let path = |file| Path::new(dataset).join(file);
        let [feature_columns, kinds, edge_types] = [FEATURE_COLUMNS_FILE, NODE_TYPES_FILE, EDGE_TYPES_FILE]
            .map(|file| fs::read_to_string(path(file)).ok());
        let ids = File::open(path(IDS_FILE)).ok().filter(|_| !model.tables().is_empty());
        Self { feature_columns, kinds, edge_types, ids: ids.and_then(|it| Checksum::of_stream(it).ok()) }
    }
}

/// Keeps the names that a run begins with, since its dataset may be gone or replaced when a new graph comes.
pub(super) fn record_names(folder: &RunFolder, Subject { job, model, .. }: &Subject) -> Result<()> {
    if folder.path(NAMES).exists() {
        return Ok(());
    }
    folder.write_durably(NAMES, &Names::of(&job.dataset, model))
}

/// Writes what the weights of `epoch` give for each vertex of the dataset at `location`, and returns that epoch.
pub(super) fn predict_on(
    location: String,
    run: &Path,
    epoch: Option<Epoch>,
    embeddings: bool,
    out: &Path,
    user: &User,
) -> Result<Epoch> {
    let ((folder, Assignment { subject: trained, .. }), location) = (open_run(run)?, located(location)?);
    check_alike(&location, stratum_supply::open(&location, Need::Structure)?.meta(), &trained.dataset)?;
    let old = folder.read(NAMES)?.unwrap_or_else(|| Names::of(&trained.job.dataset, &trained.model));
    check_names(&location, Names::of(&location, &trained.model), old)?;
    let scratch = crate::disk::scratch_in(&folder.0, ".new-graph-")?;
    let [graph, weights] = ["model.json", "weights.safetensors"].map(|name| scratch.path().join(name));
    fs::write(&graph, serde_json::to_vec(&Model { loss: None, ..trained.model.clone() })?)?;
    let epoch = export(&Place { run: run.into(), join: None }, &weights, epoch)?;
    let Job { ref cluster, training: TrainingSpec { precision, seed, .. }, .. } = trained.job;
    let job = Job {
        dataset: location,
        run: scratch.path().join("run"),
        model: ModelSpec {
            kind: "custom".into(),
            graph: Some(graph),
            initial_weights: Some(weights),
            ..ModelSpec::default()
        },
        optimizer: Default::default(),
        // Random embeddings are drawn from the seed.
        training: TrainingSpec { epochs: 0, precision, seed, ..TrainingSpec::default() },
        // Agents that were started by hand belong to the trained run.
        cluster: if cluster.launcher == Launcher::Manual { ClusterSpec::default() } else { cluster.clone() },
        plan: Default::default(),
    };
    train(&job, Default::default(), user)?;
    predict(&job.run, out, Question { embeddings, ..Question::default() }, user).map(|_| epoch)
}

/// Refuses a graph that was not prepared as the trained one was, since the model would misread it.
fn check_alike(location: &str, new: &Meta, old: &Meta) -> Result<()> {
    if new.features != old.features {
        bad_input!("{location} has {} features, and the run was trained on {}", new.features, old.features);
    }
    if new.preparation.normalize_features != old.preparation.normalize_features {
        let how = if old.preparation.normalize_features { "with" } else { "without" };
        bad_input!("the run's dataset was imported {how} --normalize-features; import {location} so too");
    }
    if old.preparation.undirected && !(new.symmetric || new.preparation.undirected) {
        bad_input!("the run's dataset was imported with --undirected; import {location} so too");
    }
    Ok(())
}

/// Refuses a graph whose numbers stand for other things than the trained one's did.
fn check_names(location: &str, new: Names, old: Names) -> Result<()> {
    let listed = |names: &str| Vec::from_iter(names.lines().take(20)).join(", ");
    match (new.feature_columns.zip(old.feature_columns), new.kinds.zip(old.kinds)) {
        (Some((new, old)), _) if new != old => {
            bad_input!(
                "{location} does not have the run's columns; import it with those, in that order: {}",
                listed(&old)
            )
        }
        // Each kind's features have columns of their own, in the order of the kinds.
        (None, Some((new, old))) if !old.starts_with(&new) => {
            bad_input!(
                "{location} does not have the run's kinds of vertex; give it those, in that order: {}",
                listed(&old)
            )
        }
        _ => {}
    }
    if new.edge_types.is_some_and(|new| old.edge_types.as_ref().is_none_or(|old| !old.starts_with(&new))) {
        let known = old
            .edge_types
            .map_or("which had no names".into(), |old| format!("in the order {}", listed(&old)));
        bad_input!(
            "{location} does not number its types of edge as the run's were, {known}; give it those numbers"
        );
    }
    if new.ids.zip(old.ids).is_some_and(|(new, old)| new != old) {
        bad_input!(
            "the model has learned an embedding for each vertex, and {location} has other ids, or another order of \
             them; give it the same"
        );
    }
    Ok(())
}
