//! Prediction on a graph that the run was not trained on.
//!
//! The new graph needs its own plan, tiles and machines, which is all that a run is. So it gets a run of no
//! epochs that starts from the trained weights, inside the trained run's folder, for as long as it takes.

mod fit;

use std::fs;
use std::path::Path;

use anyhow::Result;
use stratum_archive::{Place, export};
use stratum_cluster::assignment::Assignment;
use stratum_job::{ClusterSpec, Job, Launcher, ModelSpec, TrainingSpec};
use stratum_protocol::Epoch;

use self::fit::check_new_graph;
pub use self::fit::is_traced_by_kind;
use crate::pass::{located, open_run};
use crate::sbatch;
use crate::{Question, User, predict, train};

/// Writes what the weights of `epoch` give for each vertex of the dataset at `location`, and returns that epoch.
pub(super) fn predict_on(
    location: String,
    signature: Option<&str>,
    run: &Path,
    question: Question,
    out: &Path,
    user: &User,
) -> Result<Epoch> {
    let ((folder, Assignment { subject: trained, .. }), location) = (open_run(run)?, located(location)?);
    check_new_graph(&folder, &trained, &location, signature, user)?;
    let scratch = stratum_cluster::disk::scratch_in(&folder.0, ".new-graph-")?;
    let [graph, weights] = ["model.json", "weights.safetensors"].map(|name| scratch.path().join(name));
    fs::write(&graph, serde_json::to_vec(&trained.model.for_new_graph())?)?;
    let epoch = export(&Place { run: run.into(), join: None }, &weights, question.epoch)?;
    let Job { cluster, training, .. } = &crate::places::distrust(&trained.job, &folder, user);
    let rounds = stratum_model::rounds_results(&trained.model, training, trained.dataset.labels);
    let (precision, layer_precision) =
        if rounds { (training.precision, training.layer_precision.clone()) } else { Default::default() };
    let job = Job {
        dataset: location,
        dataset_seal: None,
        run: scratch.path().join("run"),
        model: ModelSpec {
            kind: "custom".into(),
            graph: Some(graph),
            initial_weights: Some(weights),
            // Its names have been checked, by rules of their own.
            weights_by_position: true,
            ..ModelSpec::default()
        },
        optimizer: Default::default(),
        // Random embeddings are drawn from the seed.
        training: TrainingSpec {
            epochs: 0,
            precision,
            layer_precision,
            seed: training.seed,
            ..TrainingSpec::default()
        },
        // Agents that were started by hand belong to the trained run.
        cluster: match cluster.launcher {
            Launcher::Manual => ClusterSpec::default(),
            _ => sbatch::distrust(cluster, user),
        },
        plan: Default::default(),
    };
    train(&job, Default::default(), user)?;
    predict(&job.run, out, Question { epoch: None, ..question }, user).map(|_| epoch)
}
