//! The faults, and seeded schedules of them.

use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::Machine;
use stratum_protocol::agent::NodeEvent;

use crate::disk::SimulatedDisk;
use crate::{Bug, Setup, World};

/// Something that goes wrong. Hosts are given by their index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A host hears nobody.
    Unplug(usize),
    /// Nothing reaches a host, though it is heard.
    Deafen(usize),
    /// Nothing leaves a host, though it hears.
    Mute(usize),
    /// Two hosts do not hear each other.
    Cut(usize, usize),
    /// Nothing from the first host reaches the second.
    OneWay(usize, usize),
    /// The hosts below this index do not hear the others, nor the submitter.
    Split(usize),
    /// All processes of a host are paused.
    Freeze(usize),
    /// The first node of a host is paused.
    FreezeNode(usize),
    /// The nodes of a host give all their signs of life, and do no work until they start again.
    Deadlock(usize),
    /// The nodes that a host starts wait for their tiles.
    HungTiles(usize),
    /// The first node of a host is killed.
    KillNode(usize),
    /// A bit flips in the weights of a host's first node.
    FlipWeights(usize),
    /// The coordinator is paused.
    FreezeCoordinator,
    /// The coordinator is killed.
    KillCoordinator,
    /// A host's writes neither fail nor end.
    HungDisk(usize),
    /// Neither do its reads.
    HungDevice(usize),
    /// A host's checkpoints give errors of reading, though no byte changes.
    ReadErrors(usize),
    /// A host's writes fail.
    FullDisk(usize),
    /// It has room for its records, and none for local shards.
    NearlyFullDisk(usize),
    /// A bit flips in one of a host's files.
    Rot(usize),
    /// A host loses power, and with it what was not synced.
    PowerLoss(usize),
    /// A host loses power after a few more writes and syncs, in the midst of whatever it is storing.
    PowerLossMidWrite(usize),
    /// A host loses power, and comes back with an empty disk.
    EmptyDisk(usize),
    /// A host loses power, and comes back with the disk that it had at its last such fault, or an empty one.
    OldDisk(usize),
    /// All hosts lose power.
    Blackout,
    /// etcd does not answer.
    EtcdDown,
    /// etcd renews leases, and refuses every write.
    EtcdFull,
    /// etcd does not answer, and comes back with the data that it had at its last such fault, or none.
    OldEtcd,
}

impl World {
    /// Deals a fault, lets `span` pass, and heals it.
    pub fn suffer(&mut self, fault: Fault, span: Duration) -> Result<(), String> {
        self.strike(fault);
        self.run(span)?;
        self.heal(fault);
        Ok(())
    }

    /// Deals a fault.
    pub fn strike(&mut self, fault: Fault) {
        self.trace(format_args!("strike {fault:?}"));
        self.checker.is_troubled = true;
        // Time may not pass before these are healed, but an etcd that loses power takes what is at its door first or never.
        if matches!(fault, Fault::Blackout | Fault::OldEtcd) {
            let takes = if self.rng.clone().bool() { self.has_quorum() } else { [false; 2] };
            self.carry_out_requests(takes).expect("no promise is broken");
        }
        self.checker.lacks_a_copy |= matches!(fault, Fault::Rot(_) | Fault::EmptyDisk(_) | Fault::OldDisk(_));
        let mut victims = self.held_away(fault);
        if let Fault::FreezeNode(host) = fault {
            // Only a process can be frozen. Healing frees its node even if the agent has ended that process since.
            victims.retain(|&(id, _)| self.hosts[host].node(id).is_some());
        }
        self.checker.note_victims(victims, Some(self.now));
        self.cuts.extend(self.cuts_of(fault));
        self.set(fault, true);
        match fault {
            Fault::KillNode(host) => {
                self.note_deaths(host, 1);
                let Some(up) = &mut self.hosts[host].up else { return };
                let Some((id, _)) = up.nodes.pop_first() else { return };
                let exit = NodeEvent::Exited { killed: true, how: "was killed".into() };
                up.agent.on_node(up.clock.read(self.now), id, exit);
            }
            Fault::FlipWeights(host) => {
                let node = self.hosts[host].up.as_mut().and_then(|up| up.nodes.values_mut().next());
                node.into_iter().flat_map(|node| &mut node.run).for_each(|run| run.weights ^= 1);
            }
            Fault::KillCoordinator => {
                for up in self.hosts.iter_mut().flat_map(|it| &mut it.up) {
                    if up.coordinator.take().is_some() {
                        up.tenure.on_coordinator_death(up.clock.read(self.now));
                    }
                }
            }
            Fault::Rot(host) => self.hosts[host].store.0.rot(&mut self.rng),
            Fault::PowerLoss(host) | Fault::EmptyDisk(host) | Fault::OldDisk(host) => self.power_off(host),
            Fault::PowerLossMidWrite(host) => {
                self.hosts[host].store.0.0.borrow_mut().fuse = Some(self.rng.u32(1..30))
            }
            Fault::Blackout => (0..self.hosts.len()).for_each(|host| self.power_off(host)),
            Fault::OldEtcd => std::mem::swap(&mut self.etcd.data, &mut self.etcd.backup),
            _ => {}
        }
    }

