//! The two messages: an agent's heartbeat, and the coordinator's directive.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_base::timeouts::LATE;
use stratum_base::{NodeId, Rack, Room};

use crate::store::{Checksum, LocalShards, LocalState};
use crate::{AssignmentId, Epoch, Facts, Location, Machine, Origin, Record, Resizing, Share, Spread, Stall};

/// Counts the starts and the ends of the nodes' work. etcd holds the current one.
pub type GenerationId = u64;

/// A coordinator's id, and how often it has called the roll.
pub type Roll = (u64, u64);

/// A node's word that it has finished an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochAck {
    /// Who.
    pub node: NodeId,
    /// Which epoch.
    pub epoch: Epoch,
    /// Of its stage's weights and optimizer state, on which all the stage's replicas must agree.
    pub digest: u64,
    /// Set if the node wrote a shard into its machine's outbox.
    pub shard: Option<Checksum>,
    /// Whether that only repeats the shard of its stage's writer, which is on another machine.
    pub is_replica: bool,
    /// What it measured.
    pub facts: Facts,
}

/// Identifies what a machine holds in memory. It changes whenever any of that is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// Tells this agent from the machine's earlier and later ones.
    pub agent: u64,
    /// How many failures its nodes have had.
    pub failures: u64,
}

/// A node has died, or has given up on its generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// The machine's count of failures, this one included.
    pub serial: u64,
    /// What to tell the user.
    pub stall: Stall,
    /// How often this node has failed, other than by being killed, since an epoch was last committed.
    pub strikes: u32,
}

/// How far a machine's nodes are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum NodesState {
    /// Some are loading or have failed, or the machine is still catching up.
    #[default]
    Preparing,
    /// All wait, and the machine has just read its copy of this epoch through, or gathered what they need of it.
    Ready(Epoch),
    /// All were started, and some have yet to reach their peers.
    Connecting,
    /// All have their connections.
    Running,
    /// All have written their predictions.
    Done,
}

/// Something whose signs of life an agent listens for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    /// One of its nodes.
    Node(NodeId),
    /// Its disk.
    Disk,
    /// A file that one of its nodes reads or writes: of the dataset, or on the machine's disk.
    File(NodeId),
    /// A node that one of its own has a connection with, and that node's address.
    Link(NodeId, SocketAddr),
    /// A machine from which it is fetching a new checkpoint.
    Peer(Machine),
    /// etcd, in which it renews its lease.
    Etcd,
    /// The coordinator.
    Coordinator,
}

/// What a machine has on its disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    /// Why the disk refuses writes, if it does.
    pub error: Option<String>,
    /// Epochs of which it has an intact, synced copy.
    pub copies: BTreeSet<Epoch>,
    /// Which shards those have that are of spread epochs.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shares: BTreeMap<Epoch, Share>,
    /// The `weights_sha256` of those copies that it has no record of.
    pub uncommitted: BTreeMap<Epoch, String>,
    /// Epochs of which it has a bad copy, or bad shards beside its share.
    pub damaged: BTreeSet<Epoch>,
    /// Epochs of which it has a copy that gives errors of reading. That is no verdict, and it keeps trying.
    pub unreadable: BTreeSet<Epoch>,
    /// Its own nodes' shards of the latest epochs and the best.
    pub local: BTreeMap<Epoch, LocalState>,
    /// Whether such errors have kept it from finding all of its copies and records.
    pub is_partial: bool,
    /// Whether a new epoch has kept failing to come.
    pub cannot_fetch: bool,
    /// The last few copies that it has restored, each with the count of all so far.
    pub repaired: Vec<(u64, Epoch)>,
    /// The first epoch of which it has no record.
    pub known: Epoch,
    /// The first epoch of which it has no synced record.
    pub synced: Epoch,
}

impl Stored {
    /// Whether it has been read, and has no record.
    pub fn is_empty(&self) -> bool {
        self.known == 0 && !self.is_partial
    }

    /// The epochs of which it has a copy of any kind.
    pub fn epochs(&self) -> impl Iterator<Item = Epoch> {
        self.copies.iter().chain(&self.damaged).chain(&self.unreadable).copied()
    }

    /// Set if it has a good copy of `epoch`, to its share if that is spread.
    pub fn copy_of(&self, epoch: Epoch) -> Option<Option<&Share>> {
        self.copies.contains(&epoch).then(|| self.shares.get(&epoch))
    }

    /// The epochs of which it has good local shards.
    pub fn good_local(&self) -> impl Iterator<Item = Epoch> {
        self.local.iter().filter(|(_, it)| matches!(it, LocalState::Good(_))).map(|(&epoch, _)| epoch)
    }

    /// Whether it has a copy of `epoch` of any kind.
    pub fn has(&self, epoch: Epoch) -> bool {
        [&self.copies, &self.damaged, &self.unreadable].iter().any(|epochs| epochs.contains(&epoch))
    }
}

