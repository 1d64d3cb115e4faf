//! When the elected machine gives way. A lease needs only calls out, so it says nothing of whether the machine's
//! coordinator can be called, or runs at all.

use std::time::Duration;

use stratum_base::timeouts::{LATE, REPLACE_AFTER, SILENCE};

use crate::Time;

/// A machine on which the coordinator has died this often within [`REPLACE_AFTER`] lets another try.
const MOST_DEATHS: usize = 3;

/// What the machines that hold a lease say of the coordinator.
#[derive(Clone, Copy, Debug)]
pub struct Following {
    /// How many there are.
    pub machines: usize,
    /// How many of them hear no coordinator.
    pub unled: usize,
    /// Whether the coordinator cannot go on without a machine that it does not hear.
    pub is_waiting: bool,
}

/// One machine's time in office.
#[derive(Debug, Default)]
pub struct Tenure {
    failing_since: Option<Time>,
    resigned_at: Option<Time>,
    resignations: u32,
    /// When its coordinator has lately died.
    deaths: Vec<Time>,
}

impl Tenure {
    /// The coordinator has ended, and not at its agent's wish. Each may live long enough for most machines to hear it.
    pub fn on_coordinator_death(&mut self, now: Time) {
        self.deaths.push(now);
    }

    /// Whether the machine gives the leader's key up now, given its `following` if it has that key.
    ///
    /// It holds on for longer each time, or on a network where no machine does better none would lead for long enough.
    pub fn resigns(&mut self, now: Time, following: Option<Following>) -> bool {
        let is_failing =
            following.is_some_and(|it| 2 * it.unled > it.machines || (it.is_waiting && it.unled > 0));
        self.failing_since = is_failing.then(|| self.failing_since.unwrap_or(now));
        let patience = SILENCE * (1 + self.resignations);
        let resigns = self.failing_since.take_if(|since| now >= *since + patience).is_some();
        self.resignations += u32::from(resigns);
        self.deaths.retain(|&at| following.is_some() && now < at + REPLACE_AFTER);
        let resigns = resigns || self.deaths.len() >= MOST_DEATHS;
        if resigns {
            (self.resigned_at, self.deaths) = (Some(now), Vec::new());
        }
        resigns
    }

    /// Whether an agent gives up the key that its machine's last agent has left, which had taken it over likewise and
    /// then `lived` only so long. Its coordinator would die as soon, and never count that against the machine.
    pub fn renounces(&mut self, now: Time, lived: Duration) -> bool {
        let renounces = lived < REPLACE_AFTER;
        self.resigned_at = renounces.then_some(now).or(self.resigned_at);
        renounces
    }

    /// Whether it stands for election. Having resigned, it lets the others go first.
    pub fn stands(&self, now: Time) -> bool {
        self.resigned_at.is_none_or(|at| now >= at + LATE)
    }
}
