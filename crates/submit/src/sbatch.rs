//! The Slurm launcher, outside an allocation: the command submits itself, and relays the job's output.
//!
//! A batch job may start days later, and again whenever it is requeued. So it reads its own copy of the job and
//! writes its result under `RUN/slurm/`, which all machines see, and it is followed only by the request that made it.

pub mod attrition;
mod own_scripts;
pub mod parts;
mod submission;

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use sha2::{Digest, Sha256};
use stratum_archive::Place;
use stratum_archive::status;
use stratum_base::timeouts::{HEARTBEAT, POLL, SCHEDULER_POLL, SILENCE, STANDSTILL};
use stratum_base::{BadInput, Corrupt, Diverged, Refused};
use stratum_cluster::disk;
use stratum_cluster::events::{Event, LogState, merge_claims, witnessed_since};
use stratum_cluster::process::{executable, unix_time, within};
use stratum_cluster::run_folder::{CREDENTIALS, EVENTS, RunFolder, SLURM, open_own};
use stratum_cluster::slurm::{
    CLUSTER, ask, is_in_allocation, is_unknown_job, leave_allocation, on_cluster_of, own_start,
};
use stratum_cluster::stall_ends::StallEnds;
use stratum_job::{ClusterSpec, Job, Launcher};
use stratum_launcher::machines_with_spares;
use stratum_launcher::queue::{log_deserted_job, log_end_of_hold, log_hold, note_trainer, wait_for_job};
use stratum_protocol::Epoch;
use stratum_wire::Credentials;

use self::submission::Submission;
use crate::{Inquiry, Recovery, User};

const TRAIN: &str = "train";
const PREDICT: &str = "predict";
const VERIFY: &str = "verify";

/// The variable that the script of such a job sets.
const SUBMITTED: &str = "STRATUM_SUBMITTED";

/// The options of `sbatch` that only say which machines a job gets, for how long, and on whose account. Each takes a value.
#[rustfmt::skip]
const HARMLESS_OPTIONS: &[&str] = &[
    "--account", "-A", "--begin", "-b", "--comment", "--constraint", "-C", "--core-spec", "-S", "--cores-per-socket",
    "--cpus-per-task", "-c", "--deadline", "--distribution", "-m", "--exclude", "-x", "--gpus", "-G", "--gpus-per-node",
    "--gres", "--hint", "--licenses", "-L", "--mail-type", "--mem", "--mem-per-cpu", "--mincpus", "--network",
    "--nodelist", "-w", "--nodes", "-N", "--ntasks", "-n", "--ntasks-per-node", "--partition", "-p", "--prefer",
    "--priority", "--qos", "-q", "--reservation", "--signal", "--sockets-per-node", "--switches", "--threads-per-core",
    "--time", "-t", "--time-min", "--tmp", "--wckey",
];

/// The same of those that take none, or take it only after `=`.
#[rustfmt::skip]
const HARMLESS_FLAGS: &[&str] = &[
    "--contiguous", "--exclusive", "--nice", "--no-kill", "--no-requeue", "--overcommit", "--oversubscribe", "--requeue",
    "--spread-job", "--use-min-nodes",
];

/// A `[cluster]` table that comes from a run's folder, and not from the user's own job file.
///
/// Anybody may have made that folder, and `sbatch` has many ways to name a script, a variable or a file to write.
pub fn distrust(cluster: &ClusterSpec, user: &User) -> ClusterSpec {
    let (sbatch, others) = part_harmless(&cluster.sbatch);
    if !others.is_empty() && is_needed(cluster) {
        user.note(format!(
            "these options of `sbatch` are not taken from a run's folder: {others:?}. If they are needed, run this \
             command in a batch script of your own"
        ));
    }
    ClusterSpec { sbatch, ..cluster.clone() }
}

