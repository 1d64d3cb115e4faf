//! Finding faults, and ending the generation for them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::links::BrokenLinks;
use super::{Coordinator, State};
use crate::presence::REDIAL;
use crate::{Ballot, Cause, Machine, Report, SILENCE, Stall, Time};

/// A broken link is most often the echo of a death that is about to be reported, and that names the right node.
const ECHO: Duration = Duration::from_millis(250);

/// Epochs that were finished before the loss diverged get this long to be saved.
const LAST_SAVES: Duration = Duration::from_secs(1);

/// Each generation that ends with nothing saved adds this to the pause before the next, up to a limit.
const BACK_OFF: Duration = Duration::from_millis(100);
const MOST_BACK_OFF: Duration = Duration::from_secs(2);

/// Goes before the advice on a first overflow, which may have nothing to do with the job.
const SECOND_TRY: &str = "a bad machine can cause an overflow, so this is tried once more. If it comes again";

/// Enough to name everyone in a stall.
const MOST_FAULTS: usize = 256;

/// Generations in a row that may end in wrong values, before their machine is given up on.
const MOST_CORRUPTIONS: u32 = 8;

/// What has gone wrong since an epoch was last recorded.
#[derive(Debug, Default)]
pub(super) struct Setbacks {
    generations: u32,
    corruptions: u32,
    diverged: bool,
    /// Whether a spare has been tried in place of a machine that kept failing.
    swapped: bool,
    links: BrokenLinks,
    /// When each machine's disk first ended a generation.
    refusing_since: BTreeMap<Machine, Time>,
}

impl Coordinator {
    /// Ends the generation if anything has gone wrong in it.
    pub(super) fn watch(&mut self) {
        if self.highest > self.promise.generation {
            self.end_generation();
        }
        if !matches!(self.state, State::Preparing(_) | State::Running(_)) {
            return;
        }
        let mut faults: Vec<_> = self.current_faults().cloned().collect();
        if matches!(self.state, State::Running(_)) {
            faults.extend(
                self.network_faults().into_iter().chain(self.disagreement()).chain(self.saving_faults()),
            );
        } else if self.goal_is_reached() {
            return;
        }
        let Some(root) = faults.iter().map(|fault| fault.cause).min() else { return self.doubt(None) };
        let patience = match root {
            Cause::Link if faults.iter().all(|fault| fault.unreachable.is_empty()) || self.is_uneasy() => {
                SILENCE / 2
            }
            Cause::Link => ECHO,
            // What a flipped bit may have touched is not worth saving.
            Cause::Diverged if faults.iter().all(|fault| fault.cause != Cause::Corrupt) => LAST_SAVES,
            _ => Duration::ZERO,
        };
        self.doubt(Some(root));
        if let State::Running(run) = &self.state
            && self.now < run.doubted_since.unwrap_or(self.now) + patience
        {
            return;
        }
        self.end_generation();
        if root == Cause::Link {
            faults = faults.into_iter().map(|fault| self.with_both_ends(fault)).collect();
            self.judge_links(&mut faults);
        }
        for fault in faults.iter_mut().filter(|it| it.cause == Cause::Diverged && !self.setbacks.diverged) {
            fault.reason = format!("{SECOND_TRY}: {}", fault.reason);
        }
        faults.iter().for_each(|fault| self.note(fault.clone()));
        Stall::root_of(faults).into_iter().for_each(|root| self.judge(root));
    }

    /// Fails the run only for what has come back with no epoch saved in between. One bad machine can cause
    /// anything once, even a loss that is not finite.
    fn judge(&mut self, mut fault: Stall) {
        let spare = fault.machines.first().cloned().zip(self.spare());
        let setbacks = &mut self.setbacks;
        setbacks.corruptions += u32::from(fault.cause == Cause::Corrupt);
        if setbacks.corruptions > MOST_CORRUPTIONS {
            (setbacks.corruptions, fault.cause) = (0, Cause::Fatal);
        }
        match (fault.cause, spare) {
            (Cause::Diverged, _) if !setbacks.diverged => setbacks.diverged = true,
            (Cause::Fatal, Some((bad, spare))) if !setbacks.swapped => {
                setbacks.swapped = true;
                self.replace(&bad, spare);
            }
            (Cause::Diverged | Cause::Fatal, _) => {
                self.faults = vec![fault];
                self.enter(State::Failed);
            }
            (Cause::Disk, Some((bad, spare))) => self.judge_disk(&bad, spare),
            _ => {}
        }
    }

    /// A disk with room for the probe, but not for an epoch's work, is never unfit for long. Only an epoch clears it.
    fn judge_disk(&mut self, bad: &Machine, spare: Machine) {
        let since = *self.setbacks.refusing_since.entry(bad.clone()).or_insert(self.now);
        if self.informed && self.lineup().contains(bad) && self.now >= since + self.order.replace_after {
            self.setbacks.refusing_since.remove(bad);
            self.replace(bad, spare);
        }
    }

    /// Gives a spare the slot of a machine whose nodes cannot reach the others, although its agent can.
    fn judge_links(&mut self, faults: &mut [Stall]) {
        let links = &mut self.setbacks.links;
        faults.iter().for_each(|fault| links.note(self.now, &fault.machines));
        // The last to be noted is the one that is told, and it names the node at the far end.
        faults.sort_by_key(|fault| fault.machines.last().map(|far_end| links.count(far_end)));
        if let Some(spare) = self.spare()
            && let Some(suspect) =
                self.setbacks.links.take_suspect(self.now, self.order.replace_after, &self.promise.lineup)
        {
            self.replace(&suspect, spare);
        }
    }

