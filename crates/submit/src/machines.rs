//! From a job to an assignment: finding the machines, measuring them, and planning for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use stratum_archive::{Holder, records_from};
use stratum_base::timeouts::{RECONNECT, REPLACE_AFTER, SILENCE};
use stratum_base::{Rack, Refused};
use stratum_cluster::assignment::{Assignment, Subject};
use stratum_cluster::events::Event;
use stratum_cluster::net::{Directory, Query, public_address};
use stratum_cluster::run_folder::{CREDENTIALS, ROSTER, RunFolder};
use stratum_job::{Job, Launcher};
use stratum_planner::{Prediction, Resources};
use stratum_protocol::{Goal, Machine, Phase, listed};

use crate::counting::ClusterGraph;
use crate::probe::{probe, probe_uplinks};
use crate::replan::{OUTGROWN, is_outgrown};
use crate::session::Session;
use crate::split::Split;
use crate::watched::Watched;

/// Plans `subject` for `resources`.
pub fn plan(
    subject: &Subject,
    dataset: &dyn stratum_planner::Graph,
    resources: Resources,
    goal: Goal,
) -> Result<(Assignment, Prediction)> {
    check_machines(&subject.job, resources.machines.len())?;
    let resources = Resources { needs_third_holders: subject.needs_third_holders, ..resources };
    let planned = stratum_planner::plan(&subject.job, &subject.model, dataset, &resources)?;
    Ok((Assignment::new(subject.clone(), &planned, resources, goal), planned.prediction))
}

/// The fewest of its machines that a job starts on. It does without a quarter at most, as a detached run does.
fn fewest_machines(job: &Job) -> usize {
    let count = job.cluster.machine_count();
    (count - count / 4).max(job.cluster.copies() as usize).min(count)
}

/// Refuses a job that could not save an epoch on as many machines as it promises.
pub fn check_machines(job: &Job, machines: usize) -> Result<()> {
    let copies = job.cluster.copies() as usize;
    if machines < copies {
        let reason = format!(
            "an epoch is saved only once it is on {copies} machines, and the job has {machines}. Under [cluster], \
             raise `machines` to {copies}, or set `copies = {machines}` to accept that a lost disk may lose the run"
        );
        return Err(Refused(reason).into());
    }
    Ok(())
}

/// The emulated machines to start: the plan's, the spares, and any whose folder may hold epochs of an earlier plan.
pub fn emulated_machines(assignment: &mut Assignment, folder: &RunFolder) -> Vec<Machine> {
    let (spec, planned) = (&mut assignment.spec, assignment.resources.machines.len());
    let spares = (planned..planned + assignment.subject.job.cluster.spares as usize)
        .map(|index| Machine::from(&*format!("m{index}")));
    spec.others.extend(spares.chain(folder.machines()).filter(|machine| !spec.machines.contains(machine)));
    spec.others.sort();
    spec.others.dedup();
    [&spec.machines[..], &spec.others].concat()
}

/// The rack of one of them, which its number decides.
pub fn emulated_rack(job: &Job, machine: &Machine) -> Option<Rack> {
    job.cluster.rack_of(machine.as_str().strip_prefix('m')?.parse().ok()?)
}

/// What real machines are doing when a submitter comes.
pub struct Found {
    /// Their assignment, addressed to the machines that fill its slots now.
    pub assignment: Option<Assignment>,
    /// Whether they are at work on it, or would be but for a stall. If so it is given as it was issued.
    pub is_live: bool,
}

