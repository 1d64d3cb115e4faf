//! Work that starts from a saved epoch and saves nothing, on the run's own machines: predicting, and recomputing.
//!
//! Such a pass is an *errand*: its assignment carries the run's own, with the next id. The command sends the machines
//! back to that when it has its results. If it falls silent, they go back by themselves. So no pass can end or park a
//! run, whoever dies during it.

use std::io::{Seek, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, bail, ensure};
use stratum_base::timeouts::{ERRAND_STALL, HEARTBEAT, RECONNECT, REPLACE_AFTER};
use stratum_base::{NodeId, bad_input};
use stratum_cluster::assignment::{Assignment, Subject};
use stratum_cluster::disk::{last_recorded, store_at};
use stratum_cluster::events::{self, Log};
use stratum_cluster::net::{Client, Query};
use stratum_cluster::parts::Part;
use stratum_cluster::run_folder::{ASSIGNMENT, EVENTS, RAY, RunFolder};
use stratum_job::Launcher;
use stratum_planner::{Findings, Move, Running, replan};
use stratum_protocol::monitor::Event;
use stratum_protocol::{Cause, Goal, Machine, Phase, listed};

use crate::User;
use crate::backup::{Backups, is_kept_from_elsewhere};
use crate::counting::need_to_plan;
use crate::machines::emulated_machines;
use crate::parts::Rows;
use crate::places;
use crate::scout::Scout;
use crate::session::Session;
use crate::train::failure;
use crate::watched::Watched;

/// Why a check fails whose errand the machines have given up.
pub const LOST_TOUCH: &str = "the machines lost touch with this command, and trained on";

/// A run's folder and its last assignment, whose job names the dataset where it is now.
pub fn find_run(
    run: &Path,
    dataset: Option<String>,
    go_on: &dyn Fn() -> Result<()>,
) -> Result<(RunFolder, Assignment)> {
    let (folder, mut assignment) = open_run(run)?;
    if dataset.is_none() && !places::may_open_dataset(&assignment.subject.job, &folder) {
        bad_input!(
            "the run's folder says that its dataset is at {}, and you have trained on none there; if you trust that \
             address, name it with --dataset",
            assignment.subject.job.dataset
        );
    }
    assignment.subject.job.dataset = find_dataset(&assignment.subject, dataset, go_on)?;
    Ok((folder, assignment))
}

/// The same, wherever its dataset may be now.
pub fn open_run(run: &Path) -> Result<(RunFolder, Assignment)> {
    let folder = RunFolder(std::path::absolute(run)?);
    folder.check_has_no_links()?;
    let Some(assignment) = folder.assignment()?.map(|found| found.standing().clone()) else {
        bad_input!(
            "{} holds no run of `stratum train`; name the folder that the job's `run` does",
            run.display()
        );
    };
    // Anybody may have written the file, and nodes rely on what it says.
    let Assignment { subject: Subject { model, dataset, .. }, plan, .. } = &assignment;
    let flaw = model.check(dataset.features, model.nodes.last().map_or(0, |last| last.width)).err();
    let misfit = || {
        (!plan.is_well_formed(model.layers(), dataset))
            .then(|| "its plan does not suit its model and graph".into())
    };
    if let Some(why) = flaw.map(|flaw| flaw.to_string()).or_else(misfit) {
        bad_input!("{} is damaged ({why}); restore it from a backup", folder.path(ASSIGNMENT).display());
    }
    Ok((folder, assignment))
}

