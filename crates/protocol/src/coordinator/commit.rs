//! How an epoch becomes saved.
//!
//! 1. Every node **acks** it, with a digest of its stage's state. The replicas of each stage must agree.
//! 2. Enough machines **fetch** all its shards, sync them beside a manifest, and hash the weights. They must agree too.
//!    Meanwhile every other machine syncs its own nodes' shards, as [local shards](super::local). Of a
//!    [spread](super::spread) epoch, each machine fetches only its share. Either way, each stage must
//!    reach a [third machine](super::placement).
//! 3. Every machine answers a [roll call](super::roll_call), and one etcd transaction **commits** the record. That is
//!    guarded by the generation and by every machine's lease.
//! 4. The machines that hold it sync the record, and all answer another roll call. The nodes are released to run
//!    further ahead, and a transaction under the same guards **publishes** it. It is then **saved**, and the user is told.

use std::collections::{BTreeMap, BTreeSet};

use stratum_base::NodeId;

use super::local::Fresh;
use super::replication::{Copying, those_of};
use super::roll_call::Ripe;
use super::{Commit, Coordinator, Generation, Request};
use crate::{
    Cause, Epoch, EpochAck, Facts, Layout, Machine, NodesState, Phase, Record, Source, Stall, Training,
    listed,
};

/// A record goes to every machine, so it names no more holders than this.
const MOST_NAMED: usize = 128;

impl Coordinator {
    /// Takes every epoch of the running generation as far as it can go.
    pub(super) fn commit_epochs(&mut self, generation: &Generation, training: &Training) -> Option<Request> {
        self.advance();
        self.fresh = self.fresh.split_off(&(self.released() + 1));
        let (mut records, mut has_gap) = (Vec::<Record>::new(), false);
        // Older copies go only once the confirmed epoch is published, so what the nodes make meanwhile stays in the outboxes.
        // If it is lost, the next is published in its place.
        let has_room_to = match self.confirmed.0 {
            _ if !self.awaits_publication() => Epoch::MAX,
            epoch if self.is_lost(epoch) => self.acked_when_confirmed.max(training.cadence.next_saved(epoch)),
            _ => self.acked_when_confirmed,
        };
        for &epoch in self.acked_epochs().range(..=has_room_to) {
            let Some((shards, facts)) = self.shards_of(epoch) else { break };
            // Any more than one for each stage are rows of learned embeddings.
            let is_spread = shards.len() > self.spec.stages as usize;
            let layout = || Layout::of(&Vec::from_iter(shards.iter().map(|&(.., checksum)| checksum)));
            self.fresh.entry(epoch).or_insert_with(|| is_spread.then(layout));
            self.assign_copies(epoch, Copying::New(&Source::Outboxes(shards.clone())));
            if !is_spread {
                self.order_local_shards(epoch, &shards);
            }
            let previous =
                records.last().or(self.commit_log.latest()).filter(|it| !self.ends_the_run(it, training));
            match (previous, self.agreed_copies(epoch)) {
                _ if epoch < self.commit_log.next_epoch() => {}
                (Some(previous), Some((sum, holders)))
                    if !has_gap && training.cadence.next_saved(previous.epoch) == epoch =>
                {
                    self.spec.note_returns(holders.iter().chain(&generation.placement));
                    let earlier = self.commit_log.since(0).iter().chain(&records);
                    let mut record = Record::after(earlier, training, sum, holders, facts);
                    self.spec.leave.iter().for_each(|it| it.hold_to_log(&mut record, previous, training));
                    records.push(Record {
                        has_third_holder: self.wants_third(epoch),
                        ..record.checked_up_to(self.checked)
                    });
                }
                _ => has_gap = true,
            }
        }
        // One that could not be sent now would have to be confirmed again.
        let may_send = self.request.is_none() && self.now >= self.retry_at;
        let copied = records.last().filter(|_| may_send).map_or(0, |last| last.epoch);
        let base = generation.start.as_ref().map_or(0, |start| start.base);
        // A node with no links yet answers a roll call by itself.
        let is_linked = |machine| {
            self.current(machine).is_some_and(|it| matches!(it.nodes, NodesState::Running | NodesState::Done))
        };
        if self.run.saved.unwrap_or(0) < base && !self.run.placement.iter().all(is_linked) {
            return None;
        }
        // The roll is not called again for an epoch that is on its way to etcd.
        let recorded = Some(self.last_recorded(base)).filter(|&it| may_send || it > self.confirmed.0);
        let Ripe { copied, recorded } = self.confirm(Ripe { copied, recorded: recorded.unwrap_or(0) });
        if recorded > 0 {
            if !self.awaits_publication() {
                self.acked_when_confirmed =
                    self.acked_epochs().last().map_or(recorded, |&last| last.max(recorded));
            }
            self.confirmed = (recorded, self.now);
            self.run.saved = self.run.saved.max(self.published.min(Some(recorded)));
        }
        // The nodes do not wait for etcd's answer.
        let released = self.released().max(self.confirmed.0.min(self.reached));
        if let Phase::Running { released: told, .. } = &mut self.run.phase {
            *told = released;
        }
        records.retain(|record| record.epoch <= copied);
        self.commit(generation, records, Some(recorded).filter(|&it| it > self.published.unwrap_or(0)))
    }

