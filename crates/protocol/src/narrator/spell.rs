//! Adds up lapses that overlap, so that a disk which hangs does not restart the ten seconds of a fault that heals.
//!
//! Slow disks lapse in turn too. So a spell counts only if it has something that slowness does not explain.

use super::vigil::{LAPSE, PATIENCE};
use crate::Time;
use crate::presence::REDIAL;

/// What is amiss in the lineup at one instant.
#[derive(Clone, Copy, Debug)]
pub(super) struct Symptoms {
    /// When all the disks were last known to work.
    pub disks_worked_at: Time,
    /// Whether a device that counts its writes has lapsed. A slow one would still finish some.
    pub device_stands_still: bool,
    /// Whether a machine says that it has missed heartbeats.
    pub misses_beats: bool,
}

/// A time in which there was no instant when all were known to be well.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Spell {
    since: Option<Time>,
    last_amiss_at: Time,
    has_fault: bool,
    /// Whether it has lasted too long, and a disk lapses now.
    pub is_overdue: bool,
}

impl Spell {
    pub fn observe(&mut self, now: Time, symptoms: Symptoms) {
        let Symptoms { disks_worked_at, device_stands_still, misses_beats } = symptoms;
        let disk_lapses = now >= disks_worked_at + LAPSE;
        let onsets =
            [disk_lapses.then_some(disks_worked_at), misses_beats.then(|| now.saturating_sub(REDIAL))];
        if let Some(onset) = onsets.into_iter().flatten().min() {
            self.since = Some(self.since.map_or(onset, |since| since.min(onset)));
            self.last_amiss_at = now;
            self.has_fault |= device_stands_still || misses_beats;
        } else if disks_worked_at > self.last_amiss_at {
            *self = Self::default();
        }
        let is_long = self.since.is_some_and(|since| now >= since + REDIAL + PATIENCE);
        self.is_overdue = is_long && self.has_fault && disk_lapses;
    }
}
