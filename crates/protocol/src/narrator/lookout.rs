//! What an onlooker can make of the agents' views alone, for when the coordinator is lost or has not noticed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::presence::REDIAL;
use crate::{
    Cause, Lineup, Machine, Order, Phase, Presence, Promise, SILENCE, Stall, Standing, Time, View, listed,
};

/// How long a machine may go without being known to be well. Its views turn uneasy 2 s after a fault.
///
/// Every watcher starts its count afresh when it is itself replaced, so only this one holds when faults follow
/// one another.
const UNEASE: Duration = Duration::from_secs(7);

/// After a long unease, ease must last this long to count. A second fault may have begun and not yet show.
const PROBATION: Duration = Duration::from_millis(2500);

/// How long a disk may show no sign of work. Its agent speaks sooner, unless that was itself paused meanwhile.
const DISK_STILL_FOR: Duration = Duration::from_secs(9);

/// How long the first election may take on machines that all answer.
pub(super) const FIRST_ELECTION: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Lookout {
    pub views: Presence<View>,
    /// The machines whose etcd member has been down lately.
    members_down: Presence<()>,
    /// The machines that have been seen to run nodes.
    have_run: BTreeSet<Machine>,
    /// Where the last coordinator that had the nodes running was.
    coordinator_host: Option<Machine>,
    /// When each machine's disk last showed a sign of work.
    disk_moved_at: BTreeMap<Machine, Time>,
    /// When each machine last heard all its peers and nodes, and when that was last known of all.
    easy_at: BTreeMap<Machine, Time>,
    all_easy_at: Time,
    coordinator_easy_at: Time,
    /// The same as `all_easy_at`, but for ease that is on probation.
    calm_at: Time,
    probation_until: Time,
}

impl Lookout {
    pub fn new(now: Time) -> Self {
        Self {
            views: Presence::new(now),
            members_down: Presence::new(now),
            have_run: BTreeSet::new(),
            coordinator_host: None,
            disk_moved_at: BTreeMap::new(),
            easy_at: BTreeMap::new(),
            all_easy_at: now,
            coordinator_easy_at: now,
            calm_at: now,
            probation_until: now,
        }
    }

    /// As if these views had been heard all along, and no others.
    pub fn settle(&mut self, now: Time, views: BTreeMap<Machine, View>) {
        self.views = Presence::settled(now, views);
        self.forgive(now);
    }

    pub fn hear(&mut self, now: Time, order: &Order, machine: &Machine, view: View) {
        if view.has_run && view.order == order.id {
            self.have_run.insert(machine.clone());
        }
        if view.etcd.member_down {
            self.members_down.hear(now, machine, ());
        }
        if self.views.get(machine).is_none_or(|last| last.disk_signs != view.disk_signs) {
            self.disk_moved_at.insert(machine.clone(), now);
        }
        if !view.uneasy {
            self.easy_at.insert(machine.clone(), now);
        }
        self.views.hear(now, machine, view);
    }

    /// Takes in a new word of the coordinator, who may hear machines that this onlooker does not.
    pub fn hear_coordinator(&mut self, now: Time, standing: &Standing) {
        if matches!(standing.phase, Phase::Running { .. }) {
            self.coordinator_host.clone_from(&standing.host);
        }
        if !standing.uneasy {
            self.coordinator_easy_at = now.saturating_sub(REDIAL);
        }
    }

    pub fn advance(&mut self, now: Time, lineup: &Lineup) {
        self.views.expire(now);
        self.members_down.expire(now);
        let own =
            lineup.machines.iter().map(|machine| self.easy_at.get(machine).copied().unwrap_or_default());
        let easy = self.all_easy_at.max(self.coordinator_easy_at).max(own.min().unwrap_or_default());
        if easy >= self.all_easy_at + PROBATION {
            // Not from `easy`, since the coordinator's word is dated back.
            self.probation_until = now + PROBATION;
        }
        self.all_easy_at = easy;
        if easy >= self.probation_until {
            self.calm_at = easy;
        }
    }

    /// A stall has been told, so the count starts again when it ends.
    pub fn forgive(&mut self, now: Time) {
        (self.all_easy_at, self.calm_at, self.probation_until) = (now, now, now);
        self.have_run.retain(|machine| self.views.get(machine).is_some_and(|view| view.has_run));
    }

    /// The lineup's machines that had run nodes, and now have not. One whose disk was wiped cannot say that it
    /// restarted, and if the coordinator went with it, nobody else may remember.
    pub fn restarts(&self, order: &Order, lineup: &Lineup) -> Vec<Stall> {
        let is_blank = |view: &View| !view.has_run && view.order <= order.id;
        let restarted = lineup.machines.iter().filter(|machine| {
            self.have_run.contains(*machine) && self.views.get(machine).is_some_and(is_blank)
        });
        restarted.map(|machine| Stall::of_restart(machine, order.nodes_on(lineup, machine))).collect()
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
        found.or_else(|| self.hung_disk(now, order, lineup)).or_else(|| {
            let overdue = now >= self.calm_at + UNEASE && now >= self.all_easy_at + REDIAL / 2;
            let is_uneasy = |machine: &&Machine| self.views.get(machine).is_none_or(|view| view.uneasy);
            let doubted: Vec<_> = lineup.machines.iter().filter(is_uneasy).collect();
            let vague = || {
                Stall::new(Cause::Link, format!("heartbeats to or from {} keep failing", listed(&doubted)))
            };
            overdue.then(|| self.quiet(now, order, lineup).unwrap_or_else(vague))
        })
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

    fn hung_disk(&self, now: Time, order: &Order, lineup: &Lineup) -> Option<Stall> {
        let is_still =
            |machine| self.disk_moved_at.get(machine).is_some_and(|&moved| now >= moved + DISK_STILL_FOR);
        let hung =
            lineup.machines.iter().find(|machine| self.views.get(machine).is_some() && is_still(*machine))?;
        Some(Stall::of_machines(
            Cause::Disk,
            format!("the disk of {hung} hangs"),
            vec![hung.clone()],
            order,
            lineup,
        ))
    }

    fn quiet(&self, now: Time, order: &Order, lineup: &Lineup) -> Option<Stall> {
        let quiet = lineup.machines.iter().filter(|machine| !self.views.heard_within(now, machine, REDIAL));
        Stall::of_silence(quiet.cloned().collect(), order, lineup)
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
        stall
    }
}
