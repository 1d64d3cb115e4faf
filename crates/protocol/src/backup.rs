//! What a backup copies, what it removes, and what it shows of its run. It may lag, so it has no part in what counts as saved.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stratum_base::timeouts::{PROMPT, SILENCE};

use crate::keeping::oldest_kept;
use crate::{Epoch, Keeping, Record, Time};

/// What a backup must have before the epoch of `record`, since a run that goes on from there cannot make it again.
pub fn prerequisites(record: &Record, has_inherited: bool) -> Vec<Epoch> {
    has_inherited
        .then_some(0)
        .into_iter()
        .chain(record.keeping().bests())
        .filter(|&it| it != record.epoch)
        .collect()
}

/// What stays in a backup that has `good` copies of these epochs, of which `newest` has been read back.
///
/// A backup that lags skips epochs, so the latest `keep` of its own stay, though the run may have dropped them.
pub fn keeping(newest: &Record, keep: Option<u64>, good: &BTreeSet<Epoch>) -> Keeping {
    let own = oldest_kept(keep, good.range(..=newest.epoch).copied());
    Keeping { from: own.min(newest.kept_from), ..newest.keeping() }
}

/// What a job that is to `keep` so many asks for of the `saved` epochs. That is less than the `newest` record keeps if
/// `keep_epochs` was lowered since, and a store that lacks the others is not given them.
pub fn asked_for(newest: &Record, keep: Option<u64>, saved: &BTreeSet<Epoch>) -> Keeping {
    keeping(&Record { kept_from: newest.epoch, ..newest.clone() }, keep, saved)
}

/// What a machine has learnt from the backup, which alone can show that all disks within reach are old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupWord {
    /// Whether the machine has been away, and is about to hear what was saved meanwhile.
    pub is_awaited: bool,
    /// The newest epoch that it has seen there. The run may have saved later ones.
    pub newest: Epoch,
}

/// When a machine asks the backup: as it starts, and whenever it is back from a silence in which the run may have left it.
#[derive(Debug, Default)]
pub struct BackupInquiry {
    etcd_heard: Option<Time>,
    asked: Option<Time>,
    word: BackupWord,
}

impl BackupInquiry {
    /// Whether to ask now, given when etcd was last heard. Nothing waits for an answer for longer than [`PROMPT`].
    pub fn is_due(&mut self, now: Time, etcd_heard: Option<Time>) -> bool {
        let before = std::mem::replace(&mut self.etcd_heard, etcd_heard).or(self.asked);
        let is_due =
            self.asked.is_none() || before.zip(etcd_heard).is_some_and(|(was, is)| is >= was + SILENCE);
        if is_due {
            (self.asked, self.word.is_awaited) = (Some(now), true);
        }
        self.word.is_awaited &= self.asked.is_some_and(|asked| now < asked + PROMPT);
        is_due
    }

    /// Takes in what came of the question that was `asked` then. An epoch counts however late it comes.
    pub fn on_answer(&mut self, asked: Time, newest: Option<Epoch>) {
        self.word.is_awaited &= self.asked != Some(asked);
        self.word.newest = self.word.newest.max(newest.unwrap_or(0));
    }

    /// What is known so far.
    pub fn word(&self) -> BackupWord {
        self.word
    }
}

/// What a run found when it last went back to its backup, or else when it began with another's epochs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restored {
    /// The backup's newest epoch. If that was damaged, the run went on from an older one.
    pub newest: Epoch,
    /// The epochs that it had skipped or pruned, and older ones that were damaged.
    gaps: Vec<Range<Epoch>>,
}

impl Restored {
    /// Of a backup that has reached `newest`. It or the run's folder `had` a copy of these epochs that is not given up.
    pub fn new(newest: Epoch, had: &BTreeSet<Epoch>) -> Self {
        let gaps = had.iter().zip(had.iter().skip(1)).map(|(one, &next)| one + 1..next);
        Self { newest, gaps: gaps.filter(|gap| !gap.is_empty() && gap.end <= newest).collect() }
    }

    /// Takes back the epochs that machines turn out to have `held` on to.
    pub fn except(&mut self, held: &BTreeSet<Epoch>) {
        let split = |gap: Range<Epoch>| {
            let cuts = held.range(gap.clone()).copied();
            let starts = [gap.start].into_iter().chain(cuts.clone().map(|it| it + 1));
            starts.zip(cuts.chain([gap.end])).map(|(start, end)| start..end)
        };
        self.gaps = self.gaps.drain(..).flat_map(split).filter(|gap| !gap.is_empty()).collect();
    }

    /// Whether `epoch` was given up with the old machines, so that the run does not miss it.
    pub fn has_given_up(&self, epoch: Epoch) -> bool {
        self.gaps.iter().any(|gap| gap.contains(&epoch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a run that keeps three epochs, and whose best is 4.
    fn record(epoch: Epoch) -> Record {
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
        Record { epoch, kept_from: epoch.saturating_sub(2), best: Some((epoch.min(4), 0.0)), ..first }
    }

    fn review(keep: Option<u64>, good: &[Epoch]) -> crate::Review {
        let (good, records) = (good.iter().copied().collect(), Vec::from_iter((0..=21).map(record)));
        keeping(&record(20), keep, &good).review(&records, &good, &good)
    }

    #[test]
    fn the_best_and_the_first_are_copied_before_the_rest() {
        assert_eq!(review(Some(1), &[19, 20]).lacking, [4, 0, 18]);
        assert_eq!(prerequisites(&record(20), true), [0, 4]);
        assert_eq!(prerequisites(&record(20), false), [4]);
        assert!(prerequisites(&record(4), false).is_empty());
    }

    #[test]
    fn nothing_goes_that_is_kept_or_newer_than_what_was_verified() {
        let backed_up = [0, 2, 4, 7, 11, 15, 20, 26];
        assert_eq!(review(Some(3), &backed_up).surplus, [2, 7].into());
        assert_eq!(review(None, &backed_up).surplus, [].into());
    }

    #[test]
    fn a_restore_gives_up_only_what_nobody_has() {
        let mut restored = Restored::new(9, &[0, 5, 7, 9].into());
        restored.except(&[1, 3, 5, 6, 12].into());
        assert_eq!(Vec::from_iter((0..14).filter(|&it| restored.has_given_up(it))), [2, 4, 8]);
    }

    #[test]
    fn the_old_best_stays_until_the_new_one_is_there() {
        assert_eq!(review(Some(1), &[0, 2, 7, 20]).surplus, [7].into());
    }
}
