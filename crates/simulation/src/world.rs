//! The machines, the network between them, etcd and the submitter, moved on in steps of equal length.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use stratum_base::timeouts::HEARTBEAT;
use stratum_base::{Cadence, NodeId};
use stratum_protocol::coordinator::{Answer, Commit, FencingToken, Request};
use stratum_protocol::monitor::{Event, Monitor, Told};
use stratum_protocol::store::Store;
use stratum_protocol::{
    AssignmentId, Directive, Epoch, GenerationId, Goal, Heartbeat, Machine, RunSpec, Time, Training,
};

use crate::Bug;
use crate::checker::Checker;
use crate::disk::SimulatedDisk;
use crate::etcd::{Etcd, Leader};
use crate::host::Host;
use crate::reader::Reader;
use crate::submitter::{Submitter, with_leeway};

pub const STEP: Duration = Duration::from_millis(100);

/// Each machine has one partition, with this many stages.
pub const STAGES: u32 = 2;

/// What a world is like.
#[derive(Clone, Debug)]
pub struct Setup {
    /// How many machines have slots. They are `m0`, `m1` and so on.
    pub machines: usize,
    /// How many more there are.
    pub spares: usize,
    /// How many of those, at the end, join only after the run was submitted.
    pub newcomers: usize,
    /// How many machines in a row share a kernel.
    pub machines_per_kernel: usize,
    /// In how many equal racks those with slots stand, in order, or zero. The spares are dealt round them.
    pub racks: usize,
    /// How many machines, from the first on, have their folders on one file server.
    pub on_file_server: usize,
    /// Whether each machine has one stage of two partitions instead, the even ones the first. They must be pairs.
    pub splits_stages: bool,
    /// Whether the nodes of the first stage have rows of learned embeddings, so that epochs are spread.
    pub has_embeddings: bool,
    /// Whether the machines can read the run's log themselves.
    pub sees_log: bool,
    /// Whether the job has a `backup`, which they can read.
    pub has_backup: bool,
    /// How many more nodes than its own each machine has room for.
    pub vacancies: u64,
    /// The one epoch that is evaluated, if any, and so is the best.
    pub best: Option<Epoch>,
    /// A later one that is scored by another definition, so that `best` is the former best from then on.
    pub rescored: Option<Epoch>,
    /// How long the nodes take from one saved epoch to the next.
    pub epoch: Duration,
    /// How long the nodes load rows when tiles move, which is after every third saved epoch. Zero for no moves.
    pub move_pause: Duration,
    /// The job's `save_every`.
    pub save_every: u64,
    /// Whether a request may reach etcd long after its caller has given up.
    pub has_late_requests: bool,
    /// Whether disks do all their work in the machine's next step. Otherwise they take any number, by chance.
    pub has_prompt_disks: bool,
    /// Decides all that is left to chance.
    pub seed: u64,
    /// A mistake to plant.
    pub bug: Option<Bug>,
    /// Whether to print what happens.
    pub trace: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            machines: 3,
            spares: 0,
            newcomers: 0,
            machines_per_kernel: 1,
            racks: 0,
            on_file_server: 0,
            splits_stages: false,
            has_embeddings: false,
            sees_log: false,
            has_backup: false,
            vacancies: 0,
            best: None,
            rescored: None,
            epoch: HEARTBEAT,
            move_pause: Duration::ZERO,
            save_every: 1,
            has_late_requests: false,
            has_prompt_disks: false,
            seed: 0,
            bug: None,
            trace: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "most messages are of the larger kind")]
pub(crate) enum Message {
    Heartbeat(Heartbeat),
    Directive(Directive),
}

/// What the protocol has cost. Nothing in the world depends on it.
#[derive(Debug, Default)]
pub struct Load {
    /// The most processor time that a coordinator took to decide and to make its directives.
    pub longest_turn: Duration,
    /// The most silences in one heartbeat.
    pub most_silences: usize,
}

/// A run that never finishes.
#[derive(Debug)]
pub struct World {
    /// The newest epoch in the job's `backup`.
    pub(crate) backed_up: Epoch,
    /// Since it was last taken.
    pub load: Load,
    pub(crate) setup: Setup,
    /// The assignment that the submitter follows.
    pub(crate) spec: RunSpec,
    pub(crate) submitter: Submitter,
    pub(crate) now: Time,
    pub(crate) rng: Rng,
    pub(crate) hosts: Vec<Host>,
    /// Pairs of hosts, or of a host and the submitter, from the first of which nothing reaches the second. Each cut adds its own.
    pub(crate) cuts: Vec<(usize, usize)>,
    pub(crate) etcd: Etcd,
    /// The one before `--new-etcd`, which hosts follow until they hear of the new.
    pub(crate) old_etcd: Etcd,
    pub(crate) monitor: Monitor,
    pub(crate) checker: Checker,
    pub(crate) reader: Reader,
    /// Requests on their way to etcd: when each arrives, from whom, and its id.
    pub(crate) requests: Vec<(Time, Leader, u64, (FencingToken, Request))>,
    /// The generations in which nodes were started.
    pub(crate) starts: BTreeSet<GenerationId>,
    /// The last message of each kind from each host to each other, when it was sent, and whether it is on its way.
    sent: BTreeMap<(usize, usize, bool), (Time, Message, bool)>,
    pub(crate) events: Vec<(Time, Event)>,
    ids: u64,
}

