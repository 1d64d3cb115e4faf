//! The queue of things to happen, and the links between machines.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use fastrand::Rng;
use stratum_base::NodeId;
use stratum_protocol::agent::{DiskEvent, DiskWork};
use stratum_protocol::charter::Charter;
use stratum_protocol::coordinator::{Answer, Request};
use stratum_protocol::{Ballot, Directive, HEARTBEAT, Report, Seen, Time, View};

use crate::etcd::Mandate;

/// A process. Machines are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Agent(usize),
    Coordinator(usize),
    Submitter,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Beat {
    pub order: Ballot,
    pub life: u64,
    pub charter: Charter,
    pub lost_member: bool,
    pub etcd_answers: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Letter {
    Beat(Beat),
    Report(Report),
    Directive(Directive),
    Follow(Ballot, Seen),
    View(View),
}

/// Something that happens to a process.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "it is boxed whole")]
pub enum Input {
    Tick,
    Letter(Party, Letter),
    Closed(Party),
    /// A node with this serial number has done a piece of work.
    NodeStep(NodeId, u64),
    DiskWork(DiskWork),
    DiskEvent(DiskEvent),
    Answer(Answer),
}

#[derive(Debug)]
pub enum Happening {
    /// To one life of a process. It is dropped if that has ended.
    To(Party, u64, Box<Input>),
    /// A coordinator's request reaches etcd, perhaps long after it gave up on it.
    Transaction {
        machine: usize,
        life: Option<u64>,
        mandate: Mandate,
        request: Request,
    },
    Fault,
    /// The network splits in two, and will this many times more.
    Split(u32),
    Boot(usize),
    FreeDisk(usize),
    Submit,
}

#[derive(Debug, Default)]
pub struct Network {
    pub now: Time,
    queue: BinaryHeap<Reverse<(Time, usize)>>,
    happenings: Vec<Option<Happening>>,
    /// For each link: when its last letter was sent, when it arrives, and what it was.
    links: BTreeMap<(Party, Party), (Time, Time, Letter)>,
    /// Until when nothing gets from one machine to another.
    pub cut_until: BTreeMap<(usize, usize), Time>,
    /// Until when the submitter and a machine cannot hear each other.
    pub submitter_cut_until: BTreeMap<usize, Time>,
    /// Until when letters are slow.
    pub congested_until: Time,
}

/// Up to `most` milliseconds.
pub fn up_to(rng: &mut Rng, most: u64) -> Duration {
    Duration::from_millis(rng.u64(..=most))
}

impl Network {
    /// Things due at the same time happen in the order that they were queued.
    pub fn at(&mut self, time: Time, happening: Happening) {
        self.queue.push(Reverse((time, self.happenings.len())));
        self.happenings.push(Some(happening));
    }

    pub fn after(&mut self, delay: Duration, happening: Happening) {
        self.at(self.now + delay, happening);
    }

    pub fn next(&mut self) -> Option<Happening> {
        let Reverse((time, index)) = self.queue.pop()?;
        self.now = time;
        self.happenings[index].take()
    }

    pub fn passes(&self, from: usize, to: usize) -> bool {
        self.cut_until.get(&(from, to)).is_none_or(|&until| self.now >= until)
    }

    /// Whether a call and its answer both get through.
    pub fn connects(&self, one: usize, other: usize) -> bool {
        self.passes(one, other) && self.passes(other, one)
    }

    /// Sends a letter if it is news or a heartbeat is due, as the real post does. Letters never overtake.
    pub fn publish(&mut self, rng: &mut Rng, from: Party, (to, life): (Party, u64), letter: Letter) {
        let last = self.links.get(&(from, to));
        if last.is_some_and(|(sent, _, last)| self.now < *sent + HEARTBEAT && *last == letter) {
            return;
        }
        let delay = up_to(rng, if self.now < self.congested_until { 400 } else { 4 });
        let arrives = (self.now + delay).max(last.map_or(Time::ZERO, |&(_, arrives, _)| arrives));
        self.links.insert((from, to), (self.now, arrives, letter.clone()));
        if self.reaches(from, to) {
            self.at(arrives, Happening::To(to, life, Box::new(Input::Letter(from, letter))));
        }
    }

    /// Closes a link behind its last letter.
    pub fn close(&mut self, from: Party, (to, life): (Party, u64)) {
        if let Some(&(_, arrives, _)) = self.links.get(&(from, to)).filter(|_| self.reaches(from, to)) {
            self.at(arrives.max(self.now), Happening::To(to, life, Box::new(Input::Closed(from))));
        }
    }

    fn reaches(&self, from: Party, to: Party) -> bool {
        match (from, to) {
            (Party::Agent(from) | Party::Coordinator(from), Party::Agent(to) | Party::Coordinator(to)) => {
                self.passes(from, to)
            }
            (Party::Submitter, Party::Agent(machine)) | (Party::Agent(machine), Party::Submitter) => {
                self.submitter_cut_until.get(&machine).is_none_or(|&until| self.now >= until)
            }
            _ => true,
        }
    }
}
