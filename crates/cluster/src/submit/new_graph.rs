//! Prediction on a graph that the run was not trained on.
//!
//! The new graph needs its own plan, tiles and machines, which is all that a run is. So it gets a run of no
//! epochs that starts from the trained weights, inside the trained run's folder, for as long as it takes.

use std::fs;
use std::path::Path;

use anyhow::Result;
use stratum_base::bad_input;
use stratum_graph::{FEATURE_COLUMNS_FILE, Meta};
use stratum_job::{ClusterSpec, Job, Launcher, ModelSpec, TrainingSpec};
use stratum_model::Model;
use stratum_protocol::Epoch;
use stratum_supply::Need;

use super::pass::{located, open_run};
use super::{Question, User, predict, train};
use crate::archive::{Place, export};
use crate::assignment::{Assignment, Subject};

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
    check_alike(&location, stratum_supply::open(&location, Need::Structure)?.meta(), &trained)?;
    let scratch = crate::disk::scratch_in(&folder.0, ".new-graph-")?;
    let [graph, weights] = ["model.json", "weights.safetensors"].map(|name| scratch.path().join(name));
    fs::write(&graph, serde_json::to_vec(&Model { loss: None, ..trained.model.clone() })?)?;
    let epoch = export(&Place { run: run.into(), join: None }, &weights, epoch)?;
    let Job { cluster, training, .. } = &trained.job;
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
        training: TrainingSpec { epochs: 0, precision: training.precision, ..TrainingSpec::default() },
        // Agents that were started by hand belong to the trained run.
        cluster: if cluster.launcher == Launcher::Manual { ClusterSpec::default() } else { cluster.clone() },
        plan: Default::default(),
    };
    train(&job, Default::default(), user)?;
    predict(&job.run, out, Question { embeddings, ..Question::default() }, user).map(|_| epoch)
}

/// Refuses a graph that was not prepared as the trained one was, since the model would misread it.
fn check_alike(location: &str, new: &Meta, Subject { dataset: old, job, .. }: &Subject) -> Result<()> {
    if new.features != old.features {
        bad_input!("{location} has {} features, and the run was trained on {}", new.features, old.features);
    }
    if new.preparation.normalize_features != old.preparation.normalize_features {
        let how = if old.preparation.normalize_features { "with" } else { "without" };
        bad_input!("the run's dataset was imported {how} --normalize-features; import {location} so too");
    }
    if old.preparation.undirected && !new.symmetric {
        bad_input!("the run's dataset was imported with --undirected; import {location} so too");
    }
    let names = |file| [location, &job.dataset].map(|it| fs::read_to_string(Path::new(it).join(file)).ok());
    if let [Some(new), Some(old)] = names(FEATURE_COLUMNS_FILE)
        && new != old
    {
        bad_input!(
            "{location} does not have the columns that {FEATURE_COLUMNS_FILE} in {} lists; import it with those, \
             in that order",
            job.dataset
        );
    }
    let [new_types, old_types] = names("edge_types.txt");
    if new_types.is_some_and(|new| old_types.is_none_or(|old| !old.starts_with(&new))) {
        bad_input!(
            "{location} does not number its types of edge as edge_types.txt in {} does; give it those numbers",
            job.dataset
        );
    }
    Ok(())
}
