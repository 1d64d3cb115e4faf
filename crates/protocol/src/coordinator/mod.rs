//! The run's part: it starts and ends generations, commits epochs, and places their copies.
//!
//! A coordinator holds nothing of its own. It reads the generation from etcd and all else from heartbeats, so a new
//! one carries on with the nodes that are running. Each thing that it decides is one etcd transaction, which fails
//! if it has been deposed.

mod base;
mod commit;
mod domains;
mod generation;
mod local;
mod notices;
mod placement;
mod relapses;
mod removal;
mod replication;
mod resizing;
mod roll_call;
mod spares;
mod spread;
mod unreliable;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_base::timeouts::{HEARTBEAT, LATE, POLL, SILENCE, STANDSTILL};

use self::domains::Domains;
use self::generation::Setbacks;
use self::replication::Rounds;
use self::roll_call::RollCall;
use self::unreliable::Debts;
use crate::{
    AssignmentId, Cause, CommitLog, Directive, Epoch, FailureDetector, GenerationId, Goal, Heartbeat,
    Incarnation, Layout, Machine, NodesState, Phase, Record, RunSpec, RunState, Stall, Tasks, Time,
};

/// How many machines send a new coordinator its records. A page from each of hundreds would swamp it.
const SOURCES_OF_RECORDS: usize = 2;

/// Who runs. It is the value of one key in etcd, and changes only by compare-and-swap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    /// Higher than all before it. It stays when only `departed`, `left` or `joined` changes.
    pub id: GenerationId,
    /// What it is for.
    pub assignment: AssignmentId,
    /// The machine in each slot.
    pub placement: Vec<Machine>,
    /// Set if nodes run in it. Otherwise they load and wait.
    pub start: Option<Start>,
    /// The machines that were silent when nodes last ran, or have left with notice. They have had no part in what was saved since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departed: Vec<Machine>,
    /// The machines that have left with notice, and have not been heard since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left: Vec<Machine>,
    /// The machines that have been heard though the assignment does not name them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub joined: Vec<Machine>,
    /// Only earlier releases set this. A compare-and-swap compares text, so it must be given back as it was read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_own: Option<Epoch>,
    /// Why the nodes were given up, so that the next coordinator does not start them again unasked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<Stall>,
}

/// One start of all nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// The saved epoch that they start from.
    pub base: Epoch,
    /// The first epoch that was not known to be committed then. It follows `base`, unless lost epochs are redone.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub known: Epoch,
    /// See [`RunState::also_saves`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_saves: Vec<Epoch>,
    /// What each slot's machine held in memory. If that changes, state is lost and the generation ends.
    pub incarnations: Vec<Incarnation>,
}

/// A compare-and-swap compares text, so what an earlier build left out must stay out.
fn is_zero(epoch: &Epoch) -> bool {
    *epoch == 0
}

/// A coordinator's id, and how many of its requests have failed. etcd holds the token of the last [`Request::Load`].
///
/// A request that has timed out may still be on its way. The next load fences it off, so that it cannot land in a stall.
pub type FencingToken = (u64, u64);

/// One etcd transaction. Each does nothing unless this coordinator is still the elected one.
#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Request {
    /// Stores the token, and reads the generation and the last commit.
    Load,
    /// Replaces the generation, if it is still `from`.
    Swap {
        /// The generation that was last read or written.
        from: Option<Generation>,
        /// The next.
        to: Generation,
    },
    /// Stores the commit, if the token and the generation are current, and all of its machines hold their leases.
    Commit(Generation, Commit),
}

/// How far the run has got, as etcd holds it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Commit {
    /// The latest committed records, with all that the disks may lack.
    pub records: Vec<Record>,
    /// The latest saved epoch. While nodes train, nobody hears of one before it is here.
    pub saved: Option<Epoch>,
}

/// How a [`Request`] ended.
#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Answer {
    /// This is what etcd holds.
    Loaded(Option<Generation>, Commit),
    /// The change is made.
    Done,
    /// etcd has answered that it is not made, or that it may not be.
    Failed,
    /// No answer came in time, so it is not known whether it was made.
    Unanswered,
}

