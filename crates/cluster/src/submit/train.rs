//! `stratum train`: begin or resume a run, and follow it to its end.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, anyhow};
use stratum_base::timeouts::{RECONNECT, SILENCE};
use stratum_base::{Corrupt, Diverged, bad_input, warn};
use stratum_graph::Dataset;
use stratum_job::{Job, Launcher};
use stratum_planner::{Prediction, Resources};
use stratum_protocol::monitor::Event;
use stratum_protocol::{Cause, CommitLog, Epoch, Goal, Stall, Time};
use stratum_supply::Need;

use super::launcher::sbatch;
use super::machines::{check_machines, emulated_machines, plan};
use super::new_graph::record_names;
use super::replan::{Replanned, Replanner};
use super::session::Session;
use super::{News, User};
use crate::assignment::{Assignment, Subject, training};
use crate::disk::store_at;
use crate::events::{self, Log};
use crate::process::give_back_memory;
use crate::run_folder::{ASSIGNMENT, DATASET, EVENTS, JOB, KEPT, PLAN, REFERENCE_MACHINE, RunFolder};

/// What the user allows a run that cannot go on by itself.
#[derive(Clone, Debug, Default)]
pub struct Recovery {
    /// To go back to an older epoch, if no good copy of the latest is left.
    pub redo_lost: bool,
    /// To found a new etcd, as most of the old one's members are gone for good.
    pub new_etcd: bool,
    /// Machines of which the user has made sure that they are not running.
    pub gone: Vec<String>,
}

/// Trains `job` to its end, and returns its commit log.
pub fn train(job: &Job, Recovery { redo_lost, new_etcd, gone }: Recovery, user: &User) -> Result<CommitLog> {
    let dataset = stratum_supply::open(&job.dataset, Need::Structure)?;
    let subject = Subject::new(job, dataset.meta())?;
    let (folder, goal) = (RunFolder(job.run.clone()), Goal::Train(training(job, redo_lost)));
    job.cluster.machines.map_or(Ok(()), |machines| check_machines(job, machines as usize))?;
    subject.check_initial_weights()?;
    check_folder(&folder, &subject)?;
    if sbatch::is_needed(&job.cluster) {
        sbatch::train(&subject, redo_lost, user)?;
        return Ok(store_at(folder.path(KEPT)).survey(0).commit_log);
    }
    // A job that is refused leaves no folder behind, and one that cannot resume is not planned in vain.
    let early_lock = folder.path(EVENTS).exists().then(|| claim(&folder, &subject)).transpose()?;
    let planned = (job.cluster.launcher == Launcher::Local).then(|| -> Result<_> {
        job.cluster.etcd.as_ref().map_or_else(|| crate::etcd::binary().map(drop), |_| Ok(()))?;
        plan(&subject, &dataset, Resources::local(job)?, goal)
    });
    let planned = planned.transpose()?;
    let _lock = early_lock.map_or_else(|| claim(&folder, &subject), Ok)?;
    // A job that the machines may yet refuse does not replace one that they have accepted.
    if !folder.path(ASSIGNMENT).exists() {
        folder.write_durably(JOB, job)?;
    }
    folder.write_durably(DATASET, dataset.meta())?;
    let log = Log::open(&folder.path(EVENTS))?;
    if let (saved, asked) = (log.state().told.epoch, job.training.epochs)
        && saved > asked
    {
        warn(format_args!(
            "[training] epochs is {asked}, and the run has saved {saved} already, so its latest weights stay those of \
             epoch {saved}"
        ));
    }
    let verdict = log.state().recomputed.filter(|_| job.training.recompute_every > 0);
    verdict.map_or(Ok(()), |verdict| verdict.require_same())?;
    let (mut session, dataset) = (Session::open(job, folder, user)?, Arc::new(dataset));
    session.log = Some(log);
    let replanner = Replanner::new(dataset.clone(), session.client.clone());
    let mut run = Run { session, dataset, replanner, checked: verdict.map_or(0, |verdict| verdict.epoch) };
    run.session.offer_initial(&subject);
    match planned {
        Some((mut assignment, prediction)) => {
            let machines = emulated_machines(&mut assignment, &run.session.folder);
            user.note(format!(
                "{} machines are emulated on this host, so the copies of each epoch share one physical disk",
                machines.len()
            ));
            run.session.emulate(job, &machines)?;
            run.issue(assignment, Some(prediction))?;
        }
        None => run.join_real_machines(&subject, goal, new_etcd.then_some(&gone))?,
    }
    run.follow()
}

