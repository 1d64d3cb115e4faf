//! A Slurm job with spares outlives its hosts, and never gets one back. Once those that are left cannot go on, it is queued
//! again, as a job without spares would have been at its first loss.

use std::thread::JoinHandle;

use stratum_agent::watchdog::requeue_if_any_host_is_lost;
use stratum_base::progress::OtherThreads;
use stratum_base::timeouts::{REPLACE_AFTER, SCHEDULER_POLL, SHRINK_PATIENCE, SILENCE, STALL_DEADLINE};
use stratum_cluster::process::background;
use stratum_protocol::{Part, Time};

use crate::session::Session;

#[derive(Default)]
pub struct Attrition {
    /// When to ask Slurm, if the run is still short of machines by then.
    due: Option<Time>,
    threads: OtherThreads,
    asking: Option<JoinHandle<()>>,
}

impl Session<'_> {
    /// Has the job queued again if it has long lacked a spare or etcd's quorum, and Slurm has taken a host from it.
    pub(crate) fn heed_attrition(&mut self, now: Time) {
        let lacks_a_spare = self.monitor.as_ref().is_some_and(|it| !it.overdue().is_empty());
        let lacks_etcd = self.cluster.is_some()
            && self.statuses.values().all(|it| it.heartbeat.silence_of(&Part::Etcd) >= SILENCE);
        if !self.told().stalled || !(lacks_a_spare || lacks_etcd) {
            self.attrition.due = None;
            return;
        }
        let wait = self.assignment().spec.replace_after.unwrap_or(REPLACE_AFTER);
        let Attrition { due, threads, asking } = &mut self.attrition;
        if now < *due.get_or_insert(now + STALL_DEADLINE + SHRINK_PATIENCE * wait) {
            return;
        }
        *due = Some(now + SCHEDULER_POLL);
        // The command may still be at work on a plan for the survivors.
        if !threads.have_moved() && asking.as_ref().is_none_or(JoinHandle::is_finished) {
            (*due, *asking) =
                (Some(now + STALL_DEADLINE), Some(background("attrition", requeue_if_any_host_is_lost)));
        }
    }
}
