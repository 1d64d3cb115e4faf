//! What scripts about checkpoints need: a look at the disks, and harm to chosen copies.

use stratum_protocol::monitor::Event;
use stratum_protocol::store::{Disk, shard_path};
use stratum_protocol::{Epoch, Record};

use crate::World;

impl World {
    /// The hosts on which a good copy of `epoch` would outlive a loss of power.
    pub fn holders(&self, epoch: Epoch) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&host| self.hosts[host].holds(epoch)).collect()
    }

    /// The epochs that have a folder on `host`, good or bad.
    pub fn folders(&self, host: usize) -> Vec<Epoch> {
        self.hosts[host].store.epochs().into_iter().collect()
    }

    /// The hosts that each epoch was announced on.
    pub fn announced(&self) -> Vec<Vec<usize>> {
        let hosts = |record: &Record| record.machines.iter().map(|machine| self.index_of(machine)).collect();
        let saved = |(_, event): &(_, Event)| {
            if let Event::Saved(record) = event { Some(hosts(record)) } else { None }
        };
        self.events.iter().filter_map(saved).collect()
    }

    /// The latest epoch that any agent would give as saved.
    pub fn declared(&self) -> Epoch {
        let agents = self.hosts.iter().flat_map(|host| &host.up);
        agents.filter_map(|up| up.agent.heartbeat(self.now, Epoch::MAX).saved).max().unwrap_or(0)
    }

    /// Overwrites a shard of the copy of `epoch` on `host`.
    pub fn spoil(&mut self, host: usize, epoch: Epoch) {
        let (disk, path) = (&self.hosts[host].store.0, shard_path(epoch, 0));
        disk.write(&path, b"rot").and_then(|()| disk.sync(&path)).expect("the copy is there");
        self.checker.lacks_a_copy = true;
    }

    /// Backs up the disks of these hosts and of etcd, for `OldDisk` and `OldEtcd` to bring back.
    pub fn back_up(&mut self, hosts: &[usize]) {
        hosts.iter().for_each(|&host| self.hosts[host].backup = self.hosts[host].store.0.clone());
        self.etcd.backup = self.etcd.data.clone();
    }

    /// Makes `host` lose power after exactly this many more changes to its disk.
    pub fn set_fuse(&mut self, host: usize, changes: u32) {
        self.strike(crate::Fault::PowerLossMidWrite(host));
        self.hosts[host].store.0.0.borrow_mut().fuse = Some(changes);
    }
}
