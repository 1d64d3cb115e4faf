//! Adds up two lapses that overlap, so that a disk which hangs does not restart the ten seconds of a fault that heals.
//!
//! Slow disks lapse in turn too, and among many machines one always does. So no more than two are added up, and
//! one of them must be something that slowness does not explain.

use std::collections::BTreeMap;
use std::time::Duration;

use super::vigil::PATIENCE;
use crate::Time;
use crate::presence::REDIAL;

/// How long two lapses may last together.
const LONGEST: Duration = REDIAL.saturating_add(PATIENCE);

/// An odometer is read only now and then, so a disk's last sign may come this long after it has hung.
const SIGN_LAG: Duration = Duration::from_secs(1);

/// A time without one kind of sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lapse {
    /// When the last sign came.
    pub since: Time,
    /// Whether it is of heartbeats, or of a device that counts its writes. A slow one would still finish some.
    pub is_fault: bool,
}

/// The lineup's recent lapses.
#[derive(Debug, Default)]
pub(super) struct Lapses {
    /// When each was last seen to go on.
    seen_at: BTreeMap<Lapse, Time>,
    of_beats: Option<Lapse>,
    /// Whether a disk's present lapse has taken over from one that began too long ago.
    pub are_overdue: bool,
}

impl Lapses {
    /// Takes in the disks that lapse now, and whether any machine says that it misses heartbeats.
    pub fn observe(&mut self, now: Time, of_disks: &[Lapse], misses_beats: bool) {
        let begun = Lapse { since: now.saturating_sub(REDIAL), is_fault: true };
        self.of_beats = misses_beats.then(|| self.of_beats.unwrap_or(begun));
        self.seen_at.extend(of_disks.iter().chain(&self.of_beats).map(|&lapse| (lapse, now)));
        self.seen_at.retain(|_, seen_at| now < *seen_at + LONGEST);
        let mut old = self.seen_at.iter().take_while(|(first, _)| now >= first.since + LONGEST);
        self.are_overdue = old.any(|(first, &seen_at)| {
            of_disks
                .iter()
                .any(|second| second.since <= seen_at + SIGN_LAG && (first.is_fault || second.is_fault))
        });
    }

    /// In a stall, which settles all lapses but those that it was told for. Later ones do not prolong it.
    pub fn settle(&mut self, of_disks: &[Lapse]) {
        self.are_overdue &= of_disks.iter().any(|lapse| self.seen_at.contains_key(lapse));
        if !self.are_overdue {
            *self = Self::default();
        }
    }
}
