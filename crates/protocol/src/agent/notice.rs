//! When an agent that has had notice exits. The coordinator does the handing over, and says when it is done.

use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE};

use super::Agent;
use crate::{Epoch, Goal, Phase, Time};

/// A machine's notice.
#[derive(Clone, Copy, Debug)]
pub(super) struct Notice {
    given_at: Time,
    deadline: Time,
    /// Whether its store has a mirror that outlasts it, so that its copies still count, and it only finishes the epoch.
    is_mirrored: bool,
    /// When the coordinator's latest word was last that it should stay.
    needed_at: Time,
}

/// Why an agent that has had notice exits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Departure {
    /// It has nothing more to hand over, or nobody to hand it to.
    Done,
    /// Its time is up, or no coordinator is to be expected.
    Unfinished,
}

impl Agent {
    /// The machine is about to be taken away, and its agent has this `span` left.
    pub fn on_notice(&mut self, now: Time, span: Duration, is_mirrored: bool) {
        self.notice.get_or_insert(Notice {
            given_at: now,
            deadline: now + span,
            is_mirrored,
            needed_at: now,
        });
    }

    /// Whether it has had notice, and what it holds is to be handed over.
    pub fn is_leaving(&self) -> bool {
        self.notice.is_some_and(|notice| !notice.is_mirrored)
    }

    /// See [`Heartbeat::stays_for`](crate::Heartbeat::stays_for).
    ///
    /// It stays for the epoch in which the notice came, and for later ones while it has a successor, who may still be
    /// loading. One that takes less than a start of the nodes is not worth it.
    pub(super) fn stays_for(&self, now: Time) -> Epoch {
        let (Some(notice), Some(spec), Some(directive), Some((finished, began))) =
            (self.notice, &self.spec, &self.directive, self.nodes.reached())
        else {
            return 0;
        };
        let length = spec.between_saves(self.commit_log());
        let (Goal::Train(training), true) =
            (spec.goal, length >= LATE && now + 3 * HEARTBEAT < notice.deadline)
        else {
            return 0;
        };
        let is_wanted = began <= notice.given_at || directive.run.successors.contains_key(&self.name);
        if is_wanted && began + length + LATE <= notice.deadline {
            training.cadence.next_saved(finished)
        } else {
            finished
        }
    }

    /// Whether the run is known to go on without this machine.
    pub fn has_heirs(&self) -> bool {
        self.directive.as_ref().is_some_and(|it| {
            it.run.leaving.contains_key(&self.name)
                && it.run.placement.iter().any(|machine| !it.run.leaving.contains_key(machine))
        })
    }

    /// Whether the agent is to exit now. Call it after each decision.
    pub fn departure(&mut self, now: Time) -> Option<Departure> {
        // Slurm's signal is a warning only if `stratum train` outlives it.
        let has_no_work =
            self.stays_for(now) <= self.saved.unwrap_or(0) || now >= self.issuer_heard + LATE / 2;
        if self.notice?.is_mirrored {
            return has_no_work.then_some(Departure::Done);
        }
        let is_dismissed = match &self.directive {
            // Machines may have joined that a coordinator which is gone, or has no etcd, has never heard.
            Some(directive) => {
                directive.may_leave
                    && self.notice?.given_at < self.etcd_heard.min(self.coordinator_heard) + LATE
            }
            None => {
                let stored = self.storage.stored(now);
                stored.epochs().next().is_none() && stored.local.is_empty() && !stored.is_partial
            }
        };
        let notice = self.notice.as_mut()?;
        if !is_dismissed {
            notice.needed_at = now;
        }
        let is_over = self.spec.as_ref().is_none_or(|spec| spec.goal == Goal::Rest)
            || self.directive.as_ref().is_some_and(|it| it.run.phase == Phase::Finished);
        let last_led = self.etcd_heard.max(self.coordinator_heard);
        // Notices come in batches. In a heartbeat's time the others are known, and all have heard that they may go.
        if now >= notice.needed_at + HEARTBEAT {
            Some(Departure::Done)
        } else {
            let is_in_vain = is_over && now >= last_led + SILENCE;
            (is_in_vain || now >= notice.deadline).then_some(Departure::Unfinished)
        }
    }
}
