//! When nodes start, when they must start again, and when a machine gives its slot to a spare.
//!
//! A stall alone ends nothing. A generation ends when state is known to be lost, or when a stall has outlasted
//! `replace_after_seconds` and ending it can help. Each start and each end is one compare-and-swap in etcd.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_base::timeouts::{FIRST_ELECTION, HEARTBEAT, LATE, REPLACE_AFTER, SILENCE};

use super::relapses::Relapses;
use super::roll_call::Ripe;
use super::{Coordinator, Generation, Request, Start};
use crate::failure_detector::unreachable;
use crate::{Cause, Epoch, Failure, Goal, Machine, NodesState, Phase, Remedy, Stall, Time, listed};

/// A node that fails by itself this often, with no epoch committed in between, will not do better next time.
pub(super) const MOST_STRIKES: u32 = 5;

/// Each generation that ends with nothing committed adds a fifth of a heartbeat to the pause before the next.
const LONGEST_BACK_OFF: u32 = 20;

/// What has gone wrong since an epoch was last committed. One bad machine can cause anything once.
#[derive(Debug, Default)]
pub(super) struct Setbacks {
    generations: u32,
    pub(super) relapses: Relapses,
    /// The generations that were given up because of their connections.
    cut_off: BTreeSet<u64>,
    /// The end of a cut that the run is to do without, since new connections have done no better.
    cut_end: Option<Machine>,
    /// Each failure of a connection, by the machine that gave up and its serial number there: when it was heard of,
    /// after how many starts, and the machine at the other end.
    damaged: BTreeMap<(Machine, u64), (Time, u32, Machine)>,
    /// The machines that were blamed whenever one was replaced, each with the generation.
    suspects: BTreeSet<(Machine, u64)>,
    /// The first generation whose loss was not finite, and when that showed.
    diverged: Option<(u64, Time)>,
    /// Since when nodes have kept failing for their disk. It is waited for like any other that refuses writes.
    disks_hopeless_since: Option<Time>,
    /// Whether a spare has been tried in place of a machine whose nodes kept failing.
    swapped: bool,
    is_swapping: bool,
    /// The machines that are overdue, and since when that has been so with no command attached.
    pub(super) short_of: Option<(Vec<Machine>, Time)>,
    /// Since when the nodes have not all been at work, if they ever were not.
    pub(super) hindered_since: Option<Time>,
    /// Why the run ends, once the nodes have been halted.
    fatal: Option<Stall>,
}

impl Coordinator {
    /// One look at the run, given what etcd holds.
    pub(super) fn step(&mut self, stored: Option<Generation>) -> Option<Request> {
        if stored.as_ref().is_some_and(|it| it.assignment > self.spec.id) {
            return None;
        }
        if self.run.phase == Phase::Failed {
            self.look_after_copies();
            return None;
        }
        (self.run.obstacle, self.run.overdue, self.run.dying) = Default::default();
        let is_followed = self.detector.present().any(|(_, it)| it.knows_log);
        self.run.is_unattended = !is_followed && matches!(self.spec.goal, Goal::Train(_));
        self.name_successors();
        let request = match stored.filter(|it| it.assignment == self.spec.id && it.id >= self.highest_heard())
        {
            None => Some(self.swap(self.newest_placement(), None)),
            Some(generation) if self.run.phase == Phase::Finished => self.note_leavers(&generation),
            Some(generation) => self.replace_overdue().or_else(|| match &generation.start {
                Some(start) => self.supervise(&generation, start),
                None => self.prepare(&generation).or_else(|| self.note_leavers(&generation)),
            }),
        };
        self.run.resizing = self.resizing();
        if self.run.generation > 0 {
            self.look_after_copies();
        }
        request
    }

    /// The agents remember generations that an etcd with an old or an empty disk does not.
    fn highest_heard(&self) -> u64 {
        self.detector.present().map(|(_, heartbeat)| heartbeat.highest_generation).max().unwrap_or(0)
    }

