//! The clock behind the ten seconds. A *lapse* is a time without one kind of sign from one machine. Lapses that take
//! over from one another make an *outage*, which is told after 9 s unless slowness explains it.
//!
//! Agents and coordinators find faults sooner and explain them better, but each counts afresh when it is replaced
//! or paused, so their times add up when faults follow one another. Only signs of life move this clock.

use std::time::Duration;

use crate::{Machine, Time};

/// This leaves a second of the ten for the word to travel.
const LONGEST: Duration = Duration::from_secs(9);

/// A fault of under 2 s leaves no lapse, so a disk that hangs after one has only the rest of the ten.
const LONGEST_OF_DISK: Duration = Duration::from_millis(7750);

/// A disk's last sign may come this long after it has hung.
const SIGN_LAG: Duration = Duration::from_secs(1);

/// A hung disk takes longest to tell. So one that has stood still for `RELAPSE` takes over from a grave lapse that
/// ended this long before, if no epoch came between.
const CONVALESCENCE: Duration = Duration::from_secs(4);
const RELAPSE: Duration = Duration::from_secs(5);

/// What a machine shows again and again while it is well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sign {
    /// It hears its own nodes.
    Nodes,
    /// It hears those and the other machines. Either end may be at fault if not, so this accuses nobody.
    Peers,
    /// Its disk works.
    Disk,
}

/// How little a lapse looks like slowness.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Weight {
    /// Of a disk that has only just come back from another.
    Slow = 0,
    /// Of a disk that has no odometer, and so shows nothing while a sync takes long.
    Doubtful = 1,
    /// Of a device that counts its writes, or of heartbeats.
    Odd = 2,
    /// Of heartbeats, for 3 s.
    Fault = 3,
    /// Of heartbeats, for 4.5 s.
    Grave = 4,
}

impl Weight {
    pub fn of_beats(missed_for: Duration) -> Self {
        match missed_for.as_millis() {
            ..3000 => Self::Odd,
            3000..4500 => Self::Fault,
            4500.. => Self::Grave,
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Lapse {
    pub machine: Machine,
    pub sign: Sign,
    /// The earliest that its fault may have begun.
    pub began: Time,
    /// When it was last seen to go on.
    pub until: Time,
    pub weight: Weight,
    /// Whether it went on while no stall was told. Any other counts only against its own machine.
    pub is_untold: bool,
}

impl Lapse {
    fn is_overdue(&self) -> bool {
        self.until >= self.began + if self.sign == Sign::Disk { LONGEST_OF_DISK } else { LONGEST }
    }

    fn follows(&self, first: &Self) -> bool {
        self.began <= first.until + if self.sign == Sign::Disk { SIGN_LAG } else { Duration::ZERO }
    }

    /// Whether this is `before`, seen again. It may turn out to have begun earlier than it seemed.
    fn continues(&self, before: &Self) -> bool {
        (self.sign, &self.machine) == (before.sign, &before.machine) && self.began <= before.began
    }
}

/// The lineup's present and recent lapses.
#[derive(Debug, Default)]
pub(super) struct Lapses {
    present: Vec<Lapse>,
    /// The one that ended last comes last.
    past: Vec<Lapse>,
    /// When an epoch was last told of.
    pub saved_at: Time,
}

impl Lapses {
    /// Takes in all that go on now.
    pub fn observe(&mut self, now: Time, mut present: Vec<Lapse>) {
        for before in std::mem::take(&mut self.present) {
            match present.iter_mut().find(|lapse| lapse.continues(&before)) {
                Some(lapse) => lapse.is_untold |= before.is_untold,
                None => self.past.push(before),
            }
        }
        self.past.retain(|lapse| now < lapse.until + CONVALESCENCE + LONGEST);
        self.present = present;
    }

    /// A stall has ended. What went before counts only against the machines that it did not name.
    pub fn forgive(&mut self, is_named: impl Fn(&Machine) -> bool) {
        self.past.retain(|lapse| !is_named(&lapse.machine));
        self.past.iter_mut().for_each(|lapse| lapse.is_untold = false);
    }

    pub fn goes_on(&self, machine: &Machine, sign: Sign) -> bool {
        self.present.iter().any(|lapse| lapse.machine == *machine && lapse.sign == sign)
    }

    /// Whether the run has been held up for too long, by whichever machines.
    pub fn is_overdue(&self) -> bool {
        self.present.iter().any(Lapse::is_overdue)
            || self.add_up(|lapse| lapse.is_untold && lapse.sign != Sign::Nodes)
    }

    /// Whether the nodes of `machine` have not been answered for, for too long.
    pub fn accuse(&self, machine: &Machine) -> bool {
        let is_own = |lapse: &Lapse| lapse.machine == *machine && lapse.sign != Sign::Peers;
        self.present.iter().any(|lapse| is_own(lapse) && lapse.is_overdue()) || self.add_up(is_own)
    }

    /// Whether the lapses that count make an outage that is overdue.
    ///
    /// Among many slow machines one always lapses. So a chain of any length counts only if it ends in a grave
    /// lapse. Otherwise two must span the whole time.
    fn add_up(&self, counts: impl Fn(&Lapse) -> bool) -> bool {
        let present = || self.present.iter().filter(|lapse| counts(lapse));
        let past = || self.past.iter().rev().filter(|lapse| counts(lapse));
        let spans = |first: &Lapse, last: &Lapse| last.until >= first.began + LONGEST;
        if present().any(|last| past().any(|first| spans(first, last) && self.takes_over(last, first))) {
            return true;
        }
        let Some(grave) = present().find(|lapse| lapse.weight == Weight::Grave) else { return false };
        let mut chain: Vec<_> = present().collect();
        for lapse in past() {
            if chain.iter().any(|later| later.follows(lapse)) {
                chain.push(lapse);
            }
        }
        chain.iter().any(|first| spans(first, grave))
    }

    /// Whether `last` comes straight after `first`, and slowness does not explain both.
    fn takes_over(&self, last: &Lapse, first: &Lapse) -> bool {
        let is_frail = first.weight == Weight::Grave && self.saved_at < first.until;
        let hangs = last.sign == Sign::Disk && last.until >= last.began + RELAPSE;
        is_frail && hangs && last.began <= first.until + CONVALESCENCE
            || last.follows(first) && first.weight as u8 + last.weight as u8 >= Weight::Fault as u8
    }
}