    /// One that redoes epochs whose records are lost must first get back to where it was.
    pub(super) fn ends_the_run(&self, record: &Record, training: &Training) -> bool {
        record.ends(training) && Some(record.epoch) >= self.run.saved
    }

    fn awaits_publication(&self) -> bool {
        self.confirmed.0 > self.run.saved.unwrap_or(0)
    }

    /// Saves the initial weights like any other epoch.
    pub(super) fn commit_initial(&mut self, generation: &Generation) -> Option<Request> {
        if self.copies_of(0) == 0 {
            self.assign_copies(0, Copying::New(&Source::Submitter));
        }
        let (sum, holders) = self.agreed_copies(0)?;
        self.commit(
            generation,
            vec![Record::after(None, &Training::default(), sum, holders, Facts::default())],
            None,
        )
    }

    /// etcd is given every record that the disks may not have yet.
    fn commit(&self, generation: &Generation, new: Vec<Record>, saved: Option<Epoch>) -> Option<Request> {
        let unpublished = self.commit_log.since(self.run.saved.map_or(0, |saved| saved + 1));
        (!new.is_empty() || saved.is_some()).then(|| {
            let records = [unpublished, &new].concat();
            Request::Commit(
                generation.clone(),
                Commit { records, saved: saved.max(self.run.saved).max(self.published.filter(|&it| it > 0)) },
            )
        })
    }

    /// Moves the generation past the epochs that are committed and copied.
    fn advance(&mut self) {
        // An earlier coordinator may have got further.
        let heartbeats = self.run.placement.iter().filter_map(|machine| self.current(machine));
        self.reached = heartbeats.map(|heartbeat| heartbeat.released).fold(self.reached, Epoch::max);
        let is_through = |&epoch: &Epoch| {
            epoch < self.commit_log.next_epoch() && self.copies_of(epoch) >= self.spec.copies
        };
        let ahead = self.acked_epochs().into_iter().filter(|&epoch| epoch > self.reached);
        self.reached = ahead.take_while(is_through).last().unwrap_or(self.reached);
    }

    /// The last epoch whose shards may leave the outboxes.
    pub(super) fn released(&self) -> Epoch {
        self.reached.min(self.run.saved.unwrap_or(0))
    }

    /// The last of the epochs that are yet to be declared saved and could be, or zero. The generation's `base` may be one.
    fn last_recorded(&self, base: Epoch) -> Epoch {
        let saved = self.run.saved.unwrap_or(0);
        let undeclared = self.commit_log.since(saved.max(base) + 1).iter().map(|it| it.epoch);
        let is_recorded =
            |&epoch: &Epoch| epoch <= self.reached && self.recorders(epoch).all(|it| self.are_enough(&it));
        let base = (base > saved
            && self.is_durable(base)
            && self.recorders(base).all(|it| self.domains.are_apart(&it)))
        .then_some(base);
        undeclared.filter(|&epoch| !self.is_lost(epoch)).take_while(is_recorded).last().or(base).unwrap_or(0)
    }

    /// Whether `epoch` was confirmed, has left the outboxes and has then lost all its copies. It cannot come back, so it holds up no other.
    fn is_lost(&self, epoch: Epoch) -> bool {
        let mut heartbeats = self.run.placement.iter().filter_map(|machine| self.current(machine));
        heartbeats.any(|heartbeat| heartbeat.released >= epoch) && !self.is_at_hand(epoch)
    }

    /// For each piece of `epoch`, the machines that have synced both it and the record.
    fn recorders(&self, epoch: Epoch) -> impl Iterator<Item = Vec<&Machine>> {
        let holders = self.pieces(epoch).holders.into_iter();
        holders.map(move |holders| those_of(&holders, |_, it| it.stored.synced > epoch))
    }

