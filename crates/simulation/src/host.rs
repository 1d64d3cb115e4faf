//! A simulated machine, with the same loop around the protocol as a real agent and coordinator have.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::agent::{DiskEvent, DiskWork, NodeEvent, Supply, Wanted, Work};
use stratum_protocol::charter::{Founder, Outlook, Seat};
use stratum_protocol::store::Store;
use stratum_protocol::{Agent, Ballot, Coordinator, Epoch, EtcdHealth, Machine, Presence, SILENCE, Time};

use crate::disk::SimulatedDisk;
use crate::etcd::Mandate;
use crate::network::{Beat, Happening, Input, Letter, Party, up_to};
use crate::nodes::{INITIAL_WEIGHTS, Node, read_weights};
use crate::world::{World, index_of};

/// A process's clock, which skips its own pauses as the real one does.
#[derive(Debug)]
pub struct Clock {
    last: Time,
    lived: Time,
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Self { last: now, lived: Time::ZERO }
    }

    pub fn read(&mut self, now: Time) -> Time {
        self.lived += (now - std::mem::replace(&mut self.last, now)).min(Duration::from_secs(1));
        self.lived
    }
}

pub struct Host {
    pub name: Machine,
    pub store: Store<SimulatedDisk>,
    /// The order that is on its disk.
    pub stored_order: Ballot,
    pub life: u64,
    pub agent: Option<RunningAgent>,
    pub coordinator: Option<RunningCoordinator>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub outbox: BTreeMap<(Ballot, Epoch, usize), [u8; 8]>,
    /// The charter of its etcd member, if one runs.
    pub member: Option<Ballot>,
    pub frozen_until: Time,
    pub slow_until: Time,
}

pub struct RunningAgent {
    pub agent: Agent,
    pub clock: Clock,
    founder: Founder,
    beats: Presence<Beat>,
    /// When each machine's coordinator was last heard.
    coordinators: BTreeMap<usize, Time>,
    submitter_knows: u64,
    etcd_answers: bool,
    mandate: Option<(Mandate, Time)>,
}

pub struct RunningCoordinator {
    coordinator: Coordinator,
    clock: Clock,
    pub life: u64,
    term: (Mandate, Ballot),
    pub frozen_until: Time,
}

impl Host {
    pub fn order_id(&self) -> Ballot {
        self.agent.as_ref().map_or(Ballot::default(), |running| running.agent.order_id())
    }
}

impl World {
    pub fn boot(&mut self, machine: usize) {
        let (life, host) = (self.next_life(), &mut self.hosts[machine]);
        let mut agent = Agent::new(Time::ZERO, host.name.clone(), host.store.recover());
        self.checker.booted(machine, &host.store);
        self.orders
            .get(&host.stored_order)
            .into_iter()
            .for_each(|order| agent.follow(Time::ZERO, order.clone()));
        let (founder, beats) = (Founder::new(Time::ZERO, host.name.clone()), Presence::new(Time::ZERO));
        let (clock, coordinators) = (Clock::new(self.net.now), BTreeMap::new());
        host.agent = Some(RunningAgent {
            agent,
            clock,
            founder,
            beats,
            coordinators,
            submitter_knows: 0,
            etcd_answers: false,
            mandate: None,
        });
        (host.life, host.frozen_until) = (life, Time::ZERO);
        self.net.after(Duration::ZERO, Happening::To(Party::Agent(machine), life, Box::new(Input::Tick)));
    }

    pub fn run_agent(&mut self, machine: usize, input: Input) {
        let host = &mut self.hosts[machine];
        let Some(running) = &mut host.agent else { return };
        let (now, mut order) = (running.clock.read(self.net.now), Ballot::default());
        match input {
            Input::Tick => self.govern(machine),
            Input::Letter(Party::Agent(from), Letter::Beat(beat)) => {
                running.founder.hear(now, &beat.charter);
                running.agent.peers().hear(now, &self.names[from], ());
                order = beat.order;
                running.beats.hear(now, &self.names[from], beat);
            }
            Input::Letter(Party::Coordinator(from), Letter::Directive(directive)) => {
                running.coordinators.insert(from, now);
                running.agent.obey(now, directive);
            }
            Input::Letter(_, Letter::Follow(theirs, seen)) => {
                (order, running.submitter_knows) = (theirs, seen.known);
                running.agent.remember(seen);
            }
            Input::Closed(Party::Agent(from)) => {
                running.beats.lose(now, &self.names[from]);
                running.agent.peers().lose(now, &self.names[from]);
            }
            Input::Closed(Party::Coordinator(from))
                if running.coordinators.remove(&from).is_some() && running.coordinators.is_empty() =>
            {
                running.agent.lose_coordinator();
            }
            Input::NodeStep(id, serial) => self.step_node(machine, id, serial),
            Input::DiskWork(task) => return self.work_disk(machine, task),
            Input::DiskEvent(event) => running.agent.on_disk(now, event),
            _ => {}
        }
        self.turn(machine, order);
    }

