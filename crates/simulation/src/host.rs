//! A simulated machine, with the same loop around the protocol as a real agent and coordinator have.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::agent::{DiskEvent, DiskWork, Supply, Wanted, Work};
use stratum_protocol::charter::Founder;
use stratum_protocol::store::{Checksum, Store};
use stratum_protocol::{Agent, Ballot, Clock, Epoch, EtcdHealth, Machine, Presence, SILENCE, Time};

use crate::disk::SimulatedDisk;
use crate::etcd::Mandate;
use crate::government::RunningCoordinator;
use crate::network::{Beat, Happening, Input, Letter, Party, up_to};
use crate::nodes::{INITIAL_WEIGHTS, Node, read_weights};
use crate::world::{World, index_of};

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
    /// From when until when nothing on its disk ends.
    pub hung: (Time, Time),
}

pub struct RunningAgent {
    pub agent: Agent,
    pub clock: Clock,
    pub founder: Founder,
    pub beats: Presence<Beat>,
    /// When each machine's coordinator was last heard.
    coordinators: BTreeMap<usize, Time>,
    submitter_knows: u64,
    odometer_read_at: Time,
    pub etcd_answers: bool,
    pub mandate: Option<(Mandate, Time)>,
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
            odometer_read_at: self.net.now,
            etcd_answers: false,
            mandate: None,
        });
        (host.life, host.frozen_until) = (life, Time::ZERO);
        self.net.after(Duration::ZERO, Happening::To(Party::Agent(machine), life, Box::new(Input::Tick)));
    }

    pub fn run_agent(&mut self, machine: usize, input: Input) {
        let host = &mut self.hosts[machine];
        if matches!(input, Input::DiskWork(_) | Input::DiskEvent(_)) && self.net.now < host.hung.1 {
            return self
                .net
                .at(host.hung.1, Happening::To(Party::Agent(machine), host.life, Box::new(input)));
        }
        let Some(running) = &mut host.agent else { return };
        let (now, mut order) = (running.clock.read(self.net.now), Ballot::default());
        match input {
            Input::Tick => {
                // A device is written to until it hangs. Every other machine has no odometer, as under NFS.
                let last = std::mem::replace(&mut running.odometer_read_at, self.net.now);
                let has_moved = last < host.hung.0 || self.net.now >= host.hung.1;
                running.agent.on_odometer(now, has_moved && machine.is_multiple_of(2));
                self.govern(machine);
            }
            Input::Letter(Party::Agent(from), Letter::Beat(beat)) => {
                running.founder.hear(now, &beat.charter);
                running.agent.peers().hear(now, &self.names[from], ());
                order = beat.order;
                running.beats.hear(now, &self.names[from], beat);
            }
            Input::Letter(Party::Coordinator(from), Letter::Directive(directive)) => {
                running.coordinators.insert(from, now);
                running.agent.obey(now, directive);
                let obeyed = running.agent.view(now, u64::MAX, EtcdHealth::default()).standing;
                if obeyed
                    .is_some_and(|standing| standing.promise.generation < running.agent.promise().generation)
                {
                    self.checker.fail(|| format!("m{machine} obeys a generation that it has fenced off"));
                }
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
                EtcdHealth {
                    refounded: running.founder.refounded(),
                    answers: running.etcd_answers,
                    member_down: false,
                },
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
            Wanted::FreshShard(generation, epoch, stage, _) => {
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
        let shard = INITIAL_WEIGHTS.to_le_bytes();
        wanted.read_initial(Checksum::of(&shard), |_| Ok(shard.to_vec()))
    }
}
