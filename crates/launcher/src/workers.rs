//! Starts the workers of an import on Slurm or Ray. Each runs this very command with `--worker`.
//!
//! The import needs none of them: it begins before they come, and goes on if they are lost. One that is killed or fails is
//! started again a few times.

use std::ffi::OsString;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use stratum_base::{BadInput, say, warn};
use stratum_cluster::process::{Exit, Output, Process, background, executable};
use stratum_cluster::slurm::is_in_allocation;

use crate::{apart, ray};

/// How long the scheduler's clients get to give their machines back.
const TIME_TO_RELEASE: Duration = Duration::from_secs(10);
/// How often a worker is started again, and how long after its end. `_ray_workers.py` does as much.
const MOST_RESTARTS: u32 = 3;
const RESTART_AFTER: Duration = Duration::from_secs(1);

/// The requests for workers. Dropping it withdraws them.
pub struct Workers {
    events: Sender<Event>,
    supervisor: Option<JoinHandle<()>>,
}

enum Event {
    /// The client with this number has ended.
    Exit(usize, Exit),
    Withdraw,
}

impl Workers {
    /// Each machine is asked for by itself, so that it joins as soon as it is free.
    pub fn on_slurm(machines: u32) -> Result<Self> {
        let names_memory =
            ["SLURM_MEM_PER_NODE", "SLURM_MEM_PER_CPU"].iter().any(|it| std::env::var_os(it).is_some());
        Self::start(machines as usize, MOST_RESTARTS, move |number| {
            let mut command = Command::new("srun");
            command.args(["--nodes=1", "--ntasks=1", "--cpu-bind=none"]);
            match is_in_allocation() {
                true => command.args(["--overlap", "--whole", &format!("--relative={number}")]),
                // `--exclusive` gives all of a machine's cores, but only the site's default of its memory.
                false => command.arg("--exclusive").args((!names_memory).then_some("--mem=0")),
            };
            // Those settings are meant for the client, and would slow a worker down.
            command.args([
                "--job-name=stratum-import",
                "env",
                "--unset=MALLOC_MMAP_THRESHOLD_",
                "--unset=MALLOC_ARENA_MAX",
            ]);
            command
        })
    }

    /// The work is in `python/stratum/_ray_workers.py`.
    pub fn on_ray(machines: u32) -> Result<Self> {
        let (python, folder) = (ray::python()?, std::env::current_dir()?);
        Self::start(1, 0, move |_| {
            let mut command = Command::new(&python);
            command
                .current_dir("/")
                .args(["-P", "-m", "stratum._ray_workers", &machines.to_string()])
                .arg(&folder);
            command
        })
    }

    /// Runs so many of a scheduler's clients. They belong to a thread of their own, as a child ends with its thread.
    fn start(
        count: usize,
        restarts: u32,
        client: impl Fn(usize) -> Command + Send + 'static,
    ) -> Result<Self> {
        let mut arguments = Vec::<OsString>::from_iter(std::env::args_os().skip(1));
        arguments.insert(1, "--worker".into());
        let ((events, heard), (report, started)) = (mpsc::channel(), mpsc::channel());
        let exits = events.clone();
        let start = move |number: usize| {
            let (mut command, exits) = (client(number), exits.clone());
            let program = command.arg(executable()).args(&arguments).get_program().display().to_string();
            let on_output = move |output| {
                if let Output::Exit(exit) = output {
                    _ = exits.send(Event::Exit(number, exit));
                }
            };
            Process::spawn(apart(command), None, on_output)
                .with_context(|| BadInput(format!("cannot run {program}")))
        };
        let supervisor =
            background("workers", move || match (0..count).map(|it| start(it).map(Some)).collect() {
                Ok(clients) => {
                    _ = report.send(Ok(()));
                    supervise(clients, restarts, &heard, start)
                }
                Err(error) => _ = report.send(Err(error)),
            });
        started.recv()?.map(|()| Self { events, supervisor: Some(supervisor) })
    }
}

/// Starts clients again until they are withdrawn, and then ends them.
fn supervise(
    mut clients: Vec<Option<Process>>,
    restarts: u32,
    events: &mpsc::Receiver<Event>,
    start: impl Fn(usize) -> Result<Process>,
) {
    let (mut left, mut due) = (vec![restarts; clients.len()], Vec::<(usize, Instant)>::new());
    loop {
        match events.recv_timeout(RESTART_AFTER) {
            Ok(Event::Exit(number, Exit { code, how, .. })) => {
                clients[number] = None;
                // A mistake in the command or the source would only be made again.
                let may_pass = left[number] > 0 && code != Some(BadInput::EXIT_CODE.into());
                match (code, may_pass) {
                    (Some(0), _) => {}
                    (_, false) => warn(format_args!("the import goes on without a worker, which {how}")),
                    (_, true) => {
                        say(format_args!("starting a worker again, which {how}"));
                        left[number] -= 1;
                        due.push((number, Instant::now() + RESTART_AFTER));
                    }
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Ok(Event::Withdraw) | Err(RecvTimeoutError::Disconnected) => break,
        }
        for (number, _) in due.extract_if(.., |(_, at)| *at <= Instant::now()) {
            clients[number] = start(number).inspect_err(|error| warn(format_args!("{error:#}"))).ok();
        }
    }
    for pid in clients.iter().flatten().filter_map(|client| Pid::from_raw(client.pid() as i32)) {
        _ = kill_process(pid, Signal::TERM);
    }
    let deadline = Instant::now() + TIME_TO_RELEASE;
    for _ in clients.iter().flatten() {
        _ = events.recv_timeout(deadline.saturating_duration_since(Instant::now()));
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        _ = self.events.send(Event::Withdraw);
        _ = self.supervisor.take().map(JoinHandle::join);
    }
}
