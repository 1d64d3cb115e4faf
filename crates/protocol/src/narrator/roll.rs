//! Whom a stall must name. One rule: a node is a victim unless its machine keeps answering for the same process.
//!
//! It is kept where the stall is told, and for each machine by itself, so no other fault can delay or hide a name.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_base::NodeId;

use super::vigil::{LAPSE, Signs, Vigil};
use crate::presence::REDIAL;
use crate::{Ballot, Cause, Lineup, Machine, Order, Phase, Stall, Time, View, listed};

/// A disk is only said to hang if it has shown no sign for this long while its machine was heard.
const SEEN_STILL_FOR: Duration = Duration::from_secs(6);

/// What one machine has answered.
#[derive(Debug)]
struct Entry {
    heard_at: Time,
    /// By its own word. The vigil also has the coordinator's.
    signs: Signs,
    vigil: Vigil,
    /// When it last had a slot, and so its vigil was kept.
    watched_at: Time,
    disk_signs: Option<u64>,
    disk_seen_still: Duration,
    /// When its disk last moved again after it was seen to lapse.
    disk_back_at: Option<Time>,
    quiet: Vec<NodeId>,
    /// As in its last view.
    started: Vec<(NodeId, Ballot)>,
    /// The nodes whose process has gone since training last resumed, and why.
    lost: BTreeMap<NodeId, Stall>,
}

impl Entry {
    fn new(now: Time) -> Self {
        let (disk_signs, disk_seen_still, quiet, started, lost) = Default::default();
        Self {
            heard_at: now,
            signs: Signs::at(now),
            vigil: Vigil::new(now),
            watched_at: now,
            disk_signs,
            disk_seen_still,
            disk_back_at: None,
            quiet,
            started,
            lost,
        }
    }

