//! Tells whether this build computes a job as the build that began its run did.
//!
//! A number that is raised by hand gets forgotten, and would stop every run for a change that touches few. So the job
//! is trained for a few steps on a tiny fixed graph, and the weights are hashed.

mod abridged;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::LazyLock;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{bad_input, warn};
use stratum_graph::testing::InMemoryGraph;
use stratum_graph::{Labels, Meta};
use stratum_job::{Job, ModelSpec, OptimizerSpec, Precision, TrainingSpec, WeightDecay};
use stratum_model::shard::{self, Snapshot};
use stratum_model::{Init, Model, Op, Reference, Role, Tape, revisions, spares_frozen};
use stratum_protocol::{Goal, Training};
use xxhash_rust::xxh3::Xxh3;

use crate::assignment::{Assignment, Subject};
use crate::process::OWN_PROGRAM;

const VERTICES: u32 = 96;
/// The weights depend on the order of the vertices, and runs have recorded their trials with this one.
const ORDER: [u32; VERTICES as usize] = [
    23, 58, 50, 63, 13, 84, 53, 37, 77, 60, 68, 93, 76, 12, 29, 20, 85, 92, 4, 18, 69, 52, 21, 44, 61, 36, 5,
    45, 28, 57, 66, 16, 8, 32, 73, 24, 17, 65, 64, 9, 49, 56, 89, 48, 33, 40, 80, 81, 72, 25, 41, 88, 0, 1,
    51, 70, 11, 10, 71, 15, 2, 55, 26, 87, 31, 42, 7, 47, 34, 14, 43, 94, 83, 6, 22, 95, 90, 39, 82, 74, 3,
    79, 62, 54, 91, 86, 78, 67, 30, 19, 38, 59, 27, 75, 46, 35,
];

/// The most weights, and the most columns of all its matrices, of a user's model that is itself tried.
const MOST_ENTRIES: usize = 1 << 20;
const MOST_COLUMNS: usize = 1 << 16;

/// What a build made of a trial.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arithmetic {
    /// Only equal trials can be compared. A trial that is changed needs a new name. One that failed has none.
    trial: String,
    /// The optimizer that it was made with, which is part of the trial.
    #[serde(default)]
    optimizer: serde_json::Value,
    weights_sha256: String,
    /// Beside a stand-in, the same for the job's model abridged, unless that too is large, or fails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    abridged_sha256: Option<String>,
    /// Whether a softmax's winner gets its gradient from the losers. A stand-in does not show that.
    #[serde(default)]
    spares_winners: bool,
    /// Whether int8 leaves layers exact that no gradient reaches. Nor does a stand-in show that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    spares_frozen: bool,
    /// The job's [`revisions`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revisions: BTreeSet<String>,
    /// Lets an agent of the very same build do without the trial.
    #[serde(default)]
    executable: Option<u64>,
}

impl Arithmetic {
    /// Tries a small copy of a built-in model, or the user's own if that is small. Any other model has a stand-in,
    /// with the job's precision and optimizer, and is tried abridged. It fails if there is no room for the graph.
    pub fn of(subject: &Subject) -> Self {
        let Tape { nodes, .. } = Tape::new(&subject.model, subject.job.training.precision);
        let spares_winners = nodes.iter().any(|node| matches!(node.op, Op::Attend(it) if it.only.is_some()));
        let spares_frozen =
            subject.job.training.precision == Precision::Int8 && spares_frozen(&subject.model);
        let revisions = revisions(&subject.model, &subject.job, subject.dataset.labels);
        Self { spares_winners, spares_frozen, revisions, ..Self::try_of(subject).unwrap_or_default() }
    }

