//! Tells a disk that hangs from one that is slow. A hung one fails no write, and heartbeats go on.
//!
//! A byte is synced every second. On a busy disk that may queue for long, so what counts is whether the disk
//! finishes any other write meanwhile.

use std::time::Duration;

use super::{DiskEvent, DiskWork, Work};
use crate::{HEARTBEAT, Time};

const PAUSE: Duration = Duration::from_secs(1);

/// With the pause, this leaves more than a second of the ten within which a stall must be told.
const STILL_FOR: Duration = Duration::from_millis(7500);

/// No working disk takes this long to sync a byte, however much else it writes.
const STUCK_FOR: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Pulse {
    /// When the next is due, or when the one under way began.
    due: Time,
    /// While one is under way, when it began or the disk has since finished a write.
    moved: Option<Time>,
    odometer_read_at: Time,
    /// How often the disk has been seen to work.
    pub signs: u64,
    /// Whether the odometer has ever moved.
    pub has_odometer: bool,
}

impl Pulse {
    pub fn new(now: Time) -> Self {
        Self { due: now + PAUSE, moved: None, odometer_read_at: now, signs: 0, has_odometer: false }
    }

    pub fn decide(&mut self, now: Time, work: &mut Vec<Work>) {
        if self.moved.is_none() && now >= self.due {
            (self.due, self.moved) = (now, Some(now));
            work.push(Work::Disk(DiskWork::Pulse));
        }
    }

    pub fn on(&mut self, now: Time, event: &DiskEvent) {
        match event {
            DiskEvent::Done(DiskWork::Pulse) => {
                (self.due, self.moved, self.signs) = (now + PAUSE, None, self.signs + 1)
            }
            DiskEvent::Fetched(..) | DiskEvent::Done(DiskWork::Write(..)) => self.note_movement(now),
            _ => {}
        }
    }

    /// After a pause, what the device has written may be seconds old, and says nothing of it now.
    pub fn on_odometer(&mut self, now: Time, has_moved: bool) {
        let is_prompt = now < std::mem::replace(&mut self.odometer_read_at, now) + 2 * HEARTBEAT;
        self.has_odometer |= has_moved;
        if has_moved && is_prompt {
            self.note_movement(now);
        }
    }

    fn note_movement(&mut self, now: Time) {
        if let Some(moved) = &mut self.moved {
            (*moved, self.signs) = (now, self.signs + 1);
        }
    }

    /// What is wrong, if the disk hangs.
    pub fn hang(&self, now: Time) -> Option<String> {
        (now >= self.moved? + STILL_FOR || now >= self.due + STUCK_FOR).then(|| "it hangs".into())
    }
}
