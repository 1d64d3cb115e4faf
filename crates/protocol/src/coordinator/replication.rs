//! Who holds which epoch: placing new copies on different hosts, and restoring lost ones.

use std::collections::{BTreeMap, BTreeSet};

use stratum_base::timeouts::{LATE, REPLACE_AFTER, SILENCE};

use super::Coordinator;
use crate::{Epoch, Heartbeat, Location, Machine, Part, Phase, Source};

/// Repairs that one machine is given at a time, so that they do not crowd out new epochs.
const MOST_FETCHES: usize = 3;

/// Holders that one fetch tries.
const MOST_SOURCES: usize = 3;

/// Which machines would be lost together.
#[derive(Debug, Default)]
pub(super) struct Hosts {
    /// The host of each machine that has told it, or the file server that stands for that.
    of: BTreeMap<Machine, Location>,
    /// On how many an epoch must be: one for each copy, or all that there are.
    wanted: usize,
}

impl Hosts {
    fn are_one(&self, one: &Machine, other: &Machine) -> bool {
        self.of.get(one).is_some_and(|host| self.of.get(other) == Some(host))
    }

    fn count<'a>(&self, machines: impl IntoIterator<Item = &'a Machine>) -> usize {
        BTreeSet::from_iter(machines.into_iter().map(|machine| self.of.get(machine).ok_or(machine))).len()
    }

    /// Takes out the first of the `candidates` whose host has the fewest of the `chosen`.
    pub(super) fn pick(&self, candidates: &mut Vec<Machine>, chosen: &[Machine]) -> Option<Machine> {
        let neighbours = |at: &usize| chosen.iter().filter(|it| self.are_one(it, &candidates[*at])).count();
        (0..candidates.len()).min_by_key(neighbours).map(|at| candidates.remove(at))
    }
}

impl Coordinator {
    /// Hands out repairs and removals, newest epoch first.
    pub(super) fn look_after_copies(&mut self) {
        let mut epochs = self.local_epochs();
        epochs.extend(self.detector.present().flat_map(|(_, it)| it.stored.epochs()));
        let keeping = self.keeping();
        for &epoch in epochs.iter().rev() {
            let source = self.source_of(epoch);
            if let Some(source) = &source
                && self.run.phase == (Phase::Preparing { base: epoch })
            {
                let lacks = |machine: &&Machine| {
                    self.detector.get(machine).is_none_or(|it| !it.stored.copies.contains(&epoch))
                };
                let lacking = Vec::from_iter(self.run.placement.iter().filter(lacks).cloned());
                lacking.iter().for_each(|machine| self.order_fetch(machine, epoch, source));
            }
            let is_wanted =
                epoch < self.commit_log.next_epoch().max(1) && keeping.is_none_or(|it| it.keeps(epoch));
            if let Some(source) = source.filter(|_| is_wanted) {
                self.assign_copies(epoch, &source);
            }
            for machine in self.removable(epoch, keeping) {
                self.tasks.entry(machine).or_default().discard.push(epoch);
            }
            for machine in self.removable_local(epoch, keeping) {
                self.tasks.entry(machine).or_default().discard_local.push(epoch);
            }
        }
        if self.must_remake_initial() {
            self.assign_copies(0, &Source::Submitter);
        }
    }

