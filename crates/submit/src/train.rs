//! `stratum train`: begin or resume a run, and follow it to its end.

mod old_run;
mod old_split;
pub(crate) mod origin;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, anyhow};
use stratum_archive::Which;
use stratum_archive::backup::{Backup, check_place};
use stratum_base::timeouts::{RECONNECT, SILENCE};
use stratum_base::{BadInput, Corrupt, Diverged, Refused, bad_input};
use stratum_cluster::arithmetic::Arithmetic;
use stratum_cluster::assignment::{Assignment, Subject};
use stratum_cluster::disk::store_at;
use stratum_cluster::events::{self, Log};
use stratum_cluster::held;
use stratum_cluster::identity::{Filling, Lineage, RunId};
use stratum_cluster::process::give_back_memory;
use stratum_cluster::run_folder::{
    ASSIGNMENT, ATTACHING, CREDENTIALS, DATASET, EVENTS, JOB, KEPT, PLAN, RunFolder, SLOW, SLURM,
};
use stratum_cluster::stall_ends::StallEnds;
use stratum_job::{Job, Launcher};
use stratum_launcher::check_open_files;
use stratum_launcher::machines_with_spares;
use stratum_launcher::queue::{held_by_slurm, log_missed_stall};
use stratum_planner::{Prediction, Resources};
use stratum_protocol::monitor::{Event, Monitor, Told};
use stratum_protocol::stragglers::Slow;
use stratum_protocol::{Cause, CommitLog, Epoch, Phase, Stall, Time};
use stratum_wire::Credentials;

pub use self::old_split::OldSplit;
use self::origin::{check_began_from, check_folder, inherit, predecessor};
use crate::backup::{self, Backups};
use crate::checks::Checks;
use crate::counting::{ClusterGraph, need_to_plan};
use crate::give_back::{leave_earlier_machines, stop_stranded};
use crate::given::check_names_of_weights;
use crate::machines::{check_machines, emulated_machines, plan};
use crate::names::{check_names, record_names};
use crate::rebalance::raise_bounds;
use crate::replan::{Replanned, Replanner};
use crate::restore::holdings;
use crate::sbatch;
use crate::session::Session;
use crate::standstill::Watchdog;
use crate::{News, User};

/// What the user allows a run that cannot go on by itself.
#[derive(Clone, Debug, Default)]
pub struct Recovery {
    /// To go back to an older epoch, if no good copy of the latest is left.
    pub redo_lost: bool,
    /// That holds only until the run has saved more than this, for a command that a scheduler may run again.
    pub redo_up_to: Option<Epoch>,
    /// To found a new etcd, as most of the old one's members are gone for good.
    pub new_etcd: bool,
    /// Machines of which the user has made sure that they are not running.
    pub gone: Vec<String>,
    /// A run whose epochs this new one begins with.
    pub from: Option<PathBuf>,
    /// The last of them.
    pub from_epoch: Which,
    /// Where that run's split is.
    pub old_split: OldSplit,
}

/// Trains `job` to its end, and returns its commit log.
pub fn train(job: &Job, recovery: Recovery, user: &User) -> Result<CommitLog> {
    Watchdog::guard(user, |watchdog| train_under(watchdog, job, recovery, user))
}

