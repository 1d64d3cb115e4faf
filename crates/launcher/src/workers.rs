//! Starts the workers of an import on Slurm or Ray. Each runs this very command with `--worker`.
//!
//! The import needs none of them: it begins before they come, and goes on if they are lost.

use std::ffi::OsString;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use stratum_base::{BadInput, warn};
use stratum_cluster::process::{Output, Process, executable};
use stratum_cluster::slurm::is_in_allocation;

use crate::{apart, ray};

/// How long the scheduler's clients get to give their machines back.
const TIME_TO_RELEASE: Duration = Duration::from_secs(10);

/// The requests for workers. Dropping it withdraws them.
pub struct Workers {
    clients: Vec<Process>,
    /// A worker's failure is told while this lives.
    wanted: Option<Arc<()>>,
    /// Closes once all clients have ended.
    ended: Receiver<()>,
}

impl Workers {
    /// Each machine is asked for by itself, so that it joins as soon as it is free.
    pub fn on_slurm(machines: u32) -> Result<Self> {
        let names_memory =
            ["SLURM_MEM_PER_NODE", "SLURM_MEM_PER_CPU"].iter().any(|it| std::env::var_os(it).is_some());
        Self::start((0..machines).map(|number| {
            let mut command = Command::new("srun");
            command.args(["--nodes=1", "--ntasks=1", "--cpu-bind=none"]);
            match is_in_allocation() {
                true => command.args(["--overlap", "--whole", &format!("--relative={number}")]),
                // `--exclusive` gives all of a machine's cores, but only the site's default of its memory.
                false => command.arg("--exclusive").args((!names_memory).then_some("--mem=0")),
            };
            // That setting is meant for the client, and would slow a worker down.
            command.args(["--job-name=stratum-import", "env", "--unset=MALLOC_MMAP_THRESHOLD_"]);
            command
        }))
    }

    /// The work is in `python/stratum/_ray_workers.py`.
    pub fn on_ray(machines: u32) -> Result<Self> {
        let mut command = Command::new(ray::python()?);
        command.current_dir("/").args(["-P", "-m", "stratum._ray_workers", &machines.to_string()]);
        command.arg(std::env::current_dir()?);
        Self::start([command])
    }

    fn start(clients: impl IntoIterator<Item = Command>) -> Result<Self> {
        let mut arguments = Vec::<OsString>::from_iter(std::env::args_os().skip(1));
        arguments.insert(1, "--worker".into());
        let (wanted, (running, ended)) = (Arc::new(()), mpsc::channel());
        let start = |mut command: Command| {
            let (is_wanted, running) = (Arc::downgrade(&wanted), running.clone());
            let program = command.arg(executable()).args(&arguments).get_program().display().to_string();
            let on_output = move |output| {
                let _held = &running;
                if let Output::Exit(exit) = output
                    && exit.code != Some(0)
                    && is_wanted.strong_count() > 0
                {
                    warn(format_args!("the import goes on without a worker, which {}", exit.how));
                }
            };
            Process::spawn(apart(command), None, on_output)
                .with_context(|| BadInput(format!("cannot run {program}")))
        };
        Ok(Self {
            clients: clients.into_iter().map(start).collect::<Result<_>>()?,
            wanted: Some(wanted),
            ended,
        })
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.wanted = None;
        for pid in self.clients.iter().filter_map(|client| Pid::from_raw(client.pid() as i32)) {
            _ = kill_process(pid, Signal::TERM);
        }
        _ = self.ended.recv_timeout(TIME_TO_RELEASE);
    }
}
