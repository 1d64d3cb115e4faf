//! Machines that keep freezing or dying, though never for long enough to be replaced for any one fault.
//!
//! Each machine is charged the time that it alone has cost the run, and is slowly forgiven. Once several faults have cost
//! as much as one that is waited out, it is *unreliable*, and gives its slot to a [successor](super::spares) between two epochs.
//! With no spare it is a *burden* while it costs a greater share of the time than it does of the work, and the run shrinks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_base::timeouts::{LATE, REPLACE_AFTER};

use super::Coordinator;
use crate::{Machine, Part, Phase, Time};

/// A machine may cost the run one part in so many of its time for ever.
const FORGIVEN: u32 = 20;

/// Fewer faults are bad luck, whatever they have cost.
const LEAST_FAULTS: u32 = 3;

/// A debt grows to so many waits for a silent machine at most, so that a machine which was mended is trusted again.
const MOST_WAITS: u32 = 3;

#[derive(Debug, Default)]
struct Debt {
    time: Duration,
    /// Since it was last clear.
    faults: u32,
    /// All that they have cost, and the time since the first began.
    cost: Duration,
    age: Duration,
    is_late: bool,
    is_unreliable: bool,
}

impl Debt {
    fn charge(&mut self, time: Duration, is_new: bool) {
        (self.time, self.cost, self.faults) =
            (self.time + time, self.cost + time, self.faults + u32::from(is_new));
        self.age = self.age.max(self.cost);
    }
}

#[derive(Debug)]
pub(super) struct Debts {
    of: BTreeMap<Machine, Debt>,
    reckoned_at: Time,
    /// Since when the nodes have been at the work that a death would lose.
    at_stake_since: Time,
    /// The machines whose processes have been killed since nodes last ran.
    dead: BTreeSet<Machine>,
}

impl Debts {
    pub(super) fn new(now: Time) -> Self {
        Self { of: BTreeMap::new(), reckoned_at: now, at_stake_since: now, dead: BTreeSet::new() }
    }

    pub(super) fn note_commit(&mut self, now: Time) {
        self.at_stake_since = now;
    }

    pub(super) fn note_death(&mut self, machine: &Machine) {
        self.dead.insert(machine.clone());
    }
}

impl Coordinator {
    pub(super) fn is_unreliable(&self, machine: &Machine) -> bool {
        self.debts.of.get(machine).is_some_and(|it| it.is_unreliable)
    }

    /// Whether the others would be faster without a machine.
    pub(super) fn is_burden(&self, machine: &Machine) -> bool {
        let slots = self.run.placement.len() as u32;
        self.debts.of.get(machine).is_some_and(|it| it.is_unreliable && it.cost * slots > it.age)
    }

    /// How long a machine, or a node or disk of its own, has been silent. That of a link may be the other end's fault.
    fn own_silence(&self, machine: &Machine) -> Duration {
        let parts = self.detector.last_heartbeat(machine).into_iter().flat_map(|it| &it.silences);
        let own = parts.filter(|(part, _)| matches!(part, Part::Node(_) | Part::Disk));
        own.map(|&(_, length)| length).fold(self.detector.unheard_for(machine), Duration::max)
    }

    /// Charges the faults since the last call. One that strikes most machines at once is the fault of none.
    pub(super) fn note_debts(&mut self) {
        let passed = self.now.saturating_sub(std::mem::replace(&mut self.debts.reckoned_at, self.now));
        let wait = self.spec.replace_after.unwrap_or_default().max(REPLACE_AFTER);
        let most = self.spec.patience(&self.commit_log).max(wait) * MOST_WAITS;
        let is_few = |count: usize| count <= (self.run.placement.len() / 4).max(1);
        // A spare is watched too if it has a record, as it may be one that has given way.
        let watched =
            self.run.placement.iter().chain(self.debts.of.keys()).map(|it| (it, self.own_silence(it)));
        let counts = |(it, length): &(&Machine, Duration)| {
            (LATE..most).contains(length) && self.detector.last_heartbeat(it).is_some() && !self.has_left(it)
        };
        let mut late = BTreeMap::from_iter(watched.filter(counts).map(|(it, length)| (it.clone(), length)));
        if !is_few(late.keys().filter(|it| self.run.placement.contains(it)).count()) {
            late.clear();
        }
        let Debts { of, at_stake_since, dead, .. } = &mut self.debts;
        for (machine, debt) in of.iter_mut() {
            (debt.is_late, debt.age) = (debt.is_late && late.contains_key(machine), debt.age + passed);
        }
        for (machine, length) in late {
            let debt = of.entry(machine).or_default();
            let is_new = !std::mem::replace(&mut debt.is_late, true);
            debt.charge(if is_new { length } else { passed }, is_new);
        }
        // A death has cost all from the last commit until the nodes run again.
        if matches!(self.run.phase, Phase::Running { .. }) && self.since > *at_stake_since {
            let lost = self.since - std::mem::replace(at_stake_since, self.since);
            let dead = std::mem::take(dead);
            for machine in dead.iter().filter(|_| is_few(dead.len())) {
                of.entry(machine.clone()).or_default().charge(lost, true);
            }
        }
        of.retain(|_, debt| {
            debt.time = debt.time.saturating_sub(passed / FORGIVEN).min(most);
            debt.is_unreliable |= debt.faults >= LEAST_FAULTS && debt.time >= wait;
            !debt.time.is_zero()
        });
        self.run.unreliable =
            of.iter().filter(|(_, it)| it.is_unreliable).map(|(it, _)| it.clone()).collect();
    }
}
