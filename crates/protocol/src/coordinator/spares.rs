//! Which spare takes which slot, and how it is made ready before it does.
//!
//! A machine that is silent, has had notice or is [unreliable](super::unreliable) is given a *successor* at once. That spare fetches the slot's tiles and
//! loads its nodes while the run waits or trains on, so that to replace the machine takes only a new generation.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_base::timeouts::{LATE, SILENCE};

use super::Coordinator;
use crate::{Goal, Heartbeat, Machine, Part, Phase};

impl Coordinator {
    /// The machines that have been heard, and have no slot.
    pub(super) fn find_unplaced(&self) -> Vec<Machine> {
        self.detector.known().filter(|it| !self.run.placement.contains(it)).cloned().collect()
    }

    /// Names a successor for each machine that may soon need one. One that is named stays so.
    pub(super) fn name_successors(&mut self) {
        let is_at_work = matches!(self.spec.goal, Goal::Train(_))
            && matches!(self.run.phase, Phase::Waiting | Phase::Preparing { .. } | Phase::Running { .. });
        let is_doubtful = |machine: &&Machine| {
            self.is_leaving(machine)
                || self.has_left(machine)
                || self.detector.unheard_for(machine) >= SILENCE
                || self.detector.get(machine).is_some_and(|it| !it.has_sound_disk())
        };
        let placed = || self.run.placement.iter().filter(|_| is_at_work);
        let doubtful = Vec::from_iter(placed().filter(is_doubtful).cloned());
        // One that works between its faults has a spare only if no other needs that, and if it is the better machine.
        let unreliable =
            Vec::from_iter(placed().filter(|it| self.is_unreliable(it) && !doubtful.contains(it)).cloned());
        let mut named = std::mem::take(&mut self.run.successors);
        let are_served =
            doubtful.iter().all(|it| named.contains_key(it) || self.run.without_successor.contains(it));
        named.retain(|machine, spare| {
            let is_better = are_served && unreliable.contains(machine) && !self.is_unreliable(spare);
            (doubtful.contains(machine) || is_better) && self.could_succeed(spare, machine)
        });
        self.run.successors = named;
        for machine in doubtful.iter().chain(&unreliable) {
            let will_do = |it: &&Machine| {
                !self.run.is_successor(it) && (doubtful.contains(machine) || !self.is_unreliable(it))
            };
            if !self.run.successors.contains_key(machine)
                && let Some(spare) = self.spare_for(machine).filter(will_do)
            {
                self.run.successors.insert(machine.clone(), spare.clone());
            }
        }
        let is_kept = |it: &&Machine| !self.run.successors.contains_key(it) && self.is_burden(it);
        self.run.burdens =
            self.run.placement.iter().filter(|_| is_at_work).filter(is_kept).cloned().collect();
        self.run.without_successor =
            doubtful.into_iter().filter(|it| !self.run.successors.contains_key(it)).collect();
    }

    /// Whether a machine is silent, and its scheduler says that it will not be back with its work.
    pub(super) fn is_dead(&self, machine: &Machine) -> bool {
        self.detector.unheard_for(machine) >= SILENCE
            && self.detector.present().any(|(_, it)| it.dead.contains(machine))
    }

    /// Whether `spare` has no slot, nothing of it is late, and it has room for the slot of `machine`.
    fn could_succeed(&self, spare: &Machine, machine: &Machine) -> bool {
        let slot = self.run.placement.iter().position(|it| it == machine);
        let needs = slot.and_then(|slot| self.spec.needs.get(slot));
        !self.run.placement.contains(spare)
            && self.detector.get(spare).is_some_and(|it| {
                self.is_dependable(spare, it)
                    && it.room.zip(needs).is_none_or(|(room, &needs)| room.holds(needs))
            })
    }

