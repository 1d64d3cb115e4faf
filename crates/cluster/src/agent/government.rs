//! An agent's share in running the cluster: etcd's charter and member, the election, and the coordinator.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Instant;

use anyhow::Result;
use stratum_protocol::charter::{Founder, Outlook, Seat};
use stratum_protocol::{Agent, Ballot, EtcdHealth, HEARTBEAT, Machine, Presence, SILENCE, Time};

use super::CAP_BYTES;
use super::home::Home;
use crate::assignment::Assignment;
use crate::coordinator::{Briefing, Directions};
use crate::etcd::{Election, Elector, Member, News, Target};
use crate::net::{Beat, Contact, Gossip, Membership, Part, Reserved, Service, Started};
use crate::process::{Output, Process, executable};

pub enum Input {
    Member(News),
    Election(Election),
    /// From the coordinator with this serial number.
    Coordinator(u64, Output),
}

struct Coordinator {
    process: Process,
    /// The mandate and the order that it serves. It goes when either does.
    term: (String, Ballot),
    directions: Option<Directions>,
    heard: Time,
}

pub struct Government {
    home: Arc<Home>,
    inputs: Sender<super::Input>,
    seat: Seat,
    founder: Founder,
    member: Member,
    membership: (Ballot, Membership),
    elector: Elector,
    election: Election,
    /// The client addresses of the charter's members, when last heard of.
    endpoints: (Ballot, Vec<SocketAddr>),
    coordinator: Option<Coordinator>,
    coordinator_port: Reserved,
    /// How many coordinators have been started, and when the next may be.
    coordinators: (u64, Time),
    last_complaint: String,
}

impl Government {
    pub fn new(home: Arc<Home>, inputs: Sender<super::Input>) -> Result<Self> {
        let ports = [home.interface.reserve()?, home.interface.reserve()?];
        let seat =
            Seat { machine: home.name.clone(), life: home.contact.life, peer_address: ports[0].address };
        let (from_member, from_elector) = (inputs.clone(), inputs.clone());
        let tell = move |news| drop(from_member.send(super::Input::Government(Input::Member(news))));
        let elected =
            move |election| drop(from_elector.send(super::Input::Government(Input::Election(election))));
        Ok(Self {
            founder: Founder::new(Time::ZERO, home.name.clone()),
            member: Member::start(seat.clone(), ports, home.dir.join("etcd"), home.credentials.clone(), tell),
            membership: Default::default(),
            elector: Elector::start(home.name.clone(), elected),
            election: Election::default(),
            endpoints: Default::default(),
            coordinator: None,
            coordinator_port: home.interface.reserve()?,
            coordinators: Default::default(),
            last_complaint: String::new(),
            seat,
            home,
            inputs,
        })
    }

    pub fn take(&mut self, now: Time, input: Input) {
        match input {
            Input::Member((charter, membership, complaint)) => {
                self.membership = (charter, membership);
                if membership == Membership::Lost {
                    self.founder.lose_member(now);
                }
                complaint.into_iter().for_each(|complaint| self.complain(complaint));
            }
            Input::Election(election) => self.election = election,
            Input::Coordinator(serial, _) if serial != self.coordinators.0 => {}
            Input::Coordinator(_, Output::Line(_)) => {
                self.coordinator.iter_mut().for_each(|running| running.heard = now)
            }
            Input::Coordinator(_, Output::Exit(exit)) => {
                if self.coordinator.take().is_some() && !exit.killed && exit.code != Some(0) {
                    self.coordinators.1 = now + HEARTBEAT;
                    self.complain(format!("the coordinator {}", exit.how));
                }
            }
        }
    }

    /// Tells the supervisor, and so the user, of trouble that trying again may not cure.
    fn complain(&mut self, complaint: String) {
        if complaint != self.last_complaint {
            println!("machine {}: {complaint}", self.home.name);
            self.last_complaint = complaint;
        }
    }

    pub fn hear(&mut self, now: Time, beat: &Beat) {
        self.founder.hear(now, &beat.charter);
    }

    /// `agents` are those whom a coordinator here should write to.
    pub fn decide(
        &mut self,
        now: Time,
        agent: &Agent,
        beats: &Presence<Beat>,
        agents: &BTreeMap<Machine, Contact>,
    ) {
        let Some(assignment) = self.home.assignment() else { return };
        let site = assignment.subject.job.cluster.etcd.as_ref();
        if site.is_none() {
            self.tend_etcd(now, &assignment, agent, beats);
        }
        let target = Target::new(site, &self.home.credentials, self.endpoints.1.iter().copied());
        self.elector.aim(self.founder.charter().id, &target);
        self.tend_coordinator(now, &assignment, target, agents);
    }

