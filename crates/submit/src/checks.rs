//! Which epochs `recompute_every` has yet to check, and when to try. This decides without I/O.
//!
//! A check that could not be made stays due, and the machines keep what it needs (`Unchecked`). If they have lost that or
//! had no room for it, the check is named, so that it can be told of.

use stratum_base::timeouts::HOLDERS_AWAY;
use stratum_protocol::{CommitLog, Epoch, Record, Time};

/// How often a check that keeps failing is tried once the run has no more epochs to train.
const TRIES_AT_THE_END: u32 = 3;

pub struct Checks {
    /// The job's `recompute_every`.
    every: u64,
    /// Nothing is due up to this epoch.
    settled: Epoch,
    /// The next try waits until this epoch is saved.
    not_before: Epoch,
    failures: u32,
    failures_at_the_end: u32,
    /// Since when a check that is due has found its base on no machine.
    awaits_since: Option<Time>,
}

/// What to do in one pause of the training.
#[derive(Debug, Default)]
pub struct Agenda {
    /// The epochs to train again, in order.
    pub records: Vec<Record>,
    /// The epochs that are due, but whose starting points are no longer kept.
    pub missed: Vec<Epoch>,
    /// Whether one of those should be, and so may be on a machine that is away.
    pub lacks_a_kept_epoch: bool,
}

impl Checks {
    /// For a run that has `saved` so many epochs, and was last `checked` at that one. If it has only now been told to
    /// check so often, it owes no check but the latest.
    pub fn new(every: u64, is_new: bool, checked: Epoch, saved: Epoch) -> Self {
        let settled = if is_new { checked.max(saved.saturating_sub(every)) } else { checked };
        Self {
            every,
            settled,
            not_before: saved + 1,
            failures: 0,
            failures_at_the_end: 0,
            awaits_since: None,
        }
    }

    /// Whether to pause now, with `saved` as the latest epoch.
    pub fn is_due(&self, saved: Epoch, has_finished: bool) -> bool {
        let may_try =
            if has_finished { self.failures_at_the_end < TRIES_AT_THE_END } else { saved >= self.not_before };
        may_try && saved.checked_div(self.every) > self.settled.checked_div(self.every)
    }

    /// The first epoch that is due.
    pub fn next_due(&self) -> Epoch {
        (self.settled / self.every + 1) * self.every
    }

    /// Nothing is due up to this epoch.
    pub fn settled(&self) -> Epoch {
        self.settled
    }

    /// All that is due, of the epochs that are `held`. If the last check cannot be made, the latest epoch stands in.
    pub fn agenda(&self, commit_log: &CommitLog, is_held: impl Fn(Epoch) -> bool) -> Agenda {
        let (Some(latest), mut agenda) = (commit_log.latest(), Agenda::default()) else {
            return Agenda::default();
        };
        for due in (self.next_due()..=latest.epoch).step_by(self.every as usize) {
            // Older epochs are not waited for like the latest, so one may be lost. The command has epoch 0.
            let kept = commit_log.covering(due).filter(|record| latest.keeps(record.first_epoch() - 1));
            match kept.filter(|record| record.first_epoch() == 1 || is_held(record.first_epoch() - 1)) {
                Some(record) => agenda.records.push(record.clone()),
                None => {
                    agenda.missed.push(due);
                    agenda.lacks_a_kept_epoch |= kept.is_some();
                }
            }
        }
        if agenda.missed.last().copied() > agenda.records.last().map(|record| record.epoch) {
            agenda.records.push(latest.clone());
        }
        agenda.records.dedup_by_key(|record| record.epoch);
        agenda
    }

    /// Whether to wait for machines that are away, rather than give up the checks whose bases they may have.
    pub fn awaits_holders(&mut self, now: Time, agenda: &Agenda) -> bool {
        self.awaits_since = agenda.lacks_a_kept_epoch.then(|| self.awaits_since.unwrap_or(now));
        self.awaits_since.is_some_and(|since| now < since + HOLDERS_AWAY)
    }

    /// All that was due up to `epoch` has been checked, or told of as missed.
    pub fn settle(&mut self, epoch: Epoch) {
        (self.settled, self.failures, self.awaits_since) = (epoch, 0, None);
    }

    /// A try has failed. The next comes after one more epoch, and then ever later, so that the run still trains.
    pub fn put_off(&mut self, saved: Epoch, has_finished: bool) {
        self.not_before = saved + self.every.min(2u64.saturating_pow(self.failures));
        self.failures += 1;
        self.failures_at_the_end += u32::from(has_finished);
    }
}

#[cfg(test)]
mod tests {
    use stratum_base::Cadence;
    use stratum_protocol::{Facts, Training};

    use super::*;

    /// That of a run which has saved up to `latest`.
    fn log_of(save_every: u64, keep: Option<u64>, latest: Epoch) -> CommitLog {
        let cadence = Cadence { epochs: latest, save_every, eval_every: 0 };
        let (training, mut log) = (Training { cadence, keep, ..Training::default() }, CommitLog::default());
        while log.next_epoch() <= latest {
            log.extend(&[Record::after(
                log.since(0),
                &training,
                String::new(),
                Vec::new(),
                Facts::default(),
            )]);
        }
        log
    }

