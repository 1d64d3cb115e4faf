//! The Slurm launcher, inside an allocation: a job step with an agent on each machine.
//!
//! The batch job is the user's own command, so a requeued job just resumes the run. It may get other machines,
//! which is why each machine's store, on its own disk, has a mirror in `RUN/machines/NAME`.

use std::process::Command;
use std::sync::mpsc;
use std::time::Instant;

use anyhow::{Context, Result};
use rustix::process::{Signal, getpid, kill_process};
use stratum_base::timeouts::{POLL, SCHEDULER_PATIENCE, SCHEDULER_POLL, STALL_DEADLINE};
use stratum_base::{BadInput, bad_input};
use stratum_cluster::disk;
use stratum_cluster::process::{Exit, Output, Process, executable, gather, host_name};
use stratum_cluster::run_folder::SLURM;
use stratum_cluster::slurm::{HOLDER, OUTLIVED, Start, ask, own_start, without_filters};
use stratum_job::ClusterSpec;
use stratum_protocol::Machine;

use crate::queue::note_trainer;
use crate::{LaunchHandle, Site, apart, machines_with_spares};

/// The options of `srun` for a step that runs beside the others.
const ONE_TASK: [&str; 4] = ["--nodes=1", "--ntasks=1", "--overlap", "--cpu-bind=none"];

/// The allocation's hosts. Steps name them, since their numbers shift when one fails.
pub fn hosts(cluster: &ClusterSpec) -> Result<Vec<String>> {
    let hosts: Vec<_> =
        ask(Command::new("scontrol").args(["show", "hostnames"]))?.lines().map(String::from).collect();
    let (wanted, allocated) = (machines_with_spares(cluster), hosts.len());
    if allocated < wanted {
        bad_input!(
            "the job needs {wanted} machines, spares included, and Slurm gave {allocated}; use --nodes={wanted}"
        );
    }
    Ok(hosts)
}

/// Keeps the agent of machine `name` running on `host`, behind the words of its [`reserve_watchdog`].
pub fn keep_agent(
    site: &Site,
    host: &str,
    name: &Machine,
    reserve: &[String],
    handle: &LaunchHandle,
) -> Result<()> {
    let ((sender, outputs), began) = (mpsc::channel(), Instant::now());
    let (mut running, mut due, mut pause, mut last_complaint) =
        (None, Instant::now(), SCHEDULER_POLL, String::new());
    let mut ending: Option<Exit> = None;
    while handle.shutdown().is_none() {
        if running.is_none() && Instant::now() >= due {
            // Told only now, since at the end of a run every step ends.
            if let Some(exit) = ending.take().filter(|exit| exit.how != last_complaint) {
                handle.note(format!("the step of machine {name} on {host} {}; trying again", exit.how));
                last_complaint = exit.how;
            }
            let sender = sender.clone();
            let step = Process::spawn(step(site, host, name, reserve), None, move |output| {
                drop(sender.send(output))
            });
            running = Some(step.context("cannot run srun")?);
        }
        if let Some(Output::Exit(exit)) = gather(&outputs).pop() {
            // Options that have served for a while are not wrong: a shared file system may only be away.
            if exit.code == Some(BadInput::EXIT_CODE.into()) && began.elapsed() < SCHEDULER_PATIENCE {
                bad_input!("the step of machine {name} on {host} {}", exit.how);
            }
            (running, ending, due) = (None, Some(exit), Instant::now() + pause);
            // A machine that Slurm has taken out of the job fails every time.
            pause = SCHEDULER_PATIENCE.min(2 * pause);
        }
    }
    Ok(())
}

/// The host of the job's script, if the job has one.
pub fn batch_host() -> Option<String> {
    std::env::var("SLURMD_NODENAME").ok()
}

/// Has the job queued again, or ended if it may not be, once Slurm has lost the script's host `$0`. `$1` is the pause
/// between looks, in seconds. A job that was queued again before may go on listing a host that is down.
///
/// Slurm may fail to end a step whose `srun` is lost. So it ends by itself with this start of the job. It judges neither
/// a later one, which has other hosts, nor one that is ending, which has ever fewer. The id of an array's last task
/// also names the whole array.
const WATCHDOG: &str = r#"set -f
id=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}
fields=State:40,RestartCnt:12,BatchFlag:4,BatchHost:300,Requeue:4,NodeList:65535
while sleep "$1"; do
    job=$(squeue --noheader --Format=$fields --job "$id") || continue
    set -- "$1" $job
    [ "$2 $3" = "RUNNING ${SLURM_RESTART_COUNT:-0}" ] || exit
    [ "$4" != 0 ] && [ "$5" = "$0" ] && hosts=$(scontrol show hostnames "$7") || continue
    if echo "$hosts" | grep -qxF "$0"; then
        scontrol --all show node "$0" | grep -q '^ *State=DOWN' || continue
    fi
    if [ "$6" = 0 ]; then scancel "$id"; else scontrol requeue "$id"; fi && exit
