//! A machine's agent: one loop that feeds the protocol and carries out its work.
//!
//! The loop never waits for a disk, the network or a child. If it did, a slow machine would pass for a dead one.

mod government;
mod home;
mod nodes;
mod outbox;
mod serve;
mod start;
mod tiles;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use anyhow::Result;
use stratum_base::lock;
use stratum_protocol::agent::{DiskEvent, Work};
use stratum_protocol::{Agent, Ballot, HEARTBEAT, Machine, Presence, SILENCE, Time};

use self::government::Government;
pub(crate) use self::home::ASSIGNMENT_FILE;
use self::home::Home;
use self::nodes::Nodes;
pub(crate) use self::serve::answer_from_store;
pub use self::start::{Options, run};
use crate::assignment::Assignment;
use crate::disk::Odometer;
use crate::net::{
    Beat, Caller, Contact, Follow, Gossip, Letter, Mail, Part, Post, Query, Role, Rota, Service, Sight,
    Started, wanted,
};
use crate::process::{Pulse, TICK, background};

/// The cap on an agent's address space, and on a coordinator's. Neither holds more than pieces of a checkpoint.
const CAP_BYTES: u64 = 2_000_000_000;

/// What wakes the loop.
enum Input {
    Mail(Mail),
    /// An attempt to get a newer assignment has ended.
    Assigned(Option<Arc<Assignment>>),
    Node(nodes::Input),
    Disk(DiskEvent),
    Government(government::Input),
}

/// All that the loop owns.
struct Loop {
    home: Arc<Home>,
    inputs: Sender<Input>,
    post: Post,
    agent: Agent,
    nodes: Nodes,
    government: Government,
    /// The other agents' latest beats.
    beats: Presence<Beat>,
    /// The agents that get ours, this one among them, and those of the others that it hears and that have no slot.
    rota: Rota,
    addressees: BTreeMap<Machine, Contact>,
    spares: Vec<Machine>,
    /// Those who get letters from us for as long as they keep writing.
    submitters: Presence<(Contact, Follow)>,
    coordinators: BTreeMap<Machine, (Time, Contact)>,
    fetching_assignment: bool,
    /// When beats are next looked at, and when the folder is.
    beats_due: Time,
    rounds_due: Time,
    odometer: Odometer,
    pulse: Pulse,
}

impl Loop {
    fn take(&mut self, now: Time, input: Input) {
        match input {
            Input::Mail(Mail::Letter(from, letter)) => self.read(now, &from, *letter),
            Input::Mail(Mail::Closed(from)) => match from.role {
                Role::Agent => {
                    self.beats.lose(now, &from.name);
                    self.agent.peers().lose(now, &from.name);
                }
                Role::Coordinator => {
                    self.coordinators.remove(&from.name);
                    if self.coordinators.is_empty() {
                        self.agent.lose_coordinator();
                    }
                }
                Role::Submitter => self.submitters.lose(now, &from.name),
            },
            Input::Assigned(assignment) => {
                self.fetching_assignment = false;
                assignment.into_iter().for_each(|assignment| self.follow(now, assignment));
            }
            Input::Node(input) => {
                if let Some((node, event)) = self.nodes.take(input) {
                    self.agent.on_node(now, node, event);
                }
            }
            Input::Disk(event) => self.agent.on_disk(now, event),
            Input::Government(input) => {
                self.government.take(now, input);
                self.beats_due = self.beats_due.min(now + TICK / 10);
            }
        }
    }

    fn read(&mut self, now: Time, from: &Caller, letter: Letter) {
        match letter {
            Letter::Beat(beat) if from.name != self.home.name => {
                self.home.update_roster(|roster| roster.meet(&from.name, from.contact));
                self.overhear(from, beat.order, &beat.gossip);
                self.government.hear(now, &beat);
                self.agent.peers().hear(now, &from.name, ());
                if self.beats.get(&from.name) != Some(&beat) {
                    self.beats_due = self.beats_due.min(now + TICK / 10);
                }
                self.beats.hear(now, &from.name, beat);
            }
            Letter::Directive(directive) => {
                self.coordinators.insert(from.name.clone(), (now, from.contact));
                self.agent.obey(now, directive);
            }
            Letter::Follow(follow) => {
                self.overhear(from, follow.order, &follow.gossip);
                if follow.order >= self.agent.order_id() {
                    self.agent.remember(follow.seen.clone().unwrap_or_default());
                    *lock(&self.home.submitter) = Some(from.contact.address);
                }
                self.submitters.hear(now, &from.name, (from.contact, follow));
            }
            _ => {}
        }
    }

