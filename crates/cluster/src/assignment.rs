//! All that a machine needs to know of a job, and the check that a run is only ever resumed by the same job.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use stratum_base::{ByteSize, NodeId, Room, bad_input};
use stratum_control::Task;
use stratum_graph::{Likeness, Meta};
use stratum_job::{BestBy, ClusterSpec, Job, KeepEpochs, ModelSpec, OptimizerKind, TrainingSpec};
use stratum_model::links::is_undirected;
use stratum_model::{Model, Optimizer, Tape, shard};
use stratum_plan::{Plan, Program, Workload};
use stratum_planner::{Planned, Resources};
use stratum_protocol::backup::{Restored, prerequisites};
use stratum_protocol::store::Checksum;
use stratum_protocol::{AssignmentId, Epoch, Goal, Leeway, Machine, Record, RunSpec, RunState, Training};

use crate::arithmetic::Arithmetic;
use crate::identity::{Lineage, RunId};
use crate::net::MemberAddresses;
use crate::verdicts::Verdicts;

/// The name of the assignment in a machine's store.
pub const ASSIGNMENT_FILE: &str = "assignment";

/// A longer wait than this century is as good as for ever, and sums of times would overflow.
const NEVER_SECONDS: u64 = 100 * 365 * 86_400;

/// What is trained, apart from where.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subject {
    /// The job file.
    pub job: Job,
    /// Its model.
    pub model: Model,
    /// Its dataset.
    pub dataset: Meta,
    /// Of the file of initial weights, if the job names one.
    pub initial: Option<Checksum>,
    /// How the build that trains it computes it. Earlier builds did not say.
    #[serde(default)]
    pub arithmetic: Option<Arithmetic>,
    /// Set if the run went on from another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited: Option<Inherited>,
    /// The run that trains it. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<RunId>,
    /// What its epochs are known by, from its first assignment on.
    #[serde(default)]
    pub lineage: Lineage,
    /// See [`Resources::needs_third_holders`].
    #[serde(default)]
    pub needs_third_holders: bool,
    /// Set if the run has gone back to its backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<Restored>,
    /// The digest of each of the dataset's files of names, for a backup that only machines have written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name_digests: Option<BTreeMap<String, String>>,
    /// For a dataset with pairs, which edges state some. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub likeness: Option<Likeness>,
    /// The edition of the tracer that wrote `model.graph`. Only that one gives the same model again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edition: Option<u32>,
}

/// The epochs that a run took over. They may be of other settings, so it never trains them again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inherited {
    /// Where the other run was.
    pub run: String,
    /// The last of them.
    pub epoch: Epoch,
    /// Identifies that epoch's weights in the other run.
    pub weights_sha256: String,
    /// Epoch 0 and the best, if the other run had lost them. Nothing of this run misses them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost: BTreeSet<Epoch>,
    /// Set if the epochs before this one were trained on another dataset, and so were not taken over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_on_dataset: Option<Epoch>,
}

/// A bundled etcd, as the submitter founded it. Only etcd itself knows who its members are since.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    /// That of the assignment with which it was founded.
    pub id: AssignmentId,
    /// The first members: each one's host, the id of its folder, and its addresses.
    pub founders: Vec<(Machine, u64, MemberAddresses)>,
}

/// A job, planned and addressed to machines. Agents pass on the one with the highest id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// The part that the protocol acts on.
    #[serde(alias = "order")]
    pub spec: RunSpec,
    /// What is trained.
    pub subject: Subject,
    /// How it is split.
    pub plan: Plan,
    /// What the plan was made for.
    pub resources: Resources,
    /// See [`Planned::node_seconds`].
    #[serde(default)]
    pub node_seconds: Vec<[f64; 2]>,
    /// The machines that the spec's origin was made for, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issued_for: Option<Vec<stratum_planner::Machine>>,
    /// What the nodes do with the saved epoch, if the goal is to predict.
    #[serde(default)]
    pub task: Option<Task>,
    /// The bundled etcd. The run's folder forgets it once the run has ended, and the next command founds another.
    #[serde(default)]
    pub etcd: Option<Cluster>,
    /// Set if this is an errand, such as a pass. It is the run's own assignment, with the next id, and the machines go
    /// back to it when the errand is over or its issuer is gone.
    #[serde(default)]
    pub resumes: Option<Box<Assignment>>,
    /// The epochs that were found wrong when they were trained again.
    #[serde(default)]
    pub verdicts: Verdicts,
    /// Set if this is the last that its machines get, as the run moves to another launcher.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_farewell: bool,
}