/// All that is true of a machine. The coordinator and the submitter both get it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The assignment that the agent follows.
    pub assignment: AssignmentId,
    /// The machines that this names as gone, and that the agent knows to have been back since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub returned: BTreeSet<Machine>,
    /// What it holds in memory.
    pub incarnation: Incarnation,
    /// Its host, if it can tell.
    pub location: Option<Location>,
    /// Its rack, if it was told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<Rack>,
    /// What it had for the run when it last had no nodes. An emulated machine has nothing of its own.
    pub room: Option<Room>,
    /// Whether, as a spare, it has ever held much of the run and had less disk free than a slot needs.
    #[serde(default)]
    pub is_outgrown: bool,
    /// Whether it has tiles that the run may be unable to get elsewhere.
    #[serde(default)]
    pub has_tiles: bool,
    /// Whether, by `run`, it has yet to fetch tiles that machines with notice may be the last to have.
    #[serde(default)]
    pub lacks_tiles: bool,
    /// What a coordinator last said, under that assignment.
    pub run: Option<Arc<RunState>>,
    /// What has been silent for a while, and for how long.
    pub silences: Vec<(Part, Duration)>,
    /// How long no work has moved on the machine, or zero if that is only moments.
    pub still_for: Duration,
    /// Whether data moves between its nodes and others, or links between them are being made.
    pub is_exchanging: bool,
    /// Whether its nodes are making their links, and have made one a moment ago.
    pub is_joining: bool,
    /// The nodes that pause again and again, alone or with their agent, and for how long each has since an epoch was last
    /// committed. They need never be late, and hold up no save.
    pub crawling: Vec<(NodeId, Duration)>,
    /// The ports of its nodes that do not answer its own calls.
    pub walled: Vec<SocketAddr>,
    /// Whether it reaches other machines only in small packets.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub loses_large_packets: bool,
    /// Whether its agent or a node was away a moment ago, for a listener that has not seen that.
    pub is_just_back: bool,
    /// Likewise, whether it has only just found etcd or a coordinator.
    #[serde(default)]
    pub is_newly_led: bool,
    /// Whether it has had notice.
    pub is_leaving: bool,
    /// If so, the last epoch that it has the time to finish, or zero.
    pub stays_for: Epoch,
    /// Whether its member of etcd is running, if it has one.
    pub etcd_member: Option<bool>,
    /// If it has all that it needs to vote there: the machines that do, as far as it knows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub etcd_voters: Vec<Machine>,
    /// Whether, as far as it knows, a member of etcd has yet to be replaced or to catch up.
    pub etcd_is_changing: bool,
    /// How far its nodes are in the generation of `run`.
    pub nodes: NodesState,
    /// Where those that have loaded listen.
    pub addresses: Vec<(NodeId, SocketAddr)>,
    /// The latest failure of each that has had one, and of the machine itself.
    pub failures: Vec<Failure>,
    /// The last epoch of this generation that has left the outbox.
    pub released: Epoch,
    /// For the epochs after that.
    pub acks: Vec<EpochAck>,
    /// The last roll call that it and all its nodes have answered.
    pub roll: Roll,
    /// What is on its disk.
    pub stored: Stored,
    /// The latest epoch that it knows to have been declared saved.
    pub saved: Option<Epoch>,
    /// Whether it has that from someone who knew it to be the latest, which no disk can say of itself.
    pub knows_latest: bool,
    /// Whether `saved` takes in the run's log, which has every epoch that was announced.
    pub knows_log: bool,
    /// The machines that the scheduler has found dead, by the word of a command that is there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dead: Vec<Machine>,
    /// What it has learnt from the job's backup.
    pub backup: crate::backup::BackupWord,
    /// The epoch up to which `recompute_every` needs nothing more, by a submitter's word or for want of room.
    pub checked: Epoch,
    /// How long its agent has run at most, while that is too short for the machine to have been missed before.
    pub uptime: Option<Duration>,
    /// The first generation that its agent was told of.
    pub first_generation: Option<GenerationId>,
    /// The highest generation that it has heard of, under any assignment.
    pub highest_generation: GenerationId,
    /// The records that it remembers from `records_from` on, which the receiver lacks.
    pub records: Vec<Record>,
    /// The first epoch of which the receiver last had no record.
    pub records_from: Epoch,
}

impl Heartbeat {
    /// The generation that its nodes' state and acks are about.
    pub fn generation(&self) -> GenerationId {
        self.run.as_ref().map_or(0, |run| run.generation)
    }

    /// Whether neither etcd nor the coordinator is late for it.
    pub fn is_led(&self) -> bool {
        self.silence_of(&Part::Coordinator).max(self.silence_of(&Part::Etcd)) < LATE
    }

