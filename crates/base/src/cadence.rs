//! Which epochs are saved, and which of those are evaluated.
//!
//! An evaluation that falls between two saved epochs waits for the later one. So every score belongs to weights that
//! were saved, the best epoch can always be exported, and `patience` ends a run on a checkpoint.

use serde::{Deserialize, Serialize};

/// The part of a job's `[training]` table that nodes and the coordinator must read alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Cadence {
    /// The last epoch, which is always saved.
    pub epochs: u64,
    /// The multiples of this are saved. It is at least 1.
    pub save_every: u64,
    /// An evaluation falls due at each multiple of this, or never if it is 0.
    pub eval_every: u64,
}

impl Default for Cadence {
    fn default() -> Self {
        Self { epochs: 0, save_every: 1, eval_every: 0 }
    }
}

impl Cadence {
    /// Whether `epoch` is saved.
    pub fn saves(self, epoch: u64) -> bool {
        epoch.is_multiple_of(self.save_every) || epoch == self.epochs
    }

    /// The first epoch after `epoch` that is saved.
    pub fn next_saved(self, epoch: u64) -> u64 {
        let regular = (epoch + 1).next_multiple_of(self.save_every);
        if epoch < self.epochs { regular.min(self.epochs) } else { regular }
    }

    /// The `count`th saved epoch before `epoch`, or epoch 0 if there are fewer.
    pub fn saved_before(self, epoch: u64, count: u64) -> u64 {
        epoch.min(epoch.div_ceil(self.save_every).saturating_sub(count) * self.save_every)
    }

    /// Whether `epoch` is evaluated wherever the run ends.
    pub fn schedules_evaluation(self, epoch: u64) -> bool {
        let is_due = epoch.checked_rem(self.eval_every).is_some_and(|overdue| overdue < self.save_every);
        is_due && epoch >= self.eval_every && epoch.is_multiple_of(self.save_every)
    }

    /// Whether `epoch` is evaluated.
    pub fn evaluates(self, epoch: u64) -> bool {
        self.schedules_evaluation(epoch) || (self.eval_every > 0 && epoch == self.epochs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn epochs_where(cadence: Cadence, holds: fn(Cadence, u64) -> bool) -> Vec<u64> {
        (1..=cadence.epochs).filter(|&epoch| holds(cadence, epoch)).collect()
    }

    #[test]
    fn an_evaluation_waits_for_the_next_saved_epoch() {
        let evaluated = |save_every, eval_every| {
            epochs_where(Cadence { epochs: 33, save_every, eval_every }, Cadence::evaluates)
        };
        assert_eq!(evaluated(1, 10), [10, 20, 30, 33]);
        assert_eq!(evaluated(4, 10), [12, 20, 32, 33]);
        assert_eq!(evaluated(15, 2), [15, 30, 33]);
        assert!(evaluated(4, 0).is_empty());
    }

    #[test]
    fn saved_epochs_can_be_counted_both_ways() {
        let cadence = Cadence { epochs: 23, save_every: 10, eval_every: 0 };
        assert_eq!(epochs_where(cadence, Cadence::saves), [10, 20, 23]);
        assert_eq!([0, 7, 10, 20].map(|epoch| cadence.next_saved(epoch)), [10, 10, 20, 23]);
        assert_eq!([0, 1, 2, 3, 4].map(|count| cadence.saved_before(23, count)), [23, 20, 10, 0, 0]);
    }
}
