//! The clock behind the ten seconds: how long ago something was last known to be well, where the stall is told.
//!
//! Agents and coordinators find faults sooner and explain them better, but each counts afresh when it is replaced
//! or paused, so their times add up when faults follow one another. Only signs of life move this clock.

use std::time::Duration;

use crate::presence::REDIAL;
use crate::{HEARTBEAT, Time};

/// How long there may be no assurance. Views turn uneasy 2 s after a fault, so that is 9 s after it.
pub(super) const PATIENCE: Duration = Duration::from_secs(7);

/// After a lapse this long, ease must last as long to count. A second fault may have begun and not yet show.
pub(super) const LAPSE: Duration = Duration::from_millis(2500);

/// When each kind of sign last came.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Signs {
    /// A word that no heartbeat is missed.
    pub beats: Time,
    /// A sign that the disk works.
    pub disk: Time,
}

impl Signs {
    pub fn at(now: Time) -> Self {
        Self { beats: now, disk: now }
    }

    /// The older of each kind.
    pub fn oldest(self, other: Self) -> Self {
        Self { beats: self.beats.min(other.beats), disk: self.disk.min(other.disk) }
    }

    pub fn lack_beats(self, now: Time) -> bool {
        now >= self.beats + REDIAL / 2
    }

    pub fn lack_disk(self, now: Time) -> bool {
        now >= self.disk + LAPSE
    }
}

/// Watches one machine, or all together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Vigil {
    pub signs: Signs,
    /// When heartbeats last came back after a lapse.
    back_at: Option<Time>,
    /// When a disk last moved again after a lapse, and how old the oldest sign was until then.
    disk_back: Option<(Time, Time)>,
    assured_at: Time,
}

impl Vigil {
    pub fn new(now: Time) -> Self {
        Self { signs: Signs::at(now), back_at: None, disk_back: None, assured_at: now }
    }

    /// The end of a lapse counts only once later signs show that no other fault had begun meanwhile.
    ///
    /// One lapse of a disk after another is not added up here, for that is what a slow disk looks like.
    pub fn observe(&mut self, now: Time, Signs { beats, disk }: Signs) {
        if beats >= self.signs.beats + LAPSE {
            self.back_at = Some(now);
        }
        self.disk_back.take_if(|(back, _)| beats >= *back + LAPSE);
        if disk >= self.signs.disk + LAPSE {
            self.disk_back.get_or_insert((now, self.signs.disk));
        }
        self.signs = Signs { beats: beats.max(self.signs.beats), disk };
        self.back_at.take_if(|back| beats >= *back + LAPSE && disk >= *back + HEARTBEAT);
        if self.back_at.is_none() {
            let disk = self.disk_back.map_or(disk, |(_, before)| before);
            self.assured_at = self.signs.beats.min(disk + REDIAL);
        }
    }

    /// Whether a sign is lacking, and it is too long since none was.
    pub fn is_overdue(&self, now: Time) -> bool {
        let is_only_slow = self.back_at.is_none() && now < self.signs.disk + REDIAL + PATIENCE;
        let lacks = self.signs.lack_beats(now) || self.signs.lack_disk(now) && !is_only_slow;
        lacks && now >= self.assured_at + PATIENCE
    }
}
