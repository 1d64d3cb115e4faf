//! Tells a disk that hangs from one that is slow. A hung one fails no write, and heartbeats go on.

use std::time::Duration;

use super::{DiskWork, Work};
use crate::Time;

const PAUSE: Duration = Duration::from_secs(2);

/// Copies and spills may rightly take any time, but no working disk takes this long to sync a few bytes.
const HUNG_AFTER: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) enum Pulse {
    DueAt(Time),
    UnderWaySince(Time),
}

impl Pulse {
    /// The state after a pulse has ended at `now`.
    pub fn ended(now: Time) -> Self {
        Self::DueAt(now + PAUSE)
    }

    pub fn decide(&mut self, now: Time, work: &mut Vec<Work>) {
        if matches!(*self, Self::DueAt(due) if now >= due) {
            *self = Self::UnderWaySince(now);
            work.push(Work::Disk(DiskWork::Pulse));
        }
    }

    /// What is wrong, if the disk hangs.
    pub fn hang(&self, now: Time) -> Option<String> {
        let hangs = matches!(*self, Self::UnderWaySince(since) if now >= since + HUNG_AFTER);
        hangs.then(|| format!("it has hung for {} seconds", HUNG_AFTER.as_secs()))
    }
}
