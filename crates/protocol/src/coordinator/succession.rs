//! Giving a slot to a spare, so that the two sides of a split network can never both do it.
//!
//! This is Paxos, with generations for ballots and Raft's joint quorums for the change of voters. A coordinator
//! whose generation a quorum has promised may propose a lineup. Once quorums of the former machines and of the
//! new ones have accepted that in the same generation, it is settled.

use super::Coordinator;
use crate::presence::REDIAL;
use crate::{Cause, Lineup, Machine, Promise, Report, Stall, listed};

impl Coordinator {
    /// Like `unfitness`, but a machine that has been unfit too long gives its slot to a spare, or one is asked for.
    pub(super) fn unfitness_or_need(&mut self) -> Option<Stall> {
        let stall = self.unfitness();
        let unfit = stall.as_ref().map_or(&[][..], |stall| &stall.machines);
        self.unfit_since.retain(|machine, _| unfit.contains(machine));
        let mut overdue = unfit.to_vec();
        overdue.retain(|machine| {
            self.now
                >= *self.unfit_since.entry(machine.clone()).or_insert(self.now) + self.order.replace_after
        });
        let Some(stall) = stall else { return self.shortage_of_keepers().and_then(Stall::root_of) };
        let Some(lost) = overdue.last().filter(|_| self.informed) else { return Some(stall) };
        if self.faults.is_empty() {
            self.note(stall.clone());
        }
        if !self.may_propose() {
            let advice =
                "without most of its machines, the run goes on only while `stratum train` follows it";
            let is_tied = !self.has_promises() && self.could_have_quorum();
            return Some(if is_tied {
                Stall { reason: format!("{}; {advice}", stall.reason), ..stall }
            } else {
                stall
            });
        }
        if let Some(spare) = self.spare() {
            self.replace(lost, spare);
            return Some(stall);
        }
        let reason = format!(
            "{}, and there is no spare: the run needs {} back, or `stratum agent` started on another machine",
            stall.reason,
            listed(&overdue)
        );
        Some(Stall { cause: Cause::NeedsMachine, machines: overdue, reason, ..stall })
    }

    /// A sound machine that may be given a slot now. Of several, the one that hears the most of the lineup.
    pub(super) fn spare(&self) -> Option<Machine> {
        let spares = self
            .reports
            .iter()
            .filter(|(machine, report)| !self.lineup().contains(machine) && report.disk_trouble.is_none());
        let (spare, _) = spares.min_by_key(|(_, report)| report.deaf_to.len())?;
        self.may_propose().then(|| spare.clone())
    }

    /// Proposes that `spare` take the slot of `lost`.
    pub(super) fn replace(&mut self, lost: &Machine, spare: Machine) {
        let lineup = &mut self.promise.lineup;
        let successor = |machine: &Machine| if machine == lost { &spare } else { machine }.clone();
        let machines = lineup.machines.iter().map(successor).collect();
        lineup.former = std::mem::replace(&mut lineup.machines, machines);
        lineup.since = self.promise.generation;
        self.end_generation();
    }

    /// Takes a proposed lineup a step on, and tells whether it is settled.
    pub(super) fn settle_lineup(&mut self) -> bool {
        let Promise { generation, ref lineup } = self.promise;
        if !lineup.is_settled() && lineup.since < generation && self.has_promises() {
            self.promise.lineup.since = generation;
        } else if !lineup.is_settled() && lineup.since == generation && self.is_accepted() {
            self.promise.lineup.former.clear();
            // A generation proposes once, and another machine may be waiting to be replaced.
            self.end_generation();
            return false;
        }
        self.promise.lineup.is_settled()
    }

    /// Whether those who are here would do, with the submitter. Fewer claim no generation, which would end the others'.
    pub(super) fn could_have_quorum(&self) -> bool {
        let is_here = |machine: &Machine| self.reports.heard_within(self.now, machine, REDIAL);
        self.has_leave() || self.promise.lineup.has_quorum(is_here, true)
    }

    /// Whether the user has said that the absent machines are gone for good. The submitter's vote then does alone.
    pub(super) fn has_leave(&self) -> bool {
        self.order.waives_quorum() && self.reports.iter().any(|(_, report)| report.has_leave)
    }

    fn may_propose(&self) -> bool {
        let Promise { generation, ref lineup } = self.promise;
        lineup.is_settled() && lineup.since < generation && self.has_promises()
    }

    /// Whether a quorum has promised this generation, and so has told of any lineup that it had accepted before.
    pub(super) fn has_promises(&self) -> bool {
        self.carries(|_| true)
    }

    /// The new machines must have caught up, since any half of them will be trusted to know every saved epoch.
    fn is_accepted(&self) -> bool {
        // One that is cut off may never catch up, and cannot be replaced before this is settled.
        let is_cut_off =
            |report: &Report| report.deaf_to.iter().any(|other| self.reports.get(other).is_some());
        let lags = |report: &Report| {
            report.synced < self.ledger.next_epoch() && report.disk_trouble.is_none() && !is_cut_off(report)
        };
        self.carries(|lineup| *lineup == self.promise.lineup)
            && !self.lineup().iter().filter_map(|machine| self.reports.get(machine)).any(lags)
    }

    /// Whether a quorum has promised this generation, each with a lineup that `counts`.
    fn carries(&self, counts: impl Fn(&Lineup) -> bool) -> bool {
        // A disk that refuses writes must not keep its own machine from being replaced.
        let is_binding = |report: &&Report| report.promise_is_synced || report.disk_trouble.is_some();
        let agrees = |machine: &Machine| {
            self.current(machine).filter(is_binding).is_some_and(|report| counts(&report.promise.lineup))
        };
        let has_vote = |report: &&Report| {
            report.witnessed.generation == self.promise.generation && counts(&report.witnessed.lineup)
        };
        let votes = || self.reports.iter().map(|(_, report)| report).filter(has_vote);
        (self.has_leave() && votes().any(|report| report.has_leave))
            || self.promise.lineup.has_quorum(agrees, votes().next().is_some())
    }
}
