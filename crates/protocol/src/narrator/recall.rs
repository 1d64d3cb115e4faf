//! Catching up with records that the agents no longer remember, from the machines' disks.

use super::Narrator;
use crate::{Epoch, Machine, Record, View};

impl Narrator {
    /// The machines that have forgotten or lost the next records. Someone must [`recall`](Self::recall) those.
    pub fn sources_of_records(&self) -> impl Iterator<Item = &Machine> {
        let is_ahead =
            |view: &View| view.records.last().is_some_and(|last| last.epoch > self.ledger.next_epoch());
        self.lookout.views.iter().filter(move |(_, view)| is_ahead(view)).map(|(machine, _)| machine)
    }

    /// Takes in the records from epoch `from` on, as they were read from a machine's disk.
    ///
    /// One that has rotted on every machine is passed over, and its epoch is never told of.
    pub fn recall(&mut self, machine: &Machine, from: Epoch, records: &[Record]) {
        self.ledger.extend(records);
        let next = self.ledger.next_epoch();
        let Some(after) = records.iter().find(|record| from <= next && record.epoch > next) else { return };
        self.gaps.insert(machine.clone(), (next, after.clone()));
        let after = |machine| self.gaps.get(machine).filter(|(gap, _)| *gap == next).map(|(_, after)| after);
        let all_here = self.lineup().machines.iter().all(|machine| self.lookout.views.get(machine).is_some());
        let afters: Option<Vec<_>> = self.sources_of_records().map(after).collect();
        let first =
            afters.into_iter().flatten().min_by_key(|after| after.epoch).filter(|_| all_here).cloned();
        self.ledger.adopt(next, first.as_slice());
    }
}
