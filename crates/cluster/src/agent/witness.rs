//! Under Slurm the command that writes the log is on one of the run's own machines, and cannot tell of that one's loss.
//! All of them see the run's folder, so another does.

use std::thread::JoinHandle;

use anyhow::Result;
use stratum_base::lock;
use stratum_base::timeouts::{LATE, SCHEDULER_POLL, SILENCE};
use stratum_job::Launcher;
use stratum_protocol::{NodesState, Time};

use super::context::AgentContext;
use crate::process::background;
use crate::run_folder::RunFolder;
use crate::status::log_untold_stall;

/// The machines of so many slots look, as each asks all the others. One is the command's, and one may be lost with it.
const WITNESSES: usize = 3;

#[derive(Default)]
pub struct Witness {
    /// When to look, unless the command is heard first. `None` until it has shown that it keeps the log.
    due: Option<Time>,
    look: Option<JoinHandle<Result<()>>>,
}

impl Witness {
    /// The command has been heard.
    pub fn on_command(&mut self, now: Time, has_log: bool) {
        self.due = (has_log || self.due.is_some()).then_some(now + SILENCE);
    }

    /// Looks for a stall to log, on another thread, if that is due.
    pub fn poll(&mut self, now: Time, context: &AgentContext) {
        if self.due.is_none_or(|due| now < due) || self.look.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        self.due = Some(now + SCHEDULER_POLL);
        let is_slurms =
            context.assignment().is_some_and(|it| it.subject.job.cluster.launcher == Launcher::Slurm);
        let heartbeat = lock(&context.heartbeat).clone();
        let are_running = heartbeat.nodes == NodesState::Running
            && heartbeat.is_well_led()
            && heartbeat.silences.iter().all(|(_, length)| *length < LATE);
        let is_called = heartbeat
            .run
            .is_none_or(|run| run.placement.iter().take(WITNESSES).any(|it| *it == context.name));
        let folder = context.options.mirror.as_deref().and_then(|mirror| mirror.ancestors().nth(2));
        if let Some(folder) = folder.filter(|_| is_slurms && is_called) {
            let (folder, name) = (RunFolder(folder.into()), context.name.clone());
            self.look = Some(background("witness", move || log_untold_stall(&folder, &name, are_running)));
        }
    }
}