/// The harmless options, each as one word so that none can be taken for a script, and all other words.
fn part_harmless(words: &[String]) -> (Vec<String>, Vec<&String>) {
    let (mut harmless, mut others, mut words) = (Vec::new(), Vec::new(), words.iter());
    while let Some(word) = words.next() {
        let is_long = word.starts_with("--");
        let name = if is_long { word.split('=').next() } else { word.get(..2) }.unwrap_or_default();
        if name == word && HARMLESS_OPTIONS.contains(&name) {
            let value = words.next().filter(|value| !value.is_empty());
            harmless.extend(value.map(|value| format!("{name}{}{value}", if is_long { "=" } else { "" })));
        } else if HARMLESS_OPTIONS.contains(&name)
            || HARMLESS_FLAGS.contains(&name)
            || ["--export=ALL", "--export=NONE"].contains(&word.as_str())
        {
            harmless.push(word.clone());
        } else {
            others.push(word);
        }
    }
    (harmless, others)
}

/// Whether this command must be handed to Slurm, since it is not in an allocation yet.
///
/// One of a single machine, such as a notebook's, counts as a login machine, unless it was submitted from here.
pub fn is_needed(cluster: &ClusterSpec) -> bool {
    let is_alone = std::env::var("SLURM_JOB_NUM_NODES").is_ok_and(|count| count == "1");
    let is_login = is_alone && machines_with_spares(cluster) > 1 && !was_submitted();
    cluster.launcher == Launcher::Slurm && (!is_in_allocation() || is_login)
}

/// Whether this command runs in a batch job that another has submitted, and so has its paths from another host.
pub fn was_submitted() -> bool {
    std::env::var_os(SUBMITTED).is_some()
}

fn job_name(verb: &str, run_id: impl std::fmt::Display) -> String {
    format!("stratum-{verb}-{run_id}")
}

/// Trains in a batch job, and ends as it ends.
///
/// `check` runs only before a new one is submitted. Ctrl-C may cut it short, and must cancel a job that runs already.
pub fn train(job: &Job, recovery: &Recovery, check: impl FnOnce() -> Result<()>, user: &User) -> Result<()> {
    let (submission, folder) = (Submission::new(job, recovery), &RunFolder(job.run.clone()));
    let (key, cluster) = (submission.key()?, &job.cluster);
    let request = Request { verb: TRAIN, key, submission: Some(&submission), cluster, folder };
    run(request, || check().and_then(|()| submission.write()), user)
}

/// Predicts in a batch job, and then copies the rows to `out`, which the job's machines need not see.
pub fn predict(
    job: &Job,
    folder: &RunFolder,
    epoch: Epoch,
    (embeddings, partners): (bool, Option<&Inquiry>),
    in_parts: bool,
    out: &Path,
    user: &User,
) -> Result<()> {
    let mut key = key_of(&(epoch, embeddings, in_parts, std::path::absolute(out)?.as_os_str().as_bytes()))?;
    let inquiry = partners.map(Inquiry::to_bytes);
    if let Some(inquiry) = &inquiry {
        key = key_of(&(key, format!("{:x}", Sha256::digest(inquiry))))?;
    }
    let [rows, asked] = ["npy", "asked"].map(|it| folder.path(SLURM).join(format!("{key}.{it}")));
    let location = || crate::pass::located(out.to_string_lossy().into());
    let prepare = || {
        let options = [format!("--epoch={epoch}"), format!("--dataset={}", job.dataset)];
        let options = options.into_iter().chain(embeddings.then(|| "--embeddings".into()));
        let mut options = Vec::from_iter(options.map(OsString::from));
        if let Some(inquiry) = &inquiry {
            disk::create_private(&folder.path(SLURM))?;
            disk::replace_durably(&asked, |draft| Ok(fs::write(draft, inquiry)?))?;
            options.extend(["--inquiry".into(), asked.clone().into()]);
        }
        let target = match in_parts {
            true => parts::mark(&location()?, folder).and(Ok(format!("--parts={}", location()?).into()))?,
            false => rows.clone(),
        };
        Ok([&folder.0, &target].into_iter().map(OsString::from).chain(options).collect())
    };
    let submit = || {
        let cluster = &distrust(&job.cluster, user);
        run(Request { verb: PREDICT, key: key.clone(), submission: None, cluster, folder }, prepare, user)?;
        anyhow::Ok(disk::remove(&asked)?)
    };
    if in_parts {
        return submit().and_then(|()| parts::deliver(&location()?, folder));
    }
    // Several commands may follow one job, and the last of them removes its rows.
    let followers = lock_file(folder, &format!("{key}.lock"))?;
    followers.lock_shared()?;
    disk::replace_durably(out, |draft| {
        submit()?;
        let copied = io::copy(&mut File::open(&rows)?, &mut File::create(draft)?);
        copied.map(drop).with_context(|| format!("cannot copy {} to {}", rows.display(), out.display()))
    })?;
    followers.unlock()?;
    if followers.try_lock().is_ok() {
        disk::remove(&rows)?;
    }
    Ok(())
}