impl World {
    /// A run that has just been submitted.
    pub fn new(setup: Setup) -> Self {
        let names: Vec<Machine> =
            (0..setup.machines + setup.spares).map(|it| format!("m{it}").as_str().into()).collect();
        let node = |machine: u32, place: u32| match setup.splits_stages {
            true => NodeId((machine / STAGES * STAGES + place) * STAGES + machine % STAGES),
            false => NodeId(machine * STAGES + place),
        };
        let slot = |machine: u32| (0..STAGES).map(|place| node(machine, place)).collect();
        let cadence = Cadence { epochs: Epoch::MAX, save_every: setup.save_every, eval_every: 0 };
        let spec = RunSpec {
            id: AssignmentId(1),
            goal: Goal::Train(Training {
                cadence,
                keep: Some(2),
                best_by_score: setup.rescored.is_some(),
                ..Training::default()
            }),
            copies: if setup.bug == Some(Bug::OneCopy) { 1 } else { 2 },
            third_holders: stratum_base::ThirdHolders::Kept,
            stages: STAGES,
            slots: (0..setup.machines as u32).map(slot).collect(),
            machines: names[..setup.machines].to_vec(),
            others: names[setup.machines..names.len() - setup.newcomers].to_vec(),
            planned_epoch_seconds: setup.epoch.as_secs_f64(),
            ..RunSpec::default()
        };
        let spec = with_leeway(spec, setup.vacancies);
        let disk = || SimulatedDisk::new(setup.bug == Some(Bug::SkippedSync));
        let host = |name| Host {
            name,
            store: Store(disk()),
            backup: disk(),
            returned: Default::default(),
            is_frozen: false,
            disk_hangs: false,
            tiles_hang: false,
            reads_hang: None,
            up: None,
        };
        // The submitter stands in for a third host.
        let mut etcd = Etcd::new([0, 1, 2], spec.id);
        etcd.has_no_fence = setup.bug == Some(Bug::MissingFence);
        let (now, cuts, checker, requests, starts, sent, events, ids) = Default::default();
        let mut world = Self {
            load: Load::default(),
            backed_up: 0,
            submitter: Submitter::new(&spec, names.len()),
            hosts: names.into_iter().map(host).collect(),
            monitor: Monitor::new(now, spec.clone(), Told::default()),
            rng: Rng::with_seed(setup.seed),
            setup,
            spec,
            now,
            cuts,
            etcd,
            old_etcd: Etcd::default(),
            checker,
            reader: Reader::default(),
            requests,
            starts,
            sent,
            events,
            ids,
        };
        (0..world.hosts.len()).for_each(|index| world.boot(index));
        world
    }

    /// Lets time pass. Fails with the first promise that is broken.
    pub fn run(&mut self, span: Duration) -> Result<(), String> {
        let until = self.now + span;
        while self.now < until {
            self.step().map_err(|broken| format!("at {:.1?}, {broken}", self.now))?;
        }
        Ok(())
    }

    /// Lets time pass until `epoch` is saved, and returns the time then.
    pub fn run_to_epoch(&mut self, epoch: Epoch) -> Result<Time, String> {
        let saves = epoch.saturating_sub(self.saved()).div_ceil(self.setup.save_every);
        let deadline = self.now + 240 * HEARTBEAT + self.setup.epoch * saves as u32;
        while self.saved() < epoch {
            self.run(STEP)?;
            if self.now > deadline {
                return Err(format!(
                    "epoch {epoch} was never saved; the last word was {:?}",
                    self.events.last()
                ));
            }
        }
        Ok(self.now)
    }

    /// Lets time pass until, unasked, copies are back to their number and old epochs are gone.
    pub fn run_until_repaired(&mut self) -> Result<(), String> {
        let deadline = self.now + 240 * HEARTBEAT;
        while !self.copies_are_whole() {
            self.run(HEARTBEAT)?;
            if self.now > deadline {
                return Err(format!("at {:.1?}, the disks are still not as they should be", self.now));
            }
        }
        self.checker.lacks_a_copy = false;
        Ok(())
    }

