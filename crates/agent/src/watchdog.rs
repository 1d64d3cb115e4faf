//! Has a Slurm job queued again once the host of its batch script is lost, or others that it cannot do without.
//!
//! A job with spares outlives its machines (`--no-kill`). Some versions of Slurm let it outlive that of its script too, and
//! no command would then write the run's log, change its plan or end the job.

use std::env::var;
use std::ops::ControlFlow::{self, Break, Continue};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail};
use stratum_cluster::process::background;
use stratum_cluster::slurm::{Start, ask, own_start, says_down};

/// The hosts that a job cannot do without.
#[derive(Clone, Copy)]
enum Needed<'a> {
    /// This one, if it has the batch script.
    BatchHost(&'a str),
    /// Each in this list of Slurm's.
    All(&'a str),
}

/// Looks at `batch_host` after each `pause`, on a thread of its own, for as long as this start of the job runs.
pub fn watch(batch_host: String, pause: Duration) {
    let Some(start) = own_task() else { return };
    background("watchdog", move || {
        loop {
            std::thread::sleep(pause);
            if let Ok(Break(())) = look(&start, Needed::BatchHost(&batch_host), slurm) {
                return;
            }
        }
    });
}

/// For the batch script's command, once its run cannot go on with the hosts that are left.
pub fn requeue_if_any_host_is_lost() {
    if let Some((start, hosts)) = own_task().zip(var("SLURM_JOB_NODELIST").ok()) {
        let _ = look(&start, Needed::All(&hosts), slurm);
    }
}

fn own_task() -> Option<Start> {
    let (id, restarts) = own_start()?;
    // The id of an array's last task also names the whole array.
    let task =
        var("SLURM_ARRAY_JOB_ID").and_then(|array| Ok(format!("{array}_{}", var("SLURM_ARRAY_TASK_ID")?)));
    Some((task.unwrap_or(id), restarts))
}

fn slurm(words: &[&str]) -> Result<String> {
    ask(Command::new(words[0]).args(&words[1..]))
}

fn look(
    (id, restarts): &Start,
    needed: Needed,
    mut slurm: impl FnMut(&[&str]) -> Result<String>,
) -> Result<ControlFlow<()>> {
    let fields = "--Format=State:40,RestartCnt:12,BatchFlag:4,BatchHost:300,Requeue:4,NodeList:65535";
    let job = slurm(&["squeue", "--noheader", fields, "--job", id])?;
    let job = Vec::from_iter(job.split_whitespace());
    // This process may outlive its start. A later one has other hosts, and one that is ending has ever fewer.
    let Some(rest) = job.strip_prefix(&["RUNNING", restarts]) else { return Ok(Break(())) };
    let [batch_flag, batch_host, requeue, hosts] = *rest else { bail!("squeue has left a field out") };
    let needed = match needed {
        _ if batch_flag == "0" => return Ok(Continue(())),
        Needed::BatchHost(host) if host != batch_host => return Ok(Continue(())),
        Needed::BatchHost(hosts) | Needed::All(hosts) => hosts,
    };
    let left = slurm(&["scontrol", "show", "hostnames", hosts])?;
    // A job that was queued again before may go on listing a host that is down.
    let is_lost = slurm(&["scontrol", "show", "hostnames", needed])?
        .lines()
        .any(|host| left.lines().all(|it| it != host))
        || slurm(&["scontrol", "--all", "show", "node", needed])?.lines().any(says_down);
    match (is_lost, requeue) {
        (false, _) => return Ok(Continue(())),
        (true, "0") => slurm(&["scancel", id])?,
        (true, _) => slurm(&["scontrol", "requeue", id])?,
    };
    Ok(Break(()))
}

#[test]
fn it_acts_only_for_a_running_script_that_has_lost_its_host() {
    let deed_for = |queue: &str, node: &str| {
        let mut deed = "";
        let slurm = |words: &[&str]| {
            deed = match words {
                ["squeue", ..] => return Ok(queue.into()),
                [_, "show", _, hosts] => return Ok(hosts.replace(',', "\n")),
                [_, "--all", ..] => return Ok(node.into()),
                ["scancel", "7"] => "cancel",
                ["scontrol", "requeue", "7"] => "requeue",
                _ => panic!("{words:?}"),
            };
            Ok(String::new())
        };
        let goes_on = look(&("7".into(), "0".into()), Needed::BatchHost("a"), slurm)
            .expect("Slurm answers")
            .is_continue();
        assert_eq!(goes_on, deed.is_empty() && queue.starts_with("RUNNING 0"), "{queue}");
        deed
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
