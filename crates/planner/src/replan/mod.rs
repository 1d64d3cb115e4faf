//! Whether a running job should move to another plan. No plan changes a bit of the result, so it may at any
//! saved epoch.
//!
//! `reviews` says when to ask. The cost model is then fitted to what was `measured`, the search runs again on
//! the machines as they are now, and its winner is taken if the time that it saves repays the move.

mod measured;
mod reviews;

use anyhow::Result;
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction};
use stratum_job::{Job, PlanSpec};
use stratum_model::Model;
use stratum_plan::Plan;

pub use measured::{Measured, Spent};
pub use reviews::{Due, Reviews};

use crate::candidate::Candidate;
use crate::page::duration;
use crate::prediction::Planned;
use crate::resources::{Hardware, Machine, Resources, steady};
use crate::search::Search;
use crate::splits::Splits;
use crate::stage::Programs;
use crate::{MOST_THREADS, choose, grids, median, pool};

/// The least share of an epoch that a move must save. Measurements and the model are no surer than that.
const LEAST_GAIN: f64 = 0.1;

/// Below this, an epoch's time is latency that the model knows little of.
const LEAST_GAIN_SECONDS: f64 = 0.05;

/// The rest of the run must save this many times what the move takes.
const REPAYMENT: f64 = 2.0;

/// A run takes back machines that have returned or recovered, even for a gain too small to tell, if the move is
/// below this share of the rest of it.
const NEGLIGIBLE: f64 = 0.05;

/// What any move takes: new nodes start, call each other and read the checkpoint.
const RESTART_SECONDS: f64 = 2.0;

/// How fast a node builds its lists of neighbours, and a machine makes its nodes' memory resident.
const LOADED_EDGES_A_SECOND: f64 = 5e6;
const LOADED_BYTES_A_SECOND: f64 = 2e9;

/// A reason names a few machines at most, whose speeds have changed by this factor.
const MOST_NAMED: usize = 3;
const NOTABLE_CHANGE: f64 = 1.4;

/// A job as it runs.
#[derive(Clone, Copy)]
pub struct Running<'a> {
    /// The job, with all its pins.
    pub job: &'a Job,
    /// Its model.
    pub model: &'a Model,
    /// Its dataset.
    pub dataset: &'a Dataset,
    /// The plan that it follows.
    pub plan: &'a Plan,
    /// What that was made for.
    pub resources: &'a Resources,
    /// The epochs still to train.
    pub epochs_left: u64,
}

/// What has been learnt since a plan was made.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// What an epoch takes.
    pub measured: Option<Measured>,
    /// An earlier epoch of this plan that waited for links. It tells their rate when a slow machine hides that.
    pub link_bound: Option<Measured>,
    /// The rate of each of the plan's machines' links, if all were probed.
    pub link_rates: Option<Vec<f64>>,
    /// Machines that are gone.
    pub lost: Vec<String>,
    /// Machines that are there, and that the plan was not made for.
    pub joined: Vec<(String, Hardware)>,
    /// Whether machines that were left out for being slow get another chance.
    pub forgives: bool,
}

/// A plan to move to.
#[derive(Clone, Debug)]
pub struct Move {
    /// The plan.
    pub planned: Planned,
    /// What it was made for, with the speeds as measured.
    pub resources: Resources,
    /// Why, for the user.
    pub reason: String,
    /// The seconds that it is expected to save in each epoch.
    pub gain_seconds: f64,
}