    fn try_of(subject: &Subject) -> Option<Self> {
        let Subject { job, model, dataset, .. } = subject;
        let scratch = crate::disk::scratch_in(&std::env::temp_dir(), "stratum-").ok()?;
        let small = |model: &ModelSpec| ModelSpec {
            num_layers: model.num_layers.min(3),
            hidden_channels: model.hidden_channels.min(24),
            initial_weights: None,
            initial_weights_for: None,
            ..model.clone()
        };
        let trial = |name: &str, job: &Job, graph: InMemoryGraph, own: Option<&Model>| {
            // A model that was checked only against the real graph must not end the command by failing on this one.
            let attempt = AssertUnwindSafe(|| train(job, &graph, own, &scratch.path().join(name)));
            let weights_sha256 = catch_unwind(attempt).ok()?.ok()?;
            let optimizer = serde_json::to_value(&job.optimizer).ok()?;
            Some(Self {
                trial: name.into(),
                optimizer,
                weights_sha256,
                executable: *EXECUTABLE,
                ..Self::default()
            })
        };
        // The tiny graph has room for only so many types.
        let types = dataset.edge_types.max(dataset.pairs.as_ref().map_or(0, |pairs| pairs.types));
        let is_small = model.tables().is_empty() && types <= VERTICES && fits(model, 1);
        // A graph that is only predicted on may have labels of another kind than the model's.
        let can_train = model.decoder.is_some()
            || dataset.pairs.is_none() && model.predicted(false).width == dataset.labels.outputs();
        let drawn = |name: &str, optimizer: OptimizerSpec, mut model: Model, like: &Meta| {
            // The initial weights are a file that an agent does not have.
            for parameter in model.parameters.iter_mut().filter(|it| it.is_given_by(&job.model)) {
                let is_learned = parameter.role == Role::Learned;
                parameter.init = if is_learned { Init::Uniform(0.3) } else { Init::Constant(1.0) };
            }
            let job = Job { model: small(&job.model), optimizer, ..job.clone() };
            trial(name, &job, graph_like(like, like.features), Some(&model))
        };
        let own = match job.model.graph {
            None => {
                let job = Job { model: small(&job.model), ..job.clone() };
                trial("built-in", &job, graph_like(dataset, dataset.features.min(13)), None)
            }
            Some(_) if is_small && can_train => {
                drawn("own, drawn", job.optimizer.clone(), model.clone(), dataset)
            }
            Some(_) => None,
        };
        own.or_else(|| {
            let abridged = Some(abridged::abridged(model, dataset)).filter(|it| can_train && fits(&it.0, 2));
            let abridged =
                abridged.and_then(|(model, like)| drawn("abridged", OptimizerSpec::default(), model, &like));
            let model = small(&ModelSpec { kind: "gcnii".into(), dropout: 0.3, ..ModelSpec::default() });
            let TrainingSpec { precision, staleness, .. } = job.training;
            let training = TrainingSpec { precision, staleness, ..TrainingSpec::default() };
            let (job, graph) = (Job { model, training, ..job.clone() }, || graph(13, Labels::Classes(5)));
            // Runs have recorded the first of these, wherever the optimizer names nothing that the stand-in lacks.
            let stand_in = trial("stand-in", &job, graph(), None).or_else(|| {
                let optimizer = regrouped(&job.optimizer);
                trial("stand-in, regrouped", &Job { optimizer, ..job }, graph(), None)
            })?;
            Some(Self { abridged_sha256: abridged.map(|it| it.weights_sha256), ..stand_in })
        })
    }

    /// Whether this very build made the trial.
    pub fn is_ours(&self) -> bool {
        self.executable.is_some() && self.executable == *EXECUTABLE
    }

    /// A setting that only one of the two builds knows does not make the trial another.
    fn is_comparable_with(&self, earlier: &Self) -> bool {
        let mut settings = self.optimizer.as_object().into_iter().flatten();
        !self.trial.is_empty()
            && self.trial == earlier.trial
            && settings.all(|(key, value)| earlier.optimizer.get(key).is_none_or(|theirs| theirs == value))
    }

    /// Refuses to compute on from epochs that a build with other arithmetic has saved in `run`.
    pub fn require_same(&self, earlier: &Subject, run: &Path) -> Result<()> {
        let differs = match &earlier.arithmetic {
            Some(earlier) => {
                (self.spares_winners, self.spares_frozen) != (earlier.spares_winners, earlier.spares_frozen)
                    || self.revisions != earlier.revisions
                    || self.abridged_sha256.iter().zip(&earlier.abridged_sha256).any(|(a, b)| a != b)
                    || self.is_comparable_with(earlier) && self.weights_sha256 != earlier.weights_sha256
            }
            // Only built-in models are known to have kept their bits.
            None => self.spares_frozen || !self.revisions.is_empty() || earlier.job.model.graph.is_some(),
        };
        let had_one_digit = earlier.job.training.precision == Precision::Int8 && !earlier.model.two_digits;
        if differs || had_one_digit {
            bad_input!(
                "the run in {} was begun by a build of Stratum that computes this job otherwise, so it would match \
                 neither build's reference. Go on with that build, or give the job a new `run` and train it with \
                 `--from OLD_RUN`",
                run.display()
            );
        }
        Ok(())
    }