fn train_under(
    watchdog: &Arc<Watchdog>,
    job: &Job,
    mut recovery: Recovery,
    user: &User,
) -> Result<CommitLog> {
    watchdog.log_for(Some(job).filter(|_| !sbatch::is_needed(&job.cluster)));
    let dataset = user.open(&job.dataset, need_to_plan(job))?;
    dataset.check_seal(job.dataset_seal.as_deref(), &job.dataset)?;
    let mut subject = Subject::new(job, dataset.meta())?;
    let folder = RunFolder(job.run.clone());
    job.cluster.machines.map_or(Ok(()), |machines| check_machines(job, machines as usize))?;
    subject.check_initial_weights()?;
    folder.check_is_ours()?;
    subject.arithmetic = Some(Arithmetic::of(&subject));
    let has_begun = folder.subject()?.inspect(|earlier| subject.carry_on(earlier)).is_some();
    if let Err(refusal) = check_folder(&folder, &subject) {
        if let Some(earlier) = origin::stranded_job(&folder) {
            watchdog.lock(&folder)?;
            watchdog.retire();
            crate::places::remember(job, &folder);
            stop_stranded(&folder, &earlier, job, &recovery, user)?;
        }
        return Err(refusal);
    }
    check_names(&folder, &dataset)?;
    subject.name_digests = Some(dataset.name_digests()?.clone());
    subject.likeness =
        dataset.meta().pairs.as_ref().map(|_| stratum_graph::Likeness::of(&dataset)).transpose()?;
    check_place(job)?;
    let is_under_way = job.cluster.launcher != Launcher::Local && folder.path(ASSIGNMENT).exists();
    let check_dataset = || user.check_dataset(&job.dataset, &dataset, Some(job), is_under_way);
    let may_have_a_batch_job = sbatch::is_needed(&job.cluster) && folder.path(SLURM).exists();
    let genuine = if may_have_a_batch_job { None } else { check_dataset()? };
    // A batch job has had the backup's epochs from the command that submitted it.
    let goes_back = recovery.redo_lost && recovery.redo_up_to.is_none() && folder.follower().is_none();
    let restored = if goes_back { backup::find(&folder, &mut subject, &dataset, user)? } else { None };
    match folder.filling()?.filter(|_| restored.is_none()) {
        Some(Filling::From(_)) if recovery.from.is_some() => {}
        unfinished => unfinished.map_or(Ok(()), |it| Err(it.refusal(&folder)))?,
    }
    // A folder that has credentials and no run may be for one whose machines are at work, and only they can tell.
    let is_new = !has_begun && restored.is_none();
    let may_attach =
        is_new && job.cluster.launcher.outlives_the_command() && folder.path(CREDENTIALS).try_exists()?;
    if restored.is_none() && !may_attach {
        backup::check(&folder, job)?;
    }
    let takes_first_weights = restored.is_none() && recovery.from.is_none() && subject.inherited.is_none();
    if takes_first_weights && !folder.path(ASSIGNMENT).try_exists()? {
        check_names_of_weights(job, &subject.model, &dataset)?;
    }
    if let Some(old) = recovery.from.take_if(|_| !is_new || folder.path(KEPT).exists()) {
        check_began_from((&old, recovery.from_epoch), &folder, &subject)?;
    } else if let Some(old) = recovery.from.as_ref().filter(|_| !may_attach) {
        subject.inherited = Some(
            predecessor((old, recovery.from_epoch, &recovery.old_split), &subject, &dataset)?.inherited(),
        );
    }
    if sbatch::is_needed(&job.cluster) {
        if restored.is_some() || recovery.from.is_some() {
            claim(watchdog, &folder, &subject)?;
        }
        establish(&folder, &mut subject, restored, &recovery, user)?;
        if let Some(old) = &recovery.from {
            let (heir, news) =
                inherit((old, recovery.from_epoch, &recovery.old_split), &folder, &subject, &dataset)?;
            subject = heir;
            user.note(news);
        }
        // The job that is submitted runs this command again.
        watchdog.retire();
        // A command that only follows a batch job, or is refused for one, claims no backup.
        let check = || {
            may_have_a_batch_job.then(check_dataset).transpose()?;
            backup::claim(&folder, job)
        };
        sbatch::train(&subject.job, &recovery, check, user).inspect_err(|_| {
            if !folder.path(stratum_cluster::slurm::CLUSTER).exists() {
                // Slurm has never taken a job of this run.
                backup::release(&folder, job);
            }
        })?;
        return Ok(store_at(folder.path(KEPT)).survey(0).commit_log);
    }
    job.cluster.etcd.iter().try_for_each(stratum_cluster::etcd::check_site)?;
    // A job that is refused leaves no folder behind, and one that cannot resume is not planned in vain.
    check_open_files(&job.cluster, machines_with_spares(&job.cluster))?;
    if is_new && takes_first_weights && !may_attach {
        crate::sampled::plan_memory(job, &subject.model, dataset.meta(), Some(&dataset))?;
    }
    folder.path(EVENTS).exists().then(|| claim(watchdog, &folder, &subject)).transpose()?;
    let planned = (job.cluster.launcher == Launcher::Local).then(|| -> Result<_> {
        stratum_cluster::etcd::check_program(&job.cluster)?;
        plan(&subject, &dataset, Resources::local(job, folder.disk(Launcher::Local)?)?, subject.goal())
    });
    let planned = planned.transpose()?;
    claim(watchdog, &folder, &subject)?;
    sbatch::rule_out_other_jobs(&folder, job.cluster.launcher)?;
    let _while_it_trains = held::exit_when_lost(&folder.0);
    if may_attach && !folder.path(JOB).try_exists()? {
        folder.write_durably(ATTACHING, &true)?;
    }
    let is_copy = folder.subject()?.is_some_and(|it| origin::is_copy(&folder, &it.job));
    establish(&folder, &mut subject, restored, &recovery, user)?;
    if is_copy {
        // It trains on this host, and is about to forget its original. It must not meet that one's machines later.
        stratum_cluster::disk::remove(&folder.path(CREDENTIALS))?;
    }
    if !may_attach {
        backup::claim(&folder, job)?;
    }
    let may_be_a_copy = !may_attach && backup::may_be_a_copy(&folder, job)?;
    watchdog.log_for(None);
    leave_earlier_machines(&folder, job, &recovery, user)?;
    // A job that the machines may yet refuse does not replace one that they have accepted.
    if !folder.path(ASSIGNMENT).exists() {
        folder.write_durably(JOB, job)?;
    }
    folder.write_durably(DATASET, &subject.dataset)?;
    let mut log = Log::open(&folder.path(EVENTS))?;
    log_missed_stall(&folder, &mut log)?;
    // A job that Slurm starts again has been stalled all the while.
    if job.cluster.launcher != Launcher::Slurm {
        _ = StallEnds::close(&folder, log.state());
    }
    let (earlier, state) = (folder.assignment()?, folder.state()?);
    if let (Some(now), Some(earlier)) = (&subject.arithmetic, &earlier) {
        now.warn_unless_comparable(&earlier.subject);
    }
    // Machines that may not have heard of a wrong epoch are stopped first.
    if !folder.may_be_training(job)?
        && let Err(wrong) = state.verdicts(earlier.as_ref()).require_trusted(Epoch::MAX)
    {
        let backups = Backups::start_as(&folder, job, may_be_a_copy)?;
        backups.into_iter().for_each(|it| it.finish(user, || watchdog.feed()));
        return Err(wrong.into());
    }
    recovery.redo_lost &= recovery.redo_up_to.is_none_or(|epoch| log.state().told.epoch <= epoch);
    // The log has every saved epoch, unless machines may have gone on when a command left them.
    let knows_latest = earlier.as_ref().is_none_or(|it| {
        !it.subject.job.cluster.launcher.outlives_the_command()
            || (state.has_ended && log.state().ending.is_some())
    });
    let every = job.training.recompute_every;
    let used_every = earlier.map(|it| it.subject.job.training.recompute_every);
    let (checked, inherited) = (state.checked(), subject.inherited_epoch());
    let checks = Checks::new(
        every,
        used_every != Some(every),
        checked.max(inherited),
        log.state().told.epoch.max(inherited),
    );
    let mut session = Session::open(job, genuine, folder, user)?;
    let dataset = session.graph(job, dataset);
    (session.log, session.watchdog) = (Some(log), watchdog.clone());
    session.losses.knows_latest = knows_latest;
    session.given_up.clone_from(&recovery.gone);
    session.losses.gone.extend(recovery.gone.iter().map(|name| name.as_str().into()));
    let replanner = Replanner::new(dataset.clone(), session.client.clone());
    let mut run = Run { session, dataset, replanner, checks, slow: None, has_claimed: !may_attach };
    match planned {
        Some((mut assignment, prediction)) => {
            (assignment.subject.id, assignment.subject.restored) = (subject.id, subject.restored);
            let machines = emulated_machines(&mut assignment, &run.session.folder);
            user.note(format!(
                "{} machines are emulated on this host, so the copies of each epoch share one physical disk",
                machines.len()
            ));
            run.session.check_gone(&[&assignment])?;
            run.session.emulate(job, &machines)?;
            run.begin(assignment, Some(prediction), &recovery)?;
        }
        None => run.join_real_machines(&mut subject, &recovery, may_attach).inspect_err(|error| {
            // A run that is refused has not begun.
            if error.is::<Refused>() || error.is::<BadInput>() {
                _ = run.session.folder.identify(None, None);
                run.has_claimed.then(|| backup::release(&run.session.folder, job));
            }
        })?,
    }
    if let Some(used) = used_every.filter(|&it| it != every && it > 0) {
        run.give_up_checks(used, checked.max(inherited));
    }
    run.session.backups = Backups::start_as(&run.session.folder, job, may_be_a_copy)?;
    let outcome = run.follow();
    // A log that is still open is of machines that go on, and keep the backup themselves.
    let has_ended = run.session.log.is_none();
    let backups = run.session.backups.take().filter(|_| has_ended);
    drop(run);
    if has_ended && job.cluster.launcher == Launcher::Local {
        let mended = stratum_archive::mend_kept(&RunFolder(job.run.clone()));
        mended.unwrap_or_else(|error| user.warn(format_args!("cannot mend {KEPT}/: {error:#}")));
    }
    if let Some(backups) = backups {
        backups.finish(user, || watchdog.feed());
    }
    outcome
}

