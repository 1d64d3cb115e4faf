//! What holds the run up, by the coordinator's word, by the agents', or for want of either.

use std::time::Duration;

use super::Narrator;
use crate::{Cause, Stall, Standing, Time};

/// A run that is taken up again may wait twice for a machine that is gone: to found etcd, and to learn the ledger.
const SLOWEST_RESTART: Duration = Duration::from_secs(15);

impl Narrator {
    /// What the coordinator blames. One that was cut off misses all the others, which adds nothing to a stall.
    pub(super) fn verdict<'a>(&self, standing: &'a Standing) -> Option<&'a Stall> {
        standing
            .stall
            .as_ref()
            .filter(|_| !(self.told.stalled && self.lookout.refutes(self.now, &self.order, standing)))
    }

    pub(super) fn first_hand(&self, now: Time) -> Option<Stall> {
        self.lookout.first_hand(now, &self.order, &self.promise())
    }

    pub(super) fn without_coordinator(&self, now: Time) -> Option<Stall> {
        let waited = |patience| self.standing.is_some() || now >= self.born + patience;
        let stall = self.lookout.without_coordinator(now, &self.order, &self.promise(), waited);
        stall.or_else(|| self.victims(now).into_iter().next()).or_else(|| self.slow_restart(now))
    }

    pub(super) fn victims(&self, now: Time) -> Vec<Stall> {
        self.lookout.roll.victims(now, &self.order, &self.lineup())
    }

    /// For when a run that has begun before is not even loading yet, and nothing has been told.
    pub(super) fn slow_restart(&self, now: Time) -> Option<Stall> {
        let is_untold = self.told.anything && !self.told.stalled && self.running.is_none();
        (is_untold && now >= self.born + SLOWEST_RESTART)
            .then(|| Stall::new(Cause::Coordinator, "the run's earlier machines are still being waited for"))
    }
}
