//! Training a saved epoch again, from the one before it and on another plan.
//!
//! A job has one possible history, so any difference proves a fault: a bit that flipped where no checksum looks, a
//! processor that is wrong now and then, or a bug that depends on the plan. The run's own machines do the work, so
//! this serves runs of any size. To the coordinator it is a prediction, and so it can save nothing.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use stratum_archive::{Place, digest_of, latest_saved, record_of};
use stratum_base::timeouts::{RECONNECT, REPLACE_AFTER};
use stratum_base::{BadInput, Refused, bad_input};
use stratum_cluster::arithmetic::Arithmetic;
use stratum_cluster::assignment::{Assignment, Subject};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::SLURM;
use stratum_cluster::verdicts::Recomputed;
use stratum_cluster::{disk, events};
use stratum_control::Task;
use stratum_job::{Job, Launcher, PlanSpec, Stash};
use stratum_model::shard::Snapshot;
use stratum_protocol::{Epoch, Goal, Machine, Record, listed};

use crate::backup::{Backups, send_verdict};
use crate::checks::{Agenda, Checks};
use crate::counting::{ClusterGraph, need_to_plan};
use crate::machines::plan;
use crate::pass::{borrow_machines, find_run};
use crate::sbatch;
use crate::session::Session;
use crate::train::origin::check_is_no_copy;
use crate::watched::Watched;
use crate::{News, User};

const DIFFERED_ONCE: &str = "the epoch came out otherwise once, and the attempt that would decide failed";

/// `stratum verify --recompute`. `pins` choose the other plan, and `dataset` is for one that has moved.
pub fn recompute(
    run: &Path,
    epoch: Epoch,
    pins: Option<PlanSpec>,
    dataset: Option<String>,
    user: &User,
) -> Result<Recomputed> {
    let (folder, assignment) = find_run(run, dataset, &|| user.go_on())?;
    let job = assignment.subject.job.clone();
    check_is_no_copy(&folder, &job, &crate::places::noted(&job, &folder))?;
    let verdict_file = format!("{SLURM}/recomputed.json");
    if let Some(it) = assignment.subject.inherited.as_ref().filter(|it| (1..=it.epoch).contains(&epoch)) {
        bad_input!("epoch {epoch} was taken over from {}, so recompute it in that run", it.run);
    }
    let record = recomputable(run, epoch)?;
    // Under other arithmetic a sound epoch would differ, and be marked as wrong.
    let now = Arithmetic::of(&assignment.subject);
    now.require_same(&assignment.subject, run)?;
    now.warn_unless_comparable(&assignment.subject);
    if sbatch::is_needed(&job.cluster) {
        let grid = pins.iter().flat_map(|pins| [("partitions", pins.partitions), ("stages", pins.stages)]);
        let grid = grid.filter_map(|(flag, count)| Some(format!("--{flag}={}", count?)));
        let options = [format!("--recompute={epoch}"), format!("--dataset={}", job.dataset)];
        sbatch::recompute(&job, &folder, options.into_iter().chain(grid).collect(), user)?;
        return folder.read(&verdict_file)?.context("the Slurm job left no result");
    }
    let _lock = folder.lock().context("to recompute epochs while a run trains, set `recompute_every`")?;
    let dataset = user.open(&job.dataset, need_to_plan(&job))?;
    if !dataset.meta().trains_like(&assignment.subject.dataset) {
        bad_input!(
            "{} is not the dataset that the run was trained on; name that with --dataset",
            job.dataset
        );
    }
    let checked = user.check_dataset(
        &job.dataset,
        &dataset,
        Some(&job),
        job.cluster.launcher != stratum_job::Launcher::Local,
    )?;
    let (mut session, assignment) = borrow_machines(folder, assignment, checked, user)?;
    let dataset = session.graph(&assignment.subject.job, dataset);
    let other = match pins {
        Some(pins) => on_next_machines(&assignment, &dataset, pins)?,
        None => another_plan(std::slice::from_ref(&assignment), &dataset)?,
    };
    let verdict = session.recompute(&assignment, &dataset, &record, other)?;
    let is_news = session.verdicts.record(verdict);
    if is_news {
        session.issue(assignment)?;
        session.file_assignment();
        session.await_uptake()?;
        session.retire_etcd()?;
    }
    session.end_errand()?;
    if job.cluster.launcher == Launcher::Slurm && session.folder.path(SLURM).exists() {
        session.folder.write(&verdict_file, &verdict)?;
    }
    if is_news {
        let (folder, job) = (session.folder.clone(), session.assignment().subject.job.clone());
        session.backups = Backups::start_as(&folder, &job, true)?;
        session.complete_backup()?;
        // Ctrl-C must not keep a mark from the backup.
        let sending = background("backup", move || send_verdict(&folder, &job, verdict, record));
        while !sending.is_finished() {
            session.pump()?;
        }
        if let Err(error) = sending.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
            user.warn(format_args!("the backup may lack this verdict: {error:#}"));
        }
    }
    session.try_to_give_back_machines();
    Ok(verdict)
}

