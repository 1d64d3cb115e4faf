//! Tells whether the agent's loop has been held up, by a clock that skips no pause.

use std::sync::Mutex;
use std::time::Instant;

use stratum_base::lock;
use stratum_base::timeouts::LATE;

/// When the turn began that made the latest heartbeat.
pub struct Turns(Mutex<Instant>);

/// A turn that has yet to make its heartbeat.
pub struct Turn {
    began: Instant,
    pub follows_a_pause: bool,
}

impl Turns {
    pub fn new() -> Self {
        Self(Instant::now().into())
    }

    /// Whether the loop has been away for long enough to be late, as in the instant after a thaw.
    pub fn is_held_up(&self) -> bool {
        lock(&self.0).elapsed() >= LATE
    }

    pub fn begin(&self) -> Turn {
        Turn { began: Instant::now(), follows_a_pause: self.is_held_up() }
    }

    /// Its heartbeat knows nothing of a pause within it, so that is left for the next turn to find.
    pub fn end(&self, turn: Turn) {
        *lock(&self.0) = turn.began;
    }
}

#[test]
fn a_pause_within_a_turn_is_not_forgotten() {
    let turns = Turns::new();
    let turn = turns.begin();
    std::thread::sleep(LATE);
    turns.end(turn);
    assert!(turns.is_held_up() && turns.begin().follows_a_pause);
}
