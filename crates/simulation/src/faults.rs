//! The faults. Any may come at any moment, with one limit: a disk is harmed only once the last harm is repaired.

use std::collections::BTreeSet;
use std::time::Duration;

use clap::ValueEnum;
use fastrand::Rng;
use stratum_protocol::agent::NodeEvent;
use stratum_protocol::store::Store;
use stratum_protocol::{Cause, Time};

use crate::disk::SimulatedDisk;
use crate::network::{Happening, Party, up_to};
use crate::world::World;

/// Seeds from this one on deal only short hangs, cuts and pauses. A few such chains look like slowness, and fail.
pub const FIRST_CHAIN_SEED: u64 = 2_000_000_000;

/// Reports of what a disk held before it was harmed may be acted on for this long.
const STALE_REPORTS: Duration = Duration::from_secs(15);

/// The first two are no reason for a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    SlowDisk,
    SlowNetwork,
    KillNode,
    FreezeNode,
    FlipWeights,
    FlipToInfinity,
    KillAgent,
    FreezeMachine,
    KillCoordinator,
    FreezeCoordinator,
    KillEtcdMember,
    EraseEtcd,
    CutMachine,
    CutOneWay,
    CutLink,
    CorruptFrame,
    PowerLoss,
    PowerLossMidWrite,
    Blackout,
    FullDisk,
    HangDisk,
    EmptyDisk,
    OldDisk,
    RotFile,
    DestroyMachine,
    LoseSubmitter,
    ChangeGrid,
}

use Fault::*;

/// One schedule's faults.
pub struct Weather {
    pub is_harsh: bool,
    /// Each schedule has only some kinds, so that rare combinations get many tries.
    pub kinds: Vec<Fault>,
    /// In milliseconds, the longest that a fault or a rest may last: an instant, a while, or beyond every timeout.
    spells: [u64; 4],
    left: u32,
    /// When all faults so far will have been undone.
    pub calm_from: Time,
    pub destroyed: BTreeSet<usize>,
    /// Whether the present stall has told the user that most machines are needed back.
    pub user_was_asked: bool,
    harmed_at: Option<Time>,
    /// A machine's disk as it was at an earlier fault.
    old_disk: Option<(usize, Store<SimulatedDisk>)>,
}

impl Weather {
    pub fn new(rng: &mut Rng) -> Self {
        let (is_harsh, share) = (rng.u8(..20) > 0, rng.u8(1..=10));
        let kinds = Fault::value_variants()
            .iter()
            .copied()
            .filter(|&kind| kind <= SlowNetwork || is_harsh && rng.u8(..10) < share)
            .collect();
        Self {
            is_harsh,
            kinds,
            spells: [50, 1000, 8000, 25_000],
            left: rng.u32(1..16),
            calm_from: Time::ZERO,
            destroyed: BTreeSet::new(),
            user_was_asked: false,
            harmed_at: None,
            old_disk: None,
        }
    }

    /// Aims at faults that take over from one another.
    pub fn plan_chains(&mut self) {
        self.spells = [1000, 3000, 5000, 8000];
        if self.is_harsh {
            self.kinds = vec![HangDisk, HangDisk, FreezeMachine, CutMachine, CutLink, FreezeNode, SlowDisk];
        }
    }
}

impl World {
    /// Whether faults are still to come.
    pub fn is_stormy(&self) -> bool {
        self.weather.is_harsh && self.weather.left > 0
    }

    /// Whether all faults are over and undone.
    pub fn is_calm(&self) -> bool {
        self.weather.left == 0 && self.net.now >= self.weather.calm_from
    }

