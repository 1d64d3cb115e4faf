//! Whom a stall must name. One rule: a node is a victim unless its machine keeps answering for the same process.
//!
//! It is kept where the stall is told, and for each machine by itself, so no other fault can delay or hide a name.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_base::NodeId;

use super::lapses::{Lapse, Lapses, Sign, Weight};
use crate::presence::REDIAL;
use crate::{Ballot, Cause, HEARTBEAT, Lineup, Machine, Order, Phase, Stall, Time, View, listed};

/// A disk is only said to hang if it has shown no sign for this long while its machine was heard.
const SEEN_STILL_FOR: Duration = Duration::from_secs(6);

/// A disk that works gives a sign well within this.
const DISK_LAPSE: Duration = Duration::from_secs(2);

/// A disk that lapses again within this is only slow.
const BACK_TO_BACK: Duration = Duration::from_millis(2500);

/// What one machine has answered.
#[derive(Debug)]
struct Entry {
    heard_at: Time,
    /// When each kind of [`Sign`] last came.
    nodes_at: Time,
    peers_at: Time,
    disk_at: Time,
    has_odometer: bool,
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
            nodes_at: now,
            // At the start all are uneasy, until they have met.
            peers_at: now + REDIAL,
            disk_at: now,
            has_odometer: false,
            disk_signs,
            disk_seen_still,
            disk_back_at: None,
            quiet,
            started,
            lost,
        }
    }

    /// Each sign that is late, since when something may have been wrong, and what that weighs.
    fn lapses(&self, now: Time) -> impl Iterator<Item = (Sign, Time, Weight)> {
        let of_beats = |sign, since: Time| {
            let says_so = since < self.heard_at;
            // Heartbeats are missed for a while before a view says so, and a pause would hide that of its nodes.
            let began = if says_so || sign == Sign::Nodes { since.saturating_sub(REDIAL) } else { since };
            (says_so || now >= since + REDIAL).then(|| (sign, began, Weight::of_beats(now - began)))
        };
        let weight = match self.disk_back_at {
            Some(back) if self.disk_at < back + BACK_TO_BACK => Weight::Slow,
            _ if self.has_odometer => Weight::Odd,
            _ => Weight::Doubtful,
        };
        // Views that are late say nothing of the disk.
        let is_still = now >= self.disk_at + DISK_LAPSE && self.disk_seen_still + HEARTBEAT >= DISK_LAPSE;
        let of_disk = is_still.then_some((Sign::Disk, self.disk_at, weight));
        [of_beats(Sign::Nodes, self.nodes_at), of_beats(Sign::Peers, self.peers_at), of_disk]
            .into_iter()
            .flatten()
    }
}

#[derive(Debug, Default)]
pub(super) struct Roll {
    entries: BTreeMap<Machine, Entry>,
    pub lapses: Lapses,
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
        let entries = lineup.machines.iter().map(entry).collect();
        Self { entries, lapses: Lapses::default(), resumed_in: Ballot(u64::MAX) }
    }

    pub fn hear(&mut self, now: Time, order: &Order, machine: &Machine, view: &View) {
        let entry = self.entries.entry(machine.clone()).or_insert_with(|| Entry::new(now));
        entry.disk_seen_still += (now - entry.heard_at).min(REDIAL / 2);
        (entry.heard_at, entry.quiet, entry.has_odometer) = (now, view.quiet.clone(), view.has_odometer);
        if view.quiet.is_empty() {
            entry.nodes_at = now;
        }
        if !view.uneasy {
            entry.peers_at = now;
        }
        if entry.disk_signs.replace(view.disk_signs) != Some(view.disk_signs) {
            if entry.disk_seen_still >= DISK_LAPSE {
                entry.disk_back_at = Some(now);
            }
            (entry.disk_at, entry.disk_seen_still) = (now, Duration::ZERO);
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

    /// Notes the lapses of the lineup's machines.
    ///
    /// The coordinator last found all well at `vouched_at`, which stands in for a machine that is not heard here.
    pub fn advance(&mut self, now: Time, lineup: &Lineup, vouched_at: Time, is_stalled: bool) {
        let mut present = Vec::new();
        for machine in &lineup.machines {
            let entry = self.entries.entry(machine.clone()).or_insert_with(|| Entry::new(now));
            if vouched_at >= entry.heard_at + REDIAL / 2 {
                [entry.nodes_at, entry.peers_at, entry.disk_at] = [vouched_at + REDIAL; 3];
            }
            let own = |(sign, began, weight)| Lapse {
                machine: machine.clone(),
                sign,
                began,
                until: now,
                weight,
                is_untold: !is_stalled,
            };
            present.extend(entry.lapses(now).map(own));
        }
        self.lapses.observe(now, present);
    }

    pub fn heard_since(&self, time: Time) -> impl Iterator<Item = &Machine> {
        self.entries.iter().filter(move |(_, entry)| entry.heard_at >= time).map(|(machine, _)| machine)
    }

    /// Training has resumed, so all that befell the nodes before is over, if the stall named them.
    pub fn forgive(&mut self, is_named: impl Fn(&Machine) -> bool) {
        self.lapses.forgive(is_named);
        self.entries.values_mut().for_each(|entry| entry.lost.clear());
    }

    /// The lineup's machines whose signs have been lacking too long, or with `at_all`, are lacking now.
    pub fn unanswered(&self, now: Time, order: &Order, lineup: &Lineup, at_all: bool) -> Vec<Stall> {
        let suspects = lineup.machines.iter().filter(|machine| at_all || self.lapses.accuse(machine));
        suspects.filter_map(|machine| self.lack(now, machine, order, lineup)).collect()
    }

    /// Which of its own signs `machine` lacks, if any.
    fn lack(&self, now: Time, machine: &Machine, order: &Order, lineup: &Lineup) -> Option<Stall> {
        let Entry { quiet, heard_at, disk_seen_still, .. } = self.entries.get(machine)?;
        let blame = |cause, reason| Stall::of_machines(cause, reason, vec![machine.clone()], order, lineup);
        let lacks_beats = self.lapses.goes_on(machine, Sign::Nodes);
        if lacks_beats && (quiet.is_empty() || now >= *heard_at + REDIAL) {
            Stall::of_silence(vec![machine.clone()], order, lineup)
        } else if self.lapses.goes_on(machine, Sign::Disk) {
            Some(match *disk_seen_still >= SEEN_STILL_FOR {
                true => blame(Cause::Disk, format!("the disk of {machine} hangs")),
                false => blame(Cause::Link, format!("there is no word that the disk of {machine} works")),
            })
        } else {
            let reason = || format!("node {} on {machine} is silent", listed(quiet));
            lacks_beats.then(|| Stall { unreachable: quiet.clone(), ..blame(Cause::Node, reason()) })
        }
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
