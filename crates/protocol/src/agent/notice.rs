//! When an agent that has had notice exits. The coordinator does the handing over, and says when it is done.

use stratum_base::timeouts::{HAND_OVER, HEARTBEAT, SILENCE};

use super::Agent;
use crate::{Goal, Phase, Time};

/// A machine's notice.
#[derive(Clone, Copy, Debug)]
pub(super) struct Notice {
    given_at: Time,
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
    /// The machine is about to be taken away.
    pub fn on_notice(&mut self, now: Time) {
        self.notice.get_or_insert(Notice { given_at: now, needed_at: now });
    }

    /// Whether the agent is to exit now. Call it after each decision.
    pub fn departure(&mut self, now: Time) -> Option<Departure> {
        let is_dismissed = match &self.directive {
            Some(directive) => directive.may_leave,
            None => {
                let stored = self.storage.stored(now);
                stored.copies.is_empty() && stored.good_local().next().is_none()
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
            let is_in_vain = now >= last_led + if is_over { SILENCE } else { HAND_OVER };
            (is_in_vain || now >= notice.given_at + HAND_OVER).then_some(Departure::Unfinished)
        }
    }
}
