//! Turns the agents' views into the run's story: each epoch once and in order, and none inside a stall.

mod blame;
mod glance;
mod handover;
mod lapses;
mod lookout;
mod quorum;
mod recall;
mod roll;

use std::collections::BTreeMap;
use std::time::Duration;

use self::lookout::Lookout;
use crate::presence::REDIAL;
use crate::{
    Ballot, Cause, Epoch, Goal, Ledger, Lineup, Machine, Order, Phase, Promise, Record, SILENCE, Seen, Stall,
    Standing, Time, View,
};

/// When the coordinator goes, its machine may be going too. This is time for that to show.
const AFTERSHOCK: Duration = Duration::from_millis(200);

/// A line of the story.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// An epoch is saved.
    Saved(Record),
    /// Training has stopped, or has been found stopped for one more reason.
    Stalled(Stall),
    /// Training goes on after this epoch.
    Resumed(Epoch),
    /// The goal is reached, and this is the last record.
    Finished(Record),
    /// The run cannot go on.
    Failed(Stall),
}

/// How far an earlier narrator had got.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Told {
    /// Whether there was one.
    pub anything: bool,
    /// The last epoch that it told of.
    pub epoch: Epoch,
    /// Whether it left off in a stall.
    pub stalled: bool,
}

/// Follows one order.
#[derive(Debug)]
pub struct Narrator {
    order: Order,
    born: Time,
    lookout: Lookout,
    ledger: Ledger,
    /// The record that each machine was last found to lack, and the one that it has next.
    gaps: BTreeMap<Machine, (Epoch, Record)>,
    /// The newest word of any coordinator, and when it came.
    standing: Option<(Time, Standing)>,
    /// The latest lineup that anybody has told of. It is the submitter's vote, so it never goes back.
    latest_lineup: Lineup,
    leaderless_since: Option<Time>,
    /// The sequence number at which the coordinator was given up on. Only a later word ends that stall.
    given_up_at: Option<(Ballot, u64)>,
    told: Told,
    /// The generation that was last seen to run.
    running: Option<Ballot>,
    /// What has been told of the present stall.
    stalls: Vec<Stall>,
    /// When it last narrated.
    now: Time,
    ended: bool,
}

impl Narrator {
    /// Takes up the story of `order` after `told`.
    pub fn new(now: Time, order: Order, told: Told) -> Self {
        Self {
            latest_lineup: order.first_lineup(),
            order,
            born: now,
            lookout: Lookout::new(now),
            ledger: Ledger::default(),
            gaps: BTreeMap::new(),
            standing: None,
            leaderless_since: None,
            given_up_at: None,
            told,
            running: None,
            stalls: Vec::new(),
            now,
            ended: false,
        }
    }

    /// Takes up the story of a newer order, with the records that it has. They may take long to read again.
    pub fn succeed(self, now: Time, order: Order, told: Told) -> Self {
        Self { ledger: self.ledger, ..Self::new(now, order, told) }
    }

    /// The records that it remembers.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// How far the story has got.
    pub fn told(&self) -> Told {
        self.told
    }

    /// Takes in an agent's view.
    pub fn hear(&mut self, now: Time, machine: &Machine, view: View) {
        self.ledger.extend(&view.records);
        self.learn_lineup(&view.lineup);
        if let Some(standing) = view.standing.as_ref().filter(|_| view.order == self.order.id)
            && self.standing.as_ref().is_none_or(|(_, newest)| position(standing) > position(newest))
        {
            self.lookout.hear_coordinator(now, standing);
            self.standing = Some((now, standing.clone()));
        }
        self.lookout.hear(now, &self.order, machine, view);
    }

    /// An agent's connection has closed.
    pub fn lose(&mut self, now: Time, machine: &Machine) {
        self.lookout.views.lose(now, machine);
    }

