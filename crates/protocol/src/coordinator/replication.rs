//! Who holds which [piece](crate::Pieces) of which epoch: placing new copies far apart, and restoring lost ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use stratum_base::timeouts::{LATE, REPLACE_AFTER, SILENCE};

use super::Coordinator;
use crate::{Epoch, Heartbeat, Machine, NodesState, Part, Phase, Pieces, Source};

/// Repairs that one machine is given at a time, so that they do not crowd out new epochs.
const MOST_FETCHES: usize = 3;

/// The same while a notice runs, if there are so many epochs that round trips would take most of it.
const MOST_FETCHES_IN_HASTE: usize = 32;

/// Holders that one fetch tries.
const MOST_SOURCES: usize = 3;

/// How many epochs one decision looks at of each kind: the newest, those that need work, and the rest in turn.
const EPOCHS_AT_ONCE: usize = 64;

/// Where the coordinator is in looking after the stored epochs, of which there may be thousands.
#[derive(Debug, Default)]
pub(super) struct Rounds {
    /// Some that needed work at the last look.
    unsettled: BTreeSet<Epoch>,
    /// The last that has had its turn.
    reached: Epoch,
    /// Set while a decision hands out work in haste.
    is_in_haste: bool,
}

/// Which copies of an epoch to order.
#[derive(Clone, Copy)]
pub(super) enum Copying<'a> {
    /// All, of one that is in the outboxes or with the submitter.
    New(&'a Source),
    /// All that it lacks.
    Repair,
    /// One more of each piece that only this many machines have which stay.
    Rescue(usize),
}

impl<'a> Copying<'a> {
    pub(super) fn source(self) -> Option<&'a Source> {
        if let Self::New(source) = self { Some(source) } else { None }
    }

    /// The most that a piece with these `reliable` holders gets.
    pub(super) fn most(self, reliable: &[&Machine]) -> usize {
        if let Self::Rescue(copies) = self { (reliable.len() <= copies).into() } else { usize::MAX }
    }
}

/// A machine that is present, and has a good copy of some piece.
pub(super) type Holder<'a> = (&'a Machine, &'a Heartbeat);

