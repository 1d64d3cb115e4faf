//! What the user is told: each saved epoch once and in order, each stall in time, and no epoch inside a stall.
//!
//! The monitor runs in the submitter, and hears every agent directly. It decides nothing about the run.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::timeouts::{FIRST_ELECTION, HEARTBEAT, LATE, SILENCE, STANDSTILL};

use crate::paused::PausedRun;
use crate::{
    Cause, CommitLog, Epoch, Failure, FailureDetector, GenerationId, Goal, Heartbeat, Location, Machine,
    NodesState, Part, Phase, Record, Remedy, RunSpec, RunState, Stall, Time, listed,
};

/// How old the coordinator's word may be when it has come by way of another machine.
const FRESH: Duration = HEARTBEAT.saturating_mul(3);

/// Something to tell the user.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// An epoch is saved.
    Saved(Record),
    /// Training has stopped, or there is more to say of why.
    Stalled(Stall),
    /// Training goes on after this epoch.
    Resumed(Epoch),
    /// A machine has restored its bad or missing copy of this epoch.
    Repaired(Epoch, Machine),
    /// The goal is reached, and this is the last record.
    Finished(Record),
    /// The run cannot go on.
    Failed(Stall),
}

/// How much the user has been told.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Told {
    /// Whether anything was.
    pub anything: bool,
    /// The last saved epoch.
    pub epoch: Epoch,
    /// Whether the last word was of a stall.
    pub stalled: bool,
}

/// The last that was told of the present stall.
#[derive(Debug)]
struct Report {
    stall: Stall,
    /// The root of what had then been silent for long enough to stall the run by itself.
    root: Option<Cause>,
    /// The monitor's own remedy, and what the coordinator said.
    advice: (Option<Remedy>, Option<Stall>),
    /// The latest epoch that was saved by then.
    saved: Epoch,
    /// When it was last found to hold.
    at: Time,
}

/// Follows one assignment at a time.
#[derive(Debug, Default)]
pub struct Monitor {
    spec: RunSpec,
    /// The run that `spec` interrupts, if that is a pass.
    paused: Option<PausedRun>,
    born: Time,
    /// The submitter's host, if it can tell.
    location: Option<Location>,
    detector: FailureDetector,
    /// The machines that are not heard, and whose agents' ports take calls.
    listening: BTreeSet<Machine>,
    commit_log: CommitLog,
    /// The record that each machine was last found to lack, and the one that it has next.
    gaps: BTreeMap<Machine, (Epoch, Record)>,
    /// The record that the log of a failed run waits for, and since when.
    awaited: Option<(Epoch, Time)>,
    /// The newest word of any coordinator.
    run: Option<Arc<RunState>>,
    /// The first word that nodes run, of a coordinator that had just been heard.
    first_running: Option<Arc<RunState>>,
    placement: Vec<Machine>,
    /// The latest epoch that any coordinator has called saved, and the latest that no command can miss any more.
    published: Epoch,
    saved: Epoch,
    /// What was saved when it found the run under way, or 0 if it saw the start. An earlier command may have told of
    /// all that, in a log that this disk no longer has.
    found: Option<Epoch>,
    /// The latest record that a machine had before any coordinator spoke to it.
    held: Epoch,
    /// Whether the user may have been told of more than `told` says, until it has said that the run has resumed.
    log_may_be_old: bool,
    /// Until then etcd and the coordinator are not missed, unless they have been heard.
    starting_until: Time,
    /// When each machine was last heard to be making its nodes' links.
    joining_at: BTreeMap<Machine, Time>,
    /// When the submitter's own work for the run last moved.
    moved_at: Time,
    /// Failures and repairs that have been heard of, and not yet told.
    failures: Vec<Stall>,
    repairs: Vec<Event>,
    /// The generation that was last seen to run, and when another was first heard of.
    running: Option<GenerationId>,
    restarting_since: Option<Time>,
    told: Told,
    last_report: Option<Report>,
    has_rolled_back: bool,
    ended: bool,
}

impl Monitor {
    /// Follows `spec`, for a user who has been `told` so much.
    pub fn new(now: Time, spec: RunSpec, told: Told) -> Self {
        Self {
            placement: spec.machines.clone(),
            spec,
            born: now,
            detector: FailureDetector::new(now),
            log_may_be_old: true,
            starting_until: now,
            moved_at: now,
            told,
            ..Self::default()
        }
    }

    /// The same monitor, knowing which host it is on.
    pub fn at(self, location: Option<Location>) -> Self {
        Self { location, ..self }
    }

    /// Turns to the next assignment. What is silent has been so for as long as it was, so that no change of assignment
    /// puts off a report.
    pub fn succeed(self, now: Time, spec: RunSpec, told: Told) -> Self {
        let Self { mut detector, commit_log, last_report, log_may_be_old, location, .. } = self;
        detector.heartbeats_mut().for_each(forget_assignment);
        let paused = match (self.spec.goal, spec.goal) {
            (Goal::Predict(_), Goal::Predict(_)) => self.paused.map(PausedRun::again),
            (_, Goal::Predict(_)) => Some(PausedRun::new(RunSpec { machines: self.placement, ..self.spec })),
            _ => None,
        };
        let found = self.running.map(|_| 0);
        Self {
            detector,
            commit_log,
            last_report,
            paused,
            found,
            log_may_be_old,
            location,
            ..Self::new(now, spec, told)
        }
    }