/// The plan to move to, if any. The same arguments always give the same answer.
///
/// Pins are kept unless the machines that are left cannot hold them, and are restored as soon as they can. If
/// a lost machine had nodes, the answer is a move or [`stratum_base::Refused`].
pub fn replan(running: Running, findings: &Findings) -> Result<Option<Move>> {
    let Running { job, model, dataset, plan, resources, .. } = running;
    pool(MOST_THREADS)?.install(|| {
        let graph = &Splits::of(dataset, job.plan.random_tiles)?.starting_from(plan);
        let mut programs = Programs::new(model.clone(), &graph.meta, job)?;
        if let Some(bytes) = findings.measured.as_ref().and_then(|measured| measured.bytes) {
            fit_packed_share(&mut programs, running, graph, bytes);
        }
        let programs = &programs;
        let search = Search { job, programs, graph, resources };
        let present_on = |resources: &Resources| Candidate::running(&search, resources, plan);
        let fit = |epoch: &Option<Measured>, resources: Resources, are_links_probed| match epoch {
            Some(epoch) => epoch.fit(&resources, are_links_probed, present_on),
            None => resources,
        };
        let probed = findings.with_links(fit(&findings.link_bound, resources.clone(), false));
        let fitted = fit(&findings.measured, probed, findings.link_rates.is_some());
        let offered = findings.offer(running, &fitted);

        let lost = Vec::from_iter(in_use(plan, resources).filter(|it| findings.lost.contains(&it.name)));
        let planned = match nearest_to_pins(Search { resources: &offered, ..search })? {
            Some(planned) => planned,
            None if lost.is_empty() => return Ok(None),
            // This explains the refusal.
            None => choose(&Job { plan: PlanSpec::default(), ..job.clone() }, model, graph, &offered)?,
        };
        let modelled = present_on(&fitted).epoch_seconds();
        let present_seconds = findings.measured.as_ref().map_or(modelled, |measured| measured.seconds);
        // If the probe found slower links than the epochs had, no plan may count on the difference.
        let least_error = if findings.link_rates.is_some() { 1.0 } else { 0.0 };
        let choice = Choice {
            running,
            fitted: &fitted,
            present_seconds,
            new_seconds: planned.prediction.epoch_seconds * (present_seconds / modelled).max(least_error),
            planned,
            offered,
        };
        Ok(choice.reason(&lost).map(|reason| choice.take(reason)))
    })
}

/// Sets the share of their bound that exchanges send, so that an epoch of the running plan sends `bytes`.
fn fit_packed_share(programs: &mut Programs, running: Running, graph: &Splits, bytes: f64) {
    let (Running { job, plan, resources, .. }, guess) = (running, programs.packed_share);
    let [least, most] = [0.0, 1.0].map(|share| {
        programs.packed_share = share;
        let present = Candidate::running(&Search { job, programs, graph, resources }, resources, plan);
        present.batch_bytes() * job.training.batches_per_epoch as f64
    });
    programs.packed_share =
        if most > least { ((bytes - least) / (most - least)).clamp(0.01, 1.0) } else { guess };
}

/// The best plan with all the job's pins, or else without its partitions, without its grid, or with none.
fn nearest_to_pins(search: Search) -> Result<Option<Planned>> {
    let all = search.job.plan.clone();
    let any_partitions = PlanSpec { partitions: None, use_all_nodes: false, ..all.clone() };
    let any_grid = PlanSpec { stages: None, layers_per_stage: None, ..any_partitions.clone() };
    let mut ladder = vec![all, any_partitions, any_grid, PlanSpec::default()];
    ladder.dedup();
    for plan in ladder {
        let search = Search { job: &Job { plan, ..search.job.clone() }, ..search };
        if grids::check_pins(&search).is_ok()
            && let [first, others @ ..] = &search.run()?[..]
            && first.fits()
        {
            return Planned::new(&search, first, others).map(Some);
        }
    }
    Ok(None)
}

/// The machines that have nodes.
fn in_use<'a>(plan: &Plan, resources: &'a Resources) -> impl Iterator<Item = &'a Machine> {
    let has_nodes = |index: &u32| plan.cells.iter().any(|cell| cell.machine == *index);
    (0..).zip(&resources.machines).filter(move |(index, _)| has_nodes(index)).map(|(_, machine)| machine)
}

/// The median of one of some machines' rates.
fn usual(resources: &Resources, rate: fn(&Hardware) -> f64) -> f64 {
    median(resources.machines.iter().map(|machine| rate(&machine.hardware)))
}

/// How many of a job's pins a plan breaks.
fn broken_pins(pins: &PlanSpec, plan: &Plan, resources: &Resources) -> usize {
    let broken = [
        pins.partitions.is_some_and(|partitions| partitions != plan.partitions()),
        pins.pinned_stages().is_some_and(|stages| stages != plan.stages()),
        pins.hub_degree.is_some_and(|degree| degree != plan.hub_degree),
        pins.stash.is_some_and(|way| plan.stash.iter().any(|&stash| stash != way)),
        pins.threads.is_some_and(|threads| plan.cells.iter().any(|cell| cell.threads != threads as usize)),
        pins.use_all_nodes && plan.cells.len() != resources.nodes() as usize,
    ];
    broken.into_iter().filter(|&is_broken| is_broken).count()
}

impl Findings {
    /// `resources` with their links as they were probed.
    fn with_links(&self, mut resources: Resources) -> Resources {
        let machines = resources.machines.iter_mut().zip(self.link_rates.iter().flatten());
        let links = machines.map(|(machine, &rate)| {
            machine.hardware.link_bytes_per_second = rate;
            &mut machine.hardware.link_bytes_per_second
        });
        steady(links, Hardware::LINK_NOISE);
        resources
    }