    /// The holders of `epoch`, or else local shards. A disk that may hang is asked only if the others will not do.
    pub(super) fn source_of(&self, epoch: Epoch) -> Option<Source> {
        let answers = |heartbeat: &Heartbeat| heartbeat.has_sound_disk() || heartbeat.stored.error.is_some();
        let among = |chosen: &dyn Fn(&Heartbeat) -> bool| {
            let holders = self.holders(epoch).filter(|(_, it)| chosen(it));
            let holders = Vec::from_iter(holders.map(|(machine, _)| machine.clone()));
            if holders.is_empty() { self.local_source(epoch, chosen) } else { Some(Source::Copies(holders)) }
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

    /// Network namespaces count as hosts, unless the run has more than one kernel to choose from.
    ///
    /// A copy is lost with its file server, and out of reach without its host. If copies cannot differ in both, they
    /// differ in their host, or else in their disk.
    pub(super) fn find_hosts(&self) -> Hosts {
        let location =
            |machine: &Machine| Some((machine.clone(), self.detector.last_heartbeat(machine)?.location?));
        let mut found = BTreeMap::from_iter(self.detector.known().filter_map(location));
        if found.values().zip(found.values().skip(1)).any(|(one, next)| one.kernel != next.kernel) {
            found.values_mut().for_each(|host| host.network = 0);
        }
        // A machine with a slot is waited for in any case, until it has been replaced.
        let counts = |machine: &&Machine| {
            (self.run.placement.contains(machine) && !self.is_leaving(machine))
                || (!self.passed_over.contains_key(*machine)
                    && self.detector.get(machine).is_some_and(|it| self.is_dependable(machine, it)))
        };
        let by = |place: &dyn Fn(Location) -> Location| {
            let hosts =
                Hosts { of: found.iter().map(|(name, &it)| (name.clone(), place(it))).collect(), wanted: 0 };
            Hosts { wanted: hosts.count(self.detector.known().filter(counts)).min(self.spec.copies), ..hosts }
        };
        let host = |it: Location| Location { server: None, ..it };
        let disk =
            |it: Location| if it.server.is_some() { Location { kernel: 0, network: 0, ..it } } else { it };
        let served = found.values().filter(|it| it.server.is_some());
        let servers = BTreeMap::from_iter(served.map(|&it| (host(it), disk(it))));
        let both = |it: Location| servers.get(&host(it)).copied().unwrap_or(it);
        let apart = |place| Some(by(place)).filter(|hosts| hosts.wanted > 1);
        apart(&both).or_else(|| apart(&host)).unwrap_or_else(|| by(&disk))
    }

    /// Whether copies on these machines are as many, and as far apart, as an epoch's must be. Those that leave do not count.
    pub(super) fn are_enough<'a>(&self, machines: impl IntoIterator<Item = &'a Machine>) -> bool {
        let machines = Vec::from_iter(machines.into_iter().filter(|it| !self.is_leaving(it)));
        machines.len() >= self.spec.copies && self.hosts.count(machines) >= self.hosts.wanted
    }

    /// Whether a machine can be given work. The silences of one with no slot raise no stall, so it must have none.
    pub(super) fn is_dependable(&self, machine: &Machine, heartbeat: &Heartbeat) -> bool {
        heartbeat.has_sound_disk()
            && !heartbeat.is_leaving
            && (self.run.placement.contains(machine)
                || self.detector.longest_silence(std::slice::from_ref(machine)) < LATE)
    }

    /// The holders of `epoch`, but for those that leave, or will not take the record that must lie beside it.
    pub(super) fn reliable_holders(&self, epoch: Epoch) -> Vec<Machine> {
        let counts = |&(machine, it): &(_, &Heartbeat)| {
            self.is_dependable(machine, it) || (it.stored.synced > epoch && !it.is_leaving)
        };
        self.holders(epoch).filter(counts).map(|(machine, _)| machine.clone()).collect()
    }

    /// Asks enough sound machines to fetch `epoch` to bring it up to its number of copies and of hosts.
    pub(super) fn assign_copies(&mut self, epoch: Epoch, source: &Source) {
        let mut chosen = self.reliable_holders(epoch);
        if self.are_enough(&chosen) {
            return;
        }
        let sound = self
            .detector
            .present()
            .filter(|(machine, it)| self.is_dependable(machine, it) && !it.stored.copies.contains(&epoch));
        let mut candidates = self.ranked(epoch, sound.map(|(machine, _)| machine));
        let is_able = |machine: &Machine| !self.passed_over.contains_key(machine);
        if chosen.len() + candidates.iter().filter(|it| is_able(it)).count() >= self.spec.copies {
            candidates.retain(is_able);
        }
        while !self.are_enough(&chosen)
            && let Some(machine) = self.hosts.pick(&mut candidates, &chosen)
            && (chosen.len() < self.spec.copies || !chosen.iter().any(|it| self.hosts.are_one(it, &machine)))
        {
            let queued = self.tasks.get(&machine).map_or(0, |tasks| tasks.fetch.len());
            if queued < MOST_FETCHES || matches!(source, Source::Outboxes(_)) {
                self.order_fetch(&machine, epoch, source);
            }
            chosen.push(machine);
        }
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
                Source::Submitter => Source::Submitter,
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
    ) -> Vec<Machine> {
        let named = self.commit_log.get(epoch).map_or(&[][..], |record| &record.machines);
        let mut machines: Vec<_> = machines.cloned().collect();
        machines.sort_by_cached_key(|machine| {
            (!named.contains(machine), !self.run.placement.contains(machine), lot(epoch, machine))
        });
        machines
    }
}

/// A few of the holders, chosen by lot, so that machines that fetch together do not all ask the same one.
fn a_few_for(machine: &Machine, holders: &[Machine]) -> Vec<Machine> {
    let first = (lot(0, machine) >> 32) as usize % holders.len().max(1);
    holders.iter().cycle().skip(first).take(holders.len().min(MOST_SOURCES)).cloned().collect()
}

/// A CRC is linear, so it is followed by a multiplication, without which the order would hardly change.
fn lot(epoch: Epoch, machine: &Machine) -> u64 {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    (u64::from(crc32fast::hash(machine.as_str().as_bytes())) ^ epoch.wrapping_mul(GOLDEN) >> 32)
        .wrapping_mul(GOLDEN)
}