/// Opens a file of `RUN/slurm/` to lock it. A run's folder that has a link where a batch job writes is refused.
fn lock_file(folder: &RunFolder, name: &str) -> Result<File> {
    folder.create()?;
    disk::create_private(&folder.path(SLURM))?;
    let path = folder.path(SLURM).join(name);
    // NFS gives a shared lock only to a reader, and an exclusive one only to a writer.
    open_own(&path, File::options().read(true).write(true).create(true))
        .with_context(|| path.display().to_string())
}

/// Runs `stratum verify --recompute` in a batch job, with further `options`.
pub fn recompute(job: &Job, folder: &RunFolder, options: Vec<String>, user: &User) -> Result<()> {
    let cluster = &distrust(&job.cluster, user);
    let request = Request { verb: VERIFY, key: key_of(&options)?, submission: None, cluster, folder };
    let arguments = [folder.0.clone().into()].into_iter().chain(options.into_iter().map(OsString::from));
    run(request, || Ok(arguments.collect()), user)
}

/// What a batch job is to do.
struct Request<'a> {
    verb: &'static str,
    /// Equal only for requests that have the same result, given the same `submission`.
    key: String,
    /// What is to be trained, if anything is.
    submission: Option<&'a Submission<'a>>,
    cluster: &'a ClusterSpec,
    folder: &'a RunFolder,
}

fn key_of(request: &impl Serialize) -> Result<String> {
    Ok(format!("{:.32x}", Sha256::digest(serde_json::to_vec(request)?)))
}

/// Follows the batch job of this request. If there is none, `prepare` gives the arguments for one.
///
/// A run has one batch job at a time. Another prediction is waited for, but training may take days.
fn run(request: Request, prepare: impl FnOnce() -> Result<Vec<OsString>>, user: &User) -> Result<()> {
    let Request { verb, key, submission, cluster, folder } = request;
    folder.create()?;
    let run_id = Credentials::create(&folder.path(CREDENTIALS))?.id();
    let name_of = |verb: &str| job_name(verb, &run_id);
    let key_file = |verb: &str| format!("{SLURM}/{verb}.json");
    let attach = |id: String| {
        user.note(format!("Slurm job {id} already runs this, and is followed from here"));
        id
    };
    let mut awaited = None;
    let id = loop {
        // Held from the look at the queue to the submission.
        let lock = lock_file(folder, "lock")?;
        lock.lock()?;
        let queued = [TRAIN, PREDICT, VERIFY]
            .into_iter()
            .find_map(|verb| queued_as(folder, &name_of(verb)).map(|id| Some((verb, id?))).transpose());
        match queued.transpose()? {
            None => {
                let waiting = || own_scripts::waiting_trainer(folder, machines_with_spares(cluster));
                if let Some(id) = trainer_by_another_name(folder)?.or_else(waiting) {
                    return Err(refusal(&id, folder, " under a name or a script of your own"));
                }
                let _ = log_end_of_hold(folder);
                let arguments = [vec![verb.into()], prepare()?].concat();
                folder.write_durably(&key_file(verb), &key)?;
                let id = sbatch(&name_of(verb), &arguments, cluster, folder)?;
                if verb == TRAIN {
                    note_trainer(folder, (id.clone(), "0".into()), Some(name_of(verb)));
                }
                break id;
            }
            Some((TRAIN, id)) => {
                let their_key: Option<String> = folder.read(&key_file(TRAIN))?;
                let changes =
                    submission.ok_or_else(|| refusal(&id, folder, ""))?.changes(their_key.as_deref())?;
                if !changes.is_empty() {
                    return Err(refusal(&id, folder, &format!(" with another job ({})", changes.join("; "))));
                }
                break attach(id);
            }
            Some((theirs, id)) if folder.read(&key_file(theirs))?.as_ref() == Some(&key) => break attach(id),
            Some((_, id)) if awaited.as_ref() == Some(&id) => {}
            Some((_, id)) => user
                .note(format!("waiting for Slurm job {}, which also works on this run", awaited.insert(id))),
        }
        drop(lock);
        std::thread::sleep(SCHEDULER_POLL);
        ensure!(!user.has_interrupted(), "interrupted");
    };
    let is_running = AtomicBool::new(false);
    // A job that waits has no command to note that the run's stall lasts.
    let on_state = |state: &str, asked: Duration| {
        is_running.store(state.starts_with("running"), Ordering::Relaxed);
        if verb == TRAIN
            && ["pending", "suspended"].iter().any(|it| state.starts_with(it))
            && folder.path(EVENTS).exists()
        {
            _ = StallEnds::note(folder, asked.as_secs_f64());
        }
    };
    let outcome = std::thread::scope(|scope| {
        let (_following, ended) = mpsc::channel::<()>();
        let (id, is_running) = (&id, &is_running);
        if verb == TRAIN {
            scope.spawn(move || tell_untold_stalls(id, folder, is_running, &ended, user));
        }
        follow(id, folder, on_state, user)
    });
    if verb == TRAIN && outcome.is_err() {
        let _ = log_end_of_hold(folder);
    }
    outcome
}

