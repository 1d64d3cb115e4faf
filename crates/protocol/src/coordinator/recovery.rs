//! From a fault to the next running generation: claim it, learn the ledger, and find the epoch.

use std::time::Duration;

use super::{Coordinator, Request, Run, State};
use crate::{Ballot, Cause, Crew, Epoch, Goal, Machine, Record, SILENCE, Stall, Time, listed};

/// How long a new coordinator waits for every machine's first report before it claims a generation anyway.
const CANVASS: Duration = Duration::from_secs(1);

/// Why a generation cannot start yet: a stall, or nothing if it is only a matter of moments.
type Wait = Option<Stall>;

impl Coordinator {
    pub(super) fn claim(&mut self, not_before: Time) -> Option<Request> {
        self.obstacle = self.etcd_fault().or_else(|| self.unfitness());
        let canvassed = self.everyone_is_present() || self.now >= self.born + CANVASS;
        (canvassed && self.now >= not_before && self.could_have_quorum())
            .then(|| Request::Claim(self.highest.next(self.tiebreak)))
    }

    /// etcd has granted `generation`.
    pub(super) fn begin(&mut self, generation: Ballot, records: Vec<Record>) {
        // Whatever comes before etcd's records was declared saved.
        self.saved = self.saved.max(records.first().and_then(|first| first.epoch.checked_sub(1)));
        self.ledger.extend(&records);
        self.recovered = records;
        self.promise.generation = generation;
        self.enter(State::Preparing(None));
    }

    pub(super) fn prepare(&mut self) -> Option<Request> {
        self.state = State::Preparing(None);
        self.recall_saved();
        let wait = match self.learn_ledger() {
            Ok(()) if !self.settle_lineup() => self.unfitness_or_need(),
            Ok(()) if self.ledger.latest().is_none() && self.order.goal != Goal::Rest => {
                return self.commit_initial();
            }
            Ok(()) => self.proceed().err()?,
            Err(wait) => wait,
        };
        match wait {
            Some(stall) if stall.cause <= Cause::Fatal => {
                self.faults = vec![stall];
                self.enter(State::Failed);
            }
            Some(stall) => {
                // This stands for the stall until the nodes run, by when no machine is needed any more.
                if self.faults.is_empty() && stall.cause != Cause::NeedsMachine {
                    self.note(stall.clone());
                }
                self.obstacle = Some(stall);
            }
            None => {}
        }
        None
    }

    /// After a loss of power nobody remembers what was declared saved, and it must not be taken for nothing.
    fn recall_saved(&mut self) {
        if self.saved.is_none() {
            self.saved = (1..self.ledger.next_epoch()).rev().find(|&epoch| self.is_secure(epoch));
        }
    }