    /// Adds to the fault of a link the machine at its far end.
    fn with_both_ends(&self, mut fault: Stall) -> Stall {
        if let (Cause::Link, &[peer], [_]) = (fault.cause, &*fault.unreachable, &*fault.machines) {
            let hosts =
                |machine: &&Machine| self.order.nodes_on(&self.promise.lineup, machine).contains(&peer);
            if let Some(host) = self.lineup().iter().find(hosts) {
                fault.reason = format!("{} (node {peer} is on {host})", fault.reason);
                fault.machines.push(host.clone());
            }
        }
        fault
    }

    /// Whether a machine has missed heartbeats, and so is about to be named for what the nodes have felt.
    pub(super) fn is_uneasy(&self) -> bool {
        let is_easy = |machine| {
            self.reports.heard_within(self.now, machine, REDIAL)
                && self.reports.get(machine).is_some_and(|report| !report.uneasy)
        };
        !self.lineup().iter().all(is_easy)
    }

    fn doubt(&mut self, cause: Option<Cause>) {
        if let State::Running(run) = &mut self.state {
            run.doubted_since = cause.map(|_| run.doubted_since.unwrap_or(self.now));
        }
    }

    /// The faults that agents have found in this generation.
    pub(super) fn current_faults(&self) -> impl Iterator<Item = &Stall> {
        self.reports.iter().filter_map(|(machine, _)| self.current(machine)).flat_map(|report| &report.faults)
    }

    /// Machines of the lineup that are silent, or else that cannot hear each other.
    pub(super) fn network_faults(&self) -> Option<Stall> {
        let (order, lineup) = (&self.order, &self.promise.lineup);
        let silence = self.reports.silence(self.now, order, lineup);
        silence.or_else(|| self.reports.deafness(self.now, |report| &report.deaf_to, order, lineup))
    }

    /// Those of `machines` whose disks refuse writes.
    pub(super) fn disk_faults<'a>(&self, machines: impl IntoIterator<Item = &'a Machine>) -> Vec<Stall> {
        let fault = |machine: &Machine| {
            let reason = format!(
                "the disk of {machine} refuses writes: {}",
                self.reports.get(machine)?.disk_trouble.as_ref()?
            );
            Some(Stall::of_machines(
                Cause::Disk,
                reason,
                vec![machine.clone()],
                &self.order,
                &self.promise.lineup,
            ))
        };
        machines.into_iter().filter_map(fault).collect()
    }

    /// What keeps epochs from being saved even though every node runs.
    fn saving_faults(&self) -> Vec<Stall> {
        let mut faults = self.disk_faults(self.lineup());
        let majority_can_write = 2 * faults.len() < self.lineup().len();
        if let Some(shortage) = self.shortage_of_keepers() {
            faults = shortage;
        } else if majority_can_write {
            faults.clear();
        }
        faults.extend(self.etcd_fault());
        faults
    }

    /// Why there are too few machines to take a copy, if there are.
    pub(super) fn shortage_of_keepers(&self) -> Option<Vec<Stall>> {
        let able = self.reports.iter().filter(|(_, report)| report.disk_trouble.is_none()).count();
        (able < self.order.copies).then(|| {
            let mut faults = self.disk_faults(self.reports.iter().map(|(machine, _)| machine));
            // A machine without a slot may have left long ago, and is not to blame for a disk that fails now.
            let mut absent = self.absent();
            absent.retain(|machine| faults.is_empty() || self.lineup().contains(machine));
            faults.extend(Stall::of_silence(absent, &self.order, &self.promise.lineup));
            faults
        })
    }

    pub(super) fn etcd_fault(&self) -> Option<Stall> {
        let (first, _) = self.etcd_failed?;
        (self.now >= first + SILENCE / 2)
            .then(|| Stall::new(Cause::Etcd, "etcd is unreachable, or has no quorum"))
    }

    /// Takes from a report what befell an earlier generation, so that the stall names everyone.
    pub(super) fn note_history(&mut self, report: &Report) {
        for lineup in [&report.promise.lineup, &report.witnessed.lineup] {
            if self.promise.lineup.learn(lineup) {
                self.highest = self.highest.max(lineup.since);
                self.end_generation();
            }
        }
        if matches!(self.state, State::Between(_) | State::Preparing(_)) && !self.goal_is_reached() {
            report.faults.iter().for_each(|fault| self.note(fault.clone()));
            if report.has_run && self.promise.generation == Ballot::default() {
                self.note(Stall::new(Cause::Coordinator, "the coordinator was lost"));
            }
        }
    }

    pub(super) fn note(&mut self, fault: Stall) {
        let fault = self.with_both_ends(fault);
        if !self.faults.contains(&fault) {
            self.faults.truncate(MOST_FAULTS - 1);
            self.faults.insert(0, fault);
        }
    }

    /// From here on nothing is committed, and nodes halt, until a new generation runs.
    pub(super) fn end_generation(&mut self) {
        match self.state {
            State::Running(_) => self.faults.clear(),
            State::Preparing(_) | State::Finished => {}
            State::Between(_) | State::Failed => return,
        }
        self.enter(State::Between(self.now + MOST_BACK_OFF.min(BACK_OFF * self.setbacks.generations)));
        self.setbacks.generations += 1;
    }
}