impl Coordinator {
    /// Who has each piece of `epoch`. A machine that has yet to hear of the record may not know that its copy is wrong.
    pub(super) fn pieces(&self, epoch: Epoch) -> Pieces<Holder<'_>> {
        let recorded = self.commit_log.get(epoch).map(|record| &record.weights_sha256);
        let copies = self.detector.present().filter_map(|holder @ (_, Heartbeat { stored, .. })| {
            let share = stored.copy_of(epoch)?;
            let is_wrong =
                stored.uncommitted.get(&epoch).zip(recorded).is_some_and(|(own, right)| own != right);
            (!is_wrong).then_some((holder, share))
        });
        match self.fresh.get(&epoch) {
            Some(&layout) => Pieces::of(layout, copies),
            // What an earlier plan has left of the epoch must not hide local shards that make a whole copy.
            None => Some(Pieces::best(copies))
                .filter(|it| it.copies() > 0 || self.local_source(epoch, |_, _| true).is_none())
                .unwrap_or_else(|| Pieces::of(None, [])),
        }
    }

    /// How many good copies the machines that are present have of all of `epoch`.
    pub(super) fn copies_of(&self, epoch: Epoch) -> usize {
        self.pieces(epoch).copies()
    }

    /// The epochs of which any machine has anything, good or bad.
    pub(super) fn stored_epochs(&self) -> BTreeSet<Epoch> {
        let stored = self.detector.present().map(|(_, it)| &it.stored);
        stored.flat_map(|it| it.epochs().chain(it.local.keys().copied())).collect()
    }

    /// Hands out repairs and removals: for the latest epoch and the best, then what would leave with a machine, then newest first.
    ///
    /// While only leavers have some piece, no other is repaired, as that would take the links from it.
    pub(super) fn look_after_copies(&mut self) {
        let (keeping, stored, may_repair) = (self.keeping(), self.stored_epochs(), self.may_repair());
        let committed = self.commit_log.next_epoch().max(1);
        let is_repaired = |epoch| may_repair && epoch < committed && keeping.is_none_or(|it| it.keeps(epoch));
        if let Phase::Preparing { base } = self.run.phase {
            self.hand_out_base(base);
        }
        let mut endangered = self.endangered();
        endangered.retain(|&(_, epoch)| is_repaired(epoch));
        let is_rescuing = self.rescue_last_copies(&endangered, stored.len());
        let is_repaired = |epoch| !is_rescuing && is_repaired(epoch);
        let look_after = |this: &mut Self, epoch| {
            (is_repaired(epoch) && this.assign_copies(epoch, Copying::Repair))
                | this.order_removals(epoch, keeping)
        };
        let Rounds { unsettled, mut reached, .. } = std::mem::take(&mut self.rounds);
        let urgent = (&self.foremost & &stored).into_iter().rev().filter(|&it| look_after(self, it)).count();
        self.rounds.is_in_haste =
            urgent == 0 && !self.run.leaving.is_empty() && stored.len() > EPOCHS_AT_ONCE;
        for &(copies, epoch) in endangered.iter().filter(|_| !is_rescuing).take(2 * EPOCHS_AT_ONCE) {
            self.assign_copies(epoch, Copying::Rescue(copies));
        }
        let due = &(&unsettled & &stored) | &stored.iter().rev().take(EPOCHS_AT_ONCE).copied().collect();
        let mut unsettled =
            Vec::from_iter((&due - &self.foremost).into_iter().rev().filter(|&it| look_after(self, it)));
        // A run finishes once there is nothing to do, which takes a whole round to tell.
        let turns = if self.run.phase == Phase::Finishing { usize::MAX } else { EPOCHS_AT_ONCE };
        unsettled.truncate(2 * EPOCHS_AT_ONCE - 1);
        for &epoch in stored.range(..reached).rev().chain(stored.range(reached..).rev()).take(turns) {
            reached = epoch;
            unsettled.extend(
                (!due.contains(&epoch) && !self.foremost.contains(&epoch) && look_after(self, epoch))
                    .then_some(epoch),
            );
            if unsettled.len() == 2 * EPOCHS_AT_ONCE {
                break;
            }
        }
        self.rounds = Rounds { unsettled: unsettled.into_iter().collect(), reached, is_in_haste: false };
        if self.must_remake_initial() {
            self.assign_copies(0, Copying::New(&Source::Submitter));
        }
    }

    /// Orders one copy of each piece that only leavers have, of so many `stored` epochs. Returns whether there is any.
    fn rescue_last_copies(&mut self, endangered: &[(usize, Epoch)], stored: usize) -> bool {
        let doomed = endangered.iter().filter(|&&(copies, _)| copies == 0).map(|&(_, epoch)| epoch);
        let (mut foremost, older): (Vec<_>, Vec<_>) = doomed.partition(|it| self.foremost.contains(it));
        foremost.retain(|&epoch| self.assign_copies(epoch, Copying::Rescue(0)));
        self.rounds.is_in_haste = foremost.is_empty() && stored > EPOCHS_AT_ONCE;
        let ordered = older
            .into_iter()
            .take(2 * EPOCHS_AT_ONCE)
            .filter(|&it| self.assign_copies(it, Copying::Rescue(0)));
        ordered.count() + foremost.len() > 0
    }

    /// Whether a copy that no heartbeat lists is missing. A new coordinator may only have yet to hear its holder.
    pub(super) fn may_repair(&self) -> bool {
        self.now >= self.born + SILENCE
            || self.commit_log.latest().is_none()
            || !self.run.leaving.is_empty()
            || self.absent().all(|it| self.departed().contains(it) || self.noticed.contains(it))
    }

    /// Every machine with a slot gets a copy of the epoch to start from, or what its nodes need of a spread one.
    fn hand_out_base(&mut self, base: Epoch) {
        let pieces = self.pieces(base);
        if pieces.layout.is_some() && pieces.copies() > 0 {
            let holders: Arc<[_]> = pieces.holders.iter().map(|it| answering(it)).collect();
            let is_due =
                |it: &&Machine| self.current(it).is_none_or(|it| it.nodes != NodesState::Ready(base));
            for machine in Vec::from_iter(self.run.placement.iter().filter(is_due).cloned()) {
                self.tasks.entry(machine).or_default().gather = Some((base, holders.clone()));
            }
        } else if let Some(source) = self.whole_source(base) {
            let lacks =
                |it: &&Machine| self.detector.get(it).is_none_or(|it| it.stored.copy_of(base) != Some(None));
            let lacking = Vec::from_iter(self.run.placement.iter().filter(lacks).cloned());
            lacking.iter().for_each(|machine| self.order_fetch(machine, base, &source));
        }
    }

    /// Whether all of `epoch` can be had.
    pub(super) fn is_at_hand(&self, epoch: Epoch) -> bool {
        self.copies_of(epoch) > 0 || self.local_source(epoch, |_, _| true).is_some()
    }

    /// The holders of an epoch in one piece, or else local shards. A disk that may hang is asked only if the others will not do.
    fn whole_source(&self, epoch: Epoch) -> Option<Source> {
        let among = |chosen: &dyn Fn(&Heartbeat) -> bool| {
            let holders = self
                .detector
                .present()
                .filter(|(_, it)| it.stored.copy_of(epoch) == Some(None) && chosen(it));
            let holders = Vec::from_iter(holders.map(|(machine, _)| machine.clone()));
            if holders.is_empty() {
                self.local_source(epoch, |_, it| chosen(it))
            } else {
                Some(Source::Copies(holders))
            }
        };
        among(&answers).or_else(|| among(&|_| true))
    }

    /// A spare that cannot get new epochs raises no stall and is never replaced, so it must not be waited for as the only
    /// machine on another host. Its trouble shows only while it is asked, and so is remembered for a while.
    pub(super) fn pass_over_spares(&mut self) {
        let placement = &self.run.placement;
        let is_cut = |(part, length): &(Part, _)| matches!(part, Part::Peer(_)) && *length >= LATE;
        let failing = self.detector.present().filter(|(machine, it)| {
            (it.stored.cannot_fetch || it.silences.iter().any(is_cut))
                && !placement.contains(machine)
                // The machine that it asks may only just be back.
                && self.detector.is_quiet_for(SILENCE)
        });
        self.passed_over.extend(failing.map(|(machine, _)| (machine.clone(), self.now + REPLACE_AFTER)));
        self.passed_over.retain(|machine, until| self.now < *until && !placement.contains(machine));
    }

    /// Whether a machine can be given work. The silences of one with no slot raise no stall, so it must have none.
    pub(super) fn is_dependable(&self, machine: &Machine, heartbeat: &Heartbeat) -> bool {
        heartbeat.has_sound_disk()
            && !heartbeat.is_leaving
            && !heartbeat.loses_large_packets
            && (self.run.placement.contains(machine)
                || self.detector.longest_silence(std::slice::from_ref(machine)) < LATE)
    }

    /// Those that can.
    pub(super) fn dependable(&self) -> impl Iterator<Item = Holder<'_>> {
        self.detector.present().filter(|(machine, it)| self.is_dependable(machine, it))
    }

    /// A piece's `holders`, but for those that leave, or will not take the record that must lie beside it.
    pub(super) fn reliable<'a>(&self, epoch: Epoch, holders: &[Holder<'a>]) -> Vec<&'a Machine> {
        those_of(holders, |machine, it| {
            (it.stored.synced > epoch && !it.is_leaving) || self.is_dependable(machine, it)
        })
    }

    /// Asks enough sound machines to fetch each piece of `epoch`. Returns whether any is to, now or when it has the time.
    pub(super) fn assign_copies(&mut self, epoch: Epoch, copying: Copying) -> bool {
        let pieces = self.pieces(epoch);
        let orders = match pieces.layout {
            Some(layout) => self.spread_orders(epoch, (layout, &pieces), copying),
            None => self.whole_orders(epoch, &pieces.holders[0], copying).unwrap_or_default(),
        };
        let most = if self.rounds.is_in_haste { MOST_FETCHES_IN_HASTE } else { MOST_FETCHES };
        for (machine, source) in &orders {
            let queued = self.tasks.get(machine).map_or(0, |tasks| tasks.fetch.len());
            if queued < most || matches!(copying, Copying::New(Source::Outboxes(_))) {
                self.order_fetch(machine, epoch, source);
            }
        }
        !orders.is_empty()
    }

    /// An epoch in one piece goes to machines by their [rank](Self::ranked).
    fn whole_orders(
        &self,
        epoch: Epoch,
        holders: &[Holder],
        copying: Copying,
    ) -> Option<Vec<(Machine, Source)>> {
        let reliable = Some(self.reliable(epoch, holders)).filter(|it| !self.is_well_placed(epoch, it))?;
        let source = copying.source().cloned().or_else(|| self.whole_source(epoch))?;
        let others = self.dependable().filter(|(_, it)| it.stored.copy_of(epoch) != Some(None));
        let candidates = self.ranked(epoch, others.map(|(machine, _)| machine));
        let mut takers =
            self.takers(epoch, &reliable, candidates.iter().copied(), |it| self.passed_over.contains_key(it));
        takers.truncate(copying.most(&reliable));
        Some(takers.into_iter().map(|machine| (machine.clone(), source.clone())).collect())
    }

    fn order_fetch(&mut self, machine: &Machine, epoch: Epoch, source: &Source) {
        if !self.is_fetching(machine, epoch) {
            let source = match source {
                Source::Copies(holders) => Source::Copies(a_few_for(machine, holders)),
                Source::Local(stages) => Source::Local(
                    stages.iter().map(|(sum, holders)| (*sum, a_few_for(machine, holders))).collect(),
                ),
                Source::Outboxes(shards) => {
                    Source::Outboxes(shards.iter().map(|shard| self.nearest(machine, epoch, shard)).collect())
                }
                Source::Submitter | Source::Spread(_) => source.clone(),
            };
            self.tasks.entry(machine.clone()).or_default().fetch.push((epoch, source));
        }
    }

    pub(super) fn is_fetching(&self, machine: &Machine, epoch: Epoch) -> bool {
        self.tasks.get(machine).is_some_and(|tasks| tasks.fetch.iter().any(|(queued, _)| *queued == epoch))
    }

    /// Who has the next records that a machine lacks, if they are forgotten here.
    pub(super) fn sources_of_records(
        &self,
        machine: &Machine,
        heartbeat: &Heartbeat,
    ) -> Option<Vec<Machine>> {
        let is_forgotten = heartbeat.stored.known < self.commit_log.next_epoch()
            && self.commit_log.covering(heartbeat.stored.known).is_none();
        let ahead = self.detector.present().filter(|(_, other)| other.stored.known > heartbeat.stored.known);
        is_forgotten.then(|| a_few_for(machine, &ahead.map(|(name, _)| name.clone()).collect::<Vec<_>>()))
    }

    /// Machines by their claim to hold `epoch`: those that its record names, those with slots, then by lot.
    ///
    /// The lot differs from epoch to epoch, which spreads the load and the risk.
    pub(super) fn ranked<'a>(
        &self,
        epoch: Epoch,
        machines: impl Iterator<Item = &'a Machine>,
    ) -> Vec<&'a Machine> {
        let named = self.commit_log.get(epoch).map_or(&[][..], |record| &record.machines);
        let mut machines: Vec<_> = machines.collect();
        machines.sort_by_cached_key(|&machine| {
            (!named.contains(machine), !self.run.placement.contains(machine), lot(epoch, machine))
        });
        machines
    }
}