    pub fn strike(&mut self) {
        if self.checker.has_finished() {
            return self.weather.left = 0;
        }
        let (machine, fault) = (
            self.rng.usize(..self.hosts.len()),
            self.weather.kinds[self.rng.usize(..self.weather.kinds.len())],
        );
        let lasting = self.spell();
        if self.inflict(fault, machine, lasting).is_some() {
            self.log(|| format!("FAULT {fault:?} on m{machine} for {lasting:?}"));
            self.checker.count(&format!("{fault:?}"));
            self.weather.calm_from = self.weather.calm_from.max(self.net.now + lasting);
        }
        if self.rng.u8(..3) == 0 {
            self.weather.old_disk = Some((machine, self.hosts[machine].store.clone()));
        }
        self.weather.left -= 1;
        if self.weather.left > 0 {
            let pause = self.spell();
            self.net.after(pause, Happening::Fault);
        }
    }

    fn spell(&mut self) -> Duration {
        let most = self.weather.spells[self.rng.usize(..4)];
        up_to(&mut self.rng, most)
    }

    /// Returns `None` if there was nothing to hit.
    fn inflict(&mut self, fault: Fault, machine: usize, lasting: Duration) -> Option<()> {
        let (until, everyone) = (self.net.now + lasting, 0..self.hosts.len());
        let host = &mut self.hosts[machine];
        match fault {
            SlowDisk => host.slow_until = until,
            SlowNetwork => self.net.congested_until = until,
            KillNode | FreezeNode | FlipWeights | FlipToInfinity => self.hit_node(fault, machine)?,
            KillAgent => self.kill_agent(machine, lasting),
            FreezeMachine => {
                host.frozen_until = host.frozen_until.max(until);
                host.coordinator
                    .iter_mut()
                    .for_each(|running| running.frozen_until = running.frozen_until.max(until));
            }
            KillCoordinator => {
                self.kill_coordinator(self.hosts.iter().position(|host| host.coordinator.is_some())?)
            }
            FreezeCoordinator => {
                let running = self.hosts.iter_mut().find_map(|host| host.coordinator.as_mut())?;
                running.frozen_until = running.frozen_until.max(until);
            }
            KillEtcdMember => host.member.take().map(drop)?,
            EraseEtcd => self.hosts.iter_mut().for_each(|host| host.member = None),
            CutMachine | CutOneWay | CutLink => self.cut(fault, machine, until),
            CorruptFrame => self.hang_up(Party::Agent(machine)),
            PowerLoss => self.power_off(machine, lasting),
            PowerLossMidWrite => host.store.0.0.borrow_mut().fuse = Some(self.rng.u32(1..30)),
            Blackout => everyone.for_each(|machine| {
                let outage = up_to(&mut self.rng, lasting.as_millis() as u64);
                self.power_off(machine, outage);
            }),
            HangDisk => {
                let lasting = 3 * lasting;
                let since = if self.net.now < host.hung.1 { host.hung.0 } else { self.net.now };
                host.hung = (since, host.hung.1.max(self.net.now + lasting));
                self.weather.calm_from = self.weather.calm_from.max(host.hung.1);
            }
            FullDisk => {
                host.store.0.0.borrow_mut().full = true;
                self.net.after(lasting, Happening::FreeDisk(machine));
            }
            EmptyDisk | OldDisk | RotFile | DestroyMachine => self.harm_disk(fault, machine, lasting)?,
            LoseSubmitter | ChangeGrid => {
                self.submitter.take()?;
                self.net.after(lasting, Happening::Submit);
                (fault == ChangeGrid).then(|| self.issue_order());
            }
        }
        Some(())
    }

    fn hit_node(&mut self, fault: Fault, machine: usize) -> Option<()> {
        let host = &mut self.hosts[machine];
        let order = self.orders.get(&host.order_id()).filter(|_| self.net.now >= host.frozen_until)?;
        let (&id, node) = self.rng.choice(&mut host.nodes)?;
        match fault {
            FreezeNode => node.frozen = true,
            // Twice in a row, it could not be told from a job that diverges.
            FlipToInfinity => {
                let generation = node.task.as_ref().filter(|_| !node.frozen)?.generation;
                self.weather.kinds.retain(|&kind| kind != FlipToInfinity);
                self.give_up(machine, id, generation, Cause::Diverged);
            }
            // Only a replica can contradict a node.
            FlipWeights if order.node_count() == order.stages as usize => return None,
            FlipWeights => node.task.as_mut()?.weights ^= self.rng.u64(1..),
            _ => {
                host.nodes.remove(&id);
                self.tell_agent(machine, id, NodeEvent::Exited { killed: true, how: "was killed".into() });
            }
        }
        Some(())
    }