/// Fails unless the folder is free, or the run in it is this job's.
fn check_folder(folder: &RunFolder, subject: &Subject) -> Result<()> {
    folder.check_is_ours()?;
    if folder.machine(REFERENCE_MACHINE).exists() {
        bad_input!("{} holds a reference's results; name another `run`", folder.0.display());
    }
    folder.assignment()?.map_or(Ok(()), |earlier| subject.check_resumes(&earlier.subject))
}

/// Locks the folder, and checks it again, as another command may have had it meanwhile.
fn claim(folder: &RunFolder, subject: &Subject) -> Result<std::fs::File> {
    let lock = folder.lock()?;
    check_folder(folder, subject).map(|()| lock)
}

struct Run<'a> {
    session: Session<'a>,
    dataset: Arc<Dataset>,
    replanner: Replanner,
    /// The epoch that was last recomputed, or the latest when that could not be done.
    checked: Epoch,
}

impl Run<'_> {
    fn issue(&mut self, assignment: Assignment, prediction: Option<Prediction>) -> Result<()> {
        if let Some(prediction) = prediction {
            (self.session.user.tell)(News::Planned(&prediction));
            self.session.folder.write_durably(PLAN, &prediction)?;
        }
        self.session.folder.write_durably(JOB, &assignment.subject.job)?;
        record_names(&self.session.folder, &assignment.subject)?;
        self.session.issue(assignment)?;
        self.session.folder.write_durably(ASSIGNMENT, &self.session.assignment())
    }

    /// Follows machines that are already at this job, and gives any others a new assignment.
    fn join_real_machines(
        &mut self,
        subject: &Subject,
        goal: Goal,
        new_etcd: Option<&[String]>,
    ) -> Result<()> {
        let found = self.session.find_cluster(&subject.job, new_etcd)?;
        found.assignment.as_ref().map_or(Ok(()), |theirs| subject.check_resumes(&theirs.subject))?;
        let (mut assignment, prediction) =
            match found.assignment.filter(|theirs| theirs.subject.runs_like(subject)) {
                Some(theirs) if found.is_live && theirs.spec.goal == goal => {
                    self.session
                        .user
                        .note("the machines are already training this job, and are followed from here");
                    self.session.folder.write_durably(ASSIGNMENT, &theirs)?;
                    return self.session.follow(theirs);
                }
                Some(mut theirs) if !self.session.can_grow(&theirs)? => {
                    if found.is_live {
                        self.session.readdress(&mut theirs);
                    }
                    (Assignment { subject: subject.clone(), ..theirs }, None)
                }
                _ => {
                    let resources = self.session.measure_machines(&subject.job)?;
                    plan(subject, &self.dataset, resources, goal)
                        .map(|(new, prediction)| (new, Some(prediction)))?
                }
            };
        assignment.spec.goal = goal;
        self.session.name_others(&mut assignment);
        self.issue(assignment, prediction)
    }

    fn follow(&mut self) -> Result<CommitLog> {
        let mut usage_due = Time::ZERO;
        while !self.session.user.has_interrupted() {
            let events = self.session.pump()?;
            let recomputes = self.recomputes_after(&events);
            for event in events {
                match event {
                    // A run has not finished until its last check has passed.
                    Event::Finished(_) if recomputes => {}
                    Event::Finished(last) => {
                        self.session.close_log(&events::Event::finished(&last))?;
                        self.session.retire_etcd()?;
                        return self.session.collect_results();
                    }
                    Event::Failed(stall) => return Err(self.fail(failure(stall))),
                    event => self.replanner.hear(&event),
                }
            }
            if recomputes {
                self.pause_to_recompute()?;
            }
            self.replan()?;
            if self.session.clock.now() >= usage_due {
                usage_due = self.session.clock.now() + RECONNECT;
                // The report page can do without, and a full disk is no reason to stop.
                let _ = self.session.write_usage();
                give_back_memory();
            }
        }
        self.stop()
    }

    /// Whether `events` save or finish, with an epoch that `recompute_every` asks for still unchecked.
    fn recomputes_after(&self, events: &[Event]) -> bool {
        let every = self.session.assignment().subject.job.training.recompute_every;
        let latest = events.iter().rev().find_map(|event| match event {
            Event::Saved(record) | Event::Finished(record) => Some(record.epoch),
            _ => None,
        });
        latest.is_some_and(|latest| latest.checked_div(every) > self.checked.checked_div(every))
    }

    /// Lends the machines to a recomputation, and then trains on. A check that cannot be made is put off until the next.
    fn pause_to_recompute(&mut self) -> Result<()> {
        let mut original = Assignment::clone(&self.session.assignment());
        match self.session.pause_to_recompute(&mut original, &self.dataset) {
            Ok(verdict) => {
                self.checked = verdict.epoch;
                self.session.user.note(verdict.to_string());
                self.session.record(&events::Event::Recomputed(verdict));
                verdict.require_same().map_err(|wrong| self.fail(wrong.into()))?;
            }
            Err(error) => {
                self.checked = self.session.told().epoch;
                warn(format_args!("the check after epoch {} could not be made: {error:#}", self.checked));
            }
        }
        self.issue(original, None)
    }

    /// Ends the run for this `reason`, which no later trouble may hide.
    fn fail(&mut self, reason: anyhow::Error) -> anyhow::Error {
        let saved = self.session.told().epoch;
        let _ = self.session.close_log(&events::Event::Failed { reason: reason.to_string() });
        let _ = self.session.retire_etcd();
        self.release_machines(saved);
        reason
    }

    fn replan(&mut self) -> Result<()> {
        let Some(Replanned { mut assignment, prediction, reason, .. }) = self.replanner.poll(&self.session)
        else {
            return Ok(());
        };
        let (epoch, Prediction { partitions, stages, .. }) = (self.session.told().epoch, &prediction);
        self.session.user.note(format!("replanned after epoch {epoch}: {reason}"));
        self.session.record(&events::Event::Replanned {
            epoch,
            partitions: *partitions,
            stages: *stages,
            reason,
        });
        self.session.name_others(&mut assignment);
        self.issue(assignment, Some(prediction))
    }

    /// For a run that ends early, whose own reason must not be hidden by trouble here.
    fn release_machines(&mut self, saved: Epoch) {
        let known = self.session.monitor.as_ref().map_or(0, |monitor| monitor.commit_log().next_epoch());
        let released = match saved >= known.max(1) {
            true => Err(anyhow!("none of them has told of epoch {saved}")),
            false => self.session.release_machines(),
        };
        if let Err(error) = released {
            self.session
                .user
                .note(format!("the machines are left running, with the saved epochs: {error:#}"));
        }
    }

    fn stop(&mut self) -> Result<CommitLog> {
        let assignment = self.session.assignment();
        let launcher = assignment.subject.job.cluster.launcher;
        if launcher.outlives_the_command() && !self.session.user.stop.load(Ordering::Relaxed) {
            return Err(anyhow!(
                "interrupted; the machines go on training, and the same command follows them again"
            ));
        }
        // Epochs that were saved in the last instant are still told.
        let is_over = self.session.rest(if launcher == Launcher::Local { RECONNECT } else { SILENCE })?;
        self.session.folder.write_durably(ASSIGNMENT, &self.session.assignment())?;
        if is_over {
            self.session.retire_etcd()?;
        }
        let epoch = self.session.told().epoch;
        self.session.close_log(&events::Event::Stopped { epoch })?;
        self.session.write_trace()?;
        if launcher.outlives_the_command() {
            self.release_machines(epoch);
        }
        Err(anyhow!("interrupted after epoch {epoch}; the same command resumes the run"))
    }
}

/// The error that a failed run ends with.
pub fn failure(stall: Stall) -> anyhow::Error {
    match stall.cause {
        Cause::Diverged => Diverged(stall.reason).into(),
        Cause::Corrupt => Corrupt(stall.reason).into(),
        _ => anyhow!(stall.reason),
    }
}
