//! Time as a process lives it. After being frozen, it would otherwise accuse everyone else of silence.

use std::time::Duration;

use crate::{SILENCE, Time};

/// Any more than this between two readings was a pause.
const LONGEST_STEP: Duration = Duration::from_secs(1);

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

    /// Must be read more than once a second.
    pub fn read(&mut self, steady: Duration) -> Time {
        let gap = steady - std::mem::replace(&mut self.last, steady);
        self.lived += gap.min(LONGEST_STEP);
        self.longest_gap = self.longest_gap.max(gap);
        self.lived
    }

    /// The reading by which a coordinator decides, or none if it must end because it was ever paused for long.
    ///
    /// It would miss nobody after that, and might commit an epoch while a machine is long gone.
    pub fn read_unless_overslept(&mut self, steady: Duration) -> Option<Time> {
        let now = self.read(steady);
        (self.longest_gap < SILENCE).then_some(now)
    }
}

#[test]
fn a_pause_is_skipped_and_a_long_one_is_not_forgotten() {
    let mut clock = Clock::new(Duration::ZERO);
    assert_eq!(clock.read_unless_overslept(SILENCE / 2), Some(LONGEST_STEP));
    assert_eq!(clock.read(2 * SILENCE), 2 * LONGEST_STEP);
    assert_eq!(clock.read_unless_overslept(2 * SILENCE), None);
}
