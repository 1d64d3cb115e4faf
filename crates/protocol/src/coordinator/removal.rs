//! The one place that decides to remove a checkpoint from a machine.
//!
//! Nothing goes on suspicion. A copy goes when it is past keeping and a newer epoch has all its copies, or when its
//! own epoch has all its copies without it. So the last copy of a kept epoch stays, even a bad one. Local shards
//! go when a newer epoch has all its copies, unless their own is a best, or is kept and lacks a copy or a third.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use super::Coordinator;
use super::replication::Holder;
use crate::keeping::oldest_kept;
use crate::store::LocalState;
use crate::{Epoch, Goal, Heartbeat, Keeping, Machine, Phase, Pieces, Share};

impl Coordinator {
    /// Tells the machines what they may remove of `epoch`, and returns whether that is anything.
    pub(super) fn order_removals(&mut self, epoch: Epoch, keeping: Option<Keeping>) -> bool {
        let (copies, local) = (self.removable(epoch, keeping), self.removable_local(epoch, keeping));
        let is_any = !copies.is_empty() || !local.is_empty();
        for (machine, surplus) in copies {
            let tasks = self.tasks.entry(machine).or_default();
            match surplus {
                Some(surplus) => tasks.discard_shards.push((epoch, surplus)),
                None => tasks.discard.push(epoch),
            }
        }
        for machine in local {
            self.tasks.entry(machine).or_default().discard_local.push(epoch);
        }
        is_any
    }

    /// The machines that may remove their copy of `epoch`, whether it is good or not, or only these shards of it.
    fn removable(&self, epoch: Epoch, keeping: Option<Keeping>) -> Vec<(Machine, Option<Share>)> {
        let having = |goes: &dyn Fn(&Machine, &Heartbeat) -> bool| {
            let chosen =
                self.detector.present().filter(|(machine, it)| it.stored.has(epoch) && goes(machine, it));
            chosen.map(|(machine, _)| (machine.clone(), None)).collect()
        };
        if self.run.phase == (Phase::Preparing { base: epoch }) {
            Vec::new()
        } else if epoch >= self.commit_log.next_epoch().max(1) {
            // Copies of a new epoch that differ are all fetched again. A bad one is replaced where it lies.
            let is_new =
                self.run.phase != Phase::Waiting && self.has_every_record() && self.run.saved < Some(epoch);
            let differ = is_new && self.uncommitted_sums(epoch).len() > 1;
            having(&|_, it| differ && it.stored.uncommitted.contains_key(&epoch))
        } else if keeping.is_some_and(|keeping| !keeping.keeps(epoch)) {
            having(&|_, _| true)
        } else {
            let pieces = self.pieces(epoch);
            let keepers = (0..pieces.holders.len()).map(|piece| self.keepers(epoch, piece, &pieces));
            let Some(keepers) = keepers.collect::<Option<Vec<_>>>() else { return Vec::new() };
            let is_superseded = keeping.is_some_and(|keeping| epoch < keeping.latest);
            let surplus = |(machine, it): Holder| {
                let goes = |&piece: &usize| {
                    is_superseded && keepers.get(piece).is_some_and(|it| !it.contains(&machine))
                };
                let surplus = match (it.stored.copy_of(epoch), pieces.layout) {
                    (None, _) => None,
                    (Some(_), None) => goes(&0).then_some(None)?,
                    // A copy in another layout stays. Stale heartbeats could make each of two look needless in turn.
                    (Some(share), Some(layout)) => {
                        let own = share.filter(|it| it.layout == layout)?.shards.iter().copied();
                        let shards = BTreeSet::from_iter(own.filter(goes));
                        (!shards.is_empty() || it.stored.damaged.contains(&epoch))
                            .then_some(Some(Share { layout, shards }))?
                    }
                };
                Some((machine.clone(), surplus))
            };
            let staying = self.detector.present().filter(|(_, it)| it.stored.has(epoch) && !it.is_leaving);
            staying.filter_map(surplus).collect()
        }
    }