    /// Which sign is lacking, if one is.
    fn lack(&self, now: Time, machine: &Machine, order: &Order, lineup: &Lineup) -> Option<Stall> {
        let blame = |cause, reason| Stall::of_machines(cause, reason, vec![machine.clone()], order, lineup);
        let lacks_beats = self.vigil.signs.lack_beats(now);
        if lacks_beats && (self.quiet.is_empty() || now >= self.heard_at + REDIAL) {
            Stall::of_silence(vec![machine.clone()], order, lineup)
        } else if self.vigil.signs.lack_disk(now) {
            Some(match self.disk_seen_still >= SEEN_STILL_FOR {
                true => blame(Cause::Disk, format!("the disk of {machine} hangs")),
                false => blame(Cause::Link, format!("there is no word that the disk of {machine} works")),
            })
        } else {
            let reason = || format!("node {} on {machine} is silent", listed(&self.quiet));
            lacks_beats.then(|| Stall { unreachable: self.quiet.clone(), ..blame(Cause::Node, reason()) })
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Roll {
    entries: BTreeMap<Machine, Entry>,
    /// The generation in which training last resumed.
    pub resumed_in: Ballot,
}

impl Roll {
    /// For an onlooker with no past: takes it that all of the lineup's nodes have run.
    pub fn presume(now: Time, order: &Order, lineup: &Lineup) -> Self {
        let entry = |machine: &Machine| {
            let started = order.nodes_on(lineup, machine).iter().map(|&node| (node, Ballot(u64::MAX)));
            (machine.clone(), Entry { started: started.collect(), ..Entry::new(now) })
        };
        Self { entries: lineup.machines.iter().map(entry).collect(), resumed_in: Ballot(u64::MAX) }
    }

    pub fn hear(&mut self, now: Time, order: &Order, machine: &Machine, view: &View) {
        let entry = self.entries.entry(machine.clone()).or_insert_with(|| Entry::new(now));
        entry.disk_seen_still += (now - entry.heard_at).min(REDIAL / 2);
        (entry.heard_at, entry.quiet) = (now, view.quiet.clone());
        if view.quiet.is_empty() {
            entry.signs.beats = now;
        }
        if entry.disk_signs.replace(view.disk_signs) != Some(view.disk_signs) {
            if entry.disk_seen_still >= LAPSE {
                entry.disk_back_at = Some(now);
            }
            (entry.signs.disk, entry.disk_seen_still) = (now, Duration::ZERO);
        }
        let started = if view.order == order.id { view.started.clone() } else { Vec::new() };
        let before = std::mem::replace(&mut entry.started, started);
        let gone = before.iter().filter(|process| !entry.started.contains(process));
        let gone: Vec<_> = gone.map(|&(node, _)| node).collect();
        let is_over =
            view.standing.as_ref().is_some_and(|it| matches!(it.phase, Phase::Finished | Phase::Failed));
        if !is_over && view.order <= order.id {
            entry.lost.extend(gone.iter().map(|&node| (node, explain(machine, view, node, &gone))));
        }
        // Its successor was there when training resumed, so the news is of a stall that has ended.
        for (node, _) in entry.started.iter().filter(|(_, since)| *since <= self.resumed_in) {
            entry.lost.remove(node);
        }
    }

    /// Moves the clocks of the lineup's machines, and returns when all their disks were last known to work.
    ///
    /// The coordinator last found all well at `vouched_at`, which stands in for a machine that is not heard here.
    pub fn advance(&mut self, now: Time, lineup: &Lineup, vouched_at: Time) -> Time {
        let mut oldest = Signs::at(now);
        for machine in &lineup.machines {
            if !self.entries.contains_key(machine) {
                self.entries.insert(machine.clone(), Entry::new(now));
            }
            let Some(entry) = self.entries.get_mut(machine) else { continue };
            if vouched_at >= entry.heard_at + REDIAL / 2 {
                entry.signs.disk = vouched_at + REDIAL;
            }
            let is_vouched_for = vouched_at > entry.signs.beats;
            let beats = if is_vouched_for { vouched_at + REDIAL } else { entry.signs.beats };
            if now >= std::mem::replace(&mut entry.watched_at, now) + REDIAL {
                entry.vigil = Vigil::new(now);
            }
            entry.vigil.observe(now, Signs { beats, ..entry.signs });
            oldest = oldest.oldest(entry.signs);
        }
        oldest.disk
    }

    /// When the disk of `machine` last gave a sign, if the next is late. One that lapses back to back is only slow.
    pub fn disk_lapses_since(&self, now: Time, machine: &Machine) -> Option<Time> {
        let Entry { signs, disk_back_at, .. } = self.entries.get(machine)?;
        let is_slow = disk_back_at.is_some_and(|back| signs.disk < back + LAPSE);
        (signs.lack_disk(now) && !is_slow).then_some(signs.disk)
    }

    pub fn heard_since(&self, time: Time) -> impl Iterator<Item = &Machine> {
        self.entries.iter().filter(move |(_, entry)| entry.heard_at >= time).map(|(machine, _)| machine)
    }

    /// Training has resumed, so all that befell the nodes before is over, if the stall named them.
    pub fn forgive(&mut self, now: Time, is_named: impl Fn(&Machine) -> bool) {
        for (machine, entry) in &mut self.entries {
            if is_named(machine) {
                entry.vigil = Vigil::new(now);
            }
            entry.lost.clear();
        }
    }

    /// The lineup's machines whose signs have been lacking too long, or with `at_all`, are lacking now.
    pub fn unanswered(&self, now: Time, order: &Order, lineup: &Lineup, at_all: bool) -> Vec<Stall> {
        let lack = |machine| {
            let entry = self.entries.get(machine).filter(|entry| at_all || entry.vigil.is_overdue(now))?;
            entry.lack(now, machine, order, lineup)
        };
        lineup.machines.iter().filter_map(lack).collect()
    }

    /// Every victim: the processes that have gone, and those that have not been answered for.
    pub fn victims(&self, now: Time, order: &Order, lineup: &Lineup) -> Vec<Stall> {
        // A machine that has given up its slot drops its processes, which are nobody's loss.
        let loss = |(machine, node): (&Machine, &NodeId)| self.entries.get(machine)?.lost.get(node).cloned();
        let places = lineup.machines.iter().zip(&order.slots);
        let places = places.flat_map(|(machine, nodes)| nodes.iter().map(move |node| (machine, node)));
        let mut victims: Vec<_> = places.filter_map(loss).collect();
        victims.dedup();
        victims.extend(self.unanswered(now, order, lineup, false));
        victims
    }
}

/// Why `node` is among those that are `gone` from `view`. A machine whose disk was wiped cannot say.
fn explain(machine: &Machine, view: &View, node: NodeId, gone: &[NodeId]) -> Stall {
    match &view.fault {
        Some((_, fault)) if fault.unreachable.contains(&node) => fault.clone(),
        _ if !view.has_run => Stall::of_restart(machine, gone),
        _ => Stall {
            machines: vec![machine.clone()],
            ..Stall::new(Cause::Node, format!("node {node} on {machine} was lost")).naming([node])
        },
    }
}