    fn newest_placement(&self) -> Vec<Machine> {
        let runs = self.detector.present().filter_map(|(_, heartbeat)| heartbeat.run.as_deref());
        runs.chain([&self.run]).max_by_key(|run| run.generation).unwrap_or(&self.run).placement.clone()
    }

    fn swap(&self, placement: Vec<Machine>, start: Option<Start>) -> Request {
        let from = self.stored.clone().flatten();
        let id =
            from.as_ref().map_or(0, |from| from.id).max(self.highest_heard()).max(self.run.generation) + 1;
        let departed = match start {
            Some(_) => self.absent().cloned().collect(),
            None => self.departed().to_vec(),
        };
        let (assignment, first_own) = (self.spec.id, None);
        let (left, joined) = (self.run.left.clone(), self.joined());
        let earlier_failure = || self.own_generation()?.failure.clone();
        let failure = self.setbacks.fatal.clone().or_else(earlier_failure).filter(|_| start.is_none());
        Request::Swap {
            from,
            to: Generation { id, assignment, placement, start, departed, left, joined, first_own, failure },
        }
    }

    /// Keeps etcd told of the spares that come and go. After a blackout, nothing else says whom to wait for.
    fn note_spares(&self, generation: &Generation) -> Option<Request> {
        let needs_nobody = self.now >= self.born + SILENCE
            && self.detector.is_quiet_for(LATE)
            && self.copies_of(self.released()) >= self.spec.copies;
        let (departed, joined) = (self.absent().cloned().collect(), self.joined());
        (needs_nobody && (&departed, &joined) != (&generation.departed, &generation.joined)).then(|| {
            Request::Swap {
                from: Some(generation.clone()),
                to: Generation { departed, left: self.run.left.clone(), joined, ..generation.clone() },
            }
        })
    }

    /// While nothing is trained, only a machine that has left with notice is known to have no part in any later epoch.
    fn note_leavers(&self, generation: &Generation) -> Option<Request> {
        let latest = self.commit_log.latest().filter(|it| Some(it.epoch) >= self.run.saved)?;
        let has_departed = |it: &&Machine| self.has_left(it) || generation.departed.contains(it);
        let departed = Vec::from_iter(self.absent().filter(has_departed).cloned());
        let is_due = self.now >= self.born + SILENCE
            && departed != generation.departed
            && self.has_every_record()
            && self.is_durable(latest.epoch);
        is_due.then(|| Request::Swap {
            from: Some(generation.clone()),
            to: Generation {
                departed,
                left: self.run.left.clone(),
                joined: self.joined(),
                ..generation.clone()
            },
        })
    }

    /// From here on nothing is committed, and the nodes halt.
    fn end(&self) -> Option<Request> {
        Some(self.swap(self.run.placement.clone(), None))
    }

