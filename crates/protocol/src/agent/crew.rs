//! The nodes of one machine: starting them, watching them, and collecting what they vouch for.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use stratum_base::NodeId;

use super::Work;
use crate::{Ballot, Cause, Crew, Epoch, Machine, SILENCE, Stall, Time, Vouch};

/// The least time between two starts of one node.
const RESPAWN: Duration = Duration::from_millis(500);

/// A node that fails by itself this often, with no epoch saved in between, will not do better next time.
const MOST_STRIKES: u32 = 5;

/// Those who supply tiles may be starting too, as after a blackout. This long, their absence is no fault.
const SUPPLY_PATIENCE: Duration = Duration::from_secs(5);

/// Enough to find the root of a stall in.
const MOST_FAULTS: usize = 64;

/// What a node has said or done.
#[derive(Clone, Debug, PartialEq)]
pub enum NodeEvent {
    /// Its process is running.
    Alive,
    /// It has loaded, and listens here.
    Ready(SocketAddr),
    /// It has all its links for this generation.
    Joined(Ballot),
    /// It has finished an epoch of this generation.
    Vouched(Ballot, Vouch),
    /// It has written this generation's predictions.
    Predicted(Ballot),
    /// It has given up.
    Fault {
        /// On which generation, or `None` if it could not even load.
        generation: Option<Ballot>,
        /// The kind of trouble.
        cause: Cause,
        /// The other end of a broken link, unless that only hung up.
        peer: Option<NodeId>,
        /// For the user.
        reason: String,
    },
    /// Its process has ended.
    Exited {
        /// Whether something else killed it.
        killed: bool,
        /// For the user, to follow the node's name.
        how: String,
    },
}

#[derive(Debug, Default)]
struct Node {
    /// `None` while there is no process, or one is still being prepared.
    heard: Option<Time>,
    spawned: bool,
    not_before: Time,
    /// When it was first tried to start this process.
    wanted_since: Option<Time>,
    address: Option<SocketAddr>,
    /// The first generation in which this process was started.
    started: Option<Ballot>,
    joined: bool,
    predicted: bool,
    strikes: u32,
}

/// The machine's nodes under one order.
#[derive(Debug)]
pub(super) struct Nodes {
    machine: Machine,
    nodes: BTreeMap<NodeId, Node>,
    /// The generation that they are running, and its latest released epoch.
    running: Option<(Ballot, Epoch)>,
    /// Nodes start once in a generation. A second start could pair a fresh node with peers in mid-epoch.
    started: bool,
    has_run: bool,
    vouches: Vec<Vouch>,
    faults: Vec<Stall>,
}

impl Nodes {
    pub fn new(machine: Machine) -> Self {
        let (nodes, vouches, faults) = Default::default();
        Self { machine, nodes, running: None, started: false, has_run: false, vouches, faults }
    }

    /// Kills every node.
    pub fn dismiss(&mut self, work: &mut Vec<Work>) {
        self.muster(Time::ZERO, &[], false, work);
    }

    /// Kills nodes that are frozen or not `wanted`, and starts those that are missing if they are `needed`.
    pub fn muster(&mut self, now: Time, wanted: &[NodeId], needed: bool, work: &mut Vec<Work>) {
        self.nodes.retain(|id, node| {
            work.extend((node.spawned && !wanted.contains(id)).then_some(Work::Kill(*id)));
            wanted.contains(id)
        });
        self.faults.retain(|fault| fault.cause != Cause::Fatal || !wanted.is_empty());
        for &id in wanted {
            let node = self.nodes.entry(id).or_default();
            if node.heard.is_some_and(|heard| now >= heard + SILENCE) {
                self.fail(
                    id,
                    Cause::Node,
                    &format!("has been silent for {} seconds", SILENCE.as_secs()),
                    false,
                    work,
                );
            } else if needed && !node.spawned && now >= node.not_before && node.strikes < MOST_STRIKES {
                (node.spawned, node.not_before) = (true, now + RESPAWN);
                node.wanted_since.get_or_insert(now);
                work.push(Work::Spawn(id));
            }
        }
    }

    pub fn on(&mut self, now: Time, id: NodeId, event: NodeEvent, work: &mut Vec<Work>) {
        let Some(node) = self.nodes.get_mut(&id).filter(|node| node.spawned) else { return };
        node.heard = Some(now);
        let current = self.running.map(|(generation, _)| generation);
        match event {
            NodeEvent::Ready(address) => node.address = Some(address),
            NodeEvent::Joined(generation) if Some(generation) == current => node.joined = true,
            NodeEvent::Vouched(generation, vouch) if Some(generation) == current => self.vouches.push(vouch),
            NodeEvent::Predicted(generation) if Some(generation) == current => node.predicted = true,
            NodeEvent::Exited { killed, how } => self.fail(id, Cause::Node, &how, !killed, work),
            NodeEvent::Fault { cause: Cause::Dataset, .. }
                if node.wanted_since.is_some_and(|since| now < since + SUPPLY_PATIENCE) =>
            {
                (node.spawned, node.heard) = (false, None);
                work.push(Work::Kill(id));
            }
            NodeEvent::Fault { generation, cause, peer, reason }
                if generation.is_none() || generation == current =>
            {
                match cause {
                    Cause::Diverged => self.blame(Stall::new(cause, reason)),
                    Cause::Link => {
                        let reason = format!("node {id} on {} gave up: {reason}", self.machine);
                        let machines = Vec::from_iter(peer.map(|_| self.machine.clone()));
                        self.blame(Stall { machines, ..Stall::new(cause, reason).naming(peer) });
                    }
                    _ => {
                        let own_fault = !matches!(cause, Cause::Disk | Cause::Dataset);
                        self.fail(id, cause, &format!("failed: {reason}"), own_fault, work);
                    }
                }
            }
            _ => {}
        }
    }