    fn tend_etcd(&mut self, now: Time, assignment: &Assignment, agent: &Agent, beats: &Presence<Beat>) {
        let own = self.beat(agent.order_id(), Gossip::default(), Vec::new());
        // An agent that has no order yet could not start a member.
        let everyone: Vec<_> = [&own]
            .into_iter()
            .chain(beats.iter().map(|(_, beat)| beat))
            .filter(|beat| beat.order > Ballot::default())
            .collect();
        let agreeing = || everyone.iter().filter(|beat| beat.charter.id == own.charter.id);
        let outlook = Outlook {
            present: &everyone.iter().map(|beat| beat.seat.clone()).collect::<Vec<_>>(),
            lineup: &agent.lineup().machines,
            others: &assignment.order.others,
            copies: assignment.order.copies,
            etcd_answers: agreeing().any(|beat| beat.etcd_answers),
            lost_members: agreeing().filter(|beat| beat.member == Membership::Lost).count(),
            generation: agent.promise().generation,
        };
        self.founder.decide(now, outlook, fastrand::u32(..));
        let charter = self.founder.charter();
        let client_address = |beat: &&Beat| match beat.member {
            Membership::Running { address, .. } if beat.charter.id == charter.id => Some(address),
            _ => None,
        };
        self.member.follow(charter, &everyone.iter().skip(1).filter_map(client_address).collect::<Vec<_>>());
        let running: Vec<_> = everyone.iter().filter_map(client_address).collect();
        if !running.is_empty() || self.endpoints.0 != charter.id {
            self.endpoints = (charter.id, running);
        }
    }

    fn tend_coordinator(
        &mut self,
        now: Time,
        assignment: &Assignment,
        etcd: Target,
        agents: &BTreeMap<Machine, Contact>,
    ) {
        let mandate = self
            .election
            .mandate
            .as_ref()
            .filter(|(_, until)| self.election_is_current() && Instant::now() < *until);
        let term = mandate.map(|(mandate, _)| (mandate.clone(), assignment.order.id));
        self.coordinator
            .take_if(|running| Some(&running.term) != term.as_ref() || now >= running.heard + SILENCE);
        if let Some(term) = term.filter(|_| self.coordinator.is_none() && now >= self.coordinators.1) {
            self.coordinators.0 += 1;
            match self.start_coordinator(assignment, &term.0) {
                Ok(process) => {
                    self.coordinator = Some(Coordinator { process, term, directions: None, heard: now })
                }
                Err(error) => self.complain(format!("cannot start the coordinator: {error}")),
            }
        }
        if let Some(running) = &mut self.coordinator {
            let directions = Directions { agents: agents.clone(), etcd };
            if running.directions.as_ref() != Some(&directions) {
                running.process.tell(running.directions.insert(directions));
            }
        }
    }

    fn start_coordinator(&self, assignment: &Assignment, mandate: &str) -> std::io::Result<Process> {
        let mut command = Command::new(executable());
        command.arg("coordinator");
        let (inputs, serial) = (self.inputs.clone(), self.coordinators.0);
        let on_output =
            move |output| drop(inputs.send(super::Input::Government(Input::Coordinator(serial, output))));
        let process = Process::spawn(command, Some(CAP_BYTES), on_output)?;
        process.tell(&Briefing {
            order: assignment.order.clone(),
            machine: self.home.name.clone(),
            mandate: mandate.into(),
            credentials: self.home.credentials.dir().into(),
            bind: self.coordinator_port.bind,
            address: self.coordinator_port.address,
        });
        Ok(process)
    }

    fn election_is_current(&self) -> bool {
        self.election.charter == self.founder.charter().id
    }

    pub fn etcd_health(&self) -> EtcdHealth {
        let member_down = self.founder.has_just_lost_member()
            || matches!(self.member(), Membership::Lost | Membership::Running { silent: true, .. });
        let answers = self.election.answers && self.election_is_current();
        EtcdHealth { refounded: self.founder.refounded(), answers, member_down }
    }

    fn member(&self) -> Membership {
        if self.membership.0 == self.founder.charter().id { self.membership.1 } else { Membership::None }
    }

    /// What to tell other agents.
    pub fn beat(&self, order: Ballot, gossip: Gossip, spares: Vec<Machine>) -> Beat {
        let (charter, seat) = (self.founder.charter().clone(), self.seat.clone());
        Beat {
            order,
            gossip,
            spares,
            charter,
            seat,
            member: self.member(),
            etcd_answers: self.etcd_health().answers,
        }
    }

    /// The etcd member and the coordinator, if they run here.
    pub fn processes(&self) -> impl Iterator<Item = Started> {
        let started = |service, pid, address| Started { part: Part::Service(service), pid, address };
        let member = match self.member() {
            Membership::Running { pid, address, .. } => Some(started(Service::Etcd, pid, address)),
            _ => None,
        };
        let coordinator = self.coordinator.as_ref().map(|running| {
            started(Service::Coordinator, running.process.pid(), self.coordinator_port.address)
        });
        member.into_iter().chain(coordinator)
    }
}
