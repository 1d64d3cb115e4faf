//! A simulated agent's share in running the cluster, and the coordinator that it may start.

use std::time::Duration;

use stratum_protocol::agent::NodeEvent;
use stratum_protocol::charter::{Outlook, Seat};
use stratum_protocol::{Ballot, Clock, Coordinator, Machine, SILENCE, Time};

use crate::etcd::Mandate;
use crate::host::RunningAgent;
use crate::network::{Beat, Happening, Input, Letter, Party};
use crate::world::World;

pub struct RunningCoordinator {
    coordinator: Coordinator,
    clock: Clock,
    /// When its agent last heard from it.
    heard_at: Time,
    pub life: u64,
    term: (Mandate, Ballot),
    pub frozen_until: Time,
}

impl World {
    /// What an agent does at each tick: hear its nodes' heartbeats, tend etcd and the coordinator, and beat.
    pub fn govern(&mut self, machine: usize) {
        let awake = self.hosts[machine].nodes.iter().filter(|(_, node)| !node.frozen);
        for id in awake.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.tell_agent(machine, id, NodeEvent::Alive);
        }
        self.watch_generation();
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
            copies: self.orders[&own.order].copies,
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
            .is_some_and(|running| Some(running.term) != term || self.net.now >= running.heard_at + SILENCE)
        {
            self.kill_coordinator(machine);
        }
        if let (None, Some(term)) = (&self.hosts[machine].coordinator, term) {
            let (life, coordinator) = (
                self.next_life(),
                Coordinator::new(
                    Time::ZERO,
                    self.names[machine].clone(),
                    self.orders[&term.1].clone(),
                    self.rng.u32(..),
                ),
            );
            self.hosts[machine].coordinator = Some(RunningCoordinator {
                coordinator,
                clock: Clock::new(self.net.now),
                heard_at: self.net.now,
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
        let Some(now) = running.clock.read_unless_overslept(self.net.now) else {
            return self.kill_coordinator(machine);
        };
        running.heard_at = self.net.now;
        let coordinator = &mut running.coordinator;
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
        if self.checker.declared(directives[0].standing.saved) {
            self.check_nothing_saved_is_lost();
        }
        request.into_iter().for_each(|request| self.request(machine, life, mandate, request));
        for (to, directive) in directives.into_iter().enumerate() {
            self.publish(Party::Coordinator(machine), Party::Agent(to), Letter::Directive(directive));
        }
    }
}