    /// The machines to plan for: no more than the job names, and the fastest of those that there are.
    ///
    /// A machine is timed only while it has nodes, so a newcomer is taken to be as fast as the usual one.
    fn offer(&self, Running { job, plan, .. }: Running, fitted: &Resources) -> Resources {
        let as_usual = |hardware: Hardware| Hardware {
            core_flops: usual(fitted, |it| it.core_flops),
            disk_bytes_per_second: usual(fitted, |it| it.disk_bytes_per_second),
            link_bytes_per_second: usual(fitted, |it| it.link_bytes_per_second),
            ..hardware
        };
        let mut offered = fitted.clone();
        offered.machines.retain(|machine| !self.lost.contains(&machine.name));
        for machine in offered.machines.iter_mut().filter(|_| self.forgives) {
            if in_use(plan, fitted).all(|used| used.name != machine.name) {
                machine.hardware = as_usual(machine.hardware);
            }
        }
        let most_nodes = fitted.machines.iter().map(|machine| machine.nodes).max().unwrap_or(1);
        for (name, hardware) in &self.joined {
            let (name, hardware) = (name.clone(), as_usual(hardware.overruled_by(&job.cluster)));
            let speed = |it: &Hardware| {
                (it.flops() / hardware.flops()).min(it.link_bytes_per_second / hardware.link_bytes_per_second)
            };
            if offered.machines.len() < job.cluster.machine_count() {
                let wanted = job.cluster.nodes.map_or(most_nodes, |all| all.saturating_sub(offered.nodes()));
                offered.machines.push(Machine { name, nodes: most_nodes.min(wanted), hardware });
            } else if let Some(slowest) =
                offered.machines.iter_mut().min_by(|a, b| speed(&a.hardware).total_cmp(&speed(&b.hardware)))
                && speed(&slowest.hardware) * Hardware::SPEED_NOISE < 1.0
            {
                *slowest = Machine { name, hardware, ..*slowest };
            }
        }
        offered
    }
}

/// One of a machine's rates over the usual one: as the running plan took it to be, and as measured.
struct Change<'a> {
    machine: &'a str,
    what: &'static str,
    then: f64,
    now: f64,
}

/// The running plan and its best rival.
struct Choice<'a> {
    running: Running<'a>,
    /// The running plan's machines, as measured.
    fitted: &'a Resources,
    present_seconds: f64,
    planned: Planned,
    /// The rival's machines.
    offered: Resources,
    new_seconds: f64,
}

