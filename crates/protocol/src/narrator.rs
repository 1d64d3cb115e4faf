//! Turns the agents' views into the run's story: each epoch once and in order, and none inside a stall.

use std::time::Duration;

use crate::{
    Ballot, Cause, Epoch, Goal, Ledger, Lineup, Machine, Order, Phase, Presence, Record, SILENCE, Stall,
    Standing, Time, View,
};

/// When the coordinator goes, its machine may be going too. This is time for that to show.
const AFTERSHOCK: Duration = Duration::from_millis(200);

/// How long the first election may take on machines that all answer.
const FIRST_ELECTION: Duration = Duration::from_secs(30);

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
    views: Presence<View>,
    ledger: Ledger,
    /// The newest word of any coordinator, and when it came.
    standing: Option<(Time, Standing)>,
    leaderless_since: Option<Time>,
    /// The sequence number at which the coordinator was given up on. Only a later word ends that stall.
    given_up_at: Option<(Ballot, u64)>,
    told: Told,
    /// The generation that was last seen to run.
    running: Option<Ballot>,
    /// What has been told of the present stall.
    stalls: Vec<Stall>,
    ended: bool,
}

impl Narrator {
    /// Takes up the story of `order` after `told`.
    pub fn new(now: Time, order: Order, told: Told) -> Self {
        Self {
            order,
            born: now,
            views: Presence::new(now),
            ledger: Ledger::default(),
            standing: None,
            leaderless_since: None,
            given_up_at: None,
            told,
            running: None,
            stalls: Vec::new(),
            ended: false,
        }
    }

    /// The records that it has.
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
        if let Some(standing) = view.standing.as_ref().filter(|_| view.order == self.order.id)
            && self.standing.as_ref().is_none_or(|(_, newest)| position(standing) > position(newest))
        {
            self.standing = Some((now, standing.clone()));
        }
        self.views.hear(now, machine, view);
    }

    /// An agent's connection has closed.
    pub fn lose(&mut self, now: Time, machine: &Machine) {
        self.views.lose(now, machine);
    }

    /// What there is to tell now.
    pub fn narrate(&mut self, now: Time) -> Vec<Event> {
        self.views.expire(now);
        let mut events = Vec::new();
        match self.live_standing(now) {
            _ if self.ended => {}
            Some(standing) => self.tell(&standing, &mut events),
            None => self.tell_stall(self.without_coordinator(now), &mut events),
        }
        events
    }

    /// The coordinator's word, unless the coordinator has fallen silent or every agent has lost it.
    fn live_standing(&mut self, now: Time) -> Option<Standing> {
        let (heard, standing) = self.standing.as_ref()?;
        let led = self.views.iter().any(|(_, view)| view.standing.is_some());
        self.leaderless_since = (!led).then(|| self.leaderless_since.unwrap_or(now));
        if now >= *heard + SILENCE || self.leaderless_since.is_some_and(|since| now >= since + AFTERSHOCK) {
            self.given_up_at = Some(position(standing));
        }
        (self.given_up_at < Some(position(standing))).then(|| standing.clone())
    }

    fn tell(&mut self, standing: &Standing, events: &mut Vec<Event>) {
        let (generation, saved) = (standing.promise.generation, standing.saved.unwrap_or(0));
        let is_new = self.running != Some(generation);
        // After a restart the log catches up first, so that it resumes from where the run does.
        if !self.told.stalled && !self.tell_epochs(saved, events) {
            return;
        }
        match standing.phase {
            Phase::Waiting | Phase::Preparing { .. } => self.tell_stall(standing.stall.clone(), events),
            Phase::Running { base, .. } => {
                if is_new && self.running.is_some() && !self.told.stalled {
                    self.tell_stall(standing.stall.clone(), events);
                }
                // An older base means that lost epochs are being redone.
                let redone =
                    is_new && standing.stall.as_ref().is_some_and(|stall| stall.cause == Cause::EpochMissing);
                if redone {
                    self.tell_stall(standing.stall.clone(), events);
                }
                self.tell_resumed(
                    if redone { base.min(self.told.epoch) } else { self.told.epoch },
                    generation,
                    events,
                );
                self.tell_epochs(saved, events);
            }
            Phase::Finished => {
                self.tell_resumed(self.told.epoch, self.running.unwrap_or(generation), events);
                if self.tell_epochs(saved, events) {
                    let last = self.ledger.get(saved).cloned();
                    self.ended = last.is_some() || self.order.goal == Goal::Rest;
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

    fn tell_resumed(&mut self, epoch: Epoch, generation: Ballot, events: &mut Vec<Event>) {
        if self.told.stalled || (self.told.anything && self.running != Some(generation)) {
            events.push(Event::Resumed(epoch));
        }
        (self.told.anything, self.told.stalled, self.running) = (true, false, Some(generation));
        self.stalls.clear();
    }

    /// Tells of a stall, unless all that it says has been told.
    fn tell_stall(&mut self, stall: Option<Stall>, events: &mut Vec<Event>) {
        let Some(stall) = stall else { return };
        let named = |node| self.stalls.iter().any(|told| told.unreachable.contains(node));
        let is_echo = stall.cause >= Cause::Coordinator;
        let explained =
            self.stalls.iter().any(|told| told.cause == stall.cause || is_echo && told.cause < stall.cause);
        if !explained || !stall.unreachable.iter().all(named) {
            self.told.stalled = true;
            self.stalls.push(stall.clone());
            events.push(Event::Stalled(stall));
        }
    }

    /// Why no coordinator is heard: machines that are gone or cut off, etcd, or the coordinator itself.
    fn without_coordinator(&self, now: Time) -> Option<Stall> {
        let lineup = &self.lineup();
        let mut silent = self.views.missing(now, &lineup.machines, Duration::ZERO);
        let starting = self.standing.is_none() && now < self.born + FIRST_ELECTION;
        silent.retain(|_| !starting || now >= self.born + SILENCE);
        let views = self.views.iter();
        let cuts: Vec<_> = views
            .flat_map(|(listener, view)| view.deaf_to.iter().map(move |speaker| (listener, speaker)))
            .collect();
        let network = Stall::of_silence(silent, &self.order, lineup)
            .or_else(|| Stall::of_cuts(&cuts, &self.order, lineup));
        network.or_else(|| match self.views.iter().any(|(_, view)| view.etcd_answers) {
            _ if starting => None,
            true => Some(Stall::new(Cause::Coordinator, "the coordinator is unreachable")),
            false => Some(Stall::new(
                Cause::Etcd,
                "etcd is unreachable or has no quorum, so there is no coordinator",
            )),
        })
    }

    /// What the coordinator last said holds the run up.
    pub fn stall(&self) -> Option<&Stall> {
        let (_, standing) = self.standing.as_ref()?;
        standing.stall.as_ref().filter(|_| matches!(standing.phase, Phase::Waiting | Phase::Preparing { .. }))
    }

    /// Whether the coordinator has said that the goal is reached.
    pub fn is_finished(&self) -> bool {
        self.standing.as_ref().is_some_and(|(_, standing)| standing.phase == Phase::Finished)
    }

    /// The machines that were last said to fill the slots.
    pub fn lineup(&self) -> Lineup {
        self.standing
            .as_ref()
            .map_or_else(|| self.order.first_lineup(), |(_, standing)| standing.promise.lineup.clone())
    }
}

fn position(standing: &Standing) -> (Ballot, u64) {
    (standing.promise.generation, standing.sequence)
}