    /// Whether it hears etcd and a coordinator that knows the latest epoch. An agent that was cut off or paused knows only what
    /// was once the latest.
    pub fn is_well_led(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.knows_latest) && self.is_led() && !self.is_just_back
    }

    /// Whether it shows that nothing later than `epoch` is saved.
    pub fn vouches_for(&self, epoch: Epoch) -> bool {
        self.is_well_led() && epoch >= self.saved.unwrap_or(0)
    }

    /// Whether its disk takes writes, and neither that nor a node's file is late.
    pub fn has_sound_disk(&self) -> bool {
        let hangs =
            |(part, length): &(Part, Duration)| matches!(part, Part::Disk | Part::File(_)) && *length >= LATE;
        self.stored.error.is_none() && !self.silences.iter().any(hangs)
    }

    /// How long it has not heard `part`, or zero if that is only moments.
    pub fn silence_of(&self, part: &Part) -> Duration {
        self.silences.iter().find(|(silent, _)| silent == part).map_or(Duration::ZERO, |&(_, length)| length)
    }
}

/// Where a run stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Nodes load and wait.
    #[default]
    Waiting,
    /// Nodes load, and machines get their copy of the saved epoch to start from.
    Preparing {
        /// That epoch.
        base: Epoch,
    },
    /// Nodes run.
    Running {
        /// The saved epoch that they started from.
        base: Epoch,
        /// The latest epoch whose shards may leave the outboxes.
        released: Epoch,
    },
    /// The last epoch is committed, and its copies are being put in order.
    Finishing,
    /// The goal is reached.
    Finished,
    /// The run cannot go on. The obstacle says why.
    Failed,
}

/// The user has let the run go back behind a saved epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    /// The epoch of which no copy is left.
    pub lost: Epoch,
    /// The one that the run goes on from.
    pub base: Epoch,
}

/// Another etcd that a run may have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rival {
    /// The one before this, which too few machines have left.
    Earlier,
    /// One that `--new-etcd` would have founded, as so many machines are absent here.
    Later,
}

/// The state of the run as a whole, as the coordinator has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunState {
    /// The generation in etcd.
    pub generation: GenerationId,
    /// Higher for each new coordinator.
    pub term: u64,
    /// Rises with each change in a term, so that whoever hears it second-hand can tell new from old.
    pub sequence: u64,
    /// Where the coordinator runs, and what tells it from others that ran there.
    pub coordinator: Option<(Machine, u64)>,
    /// The machine in each slot.
    pub placement: Vec<Machine>,
    /// Where it stands.
    pub phase: Phase,
    /// Whether the nodes make a pass, and save nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pass: bool,
    /// Whether the coordinator hears every machine that has a slot, and none tells of anything late.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hears_all: bool,
    /// What holds it up that only the coordinator can see.
    pub obstacle: Option<Stall>,
    /// The last fault that only the coordinator could see, and the generation that it ended.
    pub fault: Option<(GenerationId, Stall)>,
    /// Set while work keeps being lost, for a listener that has not seen each loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relapse: Option<Stall>,
    /// Why an earlier coordinator gave the nodes up, until this one does so too or a command asks for another try.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_failure: Option<Stall>,
    /// Machines that are due to be replaced, while there is no spare.
    pub overdue: Vec<Machine>,
    /// Those of them whose processes keep being killed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dying: Vec<Machine>,
    /// Whether it trains, and no machine hears a command that would plan for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unattended: bool,
    /// Set if the run is to shrink or grow back, while no command is there to plan for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resizing: Option<Resizing>,
    /// The machines that have had notice, each with its agent.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub leaving: BTreeMap<Machine, u64>,
    /// Those that have left after it, and have not been heard since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left: Vec<Machine>,
    /// The machines that the nodes have run without, and that are still silent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departed: Vec<Machine>,
    /// See [`Heartbeat::returned`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub returned: BTreeSet<Machine>,
    /// Rises whenever this coordinator ranks the holders of copies anew.
    #[serde(default)]
    pub ranking: u64,
    /// For machines that may soon give their slot up, the spare that gets ready to take it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub successors: BTreeMap<Machine, Machine>,
    /// The others of those machines, for which there is no spare. A plan for the rest is made ready instead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub without_successor: Vec<Machine>,
    /// The machines that keep freezing or dying, and so give way to spares.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreliable: Vec<Machine>,
    /// Those of them that have no successor, and cost the run more than their work is worth.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub burdens: Vec<Machine>,
    /// Set if this coordinator has gone back.
    pub rollback: Option<Rollback>,
    /// The latest epoch and the best, if the nodes redo them and the job would not save them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_saves: Vec<Epoch>,
    /// The latest saved epoch.
    pub saved: Option<Epoch>,
    /// The latest that `copies` machines know to be saved. While nodes train, the user is told of no later one.
    pub witnessed: Epoch,
    /// Whether enough has been heard that no later one can have been.
    pub knows_latest: bool,
    /// Set if machines beyond a cut may be saving epochs under another etcd.
    pub rival: Option<Rival>,
}

