//! What the user has said of lost machines and epochs, and is told of copies that could be lost together.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::Result;
use stratum_base::bad_input;
use stratum_cluster::assignment::Assignment;
use stratum_cluster::run_folder::RAY;
use stratum_job::{Job, Launcher};
use stratum_protocol::monitor::Event;
use stratum_protocol::{AssignmentId, Epoch, Heartbeat, Leave, Location, Machine, Remedy, RunSpec, listed};

use crate::session::Session;

/// What a command passes on with each assignment.
pub struct Losses {
    /// The machines that the user has named as gone, to this command or an earlier one, and that still are.
    pub gone: BTreeSet<Machine>,
    /// The assignment that the earlier names are from.
    filed: AssignmentId,
    /// The leave that the run has to go back.
    pub leave: Option<Leave>,
    /// Whether no epoch can have been saved that the log has not been told of.
    pub knows_latest: bool,
    /// For a command that does not write the log: the last epoch there that the machines have, or can be given.
    pub floor: Epoch,
    has_told_of_one_host: bool,
    has_told_of_one_rack: bool,
}

impl Losses {
    /// Goes on from the assignment that the run's folder has `filed`.
    pub fn new(job: &Job, filed: Option<&Assignment>) -> Self {
        Self {
            gone: filed.map(|it| it.spec.still_gone()).unwrap_or_default(),
            filed: filed.map(|it| it.spec.id).unwrap_or_default(),
            leave: None,
            knows_latest: false,
            floor: 0,
            // An emulated run says so when it starts.
            has_told_of_one_host: job.cluster.launcher == Launcher::Local,
            has_told_of_one_rack: false,
        }
    }
}