    /// The log is known to have all that the user was ever told.
    pub fn trust_log(&mut self) {
        self.log_may_be_old = false;
    }

    /// etcd has only just been founded, so it and the coordinator get time to start.
    pub fn await_first_election(&mut self) {
        self.starting_until = self.born + FIRST_ELECTION;
    }

    /// The submitter's own work has moved, as on the initial weights that the machines wait for.
    pub fn on_progress(&mut self, now: Time) {
        self.moved_at = now;
    }

    /// The machines have done their part, so only the submitter's own work can move. Returns the stall, if it does not.
    pub fn await_submitter(&mut self, now: Time) -> Option<Event> {
        let is_news = now >= self.moved_at + STANDSTILL && !self.told.stalled;
        self.told.stalled |= is_news;
        let reason = "no work moves in this command, which waits for the nodes' results, a disk or a dataset";
        is_news.then(|| Event::Stalled(Stall::new(Cause::Process, reason)))
    }

    /// Whether the run is stalled, or anything is late.
    pub fn is_troubled(&self) -> bool {
        self.told.stalled || !self.detector.is_quiet_for(HEARTBEAT)
    }

    /// Takes in since when nodes' ports, which once answered the submitter, have not.
    pub fn on_calls(&mut self, unanswered: BTreeMap<SocketAddr, Time>) {
        self.detector.unanswered = unanswered;
    }

    /// Whether `machine` is late while the run does not train, so that a stall may soon advise giving it up.
    pub fn misses(&self, machine: &Machine) -> bool {
        self.detector.unheard_for(machine) >= LATE
            && (self.is_troubled() || !matches!(self.phase(), Phase::Running { .. }))
    }

    /// Takes in which machines that are not heard have an agent that still takes calls.
    pub fn on_listening(&mut self, machines: BTreeSet<Machine>) {
        self.listening = machines;
    }

    /// Takes in where the nodes last were, for as long as no coordinator says.
    pub fn recall_placement(&mut self, placement: Vec<Machine>) {
        self.placement = placement;
    }

    /// Notes that `machine` has started a node, and returns the number by which the user is to know that.
    ///
    /// A machine may load nodes before it learns that they have moved, or belong to an earlier plan. Those get none.
    pub fn announce(&mut self, machine: &Machine, node: NodeId) -> Option<NodeId> {
        let is_current = self.detector.last_heartbeat(machine)?.assignment == self.spec.id
            && self.spec.host_of(&self.placement, node) == Some(machine);
        is_current.then(|| self.paused.as_mut().map_or(node, |paused| paused.announce(machine, node)))
    }

    /// Takes in an agent's heartbeat.
    pub fn hear(&mut self, now: Time, machine: &Machine, mut heartbeat: Heartbeat) {
        self.commit_log.extend(&heartbeat.records);
        self.spec.hear_of_returns(machine, &heartbeat);
        if heartbeat.assignment != self.spec.id {
            // A machine that never takes the assignment up is as good as unreachable.
            if now >= self.born + FIRST_ELECTION && self.detector.last_heartbeat(machine).is_some() {
                return;
            }
            forget_assignment(&mut heartbeat);
            heartbeat.still_for = now.saturating_sub(self.born);
        }
        self.excuse_busy_links(now, machine, &mut heartbeat);
        if heartbeat.run.is_none() && self.placement.contains(machine) {
            self.found.get_or_insert(0);
            self.held = self.held.max(heartbeat.stored.known.saturating_sub(1));
        }
        if let Some(run) = &heartbeat.run {
            let is_fresh = heartbeat.silence_of(&Part::Coordinator).is_zero();
            self.hear_coordinator(run, is_fresh);
            self.starting_until = self.starting_until.min(now + LATE);
        } else if now < self.starting_until {
            heartbeat.silences.retain(|(part, _)| !matches!(part, Part::Etcd | Part::Coordinator));
        }
        let before = self.detector.last_heartbeat(machine);
        let is_same_agent = match before {
            Some(before) => before.incarnation.agent == heartbeat.incarnation.agent,
            None => !self.has_restarted_unheard(machine, &heartbeat),
        };
        if !is_same_agent && self.placement.contains(machine) {
            let stall = Stall::new(Cause::Machine, format!("machine {machine} restarted"));
            self.failures.push(stall.blaming_whole(&[machine], &self.spec, &self.placement));
        }
        // What a machine lists when it is first heard is old news.
        let repairs_of =
            |heartbeat: &Heartbeat| heartbeat.stored.repaired.last().map_or(0, |&(count, _)| count);
        let known = before.unwrap_or(&heartbeat);
        let (failures, repairs) =
            if is_same_agent { (known.incarnation.failures, repairs_of(known)) } else { (0, 0) };
        // The nodes of a spare hold nothing up.
        let is_spare = heartbeat.run.as_ref().is_some_and(|run| run.is_successor(machine));
        let failures = heartbeat.failures.iter().filter(|failure| failure.serial > failures && !is_spare);
        // A damaged frame may be the fault of either end.
        let with_both_ends = |Failure { stall, .. }: &Failure| {
            let hosts = stall.unreachable.iter().filter_map(|&node| self.spec.host_of(&self.placement, node));
            stall.clone().blaming(hosts)
        };
        self.failures.extend(failures.map(with_both_ends));
        let repairs = heartbeat.stored.repaired.iter().filter(|&&(count, _)| count > repairs);
        self.repairs.extend(repairs.map(|&(_, epoch)| Event::Repaired(epoch, machine.clone())));
        self.detector.hear(now, machine, heartbeat);
    }