/// The protocol's view of a job's `[training]` table.
pub fn training(job: &Job) -> Training {
    let keep = match job.training.keep_epochs {
        KeepEpochs::All => None,
        KeepEpochs::Latest(count) => Some(count),
    };
    let best_by_score = job.training.best_by == BestBy::ValScore;
    let TrainingSpec { patience, recompute_every, .. } = job.training;
    Training { cadence: job.training.cadence(), patience, best_by_score, keep, recompute_every, inherited: 0 }
}

/// Identifies the job's file of initial weights as it is now, if it names one that can be read. An epoch that a later
/// version exports again is the same.
pub fn checksum_of_initial_weights(job: &Job) -> Option<Checksum> {
    shard::without_origin(job.model.initial_weights.as_ref()?).and_then(Checksum::of_stream).ok()
}

fn edition_of(job: &Job) -> Option<u32> {
    #[derive(Deserialize)]
    struct Traced {
        edition: u32,
    }
    let json = stratum_base::input::read_plain(job.model.graph.as_ref()?).ok()?;
    serde_json::from_slice(&json).ok().map(|Traced { edition }| edition)
}

impl Subject {
    /// Holds no weights yet, since a model that is too large must be refused before any are made.
    pub fn new(job: &Job, dataset: &Meta) -> Result<Self> {
        let (model, initial) = (Model::for_job(job, dataset)?, checksum_of_initial_weights(job));
        Ok(Self {
            job: job.clone(),
            model,
            dataset: dataset.clone(),
            initial,
            arithmetic: None,
            inherited: None,
            id: None,
            lineage: Lineage::default(),
            needs_third_holders: true,
            restored: None,
            name_digests: None,
            likeness: None,
            edition: edition_of(job),
        })
    }

    /// The last epoch that the run has not trained itself.
    pub fn inherited_epoch(&self) -> Epoch {
        self.inherited.as_ref().map_or(0, |it| it.epoch)
    }

    /// [`Inherited::lost`].
    pub fn never_had(&self) -> BTreeSet<Epoch> {
        self.inherited.as_ref().map(|it| it.lost.clone()).unwrap_or_default()
    }

    /// Whether the run has gone on without `epoch`, from its backup or from another run.
    pub fn has_given_up(&self, epoch: Epoch) -> bool {
        self.never_had().contains(&epoch) || self.restored.as_ref().is_some_and(|it| it.has_given_up(epoch))
    }

    /// The [`prerequisites`] of `record` in this run's backup.
    pub fn needs_beside(&self, record: &Record) -> Vec<Epoch> {
        let (needed, lost) = (prerequisites(record, self.inherited.is_some()), self.never_had());
        needed.into_iter().filter(|epoch| !lost.contains(epoch)).collect()
    }

    /// To train it.
    pub fn goal(&self) -> Goal {
        Goal::Train(Training { inherited: self.inherited_epoch(), ..training(&self.job) })
    }

    /// Fails unless the job's initial weights, if it names any, are this model's.
    pub fn check_initial_weights(&self) -> Result<()> {
        shard::Initial::open(&self.model, &self.job).map(drop)
    }

    /// Whether a plan for one serves the other, wherever each was submitted from and however long it trains.
    pub fn runs_like(&self, other: &Self) -> bool {
        let essence = |job: &Job| {
            let training = TrainingSpec {
                epochs: 0,
                patience: None,
                recompute_every: 0,
                keep_epochs: KeepEpochs::All,
                ..job.training.clone()
            };
            (
                job.dataset.clone(),
                training,
                job.plan.clone(),
                ClusterSpec { listen: None, ..job.cluster.clone() },
            )
        };
        essence(&self.job) == essence(&other.job)
            && is_undirected(&self.dataset) == is_undirected(&other.dataset)
            && self.id.as_ref().zip(other.id.as_ref()).is_none_or(|(a, b)| a == b)
    }

    /// Refuses to go on from `earlier`'s epochs if any of them would have come out differently.
    pub fn check_resumes(&self, earlier: &Self) -> Result<()> {
        let changes = self.changes_since(earlier);
        if !changes.is_empty() {
            bad_input!(
                "the run in {} was begun with another job: {}. Change that back, or name a new `run`, which \
                 `--from` can begin with this one's epochs",
                self.job.run.display(),
                changes.join("; ")
            );
        }
        self.arithmetic.as_ref().map_or(Ok(()), |now| now.require_same(earlier, &self.job.run))
    }