/// The record of `epoch`, if that is saved and the saved epoch before it is still kept.
fn recomputable(run: &Path, epoch: Epoch) -> Result<Record> {
    let place = Place { run: run.into(), join: None };
    let latest = latest_saved(&place, None)?.epoch;
    if !(1..=latest).contains(&epoch) {
        bad_input!("epoch {epoch} cannot be recomputed: the run has trained epochs 1 to {latest}");
    }
    let record = record_of(&place, epoch)?;
    latest_saved(&place, Some(record.first_epoch() - 1)).map(|_| record).map_err(|error| {
        match error.downcast::<BadInput>() {
            Ok(why) => BadInput(format!("epoch {epoch} is trained from the one before, but {why}")).into(),
            Err(other) => other,
        }
    })
}

impl Session<'_> {
    /// `recompute_every`: pauses the run, and trains the epochs that are due again, until one is wrong. Whatever
    /// comes of it, the machines may be left on an errand.
    pub fn pause_to_recompute(
        &mut self,
        checks: &mut Checks,
        dataset: &Arc<ClusterGraph>,
        has_finished: bool,
    ) -> Result<()> {
        let original = self.as_placed();
        // Planning may take minutes, in which the run trains on.
        let other = self.plan_another(vec![original.clone()], dataset)?;
        ensure!(original.spec.machines == self.placement(), "a machine was replaced");
        self.issue(original.errand(Goal::Rest, None))?;
        self.await_rest(RECONNECT)?;
        let folder = self.folder.clone();
        // Emulated machines' stores are theirs alone to read.
        let is_emulated = original.subject.job.cluster.launcher == Launcher::Local;
        let collected = move || {
            let stores = if is_emulated { folder.kept().into() } else { folder.stores() };
            Ok(Vec::from_iter(stores.into_iter().map(|(_, path)| disk::store_at(path).epochs())))
        };
        let collected = self.meanwhile(collected)?;
        let Agenda { records, mut missed, .. } = self.agenda(checks, &collected, has_finished)?;
        ensure!(!records.is_empty(), "the machines have not told of their epochs");
        for record in records {
            let began = std::time::Instant::now();
            let verdict = self.recompute(&original, dataset, &record, other.clone())?;
            (self.user.tell)(News::Checked(record.epoch, began.elapsed()));
            checks.settle(record.epoch);
            self.tell_missed(
                &Vec::from_iter(missed.extract_if(.., |due| *due <= record.epoch)),
                record.epoch,
            );
            // The folder has it before the user does, unless its disk hangs.
            self.last_check = Some(verdict);
            self.file_assignment();
            self.linger(RECONNECT, |session| session.files.is_idle())?;
            self.user.note(verdict.to_string());
            self.record(&events::Event::Recomputed(verdict));
            if self.verdicts.record(verdict) {
                break;
            }
        }
        Ok(())
    }

    /// What can be checked from the machines' epochs and those `collected`. It fails while more is worth waiting for.
    fn agenda(
        &mut self,
        checks: &mut Checks,
        collected: &[BTreeSet<Epoch>],
        has_finished: bool,
    ) -> Result<Agenda> {
        let look = |session: &Self, checks: &Checks| {
            let (held, _) = crate::restore::holdings(&session.statuses);
            let is_held = |epoch| collected.iter().chain([&held]).any(|epochs| epochs.contains(&epoch));
            session.monitor.as_ref().map(|it| checks.agenda(it.commit_log(), is_held)).unwrap_or_default()
        };
        // A run that has finished has no later epoch to try again at.
        let patience = if has_finished { REPLACE_AFTER } else { Duration::ZERO };
        self.linger(patience, |it| !look(it, checks).lacks_a_kept_epoch || it.away().is_empty())?;
        let (agenda, away) = (look(self, checks), self.away());
        ensure!(
            has_finished || away.is_empty() || !checks.awaits_holders(self.clock.now(), &agenda),
            "no machine that answers has an epoch that a check starts from; it is tried again, as one may be on {}",
            listed(&away)
        );
        Ok(agenda)
    }

    /// The machines that are not heard, and that the user has not given up.
    fn away(&self) -> Vec<Machine> {
        let is_away = |it: &&Machine| !self.statuses.contains_key(*it) && !self.losses.gone.contains(*it);
        self.roster().contacts().keys().filter(is_away).cloned().collect()
    }

    fn tell_missed(&mut self, missed: &[Epoch], checked: Epoch) {
        let (epoch, which) = match *missed {
            [] => return,
            [only] => (only, "the epoch before it is".into()),
            [first, .., last] => {
                (first, format!("the epochs before it and before the others due up to {last} are"))
            }
        };
        self.tell_unchecked(epoch, format!("{which} no longer kept, so epoch {checked} was checked instead"));
    }

    /// Tells that `epoch` was due to be trained again, and was not.
    pub fn tell_unchecked(&mut self, epoch: Epoch, reason: String) {
        self.user.warn(format_args!("the check of epoch {epoch} could not be made: {reason}"));
        self.record(&events::Event::NotRecomputed { epoch, reason });
    }

    fn plan_another(&mut self, used: Vec<Assignment>, dataset: &Arc<ClusterGraph>) -> Result<Assignment> {
        let dataset = dataset.clone();
        self.meanwhile(move || another_plan(&used, &dataset))
    }

    /// Trains an epoch again on the `other` plan.
    ///
    /// One difference does not say which result is wrong, so then it is done once more, on a third plan.
    fn recompute(
        &mut self,
        original: &Assignment,
        dataset: &Arc<ClusterGraph>,
        record: &Record,
        mut other: Assignment,
    ) -> Result<Recomputed> {
        let (epoch, base) = (record.epoch, record.first_epoch() - 1);
        let (place, saved) = (Place { run: self.folder.0.clone(), join: None }, record.clone());
        let saved_digest = self.meanwhile(move || digest_of(&place, &saved))?;
        let mut used = vec![original.clone()];
        loop {
            let attempts = used.len() as u32;
            (other.spec.goal, other.task) = (Goal::Predict(base), Some(Task::Recompute));
            other.resumes = Some(original.clone().into());
            let training = &mut other.subject.job.training;
            (training.epochs, training.save_every, training.eval_every) = (epoch, epoch, 0);
            let (partitions, stages) = (other.plan.partitions(), other.plan.stages());
            self.user.note(format!("training epoch {epoch} again, on {partitions} x {stages} nodes"));
            self.name_others(&mut other);
            let result = self.run_pass(&other).and_then(|()| self.identify_result());
            let (sha256, digest) = if attempts > 1 { result.context(DIFFERED_ONCE) } else { result }?;
            let same = sha256 == record.weights_sha256 && saved_digest.is_none_or(|saved| saved == digest);
            if same && attempts > 1 {
                self.user.warn(format_args!(
                    "epoch {epoch} is right, but one attempt to train it again went wrong; \
                     test the machines' memory and processors"
                ));
            }
            if same || attempts > 1 {
                return Ok(Recomputed { epoch, base, same, attempts, partitions, stages });
            }
            used.push(other);
            self.user.note(format!("epoch {epoch} came out otherwise, so a third plan decides"));
            other = self.plan_another(used.clone(), dataset).context(DIFFERED_ONCE)?;
        }
    }

    /// The hash of the weights that the nodes have just made, and the digest of their whole state.
    fn identify_result(&mut self) -> Result<(String, u64)> {
        let (assignment, folder) = (self.assignment(), self.folder.0.clone());
        let results = assignment.spec.slots.iter().flatten().map(|&node| self.result_of(node));
        let results = results.collect::<Result<Vec<_>>>()?;
        self.meanwhile(move || {
            let (scratch, mut paths) = (disk::scratch_in(&folder, ".weights-")?, Vec::new());
            for result in results {
                let path = scratch.path().join(paths.len().to_string());
                result.copy_into(&mut File::create(&path)?)?;
                // The result of a node that has no shard is empty.
                paths.extend((path.metadata()?.len() > 0).then_some(path));
            }
            let snapshot = Snapshot::open(&paths)?;
            Ok((snapshot.sha256()?, snapshot.digest()))
        })
    }
}

