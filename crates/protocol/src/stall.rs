//! Why a run is not training, in words for the user.

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;

use crate::{Lineup, Machine, Order};

/// The kind of a stall or a fault. When several show at once, the first in this list is the likely root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The loss or a gradient is not finite. If it is so again, the run fails.
    Diverged,
    /// Every machine is here, and none has the epoch to go on from. The run fails.
    EpochLost,
    /// Trying again cannot help. Unless a spare does better, the run fails.
    Fatal,
    /// The run goes back, and computes again epochs that were or may have been saved.
    Redo,
    /// No reachable machine holds the epoch to go on from.
    EpochMissing,
    /// Most machines have been gone for too long, and the rest may not go on without them.
    NeedsMajority,
    /// A machine has been unfit for too long, and there is no spare.
    NeedsMachine,
    /// A machine is silent, or has restarted.
    Machine,
    /// Two machines cannot hear each other.
    Cut,
    /// A disk refuses writes.
    Disk,
    /// Nobody who can be reached has the tiles that a machine needs.
    Dataset,
    /// A node died or froze.
    Node,
    /// A machine computed or read something wrong.
    Corrupt,
    /// The coordinator died or froze.
    Coordinator,
    /// etcd does not answer.
    Etcd,
    /// A connection broke, which is most often the echo of another cause.
    Link,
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
    /// One sentence that names them.
    pub reason: String,
}

impl Stall {
    /// A stall that names no node or machine.
    pub fn new(cause: Cause, reason: impl Into<String>) -> Self {
        Self { cause, unreachable: Vec::new(), machines: Vec::new(), reason: reason.into() }
    }

    /// A stall that blames `machines`, and names all their nodes.
    pub fn of_machines(
        cause: Cause,
        reason: String,
        machines: Vec<Machine>,
        order: &Order,
        lineup: &Lineup,
    ) -> Self {
        let nodes = machines.iter().flat_map(|machine| order.nodes_on(lineup, machine)).copied();
        let stall = Self::new(cause, reason).naming(nodes);
        Self { machines, ..stall }
    }

    /// The stall for a machine whose agent has started afresh, and so has lost `nodes`.
    pub fn of_restart(machine: &Machine, nodes: &[NodeId]) -> Self {
        let stall =
            Self::new(Cause::Machine, format!("machine {machine} restarted")).naming(nodes.iter().copied());
        Self { machines: vec![machine.clone()], ..stall }
    }

    /// The stall for machines that are silent, if there are any.
    pub fn of_silence(machines: Vec<Machine>, order: &Order, lineup: &Lineup) -> Option<Self> {
        let reason = match machines.as_slice() {
            [] => return None,
            [one] => format!("machine {one} is unreachable"),
            many => format!("machines {} are unreachable", listed(many)),
        };
        Some(Self::of_machines(Cause::Machine, reason, machines, order, lineup))
    }

    /// The stall for `(listener, speaker)` pairs that do not get through. It blames those in the most pairs.
    pub fn of_cuts(cuts: &[(&Machine, &Machine)], order: &Order, lineup: &Lineup) -> Option<Self> {
        let mut counts = BTreeMap::<&Machine, usize>::new();
        for machine in cuts.iter().flat_map(|&(listener, speaker)| [listener, speaker]) {
            *counts.entry(machine).or_default() += 1;
        }
        let most = counts.values().copied().max()?;
        let (blamed, others): (Vec<_>, Vec<_>) =
            counts.keys().copied().partition(|machine| counts[machine] == most);
        let reason = match others.as_slice() {
            [] => format!("the network is cut between machines {}", listed(&blamed)),
            others => format!("the network is cut between {} and {}", listed(&blamed), listed(others)),
        };
        Some(Self::of_machines(Cause::Cut, reason, blamed.into_iter().cloned().collect(), order, lineup))
    }

    /// The same stall, naming these nodes as unreachable.
    pub fn naming(mut self, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        self.unreachable.extend(nodes);
        self.unreachable.sort();
        self.unreachable.dedup();
        self
    }

    /// One stall for several: the root cause's, naming everyone but those whom only an echo names.
    pub fn root_of(mut stalls: Vec<Stall>) -> Option<Self> {
        const MOST_REASONS: usize = 3;
        // A flipped bit can make any number overflow.
        if stalls.iter().any(|stall| stall.cause == Cause::Corrupt) {
            stalls.retain(|stall| stall.cause != Cause::Diverged);
        }
        stalls.sort_by_key(|stall| (stall.cause, stall.cause == Cause::Link && stall.unreachable.is_empty()));
        let mut stalls = stalls.into_iter();
        let mut root = stalls.next()?;
        for (count, stall) in stalls.filter(|stall| stall.cause != Cause::Link).enumerate() {
            if count + 1 < MOST_REASONS && root.cause > Cause::Fatal {
                root.reason = format!("{}; {}", root.reason, stall.reason);
            }
            // A flip in a sum is found by all who add it, and the first to speak need not be the one that made it.
            if (root.cause, stall.cause) == (Cause::Corrupt, Cause::Corrupt) {
                let others = stall.machines.iter().filter(|machine| !root.machines.contains(machine));
                root.machines.extend(others.cloned().collect::<Vec<_>>());
            }
            root = root.naming(stall.unreachable);
        }
        Some(root)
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

#[test]
fn an_overflow_beside_a_flipped_bit_is_its_echo() {
    let flipped = Stall::new(Cause::Corrupt, "a weight changed").naming([NodeId(3)]);
    let overflow = Stall::new(Cause::Diverged, "the loss is not finite");
    assert_eq!(Stall::root_of(vec![overflow, flipped.clone()]), Some(flipped));
}

#[test]
fn every_machine_that_found_a_flipped_bit_is_named() {
    let found_on = |name: &str| Stall { machines: vec![name.into()], ..Stall::new(Cause::Corrupt, "a sum") };
    let root = Stall::root_of(["m1", "m0", "m1"].map(found_on).into()).expect("there are stalls");
    assert_eq!(root.machines, ["m1", "m0"].map(Machine::from));
}