impl RunState {
    /// Whether `spare` gets ready to take a slot.
    pub fn is_successor(&self, spare: &Machine) -> bool {
        self.successors.values().any(|it| it == spare)
    }

    /// Orders states from old to new.
    pub fn version(&self) -> (GenerationId, u64, u64) {
        (self.generation, self.term, self.sequence)
    }
}

/// Where to get an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// From whoever submitted the job, who has the initial weights.
    Submitter,
    /// From any one of these machines' copies.
    Copies(Vec<Machine>),
    /// Shard by shard, from the nodes that have just computed it, by way of their machines' outboxes.
    Outboxes(Vec<(Machine, NodeId, Checksum)>),
    /// Stage by stage, from the local shards of any one of the machines that have that stage.
    Local(Vec<(Checksum, Vec<Machine>)>),
    /// Some or all of a spread epoch's shards, each from where it is.
    Spread(Spread),
}

impl Source {
    /// The machines whose outboxes it reads.
    pub fn outboxes(&self) -> Vec<&Machine> {
        match self {
            Self::Outboxes(shards) => shards.iter().map(|(machine, ..)| machine).collect(),
            Self::Spread(Spread { origins, .. }) => origins
                .iter()
                .filter_map(|(_, it)| if let Origin::Outbox(machine, ..) = it { Some(machine) } else { None })
                .collect(),
            _ => Vec::new(),
        }
    }

    /// How much it brings from outboxes to keep.
    pub fn new_bytes(&self) -> u64 {
        match self {
            Self::Outboxes(shards) => shards.iter().map(|(.., checksum)| checksum.bytes).sum(),
            Self::Spread(Spread { share, origins, .. }) => origins
                .iter()
                .filter(|(shard, _)| share.shards.contains(shard))
                .map(|(_, it)| if let Origin::Outbox(.., checksum) = it { checksum.bytes } else { 0 })
                .sum(),
            _ => 0,
        }
    }

    /// The machines whose stores it reads.
    pub fn holders(&self) -> Vec<&Machine> {
        match self {
            Self::Submitter | Self::Outboxes(_) => Vec::new(),
            Self::Copies(holders) => holders.iter().collect(),
            Self::Local(stages) => stages.iter().flat_map(|(_, holders)| holders).collect(),
            Self::Spread(Spread { origins, .. }) => origins
                .iter()
                .flat_map(|(_, it)| if let Origin::Copies(holders) = it { &holders[..] } else { &[] })
                .collect(),
        }
    }

    /// The shards that it brings, if the epoch is spread.
    pub fn share(&self) -> Option<&Share> {
        if let Self::Spread(spread) = self { Some(&spread.share) } else { None }
    }
}

/// What a machine should do about copies and old records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tasks {
    /// Epochs to get and sync.
    pub fetch: Vec<(Epoch, Source)>,
    /// Epochs to remove.
    pub discard: Vec<Epoch>,
    /// Shards of spread epochs to remove, together with any bad ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub discard_shards: Vec<(Epoch, Share)>,
    /// The spread epoch that its nodes are to start from, and whom to ask for what they need of each shard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gather: Option<(Epoch, Arc<[Vec<Machine>]>)>,
    /// Local shards to sync, and the machine's nodes that have written them, in the same order.
    pub keep_local: Vec<(LocalShards, Vec<NodeId>)>,
    /// Epochs whose local shards are to be removed.
    pub discard_local: Vec<Epoch>,
    /// Whom to ask for the next records, if it lags by more than the coordinator remembers.
    pub recall: Vec<Machine>,
}

/// All that the coordinator wants of a machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    /// The machine that it is for, and that machine's agent. No other obeys it, whoever delivers it.
    pub to: Option<(Machine, u64)>,
    /// The assignment that the coordinator serves.
    pub assignment: AssignmentId,
    /// The same for every machine.
    pub run: Arc<RunState>,
    /// Until the machine has started its nodes: the incarnation that may do so, and every node's address by id.
    pub start: Option<(Incarnation, Vec<SocketAddr>)>,
    /// The latest roll call, if it has a slot.
    pub roll: Roll,
    /// Its part in keeping copies.
    pub tasks: Tasks,
    /// Whether it has nothing to wait for, should it have notice.
    pub may_leave: bool,
    /// The first epoch of which the coordinator has no record.
    pub known: Epoch,
    /// Whether the machine is one of the few that send it those by the page.
    #[serde(default)]
    pub wants_records: bool,
    /// Records that the machine lacks.
    pub records: Vec<Record>,
}