impl Session<'_> {
    /// Starts the emulated `machines`, and waits for them. One that cannot start does not hold the others up.
    pub fn emulate(&mut self, job: &Job, machines: &[Machine]) -> Result<()> {
        self.launch(job, machines)?;
        self.await_machines(1)?;
        self.linger(SILENCE, |session| session.statuses.len() >= machines.len())
    }

    /// Starts the launcher, and waits for a first machine to say what it is doing.
    ///
    /// The next assignment goes on with their etcd, unless the user asks for a `new_etcd`, or no machine can be
    /// training.
    pub fn find_cluster(&mut self, job: &Job, new_etcd: bool) -> Result<Found> {
        let had_roster = self.folder.path(ROSTER).exists();
        self.launch(job, &[])?;
        if job.cluster.launcher == Launcher::Manual {
            let (credentials, address) =
                (self.folder.path(CREDENTIALS), public_address(&job.cluster, self.contact.address));
            self.user.note(format!(
                "on each machine, copy {} and run: stratum agent --join {address} --credentials COPY --dir FOLDER",
                credentials.display()
            ));
        }
        self.await_machines(1)?;
        self.statuses.keys().take(1).try_for_each(|first| self.learn_roster_from(first))?;
        self.linger(RECONNECT, |session| session.statuses.len() >= session.roster().contacts().len())?;
        let ours = self.folder.assignment()?;
        if let Some(ours) = &ours
            && let Err(refusal) = self.rule_out_a_copy(ours, job)
        {
            if !had_roster {
                self.forget_roster()?;
            }
            return Err(refusal);
        }
        // The one machine that is missing may be all that is left of a run that has begun.
        let fewest = if ours.is_some() { job.cluster.machine_count() } else { fewest_machines(job) };
        let Some(theirs) = self.ask_for_assignment(job, fewest)? else {
            // Those that answer are new, and the run's own may be at work elsewhere.
            let is_unended = |ours: &Assignment| {
                ours.etcd.is_some()
                    && job.cluster.launcher == Launcher::Manual
                    && ours.subject.job.cluster.launcher.outlives_the_command()
            };
            ours.filter(is_unended).inspect(|ours| self.leave_etcd(ours, None));
            return Ok(Found { assignment: None, is_live: false });
        };
        // Whoever sent them on an errand is gone, or is about to be.
        let theirs = theirs.standing().clone();
        self.verdicts.update(&theirs.verdicts);
        let is_retired = ours.as_ref().is_some_and(|ours| {
            // Machines of another launcher have gone with their command, even if that was killed.
            let have_gone = job.cluster.launcher.outlives_the_command()
                && !ours.subject.job.cluster.launcher.outlives_the_command();
            (have_gone || (ours.etcd.is_none() && !ours.spec.site_etcd))
                && (ours.spec.id >= theirs.spec.id || !matches!(theirs.spec.goal, Goal::Train(_)))
        });
        // Or they may have old disks.
        let mut assignment = ours.filter(|ours| ours.spec.id > theirs.spec.id).unwrap_or(theirs);
        self.verdicts.update(&assignment.verdicts);
        let may_be_training = !is_retired && job.cluster.launcher.outlives_the_command();
        let keeps_etcd = may_be_training && !new_etcd;
        self.cluster = assignment.etcd.clone().filter(|_| keeps_etcd);
        let heartbeats = self.statuses.values().map(|status| &status.heartbeat);
        let runs =
            heartbeats.filter(|it| it.assignment == assignment.spec.id).filter_map(|it| it.run.as_ref());
        let run = runs.max_by_key(|run| run.version()).cloned();
        let is_live = keeps_etcd
            && !run.as_ref().is_some_and(|run| matches!(run.phase, Phase::Finished | Phase::Failed));
        if let Some(run) = &run {
            self.placed = (assignment.spec.id, run.placement.clone());
        }
        if !is_live {
            self.readdress(&mut assignment);
        }
        self.split = Split::of(&assignment.spec, run.as_deref());
        if may_be_training && new_etcd && !assignment.spec.site_etcd {
            self.rule_out_a_split(&assignment, run.as_deref())?;
        } else if is_retired {
            let ending = self.log.as_ref().and_then(|log| log.state().ending.as_ref());
            let is_done = assignment.spec.goal == Goal::Rest
                || run.as_ref().is_some_and(|run| run.phase == Phase::Finished)
                || matches!(ending, Some(Event::Finished { .. }));
            self.split = Split::after_end(&assignment, run.as_deref(), job.cluster.launcher, is_done);
        }
        Ok(Found { assignment: Some(assignment), is_live })
    }

    /// Fails if the folder's run, whose assignment is `ours`, is at rest, and the machines have gone on for another folder.
    ///
    /// Slurm's agents see to that themselves, and those that the user starts may have served a second folder on purpose.
    fn rule_out_a_copy(&mut self, ours: &Assignment, job: &Job) -> Result<()> {
        let (has_moved, count) = (self.folder.is_elsewhere_than(ours), job.cluster.machine_count());
        let is_on_ray = job.cluster.launcher == Launcher::Ray;
        let is_exposed = is_on_ray || (has_moved && job.cluster.launcher == Launcher::Manual);
        if !is_exposed || self.folder.may_be_training(&ours.subject.job)? {
            return Ok(());
        }
        if has_moved && is_on_ray {
            // The first to answer may be hosts that the other folder has not had.
            self.linger(REPLACE_AFTER, |it| it.statuses.len() >= count || it.user.has_interrupted())?;
        }
        let Some(theirs) = self.ask_for_assignment(job, count)? else { return Ok(()) };
        if !self.folder.is_elsewhere_than(&theirs) {
            return Ok(());
        }
        let known = self.statuses.values().map(|it| it.heartbeat.stored.known).max().unwrap_or(0);
        let ahead = self.statuses.iter().filter(|(_, it)| it.heartbeat.stored.known == known).take(3);
        let agent = |(name, _)| Some(Holder::Agent(self.client.to(name), self.address_of(name).ok()?));
        let (folder, ahead) = (self.folder.clone(), Vec::from_iter(ahead.filter_map(agent)));
        self.meanwhile(move || {
            let record = |epoch| records_from(&ahead, epoch)?.into_iter().find(|it| it.epoch == epoch);
            folder.check_is_not_overtaken(&theirs, || known.saturating_sub(1), record)
        })
    }

    /// The newest assignment that the machines have. That they have none is believed only once they [have come](Self::have_come).
    fn ask_for_assignment(&mut self, job: &Job, fewest: usize) -> Result<Option<Assignment>> {
        let has_assignment =
            |session: &Self| session.statuses.values().any(|it| it.heartbeat.assignment.0 > 0);
        loop {
            // The first machines to answer may be those with empty disks.
            self.await_until(|session| has_assignment(session) || session.have_come(job, fewest))?;
            let newest = self.statuses.iter().max_by_key(|(_, status)| status.heartbeat.assignment);
            let (machine, client) = (newest.context("no machine is wanted")?.0.clone(), self.client.clone());
            let address = self.address_of(&machine)?;
            match self.meanwhile(move || Ok(client.json(address, &Query::Assignment)))? {
                Ok(assignment) => return Ok(assignment),
                Err(error) => {
                    self.try_again(format!("machine {machine} does not say what it is doing: {error}"))?
                }
            }
        }
    }

    /// Tells of trouble that may pass, and gives it a moment to.
    fn try_again(&mut self, trouble: String) -> Result<()> {
        self.user.note(format!("{trouble}. That is tried again"));
        self.linger(RECONNECT, |session| session.user.has_interrupted())?;
        self.heed_user()
    }

    pub fn learn_roster_from(&self, machine: &Machine) -> Result<()> {
        if let Ok(Directory { roster, .. }) = self.client.json(self.address_of(machine)?, &Query::Directory) {
            self.update_roster(|ours| {
                ours.merge(roster.contacts().iter().filter(|(name, _)| self.may_come(name)))
            });
        }
        Ok(())
    }

    /// Hands the slots of an assignment that was found to the machines that last filled them.
    pub fn readdress(&self, assignment: &mut Assignment) {
        if self.placed.0 == assignment.spec.id {
            assignment.readdress(&self.placed.1, |machine| self.room_of(machine));
        }
        for machine in &mut assignment.resources.machines {
            if let Some(status) = self.statuses.get(&Machine::from(&*machine.name)) {
                machine.hardware.rack = status.heartbeat.rack;
            }
        }
    }

    /// `theirs`, unless another build planned it, and this one needs more memory for that plan than the nodes have.
    pub fn unless_outgrown(
        &mut self,
        theirs: Assignment,
        dataset: &Arc<ClusterGraph>,
    ) -> Result<Option<Assignment>> {
        let dataset = dataset.clone();
        let kept = self.meanwhile(move || Ok((!is_outgrown(&theirs, &dataset)?).then_some(theirs)))?;
        if kept.is_none() {
            self.user.note(format!("{OUTGROWN}, so it plans anew"));
        }
        Ok(kept)
    }

    /// `theirs` for `subject`, which may save or keep more epochs, unless the disks that were measured cannot hold those.
    pub fn carry_over(
        &mut self,
        mut theirs: Assignment,
        subject: &Subject,
        dataset: &Arc<ClusterGraph>,
    ) -> Result<Option<Assignment>> {
        let needs_more = stratum_planner::may_need_more_disk(&subject.job, &theirs.subject.job);
        theirs.subject = subject.clone();
        if needs_more || theirs.spec.third_holders < stratum_base::ThirdHolders::Kept {
            let (Subject { job, model, .. }, dataset) = (subject.clone(), dataset.clone());
            let (resources, plan) = (theirs.resources.clone(), theirs.plan.clone());
            let refit = move || stratum_planner::refit(&job, &model, &*dataset, &resources, &plan);
            let Some(planned) = self.meanwhile(refit)? else { return Ok((!needs_more).then_some(theirs)) };
            planned.prediction.disk_warnings().iter().for_each(|warning| self.user.warn(warning));
            let new = Assignment::new(subject.clone(), &planned, theirs.resources.clone(), Goal::Rest).spec;
            (theirs.spec.needs, theirs.spec.leeway) = (new.needs, new.leeway);
            theirs.spec.third_holders = new.third_holders;
            theirs.plan.unsaved_epochs = planned.plan.unsaved_epochs;
        }
        Ok(Some(theirs))
    }

    fn await_machines(&mut self, count: usize) -> Result<()> {
        self.await_until(|session| session.statuses.len() >= count)
    }

    /// Whether the job's machines are all heard, or the `fewest` of them are and the rest have been waited for.
    fn have_come(&self, job: &Job, fewest: usize) -> bool {
        let grace = job.cluster.replace_after_seconds.map_or(REPLACE_AFTER, Duration::from_secs).max(SILENCE);
        let is_waited_out = self.since_last_arrival() >= grace;
        self.statuses.len() >= if is_waited_out { fewest } else { job.cluster.machine_count() }
    }

    fn await_until(&mut self, are_enough: impl Fn(&Self) -> bool) -> Result<()> {
        let mut announced = (self.clock.now() + RECONNECT, None);
        while !are_enough(self) {
            if self.clock.now() >= announced.0 && announced.1 != Some(self.statuses.len()) {
                let present = listed(self.statuses.keys());
                self.user.note(format!("waiting for more machines to join; so far: {present}"));
                announced = (self.clock.now() + RECONNECT, Some(self.statuses.len()));
            }
            self.heed_user()?;
            self.pump()?;
        }
        Ok(())
    }

    /// Whether a run that once shrank onto its survivors has its number of machines again.
    pub fn can_grow(&mut self, assignment: &Assignment) -> Result<bool> {
        let count = assignment.subject.job.cluster.machine_count();
        if assignment.resources.machines.len() >= count {
            return Ok(false);
        }
        let are_back = |session: &Self| session.statuses.len() >= count;
        self.linger(RECONNECT, are_back)?;
        Ok(are_back(self))
    }

    /// Plans for the job's machines, or for most of them if the rest are late and a plan fits. The run grows when they come.
    pub fn plan_for_machines(
        &mut self,
        subject: &Subject,
        dataset: &ClusterGraph,
    ) -> Result<(Assignment, Prediction)> {
        let (job, goal) = (&subject.job, subject.goal());
        let (count, mut fewest) = (job.cluster.machine_count(), fewest_machines(job));
        loop {
            let resources = self.measure_machines(job, fewest)?;
            let present = resources.machines.len();
            if present == count {
                return plan(subject, dataset, resources, goal);
            }
            let resources = Resources { needs_third_holders: subject.needs_third_holders, ..resources };
            let only = format!("only {present} of the job's {count} machines have joined");
            if let Some(planned) = stratum_planner::plan_for_fewer(job, &subject.model, dataset, &resources)?
            {
                self.user.note(format!("{only}, so it starts on those, and takes the rest when they come"));
                return Ok((Assignment::new(subject.clone(), &planned, resources, goal), planned.prediction));
            }
            self.user.note(format!("{only}, and no plan fits those"));
            fewest = present + 1;
        }
    }

    /// Waits until the machines [have come](Self::have_come), and measures them. Any more than the job's are spares.
    ///
    /// If one fails, all are measured again, and those that have failed most often give way to the spares.
    fn measure_machines(&mut self, job: &Job, fewest: usize) -> Result<Resources> {
        let (count, links) = (job.cluster.machine_count(), !job.cluster.states_its_links());
        let mut failures = BTreeMap::<Machine, u32>::new();
        loop {
            self.await_until(|session| session.have_come(job, fewest))?;
            let mut machines = Vec::from_iter(self.statuses.keys().cloned());
            machines.sort_by_key(|machine| failures.get(machine).copied());
            machines.truncate(count);
            machines.sort();
            let site = |machine| Ok((self.address_of(machine)?, self.statuses[machine].heartbeat.rack));
            let sites = machines.iter().map(site).collect::<Result<Vec<_>>>()?;
            let (client, stated) = (self.client.clone(), job.cluster.clone());
            let probed = self.meanwhile(move || {
                let mut probed = probe(&client, &sites, links);
                for hardware in probed.iter_mut().flatten() {
                    *hardware = hardware.overruled_by(&stated);
                }
                if stated.uplink_rate.is_none() {
                    probe_uplinks(&client, &sites, &mut probed);
                }
                Ok(probed)
            })?;
            let (mut measured, mut trouble) = (Vec::new(), None);
            for (machine, hardware) in machines.into_iter().zip(probed) {
                match hardware {
                    Ok(hardware) => measured.push((machine.to_string(), hardware)),
                    Err(error) => {
                        trouble = Some(format!("cannot measure machine {machine}: {error}"));
                        *failures.entry(machine).or_default() += 1;
                    }
                }
            }
            match trouble {
                Some(trouble) => self.try_again(trouble)?,
                None => {
                    let (folder, launcher) = (self.folder.clone(), job.cluster.launcher);
                    let run_disk = Some(self.meanwhile(move || folder.disk(launcher))?);
                    // The nodes of the missing machines are left for them.
                    let present = measured.len();
                    measured.resize(count, measured[0].clone());
                    let mut resources = Resources { run_disk, ..Resources::separate(job, measured) };
                    resources.machines.truncate(present);
                    return Ok(resources);
                }
            }
        }
    }

    /// Names as others all known machines without a slot, as any of them may hold the latest epoch.
    pub fn name_others(&self, assignment: &mut Assignment) {
        let spec = &mut assignment.spec;
        spec.others = self
            .roster()
            .contacts()
            .keys()
            .filter(|machine| !spec.machines.contains(machine))
            .cloned()
            .collect();
    }
}
