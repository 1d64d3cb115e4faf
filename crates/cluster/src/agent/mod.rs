//! A machine's agent: one loop that feeds the protocol and carries out its work.
//!
//! The loop never waits for a disk, the network or a child. If it did, a slow machine would pass for a dead one.

mod home;
mod leader;
mod nodes;
mod outbox;
mod serve;
mod start;
mod tiles;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use anyhow::Result;
use stratum_base::lock;
use stratum_base::timeouts::{HEARTBEAT, IDLE_CONNECTION, LATE, SILENCE};
use stratum_protocol::agent::{DiskEvent, Work};
use stratum_protocol::{Agent, AssignmentId, Epoch, Time};

pub(crate) use self::home::ASSIGNMENT_FILE;
use self::home::Home;
use self::leader::CoordinatorProcess;
use self::nodes::Nodes;
pub(crate) use self::serve::answer_from_store;
pub use self::start::{Options, run};
use crate::assignment::Assignment;
use crate::etcd::{Leader, SUBMITTER};
use crate::net::{Directory, Follow, Message, Part, Query, Received, Sender, Service, Started, Status};
use crate::process::{Output, Pulse, background};

/// The cap on an agent's address space, and on a coordinator's. Neither holds more than pieces of a checkpoint.
const CAP_BYTES: u64 = 2_000_000_000;

/// What wakes the loop.
enum Input {
    Message(Received),
    /// etcd has answered.
    Etcd,
    /// Another process has been asked for its directory, and for its assignment if that is newer.
    Discovered(Option<(Directory, Option<Arc<Assignment>>)>),
    Node(nodes::Input),
    Disk(DiskEvent),
    /// From the coordinator with this serial number.
    Coordinator(u64, Output),
}

/// All that the loop owns.
struct Loop {
    home: Arc<Home>,
    inputs: mpsc::Sender<Input>,
    sender: Sender,
    agent: Agent,
    nodes: Nodes,
    coordinator: CoordinatorProcess,
    leader: Option<Leader>,
    /// How often the lease has been renewed, and when it last was.
    renewed: (u64, Option<Time>),
    /// Those who get the machine's status for as long as they keep writing, and when each last did.
    submitters: HashMap<SocketAddr, (Time, Follow)>,
    /// How many other processes are being asked for their directory, and when the next may be.
    discovery: (usize, Time),
    rounds_due: Time,
    pulse: Pulse,
    last_complaint: String,
}

impl Loop {
    fn take(&mut self, now: Time, input: Input) {
        match input {
            Input::Message((from, message)) => match *message {
                Message::Directive(directive) => {
                    if self.leader.as_ref().is_some_and(|it| it.coordinator.address == from.contact.address) {
                        self.agent.obey(now, directive);
                    }
                }
                Message::Follow(follow) => {
                    if follow.assignment >= self.agent.assignment() {
                        self.agent.on_reported(follow.reported);
                        *lock(&self.home.submitter) = Some(from.contact.address);
                    }
                    self.submitters.insert(from.contact.address, (now, follow));
                }
                Message::Status(_) => self.home.update_roster(|roster| roster.meet(&from.name, from.contact)),
                Message::Heartbeat(_) => {}
            },
            Input::Etcd => {}
            Input::Discovered(found) => {
                self.discovery.0 -= 1;
                let Some((directory, assignment)) = found else { return };
                self.home.update_roster(|roster| roster.merge(directory.roster.contacts()));
                assignment.into_iter().for_each(|assignment| self.follow(now, assignment));
                if directory.assignment == self.agent.assignment() {
                    self.home.etcd.state().hints = directory.etcd;
                }
            }
            Input::Node(input) => {
                if let Some((node, event)) = self.nodes.take(input) {
                    self.agent.on_node(now, node, event);
                }
            }
            Input::Disk(event) => self.agent.on_disk(now, event),
            Input::Coordinator(serial, output) => {
                self.coordinator
                    .take(now, serial, output)
                    .unwrap_or_else(|error| self.complain(format!("{error:#}")));
            }
        }
    }

    fn follow(&mut self, now: Time, assignment: Arc<Assignment>) {
        if assignment.spec.id > self.agent.assignment() {
            self.agent.follow(now, assignment.spec.clone());
            self.home.etcd.follow(&assignment);
            *lock(&self.home.assignment) = Some(assignment);
            self.home.save_assignment();
        }
    }

    /// Tells the supervisor, and so the user, of trouble that trying again may not cure.
    fn complain(&mut self, complaint: String) {
        if complaint != self.last_complaint {
            println!("machine {}: {complaint}", self.home.name);
            self.last_complaint = complaint;
        }
    }