    /// Commits what the running generation computes, for as long as all of its state is there.
    fn supervise(&mut self, generation: &Generation, start: &Start) -> Option<Request> {
        let slots = generation.placement.iter().zip(&start.incarnations);
        let changed = slots.filter_map(|(machine, then)| {
            self.detector
                .last_heartbeat(machine)
                .filter(|now| now.incarnation != *then)
                .map(|now| (now, then))
        });
        let changed: Vec<_> = changed.collect();
        let failures = changed.iter().flat_map(|(now, then)| {
            now.failures
                .iter()
                .filter(|failure| failure.serial > then.failures)
                .map(|failure| failure.stall.clone())
        });
        let disagreement = self.disagreement();
        // A flipped bit can make any number overflow, so an overflow counts only if it is the root.
        let root = failures.chain(disagreement.clone()).min_by_key(|stall| stall.cause);
        let is_lost = !changed.is_empty() || disagreement.is_some();
        self.run.fault = disagreement.map(|stall| (generation.id, stall)).or(self.run.fault.take());
        match root.filter(|root| root.cause == Cause::Diverged) {
            Some(root) => match *self.setbacks.diverged.get_or_insert((generation.id, self.now)) {
                // Epochs that were finished before the overflow get a moment to be saved.
                (first, seen) if first == generation.id && self.now < seen + 2 * HEARTBEAT => {}
                (first, _) => {
                    self.setbacks.fatal = (first != generation.id).then_some(root);
                    return self.end();
                }
            },
            None if is_lost => return self.end(),
            None => {}
        }
        let Goal::Train(training) = self.spec.goal else {
            let is_done = |machine| self.current(machine).is_some_and(|it| it.nodes == NodesState::Done);
            // The predictions stay in the outboxes for as long as the generation does.
            if generation.placement.iter().all(is_done) {
                self.run.phase = Phase::Finished;
            }
            return None;
        };
        // A backup of etcd may have a generation that others have since ended.
        if !self.run.knows_latest && self.is_blind() {
            return self.end().filter(|_| self.now >= self.born + SILENCE);
        }
        self.run.obstacle = self.lack_of_room();
        let commit = self.commit_epochs(generation, &training);
        let last = self.commit_log.latest().filter(|last| self.ends_the_run(last, &training));
        let is_over = last.is_some_and(|last| last.epoch == self.released());
        if is_over || self.is_overtaken(start) {
            self.end()
        } else {
            commit.or_else(|| self.note_spares(generation)).or_else(|| self.note_leavers(generation))
        }
    }

    /// Gives a spare the slot of a machine that has held the run up for too long, or whose nodes keep failing.
    fn replace_overdue(&mut self) -> Option<Request> {
        let is_running = matches!(self.run.phase, Phase::Running { .. });
        // Between two starts there is no work in hand that a longer wait could save.
        let least = self.spec.replace_after.unwrap_or(REPLACE_AFTER);
        let patience = SILENCE + if is_running { self.spec.patience(&self.commit_log) } else { least };
        if self.run.phase == Phase::Finishing || self.spec.goal == Goal::Rest {
            return None;
        }
        if let Some(placement) = self.succession() {
            return Some(self.swap(placement, None));
        }
        let mut stalls = self.detector.diagnose(&self.spec, &self.run.placement, patience);
        let missed = self.missed_for(patience);
        stalls.extend(unreachable(&self.spec, &self.run.placement, &missed));
        stalls.retain(|_| self.detector.is_calm_for(SILENCE));
        // An agent replaces a frozen process by itself.
        stalls.retain(|stall| matches!(stall.cause, Cause::Machine | Cause::Disk));
        stalls.extend(self.overdue_cuts(patience));
        let damage = self.overdue_damage(least);
        let is_damaged = damage.is_some();
        stalls.extend(damage);
        self.run.dying = self.setbacks.relapses.dying(self.now, least, &self.run.placement);
        let killed =
            |it| Stall::new(Cause::Machine, format!("processes of {it} keep being killed")).blaming([it]);
        stalls.extend(self.run.dying.iter().map(killed));
        let hopeless = self.hopeless_failure();
        let is_fatal = |stall: &Stall| !stall.cause.can_pass();
        let worth_a_swap =
            |stall: &&Stall| stall.cause != Cause::Dataset && !(is_fatal(stall) && self.setbacks.swapped);
        let culprits =
            stalls.iter().chain(hopeless.iter().filter(worth_a_swap)).flat_map(|stall| &stall.machines);
        let host = self.run.coordinator.as_ref().map(|(host, _)| host);
        let culprits = Vec::from_iter(culprits.filter(|it| self.run.placement.contains(it)));
        // Either end of a cut may be at fault. One that was an end of the last cut too is the likelier.
        let swaps = culprits.iter().filter_map(|&it| Some((it, self.spare_for(it)?)));
        let swap = swaps.min_by_key(|&(it, _)| (Reverse(self.setbacks.suspicion(it)), Some(it) == host));
        if let Some((culprit, spare)) = swap {
            let successor = |machine: &Machine| if machine == culprit { spare } else { machine }.clone();
            let placement = self.run.placement.iter().map(successor).collect();
            self.setbacks.suspects.extend(culprits.iter().map(|&it| (it.clone(), self.run.generation)));
            self.setbacks.is_swapping = hopeless.is_some();
            let listeners = std::mem::take(&mut self.setbacks.damaged).into_keys().filter(|_| is_damaged);
            self.setbacks.suspects.extend(listeners.map(|(machine, _)| (machine, self.run.generation)));
            return Some(self.swap(placement, None));
        }
        // A disk may have room for the probe and none for the work.
        let hopeless_disks = Vec::from_iter(self.hopeless_disks());
        let since = &mut self.setbacks.disks_hopeless_since;
        *since = hopeless_disks.first().map(|_| since.unwrap_or(self.now));
        stalls.extend(
            hopeless_disks.into_iter().filter(|_| since.is_some_and(|since| self.now >= since + least)),
        );
        match hopeless.filter(is_fatal) {
            // No command has planned for the nodes to be where they are, so it may be only that which they fail for.
            Some(failure) if failure.cause == Cause::Process && self.spec.has_shrunk() => {
                stalls.push(failure)
            }
            Some(failure) => {
                let reason = format!("{}. That happened {MOST_STRIKES} times in a row", failure.reason);
                self.setbacks.fatal = Some(Stall { reason, ..failure });
            }
            None => {}
        }
        // New connections may do better. For a machine or a disk, the work in hand is kept in case it comes back.
        let (cuts, lost): (Vec<_>, Vec<_>) =
            stalls.into_iter().partition(|stall| stall.cause == Cause::Network);
        self.note_lasting_cut(patience);
        // One that was only restarted is back by now.
        let is_gone = |it: &&Machine| {
            self.is_dead(it) || (self.has_left(it) && self.detector.unheard_for(it) >= SILENCE)
        };
        let gone = self
            .run
            .placement
            .iter()
            .filter(|it| is_gone(it) || self.setbacks.cut_end.as_ref() == Some(it))
            .cloned();
        self.run.overdue =
            Vec::from_iter(BTreeSet::from_iter(lost.into_iter().flat_map(|it| it.machines).chain(gone)));
        self.end().filter(|_| is_running && (!cuts.is_empty() || self.setbacks.fatal.is_some()))
    }