    /// What there is to tell now.
    pub fn narrate(&mut self, now: Time) -> Vec<Event> {
        self.lookout.advance(now, &self.lineup(), self.told.stalled);
        self.now = now;
        let (mut events, epoch_before) = (Vec::new(), self.told.epoch);
        match self.live_standing(now) {
            _ if self.ended => {}
            // A run that is being stopped only catches up.
            Some(standing) if self.order.goal == Goal::Rest && !self.told.stalled => {
                self.tell_epochs(standing.saved.unwrap_or(0), &mut events);
            }
            _ if self.order.goal == Goal::Rest => {}
            Some(standing) => self.tell(now, &standing, &mut events),
            None => self.tell_stall(self.without_coordinator(now), &mut events),
        }
        if self.told.stalled && !self.ended && self.order.goal != Goal::Rest {
            self.tell_victims(now, &mut events);
            self.tell_stall(self.want_of_majority(now), &mut events);
        }
        if self.told.epoch > epoch_before {
            self.lookout.roll.lapses.saved_at = now;
        }
        self.ledger.forget(self.order.recent_records, self.told.epoch);
        events
    }

    /// The coordinator's word, unless the coordinator has fallen silent or every agent has lost it.
    fn live_standing(&mut self, now: Time) -> Option<Standing> {
        let (heard, standing) = self.standing.as_ref()?;
        let led = self.lookout.views.iter().any(|(_, view)| view.standing.is_some());
        self.leaderless_since = (!led).then(|| self.leaderless_since.unwrap_or(now));
        // If every connection has closed at once, they are most likely being dialled again.
        let grace = if self.lookout.views.iter().next().is_some() { AFTERSHOCK } else { REDIAL };
        if now >= *heard + SILENCE || self.leaderless_since.is_some_and(|since| now >= since + grace) {
            self.given_up_at = Some(position(standing));
        }
        (self.given_up_at < Some(position(standing))).then(|| standing.clone())
    }

    fn tell(&mut self, now: Time, standing: &Standing, events: &mut Vec<Event>) {
        let (generation, saved) = (standing.promise.generation, standing.saved.unwrap_or(0));
        // After a restart the log catches up first, so that it resumes from where the run does.
        if !self.told.stalled && !self.tell_epochs(saved, events) {
            // The disks that have the records may be just what holds the run up.
            let may_stall = now >= self.born + SILENCE && standing.phase != Phase::Finished;
            return self.tell_stall(self.first_hand(now).filter(|_| may_stall), events);
        }
        match standing.phase {
            Phase::Waiting | Phase::Preparing { .. } => {
                let stalls = self.verdict(standing).cloned().into_iter().chain(self.first_hand(now));
                let stalls =
                    stalls.chain(self.slow_restart(now).filter(|_| standing.phase == Phase::Waiting));
                stalls.for_each(|stall| self.tell_stall(Some(stall), events));
            }
            Phase::Running { .. } if self.first_hand(now).is_some() => {
                self.tell_stall(self.first_hand(now), events)
            }
            // A coordinator that does not hear everybody may never learn that its generation has lost a node.
            Phase::Running { .. }
                if standing.uneasy && self.running == Some(generation) && !self.victims(now).is_empty() =>
            {
                self.tell_victims(now, events)
            }
            // Nodes that could not reach each other are started again and again, which is no end to the stall.
            Phase::Running { .. }
                if !standing.joined && self.stalls.iter().any(|told| told.cause == Cause::Link) => {}
            Phase::Running { .. }
                if self.running.is_some_and(|running| running != generation)
                    && self.lookout.awaits_views(now, &standing.promise.lineup) => {}
            Phase::Running { base, released } => {
                // What held this generation up, or one part of that, may have been over before it was seen.
                let missed = self.verdict(standing).filter(|_| self.running != Some(generation)).cloned();
                let went_back = missed.as_ref().is_some_and(|stall| stall.cause == Cause::Redo);
                let is_behind = went_back && released < self.told.epoch;
                let was_watching = self.running.is_some() || !self.stalls.is_empty();
                if is_behind || was_watching || (self.told.stalled && went_back) {
                    self.tell_stall(missed, events);
                }
                self.tell_resumed(now, if is_behind { base } else { self.told.epoch }, generation, events);
                self.tell_epochs(saved, events);
            }
            Phase::Finished => {
                self.tell_resumed(now, self.told.epoch, self.running.unwrap_or(generation), events);
                if self.tell_epochs(saved, events) {
                    let last = self.ledger.get(saved).cloned();
                    self.ended = last.is_some();
                    events.extend(last.map(Event::Finished));
                }
            }
            Phase::Failed => {
                self.ended = true;
                events.extend(standing.stall.clone().map(Event::Failed));
            }
        }
    }

