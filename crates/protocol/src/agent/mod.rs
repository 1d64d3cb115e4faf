//! One machine's part: it obeys the highest generation that it has heard of, and reports what is true.

mod crew;
mod errand;
mod keeper;
mod pulse;
mod scribe;

use std::net::SocketAddr;

use stratum_base::NodeId;

pub use self::crew::NodeEvent;
use self::crew::Nodes;
pub use self::errand::{Supply, Wanted};
use self::keeper::Keeper;
pub use self::keeper::{DiskEvent, DiskWork};
use self::pulse::Pulse;
use crate::presence::REDIAL;
use crate::store::Contents;
use crate::{
    Ballot, Cause, Crew, Directive, Epoch, EtcdHealth, Goal, Ledger, Lineup, Machine, Order, Phase, Presence,
    Promise, Report, SILENCE, Seen, Stall, Time, View,
};

/// Something for the agent's process to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Work {
    /// Starts a node's process.
    Spawn(NodeId),
    /// Kills a node's process. No more of its events may be passed on.
    Kill(NodeId),
    /// Sets all the machine's nodes going.
    Start {
        /// The generation, by which nodes refuse links from any other.
        generation: Ballot,
        /// The epoch to start from.
        base: Epoch,
        /// How many shards the machine's copy of it has.
        shards: usize,
        /// Every node's address.
        peers: Vec<SocketAddr>,
    },
    /// Stops all the machine's nodes, and empties the outbox.
    Halt,
    /// Lets the nodes run on, and takes the shards up to this epoch out of the outbox.
    Release(Epoch),
    /// To be answered by a [`DiskEvent`].
    Disk(DiskWork),
}

/// The decisions of one machine.
#[derive(Debug)]
pub struct Agent {
    name: Machine,
    order: Option<Order>,
    /// The latest directive of the promised generation, and when it came.
    directive: Option<(Time, Directive)>,
    /// The last generation that this process was asked to prepare for. If another runs, it began before this did.
    prepared_for: Ballot,
    coordinator_knows: u64,
    saved: Option<Epoch>,
    witnessed: Promise,
    has_leave: bool,
    peers: Presence<()>,
    nodes: Nodes,
    keeper: Keeper,
    pulse: Pulse,
    work: Vec<Work>,
}

impl Agent {
    /// An agent that has found `contents` on its disk.
    pub fn new(now: Time, name: Machine, contents: Contents) -> Self {
        Self {
            nodes: Nodes::new(name.clone()),
            name,
            order: None,
            directive: None,
            prepared_for: Ballot::default(),
            coordinator_knows: 0,
            saved: None,
            witnessed: Promise::default(),
            has_leave: false,
            peers: Presence::new(now),
            keeper: Keeper::new(contents),
            pulse: Pulse::new(now),
            work: Vec::new(),
        }
    }

    /// Follows a newer order. The nodes of the old one go.
    pub fn follow(&mut self, now: Time, order: Order) {
        if order.id > self.order_id() {
            self.nodes.dismiss(&mut self.work);
            self.nodes = Nodes::new(self.name.clone());
            (self.order, self.directive) = (Some(order), None);
            self.peers.expect_anew(now);
            if self.promise().lineup.order == self.order_id() {
                self.confess_absence();
            }
        }
    }

    /// Takes in what an onlooker has seen, so that no coordinator goes back behind either in silence.
    pub fn remember(&mut self, seen: Seen) {
        (self.saved, self.has_leave) = (self.saved.max(seen.saved), seen.has_leave);
        if seen.promise.generation >= self.witnessed.generation {
            self.witnessed = seen.promise;
        }
    }

    /// Takes in a directive, unless it is fenced off. The sender should get a report either way.
    pub fn obey(&mut self, now: Time, directive: Directive) {
        let Promise { generation, lineup } = &directive.standing.promise;
        if lineup.order != self.order_id() {
            return;
        }
        self.coordinator_knows = directive.known;
        let is_stale = *generation < self.promise().generation || self.promise().lineup.supersedes(lineup);
        if *generation == Ballot::default() || is_stale {
            return;
        }
        let is_new = *generation > self.promise().generation;
        if is_new || lineup.supersedes(&self.promise().lineup) {
            self.keeper.promise(directive.standing.promise.clone());
        }
        if is_new {
            let wrong = directive.standing.stall.as_ref().filter(|stall| stall.cause == Cause::Corrupt);
            self.nodes.begin_generation(wrong.map_or(&[], |stall| &stall.unreachable), &mut self.work);
        }
        if matches!(directive.standing.phase, Phase::Preparing { .. }) {
            self.prepared_for = *generation;
        }
        if self.keeper.learn(&directive.records) {
            self.nodes.forgive();
        }
        self.saved = self.saved.max(directive.standing.saved);
        self.directive = Some((now, directive));
    }