    /// Cuts, and a standstill that nothing explains. Both get longer at each try, or nodes that are only slow would start
    /// again for ever.
    fn overdue_cuts(&mut self, patience: Duration) -> Vec<Stall> {
        let tries = 1 + self.setbacks.cut_off.range(..self.run.generation).count() as u32;
        let mut cuts = self.detector.diagnose(&self.spec, &self.run.placement, patience * tries);
        cuts.retain(|stall| stall.cause == Cause::Network && self.detector.is_calm_for(SILENCE));
        if self.detector.still_for() >= patience * tries
            && self.run.placement.iter().all(|machine| self.current(machine).is_some())
            && self.detector.is_quiet_for(patience)
            && self.refused.is_none()
            && self.hopeless_failure().is_none()
            && matches!(self.run.phase, Phase::Preparing { .. } | Phase::Running { .. })
        {
            let mut stall = self.detector.standstill(&self.spec, &self.run.placement);
            // What holds all machines up is the fault of none.
            if stall.machines.len() == self.run.placement.len() {
                stall.machines.clear();
            }
            cuts.push(Stall { cause: Cause::Network, ..stall });
        }
        self.setbacks.cut_off.extend(cuts.first().map(|_| self.run.generation));
        cuts
    }

    /// Picks one end of a cut that has outlasted a generation. It stays overdue until all nodes have their links.
    fn note_lasting_cut(&mut self, patience: Duration) {
        if self.setbacks.cut_off.range(..self.run.generation).next().is_none() {
            return;
        }
        let is_linked = |machine| self.current(machine).is_some_and(|it| it.nodes == NodesState::Running);
        if self.run.placement.iter().all(is_linked)
            && self.detector.is_quiet_for(LATE)
            && self.now >= self.since + SILENCE
        {
            self.setbacks.cut_end = None;
        } else if self.setbacks.cut_end.as_ref().is_none_or(|it| !self.run.placement.contains(it))
            && self.detector.is_calm_for(SILENCE)
            && self.now >= self.since + patience
        {
            let host = self.run.coordinator.as_ref().map(|(host, _)| host);
            let stalls = self.detector.diagnose(&self.spec, &self.run.placement, patience).into_iter();
            let ends = stalls.filter(|it| it.cause == Cause::Network).flat_map(|it| it.machines);
            self.setbacks.cut_end = ends.filter(|it| self.run.placement.contains(it)).min_by_key(|it| {
                (Reverse(self.setbacks.suspicion(it)), self.spec.machines.contains(it), Some(it) == host)
            });
        }
    }