    fn turn(&mut self, machine: usize, order_heard_of: Ballot) {
        let host = &mut self.hosts[machine];
        let Some(running) = &mut host.agent else { return };
        let now = running.clock.read(self.net.now);
        if order_heard_of > running.agent.order_id() {
            running.agent.follow(now, self.orders[&order_heard_of].clone());
            host.stored_order = order_heard_of;
        }
        for work in running.agent.decide(now) {
            match work {
                Work::Disk(task) => self.after_disk_delay(machine, Input::DiskWork(task)),
                work => self.direct_nodes(machine, work),
            }
        }
        let Some(running) = &self.hosts[machine].agent else { return };
        let coordinators = running.coordinators.iter().filter(|(_, heard)| now < **heard + SILENCE);
        let mut letters: Vec<_> = coordinators
            .map(|(&to, _)| (Party::Coordinator(to), Letter::Report(running.agent.report(now))))
            .collect();
        letters.push((
            Party::Submitter,
            Letter::View(running.agent.view(
                now,
                running.submitter_knows,
                EtcdHealth { answers: running.etcd_answers, member_down: false },
            )),
        ));
        letters.into_iter().for_each(|(to, letter)| self.publish(Party::Agent(machine), to, letter));
    }

    fn after_disk_delay(&mut self, machine: usize, input: Input) {
        let host = &self.hosts[machine];
        let delay = up_to(&mut self.rng, if self.net.now < host.slow_until { 3000 } else { 20 });
        self.net.after(delay, Happening::To(Party::Agent(machine), host.life, Box::new(input)));
    }

    fn work_disk(&mut self, machine: usize, task: DiskWork) {
        let store = &self.hosts[machine].store;
        let event = task.run(store, &Neighbours { world: self, machine });
        if store.0.0.borrow().fuse == Some(0) {
            return self.cut_power(machine);
        }
        self.checker.wrote(machine, store, &event);
        if matches!(event, DiskEvent::Done(DiskWork::Discard(_))) {
            self.check_nothing_saved_is_lost();
        }
        self.after_disk_delay(machine, Input::DiskEvent(event));
    }