    /// Whether the first heartbeat of a machine is of a later agent than the one whose nodes were found running. That one
    /// had made them ready in the generation before.
    ///
    /// Nodes of an earlier assignment are never found running. But in a run that is under way, an agent that has records
    /// and is younger than this listener has restarted too.
    fn has_restarted_unheard(&self, machine: &Machine, heartbeat: &Heartbeat) -> bool {
        let awaited = self.detector.unheard_for(machine);
        let is_younger = heartbeat.uptime.is_some_and(|it| it < awaited && awaited < SILENCE);
        let is_under_way = || self.detector.present().any(|(_, it)| it.highest_generation > 0);
        (is_younger && heartbeat.stored.known > 0 && is_under_way())
            || self.first_running.as_ref().is_some_and(|run| {
                run.placement.contains(machine)
                    && heartbeat
                        .first_generation
                        .map_or(heartbeat.run.is_none(), |first| first >= run.generation)
            })
    }

    /// A link that waits for its turn is not cut. At a start, its silence counts from when either end last made another.
    /// Later, on a crowded network, one connection may starve for seconds while others flow, and that may be etcd's.
    fn excuse_busy_links(&mut self, now: Time, machine: &Machine, heartbeat: &mut Heartbeat) {
        self.joining_at.extend(heartbeat.is_joining.then(|| (machine.clone(), now)));
        match heartbeat.silence_of(&Part::Etcd) >= LATE {
            true => self.detector.miss_etcd.insert(machine.clone()),
            false => self.detector.miss_etcd.remove(machine),
        };
        heartbeat.silences.retain_mut(|(part, length)| {
            if let Part::Link(node, _) = *part {
                let ends = self.spec.host_of(&self.placement, node).into_iter().chain([machine]);
                let since = ends.filter_map(|end| self.joining_at.get(end)).max();
                // A machine says that it is joining for this long after its last link was made.
                match since.map(|&at| now.saturating_sub(at)) {
                    Some(ago) if ago < LATE => return false,
                    Some(ago) => *length = (*length).min(ago + LATE),
                    None => {}
                }
            }
            !matches!(part, Part::Link(..) | Part::Peer(_) | Part::Etcd)
                || !heartbeat.is_exchanging
                || *length >= STANDSTILL
        });
    }

    fn hear_coordinator(&mut self, run: &Arc<RunState>, is_fresh: bool) {
        self.published = self.published.max(run.saved.unwrap_or(0));
        // Commands give whatever is committed between generations, and so a generation's base.
        let certain = if let Phase::Running { base, .. } = run.phase { base } else { Epoch::MAX };
        self.saved = self.saved.max(run.saved.unwrap_or(0).min(certain));
        self.found = self.found.or(run.saved.filter(|_| is_fresh));
        if is_fresh && matches!(run.phase, Phase::Running { .. }) {
            self.first_running.get_or_insert_with(|| run.clone());
        }
        if let Some(newest) = self.run.as_ref().filter(|newest| newest.version() >= run.version()) {
            // After a blackout the numbers may start lower again. No machine then remembers the last coordinator.
            let remembers = |(_, it): (_, &Heartbeat)| {
                it.run.as_ref().is_some_and(|it| it.coordinator == newest.coordinator)
            };
            if !is_fresh || run.coordinator == newest.coordinator || self.detector.present().any(remembers) {
                return;
            }
        }
        if let Some(before) = self.run.replace(run.clone()) {
            let lost = before.coordinator.as_ref().filter(|_| before.coordinator != run.coordinator);
            // A machine that is silent takes its coordinator with it, and is told of by itself.
            let lost = lost.filter(|(host, _)| {
                self.detector.unheard_for(host) < LATE && !before.leaving.contains_key(host)
            });
            if let Some((host, _)) = lost.filter(|_| !self.told.stalled) {
                let reason = format!("the coordinator on {host} was lost, and another has taken over");
                self.failures.push(Stall::new(Cause::Process, reason).blaming([host]));
            }
            // A machine may be replaced before its silence has lasted for long enough to be told.
            for (gone, spare) in before.placement.iter().zip(&run.placement).filter(|(old, new)| old != new) {
                let nodes = self.spec.nodes_on(&before.placement, gone).iter().copied();
                let has_notice = self.detector.last_heartbeat(gone).is_some_and(|it| it.is_leaving)
                    || run.leaving.contains_key(gone);
                let why = match has_notice {
                    true => " has had notice, and",
                    false if run.unreliable.contains(gone) => " keeps freezing or dying, and",
                    false => "",
                };
                let stall = Stall::new(Cause::Machine, format!("machine {gone}{why} is replaced by {spare}"))
                    .naming(nodes)
                    .blaming((!why.is_empty()).then_some(gone));
                let is_told = |last: &Report| !self.translate(stall.clone()).names_more_than(&last.stall);
                if run.unreliable.contains(gone) || !self.last_report.as_ref().is_some_and(is_told) {
                    self.failures.push(stall);
                }
            }
            let fault = run.fault.as_ref().filter(|_| run.fault != before.fault);
            self.failures.extend(fault.map(|(_, stall)| stall.clone()));
        }
        self.placement.clone_from(&run.placement);
    }

