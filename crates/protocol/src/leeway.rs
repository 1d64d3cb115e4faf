//! How a run shrinks, and grows back, while no `stratum train` is there to plan for that.
//!
//! Where the machines can read the dataset, the elected agent has a planner of its own. Otherwise, or if that fails,
//! the plan stays, and with it every node's budget. The nodes of the lost machines move in with others, whose room for
//! them the submitter has counted in advance. That makes an assignment like any other, which the coordinator's agent issues.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_base::Room;

use crate::{AssignmentId, Machine, RunSpec};

/// A run does without one in so many of its machines. Whoever hears none of so many as it needs cannot rule out that
/// they train, so this is kept small: a run of three must be able to tell that two are no run.
const ONE_IN: usize = 4;

/// The greatest step from an assignment's id to that of one that has shrunk from it.
const LONGEST_STEP: u64 = 1 << 24;

/// What the machines can make up for by themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leeway {
    /// The run never has fewer slots until a command gives it another plan.
    pub fewest_slots: usize,
    /// The most that any node takes of a machine that it moves to.
    pub node: Room,
    /// How many more nodes each slot's machine has room for.
    pub vacancies: Vec<u64>,
}

impl Leeway {
    /// That of `spec` on machines that have these `rooms`, one for each slot, if they can do without any.
    pub fn of(spec: &RunSpec, node_memory_bytes: u64, rooms: &[Room]) -> Option<Self> {
        // A slot's disk covers the tiles, shards and spills of any of its nodes.
        let disk_bytes = spec.needs.iter().map(|it| it.disk_bytes).max()?;
        let vacancies = |((room, needs), nodes): ((&Room, &Room), &Vec<_>)| {
            // Every survivor holds more of the copies.
            let disk = room.disk_bytes.checked_sub(needs.disk_bytes.saturating_add(needs.disk_bytes / 3))?;
            let memory = (room.memory_bytes / node_memory_bytes.max(1)).saturating_sub(nodes.len() as u64);
            Some(memory.min(disk / disk_bytes.max(1)))
        };
        let slots = spec.slots.len();
        let vacancies = Option::from_iter(rooms.iter().zip(&spec.needs).zip(&spec.slots).map(vacancies))
            .unwrap_or(vec![0; slots]);
        // Machines with no vacancy may still hold the nodes of another plan.
        let fewest_slots = (slots - slots / ONE_IN).max(spec.copies);
        let node = Room { memory_bytes: node_memory_bytes, disk_bytes };
        (fewest_slots < slots).then_some(Self { fewest_slots, node, vacancies })
    }
}

/// The coordinator's word that the nodes are to be on other machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resizing {
    /// To grow back, a machine for each slot that the run was issued with. Otherwise it does without the overdue ones.
    pub whole: Option<Vec<Machine>>,
    /// What the machines with a slot have, as the plan was not made for those that were spares.
    pub rooms: BTreeMap<Machine, Room>,
}

impl RunSpec {
    /// Hands each slot to the machine that `placement` has in it. A spare is known to have room for that slot alone.
    pub fn readdress(&mut self, placement: &[Machine]) {
        let vacancies = self.leeway.iter_mut().flat_map(|leeway| &mut leeway.vacancies);
        for (vacancies, (before, now)) in vacancies.zip(self.machines.iter().zip(placement)) {
            if before != now {
                *vacancies = 0;
            }
        }
        self.machines = placement.to_vec();
    }

    /// The same nodes on the machines of `placement` that are not `lost`, if they have the room.
    pub fn without(&self, placement: &[Machine], lost: &[Machine], lot: u64) -> Option<Self> {
        let mut next = self.clone();
        next.readdress(placement);
        let (leeway, mut homeless) = (next.leeway.as_mut()?, Vec::new());
        for slot in (0..placement.len()).rev().filter(|&slot| lost.contains(&placement[slot])) {
            homeless.extend(next.slots.remove(slot));
            next.machines.remove(slot);
            next.needs.remove(slot);
            leeway.vacancies.remove(slot);
        }
        if !(leeway.fewest_slots..placement.len()).contains(&next.slots.len()) {
            return None;
        }
        for node in homeless {
            let open = (0..next.slots.len()).filter(|&slot| leeway.vacancies[slot] > 0);
            let slot = open.min_by_key(|&slot| next.slots[slot].len())?;
            leeway.vacancies[slot] -= 1;
            next.needs[slot].memory_bytes += leeway.node.memory_bytes;
            next.needs[slot].disk_bytes += leeway.node.disk_bytes;
            next.slots[slot].push(node);
            next.slots[slot].sort();
        }
        Some(self.succeeded_by(next, placement, lot))
    }

    /// The slots that it was issued with, on the machines of `whole`, after the present ones were on those of `placement`.
    pub fn grown(&self, placement: &[Machine], whole: &[Machine], lot: u64) -> Self {
        let mut next = self.issued().clone();
        next.readdress(whole);
        self.succeeded_by(next, placement, lot)
    }

    /// The slots that the elected agent has `planned`, unless they are fewer than whoever knows only this assignment counts on.
    pub fn replanned(&self, placement: &[Machine], planned: Self, lot: u64) -> Option<Self> {
        let Self { stages, slots, needs, machines, leeway, planned_epoch_seconds, third_holders, .. } =
            planned;
        let raised = |it: Leeway| Leeway { fewest_slots: it.fewest_slots.max(self.least_machines()), ..it };
        let leeway = self.could_run_on(slots.len()).then(|| leeway.map(raised))?;
        let (id, origin) = (self.issued().id, None);
        let next = Self {
            id,
            origin,
            stages,
            slots,
            needs,
            machines,
            leeway,
            planned_epoch_seconds,
            third_holders,
            ..self.clone()
        };
        Some(Self { origin: Some(next.clone().into()), ..self.succeeded_by(next, placement, lot) })
    }

