//! Failure domains: the machines of a host are lost together, and so are those of a rack. Copies lie in different ones.

use std::collections::{BTreeMap, BTreeSet};

use stratum_base::timeouts::SILENCE;

use super::Coordinator;
use crate::{Cause, Heartbeat, Location, Machine, Part, Stall, listed};

/// On how many racks every piece must be, where there are several.
const RACKS: usize = 2;

/// Domains of one kind.
#[derive(Debug, Default)]
struct Level {
    /// A number for the domain of each machine that is known to be in one.
    of: BTreeMap<Machine, usize>,
    /// In how many a piece must be.
    wanted: usize,
}

impl Level {
    /// A piece must be in `most` of them, or in all that have a machine that counts.
    fn new<'a, D: Ord>(
        machines: impl Iterator<Item = (&'a Machine, D)>,
        counted: &[&Machine],
        most: usize,
    ) -> Self {
        let (mut level, mut numbers) = (Self::default(), BTreeMap::new());
        for (machine, domain) in machines {
            let next = numbers.len();
            level.of.insert(machine.clone(), *numbers.entry(domain).or_insert(next));
        }
        Self { wanted: level.count(counted).min(most), ..level }
    }

    fn count(&self, machines: &[&Machine]) -> usize {
        BTreeSet::from_iter(machines.iter().filter_map(|machine| self.of.get(machine))).len()
    }

    fn is_met_by(&self, machines: &[&Machine]) -> bool {
        self.wanted < 2 || self.count(machines) >= self.wanted
    }

    /// How many of the `chosen` may be lost together with `machine`.
    fn neighbours(&self, machine: &Machine, chosen: &[&Machine]) -> usize {
        let own = self.of.get(machine);
        chosen.iter().filter(|it| own.map_or(self.wanted > 1, |own| self.of.get(it) == Some(own))).count()
    }
}

/// Which machines would be lost together.
#[derive(Debug, Default)]
pub(super) struct Domains {
    hosts: Level,
    racks: Level,
    /// Whether a third machine can take new epochs.
    pub(super) has_third: bool,
}

impl Domains {
    /// Whether copies on these machines are as far apart as they must be.
    pub(super) fn are_apart(&self, machines: &[&Machine]) -> bool {
        self.hosts.is_met_by(machines) && self.racks.is_met_by(machines)
    }

    /// Whether the `chosen` are too close together, and would be less so with `machine`.
    pub(super) fn widens(&self, machine: &Machine, chosen: &[&Machine]) -> bool {
        [&self.hosts, &self.racks]
            .iter()
            .any(|it| it.neighbours(machine, chosen) == 0 && !it.is_met_by(chosen))
    }

    /// The first of the `candidates` that is furthest from the `chosen`.
    pub(super) fn pick<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Machine> + Clone,
        chosen: &[&Machine],
    ) -> Option<&'a Machine> {
        let neighbours = |machine| [&self.hosts, &self.racks].map(|it| it.neighbours(machine, chosen));
        let others = candidates.filter(|machine| !chosen.contains(machine));
        let apart = others.clone().find(|it| neighbours(it) == [0, 0]);
        apart.or_else(|| others.min_by_key(|it| (!self.widens(it, chosen), neighbours(it))))
    }

    /// Puts machines in a ring, round which those of each rack, and within that of each host, are spaced evenly.
    /// So a machine's successor is in another domain, and is the successor of no other.
    pub(super) fn ring<'a>(&self, machines: impl Iterator<Item = &'a Machine>) -> Vec<&'a Machine> {
        let mut ring = Vec::from_iter(machines);
        for level in [&self.hosts, &self.racks] {
            let mut domains = BTreeMap::<_, Vec<_>>::new();
            ring.iter().for_each(|&machine| domains.entry(level.of.get(machine)).or_default().push(machine));
            let mut spaced = Vec::new();
            for members in domains.into_values() {
                let place = |at: usize| ((2 * at + 1) << 32) / members.len();
                spaced.extend(members.iter().enumerate().map(|(at, &machine)| (place(at), machine)));
            }
            spaced.sort_by_key(|&(place, _)| place);
            ring = spaced.into_iter().map(|(_, machine)| machine).collect();
        }
        ring
    }
}

/// A spare that has run out of room still stands for its host and its rack, unlike one that is broken or gone.
fn is_filled_up(heartbeat: &Heartbeat) -> bool {
    heartbeat.is_outgrown && heartbeat.stored.error.is_some() && !heartbeat.is_leaving
}

impl Coordinator {
    pub(super) fn find_domains(&self) -> Domains {
        // A machine with a slot is waited for in any case, until it has been replaced.
        let takes_copies = |machine: &&Machine| {
            (self.run.placement.contains(machine) && !self.is_leaving(machine))
                || (!self.passed_over.contains_key(*machine)
                    && self.detector.get(machine).is_some_and(|it| self.is_dependable(machine, it)))
        };
        let counts = |it: &&Machine| takes_copies(it) || self.detector.get(it).is_some_and(is_filled_up);
        let counted = Vec::from_iter(self.detector.known().filter(counts));
        let rack = |machine| Some((machine, self.detector.last_heartbeat(machine)?.rack?));
        let racks = Level::new(self.detector.known().filter_map(rack), &counted, RACKS.min(self.spec.copies));
        let has_third = self.detector.known().filter(takes_copies).count() > 2;
        Domains { hosts: self.find_hosts(&counted), racks, has_third }
    }

    /// Why nothing is saved, if the only other host or rack has only spares that are filled up.
    pub(super) fn lack_of_room(&self) -> Option<Stall> {
        let is_overdue = |it: &Heartbeat| is_filled_up(it) && it.silence_of(&Part::Disk) >= SILENCE;
        let full =
            Vec::from_iter(self.unplaced.iter().filter(|it| self.detector.get(it).is_some_and(is_overdue)));
        let others = || Vec::from_iter(self.dependable().map(|(it, _)| it).chain(&self.run.placement));
        (!full.is_empty() && !self.domains.are_apart(&others())).then(|| {
            let reason = format!(
                "the disk of {} is full, and no other machine can keep a copy on a second host or in a second rack. Free \
                 some room, lower `keep_epochs` or start another agent there; or stop that agent to do without",
                listed(&full)
            );
            Stall::new(Cause::Disk, reason).blaming(full)
        })
    }

    /// Network namespaces count as hosts, unless the run has more than one kernel to choose from. A machine that cannot
    /// tell its host is taken to have its own.
    ///
    /// A copy is lost with its file server, and out of reach without its host. If copies cannot differ in both, they
    /// differ in their host, or else in their disk.
    fn find_hosts(&self, counted: &[&Machine]) -> Level {
        let location = |machine| Some((machine, self.detector.last_heartbeat(machine)?.location?));
        let mut found = BTreeMap::from_iter(self.detector.known().filter_map(location));
        Location::join_servers(found.values_mut());
        if found.values().zip(found.values().skip(1)).any(|(one, next)| one.kernel != next.kernel) {
            found.values_mut().for_each(|host| host.network = 0);
        }
        let by = |place: &dyn Fn(Location) -> Location| {
            let host = |machine| (machine, found.get(machine).map(|&it| place(it)).ok_or(machine));
            Level::new(self.detector.known().map(host), counted, self.spec.copies)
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
}
