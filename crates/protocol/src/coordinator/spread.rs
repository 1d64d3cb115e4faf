//! Where the shards of a [spread](crate::Pieces) epoch go: to the machine that wrote each, and to its successors in a ring.
//!
//! The hash of the weights covers all shards. So the first `copies` machines that take a share also read the other shards'
//! weights where they lie, and hash them. Once they agree, the rest are given their shares together with that hash.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::Coordinator;
use super::replication::{Copying, Holder, a_few_for, answering, lot};
use crate::{Epoch, Heartbeat, Layout, Machine, Origin, Pieces, Share, Source, Spread, Stored};

impl Coordinator {
    /// What brings each shard that can be had up to its copies.
    pub(super) fn spread_orders(
        &self,
        epoch: Epoch,
        (layout, pieces): (Layout, &Pieces<Holder>),
        copying: Copying,
    ) -> Vec<(Machine, Source)> {
        let (new, mut shares) = (copying.source(), self.deal_shards(epoch, pieces, copying));
        if shares.is_empty() {
            return Vec::new();
        }
        let holders = BTreeSet::from_iter(pieces.holders.iter().flatten().map(|&(machine, _)| machine));
        let weights_sha256 = match self.commit_log.get(epoch) {
            Some(record) => (!holders.is_empty()).then_some(&record.weights_sha256),
            None => self.agreed_sum(epoch).filter(|_| holders.len() >= self.spec.copies),
        };
        if weights_sha256.is_none() {
            let mut hashers = self.ranked(epoch, shares.keys().copied().filter(|it| !holders.contains(it)));
            let can_hash = new.is_some() || pieces.copies() > 0;
            hashers.truncate(self.spec.copies.saturating_sub(holders.len()));
            shares.retain(|machine, _| can_hash && hashers.contains(machine));
        }
        let order = |(machine, shards): (&Machine, BTreeSet<usize>)| {
            let origin = |shard: usize| match new {
                Some(Source::Outboxes(all)) => {
                    Origin::Outbox(all[shard].0.clone(), all[shard].1, all[shard].2)
                }
                Some(_) => Origin::Submitter,
                None => Origin::Copies(a_few_for(machine, &answering(&pieces.holders[shard]))),
            };
            let share = Share { layout, shards };
            let read = if weights_sha256.is_some() { share.clone() } else { Share::whole(layout) };
            let origins = read.shards.into_iter().map(|shard| (shard, origin(shard))).collect();
            (
                machine.clone(),
                Source::Spread(Spread { share, weights_sha256: weights_sha256.cloned(), origins }),
            )
        };
        shares.into_iter().map(order).collect()
    }

