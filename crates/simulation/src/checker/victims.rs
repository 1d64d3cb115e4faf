//! Promise 4's names: each node that dies, freezes or has its disk hang is named within 10 s of its own fault,
//! whatever else is wrong. A cut is left out, since either end may be the one at fault.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::Time;
use stratum_protocol::narrator::Event;

use super::stalls::STALL_TOLD_WITHIN;
use crate::world::{TICK, World, index_of};

/// A new submitter has heard from every machine by now. It cannot miss a process that it never knew.
const ACQUAINTED: Duration = Duration::from_secs(1);

/// What one submitter owes.
#[derive(Default)]
pub struct Victims {
    submitter_born: Time,
    /// The machine and serial number of each process that has been set to work.
    working: BTreeMap<NodeId, (usize, u64)>,
    /// Since when each node has been a victim without being named, and whether it is too late for it to heal.
    unnamed: BTreeMap<NodeId, (Time, bool)>,
    /// Those whom the present stall has named.
    named: BTreeSet<NodeId>,
}

impl Victims {
    pub fn told(&mut self, event: &Event) {
        match event {
            Event::Stalled(stall) => self.named.extend(&stall.unreachable),
            Event::Resumed(_) => self.named.clear(),
            _ => {}
        }
        self.unnamed.retain(|node, _| !self.named.contains(node));
    }

    fn note(&mut self, now: Time, node: NodeId, is_ill: bool, has_died: bool) {
        if (is_ill || has_died) && !self.named.contains(&node) {
            // It may have been so since just after the last look.
            self.unnamed.entry(node).or_insert((now.saturating_sub(TICK), false)).1 |= has_died;
        } else if self.unnamed.get(&node).is_some_and(|&(_, is_dead)| !is_dead) {
            self.unnamed.remove(&node);
        }
    }
}

impl World {
    pub fn check_victims_are_named(&mut self) {
        let (now, Some(submitter)) = (self.net.now, &self.submitter) else { return };
        let (lineup, born, order) = (submitter.narrator.lineup(), submitter.born, self.order().clone());
        if born != self.checker.victims.submitter_born || !self.is_training() {
            self.checker.victims = Victims { submitter_born: born, ..Victims::default() };
        }
        for (machine, nodes) in lineup.machines.iter().map(index_of).zip(&order.slots) {
            let host = &self.hosts[machine];
            let is_away = host.agent.is_none() || now < host.frozen_until;
            let is_known = !is_away && now >= born + ACQUAINTED && host.order_id() == order.id;
            let is_ill = is_away || self.disk_hangs(machine);
            let victims = &mut self.checker.victims;
            for &id in nodes {
                let node = host.nodes.get(&id).filter(|_| host.order_id() == order.id);
                // A machine that has given up its slot has no more to answer for.
                victims.working.retain(|node, &mut (host, _)| *node != id || host == machine);
                let process = node.map(|node| (machine, node.serial));
                let has_died = victims.working.get(&id).is_some_and(|&known| Some(known) != process);
                if has_died {
                    victims.working.remove(&id);
                }
                let works = is_known && node.is_some_and(|node| node.task.is_some());
                victims.working.extend(process.filter(|_| works).map(|process| (id, process)));
                victims.note(
                    now,
                    id,
                    is_ill || node.is_some_and(|node| node.frozen && node.loaded),
                    has_died,
                );
            }
        }
        for (node, (since, _)) in self.checker.victims.unnamed.clone() {
            let unnamed = now - since.max(born);
            self.checker.tally.longest_unnamed = self.checker.tally.longest_unnamed.max(unnamed);
            self.checker.require(unnamed < STALL_TOLD_WITHIN, || {
                format!("node {node} has been a victim for 10 s, with no stall told that names it")
            });
        }
    }
}