    /// The id is a random step above this one's. So two coordinators do not choose the same, and whatever a command
    /// issues next beats both.
    fn succeeded_by(&self, next: Self, placement: &[Machine], lot: u64) -> Self {
        let known = BTreeSet::from_iter(self.others.iter().chain(&self.machines).chain(placement));
        Self {
            id: AssignmentId(self.id.0 + 1 + lot % LONGEST_STEP),
            others: known.into_iter().filter(|machine| !next.machines.contains(machine)).cloned().collect(),
            origin: Some(self.issued().clone().into()),
            gone: self.gone.clone(),
            returned: self.returned.clone(),
            ..next
        }
    }

    /// The last assignment that a command has issued, which is this one unless the machines have made it.
    pub fn issued(&self) -> &Self {
        self.origin.as_deref().unwrap_or(self)
    }

    /// Whether the machines have taken the nodes of others by themselves.
    pub fn has_shrunk(&self) -> bool {
        self.slots.len() < self.issued().slots.len()
    }

    /// The fewest machines that it may come to run on with no command.
    pub fn least_machines(&self) -> usize {
        self.leeway.as_ref().map_or(self.slots.len(), |leeway| leeway.fewest_slots)
    }
}

#[cfg(test)]
mod tests {
    use stratum_base::NodeId;

    use super::*;

    fn names(names: &str) -> Vec<Machine> {
        names.split(' ').map(Machine::from).collect()
    }

    /// Each machine has two nodes of 10 bytes, and takes 30 of its disk.
    fn spec(machines: &str, memory_bytes: u64, disk_bytes: u64) -> RunSpec {
        let machines = names(machines);
        let spec = RunSpec {
            id: AssignmentId::new(7, 5),
            copies: 2,
            slots: (0..machines.len() as u32).map(|it| vec![NodeId(2 * it), NodeId(2 * it + 1)]).collect(),
            needs: vec![Room { memory_bytes: 20, disk_bytes: 30 }; machines.len()],
            machines,
            ..RunSpec::default()
        };
        RunSpec {
            leeway: Leeway::of(&spec, 10, &vec![Room { memory_bytes, disk_bytes }; spec.slots.len()]),
            ..spec
        }
    }

    #[test]
    fn no_machine_is_given_more_than_it_has_room_for() {
        for full in [spec("a b c d", 29, 999), spec("a b c d", 999, 69)] {
            assert_eq!(full.without(&full.machines, &names("c"), 0), None);
        }
        let (all, room) = (spec("a b c d e f g h", 30, 70), Room { memory_bytes: 30, disk_bytes: 70 });
        let seven = all.without(&all.machines, &names("c"), 0).unwrap();
        assert_eq!(Vec::from_iter(seven.slots.iter().map(Vec::len)), [3, 3, 2, 2, 2, 2, 2]);
        let six = seven.without(&seven.machines, &names("a"), 0).unwrap();
        assert!(six.needs.iter().all(|&needs| room.holds(needs)));
        assert_eq!((six.node_count(), &six.others, six.issued().id), (16, &names("a c"), all.id));
        assert_eq!(six.without(&six.machines, &names("h"), 0), None);
        let again = six.grown(&six.machines, &names("a b x d e f g h"), 0);
        assert_eq!((&again.slots, &again.needs, &again.others), (&all.slots, &all.needs, &names("c")));
        assert_eq!(again.leeway.unwrap().vacancies, [1, 1, 0, 1, 1, 1, 1, 1]);
    }

    #[test]
    fn machines_that_lack_the_room_for_all_nodes_go_on_only_under_another_plan() {
        let mut all = spec("a b c d e f g h", 20, 999);
        let mut rooms = vec![Room { memory_bytes: 20, disk_bytes: 999 }; 8];
        rooms[0].memory_bytes = 50;
        all.leeway = Leeway::of(&all, 10, &rooms);
        assert!(all.without(&all.machines, &names("h"), 0).is_some());
        assert_eq!(all.without(&all.machines, &names("g h"), 0), None);
        let replanned = |machines| all.replanned(&all.machines, spec(machines, 20, 999), 0);
        assert!(replanned("a b c d e f").is_some() && replanned("a b c d e").is_none());
        assert!(all.could_run_on(6) && !all.could_run_on(5));
    }

    #[test]
    fn a_spare_takes_no_more_than_its_slot() {
        let all = spec("a b c d", 30, 70);
        let three = all.without(&names("x b c d"), &names("d"), 0).unwrap();
        assert_eq!((three.slots[0].len(), three.others), (2, names("a d")));
        assert_eq!(all.without(&names("x y c d"), &names("d"), 0), None);
    }

    #[test]
    fn the_next_assignment_of_a_command_beats_any_that_the_machines_make() {
        let all = spec("a b c d", 99, 999);
        for lot in [0, 1, u64::MAX] {
            let id = all.without(&all.machines, &names("d"), lot).unwrap().id;
            assert!(all.id < id && id < all.id.next(0));
        }
    }
}
