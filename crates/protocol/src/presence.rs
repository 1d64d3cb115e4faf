//! Who has been heard lately, and what they last said.

use std::collections::BTreeMap;

use crate::{Machine, SILENCE, Time};

/// The latest word of each machine that is neither silent nor disconnected.
#[derive(Clone, Debug)]
pub struct Presence<T> {
    present: BTreeMap<Machine, (Time, T)>,
    gone_since: BTreeMap<Machine, Time>,
    /// A machine that was never heard counts as gone from this time on.
    expected_by: Time,
}

impl<T> Presence<T> {
    /// Starts to listen at `now`.
    pub fn new(now: Time) -> Self {
        Self { present: BTreeMap::new(), gone_since: BTreeMap::new(), expected_by: now + SILENCE }
    }

    /// `machine` has said `word`.
    pub fn hear(&mut self, now: Time, machine: &Machine, word: T) {
        self.gone_since.remove(machine);
        self.present.insert(machine.clone(), (now, word));
    }

    /// The connection from `machine` has closed.
    pub fn lose(&mut self, now: Time, machine: &Machine) {
        if self.present.remove(machine).is_some() {
            self.gone_since.insert(machine.clone(), now);
        }
    }

    /// Gives up on those who have been silent too long.
    pub fn expire(&mut self, now: Time) {
        self.present.retain(|machine, (heard, _)| {
            let fresh = now < *heard + SILENCE;
            if !fresh {
                self.gone_since.insert(machine.clone(), *heard);
            }
            fresh
        });
    }

    /// What `machine` last said, if it is present.
    pub fn get(&self, machine: &Machine) -> Option<&T> {
        self.present.get(machine).map(|(_, word)| word)
    }

    /// Everyone present, by name.
    pub fn iter(&self) -> impl Iterator<Item = (&Machine, &T)> {
        self.present.iter().map(|(machine, (_, word))| (machine, word))
    }

    /// Everyone who was once present and is not now.
    pub fn departed(&self) -> impl Iterator<Item = &Machine> {
        self.gone_since.keys()
    }

    /// Those of `machines` that have been gone for `grace`, or have had time to show up and have not.
    pub fn missing(&self, now: Time, machines: &[Machine], grace: Time) -> Vec<Machine> {
        let due = |machine| self.gone_since.get(machine).map_or(self.expected_by, |&since| since + grace);
        machines
            .iter()
            .filter(|&machine| self.get(machine).is_none() && now >= due(machine))
            .cloned()
            .collect()
    }
}
