//! The Slurm launcher, inside an allocation: a job step with an agent on each machine.
//!
//! The batch job is the user's own command, so a requeued job just resumes the run. It may get other machines,
//! which is why saved epochs go to `RUN/machines/NAME` and not to the machines' own disks.

use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use stratum_base::bad_input;
use stratum_job::ClusterSpec;
use stratum_protocol::Machine;

use super::{Keeper, Site, apart, host_name, machine_count};
use crate::process::{Output, Process, executable, gather};

const RESTART_PAUSE: Duration = Duration::from_secs(2);

/// How many machines this process's allocation has, if it is in one.
pub fn allocated_machines() -> Option<usize> {
    std::env::var("SLURM_JOB_NUM_NODES").ok()?.parse().ok()
}

/// Fails unless the allocation has all the job's machines.
pub fn check_allocation(cluster: &ClusterSpec) -> Result<()> {
    let (wanted, allocated) = (machine_count(cluster), allocated_machines().unwrap_or(0));
    if allocated < wanted {
        bad_input!(
            "the job needs {wanted} machines, spares included, and Slurm gave {allocated}; use --nodes={wanted}"
        );
    }
    Ok(())
}

/// Keeps an agent running on the allocation's machine number `index`.
pub fn keep_agent(site: &Site, index: usize, name: &Machine, keeper: &Keeper) -> Result<()> {
    let mut last_complaint = String::new();
    loop {
        let (sender, outputs) = mpsc::channel();
        let _step = Process::spawn(step(site, index, name), None, move |output| drop(sender.send(output)))
            .context("cannot run srun")?;
        let exit = loop {
            match gather(&outputs).pop() {
                Some(Output::Exit(exit)) => break exit,
                _ if keeper.farewell().is_some() => return Ok(()),
                _ => {}
            }
        };
        std::thread::sleep(RESTART_PAUSE);
        if keeper.farewell().is_some() {
            return Ok(());
        } else if exit.how != last_complaint {
            keeper.note(format!("the step of machine {name} {}; starting it again", exit.how));
        }
        last_complaint = exit.how;
    }
}

fn step(site: &Site, index: usize, name: &Machine) -> Command {
    let join = format!("{}:{}", site.host().unwrap_or_else(host_name), site.address.port());
    let mut command = Command::new("srun");
    command.args(["--nodes=1", "--ntasks=1", "--overlap", "--cpu-bind=none", &format!("--relative={index}")]);
    command.arg(executable()).args(["agent", "--exit-when-done", "--join", &join, "--name", name.as_str()]);
    command.arg("--credentials").arg(site.credentials()).arg("--dir").arg(site.scratch().join(name.as_str()));
    command.arg("--store").arg(site.folder.machine(name.as_str()));
    command.args(site.cluster.ports.clone().map(|ports| format!("--ports={}", String::from(ports))));
    command.args(site.heirs().contains(name).then_some("--inherit"));
    apart(command)
}