    /// What there is to tell now. Call it several times a second.
    pub fn poll(&mut self, now: Time) -> Vec<Event> {
        self.observe(now);
        if self.saved < self.published {
            self.saved = self.detector.witnessed(self.spec.copies).clamp(self.saved, self.published);
        }
        let mut events = std::mem::take(&mut self.repairs);
        let phase = self.phase();
        // A pass is over for the machines, but its results have yet to be fetched from them.
        if self.ended && matches!(self.spec.goal, Goal::Predict(_)) {
            self.tell_stall(now, &mut events);
        }
        if self.ended {
            return events;
        }
        if !self.told.stalled {
            // After a restart the log catches up to where the run resumes, and no further until that is told.
            let limit = match phase {
                _ if self.is_resumed() || self.spec.goal == Goal::Rest => self.saved,
                Phase::Running { base, .. } => base.min(self.saved),
                Phase::Finishing | Phase::Finished if self.running.is_none() => 0,
                _ => self.saved,
            };
            self.tell_epochs(limit.max(self.backlog()), &mut events);
        }
        match phase {
            _ if self.spec.goal == Goal::Rest => {
                if self.is_over() {
                    self.tell_last_epochs(&mut events);
                }
                self.tell_stall(now, &mut events);
            }
            Phase::Failed => {
                self.tell_last_epochs(&mut events);
                self.ended = !self.awaits_records(now);
                events.extend(self.obstacle().filter(|_| self.ended).map(Event::Failed));
            }
            // The pass is done, but the run that it interrupted cannot go on.
            Phase::Finished if self.paused.is_some() && !self.lasting_causes().is_empty() => {
                self.tell_stall(now, &mut events);
                let last = self.commit_log.get(self.saved);
                self.ended = last.is_some();
                events.extend(last.cloned().map(Event::Finished));
            }
            Phase::Finished if self.is_catching_up() => {}
            Phase::Finished => {
                self.tell_resumed(self.running, &mut events);
                self.tell_epochs(self.saved, &mut events);
                let last = self.commit_log.get(self.saved).filter(|_| self.told.epoch >= self.saved);
                self.ended = last.is_some();
                events.extend(last.cloned().map(Event::Finished));
            }
            _ => {
                self.tell_stall(now, &mut events);
                if self.may_resume(now) && !self.is_catching_up() {
                    self.tell_resumed(self.run.as_ref().map(|run| run.generation), &mut events);
                    self.tell_epochs(self.saved, &mut events);
                }
            }
        }
        self.commit_log.forget(CommitLog::RECENT, self.told.epoch);
        events
    }

    fn observe(&mut self, now: Time) {
        self.detector.heard_by_others = self.heard_by_others(now);
        self.detector.observe(now, &self.placement);
    }

    /// The machines that train on beyond a cut from this listener, by the coordinator's word that it hears them all.
    ///
    /// That word is taken back [`LATE`] after a fault, and is believed only while it is fresh. So it puts off no report.
    fn heard_by_others(&self, now: Time) -> BTreeSet<Machine> {
        let trains = |run: &&Arc<RunState>| {
            run.hears_all && !run.is_pass && matches!(run.phase, Phase::Running { .. } | Phase::Finishing)
        };
        let Some(run) = self.run.as_ref().filter(trains) else { return BTreeSet::new() };
        let unheard_for = |machine| now.saturating_sub(self.detector.heard_at(machine));
        let passes_it_on = |machine| {
            self.runs_in(machine, run).is_some_and(|it| {
                it.run.as_ref() == Some(run)
                    && unheard_for(machine) + it.silence_of(&Part::Coordinator) < FRESH
            })
        };
        let unheard = self.placement.iter().filter(|it| unheard_for(it) >= LATE + FRESH);
        unheard.filter(|_| self.placement.iter().any(passes_it_on)).cloned().collect()
    }

    /// The heartbeat of a machine whose nodes run in the generation of `run`.
    fn runs_in(&self, machine: &Machine, run: &RunState) -> Option<&Heartbeat> {
        self.detector.get(machine).filter(|it| {
            it.generation() == run.generation && matches!(it.nodes, NodesState::Running | NodesState::Done)
        })
    }

    fn phase(&self) -> Phase {
        self.run.as_ref().map_or(Phase::Waiting, |run| run.phase)
    }

    /// What holds the run up that only the coordinator can see.
    fn obstacle(&self) -> Option<Stall> {
        let obstacle = self.run.as_ref()?.obstacle.clone()?;
        let remedies = obstacle.remedies.into_iter().map(|it| it.sparing(|it| self.is_alive(it))).collect();
        Some(Stall { remedies, ..obstacle })
    }

    /// Whether it would be wrong to give a machine up. One that is heard may have to be, for the sake of its disk.
    fn is_alive(&self, machine: &Machine) -> bool {
        let can_read = |it: &Heartbeat| !it.stored.is_partial && it.stored.unreadable.is_empty();
        // The coordinator may have yet to hear that it is back.
        self.listening.contains(machine)
            || (self.detector.get(machine).is_some_and(can_read) && !self.detector.has_just_returned(machine))
    }

    /// The machines that are alive with a vote in the bundled etcd, if they are a quorum by the list of any of them.
    fn living_quorum(&self) -> Option<Vec<Machine>> {
        let can_vote = |machine: &&Machine| {
            self.listening.contains(machine)
                || self.detector.get(machine).is_some_and(|it| !it.etcd_voters.is_empty())
        };
        self.detector.present().find_map(|(_, it)| {
            let living = BTreeSet::from_iter(it.etcd_voters.iter().filter(can_vote).cloned());
            (2 * living.len() > it.etcd_voters.len()).then(|| Vec::from_iter(living))
        })
    }