    /// Whether it gives the epochs that `earlier` does, on the same build.
    pub fn has_epochs_of(&self, earlier: &Self) -> bool {
        self.changes_since(earlier).is_empty()
    }

    fn changes_since(&self, earlier: &Self) -> Vec<String> {
        let mut changes = Vec::new();
        differences("", &earlier.identity(), &self.identity(), &mut changes);
        let Model { keeps_its_graph, asks_for_size, two_digits, .. } = earlier.model;
        let model = Model { keeps_its_graph, asks_for_size, two_digits, ..self.model.clone() };
        if changes.is_empty() && !self.dataset.trains_like(&earlier.dataset) {
            let [was, is] = [earlier, self].map(|it| json!(it.dataset.pairs));
            differences("dataset.pairs", &was, &is, &mut changes);
        } else if changes.is_empty() && earlier.model != model {
            changes.push(
                "the operations of `model.graph` have changed (if only Stratum's version has, `stratum train` on \
                 the job file that the run began with goes on as before)"
                    .into(),
            );
        } else if changes.is_empty() && earlier.initial != self.initial {
            changes.push("`model.initial_weights` has changed".into());
        }
        if self.job.optimizer.predict_weights
            && earlier.job.training.staleness == self.job.training.staleness + 1
        {
            changes.push(
                "`staleness` counts the older version that `predict_weights` reads, which it once did not"
                    .into(),
            );
        }
        let [was, is] =
            [earlier, self].map(|it| it.inherited.as_ref().map(|it| (it.epoch, &it.weights_sha256)));
        if changes.is_empty() && was != is {
            changes.push("it has other first epochs".into());
        }
        changes
    }

    /// Refuses to go on from the `old` subject of `run` unless its state and its best epoch mean the same to this one.
    pub fn check_goes_on_from(&self, old: &Self, run: &Path) -> Result<()> {
        let mut changes = Vec::new();
        differences("", &old.what_carries_over(), &self.what_carries_over(), &mut changes);
        if changes.is_empty() && !self.dataset.trains_like(&old.dataset) {
            changes.push("`dataset.pairs` has changed".into());
        } else if changes.is_empty() && !self.has_model_of(old) {
            changes.push("`model.graph` is another module, or has other parameters or another loss".into());
        }
        Self::refuse_to_go_on(run, &changes)
    }

    /// The settings that keep it from going on with the state of an `old` subject, which was trained on another dataset.
    ///
    /// The best epoch is then sought afresh, and what weighs the labels may follow them.
    pub fn changes_on_another_dataset(&self, old: &Self) -> Vec<String> {
        let [was, is] = [old, self].map(|subject| {
            let mut all = subject.what_carries_over();
            all["dataset"] = Value::Null;
            for key in ["class_weights", "negatives", "best_by", "eval_negatives", "metric"] {
                all["training"][key] = Value::Null;
            }
            all
        });
        let mut changes = Vec::new();
        differences("", &was, &is, &mut changes);
        changes
    }

    /// Fails if there are any `changes` since the `run` that is gone on from.
    pub fn refuse_to_go_on(run: &Path, changes: &[String]) -> Result<()> {
        if !changes.is_empty() {
            bad_input!(
                "the job cannot go on from {}: {}. Change that back, or export the weights and give them to a new \
                 `run` as `initial_weights`",
                run.display(),
                changes.join("; ")
            );
        }
        Ok(())
    }

    /// [`Self::identity`], without the precision, the first weights, and what only says how far a step goes.
    fn what_carries_over(&self) -> Value {
        let (mut all, optimizer) = (self.identity(), &self.job.optimizer);
        (all["training"]["precision"], all["training"]["layer_precision"]) = Default::default();
        (all["training"]["sampled_steps"], all["training"]["sampled_rows"]) = Default::default();
        all["model"]["initial_weights_for"] = Value::Null;
        let is_rmsprop = optimizer.kind == OptimizerKind::RmsProp;
        all["optimizer"] = json!({
            "kind": optimizer.kind,
            "predict_weights": optimizer.predict_weights,
            "adamw.params": optimizer.adamw.iter().flat_map(|it| &it.params).collect::<BTreeSet<_>>(),
            "moments (by momentum and amsgrad)": Optimizer::moments(optimizer),
            "max_precond_dim": (optimizer.kind == OptimizerKind::Soap).then(|| optimizer.max_precond_dim()),
            // Either gives RMSprop both of their moments.
            "momentum (whether any)": is_rmsprop && optimizer.each_group().any(|it| it.momentum != 0.0),
            "centered": is_rmsprop && optimizer.each_group().any(|it| it.centered == Some(true)),
        });
        all
    }

