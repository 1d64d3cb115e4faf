//! The nodes of one machine: starting them, listening to them, and collecting their acks.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::progress::Pace;
use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE};

use super::Work;
use crate::{Cause, Epoch, EpochAck, Failure, GenerationId, Machine, NodesState, Part, Roll, Stall, Time};

/// A heartbeat has only the links that have been silent longest. Those decide whether the run is stalled, and any other is
/// told once they are back.
const MOST_LINKS_TOLD: usize = 32;

/// The pause before a failed node is started again doubles with each strike, so that trouble has time to pass.
const MOST_DOUBLINGS: u32 = 4;

/// A node that gives no sign of life for this long has paused.
const PAUSE: Duration = HEARTBEAT.saturating_mul(3);

/// The most that one pause of the whole machine counts for, so that it takes three to stall a run. A longer one is a
/// silence for whoever was not paused with it.
const LONGEST_SHARED_PAUSE: Duration = HEARTBEAT.saturating_mul(4);

/// What a node has said or done.
#[derive(Clone, Debug, PartialEq)]
pub enum NodeEvent {
    /// Its process is running, and its work goes at this pace.
    Alive(Pace),
    /// Data has moved on its links.
    Exchanged,
    /// A peer has called it for the first time in this generation.
    Greeted,
    /// It answers this roll call, and has heard every peer do so.
    Present(Roll),
    /// It has loaded, and listens here.
    Ready(SocketAddr),
    /// It has all its connections for this generation.
    Connected(GenerationId),
    /// These are all the peers in this generation that are late for it.
    Unheard(GenerationId, Vec<NodeId>),
    /// It has finished an epoch of this generation.
    Acked(GenerationId, Box<EpochAck>),
    /// It has written this generation's predictions.
    Predicted(GenerationId),
    /// It has left this generation, because a peer did.
    PeerLeft(GenerationId),
    /// It has given up.
    Failed {
        /// On which generation, or `None` if it could not even load.
        generation: Option<GenerationId>,
        /// The kind of trouble.
        cause: Cause,
        /// The other end of a connection that has failed.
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

/// A node's place on the machine, which outlasts its processes.
#[derive(Debug, Default)]
struct Node {
    process: Option<Process>,
    /// When its last process was started.
    started: Option<Time>,
    /// When it was first tried to start the next process.
    wanted_since: Option<Time>,
    strikes: u32,
    failure: Option<Failure>,
}

impl Node {
    /// Whether it last failed for want of something that is waited for, however long that takes.
    fn is_kept_waiting(&self) -> bool {
        self.failure.as_ref().is_some_and(|failure| failure.stall.cause.can_pass())
    }

    fn may_start(&self, now: Time) -> bool {
        let doublings =
            if self.is_kept_waiting() || self.strikes < 2 { 0 } else { self.strikes.min(MOST_DOUBLINGS) };
        self.started.is_none_or(|started| now >= started + HEARTBEAT * (1 << doublings))
    }
}

#[derive(Debug, Default)]
struct Process {
    /// `None` while its tiles are still being fetched.
    heard: Option<Time>,
    pauses: Pauses,
    /// Since when it has been in one call to a file system.
    stuck_since: Option<Time>,
    address: Option<SocketAddr>,
    answered: Roll,
    /// How far it is in the running generation.
    state: NodesState,
    /// The peers that it does not hear, and since when.
    unheard: BTreeMap<NodeId, Time>,
}

impl Process {
    fn hear(&mut self, now: Time) {
        let gap = self.heard.replace(now).map_or(Duration::ZERO, |heard| now.saturating_sub(heard));
        self.pauses.note(now, gap);
    }
}

/// The pauses of a node, or of the machine, since it last ran for two heartbeats on end.
#[derive(Debug, Default)]
struct Pauses {
    count: u32,
    /// Their sum since an epoch was last committed.
    length: Duration,
    /// When the last one ended.
    ended: Time,
}

impl Pauses {
    /// It runs at `now`, for the first time in `gap`.
    fn note(&mut self, now: Time, gap: Duration) {
        if gap >= PAUSE {
            *self = Self { count: self.count + 1, length: self.length + gap, ended: now };
        } else if now >= self.ended + 2 * HEARTBEAT {
            *self = Self::default();
        }
    }

    /// Their length, if there are several.
    fn crawl(&self) -> Option<Duration> {
        (self.count > 1).then_some(self.length)
    }
}

#[derive(Debug)]
struct Running {
    generation: GenerationId,
    released: Epoch,
    peers: Vec<SocketAddr>,
    acks: Vec<EpochAck>,
    /// The last epoch that any node has finished, and when the next began, once one has.
    reached: (Epoch, Option<Time>),
}

#[derive(Debug)]
pub(super) struct Nodes {
    machine: Machine,
    nodes: BTreeMap<NodeId, Node>,
    running: Option<Running>,
    /// The agent's own. Its clock skips them, so no node is seen to pause with it.
    pauses: Pauses,
    /// How many failures there have been.
    pub failures: u64,
    /// The latest that was no one node's.
    failure: Option<Failure>,
    /// The latest roll call, and the latest that all have answered.
    called: Roll,
    pub answered: Roll,
}

impl Nodes {
    pub fn new(machine: Machine) -> Self {
        Self {
            machine,
            nodes: BTreeMap::new(),
            running: None,
            pauses: Pauses::default(),
            failures: 0,
            failure: None,
            called: Roll::default(),
            answered: Roll::default(),
        }
    }

    /// Starts the `wanted` nodes that have no process, and kills all others and those that are silent for `patience`.
    pub fn keep(&mut self, now: Time, wanted: &[NodeId], patience: Duration, work: &mut Vec<Work>) {
        self.nodes.retain(|id, node| {
            work.extend((node.process.is_some() && !wanted.contains(id)).then_some(Work::Kill(*id)));
            wanted.contains(id)
        });
        self.failure.take_if(|_| wanted.is_empty());
        for &id in wanted {
            let node = self.nodes.entry(id).or_default();
            match &node.process {
                Some(Process { heard: Some(heard), .. }) if now >= *heard + patience => {
                    let how = format!("was silent for {} s, and is started again", patience.as_secs());
                    self.restart(id, Cause::Process, &how, false, work);
                }
                None if node.may_start(now) => {
                    (node.process, node.started) = (Some(Process::default()), Some(now));
                    node.wanted_since.get_or_insert(now);
                    work.push(Work::Spawn(id));
                }
                _ => {}
            }
        }
    }

    pub fn on(&mut self, now: Time, id: NodeId, event: NodeEvent, work: &mut Vec<Work>) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        let Some(process) = &mut node.process else { return };
        process.hear(now);
        let is_current = |generation| self.running.as_ref().is_some_and(|it| it.generation == generation);
        match event {
            NodeEvent::Alive(Pace::Stuck) => {
                process.stuck_since = process.stuck_since.or(Some(now.saturating_sub(HEARTBEAT)));
            }
            NodeEvent::Alive(_) => process.stuck_since = None,
            NodeEvent::Ready(address) => (process.address, node.wanted_since) = (Some(address), None),
            NodeEvent::Present(roll) => process.answered = roll,
            NodeEvent::Connected(of) if is_current(of) => {
                process.state = NodesState::Running;
                self.running.iter_mut().for_each(|running| running.reached.1 = Some(now));
            }
            NodeEvent::Predicted(of) if is_current(of) => process.state = NodesState::Done,
            NodeEvent::Unheard(of, peers) if is_current(of) => {
                let since = |peer| process.unheard.get(&peer).copied().unwrap_or(now.saturating_sub(LATE));
                process.unheard = peers.into_iter().map(|peer| (peer, since(peer))).collect();
            }
            NodeEvent::Acked(of, ack) if is_current(of) => {
                let Some(running) = &mut self.running else { return };
                running.reached = running.reached.max((ack.epoch, Some(now)));
                running.acks.push(*ack);
            }
            NodeEvent::PeerLeft(of) if is_current(of) => self.note_failure(id, None),
            NodeEvent::Exited { killed, how } => self.restart(id, Cause::Process, &how, !killed, work),
            // Those who supply tiles may be starting too, as after a blackout.
            NodeEvent::Failed { cause: Cause::Dataset, .. }
                if node.wanted_since.is_some_and(|since| now < since + SILENCE) =>
            {
                node.process = None;
                work.push(Work::Kill(id));
            }
            NodeEvent::Failed { generation, cause, peer, reason } if generation.is_none_or(is_current) => {
                match cause {
                    Cause::Diverged => self.note_failure(id, Some(Stall::new(cause, reason))),
                    Cause::Network => {
                        let reason = format!("node {id} on {} gave up: {reason}", self.machine);
                        self.note_failure(
                            id,
                            Some(Stall::new(cause, reason).naming(peer).blaming([&self.machine])),
                        );
                    }
                    _ => self.restart(id, cause, &format!("failed: {reason}"), true, work),
                }
            }
            _ => {}
        }
    }

    /// The agent runs at `now`, for the first time in `gap`.
    pub fn on_gap(&mut self, now: Time, gap: Duration) {
        self.pauses.note(now, gap.min(LONGEST_SHARED_PAUSE));
    }

    /// Gives up on a node's process. The next starts afresh, and so trusts nothing that this one held.
    pub fn restart(&mut self, id: NodeId, cause: Cause, how: &str, is_strike: bool, work: &mut Vec<Work>) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        // The tries that it has spent waiting are not held against it.
        let earlier = if node.is_kept_waiting() && !cause.can_pass() { 0 } else { node.strikes };
        (node.process, node.strikes) = (None, earlier + u32::from(is_strike));
        work.push(Work::Kill(id));
        let stall = Stall::new(cause, format!("node {id} on {} {how}", self.machine));
        self.note_failure(id, Some(stall.naming([id]).blaming([&self.machine])));
    }