    /// Whether the user knows that the present generation runs.
    fn is_resumed(&self) -> bool {
        self.running.is_some() && self.running == self.run.as_ref().map(|run| run.generation)
    }

    /// The epoch that the log must reach before it first says that the run has resumed.
    fn backlog(&self) -> Epoch {
        let base = match self.phase() {
            _ if self.running.is_some() || !self.told.anything => return 0,
            Phase::Running { base, .. } => base,
            _ => 0,
        };
        base.max(self.found.unwrap_or(0)).max(self.held).min(self.saved)
    }

    /// Whether records of the backlog have yet to come. No epoch is told inside a stall, so its end waits for none.
    fn is_catching_up(&self) -> bool {
        let backlog = self.backlog();
        !self.told.stalled && self.told.epoch < backlog && self.commit_log.next_epoch() <= backlog
    }

    fn tell_epochs(&mut self, limit: Epoch, events: &mut Vec<Event>) {
        for record in
            self.commit_log.since(self.told.epoch + 1).iter().take_while(|record| record.epoch <= limit)
        {
            self.told.epoch = record.epoch;
            self.detector.note_saved();
            events.push(Event::Saved(record.clone()));
        }
    }

    /// The run is over. Epochs that were saved in its last stall show that it had resumed, too briefly to be seen.
    fn tell_last_epochs(&mut self, events: &mut Vec<Event>) {
        if self.commit_log.since(self.told.epoch + 1).first().is_some_and(|next| next.epoch <= self.saved) {
            if self.told.stalled {
                self.tell_resumed(self.run.as_ref().map(|run| run.generation), events);
            }
            self.tell_epochs(self.saved, events);
        }
    }

    /// Whether records of saved epochs are still on their way. A disk that gives none does not hold up the end.
    fn awaits_records(&mut self, now: Time) -> bool {
        let next = self.commit_log.next_epoch();
        self.awaited.take_if(|&mut (epoch, _)| epoch != next);
        next <= self.saved
            && self.told.epoch < self.saved
            && self.detector.present().any(|(_, it)| it.stored.known > next)
            && now < self.awaited.get_or_insert((next, now)).1 + SILENCE
    }

    /// Reports a stall that has begun, and within one, whatever is new. Each report names all who hold the run up.
    fn tell_stall(&mut self, now: Time, events: &mut Vec<Event>) {
        let is_restarting = self.running.is_some()
            && !self.is_resumed()
            && self.run.as_ref().is_some_and(|run| !matches!(run.phase, Phase::Finishing | Phase::Finished));
        self.restarting_since = is_restarting.then(|| self.restarting_since.unwrap_or(now));
        let obstacle = self.obstacle().map(|it| self.translate(it));
        let lasting = Stall::merge(self.lasting_causes().into_iter().chain(obstacle.clone()).collect());
        let root = lasting.as_ref().map(|lasting| lasting.cause);
        let advice = (self.remedy(now), obstacle.clone());
        let standstill = self.standstill(now).filter(|_| lasting.is_none() && self.failures.is_empty());
        self.last_report.iter_mut().filter(|_| obstacle.is_some()).for_each(|last| last.at = now);
        let is_due = match (&self.last_report, lasting) {
            _ if !self.failures.is_empty() || standstill.is_some() => true,
            (None, lasting) => {
                lasting.is_some()
                    || self.detector.is_stalled()
                    || self.restarting_since.is_some_and(|since| now >= since + SILENCE)
            }
            (Some(last), Some(lasting)) => {
                lasting.names_more_than(&last.stall)
                    || (lasting.cause != last.stall.cause && root != last.root)
                    || (advice != (None, None) && advice != last.advice)
            }
            (Some(_), None) => false,
        };
        if !is_due {
            return;
        }
        let failures = std::mem::take(&mut self.failures);
        let mut causes = Vec::from_iter(failures.into_iter().map(|it| self.translate(it)));
        causes.dedup();
        causes.extend(self.causes(LATE).into_iter().chain(obstacle));
        causes.extend(standstill.filter(|_| causes.is_empty()));
        let stall = Stall::merge(causes).unwrap_or_else(|| match self.detector.late(&self.placement) {
            late if late.is_empty() => Stall::new(Cause::Process, "the nodes are being started again"),
            late => {
                let reason =
                    format!("one thing after another falls silent, at present for {}", listed(&late));
                Stall::new(Cause::Process, reason).blaming(late)
            }
        });
        let retry = (stall.cause == Cause::Diverged).then_some(Remedy::Retry);
        let stall = stall.offering(retry).offering(advice.0.clone());
        // A node that keeps failing in the same way is told of once.
        if self.last_report.as_ref().is_none_or(|last| last.stall != stall) {
            events.push(Event::Stalled(stall.clone()));
        }
        (self.told.stalled, self.last_report) =
            (true, Some(Report { stall, root, advice, saved: self.saved, at: now }));
    }

