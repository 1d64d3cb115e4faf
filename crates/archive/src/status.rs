//! How a run stands: its state, its latest epoch and its best.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde_json::Value;
use stratum_base::NodeId;
use stratum_base::timeouts::{REPLACE_AFTER, SILENCE};
use stratum_cluster::assignment::{Assignment, training};
use stratum_cluster::events::{Event, LogState, add_witnessed};
use stratum_cluster::net::Query;
use stratum_cluster::process::unix_time;
use stratum_cluster::run_folder::{
    ASSIGNMENT, EVENTS, JOB, KEPT, MACHINES, PLACEMENT, PLAN, RunFolder, SLOW,
};
use stratum_job::{Job, Launcher};
use stratum_launcher::queue::{held_by_slurm, wait_for_job};
use stratum_planner::Forecast;
use stratum_protocol::monitor::Monitor;
use stratum_protocol::stragglers::Slow;
use stratum_protocol::{
    AssignmentId, Cause, Epoch, Facts, Goal, Heartbeat, Machine, NodesState, Phase, Record, Remedy, RunSpec,
    Stall,
};

pub use crate::backup::BackupLag;
use crate::{Archive, FEW, PROMPT, Place, ask_at_once};

/// What a run is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// It trains, or is about to.
    Training,
    /// It waits for something to come back, and saves nothing.
    Stalled,
    /// It has reached its last epoch.
    Finished,
    /// It is not running. `stratum train` resumes it.
    Stopped,
    /// Only its backup was asked, or only Slurm could tell.
    Unknown,
}

impl State {
    /// Every state of a run.
    pub const ALL: [Self; 4] = [Self::Training, Self::Stalled, Self::Finished, Self::Stopped];

    /// Its name, for people and for programs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Training => "training",
            Self::Stalled => "stalled",
            Self::Finished => "finished",
            Self::Stopped => "stopped",
            Self::Unknown => "unknown",
        }
    }
}

/// What `stratum status` prints.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// What the run is doing.
    pub state: State,
    /// The latest epoch that is known to be saved.
    pub epoch: Epoch,
    /// Set if a later one may have been saved, and says who cannot be reached.
    pub doubt: Option<String>,
    /// The best evaluated epoch up to `epoch`, if there is one and its record can be read.
    pub best: Option<Best>,
    /// Whether those records could be read.
    pub is_best_known: bool,
    /// The job's last epoch.
    pub epochs: Option<Epoch>,
    /// The time that the rest will take at the present pace, while `stratum train` follows the run from here.
    pub seconds_left: Option<f64>,
    /// The nodes that hold up a stalled run.
    pub unreachable: Vec<NodeId>,
    /// Why it is stalled, or why it failed, or what a finished run still lacks.
    pub reason: Option<String>,
    /// Whether its machines are emulated, so that its copies share one physical host.
    pub emulated: bool,
    /// The machines that hold the others up, while `stratum train` follows the run from here.
    pub slow: Vec<Slow>,
    /// How far the job's `backup` has got, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backup: Option<BackupLag>,
    /// Whether there is anything to tell but the doubt.
    #[serde(skip)]
    pub is_worth_telling: bool,
    /// What was measured in `epoch`, if its record can be read. The log may lack it.
    #[serde(skip)]
    pub latest: Option<Facts>,
    /// Whether `epoch` may be from an old disk, and only the stall is to be relied on.
    #[serde(skip)]
    is_only_a_stall: bool,
    /// Whether a backup was asked, and not the run.
    #[serde(skip)]
    is_of_backup: bool,
    /// What `reason` tells of, if that is more than a remark.
    #[serde(skip)]
    pub stall: Option<Stall>,
}

/// The best epoch, as its `epoch_saved` event has it.
#[derive(Clone, Debug, Serialize)]
pub struct Best {
    /// Its number.
    pub epoch: Epoch,
    /// What was measured.
    #[serde(flatten)]
    pub facts: Facts,
    /// Identifies its weights.
    pub weights_sha256: String,
    /// Who held it when it was saved.
    pub machines: Vec<Machine>,
}

impl Status {
    /// For a program, which may go by the exit code alone. So a call that succeeds gives the latest epoch.
    pub fn to_json(&self) -> Result<String> {
        if self.doubt.is_none() || !self.is_only_a_stall {
            return Ok(serde_json::to_string(self)?);
        }
        let mut json = serde_json::to_value(Self { best: None, is_best_known: false, ..self.clone() })?;
        json["epoch"] = Value::Null;
        Ok(json.to_string())
    }

