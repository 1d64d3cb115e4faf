//! A machine's sign to a command that is cut off from it, but shares the run's folder, that the run goes on.
//!
//! The file is written in place and opened anew each time, as only that is sure to show on another host at once.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};
use stratum_base::timeouts::LATE;
use stratum_protocol::{Heartbeat, Machine, NodesState};

use crate::process::unix_time;
use crate::run_folder::{RunFolder, open_own};

/// One such sign.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sign {
    /// Whose it is.
    pub witness: Machine,
    /// The machines that have the slots.
    pub placement: Vec<Machine>,
    /// It only tells the sign from the one before, so the hosts' clocks need not agree.
    time: std::time::Duration,
}

/// Whether a machine's nodes run, and it misses nothing that they need.
pub fn runs_well(heartbeat: &Heartbeat) -> bool {
    heartbeat.nodes == NodesState::Running
        && heartbeat.is_well_led()
        && heartbeat.crawling.is_empty()
        && heartbeat.silences.iter().all(|(_, length)| *length < LATE)
}

fn open(folder: &RunFolder) -> io::Result<File> {
    open_own(&folder.path("slurm/sign"), File::options().read(true).write(true).create(true))
}

impl Sign {
    /// One of this moment.
    pub fn new(witness: Machine, placement: Vec<Machine>) -> Self {
        Self { witness, placement, time: unix_time() }
    }

    /// Puts it in the place of the last.
    pub fn write(&self, folder: &RunFolder) -> io::Result<()> {
        open(folder)?.write_all_at((serde_json::to_string(self)? + "\n").as_bytes(), 0)
    }

    /// The last one, unless there is none or it is just being written.
    pub fn read(folder: &RunFolder) -> Option<Self> {
        serde_json::from_str(&BufReader::new(open(folder).ok()?).lines().next()?.ok()?).ok()
    }
}
