//! The Slurm launcher, inside an allocation: a job step with an agent on each machine.
//!
//! The batch job is the user's own command, so a requeued job just resumes the run. It may get other machines,
//! which is why each machine's store, on its own disk, has a mirror in `RUN/machines/NAME`.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Signal, getpid, kill_process};
use stratum_base::timeouts::{
    LATE, OUT_OF_TOUCH, POLL, PROMPT, SCHEDULER_PATIENCE, SCHEDULER_POLL, STALL_DEADLINE,
};
use stratum_base::{BadInput, bad_input};
use stratum_cluster::disk;
use stratum_cluster::events::{Event, Sign, witnessed_since};
use stratum_cluster::net::{host_in, own_ip};
use stratum_cluster::process::{Exit, Output, Process, executable, gather, host_name, unix_time, within};
use stratum_cluster::run_folder::{EVENTS, RunFolder, SLURM};
use stratum_cluster::slurm::{END_TIMES, HOLDER, OUTLIVED, RESTARTING, Start, ask, own_start};
use stratum_job::ClusterSpec;
use stratum_protocol::{Cause, Machine, Stall};

use crate::queue::note_trainer;
use crate::{LaunchHandle, Report, Site, apart, machines_with_spares};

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

/// Slurm's defaults for `rl_enable`: the calls that a user may make at once, and then in each second.
const CALLS_AT_ONCE: usize = 30;
const CALLS_A_SECOND: usize = 2;

/// Warns if the site limits a user's calls so that the steps of so many `machines` take over a minute to start.
pub fn warn_of_rate_limit(machines: usize) {
    if machines > CALLS_AT_ONCE {
        let config = within(PROMPT, || ask(Command::new("scontrol").args(["show", "config"])).ok()).flatten();
        if let Some(minutes @ 1..) = config.and_then(|it| Some(seconds_to_start(&it, machines)? / 60)) {
            stratum_base::warn(format_args!(
                "Slurm limits your calls (rl_enable), so starting {machines} agents takes about {minutes} min; ask for \
                 rl_bucket_size={machines} or more"
            ));
        }
    }
}

fn seconds_to_start(config: &str, machines: usize) -> Option<usize> {
    let parameters = config.lines().find_map(|line| line.strip_prefix("SlurmctldParameters"))?;
    let parameters = Vec::from_iter(parameters.trim_start_matches([' ', '=']).trim_end().split(','));
    let number = |name: &str| parameters.iter().find_map(|it| it.strip_prefix(name)?.parse::<usize>().ok());
    let late = machines.saturating_sub(number("rl_bucket_size=").unwrap_or(CALLS_AT_ONCE));
    let (calls, seconds) = (number("rl_refill_rate=").unwrap_or(CALLS_A_SECOND), number("rl_refill_period="));
    parameters.contains(&"rl_enable").then(|| late * seconds.unwrap_or(1) / calls.max(1))
}

/// Where agents on `hosts` call this command. No job knows which of them will run it, so `listen` only shows the network.
pub fn join_address(Site { cluster, address, .. }: &Site, hosts: &[String]) -> Result<SocketAddr> {
    let own_name = std::env::var("SLURMD_NODENAME").unwrap_or_else(|_| host_name());
    // Slurm is asked only if this host's own name shows no network.
    let known_to_slurm = |name: &String| {
        let node = ask(Command::new("scontrol").args(["show", "node", name])).unwrap_or_default();
        node.split_whitespace().find_map(|it| it.strip_prefix("NodeAddr=")).unwrap_or(name).to_owned()
    };
    let others = hosts.iter().filter(|it| **it != own_name).chain([&own_name]).take(2).map(known_to_slurm);
    let named = cluster.listen.as_deref().map(|it| host_in(it).to_owned());
    let ip = match address.ip().is_unspecified() {
        true => own_ip(cluster.interface.as_ref(), named.into_iter().chain([host_name()]).chain(others))?,
        false => address.ip(),
    };
    Ok(SocketAddr::new(ip, address.port()))
}