/// For a request that cannot be met while job `id` trains the run, and `how` it does.
fn refusal(id: &str, folder: &RunFolder, how: &str) -> anyhow::Error {
    let (scancel, run) = (on_cluster_of(folder, "scancel"), folder.0.display());
    let options = String::from_iter(scancel.get_args().map(|it| format!(" {}", it.display())));
    BadInput(format!(
        "Slurm job {id} is training {run}{how}; wait for it, or stop it with `scancel{options} {id}`"
    ))
    .into()
}

/// For a command that trains the locked `folder` itself: refuses it while a batch job waits to train the run.
///
/// Under another `launcher` Slurm may be out of reach. So the job that was submitted is then also withdrawn.
pub fn rule_out_other_jobs(folder: &RunFolder, launcher: Launcher) -> Result<()> {
    // Jobs of one script may wait for one another, and a run that has never been near Slurm asks it nothing.
    let may_have_script = !is_in_allocation() && folder.path(SLURM).exists();
    let of_script = || {
        let folder = may_have_script.then(|| folder.clone())?;
        within(SILENCE, move || own_scripts::waiting_trainer(&folder, 1)).flatten()
    };
    match trainer_by_another_name(folder).ok().flatten().or_else(of_script) {
        Some(id) if !was_submitted() => Err(refusal(&id, folder, ", or waits to")),
        _ if launcher == Launcher::Slurm => Ok(()),
        _ => Submission::withdraw(folder),
    }
}

/// The id of a job that has yet to finish the run, and that [`queued_as`] does not find. A copy of the folder has none.
fn trainer_by_another_name(folder: &RunFolder) -> Result<Option<String>> {
    let is_here = |path: &Path| path.canonicalize().ok() == folder.0.canonicalize().ok();
    if !folder.subject()?.is_none_or(|it| is_here(&it.job.run)) {
        return Ok(None);
    }
    let stall = wait_for_job(folder, &LogState::read(&folder.path(EVENTS))?, None).transpose()?;
    Ok(stall.and_then(|it| it.slurm_job).filter(|id| own_start().is_none_or(|(own, _)| own != *id)))
}

