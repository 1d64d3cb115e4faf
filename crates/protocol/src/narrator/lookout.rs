//! What an onlooker can make of the agents' views alone, for when the coordinator is lost or has not noticed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::handover::Handover;
use super::roll::Roll;
use crate::presence::REDIAL;
use crate::{
    Cause, Lineup, Machine, Order, Phase, Presence, Promise, SILENCE, Stall, Standing, Time, View, listed,
};

/// How long the first election may take on machines that all answer.
pub(super) const FIRST_ELECTION: Duration = Duration::from_secs(30);

/// How long a coordinator must have been heard before it can vouch for others.
const AWAKE_FOR: Duration = Duration::from_millis(2500);

#[derive(Debug)]
pub(super) struct Lookout {
    pub views: Presence<View>,
    /// The machines whose etcd member has been down lately.
    members_down: Presence<()>,
    handover: Handover,
    pub roll: Roll,
    /// The spares that have just fallen silent. If one had a seat in etcd, that is founded afresh without it.
    spares_lost: Vec<Machine>,
    /// Where the last coordinator that had the nodes running was.
    coordinator_host: Option<Machine>,
    /// When the coordinator last knew that every machine heard all its peers and nodes.
    coordinator_easy_at: Time,
    /// When a coordinator was last heard, and since when without a lapse.
    coordinator_heard: (Time, Time),
    is_stalled: bool,
}

impl Lookout {
    pub fn new(now: Time) -> Self {
        Self {
            views: Presence::new(now),
            members_down: Presence::new(now),
            handover: Handover::default(),
            roll: Roll::default(),
            spares_lost: Vec::new(),
            coordinator_host: None,
            coordinator_easy_at: now,
            coordinator_heard: (now, now),
            is_stalled: false,
        }
    }

    /// As if these views had been heard all along, and no others.
    pub fn settle(&mut self, now: Time, order: &Order, lineup: &Lineup, views: BTreeMap<Machine, View>) {
        let has_run = |view: &View| view.has_run || view.synced > order.reported.unwrap_or(0) + 1;
        if views.values().any(has_run) {
            self.roll = Roll::presume(now, order, lineup);
            views.iter().for_each(|(machine, view)| self.roll.hear(now, order, machine, view));
        }
        self.views = Presence::settled(now, views);
    }

    pub fn hear(&mut self, now: Time, order: &Order, machine: &Machine, view: View) {
        self.roll.hear(now, order, machine, &view);
        self.handover.hear(now, view.etcd.refounded, self.is_stalled);
        if view.etcd.member_down {
            self.members_down.hear(now, machine, ());
        }
        self.views.hear(now, machine, view);
    }

    /// Takes in a new word of the coordinator, who may hear machines that this onlooker does not.
    pub fn hear_coordinator(&mut self, now: Time, standing: &Standing) {
        if matches!(standing.phase, Phase::Running { .. }) {
            self.coordinator_host.clone_from(&standing.host);
        }
        let (last, since) = self.coordinator_heard;
        let since = if now >= last + REDIAL { now } else { since };
        self.coordinator_heard = (now, since);
        // One that wakes from a pause takes the reports that waited for it as fresh.
        if !standing.uneasy && now >= since + AWAKE_FOR {
            self.coordinator_easy_at = now.saturating_sub(REDIAL);
        }
    }

    pub fn advance(&mut self, now: Time, lineup: &Lineup, is_stalled: bool) {
        self.is_stalled = is_stalled;
        self.views.expire(now);
        self.members_down.expire(now);
        self.handover.expire(now);
        let is_lost_spare = |machine: &&Machine| {
            !lineup.machines.contains(machine) && !self.views.heard_within(now, machine, REDIAL)
        };
        self.spares_lost =
            self.roll.heard_since(now.saturating_sub(2 * SILENCE)).filter(is_lost_spare).cloned().collect();
        self.roll.advance(now, lineup, self.coordinator_easy_at, is_stalled);
    }

    /// What the agents have found for themselves in the generation of `promise`.
    pub fn first_hand(
        &self,
        now: Time,
        order: &Order,
        Promise { generation, lineup }: &Promise,
    ) -> Option<Stall> {
        let faults = || self.views.iter().filter_map(|(_, view)| view.fault.as_ref());
        let fault = || faults().find(|(of, _)| of == generation).map(|(_, fault)| fault.clone());
        let found = self.views.deafness(now, |view| &view.deaf_to, order, lineup).or_else(fault);
        found.or_else(|| self.overdue(now, order, lineup))
    }

