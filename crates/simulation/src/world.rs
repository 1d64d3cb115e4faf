//! One schedule: a random job on random machines, a spell of faults, and then calm until the run finishes.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use stratum_base::NodeId;
use stratum_protocol::narrator::{Event, Narrator, Told};
use stratum_protocol::store::Store;
use stratum_protocol::{Ballot, Clock, Goal, Lineup, Machine, Order, Time, Training};

use crate::checker::{Checker, Tally};
use crate::disk::SimulatedDisk;
use crate::etcd::Cluster;
use crate::faults::Weather;
use crate::host::Host;
use crate::network::{Happening, Input, Letter, Network, Party, up_to};
use crate::{Bug, FIRST_CHAIN_SEED, FIRST_SPLIT_SEED};

/// How often each process wakes by itself.
pub const TICK: Duration = Duration::from_millis(250);

/// A run that has not finished this long after its last fault never will.
const PATIENCE: Duration = Duration::from_secs(300);

pub struct Submitter {
    pub narrator: Narrator,
    clock: Clock,
    life: u64,
    pub born: Time,
}

pub struct World {
    pub rng: Rng,
    pub net: Network,
    pub bug: Option<Bug>,
    pub names: Vec<Machine>,
    pub hosts: Vec<Host>,
    pub etcd: BTreeMap<Ballot, Cluster>,
    pub orders: BTreeMap<Ballot, Order>,
    pub submitter: Option<Submitter>,
    /// What is in the submitter's log.
    pub told: Told,
    /// The lineup in the submitter's folder.
    pub voted_for: Lineup,
    pub training: Training,
    pub epoch_time: Duration,
    pub weather: Weather,
    pub checker: Checker,
    lives: u64,
    trace: bool,
}

/// A machine's number.
pub fn index_of(machine: &Machine) -> usize {
    machine.as_str()[1..].parse().expect("machines are named m0, m1 and so on")
}

impl World {
    pub fn new(seed: u64, bug: Option<Bug>, trace: bool) -> Self {
        let mut rng = Rng::with_seed(seed % FIRST_CHAIN_SEED);
        let (patience, keep) = (
            Some(rng.u64(8..30)).filter(|_| rng.u8(..4) == 0),
            Some(rng.u64(1..4)).filter(|_| rng.u8(..6) > 0),
        );
        let mut world = Self {
            training: Training { epochs: rng.u64(10..30), eval_every: 1, patience, keep, redo_lost: false },
            epoch_time: Duration::from_millis(rng.u64(60..1200)),
            weather: Weather::new(&mut rng),
            net: Network::default(),
            names: Vec::new(),
            hosts: Vec::new(),
            etcd: BTreeMap::new(),
            orders: BTreeMap::new(),
            submitter: None,
            told: Told::default(),
            voted_for: Lineup::default(),
            checker: Checker::default(),
            lives: 0,
            rng,
            bug,
            trace,
        };
        (0..world.rng.usize(2..=5)).for_each(|_| world.add_machine(Duration::ZERO));
        world.issue_order();
        if seed >= FIRST_CHAIN_SEED {
            world.weather.plan_chains();
        } else if seed >= FIRST_SPLIT_SEED {
            world.plan_splits();
        }
        world.net.after(Duration::ZERO, Happening::Submit);
        world.net.after(up_to(&mut world.rng, 3000), Happening::Fault);
        world
    }

    pub fn next_life(&mut self) -> u64 {
        self.lives += 1;
        self.lives
    }

    pub fn new_disk(&self) -> Store<SimulatedDisk> {
        Store(SimulatedDisk::new(self.bug == Some(Bug::SkippedSync)))
    }

    pub fn add_machine(&mut self, delay: Duration) {
        let name = Machine::from(&*format!("m{}", self.hosts.len()));
        self.net.after(delay + up_to(&mut self.rng, 300), Happening::Boot(self.hosts.len()));
        self.names.push(name.clone());
        let (stored_order, nodes, outbox, frozen_until, slow_until) = Default::default();
        let store = self.new_disk();
        self.hosts.push(Host {
            name,
            store,
            stored_order,
            life: 0,
            agent: None,
            coordinator: None,
            nodes,
            outbox,
            member: None,
            frozen_until,
            slow_until,
            hung: Default::default(),
        });
    }

