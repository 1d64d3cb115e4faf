//! A run whose Slurm job waits in the queue has no command and no agents, but nobody has stopped it. Only Slurm can tell.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::BadInput;
use stratum_base::timeouts::PROMPT;
use stratum_cluster::events::{Event, Log, LogState, add_witnessed};
use stratum_cluster::process::{host_name, within};
use stratum_cluster::run_folder::{EVENTS, RunFolder};
use stratum_cluster::slurm::{ENDS, Start, ask, is_unknown_job, on_cluster_of};
use stratum_job::Launcher;
use stratum_protocol::{Cause, RunSpec, Stall};

const TRAINER: &str = "slurm/trainer.json";

/// The start of a job that was last submitted to train the run, or began to.
#[derive(Serialize, Deserialize)]
struct Trainer {
    start: Start,
    /// Its name. Slurm may give the id to another job, as may another cluster that sees the folder.
    name: Option<String>,
    /// How long the log was by then.
    logged_bytes: u64,
    /// The path and the inode of the run's folder.
    #[serde(default)]
    home: Option<(PathBuf, u64)>,
}

fn home_of(folder: &RunFolder) -> Option<(PathBuf, u64)> {
    Some((folder.0.canonicalize().ok()?, folder.0.metadata().ok()?.ino()))
}

/// A folder that has moved keeps its inode. So does a snapshot, but its original is still at home.
fn is_copy_of((home, inode): &(PathBuf, u64), folder: &RunFolder) -> bool {
    let is_snapshot = || home.metadata().is_ok_and(|it| it.ino() == *inode) && !folder.is_at(home);
    home_of(folder).is_some_and(|ours| ours.0 != *home && (ours.1 != *inode || is_snapshot()))
}

/// Notes that this `start` of a job is to train the run. A full disk must not end the run, so it may fail.
pub fn note_trainer(folder: &RunFolder, start: Start, name: Option<String>) {
    // `squeue` would take it for a list.
    let name = name.filter(|it| !it.is_empty() && !it.contains(','));
    let logged_bytes = folder.path(EVENTS).metadata().map_or(0, |log| log.len());
    let _ = folder.write_durably(
        TRAINER,
        &Trainer { start, name, logged_bytes, home: home_of(folder).filter(|it| it.0.to_str().is_some()) },
    );
}

/// How a job that is to train the run keeps it waiting.
#[derive(Debug, PartialEq)]
enum Wait {
    /// Slurm has queued it again or suspended it, or has yet to start it.
    Held(String),
    /// Slurm takes it to be running.
    Running(String),
}

/// Why a run with neither a command nor agents is stalled, if it is, or an error if only Slurm could tell.
///
/// A Slurm that is silent leaves that to the `log`, if that ends in a stall.
pub fn wait_for_job(folder: &RunFolder, log: &LogState, spec: Option<&RunSpec>) -> Option<Result<Stall>> {
    let trainer: Trainer = folder.read(TRAINER).ok()??;
    if trainer.home.as_ref().is_some_and(|home| is_copy_of(home, folder)) {
        return None;
    }
    let ending = log.ending.as_ref().filter(|_| log.bytes > trainer.logged_bytes);
    if matches!(ending, Some(Event::Finished { .. } | Event::Failed { .. })) {
        return None;
    }
    match look(folder, &trainer) {
        Ok(Some(Wait::Running(_))) | Err(_) if ending.is_some() => None,
        Ok(wait) => {
            wait.map(|(Wait::Held(reason) | Wait::Running(reason))| Ok(of_all(reason, &trainer, spec)))
        }
        Err(error) => {
            // A host that has no Slurm would never learn that the stall is over.
            let told = log.stall.clone().filter(|_| log.ending.is_none() && !error.is::<BadInput>());
            let id = &trainer.start.0;
            Some(told.ok_or(error.context(format!("only Slurm can tell whether job {id} still waits"))))
        }
    }
}

/// The stall, if Slurm itself holds the run up, whatever its command may seem to be doing.
pub fn held_by_slurm(folder: &RunFolder, spec: &RunSpec) -> Option<Stall> {
    let trainer = folder.read(TRAINER).ok()??;
    match look(folder, &trainer).ok()?? {
        Wait::Held(reason) => Some(of_all(reason, &trainer, Some(spec))),
        Wait::Running(_) => None,
    }
}

/// Adds the login host's word to the log.
fn log_from_login(
    folder: &RunFolder,
    find_untold: impl FnOnce(&LogState) -> Result<Option<Event>>,
) -> Result<()> {
    add_witnessed(folder, &host_name().as_str().into(), find_untold)
}

/// Logs that Slurm holds a job that ran, unless its own command or one of its machines has lived to log a stall. Returns
/// whether there was no need.
pub fn log_hold(folder: &RunFolder) -> Result<bool> {
    let mut is_untold = false;
    log_from_login(folder, |seen| {
        is_untold =
            matches!((&seen.ending, seen.told.stalled), (None, false) | (Some(Event::Stopped { .. }), _));
        let assignment = if is_untold { folder.assignment()? } else { None };
        Ok(assignment.and_then(|it| held_by_slurm(folder, &it.spec)).map(Event::stalled))
    })?;
    Ok(!is_untold)
}

/// Logs the `stall` that `status` gave at `logged_bytes`, if the job has neither a command nor a machine left to do so.
pub fn log_deserted_job(folder: &RunFolder, stall: Stall, logged_bytes: u64) -> Result<()> {
    log_from_login(folder, |seen| {
        let is_untold = seen.bytes <= logged_bytes && seen.ending.is_none() && !seen.told.stalled;
        let is_deserted = stall.slurm_job.is_some() && folder.follower().is_none();
        Ok((is_untold && is_deserted).then_some(Event::stalled(stall)))
    })
}