    /// Waits until the ledger must hold every epoch that was ever declared saved.
    ///
    /// Such an epoch's record is synced on a majority of the lineup, so any half of it has one that knows. A
    /// disk may have been wiped or rolled back, though, so all are waited for as long as a machine is. With
    /// less than half nobody can be sure, and the run goes on only by the user's leave.
    fn learn_ledger(&mut self) -> Result<(), Wait> {
        let heard = self.lineup().iter().filter(|machine| self.reports.get(machine).is_some()).count();
        let (waited, slots, known) = (self.now - self.born, self.lineup().len(), self.ledger.next_epoch());
        self.informed |= self.everyone_is_present()
            || (heard == slots && (waited >= SILENCE || self.last_lineup_is_present()))
            || (2 * heard >= slots && waited >= self.order.replace_after);
        if !self.informed && self.has_leave() && waited >= SILENCE + self.order.replace_after {
            self.informed = true;
            let reason = format!(
                "most machines are gone; epochs from {known} on, if they saved any, are computed again"
            );
            self.note(Stall::new(Cause::Redo, reason));
        }
        if !self.informed {
            return Err(self.unfitness_or_need());
        }
        if self.reports.iter().any(|(_, report)| report.known > known) {
            return Err(None);
        }
        if self.lineup().iter().any(|machine| self.is_stranded(machine)) {
            return Err(self.missing_epoch(known - 1));
        }
        match self.saved {
            Some(saved) if saved >= known && !self.order.may_redo() => Err(self.missing_epoch(saved)),
            Some(saved) if saved >= known => {
                self.note(Stall::new(Cause::Redo, format!("the record of saved epoch {saved} is lost")));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Whether a machine cannot catch up, as all who had the records that it lacks have left since.
    fn is_stranded(&self, machine: &Machine) -> bool {
        let sources = self.reports.get(machine).and_then(|report| self.sources_of_records(machine, report));
        sources.is_some_and(|sources| sources.is_empty())
    }

    /// Finishes the run, or starts its nodes.
    fn proceed(&mut self) -> Result<(), Wait> {
        if self.order.goal == Goal::Rest {
            let latest = self.ledger.latest().map(|latest| latest.epoch);
            if latest.is_some_and(|epoch| !self.is_secure(epoch)) {
                return Err(None);
            }
            self.saved = self.saved.max(latest);
            self.enter(State::Finished);
            return Ok(());
        }
        let base = self.choose_base()?;
        if self.goal_is_reached() {
            return self.finish(base);
        }
        self.state = State::Preparing(Some(base));
        if let Some(stall) = self.unfitness_or_need() {
            return Err(Some(stall));
        }
        let mut addresses = Vec::new();
        for machine in self.lineup() {
            match self.current(machine).map(|report| (&report.crew, report.synced)) {
                Some((Crew::Ready { base: from, addresses: own }, synced))
                    if *from == base && synced == self.ledger.next_epoch() =>
                {
                    addresses.extend(own.iter().copied());
                }
                _ => return Err(None),
            }
        }
        if addresses.len() != self.order.node_count() || !self.is_secure(base) {
            return Err(None);
        }
        addresses.sort();
        let peers = addresses.into_iter().map(|(_, address)| address).collect();
        self.saved = self.saved.max(Some(base));
        self.enter(State::Running(Run { base, reached: base, peers, doubted_since: None }));
        Ok(())
    }

    /// The latest epoch. Only with the user's leave is it an older one.
    fn choose_base(&mut self) -> Result<Epoch, Wait> {
        let wanted = match self.order.goal {
            Goal::Predict(epoch) => epoch,
            _ => self.ledger.next_epoch() - 1,
        };
        match (0..=wanted).rev().find(|&epoch| self.holders(epoch).next().is_some()) {
            Some(held) if held == wanted => Ok(held),
            Some(held) if self.order.may_redo() => {
                let reason =
                    format!("no good copy of epoch {wanted} is left, so the run goes back to epoch {held}");
                self.note(Stall::new(Cause::Redo, reason));
                Ok(held)
            }
            _ => Err(self.missing_epoch(wanted)),
        }
    }

    /// Declares the goal reached, once the last epoch is secure and the copies are in order.
    fn finish(&mut self, last: Epoch) -> Result<(), Wait> {
        if !self.is_secure(last) {
            let shortage = self.shortage_of_keepers().and_then(Stall::root_of);
            return Err(shortage.or_else(|| self.unfitness_or_need()));
        }
        self.look_after_copies();
        if !self.chores.is_empty() && self.now < self.since + self.order.replace_after {
            return Err(None);
        }
        self.saved = self.saved.max(Some(last));
        self.enter(State::Finished);
        Ok(())
    }

    /// Whether the last epoch is recorded, and some machine has it.
    pub(super) fn goal_is_reached(&self) -> bool {
        match (&self.order.goal, self.ledger.latest()) {
            (Goal::Train(training), Some(latest)) => {
                latest.ends(training) && self.holders(latest.epoch).next().is_some()
            }
            _ => false,
        }
    }

    /// A stall while an absent machine might still bring the epoch, and else the end of the run.
    ///
    /// A report from before this generation may be out of date, with the epoch saved since beyond a cut.
    fn missing_epoch(&self, epoch: Epoch) -> Wait {
        let absent = self.absent();
        let way_out =
            "`stratum train --redo-lost-epochs` goes back to the newest good one and computes the rest again";
        if absent.is_empty() {
            let all_have_spoken = self.reports.iter().all(|(machine, _)| self.current(machine).is_some());
            let reason = format!("every copy of saved epoch {epoch} is lost or corrupt; {way_out}");
            return all_have_spoken.then(|| Stall::new(Cause::EpochLost, reason));
        }
        let reason = format!(
            "no reachable machine has a good copy of saved epoch {epoch}; waiting for {} (or {way_out})",
            listed(&absent)
        );
        Some(Stall::of_machines(Cause::EpochMissing, reason, absent, &self.order, &self.promise.lineup))
    }

    /// Every machine that the run has known, and that is not here.
    pub(super) fn absent(&self) -> Vec<Machine> {
        let known = [self.lineup(), &self.order.machines, &self.order.others].into_iter().flatten();
        let mut absent: Vec<_> = known
            .chain(self.reports.departed())
            .filter(|machine| self.reports.get(machine).is_none())
            .cloned()
            .collect();
        absent.sort();
        absent.dedup();
        absent
    }

    /// Whether all machines of the newest generation before this coordinator's are here, under whichever order.
    fn last_lineup_is_present(&self) -> bool {
        let is_present = |machine| self.reports.get(machine).is_some();
        self.last_promise.generation > Ballot::default()
            && self.last_promise.lineup.machines.iter().all(is_present)
    }

    fn everyone_is_present(&self) -> bool {
        self.lineup().iter().chain(&self.order.others).all(|machine| self.reports.get(machine).is_some())
    }

    /// What is wrong with the lineup's machines.
    pub(super) fn unfitness(&self) -> Option<Stall> {
        let mut faults = self.disk_faults(self.lineup());
        faults.extend(self.network_faults());
        let machines = faults.iter().flat_map(|fault| fault.machines.clone()).collect();
        Some(Stall { machines, ..Stall::root_of(faults)? })
    }
}