    /// One turn after the input. Returns whether to go on.
    fn turn(&mut self, now: Time) -> Result<bool> {
        self.submitters.retain(|_, (heard, _)| now < *heard + IDLE_CONNECTION);
        let newer = self.read_etcd(now);
        self.discover(now, newer);
        let home = &self.home;
        let silence_of =
            |machine: &_| home.address_of(Some(machine)).map(|address| home.fetcher.silence_of(address));
        self.agent.watch_sources(now, |machine| silence_of(machine).unwrap_or_default());
        for work in self.agent.decide(now) {
            match work {
                Work::Disk(task) => {
                    let (home, inputs) = (self.home.clone(), self.inputs.clone());
                    background("disk", move || {
                        inputs.send(Input::Disk(task.run(&home.store, &*home))).is_ok()
                    });
                }
                work => self.nodes.carry_out(work),
            }
        }
        if now >= self.rounds_due {
            self.rounds_due = now + HEARTBEAT;
            self.home.check_still_there()?;
            self.sender.sweep(now);
        }
        if let Err(error) = self.coordinator.keep(now, &self.home, self.leader.as_ref()) {
            self.complain(format!("{error:#}"));
        }
        self.send_heartbeats(now);
        self.pulse.beat(now, self.agent.patience())?;
        let dismisses =
            |(_, follow): &(Time, Follow)| follow.done && follow.assignment == self.agent.assignment();
        Ok(!(self.home.options.exit_when_done && self.submitters.values().any(dismisses)))
    }

    /// Takes in what etcd has said. Returns the address of someone there who has a newer assignment.
    fn read_etcd(&mut self, now: Time) -> Option<SocketAddr> {
        let home = self.home.clone();
        let mut state = home.etcd.state();
        (state.has_sound_disk, state.patience) =
            (self.agent.has_sound_disk(now), self.agent.patience() - SILENCE);
        self.leader.clone_from(&state.leader);
        self.agent.on_etcd_members(state.member_runs, state.is_changing(&home.name));
        state.complaints.drain(..).for_each(|complaint| self.complain(complaint));
        if state.renewals == self.renewed.0 {
            return None;
        }
        self.renewed = (state.renewals, Some(now));
        self.agent.on_lease_renewed(now);
        let agents = || state.registrations.iter().filter(|(name, _)| name.as_str() != SUBMITTER);
        home.update_roster(|roster| {
            agents().fold(false, |news, (name, it)| roster.meet(name, it.contact) | news)
        });
        let newer = agents().filter(|(_, it)| it.assignment > self.agent.assignment());
        newer.map(|(_, it)| it.contact.address).next()
    }

    /// Asks whoever has a newer assignment for it. Without etcd, it asks anyone that it knows of for the way there.
    fn discover(&mut self, now: Time, newer: Option<SocketAddr>) {
        const MOST_AT_ONCE: usize = 4;
        let (own, (asking, due)) = (self.agent.assignment(), self.discovery);
        let is_fresh = |heard: &Time| now < *heard + LATE;
        let ahead =
            self.submitters.iter().find(|(_, (heard, follow))| is_fresh(heard) && follow.assignment > own);
        let newer = ahead.map(|(&submitter, _)| submitter).or(newer);
        let is_lost = !self.renewed.1.as_ref().is_some_and(is_fresh);
        let is_due = now >= due || (asking == 0 && newer.is_some() && now + HEARTBEAT * 9 / 10 >= due);
        if asking >= MOST_AT_ONCE || !is_due || !(is_lost || newer.is_some()) {
            return;
        }
        let address = newer.unwrap_or_else(|| {
            let agents: Vec<_> = lock(&self.home.roster).contacts().values().map(|it| it.address).collect();
            let entrance =
                lock(&self.home.submitter).filter(|_| fastrand::bool()).unwrap_or(self.home.join_address);
            let others = agents.into_iter().filter(|&address| address != self.home.contact.address);
            fastrand::choice(others.collect::<Vec<_>>()).filter(|_| fastrand::bool()).unwrap_or(entrance)
        });
        self.discovery = (asking + 1, now + HEARTBEAT);
        let (home, inputs) = (self.home.clone(), self.inputs.clone());
        background("discovery", move || {
            inputs.send(Input::Discovered(ask_the_way(&home, address, own))).is_ok()
        });
    }

    fn send_heartbeats(&mut self, now: Time) {
        if let Some(leader) = &self.leader {
            let heartbeat = self.agent.heartbeat_for_coordinator(now);
            self.sender.publish(now, leader.coordinator.address, Message::Heartbeat(heartbeat));
        }
        *lock(&self.home.heartbeat) = self.agent.heartbeat(now, Epoch::MAX);
        let mut listeners: Vec<_> =
            self.submitters.iter().map(|(&at, (_, follow))| (at, follow.known)).collect();
        if listeners.is_empty() && self.home.join_address != self.home.contact.address {
            listeners.push((self.home.join_address, Epoch::MAX));
        }
        let itself = Started {
            part: Part::Service(Service::Agent),
            pid: std::process::id(),
            address: self.home.contact.address,
        };
        for (address, known) in listeners {
            let services = [Some(itself.clone()), self.home.etcd.process(), self.coordinator.process()];
            let status = Status {
                heartbeat: self.agent.heartbeat(now, known),
                etcd: self.home.etcd.addresses(),
                processes: services.into_iter().flatten().chain(self.nodes.processes()).collect(),
                usage: self.nodes.usage(now),
            };
            self.sender.publish(now, address, Message::Status(status));
        }
    }
}

fn ask_the_way(
    home: &Home,
    address: SocketAddr,
    own: AssignmentId,
) -> Option<(Directory, Option<Arc<Assignment>>)> {
    let directory: Directory = home.client.json(address, &Query::Directory).ok()?;
    let assignment = (directory.assignment > own).then(|| home.client.json(address, &Query::Assignment).ok());
    Some((directory, assignment.flatten().flatten()))
}
