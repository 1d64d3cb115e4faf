//! Local shards: which machines keep them, and how they stand in for an epoch's copies when none is left.
//!
//! Machines are told to keep theirs only once all replicas have agreed, so they deserve the same trust as a copy.

use std::collections::BTreeSet;

use stratum_base::NodeId;

use super::Coordinator;
use crate::store::{Checksum, LocalShards, LocalState};
use crate::{Epoch, EpochAck, Heartbeat, Machine, Source};

/// A shard in an outbox, as in [`Source::Outboxes`].
pub(super) type Fresh = (Machine, NodeId, Checksum);

impl Coordinator {
    /// Has every machine that gets no whole copy of a new epoch keep its own nodes' shards.
    pub(super) fn order_local_shards(&mut self, epoch: Epoch, shards: &[Fresh]) {
        let checksums = Vec::from_iter(shards.iter().map(|&(.., checksum)| checksum));
        let has_copy = |machine: &Machine| {
            self.current(machine).is_some_and(|it| it.stored.copy_of(epoch) == Some(None))
                || self.is_fetching(machine, epoch)
        };
        let order = |machine: &Machine| {
            let own = |(stage, shard)| Some((stage, self.twin_on(machine, epoch, shard)?));
            let (stages, nodes): (Vec<_>, Vec<_>) = shards.iter().enumerate().filter_map(own).unzip();
            (!nodes.is_empty())
                .then(|| (machine.clone(), (LocalShards::among(epoch, &checksums, stages), nodes)))
        };
        let orders = Vec::from_iter(self.run.placement.iter().filter(|it| !has_copy(it)).filter_map(order));
        for (machine, order) in orders {
            self.tasks.entry(machine).or_default().keep_local.push(order);
        }
    }

    /// Whether machines that stay, other than its `holders`, have local shards of all stages of `epoch`, or are about to.
    pub(super) fn has_local_shards_beside(&self, epoch: Epoch, holders: &[&Machine]) -> bool {
        match self.fresh.get(&epoch) {
            None => self.has_synced_local_shards_beside(epoch, holders),
            Some(Some(_)) => false,
            Some(None) => {
                let will_keep = |it: &Heartbeat| {
                    let has_failed =
                        it.stored.local.get(&epoch).is_some_and(|it| !matches!(it, LocalState::Good(_)));
                    it.has_sound_disk() && !it.is_leaving && !has_failed
                };
                let slots = self.run.placement.iter().zip(&self.spec.slots);
                let others =
                    slots.filter(|(it, _)| !holders.contains(it) && self.current(it).is_some_and(will_keep));
                let stages = others.flat_map(|(_, nodes)| nodes).map(|&node| self.stage_of(node));
                BTreeSet::from_iter(stages).len() == self.spec.stages as usize
            }
        }
    }

    /// Whether they have them by now.
    pub(super) fn has_synced_local_shards_beside(&self, epoch: Epoch, holders: &[&Machine]) -> bool {
        self.local_source(epoch, |machine, it| !it.is_leaving && !holders.contains(&machine)).is_some()
    }

    /// Where `machine` gets a fresh shard: from its own outbox, if that has the same.
    pub(super) fn nearest(&self, machine: &Machine, epoch: Epoch, shard: &Fresh) -> Fresh {
        self.twin_on(machine, epoch, shard).map_or(shard.clone(), |node| (machine.clone(), node, shard.2))
    }

    /// The node of `machine` that has written this shard, or a replica of it.
    fn twin_on(&self, machine: &Machine, epoch: Epoch, &(_, writer, checksum): &Fresh) -> Option<NodeId> {
        let is_twin = |ack: &&EpochAck| {
            (ack.epoch, ack.shard) == (epoch, Some(checksum))
                && (ack.node == writer
                    || (ack.is_replica && self.stage_of(ack.node) == self.stage_of(writer)))
        };
        self.current(machine)?.acks.iter().find(is_twin).map(|ack| ack.node)
    }

    /// The local shards of `epoch` on the machines that are `chosen`, if they make a whole copy.
    pub(super) fn local_source(
        &self,
        epoch: Epoch,
        chosen: impl Fn(&Machine, &Heartbeat) -> bool,
    ) -> Option<Source> {
        let machines = self.detector.present().filter(|(machine, it)| chosen(machine, it));
        Source::from_local(machines.filter_map(|(machine, it)| Some((machine, it.stored.local.get(&epoch)?))))
    }
}