    fn cut(&mut self, fault: Fault, machine: usize, until: Time) {
        let (chosen, outwards) =
            ((machine + self.rng.usize(1..self.hosts.len())) % self.hosts.len(), self.rng.bool());
        for other in
            (0..self.hosts.len()).filter(|&other| other != machine && (fault != CutLink || other == chosen))
        {
            let ways = [((machine, other), outwards), ((other, machine), !outwards)];
            for (link, _) in ways.into_iter().filter(|&(_, this_way)| this_way || fault != CutOneWay) {
                self.net.cut_until.insert(link, until);
            }
        }
    }

    /// Whether the last harm to a disk, if any, has left no trace.
    pub fn harm_is_repaired(&self) -> bool {
        self.weather
            .harmed_at
            .is_none_or(|then| self.net.now > then + STALE_REPORTS && self.copies_are_whole())
    }

    fn harm_disk(&mut self, fault: Fault, machine: usize, lasting: Duration) -> Option<()> {
        (self.harm_is_repaired() && !self.weather.destroyed.contains(&machine)).then_some(())?;
        let (machine, store) = match fault {
            RotFile => (machine, None),
            OldDisk => {
                let old = self.weather.old_disk.take();
                let (machine, store) =
                    old.filter(|(machine, _)| !self.weather.destroyed.contains(machine))?;
                (machine, Some(store))
            }
            _ => (machine, Some(self.new_disk())),
        };
        self.weather.harmed_at = Some(self.net.now);
        self.checker.harmed(machine);
        match store {
            Some(store) => self.swap_disk(machine, store, lasting),
            None => self.hosts[machine].store.0.rot(&mut self.rng),
        }
        if fault == DestroyMachine {
            self.weather.destroyed.insert(machine);
            self.add_machine(lasting);
        }
        self.check_nothing_saved_is_lost();
        Some(())
    }

    fn swap_disk(&mut self, machine: usize, store: Store<SimulatedDisk>, lasting: Duration) {
        store.0.0.borrow_mut().full = false;
        self.hosts[machine].store = store;
        self.hosts[machine].stored_order = Default::default();
        self.power_off(machine, lasting);
    }

    pub fn kill_coordinator(&mut self, machine: usize) {
        if self.hosts[machine].coordinator.take().is_some() {
            self.hang_up(Party::Coordinator(machine));
        }
    }

    fn kill_agent(&mut self, machine: usize, lasting: Duration) {
        self.kill_coordinator(machine);
        self.hang_up(Party::Agent(machine));
        self.stop_processes(machine, lasting);
    }

    /// A disk's fuse has blown.
    pub fn cut_power(&mut self, machine: usize) {
        let lasting = self.spell();
        self.weather.calm_from = self.weather.calm_from.max(self.net.now + lasting);
        self.power_off(machine, lasting);
    }

    /// Unlike a killed process, a machine without power closes no connection.
    fn power_off(&mut self, machine: usize, lasting: Duration) {
        self.stop_processes(machine, lasting);
        self.hosts[machine].store.0.lose_power(&mut self.rng);
        self.check_nothing_saved_is_lost();
    }

    fn stop_processes(&mut self, machine: usize, lasting: Duration) {
        let host = &mut self.hosts[machine];
        (host.agent, host.coordinator, host.member) = (None, None, None);
        (host.nodes, host.outbox) = Default::default();
        self.net.after(lasting, Happening::Boot(machine));
    }
}
