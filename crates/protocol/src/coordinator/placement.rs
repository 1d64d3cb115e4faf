//! The one rule for which machines hold a piece of an epoch. Copying and removing both follow it.
//!
//! A piece is on `copies` machines that stay, in different [domains](super::domains). Each stage is on a third machine too,
//! which for a *foremost* epoch, the latest or a best, may be as local shards. Older epochs move off a *crowded* disk.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use stratum_base::timeouts::REPLACE_AFTER;

use super::Coordinator;
use crate::{Epoch, Heartbeat, Machine, Record, Share};

/// A disk that has lacked room is spared for this many times [`REPLACE_AFTER`], or it would be filled again at once.
const SHORT_FOR: u32 = 30;

impl Coordinator {
    /// The latest epoch, the best and the former best, as they are saved and as they are committed.
    pub(super) fn find_foremost(&self) -> BTreeSet<Epoch> {
        let saved = self.run.saved.and_then(|saved| self.commit_log.get(saved));
        let latest = self.commit_log.latest().filter(|it| Some(it.epoch) >= self.run.saved);
        let with_best = |it: &Record| it.keeping().bests().chain([it.epoch]);
        saved.into_iter().chain(latest).flat_map(with_best).collect()
    }

    /// Whether `epoch` is saved, and not foremost.
    pub(super) fn is_older(&self, epoch: Epoch) -> bool {
        epoch + 1 < self.commit_log.next_epoch()
            && !self.foremost.contains(&epoch)
            && !self.fresh.contains_key(&epoch)
    }

    /// Finds the crowded disks: of outgrown spares, and of workers that are outgrown or have refused a write. Those are
    /// relieved of what they have beyond the average, if they are full or have half as much again.
    pub(super) fn note_crowding(&mut self) {
        let placement = &self.run.placement;
        let staying = || self.detector.present().filter(|(_, it)| !it.is_leaving);
        let short = staying().filter(|(machine, it)| {
            it.is_outgrown || (it.stored.error.is_some() && placement.contains(machine))
        });
        self.short_of_room
            .extend(short.map(|(machine, _)| (machine.clone(), self.now + SHORT_FOR * REPLACE_AFTER)));
        self.short_of_room.retain(|_, until| self.now < *until);
        let load = |Heartbeat { stored, .. }: &Heartbeat| {
            stored.copies.iter().map(|epoch| Share::pieces(stored.shares.get(epoch)).count()).sum::<usize>()
        };
        let average = LazyCell::new(|| {
            staying().map(|(_, it)| load(it)).sum::<usize>().div_ceil(staying().count().max(1))
        });
        let is_crowded = |machine: &&Machine| {
            self.detector.last_heartbeat(machine).is_some_and(|it| {
                let slack = if it.stored.error.is_some() || self.crowded.contains(machine) {
                    0
                } else {
                    *average / 2
                };
                if placement.contains(machine) { load(it) > *average + slack } else { it.is_outgrown }
            })
        };
        let crowded = BTreeSet::from_iter(self.short_of_room.keys().filter(is_crowded).cloned());
        self.run.ranking += u64::from(crowded != self.crowded);
        self.crowded = crowded;
    }

    fn is_crowded(&self, epoch: Epoch, machine: &Machine) -> bool {
        self.crowded.contains(machine) && self.is_older(epoch)
    }

    /// Whether copies on these machines are as many, and as far apart, as a piece's must be. Those that leave do not count.
    pub(super) fn are_enough(&self, machines: &[&Machine]) -> bool {
        let machines = Vec::from_iter(machines.iter().copied().filter(|it| !self.is_leaving(it)));
        machines.len() >= self.spec.copies && self.domains.are_apart(&machines)
    }

    /// Whether `epoch` is to be on a third machine.
    pub(super) fn wants_third(&self, epoch: Epoch) -> bool {
        let is_spread = || match self.fresh.get(&epoch) {
            Some(layout) => layout.is_some(),
            None => self.detector.present().any(|(_, it)| it.stored.shares.contains_key(&epoch)),
        };
        let is_older = self.is_older(epoch);
        self.domains.has_third && self.spec.wants_third_holder(epoch, is_older, !is_older && is_spread())
    }

    /// Whether a piece would be lost with two of its `holders`, and the run has a third machine.
    pub(super) fn lacks_third(&self, epoch: Epoch, holders: &[&Machine]) -> bool {
        self.wants_third(epoch)
            && holders.iter().filter(|it| !self.is_leaving(it)).count() <= self.spec.copies
            && (self.is_older(epoch) || !self.has_local_shards_beside(epoch, holders))
    }

    /// Whether a piece is as safe with these `holders` as a new epoch must be. Synced local shards stand in for a third copy.
    pub(super) fn is_safe_with(&self, epoch: Epoch, holders: &[&Machine]) -> bool {
        self.are_enough(holders)
            && (!self.wants_third(epoch)
                || holders.iter().filter(|it| !self.is_leaving(it)).count() > self.spec.copies
                || self.has_synced_local_shards_beside(epoch, holders))
    }

    /// Whether a piece needs no other machine than its `holders`.
    pub(super) fn is_well_placed(&self, epoch: Epoch, holders: &[&Machine]) -> bool {
        self.are_enough(holders)
            && !self.lacks_third(epoch, holders)
            && !holders.iter().any(|it| self.is_crowded(epoch, it))
    }

    /// The `candidates` that a piece with these `holders` needs too. One that `may_fail` is taken only if no other will do.
    pub(super) fn takers<'a>(
        &self,
        epoch: Epoch,
        holders: &[&'a Machine],
        candidates: impl Iterator<Item = &'a Machine> + Clone,
        may_fail: impl Fn(&Machine) -> bool + Copy,
    ) -> Vec<&'a Machine> {
        let able = candidates.clone().filter(move |it| !may_fail(it) && !self.is_crowded(epoch, it));
        let mut chosen = Vec::from_iter(holders.iter().copied().filter(|it| !self.is_crowded(epoch, it)));
        self.add_holders(&mut chosen, able.clone());
        if !self.are_enough(&chosen) {
            // A crowded disk keeps what has no other place, as on the only other host.
            chosen = holders.to_vec();
            self.add_holders(&mut chosen, candidates.clone().filter(move |it| !may_fail(it)));
            self.add_holders(&mut chosen, candidates.clone());
        }
        if self.lacks_third(epoch, &chosen) {
            // No plan counts on a spare's disk, and one that stands apart would get every shard.
            let placed = able.clone().filter(|it| self.unplaced.binary_search(it).is_err());
            let third = self.domains.pick(placed, &chosen).or_else(|| self.domains.pick(able, &chosen));
            let crowded = || holders.iter().copied().find(|it| !chosen.contains(it));
            chosen.extend(third.or_else(crowded).or_else(|| self.domains.pick(candidates, &chosen)));
        }
        chosen.retain(|it| !holders.contains(it));
        chosen
    }

    /// Brings the `chosen` up to a piece's number of copies, of hosts and of racks.
    fn add_holders<'a>(
        &self,
        chosen: &mut Vec<&'a Machine>,
        candidates: impl Iterator<Item = &'a Machine> + Clone,
    ) {
        while !self.are_enough(chosen)
            && let Some(machine) = self.domains.pick(candidates.clone(), chosen)
            && (chosen.len() < self.spec.copies || self.domains.widens(machine, chosen))
        {
            chosen.push(machine);
        }
    }
}