    /// Says so if [`Self::require_same`] cannot tell.
    pub fn warn_unless_comparable(&self, earlier: &Subject) {
        let has_tried_its_operators =
            |it: &Self| !it.trial.starts_with("stand-in") || it.abridged_sha256.is_some();
        let can_tell = |earlier: &Self| {
            self.is_comparable_with(earlier)
                && (earlier.is_ours() || [self, earlier].into_iter().all(has_tried_its_operators))
        };
        if !earlier.arithmetic.as_ref().is_some_and(can_tell) {
            warn(format_args!(
                "it cannot be checked that this build computes the job as the one that began the run did; \
                 \"Before you upgrade\" in the changelog lists the jobs whose bits have changed"
            ));
        }
    }
}

/// Whether a model is within so many `times` the limits.
fn fits(model: &Model, times: usize) -> bool {
    model.parameters.iter().map(|it| it.entries()).sum::<usize>() <= times * MOST_ENTRIES
        && model.nodes.iter().map(|it| it.width).sum::<usize>() <= times * MOST_COLUMNS
}

/// `optimizer` with the stand-in's parts in place of the parameters that it names. Its groups take them in turn.
fn regrouped(optimizer: &OptimizerSpec) -> OptimizerSpec {
    const PARTS: [&str; 3] = ["convs", "encoder", "head"];
    let mut optimizer = optimizer.clone();
    optimizer.groups.truncate(PARTS.len());
    let count = optimizer.groups.len();
    for (at, group) in optimizer.groups.iter_mut().enumerate() {
        group.params = PARTS.into_iter().skip(at).step_by(count).map(String::from).collect();
    }
    if let Some(WeightDecay::Groups(decays)) = &mut optimizer.weight_decay {
        *decays = PARTS.into_iter().map(String::from).zip(decays.values().copied()).collect();
    }
    optimizer.adamw.iter_mut().for_each(|group| group.params.clear());
    optimizer
}

/// What an agent must have checked before it trains for `assignment`, unless its very build has issued that.
pub fn due_check(assignment: &Assignment) -> Option<(&Arithmetic, Training)> {
    let Assignment { spec, subject, .. } = assignment.standing();
    let Goal::Train(training) = spec.goal else { return None };
    Some((subject.arithmetic.as_ref().filter(|it| !it.is_ours())?, training))
}

/// The hash of this program, as two builds may well be of one size.
static EXECUTABLE: LazyLock<Option<u64>> = LazyLock::new(|| {
    let (mut file, mut hash, mut piece) = (File::open(OWN_PROGRAM).ok()?, Xxh3::new(), vec![0; 1 << 16]);
    loop {
        match file.read(&mut piece).ok()? {
            0 => return Some(hash.digest()),
            read => hash.update(&piece[..read]),
        }
    }
});

fn graph(features: usize, labels: Labels) -> InMemoryGraph {
    let neighbours =
        |from: u32| [(from, (from * 7 + 1) % VERTICES), (from, (from * from + 2) % VERTICES), (from, 3)];
    InMemoryGraph::with_edges(VERTICES, (0..VERTICES).flat_map(neighbours).collect(), features, labels, 0)
}

/// A graph that has all that a model may read of the real one.
fn graph_like(real: &Meta, features: usize) -> InMemoryGraph {
    let mut graph = graph(features, real.labels).with_edge_features(real.edge_features, 0);
    if real.weighted {
        graph = graph.weighted(0);
    }
    if real.edge_types > 0 {
        graph = graph.typed(real.edge_types.min(u16::MAX.into()) as u16);
    }
    match &real.pairs {
        Some(pairs) => graph.linked(pairs.types.max(1), 1, 0),
        None => graph,
    }
}

/// The hash of the weights after a few steps, some of them on stale weights if the job's are.
fn train(job: &Job, graph: &InMemoryGraph, own: Option<&Model>, folder: &Path) -> Result<String> {
    let TrainingSpec { precision, seed, loss, staleness, negatives, ref class_weights, .. } = job.training;
    let training = TrainingSpec {
        batches_per_epoch: 2,
        staleness: staleness.min(1),
        negatives: negatives.map(|negatives| negatives.min(16)),
        class_weights: class_weights.clone(),
        precision,
        seed,
        loss,
        ..TrainingSpec::default()
    };
    let (job, dataset) =
        (Job { training, ..job.clone() }, graph.import_in_order(folder, Some(ORDER.into()))?);
    let model = own.map_or_else(|| Model::for_job(&job, dataset.meta()), |own| Ok(own.clone()))?;
    let mut reference = Reference::new(&dataset, &model, &job)?.ignoring_harm();
    (0..2).try_for_each(|_| reference.train_epoch().map(drop))?;
    let weights = folder.with_extension("safetensors");
    shard::write(&weights, &model, &reference.state, true)?;
    Snapshot::open(&[weights])?.sha256()
}
