//! Hearing every machine afresh before an epoch is committed, and again before it is declared saved.
//!
//! A directive carries a new [`Roll`], which the agent passes to its nodes and repeats once all have. A node does so
//! once it has heard it on each of its links. So all nodes and links were there after the epoch was ripe. One may be lost
//! just after it has answered: no message can say anything of the time that it is under way, so that window is a round
//! trip and cannot be closed.

use std::collections::BTreeSet;
use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE};

use super::Coordinator;
use crate::{Epoch, Heartbeat, Machine, Roll, Time};

/// The last epochs that wait for nothing but a roll call, or zero.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Ripe {
    /// Its copies are durable, so it can be committed.
    pub copied: Epoch,
    /// So is its record, so it can be declared saved.
    pub recorded: Epoch,
}

#[derive(Debug, Default)]
pub(super) struct RollCall {
    /// When the one under way began, what was ripe then, and who has yet to answer.
    open: Option<(Time, Ripe, BTreeSet<Machine>)>,
    last_took: Duration,
}

impl Coordinator {
    /// As much of what is `ripe` as was so before every machine of the generation last spoke. It holds for this
    /// instant only. For the rest the roll is called.
    pub(super) fn confirm(&mut self, ripe: Ripe) -> Ripe {
        let mut confirmed = Ripe::default();
        if let Some((began, then, mut awaited)) = self.roll_call.open.take() {
            awaited.retain(|machine| !self.current(machine).is_some_and(|it| self.is_answer(it)));
            // Saving stops a little before a stall is reported, so that none falls between `stalled` and `resumed`.
            let is_stalled = self.detector.longest_silence(&self.run.placement) + 2 * HEARTBEAT >= SILENCE;
            if is_stalled || !awaited.is_empty() {
                self.roll_call.open = Some((began, then, awaited));
                return confirmed;
            }
            // If it was held up, the first answers are stale. Machines that are always slow pass the next time.
            let took = self.now - began;
            if took <= HEARTBEAT.max(2 * std::mem::replace(&mut self.roll_call.last_took, took)) {
                confirmed =
                    Ripe { copied: then.copied.min(ripe.copied), recorded: then.recorded.min(ripe.recorded) };
            }
        }
        if confirmed != ripe {
            self.rolls_called += 1;
            self.roll_call.open = Some((self.now, ripe, self.run.placement.iter().cloned().collect()));
        }
        confirmed
    }

    /// The latest roll call.
    pub(super) fn roll(&self) -> Roll {
        (self.token.0, self.rolls_called)
    }

    /// A machine does not count as there while a link, its disk or its lease is late.
    fn is_answer(&self, heartbeat: &Heartbeat) -> bool {
        heartbeat.roll == self.roll() && heartbeat.silences.iter().all(|(_, length)| *length < LATE)
    }
}
