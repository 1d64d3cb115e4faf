//! A new etcd must not train beside an old one that lives on beyond a cut.
//!
//! Nobody here can know who the old one's members are by now, since a quorum replaces those that it has lost. But it
//! commits only with a machine in every slot, and a machine that follows the new one has left it for good.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::Result;
use stratum_base::bad_input;
use stratum_base::timeouts::{REPLACE_AFTER, STALL_DEADLINE};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::Status;
use stratum_job::Launcher;
use stratum_protocol::{Machine, Part, RunSpec, RunState, listed};

use crate::session::Session;
use crate::watched::Watched;

/// What each assignment passes on, for the coordinator to wait for the machines that have yet to leave.
#[derive(Default)]
pub struct Split {
    rivals: Vec<Machine>,
    fewest_slots: Option<usize>,
}

impl Split {
    /// Goes on from an assignment that was found, of which a coordinator has last said `run`.
    pub fn of(spec: &RunSpec, run: Option<&RunState>) -> Self {
        Self { rivals: spec.rivals.clone(), fewest_slots: Some(spec.fewest_slots(run)) }
    }

    /// The run has ended as far as its folder knows. But machines that stay may have been set going again from elsewhere.
    /// Those of another launcher were let go when the run left it.
    ///
    /// Only a run that has failed may be taken up again under `last`, and then shrink. One that `is_done` saves no more,
    /// so machines are not feared that have left it with notice, as its coordinator says in `run`.
    pub fn after_end(last: &Assignment, run: Option<&RunState>, launcher: Launcher, is_done: bool) -> Self {
        let have_stayed = [last.subject.job.cluster.launcher, launcher] == [Launcher::Manual; 2];
        let has_left =
            |it| is_done && run.is_some_and(|run| run.left.contains(it) || run.leaving.contains_key(it));
        let rivals = last.spec.machines.iter().filter(|&it| have_stayed && !has_left(it)).cloned().collect();
        let fewest_slots = if is_done { last.spec.slots.len() } else { last.spec.least_machines() };
        Self { rivals, fewest_slots: Some(fewest_slots) }
    }
}

impl Session<'_> {
    pub fn stamp_split(&self, spec: &mut RunSpec) {
        spec.earlier_slots = self.monitor.as_ref().map(|it| it.fewest_slots()).or(self.split.fewest_slots);
        spec.rivals.clone_from(&self.split.rivals);
    }

    /// Whether the run has all its machines, and has long lacked etcd because Ray has moved them off its members' hosts.
    /// Ray never moves them back, so no wait helps.
    pub fn has_left_etcd_behind(&self) -> bool {
        let (Some(monitor), Some(etcd)) = (&self.monitor, &self.etcd) else { return false };
        let Assignment { spec, subject, .. } = &*self.assignment();
        let lacks_etcd = |status: &Status| status.heartbeat.silence_of(&Part::Etcd) >= REPLACE_AFTER;
        let is_left = |member: &SocketAddr| {
            *member != etcd.addresses().client && self.statuses.values().all(|it| it.etcd.client != *member)
        };
        subject.job.cluster.launcher == Launcher::Ray
            && !spec.site_etcd
            && self.statuses.values().all(lacks_etcd)
            && monitor.placement().iter().all(|machine| self.statuses.contains_key(machine))
            && etcd.state().endpoints().iter().any(is_left)
    }

    /// Does what `--new-etcd` would, if that is still needed after a search of the former hosts, which may have trained
    /// on beyond a cut. They bear the same names as new ones, so the coordinator's wait for rivals is no guard here.
    pub fn found_etcd_anew(&mut self) -> Result<()> {
        self.restorer.is_unsettled = true;
        self.restore(&self.as_placed().spec)?;
        if !self.has_left_etcd_behind() {
            return Ok(());
        }
        self.user.note("Ray has moved the machines off most of etcd's hosts, so a new etcd is founded");
        let mut again = self.as_placed();
        self.leave_etcd(&again, None);
        self.name_others(&mut again);
        self.cluster = None;
        self.issue(again)?;
        self.file_assignment();
        Ok(())
    }

    /// The next assignment founds an etcd, while any machine that is known may follow that of the `old` one.
    pub fn leave_etcd(&mut self, old: &Assignment, run: Option<&RunState>) {
        let roster = self.roster();
        let known = roster.contacts().keys().chain(&old.spec.machines).chain(&old.spec.others);
        let rivals = BTreeSet::from_iter(known).into_iter().cloned().collect();
        self.split = Split { rivals, ..Split::of(&old.spec, run) };
    }

    /// Likewise, but fails at once if those that do not answer, and were never named as gone, could go on with that.
    /// So it does if they could have, with the machines that are back with empty disks. Only they would know how far.
    pub fn rule_out_a_split(&mut self, old: &Assignment, run: Option<&RunState>) -> Result<()> {
        self.statuses.keys().try_for_each(|machine| self.learn_roster_from(machine))?;
        self.leave_etcd(old, run);
        let unaccounted = |session: &Self| {
            let is_known =
                |it: &Machine| session.statuses.contains_key(it) || session.losses.gone.contains(it);
            Vec::from_iter(session.split.rivals.iter().filter(|it| !is_known(it)).cloned())
        };
        let roster = self.roster();
        let emptied = |session: &Self| {
            let empty = session.statuses.iter().filter(|(_, it)| it.heartbeat.stored.is_empty());
            Vec::from_iter(empty.map(|(name, _)| name.clone()).filter(|it| roster.has_served(it)))
        };
        let are_too_few = |session: &Self| match unaccounted(session).len() {
            0 => true,
            silent => silent + emptied(session).len() < old.spec.fewest_slots(run),
        };
        self.linger(STALL_DEADLINE, are_too_few)?;
        if !are_too_few(self) {
            let silent = unaccounted(self);
            let (danger, advice) = match silent.len() >= old.spec.fewest_slots(run) {
                true => (
                    format!(
                        "{} do not answer, and are enough to be training this run beyond a cut",
                        listed(&silent)
                    ),
                    "Mend the network, or make sure that their agents are not running and add",
                ),
                false => (
                    format!(
                        "later epochs may have been saved on {}, which cannot be reached, with {}, now back with nothing",
                        listed(&silent),
                        listed(emptied(self))
                    ),
                    "Bring the silent machines back. Only if they are gone for good, add",
                ),
            };
            bad_input!(
                "{danger}, so no new etcd is founded. {advice} `--gone {}`",
                Vec::from_iter(self.losses.gone.iter().chain(&silent).map(Machine::as_str)).join(",")
            );
        }
        Ok(())
    }
}