/// The decisions of the run as a whole.
#[derive(Debug)]
pub struct Coordinator {
    spec: RunSpec,
    born: Time,
    now: Time,
    detector: FailureDetector,
    /// What etcd holds, unless that must be read first.
    stored: Option<Option<Generation>>,
    request: Option<Request>,
    retry_at: Time,
    /// When the first and the last of the requests failed that have since anything was written, and how many
    /// more of them were refused than went unanswered.
    refused: Option<(Time, Time, i64)>,
    token: FencingToken,
    /// When the generation last changed.
    since: Time,
    commit_log: CommitLog,
    /// Records from etcd that wait for the agents to fill the gap before them.
    recovered: Vec<Record>,
    /// The epoch after etcd's latest record.
    known_to_etcd: Epoch,
    /// The saved epoch that etcd holds, once that has been read.
    published: Option<Epoch>,
    /// The latest epoch whose record has passed a roll call, and when it did.
    confirmed: (Epoch, Time),
    acked_when_confirmed: Epoch,
    /// The latest epoch of the running generation that is committed and has its copies.
    reached: Epoch,
    /// Up to here nothing more is kept for checks, as they are made or a disk has been full.
    checked: Epoch,
    roll_call: RollCall,
    rolls_called: u64,
    domains: Domains,
    /// Until when each machine whose disk has refused a write is spared, and the machines that are being rid of older epochs.
    short_of_room: BTreeMap<Machine, Time>,
    crowded: BTreeSet<Machine>,
    foremost: BTreeSet<Epoch>,
    rounds: Rounds,
    /// The layout of each epoch that is in the outboxes. No copy in another counts meanwhile.
    fresh: BTreeMap<Epoch, Option<Layout>>,
    unplaced: Vec<Machine>,
    /// The spares that are not asked for copies while others can take them, and until when.
    passed_over: BTreeMap<Machine, Time>,
    /// The machines that have told an earlier coordinator of their notice.
    noticed: BTreeSet<Machine>,
    /// The latest saved epoch when the successors of all leavers had become ready, and when one of an unreliable machine had.
    ready_after: [Option<Epoch>; 2],
    setbacks: Setbacks,
    debts: Debts,
    tasks: BTreeMap<Machine, Tasks>,
    /// The state as it is being worked out, and as it was last told.
    run: RunState,
    told: Arc<RunState>,
}

impl Coordinator {
    /// A newly elected coordinator on `host`. `id` must be random.
    pub fn new(now: Time, host: Machine, id: u64, spec: RunSpec) -> Self {
        let placement = spec.machines.clone();
        Self {
            run: RunState {
                coordinator: Some((host, id)),
                placement,
                is_pass: matches!(spec.goal, Goal::Predict(_)),
                saved: spec.reported,
                ..RunState::default()
            },
            told: Arc::default(),
            spec,
            born: now,
            now,
            detector: FailureDetector::new(now),
            stored: None,
            request: None,
            retry_at: now,
            refused: None,
            token: (id, 0),
            since: now,
            commit_log: CommitLog::default(),
            recovered: Vec::new(),
            known_to_etcd: 0,
            published: None,
            confirmed: (0, now),
            acked_when_confirmed: 0,
            reached: 0,
            checked: 0,
            roll_call: RollCall::default(),
            rolls_called: 0,
            domains: Domains::default(),
            short_of_room: BTreeMap::new(),
            crowded: BTreeSet::new(),
            foremost: BTreeSet::new(),
            rounds: Rounds::default(),
            fresh: BTreeMap::new(),
            unplaced: Vec::new(),
            passed_over: BTreeMap::new(),
            noticed: BTreeSet::new(),
            ready_after: [None; 2],
            setbacks: Setbacks::default(),
            debts: Debts::new(now),
            tasks: BTreeMap::new(),
        }
    }

    /// Takes in a machine's heartbeat.
    pub fn hear(&mut self, now: Time, machine: &Machine, heartbeat: Heartbeat) {
        if heartbeat.assignment != self.spec.id {
            return;
        }
        self.spec.hear_of_returns(machine, &heartbeat);
        self.commit_log.adopt(heartbeat.records_from, &heartbeat.records);
        self.commit_log.extend(&self.recovered);
        self.run.saved = self.run.saved.max(heartbeat.saved);
        let given_up = heartbeat.stored.error.as_ref().and(self.run.saved);
        self.checked = self.checked.max(heartbeat.checked).max(given_up.unwrap_or(0));
        let earlier = heartbeat.run.as_ref().filter(|run| run.coordinator != self.run.coordinator);
        self.run.rollback = self.run.rollback.take().or_else(|| earlier?.rollback.clone());
        self.run.term = self.run.term.max(earlier.map_or(0, |run| run.term + 1));
        self.noticed.extend(earlier.iter().flat_map(|run| run.leaving.keys().cloned()));
        self.note_relapse(now, machine, &heartbeat);
        self.detector.hear(now, machine, heartbeat);
    }