    /// Gives up on a node's process. The next starts afresh, and so trusts nothing that this one held.
    fn fail(&mut self, id: NodeId, cause: Cause, how: &str, own_fault: bool, work: &mut Vec<Work>) {
        let node = self.nodes.entry(id).or_default();
        *node = Node {
            not_before: node.not_before,
            strikes: node.strikes + u32::from(own_fault),
            ..Node::default()
        };
        work.push(Work::Kill(id));
        let reason = format!("node {id} on {} {how}", self.machine);
        let stall = match node.strikes {
            MOST_STRIKES.. => Stall::new(Cause::Fatal, format!("{reason} ({MOST_STRIKES} times in a row)")),
            _ => Stall::new(cause, reason),
        };
        self.blame(Stall { machines: vec![self.machine.clone()], ..stall.naming([id]) });
    }

    /// Notes a fault, which ends the generation.
    pub fn blame(&mut self, fault: Stall) {
        if !self.faults.contains(&fault) && (self.faults.len() < MOST_FAULTS || fault.cause <= Cause::Fatal) {
            self.faults.push(fault);
        }
    }

    /// An epoch was saved, so earlier failures were not hopeless.
    pub fn forgive(&mut self) {
        self.nodes.values_mut().filter(|node| node.strikes < MOST_STRIKES).for_each(|node| node.strikes = 0);
    }

    /// `suspects` computed something wrong in the last generation, so nothing that they hold is trusted.
    pub fn begin_generation(&mut self, suspects: &[NodeId], work: &mut Vec<Work>) {
        self.halt(work);
        for (id, node) in
            self.nodes.iter_mut().filter(|(id, node)| node.started.is_some() && suspects.contains(id))
        {
            *node = Node::default();
            work.push(Work::Kill(*id));
        }
        self.started = false;
        self.faults.retain(|fault| fault.cause == Cause::Fatal);
    }

    pub fn start(&mut self, generation: Ballot, base: Epoch) {
        (self.running, self.started, self.has_run) = (Some((generation, base)), true, true);
        for node in self.nodes.values_mut() {
            (node.started, node.joined, node.predicted) = (node.started.or(Some(generation)), false, false);
        }
    }

    pub fn halt(&mut self, work: &mut Vec<Work>) {
        if self.running.take().is_some() {
            self.vouches.clear();
            work.push(Work::Halt);
        }
    }

    pub fn release(&mut self, epoch: Epoch, work: &mut Vec<Work>) {
        if let Some((_, released)) = self.running.as_mut().filter(|(_, released)| *released < epoch) {
            *released = epoch;
            self.vouches.retain(|vouch| vouch.epoch > epoch);
            work.push(Work::Release(epoch));
        }
    }

    /// How far the nodes are, given the epoch that the machine could start them from.
    pub fn crew(&self, base: Option<Epoch>) -> Crew {
        if self.running.is_some() {
            return match self.nodes.values().all(|node| node.joined) {
                _ if self.nodes.values().all(|node| node.predicted) => Crew::Done,
                true => Crew::Running,
                false => Crew::Joining,
            };
        }
        let addresses: Option<Vec<_>> =
            self.nodes.iter().map(|(&id, node)| Some((id, node.address?))).collect();
        match (base, addresses) {
            (Some(base), Some(addresses)) if self.is_untouched() => Crew::Ready { base, addresses },
            _ => Crew::Preparing,
        }
    }

    /// Whether nothing has happened to the nodes in this generation.
    pub fn is_untouched(&self) -> bool {
        !self.started && self.faults.is_empty()
    }

    /// Those that have not been heard for `span`.
    pub fn quiet(&self, now: Time, span: Duration) -> Vec<NodeId> {
        let is_quiet = |node: &Node| node.heard.is_some_and(|heard| now >= heard + span);
        self.nodes.iter().filter(|(_, node)| is_quiet(node)).map(|(&id, _)| id).collect()
    }

    pub fn started(&self) -> Vec<(NodeId, Ballot)> {
        self.nodes.iter().filter_map(|(&id, node)| Some((id, node.started?))).collect()
    }

    pub fn has_run(&self) -> bool {
        self.has_run
    }

    pub fn vouches(&self) -> &[Vouch] {
        &self.vouches
    }

    pub fn faults(&self) -> &[Stall] {
        &self.faults
    }
}