    /// Fails unless this is how the run is known to stand.
    pub fn require_known(&self) -> Result<()> {
        self.require_latest()?;
        self.reason
            .as_ref()
            .filter(|_| self.state == State::Unknown)
            .map_or(Ok(()), |reason| bail!("{reason}"))
    }

    /// Fails unless no later epoch is saved.
    pub fn require_latest(&self) -> Result<()> {
        let way_out = match self.is_of_backup {
            true => "ask the run's own folder for the latest",
            false => "try again, or --join another machine",
        };
        self.doubt.as_ref().map_or(Ok(()), |doubt| bail!("{doubt}; {way_out}"))
    }
}

/// Finds out how the run at `place` stands, as far as that can be known.
pub fn status(place: &Place) -> Result<Status> {
    let mut archive = match Archive::open_until(place, has_heard_the_workers) {
        Err(error) => return awaiting_first_job(place).ok_or(error),
        Ok(archive) => archive.held_to_witnesses(),
    };
    // A stall may have been told meanwhile.
    if archive.follower.is_some() && !archive.silent.is_empty() {
        archive.log = LogState::read(&archive.folder.path(EVENTS))?;
    }
    let job = match (archive.folder.read::<Job>(JOB), &archive.assignment) {
        (Ok(None) | Err(_), Some(assignment)) => Some(assignment.standing().subject.job.clone()),
        (job, _) => job?,
    };
    let latest = archive.record_covering(archive.saved.epoch(), PROMPT);
    let best =
        latest.as_ref().and_then(Record::best_epoch).and_then(|best| archive.record_covering(best, PROMPT));
    // Without its record, an epoch that is the best could be taken for none.
    let lacks_record =
        latest.as_ref().map_or(archive.saved.epoch() > 0, |it| it.best_epoch().is_some() && best.is_none());
    let has_ended =
        latest.as_ref().zip(job.as_ref()).is_some_and(|(latest, job)| latest.ends(&training(job)));
    let wrong = archive.verdicts().require_trusted(archive.saved.epoch()).err();
    let (state, stall) = match state(&archive, has_ended)? {
        // A backup that has its job's last epoch shows that this job is over.
        finished @ (State::Finished, _) if archive.backup().is_some() && wrong.is_none() => finished,
        _ if archive.backup().is_some() => {
            (State::Unknown, wrong.map(|wrong| Stall::new(Cause::Corrupt, wrong.to_string())))
        }
        // Of the others, only those who know the latest epoch know that the run is over.
        (State::Finished | State::Stopped | State::Training, _)
            if !archive.saved.is_latest() && archive.follower.is_none() =>
        {
            (State::Stalled, None)
        }
        (State::Finished | State::Stopped, _) if wrong.is_some() => {
            (State::Stopped, wrong.map(|wrong| Stall::new(Cause::Corrupt, wrong.to_string())))
        }
        at_rest @ (State::Finished | State::Stopped, _) if archive.follower.is_none() => {
            let spec = archive.assignment.as_ref().map(|it| &it.spec);
            // No job waits for a copy of the folder, or for a run that has moved to another launcher.
            let is_slurms = |job: &Job| {
                job.cluster.launcher == Launcher::Slurm
                    && job.run.canonicalize().ok() == archive.folder.0.canonicalize().ok()
            };
            match wait_for_job(&archive.folder, &archive.log, spec) {
                Some(Ok(stall)) => (State::Stalled, Some(stall)),
                Some(Err(why)) if job.as_ref().is_some_and(is_slurms) => {
                    (State::Unknown, Some(Stall::new(Cause::Machine, format!("{why:#}"))))
                }
                _ => at_rest,
            }
        }
        known => known,
    };
    let doubt = (!archive.saved.is_latest()).then(|| archive.doubt());
    let remark = match state {
        State::Stalled => doubt.clone(),
        State::Finished => unmade_checks(&archive),
        _ => None,
    };
    // Slurm's machines and a reference also keep their epochs in the run's folder.
    let is_local = job.as_ref().is_none_or(|job| job.cluster.launcher == Launcher::Local);
    let has_grounds = archive.saved.is_latest() || archive.backup().is_some() || is_worth_telling(&archive);
    let has_told_a_stall =
        |began| state == State::Stalled && archive.log.told.stalled && archive.log.bytes > began;
    let is_only_a_stall = !has_grounds && archive.follower.is_some_and(has_told_a_stall);
    Ok(Status {
        state,
        epoch: archive.saved.epoch(),
        best: best.map(|Record { epoch, facts, weights_sha256, machines, .. }| Best {
            epoch,
            facts,
            weights_sha256,
            machines,
        }),
        epochs: job.as_ref().map(|job| job.training.epochs),
        slow: archive
            .follower
            .filter(|_| state == State::Training)
            .and_then(|_| archive.folder.read(SLOW).ok()?)
            .unwrap_or_default(),
        backup: job.as_ref().and_then(|job| crate::backup::lag(&archive, job)),
        seconds_left: job.and_then(|job| seconds_left(&archive, &job)),
        unreachable: stall.as_ref().map(|stall| stall.unreachable.clone()).unwrap_or_default(),
        reason: stall.as_ref().map(Stall::to_string).or(remark),
        stall,
        emulated: is_local && archive.folder.has_cluster_machines(),
        is_worth_telling: has_grounds || is_only_a_stall,
        is_only_a_stall,
        is_of_backup: archive.backup().is_some(),
        latest: latest.map(|it| it.facts),
        is_best_known: !lacks_record,
        doubt,
    })
}