    /// Blames the machine that is an end of the most failed connections, once those have ended one generation after
    /// another for `patience`. Between two, it is the one that was suspected before, or else whose words came damaged.
    ///
    /// The peers of a node that gives up may end the generation before its own word has come, so any word counts.
    fn overdue_damage(&mut self, patience: Duration) -> Option<Stall> {
        for machine in &self.run.placement {
            let failures = self.detector.get(machine).into_iter().flat_map(|it| &it.failures);
            for Failure { serial, stall, .. } in failures.filter(|it| it.stall.cause == Cause::Network) {
                let peer =
                    stall.unreachable.first().and_then(|&it| self.spec.host_of(&self.run.placement, it));
                let Some(speaker) = peer else { continue };
                let heard = (self.now, self.setbacks.generations, speaker.clone());
                self.setbacks.damaged.entry((machine.clone(), *serial)).or_insert(heard);
            }
        }
        let damaged = &self.setbacks.damaged;
        let times = || damaged.values().map(|&(at, ..)| at);
        let starts = BTreeSet::from_iter(damaged.values().map(|&(_, start, _)| start));
        let is_overdue = starts.len() >= MOST_STRIKES as usize && times().max()? >= times().min()? + patience;
        let blame = |machine: &&Machine| {
            let spoke = damaged.values().filter(|(.., speaker)| speaker == *machine).count();
            let listened = damaged.keys().filter(|(listener, _)| listener == *machine).count();
            (spoke + listened, self.setbacks.suspicion(machine), spoke)
        };
        let culprit = self.run.placement.iter().filter(|_| is_overdue).max_by_key(blame)?;
        Some(
            Stall::new(Cause::Machine, format!("the connections of {culprit} keep failing"))
                .blaming([culprit]),
        )
    }

    fn hopeless_disks(&self) -> impl Iterator<Item = Stall> {
        let failures =
            self.run.placement.iter().filter_map(|it| self.detector.get(it)).flat_map(|it| &it.failures);
        let hopeless = failures.filter(|it| it.strikes >= MOST_STRIKES && it.stall.cause == Cause::Disk);
        hopeless.map(|failure| failure.stall.clone())
    }

    fn hopeless_failure(&self) -> Option<Stall> {
        let failures =
            self.run.placement.iter().filter_map(|machine| self.current(machine)).flat_map(|it| &it.failures);
        failures.filter(|Failure { strikes, .. }| *strikes >= MOST_STRIKES).map(|it| it.stall.clone()).next()
    }

