//! What the user has asked of the cluster, and the names and numbers that the protocol counts in.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;

use crate::{Ledger, Lineup};

/// An epoch's number. Epoch 0 is the initial weights.
pub type Epoch = u64;

/// A machine's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Machine(Arc<str>);

impl Machine {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Machine {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Numbers generations, orders and etcd clusters, so that the latest wins.
///
/// The high half counts rounds. The low half is random, so two processes that cannot hear each other still
/// never choose the same ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Ballot(pub u64);

impl Ballot {
    /// A ballot that beats this one.
    pub fn next(self, tiebreak: u32) -> Self {
        Self((self.round() + 1) << 32 | u64::from(tiebreak))
    }

    /// The part that people care about.
    pub fn round(self) -> u64 {
        self.0 >> 32
    }
}

/// How long to train, and what to keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Training {
    /// The last epoch.
    pub epochs: Epoch,
    /// Epochs between scheduled evaluations.
    #[serde(default)]
    pub eval_every: u64,
    /// Stops at the first of those that comes this many epochs or more after the one of least loss.
    pub patience: Option<u64>,
    /// How many of the latest epochs stay, or `None` for all.
    pub keep: Option<u64>,
    /// The user's leave to go back to an older epoch, if no copy of the latest is left.
    pub redo_lost: bool,
}

/// What the nodes are to do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    /// Train, saving every epoch.
    Train(Training),
    /// Make one pass with a saved epoch's weights.
    Predict(Epoch),
    /// Nothing: the user has stopped the run. Copies are still looked after.
    Rest,
}

/// The part of a job that the protocol acts on. Each `stratum train` that changes something issues a new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// Agents follow the highest that they have seen.
    pub id: Ballot,
    /// What to do.
    pub goal: Goal,
    /// How many machines must hold an epoch.
    pub copies: usize,
    /// The plan's number of stages, and so of shards in an epoch.
    pub stages: u32,
    /// The nodes of each of the plan's machines. A slot keeps its nodes when its machine is replaced.
    pub slots: Vec<Vec<NodeId>>,
    /// The machine that first fills each slot.
    pub machines: Vec<Machine>,
    /// Machines without a slot that are known to the run, and so may hold copies.
    pub others: Vec<Machine>,
    /// The latest epoch that the user has been told is saved. The run never silently restarts below it.
    pub reported: Option<Epoch>,
    /// How long a machine may be unfit before a spare takes its slot.
    pub replace_after: Duration,
    /// How many of the latest records each process remembers. It is no part of the job, and only tests change it.
    #[serde(skip, default = "usual_recent_records")]
    pub recent_records: u64,
}

fn usual_recent_records() -> u64 {
    Ledger::RECENT
}

impl Order {
    /// The nodes that `lineup` puts on `machine`.
    pub fn nodes_on(&self, lineup: &Lineup, machine: &Machine) -> &[NodeId] {
        let slot = lineup.machines.iter().position(|filled| filled == machine);
        slot.and_then(|slot| self.slots.get(slot)).map_or(&[], Vec::as_slice)
    }

    /// Whether the user has given leave to go on without epochs that were, or may have been, saved.
    pub fn may_redo(&self) -> bool {
        matches!(self.goal, Goal::Train(training) if training.redo_lost)
    }

    /// Whether it may begin with most machines gone. A prediction saves nothing, so it needs nobody's leave.
    pub fn waives_quorum(&self) -> bool {
        self.may_redo() || matches!(self.goal, Goal::Predict(_))
    }

    /// How many nodes the plan has.
    pub fn node_count(&self) -> usize {
        self.slots.iter().map(Vec::len).sum()
    }
}

#[test]
fn the_empty_lineup_of_a_wiped_machine_fills_no_order() {
    let order = Order {
        id: Ballot(7),
        goal: Goal::Rest,
        copies: 1,
        stages: 1,
        slots: vec![vec![NodeId(0)]],
        machines: vec!["first".into()],
        others: Vec::new(),
        reported: None,
        replace_after: Duration::ZERO,
        recent_records: Ledger::RECENT,
    };
    let (wiped, first) = (Lineup::default(), order.first_lineup());
    let later = Lineup { since: Ballot(9), machines: vec!["spare".into()], ..first.clone() };
    assert_eq!(order.latest_lineup([&wiped].into_iter()), first);
    assert_eq!(order.latest_lineup([&later, &wiped, &first].into_iter()), later);
}
