//! Which machine fills each slot, and who may change that.
//!
//! Training needs every machine of a lineup, so one lineup cannot train in two places. Two that both follow it
//! could. So each change needs a quorum, and any two quorums share a voter.

use serde::{Deserialize, Serialize};

use crate::{Ballot, Machine, Order};

/// Which machine fills each of an order's slots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineup {
    /// The order whose slots these are.
    pub order: Ballot,
    /// The generation in which it was last proposed.
    pub since: Ballot,
    /// By slot.
    pub machines: Vec<Machine>,
    /// While it is only proposed, the machines that it is to follow. No node runs until it is settled.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<Machine>,
}

impl Lineup {
    /// Whether a quorum has accepted it.
    pub fn is_settled(&self) -> bool {
        self.former.is_empty()
    }

    /// Whether it is a later word on the same order's slots than `other`.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.order == other.order && (self.since, self.is_settled()) > (other.since, other.is_settled())
    }

    /// Becomes `other`, if that supersedes it, and tells whether it did.
    pub fn learn(&mut self, other: &Self) -> bool {
        other.supersedes(self).then(|| self.clone_from(other)).is_some()
    }

    /// Whether the machines that `agree` are most of it, and most of the former ones. The submitter breaks a tie.
    pub fn has_quorum(&self, agree: impl Fn(&Machine) -> bool, submitter_agrees: bool) -> bool {
        let carries = |voters: &[Machine]| {
            2 * voters.iter().filter(|voter| agree(voter)).count() + usize::from(submitter_agrees)
                > voters.len()
        };
        carries(&self.machines) && (self.is_settled() || carries(&self.former))
    }

    /// Everyone who has a vote.
    pub fn voters(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().chain(self.former.iter().filter(|machine| !self.machines.contains(machine)))
    }
}

impl Order {
    /// The lineup before any replacement.
    pub fn first_lineup(&self) -> Lineup {
        Lineup { order: self.id, machines: self.machines.clone(), ..Lineup::default() }
    }

    /// The latest of `lineups` that fills this order's slots, or else its first.
    pub fn latest_lineup<'a>(&self, lineups: impl Iterator<Item = &'a Lineup>) -> Lineup {
        let mut latest = self.first_lineup();
        lineups.for_each(|lineup| _ = latest.learn(lineup));
        latest
    }
}
