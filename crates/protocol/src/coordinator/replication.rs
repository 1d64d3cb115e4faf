//! Who holds which epoch: placing new copies, restoring lost ones, and removing old ones.

use std::collections::BTreeSet;

use stratum_base::timeouts::LATE;

use super::Coordinator;
use crate::{Epoch, Goal, Heartbeat, Machine, Phase, Record, Source};

/// Repairs that one machine is given at a time, so that they do not crowd out new epochs.
const MOST_FETCHES: usize = 3;

/// Holders that one fetch tries.
const MOST_SOURCES: usize = 3;

impl Coordinator {
    /// Hands out repairs and removals, newest epoch first.
    pub(super) fn look_after_copies(&mut self) {
        let base = match self.run.phase {
            Phase::Preparing { base } => Some(base),
            _ => None,
        };
        let epochs: BTreeSet<Epoch> =
            self.detector.present().flat_map(|(_, it)| it.stored.epochs()).collect();
        let safe = self.safe_record().cloned();
        for &epoch in epochs.iter().rev() {
            let holders: Vec<_> = self.holders(epoch).map(|(machine, _)| machine.clone()).collect();
            let source = Source::Copies(holders.clone());
            if epoch >= self.commit_log.next_epoch().max(1) {
                self.settle_uncommitted(epoch, &holders);
            } else if Some(epoch) == base {
                let lacking: Vec<_> =
                    self.run.placement.iter().filter(|machine| !holders.contains(machine)).cloned().collect();
                lacking.iter().for_each(|machine| self.order_fetch(machine, epoch, &source));
                self.assign_copies(epoch, &source);
            } else if safe.as_ref().is_some_and(|safe| !safe.keeps(epoch)) {
                self.discard_where(epoch, |_| true);
            } else if self.copies_lacking(epoch) == 0 {
                self.trim(epoch, safe.as_ref());
            } else if !holders.is_empty() {
                self.assign_copies(epoch, &source);
            }
        }
    }

    /// The latest saved epoch's record, if that epoch has all its copies right now. Else nothing is removed.
    fn safe_record(&self) -> Option<&Record> {
        let saved = self.run.saved.filter(|_| !matches!(self.spec.goal, Goal::Predict(_)))?;
        self.commit_log.get(saved).filter(|_| self.holders(saved).count() >= self.spec.copies)
    }

    /// Whether a machine can be given work. The silences of one with no slot raise no stall, so it must have none.
    pub(super) fn is_dependable(&self, machine: &Machine, heartbeat: &Heartbeat) -> bool {
        heartbeat.has_sound_disk()
            && (self.run.placement.contains(machine)
                || self.detector.longest_silence(std::slice::from_ref(machine)) < LATE)
    }

    /// A copy does not count if its machine will not take the record that must lie beside it.
    fn copies_lacking(&self, epoch: Epoch) -> usize {
        let counts =
            |&(machine, it): &(_, &Heartbeat)| self.is_dependable(machine, it) || it.stored.synced > epoch;
        self.spec.copies.saturating_sub(self.holders(epoch).filter(counts).count())
    }

    /// Asks enough sound machines to fetch `epoch` to bring it up to its number of copies.
    pub(super) fn assign_copies(&mut self, epoch: Epoch, source: &Source) {
        let lacking = self.copies_lacking(epoch);
        let sound = self
            .detector
            .present()
            .filter(|(machine, it)| self.is_dependable(machine, it) && !it.stored.copies.contains(&epoch));
        for machine in self.ranked(epoch, sound.map(|(machine, _)| machine)).iter().take(lacking) {
            let queued = self.tasks.get(machine).map_or(0, |tasks| tasks.fetch.len());
            if queued < MOST_FETCHES || matches!(source, Source::Outboxes(_)) {
                self.order_fetch(machine, epoch, source);
            }
        }
    }

