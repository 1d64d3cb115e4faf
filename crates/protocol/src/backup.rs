//! What a backup copies, and what it removes. It may lag, so it has no part in what counts as saved.

use std::collections::BTreeSet;

use crate::{Epoch, Record};

/// The older epochs to add to a backup that has `newest` and `backed_up`, of those that the machines have `held`. Those that
/// a run cannot do without come first.
pub fn wanted(newest: &Record, held: &BTreeSet<Epoch>, backed_up: &BTreeSet<Epoch>) -> Vec<Epoch> {
    let lacking =
        held.range(..newest.epoch).rev().filter(|&&it| newest.keeps(it) && !backed_up.contains(&it));
    let mut lacking = Vec::from_iter(lacking.copied());
    lacking.sort_by_key(|&epoch| (Some(epoch) != newest.best_epoch(), epoch != 0));
    lacking
}

/// The epochs to remove from a backup in which `verified` has been read back.
///
/// A backup that lags skips epochs, so the latest `keep` of its own stay, though the run may have dropped them.
pub fn surplus(verified: &Record, keep: Option<u64>, backed_up: &BTreeSet<Epoch>) -> BTreeSet<Epoch> {
    let latest_first = backed_up.range(..=verified.epoch).rev().copied();
    latest_first.skip(keep.map_or(usize::MAX, |it| it as usize)).filter(|&it| !verified.keeps(it)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a run that keeps three epochs, and whose best is 4.
    fn record(epoch: Epoch) -> Record {
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
        Record { epoch, kept_from: epoch - 2, best: Some((4, 0.0)), ..first }
    }

    #[test]
    fn the_best_and_the_first_are_copied_before_the_rest() {
        assert_eq!(wanted(&record(20), &[0, 4, 17, 18, 19, 20, 21].into(), &[19].into()), [4, 0, 18]);
    }

    #[test]
    fn nothing_goes_that_is_kept_or_newer_than_what_was_verified() {
        let backed_up = [0, 2, 4, 7, 11, 15, 20, 26].into();
        assert_eq!(surplus(&record(20), Some(3), &backed_up), [2, 7].into());
        assert_eq!(surplus(&record(20), None, &backed_up), [].into());
    }
}
