//! Promise 1 as the disks show it: what is saved has its copies, and gets them back after harm.

use std::collections::BTreeSet;

use stratum_protocol::coordinator::Generation;
use stratum_protocol::store::{Checksum, Disk, LocalState, shard_path};
use stratum_protocol::{Epoch, Record, Share};

use super::{COPIES, ensure};
use crate::host::Host;
use crate::nodes::weights_at;
use crate::shards::{Piece, WHOLE, decode};
use crate::world::{STAGES, World};

/// Beyond these, a machine holds only epoch 0. They cover the kept epochs and those on their way.
const RECENT_SAVES: u64 = 12;

/// In how many places the rarest piece of an epoch is, however that is best cut into pieces.
pub(super) fn fewest(found: &BTreeSet<(Piece, usize)>) -> usize {
    let places = |piece| found.range((piece, 0)..=(piece, usize::MAX)).count();
    let cuts = BTreeSet::from_iter(found.iter().map(|&((count, _), _)| count));
    cuts.into_iter().filter_map(|count| (0..count).map(|at| places((count, at))).min()).max().unwrap_or(0)
}

impl Host {
    /// Whether a right copy or share would outlive a loss of power now.
    pub(crate) fn holds(&self, epoch: Epoch) -> bool {
        !self.pieces(epoch).is_empty()
    }

    /// The pieces that are in it, by what their bytes say.
    pub(crate) fn pieces(&self, epoch: Epoch) -> Vec<Piece> {
        self.store.0.at_worst(|| {
            let Ok(manifest) = self.store.check(epoch) else { return Vec::new() };
            let (right, read) =
                (weights_at(epoch), |shard| self.store.0.read(&shard_path(epoch, shard)).ok());
            let shards = Share::pieces(manifest.share.as_ref()).filter_map(|shard| decode(&read(shard)?));
            let is_labelled = manifest.weights_sha256 == right.to_string();
            shards.filter(|&(weights, _)| is_labelled && weights == right).map(|(_, piece)| piece).collect()
        })
    }

    /// The stages of which right local shards would.
    pub(crate) fn local_stages(&self, epoch: Epoch) -> Vec<usize> {
        let state = self.store.0.at_worst(|| self.store.check_local(epoch, &mut { usize::MAX }));
        let LocalState::Good(local) = state else { return Vec::new() };
        let right = Checksum::of(&weights_at(epoch).to_le_bytes());
        local.shards.into_iter().filter(|&(_, checksum)| checksum == right).map(|(stage, _)| stage).collect()
    }

    /// The epochs that might, even if the disk gives errors of reading.
    pub(crate) fn epochs(&self) -> BTreeSet<Epoch> {
        self.store.0.at_worst(|| self.store.epochs())
    }

    /// The last record that would.
    fn last_record(&self) -> Option<Epoch> {
        let file = self.store.0.at_worst(|| self.store.0.read("ledger")).ok()?;
        let line = file.rsplit(|&byte| byte == b'\n').nth(1)?;
        String::from_utf8_lossy(line).split_once("{\"epoch\":")?.1.split(',').next()?.parse().ok()
    }
}

impl World {
    /// Notes what is durable on `host` just now.
    pub(crate) fn look_at_disk(&mut self, index: usize) {
        let host = &self.hosts[index];
        for epoch in host.epochs() {
            let holders = self.checker.durable.entry(epoch).or_default();
            if self.setup.has_embeddings || !holders.contains(&(WHOLE, index)) {
                holders.extend(host.pieces(epoch).into_iter().map(|piece| (piece, index)));
            }
        }
        let last = self.checker.last_records.entry(index).or_default();
        *last = host.last_record().max(*last);
    }

    /// The latest saved epoch or a later one has all its copies, whenever the power fails. One may be missing
    /// until harm to a disk has been repaired. If a script has destroyed them all, the initial epoch stands in until they are back.
    pub(crate) fn check_nothing_saved_is_lost(&mut self) -> Result<(), String> {
        let saved = self.checker.saved;
        let epochs = BTreeSet::from_iter(self.hosts.iter().flat_map(Host::epochs).chain([saved]));
        let needed = COPIES - usize::from(self.checker.lacks_a_copy);
        if self.checker.may_lose_all {
            self.checker.may_lose_all = epochs.range(saved..).all(|&epoch| self.copies(epoch) < COPIES);
            return ensure(self.copies(0) >= COPIES, || "a redo has lost a copy of the initial epoch".into());
        }
        ensure(
            saved == 0
                || epochs
                    .range(saved..)
                    .any(|&epoch| self.copies(epoch) >= needed || self.is_in_pieces(epoch)),
            || format!("saved epoch {saved} is left on {} machines", self.copies(saved)),
        )
    }