    /// The backstop: a run that has not ended, and in which no work moves, is stalled.
    ///
    /// A stall that has been told explains that, until its cause has been gone for as long again.
    fn standstill(&self, now: Time) -> Option<Stall> {
        let has_ended = matches!(self.phase(), Phase::Finished | Phase::Failed);
        let is_explained =
            |last: &Report| now < last.at + STANDSTILL || !self.detector.is_quiet_for(STANDSTILL);
        (self.still_for(now) >= STANDSTILL
            && !has_ended
            && !self.last_report.as_ref().is_some_and(is_explained))
        .then(|| self.translate(self.detector.standstill(&self.spec, &self.placement)))
    }

    fn still_for(&self, now: Time) -> Duration {
        self.detector.still_for().min(now.saturating_sub(self.moved_at))
    }

    /// A stall of this assignment, with the numbers by which the user knows the nodes.
    fn translate(&self, stall: Stall) -> Stall {
        match &self.paused {
            Some(paused) => paused.translate(&self.spec, &self.placement, stall),
            None => stall,
        }
    }

    /// What has been silent for long enough to stall the run by itself.
    fn lasting_causes(&self) -> Vec<Stall> {
        self.causes(SILENCE)
    }

    /// What has been silent for `at_least`, and etcd if most of its members are known to be dead.
    fn causes(&self, at_least: Duration) -> Vec<Stall> {
        let diagnosed = self.detector.explain(&self.spec, &self.placement, at_least);
        let absent = self.paused.as_ref().and_then(|it| it.absent(&self.detector, &self.placement, at_least));
        let mut causes = Vec::from_iter(diagnosed.into_iter().map(|it| self.translate(it)).chain(absent));
        causes.extend(self.own_host_cut_off(at_least).map(|it| self.translate(it)));
        let members = || self.detector.present().filter_map(|(machine, it)| Some((machine, it.etcd_member?)));
        let dead: Vec<_> =
            members().filter(|(_, is_running)| !is_running).map(|(machine, _)| machine).collect();
        if 2 * dead.len() > members().count() {
            causes.retain(|stall| stall.cause != Cause::Etcd);
            let reason = format!("etcd has lost its members on {}", listed(&dead));
            causes.push(Stall::new(Cause::Etcd, reason).blaming(dead));
        }
        let hosts: Vec<_> = members().map(|(machine, _)| machine).collect();
        for stall in causes
            .iter_mut()
            .filter(|it| it.cause == Cause::Etcd && it.machines.is_empty() && !hosts.is_empty())
        {
            stall.reason += &format!(" (it has members on {})", listed(&hosts));
        }
        let host = self.run.as_ref().and_then(|run| run.coordinator.as_ref()).map(|(host, _)| host);
        for stall in causes.iter_mut().filter(|it| it.cause == Cause::Process && it.machines.is_empty()) {
            *stall = stall.clone().blaming(host);
        }
        causes
    }

    /// Blames the machines on the submitter's host if it hears no other host, and they hear no coordinator. One cut
    /// is likelier than the loss of several machines. That is only ever said beside their loss, so one of them must have a slot.
    fn own_host_cut_off(&self, at_least: Duration) -> Option<Stall> {
        let host = |at: Location| (at.kernel, at.network);
        let own = host(self.location?);
        let is_local = |it: &&Machine| {
            self.detector.last_heartbeat(it).and_then(|it| it.location).map(host) == Some(own)
        };
        let (local, remote): (Vec<_>, Vec<_>) = self.detector.known().partition(is_local);
        let placed = Vec::from_iter(local.into_iter().filter(|it| self.placement.contains(it)));
        // Those that were lost long before are no part of it.
        let latest = remote.iter().map(|it| self.detector.unheard_for(it)).min()?;
        let together =
            Vec::from_iter(remote.iter().filter(|it| self.detector.unheard_for(it) < latest + LATE));
        let is_missed = together.len() > 1 && together.iter().any(|it| self.placement.contains(it));
        (latest >= at_least && is_missed && !placed.is_empty() && !self.is_led(LATE)).then(|| {
            let reason = format!("or it is this host that is cut off, with {}", listed(&placed));
            Stall::new(Cause::Network, reason).blaming_whole(&placed, &self.spec, &self.placement)
        })
    }

    /// What the user can do about a stall that has outlasted `replace_after_seconds`.
    fn remedy(&self, now: Time) -> Option<Remedy> {
        let patience = SILENCE + self.spec.patience(&self.commit_log);
        let mut silences =
            self.detector.present().map(|(_, heartbeat)| heartbeat.silence_of(&Part::Etcd)).peekable();
        if silences.peek().is_some()
            && silences.all(|length| length >= patience)
            && now >= self.born + patience
        {
            let silent = self.spec.silent(self.detector.known(), |it| self.detector.get(it).is_some());
            if let Some(machines) = self.living_quorum() {
                return Some(Remedy::ConnectEtcd { machines });
            }
            let emptied =
                self.detector.present().filter(|(machine, it)| self.spec.is_emptied(machine, it)).count();
            let gone = if silent.len() + emptied >= self.fewest_slots() { silent } else { Vec::new() };
            let remedy = if self.spec.site_etcd { Remedy::RestoreEtcd } else { Remedy::NewEtcd { gone } };
            return Some(remedy.sparing(|it| self.is_alive(it)));
        }
        // Nothing tells machines that are lost from those that go on beyond a cut, so the very first report says so.
        let known =
            BTreeSet::from_iter(self.detector.known().chain(&self.placement).chain(&self.spec.others));
        let unheard = Vec::from_iter(
            known.into_iter().filter(|it| self.detector.unheard_for(it) >= LATE && !self.spec.is_gone(it)),
        );
        if !self.placement.is_empty() && self.spec.could_run_on(unheard.len()) && !self.is_led(LATE) {
            return Some(Remedy::AskElsewhere { machines: unheard.into_iter().cloned().collect() });
        }
        // The coordinator may have yet to hear that a machine is back.
        let overdue = Vec::from_iter(self.overdue().iter().filter(|it| !self.detector.has_just_returned(it)));
        let (dying, overdue): (Vec<_>, Vec<_>) = overdue.into_iter().partition(|it| self.keeps_dying(it));
        let those = |has_sound_disk| {
            let is_so =
                |it: &&Machine| self.detector.get(it).map(Heartbeat::has_sound_disk) == has_sound_disk;
            overdue.iter().copied().filter(is_so).cloned().collect()
        };
        let [silent, cut_off, bad_disks] = [None, Some(true), Some(false)].map(those);
        let dying = Vec::from_iter(dying.into_iter().cloned());
        if overdue.len() + dying.len() > 0 {
            return Some(Remedy::AddMachine { silent, cut_off, bad_disks, dying });
        }
        let loses_packets = |it: &&Machine| self.detector.get(it).is_some_and(|it| it.loses_large_packets);
        let machines = Vec::from_iter(self.placement.iter().filter(loses_packets).cloned());
        (!machines.is_empty()).then_some(Remedy::MendMtu { machines })
    }

