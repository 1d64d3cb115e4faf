//! Which machine is at fault when the nodes' links keep failing and the agents' do not, as behind a firewall.
//!
//! One link cannot tell which of its ends it is. Several can, and so can one that fails again with a spare at one end.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Lineup, Machine, Time};

/// One for a wrong guess, and one for the machine that this has shown up. If links fail still, no spare will help.
const MOST_SWAPS: u32 = 2;

/// The links between machines that have failed since an epoch was last recorded.
#[derive(Debug, Default)]
pub(super) struct BrokenLinks {
    since: Option<Time>,
    total: u32,
    /// How many of them each machine was an end of.
    ends: BTreeMap<Machine, u32>,
    swaps: u32,
}

impl BrokenLinks {
    /// Counts a failure, if it was between two machines.
    pub fn note(&mut self, now: Time, ends: &[Machine]) {
        if matches!(ends, [one, other] if one != other) {
            self.since.get_or_insert(now);
            self.total += 1;
            ends.iter().for_each(|end| *self.ends.entry(end.clone()).or_default() += 1);
        }
    }

    pub fn count(&self, machine: &Machine) -> u32 {
        self.ends.get(machine).copied().unwrap_or(0)
    }

    /// The machine to replace: one that was an end of three in four failures, once they have lasted for `patience`.
    pub fn take_suspect(&mut self, now: Time, patience: Duration, lineup: &Lineup) -> Option<Machine> {
        let suspect = lineup.machines.iter().max_by_key(|machine| self.count(machine))?;
        let is_clear = 4 * self.count(suspect) >= 3 * self.total && self.swaps < MOST_SWAPS;
        self.since.take_if(|since| is_clear && now >= *since + patience)?;
        self.swaps += 1;
        Some(suspect.clone())
    }
}