    /// Whether epoch 0 and the whole commit log have their copies, no copy is bad, and old epochs but the best are gone.
    pub(crate) fn copies_are_whole(&self) -> bool {
        let disks = Vec::from_iter(self.hosts.iter().map(|host| host.store.survey(usize::MAX)));
        let oldest = self.checker.saved.saturating_sub(RECENT_SAVES * self.setup.save_every);
        let logs = disks.iter().filter(|it| it.commit_log_intact && it.commit_log.next_epoch() > oldest);
        let is_best = |(&epoch, _): (&Epoch, &String)| Some(epoch) == self.setup.best;
        self.copies(0) >= COPIES
            && logs.count() >= COPIES
            && disks.iter().all(|it| it.damaged.is_empty() && it.copies.range(1..oldest.max(1)).all(is_best))
            && disks
                .iter()
                .all(|it| it.local.range(..oldest).all(|(&epoch, _)| Some(epoch) == self.setup.best))
    }

    /// Whether local shards of every stage are left, if a script has taken all the whole copies.
    fn is_in_pieces(&self, epoch: Epoch) -> bool {
        let stages = || BTreeSet::from_iter(self.hosts.iter().flat_map(|host| host.local_stages(epoch)));
        self.checker.may_lose_copies && stages().len() == STAGES as usize
    }

    /// How many of these `hosts` have the stage or the shard of `epoch` that the fewest have, in a copy or locally.
    pub fn holders_of_rarest(&self, epoch: Epoch, hosts: &[usize]) -> usize {
        let stages = |&host: &usize| match self.hosts[host].pieces(epoch)[..] {
            [WHOLE] => (0..STAGES as usize).collect(),
            _ => self.hosts[host].local_stages(epoch),
        };
        let found = Vec::from_iter(hosts.iter().flat_map(stages));
        let by_stage = (0..STAGES as usize).map(|stage| found.iter().filter(|&&it| it == stage).count());
        by_stage.min().unwrap_or(0).max(self.copies_on(epoch, hosts))
    }

    /// A new epoch outlives any two machines, if three train and nothing has harmed them.
    pub(crate) fn check_third_holder(
        &self,
        generation: &Generation,
        records: &[Record],
    ) -> Result<(), String> {
        let is_due =
            generation.placement.len() > COPIES && !self.checker.is_troubled && self.setup.bug.is_none();
        let Some(Record { epoch, .. }) =
            records.last().filter(|it| is_due && it.epoch > self.checker.committed)
        else {
            return Ok(());
        };
        let holders = self.holders_of_rarest(*epoch, &Vec::from_iter(0..self.hosts.len()));
        ensure(holders > COPIES, || {
            format!("epoch {epoch} was committed with a part on only {holders} machines")
        })
    }

    fn copies(&self, epoch: Epoch) -> usize {
        self.copies_on(epoch, &Vec::from_iter(0..self.hosts.len()))
    }

    /// How many of these `hosts` have the piece of `epoch` that the fewest have.
    pub fn copies_on(&self, epoch: Epoch, hosts: &[usize]) -> usize {
        let found =
            |&host: &usize| self.hosts[host].pieces(epoch).into_iter().map(move |piece| (piece, host));
        fewest(&hosts.iter().flat_map(found).collect())
    }

    /// Every piece of a new epoch is on two racks, if the generation's machines that stay are.
    pub(crate) fn check_racks(&self, generation: &Generation, records: &[Record]) -> Result<(), String> {
        let stays = |&host: &usize| {
            let up = self.hosts[host].up.as_ref().filter(|_| self.setup.racks > 0);
            // One that has left may be back, with another agent, before the commit arrives.
            let agents = || generation.start.iter().flat_map(|start| &start.incarnations);
            let up = up.filter(|up| generation.start.is_none() || agents().any(|it| it.agent == up.id));
            up.is_some_and(|up| !up.agent.heartbeat(self.now, Epoch::MAX).is_leaving)
        };
        let hosts = generation.placement.iter().map(|machine| self.index_of(machine)).filter(stays);
        let wanted = BTreeSet::from_iter(hosts.filter_map(|host| self.rack_of(host))).len().min(COPIES);
        for epoch in records.iter().map(|it| it.epoch).filter(|&epoch| epoch > self.checker.committed) {
            let found = self.checker.durable.get(&epoch).into_iter().flatten();
            let racks =
                fewest(&found.filter_map(|&(piece, host)| Some((piece, self.rack_of(host)?))).collect());
            ensure(racks >= wanted, || format!("epoch {epoch} was committed with a piece on {racks} racks"))?;
        }
        Ok(())
    }
}