    /// The coordinator's connection has closed.
    pub fn lose_coordinator(&mut self) {
        self.directive = None;
    }

    /// Who else is heard directly. This is how cuts that spare the coordinator are found.
    pub fn peers(&mut self) -> &mut Presence<()> {
        &mut self.peers
    }

    /// Takes in what a node has said or done.
    pub fn on_node(&mut self, now: Time, node: NodeId, event: NodeEvent) {
        if let NodeEvent::Fault { cause: Cause::Disk, reason, .. } = &event {
            self.keeper.on(now, DiskEvent::Refused(None, reason.clone()));
        }
        self.nodes.on(now, node, event, &mut self.work);
    }

    /// Takes in the outcome of disk work.
    pub fn on_disk(&mut self, now: Time, event: DiskEvent) {
        self.pulse.on(now, &event);
        self.keeper.on(now, event);
    }

    /// Takes in whether the device has finished any write since the last call. Call it once a heartbeat.
    pub fn on_odometer(&mut self, now: Time, has_moved: bool) {
        self.pulse.on_odometer(now, has_moved);
    }

    /// What to do now. Call it after each batch of input, and a few times a second.
    pub fn decide(&mut self, now: Time) -> Vec<Work> {
        self.peers.expire(now);
        self.directive.take_if(|(heard, _)| now >= *heard + SILENCE);
        let directive = self.directive.as_ref().map(|(_, directive)| directive);
        self.keeper.decide(now, directive, &self.peers, &mut self.work);
        if let Some(fault) =
            self.directive.as_ref().and_then(|(heard, it)| self.keeper.missed_copy(*heard, it))
        {
            self.nodes.blame(fault);
        }
        if let (Some(order), Some(saved)) = (&self.order, self.saved) {
            self.keeper.forget(order.recent_records, saved);
        }
        self.watch_disk(now);
        self.direct_nodes(now);
        std::mem::take(&mut self.work)
    }

    /// Nodes on a hung disk may be stuck in a write of their own, so their generation ends.
    fn watch_disk(&mut self, now: Time) {
        self.pulse.decide(now, &mut self.work);
        if let Some(hang) =
            self.pulse.hang(now).filter(|_| matches!(self.crew(now), Crew::Joining | Crew::Running))
        {
            let stall = Stall::new(Cause::Disk, format!("the disk of {} refuses writes: {hang}", self.name));
            self.nodes.blame(Stall { machines: vec![self.name.clone()], ..stall.naming(self.own_nodes()) });
        }
    }

    fn direct_nodes(&mut self, now: Time) {
        let phase = self.directive.as_ref().map(|(_, directive)| directive.standing.phase);
        let wanted = match phase {
            Some(Phase::Finished | Phase::Failed) => Vec::new(),
            _ => self.own_nodes(),
        };
        let needed = matches!(phase, Some(Phase::Preparing { .. })) || self.has_work_left();
        self.nodes.muster(now, &wanted, needed, &mut self.work);
        match (phase, &self.directive) {
            (Some(Phase::Running { base, released }), Some((_, directive))) => {
                if matches!(self.crew(now), Crew::Ready { .. }) && !directive.peers.is_empty() {
                    let (generation, peers) = (self.promise().generation, directive.peers.clone());
                    self.nodes.start(generation, base);
                    self.work.push(Work::Start {
                        generation,
                        base,
                        shards: self.keeper.shards_of(base),
                        peers,
                    });
                } else if self.nodes.is_untouched() {
                    self.confess_absence();
                }
                self.nodes.release(released, &mut self.work);
            }
            (Some(_), _) => self.nodes.halt(&mut self.work),
            (None, _) => {}
        }
    }