    /// The last epoch that the user has been told of.
    pub fn saved(&self) -> Epoch {
        self.monitor.told().epoch
    }

    /// How often the nodes have been started.
    pub fn starts(&self) -> usize {
        self.starts.len()
    }

    /// The generation that etcd holds.
    pub fn generation(&self) -> GenerationId {
        self.etcd.data.generation.as_ref().map_or(0, |generation| generation.id)
    }

    /// Lets time pass, in which every commit stays on its way to etcd.
    pub fn run_with_commits_held_up(&mut self, span: Duration) -> Result<(), String> {
        let until = self.now + span;
        while self.now < until {
            let commits =
                self.requests.iter_mut().filter(|(.., (_, request))| matches!(request, Request::Commit(..)));
            commits.for_each(|(arrives, ..)| *arrives = until + STEP);
            self.run(STEP)?;
        }
        Ok(())
    }

    /// What the user has been told, but for saved epochs.
    pub fn transcript(&self) -> Vec<String> {
        let line = |(_, event): &(Time, Event)| match event {
            Event::Saved(_) => None,
            Event::Stalled(stall) => Some(format!("stalled: {stall}")),
            Event::Resumed(_) => Some("resumed".into()),
            other => Some(format!("{other:?}")),
        };
        self.events.iter().filter_map(line).collect()
    }

    /// Whether the present etcd has one, and the old.
    pub(crate) fn has_quorum(&self) -> [bool; 2] {
        [false, true].map(|is_old| {
            (0..self.hosts.len()).any(|host| self.follows_old_etcd(host) == is_old && self.reaches_etcd(host))
        })
    }

    fn step(&mut self) -> Result<(), String> {
        self.now += STEP;
        let has_quorum = self.has_quorum();
        self.etcd.tick(self.now, has_quorum[0]);
        self.old_etcd.tick(self.now, has_quorum[1]);
        self.spread_assignments();
        self.deliver();
        self.watch_generation();
        self.carry_out_requests(has_quorum)?;
        for index in 0..self.hosts.len() {
            if self.hosts[index].is_running() {
                self.step_host(index)?;
            }
        }
        self.step_reader()?;
        if !self.submitter.is_up {
            return self.check_nothing_saved_is_lost();
        }
        self.recall_records();
        let dawdles = self.setup.bug == Some(Bug::LateStall)
            && !self.now.as_millis().is_multiple_of(15_000)
            && self.saved() > 0;
        for event in if dawdles { Vec::new() } else { self.monitor.poll(self.now) } {
            self.trace(format_args!("{event:?}"));
            if self.ends_pass(&event) {
                continue;
            }
            self.checker.check_event(self.now, &self.in_own_numbers(&event), self.setup.save_every)?;
            self.events.push((self.now, event));
        }
        self.check_nothing_saved_is_lost()?;
        self.check_stalls_are_told()?;
        self.checker.check_time(self.now, self.setup.epoch + self.setup.move_pause)
    }

    /// Like the real sender: only the newest message counts, and one that has not changed is repeated as a heartbeat.
    pub(crate) fn send(&mut self, from: usize, to: usize, message: Message) {
        let key = (from, to, matches!(message, Message::Directive(_)));
        if self.sent.get(&key).is_none_or(|(at, last, _)| self.now >= *at + HEARTBEAT || *last != message) {
            self.sent.insert(key, (self.now, message, true));
        }
    }

    fn deliver(&mut self) {
        let mut sent = std::mem::take(&mut self.sent);
        for (&(from, to, _), (_, message, is_on_its_way)) in &mut sent {
            // A frozen process finds its messages waiting for it.
            let is_frozen = self.hosts.get(to).is_some_and(|host| host.is_frozen);
            if is_frozen || !std::mem::take(is_on_its_way) || self.is_cut(from, to) {
                continue;
            }
            let (now, name, is_for_submitter) =
                (self.now, self.hosts[from].name.clone(), to == self.submitter());
            let hears_log = !self.is_cut(self.submitter(), to);
            match (self.hosts.get_mut(to).and_then(|host| host.up.as_mut()), message.clone()) {
                (None, Message::Heartbeat(heartbeat)) if is_for_submitter => {
                    self.submitter.knows_latest |= heartbeat.vouches_for(self.monitor.told().epoch);
                    self.monitor.hear(now, &name, heartbeat)
                }
                (Some(up), Message::Heartbeat(heartbeat)) => {
                    if let Some(process) = up.coordinator.as_mut().filter(|it| it.frozen_at.is_none()) {
                        process.coordinator.hear(process.clock.read(now), &name, heartbeat);
                    }
                }
                (Some(up), Message::Directive(directive))
                    if up.leader.is_some_and(|(host, _)| host == from) =>
                {
                    if self.submitter.is_up {
                        up.agent.on_reported(
                            Some(self.monitor.told().epoch).filter(|&epoch| epoch > 0),
                            self.submitter.knows_latest,
                        );
                        if hears_log {
                            up.agent.on_log(up.clock.read(now));
                        }
                    }
                    up.agent.obey(up.clock.read(now), directive);
                }
                _ => {}
            }
        }
        self.sent = sent;
    }

