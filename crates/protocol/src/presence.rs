//! Who has been heard lately, what they last said, and what that tells of the network.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Lineup, Machine, Order, SILENCE, Stall, Time};

/// A closed connection is dialled again, and heartbeats flow, well within this.
pub const REDIAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
struct Heard<T> {
    word: T,
    last: Time,
    /// Since when it has been heard without a gap.
    since: Time,
}

/// The latest word of each machine that is neither silent nor disconnected.
#[derive(Clone, Debug)]
pub struct Presence<T> {
    present: BTreeMap<Machine, Heard<T>>,
    gone_since: BTreeMap<Machine, Time>,
    /// A machine that was never heard counts as gone from this time on.
    expected_by: Time,
}

impl<T> Presence<T> {
    /// Starts to listen at `now`.
    pub fn new(now: Time) -> Self {
        Self { present: BTreeMap::new(), gone_since: BTreeMap::new(), expected_by: now + SILENCE }
    }

    /// As if these machines had been heard all along, and no others.
    pub fn settled(now: Time, words: impl IntoIterator<Item = (Machine, T)>) -> Self {
        let heard = |(machine, word)| (machine, Heard { word, last: now, since: Time::ZERO });
        Self {
            present: words.into_iter().map(heard).collect(),
            gone_since: BTreeMap::new(),
            expected_by: now,
        }
    }

    /// Gives machines that were never heard time to show up, counted from `now`.
    pub fn expect_anew(&mut self, now: Time) {
        self.expected_by = now + SILENCE;
    }

    /// `machine` has said `word`.
    pub fn hear(&mut self, now: Time, machine: &Machine, word: T) {
        self.gone_since.remove(machine);
        let since = self.lately(now, machine).map_or(now, |heard| heard.since);
        self.present.insert(machine.clone(), Heard { word, last: now, since });
    }

    /// The connection from `machine` has closed.
    pub fn lose(&mut self, now: Time, machine: &Machine) {
        if self.present.remove(machine).is_some() {
            self.gone_since.insert(machine.clone(), now);
        }
    }

    /// Gives up on those who have been silent too long.
    pub fn expire(&mut self, now: Time) {
        self.present.retain(|machine, heard| {
            let fresh = now < heard.last + SILENCE;
            self.gone_since.extend((!fresh).then(|| (machine.clone(), heard.last)));
            fresh
        });
    }

    /// What `machine` last said, if it is present.
    pub fn get(&self, machine: &Machine) -> Option<&T> {
        self.present.get(machine).map(|heard| &heard.word)
    }

    /// Everyone present, by name.
    pub fn iter(&self) -> impl Iterator<Item = (&Machine, &T)> {
        self.present.iter().map(|(machine, heard)| (machine, &heard.word))
    }

    /// Everyone who was once present and is not now.
    pub fn departed(&self) -> impl Iterator<Item = &Machine> {
        self.gone_since.keys()
    }

    /// Whether `machine` has been gone for `grace`, or has had time to show up and has not.
    pub fn misses(&self, now: Time, machine: &Machine, grace: Duration) -> bool {
        self.get(machine).is_none()
            && now >= self.gone_since.get(machine).map_or(self.expected_by, |&since| since + grace)
    }

    /// Whether `machine` is present, and has been heard within `span`.
    pub fn heard_within(&self, now: Time, machine: &Machine, span: Duration) -> bool {
        self.present.get(machine).is_some_and(|heard| now < heard.last + span)
    }

    /// Whether `machine` has been heard without a gap for the last `span`.
    pub fn heard_throughout(&self, now: Time, machine: &Machine, span: Duration) -> bool {
        self.lately(now, machine).is_some_and(|heard| now >= heard.since + span)
    }

    fn lately(&self, now: Time, machine: &Machine) -> Option<&Heard<T>> {
        self.present.get(machine).filter(|_| self.heard_within(now, machine, REDIAL))
    }

    /// The lineup's machines that are missing here.
    pub fn silence(&self, now: Time, order: &Order, lineup: &Lineup) -> Option<Stall> {
        let missing = lineup.machines.iter().filter(|machine| self.misses(now, machine, Duration::ZERO));
        Stall::of_silence(missing.cloned().collect(), order, lineup)
    }

    /// What follows from the machines that each one is `deaf_to`.
    ///
    /// A machine that is not heard here either is unreachable. One that has only just come back is given time
    /// to reach the others. Anything else is a cut.
    pub fn deafness(
        &self,
        now: Time,
        deaf_to: fn(&T) -> &[Machine],
        order: &Order,
        lineup: &Lineup,
    ) -> Option<Stall> {
        let speakers = |listener| {
            self.get(listener)
                .into_iter()
                .flat_map(deaf_to)
                .filter(|speaker| lineup.machines.contains(speaker))
        };
        let mut pairs: Vec<_> = lineup
            .machines
            .iter()
            .flat_map(|listener| speakers(listener).map(move |speaker| (listener, speaker)))
            .collect();
        let is_silent = |machine: &&Machine| {
            self.lately(now, machine).is_none() && pairs.iter().any(|(_, speaker)| speaker == machine)
        };
        let silence =
            Stall::of_silence(lineup.machines.iter().filter(is_silent).cloned().collect(), order, lineup);
        let is_steady = |machine| self.heard_throughout(now, machine, REDIAL);
        pairs.retain(|&(listener, speaker)| is_steady(listener) && is_steady(speaker));
        silence.or_else(|| Stall::of_cuts(&pairs, order, lineup))
    }
}
