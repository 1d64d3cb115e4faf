//! `stratum collect`: what `stratum train` does at the end of a run, for a Ray run that has ended without it.
//! For one that Ray has moved off its etcd, it founds another, and it fetches a lost epoch from a former host, as `train` would.
//!
//! The launcher's `Collector` starts it. Either may be cut short at any point, so it just ends when a user's command
//! wants the folder.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use stratum_base::timeouts::{REPLACE_AFTER, SILENCE};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::events::{self, Log};
use stratum_cluster::run_folder::{DISMISSED, EVENTS, ROSTER};
use stratum_job::Launcher;
use stratum_launcher::release_ray_machines;
use stratum_protocol::monitor::Event;
use stratum_protocol::{Cause, Epoch, Goal};

use crate::User;
use crate::backup::Backups;
use crate::pass::open_run;
use crate::session::Session;

/// Completes the log and the backup of a run that has ended, collects its epochs, and gives its machines back.
pub fn collect(run: &Path, user: &User) -> Result<()> {
    let _lock = open_run(run)?.0.lock_until_wanted(|| std::process::exit(1))?;
    let (folder, ours) = open_run(run)?;
    let (job, path) = (&ours.subject.job, folder.path(EVENTS));
    ensure!(job.cluster.launcher == Launcher::Ray, "only Ray's machines are collected in this way");
    if folder.read(DISMISSED).unwrap_or_default() == Some(ours.spec.id) && !folder.path(ROSTER).exists() {
        return release_ray_machines(&job.cluster, &folder);
    }
    // A command that has seen the run end may have been cut short, or unable to collect it. Only the user starts that again.
    let state = folder.state()?;
    let mut session = Session::open(job, None, folder, user)?;
    session.log = (!state.has_ended).then(|| Log::open(&path)).transpose()?;
    session.is_collector = true;
    let found = session.find_cluster(job, false)?;
    let theirs = match found.assignment {
        Some(theirs) if !found.is_live => theirs,
        _ if state.has_ended => bail!("a command has seen this run end"),
        theirs => return revive(&mut session, theirs.unwrap_or_else(|| ours.clone())),
    };
    let (goal, every) = (theirs.spec.goal, theirs.subject.job.training.recompute_every);
    session.follow(theirs)?;
    if !state.has_ended {
        session.file_assignment();
    }
    // A run that was stopped has no event for its end.
    while session.ending.is_none() && !(goal == Goal::Rest && session.await_rest(SILENCE)?) {
        ensure!(session.stalled_since.is_none(), "the run is stalled");
        session.pump()?;
    }
    // The machines know nothing of former hosts, which may have the epoch that they call lost.
    if matches!(&session.ending, Some(Event::Failed(stall)) if stall.cause == Cause::Corrupt)
        && !state.has_ended
        && session.go_on_from_folder()?
    {
        return see_it_save(&mut session);
    }
    let epoch = session.told().epoch;
    let checked = state.checked().max(session.assignment().subject.inherited_epoch());
    let ending = match session.ending.clone() {
        Some(Event::Failed(stall)) => Some(events::Event::Failed { reason: stall.to_string() }),
        _ if goal == Goal::Rest => Some(events::Event::Stopped { epoch }),
        // It has not finished until its last check has passed. What the checks need is collected too.
        _ if epoch.checked_div(every) > checked.checked_div(every) => None,
        Some(Event::Finished(last)) if session.verdicts.require_trusted(epoch).is_ok() => {
            Some(events::Event::finished(&last))
        }
        _ => None,
    };
    session.backups = Backups::start(&session.folder, job)?;
    session.collect_results()?;
    // Until the log has an ending, this is tried again.
    ending.filter(|_| session.done).map_or(Ok(()), |ending| session.close_log(&ending))
}

/// Founds an etcd for a run that has left its own behind, and stays until an epoch is saved.
fn revive(session: &mut Session, theirs: Assignment) -> Result<()> {
    // Hosts that have served the run before may have brought the etcd of that time back.
    let id = theirs.spec.id;
    let is_led = |session: &Session| {
        let mut heartbeats = session.statuses.values().map(|it| &it.heartbeat);
        heartbeats.any(|it| it.assignment >= id && it.run.is_some() && it.is_led())
    };
    let trains = matches!(theirs.spec.goal, Goal::Train(_)) && theirs.etcd.is_some();
    ensure!(trains && !is_led(session), "the run has not ended");
    session.verdicts.require_trusted(Epoch::MAX)?;
    session.follow(theirs)?;
    session.linger(2 * REPLACE_AFTER, |session| is_led(session) || session.has_left_etcd_behind())?;
    ensure!(session.has_left_etcd_behind(), "the run has not ended");
    see_it_save(session)
}

/// The machines may need tiles and epochs from here. But while a command is heard, they do not shrink by themselves.
fn see_it_save(session: &mut Session) -> Result<()> {
    // The log may be far behind them.
    let theirs = session.statuses.values().filter_map(|it| it.heartbeat.stored.known.checked_sub(1));
    let epoch = theirs.fold(session.told().epoch, Epoch::max);
    while session.told().epoch <= epoch
        && session.ending.is_none()
        && session.placement().iter().all(|machine| session.statuses.contains_key(machine))
    {
        // A new machine counts its time without etcd anew when it gets the assignment, so the first try may do nothing.
        if session.has_left_etcd_behind() {
            session.found_etcd_anew()?;
        }
        session.pump()?;
    }
    session.await_files()
}
