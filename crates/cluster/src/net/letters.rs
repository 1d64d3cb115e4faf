//! What is in each kind of letter.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;
use stratum_protocol::charter::{Charter, Seat};
use stratum_protocol::{Ballot, Directive, Epoch, Machine, Report, Seen, View};

use super::{Contact, Gossip};

/// What kind of process a letter is from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// A machine's agent.
    Agent,
    /// A coordinator.
    Coordinator,
    /// `stratum train` or `stratum predict`.
    Submitter,
}

/// The sender of the letters on a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Caller {
    /// Its kind.
    pub role: Role,
    /// Its machine.
    pub name: Machine,
    /// Where to write back. An unspecified IP address stands for the one that the link comes from.
    pub contact: Contact,
}

/// A sender's whole state, as it concerns the receiver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it is boxed whole")]
pub enum Letter {
    /// From each agent to every other, and to the address that it was told to join.
    Beat(Beat),
    /// From an agent to the coordinator.
    Report(Report),
    /// From the coordinator to an agent.
    Directive(Directive),
    /// From the submitter to an agent.
    Follow(Follow),
    /// From an agent to the submitter.
    Sight(Sight),
}

/// What agents keep each other up to date on, with or without a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beat {
    /// The order that the sender follows. Whoever has an older one asks it for the assignment.
    pub order: Ballot,
    /// The machines that it knows.
    pub gossip: Gossip,
    /// Those that it hears and that have no slot. They may have been cut off, and not know whom to write to.
    pub spares: Vec<Machine>,
    /// The etcd cluster that it knows.
    pub charter: Charter,
    /// Itself, as a possible member.
    pub seat: Seat,
    /// Its member of that cluster.
    pub member: Membership,
    /// Whether etcd answered its last call.
    pub etcd_answers: bool,
}

/// An agent's part in the bundled etcd.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Membership {
    /// It has no seat, or has yet to take it.
    #[default]
    None,
    /// Its member's process is there.
    Running {
        /// Its id.
        pid: u32,
        /// Where it listens for clients.
        address: SocketAddr,
        /// Whether it has stopped answering.
        silent: bool,
    },
    /// It has a seat but has lost its member, and can only get one by joining the others.
    Lost,
}

/// The submitter's state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follow {
    /// Its order, or zero while it only looks.
    pub order: Ballot,
    /// The machines that it knows.
    pub gossip: Gossip,
    /// How far it has followed that order.
    pub seen: Option<Seen>,
    /// Whether it has all that it wants of the agents.
    pub done: bool,
}

/// A machine, as the submitter sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sight {
    /// The protocol's part.
    pub view: View,
    /// The machines that it knows.
    pub gossip: Gossip,
    /// As in its [`Beat`].
    pub spares: Vec<Machine>,
    /// Its processes.
    pub processes: Vec<Started>,
    /// Its nodes' latest epochs.
    pub usage: Vec<Usage>,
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