/// Records which run the folder holds and what it waits for, before any epoch comes.
fn establish(
    folder: &RunFolder,
    subject: &mut Subject,
    restored: Option<Backup>,
    recovery: &Recovery,
    user: &User,
) -> Result<()> {
    if let Some(backup) = restored {
        backup::go_back(backup, folder, user)?;
        subject.restored = folder.subject()?.and_then(|it| it.restored);
    }
    let filling = recovery.from.as_ref().map(|old| match recovery.from_epoch {
        Which::Latest => Filling::From(old.display().to_string()),
        epoch => Filling::From(format!("{} --epoch {epoch}", old.display())),
    });
    subject.id = Some(folder.identify(None, filling)?);
    crate::places::remember(&subject.job, folder);
    Ok(())
}

/// Locks the folder, and checks it again, as another command may have had it meanwhile.
fn claim(watchdog: &Watchdog, folder: &RunFolder, subject: &Subject) -> Result<()> {
    watchdog.lock(folder).and_then(|()| check_folder(folder, subject))
}

struct Run<'a> {
    session: Session<'a>,
    dataset: Arc<ClusterGraph>,
    replanner: Replanner,
    checks: Checks,
    /// What the folder was last told of slow machines.
    slow: Option<Vec<Slow>>,
    /// Whether this command has claimed the backup. A folder that attaches finds the claim of the machines' run.
    has_claimed: bool,
}

