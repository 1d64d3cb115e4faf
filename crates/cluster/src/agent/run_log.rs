//! After a blackout, a machine that sees the run's folder reads its log in place of `stratum train`.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use stratum_base::private::{check_not_planted, check_owner};
use stratum_base::timeouts::SILENCE;
use stratum_protocol::{Epoch, Time};
use stratum_wire::Credentials;

use super::context::AgentContext;
use crate::events::LogState;
use crate::process::background;
use crate::run_folder::{CREDENTIALS, EVENTS};

/// How far the look at the log is. Its file system may hang, so that has a thread of its own.
#[derive(Default)]
pub enum RunLog {
    #[default]
    Unread,
    Reading(Receiver<Option<Epoch>>),
    /// It was not to be had then. The file server may be slower to start than this machine.
    Missed(Time),
    Read(Epoch),
}

impl RunLog {
    /// The last epoch in the log, once that has been read, and for as long as it `is_wanted`.
    pub fn last_epoch(&mut self, now: Time, is_wanted: bool, context: &Arc<AgentContext>) -> Option<Epoch> {
        match self {
            Self::Reading(outcome) => *self = outcome.try_recv().ok()?.map_or(Self::Missed(now), Self::Read),
            _ if !is_wanted => *self = Self::Unread,
            Self::Read(epoch) => return Some(*epoch),
            Self::Missed(then) if now < *then + SILENCE => {}
            Self::Unread | Self::Missed(_) => {
                let (context, (sender, outcome)) = (context.clone(), mpsc::channel());
                background("log", move || sender.send(read(&context)).is_ok());
                *self = Self::Reading(outcome);
            }
        }
        None
    }
}

fn read(context: &AgentContext) -> Option<Epoch> {
    let job = context.assignment()?.subject.job.clone();
    let [log, credentials] = [EVENTS, CREDENTIALS].map(|name| job.run.join(name));
    check_owner(&job.run).and(check_not_planted(&log)).ok()?;
    // A log that lies with the stores is as old as they are.
    let is_witness = job.cluster.launcher.outlives_the_command()
        && log.metadata().ok()?.dev() != context.dir.metadata().ok()?.dev()
        && Credentials::load(&credentials).ok()?.id() == context.credentials.id();
    is_witness.then(|| LogState::read(&log))?.ok().map(|state| state.told.epoch)
}
