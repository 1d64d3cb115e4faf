//! Where a stall ends whose `stratum train` was killed, so that nobody logged that.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::events::LogState;
use crate::run_folder::{RunFolder, STALLS};

/// The contents of `stalls.json`, in Unix seconds. Only reports depend on it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StallEnds {
    /// When a command last saw the run stalled.
    pub last_seen: f64,
    /// The same for each earlier command that left a stall open.
    left_open: Vec<f64>,
}

impl StallEnds {
    /// Those of the run in `folder`.
    pub fn read(folder: &RunFolder) -> Self {
        folder.read(STALLS).ok().flatten().unwrap_or_default()
    }

    /// The run was still stalled at `last_seen`.
    pub fn note(folder: &RunFolder, last_seen: f64) -> Result<()> {
        let ends = Self::read(folder);
        folder.write(STALLS, &Self { last_seen: last_seen.max(ends.last_seen), ..ends })
    }

    /// Ends the stall that an earlier command has left open in the `log`, if there is one.
    pub fn close(folder: &RunFolder, log: &LogState) -> Result<()> {
        let Some(logged) = log.last_time.filter(|_| log.told.stalled && log.ending.is_none()) else {
            return Ok(());
        };
        let mut ends = Self::read(folder);
        ends.left_open.push(ends.last_seen.max(logged));
        folder.write(STALLS, &ends)
    }

    /// The end of a stall that `began` then, given the one that was `logged`, perhaps by a later command.
    pub fn end_of(&self, began: f64, logged: Option<f64>) -> Option<f64> {
        self.left_open.iter().copied().filter(|&end| end >= began).chain(logged).reduce(f64::min)
    }
}
