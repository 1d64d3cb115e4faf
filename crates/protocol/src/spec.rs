//! What the user has asked of the cluster, and the names and numbers that the protocol counts in.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_base::timeouts::{REPLACE_AFTER, SILENCE};
use stratum_base::{Cadence, NodeId, Room, ThirdHolders};

use crate::{CommitLog, Heartbeat, Leeway, Phase, Record, RunState};

/// An epoch's number. Epoch 0 is the initial weights.
pub type Epoch = u64;

/// A machine's name.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Arc<str>", into = "Arc<str>")]
pub struct Machine {
    /// Tells most names apart without reading them, as lists of a thousand are often searched.
    checksum: u32,
    name: Arc<str>,
}

impl Machine {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.name
    }
}

impl From<&str> for Machine {
    fn from(name: &str) -> Self {
        Arc::<str>::from(name).into()
    }
}

impl From<Arc<str>> for Machine {
    fn from(name: Arc<str>) -> Self {
        Self { checksum: crc32fast::hash(name.as_bytes()), name }
    }
}

impl From<Machine> for Arc<str> {
    fn from(machine: Machine) -> Self {
        machine.name
    }
}

impl Ord for Machine {
    fn cmp(&self, other: &Self) -> Ordering {
        self.name.cmp(&other.name)
    }
}

impl PartialOrd for Machine {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Machine({:?})", self.name)
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.name)
    }
}

/// Numbers what users submit, so that the latest wins.
///
/// The high half counts submissions. Each command draws its low half by lot, so two commands never choose the same id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AssignmentId(pub u64);

impl AssignmentId {
    /// The id with these halves.
    pub fn new(count: u32, tiebreak: u32) -> Self {
        Self(u64::from(count) << 32 | u64::from(tiebreak))
    }

    /// The high half.
    pub fn count(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// The low half.
    pub fn tiebreak(self) -> u32 {
        self.0 as u32
    }

    /// An id that beats this one.
    pub fn next(self, tiebreak: u32) -> Self {
        Self::new(self.count() + 1, tiebreak)
    }
}

/// How long to train, and what to keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Training {
    /// The last epoch, and which are saved and evaluated.
    #[serde(flatten)]
    pub cadence: Cadence,
    /// Stops at the first scheduled evaluation that comes this many epochs or more after the best one.
    pub patience: Option<u64>,
    /// Whether the best epoch has the greatest validation score, and not the least validation loss.
    #[serde(default)]
    pub best_by_score: bool,
    /// How many of the latest saved epochs stay, or `None` for all.
    pub keep: Option<u64>,
    /// The multiples of this are trained again as a check, and what that needs stays until then. 0 is never.
    #[serde(default)]
    pub recompute_every: u64,
    /// The epochs up to this were taken over from another run, and would come out otherwise if they were redone.
    #[serde(default)]
    pub inherited: Epoch,
}

/// The option by which the user gives a [`Leave`].
pub const REDO: &str = "--redo-lost-epochs";

/// The user's leave to go back to an older epoch. It covers the loss that they knew of, and no later one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leave {
    /// The latest epoch when it was given.
    pub up_to: Epoch,
    /// The machines that they had been told the run was waiting for.
    pub without: Vec<Machine>,
    /// The best epoch in the run's log, by loss and by score. Its record may be lost too.
    #[serde(default)]
    pub best: [Option<Epoch>; 2],
    /// The last epoch in that log.
    #[serde(default)]
    pub logged: Epoch,
}

impl Leave {
    /// The log's best epoch, by the measure that `training` goes by.
    pub fn best_for(&self, training: &Training) -> Option<Epoch> {
        self.best[usize::from(training.best_by_score)]
    }