/// Ends the log of a run whose job has ended while Slurm held it up, as it then has no command to do so.
pub fn log_end_of_hold(folder: &RunFolder) -> Result<()> {
    log_from_login(folder, |seen| {
        let is_held = seen.ending.is_none() && seen.stall.as_ref().is_some_and(|it| it.slurm_job.is_some());
        let Some(trainer) = folder.read(TRAINER)?.filter(|_| is_held) else { return Ok(None) };
        let has_ended = look(folder, &trainer)?.is_none() && folder.follower().is_none();
        Ok(has_ended.then_some(Event::Stopped { epoch: seen.told.epoch }))
    })
}

/// Logs late that the run's last job left no process to log its end, if that is so. The caller has the folder's lock, and the
/// new job has yet to start anything.
pub fn log_missed_stall(folder: &RunFolder, log: &mut Log) -> Result<()> {
    let assignment = folder.assignment()?.filter(|it| it.subject.job.cluster.launcher == Launcher::Slurm);
    let trainer = folder.read::<Trainer>(TRAINER).ok().flatten();
    if let Some((assignment, trainer)) = assignment.zip(trainer).filter(|_| log.state().breaks_off()) {
        let reason =
            "the run has stood still since its last Slurm job ended, which left no process to say so";
        log.add(&Event::stalled(of_all(reason.into(), &trainer, Some(&assignment.spec))));
        // A line that a full disk refuses waits its turn.
        let _ = log.flush();
    }
    Ok(())
}

fn of_all(reason: String, Trainer { start: (id, _), .. }: &Trainer, spec: Option<&RunSpec>) -> Stall {
    let (machines, slots) = spec.map(|it| (&it.machines[..], &it.slots[..])).unwrap_or_default();
    let stall = Stall::new(Cause::Machine, reason).blaming(machines).naming(slots.concat());
    Stall { slurm_job: Some(id.clone()), ..stall }
}

fn look(folder: &RunFolder, Trainer { start, name, .. }: &Trainer) -> Result<Option<Wait>> {
    let squeue = |fields: &str, name: Option<&String>| {
        let mut squeue = on_cluster_of(folder, "squeue");
        squeue.args(["--me", "--noheader", "--states=all", fields]).arg(format!("--job={}", start.0));
        squeue.args(name.map(|name| format!("--name={name}")));
        match within(PROMPT, move || ask(&mut squeue)) {
            None => anyhow::bail!("Slurm does not answer"),
            Some(Err(error)) if is_unknown_job(&error) => Ok(String::new()),
            Some(answer) => answer,
        }
    };
    let fields = "--Format=JobID:40,State:40,RestartCnt:12,BatchFlag:4,Reason:200";
    let mut lines = squeue(fields, name.as_ref())?;
    // One that was renamed still writes to the run's folder.
    let is_ours = |log: String| {
        Path::new(log.trim()).with_file_name("").canonicalize().ok() == folder.0.canonicalize().ok()
    };
    if lines.trim().is_empty() && name.is_some() && is_ours(squeue("--Format=StdErr:4096", None)?) {
        lines = squeue(fields, None)?;
    }
    Ok(lines.lines().find_map(|line| wait_in(line, start)))
}

/// What a `line` of `squeue` shows. An array has one for each task, and only a batch job is ever started again.
fn wait_in(line: &str, (id, restarts): &Start) -> Option<Wait> {
    let [job, state, count, batch, ref why @ ..] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    if job != id || batch == "0" || ENDS.contains(&state) || (state == "COMPLETING" && count == restarts) {
        return None;
    }
    let why = if matches!(why, [] | ["None"]) { String::new() } else { format!(" ({})", why.join(" ")) };
    let now = format!("{}{why}", state.to_lowercase());
    Some(match state {
        _ if why.contains("MaxRequeue") => Wait::Held(format!(
            "Slurm holds job {id}, as it has been queued again too often. Have it released, or `scancel {id}` and run \
             `stratum train` again"
        )),
        _ if count != restarts => Wait::Held(format!(
            "Slurm has queued job {id} again, which is now {now}. The run goes on once that has started"
        )),
        "PENDING" | "SUSPENDED" => {
            Wait::Held(format!("Slurm job {id} is {now}. The run goes on when that does"))
        }
        _ => Wait::Running(format!("Slurm job {id} is {now}, but none of the run's machines answers")),
    })
}

#[test]
fn a_run_waits_for_its_own_batch_job_until_that_ends_for_good() {
    let wait = |line| wait_in(line, &("7".into(), "1".into()));
    let again =
        ["7 PENDING 2 1 BeginTime", "7 COMPLETING 2 2 None", "7 RUNNING 2 1 None", "7 REQUEUE_HOLD 2 1"];
    for line in again.into_iter().chain(["7 PENDING 1 1 Nodes are DOWN", "7 SUSPENDED 1 1 None"]) {
        assert!(matches!(wait(line), Some(Wait::Held(_))), "{line}");
    }
    let too_often = wait("7 REQUEUE_HOLD 6 6 JobHoldMaxRequeue");
    assert!(matches!(too_often, Some(Wait::Held(why)) if why.contains("scancel 7")));
    assert!(matches!(wait("7 RUNNING 1 1 None"), Some(Wait::Running(_))));
    for line in [
        "7 COMPLETING 1 1 None",
        "7 CANCELLED 2 1 None",
        "7 TIMEOUT 1 1",
        "8 PENDING 2 1 None",
        "7 RUNNING 1 0",
        "",
    ] {
        assert_eq!(wait(line), None, "{line}");
    }
}
