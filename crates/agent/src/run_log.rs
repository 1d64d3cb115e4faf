//! After a blackout, a machine that sees the run's folder reads its log in place of `stratum train`.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use stratum_base::lock;
use stratum_base::private::{check_not_planted, check_owner};
use stratum_base::timeouts::{LATE, SILENCE};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{CREDENTIALS, EVENTS, RunFolder, UNLOGGED};
use stratum_protocol::{Epoch, Time};
use stratum_wire::Credentials;

use crate::context::AgentContext;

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

/// The run's folder, if the machine sees it. One that lies with the stores is as old as they are, and is of no use.
fn folder_elsewhere(context: &AgentContext) -> Option<RunFolder> {
    let job = context.assignment()?.subject.job.clone();
    let folder = job.cluster.launcher.outlives_the_command().then_some(RunFolder(job.run))?;
    let log = folder.path(EVENTS);
    let is_elsewhere = log.metadata().ok()?.dev() != context.dir.metadata().ok()?.dev();
    check_owner(&folder.0).and(check_not_planted(&log)).ok().filter(|()| is_elsewhere)?;
    (Credentials::load(&folder.path(CREDENTIALS)).ok()?.id() == context.credentials.id()).then_some(folder)
}

/// The log's last epoch, if the run could have left word of going on beyond it. It is 0, which vouches for nothing, if it has.
fn read(context: &AgentContext) -> Option<Epoch> {
    let folder = folder_elsewhere(context).filter(|it| tempfile::tempfile_in(&it.0).is_ok())?;
    let unlogged = folder.read::<Epoch>(UNLOGGED).ok()?;
    folder.announced().ok().map(|logged| if unlogged > Some(logged) { 0 } else { logged })
}

/// Leaves word in the run's folder whenever epochs are saved that its log lacks. That log would otherwise vouch for images
/// of the disks that were made when it ended. It never returns.
pub fn mark_unlogged_epochs(context: &AgentContext) {
    // What was saved a turn ago, and the log's length with the epoch up to which that has been dealt with.
    let (mut saved, mut seen) = (0, (None, 0));
    loop {
        std::thread::sleep(LATE);
        let due = std::mem::replace(&mut saved, lock(&context.heartbeat).saved.unwrap_or(0));
        let Some(folder) = (due > 0).then(|| folder_elsewhere(context)).flatten() else { continue };
        let length = folder.path(EVENTS).metadata().ok().map(|it| it.len());
        if length != seen.0 {
            seen = (length, due);
        } else if due > seen.1 {
            seen.1 = match folder.announced().ok() {
                Some(logged) if logged >= due => logged,
                Some(_) if folder.write_durably(UNLOGGED, &due).is_ok() => Epoch::MAX,
                _ => seen.1,
            };
        }
    }
}
