//! Why a run is not training.

use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;

use crate::{Machine, Remedy, RunSpec};

/// The kind of a stall. When several show at once, the first in this list is the likely root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A machine computed or stored something wrong.
    Corrupt,
    /// The loss or a gradient is not finite.
    Diverged,
    /// A machine is silent, has restarted, or has lost checkpoints that it held.
    Machine,
    /// A disk hangs, or refuses writes.
    Disk,
    /// Nobody who can be reached has the tiles or the initial weights that a machine needs.
    Dataset,
    /// A node or the coordinator has died or is frozen, or no work moves and nothing shows why.
    Process,
    /// Machines that are well cannot reach each other.
    Network,
    /// etcd does not answer, or refuses writes.
    Etcd,
}

impl Cause {
    /// Whether a node that fails for this cause is tried again for ever, since the fault is not in what it computes.
    pub(crate) fn can_pass(self) -> bool {
        matches!(self, Self::Disk | Self::Dataset)
    }
}

/// Something that stops training, and whom it affects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// Its kind.
    pub cause: Cause,
    /// The nodes that cannot take part.
    pub unreachable: Vec<NodeId>,
    /// The machines to blame.
    pub machines: Vec<Machine>,
    /// What has happened, in words that no decision reads.
    pub reason: String,
    /// What can be done about it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remedies: Vec<Remedy>,
    /// The batch job that the run waits for, if the stall is Slurm's word.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slurm_job: Option<String>,
}

impl Stall {
    /// A stall that names no node or machine.
    pub fn new(cause: Cause, reason: impl Into<String>) -> Self {
        let (unreachable, machines, remedies, slurm_job) = Default::default();
        Self { cause, unreachable, machines, reason: reason.into(), remedies, slurm_job }
    }

    /// The same stall, also naming these nodes as unreachable.
    pub fn naming(mut self, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        self.unreachable.extend(nodes);
        self.unreachable.sort();
        self.unreachable.dedup();
        self
    }

    /// The same stall, also blaming these machines.
    pub fn blaming<'a>(mut self, machines: impl IntoIterator<Item = &'a Machine>) -> Self {
        self.machines.extend(machines.into_iter().cloned());
        self.machines.sort();
        self.machines.dedup();
        self
    }

    /// The same stall, also blaming these machines and naming all their nodes.
    pub(crate) fn blaming_whole(self, machines: &[&Machine], spec: &RunSpec, placement: &[Machine]) -> Self {
        let nodes = machines.iter().flat_map(|machine| spec.nodes_on(placement, machine));
        self.blaming(machines.iter().copied()).naming(nodes.copied())
    }

    /// The same stall, also offering these remedies.
    pub fn offering(mut self, remedies: impl IntoIterator<Item = Remedy>) -> Self {
        self.remedies.extend(remedies);
        self
    }

    /// One stall for several. It has the root cause, and names everyone.
    pub fn merge(mut stalls: Vec<Stall>) -> Option<Self> {
        const MOST_REASONS: usize = 4;
        stalls.sort_by_key(|stall| stall.cause);
        let (count, mut stalls) = (stalls.len(), stalls.into_iter());
        let mut root = stalls.next()?;
        for (told, stall) in (1..).zip(stalls) {
            if told < MOST_REASONS {
                root.reason = format!("{}; {}", root.reason, stall.reason);
            } else if told == MOST_REASONS {
                root.reason = format!("{}; and {} more", root.reason, count - told);
            }
            root = root.naming(stall.unreachable).blaming(&stall.machines).offering(stall.remedies);
        }
        Some(root)
    }

    /// Whether it names a node or a machine that `told` does not.
    pub(crate) fn names_more_than(&self, told: &Self) -> bool {
        self.unreachable.iter().any(|node| !told.unreachable.contains(node))
            || self.machines.iter().any(|machine| !told.machines.contains(machine))
    }
}

/// All that the user is told: the reason, and then each remedy.
impl Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.reason)?;
        self.remedies.iter().try_for_each(|remedy| write!(f, ". {remedy}"))
    }
}

/// Names in running text: `m0, m1 and m2`.
pub fn listed<T: Display>(names: impl IntoIterator<Item = T>) -> String {
    let mut names: Vec<_> = names.into_iter().map(|name| name.to_string()).collect();
    match names.pop() {
        None => "nobody".into(),
        Some(last) if names.is_empty() => last,
        Some(last) => format!("{} and {last}", names.join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overflow_beside_a_flipped_bit_is_its_echo() {
        let flipped = Stall::new(Cause::Corrupt, "a weight changed").naming([NodeId(3)]);
        let overflow = Stall::new(Cause::Diverged, "the loss is not finite");
        let told = Stall::merge(vec![overflow, flipped]).expect("there are stalls");
        assert_eq!((told.cause, told.unreachable), (Cause::Corrupt, vec![NodeId(3)]));
    }

    #[test]
    fn a_remedy_outlives_a_reason_that_is_left_out() {
        let mut stalls = vec![Stall::new(Cause::Machine, "silent"); 4];
        stalls.push(Stall::new(Cause::Disk, "unread").offering([Remedy::RedoLostEpochs]));
        let told = Stall::merge(stalls).expect("there are stalls").to_string();
        assert!(told.contains("and 1 more. Only if") && told.contains(crate::REDO), "{told}");
    }

    #[test]
    fn every_machine_that_found_a_flipped_bit_is_named() {
        let found_on = |name: &str| Stall::new(Cause::Corrupt, "a sum").blaming([&name.into()]);
        let told = Stall::merge(["m1", "m0", "m1"].map(found_on).into()).expect("there are stalls");
        assert_eq!(told.machines, ["m0", "m1"].map(Machine::from));
    }
}