    /// What is wrong, as far as that shows, once the run has not been known to be well for too long.
    fn overdue(&self, now: Time, order: &Order, lineup: &Lineup) -> Option<Stall> {
        let unanswered = |at_all| Stall::root_of(self.roll.unanswered(now, order, lineup, at_all));
        let vague = || {
            let is_uneasy = |machine: &&Machine| self.views.get(machine).is_none_or(|view| view.uneasy);
            let doubted = listed(lineup.machines.iter().filter(is_uneasy));
            Stall::new(Cause::Link, format!("heartbeats to or from {doubted} keep failing"))
        };
        // Within a stall, only its own lapses accuse a machine.
        let anyone = || unanswered(!self.is_stalled).unwrap_or_else(vague);
        unanswered(false).or_else(|| self.roll.lapses.is_overdue().then(anyone))
    }

    /// Why no coordinator is heard: machines that are gone or cut off, etcd, or the coordinator itself.
    ///
    /// `waited` says whether a span has passed, or there has been a coordinator, so that this is no slow start.
    pub fn without_coordinator(
        &self,
        now: Time,
        order: &Order,
        promise: &Promise,
        waited: impl Fn(Duration) -> bool,
    ) -> Option<Stall> {
        let quiet = self.quiet(now, order, &promise.lineup).filter(|_| waited(SILENCE));
        quiet.or_else(|| self.first_hand(now, order, promise)).or_else(|| {
            match self.views.iter().any(|(_, view)| view.etcd.answers) {
                _ if !waited(FIRST_ELECTION) => None,
                true => Some(Stall::new(Cause::Coordinator, "the coordinator is unreachable")),
                false => Some(Stall::new(
                    Cause::Etcd,
                    "etcd is unreachable or has no quorum, so there is no coordinator",
                )),
            }
        })
    }

    pub fn quiet(&self, now: Time, order: &Order, lineup: &Lineup) -> Option<Stall> {
        let quiet = lineup.machines.iter().filter(|machine| !self.views.heard_within(now, machine, REDIAL));
        Stall::of_silence(quiet.cloned().collect(), order, lineup)
    }

    /// Whether the coordinator is only just heard again, and some machines not yet. They may have victims to name.
    pub fn awaits_views(&self, now: Time, lineup: &Lineup) -> bool {
        now < self.coordinator_heard.1 + REDIAL / 2
            && !lineup.machines.iter().all(|machine| self.views.heard_within(now, machine, REDIAL))
    }

    /// Whether a coordinator only misses machines that have been heard here all along.
    ///
    /// That it needs them back is true of a cut between it and them, unless it has just come back itself.
    pub fn refutes(&self, now: Time, order: &Order, standing: &Standing) -> bool {
        let Some(stall) = &standing.stall else { return false };
        let is_steady = |machine| self.views.heard_throughout(now, machine, SILENCE);
        let misses = match stall.cause {
            Cause::NeedsMachine => !standing.host.iter().all(is_steady),
            _ => Stall::of_silence(stall.machines.clone(), order, &standing.promise.lineup) == standing.stall,
        };
        misses && stall.machines.iter().all(is_steady)
    }

    /// A new generation runs. After a cut, it may be one that began under the etcd which is just being given up.
    pub fn end_handover(&mut self) {
        if let Some(view) = self.coordinator_host.as_ref().and_then(|host| self.views.get(host)) {
            self.handover.end(view.etcd);
        }
    }

    /// Whether `stall` only says that the coordinator or etcd is gone, while etcd moves with no member lost.
    pub fn is_mere_handover(&self, stall: &Stall) -> bool {
        matches!(stall.cause, Cause::Coordinator | Cause::Etcd)
            && stall.unreachable.is_empty()
            && self.handover.is_under_way()
            && self.members_down.iter().next().is_none()
    }

    /// Adds to a stall of the coordinator or of etcd where they ran.
    pub fn locate(&self, mut stall: Stall) -> Stall {
        if let (Cause::Coordinator, Some(host)) = (stall.cause, &self.coordinator_host) {
            stall.reason = format!("{} (it ran on {host})", stall.reason);
            stall.machines.push(host.clone());
        }
        let down: Vec<_> = self.members_down.iter().map(|(machine, ())| machine.clone()).collect();
        if matches!(stall.cause, Cause::Coordinator | Cause::Etcd) && !down.is_empty() {
            stall.reason = format!("{}; etcd has lost its member on {}", stall.reason, listed(&down));
            stall.machines.extend(down);
            stall.machines.dedup();
        }
        if matches!(stall.cause, Cause::Coordinator | Cause::Etcd) && !self.spares_lost.is_empty() {
            stall.reason = format!("{}; {} fell silent just before", stall.reason, listed(&self.spares_lost));
            stall.machines.extend(self.spares_lost.iter().cloned());
            stall.machines.dedup();
        }
        stall
    }
}