/// The job's own command tells of stalls, unless its host is the one that is lost. Slurm takes minutes to notice that.
fn tell_untold_stalls(
    id: &str,
    folder: &RunFolder,
    is_running: &AtomicBool,
    ended: &Receiver<()>,
    user: &User,
) {
    let (place, events) = (Place { run: folder.0.clone(), join: None }, folder.path(EVENTS));
    let logged_bytes = || fs::metadata(&events).map_or(0, |log| log.len());
    let tell = |reason: &str| {
        user.note(format!(
            "stalled: {reason}. The command in Slurm job {id} is silent too. If its host is lost, Slurm queues the job \
             again once it notices, and `scontrol requeue {id}` does so now"
        ));
    };
    let (mut bytes, mut grew, mut is_told) = (logged_bytes(), Instant::now(), false);
    // A log that breaks off is of a job that ran, and that ended with nobody attached.
    let mut ran = LogState::read(&events).is_ok_and(|log| log.breaks_off()).then_some(grew);
    let (mut due, mut read_bytes) = (grew + SILENCE, bytes);
    loop {
        if is_running.load(Ordering::Relaxed) {
            ran = Some(Instant::now());
        } else if ran.is_some_and(|ran| ran.elapsed() >= SCHEDULER_POLL) {
            let was_logged = log_hold(folder);
            // A job that Slurm holds has no command to say so.
            let log = matches!(was_logged, Ok(false)).then(|| LogState::read(&events).ok()).flatten();
            if let Some(stall) = log.and_then(|log| log.stall) {
                user.note(format!("stalled: {}", stall.reason));
            }
            ran = (!was_logged.unwrap_or(false)).then(Instant::now);
        }
        // Lines that a witness finished for a lost command would pass for a sign of its life.
        let _ = merge_claims(&events);
        let is_same = logged_bytes() == bytes;
        if !is_same || !is_running.load(Ordering::Relaxed) {
            for event in witnessed_since(&events, &mut read_bytes).unwrap_or_default() {
                match event {
                    // This host has told those that it has logged.
                    Event::Stalled { stall, .. } if !is_told && stall.slurm_job.is_none() => {
                        tell(&stall.reason)
                    }
                    Event::Resumed { epoch } => user.note(format!("resumed after epoch {epoch}")),
                    Event::EpochSaved { epoch, .. } => {
                        user.note(format!("the machines have saved epoch {epoch}"))
                    }
                    _ => {}
                }
            }
            (bytes, grew, is_told) = (logged_bytes(), Instant::now(), false);
            due = grew + SILENCE;
        } else if !is_told && Instant::now() >= due {
            due = Instant::now() + SCHEDULER_POLL;
            is_told = LogState::read(&events).is_ok_and(|log| log.told.stalled);
            let status = (!is_told).then(|| status::status(&place).ok()).flatten();
            let stalled = status.filter(|it| it.state == status::State::Stalled);
            let (reason, stall) = stalled.map(|it| (it.reason, it.stall)).unwrap_or_default();
            // One of the machines is about to log it, if any can.
            while reason.is_some() && logged_bytes() == bytes && grew.elapsed() < STANDSTILL {
                std::thread::sleep(POLL);
            }
            if logged_bytes() != bytes {
                continue;
            }
            if let Some(reason) = reason {
                tell(&reason);
                is_told = true;
                let _ = stall.map(|stall| log_deserted_job(folder, stall, bytes));
            }
        }
        if ended.recv_timeout(HEARTBEAT) != Err(RecvTimeoutError::Timeout) {
            return;
        }
    }
}

/// The id of this user's job of that name, if one is waiting or running, be it in a hidden partition.
fn queued_as(folder: &RunFolder, name: &str) -> Result<Option<String>> {
    let ids = ask(on_cluster_of(folder, "squeue").args([
        "--me",
        "--all",
        "--noheader",
        "--format=%i",
        "--name",
        name,
    ]))?;
    Ok(ids.lines().next().map(String::from))
}