/// Starts or finds the machines of a run that is not training, and returns the assignment that leaves them at rest.
pub fn borrow_machines<'a>(
    folder: RunFolder,
    mut assignment: Assignment,
    checked: Option<stratum_supply::Genuine>,
    user: &'a User<'a>,
) -> Result<(Session<'a>, Assignment)> {
    let job = places::distrust(&assignment.subject.job, &folder, user);
    stratum_cluster::etcd::check_program(&job.cluster)?;
    let mut session = Session::open(&job, checked, folder, user)?;
    if job.cluster.launcher == Launcher::Local {
        let machines = emulated_machines(&mut assignment, &session.folder);
        session.emulate(&job, &machines)?;
    } else {
        // The run has ended with no command, or one that was cut short before Ray had the machines back.
        let is_uncollected = !session.folder.state()?.has_ended || session.folder.path(RAY).exists();
        let found = session.find_cluster(&job, false)?;
        if let Some(theirs) = found.assignment.as_ref().filter(|it| is_wanted(it, &session.folder)) {
            let ending = session.ending_of(theirs, found.is_live)?;
            ensure!(
                ending.is_some() || !found.is_live,
                "the machines are still training this run; wait for it, or stop it first"
            );
            if ending == Some(Phase::Failed) {
                session.log_failure(theirs.clone())?;
            }
        }
        // To complete the backup claims it.
        if is_uncollected
            && found.assignment.is_some()
            && job.cluster.launcher.outlives_the_command()
            && !is_kept_from_elsewhere(&session.folder, &job)
        {
            session.backups = Backups::start(&session.folder, &job)?;
            session.complete_backup()?;
        }
        assignment = found.assignment.unwrap_or(assignment);
        // An older epoch serves a pass though the later ones are lost, so it must not wait for those.
        let known = session.statuses.values().map(|it| it.heartbeat.stored.known.saturating_sub(1)).max();
        let stores = session.folder.stores().into_iter().map(|(_, path)| store_at(path));
        let recorded = stores.fold(known.unwrap_or(0), |last, it| last_recorded(&it, last, false).0);
        session.losses.floor = session.folder.announced()?.min(recorded);
        if found.is_live {
            session.readdress(&mut assignment);
        }
    }
    places::relocate(&mut assignment, &job);
    (assignment.spec.goal, assignment.task, assignment.resumes) = (Goal::Rest, None, None);
    Ok((session, assignment))
}

impl Session<'_> {
    /// How the machines have ended the run, if they have. After a blackout, it takes a new coordinator some seconds to say.
    fn ending_of(&mut self, theirs: &Assignment, is_live: bool) -> Result<Option<Phase>> {
        let newest = |session: &Self| {
            let runs = session.statuses.values().filter_map(|status| status.heartbeat.run.clone());
            runs.max_by_key(|run| run.version())
        };
        let is_known = |session: &Self| {
            newest(session).is_some_and(|run| {
                let is_held_up = run.obstacle.is_some() || !run.overdue.is_empty();
                let may_end = matches!(run.phase, Phase::Waiting | Phase::Finishing) && !is_held_up;
                run.earlier_failure.is_none() && !may_end
            })
        };
        self.linger(REPLACE_AFTER, |session| {
            !is_live || is_known(session) || session.user.has_interrupted()
        })?;
        self.heed_user()?;
        let ended = newest(self).filter(|run| matches!(run.phase, Phase::Finished | Phase::Failed));
        let Some(run) = ended else { return Ok(None) };
        self.placed = (theirs.spec.id, run.placement.clone());
        Ok(Some(run.phase))
    }

    /// Completes the log of a run that has failed with no command attached. The machines forget why at their next assignment.
    fn log_failure(&mut self, theirs: Assignment) -> Result<()> {
        let log = Log::open(&self.folder.path(EVENTS))?;
        if log.state().ending.is_some() {
            return Ok(());
        }
        self.log = Some(log);
        self.follow(theirs)?;
        self.linger(REPLACE_AFTER, |session| session.ending.is_some() || session.user.has_interrupted())?;
        if let Some(Event::Failed(stall)) = self.ending.take() {
            self.close_log(&events::Event::Failed { reason: stall.to_string() })?;
        }
        (self.log, self.monitor) = (None, None);
        Ok(())
    }
}

/// Whether anybody still waits for what the machines are doing.
///
/// An agent that restarts takes up its last assignment again, however long ago that was carried out or given up. Only
/// training goes on without its command, and only on machines that do.
fn is_wanted(theirs: &Assignment, folder: &RunFolder) -> bool {
    let has_ended = folder.state().is_ok_and(|state| state.has_ended)
        && matches!(folder.assignment(), Ok(Some(ours)) if ours.spec.id >= theirs.spec.id);
    matches!(theirs.spec.goal, Goal::Train(_))
        && theirs.subject.job.cluster.launcher.outlives_the_command()
        && !has_ended
}