    /// Plans a random grid over most of the machines that exist.
    pub fn issue_order(&mut self) {
        let existing = (0..self.hosts.len()).filter(|machine| !self.weather.destroyed.contains(machine));
        let mut machines: Vec<_> = existing.map(|machine| self.names[machine].clone()).collect();
        let others = machines.split_off(machines.len() - self.rng.usize(..=usize::from(machines.len() > 2)));
        let (partitions, stages) = (self.rng.u32(1..=3), self.rng.u32(1..=2));
        let slots = (0..machines.len())
            .map(|slot| (slot as u32..partitions * stages).step_by(machines.len()).map(NodeId).collect());
        let id = self.orders.keys().last().copied().unwrap_or_default().next(0);
        let order = Order {
            id,
            goal: Goal::Train(self.training),
            copies: if self.bug == Some(Bug::OneCopy) { 1 } else { 2 },
            stages,
            slots: slots.collect(),
            machines,
            others,
            reported: Some(self.told.epoch).filter(|&epoch| epoch > 0),
            replace_after: Duration::from_secs(self.rng.u64(2..15)),
            recent_records: 1 << self.rng.u32(..6),
        };
        self.log(|| format!("{order:?}"));
        self.orders.insert(id, order);
    }

    /// The newest order.
    pub fn order(&self) -> &Order {
        self.orders.values().last().expect("the first is issued at the start")
    }

    pub fn log(&self, line: impl FnOnce() -> String) {
        if self.trace {
            println!("{:8.3}  {}", self.net.now.as_secs_f64(), line());
        }
    }

    pub fn run(mut self) -> Result<Tally, String> {
        while let Some(happening) = self.net.next() {
            match happening {
                Happening::To(party, life, input) => self.deliver(party, life, input),
                Happening::Transaction { machine, life, mandate, request } => {
                    self.transact(machine, life, mandate, request)
                }
                Happening::Fault => self.strike(),
                Happening::Split(more) => self.split(more),
                Happening::Boot(machine)
                    if self.hosts[machine].agent.is_some() || self.weather.destroyed.contains(&machine) => {}
                // An agent writes to its disk before it says a word.
                Happening::Boot(machine) if self.net.now < self.hosts[machine].hung.1 => {
                    self.net.at(self.hosts[machine].hung.1, Happening::Boot(machine))
                }
                Happening::Boot(machine) => self.boot(machine),
                Happening::FreeDisk(machine) => self.hosts[machine].store.0.0.borrow_mut().full = false,
                Happening::Submit => self.submit(),
            }
            if self.net.now > self.weather.calm_from + PATIENCE {
                self.checker.fail(|| self.diagnose_hang());
            }
            if let Some(broken) = self.checker.broken() {
                return Err(format!("at {:.3} s, {broken}", self.net.now.as_secs_f64()));
            } else if self.checker.has_finished() && self.is_settled() {
                break;
            }
        }
        Ok(self.checker.tally(self.net.now))
    }

    fn diagnose_hang(&self) -> String {
        let stall = self.submitter.as_ref().and_then(|submitter| submitter.narrator.stall());
        format!("the run neither finishes nor restores its copies; last stall: {stall:?}")
    }

    fn life_of(&self, party: Party) -> Option<u64> {
        match party {
            Party::Agent(machine) => self.hosts[machine].agent.as_ref().map(|_| self.hosts[machine].life),
            Party::Coordinator(machine) => {
                self.hosts[machine].coordinator.as_ref().map(|running| running.life)
            }
            Party::Submitter => self.submitter.as_ref().map(|submitter| submitter.life),
        }
    }

    pub fn publish(&mut self, from: Party, to: Party, letter: Letter) {
        if let Some(life) = self.life_of(to) {
            self.net.publish(&mut self.rng, from, (to, life), letter);
        }
    }