impl Session<'_> {
    /// Lets the run go back from where it is now, without the machines that it has offered to give up.
    pub fn give_leave(&mut self) {
        let heartbeats = || self.statuses.values().map(|status| &status.heartbeat);
        let known = heartbeats().flat_map(|it| [it.saved, it.stored.known.checked_sub(1)]).flatten();
        let logged = self.log.iter().flat_map(|log| &log.state().offered_up);
        let shown = heartbeats().filter_map(|it| it.run.as_ref()?.obstacle.as_ref());
        let offers = shown.filter(|stall| stall.remedies.contains(&Remedy::RedoLostEpochs));
        let offered = logged.chain(offers.flat_map(|stall| &stall.machines));
        let without = BTreeSet::from_iter(offered).into_iter().cloned().collect();
        let best = self.log.as_ref().map(|log| log.state().best.map(|it| Some(it?.0))).unwrap_or_default();
        let logged = self.told().epoch;
        self.losses.leave = Some(Leave { up_to: known.fold(logged, u64::max), without, best, logged });
    }

    /// Refuses a name in `--gone` that is known neither to the run's folder, nor to its machines and their `assignments`.
    pub fn check_gone(&mut self, assignments: &[&Assignment]) -> Result<()> {
        if self.given_up.is_empty() {
            return Ok(());
        }
        // Ray's former hosts go by their addresses, and may be listed only on each other's disks.
        let (former_hosts, is_address) =
            (self.former_hosts(), |name: &String| name.parse::<IpAddr>().is_ok());
        let names_hosts = self.given_up.iter().any(is_address);
        let hosts = if names_hosts { self.meanwhile(move || Ok(former_hosts.known()))? } else { None };
        let (filed, roster, stores) = (self.folder.assignment()?, self.roster(), self.folder.machines());
        let knows_ray = self.folder.path(RAY).exists()
            || filed.as_ref().is_some_and(|it| it.subject.job.cluster.launcher == Launcher::Ray);
        let may_be_a_host = |name: &&String| hosts.is_none() && knows_ray && is_address(name);
        let mut unknown = Vec::from_iter(self.given_up.iter().filter(|it| !may_be_a_host(it)));
        let mut known =
            BTreeSet::from_iter(roster.contacts().keys().chain(&stores).chain(hosts.iter().flatten()));
        for Assignment { spec, .. } in filed.iter().chain(assignments.iter().copied()) {
            known.extend(spec.machines.iter().chain(&spec.others).chain(&spec.gone));
        }
        for log in self.log.iter().map(|log| log.state()) {
            known.extend(
                log.agents().map(|(name, _)| name).chain(log.stall.iter().flat_map(|it| &it.machines)),
            );
        }
        for run in self.statuses.values().filter_map(|it| it.heartbeat.run.as_ref()) {
            known.extend(run.placement.iter().chain(run.obstacle.iter().flat_map(|it| &it.machines)));
        }
        unknown.retain(|name| !known.contains(&Machine::from(name.as_str())));
        if !unknown.is_empty() {
            bad_input!("--gone names {}, but the run knows only of {}", listed(unknown), listed(known));
        }
        Ok(())
    }

    /// Takes in the returns that a machine's `heartbeat` shows, and tells whether any is news.
    pub fn hear_of_returns(&mut self, machine: &Machine, heartbeat: &Heartbeat) -> bool {
        let Losses { gone, filed, .. } = &mut self.losses;
        let is_back = |name: &Machine| {
            // What the user has just typed is newer than any word of an earlier return.
            let is_typed = self.given_up.iter().any(|it| it == name.as_str());
            let id = if is_typed { AssignmentId(u64::MAX) } else { *filed };
            let mut named = RunSpec { id, gone: vec![name.clone()], ..RunSpec::default() };
            named.hear_of_returns(machine, heartbeat);
            !named.is_gone(name)
        };
        let told_of = heartbeat.returned.iter().chain([machine]);
        told_of.filter(|it| is_back(it)).fold(false, |is_news, it| gone.remove(it) | is_news)
    }

    /// Whether the leave still holds. Assignments carry it on for good, but it is spent once the run has got further.
    pub fn may_go_back(&self) -> bool {
        self.losses.leave.as_ref().is_some_and(|leave| self.told().epoch <= leave.up_to)
    }

    /// Writes the leave into an assignment. Only a command that trains has a say in the leave.
    pub fn stamp_losses(&self, spec: &mut RunSpec) {
        spec.name_as_gone(self.losses.gone.iter().cloned());
        if self.log.is_some() {
            spec.leave.clone_from(&self.losses.leave);
        }
    }

    /// Says so, once, if an epoch is saved with all its copies on one host, or in one of several racks.
    pub fn tell_of_one_host(&mut self, events: &[Event]) {
        for event in events {
            let Event::Saved(record) = event else { continue };
            let rack = |machine| self.statuses.get(machine).map(|it| it.heartbeat.rack);
            let racks =
                record.machines.iter().map(rack).collect::<Option<BTreeSet<_>>>().filter(|it| it.len() == 1);
            let has_failed = |it: &Heartbeat| it.rack.is_some() && !it.has_sound_disk();
            if let Some(racks) = racks.filter(|_| record.machines.len() > 1)
                && let Some((other, _)) = self
                    .statuses
                    .iter()
                    .find(|(_, it)| has_failed(&it.heartbeat) && !racks.contains(&it.heartbeat.rack))
                && !std::mem::replace(&mut self.losses.has_told_of_one_rack, true)
            {
                self.user.warn(format!(
                    "epoch {} is saved in one rack, as the disk of {other} takes no copy. Mend that, or start an agent in another rack",
                    record.epoch
                ));
            }
            let location = |machine| self.statuses.get(machine)?.heartbeat.location;
            let locations: Option<Vec<Location>> = record.machines.iter().map(location).collect();
            if locations.is_some_and(Location::are_lost_together)
                && !std::mem::replace(&mut self.losses.has_told_of_one_host, true)
            {
                self.user.warn(format_args!(
                    "{} share one host or file server, and no other can take a copy, so losing that would lose epoch {} \
                     and those saved like it. An agent on another host's own disk would get a copy of each",
                    listed(&record.machines),
                    record.epoch
                ));
            }
        }
    }
}
