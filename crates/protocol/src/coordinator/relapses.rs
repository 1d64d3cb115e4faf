//! Work that is lost again and again, with no epoch committed in between.
//!
//! A process that is killed, as by the out-of-memory killer, is back before it is missed and has not failed by itself.
//! So no single heartbeat shows that the run gets nowhere.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE};

use super::Coordinator;
use super::generation::MOST_STRIKES;
use crate::{Cause, Heartbeat, Machine, Stall, Time};

/// Something that has happened once or more.
#[derive(Clone, Copy, Debug)]
struct Series {
    first: Time,
    last: Time,
    count: u32,
}

impl Series {
    /// One blow may take several processes, which are then heard of one by one.
    fn extended(earlier: Option<Self>, now: Time) -> Self {
        match earlier {
            Some(it) if now < it.last + 2 * HEARTBEAT => it,
            Some(it) => Self { last: now, count: it.count + 1, ..it },
            None => Self { first: now, last: now, count: 1 },
        }
    }

    fn goes_on(&self, now: Time, at_least: Duration, longest_pause: Duration) -> bool {
        self.last >= self.first + at_least && now < self.last + longest_pause
    }
}

#[derive(Debug, Default)]
pub(super) struct Relapses {
    /// All losses of work, and the latest one's cause.
    losses: Option<(Series, Stall)>,
    kills: BTreeMap<Machine, Series>,
}

impl Relapses {
    /// What the user is to be told, if work is still being lost.
    pub(super) fn stall(&self, now: Time) -> Option<Stall> {
        let (_, stall) = self.losses.as_ref().filter(|(series, _)| series.goes_on(now, LATE, SILENCE))?;
        Some(Stall { reason: format!("{}, and work keeps being lost", stall.reason), ..stall.clone() })
    }

    /// The machines of `placement` whose processes have kept being killed for `patience`. Others are forgotten.
    pub(super) fn dying(&mut self, now: Time, patience: Duration, placement: &[Machine]) -> Vec<Machine> {
        self.kills.retain(|machine, _| placement.contains(machine));
        let is_overdue =
            |it: &Series| it.count >= MOST_STRIKES && it.goes_on(now, patience, patience.max(SILENCE));
        self.kills
            .iter()
            .filter(|(_, series)| is_overdue(series))
            .map(|(machine, _)| machine.clone())
            .collect()
    }
}

impl Coordinator {
    /// Notes what a worker has lost since its last heartbeat.
    pub(super) fn note_relapse(&mut self, now: Time, machine: &Machine, heartbeat: &Heartbeat) {
        let Some(before) = self.detector.last_heartbeat(machine).map(|it| it.incarnation) else { return };
        if before == heartbeat.incarnation || !self.run.placement.contains(machine) {
            return;
        }
        let (stall, is_kill) = if before.agent == heartbeat.incarnation.agent {
            let new = heartbeat.failures.iter().filter(|it| it.serial > before.failures);
            let Some(root) = new.min_by_key(|it| it.stall.cause) else { return };
            // A node that fails by itself has its strikes counted, and may end the run.
            (root.stall.clone(), root.stall.cause == Cause::Process && root.strikes == 0)
        } else {
            let stall = Stall::new(Cause::Machine, format!("machine {machine} restarted"));
            (stall.blaming_whole(&[machine], &self.spec, &self.run.placement), true)
        };
        let Relapses { losses, kills } = &mut self.setbacks.relapses;
        *losses = Some((Series::extended(losses.as_ref().map(|it| it.0), now), stall));
        if is_kill {
            self.debts.note_death(machine);
            kills.insert(machine.clone(), Series::extended(kills.get(machine).copied(), now));
        }
    }
}
