//! Seeded schedules in which some faults are never healed. Training must go on wherever enough is sound.

use std::time::Duration;

use crate::Fault::{self, *};
use crate::{Bug, Setup, World};

const SEARCH: Duration = Duration::from_secs(600);

/// Runs the schedule of `seed`. Returns how many faults there were, or the first promise that was broken.
pub fn simulate_lasting(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    deal(Setup { seed, bug, trace, ..Setup::default() })
}

pub(crate) fn deal(base @ Setup { seed, .. }: Setup) -> Result<u64, String> {
    let (machines, spares) = (2 + seed as usize / 4 % 4, 1 + seed as usize / 16 % 3);
    let mut world = World::new(Setup { machines, spares, has_late_requests: true, ..base });
    world.run_to_epoch(2)?;
    if seed.is_multiple_of(4) { world.split_for_good() } else { world.lose_hosts_for_good() }
}

impl World {
    /// Each spare makes up for one host that stays faulty, while other faults come and go.
    fn lose_hosts_for_good(&mut self) -> Result<u64, String> {
        let mut sound = Vec::from_iter(0..self.hosts.len());
        self.rng.shuffle(&mut sound);
        let mut victims = sound.clone();
        // etcd can spare one member at a time.
        let first_member = victims.iter().copied().find(|host| self.etcd.members.contains(host));
        victims.retain(|&host| !self.etcd.members.contains(&host) || Some(host) == first_member);
        victims.truncate(self.setup.spares);
        for &victim in &victims {
            sound.retain(|&host| host != victim);
            let [peer, other] = [(); 2].map(|()| sound[self.rng.usize(..sound.len())]);
            let (lasting, passing, span) =
                (self.choose_lasting(victim, peer), self.choose_fault(other, false), self.choose_span());
            self.strike(lasting);
            let pause = self.choose_span();
            self.run(pause)?;
            self.suffer(passing, span)?;
            // Several spares may have to be tried, each for longer than the last.
            let (saved, deadline) = (self.saved(), self.now + SEARCH);
            while self.saved() < saved + 10 && self.now < deadline {
                self.run(Duration::from_secs(1))?;
                self.move_a_member();
            }
            self.run_to_epoch(saved + 40)?;
        }
        Ok(2 * victims.len() as u64)
    }

    /// As the elected agent does, gives the member of a host that has no lease to one that has.
    pub(crate) fn move_a_member(&mut self) {
        let lost =
            self.etcd.members.iter().position(|&host| host < self.submitter() && !self.reaches_etcd(host));
        let successor =
            (0..self.hosts.len()).find(|host| !self.etcd.members.contains(host) && self.reaches_etcd(*host));
        if let Some((lost, successor)) = lost.zip(successor) {
            self.etcd.members[lost] = successor;
        }
    }

    fn choose_lasting(&mut self, host: usize, peer: usize) -> Fault {
        let faults = [
            Unplug(host),
            Deafen(host),
            Mute(host),
            OneWay(host, peer),
            OneWay(peer, host),
            Cut(host, peer),
            Freeze(host),
            FreezeNode(host),
            Deadlock(host),
            HungTiles(host),
            HungDisk(host),
            HungDevice(host),
            FullDisk(host),
            PowerLoss(host),
        ];
        faults[self.rng.usize(..faults.len())]
    }

    /// The network splits, and the user founds a new etcd on this side. The split may widen in that instant.
    fn split_for_good(&mut self) -> Result<u64, String> {
        let (hosts, first) = (self.hosts.len(), self.rng.usize(1..self.hosts.len() - 1));
        let (near, span) = (Vec::from_iter(first..hosts), self.choose_span());
        self.strike(Split(first));
        self.run(span + Duration::from_secs(10))?;
        let is_near = |epoch| self.copies_on(epoch, &near) > 0;
        let has_latest = (self.saved()..=self.committed()).all(is_near);
        let slots = self.rng.usize(2..=near.len());
        let is_founded = self.found_new_etcd(&near[near.len() - slots..], &[]);
        let widens = self.rng.bool();
        let split = Split(first + usize::from(widens));
        self.heal(Split(first));
        self.strike(split);
        if is_founded && has_latest && !widens {
            self.run_to_epoch(self.saved() + 20)?;
        }
        self.run(Duration::from_secs(60))?;
        self.heal(split);
        self.run_to_epoch(self.saved().max(self.committed()) + 20).map(|_| 2)
    }
}