    /// The shards that each machine is to take.
    fn deal_shards<'a>(
        &'a self,
        epoch: Epoch,
        pieces: &Pieces<Holder<'a>>,
        copying: Copying,
    ) -> BTreeMap<&'a Machine, BTreeSet<usize>> {
        let new = copying.source();
        let at_hand = pieces.holders.iter().enumerate().filter(|(_, it)| new.is_some() || !it.is_empty());
        let reliable = at_hand.map(|(shard, holders)| (shard, self.reliable(epoch, holders)));
        let lacking = Vec::from_iter(reliable.filter(|(_, it)| !self.is_well_placed(epoch, it)));
        let mut shares = BTreeMap::<_, BTreeSet<_>>::new();
        if lacking.is_empty() {
            return shares;
        }
        let sound = BTreeMap::from_iter(self.dependable());
        let owner = |shard: usize| match new {
            Some(Source::Outboxes(all)) => &all[shard].0,
            _ => &self.run.placement[self.slot_of_shard(shard, pieces.holders.len())],
        };
        let owners = Vec::from_iter((0..pieces.holders.len()).map(owner));
        // A new epoch waits for a worker that is in trouble, so its ring does not change for that.
        let stays = |it: &&Machine| sound.contains_key(it) || (new.is_some() && !self.is_leaving(it));
        let workers = self.domains.ring(self.run.placement.iter().filter(stays));
        let places = BTreeMap::from_iter(workers.iter().copied().zip(0..));
        let spares = Vec::from_iter(sound.keys().copied().filter(|it| !places.contains_key(it)));
        // Shards whose owners are not in the ring are spaced evenly round it. A notice has the use of the spares' links too.
        let orphans = Vec::from_iter((0..owners.len()).filter(|&it| !places.contains_key(owners[it])));
        let everyone = LazyCell::new(|| self.domains.ring(workers.iter().chain(&spares).copied()));
        let having = |state: &dyn Fn(&Heartbeat) -> bool| {
            Vec::from_iter(sound.iter().filter(|(_, it)| state(it)).map(|(&machine, _)| machine))
        };
        // A bad shard is best replaced where it lies.
        let is_in_part = |it: &Stored| it.unreadable.contains(&epoch) && it.copies.contains(&epoch);
        let damaged =
            having(&|it| new.is_none() && (it.stored.damaged.contains(&epoch) || is_in_part(&it.stored)));
        let unreadable = having(&|it| it.stored.unreadable.contains(&epoch) && !is_in_part(&it.stored));
        let may_fail = |it: &Machine| self.passed_over.contains_key(it) || unreadable.contains(&it);
        // What a lost machine had of all the older epochs would fill its neighbour's disk.
        let turn = (lot(epoch, workers.first().unwrap_or(&owners[0])) >> 32) as usize;
        for (shard, reliable) in lacking {
            let ring = if self.is_leaving(owners[shard]) { &*everyone } else { &workers };
            let place = match places.get(owners[shard]) {
                Some(&at) if self.is_older(epoch) => at + turn,
                Some(&at) => at,
                None => orphans.partition_point(|&it| it < shard) * ring.len() / orphans.len() + turn,
            };
            let (before, from_owner) = ring.split_at(place % ring.len().max(1));
            let in_turn = [from_owner, before, &spares].into_iter().flatten().copied();
            let candidates = in_turn.clone().filter(|it| damaged.contains(it)).chain(in_turn).filter(|it| {
                sound.contains_key(it) && pieces.holders[shard].iter().all(|(holder, _)| holder != it)
            });
            for taker in
                self.takers(epoch, &reliable, candidates, may_fail).into_iter().take(copying.most(&reliable))
            {
                shares.entry(taker).or_default().insert(shard);
            }
        }
        shares
    }

    /// The slot that may have written one of so many `shards`, which no record says. As a rule the first stage has one for
    /// each partition, and the others one each.
    fn slot_of_shard(&self, shard: usize, shards: usize) -> usize {
        let stages = self.spec.stages as usize;
        let partitions = self.spec.node_count() / stages;
        let node = if shard < partitions { shard * stages } else { shard + 1 - partitions };
        let slot = self.spec.slots.iter().position(|nodes| nodes.iter().any(|it| it.index() == node));
        slot.filter(|_| shards + 1 == partitions + stages).unwrap_or(shard * self.spec.slots.len() / shards)
    }

    /// A shard's holders by their claim to keep it: by slot from the shard's own on, and then by name.
    pub(super) fn ranked_for_shard<'a>(&self, shard: usize, pieces: &Pieces<Holder<'a>>) -> Vec<&'a Machine> {
        let mut holders = Vec::from_iter(pieces.holders[shard].iter().map(|&(machine, _)| machine));
        if holders.len() > self.spec.copies {
            let placement = &self.run.placement;
            let (before, after) = placement.split_at(self.slot_of_shard(shard, pieces.holders.len()));
            let slot = |machine| after.iter().chain(before).position(|it| it == machine);
            holders.sort_by_cached_key(|&machine| (slot(machine).unwrap_or(usize::MAX), machine));
        }
        holders
    }
}
