//! Tells a disk that hangs from one that is slow. A hung one fails no write, and heartbeats go on.
//!
//! A byte is synced every second. On a busy disk that may queue for long, so what counts is whether the disk
//! finishes any other write meanwhile.

use std::time::Duration;

use super::{DiskEvent, DiskWork, Work};
use crate::Time;

const PAUSE: Duration = Duration::from_secs(1);

/// With the pause, this leaves more than a second of the ten within which a stall must be told.
const STILL_FOR: Duration = Duration::from_millis(7500);

/// No working disk takes this long to sync a byte, however much else it writes.
const STUCK_FOR: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) enum Pulse {
    DueAt(Time),
    UnderWay {
        since: Time,
        /// When the disk last finished a write, if that was after the pulse began.
        moved: Time,
    },
}

impl Pulse {
    /// The state after a pulse has ended at `now`.
    pub fn ended(now: Time) -> Self {
        Self::DueAt(now + PAUSE)
    }

    pub fn decide(&mut self, now: Time, work: &mut Vec<Work>) {
        if matches!(*self, Self::DueAt(due) if now >= due) {
            *self = Self::UnderWay { since: now, moved: now };
            work.push(Work::Disk(DiskWork::Pulse));
        }
    }

    pub fn on(&mut self, now: Time, event: &DiskEvent) {
        match (event, &mut *self) {
            (DiskEvent::Done(DiskWork::Pulse), _) => *self = Self::ended(now),
            (
                DiskEvent::Moved | DiskEvent::Fetched(..) | DiskEvent::Done(DiskWork::Write(..)),
                Self::UnderWay { moved, .. },
            ) => *moved = now,
            _ => {}
        }
    }

    /// What is wrong, if the disk hangs.
    pub fn hang(&self, now: Time) -> Option<String> {
        let Self::UnderWay { since, moved } = *self else { return None };
        (now >= moved + STILL_FOR || now >= since + STUCK_FOR).then(|| "it hangs".into())
    }
}