    /// Learns of new machines and of a newer order, from whoever knows of them.
    fn overhear(&mut self, from: &Caller, order: Ballot, gossip: &Gossip) {
        let heard = |machine: &Machine| *machine == self.home.name || self.beats.get(machine).is_some();
        self.home.update_roster(|roster| roster.merge(gossip, heard));
        if order > self.agent.order_id() && !std::mem::replace(&mut self.fetching_assignment, true) {
            let (home, inputs, address) = (self.home.clone(), self.inputs.clone(), from.contact.address);
            background("assignment", move || {
                inputs
                    .send(Input::Assigned(home.client.json(address, &Query::Assignment).ok().flatten()))
                    .is_ok()
            });
        }
    }

    fn follow(&mut self, now: Time, assignment: Arc<Assignment>) {
        if assignment.order.id > self.agent.order_id() {
            self.agent.follow(now, assignment.order.clone());
            *lock(&self.home.assignment) = Some(assignment);
            self.home.save_assignment();
            self.beats_due = now;
        }
    }

    /// One turn after the input. Returns whether to go on.
    fn turn(&mut self, now: Time) -> Result<bool> {
        self.beats.expire(now);
        self.submitters.expire(now);
        self.coordinators.retain(|_, (heard, _)| now < *heard + SILENCE);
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
            self.post.sweep(now);
            self.agent.on_odometer(now, self.odometer.has_moved());
        }
        if now >= self.beats_due {
            self.choose_addressees(now);
        }
        self.government.decide(now, &self.agent, &self.beats, &self.addressees);
        self.write_letters(now);
        self.pulse.beat(now)?;
        let dismisses = |follow: &Follow| follow.done && follow.order == self.agent.order_id();
        Ok(!(self.home.options.exit_when_done
            && self.submitters.iter().any(|(_, (_, follow))| dismisses(follow))))
    }

    fn choose_addressees(&mut self, now: Time) {
        let lineup = self.agent.lineup().machines;
        let is_spare = |machine: &&Machine| !lineup.is_empty() && !lineup.contains(machine);
        self.spares = self.beats.iter().map(|(machine, _)| machine).filter(is_spare).cloned().collect();
        let wanted = wanted(&lineup, self.beats.iter().map(|(machine, beat)| (machine, &*beat.spares)));
        let is_wanted = |machine: &Machine| *machine == self.home.name || wanted.contains(machine);
        self.addressees = self.rota.choose(now, &lock(&self.home.roster), is_wanted);
    }

    fn write_letters(&mut self, now: Time) {
        for (_, contact) in self.coordinators.values() {
            self.post.publish(now, *contact, Letter::Report(self.agent.report(now)));
        }
        let roster = lock(&self.home.roster);
        let etcd = self.government.etcd_health();
        *lock(&self.home.view) = self.agent.view(now, u64::MAX, etcd);
        for (_, (contact, follow)) in self.submitters.iter() {
            let itself = Started {
                part: Part::Service(Service::Agent),
                pid: std::process::id(),
                address: self.home.contact.address,
            };
            let processes = [itself]
                .into_iter()
                .chain(self.government.processes())
                .chain(self.nodes.processes())
                .collect();
            let (view, gossip) = (
                self.agent.view(now, follow.seen.as_ref().map_or(u64::MAX, |seen| seen.known), etcd),
                roster.gossip(Some(&follow.gossip)),
            );
            let (spares, usage) = (self.spares.clone(), self.nodes.usage(now));
            self.post.publish(now, *contact, Letter::Sight(Sight { view, gossip, spares, processes, usage }));
        }
        if now < self.beats_due {
            return;
        }
        self.beats_due = now + TICK;
        let beat = |theirs| {
            Letter::Beat(self.government.beat(
                self.agent.order_id(),
                roster.gossip(theirs),
                self.spares.clone(),
            ))
        };
        for (machine, &contact) in self.addressees.iter().filter(|(machine, _)| **machine != self.home.name) {
            self.post.publish(now, contact, beat(self.beats.get(machine).map(|beat| &beat.gossip)));
        }
        // The address may be an agent's, who must not get the same letters on two links.
        let join = Some(self.home.join_address)
            .filter(|&join| roster.contacts().values().all(|contact| contact.address != join));
        if let Some(address) = join.filter(|_| self.submitters.iter().next().is_none()) {
            self.post.publish(now, Contact { address, life: 0 }, beat(None));
        }
    }
}