    /// Whether to load nodes before any coordinator asks, which hides the election behind the loading.
    fn has_work_left(&self) -> bool {
        self.order.as_ref().is_some_and(|order| match &order.goal {
            Goal::Train(training) => !self.ledger().latest().is_some_and(|latest| latest.ends(training)),
            Goal::Predict(_) => self.directive.is_none() && !self.nodes.has_run(),
            Goal::Rest => false,
        })
    }

    /// The promised generation goes without this machine's nodes, if it has any.
    fn confess_absence(&mut self) {
        let (name, nodes) = (&self.name, self.own_nodes());
        match self.prepared_for == self.promise().generation {
            _ if nodes.is_empty() => {}
            true => {
                self.nodes.blame(Stall::new(Cause::Link, format!("{name} lost touch just before the start")))
            }
            false => self.nodes.blame(Stall::of_restart(name, &nodes)),
        }
    }

    fn own_nodes(&self) -> Vec<NodeId> {
        self.order.as_ref().map_or(Vec::new(), |order| order.nodes_on(&self.lineup(), &self.name).to_vec())
    }

    fn crew(&self, now: Time) -> Crew {
        let asked = self.directive.as_ref().and_then(|(_, directive)| match directive.standing.phase {
            Phase::Preparing { base } | Phase::Running { base, .. } => Some(base),
            _ => None,
        });
        self.nodes.crew(asked.filter(|&base| self.keeper.can_start_from(base) && !self.is_uneasy(now)))
    }

    fn is_uneasy(&self, now: Time) -> bool {
        let hears =
            |machine: &Machine| *machine == self.name || self.peers.heard_within(now, machine, REDIAL);
        self.order.is_none()
            || !self.lineup().machines.iter().all(hears)
            || !self.nodes.quiet(now, REDIAL).is_empty()
    }

    fn deaf_to(&self, now: Time) -> Vec<Machine> {
        let mut missing = self.lineup().machines;
        missing.retain(|machine| *machine != self.name && self.peers.misses(now, machine, REDIAL));
        missing
    }

    /// The id of the order that it follows, or zero.
    pub fn order_id(&self) -> Ballot {
        self.order.as_ref().map_or(Ballot::default(), |order| order.id)
    }

    /// The highest generation that it has heard of.
    pub fn promise(&self) -> &Promise {
        self.keeper.fence()
    }

    /// The latest lineup that it knows for its order.
    pub fn lineup(&self) -> Lineup {
        match &self.order {
            Some(order) if self.promise().lineup.order != order.id => order.first_lineup(),
            _ => self.promise().lineup.clone(),
        }
    }

    /// The records that it knows.
    pub fn ledger(&self) -> &Ledger {
        self.keeper.ledger()
    }

    /// What to tell the coordinator.
    pub fn report(&self, now: Time) -> Report {
        let disk = self.keeper.report();
        Report {
            disk_trouble: self.pulse.hang(now).or(disk.disk_trouble),
            order: self.order_id(),
            has_run: self.nodes.has_run(),
            crew: self.crew(now),
            faults: self.nodes.faults().to_vec(),
            deaf_to: self.deaf_to(now),
            uneasy: self.is_uneasy(now),
            vouches: self.nodes.vouches().to_vec(),
            records: self.ledger().page(self.coordinator_knows),
            records_from: self.coordinator_knows,
            saved: self.saved,
            witnessed: self.witnessed.clone(),
            has_leave: self.has_leave,
            ..disk
        }
    }

    /// What to tell an onlooker who has `known` records.
    pub fn view(&self, now: Time, known: u64, etcd: EtcdHealth) -> View {
        let fault = Stall::root_of(self.nodes.faults().to_vec())
            .filter(|fault| ![Cause::Link, Cause::Diverged].contains(&fault.cause));
        View {
            order: self.order_id(),
            standing: self.directive.as_ref().map(|(_, directive)| directive.standing.clone()),
            lineup: self.lineup(),
            deaf_to: self.deaf_to(now),
            fault: fault.map(|fault| (self.promise().generation, fault)),
            has_run: self.nodes.has_run(),
            started: self.nodes.started(),
            quiet: self.nodes.quiet(now, REDIAL),
            uneasy: self.is_uneasy(now),
            etcd,
            disk_signs: self.pulse.signs,
            has_odometer: self.pulse.has_odometer,
            synced: self.keeper.synced_records(),
            saved: self.saved,
            records: self.ledger().page(known),
        }
    }
}
