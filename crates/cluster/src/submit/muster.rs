//! From a job to an assignment: finding the machines, measuring them, and planning for them.

use std::time::Duration;

use anyhow::{Context, Result};
use stratum_base::Refused;
use stratum_graph::Dataset;
use stratum_job::{Job, Launcher, PlanSpec};
use stratum_planner::{Hardware, Prediction, Resources};
use stratum_protocol::{Goal, Machine, Phase, Standing, listed};

use super::session::Session;
use crate::assignment::{Assignment, Subject};
use crate::net::Query;
use crate::process::host_name;
use crate::run_folder::{CREDENTIALS, RunFolder};

/// Agents that are already running answer well within this.
const FIRST_ANSWERS: Duration = Duration::from_millis(1500);

/// A link is measured with this many streams, since one alone may get half of its rate.
const LINK_STREAMS: usize = 8;

/// Like links measure up to this factor away from their median.
const LINK_NOISE: f64 = 1.5;

/// Plans `subject` for `resources`. `job` is the subject's own, or one with fewer pins.
pub fn plan(
    job: &Job,
    subject: &Subject,
    dataset: &Dataset,
    resources: Resources,
    goal: Goal,
) -> Result<(Assignment, Prediction)> {
    check_machines(job, resources.machines.len())?;
    let planned = stratum_planner::plan(job, &subject.model, dataset, &resources)?;
    Ok((Assignment::new(subject.clone(), planned.plan, resources, goal), planned.prediction))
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
    let (order, planned) = (&mut assignment.order, assignment.resources.machines.len());
    let spares = (planned..planned + assignment.subject.job.cluster.spares as usize)
        .map(|index| Machine::from(&*format!("m{index}")));
    order.others.extend(spares.chain(folder.machines()).filter(|machine| !order.machines.contains(machine)));
    order.others.sort();
    order.others.dedup();
    [&order.machines[..], &order.others].concat()
}

/// Takes links that differ only by noise to be alike. A plan is priced by its slowest link, which among many
/// would otherwise be the unluckiest measurement.
fn with_steady_links(mut probed: Vec<(String, Hardware)>) -> Vec<(String, Hardware)> {
    let mut rates: Vec<_> = probed.iter().map(|(_, hardware)| hardware.link_bytes_per_second).collect();
    let median = *rates.select_nth_unstable_by(probed.len() / 2, f64::total_cmp).1;
    for (_, Hardware { link_bytes_per_second: rate, .. }) in &mut probed {
        if (median / LINK_NOISE..median * LINK_NOISE).contains(rate) {
            *rate = median;
        }
    }
    probed
}

/// What real machines are doing when a submitter comes.
pub struct Found {
    /// Their assignment, addressed to the machines that fill its slots now.
    pub assignment: Option<Assignment>,
    /// Whether they are at work on it. If so it is given as it was issued.
    pub is_live: bool,
}