    /// Closes every link from a process.
    pub fn hang_up(&mut self, from: Party) {
        let machines =
            (0..self.hosts.len()).flat_map(|machine| [Party::Agent(machine), Party::Coordinator(machine)]);
        for to in machines.chain([Party::Submitter]) {
            self.life_of(to).into_iter().for_each(|life| self.net.close(from, (to, life)));
        }
    }

    fn deliver(&mut self, party: Party, life: u64, input: Box<Input>) {
        let frozen_until = match party {
            _ if self.life_of(party) != Some(life) => return,
            Party::Agent(machine) => self.hosts[machine].frozen_until,
            Party::Coordinator(machine) => {
                self.hosts[machine].coordinator.as_ref().map_or(Time::ZERO, |running| running.frozen_until)
            }
            Party::Submitter => Time::ZERO,
        };
        if self.net.now < frozen_until {
            return self.net.at(frozen_until, Happening::To(party, life, input));
        }
        if matches!(*input, Input::Tick) {
            self.net.after(TICK, Happening::To(party, life, Box::new(Input::Tick)));
        } else if !matches!(*input, Input::Letter(_, Letter::Beat(_) | Letter::View(_)) | Input::NodeStep(..))
        {
            self.log(|| format!("    {party:?} gets {input:?}"));
        }
        match party {
            Party::Agent(machine) => self.run_agent(machine, *input),
            Party::Coordinator(machine) => self.run_coordinator(machine, *input),
            Party::Submitter => self.run_submitter(*input),
        }
    }

    fn submit(&mut self) {
        let (life, mut narrator) =
            (self.next_life(), Narrator::new(Time::ZERO, self.order().clone(), self.told));
        narrator.learn_lineup(&self.voted_for);
        self.submitter =
            Some(Submitter { narrator, clock: Clock::new(self.net.now), life, born: self.net.now });
        self.net.after(Duration::ZERO, Happening::To(Party::Submitter, life, Box::new(Input::Tick)));
    }

    fn recall_for_submitter(&mut self) {
        let Some(Submitter { narrator, .. }) = &mut self.submitter else { return };
        let sources: Vec<_> = narrator.sources_of_records().map(index_of).collect();
        let answers =
            |host: &&Host| host.agent.is_some() && self.net.now >= host.frozen_until.max(host.hung.1);
        if let Some(host) = self.rng.choice(sources).map(|machine| &self.hosts[machine]).filter(answers) {
            let from = narrator.ledger().next_epoch();
            narrator.recall(&host.name, from, &host.store.records_from(from).unwrap_or_default());
        }
    }

    fn run_submitter(&mut self, input: Input) {
        let order = self.order().id;
        let Some(Submitter { narrator, clock, .. }) = &mut self.submitter else { return };
        let (now, ticks) = (clock.read(self.net.now), matches!(input, Input::Tick));
        match input {
            Input::Letter(Party::Agent(from), Letter::View(view)) => {
                narrator.hear(now, &self.names[from], view)
            }
            Input::Closed(Party::Agent(from)) => narrator.lose(now, &self.names[from]),
            _ => {}
        }
        let dozes = self.bug == Some(Bug::LateStall) && now.as_secs() % 15 > 0;
        let (story, seen) = (if dozes { Vec::new() } else { narrator.narrate(now) }, narrator.seen());
        (self.told, self.voted_for) = (narrator.told(), seen.promise.lineup.clone());
        if !story.is_empty() {
            self.check_victims_are_named();
        }
        for event in story {
            self.log(|| format!("{event:?}"));
            if matches!(event, Event::Stalled(_)) && !self.weather.is_harsh {
                self.checker.fail(|| format!("slowness alone raised {event:?}"));
            }
            self.checker.told(self.net.now, &event, &self.training);
            self.user_reads(&event);
        }
        if ticks {
            self.check_stalls_are_told();
            self.check_there_is_news();
            self.check_victims_are_named();
            self.recall_for_submitter();
            let follow = Letter::Follow(order, seen);
            (0..self.hosts.len())
                .for_each(|to| self.publish(Party::Submitter, Party::Agent(to), follow.clone()));
            self.give_leave_if_due();
        }
    }
}