    /// A module's operations depend on the build that traced it and on its first weights. Its signature does not.
    fn has_model_of(&self, old: &Self) -> bool {
        let [new, old] = [self, old].map(|it| &it.model);
        let [ours, theirs] = [new, old].map(|model| {
            let tensors = model.parameters.iter().map(|it| (&it.name, (&it.shape, discriminant(&it.role))));
            (BTreeMap::from_iter(tensors), &model.signature, &model.loss)
        });
        let is_told_apart = self.job.model.graph.is_none() || !new.signature.is_empty();
        ours == theirs && (is_told_apart || new.nodes == old.nodes)
    }

    /// Takes from the run's `earlier` subject what no job file says.
    ///
    /// A run that has inherited its epochs never used first weights, so it keeps those that it has on record.
    pub fn carry_on(&mut self, earlier: &Self) {
        (self.inherited, self.lineage) = (earlier.inherited.clone(), Lineage::of(earlier));
        self.restored.clone_from(&earlier.restored);
        self.needs_third_holders = earlier.needs_third_holders;
        self.keep_record_of_import(earlier);
        if self.inherited.is_some() && self.initial != earlier.initial && self.has_model_of(earlier) {
            (self.initial, self.model) = (earlier.initial, earlier.model.clone());
            self.job.model.initial_weights_for.clone_from(&earlier.job.model.initial_weights_for);
            self.arithmetic = Some(Arithmetic::of(self));
        }
    }

    /// Goes on with what import had done when the run began. No weight depends on it, but what a new graph needs does.
    fn keep_record_of_import(&mut self, earlier: &Self) {
        if !self.dataset.trains_like(&earlier.dataset) {
            return;
        }
        if self.dataset.preparation != earlier.dataset.preparation {
            stratum_base::warn(format_args!(
                "{} says that it was imported with other options than the run's dataset; the run keeps its own record of them",
                self.job.dataset
            ));
        }
        let now = std::mem::replace(&mut self.dataset, earlier.dataset.clone());
        // An earlier import did not look for this.
        if let Some((kept, now)) = self.dataset.pairs.as_mut().zip(now.pairs) {
            kept.symmetric_but_for_types |= now.symmetric_but_for_types;
        }
    }

    /// What the manifests of its checkpoints call it. Jobs that may resume each other's runs have the same.
    pub fn job_id(&self) -> String {
        let all = json!([self.identity(), self.model, self.initial]);
        format!("{:.32x}", Sha256::digest(all.to_string()))
    }

    /// The keys that decide the weights. Files count by their contents, not their places.
    fn identity(&self) -> Value {
        let Job { model, optimizer, training, .. } = &self.job;
        let mut all = json!({
            "dataset": format!("fingerprint {}", self.dataset.fingerprint),
            "model": ModelSpec { graph: None, initial_weights: None, weights_by_position: false, ..model.clone() },
            "optimizer": optimizer,
            "training": {
                "batches_per_epoch": training.batches_per_epoch,
                "staleness": self.job.staleness_bound(),
                "precision": training.precision,
                "layer_precision": training.layer_precision,
                "seed": training.seed,
                "class_weights": training.class_weights,
                "loss": self.dataset.pairs.as_ref().map(|_| training.link_loss()),
                "negatives": training.negatives,
                // The best epoch so far was chosen by these.
                "best_by": training.best_by,
                "eval_negatives": training.eval_negatives,
                "metric": training.metric.filter(|_| training.best_by == BestBy::ValScore),
            },
        });
        // A job without them keeps the id that it has always had.
        if training.sampled_steps > 0 {
            all["training"]["sampled_steps"] = training.sampled_steps.into();
            all["training"]["sampled_rows"] = training.sampled_rows().into();
        }
        all
    }
}

/// Adds a sentence to `changes` for each value under `key` that differs.
pub fn differences(key: &str, before: &Value, now: &Value, changes: &mut Vec<String>) {
    match (before.as_object(), now.as_object()) {
        (Some(old), Some(new)) => {
            for name in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
                let key = if key.is_empty() { name.clone() } else { format!("{key}.{name}") };
                differences(&key, &before[name], &now[name], changes);
            }
        }
        _ if before != now && key == "training.loss" => {
            changes.push(format!("`{key}` was {before} and is now {now} (left out, it follows `metric`)"))
        }
        _ if before != now => changes.push(format!("`{key}` was {before} and is now {now}")),
        _ => {}
    }
}