    /// Whether there are enough of those, on whichever hosts.
    pub(super) fn is_durable(&self, epoch: Epoch) -> bool {
        self.recorders(epoch).all(|machines| machines.len() >= self.spec.copies)
    }

    /// The epochs that any node has finished, and that are still in the outboxes. Until it is saved, an epoch that
    /// loses its copies is fetched from there again.
    pub(super) fn acked_epochs(&self) -> BTreeSet<Epoch> {
        let released = self.released();
        self.acks().map(|(_, ack)| ack.epoch).filter(|&epoch| epoch > released).collect()
    }

    fn acks(&self) -> impl Iterator<Item = (&Machine, &EpochAck)> {
        let current = self.run.placement.iter().filter_map(|machine| Some((machine, self.current(machine)?)));
        current.flat_map(|(machine, heartbeat)| heartbeat.acks.iter().map(move |ack| (machine, ack)))
    }

    /// Where the shards of `epoch` are and what was measured, once every node has acked it.
    fn shards_of(&self, epoch: Epoch) -> Option<(Vec<Fresh>, Facts)> {
        let acks = || self.acks().filter(|(_, ack)| ack.epoch == epoch);
        let shard = |(machine, ack): (&Machine, &EpochAck)| {
            Some(((self.stage_of(ack.node), ack.node), (machine.clone(), ack.node, ack.shard?)))
        };
        let shards: BTreeMap<_, _> = acks().filter(|(_, ack)| !ack.is_replica).filter_map(shard).collect();
        let facts = acks().map(|(_, ack)| ack.facts.clone()).reduce(Facts::merge)?;
        (acks().count() == self.spec.node_count() && shards.len() >= self.spec.stages as usize)
            .then(|| (shards.into_values().collect(), facts))
    }

    pub(super) fn stage_of(&self, node: NodeId) -> u32 {
        node.0 % self.spec.stages
    }

    /// The `weights_sha256` of an uncommitted epoch and its holders, once enough have synced it and all agree.
    fn agreed_copies(&self, epoch: Epoch) -> Option<(String, Vec<Machine>)> {
        let (sum, mut named) = (self.agreed_sum(epoch)?, BTreeSet::new());
        for holders in self.pieces(epoch).holders {
            // A failing disk stalls the run only while its machine has a slot.
            let holders = those_of(&holders, |machine, it| {
                it.stored.uncommitted.contains_key(&epoch)
                    && (it.has_sound_disk() || self.run.placement.contains(machine))
            });
            named.extend(self.is_safe_with(epoch, &holders).then_some(holders)?);
        }
        Some((sum.clone(), named.into_iter().take(MOST_NAMED).cloned().collect()))
    }

    /// The `weights_sha256` of an uncommitted epoch, unless its holders differ.
    pub(super) fn agreed_sum(&self, epoch: Epoch) -> Option<&String> {
        let mut sums = self.uncommitted_sums(epoch);
        sums.pop_first().filter(|_| sums.is_empty())
    }

    pub(super) fn uncommitted_sums(&self, epoch: Epoch) -> BTreeSet<&String> {
        self.detector.present().filter_map(|(_, it)| it.stored.uncommitted.get(&epoch)).collect()
    }

    /// A job has one history, so two replicas of a stage that differ prove that a machine computed wrongly.
    ///
    /// A wrong value spreads, so the earliest epoch is the one to judge by, and only once all have acked it.
    pub(super) fn disagreement(&self) -> Option<Stall> {
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for (machine, ack) in self.acks() {
            replicas.entry((ack.epoch, self.stage_of(ack.node))).or_default().push((machine, ack));
        }
        let partitions = self.spec.node_count() / self.spec.stages as usize;
        let ((epoch, stage), replicas) = replicas.into_iter().find(|(_, replicas)| {
            replicas.len() == partitions && replicas.iter().any(|(_, ack)| ack.digest != replicas[0].1.digest)
        })?;
        let backers =
            |ack: &EpochAck| replicas.iter().filter(|(_, other)| other.digest == ack.digest).count();
        let suspects = || replicas.iter().filter(|(_, ack)| 2 * backers(ack) <= partitions);
        let names = listed(suspects().map(|(machine, ack)| format!("node {} on {machine}", ack.node)));
        let reason = format!(
            "the weights of {names} differ from other replicas of stage {stage}, so epoch {epoch} is redone"
        );
        let stall = Stall::new(Cause::Corrupt, reason).naming(suspects().map(|(_, ack)| ack.node));
        Some(stall.blaming(suspects().map(|&(machine, _)| machine)))
    }
}
