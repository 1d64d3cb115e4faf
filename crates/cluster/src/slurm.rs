//! Asking Slurm, and finding out whether a process has outlived its job. Commands and agents both need that.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use stratum_base::BadInput;
use stratum_base::timeouts::{POLL, PROMPT, SCHEDULER_POLL};

use crate::disk;
use crate::process::{background, unix_time, within};
use crate::run_folder::RunFolder;

/// Whether this process is part of a Slurm job.
pub fn is_in_allocation() -> bool {
    std::env::var_os("SLURM_JOB_NODELIST").is_some()
}

/// Keeps what describes this process's own job from one that `sbatch` is to submit, whose steps would obey it.
pub fn leave_allocation(sbatch: &mut Command) -> &mut Command {
    const SITE: [&str; 4] = ["SLURM_CONF", "SLURM_CONF_SERVER", "SLURM_CLUSTERS", "SLURM_JWT"];
    without(sbatch, |name| is_in_allocation() && name.starts_with("SLURM_") && !SITE.contains(&name))
}

/// The file that names the cluster of the run's last batch job, if `--clusters` chose one.
pub const CLUSTER: &str = "slurm/cluster.json";

/// `squeue` or `scancel`, for that cluster.
pub fn on_cluster_of(folder: &RunFolder, program: &str) -> Command {
    let mut command = Command::new(program);
    let name = folder.read::<Option<String>>(CLUSTER).ok().flatten().flatten();
    command.args(name.map(|name| format!("--clusters={name}")));
    command
}

/// The file that names the start of the job whose command last ran the run.
pub const HOLDER: &str = "slurm/holder.json";
/// The file that names a start whose command was found to have outlived it.
pub const OUTLIVED: &str = "slurm/outlived.json";

/// How a supervisor's note of a failed agent ends. Of all that a job step prints, the launcher passes on only those.
pub const RESTARTING: &str = "starting it again";

/// A job's id, and how often it had been queued again.
pub type Start = (String, String);

/// The start that this process belongs to.
pub fn own_start() -> Option<Start> {
    Some((std::env::var("SLURM_JOB_ID").ok()?, std::env::var("SLURM_RESTART_COUNT").unwrap_or("0".into())))
}

/// The folder in which the agents of a job share what Slurm has said of its end.
pub const END_TIMES: &str = "slurm/end-times";

/// How long this process's job has left, if it runs and Slurm says.
///
/// All agents have notice at once, and Slurm may answer a user only twice a second. So the first to make a file in the
/// run's `folder` asks, and the others read the answer there.
pub fn time_left(folder: &RunFolder) -> Option<Duration> {
    let (id, restarts) = own_start()?;
    let file =
        folder.path(END_TIMES).join(format!("{id}-{restarts}-{}", unix_time().as_secs() / PROMPT.as_secs()));
    let end = within(PROMPT, move || once_for_all(&file, || end_time(&id).unwrap_or_default()))?;
    Some(Duration::from_secs(end.parse().ok()?).saturating_sub(unix_time()))
}

/// A pre-emption moves a job's end to that of the grace time, which `squeue`'s own `TimeLeft` does not show.
fn end_time(id: &str) -> Option<String> {
    let mut squeue = Command::new("squeue");
    // Until its hosts have acknowledged the notice, a job does not count as running.
    squeue.args(["--noheader", "--states=running,signaling", "--Format=JobID:40,EndTime:40", "--job", id]);
    let answer = ask(squeue.env("SLURM_TIME_FORMAT", "%s")).ok()?;
    let (_, end) = answer.lines().filter_map(|line| line.split_once(' ')).find(|(job, _)| *job == id)?;
    Some(end.trim().into())
}

/// The line that `find` gives in the first process to make `file`, or in this one if the disk refuses.
fn once_for_all(file: &Path, find: impl FnOnce() -> String) -> String {
    _ = disk::create_private(&file.with_file_name(""));
    match File::create_new(file) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            let read = |_| {
                std::thread::sleep(POLL);
                Some(std::fs::read_to_string(file).ok()?.strip_suffix('\n')?.to_owned())
            };
            (0..PROMPT.as_millis() / POLL.as_millis()).find_map(read).unwrap_or_default()
        }
        made => {
            let line = find();
            _ = made.and_then(|mut it| it.write_all(format!("{line}\n").as_bytes()));
            line
        }
    }
}

/// Tells the command that last ran the run to end, if Slurm says that its job has. Returns whether it did.
pub(crate) fn dismiss_outlived(folder: &RunFolder) -> bool {
    let holder = is_in_allocation().then(|| folder.read::<Start>(HOLDER).ok().flatten()).flatten();
    holder.is_some_and(|holder| has_ended(&holder) && folder.write_durably(OUTLIVED, &holder).is_ok())
}

/// Whether this process is left over from a job that has ended, and another job has run the run since.
pub fn is_left_over(folder: &RunFolder) -> bool {
    let has_passed_on =
        |own: &Start| folder.read::<Start>(HOLDER).ok().flatten().is_some_and(|it| it != *own);
    own_start().is_some_and(|own| has_passed_on(&own) && has_ended(&own))
}

