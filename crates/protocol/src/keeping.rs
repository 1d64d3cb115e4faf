//! Which saved epochs a run keeps, and so what a store lacks and what may go from it.
//!
//! All of it follows from the records of what was saved. The job's present `save_every` has no part in it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Epoch, Record, Unchecked};

/// Which epochs stay.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Keeping {
    /// The saved epoch that makes older ones needless.
    pub latest: Epoch,
    /// All from this one on stay.
    pub from: Epoch,
    /// The best, if any was evaluated.
    pub best: Option<Epoch>,
    /// [`Record::former_best`].
    pub former_best: Option<Epoch>,
    /// The checks that still need theirs.
    pub unchecked: Option<Unchecked>,
}

/// How one store differs from what the run keeps.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Review {
    /// The kept epochs of which it has no good copy: the latest, the best, epoch 0, and then from new to old.
    pub lacking: Vec<Epoch>,
    /// The epochs that it may remove.
    pub surplus: BTreeSet<Epoch>,
}

/// The oldest of the last `keep` epochs that are `saved`, which come in order. With one left out, more stay.
pub(crate) fn oldest_kept(keep: Option<u64>, mut saved: impl DoubleEndedIterator<Item = Epoch>) -> Epoch {
    keep.and_then(|keep| saved.nth_back(keep.saturating_sub(1) as usize)).unwrap_or(0)
}

impl Keeping {
    /// The epochs that stay for their scores.
    pub fn bests(self) -> impl Iterator<Item = Epoch> {
        self.former_best.into_iter().chain(self.best)
    }

    /// Whether `epoch` must stay.
    pub fn keeps(self, epoch: Epoch) -> bool {
        epoch == 0
            || epoch >= self.from
            || self.bests().any(|best| best == epoch)
            || self.unchecked.is_some_and(|it| it.needs(epoch))
    }

    /// Judges a store that has anything of the epochs `held`, of which those that are `good` are whole and readable.
    ///
    /// `records` are all that the caller knows, in any order. Nothing goes from a store that lacks the latest epoch.
    /// One that lacks the best keeps the best that it has, and any epoch that may be that.
    pub fn review<'a>(
        self,
        records: impl IntoIterator<Item = &'a Record>,
        held: &BTreeSet<Epoch>,
        good: &BTreeSet<Epoch>,
    ) -> Review {
        let records = records.into_iter().filter(|it| it.epoch <= self.latest);
        let bests = BTreeMap::from_iter(records.map(|it| (it.epoch, it.best_epoch())));
        let saved = BTreeSet::from_iter(bests.keys().copied().chain([self.latest]).chain(self.bests()));
        let mut lacking = Vec::from_iter((&saved - good).into_iter().rev().filter(|&it| self.keeps(it)));
        lacking.sort_by_key(|&epoch| (epoch != self.latest, Some(epoch) != self.best, epoch != 0));

        let has_best = self.best.is_none_or(|best| good.contains(&best));
        let next_best = bests.values().flatten().filter(|it| good.contains(it)).max();
        let may_be_next_best =
            |epoch| Some(epoch) == next_best || (Some(epoch) > next_best && !bests.contains_key(epoch));
        let surplus = held.iter().filter(|&epoch| {
            good.contains(&self.latest) && !self.keeps(*epoch) && (has_best || !may_be_next_best(epoch))
        });
        Review { lacking, surplus: surplus.copied().collect() }
    }
}

#[cfg(test)]
mod tests {
    use stratum_base::Cadence;

    use super::*;
    use crate::{CommitLog, Facts, Scores, Training};

    /// Trains on to `epochs`. The loss falls at every fourth epoch up to 8, and at no other.
    fn train(log: &mut CommitLog, epochs: Epoch, save_every: u64, keep: u64) {
        let cadence = Cadence { epochs, save_every, eval_every: 0 };
        let training = Training { cadence, keep: Some(keep), ..Training::default() };
        while log.next_epoch() <= epochs {
            let val_loss = [4, 8].contains(&log.next_epoch()).then(|| -(log.next_epoch() as f64));
            let facts = Facts { scores: Scores { val_loss, ..Scores::default() }, ..Facts::default() };
            log.extend(&[Record::after(log.since(0), &training, "w".into(), Vec::new(), facts)]);
            log.forget(CommitLog::RECENT, Epoch::MAX);
        }
    }

    fn kept(log: &CommitLog) -> Vec<Epoch> {
        log.since(0).iter().map(|it| it.epoch).filter(|&it| log.latest().unwrap().keeps(it)).collect()
    }

    #[test]
    fn saved_epochs_are_counted_whatever_save_every_has_become() {
        let mut log = CommitLog::default();
        train(&mut log, 45, 10, 5);
        train(&mut log, 46, 1, 5);
        assert_eq!(kept(&log), [0, 20, 30, 40, 45, 46]);
        train(&mut log, 200, 100, 5);
        assert_eq!(kept(&log), [0, 40, 45, 46, 100, 200]);
        train(&mut log, 1000, 1, 300);
        train(&mut log, 1001, 1, 600);
        assert_eq!(kept(&log).len(), 302);
    }

    #[test]
    fn a_store_gives_nothing_up_before_it_has_what_replaces_that() {
        let mut log = CommitLog::default();
        train(&mut log, 20, 1, 3);
        let review = |known: Epoch, good: &[Epoch]| {
            let (held, good) = ([2, 4, 6, 8, 11, 20, 26].into(), good.iter().copied().collect());
            let Review { lacking, surplus } =
                log.latest().unwrap().keeping().review(log.since(known), &held, &good);
            (lacking, Vec::from_iter(surplus))
        };
        assert_eq!(review(0, &[4, 11]), (vec![20, 8, 0, 19, 18], vec![]));
        assert_eq!(review(0, &[4, 11, 20]), (vec![8, 0, 19, 18], vec![2, 6, 11]));
        assert_eq!(review(10, &[4, 11, 20]), (vec![8, 19, 18], vec![11]));
        assert_eq!(review(0, &[4, 8, 20]), (vec![0, 19, 18], vec![2, 4, 6, 11]));
    }
}