    /// The successor of `machine`, or else the best spare for it. One in its rack keeps the plan's traffic as it is.
    pub(super) fn spare_for(&self, machine: &Machine) -> Option<&Machine> {
        let rack_of = |machine| self.detector.last_heartbeat(machine).and_then(|it| it.rack);
        let rank = |spare| {
            let is_another = self.run.successors.get(machine) != Some(spare);
            let is_far = rack_of(spare) != rack_of(machine);
            let record = (self.is_unreliable(spare), self.setbacks.suspicion(spare));
            (is_another, self.run.is_successor(spare), record, is_far)
        };
        let mut spares = Vec::from_iter(self.unplaced.iter().filter(|it| self.could_succeed(it, machine)));
        let best = spares.iter().map(|it| rank(it)).min()?;
        spares.retain(|it| rank(it) == best);
        // They take turns, since one may only just have been replaced itself.
        Some(spares[self.run.generation as usize / 2 % spares.len()])
    }

    /// Whether a machine's successor has loaded its nodes.
    fn is_succeeded(&self, machine: &Machine) -> bool {
        let nodes = self.spec.nodes_on(&self.run.placement, machine);
        let has_them =
            |it: &Heartbeat| nodes.iter().all(|node| it.addresses.iter().any(|(id, _)| id == node));
        self.run.successors.get(machine).and_then(|it| self.detector.get(it)).is_some_and(has_them)
    }

    /// The machines with slots that have been silent for so long. If one took the last coordinator with it, the others'
    /// nodes have missed it longest.
    pub(super) fn missed_for(&self, patience: Duration) -> Vec<&Machine> {
        let mut links = BTreeMap::<_, Duration>::new();
        for (part, length) in
            self.run.placement.iter().filter_map(|it| self.current(it)).flat_map(|it| &it.silences)
        {
            if let Part::Link(node, _) = part {
                links
                    .entry(node)
                    .and_modify(|longest| *longest = Duration::max(*longest, *length))
                    .or_insert(*length);
            }
        }
        let is_missed = |(machine, nodes): &(&Machine, &Vec<_>)| {
            let unheard = self.detector.unheard_for(machine);
            let is_unknown = unheard >= SILENCE && self.detector.last_heartbeat(machine).is_none();
            let links = nodes.iter().filter(|_| is_unknown).filter_map(|node| links.get(node).copied());
            links.fold(unheard, Duration::max).min(unheard + SILENCE + LATE) >= patience
        };
        self.run
            .placement
            .iter()
            .zip(&self.spec.slots)
            .filter(is_missed)
            .map(|(machine, _)| machine)
            .collect()
    }

    /// The next placement, if successors are to take over now because no wait could save any work.
    pub(super) fn succession(&mut self) -> Option<Vec<Machine>> {
        let is_running = matches!(self.run.phase, Phase::Running { .. });
        let mut leavers = self.run.successors.keys().filter(|it| self.is_leaving(it)).peekable();
        let is_outclassed = |it: &Machine| {
            self.is_unreliable(it) && self.is_succeeded(it) && !self.is_unreliable(&self.run.successors[it])
        };
        let are_ready = [
            leavers.peek().is_some() && leavers.all(|it| self.is_succeeded(it)),
            self.run.successors.keys().any(is_outclassed),
        ];
        let ready_after =
            [0, 1].map(|at| are_ready[at].then(|| self.ready_after[at].unwrap_or(self.released())));
        let [is_due, is_rid] =
            ready_after.map(|it| !is_running || it.is_some_and(|epoch| epoch < self.released()));
        let is_time = is_due
            || self.run.placement.iter().any(|it| self.is_leaving(it) && !self.has_time_for_an_epoch(it));
        // A job's own `replace_after_seconds` holds whatever is at stake, and after an outage machines return one by one.
        let is_impatient = !is_running
            && self.spec.replace_after.is_none()
            && self.run.knows_latest
            && self.run.saved > Some(0)
            && self.detector.is_calm_for(SILENCE);
        let goes = |(machine, _): &(&Machine, _)| {
            let is_silent = self.detector.unheard_for(machine) >= SILENCE + LATE;
            (self.is_leaving(machine) && is_time)
                || (is_outclassed(machine) && is_rid)
                || self.has_left(machine)
                || self.is_dead(machine)
                || (is_impatient && is_silent && self.is_succeeded(machine))
        };
        let moves = BTreeMap::from_iter(self.run.successors.iter().filter(goes));
        let next = |machine| moves.get(machine).copied().unwrap_or(machine).clone();
        let placement = (!moves.is_empty()).then(|| self.run.placement.iter().map(next).collect());
        self.ready_after = ready_after;
        placement
    }
}