done"#;

/// Hosts may be lost together, as neighbours in a rack are. So this many watch, each in its own part of the job.
const WATCHDOGS: usize = 3;

/// For each watchdog, the hosts on which it may not run.
pub fn barred_to_watchdogs(hosts: &[String], batch_host: &str) -> Vec<String> {
    let others = Vec::from_iter(hosts.iter().map(String::as_str).filter(|host| *host != batch_host));
    let parts = WATCHDOGS.min(others.len());
    let barred = |part| {
        let (before, after) = (part * others.len() / parts, (part + 1) * others.len() / parts);
        [&[batch_host], &others[..before], &others[after..]].concat().join(",")
    };
    (0..parts).map(barred).collect()
}

/// Those may all be lost too. So every other host has one in reserve, which shares its agent's step and ends with it. These
/// are the words to put before that agent's command.
///
/// The n-th looks n times as rarely, so that a thousand ask Slurm no more often than eight would.
pub fn reserve_watchdog(hosts: &[String], batch_host: &str, host: &str) -> Vec<String> {
    let others = Vec::from_iter(hosts.iter().filter(|it| *it != batch_host));
    let place = others.iter().position(|it| *it == host).filter(|_| others.len() > WATCHDOGS);
    let Some(pause) = place.map(|place| (place as u64 + 1) * STALL_DEADLINE.as_secs()) else {
        return Vec::new();
    };
    // Slurm may lose track of it once the agent has ended, and the pause may be hours.
    let sleep = r#"sleep() { n=$1; while command sleep 1 && kill -0 $$; do [ $((n -= 1)) -gt 0 ] || return 0; done; false; }"#;
    let script = format!("({sleep}\n{WATCHDOG}) >/dev/null 2>&1 &\nshift; exec \"$@\"");
    vec!["/bin/sh".into(), "-c".into(), script, batch_host.into(), pause.to_string()]
}

/// Keeps [`WATCHDOG`] running on any host that is not `barred`.
///
/// A job with spares outlives its machines (`--no-kill`). Some versions of Slurm let it outlive that of its script too, and
/// no command would then write the run's log, change its plan or end the job.
pub fn keep_watchdog(batch_host: &str, barred: &str, handle: &LaunchHandle) -> Result<()> {
    let ((sender, outputs), mut running, mut due) = (mpsc::channel(), None, Instant::now());
    while handle.shutdown().is_none() {
        if running.is_none() && Instant::now() >= due {
            let mut command = Command::new("srun");
            without_filters(&mut command).args(ONE_TASK).arg(format!("--exclude={barred}"));
            command.args(["/bin/sh", "-c", WATCHDOG, batch_host, &STALL_DEADLINE.as_secs().to_string()]);
            let sender = sender.clone();
            let step = Process::spawn(apart(command), None, move |output| drop(sender.send(output)));
            running = Some(step.context("cannot run srun")?);
        }
        if let Some(Output::Exit(_)) = gather(&outputs).pop() {
            (running, due) = (None, Instant::now() + STALL_DEADLINE);
        }
    }
    Ok(())
}

/// Ends this command as Slurm would have, once a later one finds that its job is over. Slurm cannot reach a host that is
/// cut off, which may still reach the run's folder and hold its lock.
pub fn keep_place(Site { folder, is_lasting, .. }: &Site, handle: &LaunchHandle) -> Result<()> {
    let Some(own) = own_start() else { return Ok(()) };
    // Ids may be used again. A full disk must not end the run.
    let is_known = disk::create_private(&folder.path(SLURM)).is_ok()
        && folder.write_durably(OUTLIVED, &Start::default()).is_ok()
        && folder.write_durably(HOLDER, &own).is_ok();
    if *is_lasting {
        note_trainer(folder, own.clone(), std::env::var("SLURM_JOB_NAME").ok());
    }
    let mut due = Instant::now();
    while is_known && handle.shutdown().is_none() {
        if Instant::now() >= due {
            due = Instant::now() + SCHEDULER_POLL;
            if folder.read::<Start>(OUTLIVED).is_ok_and(|it| it.as_ref() == Some(&own)) {
                return Ok(kill_process(getpid(), Signal::TERM)?);
            }
        }
        std::thread::sleep(POLL);
    }
    Ok(())
}