/// A run that has been handed to Slurm and has yet to begin. Its folder has nothing else to show.
fn awaiting_first_job(place: &Place) -> Option<Status> {
    let folder = RunFolder(place.run.clone());
    let is_absent = |name| std::fs::exists(folder.path(name)).is_ok_and(|exists| !exists);
    let is_new = place.join.is_none() && [EVENTS, ASSIGNMENT, MACHINES, KEPT].into_iter().all(is_absent);
    let stall = is_new.then(|| wait_for_job(&folder, &LogState::default(), None))??.ok()?;
    Some(Status {
        state: State::Stalled,
        epoch: 0,
        doubt: None,
        best: None,
        is_best_known: true,
        epochs: None,
        seconds_left: None,
        slow: Vec::new(),
        backup: None,
        unreachable: Vec::new(),
        reason: Some(stall.to_string()),
        stall: Some(stall),
        emulated: false,
        is_worth_telling: true,
        latest: None,
        is_only_a_stall: false,
        is_of_backup: false,
    })
}

/// Logs the stall that the machine `witness` sees, which does not hear the command that would. If its nodes `are_running`,
/// it may log the end of such a stall too.
///
/// At its `first_look` it asks the machines however new the log's last line is. That line may have come just after the
/// command's last word, or from another witness, and the next look would be too late.
pub fn log_untold_stall(
    folder: &RunFolder,
    witness: &Machine,
    are_running: bool,
    first_look: bool,
) -> Result<()> {
    add_witnessed(folder, witness, |seen| {
        if (seen.told.stalled && !(seen.is_witnessed && are_running)) || seen.ending.is_some() {
            return Ok(None);
        }
        let mut archive = Archive::open(&Place { run: folder.0.clone(), join: None })?;
        archive.log.last_time.take_if(|_| first_look && !seen.told.stalled);
        // The run may go on without a machine that has no slot, and it may be that one which is cut off.
        let has_slot =
            archive.assignment.as_ref().is_some_and(|it| placement(&archive, &it.spec).contains(witness));
        Ok(match has_slot.then(|| state(&archive, false)).transpose()? {
            Some((State::Stalled, Some(stall))) if !seen.told.stalled => Some(Event::stalled(stall)),
            Some((State::Training, _)) if seen.told.stalled => {
                Some(Event::Resumed { epoch: seen.told.epoch })
            }
            _ => None,
        })
    })
}

/// Machines may reach the last epoch without `stratum train`, which alone makes the checks and logs them.
fn unmade_checks(archive: &Archive) -> Option<String> {
    let subject = &archive.assignment.as_ref().filter(|_| archive.is_home)?.standing().subject;
    let (every, checked) =
        (subject.job.training.recompute_every, archive.state.checked().max(subject.inherited_epoch()));
    (archive.saved.epoch().checked_div(every) > checked.checked_div(every))
        .then(|| "some checks of `recompute_every` have not been made; `stratum train` makes them".into())
}

