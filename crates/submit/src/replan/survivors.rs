//! The plan for the machines that stay, when others are in doubt and there is no spare.
//!
//! It is to a run without spares what a successor is to one that has them: made ready as soon as a machine falls silent
//! or has notice, or proves a burden, and used at the moment at which a spare would take the slot.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use stratum_base::timeouts::{HEARTBEAT, LATE, SHRINK_PATIENCE, SILENCE};
use stratum_protocol::{AssignmentId, Heartbeat, Machine, listed};

use super::{JUST_SAVED_SECONDS, Replanned, Replanner, SLOW_QUARANTINE, Search, Watch};
use crate::watched::Watched;

/// How soon a search is repeated, if it found no plan and the machines are still the same.
const SEARCH_AGAIN: Duration = Duration::from_secs(20);

/// All that a plan holds for: the assignment, the machines in its slots, and those that stay.
type Premise = (AssignmentId, Vec<Machine>, Vec<Machine>);

#[derive(Default)]
pub(super) struct Survivors {
    /// The machines that the run may have to do without, and since when.
    doubtful: BTreeMap<Machine, Instant>,
    /// A search cannot be stopped, so there is one at a time.
    under_way: Option<(Premise, Search)>,
    /// It is kept when the doubts end, since a machine that has fallen silent may well do so again.
    outcome: Option<(Premise, Instant, Result<Option<Replanned>>)>,
}

/// A run need not do without these, so one that is to keep its plan does not.
fn burdens(run: &dyn Watched) -> &[Machine] {
    if run.assignment().subject.job.plan.replan == Some(false) { &[] } else { run.burdens() }
}

impl Survivors {
    /// Takes in which machines are in doubt, and tells whether any is.
    pub fn are_needed(&mut self, run: &dyn Watched) -> bool {
        let since = |machine| self.doubtful.get(machine).copied().unwrap_or_else(Instant::now);
        let doubtful = run.overdue().iter().chain(run.without_successor()).chain(burdens(run));
        self.doubtful = doubtful.map(|it| (it.clone(), since(it))).collect();
        !self.doubtful.is_empty()
    }

    pub fn exclude(&self, machine: &Machine) -> bool {
        self.doubtful.contains_key(machine)
    }

    /// Whether no wait could save any work, or more than the move `costs`.
    fn is_time(&self, run: &dyn Watched, cost: Duration, has_just_saved: bool) -> bool {
        let wait = (run.patience() * SHRINK_PATIENCE).min(cost.max(SILENCE));
        let is_given_up =
            |(machine, since): (_, &Instant)| run.overdue().contains(machine) && since.elapsed() >= wait;
        // Notices come in batches. Where epochs are too short to stay for, an agent that is only restarted is awaited.
        let is_long = run.assignment().spec.planned_epoch_seconds >= LATE.as_secs_f64();
        let is_done =
            |it: &Heartbeat| it.is_leaving && it.stays_for <= run.saved() && (is_long || it.stays_for > 0);
        let has_finished = |(machine, since): (_, &Instant)| {
            since.elapsed() >= HEARTBEAT && run.heartbeat_of(machine).is_some_and(is_done)
                || has_just_saved && burdens(run).contains(machine)
        };
        self.doubtful.iter().any(is_given_up) || self.doubtful.iter().all(has_finished)
    }
}

impl Replanner {
    /// Has the plan made ready, and returns it once it is time.
    pub(super) fn poll_survivors(&mut self, run: &dyn Watched) -> Option<Box<Replanned>> {
        self.drop_review();
        if let Some((premise, search)) = self.survivors.under_way.take_if(|(_, it)| it.is_finished()) {
            let outcome = search.join().expect("a panic ends the process");
            self.survivors.outcome = Some((premise, Instant::now(), outcome));
        }
        let premise = (run.assignment().spec.id, run.placement(), self.usable(run));
        // A search may fail for a reason that passes.
        let holds = |(of, at, outcome): &(_, Instant, _)| {
            *of == premise && (matches!(outcome, Ok(Some(_))) || at.elapsed() < SEARCH_AGAIN)
        };
        let has_just_saved = matches!(&self.watch, Watch::Training(it) if it.saved.1.elapsed().as_secs_f64() < JUST_SAVED_SECONDS);
        match self.survivors.outcome.take().filter(holds) {
            Some((.., Ok(Some(found)))) if self.survivors.is_time(run, found.cost, has_just_saved) => {
                return Some(self.give_up_doubtful(run, found).into());
            }
            Some(outcome) => {
                // Until a machine is overdue, the run may need no other plan.
                self.complain_of(outcome.2.as_ref().err().filter(|_| !run.overdue().is_empty()), run);
                self.survivors.outcome = Some(outcome);
            }
            None if self.survivors.under_way.is_some() => {}
            None => self.survivors.under_way = Some((premise, self.search(run, None, 0).0)),
        }
        None
    }

    fn give_up_doubtful(&mut self, run: &dyn Watched, mut found: Replanned) -> Replanned {
        let (mut lost, patience) =
            (std::mem::take(&mut self.survivors.doubtful), run.patience() * SHRINK_PATIENCE);
        // An agent that comes back after its notice has done nothing wrong.
        lost.retain(|machine, _| run.heartbeat_of(machine).is_none_or(|it| !it.is_leaving));
        if lost.is_empty() {
            found.reason = found.reason.replacen(" gone", " leaving", 1);
        }
        let is_burden = |it: &Machine| burdens(run).contains(it) && !run.overdue().contains(it);
        let burdens = Vec::from_iter(lost.keys().filter(|it| is_burden(it)).cloned());
        lost.retain(|it, _| !is_burden(it));
        if lost.is_empty() && !burdens.is_empty() {
            let told = burdens.iter().map(|it| format!("machine {it} keeps freezing or dying"));
            found.reason = format!("{}, and there is no spare", listed(told));
        }
        for machine in burdens {
            self.newcomers.bar(machine, SLOW_QUARANTINE * patience, Instant::now());
        }
        for (machine, since) in lost {
            self.newcomers.give_up(machine, patience.max(since.elapsed()), Instant::now());
        }
        self.start_over();
        found
    }
}