/// The names of the `holders` that are `chosen`.
pub(super) fn those_of<'a>(
    holders: &[Holder<'a>],
    chosen: impl Fn(&Machine, &Heartbeat) -> bool,
) -> Vec<&'a Machine> {
    holders.iter().filter(|(machine, it)| chosen(machine, it)).map(|&(machine, _)| machine).collect()
}

/// Whether a machine's disk answers, if only with an error, and its answer can get through.
fn answers(heartbeat: &Heartbeat) -> bool {
    (heartbeat.has_sound_disk() || heartbeat.stored.error.is_some()) && !heartbeat.loses_large_packets
}

/// The `holders` whose disks do, or else all.
pub(super) fn answering(holders: &[Holder]) -> Vec<Machine> {
    let all_hang = !holders.iter().any(|(_, it)| answers(it));
    those_of(holders, |_, it| all_hang || answers(it)).into_iter().cloned().collect()
}

/// A few of the holders, chosen by lot, so that machines that fetch together do not all ask the same one.
pub(super) fn a_few_for(machine: &Machine, holders: &[Machine]) -> Vec<Machine> {
    let first = (lot(0, machine) >> 32) as usize % holders.len().max(1);
    holders.iter().cycle().skip(first).take(holders.len().min(MOST_SOURCES)).cloned().collect()
}

/// A CRC is linear, so it is followed by a multiplication, without which the order would hardly change.
pub(super) fn lot(epoch: Epoch, machine: &Machine) -> u64 {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    (u64::from(crc32fast::hash(machine.as_str().as_bytes())) ^ epoch.wrapping_mul(GOLDEN) >> 32)
        .wrapping_mul(GOLDEN)
}