    /// Undoes what can be undone of a fault.
    pub fn heal(&mut self, fault: Fault) {
        self.trace(format_args!("heal {fault:?}"));
        self.checker.note_victims(self.held_away(fault), None);
        for cut in self.cuts_of(fault) {
            self.cuts.iter().position(|other| *other == cut).map(|place| self.cuts.swap_remove(place));
        }
        self.set(fault, false);
        match fault {
            Fault::EmptyDisk(host) => {
                self.hosts[host].store.0 = SimulatedDisk::new(self.setup.bug == Some(Bug::SkippedSync))
            }
            Fault::OldDisk(host) => {
                let host = &mut self.hosts[host];
                std::mem::swap(&mut host.store.0, &mut host.backup);
            }
            _ => {}
        }
        match fault {
            Fault::PowerLoss(host) | Fault::EmptyDisk(host) | Fault::OldDisk(host) => self.boot(host),
            Fault::PowerLossMidWrite(host) if self.hosts[host].up.is_none() => self.boot(host),
            Fault::PowerLossMidWrite(host) => self.hosts[host].store.0.0.borrow_mut().fuse = None,
            Fault::Blackout => (0..self.hosts.len()).for_each(|host| self.boot(host)),
            _ => {}
        }
    }

    /// The faults that are a switch.
    fn set(&mut self, fault: Fault, is_on: bool) {
        match fault {
            Fault::Freeze(host) => self.hosts[host].is_frozen = is_on,
            Fault::FreezeNode(host) => {
                let node = self.hosts[host].up.as_mut().and_then(|up| up.nodes.values_mut().next());
                node.into_iter().for_each(|node| node.is_frozen = is_on);
            }
            Fault::FreezeCoordinator => {
                let processes =
                    self.hosts.iter_mut().flat_map(|host| &mut host.up).flat_map(|up| &mut up.coordinator);
                processes.for_each(|process| process.frozen_at = is_on.then_some(self.now));
            }
            Fault::Deadlock(host) => {
                let nodes = self.hosts[host].up.iter_mut().flat_map(|up| up.nodes.values_mut());
                nodes.flat_map(|node| &mut node.run).for_each(|run| run.is_deadlocked = is_on);
            }
            Fault::HungTiles(host) => self.hosts[host].tiles_hang = is_on,
            Fault::EtcdFull => self.etcd.is_full = is_on,
            Fault::HungDisk(host) => self.hosts[host].disk_hangs = is_on,
            Fault::HungDevice(host) => {
                (self.hosts[host].disk_hangs, self.hosts[host].reads_hang) =
                    (is_on, is_on.then_some(self.now))
            }
            Fault::ReadErrors(host) => self.hosts[host].store.0.0.borrow_mut().fails_reads = is_on,
            Fault::FullDisk(host) => self.hosts[host].store.0.0.borrow_mut().full = is_on,
            Fault::NearlyFullDisk(host) => {
                self.hosts[host].store.0.0.borrow_mut().refuses_local_shards = is_on
            }
            Fault::EtcdDown | Fault::OldEtcd => self.etcd.is_down = is_on,
            _ => {}
        }
    }

    pub(crate) fn power_off(&mut self, host: usize) {
        self.trace(format_args!("host {host} loses power"));
        self.note_deaths(host, usize::MAX);
        self.hosts[host].up = None;
        self.hosts[host].store.0.lose_power(&mut self.rng);
    }

    fn cuts_of(&self, fault: Fault) -> Vec<(usize, usize)> {
        let pairs = (0..=self.submitter())
            .flat_map(|other| (0..other).flat_map(move |one| [(one, other), (other, one)]));
        let is_cut = |&(one, other): &(usize, usize)| match fault {
            Fault::Unplug(host) => one == host || other == host,
            Fault::Deafen(host) => other == host,
            Fault::Mute(host) => one == host,
            Fault::Cut(a, b) => [(a, b), (b, a)].contains(&(one, other)),
            Fault::OneWay(from, to) => (one, other) == (from, to),
            Fault::Split(first) => (one < first) != (other < first),
            _ => false,
        };
        pairs.filter(is_cut).collect()
    }