    /// Tells of the epochs up to `saved`, and returns whether their records were all there.
    fn tell_epochs(&mut self, saved: Epoch, events: &mut Vec<Event>) -> bool {
        for record in self.ledger.since(self.told.epoch + 1).iter().take_while(|record| record.epoch <= saved)
        {
            self.told.epoch = record.epoch;
            events.push(Event::Saved(record.clone()));
        }
        self.told.epoch >= saved
    }

    fn tell_resumed(&mut self, now: Time, epoch: Epoch, generation: Ballot, events: &mut Vec<Event>) {
        // The nodes may have been started again before anybody said why.
        if self.told.stalled || self.running.is_some_and(|running| running != generation) {
            self.tell_victims(now, events);
        }
        if self.told.stalled || (self.told.anything && self.running != Some(generation)) {
            events.push(Event::Resumed(epoch));
        }
        if self.told.stalled {
            let lineup = self.lineup();
            let is_named = |node| self.stalls.iter().any(|told| told.unreachable.contains(node));
            self.lookout.roll.forgive(|machine| self.order.nodes_on(&lineup, machine).iter().all(is_named));
        }
        if self.running != Some(generation) {
            self.lookout.end_handover();
        }
        self.lookout.roll.resumed_in = generation;
        (self.told.anything, self.told.stalled, self.running) = (true, false, Some(generation));
        self.stalls.clear();
    }

    /// Names every victim that the present stall has not named yet.
    fn tell_victims(&mut self, now: Time, events: &mut Vec<Event>) {
        for victim in self.victims(now) {
            self.tell_stall(Some(victim).filter(|victim| !self.has_named(victim)), events);
        }
    }

    fn has_named(&self, stall: &Stall) -> bool {
        stall.unreachable.iter().all(|node| self.stalls.iter().any(|told| told.unreachable.contains(node)))
    }

    /// Tells of a stall, unless all that it says has been told.
    fn tell_stall(&mut self, stall: Option<Stall>, events: &mut Vec<Event>) {
        // The submitter supplies tiles, so it must have been here long enough for machines to have got them.
        let stall = stall.filter(|stall| stall.cause != Cause::Dataset || self.now >= self.born + SILENCE);
        let stall = stall.filter(|stall| !self.lookout.is_mere_handover(stall));
        let Some(stall) = stall.map(|stall| self.lookout.locate(stall)) else { return };
        let is_echo = stall.cause >= Cause::Coordinator;
        let explained =
            self.stalls.iter().any(|told| told.cause == stall.cause || is_echo && told.cause != Cause::Link);
        // As a machine's links fail or heal one by one, those at their other ends are not to blame.
        let blamed = |machine| {
            self.stalls.iter().any(|told| told.cause <= Cause::Cut && told.machines.contains(machine))
        };
        let is_aspect = stall.cause == Cause::Cut && stall.machines.iter().any(blamed);
        if !is_aspect && (!explained || !self.has_named(&stall)) {
            self.told.stalled = true;
            self.stalls.push(stall.clone());
            events.push(Event::Stalled(stall));
        }
    }

    /// The newest generation that has been heard from, or with none, the lineup that the agents remember.
    fn promise(&self) -> Promise {
        let first = || Promise { generation: Ballot::default(), lineup: self.latest_lineup.clone() };
        self.standing.as_ref().map_or_else(first, |(_, standing)| standing.promise.clone())
    }

    /// What to tell the agents.
    pub fn seen(&self) -> Seen {
        Seen {
            known: self.ledger.next_epoch(),
            saved: Some(self.told.epoch).filter(|&epoch| epoch > 0),
            promise: self.vote(),
            has_leave: self.has_leave(),
        }
    }

    /// What the coordinator last said holds the run up.
    pub fn stall(&self) -> Option<&Stall> {
        let (_, standing) = self.standing.as_ref()?;
        self.verdict(standing).filter(|_| matches!(standing.phase, Phase::Waiting | Phase::Preparing { .. }))
    }

    /// Whether the coordinator has said that the goal is reached, and the last epoch's record has come.
    pub fn is_finished(&self) -> bool {
        self.standing.as_ref().is_some_and(|(_, standing)| {
            standing.phase == Phase::Finished && standing.saved < Some(self.ledger.next_epoch())
        })
    }

    /// The machines that were last said to fill the slots.
    pub fn lineup(&self) -> Lineup {
        self.promise().lineup
    }
}

fn position(standing: &Standing) -> (Ballot, u64) {
    (standing.promise.generation, standing.sequence)
}