    /// Has a `record` that is made again name that, though the job may now evaluate epochs that the log has no scores of.
    pub fn hold_to_log(&self, record: &mut Record, previous: &Record, training: &Training) {
        match self.best_for(training) {
            Some(best) if best == record.epoch => {
                record.best = record.facts.scores.best_with(None, best, training.best_by_score)
            }
            Some(best)
                if record.epoch <= self.logged
                    && previous.best_epoch() == Some(best)
                    && previous.best_revision == record.best_revision =>
            {
                record.best = previous.best
            }
            _ => {}
        }
    }
}

/// What the nodes are to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    /// Train, saving every epoch.
    Train(Training),
    /// Make one pass with a saved epoch's weights.
    Predict(Epoch),
    /// Nothing: the user has stopped the run. Copies are still looked after.
    #[default]
    Rest,
}

/// The part of an assignment that the protocol acts on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunSpec {
    /// Agents follow the highest that they have seen.
    pub id: AssignmentId,
    /// What to do.
    pub goal: Goal,
    /// How many machines must hold an epoch.
    pub copies: usize,
    /// For which epochs the plan has room on a third.
    #[serde(default)]
    pub third_holders: ThirdHolders,
    /// Whether epoch 0 was taken over from another run, so that it cannot be made again.
    #[serde(default)]
    pub is_inherited: bool,
    /// The plan's number of stages. Each has at least one shard in an epoch.
    pub stages: u32,
    /// The nodes of each of the plan's machines. A slot keeps its nodes when its machine is replaced.
    pub slots: Vec<Vec<NodeId>>,
    /// What each slot takes of its machine. A spare that has less does not get it.
    #[serde(default)]
    pub needs: Vec<Room>,
    /// The machine that first fills each slot.
    pub machines: Vec<Machine>,
    /// Set if the machines may do without some of their number while no command is there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leeway: Option<Leeway>,
    /// Set if they have made this assignment by themselves. It has the id of the last that a command issued, and
    /// the slots of the last plan, which they grow back to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Box<RunSpec>>,
    /// Machines without a slot that are known to the run, and so may hold copies.
    pub others: Vec<Machine>,
    /// Those of its machines and others that have yet to take part, as far as the coordinator's own machine knows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub newcomers: Vec<Machine>,
    /// Machines that the user has named as gone for good, whether or not each [still is](Self::is_gone).
    #[serde(default)]
    pub gone: Vec<Machine>,
    /// Those of them that have been back since. Unlike all else, this grows under one id. Earlier releases left it unset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returned: Option<BTreeSet<Machine>>,
    /// The fewest slots of any earlier plan that machines beyond a cut may still be training on.
    #[serde(default)]
    pub earlier_slots: Option<usize>,
    /// If etcd was founded for a run that had one, the machines that may still follow that. Nothing is trained while
    /// enough of them have not left it.
    #[serde(default)]
    pub rivals: Vec<Machine>,
    /// Set if the run may go back behind a saved epoch.
    #[serde(default)]
    pub leave: Option<Leave>,
    /// The latest epoch that the user has been told is saved. The run never silently restarts below it.
    pub reported: Option<Epoch>,
    /// The job's `replace_after_seconds`, if it sets that.
    pub replace_after: Option<Duration>,
    /// How long the planner expects an epoch to take. It stands in until one has been saved.
    #[serde(default)]
    pub planned_epoch_seconds: f64,
    /// Whether etcd is the site's own, and not run by the agents.
    #[serde(default)]
    pub site_etcd: bool,
}

impl RunSpec {
    /// The nodes that `placement`, a machine for each slot, puts on `machine`.
    pub fn nodes_on(&self, placement: &[Machine], machine: &Machine) -> &[NodeId] {
        let slot = placement.iter().position(|filled| filled == machine);
        slot.and_then(|slot| self.slots.get(slot)).map_or(&[], Vec::as_slice)
    }