    /// Takes in the outcome of the last request. After a failure, etcd is read again.
    pub fn answer(&mut self, now: Time, answer: Answer) {
        match answer {
            Answer::Failed | Answer::Unanswered => {
                let (first, _, lead) = self.refused.unwrap_or((now, now, 0));
                self.refused = Some((first, now, lead + if answer == Answer::Failed { 1 } else { -1 }));
            }
            Answer::Done => self.refused = None,
            Answer::Loaded(..) => {}
        }
        match (self.request.take(), answer) {
            (_, Answer::Loaded(generation, commit)) => {
                self.learn_commit(now, &commit);
                self.recovered = commit.records;
                self.enter(now, generation);
            }
            (Some(Request::Swap { to, .. }), Answer::Done) => self.enter(now, Some(to)),
            (Some(Request::Commit(_, commit)), Answer::Done) => self.learn_commit(now, &commit),
            _ => (self.stored, self.retry_at, self.token.1) = (None, now + POLL, self.token.1 + 1),
        }
    }

    fn learn_commit(&mut self, now: Time, Commit { records, saved }: &Commit) {
        // A predecessor may have told of what it published. Its own news needs another roll call, if it was held up.
        if self.published.replace(saved.unwrap_or(0)).is_none() || now <= self.confirmed.1 + HEARTBEAT {
            self.run.saved = self.run.saved.max(*saved);
        }
        self.known_to_etcd = records.last().map_or(0, |last| last.epoch + 1);
        let before = self.commit_log.next_epoch();
        self.commit_log.extend(records);
        if self.commit_log.next_epoch() > before {
            self.setbacks.clear(self.run.generation);
            self.debts.note_commit(now);
        }
    }

    fn enter(&mut self, now: Time, generation: Option<Generation>) {
        let own = generation.as_ref().filter(|generation| generation.assignment == self.spec.id);
        if let Some(generation) = own.filter(|generation| generation.id != self.run.generation) {
            (self.roll_call, self.confirmed.0, self.fresh) = Default::default();
            self.setbacks.note_swap(generation.start.is_some());
            (self.run.generation, self.run.placement) = (generation.id, generation.placement.clone());
            let is_placed = |machine: &Machine| generation.placement.contains(machine);
            self.run.successors.retain(|machine, spare| is_placed(machine) && !is_placed(spare));
            (self.since, self.reached) = (now, generation.start.as_ref().map_or(0, |start| start.base));
            self.run.also_saves =
                generation.start.iter().flat_map(|start| start.also_saves.clone()).collect();
            self.run.phase = match &generation.start {
                Some(Start { base, .. }) => Phase::Running { base: *base, released: self.released() },
                None => Phase::Waiting,
            };
        }
        self.stored = Some(generation);
    }

    /// Moves the run on, and returns a transaction to carry out, if one is due. One is under way at a time.
    pub fn decide(&mut self, now: Time) -> Option<(FencingToken, Request)> {
        self.now = now;
        self.detector.observe(now, &self.run.placement);
        self.run.returned = self.spec.returned();
        self.run.knows_latest = self.run.knows_latest || self.has_witnesses();
        self.run.rival = self.rival();
        self.run.witnessed = self.run.witnessed.max(self.detector.witnessed(self.spec.copies));
        let request = match self.stored.clone() {
            None => Some(Request::Load),
            Some(stored) => {
                self.tasks.clear();
                self.unplaced = self.find_unplaced();
                self.note_notices();
                self.note_debts();
                self.run.departed =
                    self.departed().iter().filter(|it| self.detector.get(it).is_none()).cloned().collect();
                self.pass_over_spares();
                self.note_crowding();
                self.foremost = self.find_foremost();
                self.domains = self.find_domains();
                self.step(stored)
            }
        };
        self.tell_of_refusals(now);
        self.run.hears_all = self.detector.hears_all(&self.run.placement);
        let stands = self.run.is_unattended && self.run.phase != Phase::Failed;
        self.run.earlier_failure = self.own_generation().filter(|_| stands).and_then(|it| it.failure.clone());
        self.run.relapse = self.setbacks.relapses.stall(now);
        self.commit_log.forget(CommitLog::RECENT, self.run.saved.unwrap_or(0));
        if self.run != *self.told {
            self.run.sequence += 1;
            self.told = Arc::new(self.run.clone());
        }
        let request = request.filter(|_| self.request.is_none() && now >= self.retry_at)?;
        Some((self.token, self.request.insert(request).clone()))
    }

