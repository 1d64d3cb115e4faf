//! Promise 4 as the machines show it: while a node is unreachable, the stall is told in time and nothing is saved.

use stratum_base::timeouts::STALL_DEADLINE;
use stratum_protocol::{Goal, Machine};

use super::ensure;
use crate::world::World;

impl World {
    /// The pairs of these hosts whose nodes cannot work together. One that is down or frozen is paired with itself too.
    fn broken_pairs(&self, placement: &[Machine]) -> Vec<(usize, usize)> {
        let hosts = Vec::from_iter(placement.iter().map(|machine| self.index_of(machine)));
        let is_frozen = |host: usize| self.hosts[host].nodes().any(|(_, it)| it.is_frozen && it.is_loaded);
        let is_broken = |&(one, other): &(usize, usize)| match one == other {
            true => is_frozen(one) || !self.hosts[one].is_running(),
            false => self.is_cut(one, other),
        };
        hosts.iter().flat_map(|&one| hosts.iter().map(move |&other| (one, other))).filter(is_broken).collect()
    }

    /// There is one clock, from the first fault until nothing is wrong any more. No later fault restarts it.
    pub(crate) fn check_stalls_are_told(&mut self) -> Result<(), String> {
        let placement = self.monitor.placement();
        // A disk that hangs holds nothing up while epochs are saved on others.
        let has_hung_disk = placement.iter().any(|machine| self.hosts[self.index_of(machine)].disk_hangs);
        let is_held_up = !self.broken_pairs(placement).is_empty()
            || (has_hung_disk && self.checker.last_word_at != Some(self.now));
        let is_untold = is_held_up && self.checker.stall.is_none();
        self.checker.untold_since = is_untold.then(|| self.checker.untold_since.unwrap_or(self.now));
        ensure(self.checker.untold_since.is_none_or(|since| self.now < since + STALL_DEADLINE), || {
            "the run has been held up for 10 s with no stall told".into()
        })
    }

    /// Notes since when each break in etcd's generation has lasted, whatever the submitter knows.
    ///
    /// Each has its own clock, since nobody can know of one that begins in the instant that another ends.
    pub(crate) fn watch_generation(&mut self) {
        let Some(generation) = &self.etcd.data.generation else { return };
        let breaks = self.broken_pairs(&generation.placement).into_iter().map(|pair| (generation.id, pair));
        let since = |key| (key, self.checker.broken.get(&key).copied().unwrap_or(self.now));
        self.checker.broken = breaks.map(since).collect();
        // A node that is at work on another machine is no longer held away, whatever has become of its last.
        for host in &self.hosts {
            let is_at_work = |id| {
                host.node(id).and_then(|it| it.run.as_ref()).map(|it| it.generation) == Some(generation.id)
            };
            self.checker.victims.retain(|&id, (_, machine)| *machine == host.name || !is_at_work(id));
        }
    }

    /// The first `count` nodes of `host` are about to die. If they are at work for the run, a stall must name them.
    pub(crate) fn note_deaths(&mut self, host: usize, count: usize) {
        let is_beside_pass = matches!(self.spec.goal, Goal::Predict(_))
            && self.submitter.spec_of(host).id != self.spec.id
            && self.is_cut(host, self.submitter());
        let host = &self.hosts[host];
        let working = host.nodes().take(count).filter(|(_, node)| node.run.is_some()).map(|(id, _)| id);
        let mut working = Vec::from_iter(working);
        // Stalls are then counted in the numbers of the pass, while the machine runs the run's own nodes.
        // A whole machine is likewise due by the nodes that it has now, whichever assignment its processes were of.
        if (is_beside_pass || count == usize::MAX) && !working.is_empty() {
            working = self.spec.nodes_on(self.monitor.placement(), &host.name).to_vec();
        }
        let has_slot = self.monitor.placement().contains(&host.name);
        let named = self.checker.stall.as_deref().unwrap_or_default();
        for id in working.into_iter().filter(|id| has_slot && !named.contains(id)) {
            self.checker.dead.entry(id).or_insert(self.now);
        }
    }
}
