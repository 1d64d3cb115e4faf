//! Starting agents. A launcher does nothing else: whichever starts them, they join and are used alike.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;

use anyhow::Result;
use stratum_job::{Job, Launcher};
use stratum_protocol::Machine;

use crate::agent::Options;
use crate::process::background;
use crate::run_folder::{CREDENTIALS, RunFolder};
use crate::supervisor::supervise;

/// The agents that this command has started. They are gone once this is dropped.
pub struct Launch {
    stop: Arc<AtomicBool>,
    /// Each keeps agents running until `stop` is set, and ends early only if it cannot.
    keepers: Vec<JoinHandle<Result<()>>>,
    notes: (Sender<String>, Receiver<String>),
}

impl Launch {
    /// Starts agents that join `address`. Only emulated machines have their names chosen beforehand.
    pub fn start(job: &Job, folder: &RunFolder, address: SocketAddr, emulated: &[Machine]) -> Result<Self> {
        let mut launch = Self { stop: Arc::default(), keepers: Vec::new(), notes: mpsc::channel() };
        match job.cluster.launcher {
            Launcher::Local => emulated.iter().for_each(|name| launch.emulate(job, folder, address, name)),
            Launcher::Manual => {}
        }
        Ok(launch)
    }

    fn emulate(&mut self, job: &Job, folder: &RunFolder, address: SocketAddr, name: &Machine) {
        let options = Options {
            join: address.to_string(),
            credentials: folder.path(CREDENTIALS),
            dir: folder.machine(name.as_str()),
            name: Some(name.to_string()),
            advertise: None,
            port: None,
            ports: job.cluster.ports.clone(),
            exit_when_done: false,
            emulated: true,
        };
        self.keep(move |stop, note| {
            let outcome = supervise(&options, stop, note);
            // Neither is ever read again, and etcd's is large.
            ["etcd", "outbox"]
                .iter()
                .for_each(|scratch| drop(crate::disk::remove(&options.dir.join(scratch))));
            outcome
        });
    }

    fn keep(&mut self, keeper: impl FnOnce(&AtomicBool, &dyn Fn(String)) -> Result<()> + Send + 'static) {
        let (stop, notes) = (self.stop.clone(), self.notes.0.clone());
        self.keepers.push(background("launcher", move || keeper(&stop, &|note| drop(notes.send(note)))));
    }

    /// What there is to tell the user. Fails if agents cannot be started at all.
    pub fn poll(&mut self) -> Result<Vec<String>> {
        for ended in self.keepers.extract_if(.., |keeper| keeper.is_finished()) {
            ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        Ok(self.notes.1.try_iter().collect())
    }
}

impl Drop for Launch {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.keepers.drain(..).for_each(|keeper| drop(keeper.join()));
    }
}
