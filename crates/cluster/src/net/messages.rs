//! What is in each kind of message.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;
use stratum_protocol::agent::Inheritance;
use stratum_protocol::{AssignmentId, Directive, Epoch, Heartbeat, Machine};

use super::{Contact, Roster};

/// The sender of the messages on a connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Caller {
    /// Its machine.
    pub name: Machine,
    /// Where to write back. An unspecified IP address stands for the one that the connection comes from.
    pub contact: Contact,
}

/// A sender's whole state, as it concerns the receiver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// From an agent to the coordinator.
    Heartbeat(Heartbeat),
    /// From the coordinator to an agent.
    Directive(Directive),
    /// From the submitter to an agent.
    Follow(Follow),
    /// From an agent to the submitter, or while it knows of none, to the address that it was told to join.
    Status(Status),
}

/// The submitter's state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follow {
    /// Its assignment, or zero while it only looks.
    pub assignment: AssignmentId,
    /// The first epoch of which it has no record.
    pub known: Epoch,
    /// Whether it keeps the run's log.
    pub has_log: bool,
    /// The last epoch that it has told the user is saved.
    pub reported: Option<Epoch>,
    /// Whether no later one can have been saved unseen.
    pub knows_latest: bool,
    /// The epoch up to which `recompute_every` needs nothing more.
    pub checked: Epoch,
    /// Whether it has all that it wants of the agents.
    pub done: bool,
    /// What this machine is to fetch from it.
    pub inheritance: Option<Inheritance>,
    /// Whether it misses this machine's statuses, and so cannot log what they tell.
    #[serde(default)]
    pub is_unheard: bool,
    /// When it [started](super::Contact::started), if it is a `stratum train` that follows the run.
    pub trains_since: Option<u64>,
    /// See [`Heartbeat::dead`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dead: Vec<stratum_protocol::Machine>,
}

/// A machine, as the submitter sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The protocol's part.
    pub heartbeat: Heartbeat,
    /// The id of its assignment's [origin](stratum_protocol::RunSpec::origin).
    pub origin: Option<AssignmentId>,
    /// Where a member of etcd would listen there.
    pub etcd: MemberAddresses,
    /// Tells that member's folder from the machine's earlier and later ones.
    pub etcd_folder: u64,
    /// Its processes.
    pub processes: Vec<Started>,
    /// Its nodes' latest epochs.
    pub usage: Vec<Usage>,
    /// Whether its agent ends once the submitter is done.
    pub exits_when_done: bool,
    /// That of its assignment, and so of its epochs.
    #[serde(default)]
    pub lineage: crate::identity::Lineage,
    /// The latest [`Follow::trains_since`] of the commands that it hears.
    pub newest_train: Option<u64>,
    /// The last epoch that any submitter has told the user of, since the agent started.
    pub reported: Option<Epoch>,
}

/// Where a member of etcd listens.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberAddresses {
    /// For other members.
    pub peer: SocketAddr,
    /// For clients.
    pub client: SocketAddr,
}

/// What a process that cannot reach etcd asks any other for, to find its way into the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    /// The assignment in force.
    pub assignment: AssignmentId,
    /// Where etcd's members listen for clients.
    pub etcd: Vec<SocketAddr>,
    /// Where the agents listen.
    pub roster: Roster,
    /// Where an agent last knew the submitter to listen.
    #[serde(default)]
    pub submitter: Option<SocketAddr>,
    /// The network that the job names.
    #[serde(default)]
    pub interface: Option<stratum_job::Network>,
    /// Set by a submitter that would take seconds to send the assignment to every machine.
    #[serde(default)]
    pub is_heavy: bool,
}

/// A running process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Started {
    /// What it is.
    pub part: Part,
    /// Its id on its machine.
    pub pid: u32,
    /// Where it listens.
    pub address: SocketAddr,
}

/// What a process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Part {
    /// A node.
    Node(NodeId),
    /// Anything else.
    Service(Service),
}

/// A process that is no node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Service {
    /// A machine's agent.
    Agent,
    /// The coordinator.
    Coordinator,
    /// A member of etcd.
    Etcd,
}

/// What a node used in an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The node.
    pub node: NodeId,
    /// The epoch.
    pub epoch: Epoch,
    /// Its largest resident size so far.
    pub peak_bytes: u64,
    /// Bytes that it sent, by the plan's number for the machine that they went to.
    pub bytes_sent: BTreeMap<u32, u64>,
    /// Its seconds, by kind of work.
    pub seconds: BTreeMap<String, f64>,
}