impl Session<'_> {
    /// Starts the launcher, and waits for a first machine to say what it is doing.
    pub fn find_cluster(&mut self, job: &Job) -> Result<Found> {
        self.launch(job, &[])?;
        if job.cluster.launcher == Launcher::Manual {
            let (credentials, address) = (self.folder.path(CREDENTIALS), self.public_address());
            self.user.note(format!(
                "on each machine, copy {} and run: stratum agent --join {address} --credentials COPY --dir FOLDER",
                credentials.display()
            ));
        }
        self.await_machines(1)?;
        let is_fresh =
            |session: &Self| session.sights.iter().all(|(_, sight)| sight.view.order == Default::default());
        self.linger(FIRST_ANSWERS, |session| is_fresh(session) || session.standing().is_some())?;
        let newest = self.sights.iter().max_by_key(|(_, sight)| sight.view.order);
        let (machine, _) = newest.context("the machine that had joined is gone again")?;
        let assignment: Option<Assignment> =
            self.client.json(self.address_of(machine)?, &Query::Assignment)?;
        let Some(theirs) = assignment else { return Ok(Found { assignment: None, is_live: false }) };
        // The first machine to answer may have an old disk.
        let ours = self.folder.assignment().filter(|ours| ours.order.id > theirs.order.id);
        Ok(self.place(ours.unwrap_or(theirs)))
    }

    /// The assignment may be newer than every view: a machine with a new disk can have learnt it since its last.
    fn place(&self, mut assignment: Assignment) -> Found {
        let standing =
            self.standing().filter(|standing| standing.promise.lineup.order == assignment.order.id);
        let is_live =
            standing.is_some_and(|standing| !matches!(standing.phase, Phase::Finished | Phase::Failed));
        if !is_live {
            // After a blackout there is no coordinator yet, but the disks know who has replaced whom.
            let remembered = self.sights.iter().map(|(_, sight)| &sight.view.lineup).chain([&self.voted_for]);
            let lineup =
                assignment.order.latest_lineup(remembered.chain(standing.map(|it| &it.promise.lineup)));
            assignment.readdress(&lineup.machines);
        }
        Found { assignment: Some(assignment), is_live }
    }

    fn standing(&self) -> Option<&Standing> {
        self.sights
            .iter()
            .filter_map(|(_, sight)| sight.view.standing.as_ref())
            .max_by_key(|standing| standing.promise.generation)
    }

    /// The address to give agents that start elsewhere.
    pub fn public_address(&self) -> String {
        if self.address.ip().is_unspecified() {
            format!("{}:{}", host_name(), self.address.port())
        } else {
            self.address.to_string()
        }
    }

    fn await_machines(&mut self, count: usize) -> Result<()> {
        let mut announced = (self.clock.now() + FIRST_ANSWERS, None);
        loop {
            let present: Vec<_> = self.sights.iter().map(|(machine, _)| machine).collect();
            if present.len() >= count {
                return Ok(());
            } else if self.clock.now() >= announced.0 && announced.1 != Some(present.len()) {
                self.user.note(format!("waiting for more machines to join; so far: {}", listed(&present)));
                announced = (self.clock.now() + FIRST_ANSWERS, Some(present.len()));
            }
            self.heed_user()?;
            self.pump()?;
        }
    }

    /// Whether a run that once shrank onto its survivors has its number of machines again.
    pub fn can_grow(&mut self, assignment: &Assignment) -> Result<bool> {
        let count = assignment.subject.job.cluster.machine_count();
        if assignment.resources.machines.len() >= count {
            return Ok(false);
        }
        let are_back = |session: &Self| session.sights.iter().count() >= count;
        self.linger(FIRST_ANSWERS, are_back)?;
        Ok(are_back(self))
    }

    /// Waits for the job's number of machines and measures them. Any more are spares.
    pub fn measure_machines(&mut self, job: &Job) -> Result<Resources> {
        let count = job.cluster.machine_count();
        self.await_machines(count)?;
        let machines: Vec<_> = self.sights.iter().map(|(machine, _)| machine).take(count).collect();
        let addresses =
            machines.iter().map(|machine| self.address_of(machine)).collect::<Result<Vec<_>>>()?;
        let client = &self.client;
        let measure = |index: usize| -> Result<(String, Hardware)> {
            let others = (1..count).map(|shift| addresses[(index + shift) % count]).cycle();
            let neighbours = others.take(if job.cluster.link_rate.is_none() { LINK_STREAMS } else { 0 });
            let hardware = client.json(addresses[index], &Query::Hardware(neighbours.collect()));
            Ok((
                machines[index].to_string(),
                hardware.with_context(|| format!("cannot measure machine {}", machines[index]))?,
            ))
        };
        let probed = std::thread::scope(|scope| {
            let probes: Vec<_> = (0..count).map(|index| scope.spawn(move || measure(index))).collect();
            probes
                .into_iter()
                .map(|probe| probe.join().expect("a probe does not panic"))
                .collect::<Result<_>>()
        })?;
        Ok(Resources::separate(job, with_steady_links(probed)))
    }

    /// Names as others all known machines without a slot, as any of them may hold the latest epoch.
    pub fn name_others(&self, assignment: &mut Assignment) {
        let order = &mut assignment.order;
        order.others = self
            .roster()
            .contacts()
            .keys()
            .filter(|machine| !order.machines.contains(machine))
            .cloned()
            .collect();
    }

    /// Plans again without the `lost` machines: with the job's pins if that fits, and else without.
    pub fn plan_for_survivors(
        &self,
        lost: &[Machine],
        dataset: &Dataset,
    ) -> Result<(Assignment, Prediction)> {
        let mut old = Assignment::clone(&self.assignment());
        old.readdress(&self.lineup().machines);
        let Assignment { subject, mut resources, order, .. } = old;
        let survives = |name: &Machine| !lost.contains(name) && self.sights.get(name).is_some();
        resources.machines.retain(|machine| survives(&Machine::from(&*machine.name)));
        let unpinned = Job { plan: PlanSpec::default(), ..subject.job.clone() };
        let attempt = |job| plan(job, &subject, dataset, resources.clone(), order.goal);
        let (mut assignment, prediction) = attempt(&subject.job).or_else(|_| attempt(&unpinned))?;
        self.name_others(&mut assignment);
        Ok((assignment, prediction))
    }
}