impl Choice<'_> {
    /// Why to move, if the run must or the move repays.
    fn reason(&self, lost: &[&Machine]) -> Option<String> {
        let (Running { job, plan, resources, epochs_left, .. }, new) = (self.running, &self.planned.plan);
        let broken = broken_pins(&job.plan, new, &self.offered);
        if !lost.is_empty() {
            let pins = if broken > 0 { ", and the rest cannot hold the plan that the job pins" } else { "" };
            return Some(format!("{} gone{pins}", named(lost, "is", "are")));
        }
        let is_new = |machine: &&Machine| resources.machines.iter().all(|known| known.name != machine.name);
        let added = Vec::from_iter(in_use(new, &self.offered).filter(is_new));
        let told = |it: &Change| {
            format!("{}'s {} at {:.0}% of the usual speed", it.machine, it.what, 100.0 * it.now)
        };
        let mut causes = Vec::from_iter(self.changes().iter().take(MOST_NAMED).map(told));
        causes.extend((!added.is_empty()).then(|| format!("{} available", named(&added, "is", "are"))));
        let is_replaced = |known: &&Machine| self.offered.machines.iter().all(|it| it.name != known.name);
        let replaced = Vec::from_iter(resources.machines.iter().filter(is_replaced));
        causes
            .extend((!replaced.is_empty()).then(|| format!("{} the slowest", named(&replaced, "is", "are"))));
        match broken.cmp(&broken_pins(&job.plan, plan, resources)) {
            std::cmp::Ordering::Greater => return None,
            std::cmp::Ordering::Less => {
                causes.push("the plan that the job pins fits again".into());
                return Some(causes.join("; "));
            }
            std::cmp::Ordering::Equal => {}
        }
        let has_grown = self.offered.machines.len() > resources.machines.len() && !added.is_empty();
        let (gain, cost) = (self.present_seconds - self.new_seconds, self.move_seconds());
        let least = LEAST_GAIN_SECONDS.max(LEAST_GAIN * self.present_seconds);
        causes.push(format!(
            "an epoch takes {} and should take {}, for a move of about {}",
            duration(self.present_seconds),
            duration(self.new_seconds),
            duration(cost)
        ));
        let repays = gain * epochs_left as f64 >= REPAYMENT * cost;
        let is_worth_it = match has_grown || self.has_recovered() && self.was_sized() {
            true => repays || cost < NEGLIGIBLE * self.present_seconds * epochs_left as f64,
            false => repays && gain >= least,
        };
        is_worth_it.then(|| causes.join("; "))
    }

    /// Each rate of each machine that has changed against the others', most changed first.
    fn changes(&self) -> Vec<Change<'_>> {
        type Rate = fn(&Hardware) -> f64;
        let rates: [(&str, Rate); 3] = [
            ("cores run", |it| it.core_flops),
            ("link runs", |it| it.link_bytes_per_second),
            ("disk runs", |it| it.disk_bytes_per_second),
        ];
        let mut changes = Vec::new();
        for (what, rate) in rates {
            let [then, now] = [self.running.resources, self.fitted].map(|resources| {
                let usual = usual(resources, rate);
                resources.machines.iter().map(move |machine| rate(&machine.hardware) / usual)
            });
            let each = then.zip(now).zip(&self.fitted.machines);
            changes.extend(each.map(|((then, now), machine)| Change {
                machine: &machine.name,
                what,
                then,
                now,
            }));
        }
        let factor = |change: &Change| (change.now / change.then).max(change.then / change.now);
        changes.retain(|change| factor(change) > NOTABLE_CHANGE);
        changes.sort_by(|a, b| factor(b).total_cmp(&factor(a)));
        changes
    }

    /// Whether the running plan's partitions are uneven, or it leaves out a machine that its rival uses.
    fn was_sized(&self) -> bool {
        let Running { plan, resources, .. } = self.running;
        let tiles = || plan.counts.iter().map(|counts| counts.tiles as f64);
        tiles().any(|size| size * NOTABLE_CHANGE < median(tiles()))
            || in_use(plan, resources).count() < in_use(&self.planned.plan, &self.offered).count()
    }

    /// Whether a machine that was planned for as slow is so no longer.
    fn has_recovered(&self) -> bool {
        self.changes().iter().any(|it| it.then * NOTABLE_CHANGE < 1.0 && it.now * Hardware::SPEED_NOISE > 1.0)
    }

    /// About how long the machine with most to do takes to fetch its new tiles and load its nodes.
    fn move_seconds(&self) -> f64 {
        let (Running { dataset, plan, resources, .. }, new) = (self.running, &self.planned.plan);
        let row = |plan: &Plan, partition: usize| {
            partition * plan.stages() as usize..(partition + 1) * plan.stages() as usize
        };
        let mut seconds = vec![0.0; self.offered.machines.len()];
        let tile_bytes = (4 * dataset.meta().tile_rows * dataset.meta().features) as u64;
        for ((tile, was), is) in (0..).map(TileId).zip(&plan.owners).zip(&new.owners) {
            let edges = dataset.tile_edge_count(tile, Direction::In);
            for same in new.cells[row(new, is.index())].chunk_by(|a, b| a.machine == b.machine) {
                let Machine { name, hardware, .. } = &self.offered.machines[same[0].machine as usize];
                let mut holders = plan.cells[row(plan, was.index())].iter();
                let has_it = holders.any(|cell| resources.machines[cell.machine as usize].name == *name);
                let fetched = if has_it { 0 } else { tile_bytes + edges * dataset.meta().edge_bytes() };
                let turns = same.len().div_ceil(hardware.cores as usize) as f64;
                seconds[same[0].machine as usize] += fetched as f64 / hardware.link_bytes_per_second
                    + turns * edges as f64 / LOADED_EDGES_A_SECOND;
            }
        }
        for cell in &new.cells {
            seconds[cell.machine as usize] +=
                self.planned.prediction.peak_node_bytes as f64 / LOADED_BYTES_A_SECOND;
        }
        RESTART_SECONDS + seconds.into_iter().fold(0.0, f64::max)
    }

    fn take(self, reason: String) -> Move {
        let gain_seconds = self.present_seconds - self.new_seconds;
        Move { planned: self.planned, resources: self.offered, reason, gain_seconds }
    }
}

/// Such as `machines m1, m2 are`.
fn named(machines: &[&Machine], singular: &str, plural: &str) -> String {
    let names = Vec::from_iter(machines.iter().map(|machine| &*machine.name)).join(", ");
    if machines.len() == 1 {
        format!("machine {names} {singular}")
    } else {
        format!("machines {names} {plural}")
    }
}
