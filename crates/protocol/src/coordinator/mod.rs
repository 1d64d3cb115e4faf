//! The run's part: one generation after another, each from the latest saved epoch until the next fault.
//!
//! A coordinator holds nothing irreplaceable. It learns the ledger from etcd and the agents, and each of its
//! generations is fenced twice: by etcd for commits, and by the agents' promises for everything else.

mod copies;
mod diagnosis;
mod links;
mod recovery;
mod saving;
mod succession;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use self::diagnosis::Setbacks;
use crate::{
    Ballot, Chores, Crew, Directive, Epoch, HEARTBEAT, Ledger, Machine, Order, Phase, Presence, Promise,
    Record, Report, Stall, Standing, Time,
};

/// The pause after etcd fails to answer.
const ETCD_RETRY: Duration = Duration::from_millis(200);

/// One etcd transaction. Only one is under way at a time, but one that timed out may still happen later.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// If this coordinator is still the elected one and the generation is the highest yet, make it current.
    Claim(Ballot),
    /// If the generation is current, store these records: all that are not yet declared saved.
    Commit(Ballot, Vec<Record>),
}

/// How a [`Request`] ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// The claim is granted, and these are the records that etcd holds.
    Claimed(Vec<Record>),
    /// The records are stored.
    Committed,
    /// Nothing was done, and this generation is current.
    Fenced(Ballot),
    /// It is not known whether anything was done.
    Unavailable,
}

/// A generation whose nodes have been started.
#[derive(Debug)]
struct Run {
    base: Epoch,
    /// The latest epoch of this generation that is recorded and has its copies.
    reached: Epoch,
    peers: Vec<SocketAddr>,
    /// When a fault first showed that is worth waiting a moment on.
    doubted_since: Option<Time>,
}

#[derive(Debug)]
enum State {
    /// There is no generation, and the next is not claimed before this time.
    Between(Time),
    /// A generation is claimed, and starts from this epoch once that is known.
    Preparing(Option<Epoch>),
    Running(Run),
    Finished,
    Failed,
}

/// The decisions of the run as a whole.
#[derive(Debug)]
pub struct Coordinator {
    order: Order,
    tiebreak: u32,
    born: Time,
    now: Time,
    reports: Presence<Report>,
    state: State,
    /// When the state last changed.
    since: Time,
    promise: Promise,
    /// The newest promise that any machine had made to an earlier coordinator.
    last_promise: Promise,
    /// The highest generation that anyone is known to have claimed.
    highest: Ballot,
    ledger: Ledger,
    /// Whether enough machines have been heard for the ledger to be whole.
    informed: bool,
    /// Records from etcd that wait for the agents to fill the gap before them.
    recovered: Vec<Record>,
    /// The latest epoch that is, or may have been, declared saved.
    saved: Option<Epoch>,
    /// Faults since the last generation ran, and what holds up the next.
    faults: Vec<Stall>,
    obstacle: Option<Stall>,
    unfit_since: BTreeMap<Machine, Time>,
    setbacks: Setbacks,
    request: Option<Request>,
    etcd_failed: Option<(Time, Time)>,
    chores: BTreeMap<Machine, Chores>,
    standing: Standing,
    stamped: Time,
}

impl Coordinator {
    /// A newly elected coordinator. `tiebreak` must be random.
    pub fn new(now: Time, host: Machine, order: Order, tiebreak: u32) -> Self {
        let promise = Promise { generation: Ballot::default(), lineup: order.first_lineup() };
        Self {
            saved: order.reported,
            order,
            tiebreak,
            born: now,
            now,
            reports: Presence::new(now),
            state: State::Between(now),
            since: now,
            standing: Standing { promise: promise.clone(), host: Some(host), ..Standing::default() },
            promise,
            last_promise: Promise::default(),
            highest: Ballot::default(),
            ledger: Ledger::default(),
            informed: false,
            recovered: Vec::new(),
            faults: Vec::new(),
            obstacle: None,
            unfit_since: BTreeMap::new(),
            setbacks: Setbacks::default(),
            request: None,
            etcd_failed: None,
            chores: BTreeMap::new(),
            stamped: now,
        }
    }

    /// Takes in a machine's report.
    pub fn hear(&mut self, now: Time, machine: &Machine, report: Report) {
        if report.order != self.order.id {
            return;
        }
        self.now = now;
        self.ledger.adopt(report.records_from, &report.records);
        self.ledger.extend(&self.recovered);
        self.saved = self.saved.max(report.saved);
        self.highest = self.highest.max(report.promise.generation).max(report.witnessed.generation);
        if self.reports.get(machine).is_none() && report.promise.generation > self.last_promise.generation {
            self.last_promise = report.promise.clone();
        }
        self.note_history(&report);
        self.reports.hear(now, machine, report);
    }