    /// What an agent does at each tick: hear its nodes' heartbeats, tend etcd and the coordinator, and beat.
    fn govern(&mut self, machine: usize) {
        let awake = self.hosts[machine].nodes.iter().filter(|(_, node)| !node.frozen);
        for id in awake.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.tell_agent(machine, id, NodeEvent::Alive);
        }
        let Some(mut running) = self.hosts[machine].agent.take() else { return };
        let (life, order) = (self.hosts[machine].life, running.agent.order_id());
        if order > Ballot::default() {
            self.tend_charter(machine, &mut running);
            let charter = running.founder.charter();
            running.etcd_answers = self.visit_etcd(machine, life, charter);
            running.mandate =
                if running.etcd_answers { self.campaign(machine, life, charter.id) } else { running.mandate };
            running
                .mandate
                .take_if(|(mandate, until)| mandate.charter != charter.id || self.net.now >= *until);
        }
        self.tend_coordinator(machine, running.mandate.map(|(mandate, _)| (mandate, order)));
        let beat = self.beat(machine, &running);
        self.hosts[machine].agent = Some(running);
        for to in (0..self.hosts.len()).filter(|&to| to != machine) {
            self.publish(Party::Agent(machine), Party::Agent(to), Letter::Beat(beat.clone()));
        }
    }

    fn beat(&self, machine: usize, running: &RunningAgent) -> Beat {
        let (host, charter) = (&self.hosts[machine], running.founder.charter().clone());
        let lost_member =
            charter.seats.iter().any(|seat| seat.machine == host.name) && host.member != Some(charter.id);
        Beat {
            order: running.agent.order_id(),
            life: host.life,
            charter,
            lost_member,
            etcd_answers: running.etcd_answers,
        }
    }

    fn tend_charter(&mut self, machine: usize, running: &mut RunningAgent) {
        let (now, own) = (running.clock.read(self.net.now), self.beat(machine, running));
        running.beats.expire(now);
        let everyone = || {
            running
                .beats
                .iter()
                .chain([(&self.names[machine], &own)])
                .filter(|(_, beat)| beat.order > Ballot::default())
        };
        let agreeing = || everyone().map(|(_, beat)| beat).filter(|beat| beat.charter.id == own.charter.id);
        let seat = |(name, beat): (&Machine, &Beat)| Seat {
            machine: name.clone(),
            life: beat.life,
            peer_address: ([0; 4], 0).into(),
        };
        let outlook = Outlook {
            present: &everyone().map(seat).collect::<Vec<_>>(),
            lineup: &running.agent.lineup().machines,
            others: &self.orders[&own.order].others,
            etcd_answers: agreeing().any(|beat| beat.etcd_answers),
            // An agent that has only just heard of the charter has not lost its member, but has yet to start it.
            lost_members: agreeing()
                .filter(|beat| {
                    beat.lost_member && (beat.life != own.life || self.etcd.contains_key(&own.charter.id))
                })
                .count(),
            generation: running.agent.promise().generation,
        };
        running.founder.decide(now, outlook, self.rng.u32(..));
    }

    fn tend_coordinator(&mut self, machine: usize, term: Option<(Mandate, Ballot)>) {
        if self.hosts[machine]
            .coordinator
            .as_ref()
            .is_some_and(|running| Some(running.term) != term || self.net.now >= running.clock.last + SILENCE)
        {
            self.kill_coordinator(machine);
        }
        if let (None, Some(term)) = (&self.hosts[machine].coordinator, term) {
            let (life, coordinator) = (
                self.next_life(),
                Coordinator::new(Time::ZERO, self.orders[&term.1].clone(), self.rng.u32(..)),
            );
            self.hosts[machine].coordinator = Some(RunningCoordinator {
                coordinator,
                clock: Clock::new(self.net.now),
                life,
                term,
                frozen_until: Time::ZERO,
            });
            self.net.after(
                Duration::ZERO,
                Happening::To(Party::Coordinator(machine), life, Box::new(Input::Tick)),
            );
        }
    }

    pub fn run_coordinator(&mut self, machine: usize, input: Input) {
        let Some(running) = &mut self.hosts[machine].coordinator else { return };
        let (now, coordinator) = (running.clock.read(self.net.now), &mut running.coordinator);
        match input {
            Input::Letter(Party::Agent(from), Letter::Report(report)) => {
                coordinator.hear(now, &self.names[from], report)
            }
            Input::Closed(Party::Agent(from)) => coordinator.lose(now, &self.names[from]),
            Input::Answer(answer) => coordinator.answer(now, answer),
            _ => {}
        }
        let (request, life, mandate) = (coordinator.decide(now), running.life, running.term.0);
        let directives: Vec<_> = self.names.iter().map(|name| coordinator.directive(name)).collect();
        self.checker.declared(directives[0].standing.saved);
        request.into_iter().for_each(|request| self.request(machine, life, mandate, request));
        for (to, directive) in directives.into_iter().enumerate() {
            self.publish(Party::Coordinator(machine), Party::Agent(to), Letter::Directive(directive));
        }
    }
}

/// The other machines, as one machine's fetch reaches them.
struct Neighbours<'a> {
    world: &'a World,
    machine: usize,
}

impl Supply for Neighbours<'_> {
    fn ask(&self, holder: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>> {
        let Some(there) = holder.map(index_of) else { return self.ask_submitter(wanted) };
        let (net, host) = (&self.world.net, &self.world.hosts[there]);
        match wanted {
            _ if host.agent.is_none()
                || net.now < host.frozen_until
                || !net.connects(self.machine, there) =>
            {
                Err(ErrorKind::TimedOut.into())
            }
            Wanted::FreshShard(generation, epoch, stage) => {
                Ok(host.outbox.get(&(generation, epoch, stage)).ok_or(ErrorKind::NotFound)?.to_vec())
            }
            wanted => wanted.read(&host.store),
        }
    }

    fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        Ok(read_weights(&self.world.hosts[self.machine].store.0, paths)?.to_string())
    }
}

impl Neighbours<'_> {
    fn ask_submitter(&self, wanted: Wanted) -> io::Result<Vec<u8>> {
        self.world.submitter.as_ref().ok_or(ErrorKind::TimedOut)?;
        wanted.read_initial(&INITIAL_WEIGHTS.to_le_bytes())
    }
}