    /// A lease is renewed without a write, so only the coordinator can tell that etcd answers and takes none.
    fn tell_of_refusals(&mut self, now: Time) {
        self.refused.take_if(|&mut (_, last, _)| now >= last + SILENCE || !self.detector.is_quiet_for(LATE));
        self.run.obstacle.take_if(|obstacle| obstacle.cause == Cause::Etcd);
        let reason = match self.refused {
            _ if self.run.phase == Phase::Failed => return,
            Some((first, last, 1..)) if last >= first + SILENCE => {
                "etcd answers, but refuses the run's writes; its disk may be full, or it may be over its quota"
            }
            // Slowness is no stall, until it amounts to a standstill.
            Some((first, last, _)) if last >= first + STANDSTILL => {
                "etcd is too slow to take the run's writes; its disks or its network may be overloaded"
            }
            _ => return,
        };
        self.run.obstacle = Some(Stall::new(Cause::Etcd, reason));
    }

    /// What to tell each machine that it hears, once it has a generation.
    pub fn directives(&self) -> impl Iterator<Item = (&Machine, Directive)> {
        let present = self.detector.present().filter(|_| self.told.generation > 0);
        let (is_dismissed, addresses) = (self.dismissals(), LazyCell::new(|| self.addresses()));
        let mut ahead = Vec::from_iter(
            self.detector.present().filter(|(_, it)| it.stored.known > self.commit_log.next_epoch()),
        );
        ahead.sort_by_key(|(machine, it)| {
            (self.detector.unheard_for(machine) > 2 * HEARTBEAT || !it.is_led(), Reverse(it.stored.known))
        });
        present.map(move |(machine, heartbeat)| {
            let wants_records = ahead.iter().take(SOURCES_OF_RECORDS).any(|(it, _)| *it == machine);
            let mut tasks = self.tasks.get(machine).cloned().unwrap_or_default();
            // An empty disk that took an old history now would have a vote on whether that is the latest.
            let may_learn = self.run.knows_latest || matches!(self.spec.goal, Goal::Predict(_));
            let sources =
                if may_learn { self.sources_of_records(machine, heartbeat) } else { Some(Vec::new()) };
            let records =
                if sources.is_none() { self.commit_log.page(heartbeat.stored.known) } else { Vec::new() };
            tasks.recall = sources.unwrap_or_default();
            let (assignment, known) = (self.spec.id, self.commit_log.next_epoch());
            let start = self.starter(machine, heartbeat).and_then(|it| Some((it, addresses.clone()?)));
            let to = Some((machine.clone(), heartbeat.incarnation.agent));
            let roll = if self.told.placement.contains(machine) { self.roll() } else { Default::default() };
            let (run, may_leave) = (self.told.clone(), is_dismissed(machine));
            (
                machine,
                Directive {
                    to,
                    roll,
                    assignment,
                    run,
                    start,
                    tasks,
                    may_leave,
                    known,
                    wants_records,
                    records,
                },
            )
        })
    }

    /// The incarnation in which a machine of the running generation may start its nodes, until it has.
    fn starter(&self, machine: &Machine, heartbeat: &Heartbeat) -> Option<Incarnation> {
        let is_waiting = matches!(heartbeat.nodes, NodesState::Preparing | NodesState::Ready(_));
        let generation =
            self.stored.as_ref()?.as_ref().filter(|it| is_waiting && it.id == self.told.generation)?;
        let slot = generation.placement.iter().position(|placed| placed == machine)?;
        Some(generation.start.as_ref()?.incarnations[slot])
    }

    /// Where each node of that generation listens, by id.
    fn addresses(&self) -> Option<Vec<SocketAddr>> {
        let generation = self.stored.as_ref()?.as_ref()?;
        let heartbeats =
            generation.placement.iter().filter_map(|machine| self.detector.last_heartbeat(machine));
        let addresses: BTreeMap<_, _> = heartbeats.flat_map(|it| it.addresses.iter().copied()).collect();
        (addresses.len() == self.spec.node_count()).then(|| addresses.into_values().collect())
    }

    /// A machine's heartbeat, if it is present and knows of this generation.
    fn current(&self, machine: &Machine) -> Option<&Heartbeat> {
        self.detector.get(machine).filter(|heartbeat| heartbeat.generation() == self.run.generation)
    }
}
