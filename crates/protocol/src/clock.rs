//! Time as a process lives it. After being frozen, it would otherwise accuse everyone else of silence.

use std::time::Duration;

use stratum_base::timeouts::HEARTBEAT;

use crate::Time;

/// Turns the readings of a steady clock into a [`Time`] that skips the process's own pauses.
#[derive(Debug)]
pub struct Clock {
    last: Duration,
    lived: Time,
    longest_gap: Duration,
}

impl Clock {
    /// Starts at zero, when the steady clock shows `steady`.
    pub fn new(steady: Duration) -> Self {
        Self { last: steady, lived: Time::ZERO, longest_gap: Duration::ZERO }
    }

    /// Must be read at least once a heartbeat. Much more than that between two readings was a pause.
    pub fn read(&mut self, steady: Duration) -> Time {
        let gap = steady - std::mem::replace(&mut self.last, steady);
        self.longest_gap = self.longest_gap.max(gap);
        self.lived += gap.min(2 * HEARTBEAT);
        self.lived
    }

    /// The longest true time between two readings since this was last called.
    pub fn take_gap(&mut self) -> Duration {
        std::mem::take(&mut self.longest_gap)
    }
}