/// Keeps the agent of machine `name` running on `host`, with further `options`.
pub fn keep_agent(
    site: &Site,
    host: &str,
    name: &Machine,
    options: &[String],
    handle: &LaunchHandle,
) -> Result<()> {
    let ((sender, outputs), began) = (mpsc::channel(), Instant::now());
    let (mut running, mut due, mut pause, mut last_complaint) =
        (None, Instant::now(), SCHEDULER_POLL, String::new());
    let mut ending: Option<Exit> = None;
    while handle.shutdown().is_none() {
        if running.is_none() && Instant::now() >= due {
            if ending.is_some() && is_down(host) {
                handle.report(Report::Dead(name.clone()));
            }
            // Told only now, since at the end of a run every step ends.
            if let Some(exit) = ending.take().filter(|exit| exit.how != last_complaint) {
                handle.note(format!("the step of machine {name} on {host} {}; trying again", exit.how));
                last_complaint = exit.how;
            }
            let sender = sender.clone();
            let step = Process::spawn(step(site, host, name, options), None, move |output| {
                drop(sender.send(output))
            });
            running = Some(step.context("cannot run srun")?);
        }
        for output in gather(&outputs) {
            let exit = match output {
                Output::Exit(exit) => exit,
                // A step lasts while its agent fails again and again.
                Output::Line(line) if line.ends_with(RESTARTING) => {
                    handle.note(format!("machine {name} on {host}: {line}"));
                    continue;
                }
                Output::Line(_) => continue,
            };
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

/// Whether Slurm has given a host up.
fn is_down(host: &str) -> bool {
    let described = ask(Command::new("scontrol").args(["--all", "show", "node", host]));
    described.is_ok_and(|it| it.lines().any(stratum_cluster::slurm::says_down))
}

/// Hosts may be lost together, as neighbours in a rack are. So this many look at every turn, each in its own part of the job.
const FIRST_WATCHDOGS: usize = 3;

/// How often the agent on `host` looks whether Slurm has lost the batch script's host. Beyond the first few, the n-th looks n
/// times as rarely, so that a thousand ask Slurm no more often than ten would.
fn watchdog_pause(hosts: &[String], batch_host: &str, host: &str) -> Option<Duration> {
    let others = Vec::from_iter(hosts.iter().filter(|it| *it != batch_host));
    let place = others.iter().position(|it| *it == host)?;
    let is_first = (0..FIRST_WATCHDOGS).any(|part| place == part * others.len() / FIRST_WATCHDOGS);
    Some(STALL_DEADLINE * if is_first { 1 } else { place as u32 + 1 })
}

/// The options that make the agent on `host` do so. Only a job with spares outlives its hosts.
pub fn watchdog_options(cluster: &ClusterSpec, hosts: &[String], host: &str) -> Option<[String; 2]> {
    let batch_host = std::env::var("SLURMD_NODENAME").ok().filter(|_| cluster.spares > 0)?;
    let pause = watchdog_pause(&hosts[..machines_with_spares(cluster)], &batch_host, host)?;
    Some([format!("--batch-host={batch_host}"), format!("--watch-every={}", pause.as_secs())])
}

/// Records that this job runs the run, which ends any agents that have outlived an earlier one, and waits until those have
/// stopped training. Returns whether it could be recorded, as a full disk must not end the run.
pub fn take_place(folder: &RunFolder) -> bool {
    let Some(own) = own_start() else { return false };
    let mut may_train = folder.read::<Start>(HOLDER).is_ok_and(|it| it.is_some_and(|it| it != own))
        && folder.state().is_ok_and(|it| !it.has_ended);
    // Ids may be used again.
    _ = disk::remove(&folder.path(END_TIMES));
    let is_known = disk::create_private(&folder.path(SLURM)).is_ok()
        && folder.write_durably(OUTLIVED, &Start::default()).is_ok()
        && folder.write_durably(HOLDER, &own).is_ok();
    let began = Instant::now();
    while may_train && began.elapsed() < 2 * SCHEDULER_PATIENCE {
        std::thread::sleep(SCHEDULER_POLL);
        let sign = Sign::read(folder);
        std::thread::sleep(OUT_OF_TOUCH);
        may_train = Sign::read(folder) != sign;
    }
    is_known
}

/// Ends this command as Slurm would have, once a later one finds that its job is over. Slurm cannot reach a host that is
/// cut off, which may still reach the run's folder and hold its lock.
pub fn keep_place(
    Site { folder, is_lasting, .. }: &Site,
    is_known: bool,
    handle: &LaunchHandle,
) -> Result<()> {
    let Some(own) = own_start() else { return Ok(()) };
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

/// Reports each time that Slurm has suspended the job, once that is over, unless the login machine has logged it.
pub fn watch_for_suspensions(folder: &RunFolder, handle: &LaunchHandle) -> Result<()> {
    let Some((id, _)) = own_start() else { return Ok(()) };
    let log = folder.path(EVENTS);
    let (mut awake_at, mut logged_bytes) = (Instant::now(), 0);
    while handle.shutdown().is_none() {
        std::thread::sleep(POLL);
        let length = log.metadata().map_or(0, |log| log.len());
        let now = Instant::now();
        let away = now - std::mem::replace(&mut awake_at, now);
        let has_stall = |lines: Vec<Event>| lines.iter().any(|it| matches!(it, Event::Stalled { .. }));
        if away >= LATE
            && was_resumed_since(&id, unix_time().saturating_sub(away))
            && !witnessed_since(&log, &mut logged_bytes).is_ok_and(has_stall)
        {
            let reason = format!("Slurm had suspended job {id} for the last {} s", away.as_secs());
            handle.report(Report::MissedStall(Stall::new(Cause::Machine, reason)));
        }
        logged_bytes = length;
    }
    Ok(())
}

/// `SuspendTime` is that of the job's last suspension or resumption.
fn was_resumed_since(id: &str, since: Duration) -> bool {
    let mut scontrol = Command::new("scontrol");
    scontrol.args(["--all", "show", "job", id]).env("SLURM_TIME_FORMAT", "%s");
    let job = within(PROMPT, move || ask(&mut scontrol).ok()).flatten().unwrap_or_default();
    let mut times =
        job.split_whitespace().filter_map(|it| it.strip_prefix("SuspendTime=")?.parse::<u64>().ok());
    times.any(|time| time >= since.as_secs())
}

fn step(site: &Site, host: &str, name: &Machine, options: &[String]) -> Command {
    let mut command = Command::new("srun");
    command
        .args(["--nodes=1", "--ntasks=1", "--overlap", "--cpu-bind=none"])
        .arg(format!("--nodelist={host}"));
    command.arg(executable()).args(["agent", "--exit-when-done", "--name", name.as_str()]);
    command.arg("--credentials").arg(site.credentials()).arg("--dir").arg(site.scratch().join(name.as_str()));
    command.arg("--mirror").arg(site.folder.machine(name.as_str())).args(options);
    command.arg(format!("--command={}", site.command));
    command.args(site.cluster.ports.clone().map(|ports| format!("--ports={}", String::from(ports))));
    command.args(site.cluster.interface.as_ref().map(|network| format!("--interface={network}")));
    apart(command)
}

#[test]
fn three_hosts_far_apart_watch_at_every_turn_and_all_others_in_time() {
    let pauses = |hosts: &str| {
        let hosts = Vec::from_iter(hosts.chars().map(String::from));
        Vec::from_iter(
            hosts.iter().map(|host| watchdog_pause(&hosts, "a", host).map_or(0, |it| it.as_secs())),
        )
    };
    assert_eq!(pauses("ab"), [0, 10]);
    assert_eq!(pauses("bacd"), [10, 0, 10, 10]);
    assert_eq!(pauses("abcdefg"), [0, 10, 20, 10, 40, 10, 60]);
}

#[test]
fn a_rate_limit_is_read_from_the_controllers_parameters() {
    let seconds = |it: &str| seconds_to_start(&format!("A = 1\nSlurmctldParameters     = {it}\nB = 2"), 1000);
    assert_eq!([seconds("(null)"), seconds("rl_enable")], [None, Some(485)]);
    assert_eq!(seconds("rl_enable,rl_bucket_size=400,rl_refill_rate=50,rl_refill_period=5"), Some(60));
}