/// Ctrl-C cancels the job and waits for it to go. Any other signal leaves it running.
///
/// `on_state` gets each state of the job in the queue, with the Unix time just before Slurm was asked for it.
fn follow(id: &str, folder: &RunFolder, on_state: impl Fn(&str, Duration), user: &User) -> Result<()> {
    let log = &folder.path(format!("slurm-{id}.log"));
    let (mut relay, mut last_state, mut due, mut cancelled) =
        (Relay::default(), String::new(), Instant::now(), false);
    while !user.leave.load(Ordering::Relaxed) {
        if user.stop.load(Ordering::Relaxed) && !std::mem::replace(&mut cancelled, true) {
            ask(on_cluster_of(folder, "scancel").arg(id))?;
        }
        let (mut state, asked) = (State::Unknown, unix_time());
        if Instant::now() >= due {
            (state, due) = (state_of(id, folder)?, Instant::now() + SCHEDULER_POLL);
        }
        if matches!(state, State::Ended(_)) {
            // NFS shows what another host has written only to whoever opens it afresh.
            _ = (
                fs::read_dir(&folder.0),
                fs::read_dir(folder.path(SLURM)),
                stratum_base::input::open_plain(log),
            );
        }
        relay.pass_on(log, user)?;
        if let State::Queued(state) = &state {
            on_state(state, asked);
        }
        match state {
            State::Ended(0) => return Ok(()),
            State::Ended(code) => return Err(relay.failure(id, code, folder)),
            // A job that is being requeued may pass through such a state.
            State::Struck(end) if end != last_state => last_state = end,
            State::Struck(end) => bail!("Slurm job {id} ended as {end}; the same command resumes the run"),
            State::Queued(state) if state != last_state => {
                user.note(format!("Slurm job {id} is {state}"));
                last_state = state;
            }
            State::Queued(_) | State::Unknown => std::thread::sleep(POLL),
        }
    }
    bail!("interrupted; Slurm job {id} goes on, and the same command follows it again")
}

/// Submits the job, and returns its id. The job's own options win, but for the name, by which it is found again.
fn sbatch(name: &str, arguments: &[OsString], cluster: &ClusterSpec, folder: &RunFolder) -> Result<String> {
    let mut command = Command::new("sbatch");
    command.args([
        "--parsable",
        "--requeue",
        "--ntasks-per-node=1",
        "--open-mode=append",
        "--output=/dev/null",
    ]);
    command.args(["--nodes", &machines_with_spares(cluster).to_string()]);
    // Slurm replaces what follows a `%` in this name, and nothing at all if the name has a backslash.
    let place = folder.0.as_os_str().as_bytes();
    let pattern = place.split(|&byte| byte == b'%').collect::<Vec<_>>().join(&b"%%"[..]);
    let redirection = if place.contains(&b'\\') {
        [&b" 2>>"[..], &shlex::bytes::try_quote(place)?, b"/slurm-$SLURM_JOB_ID.log"].concat()
    } else {
        command.arg("--error").arg(Path::new(OsStr::from_bytes(&pattern)).join("slurm-%j.log"));
        Vec::new()
    };
    command.arg(cluster.cores.map_or("--exclusive".into(), |cores| format!("--cpus-per-task={cores}")));
    command.arg(format!("--mem={}M", cluster.machine_memory.map_or(0, |size| size.0.div_ceil(1 << 20))));
    // Without a spare, the way to replace a lost machine is to let Slurm requeue the job.
    command.args((cluster.spares > 0).then_some("--no-kill"));
    let words = [executable().as_os_str()].into_iter().chain(arguments.iter().map(OsString::as_os_str));
    let script = [
        format!("export {SUBMITTED}=1; exec ").as_bytes(),
        &shlex::bytes::try_join(words.map(OsStrExt::as_bytes))?,
        &redirection,
    ]
    .concat();
    command.args(&cluster.sbatch).args(["--job-name", name, "--wrap"]).arg(OsStr::from_bytes(&script));
    let answer = ask(leave_allocation(&mut command))?;
    let (id, chosen) = answer.split_once(';').unzip();
    folder.write_durably(CLUSTER, &chosen)?;
    Ok(id.unwrap_or(&answer).to_owned())
}

enum State {
    /// Waiting, running or being requeued, in Slurm's words.
    Queued(String),
    /// With this exit code.
    Ended(i32),
    /// Ended by Slurm, with this word.
    Struck(String),
    /// The controller was not asked or does not answer, which its jobs outlive.
    Unknown,
}