impl Run<'_> {
    /// Issues the command's first assignment. The folder says what job this is before any machine hears of it.
    fn begin(
        &mut self,
        mut assignment: Assignment,
        prediction: Option<Prediction>,
        recovery: &Recovery,
    ) -> Result<()> {
        if let (Some(old), Some(_)) = (recovery.from.clone(), self.session.folder.filling()?) {
            let (folder, subject, dataset) =
                (self.session.folder.clone(), assignment.subject.clone(), self.dataset.clone());
            let (epoch, split) = (recovery.from_epoch, recovery.old_split.clone());
            let (heir, news) = self.session.meanwhile(move || {
                inherit((&old, epoch, &split), &folder, &subject, &dataset)
                    .and_then(|it| folder.identify(None, None).map(|_| it))
            })?;
            self.session.user.note(news);
            assignment.subject = heir;
            assignment.spec.goal = assignment.subject.goal();
        }
        self.session.take_sampled_steps(&assignment.subject)?;
        self.take_up(&mut assignment.subject)?;
        if recovery.redo_lost {
            self.session.give_leave();
        }
        record_names(&self.session.folder, &self.dataset)?;
        self.session.file(JOB, assignment.subject.job.clone());
        self.issue(assignment, prediction)?;
        self.session.files.flush()
    }

    /// Settles whose epochs count. Those that were inherited are neither checked nor made again.
    fn take_up(&mut self, subject: &mut Subject) -> Result<()> {
        subject.lineage = Lineage::of(subject);
        self.session.lineage = subject.lineage;
        if let Some((machine, _)) =
            self.session.statuses.iter().find(|(_, it)| it.lineage.excludes(subject.lineage))
        {
            bad_input!(
                "machine {machine} has another job's epochs under the same credentials; empty its folder"
            );
        }
        self.checks.settle(self.checks.settled().max(subject.inherited_epoch()));
        // A restore runs before any machine is heard, and takes all of them for lost.
        subject.restored.iter_mut().for_each(|it| it.except(&holdings(&self.session.statuses).0));
        if subject.inherited.is_none() {
            self.session.offer_initial(subject);
        }
        Ok(())
    }

    /// Tells of the checks that fell due after `checked`, while the job's `recompute_every` was still `every`.
    fn give_up_checks(&mut self, every: u64, checked: Epoch) {
        let theirs = self.session.statuses.values().filter_map(|it| it.heartbeat.saved);
        let saved = theirs.fold(self.session.told().epoch, Epoch::max);
        for due in ((checked + 1).next_multiple_of(every)..=saved).step_by(every as usize) {
            self.session.tell_unchecked(due, "`recompute_every` has been changed".into());
        }
    }

    /// For a folder that has had only credentials: makes it that of the machines' run, or of a new one if they have none.
    fn attach(
        &mut self,
        subject: &mut Subject,
        theirs: Option<&Assignment>,
        recovery: &Recovery,
    ) -> Result<()> {
        let (folder, dataset, from, epoch) =
            (self.session.folder.clone(), self.dataset.clone(), recovery.from.clone(), recovery.from_epoch);
        let (mut ours, theirs) = (subject.clone(), theirs.map(|it| it.subject.clone()));
        let split = recovery.old_split.clone();
        self.has_claimed = theirs.is_none();
        *subject = self.session.meanwhile(move || {
            let Some(theirs) = theirs else {
                from.map(|old| predecessor((&old, epoch, &split), &ours, &dataset)).transpose()?;
                return backup::claim(&folder, &ours.job).map(|()| ours);
            };
            ours.carry_on(&theirs);
            ours.check_resumes(&theirs)?;
            backup::check_names_of_machines(&theirs, &ours.job, &dataset, &folder)?;
            from.map_or(Ok(()), |old| check_began_from((&old, epoch), &folder, &ours))?;
            let older = RunId::of_older_run(&Credentials::load(&folder.path(CREDENTIALS))?);
            folder.identify(theirs.id.or(Some(older)), None).map(|id| Subject { id: Some(id), ..ours })
        })?;
        Ok(())
    }

    fn issue(&mut self, assignment: Assignment, prediction: Option<Prediction>) -> Result<()> {
        if let Some(prediction) = prediction {
            (self.session.user.tell)(News::Planned(&prediction));
            prediction.disk_warnings().iter().for_each(|warning| self.session.user.warn(warning));
            // The plan that trained the run stays on record. Only machines that stay may use this one later.
            let Job { training, cluster, .. } = &assignment.subject.job;
            let is_idle = self.session.told().epoch >= training.epochs.max(1);
            if !is_idle || cluster.launcher == Launcher::Manual {
                self.session.file(PLAN, prediction);
            }
        }
        self.session.issue(assignment)?;
        self.session.file_assignment();
        Ok(())
    }

    /// Follows machines that are already at this job, and gives any others a new assignment.
    fn join_real_machines(
        &mut self,
        subject: &mut Subject,
        recovery: &Recovery,
        may_attach: bool,
    ) -> Result<()> {
        let found = self.session.find_cluster(&subject.job, recovery.new_etcd)?;
        self.session.check_gone(found.assignment.as_ref().as_slice())?;
        if may_attach {
            self.attach(subject, found.assignment.as_ref(), recovery)?;
        }
        if found.assignment.is_some() {
            // A new etcd is founded only once nothing can be training unseen.
            let is_own = self.session.folder.path(ASSIGNMENT).exists();
            self.session.losses.knows_latest =
                (self.session.losses.knows_latest && is_own) || recovery.new_etcd;
        }
        let goal = subject.goal();
        let runs = self.session.statuses.values().filter_map(|status| status.heartbeat.run.as_ref());
        let is_running =
            runs.max_by_key(|run| run.version()).is_some_and(|it| matches!(it.phase, Phase::Running { .. }));
        let has_news = !is_running && (recovery.redo_lost || !recovery.gone.is_empty());
        found.assignment.as_ref().map_or(Ok(()), |theirs| subject.check_resumes(&theirs.subject))?;
        if let Err(wrong) = self.session.verdicts.require_trusted(Epoch::MAX) {
            let Some(theirs) = found.assignment else { return Err(wrong.into()) };
            self.session.follow(theirs)?;
            return Err(self.stop_for_good(wrong));
        }
        let theirs = found.assignment.filter(|theirs| theirs.subject.runs_like(subject));
        let theirs = theirs.map_or(Ok(None), |theirs| self.session.unless_outgrown(theirs, &self.dataset))?;
        theirs.iter().try_for_each(|theirs| self.tell_if_resized(theirs))?;
        let carried = match theirs {
            Some(theirs) if found.is_live && theirs.spec.goal == goal && !has_news => {
                self.session
                    .user
                    .note("the machines are already training this job, and are followed from here");
                self.replanner.take_over(&theirs);
                self.take_up(subject)?;
                // What differs is for this command alone.
                self.session.follow(Assignment { subject: subject.clone(), ..theirs })?;
                self.session.file(JOB, subject.job.clone());
                self.session.file_assignment();
                // Only a folder that holds the run may keep its backup.
                return if may_attach { self.session.await_files() } else { Ok(()) };
            }
            Some(mut theirs) if !self.session.can_grow(&theirs)? => {
                if found.is_live {
                    self.session.readdress(&mut theirs);
                }
                self.session.carry_over(theirs, subject, &self.dataset)?
            }
            _ => None,
        };
        let (mut assignment, prediction) = match carried {
            Some(theirs) => (theirs, None),
            None => {
                let (new, prediction) = self.session.plan_for_machines(subject, &self.dataset)?;
                (new, Some(prediction))
            }
        };
        assignment.spec.goal = goal;
        self.session.name_others(&mut assignment);
        let saved = self.session.statuses.values().filter_map(|it| it.heartbeat.saved).max();
        self.begin(assignment, prediction, recovery)?;
        if saved < Some(subject.job.training.epochs) {
            stratum_archive::note_trainer(&self.session.folder, self.session.assignment().spec.id);
        }
        Ok(())
    }

    /// Logs a change of plan that the machines have made by themselves, unless the run's folder has that assignment.
    fn tell_if_resized(&mut self, theirs: &Assignment) -> Result<()> {
        let (Assignment { spec, plan, subject, resources, .. }, dataset) =
            (theirs.clone(), self.dataset.clone());
        let is_filed = self.session.folder.assignment()?.is_some_and(|it| it.spec.id == spec.id);
        if spec.origin.is_some() && !is_filed {
            let reason =
                format!("with no command attached, the nodes moved onto {} machines", spec.slots.len());
            let (partitions, stages) = (plan.partitions(), plan.stages());
            let price =
                move || stratum_planner::refit(&subject.job, &subject.model, &*dataset, &resources, &plan);
            self.session.meanwhile(price)?.into_iter().for_each(|it| self.session.file(PLAN, it.prediction));
            self.session.await_files()?;
            self.tell_of_plan(partitions, stages, reason);
        }
        Ok(())
    }

    fn tell_of_plan(&mut self, partitions: u32, stages: u32, reason: String) {
        let epoch = self.session.told().epoch;
        self.session.user.note(format!("replanned after epoch {epoch}: {reason}"));
        self.session.record(&events::Event::Replanned { epoch, partitions, stages, reason });
    }

    fn follow(&mut self) -> Result<CommitLog> {
        let mut usage_due = Time::ZERO;
        while !self.session.user.has_interrupted() {
            self.session.checked = self.checks.settled();
            self.session.pump()?.iter().for_each(|event| self.replanner.hear(event));
            let has_finished = matches!(self.session.ending, Some(Event::Finished(_)));
            let Told { epoch, stalled, .. } = self.session.told();
            self.session.poll_backup(epoch);
            match self.session.ending.clone() {
                Some(Event::Failed(stall))
                    if stall.cause == Cause::Corrupt && self.session.go_on_from_folder()? => {}
                Some(Event::Failed(stall)) => return Err(self.give_up(failure(stall))),
                // A run has not finished until its last check has passed.
                _ if !stalled && self.checks.is_due(epoch, has_finished) => self.check(has_finished)?,
                Some(Event::Finished(last)) => {
                    let (saved, asked) = (last.epoch, self.session.assignment().subject.job.training.epochs);
                    if saved > asked {
                        self.session.user.warn(format_args!(
                            "[training] epochs is {asked}, and the run has saved {saved} already, so its latest \
                             weights stay those of epoch {saved}"
                        ));
                    }
                    self.session.await_files()?;
                    self.session.close_log(&events::Event::finished(&last))?;
                    self.session.retire_etcd()?;
                    return self.session.collect_results();
                }
                _ if stalled && self.session.has_left_etcd_behind() => {
                    self.session.found_etcd_anew()?;
                    self.replanner.start_over();
                }
                _ => self.replan()?,
            }
            if self.session.clock.now() >= usage_due {
                usage_due = self.session.clock.now() + RECONNECT;
                self.session.write_usage();
                give_back_memory();
            }
        }
        self.stop()
    }

    /// Lends the machines to `recompute_every`, and then trains on. A check that cannot be made stays due.
    fn check(&mut self, has_finished: bool) -> Result<()> {
        let outcome = self.session.pause_to_recompute(&mut self.checks, &self.dataset, has_finished);
        if let Err(wrong) = self.session.verdicts.require_trusted(Epoch::MAX) {
            return Err(self.stop_for_good(wrong));
        }
        if let Some(error) = outcome.err().filter(|_| !self.session.user.has_interrupted()) {
            self.session.tell_unchecked(self.checks.next_due(), format!("{error:#}"));
            self.checks.put_off(self.session.told().epoch, has_finished);
        }
        self.session.end_errand()?;
        self.replanner.start_over();
        self.session.file_assignment();
        Ok(())
    }

    /// Ends the run at an epoch that is `wrong`. The assignment that stops the machines also brings them the mark.
    fn stop_for_good(&mut self, wrong: Corrupt) -> anyhow::Error {
        let have_stopped = self.session.rest(SILENCE).unwrap_or(false);
        self.fail(wrong.into(), have_stopped)
    }

    /// Ends a run that the coordinator has given up. Agents forget that when they restart, so they are told to rest.
    fn give_up(&mut self, reason: anyhow::Error) -> anyhow::Error {
        let stay = self.session.assignment().subject.job.cluster.launcher.outlives_the_command();
        let have_stopped = !stay || self.keep_machines_at_rest().unwrap_or(false);
        self.fail(reason, have_stopped)
    }

    /// Returns whether all have heard. Their own word will do, as the coordinator's never comes if the latest epoch is lost.
    fn keep_machines_at_rest(&mut self) -> Result<bool> {
        let machines = Vec::from_iter(self.session.statuses.keys().cloned());
        self.session.rest(Duration::ZERO)?;
        let id = self.session.assignment().spec.id;
        let have_heard = |session: &Session| {
            session.monitor.as_ref().is_some_and(Monitor::is_over)
                || machines
                    .iter()
                    .all(|it| session.statuses.get(it).is_some_and(|it| it.heartbeat.assignment == id))
        };
        self.session.linger(SILENCE, have_heard).map(|()| have_heard(&self.session))
    }

    /// Ends the run for this `reason`, which no later trouble may hide.
    fn fail(&mut self, reason: anyhow::Error, have_stopped: bool) -> anyhow::Error {
        let _ = self.session.close_log(&events::Event::Failed { reason: reason.to_string() });
        if have_stopped {
            let _ = self.session.retire_etcd();
            self.session.try_to_give_back_machines();
        } else {
            let _ = self.session.files.flush();
            self.session
                .user
                .note("not all machines are known to have stopped; the same command tries again");
        }
        reason
    }

    fn replan(&mut self) -> Result<()> {
        self.tell_of_stragglers();
        if let Some(bounds) = self.replanner.rebalancer.take_bounds() {
            let folder = self.session.folder.clone();
            self.session.files.put("bounds", move || raise_bounds(&folder, bounds));
        }
        for moved in self.replanner.rebalancer.take_moves(self.session.told().epoch) {
            self.session.record(&events::Event::Rebalanced(moved));
        }
        let Some(Replanned { mut assignment, prediction, reason, .. }) = self.replanner.poll(&self.session)
        else {
            return Ok(());
        };
        self.tell_of_plan(prediction.partitions, prediction.stages, reason);
        self.session.name_others(&mut assignment);
        self.issue(assignment, Some(prediction))
    }

    fn tell_of_stragglers(&mut self) {
        for slow in self.replanner.stragglers.take_news() {
            self.session.user.note(slow.to_string());
            self.session.record(&events::Event::Slow(slow));
        }
        let (slow, folder) = (self.replanner.stragglers.lasting(), self.session.folder.clone());
        if self.slow.replace(slow.clone()).as_ref() != Some(&slow) {
            self.session.files.put(SLOW, move || {
                if slow.is_empty() { folder.remove(SLOW) } else { folder.write(SLOW, &slow) }
            });
        }
    }

    fn stop(&mut self) -> Result<CommitLog> {
        let assignment = self.session.assignment();
        let launcher = assignment.subject.job.cluster.launcher;
        if launcher.outlives_the_command() && !self.session.user.stop.load(Ordering::Relaxed) {
            self.session.hand_over_vote()?;
            return Err(anyhow!(
                "interrupted; the machines go on training, and the same command follows them again"
            ));
        }
        // Epochs that were saved in the last instant are still told. Agents that end with the command may have had
        // the same signal, and their silence is no stall.
        let is_over = self.session.rest(if launcher.outlives_the_command() { SILENCE } else { RECONNECT })?;
        self.session.files.flush()?;
        if is_over {
            self.session.retire_etcd()?;
        }
        let epoch = self.session.told().epoch;
        // Slurm sends the same signal when it only queues the job again.
        let stall =
            (launcher == Launcher::Slurm).then(|| held_by_slurm(&self.session.folder, &assignment.spec));
        if let Some(stall) = stall.flatten() {
            self.session.close_log(&events::Event::stalled(stall.clone()))?;
            (self.session.user.tell)(News::Event(&Event::Stalled(stall)));
            self.session.write_trace()?;
            return Err(anyhow!(
                "interrupted after epoch {epoch}; the run goes on when Slurm starts its job again"
            ));
        }
        self.session.close_log(&events::Event::Stopped { epoch })?;
        self.session.write_trace()?;
        if launcher.outlives_the_command() {
            self.session.try_to_give_back_machines();
        }
        Err(anyhow!("interrupted after epoch {epoch}; the same command resumes the run"))
    }
}

/// The error that a failed run ends with.
pub fn failure(stall: Stall) -> anyhow::Error {
    match stall.cause {
        Cause::Diverged => Diverged(stall.to_string()).into(),
        Cause::Corrupt => Corrupt(stall.to_string()).into(),
        _ => anyhow!(stall.to_string()),
    }
}
