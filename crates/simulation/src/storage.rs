//! What scripts about checkpoints need: a look at the disks, and harm to chosen copies.

use stratum_protocol::monitor::Event;
use stratum_protocol::store::{Disk, local_shard_path, shard_path};
use stratum_protocol::{Epoch, Record};

use crate::World;
use crate::host::Host;

impl World {
    /// The hosts on which a good copy of `epoch` would outlive a loss of power.
    pub fn holders(&self, epoch: Epoch) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&host| self.hosts[host].holds(epoch)).collect()
    }

    /// The hosts on which a good copy or good local shards would.
    pub fn all_holders(&self, epoch: Epoch) -> Vec<usize> {
        let has_any = |host: &Host| host.holds(epoch) || !host.local_stages(epoch).is_empty();
        (0..self.hosts.len()).filter(|&host| has_any(&self.hosts[host])).collect()
    }

    /// How many pieces of `epoch` each host has.
    pub fn shares(&self, epoch: Epoch) -> Vec<usize> {
        self.hosts.iter().map(|host| host.pieces(epoch).len()).collect()
    }

    /// The hosts that have a folder of local shards of `epoch`, good or bad.
    pub fn local_folders(&self, epoch: Epoch) -> Vec<usize> {
        let has_one = |host: &Host| host.store.list_local().is_ok_and(|epochs| epochs.contains(&epoch));
        (0..self.hosts.len()).filter(|&host| has_one(&self.hosts[host])).collect()
    }

    /// Leaves `epoch` to its whole copies.
    pub fn spoil_all_local(&mut self, epoch: Epoch) {
        (0..self.hosts.len()).for_each(|host| self.spoil_local(host, epoch));
    }

    /// Overwrites the local shards of `epoch` on `host`.
    pub fn spoil_local(&mut self, host: usize, epoch: Epoch) {
        for stage in self.hosts[host].local_stages(epoch) {
            let (disk, path) = (&self.hosts[host].store.0, local_shard_path(epoch, stage));
            disk.write(&path, b"rot").and_then(|()| disk.sync(&path)).expect("the shard is there");
        }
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
        let first = self.hosts[host].pieces(epoch).first().map_or(0, |&(_, at)| at.into());
        let (disk, path) = (&self.hosts[host].store.0, shard_path(epoch, first));
        disk.write(&path, b"rot").and_then(|()| disk.sync(&path)).expect("the copy is there");
        self.checker.lacks_a_copy = true;
    }

    /// Has the run's copies take all the room that `host` has for a slot.
    pub fn outgrow(&mut self, host: usize) {
        let room = *self.spec.needs.first().expect("the plan says what a slot needs");
        self.hosts[host].up.iter_mut().for_each(|up| up.agent.on_room(room, 0));
    }

    /// Makes one shard on `host` give errors of reading, as a bad sector does.
    pub fn scratch(&mut self, host: usize, epoch: Epoch, shard: usize) {
        self.hosts[host].store.0.scratch(&shard_path(epoch, shard));
    }

    /// Gives `host` a copy of `epoch` that passes its own checksums and has other weights. An agent finds it when it starts.
    pub fn plant_wrong_copy(&mut self, host: usize, epoch: Epoch) {
        self.hosts[host].store.keep_shard(epoch, &7_u64.to_le_bytes(), "7").expect("the disk is sound");
    }

    /// Backs up the disks of these hosts and of etcd, for `OldDisk` and `OldEtcd` to bring back.
    pub fn back_up(&mut self, hosts: &[usize]) {
        hosts.iter().for_each(|&host| self.hosts[host].backup = self.hosts[host].store.0.clone());
        self.etcd.backup = self.etcd.data.clone();
    }

    /// `OldEtcd` will bring etcd back empty.
    pub fn lose_backup_of_etcd(&mut self) {
        self.etcd.backup = Default::default();
    }

    /// All that these hosts and etcd could read: their disks, as text.
    pub fn readable(&self, hosts: &[usize]) -> String {
        format!("{:?}", (Vec::from_iter(hosts.iter().map(|&host| &self.hosts[host].store)), &self.etcd.data))
    }

    /// From now on, nodes may start below what was saved.
    pub fn excuse_going_back(&mut self) {
        self.checker.may_go_back = true;
    }

    /// From now on, local shards of every stage will do for a saved epoch.
    pub fn excuse_lost_copies(&mut self) {
        self.checker.may_lose_copies = true;
    }

    /// From now on, saved epochs may be lost, and computed again.
    pub fn excuse_lost_epochs(&mut self) {
        (self.checker.may_lose_all, self.checker.may_go_back) = (true, true);
    }

    /// Spoils every copy and local shard of every epoch but the initial one.
    pub fn spoil_all(&mut self) {
        self.excuse_lost_epochs();
        for host in 0..self.hosts.len() {
            self.folders(host)
                .into_iter()
                .filter(|&epoch| epoch > 0)
                .for_each(|epoch| self.spoil(host, epoch));
            let local = self.hosts[host].store.list_local().unwrap_or_default();
            local.into_iter().for_each(|epoch| self.spoil_local(host, epoch));
        }
    }

    /// Makes `host` lose power after exactly this many more changes to its disk.
    pub fn set_fuse(&mut self, host: usize, changes: u32) {
        self.strike(crate::Fault::PowerLossMidWrite(host));
        self.hosts[host].store.0.0.borrow_mut().fuse = Some(changes);
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use stratum_protocol::store::Store;

    use crate::disk::SimulatedDisk;

    type Step = fn(&Store<SimulatedDisk>) -> io::Result<()>;

    /// Each of the store's calls that removes anything, about epoch 2, between two epochs that must not notice.
    #[test]
    fn a_loss_of_power_at_any_step_of_a_removal_leaves_a_whole_copy_or_none() -> io::Result<()> {
        let abandon: Step = |store| store.receive(2, 0, b"half").and_then(|_| store.abandon(2));
        let recover: Step = |store| store.receive(2, 0, b"half").map(|_| drop(store.recover()));
        let steps: [(Step, bool); 4] = [
            (|store| store.discard(2), false),
            (|store| store.keep_shard(2, b"weights", "w"), false),
            (abandon, true),
            (recover, true),
        ];
        for ((step, stays), seed) in steps.into_iter().flat_map(|step| (0..50).map(move |seed| (step, seed)))
        {
            for fuse in 0..20 {
                let store = Store(SimulatedDisk::new(false));
                (1..=3).try_for_each(|epoch| store.keep_shard(epoch, b"weights", "w"))?;
                store.0.0.borrow_mut().fuse = Some(fuse);
                let outcome = step(&store);
                assert!(fuse < 19 || outcome.is_ok());
                store.0.lose_power(&mut fastrand::Rng::with_seed(seed));
                let found = store.recover();
                assert!(found.damaged.is_empty() && [1, 3].iter().all(|it| found.copies.contains_key(it)));
                assert!(found.copies.contains_key(&2) || !stays);
            }
        }
        Ok(())
    }
}