/// Whether a machine that has yet to answer could not change the state.
pub(crate) fn has_heard_the_workers(archive: &Archive) -> bool {
    let Archive { answers, calls, log, follower, .. } = archive;
    let is_heard = |machine| !calls.awaited.contains(machine);
    calls.awaited.is_empty()
        || (follower.is_some() && log.told.stalled)
        || answers.run().is_some_and(|run| run.placement.iter().all(is_heard))
}

/// Whether a run whose latest epoch is in doubt is still told of, with the last that is known, so that no stall is hidden.
///
/// `stratum train` tells of the stall that it sees, and so does this beside it. With no such command, the silent
/// machines must be too few to go on by themselves. Machines that are just back, perhaps with old disks, prove nothing.
fn is_worth_telling(archive: &Archive) -> bool {
    let Some(assignment) = archive.assignment.as_ref().filter(|_| archive.is_home) else { return false };
    let (Archive { silent, answers, calls, .. }, spec) = (archive, &assignment.spec);
    // To go on with fewer than all its slots, a run must first have shrunk, which takes time and agents that run.
    let running = silent.iter().filter(|machine| !calls.down.contains(machine)).count();
    let least_wait = spec.replace_after.unwrap_or(REPLACE_AFTER) + SILENCE;
    let may_have_shrunk = spec.could_run_on(running) && !answers.have_worked_within(least_wait);
    let (stands_still, has_witness) =
        (silent.len() < spec.slots.len() && !may_have_shrunk, answers.any_has_caught_up());
    match archive.follower {
        Some(began) => {
            stands_still
                || has_witness
                || archive.answers.heartbeats.is_empty()
                || archive.log.progress_bytes > began
        }
        None => stands_still && has_witness,
    }
}

/// The state, and why it is stalled or has failed. `has_ended` says whether the latest epoch is the job's last.
fn state(archive: &Archive, has_ended: bool) -> Result<(State, Option<Stall>)> {
    let Archive { log, follower, .. } = archive;
    let failed = |reason: &str| Some(Stall::new(Cause::Process, reason));
    let at_rest = || match &log.ending {
        Some(Event::Failed { reason }) => (State::Stopped, failed(reason)),
        Some(Event::Finished { epoch, .. }) if *epoch == archive.saved.epoch() => (State::Finished, None),
        _ => (if has_ended { State::Finished } else { State::Stopped }, None),
    };
    // An ending that the present command has not written is an earlier one's.
    if let Some(began) = *follower {
        return if log.ending.is_some() && log.bytes > began {
            Ok(at_rest())
        } else {
            followed(archive, began)
        };
    }
    let trains =
        |it: &&Assignment| matches!(it.standing().spec.goal, Goal::Train(_)) && archive.backup().is_none();
    let filed = archive.assignment.as_ref().filter(trains);
    let unstopped = if filed.is_none() { outdated_assignment(archive)? } else { None };
    let Some(assignment) = filed.or(unstopped.as_ref().filter(trains)) else { return Ok(at_rest()) };
    // Until Slurm finds that the command's host is lost, the job holds its other machines.
    let may_be_orphaned = assignment.subject.job.cluster.launcher == Launcher::Slurm && log.ending.is_none();
    let heartbeats = match archive.is_whole {
        true if may_be_orphaned => archive.ask_announced_agents()?,
        true => BTreeMap::new(),
        false => archive.answers.heartbeats.clone(),
    };
    if archive.is_whole && heartbeats.is_empty() {
        return Ok(at_rest());
    }
    Ok(match snapshot(archive, &assignment.spec, heartbeats) {
        (Phase::Finished | Phase::Failed, _) if assignment.resumes.is_some() => (State::Training, None),
        (Phase::Finished, _) => (State::Finished, None),
        // Agents know one another by name, and Ray gives the name of a host that is away to another.
        (Phase::Failed, Some(stall))
            if stall.remedies.contains(&Remedy::RedoLostEpochs)
                && assignment.subject.job.cluster.launcher == Launcher::Ray
                && log.ending.is_none() =>
        {
            let reason = "no machine has the latest saved epoch, but a host that Ray has taken from the run may; \
                          `stratum train` looks there";
            (State::Stalled, Some(Stall::new(Cause::Machine, reason)))
        }
        (Phase::Failed, stall) => (State::Stopped, stall),
        (_, Some(stall)) => (State::Stalled, Some(stall)),
        (_, None) => (State::Training, None),
    })
}

