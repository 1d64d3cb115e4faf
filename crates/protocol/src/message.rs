//! The messages: an agent's report, the coordinator's directive, and the view that an agent gives onlookers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;

use crate::store::Checksum;
use crate::{Ballot, Epoch, Facts, Lineup, Machine, Record, Stall};

/// An agent's word that it obeys no generation below this one. It is kept on disk, and so outlives etcd.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Promise {
    /// The generation.
    pub generation: Ballot,
    /// Its machines.
    pub lineup: Lineup,
}

/// A node's word that it has finished an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vouch {
    /// Who.
    pub node: NodeId,
    /// Which epoch.
    pub epoch: Epoch,
    /// Of its stage's weights and optimizer state, on which all the stage's replicas must agree.
    pub digest: u64,
    /// Set by the one replica that wrote the stage's shard into its machine's outbox.
    pub shard: Option<Checksum>,
    /// What it measured.
    pub facts: Facts,
}

/// How far a machine's nodes are with the promised generation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Crew {
    /// Some are loading or halting, or the promise is not on disk yet.
    #[default]
    Preparing,
    /// All wait, and the machine has just read its copy of the base through.
    Ready {
        /// The epoch to start from.
        base: Epoch,
        /// Where the nodes listen.
        addresses: Vec<(NodeId, SocketAddr)>,
    },
    /// All were started, and some have yet to reach their peers.
    Joining,
    /// All have their links.
    Running,
    /// All have written their predictions.
    Done,
}

/// All that the coordinator needs to know of a machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The order that the agent follows.
    pub order: Ballot,
    /// The highest generation that it has heard of.
    pub promise: Promise,
    /// Whether that is on its disk.
    pub promise_is_synced: bool,
    /// Whether it has started nodes under this order.
    pub has_run: bool,
    /// Its nodes.
    pub crew: Crew,
    /// What has gone wrong on the machine in this generation.
    pub faults: Vec<Stall>,
    /// The lineup's machines that it does not hear.
    pub deaf_to: Vec<Machine>,
    /// Whether one of those machines, or of its own nodes, has missed some heartbeats.
    pub uneasy: bool,
    /// Why its disk refuses writes.
    pub disk_trouble: Option<String>,
    /// For epochs of this generation that are not yet saved.
    pub vouches: Vec<Vouch>,
    /// Epochs of which it has an intact, synced copy.
    pub copies: BTreeSet<Epoch>,
    /// The `weights_sha256` of those copies that its ledger has no record of.
    pub unrecorded: BTreeMap<Epoch, String>,
    /// Epochs of which it has a bad copy.
    pub damaged: BTreeSet<Epoch>,
    /// How many records its ledger has.
    pub known: u64,
    /// How many of those are synced.
    pub synced: u64,
    /// Records that the coordinator lacks: those that it remembers from `records_from` on.
    pub records: Vec<Record>,
    /// How many records a coordinator last said that it had.
    pub records_from: Epoch,
    /// The latest epoch that any coordinator has declared saved.
    pub saved: Option<Epoch>,
    /// The submitter's promise, which breaks a tie. The machines that it heard it from may all be gone.
    pub witnessed: Promise,
    /// As the submitter last said.
    pub has_leave: bool,
}

/// Where a generation stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Nodes halt and wait.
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
    /// The goal is reached.
    Finished,
    /// The run cannot go on. The directive's stall says why.
    Failed,
}

/// Where to get an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// From whoever submitted the job, who has the initial weights.
    Submitter,
    /// From any one of these machines' copies.
    Copies(Vec<Machine>),
    /// Stage by stage, from the outboxes of the generation that has just computed it.
    Outboxes(Vec<(Machine, Checksum)>),
}

/// What a machine should do about copies and old records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chores {
    /// Epochs to get and sync.
    pub fetch: Vec<(Epoch, Source)>,
    /// Epochs to remove.
    pub discard: Vec<Epoch>,
    /// Whom to ask for the next records, if it lags by more than the coordinator remembers.
    pub recall: Vec<Machine>,
}

/// The state of the run as a whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// The generation. Zero while a new coordinator only asks for reports.
    pub promise: Promise,
    /// Where the coordinator runs.
    pub host: Option<Machine>,
    /// Rises with each change and each heartbeat, so that whoever hears it second-hand can tell new from old.
    pub sequence: u64,
    /// Where it stands.
    pub phase: Phase,
    /// Whether the nodes run, and all have their links.
    pub joined: bool,
    /// Whether any of its machines has missed some heartbeats, or says that another has.
    pub uneasy: bool,
    /// What holds it up, or once it runs, what last did.
    pub stall: Option<Stall>,
    /// The latest epoch that the user may be told is saved.
    pub saved: Option<Epoch>,
}

/// All that the coordinator wants of a machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    /// The same for every machine.
    pub standing: Standing,
    /// Every node's address, by id, until the machine reports that it has started.
    pub peers: Vec<SocketAddr>,
    /// Its part in keeping copies.
    pub chores: Chores,
    /// How many records the coordinator has.
    pub known: u64,
    /// Records that the machine lacks.
    pub records: Vec<Record>,
}

/// How etcd looks from one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EtcdHealth {
    /// Its charter, if that has replaced another here, and else zero.
    pub refounded: Ballot,
    /// Whether it answered the last call.
    pub answers: bool,
    /// Whether the machine should have a member, and that is silent, dead, or has only just been replaced.
    pub member_down: bool,
}

/// How far an onlooker has followed the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// How many records it has.
    pub known: u64,
    /// The last epoch that it has told the user is saved.
    pub saved: Option<Epoch>,
    /// The highest generation that it has heard from, and the latest lineup, unless that is the order's first.
    pub promise: Promise,
    /// Whether the user lets the run go on without a quorum. That lapses once the nodes have run.
    pub has_leave: bool,
}

/// What an agent tells onlookers, who must learn of a stall even when it is the coordinator that is lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// The order that it follows.
    pub order: Ballot,
    /// What its coordinator last said, unless that has been lost.
    pub standing: Option<Standing>,
    /// The latest lineup that it knows. This is on its disk, and so is known before there is a coordinator.
    pub lineup: Lineup,
    /// The lineup's machines that it does not hear.
    pub deaf_to: Vec<Machine>,
    /// What has befallen its own nodes, and in which generation. The coordinator may be unable to hear of it.
    pub fault: Option<(Ballot, Stall)>,
    /// Whether it has started nodes under that order.
    pub has_run: bool,
    /// Each node whose present process has been started, and the generation in which it first was.
    pub started: Vec<(NodeId, Ballot)>,
    /// Its nodes that have missed some heartbeats.
    pub quiet: Vec<NodeId>,
    /// Whether one of those machines, or of its own nodes, has missed some heartbeats.
    pub uneasy: bool,
    /// How etcd looks from there.
    pub etcd: EtcdHealth,
    /// Rises about once a second while its disk works.
    pub disk_signs: u64,
    /// Whether its device has been seen to count writes. Then the signs go on however slow it is.
    pub has_odometer: bool,
    /// How many records it has synced.
    pub synced: u64,
    /// The latest epoch that any coordinator has declared saved.
    pub saved: Option<Epoch>,
    /// Records that the onlooker lacks.
    pub records: Vec<Record>,
}
