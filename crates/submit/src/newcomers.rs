//! When a run takes back a machine that it gave up, or takes on one that has joined. This decides without I/O.
//!
//! Each machine waits by its own record, so neither the run's other moves nor its stalls keep a sound one out.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stratum_base::timeouts::{RECONNECT, STALL_DEADLINE};
use stratum_protocol::Machine;

/// A machine must be heard for [`RECONNECT`] before the run grows onto it. That doubles for each time that it was
/// given up, but no more often than this.
const MOST_DOUBLINGS: u32 = 4;

/// A machine that is given up although it can be heard, for a bad disk or a cut between others, is not tried again
/// for this many times the wait for it. The next time, that is squared.
const QUARANTINE: u32 = 4;

/// A review that leaves a newcomer out is repeated after [`STALL_DEADLINE`], and then ever more rarely by this factor.
const BACKOFF: u32 = 3;

/// The highest power of either factor, which is as good as never.
const MOST_POWER: u32 = 8;

#[derive(Default)]
struct Record {
    /// How often it was given up, and how often while it could be heard.
    losses: u32,
    quarantines: u32,
    /// See [`Newcomers::bar`].
    barred_until: Option<Instant>,
    /// If it can be heard now.
    presence: Option<Presence>,
}

struct Presence {
    usable_from: Instant,
    next_review: Instant,
    reviews: u32,
}

/// The record of every machine that has been heard.
#[derive(Default)]
pub struct Newcomers(BTreeMap<Machine, Record>);

impl Newcomers {
    /// Takes note of who can be heard. One that falls silent may be under repair, so that ends its quarantine.
    pub fn hear(&mut self, heard: &[&Machine], now: Instant) {
        for (machine, record) in &mut self.0 {
            record.presence.take_if(|_| !heard.contains(&machine));
        }
        for &machine in heard {
            let record = self.0.entry(machine.clone()).or_default();
            let next_review = now + RECONNECT * 2u32.pow(record.losses.min(MOST_DOUBLINGS));
            let usable_from = record.barred_until.map_or(now, |it| it.max(now));
            let next_review = next_review.max(usable_from);
            record.presence.get_or_insert(Presence { usable_from, next_review, reviews: 0 });
        }
    }

    /// Takes note that the run has shrunk without `machine`, after it had `waited` for it.
    pub fn give_up(&mut self, machine: Machine, waited: Duration, now: Instant) {
        let record = self.0.entry(machine).or_default();
        record.losses += 1;
        if let Some(presence) = &mut record.presence {
            record.quarantines = MOST_POWER.min(record.quarantines + 1);
            let usable_from = now + waited * QUARANTINE.pow(record.quarantines);
            *presence = Presence { usable_from, next_review: usable_from, reviews: 0 };
        }
    }

    /// Keeps out a machine that keeps failing, for `length` and for longer each time. Its silences show no repair.
    pub fn bar(&mut self, machine: Machine, length: Duration, now: Instant) {
        let record = self.0.entry(machine).or_default();
        (record.barred_until, record.presence) =
            (Some(now + length * QUARANTINE.pow(record.quarantines)), None);
        record.quarantines = MOST_POWER.min(record.quarantines + 1);
    }

    /// Whether a machine can be heard, and is not in quarantine.
    pub fn is_usable(&self, machine: &Machine, now: Instant) -> bool {
        self.0
            .get(machine)
            .and_then(|record| record.presence.as_ref())
            .is_some_and(|it| it.usable_from <= now)
    }

    /// Whether a run that is short of machines should be reviewed now, for one of those that it does not use.
    pub fn calls_for_review(&self, is_unused: impl Fn(&Machine) -> bool, now: Instant) -> bool {
        let unused = self.0.iter().filter(|(machine, _)| is_unused(machine));
        unused.filter_map(|(_, record)| record.presence.as_ref()).any(|it| it.next_review <= now)
    }

    /// Takes note that a review has begun.
    pub fn reviewed(&mut self, now: Instant) {
        for presence in
            self.0.values_mut().filter_map(|it| it.presence.as_mut()).filter(|it| it.next_review <= now)
        {
            presence.next_review = now + STALL_DEADLINE * BACKOFF.pow(presence.reviews);
            presence.reviews = MOST_POWER.min(presence.reviews + 1);
        }
    }

    /// Takes note that a stall has cut a review short, which therefore does not count.
    pub fn review_again(&mut self, now: Instant) {
        for presence in self.0.values_mut().filter_map(|it| it.presence.as_mut()).filter(|it| it.reviews > 0)
        {
            (presence.next_review, presence.reviews) = (now, presence.reviews - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, of the next so many in which only `machine` is heard, at which it calls for a review.
    fn reviews(newcomers: &mut Newcomers, machine: &Machine, now: &mut Instant, seconds: u64) -> Vec<u64> {
        let mut is_due = |_: &u64| {
            newcomers.hear(&[machine], *now);
            let is_due = newcomers.calls_for_review(|_| true, *now);
            newcomers.reviewed(*now);
            *now += Duration::from_secs(1);
            is_due
        };
        (0..seconds).filter(|second| is_due(second)).collect()
    }

    #[test]
    fn a_machine_is_taken_back_in_about_half_a_minute_however_often_it_was_lost() {
        let (mut newcomers, machine, mut now) = (Newcomers::default(), Machine::from("a"), Instant::now());
        for wait in [4, 8, 16, 32, 32, 32] {
            newcomers.hear(&[], now);
            newcomers.give_up(machine.clone(), Duration::from_secs(40), now);
            assert_eq!(reviews(&mut newcomers, &machine, &mut now, 40)[0], wait);
        }
        assert_eq!(reviews(&mut newcomers, &"b".into(), &mut now, 3), [2]);
    }

    #[test]
    fn a_machine_that_kept_failing_stays_out_though_it_falls_silent_again() {
        let (mut newcomers, machine, mut now) = (Newcomers::default(), Machine::from("a"), Instant::now());
        for wait in [100, 400] {
            newcomers.bar(machine.clone(), Duration::from_secs(100), now);
            assert!(reviews(&mut newcomers, &machine, &mut now, 50).is_empty());
            newcomers.hear(&[], now);
            assert_eq!(reviews(&mut newcomers, &machine, &mut now, 400)[0], wait - 50);
        }
    }

    #[test]
    fn a_review_that_fails_or_is_cut_short_is_not_the_last() {
        let (mut newcomers, machine, mut now) = (Newcomers::default(), Machine::from("a"), Instant::now());
        assert_eq!(reviews(&mut newcomers, &machine, &mut now, 200), [2, 12, 42, 132]);
        newcomers.review_again(now);
        assert_eq!(reviews(&mut newcomers, &machine, &mut now, 200), [0]);
    }

    #[test]
    fn a_machine_that_was_given_up_while_it_was_heard_waits_ever_longer() {
        let (mut newcomers, machine, mut now) = (Newcomers::default(), Machine::from("a"), Instant::now());
        newcomers.hear(&[&machine], now);
        for wait in [40, 160] {
            newcomers.give_up(machine.clone(), Duration::from_secs(10), now);
            assert!(!newcomers.is_usable(&machine, now));
            assert_eq!(reviews(&mut newcomers, &machine, &mut now, 165)[0], wait);
        }
    }
}
