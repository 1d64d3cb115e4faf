//! Which machine keeps a spare copy of which tiles, and the thread that fetches this one's until it has them.
//!
//! Like an epoch, a partition's tiles are on two machines, and in two racks if there are several. Those that would all
//! leave with machines that have had notice go to one that stays, if that has the room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use stratum_base::progress::watched;
use stratum_base::timeouts::SILENCE;
use stratum_base::{Partition, Rack, lock};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::process::background;
use stratum_protocol::{AssignmentId, Machine, Phase, RunState};

use crate::context::AgentContext;
use crate::tiles;

/// A slot that has nodes.
#[derive(Clone, Debug)]
struct Slot<'a> {
    partitions: BTreeSet<Partition>,
    /// The rack and the host that the plan has for it. They outlast a replacement, so that no other tiles move.
    planned: (Option<Rack>, Option<u64>),
    /// The machine that has it or is about to, unless that is leaving or lost, and its rack.
    machine: Option<&'a Machine>,
    rack: Option<Rack>,
}

/// The partitions whose tiles a machine is to have.
#[derive(Debug, Default, PartialEq)]
pub struct Duties {
    own: BTreeSet<Partition>,
    pub spare: BTreeSet<Partition>,
    /// The spare ones that no plan has counted, as their own machines all leave or a bucket has them too.
    rescued: BTreeSet<Partition>,
    /// Those of either kind that no other machine which stays need have.
    urgent: BTreeSet<Partition>,
}

impl Duties {
    pub fn of(
        context: &AgentContext,
        Assignment { subject, spec, plan, resources, .. }: &Assignment,
        run: &RunState,
    ) -> Self {
        let roster = lock(&context.roster);
        let slots = spec.slots.iter().zip(&run.placement).filter_map(|(nodes, placed)| {
            let hardware = &resources.machines[plan.cells[nodes.first()?.index()].machine as usize].hardware;
            let stays = !run.leaving.contains_key(placed) && !run.overdue.contains(placed);
            let machine = run.successors.get(placed).or(stays.then_some(placed));
            Some(Slot {
                partitions: nodes.iter().map(|&node| plan.cell_of(node).0).collect(),
                planned: (hardware.rack, hardware.disk.map(|disk| disk.id.0)),
                machine,
                rack: machine.and_then(|it| roster.contacts().get(it)?.rack).or(hardware.rack),
            })
        });
        let slots = Vec::from_iter(slots);
        let own_disk = slots.iter().find(|it| it.machine == Some(&context.name)).and_then(|it| it.planned.1);
        let on_own_disk = slots.iter().filter(|it| own_disk.is_some() && it.planned.1 == own_disk).count();
        let mut duties = Self::among(slots, &context.name, subject.job.cluster.spare_tiles != Some(false));
        drop(roster);
        let planned_bytes = spec.needs.iter().map(|it| it.disk_bytes).max().unwrap_or(0);
        let offered_bytes = lock(&context.heartbeat).room.map_or(0, |room| room.disk_bytes / 10 * 9);
        let bytes = |partition| {
            let tiles = plan.owners.iter().filter(|&&owner| owner == partition).count() as u64;
            subject.dataset.copy_bytes(tiles, subject.dataset.edges.div_ceil(plan.partitions().into()), 0)
        };
        if subject.job.keeps_spare_tiles() || !subject.job.reads_a_bucket() {
            duties.fit(offered_bytes.saturating_sub(planned_bytes), bytes, run.is_unattended);
        } else {
            // No plan counts a bucket's spare tiles, and no leaver waits for them.
            (duties.rescued, duties.urgent) = (duties.spare.clone(), BTreeSet::new());
            duties.fit(
                (offered_bytes / on_own_disk.max(1) as u64).saturating_sub(planned_bytes),
                bytes,
                false,
            );
        }
        duties
    }

    /// Gives up what it has `rescued` beyond its `room_bytes`. If no command serves those, leavers still wait for a newcomer.
    fn fit(&mut self, mut room_bytes: u64, bytes: impl Fn(Partition) -> u64, is_unattended: bool) {
        for &partition in &self.rescued {
            match room_bytes.checked_sub(bytes(partition)) {
                Some(left) => room_bytes = left,
                None => {
                    self.spare.remove(&partition);
                    self.urgent.retain(|&it| it != partition || is_unattended);
                }
            }
        }
    }