fn step(site: &Site, host: &str, name: &Machine, reserve: &[String]) -> Command {
    let join = format!("{}:{}", site.host().unwrap_or_else(host_name), site.address.port());
    let mut command = Command::new("srun");
    without_filters(&mut command).args(ONE_TASK).arg(format!("--nodelist={host}")).args(reserve);
    command.arg(executable()).args(["agent", "--exit-when-done", "--join", &join, "--name", name.as_str()]);
    command.arg("--credentials").arg(site.credentials()).arg("--dir").arg(site.scratch().join(name.as_str()));
    command.arg("--mirror").arg(site.folder.machine(name.as_str()));
    command.args(site.cluster.ports.clone().map(|ports| format!("--ports={}", String::from(ports))));
    apart(command)
}

#[test]
fn the_watchdog_acts_only_for_a_running_script_that_has_lost_its_host() {
    let slurm = r#"sleep() { [ -z "$job" ]; }; squeue() { echo "$QUEUE"; }; scancel() { echo cancel; }
        scontrol() { case $1 in show) echo "$3" | tr , '\n';; --all) echo "$NODE";; *) echo "$1";; esac; }"#;
    let deed_for = |queue, node| {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{slurm}\n{WATCHDOG}"), "a", "0"]).env_remove("SLURM_RESTART_COUNT");
        let output = shell.env("QUEUE", queue).env("NODE", node).output().expect("sh runs");
        String::from_utf8_lossy(&output.stdout).trim().to_owned()
    };
    for (queue, deed) in [
        ("RUNNING 0 1 a 1 a,b", ""),
        ("RUNNING 0 1 a 1 b", "requeue"),
        // Slurm counts up the batch flag when a script has failed with its host.
        ("RUNNING 0 2 a 1 b", "requeue"),
        ("RUNNING 0 1 a 0 b", "cancel"),
        ("RUNNING 0 0 a 0 b", ""),
        ("RUNNING 0 1 b 1 b", ""),
        ("RUNNING 1 1 a 1 b", ""),
        ("COMPLETING 0 1 a 1 b", ""),
    ] {
        assert_eq!(deed_for(queue, "   State=ALLOCATED"), deed, "{queue}");
    }
    for (node, deed) in [
        ("   State=DOWN+NOT_RESPONDING ThreadsPerCore=1", "requeue"),
        ("   State=DOWN+DRAIN", "requeue"),
        ("   State=ALLOCATED+NOT_RESPONDING", ""),
        ("   State=MIXED+DRAIN+POWER_DOWN\n   Reason=was State=DOWN", ""),
        ("", ""),
    ] {
        assert_eq!(deed_for("RUNNING 0 2 a 1 a,b", node), deed, "{node}");
    }
}

#[test]
fn watchdogs_share_no_host() {
    let barred = |hosts: &str| barred_to_watchdogs(&Vec::from_iter(hosts.chars().map(String::from)), "a");
    assert_eq!(barred("ab"), ["a"]);
    assert_eq!(barred("bac"), ["a,c", "a,b"]);
    assert_eq!(barred("abcde"), ["a,c,d,e", "a,b,d,e", "a,b,c"]);
}

#[test]
fn whichever_host_is_left_of_five_has_a_watchdog() {
    let hosts = ["b", "a", "c", "d", "e"].map(String::from);
    let pauses = hosts.each_ref().map(|host| reserve_watchdog(&hosts, "a", host).pop().unwrap_or_default());
    assert_eq!(pauses, ["10", "", "20", "30", "40"], "nobody watches");
    assert!(reserve_watchdog(&hosts[..4], "a", "d").is_empty(), "each of those has a step that watches");
}

#[test]
fn a_reserve_watchdog_ends_with_its_agent_and_not_with_its_pause() -> std::io::Result<()> {
    let hosts = Vec::from_iter((0..10).map(|host| host.to_string()));
    let (words, began) = (reserve_watchdog(&hosts, "0", "9"), Instant::now());
    // It inherits one more end of the pipe, which is read until all have been closed.
    Command::new("sh").args(["-c", r#""$@" true 3>&1; exit"#, "sh"]).args(words).output()?;
    assert!(began.elapsed() < 8 * STALL_DEADLINE);
    Ok(())
}