/// A bucket's URL as it is, and a path made absolute.
pub fn located(given: String) -> Result<String> {
    Ok(if stratum_base::is_url(&given) {
        given
    } else {
        let path = std::path::absolute(given)?;
        let Some(text) = path.to_str() else {
            bad_input!("the path {} is not UTF-8; name another", path.display())
        };
        text.into()
    })
}

/// Where the run's dataset is: at `given`, or else where it was. Real machines may hold all that they need of it.
fn find_dataset(
    Subject { job, dataset, .. }: &Subject,
    given: Option<String>,
    go_on: &dyn Fn() -> Result<()>,
) -> Result<String> {
    let location = match given {
        Some(given) => located(given)?,
        None if job.cluster.launcher == Launcher::Local => job.dataset.clone(),
        None => return Ok(job.dataset.clone()),
    };
    match stratum_supply::open_while(&location, need_to_plan(job), go_on) {
        Ok(found) if found.meta().trains_like(dataset) => Ok(location),
        Ok(_) => {
            bad_input!(
                "{location} is not the dataset that the run was trained on; name that with --dataset, or predict on this with --new-graph"
            )
        }
        Err(error) => {
            go_on()?;
            bad_input!("{error:#}. If the dataset has moved, name it with --dataset")
        }
    }
}

/// What a node has made, which lies on its machine.
pub struct NodeResult {
    client: Arc<Client>,
    address: SocketAddr,
    machine: Machine,
    node: NodeId,
}

impl NodeResult {
    pub fn copy_into(&self, into: &mut impl Write) -> Result<()> {
        let Self { client, address, machine, node } = self;
        client.stream(*address, &Query::Predictions(*node).to(machine), into).with_context(|| {
            format!("cannot get the result of node {node} from {machine}; run the command again")
        })
    }
}

/// Predictions, with the width of their rows.
impl Rows for (NodeResult, usize) {
    fn machine(&self) -> &Machine {
        &self.0.machine
    }

    fn write_there(&self, part: &Part) -> Result<Vec<u8>> {
        let (NodeResult { client, address, machine, node }, width) = self;
        Ok(client.bytes(*address, &Query::WritePredictions(*node, *width, part.clone()).to(machine))?)
    }

    fn write_here(&self, part: &Part, scratch: &Path) -> Result<Vec<u8>> {
        let mut file = tempfile::tempfile_in(scratch)?;
        self.0.copy_into(&mut file)?;
        file.rewind()?;
        part.write_predictions(&file, self.1)
    }
}

