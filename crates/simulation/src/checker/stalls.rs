//! Promise 4: while a node is unreachable, the stall is told in time and nothing is saved.

use std::time::Duration;

use stratum_protocol::{Ballot, Record, Time};

use crate::world::{TICK, World, index_of};

pub const STALL_TOLD_WITHIN: Duration = Duration::from_secs(10);

/// A run may be held up for less than 10 s, and then take some more to start its nodes and finish an epoch.
const LONGEST_SILENCE: Duration = Duration::from_secs(16);

impl World {
    /// Whether the nodes of `machine` are dead, frozen, or cut off from some of `lineup`.
    fn is_unreachable(&self, machine: usize, lineup: &[usize]) -> bool {
        let host = &self.hosts[machine];
        host.agent.is_none()
            || self.net.now < host.frozen_until
            || host.nodes.values().any(|node| node.frozen && node.loaded)
            || lineup.iter().any(|&other| !self.net.connects(machine, other))
    }

    pub(super) fn disk_hangs(&self, machine: usize) -> bool {
        self.net.now < self.hosts[machine].hung.1 && !self.hosts[machine].nodes.is_empty()
    }

    /// Whether epochs are still to be committed.
    pub(super) fn is_training(&self) -> bool {
        self.checker.committed.latest().is_none_or(|latest| !latest.ends(&self.training))
    }

    /// While a submitter listens, the run may not be held up for long before it tells of a stall.
    ///
    /// There is one clock, from the first fault until nothing is wrong any more. No later fault restarts it.
    pub fn check_stalls_are_told(&mut self) {
        let (now, Some(submitter)) = (self.net.now, &self.submitter) else { return };
        let lineup: Vec<_> = submitter.narrator.lineup().machines.iter().map(index_of).collect();
        let is_ill = |&machine: &usize| self.is_unreachable(machine, &lineup) || self.disk_hangs(machine);
        let ill = lineup.iter().copied().find(is_ill).filter(|_| !self.checker.stalled && self.is_training());
        let Some(machine) = ill else { return self.checker.untold_since = None };
        // It may have been so since just after the last look.
        let since = *self.checker.untold_since.get_or_insert(now.saturating_sub(TICK));
        let untold = now - submitter.born.max(since);
        self.checker.tally.longest_untold = self.checker.tally.longest_untold.max(untold);
        self.checker.require(untold < STALL_TOLD_WITHIN, || {
            format!("the run has been held up for 10 s, now by m{machine}, with no stall told")
        });
    }

    /// Once a run has begun, it saves epochs or says that it is stalled, even if no node is unreachable.
    pub fn check_there_is_news(&mut self) {
        let (now, Some(submitter)) = (self.net.now, &self.submitter) else { return };
        let is_slow = now < self.net.congested_until || self.hosts.iter().any(|host| now < host.slow_until);
        if is_slow || !self.told.anything || self.checker.stalled || !self.is_training() {
            self.checker.news_at = now;
        }
        self.checker.require(now < self.checker.news_at.max(submitter.born) + LONGEST_SILENCE, || {
            format!("{LONGEST_SILENCE:?} have passed with no epoch and with no stall told")
        });
    }

    /// Notes since when the newest generation has had an unreachable node, whether or not anybody listens.
    pub fn watch_generation(&mut self) {
        let lineup = Vec::from_iter(self.checker.lineup.iter().copied());
        let whole = !lineup.iter().any(|&machine| self.is_unreachable(machine, &lineup));
        self.checker.broken_since =
            if whole { None } else { self.checker.broken_since.or(Some(self.net.now)) };
    }

    /// A coordinator may ask to commit what was finished before a fault, but only until it must have noticed.
    pub fn check_commit_is_timely(&mut self, generation: Ballot, records: &[Record]) {
        if generation > self.checker.committer.0 {
            self.checker.committer = (generation, self.net.now);
        }
        let (highest, since) = self.checker.committer;
        self.checker.require(generation == highest || self.net.now < since + STALL_TOLD_WITHIN, || {
            "two generations are saving side by side".into()
        });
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