    /// A machine's connection has closed.
    pub fn lose(&mut self, now: Time, machine: &Machine) {
        self.reports.lose(now, machine);
    }

    /// Takes in the outcome of the last request.
    pub fn answer(&mut self, now: Time, answer: Answer) {
        self.now = now;
        let first_failure = self.etcd_failed.take().map_or(now, |(first, _)| first);
        match (self.request.take(), answer) {
            (Some(Request::Claim(generation)), Answer::Claimed(records)) => self.begin(generation, records),
            (Some(Request::Commit(_, records)), Answer::Committed) => {
                self.ledger.extend(&records);
                self.setbacks = Setbacks::default();
            }
            (_, Answer::Fenced(current)) => {
                self.highest = self.highest.max(current);
                self.end_generation();
            }
            _ => self.etcd_failed = Some((first_failure, now)),
        }
    }

    /// Moves the run on, and returns a transaction to carry out, if one is due.
    pub fn decide(&mut self, now: Time) -> Option<Request> {
        self.now = now;
        self.reports.expire(now);
        self.chores.clear();
        self.obstacle = None;
        self.watch();
        let request = match self.state {
            State::Between(not_before) => self.claim(not_before),
            State::Preparing(_) => self.prepare(),
            State::Running(_) => self.save(),
            State::Finished | State::Failed => None,
        };
        if !matches!(self.state, State::Between(_) | State::Failed) {
            self.look_after_copies();
        }
        self.stamp();
        self.ledger.forget(self.order.recent_records, self.saved.unwrap_or(0));
        let rested = self.etcd_failed.is_none_or(|(_, last)| now >= last + ETCD_RETRY);
        let request = request.filter(|_| self.request.is_none() && rested)?;
        if let Request::Claim(generation) = request {
            self.highest = generation;
        }
        Some(self.request.insert(request).clone())
    }

    /// What to tell `machine`. Until it has reported, that is only a call to do so.
    pub fn directive(&self, machine: &Machine) -> Directive {
        let known = self.ledger.next_epoch();
        let Some(report) = self.reports.get(machine) else {
            let promise = Promise { generation: Ballot::default(), lineup: self.order.first_lineup() };
            return Directive {
                standing: Standing { promise, ..self.standing.clone() },
                known,
                ..Directive::default()
            };
        };
        let peers = match (&self.state, &report.crew) {
            (State::Running(run), Crew::Ready { .. }) => run.peers.clone(),
            _ => Vec::new(),
        };
        let mut chores = self.chores.get(machine).cloned().unwrap_or_default();
        let records = match self.sources_of_records(machine, report) {
            Some(sources) => {
                chores.recall = sources;
                Vec::new()
            }
            None => self.ledger.page(report.known),
        };
        Directive { standing: self.standing.clone(), peers, chores, known, records }
    }

    fn enter(&mut self, state: State) {
        (self.state, self.since) = (state, self.now);
    }

    /// Brings the standing up to date.
    fn stamp(&mut self) {
        let phase = match &self.state {
            State::Between(_) | State::Preparing(None) => Phase::Waiting,
            &State::Preparing(Some(base)) => Phase::Preparing { base },
            State::Running(run) => {
                Phase::Running { base: run.base, released: run.reached.min(self.saved.unwrap_or(0)) }
            }
            State::Finished => Phase::Finished,
            State::Failed => Phase::Failed,
        };
        let stall = self.obstacle.clone().or_else(|| Stall::root_of(self.faults.clone()));
        let (host, sequence) = (self.standing.host.clone(), self.standing.sequence);
        let has_joined = |machine| {
            self.current(machine).is_some_and(|report| matches!(report.crew, Crew::Running | Crew::Done))
        };
        let standing = Standing {
            joined: matches!(self.state, State::Running(_)) && self.lineup().iter().all(has_joined),
            promise: self.promise.clone(),
            host,
            sequence,
            phase,
            uneasy: self.is_uneasy(),
            stall,
            saved: self.saved,
        };
        if standing != self.standing || self.now >= self.stamped + HEARTBEAT {
            (self.standing, self.stamped) = (Standing { sequence: sequence + 1, ..standing }, self.now);
        }
    }

    /// A machine's report, if it is present and has promised this generation.
    fn current(&self, machine: &Machine) -> Option<&Report> {
        self.reports.get(machine).filter(|report| report.promise.generation == self.promise.generation)
    }

    /// The machines that fill the slots.
    fn lineup(&self) -> &[Machine] {
        &self.promise.lineup.machines
    }

    /// The present machines that have a good copy of `epoch`.
    fn holders(&self, epoch: Epoch) -> impl Iterator<Item = (&Machine, &Report)> {
        self.reports.iter().filter(move |(_, report)| report.copies.contains(&epoch))
    }
}