impl Assignment {
    /// Whether one host would take seconds to send it to all its machines. A tile or a mirror takes two or three bytes.
    pub fn is_heavy(&self) -> bool {
        (self.plan.listed.count() + self.plan.owners.len() as u64) * self.spec.machines.len() as u64 > 1 << 27
    }

    /// Gives each of the plan's machines a slot. The id, etcd and what has been reported are left to fill in.
    pub fn new(subject: Subject, planned: &Planned, resources: Resources, goal: Goal) -> Self {
        let plan = planned.plan.clone();
        let nodes_on = |index| {
            let cells = (0..).zip(&plan.cells).filter(move |(_, cell)| cell.machine == index);
            cells.map(|(node, _)| NodeId(node)).collect::<Vec<_>>()
        };
        let machines = (0..).zip(&resources.machines);
        let mut machines: Vec<_> =
            machines.map(|(index, it)| (index as usize, it, nodes_on(index))).collect();
        // A machine without nodes is a spare, unless the plan needs its disk for copies.
        let is_spare = |index: usize| planned.needs[index] == Room::default();
        machines.sort_by_key(|(index, _, nodes)| (nodes.is_empty(), is_spare(*index)));
        let slots = machines.iter().filter(|(index, ..)| !is_spare(*index)).count();
        let needs = machines[..slots].iter().map(|(index, ..)| planned.needs[*index]).collect();
        let rooms = Vec::from_iter(machines[..slots].iter().map(|&(index, ..)| resources.room_of(index)));
        let mut machines =
            Vec::from_iter(machines.into_iter().map(|(_, it, nodes)| (Machine::from(&*it.name), nodes)));
        let others = machines.split_off(slots).into_iter().map(|(name, _)| name).collect();
        let (machines, slots) = machines.into_iter().unzip();
        let mut spec = RunSpec {
            leeway: None,
            origin: None,
            earlier_slots: None,
            rivals: Vec::new(),
            id: AssignmentId::default(),
            goal,
            copies: subject.job.cluster.copies() as usize,
            third_holders: planned.prediction.third_holders,
            is_inherited: subject.inherited.is_some(),
            needs,
            stages: plan.stages(),
            slots,
            machines,
            others,
            newcomers: Vec::new(),
            gone: Vec::new(),
            returned: None,
            leave: None,
            reported: None,
            replace_after: subject
                .job
                .cluster
                .replace_after_seconds
                .map(|seconds| Duration::from_secs(seconds.min(NEVER_SECONDS))),
            planned_epoch_seconds: planned.prediction.epoch_seconds,
            site_etcd: subject.job.cluster.etcd.is_some(),
        };
        if subject.job.cluster.launcher.outlives_the_command() {
            spec.leeway = Leeway::of(&spec, planned.prediction.peak_node_bytes, &rooms);
        }
        Self {
            spec,
            subject,
            plan,
            resources,
            node_seconds: planned.node_seconds.clone(),
            issued_for: None,
            task: None,
            etcd: None,
            resumes: None,
            verdicts: Verdicts::default(),
            is_farewell: false,
        }
    }

    /// The run's own assignment, with its job and goal, whatever errand the machines are on.
    pub fn standing(&self) -> &Self {
        self.resumes.as_deref().unwrap_or(self)
    }

    /// An errand with this one's plan and another `goal`, after which the machines come back to this.
    pub fn errand(&self, goal: Goal, task: Option<Task>) -> Self {
        let spec = RunSpec { goal, ..self.spec.clone() };
        Self { spec, task, resumes: Some(self.standing().clone().into()), ..self.clone() }
    }