    fn among(mut slots: Vec<Slot>, machine: &Machine, keeps_spares: bool) -> Self {
        slots.sort_by_key(|slot| slot.planned);
        let (partners, mut holders, mut duties) =
            (partners(&slots), BTreeMap::<_, Vec<_>>::new(), Self::default());
        for (at, slot) in slots.iter().enumerate() {
            slot.partitions.iter().for_each(|&partition| holders.entry(partition).or_default().push(at));
        }
        let (stays, is_own) =
            (|at: &usize| slots[*at].machine.is_some(), |at: &usize| slots[*at].machine == Some(machine));
        for (partition, holders) in holders {
            let partner = partners[holders[0]];
            let others = (partner..slots.len()).chain(0..partner).filter(|at| !holders.contains(at));
            let is_apart = |at: &usize| slots[*at].rack != slots[holders[0]].rack;
            let keeper =
                others.clone().find(is_apart).or(others.clone().next().filter(|_| holders.len() == 1));
            let mut keeper = keeper.filter(|_| keeps_spares && !holders.iter().any(is_apart));
            let is_orphan = !holders.iter().any(stays);
            if keeps_spares && is_orphan && !keeper.as_ref().is_some_and(stays) {
                keeper = others.filter(stays).cycle().nth(partition.index());
                duties.rescued.extend(keeper.filter(is_own).map(|_| partition));
            }
            let (is_holder, is_keeper) = (holders.iter().any(is_own), keeper.as_ref().is_some_and(is_own));
            duties.own.extend(is_holder.then_some(partition));
            duties.spare.extend(is_keeper.then_some(partition));
            duties.urgent.extend((is_holder || (is_keeper && is_orphan)).then_some(partition));
        }
        duties
    }
}

/// The slot that keeps each one's spare tiles. None is the partner of two, unless one rack has most of them.
fn partners(slots: &[Slot]) -> Vec<usize> {
    let (count, racks) = (slots.len(), slots.chunk_by(|one, next| one.planned.0 == next.planned.0));
    let Some(largest) = racks.max_by_key(|rack| rack.len()) else { return Vec::new() };
    let (inside, outside): (Vec<_>, Vec<_>) =
        (0..count).partition(|&at| slots[at].planned.0 == largest[0].planned.0);
    let on_one_host = slots.chunk_by(|one, next| one.planned == next.planned).map(<[_]>::len).max();
    let partner = |at: usize| match inside.binary_search(&at) {
        _ if outside.is_empty() => (at + on_one_host.filter(|&it| it < count).unwrap_or(1)) % count,
        _ if inside.len() <= outside.len() => (at + inside.len()) % count,
        Ok(place) => outside[place % outside.len()],
        Err(before) => inside[at - before],
    };
    (0..count).map(partner).collect()
}

/// Keeps the machine's spare tiles as the run's state wants them.
#[derive(Default)]
pub struct SpareTiles {
    /// The duties, and what they were worked out from.
    duties: Duties,
    basis: (AssignmentId, RunState),
    attempts: Attempts,
}

/// Tries to fetch, one at a time and as often as it is asked.
#[derive(Default)]
struct Attempts {
    thread: Option<JoinHandle<()>>,
    last: Option<(AssignmentId, Partition)>,
}

impl Attempts {
    /// Begins to `fetch` what is `wanted`, unless an attempt is under way, or has failed within its `pause`.
    fn begin(
        &mut self,
        wanted: (AssignmentId, Partition),
        pause: Duration,
        fetch: impl FnOnce() -> Result<()> + Send + 'static,
    ) {
        if self.thread.as_ref().is_none_or(JoinHandle::is_finished) {
            // To try again is no progress, which could hide a standstill for ever.
            let is_repeated = self.last.replace(wanted) == Some(wanted);
            self.thread = Some(background("spare tiles", move || {
                let outcome = if is_repeated { fetch() } else { watched(fetch) };
                outcome.unwrap_or_else(|_| std::thread::sleep(pause));
            }));
        }
    }
}