/// A plan that fits and is none of those `used`, of which the first is the run's own.
///
/// Other partitions share the least with it. But a job may fit in one way only, and then every node is at least on
/// another machine.
fn another_plan(used: &[Assignment], dataset: &ClusterGraph) -> Result<Assignment> {
    let original = &used[0];
    let (partitions, stages) = (original.plan.partitions(), original.plan.stages());
    let grid = |partitions, stages| PlanSpec { partitions: Some(partitions), stages, ..PlanSpec::default() };
    let same_grid = grid(partitions, Some(stages));
    let choices = [
        grid(partitions - 1, None),
        grid(partitions + 1, None),
        grid(partitions, Some(stages - 1)),
        grid(partitions, Some(stages + 1)),
        PlanSpec { stash: Some(Stash::Recompute), ..same_grid.clone() },
        PlanSpec { stash: Some(Stash::Spill), ..same_grid },
    ];
    let is_new = |other: &Assignment| {
        used.iter().all(|it| (&it.plan, &it.spec.machines) != (&other.plan, &other.spec.machines))
    };
    let possible = choices.into_iter().filter(|pins| pins.partitions != Some(0) && pins.stages != Some(0));
    let mut found = possible
        .chain([original.subject.job.plan.clone()])
        .filter_map(|pins| on_next_machines(original, dataset, pins).ok());
    let again = used.last().filter(|_| used.len() > 1).cloned();
    match found.find(is_new).or(again) {
        Some(other) => Ok(other),
        None => bail!(Refused("no other plan fits the run's machines, so nothing can be recomputed".into())),
    }
}

/// Plans with `pins`, and with each machine in the place of the one before it, whose spare tiles it has.
fn on_next_machines(original: &Assignment, dataset: &ClusterGraph, pins: PlanSpec) -> Result<Assignment> {
    let (job, mut resources) =
        (Job { plan: pins, ..original.subject.job.clone() }, original.resources.clone());
    resources.machines.rotate_left(1);
    let subject = Subject { job, ..original.subject.clone() };
    Ok(plan(&subject, dataset, resources, original.spec.goal)?.0)
}