    /// The machines that `placement` gives nodes, by their numbers in the plan.
    pub fn machines_by_number<'p>(&self, placement: &'p [Machine]) -> BTreeMap<u32, &'p Machine> {
        let slots = self.spec.slots.iter().zip(placement);
        slots
            .filter_map(|(nodes, name)| Some((self.plan.cells[nodes.first()?.index()].machine, name)))
            .collect()
    }

    /// Hands each slot to the machine that `placement` has in it, for an assignment that follows this one.
    ///
    /// A spare may be smaller than the machine that it has replaced, so later plans count on no more than `room_of` it.
    pub fn readdress(&mut self, placement: &[Machine], room_of: impl Fn(&Machine) -> Option<Room>) {
        let before = self.resources.machines.clone();
        let names = self.resources.machines.iter_mut().map(|machine| &mut machine.name);
        rename(names, &self.spec.machines, placement);
        for (now, _) in
            self.resources.machines.iter_mut().zip(before).filter(|(now, then)| now.name != then.name)
        {
            if let Some(room) = room_of(&now.name.as_str().into()) {
                now.hardware.memory_bytes = now.hardware.memory_bytes.min(room.memory_bytes);
                now.hardware.disk_bytes = now.hardware.disk_bytes.min(room.disk_bytes);
                now.hardware.disk = None;
            }
        }
        self.spec.readdress(placement);
    }

    /// The same plan with its nodes where `spec` has them, which the machines have made of this one's in the state `run`.
    pub fn resized(&self, spec: RunSpec, run: &RunState) -> Self {
        let (mut next, resizing) = (self.clone(), run.resizing.as_ref());
        let room_of = |machine: &Machine| resizing?.rooms.get(machine).copied();
        let issued_for = next.issued_for.get_or_insert_with(|| self.resources.machines.clone());
        if let Some(whole) = resizing.and_then(|it| it.whole.as_ref()) {
            (next.resources.machines, next.spec) = (issued_for.clone(), spec.issued().clone());
            next.readdress(whole, room_of);
        } else {
            next.readdress(&run.placement, room_of);
            next.resources.machines.retain(|it| run.overdue.iter().all(|lost| lost.as_str() != it.name));
        }
        for (index, machine) in (0..).zip(&next.resources.machines) {
            for node in spec.nodes_on(&spec.machines, &machine.name.as_str().into()) {
                next.plan.cells[node.index()].machine = index;
            }
        }
        Self { spec, ..next }
    }

    /// What to tell of a node that has failed, if the plan is another build's and this one needs more for it than the cap.
    pub fn outgrown_by(&self, node: NodeId) -> Option<String> {
        let Self { subject: Subject { job, model, dataset: meta, arithmetic, .. }, plan, resources, .. } =
            self;
        if arithmetic.as_ref().is_some_and(Arithmetic::is_ours) {
            return None;
        }
        let (training, layers) = (&job.training, plan.layers[plan.cell_of(node).1.index()].clone());
        let tape = Tape::for_job(model, training, meta.labels);
        let program = Program::compile(model, &tape, layers, &plan.stash);
        let workload = Workload { meta, model, training, optimizer: &job.optimizer, tls: job.cluster.tls() };
        let bytes = workload.demand(plan, node, &program).budget().memory_bytes();
        (bytes > resources.cap_bytes).then(|| {
            format!(
                "another build made the run's plan, for which this one needs up to {} in a node whose cap is {}; run \
                 `stratum train`, which plans anew and loses no saved epoch",
                ByteSize(bytes),
                ByteSize(resources.cap_bytes)
            )
        })
    }
}

/// Gives each slot's machine the name of the one that has the slot now. An idle machine that has taken a slot gets the
/// name of one that has none any more, so no name comes twice, even if machines have moved along a chain of slots.
fn rename<'n>(names: impl Iterator<Item = &'n mut String>, before: &[Machine], now: &[Machine]) {
    let mut freed = before.iter().filter(|machine| !now.contains(machine));
    for name in names {
        let is_named = |machine: &Machine| machine.as_str() == name;
        let other = match before.iter().position(is_named) {
            Some(slot) => now.get(slot),
            None if now.iter().any(is_named) => freed.next(),
            None => None,
        };
        if let Some(other) = other {
            *name = other.to_string();
        }
    }
}

#[test]
fn no_machine_is_named_twice_after_any_change_of_slots() {
    let machines = |names: &str| Vec::from_iter(names.split(' ').map(Machine::from));
    for (known, before, now, expected) in [
        ("a b c idle", "a b c", "a new c", "a new c idle"),
        ("a b c idle", "a b c", "a idle c", "a idle c b"),
        ("m0 m6 m2 m3", "m0 m6 m2 m3", "m6 m4 m0 m3", "m6 m4 m0 m3"),
        ("idle a b", "a b", "b idle", "a b idle"),
    ] {
        let mut names = Vec::from_iter(known.split(' ').map(String::from));
        rename(names.iter_mut(), &machines(before), &machines(now));
        assert_eq!(names.join(" "), expected);
    }
}
