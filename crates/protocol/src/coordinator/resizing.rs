//! When a run shrinks and grows back by itself. It leaves both to a `stratum train` that any machine hears.

use stratum_base::timeouts::{LATE, SHRINK_PATIENCE};

use super::Coordinator;
use crate::{Heartbeat, Machine, Phase, Resizing};

/// A run that has shrunk trains this many times as long as it waited before it grows, as the machine may fail again.
const PROBATION: u32 = 4;

impl Coordinator {
    pub(super) fn resizing(&mut self) -> Option<Resizing> {
        if !self.run.is_unattended || self.spec.leeway.is_none() {
            (self.setbacks.short_of, self.setbacks.hindered_since) = (None, None);
            return None;
        }
        let whole = self.is_time_to_grow().then(|| self.whole_placement()).flatten();
        if !self.is_time_to_shrink() && whole.is_none() {
            return None;
        }
        let room = |machine: &Machine| Some((machine.clone(), self.detector.get(machine)?.room?));
        let rooms = whole.as_ref().unwrap_or(&self.run.placement).iter().filter_map(room).collect();
        Some(Resizing { whole, rooms })
    }

    /// Whether the overdue machines have been waited for as long as `stratum train` would, and the rest could go on.
    fn is_time_to_shrink(&mut self) -> bool {
        let lost = &self.run.overdue;
        if lost.is_empty() {
            return false;
        }
        self.setbacks.short_of.take_if(|(earlier, _)| earlier != lost);
        let (_, since) = *self.setbacks.short_of.get_or_insert((lost.clone(), self.now));
        self.now >= since + self.spec.patience(&self.commit_log) * SHRINK_PATIENCE
            && self.run.knows_latest
            && self.commit_log.latest().is_some_and(|latest| self.copies_of(latest.epoch) > 0)
            && self
                .run
                .placement
                .iter()
                .all(|machine| lost.contains(machine) || self.current(machine).is_some())
    }

    /// Whether a run that has shrunk has long been well, or has got nowhere for as long as it waited before.
    fn is_time_to_grow(&mut self) -> bool {
        let wait = self.spec.patience(&self.commit_log) * (1 + SHRINK_PATIENCE);
        let is_due = match self.run.phase {
            Phase::Finishing | Phase::Finished | Phase::Failed => false,
            Phase::Running { .. } if self.run.overdue.is_empty() => {
                self.now >= self.since + wait * PROBATION && self.detector.is_quiet_for(LATE)
            }
            _ => self.now >= *self.setbacks.hindered_since.get_or_insert(self.now) + wait,
        };
        is_due && self.spec.has_shrunk() && self.run.knows_latest
    }

    /// A machine for each slot that the run was issued with, if it has enough again.
    fn whole_placement(&self) -> Option<Vec<Machine>> {
        let issued = self.spec.issued();
        let sound = self.detector.present().filter(|(machine, it)| self.is_dependable(machine, it));
        let (own, mut spares): (Vec<_>, Vec<_>) = sound.partition(|(it, _)| issued.machines.contains(it));
        let fill = |(first, &needs): (&Machine, _)| {
            let has_room = |it: &Heartbeat| it.room.is_none_or(|room| room.holds(needs));
            let is_back = |(it, heartbeat): &(&Machine, &Heartbeat)| {
                *it == first && (self.run.placement.contains(it) || has_room(heartbeat))
            };
            match own.iter().any(is_back) {
                true => Some(first.clone()),
                false => Some(spares.remove(spares.iter().position(|(_, it)| has_room(it))?).0.clone()),
            }
        };
        issued.machines.iter().zip(&issued.needs).map(fill).collect()
    }
}
