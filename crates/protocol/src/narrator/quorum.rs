//! The submitter's part in changing the lineup: its vote, and its word when no quorum is left.

use super::Narrator;
use crate::presence::REDIAL;
use crate::{Ballot, Cause, Lineup, Machine, Promise, Stall, Time, listed};

const WAY_OUT: &str = "as they may have saved later epochs. If they are gone for good, start `stratum agent` on \
    others, and run `stratum train --redo-lost-epochs`";

impl Narrator {
    /// Takes in a lineup that a machine, or an earlier submitter, has accepted.
    pub fn learn_lineup(&mut self, lineup: &Lineup) {
        self.latest_lineup.learn(lineup);
    }

    /// Every agent knows the order's first lineup, which may be long, so that one is left out.
    pub(super) fn vote(&self) -> Promise {
        let has_changed = self.latest_lineup.since > Ballot::default();
        let lineup = if has_changed { self.latest_lineup.clone() } else { Lineup::default() };
        Promise { generation: self.promise().generation, lineup }
    }

    pub(super) fn has_leave(&self) -> bool {
        self.order.waives_quorum() && self.running.is_none()
    }

    /// The coordinator's call for a machine, while a quorum of the others is here. Only then may they get a new plan.
    pub fn want_of_machines(&self, now: Time) -> Option<&Stall> {
        let is_here = |machine: &Machine| self.lookout.views.heard_within(now, machine, REDIAL);
        let (heard, _) = self.standing.as_ref()?;
        let is_current = now < *heard + REDIAL && self.latest_lineup.has_quorum(is_here, true);
        self.stall().filter(|stall| stall.cause == Cause::NeedsMachine && is_current)
    }

    /// What to say once too many machines have been gone for too long. There may be no coordinator left to say it.
    pub(super) fn want_of_majority(&self, now: Time) -> Option<Stall> {
        let (lineup, patience) = (&self.latest_lineup, self.order.replace_after);
        let is_gone = |machine: &Machine| {
            now >= self.born + patience && self.lookout.views.misses(now, machine, patience)
        };
        if lineup.has_quorum(|machine| !is_gone(machine), true) {
            return None;
        }
        let gone: Vec<_> = lineup.voters().filter(|machine| is_gone(machine)).cloned().collect();
        let (cause, advice) = match self.has_leave() {
            true => (Cause::NeedsMachine, "or `stratum agent` started on others"),
            false => (Cause::NeedsMajority, WAY_OUT),
        };
        let reason =
            format!("most of the run's machines are unreachable: it needs {} back, {advice}", listed(&gone));
        Some(Stall::of_machines(cause, reason, gone, &self.order, lineup))
    }
}
