//! Seeded schedules in which machines get notice, and then go with their disks. That must cost no epoch that is kept.

use std::time::Duration;

use stratum_base::timeouts::HAND_OVER;
use stratum_protocol::Epoch;

use crate::Fault::*;
use crate::world::STEP;
use crate::{Bug, Setup, World};

const ROUNDS: usize = 3;

/// Runs the schedule of `seed`. Returns how many notices there were, or the first promise that was broken.
pub fn simulate_notices(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    deal(Setup { seed, bug, trace, ..Setup::default() })
}

pub(crate) fn deal(base @ Setup { seed, .. }: Setup) -> Result<u64, String> {
    let (machines, spares) = (2 + seed as usize % 4, 1 + seed as usize / 4 % 3);
    let epoch = Duration::from_millis([500, 4000][seed as usize / 12 % 2]);
    let setup = Setup { machines, spares, epoch, ..base };
    let mut world = World::new(Setup { best: Some(2), has_late_requests: true, ..setup });
    world.run_to_epoch(6)?;
    (0..ROUNDS).map(|_| world.preempt_some()).sum()
}

impl World {
    /// Gives `host` notice. It loses power when its agent exits.
    pub fn give_notice(&mut self, host: usize) {
        self.signal(host, false);
    }

    /// The same, for a host whose store may have a mirror, as under Slurm.
    pub fn signal(&mut self, host: usize, is_mirrored: bool) {
        self.trace(format_args!("host {host} has notice"));
        self.checker.is_troubled = true;
        let up = self.hosts[host].up.as_mut().expect("only a host that is up can have notice");
        up.agent.on_notice(up.clock.read(self.now), HAND_OVER, is_mirrored);
    }

    /// From now on, `host` says that a member of etcd has yet to be replaced.
    pub fn hold_up_etcd_change(&mut self, host: usize) {
        self.hosts[host].up.iter_mut().for_each(|up| up.agent.on_etcd_members(None, true));
    }

    /// From now on, `host` says that it has tiles, and whether it `lacks` others.
    pub fn tell_of_tiles(&mut self, host: usize, lacks: bool) {
        self.hosts[host].up.iter_mut().for_each(|up| up.agent.on_tiles(true, lacks));
    }

    /// Lets time pass until the agents of `hosts` have exited, and returns how much did.
    pub fn run_until_gone(&mut self, hosts: &[usize]) -> Result<Duration, String> {
        let began = self.now;
        while hosts.iter().any(|&host| self.hosts[host].up.is_some()) {
            if self.now > began + HAND_OVER {
                return Err(format!("at {:.1?}, an agent has outstayed its notice", self.now));
            }
            self.run(STEP)?;
        }
        Ok(self.now - began)
    }

    /// An agent has exited. As in the real etcd, its vote has gone to a machine that stays.
    pub(crate) fn depart(&mut self, host: usize) {
        let stays = |it: &usize| {
            let up = self.hosts[*it].up.as_ref();
            up.is_some_and(|up| !up.agent.heartbeat(self.now, Epoch::MAX).is_leaving)
        };
        let heir = (0..self.hosts.len()).filter(stays).find(|it| !self.etcd.members.contains(it));
        // With nobody to take it, etcd shrinks if it would otherwise lose its quorum.
        let left =
            Vec::from_iter(self.etcd.members.into_iter().filter(|it| *it < self.hosts.len() && stays(it)));
        let heir = heir.or(left.first().copied().filter(|_| left.len() == 1 && self.reaches_etcd(host)));
        self.etcd.members = self.etcd.members.map(|it| heir.filter(|_| it == host).unwrap_or(it));
        if self.reaches_etcd(host) && self.hosts[host].up.as_ref().is_some_and(|up| up.agent.has_heirs()) {
            self.etcd.leader.take_if(|((leader, _), _)| *leader == host);
        }
        self.power_off(host);
    }

    /// Up to all but two leave, the holders of a kept epoch first. They are replaced by machines with empty disks.
    fn preempt_some(&mut self) -> Result<u64, String> {
        let mut hosts = Vec::from_iter(0..self.hosts.len());
        self.rng.shuffle(&mut hosts);
        let target = [0, 2, self.saved() - 1, self.saved()][self.rng.usize(..4)];
        let holders = self.holders(target);
        hosts.sort_by_key(|host| !holders.contains(host));
        let (leavers, stayers) = hosts.split_at(self.rng.usize(1..=hosts.len() - 2));
        let is_detached = self.rng.bool();
        if is_detached {
            self.kill_train();
        }
        for &host in leavers {
            let gap = Duration::from_millis(self.rng.u64(..3000).saturating_sub(1500));
            self.run(gap)?;
            self.give_notice(host);
        }
        let stayer = stayers[0];
        let faults = [KillCoordinator, EtcdDown, KillNode(stayer), HungDisk(stayer), Freeze(stayer)];
        if let Some(&fault) = faults.get(self.rng.usize(..2 * faults.len())) {
            let span = Duration::from_millis(self.rng.u64(100..4000));
            self.suffer(fault, span)?;
        }
        self.run_until_gone(leavers)?;
        leavers.iter().for_each(|&host| self.strike(EmptyDisk(host)));
        let latest = self.committed();
        for epoch in [0, 2, latest - 1, latest] {
            let copies = self.copies_on(epoch, stayers);
            if copies < 2 && (epoch <= 2 || epoch >= self.oldest_kept()) {
                return Err(format!(
                    "at {:.1?}, a notice has left epoch {epoch} on {copies} machines",
                    self.now
                ));
            }
        }
        let wanted = stayers.len().min(self.setup.machines).min(3);
        if let Some(epoch) = [2, latest].into_iter().find(|&it| self.holders_of_rarest(it, stayers) < wanted)
        {
            return Err(format!("at {:.1?}, a notice has taken the third holder of epoch {epoch}", self.now));
        }
        leavers.iter().for_each(|&host| self.heal(EmptyDisk(host)));
        if is_detached {
            self.restart_train();
        }
        self.run_to_epoch(latest + 12)?;
        self.run_until_repaired().map(|()| leavers.len() as u64)
    }

    fn oldest_kept(&self) -> Epoch {
        self.etcd.data.commit.records.last().map_or(0, |record| record.kept_from)
    }
}