    /// A node is out of the running generation, which the coordinator will therefore end. One that only saw a
    /// peer hang up has no stall to tell.
    fn note_failure(&mut self, id: NodeId, stall: Option<Stall>) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        self.failures += 1;
        if let Some(stall) = stall {
            node.failure = Some(Failure { serial: self.failures, stall, strikes: node.strikes });
        }
        if let Some(process) = &mut node.process {
            (process.state, process.unheard) = Default::default();
        }
    }

    /// Ends the running generation for something that is no one node's fault.
    pub fn fail_machine(&mut self, stall: Stall) {
        match self.nodes.keys().next() {
            Some(&first) => {
                self.note_failure(first, None);
                self.failure = Some(Failure { serial: self.failures, stall, strikes: 0 });
            }
            None => self.failures += 1,
        }
    }

    /// An epoch was committed, so earlier failures and pauses were not hopeless.
    pub fn note_commit(&mut self) {
        self.pauses.length = Duration::ZERO;
        self.processes_mut().for_each(|it| it.pauses.length = Duration::ZERO);
        for node in self.nodes.values_mut() {
            node.strikes = 0;
            node.failure.iter_mut().for_each(|failure| failure.strikes = 0);
        }
    }

    pub fn start(&mut self, generation: GenerationId, base: Epoch, peers: Vec<SocketAddr>) {
        self.running =
            Some(Running { generation, released: base, peers, acks: Vec::new(), reached: (base, None) });
        // The nodes of machines that started sooner may be waiting for these to answer it.
        self.called = Roll::default();
        self.processes_mut().for_each(|process| process.state = NodesState::Connecting);
    }

    pub fn halt(&mut self, work: &mut Vec<Work>) {
        if self.running.take().is_some() {
            self.processes_mut().for_each(|process| (process.state, process.unheard) = Default::default());
            work.push(Work::Halt);
        }
    }

    /// Passes a new roll call on. Between two starts the agent answers alone.
    pub fn call_roll(&mut self, roll: Roll, work: &mut Vec<Work>) {
        if std::mem::replace(&mut self.called, roll) != roll && self.running.is_some() {
            work.push(Work::CallRoll(roll));
        }
        if self.running.is_none() || self.processes().all(|(_, process)| process.answered == roll) {
            self.answered = roll;
        }
    }

    pub fn release(&mut self, epoch: Epoch, work: &mut Vec<Work>) {
        if let Some(running) = self.running.as_mut().filter(|running| running.released < epoch) {
            running.released = epoch;
            running.acks.retain(|ack| ack.epoch > epoch);
            work.push(Work::Release(epoch));
        }
    }

    /// How far the nodes are, given the epoch that the machine could start them from.
    pub fn state(&self, base: Option<Epoch>) -> NodesState {
        let any_is = |state: NodesState| {
            self.nodes
                .values()
                .any(|node| node.process.as_ref().map_or(&NodesState::Preparing, |it| &it.state) == &state)
        };
        match base {
            _ if self.running.is_some() => {
                [NodesState::Preparing, NodesState::Connecting, NodesState::Running]
                    .into_iter()
                    .find(|state| any_is(state.clone()))
                    .unwrap_or(NodesState::Done)
            }
            Some(base) if self.addresses().len() == self.nodes.len() => NodesState::Ready(base),
            _ => NodesState::Preparing,
        }
    }

    /// When each node, each file that one waits for, and each peer that is late for one, last gave a sign of life.
    pub fn last_signs(&self) -> impl Iterator<Item = (Part, Time)> {
        let mut peers = BTreeMap::new();
        for (&peer, &since) in self.processes().flat_map(|(_, process)| &process.unheard) {
            peers.entry(peer).and_modify(|earliest| *earliest = since.min(*earliest)).or_insert(since);
        }
        let mut peers = Vec::from_iter(peers);
        if peers.len() > MOST_LINKS_TOLD {
            // Among equals each machine begins at its own nodes, so that together they name all.
            let own = self.processes().next().map_or(0, |(id, _)| id.0);
            peers.sort_by_key(|&(peer, since)| (since, peer.0.wrapping_sub(own)));
            peers.truncate(MOST_LINKS_TOLD);
        }
        let link = |(peer, since): (NodeId, Time)| {
            Some((Part::Link(peer, *self.running.as_ref()?.peers.get(peer.index())?), since))
        };
        let own = self.processes().filter_map(|(id, process)| Some((Part::Node(id), process.heard?)));
        let files = self.processes().filter_map(|(id, process)| Some((Part::File(id), process.stuck_since?)));
        own.chain(files).chain(peers.into_iter().filter_map(link))
    }

    /// See [`Heartbeat::crawling`](crate::Heartbeat::crawling).
    pub fn crawling(&self) -> Vec<(NodeId, Duration)> {
        self.processes()
            .filter_map(|(id, it)| Some((id, it.pauses.crawl().max(self.pauses.crawl())?)))
            .collect()
    }

    pub fn heard_at(&self, id: NodeId) -> Option<Time> {
        self.nodes.get(&id)?.process.as_ref()?.heard
    }

    pub fn addresses(&self) -> Vec<(NodeId, SocketAddr)> {
        self.processes().filter_map(|(id, process)| Some((id, process.address?))).collect()
    }

    pub fn released(&self) -> Epoch {
        self.running.as_ref().map_or(0, |running| running.released)
    }

    /// The last epoch that they have finished, and when they began the next.
    pub fn reached(&self) -> Option<(Epoch, Time)> {
        let (epoch, began) = self.running.as_ref()?.reached;
        Some((epoch, began?))
    }

    pub fn acks(&self) -> Vec<EpochAck> {
        self.running.as_ref().map_or(Vec::new(), |running| running.acks.clone())
    }

    pub fn latest_failures(&self) -> Vec<Failure> {
        self.nodes.values().flat_map(|node| &node.failure).chain(&self.failure).cloned().collect()
    }

    fn processes(&self) -> impl Iterator<Item = (NodeId, &Process)> {
        self.nodes.iter().filter_map(|(&id, node)| Some((id, node.process.as_ref()?)))
    }

    fn processes_mut(&mut self) -> impl Iterator<Item = &mut Process> {
        self.nodes.values_mut().filter_map(|node| node.process.as_mut())
    }
}

#[test]
fn a_failure_of_the_machine_hides_no_death_of_a_node() {
    let (mut nodes, work) = (Nodes::new("a".into()), &mut Vec::new());
    nodes.keep(Time::ZERO, &[NodeId(2)], SILENCE, work);
    nodes.on(Time::ZERO, NodeId(2), NodeEvent::Exited { killed: true, how: "was killed".into() }, work);
    nodes.fail_machine(Stall::new(Cause::Network, "an epoch could not be copied"));
    let causes = Vec::from_iter(nodes.latest_failures().into_iter().map(|it| it.stall.cause));
    assert_eq!(causes, [Cause::Process, Cause::Network]);
}