    /// The epochs to check, and those missed.
    fn epochs_of(Agenda { records, missed, .. }: Agenda) -> [Vec<Epoch>; 2] {
        [records.iter().map(|record| record.epoch).collect(), missed]
    }

    fn agenda(checks: &Checks, save_every: u64, keep: Option<u64>, latest: Epoch) -> [Vec<Epoch>; 2] {
        epochs_of(checks.agenda(&log_of(save_every, keep, latest), |_| true))
    }

    #[test]
    fn every_epoch_that_is_due_is_checked_or_named() {
        let checks = Checks::new(5, false, 5, 7);
        assert_eq!(agenda(&checks, 1, None, 22), [vec![10, 15, 20], vec![]]);
        assert_eq!(agenda(&checks, 1, Some(4), 22), [vec![20], vec![10, 15]]);
        assert_eq!(agenda(&checks, 1, Some(2), 22), [vec![22], vec![10, 15, 20]]);
        assert_eq!(agenda(&checks, 16, None, 22), [vec![16, 22], vec![]]);
    }

    #[test]
    #[should_panic(expected = "epochs are kept")] // Expected to fail: a known issue.
    fn checks_that_wait_keep_no_more_than_a_plan_counts() {
        let cadence = Cadence { epochs: 50, save_every: 1, eval_every: 0 };
        let training = Training { cadence, keep: Some(1), recompute_every: 5, ..Training::default() };
        let mut log = CommitLog::default();
        while log.next_epoch() <= cadence.epochs {
            let next = Record::after(log.latest(), &training, String::new(), Vec::new(), Facts::default());
            log.extend(&[next.checked_up_to(0)]);
        }
        // Epoch 0, the latest, and the two of one check.
        let kept = (0..=cadence.epochs).filter(|&epoch| log.latest().unwrap().keeps(epoch)).count();
        assert!(kept <= 4, "{kept} epochs are kept");
    }

    #[test]
    fn what_a_check_needs_is_kept_until_it_is_made_and_no_longer() {
        for (every, save_every) in [(1, 1), (5, 1), (5, 4), (3, 16), (50, 7)] {
            let cadence = Cadence { epochs: 5000, save_every, eval_every: 0 };
            let training = Training { cadence, keep: Some(1), recompute_every: every, ..Training::default() };
            let (mut log, mut saved) = (CommitLog::default(), Vec::new());
            while log.next_epoch() <= cadence.epochs {
                let next =
                    Record::after(log.latest(), &training, String::new(), Vec::new(), Facts::default());
                saved.push(next.epoch);
                log.extend(&[next.checked_up_to(112)]);
                log.forget(CommitLog::RECENT, Epoch::MAX);
            }
            let checks = Checks::new(every, false, 112, 112);
            let Agenda { records, missed, .. } = checks.agenda(&log, |_| true);
            assert_eq!(missed, [0; 0]);
            let mut needed = Vec::from_iter(records.iter().flat_map(|it| [it.first_epoch() - 1, it.epoch]));
            needed.insert(0, 0);
            needed.dedup();
            saved.retain(|&epoch| log.latest().unwrap().keeps(epoch));
            assert_eq!(saved, needed);
            let lost = checks.agenda(&log, |epoch| epoch != needed[1]);
            assert_eq!((lost.missed[0], lost.records.len()), (checks.next_due(), records.len() - 1));
        }
    }

    #[test]
    fn a_kept_epoch_that_is_lost_costs_only_its_own_check() {
        let agenda = Checks::new(5, false, 5, 7).agenda(&log_of(1, None, 22), |epoch| epoch != 9);
        assert_eq!(epochs_of(agenda), [vec![15, 20], vec![10]]);
    }

    #[test]
    fn a_check_waits_for_its_holders_but_not_for_ever() {
        let mut checks = Checks::new(5, false, 5, 7);
        let [away, pruned] = [None, Some(4)].map(|keep| checks.agenda(&log_of(1, keep, 22), |it| it != 9));
        assert!(!checks.awaits_holders(Time::ZERO, &pruned));
        let waits = [1, 2, 3].map(|turn| checks.awaits_holders(Time::ZERO + turn * HOLDERS_AWAY / 2, &away));
        assert_eq!(waits, [true, true, false]);
    }

    #[test]
    fn a_run_that_begins_to_check_owes_only_the_latest() {
        assert_eq!(agenda(&Checks::new(5, true, 0, 21), 1, None, 22), [vec![20], vec![]]);
        assert!(!Checks::new(0, true, 0, 21).is_due(30, true));
    }

    #[test]
    fn a_check_that_fails_stays_due() {
        let mut checks = Checks::new(5, false, 0, 0);
        let mut fails =
            |&saved: &Epoch| checks.is_due(saved, false).then(|| checks.put_off(saved, false)).is_some();
        assert_eq!(Vec::from_iter((1..25).filter(|saved| fails(saved))), [5, 6, 8, 12, 17, 22]);
        for _ in 0..TRIES_AT_THE_END {
            assert!(checks.is_due(24, true));
            checks.put_off(24, true);
        }
        assert!(!checks.is_due(24, true));
    }
}