    fn keeps_dying(&self, machine: &Machine) -> bool {
        self.run.as_ref().is_some_and(|run| run.dying.contains(machine))
    }

    /// The fewest machines that could be saving epochs beyond a cut.
    pub fn fewest_slots(&self) -> usize {
        self.spec.fewest_slots(self.run.as_deref())
    }

    /// The machines that the coordinator would replace if it had a spare. It says so only while etcd answers it.
    pub fn overdue(&self) -> &[Machine] {
        self.run.as_ref().filter(|_| self.is_led(SILENCE)).map_or(&[], |run| &run.overdue)
    }

    /// See [`RunState::without_successor`].
    pub fn without_successor(&self) -> &[Machine] {
        self.run.as_ref().filter(|_| self.is_led(SILENCE)).map_or(&[], |run| &run.without_successor)
    }

    /// See [`RunState::burdens`].
    pub fn burdens(&self) -> &[Machine] {
        self.run.as_ref().filter(|_| self.is_led(SILENCE)).map_or(&[], |run| &run.burdens)
    }

    /// Whether a machine that was heard `within` so long hears both etcd and the coordinator. Nothing is then saved beyond a cut.
    fn is_led(&self, within: Duration) -> bool {
        let mut heard =
            self.detector.present().filter(|(machine, _)| self.detector.unheard_for(machine) < within);
        heard.any(|(_, it)| it.run.is_some() && it.is_led())
    }

    /// Whether every node runs, work moves and nothing is late. An epoch that was saved meanwhile shows as much.
    fn may_resume(&self, now: Time) -> bool {
        // The epoch that they started from may have yet to be declared saved.
        let has_begun =
            |run: &&Arc<RunState>| matches!(run.phase, Phase::Running { base, .. } if base <= self.saved);
        let Some(run) = self.run.as_ref().filter(has_begun) else { return false };
        let is_running =
            |machine| self.runs_in(machine, run).is_some() || self.detector.heard_by_others.contains(machine);
        let has_saved = self.last_report.as_ref().is_some_and(|last| self.saved > last.saved);
        let tolerated = if has_saved || !self.told.stalled { SILENCE } else { LATE };
        self.placement.iter().all(is_running)
            && self.detector.longest_silence(&self.placement).max(self.still_for(now)) < tolerated
            && run.obstacle.is_none()
            && self.lasting_causes().is_empty()
    }

    fn tell_resumed(&mut self, generation: Option<GenerationId>, events: &mut Vec<Event>) {
        let mut epoch = self.told.epoch;
        let rollback =
            self.run.as_ref().and_then(|run| run.rollback.as_ref()).filter(|_| !self.has_rolled_back);
        if let Some(rollback) = rollback.filter(|it| (it.base + 1..=it.lost).contains(&epoch)) {
            let (lost, base) = (rollback.lost, rollback.base);
            let reason =
                format!("no good copy of epoch {lost} is left, so the run goes back to epoch {base}");
            events.push(Event::Stalled(Stall::new(Cause::Machine, reason)));
            (epoch, self.told.stalled, self.has_rolled_back) = (base, true, true);
        }
        // The epochs that an old log lacks can only follow the stall, but the run has not gone back behind them.
        if std::mem::take(&mut self.log_may_be_old) && rollback.is_none() {
            epoch = epoch.max(self.backlog());
        }
        let generation = Some(generation.unwrap_or(0));
        if self.told.stalled || (self.told.anything && self.running != generation) {
            events.push(Event::Resumed(epoch));
            self.detector.forget_silences();
        }
        (self.told.anything, self.told.stalled, self.running, self.last_report) =
            (true, false, generation, None);
    }

    /// The machines that have forgotten or lost the next records. Someone must [`recall`](Self::recall) those.
    pub fn sources_of_records(&self) -> impl Iterator<Item = &Machine> {
        let is_ahead = |it: &Heartbeat| {
            it.records.last().is_some_and(|last| last.first_epoch() > self.commit_log.next_epoch())
        };
        self.detector.present().filter(move |(_, heartbeat)| is_ahead(heartbeat)).map(|(machine, _)| machine)
    }

