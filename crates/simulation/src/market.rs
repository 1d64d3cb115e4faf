//! Seeded schedules like a spot market's, on three racks. The run must go on by itself, and soon.

use std::time::Duration;

use stratum_base::timeouts::{REPLACE_AFTER, SILENCE, STALL_DEADLINE};
use stratum_protocol::etcd_members::{Host, choose};

use crate::Fault::{EmptyDisk, PowerLoss};
use crate::{Bug, Setup, World};

const ROUNDS: u64 = 4;

/// Runs the schedule of `seed`. Returns how many faults there were, or the first promise that was broken.
pub fn simulate_market(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    let (machines, has_embeddings) = (3 + seed as usize % 3, seed / 3 % 2 == 1);
    let epoch = Duration::from_secs([1, 6, 15][seed as usize / 6 % 3]);
    let setup =
        Setup { machines, spares: 3, racks: 3, has_embeddings, epoch, seed, bug, trace, ..Setup::default() };
    let mut world = World::new(setup);
    world.run_to_epoch(2)?;
    (0..ROUNDS).try_for_each(|_| world.reclaim_some()).map(|()| ROUNDS)
}

impl World {
    /// A machine or its whole rack goes, with notice or without, and comes back with its disk or without.
    fn reclaim_some(&mut self) -> Result<(), String> {
        self.seat_etcd();
        let (phase, victim) = (self.setup.epoch.mul_f64(self.rng.f64()), self.rng.usize(..self.hosts.len()));
        let [takes_rack, gives_notice, keeps_disks] = [(); 3].map(|()| self.rng.bool());
        let goes =
            |&host: &usize| host == victim || (takes_rack && self.rack_of(host) == self.rack_of(victim));
        let lost = Vec::from_iter((0..self.hosts.len()).filter(goes));
        let fault = if keeps_disks { PowerLoss } else { EmptyDisk };
        self.run(phase)?;
        if gives_notice {
            lost.iter().for_each(|&host| self.give_notice(host));
            self.run_until_gone(&lost)?;
        }
        lost.iter().for_each(|&host| self.strike(fault(host)));
        let wait = if gives_notice { Duration::ZERO } else { SILENCE + REPLACE_AFTER };
        let due = self.now + wait + self.setup.epoch + STALL_DEADLINE;
        if self.run_to_epoch(self.committed() + 1)? > due {
            return Err(format!("the epoch that was due at {due:.1?} came at {:.1?}", self.now));
        }
        lost.iter().for_each(|&host| self.heal(fault(host)));
        self.run(STALL_DEADLINE)?;
        self.run_until_repaired()
    }

    /// Puts etcd's members where the real rule would.
    fn seat_etcd(&mut self) {
        let hosts = Vec::from_iter(self.hosts.iter().enumerate().map(|(index, host)| Host {
            name: host.name.clone(),
            rack: self.rack_of(index).and_then(|rack| rack.to_string().parse().ok()),
            peer_url: host.name.to_string(),
            is_submitter: false,
            is_live: true,
        }));
        let chosen = choose(&hosts, &[]);
        self.etcd.members = std::array::from_fn(|seat| self.index_of(&chosen[seat].name));
    }
}