    /// The machines that may remove their local shards of `epoch`. Those of the latest and the best go only if they are bad.
    fn removable_local(&self, epoch: Epoch, keeping: Option<Keeping>) -> Vec<Machine> {
        let is_needless = |it: &Keeping| !it.keeps(epoch) || self.copies_of(epoch) >= self.spec.copies;
        let Some(keeping) = keeping.filter(is_needless) else { return Vec::new() };
        let stand_in_for_a_third = LazyCell::new(|| {
            keeping.keeps(epoch)
                && self.wants_third(epoch)
                && self.pieces(epoch).copies_on(|(_, it)| !it.is_leaving) <= self.spec.copies
        });
        let goes = |state: &LocalState| match state {
            LocalState::Damaged => epoch <= keeping.latest,
            _ => epoch < keeping.latest && keeping.bests().all(|it| it != epoch) && !*stand_in_for_a_third,
        };
        let chosen = self.detector.present().filter(|(_, it)| it.stored.local.get(&epoch).is_some_and(goes));
        chosen.map(|(machine, _)| machine.clone()).collect()
    }

    /// Which epochs stay, or `None` if all do because the latest lacks a copy. Its `latest` has all its copies right now.
    pub(super) fn keeping(&self) -> Option<Keeping> {
        let saved = self.run.saved.filter(|_| !matches!(self.spec.goal, Goal::Predict(_)))?;
        let safe = if matches!(self.run.phase, Phase::Running { .. }) { self.released() } else { saved };
        let is_redoing = self.run.rollback.is_some() && safe < saved && self.has_every_record();
        let record = self.commit_log.get(saved).or(self.commit_log.latest().filter(|_| is_redoing))?;
        let keep = if let Goal::Train(training) = self.spec.goal { training.keep } else { None };
        // A lower `keep_epochs` comes into force with the next record, for which a full disk has no room.
        let lacks_room = self.detector.present().any(|(_, it)| it.stored.error.is_some());
        let from = match () {
            // The records of the epochs that are being redone may be forgotten.
            _ if safe < saved => {
                oldest_kept(keep, self.stored_epochs().range(..=safe).copied()).min(record.kept_from)
            }
            _ if lacks_room => {
                oldest_kept(keep, self.commit_log.up_to(safe).iter().map(|it| it.epoch)).max(record.kept_from)
            }
            _ => record.kept_from,
        };
        (self.copies_of(safe) >= self.spec.copies).then(|| Keeping {
            latest: safe,
            from,
            best: record.best_epoch(),
            former_best: record.former_best,
            unchecked: record.unchecked.filter(|_| !lacks_room),
        })
    }

    /// A coordinator that has just been elected has no records yet, which does not make any epoch uncommitted.
    pub(super) fn has_every_record(&self) -> bool {
        let known = self.commit_log.next_epoch();
        self.run.knows_latest
            && self.recovered.last().is_none_or(|last| last.epoch < known)
            && self.detector.present().all(|(_, it)| it.stored.known <= known)
    }

    /// The holders that keep a piece of `epoch`, if it has enough.
    ///
    /// The ranking is fixed, so however stale the heartbeats are, the best-ranked holders are never told to remove
    /// theirs. They must follow this coordinator in this generation, as the ranking may have been another before.
    /// So too they must know who is leaving, and is not ranked, and of each change in who is crowded.
    fn keepers<'a>(
        &self,
        epoch: Epoch,
        piece: usize,
        pieces: &Pieces<Holder<'a>>,
    ) -> Option<Vec<&'a Machine>> {
        let holders = &pieces.holders[piece];
        let mut ranked = match pieces.layout {
            Some(_) => self.ranked_for_shard(piece, pieces),
            None => self.ranked(epoch, holders.iter().map(|&(machine, _)| machine)),
        };
        ranked.retain(|machine| !self.is_leaving(machine));
        let keepers = self.takers(epoch, &[], ranked.iter().copied(), |_| false);
        let follows = |machine: &&Machine| self.current(machine).is_some_and(|it| self.knows_of_notices(it));
        // A copy that stands in for one on a failing disk would only be fetched again.
        let mut reliable = self.reliable(epoch, holders);
        reliable.retain(|holder| keepers.contains(holder));
        (self.are_enough(&reliable) && keepers.iter().all(follows)).then_some(keepers)
    }
}