    /// Takes in the records from epoch `from` on, as they were read from a machine's disk.
    ///
    /// One that has rotted on every machine is passed over, and its epoch is never told of.
    pub fn recall(&mut self, machine: &Machine, from: Epoch, records: &[Record]) {
        self.commit_log.extend(records);
        let next = self.commit_log.next_epoch();
        let Some(after) = records.iter().find(|record| from <= next && record.first_epoch() > next) else {
            return;
        };
        self.gaps.insert(machine.clone(), (next, after.clone()));
        let after = |machine| self.gaps.get(machine).filter(|(gap, _)| *gap == next).map(|(_, after)| after);
        let all_here = self.placement.iter().all(|machine| self.detector.get(machine).is_some());
        let afters: Option<Vec<_>> = self.sources_of_records().map(after).collect();
        let first =
            afters.into_iter().flatten().min_by_key(|after| after.epoch).filter(|_| all_here).cloned();
        self.commit_log.adopt(next, first.as_slice());
    }

    /// The records that it remembers.
    pub fn commit_log(&self) -> &CommitLog {
        &self.commit_log
    }

    /// How much the user has been told.
    pub fn told(&self) -> Told {
        self.told
    }

    /// The machine in each slot, as last heard.
    pub fn placement(&self) -> &[Machine] {
        &self.placement
    }

    /// Whether the coordinator has said that the run is over, and the last epoch's record has come.
    pub fn is_over(&self) -> bool {
        self.run.as_ref().is_some_and(|run| match run.phase {
            Phase::Finished => run.saved < Some(self.commit_log.next_epoch()),
            phase => phase == Phase::Failed,
        })
    }

    /// How a run stands by one heartbeat from each agent that answers: its phase, and what holds it up.
    pub fn snapshot(spec: RunSpec, heartbeats: BTreeMap<Machine, Heartbeat>) -> (Phase, Option<Stall>) {
        let mut monitor = Self::new(Time::ZERO, spec, Told::default());
        // Those that are making links explain the silences of others.
        let (joining, others): (Vec<_>, Vec<_>) = heartbeats.into_iter().partition(|(_, it)| it.is_joining);
        joining.into_iter().chain(others).for_each(|(machine, it)| monitor.hear(STANDSTILL, &machine, it));
        monitor.observe(STANDSTILL);
        monitor.detector.recall_outage();
        let (phase, obstacle) = (monitor.phase(), monitor.obstacle());
        if phase == Phase::Failed {
            return (phase, obstacle);
        }
        let placed = monitor.placement.iter().filter_map(|machine| monitor.detector.get(machine));
        let failures = placed.filter(|it| it.nodes == NodesState::Preparing).flat_map(|it| &it.failures);
        let failing = failures.filter(|failure| failure.strikes > 0).map(|failure| failure.stall.clone());
        let causes = monitor.lasting_causes().into_iter().chain(obstacle).chain(failing);
        let stall = Stall::merge(causes.collect()).or_else(|| monitor.standstill(STANDSTILL));
        match (stall, monitor.run.as_deref()) {
            (Some(stall), _) => (phase, Some(stall)),
            (None, Some(RunState { earlier_failure: Some(why), .. })) => (Phase::Failed, Some(why.clone())),
            (None, Some(run)) => (phase, run.relapse.clone()),
            (None, None) => (phase, monitor.blackout()),
        }
    }

    /// Agents that have all restarted cannot say whether the run goes on, until a coordinator has read etcd.
    fn blackout(&self) -> Option<Stall> {
        let heartbeats = || self.detector.present().map(|(_, it)| it);
        (heartbeats().all(|it| it.first_generation.is_none()) && heartbeats().any(|it| it.stored.known > 0))
            .then(|| Stall::new(Cause::Machine, "the machines have restarted, and have no coordinator yet"))
    }
}

/// Leaves of a heartbeat only what holds under any assignment, and with any etcd.
fn forget_assignment(heartbeat: &mut Heartbeat) {
    (heartbeat.run, heartbeat.failures, heartbeat.silences, heartbeat.etcd_member) = Default::default();
    heartbeat.crawling.clear();
    heartbeat.etcd_voters.clear();
}

#[test]
fn a_change_of_assignment_puts_off_no_report() {
    let spec = |id, goal| RunSpec {
        id: crate::AssignmentId(id),
        goal,
        slots: vec![Vec::new()],
        machines: vec!["a".into()],
        ..RunSpec::default()
    };
    let mut monitor = Monitor::new(Time::ZERO, spec(1, Goal::Predict(0)), Told::default());
    monitor.hear(Time::ZERO, &"a".into(), Heartbeat::default());
    assert!(monitor.poll(LATE).is_empty());
    let mut monitor = monitor.succeed(LATE, spec(2, Goal::Rest), Told::default());
    assert!(matches!(monitor.poll(SILENCE)[..], [Event::Stalled(_)]));
}

#[test]
fn a_dead_member_of_an_earlier_etcd_is_no_stall() {
    let spec = RunSpec { id: crate::AssignmentId(2), ..RunSpec::default() };
    let mut monitor = Monitor::new(Time::ZERO, spec, Told::default());
    monitor.hear(Time::ZERO, &"a".into(), Heartbeat { etcd_member: Some(false), ..Heartbeat::default() });
    assert!(monitor.poll(Time::ZERO).is_empty());
}