impl SpareTiles {
    /// Sets about fetching what is due. Returns whether anything urgent is.
    pub fn keep(&mut self, context: &Arc<AgentContext>, run: &RunState) -> bool {
        let Some(assignment) = context.assignment().filter(|it| tiles::are_handed_over(context, it)) else {
            return false;
        };
        let (id, (known_id, known)) = (assignment.spec.id, &self.basis);
        if (id, &run.placement, &run.successors, &run.leaving, &run.overdue, run.is_unattended)
            != (
                *known_id,
                &known.placement,
                &known.successors,
                &known.leaving,
                &known.overdue,
                known.is_unattended,
            )
        {
            (self.duties, self.basis) = (Duties::of(context, &assignment, run), (id, run.clone()));
        }
        let (held, Duties { own, spare, urgent, .. }) = (lock(&context.tiles_held), &self.duties);
        let lacks = |partition: &Partition| !held.contains(&(id, *partition));
        let due = spare.iter().copied().filter(lacks).min_by_key(|it| !urgent.contains(it));
        if let Some(partition) = due.filter(|_| !own.iter().any(lacks)) {
            let context = context.clone();
            self.attempts
                .begin((id, partition), SILENCE, move || tiles::keep_spare(&context, &assignment, partition));
        }
        urgent.iter().any(lacks) && !matches!(run.phase, Phase::Finishing | Phase::Finished | Phase::Failed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The duties of machines with a partition for each `per_partition` of them. Each is given by the letter of its rack,
    /// which is a capital if it leaves.
    fn duties(racks: &str, per_partition: u32) -> Vec<Duties> {
        let names = Vec::from_iter((0..racks.len()).map(|at| Machine::from(&*at.to_string())));
        let slots = Vec::from_iter((0..).zip(racks.chars()).zip(&names).map(|((at, letter), name)| {
            let rack = letter.to_lowercase().to_string().parse().ok();
            let machine = letter.is_lowercase().then_some(name);
            Slot { partitions: [Partition(at / per_partition)].into(), planned: (rack, None), machine, rack }
        }));
        names.iter().map(|name| Duties::among(slots.clone(), name, true)).collect()
    }

    #[test]
    fn every_partition_is_in_two_racks_and_no_machine_keeps_more_than_it_must() {
        for (racks, per_partition, most) in [
            ("aabbcc", 1, 1),
            ("abcabc", 1, 1),
            ("aaabbc", 1, 1),
            ("abbbbc", 1, 2),
            ("aabb", 2, 1),
            ("abab", 2, 0),
        ] {
            let all = duties(racks, per_partition);
            assert_eq!(all.iter().map(|it| it.spare.len()).max(), Some(most), "{racks}");
            for lost in racks.chars() {
                let left = all.iter().zip(racks.chars()).filter(|&(_, rack)| rack != lost);
                let partitions = BTreeSet::from_iter(left.flat_map(|(it, _)| &it.own | &it.spare));
                assert_eq!(partitions.len(), racks.len() / per_partition as usize, "{racks} without {lost}");
            }
        }
    }

    #[test]
    fn spare_tiles_are_tried_again_after_any_number_of_failures() {
        let (mut attempts, (tried, tries)) = (Attempts::default(), std::sync::mpsc::channel());
        for tried in std::iter::repeat_n(tried, 50) {
            attempts.begin((AssignmentId(1), Partition(0)), Duration::ZERO, move || {
                tried.send(())?;
                anyhow::bail!("nobody answers")
            });
            attempts.thread.take().unwrap().join().unwrap();
        }
        assert_eq!(tries.iter().count(), 50);
    }

    #[test]
    fn a_machine_takes_no_leavers_tiles_for_which_it_has_no_room() {
        let counts = [(10, false), (9, false), (9, true)].map(|(room_bytes, is_unattended)| {
            let mut duties = duties("AAa", 1).remove(2);
            duties.fit(room_bytes, |_| 10, is_unattended);
            (duties.spare.len(), duties.urgent.len())
        });
        assert_eq!(counts, [(2, 3), (1, 2), (1, 3)]);
    }

    #[test]
    fn tiles_that_would_leave_with_both_of_their_machines_are_urgent_on_one_that_stays() {
        assert_eq!(duties("aaa", 1)[0].spare, [Partition(2)].into());
        let urgent = Vec::from_iter(duties("AAaa", 1).into_iter().flat_map(|it| it.urgent));
        assert_eq!((urgent.len(), BTreeSet::from_iter(&urgent).len()), (4, 4));
    }
}
