//! Promise 4: while a node is unreachable, the stall is told in time and nothing is saved.

use std::time::Duration;

use stratum_protocol::{Record, Time};

use crate::world::{TICK, World, index_of};

const STALL_TOLD_WITHIN: Duration = Duration::from_secs(10);

impl World {
    /// Whether the nodes of `machine` are dead, frozen, or cut off from some of `lineup`.
    fn is_unreachable(&self, machine: usize, lineup: &[usize]) -> bool {
        let host = &self.hosts[machine];
        host.agent.is_none()
            || self.net.now < host.frozen_until
            || host.nodes.values().any(|node| node.frozen && node.loaded)
            || lineup.iter().any(|&other| !self.net.connects(machine, other))
    }

    /// While a submitter listens, no node may be unreachable for long before it tells of a stall.
    pub fn check_stalls_are_told(&mut self) {
        let (now, Some(submitter)) = (self.net.now, &self.submitter) else { return };
        let lineup: Vec<_> = submitter.narrator.lineup().machines.iter().map(index_of).collect();
        let training = !self.checker.stalled
            && self.checker.committed.latest().is_none_or(|latest| !latest.ends(&self.training));
        if self.checker.stalled {
            self.checker.last_stall = now;
        }
        for (slot, &machine) in lineup.iter().enumerate() {
            let host = &self.hosts[machine];
            let since = host.hung.0.max(submitter.born).max(self.checker.last_stall);
            let hangs_untold =
                now < host.hung.1 && now >= since + STALL_TOLD_WITHIN && !host.nodes.is_empty();
            self.checker.require(!(training && hangs_untold), || {
                format!("the disk of m{machine} hangs, with no stall told")
            });
            if !training || !self.is_unreachable(machine, &lineup) {
                self.checker.untold_since.remove(&slot);
                continue;
            }
            // It may have been so since just after the last look.
            let since = *self.checker.untold_since.entry(slot).or_insert(now.saturating_sub(TICK));
            let untold = now - submitter.born.max(since);
            self.checker.tally.longest_untold = self.checker.tally.longest_untold.max(untold);
            self.checker.require(untold < STALL_TOLD_WITHIN, || {
                format!("m{machine} has been unreachable for 10 s, with no stall told")
            });
        }
    }

    /// Notes since when the newest generation has had an unreachable node, whether or not anybody listens.
    pub fn watch_generation(&mut self) {
        let lineup = Vec::from_iter(self.checker.lineup.iter().copied());
        let whole = !lineup.iter().any(|&machine| self.is_unreachable(machine, &lineup));
        self.checker.broken_since =
            if whole { None } else { self.checker.broken_since.or(Some(self.net.now)) };
    }

    /// A coordinator may ask to commit what was finished before a fault, but only until it must have noticed.
    pub fn check_commit_is_timely(&mut self, records: &[Record]) {
        self.watch_generation();
        let lasted = self.checker.broken_since.map_or(Time::ZERO, |since| self.net.now - since);
        for Record { epoch, .. } in
            records.iter().filter(|it| it.epoch >= self.checker.committed.next_epoch())
        {
            self.checker.require(lasted < STALL_TOLD_WITHIN, || {
                format!("epoch {epoch} was being saved when a node had been unreachable for 10 s")
            });
        }
    }
}