/// The same, for a process that has seen its own job run the run, and so needs no word from Slurm, which it may not reach.
///
/// The flag is set once that is so. The folder is watched for as long as the caller keeps the flag.
pub fn watch_for_successor(folder: RunFolder) -> Arc<AtomicBool> {
    let has_come = Arc::new(AtomicBool::new(false));
    let flag = Arc::downgrade(&has_come);
    let Some(own) = own_start() else { return has_come };
    background("successor", move || {
        let mut was_own = false;
        while let Some(flag) = flag.upgrade() {
            if let Ok(Some(holder)) = folder.read::<Start>(HOLDER) {
                was_own |= holder == own;
                flag.fetch_or(was_own && holder != own, Ordering::Relaxed);
            }
            std::thread::sleep(SCHEDULER_POLL);
        }
    });
    has_come
}

fn has_ended((id, restarts): &Start) -> bool {
    let options = ["--noheader", "--states=all", "--Format=State:40,RestartCnt:12"];
    is_over(restarts, ask(Command::new("squeue").args(options).arg(format!("--job={id}"))))
}

/// The states in which a job has ended.
pub const ENDS: [&str; 9] = [
    "BOOT_FAIL",
    "CANCELLED",
    "COMPLETED",
    "DEADLINE",
    "FAILED",
    "NODE_FAIL",
    "OUT_OF_MEMORY",
    "PREEMPTED",
    "TIMEOUT",
];

/// Slurm forgets a job some minutes after its end.
pub fn is_unknown_job(error: &anyhow::Error) -> bool {
    error.to_string().contains("Invalid job id")
}

/// Whether `squeue`'s answer shows that the start with so many `restarts` is over. An array has a line for each task.
fn is_over(restarts: &str, answer: Result<String>) -> bool {
    let is_past = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [state, count] => ENDS.contains(&state) || count != restarts,
        _ => false,
    };
    answer.map_or_else(|error| is_unknown_job(&error), |it| it.split('\n').all(is_past))
}

fn without(command: &mut Command, is_unwanted: impl Fn(&str) -> bool) -> &mut Command {
    let variables = std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(&is_unwanted));
    variables.fold(command, |command, (name, _)| command.env_remove(name))
}

/// Runs one of Slurm's commands, and returns what it prints.
pub fn ask(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_string_lossy().into_owned();
    // A user's defaults, such as `SQUEUE_PARTITION` or `SCANCEL_INTERACTIVE`, would hide the job or spare it.
    let is_filter = |name: &str| name.starts_with("SQUEUE_") || name.starts_with("SCANCEL_");
    let output = without(command, is_filter).output().map_err(|error| {
        BadInput(format!("cannot run {program} ({error}); launcher = \"slurm\" needs a Slurm login node"))
    })?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    // `--noheader` leaves this one.
    let text = String::from_utf8_lossy(&output.stdout);
    Ok(Vec::from_iter(text.lines().filter(|it| !it.starts_with("CLUSTER: "))).join("\n").trim().to_owned())
}

/// Whether a line of `scontrol show node` says that the host is down.
pub fn says_down(line: &str) -> bool {
    line.trim_start().starts_with("State=DOWN")
}

/// The lowest switch or block above this host, in a job step on a cluster that has a topology.
pub fn rack() -> Option<stratum_base::Rack> {
    let [address, pattern] = ["SLURM_TOPOLOGY_ADDR", "SLURM_TOPOLOGY_ADDR_PATTERN"].map(std::env::var);
    // The host's own name comes last, and may have dots.
    let levels_above = pattern.ok()?.split('.').count().checked_sub(2)?;
    address.ok()?.split('.').nth(levels_above)?.parse().ok()
}

#[test]
fn only_slurms_word_shows_that_a_job_is_over() {
    for over in ["CANCELLED 0", "RUNNING 1", "PENDING 1"] {
        assert!(is_over("0", Ok(over.into())), "{over}");
    }
    for other in ["RUNNING 0", "SUSPENDED 0", "COMPLETING 0", "COMPLETED 0\nRUNNING 0", ""] {
        assert!(!is_over("0", Ok(other.into())), "{other}");
    }
    assert!(is_over("0", Err(anyhow::anyhow!("slurm_load_jobs error: Invalid job id specified"))));
    assert!(!is_over("0", Err(anyhow::anyhow!("Unable to contact slurm controller"))));
}

#[test]
fn of_many_agents_with_notice_one_asks_slurm() -> std::io::Result<()> {
    let (folder, questions) = (tempfile::tempdir()?, std::sync::atomic::AtomicU32::new(0));
    let file = folder.path().join("end-times/7-0-1");
    let ask = || (1000 + questions.fetch_add(1, Ordering::Relaxed)).to_string();
    std::thread::scope(|scope| {
        (0..50).for_each(|_| drop(scope.spawn(|| assert_eq!(once_for_all(&file, ask), "1000"))));
    });
    assert_eq!(questions.into_inner(), 1);
    Ok(())
}