impl Session<'_> {
    /// Sends the machines on the errand of a `pass`, and waits until the nodes have done it.
    pub fn run_pass(&mut self, pass: &Assignment) -> Result<()> {
        let mut pass = pass.clone();
        self.issue(pass.clone())?;
        loop {
            self.heed_user()?;
            self.heed_training()?;
            self.pump()?;
            if self.assignment().resumes.is_none() {
                ensure!(self.log.is_none(), LOST_TOUCH);
                self.issue(pass.clone())?;
            }
            if self.log.is_none() && self.ending.is_none() && !self.overdue().is_empty() {
                pass = self.on_survivors(pass)?;
                self.issue(pass.clone())?;
            }
            ensure!(
                self.stalled_since.is_none_or(|since| self.clock.now() < since + ERRAND_STALL),
                "the stall has lasted {} minutes; mend its cause, and run the command again",
                ERRAND_STALL.as_secs() / 60
            );
            match self.ending.clone() {
                // The run's folder may have a good copy of what the machines have just found to be bad.
                Some(Event::Failed(stall))
                    if stall.cause == Cause::Corrupt && self.restore_lost(&pass.spec)? =>
                {
                    self.issue(pass.clone())?
                }
                Some(Event::Failed(stall)) => bail!(failure(stall)),
                Some(_) => return Ok(()),
                None => {}
            }
        }
    }

    /// The same `pass`, planned without the machines that are overdue and have no spare. The run keeps its own plan.
    fn on_survivors(&mut self, pass: Assignment) -> Result<Assignment> {
        let (running, lost) = (Arc::new(self.as_placed()), self.overdue().to_vec());
        let without = format!("the work cannot be done without {}", listed(&lost));
        let job = &pass.subject.job;
        let (location, need) = (job.dataset.clone(), need_to_plan(job));
        let dataset =
            self.meanwhile(move || stratum_supply::open(&location, need)).context(without.clone())?;
        ensure!(
            dataset.meta().trains_like(&pass.subject.dataset),
            "{without}, as the run's dataset has changed"
        );
        let dataset = self.graph(job, dataset);
        let alive = self.statuses.keys().filter(|it| !lost.contains(it));
        let alive = alive.filter_map(|it| Some((it.clone(), self.address_of(it).ok()?))).collect();
        let (client, windows, probes) = (self.client.clone(), mpsc::channel().1, mpsc::channel().0);
        let mut scout = Scout { client, alive, running: running.clone(), windows, probes };
        let search = move || {
            let Assignment { subject: Subject { job, model, .. }, plan, resources, .. } = &*running;
            let running = Running { job, model, dataset: &*dataset, plan, resources, epochs_left: 0 };
            replan(running, &scout.survey(Findings::default()), &mut scout)?.context("no other plan fits")
        };
        let Move { planned, resources, reason, .. } = self.meanwhile(search).context(without)?;
        self.user.note(format!("replanned for this command: {reason}"));
        let moved = Assignment::new(pass.subject, &planned, resources, pass.spec.goal);
        let mut moved = Assignment { task: pass.task, resumes: pass.resumes, ..moved };
        self.name_others(&mut moved);
        Ok(moved)
    }

    /// Fails if an errand is held up while the machines could be training. That mends what an errand can only wait for.
    pub fn heed_training(&mut self) -> Result<()> {
        let Some((monitor, errand)) = self.monitor.as_ref().zip(self.errand()) else { return Ok(()) };
        if !matches!(errand.standing().spec.goal, Goal::Train(_)) {
            return Ok(());
        }
        ensure!(monitor.overdue().is_empty(), "a machine is lost");
        // By then a spare has had its turn.
        let (patience, now) = (2 * errand.spec.patience(monitor.commit_log()), self.clock.now());
        let patience = patience.max(REPLACE_AFTER);
        ensure!(self.stalled_since.is_none_or(|since| now < since + patience), "it was stalled for too long");
        ensure!(self.files.busy_for() < patience, "the disk of the run's folder hangs");
        if now >= self.disk_tried_at + HEARTBEAT {
            self.disk_tried_at = now;
            let folder = self.folder.0.clone();
            self.files.put("a sign of life", move || {
                let _ = tempfile::tempfile_in(&folder).and_then(|mut file| file.write_all(&[0]));
                Ok(())
            });
        }
        Ok(())
    }

    /// Sends the machines back to the run's own assignment, if they are on an errand, and gives them a moment to go.
    pub fn end_errand(&mut self) -> Result<()> {
        let Some(errand) = self.errand() else { return Ok(()) };
        self.follow(errand.standing().clone())?;
        self.await_uptake()
    }

    /// Waits a moment until the machines have the assignment, as this command may be about to end.
    pub fn await_uptake(&mut self) -> Result<()> {
        let id = self.assignment().spec.id;
        self.linger(RECONNECT, |session| session.statuses.values().all(|it| it.heartbeat.assignment >= id))
    }

    /// Where to get what a node has made of that work.
    pub fn result_of(&self, node: NodeId) -> Result<NodeResult> {
        let (assignment, placement) = (self.assignment(), self.placement());
        let machine = assignment.spec.host_of(&placement, node).context("a node has no machine")?.clone();
        Ok(NodeResult { client: self.client.clone(), address: self.address_of(&machine)?, machine, node })
    }
}