    pub(crate) fn carry_out_requests(&mut self, has_quorum: [bool; 2]) -> Result<(), String> {
        let due: Vec<_> = self.requests.extract_if(.., |(arrives, ..)| self.now >= *arrives).collect();
        for (_, leader, id, (token, request)) in due {
            let is_old = self.follows_old_etcd(leader.0);
            if !has_quorum[usize::from(is_old)] {
                continue;
            }
            let etcd = if is_old { &mut self.old_etcd } else { &mut self.etcd };
            let current = etcd.data.generation.clone();
            let answer = etcd.carry_out(leader, token, &request);
            match (&request, &answer) {
                (Request::Commit(_, Commit { records, .. }), Answer::Done) if is_old => {
                    self.checker.check_rival_commit(records, !self.etcd.data.commit.records.is_empty())?;
                }
                (Request::Commit(generation, Commit { records, .. }), Answer::Done) => {
                    let generations = (generation, current.as_ref());
                    let nodes = self.submitter.spec(generation.assignment).node_count();
                    self.check_racks(generation, records)?;
                    self.check_third_holder(generation, records)?;
                    self.checker.check_commit(self.now, generations, records, nodes)?;
                }
                (Request::Swap { from, to }, Answer::Done) => {
                    self.trace(format_args!("{to:?}"));
                    match from.as_ref().filter(|from| from.id == to.id) {
                        None => self.checker.note_claim(to.id),
                        Some(from) if (&from.placement, &from.start) == (&to.placement, &to.start) => {}
                        Some(_) => return Err(format!("generation {} was changed, and kept its id", to.id)),
                    }
                }
                _ => {}
            }
            let host = &mut self.hosts[leader.0];
            let process = host.up.as_mut().filter(|_| !host.is_frozen).and_then(|up| up.coordinator.as_mut());
            if let Some(process) = process.filter(|it| it.frozen_at.is_none())
                && process.awaits.take_if(|(awaited, _)| *awaited == id).is_some()
            {
                process.coordinator.answer(process.clock.read(self.now), answer);
            }
        }
        Ok(())
    }

    /// The index that stands for the submitter's host.
    pub(crate) fn submitter(&self) -> usize {
        self.hosts.len()
    }

    /// The rack of `host`, if there are any.
    pub fn rack_of(&self, host: usize) -> Option<usize> {
        let Setup { machines, racks, .. } = self.setup;
        (racks > 0).then(|| if host < machines { host * racks / machines } else { (host - machines) % racks })
    }

    pub(crate) fn index_of(&self, machine: &Machine) -> usize {
        self.hosts.iter().position(|host| host.name == *machine).expect("only hosts are named")
    }

    pub(crate) fn connects(&self, one: usize, other: usize) -> bool {
        [one, other].iter().all(|&end| self.hosts.get(end).is_none_or(Host::is_running))
            && !self.is_cut(one, other)
            && !self.is_cut(other, one)
    }

    pub(crate) fn is_cut(&self, from: usize, to: usize) -> bool {
        self.cuts.contains(&(from, to))
    }

    pub(crate) fn follows_old_etcd(&self, host: usize) -> bool {
        host < self.submitter() && self.submitter.spec_of(host).id < self.etcd.founded
    }

    /// Whether `host` reaches a quorum of the etcd that it follows. A member runs only while its host follows that too.
    pub(crate) fn reaches_etcd(&self, host: usize) -> bool {
        let is_old = self.follows_old_etcd(host);
        let etcd = if is_old { &self.old_etcd } else { &self.etcd };
        let serves = |&member: &usize| self.connects(host, member) && self.follows_old_etcd(member) == is_old;
        !etcd.is_down && etcd.members.into_iter().filter(serves).count() >= 2
    }

    pub(crate) fn next_id(&mut self) -> u64 {
        self.ids += 1;
        self.ids
    }

    pub(crate) fn trace(&self, what: std::fmt::Arguments) {
        if self.setup.trace {
            println!("{:7.1} {what}", self.now.as_secs_f64());
        }
    }
}