/// What machines follow that have not heard the folder's assignment, as when they were out of reach of a Ctrl-C.
fn outdated_assignment(archive: &Archive) -> Result<Option<Assignment>> {
    let Some(ours) = archive.assignment.as_ref().filter(|_| !archive.is_whole) else { return Ok(None) };
    let heartbeats = &archive.answers.heartbeats;
    let has_spread = heartbeats.values().any(|it| it.assignment >= ours.spec.id);
    let lags =
        |it: &&Heartbeat| it.assignment < ours.spec.id && (!has_spread || it.nodes == NodesState::Running);
    let Some(theirs) = heartbeats.values().filter(lags).map(|it| it.assignment).max() else {
        return Ok(None);
    };
    let asked = heartbeats.iter().filter(|(_, it)| it.assignment == theirs).take(FEW);
    let asked = asked.filter_map(|(name, _)| Some(((), archive.holders.get(name)?.clone())));
    let answer = ask_at_once(asked, Query::Assignment, PROMPT).next();
    Ok(answer.context("the machines do not say whether they have stopped; try again")?.1)
}

/// The state of a run that a command follows. Its log is believed while it grows. When it does not, the command may be
/// suspended or its disk full, and the agents are.
fn followed(archive: &Archive, began: u64) -> Result<(State, Option<Stall>)> {
    let told = archive.log.stall.clone();
    let by_log = (if told.is_some() { State::Stalled } else { State::Training }, told.clone());
    let is_starting = archive.log.bytes <= began && archive.is_whole;
    let Some(assignment) = archive.assignment.as_ref().filter(|_| !is_starting && is_quiet(&archive.log))
    else {
        return Ok(by_log);
    };
    let heartbeats = match archive.keeps_stores_in_folder() {
        true if told.is_some() && !archive.log.is_witnessed => return Ok(by_log),
        true => archive.ask_announced_agents()?,
        false => archive.answers.heartbeats.clone(),
    };
    // The first election may take long, and a scheduler's machines may not be open to this host at all.
    let is_under_way = heartbeats.values().any(|it| it.assignment == assignment.spec.id && it.run.is_some());
    if !is_under_way && archive.silent.is_empty() {
        let stall = told.is_none().then(|| held_by_slurm(&archive.folder, &assignment.spec)).flatten();
        return Ok(stall.map_or(by_log, |stall| (State::Stalled, Some(stall))));
    }
    Ok(match snapshot(archive, &assignment.spec, heartbeats) {
        (Phase::Finished | Phase::Failed, _) => by_log,
        (_, Some(stall)) => (State::Stalled, told.or(Some(stall))),
        (Phase::Running { .. }, None)
            if archive.saved.epoch() > archive.log.told.epoch || archive.log.is_witnessed =>
        {
            (State::Training, None)
        }
        (_, None) => by_log,
    })
}

fn is_quiet(log: &LogState) -> bool {
    log.last_time.is_none_or(|time| unix_time().as_secs_f64() - time >= SILENCE.as_secs_f64())
}

/// What the heartbeats show. Until a coordinator says where the nodes are, the folder does.
fn snapshot(
    archive: &Archive,
    spec: &RunSpec,
    heartbeats: BTreeMap<Machine, Heartbeat>,
) -> (Phase, Option<Stall>) {
    Monitor::snapshot(RunSpec { machines: placement(archive, spec), ..spec.clone() }, heartbeats)
}

/// The machines that have the slots, as far as the folder knows.
fn placement(archive: &Archive, spec: &RunSpec) -> Vec<Machine> {
    let placed = archive.folder.read::<(AssignmentId, Vec<Machine>)>(PLACEMENT).unwrap_or_default();
    placed.filter(|(id, _)| *id == spec.id).map_or_else(|| spec.machines.clone(), |(_, now)| now)
}

fn seconds_left(archive: &Archive, job: &Job) -> Option<f64> {
    archive.follower?;
    let (mut forecast, plan) =
        (Forecast::new(&job.training), archive.folder.read::<Value>(PLAN).ok().flatten().unwrap_or_default());
    let [link, epoch] = ["link_seconds", "epoch_seconds"].map(|key| plan[key].as_f64());
    forecast.planned(link.zip(epoch).map_or(0.0, |(link, epoch)| link / epoch));
    archive.log.check_seconds.inspect(|&seconds| forecast.checked(archive.state.checked(), seconds));
    archive.log.recent.iter().map(|&(epoch, seconds)| forecast.saved(epoch, seconds)).last()
}