    fn order_fetch(&mut self, machine: &Machine, epoch: Epoch, source: &Source) {
        let fetch = &mut self.tasks.entry(machine.clone()).or_default().fetch;
        if !fetch.iter().any(|(queued, _)| *queued == epoch) {
            let source = match source {
                Source::Copies(holders) => Source::Copies(a_few_for(machine, holders)),
                source => source.clone(),
            };
            fetch.push((epoch, source));
        }
    }

    /// Removes bad copies and surplus ones of a kept epoch that has enough.
    ///
    /// The ranking is fixed, so however stale the heartbeats are, the best-ranked holders are never told to remove
    /// theirs. They must know of this generation, or another coordinator might rank them otherwise.
    fn trim(&mut self, epoch: Epoch, safe: Option<&Record>) {
        let holders = self.ranked(epoch, self.holders(epoch).map(|(machine, _)| machine));
        let (keepers, surplus) = holders.split_at(self.spec.copies);
        if keepers.iter().all(|machine| self.current(machine).is_some()) {
            let superseded = safe.is_some_and(|safe| epoch < safe.epoch);
            self.discard_where(epoch, |machine| {
                if surplus.contains(machine) { superseded } else { !keepers.contains(machine) }
            });
        }
    }

    /// Copies that nobody has committed are left for the generation that gets there, unless they are bad or differ.
    fn settle_uncommitted(&mut self, epoch: Epoch, holders: &[Machine]) {
        let differ = self.uncommitted_sums(epoch).len() > 1;
        if self.run.phase != Phase::Waiting {
            self.discard_where(epoch, |machine| differ || !holders.contains(machine));
        }
    }

    fn discard_where(&mut self, epoch: Epoch, chosen: impl Fn(&Machine) -> bool) {
        for (machine, heartbeat) in self.detector.present() {
            if heartbeat.stored.has(epoch) && chosen(machine) {
                self.tasks.entry(machine.clone()).or_default().discard.push(epoch);
            }
        }
    }

    /// Who has the next records that a machine lacks, if they are forgotten here.
    pub(super) fn sources_of_records(
        &self,
        machine: &Machine,
        heartbeat: &Heartbeat,
    ) -> Option<Vec<Machine>> {
        let is_forgotten = heartbeat.stored.known < self.commit_log.next_epoch()
            && self.commit_log.covering(heartbeat.stored.known).is_none();
        let ahead = self.detector.present().filter(|(_, other)| other.stored.known > heartbeat.stored.known);
        is_forgotten.then(|| a_few_for(machine, &ahead.map(|(name, _)| name.clone()).collect::<Vec<_>>()))
    }

    /// Machines by their claim to hold `epoch`: those that its record names, those with slots, then by lot.
    ///
    /// The lot differs from epoch to epoch, which spreads the load and the risk.
    fn ranked<'a>(&self, epoch: Epoch, machines: impl Iterator<Item = &'a Machine>) -> Vec<Machine> {
        let named = self.commit_log.get(epoch).map_or(&[][..], |record| &record.machines);
        let mut machines: Vec<_> = machines.cloned().collect();
        machines.sort_by_cached_key(|machine| {
            (!named.contains(machine), !self.run.placement.contains(machine), lot(epoch, machine))
        });
        machines
    }
}

/// A few of the holders, chosen by lot, so that machines that fetch together do not all ask the same one.
fn a_few_for(machine: &Machine, holders: &[Machine]) -> Vec<Machine> {
    let first = (lot(0, machine) >> 32) as usize % holders.len().max(1);
    holders.iter().cycle().skip(first).take(holders.len().min(MOST_SOURCES)).cloned().collect()
}

/// A CRC is linear, so it is followed by a multiplication, without which the order would hardly change.
fn lot(epoch: Epoch, machine: &Machine) -> u64 {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    (u64::from(crc32fast::hash(machine.as_str().as_bytes())) ^ epoch.wrapping_mul(GOLDEN) >> 32)
        .wrapping_mul(GOLDEN)
}
