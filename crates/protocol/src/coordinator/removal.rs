//! The one place that decides to remove a checkpoint from a machine.
//!
//! Nothing goes on suspicion. A copy goes when it is past keeping and a newer epoch has all its copies, or when its
//! own epoch has all its copies without it. So the last copy of a kept epoch stays, even a bad one. Local shards
//! go when a newer epoch has all its copies, unless their own is the best, or is kept and lacks one.

use super::Coordinator;
use crate::store::LocalState;
use crate::{Epoch, Goal, Heartbeat, Machine, Phase, Unchecked};

/// Which epochs stay.
#[derive(Clone, Copy, Debug)]
pub(super) struct Keeping {
    /// The saved epoch that has all its copies right now, and so makes older ones needless.
    safe: Epoch,
    from: Epoch,
    best: Option<Epoch>,
    unchecked: Option<Unchecked>,
}

impl Keeping {
    pub(super) fn keeps(self, epoch: Epoch) -> bool {
        epoch == 0
            || epoch >= self.from
            || Some(epoch) == self.best
            || self.unchecked.is_some_and(|it| it.needs(epoch))
    }
}

impl Coordinator {
    /// The machines that may remove their copy of `epoch`, whether it is good or not.
    pub(super) fn removable(&self, epoch: Epoch, keeping: Option<Keeping>) -> Vec<Machine> {
        let having = |goes: &dyn Fn(&Machine, &Heartbeat) -> bool| {
            let chosen =
                self.detector.present().filter(|(machine, it)| it.stored.has(epoch) && goes(machine, it));
            chosen.map(|(machine, _)| machine.clone()).collect()
        };
        if self.run.phase == (Phase::Preparing { base: epoch }) {
            Vec::new()
        } else if epoch >= self.commit_log.next_epoch().max(1) {
            // Copies of a new epoch that differ are all fetched again. A bad one is replaced where it lies.
            let is_new =
                self.run.phase != Phase::Waiting && self.has_every_record() && self.run.saved < Some(epoch);
            let differ = is_new && self.uncommitted_sums(epoch).len() > 1;
            having(&|_, it| differ && it.stored.uncommitted.contains_key(&epoch))
        } else if keeping.is_some_and(|keeping| !keeping.keeps(epoch)) {
            having(&|_, _| true)
        } else if let Some(keepers) = self.keepers(epoch) {
            let is_superseded = keeping.is_some_and(|keeping| epoch < keeping.safe);
            having(&|machine, it| {
                !keepers.contains(machine)
                    && !it.is_leaving
                    && (is_superseded || !it.stored.copies.contains(&epoch))
            })
        } else {
            Vec::new()
        }
    }

    /// The machines that may remove their local shards of `epoch`. Those of the latest and the best go only if they are bad.
    pub(super) fn removable_local(&self, epoch: Epoch, keeping: Option<Keeping>) -> Vec<Machine> {
        let is_needless = |it: &Keeping| !it.keeps(epoch) || self.holders(epoch).count() >= self.spec.copies;
        let Some(Keeping { safe, best, .. }) = keeping.filter(is_needless) else { return Vec::new() };
        let goes = |state: &LocalState| {
            (epoch < safe && Some(epoch) != best) || (epoch <= safe && *state == LocalState::Damaged)
        };
        let chosen = self.detector.present().filter(|(_, it)| it.stored.local.get(&epoch).is_some_and(goes));
        chosen.map(|(machine, _)| machine.clone()).collect()
    }

    /// Which epochs stay, or `None` if all do because the latest lacks a copy.
    pub(super) fn keeping(&self) -> Option<Keeping> {
        let saved = self.run.saved.filter(|_| !matches!(self.spec.goal, Goal::Predict(_)))?;
        let safe = if matches!(self.run.phase, Phase::Running { .. }) { self.released() } else { saved };
        let is_redoing = self.run.rollback.is_some() && safe < saved && self.has_every_record();
        let record = self.commit_log.get(saved).or(self.commit_log.latest().filter(|_| is_redoing))?;
        let asked = match self.spec.goal {
            Goal::Train(training) => training.kept_from(safe),
            _ => 0,
        };
        // A lower `keep_epochs` comes into force with the next record, for which a full disk has no room.
        let lacks_room = self.detector.present().any(|(_, it)| it.stored.error.is_some());
        let from = match () {
            _ if safe < saved => asked.min(record.kept_from),
            _ if lacks_room => asked.max(record.kept_from),
            _ => record.kept_from,
        };
        (self.holders(safe).count() >= self.spec.copies).then(|| Keeping {
            safe,
            from,
            best: record.best_epoch(),
            unchecked: record.unchecked.filter(|_| !lacks_room),
        })
    }

    /// A coordinator that has just been elected has no records yet, which does not make any epoch uncommitted.
    fn has_every_record(&self) -> bool {
        let known = self.commit_log.next_epoch();
        self.run.knows_latest
            && self.recovered.last().is_none_or(|last| last.epoch < known)
            && self.detector.present().all(|(_, it)| it.stored.known <= known)
    }

    /// The holders that keep `epoch`, if it has enough.
    ///
    /// The ranking is fixed, so however stale the heartbeats are, the best-ranked holders are never told to remove
    /// theirs. They must follow this coordinator in this generation, as the ranking may have been another before.
    /// So too they must know who is leaving, and is not ranked.
    fn keepers(&self, epoch: Epoch) -> Option<Vec<Machine>> {
        let (mut holders, mut keepers) =
            (self.ranked(epoch, self.holders(epoch).map(|(machine, _)| machine)), Vec::new());
        holders.retain(|machine| !self.is_leaving(machine));
        while keepers.len() < self.spec.copies {
            keepers.push(self.hosts.pick(&mut holders, &keepers)?);
        }
        let follows = |machine| self.current(machine).is_some_and(|it| self.knows_of_notices(it));
        // A copy that stands in for one on a failing disk would only be fetched again.
        let reliable = self.reliable_holders(epoch);
        let are_enough = self.are_enough(keepers.iter().filter(|keeper| reliable.contains(keeper)));
        (are_enough && keepers.iter().all(follows)).then_some(keepers)
    }
}
