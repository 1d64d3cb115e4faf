//! The Slurm launcher, outside an allocation: the command submits itself, and relays the job's output.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use stratum_base::{BadInput, Corrupt, Diverged, Refused};
use stratum_job::{ClusterSpec, Launcher};
use stratum_wire::Credentials;

use super::machines_with_spares;
use super::slurm::{ask, is_in_allocation};
use crate::process::{TICK, executable};
use crate::run_folder::{CREDENTIALS, RunFolder};
use crate::submit::User;

/// Slurm's controller serves a whole site, so it is asked no more often than this.
const ASK_EVERY: Duration = Duration::from_secs(3);

/// Whether this command must be handed to Slurm, since it is not in an allocation yet.
pub fn is_needed(cluster: &ClusterSpec) -> bool {
    cluster.launcher == Launcher::Slurm && !is_in_allocation()
}

/// Runs this very command as a batch job, or finds the job that does, and ends as it ends.
pub fn submit(verb: &str, cluster: &ClusterSpec, folder: &RunFolder, user: &User) -> Result<()> {
    let name = format!("stratum-{verb}-{}", Credentials::create(&folder.path(CREDENTIALS))?.id());
    let queued = ask(Command::new("squeue").args(["--me", "--noheader", "--format=%i", "--name", &name]))?;
    let id = match queued.lines().next() {
        Some(id) => {
            user.note(format!("Slurm job {id} already runs this, and is followed from here"));
            id.to_owned()
        }
        None => sbatch(&name, cluster, folder)?,
    };
    follow(&id, &folder.path(format!("slurm-{id}.log")), user)
}

/// Ctrl-C cancels the job and waits for it to go. Any other signal leaves it running.
fn follow(id: &str, log: &Path, user: &User) -> Result<()> {
    let (mut relay, mut last_state, mut due, mut cancelled) =
        (Relay::default(), String::new(), Instant::now(), false);
    while !user.leave.load(Ordering::Relaxed) {
        if user.stop.load(Ordering::Relaxed) && !std::mem::replace(&mut cancelled, true) {
            ask(Command::new("scancel").arg(id))?;
        }
        let mut state = State::Unknown;
        if Instant::now() >= due {
            (state, due) = (state_of(id)?, Instant::now() + ASK_EVERY);
        }
        relay.pass_on(log, user)?;
        match state {
            State::Ended(0) => return Ok(()),
            State::Ended(code) => return Err(relay.failure(id, code)),
            State::Queued(state) if state != last_state => {
                user.note(format!("Slurm job {id} is {state}"));
                last_state = state;
            }
            State::Queued(_) | State::Unknown => std::thread::sleep(TICK),
        }
    }
    bail!("interrupted; Slurm job {id} goes on, and the same command follows it again")
}

/// Submits the job, and returns its id. The job's own options come last, and so win.
fn sbatch(name: &str, cluster: &ClusterSpec, folder: &RunFolder) -> Result<String> {
    let mut command = Command::new("sbatch");
    command.args([
        "--parsable",
        "--requeue",
        "--ntasks-per-node=1",
        "--open-mode=append",
        "--output=/dev/null",
    ]);
    command.args(["--job-name", name, "--nodes", &machines_with_spares(cluster).to_string()]);
    command.arg("--error").arg(folder.path("slurm-%j.log"));
    command.arg(cluster.cores.map_or("--exclusive".into(), |cores| format!("--cpus-per-task={cores}")));
    command.arg(format!("--mem={}M", cluster.machine_memory.map_or(0, |size| size.0.div_ceil(1 << 20))));
    // Without a spare, the way to replace a lost machine is to let Slurm requeue the job.
    command.args((cluster.spares > 0).then_some("--no-kill"));
    let words: Vec<_> =
        [executable().display().to_string()].into_iter().chain(std::env::args().skip(1)).collect();
    command
        .args(&cluster.sbatch)
        .arg("--wrap")
        .arg(format!("exec {}", shlex::try_join(words.iter().map(String::as_str))?));
    let answer = ask(&mut command)?;
    Ok(answer.split(';').next().unwrap_or_default().to_owned())
}

enum State {
    /// Waiting, running or being requeued, in Slurm's words.
    Queued(String),
    /// With this exit code.
    Ended(i32),
    /// The controller was not asked or does not answer, which its jobs outlive.
    Unknown,
}

fn state_of(id: &str) -> Result<State> {
    let format = "--Format=State:40,exit_code:20,Reason:200";
    let answer = match ask(Command::new("squeue").args(["--noheader", "--states=all", format, "--job", id])) {
        Err(error) if error.to_string().contains("Invalid job id") => return Err(error),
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
            self.log = Some(BufReader::new(File::open(path)?));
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
    fn failure(&self, id: &str, code: i32) -> anyhow::Error {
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
