//! Starting agents. A launcher does nothing else: whichever starts them, they join and are used alike.

mod ray;
pub mod sbatch;
mod slurm;

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use anyhow::Result;
use serde::Serialize;
use stratum_job::{ClusterSpec, Job, Launcher};
use stratum_protocol::Machine;

use crate::agent::Options;
use crate::process::background;
use crate::run_folder::{CREDENTIALS, RunFolder};
use crate::supervisor::supervise;

/// Unlike `/tmp`, it is on a disk and survives a reboot.
const DEFAULT_SCRATCH: &str = "/var/tmp";

/// How the command ends, which decides the fate of machines that could outlive it.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Shutdown {
    /// All that they hold has been collected.
    Done,
    /// This command gave them nothing to do.
    Unused,
    /// They may hold the only copies, so they stay.
    Leave,
}

/// The agents that this command has started.
pub struct Launch {
    handle: LaunchHandle,
    /// Each keeps agents running until the shutdown, and ends early only if it cannot.
    threads: Vec<JoinHandle<Result<()>>>,
    notes: Receiver<String>,
}

/// A launcher's line to the command.
#[derive(Clone)]
struct LaunchHandle {
    stop: Arc<AtomicBool>,
    shutdown: Arc<OnceLock<Shutdown>>,
    notes: Sender<String>,
}

impl LaunchHandle {
    fn note(&self, note: String) {
        let _ = self.notes.send(note);
    }

    fn shutdown(&self) -> Option<Shutdown> {
        self.shutdown.get().copied()
    }
}

/// What a launcher needs to know.
#[derive(Clone)]
struct Site {
    cluster: ClusterSpec,
    folder: RunFolder,
    /// Where the submitter listens.
    address: SocketAddr,
}

impl Site {
    /// A scheduler's machines are named by their place, so a replacement is the same machine with an empty disk.
    fn machines(&self) -> Vec<Machine> {
        (0..machines_with_spares(&self.cluster)).map(|index| Machine::from(&*format!("m{index}"))).collect()
    }

    /// The machines that start with the epochs that the run's folder has kept.
    fn restoring(&self) -> Vec<Machine> {
        self.machines().into_iter().take(self.cluster.copies() as usize).collect()
    }

    fn credentials(&self) -> PathBuf {
        self.folder.path(CREDENTIALS)
    }

    fn scratch(&self) -> PathBuf {
        let for_this_user =
            || PathBuf::from(DEFAULT_SCRATCH).join(format!("stratum-{}", rustix::process::getuid().as_raw()));
        self.cluster.scratch.clone().unwrap_or_else(for_this_user)
    }

    /// The submitter's host, if the job names it.
    fn host(&self) -> Option<String> {
        let (host, _) = self.cluster.listen.as_ref()?.rsplit_once(':')?;
        Some(host.to_owned()).filter(|host| !["0.0.0.0", "[::]"].contains(&&**host))
    }
}

fn machines_with_spares(cluster: &ClusterSpec) -> usize {
    cluster.machine_count() + cluster.spares as usize
}

/// Keeps Ctrl-C from a scheduler's client, which must live until the saved epochs are collected.
fn apart(mut command: Command) -> Command {
    command.process_group(0);
    command
}

impl Launch {
    /// Starts agents that join `address`. Emulated machines are named by the caller.
    pub fn start(job: &Job, folder: &RunFolder, address: SocketAddr, emulated: &[Machine]) -> Result<Self> {
        let (sender, notes) = mpsc::channel();
        let handle = LaunchHandle { stop: Arc::default(), shutdown: Arc::default(), notes: sender };
        let mut launch = Self { handle, threads: Vec::new(), notes };
        let site = Site { cluster: job.cluster.clone(), folder: folder.clone(), address };
        match job.cluster.launcher {
            Launcher::Local => emulated.iter().for_each(|name| launch.emulate(&site, name)),
            Launcher::Manual => {}
            Launcher::Ray => launch.keep(move |handle| ray::keep_machines(&site, handle)),
            Launcher::Slurm => {
                let hosts = slurm::hosts(&site.cluster)?;
                for (name, host) in site.machines().into_iter().zip(hosts) {
                    let site = site.clone();
                    launch.keep(move |handle| slurm::keep_agent(&site, &host, &name, handle));
                }
            }
        }
        Ok(launch)
    }

    fn emulate(&mut self, site: &Site, name: &Machine) {
        let options = Options {
            join: site.address.to_string(),
            credentials: site.credentials(),
            dir: site.folder.machine(name.as_str()),
            mirror: None,
            name: Some(name.to_string()),
            advertise: None,
            port: None,
            ports: site.cluster.ports.clone(),
            exit_when_done: false,
            inherit: false,
            emulated: true,
        };
        self.keep(move |handle| {
            let outcome = supervise(&options, &handle.stop, &|note| handle.note(note));
            // Neither is ever read again, and etcd's is large.
            ["etcd", "outbox"]
                .iter()
                .for_each(|scratch| drop(crate::disk::remove(&options.dir.join(scratch))));
            outcome
        });
    }

    fn keep(&mut self, work: impl FnOnce(&LaunchHandle) -> Result<()> + Send + 'static) {
        let handle = self.handle.clone();
        self.threads.push(background("launcher", move || work(&handle)));
    }

    /// What there is to tell the user. Fails if agents cannot be started at all.
    pub fn poll(&mut self) -> Result<Vec<String>> {
        for ended in self.threads.extract_if(.., |thread| thread.is_finished()) {
            ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        Ok(self.notes.try_iter().collect())
    }

    /// Stops the agents that cannot outlive this command, and settles with the scheduler for the others.
    pub fn end(self, shutdown: Shutdown) {
        self.handle.shutdown.get_or_init(|| shutdown);
        self.handle.stop.store(true, Ordering::Relaxed);
        self.threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}