    /// The nodes that a stall must name while the fault lasts, each with its machine.
    fn held_away(&self, fault: Fault) -> Vec<(NodeId, Machine)> {
        let nodes_on = |host: usize| {
            let name = &self.hosts[host].name;
            self.spec.nodes_on(self.monitor.placement(), name).iter().map(|&id| (id, name.clone()))
        };
        match fault {
            Fault::Unplug(host) | Fault::Mute(host) | Fault::Freeze(host) | Fault::HungDisk(host) => {
                nodes_on(host).collect()
            }
            Fault::PowerLoss(host) | Fault::EmptyDisk(host) | Fault::OldDisk(host) => {
                nodes_on(host).collect()
            }
            Fault::FreezeNode(host) => nodes_on(host).take(1).collect(),
            _ => Vec::new(),
        }
    }

    /// Any fault of `host`. It destroys data only if it `may_destroy`, since two such can take both copies.
    pub(crate) fn choose_fault(&mut self, host: usize, may_destroy: bool) -> Fault {
        use Fault::*;
        let other = self.rng.usize(..self.hosts.len());
        let mut faults =
            vec![Unplug(host), Cut(host, other), Split(host), Freeze(host), FreezeNode(host), KillNode(host)];
        faults.extend([
            FreezeCoordinator,
            KillCoordinator,
            HungDisk(host),
            FullDisk(host),
            PowerLoss(host),
            EtcdDown,
            Deafen(host),
            Mute(host),
            PowerLossMidWrite(host),
        ]);
        if may_destroy {
            faults.extend([FlipWeights(host), Rot(host), EmptyDisk(host), OldDisk(host), Blackout, OldEtcd]);
        }
        faults[self.rng.usize(..faults.len())]
    }

    /// A blip, an outage that must be reported, or one that costs a machine its slot.
    pub(crate) fn choose_span(&mut self) -> Duration {
        let millis = [100..4_000, 100..4_000, 4_000..14_000, 4_000..14_000, 24_000..40_000]
            [self.rng.usize(..5)]
        .clone();
        Duration::from_millis(self.rng.u64(millis))
    }
}

/// Runs the schedule of `seed`: rounds of one to three faults, at once or one after another. Returns how many
/// faults there were, or the first promise that was broken.
pub fn simulate(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    simulate_saving_every(1, seed, bug, trace)
}

/// Like [`simulate`], for a job with this `save_every`.
pub fn simulate_saving_every(
    save_every: u64,
    seed: u64,
    bug: Option<Bug>,
    trace: bool,
) -> Result<u64, String> {
    deal(Setup { save_every, seed, bug, trace, ..Setup::default() })
}

/// Like [`simulate`], for a run that spends much of its time moving tiles.
pub fn simulate_moves(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    let move_pause = Duration::from_millis([300, 1500, 4000][seed as usize / 12 % 3]);
    deal(Setup { move_pause, seed, bug, trace, ..Setup::default() })
}

pub(crate) fn deal(base @ Setup { seed, save_every, .. }: Setup) -> Result<u64, String> {
    const ROUNDS: usize = 4;
    let (machines, spares) = (2 + seed as usize % 4, seed as usize / 4 % 3);
    let mut world = World::new(Setup { machines, spares, has_late_requests: true, ..base });
    let mut dealt = 0;
    world.run_to_epoch(2 * save_every)?;
    for _ in 0..ROUNDS {
        let mut hosts: Vec<_> = (0..world.hosts.len()).collect();
        world.rng.shuffle(&mut hosts);
        hosts.truncate(world.rng.usize(1..=3));
        let mut held = Vec::new();
        for (turn, host) in hosts.into_iter().enumerate() {
            let (fault, span) = (world.choose_fault(host, turn == 0), world.choose_span());
            world.suffer_or_hold(fault, span, &mut held)?;
            dealt += 1;
        }
        held.into_iter().for_each(|fault| world.heal(fault));
        // Epochs that were committed beyond a cut are told in one instant, and do not show that the run is well.
        world.run_to_epoch(world.saved().max(world.committed()) + 40 * save_every)?;
        world.run_until_repaired()?;
        world.checker.is_troubled = false;
        world.run_to_epoch(world.saved() + 2 * save_every)?;
    }
    Ok(dealt)
}

impl World {
    /// Deals a fault for `span`, and then heals it or adds it to those that are `held` while the next is dealt.
    fn suffer_or_hold(&mut self, fault: Fault, span: Duration, held: &mut Vec<Fault>) -> Result<(), String> {
        if fault == Fault::Blackout || self.rng.bool() {
            return self.suffer(fault, span);
        }
        self.strike(fault);
        held.push(fault);
        self.run(span)
    }
}