    /// Between two starts: finds the newest epoch, and starts the nodes from it or finishes the run.
    fn prepare(&mut self, generation: &Generation) -> Option<Request> {
        self.run.phase = Phase::Waiting;
        if let Some(fatal) = self.setbacks.fatal.clone() {
            if generation.failure.is_none() {
                return self.end();
            }
            // The nodes may have failed too soon to declare the epoch that they started from.
            let last = self.commit_log.latest().map(|it| it.epoch).filter(|&it| self.is_durable(it));
            self.run.saved = self.run.saved.max(last);
            self.fail(fatal);
            return None;
        }
        self.learn_commit_log()?;
        // A `stratum train` that finds no coordinator cannot see the failure, and only follows. That too asks for another try.
        if generation.failure.is_some() && self.run.is_unattended {
            self.setbacks.fatal = generation.failure.clone().filter(|_| self.now >= self.born + SILENCE);
            return None;
        }
        match (self.spec.goal, self.commit_log.latest().map(|latest| latest.epoch)) {
            (Goal::Rest, None) => self.run.phase = Phase::Finished,
            (Goal::Rest, Some(last)) => self.finish(last),
            (_, None) => {
                let reason = "the initial weights have not come from `stratum train`; run it again";
                let is_unserved = self.copies_of(0) == 0
                    && self.now >= self.since + FIRST_ELECTION
                    && self.detector.still_for() >= SILENCE;
                self.run.obstacle = is_unserved.then(|| Stall::new(Cause::Dataset, reason));
                return self.commit_initial(generation);
            }
            (Goal::Predict(epoch), _) => return self.choose_base(epoch).and_then(|base| self.start(base)),
            (Goal::Train(training), Some(last)) => {
                let (base, ends) = (self.choose_base(last)?, self.commit_log.latest()?.ends(&training));
                let goal = self.run.saved.unwrap_or(0).max(last);
                let best = self.spec.leave.as_ref().and_then(|it| it.best_for(&training));
                // With its record lost too, an epoch is made again only if the job saves it.
                let mut unrecorded =
                    best.into_iter().chain([goal]).filter(|&epoch| last < epoch && epoch <= goal);
                let refusal = match unrecorded.find(|&epoch| !training.cadence.saves(epoch)) {
                    _ if base == goal && ends => {
                        self.finish(last);
                        return None;
                    }
                    _ if base < goal && training.cadence.epochs < goal => {
                        format!(
                            "the run had saved {goal} epochs; to redo them, set `epochs` to at least {goal}"
                        )
                    }
                    _ if ends && !training.cadence.saves(last) => {
                        format!("the run ended at epoch {last}; to redo it, set `save_every` to 1")
                    }
                    Some(lost) => format!(
                        "the run keeps epoch {lost}, which this job would not save; to redo it, set `save_every` to 1"
                    ),
                    None => {
                        match best.filter(|&it| last < it && it <= goal && !training.cadence.evaluates(it)) {
                            Some(best) => format!(
                                "the run's best epoch is {best}, which this job would not evaluate; to redo it, set `eval_every` to {best}"
                            ),
                            None => return self.start(base),
                        }
                    }
                };
                self.fail(Stall::new(Cause::Corrupt, refusal));
            }
        }
        None
    }

    pub(super) fn fail(&mut self, why: Stall) {
        (self.run.phase, self.run.obstacle) = (Phase::Failed, Some(why));
    }

    /// Starts the nodes from `base`, once every machine has caught up and has them waiting.
    fn start(&mut self, base: Epoch) -> Option<Request> {
        self.run.phase = Phase::Preparing { base };
        self.await_rivals()?;
        let ready = |machine| {
            let heartbeat =
                self.current(machine).filter(|it| it.stored.synced == self.commit_log.next_epoch())?;
            (heartbeat.nodes == NodesState::Ready(base)).then_some(heartbeat.incarnation)
        };
        let incarnations = self.run.placement.iter().map(ready).collect::<Option<_>>()?;
        let rested = self.now >= self.since + HEARTBEAT / 5 * self.setbacks.generations.min(LONGEST_BACK_OFF);
        // A run that has resumed should outlive the next loss, so a new member of etcd gets a moment to catch up.
        let is_changing = |machine| self.current(machine).is_some_and(|it| it.etcd_is_changing);
        let awaits_etcd = self.now < self.since + SILENCE && self.run.placement.iter().any(is_changing);
        if !rested || awaits_etcd || !self.is_durable(base) {
            return None;
        }
        // Nodes that train declare their base over their links, as any other epoch. A link may still be cut.
        if (base == 0 || !matches!(self.spec.goal, Goal::Train(_))) && !self.declare_between_starts(base) {
            return None;
        }
        let known = self.commit_log.next_epoch().max(self.run.saved.unwrap_or(0) + 1);
        let is_skipped =
            |&epoch: &Epoch| matches!(self.spec.goal, Goal::Train(it) if !it.cadence.saves(epoch));
        let foremost =
            self.commit_log.latest().into_iter().flat_map(|it| it.best_epoch().into_iter().chain([it.epoch]));
        let also_saves = foremost.filter(|&epoch| epoch > base).filter(is_skipped).collect();
        Some(self.swap(self.run.placement.clone(), Some(Start { base, known, also_saves, incarnations })))
    }

