//! How a run stands: by its log while `stratum train` follows it from this folder, and else by its agents.

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;
use stratum_base::NodeId;
use stratum_job::{Job, Launcher};
use stratum_planner::Forecast;
use stratum_protocol::monitor::Monitor;
use stratum_protocol::{Epoch, Goal, Heartbeat, Phase, Stall};

use crate::archive::{Archive, PROMPT, Place};
use crate::assignment::Assignment;
use crate::events::{Event, LogState};
use crate::net::Query;
use crate::run_folder::{EVENTS, JOB, PLAN, RunFolder};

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
}

impl State {
    /// Every state.
    pub const ALL: [Self; 4] = [Self::Training, Self::Stalled, Self::Finished, Self::Stopped];

    /// Its name, for people and for programs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Training => "training",
            Self::Stalled => "stalled",
            Self::Finished => "finished",
            Self::Stopped => "stopped",
        }
    }
}

/// What `stratum status` prints.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// What the run is doing.
    pub state: State,
    /// The latest saved epoch.
    pub epoch: Epoch,
    /// The job's last epoch.
    pub epochs: Option<Epoch>,
    /// The time that the rest will take at the present pace, while `stratum train` follows the run from here.
    pub seconds_left: Option<f64>,
    /// The nodes that hold up a stalled run.
    pub unreachable: Vec<NodeId>,
    /// Why it is stalled, or why it failed.
    pub reason: Option<String>,
    /// Whether its machines are emulated, so that its copies share one physical host.
    pub emulated: bool,
}

/// Finds out how the run at `place` stands.
pub fn status(place: &Place) -> Result<Status> {
    let folder = RunFolder(place.run.clone());
    let followed = folder.is_locked();
    let logged = from_log(&folder, followed)?;
    if followed && place.join.is_none() {
        return Ok(logged);
    }
    let archive = Archive::open(place)?;
    if place.join.is_some() {
        archive.require_caught_up()?;
    }
    let told_by_agents = archive.is_remote().then(|| from_agents(&archive, &logged)).flatten();
    Ok(told_by_agents.unwrap_or(logged))
}

fn from_log(folder: &RunFolder, followed: bool) -> Result<Status> {
    let state = LogState::read(&folder.path(EVENTS))?;
    let job = folder.read::<Job>(JOB)?;
    // Slurm's machines and a reference also keep their epochs in the run's folder.
    let is_local = job.as_ref().is_none_or(|job| job.cluster.launcher == Launcher::Local);
    let left = job.as_ref().filter(|_| followed).and_then(|job| {
        let (mut forecast, plan) =
            (Forecast::new(&job.training), folder.read::<Value>(PLAN).ok().flatten().unwrap_or_default());
        let [link, epoch] = ["link_seconds", "epoch_seconds"].map(|key| plan[key].as_f64());
        forecast.planned(link.zip(epoch).map_or(0.0, |(link, epoch)| link / epoch));
        state.recent.iter().map(|&(epoch, seconds)| forecast.saved(epoch, seconds)).last()
    });
    let status = Status {
        seconds_left: left,
        state: if followed { State::Training } else { State::Stopped },
        epoch: state.told.epoch,
        epochs: job.map(|job| job.training.epochs),
        unreachable: Vec::new(),
        reason: None,
        emulated: is_local && folder.has_cluster_machines(),
    };
    Ok(match (state.ending, state.stalls.last()) {
        (Some(Event::Finished { .. }), _) => Status { state: State::Finished, ..status },
        (Some(Event::Failed { reason }), _) => {
            Status { state: State::Stopped, reason: Some(reason), ..status }
        }
        (None, Some(latest)) if followed => status.stalled(latest.clone()),
        _ => status,
    })
}

fn from_agents(archive: &Archive, logged: &Status) -> Option<Status> {
    let heartbeats = archive.ask_all::<Heartbeat>(Query::Heartbeat, PROMPT);
    let (newest, _) = heartbeats.iter().max_by_key(|(_, heartbeat)| heartbeat.assignment)?;
    let assignment = archive.assignment_of(newest)?;
    let Assignment { spec, subject, .. } = assignment.standing();
    // After a loss of power no agent remembers what was declared, but a record is only ever of a committed epoch.
    let recorded =
        || heartbeats.values().filter_map(|heartbeat| heartbeat.stored.synced.checked_sub(1)).max();
    let epoch = heartbeats
        .values()
        .filter_map(|heartbeat| heartbeat.saved)
        .max()
        .or_else(recorded)
        .unwrap_or(0)
        .max(logged.epoch);
    let (trains, epochs) = (matches!(spec.goal, Goal::Train(_)), subject.job.training.epochs);
    let status = |state, reason| Status {
        seconds_left: None,
        state,
        epoch,
        epochs: Some(epochs),
        unreachable: Vec::new(),
        reason,
        emulated: false,
    };
    Some(match Monitor::snapshot(assignment.spec.clone(), heartbeats) {
        _ if !trains && (epoch >= epochs || logged.state == State::Finished) => status(State::Finished, None),
        _ if !trains => status(State::Stopped, None),
        (Phase::Finished | Phase::Failed, _) if assignment.resumes.is_some() => status(State::Training, None),
        (Phase::Finished, _) => status(State::Finished, None),
        (Phase::Failed, stall) => status(State::Stopped, stall.map(|stall| stall.reason)),
        (_, Some(stall)) => status(State::Stalled, None).stalled(stall),
        (_, None) => status(State::Training, None),
    })
}

impl Status {
    fn stalled(self, stall: Stall) -> Self {
        Self { state: State::Stalled, unreachable: stall.unreachable, reason: Some(stall.reason), ..self }
    }
}