fn state_of(id: &str, folder: &RunFolder) -> Result<State> {
    let format = "--Format=State:40,exit_code:20,Reason:200";
    let answer = match ask(on_cluster_of(folder, "squeue").args([
        "--noheader",
        "--states=all",
        format,
        "--job",
        id,
    ])) {
        Err(error) if is_unknown_job(&error) => return Err(error),
        Err(_) => return Ok(State::Unknown),
        Ok(answer) => answer,
    };
    Ok(match answer.split_whitespace().collect::<Vec<_>>()[..] {
        ["COMPLETED", ..] => State::Ended(0),
        // The number is a wait status, whose second byte is the exit code.
        ["FAILED", status, ..] => State::Ended(status.parse().map_or(1, |status: i32| (status >> 8).max(1))),
        [end @ ("CANCELLED" | "TIMEOUT" | "DEADLINE" | "OUT_OF_MEMORY" | "BOOT_FAIL"), ..] => {
            bail!("Slurm job {id} ended as {end}; the same command resumes the run")
        }
        [end @ ("NODE_FAIL" | "PREEMPTED" | "REVOKED"), ..] => State::Struck(end.into()),
        [state, _, "None", ..] => State::Queued(state.to_lowercase()),
        [state, _, reason, ..] => State::Queued(format!("{} ({reason})", state.to_lowercase())),
        _ => State::Unknown,
    })
}

/// Shows the job's log as it grows, and remembers the last error in it.
#[derive(Default)]
struct Relay {
    log: Option<BufReader<File>>,
    line: String,
    error: Option<String>,
}

impl Relay {
    fn pass_on(&mut self, path: &Path, user: &User) -> Result<()> {
        if self.log.is_none() && fs::exists(path)? {
            self.log = Some(BufReader::new(stratum_base::input::open_plain(path)?));
        }
        let Some(log) = &mut self.log else { return Ok(()) };
        while log.read_line(&mut self.line)? > 0 && self.line.ends_with('\n') {
            let line = std::mem::take(&mut self.line);
            if line.starts_with("error") {
                self.error = Some(String::new());
            }
            self.error.iter_mut().for_each(|error| error.push_str(&line));
            user.note(line.trim_end());
        }
        Ok(())
    }

    /// The job's error, as the same kind of failure.
    fn failure(&self, id: &str, code: i32, folder: &RunFolder) -> anyhow::Error {
        if self.log.is_none() {
            let folder = folder.0.display();
            return anyhow!(BadInput(format!(
                "Slurm job {id} failed, and could not write its log to {folder}. That must be on a file system that the \
                 compute machines share"
            )));
        }
        let (opening, message) =
            self.error.as_ref().and_then(|error| error.split_once(": ")).unwrap_or_default();
        let message = format!("Slurm job {id} failed. {}", message.trim());
        match (code, opening) {
            (2, _) => BadInput(message).into(),
            (3, _) => Refused(message).into(),
            (_, "error (diverged)") => Diverged(message).into(),
            (_, "error (corrupt)") => Corrupt(message).into(),
            _ => anyhow!(message),
        }
    }
}

#[test]
fn only_options_that_choose_machines_are_taken_from_a_runs_folder() {
    let kept = |line: &str| part_harmless(&Vec::from_iter(line.split(' ').map(String::from))).0.join(" ");
    assert_eq!(
        kept("-p long --time 3-0 -Alab --qos=x --exclusive"),
        "-plong --time=3-0 -Alab --qos=x --exclusive"
    );
    for planted in [
        "run/notes.txt",
        "-- run/notes.txt",
        ": run/notes.txt",
        "--export=ALL,LD_PRELOAD=run/a.so",
        "--export-file run/a",
        "--out=.profile",
        "-e .profile",
        "-Hoprofile",
        "--wrap id",
        "--container=run",
        "--partition",
        "-p  run/notes.txt",
    ] {
        assert_eq!(kept(planted), "", "{planted}");
    }
    assert_eq!(kept("--exclusive run/notes.txt"), "--exclusive");
}

#[test]
fn a_file_to_lock_is_open_for_both_kinds_of_lock_on_nfs() -> Result<()> {
    use std::io::{Read, Write};

    let run = tempfile::tempdir()?;
    let mut file = lock_file(&RunFolder(run.path().into()), "lock")?;
    assert_eq!((file.read(&mut [0])?, file.write(&[0])?), (0, 1));
    Ok(())
}