    /// Before a new etcd commits anything, too few machines must be left to the old one for it to commit any more.
    ///
    /// A machine that answered when the etcd was founded may have been cut off since. One that is heard here has left.
    fn await_rivals(&mut self) -> Option<()> {
        let rivals = self.rivals();
        if rivals.is_empty() {
            return Some(());
        }
        let reason =
            format!("{} do not answer, and are enough to be training this run beyond a cut", listed(&rivals));
        let remedy = Remedy::RuleOutSplit { gone: rivals.iter().copied().cloned().collect() };
        let stall = Stall::new(Cause::Machine, reason).blaming(rivals).offering([remedy]);
        self.run.obstacle = Some(stall).filter(|_| self.now >= self.born + SILENCE);
        None
    }

    /// The machines that may still follow the old etcd, if they are enough to train.
    pub(super) fn rivals(&self) -> Vec<&Machine> {
        let given_up = self.spec.leave.iter().flat_map(|leave| &leave.without).chain(&self.spec.gone);
        let excused = BTreeSet::from_iter(given_up.chain(self.detector.known()));
        let rivals = Vec::from_iter(self.spec.rivals.iter().filter(|machine| !excused.contains(machine)));
        let are_too_few = rivals.len() < self.spec.earlier_slots.unwrap_or(usize::MAX);
        let is_moot = are_too_few || !self.recovered.is_empty() || !matches!(self.spec.goal, Goal::Train(_));
        if is_moot { Vec::new() } else { rivals }
    }

    /// Declares an epoch saved that an earlier generation has committed. Returns whether it is.
    fn declare_between_starts(&mut self, epoch: Epoch) -> bool {
        let is_declared = epoch <= self.run.saved.unwrap_or(0)
            || (self.is_durable(epoch)
                && self.confirm(Ripe { recorded: epoch, copied: 0 }).recorded == epoch);
        self.run.saved = self.run.saved.max(is_declared.then_some(epoch));
        is_declared
    }

    /// Declares the goal reached, once the last epoch is durable and the copies are in order.
    fn finish(&mut self, last: Epoch) {
        if self.spec.goal != Goal::Rest && !self.declare_between_starts(last) {
            return;
        }
        self.run.phase = Phase::Finishing;
        self.look_after_copies();
        let is_tidy =
            (std::mem::take(&mut self.tasks).is_empty() && self.may_repair()) || self.spec.goal == Goal::Rest;
        if self.is_durable(last) && (is_tidy || self.now >= self.since + self.spec.patience(&self.commit_log))
        {
            (self.run.saved, self.run.phase) = (self.run.saved.max(Some(last)), Phase::Finished);
        }
    }
}

impl Setbacks {
    pub(super) fn suspicion(&self, machine: &Machine) -> usize {
        self.suspects.iter().filter(|(suspect, _)| suspect == machine).count()
    }

    /// An epoch was committed. An overflow in a later epoch of the same generation is still to be dealt with.
    pub(super) fn clear(&mut self, generation: u64) {
        *self = Self { diverged: self.diverged.filter(|&(of, _)| of == generation), ..Self::default() };
    }

    /// The generation has changed, and this is whether nodes run in the new one.
    pub(super) fn note_swap(&mut self, is_start: bool) {
        self.generations += u32::from(is_start);
        self.swapped |= std::mem::take(&mut self.is_swapping);
    }
}