    /// The machine on which `placement` puts `node`.
    pub fn host_of<'a>(&self, placement: &'a [Machine], node: NodeId) -> Option<&'a Machine> {
        placement.get(self.slots.iter().position(|nodes| nodes.contains(&node))?)
    }

    /// Each node's slot, for looking up many.
    pub(crate) fn slot_by_node(&self) -> BTreeMap<NodeId, usize> {
        self.slots
            .iter()
            .enumerate()
            .flat_map(|(slot, nodes)| nodes.iter().map(move |&it| (it, slot)))
            .collect()
    }

    /// How long a stall is waited out before what causes it is replaced.
    ///
    /// Giving up costs about an epoch, so by default a run waits for as long as its last one took, which includes the
    /// silence before the stall was told. Whatever happens then, it loses at most twice what it would have with hindsight.
    pub fn patience(&self, commit_log: &CommitLog) -> Duration {
        self.replace_after
            .unwrap_or(REPLACE_AFTER.max(self.between_saves(commit_log).saturating_sub(SILENCE)))
    }

    /// How long the nodes take from one saved epoch to the next.
    pub fn between_saves(&self, commit_log: &CommitLog) -> Duration {
        let took = |latest: &Record| latest.facts.seconds * (latest.skipped + 1) as f64;
        let trained = commit_log.latest().filter(|latest| latest.epoch > 0);
        Duration::try_from_secs_f64(trained.map_or(self.planned_epoch_seconds, took)).unwrap_or_default()
    }

    /// Those of its machines, and of the `others`, that do not answer.
    pub fn silent<'a>(
        &'a self,
        others: impl Iterator<Item = &'a Machine>,
        answers: impl Fn(&Machine) -> bool,
    ) -> Vec<Machine> {
        let known = BTreeSet::from_iter(others.chain(&self.machines).chain(&self.others));
        known.into_iter().filter(|machine| !answers(machine)).cloned().collect()
    }

    /// The fewest machines that could be saving epochs beyond a cut, given what a coordinator has said of this assignment.
    ///
    /// Only once nodes have started under it is every earlier plan fenced off.
    pub fn fewest_slots(&self, run: Option<&RunState>) -> usize {
        let (own, has_started) = (
            self.least_machines(),
            run.is_some_and(|run| {
                matches!(run.phase, Phase::Running { .. } | Phase::Finishing | Phase::Finished)
            }),
        );
        match self.goal {
            Goal::Train(_) if has_started => own,
            Goal::Predict(_) => self.earlier_slots.unwrap_or(own),
            _ => self.earlier_slots.map_or(own, |earlier| earlier.min(own)),
        }
    }

    /// Whether so many machines could save epochs by themselves. A commit needs one in every slot.
    pub fn could_run_on(&self, machines: usize) -> bool {
        machines >= self.least_machines()
    }

    /// Whether `machine` has been part of the run, and by its `heartbeat` is back with an empty disk.
    ///
    /// It may have helped a silent machine to save epochs, of which only that one now knows.
    pub fn is_emptied(&self, machine: &Machine, heartbeat: &Heartbeat) -> bool {
        heartbeat.stored.is_empty()
            && (self.machines.contains(machine) || self.others.contains(machine))
            && !self.newcomers.contains(machine)
    }

    /// Whether `epoch` is to outlive both of its two copies, given a third machine. It `is_older` unless it is the latest or a best.
    ///
    /// A run on two machines gives a spare no copy, but of a spread epoch that is not older.
    pub fn wants_third_holder(&self, epoch: Epoch, is_older: bool, is_spread: bool) -> bool {
        let has_three = self.slots.len() > 2;
        self.copies == 2
            && match (is_older, is_spread) {
                (true, _) => {
                    self.third_holders == ThirdHolders::Kept && has_three && (epoch > 0 || self.is_inherited)
                }
                (false, true) => self.third_holders > ThirdHolders::Unspread && epoch > 0,
                (false, false) => has_three && epoch > 0,
            }
    }

    /// How many nodes the plan has.
    pub fn node_count(&self) -> usize {
        self.slots.iter().map(Vec::len).sum()
    }
}
