//! Whether a running job should move to another plan. No plan changes a bit of the result, so it may at any
//! saved epoch.
//!
//! `reviews` says when to ask. The cost model is then fitted to what was `measured`, the search runs again on
//! the machines as they are now, and its winner is taken if it passes a `trial` on the epochs that follow.

mod measured;
mod membership;
mod reviews;
mod trial;

use std::cmp::Ordering;
use std::collections::BTreeSet;

use anyhow::Result;
use stratum_base::TileId;
use stratum_graph::Direction;
use stratum_job::{Job, PlanSpec, Stash};
use stratum_model::Model;
use stratum_plan::Plan;

pub(crate) use measured::node_seconds;
pub use measured::{Measured, Relief, Spent};
pub use reviews::{Due, Reviews};
use trial::{Comparison, LEAST_GAIN, LEAST_RESIZING_GAIN, Terms};

use crate::candidate::Candidate;
use crate::page::duration;
use crate::prediction::Planned;
use crate::rebalance::MOST_ROOM;
use crate::resources::{Hardware, Machine, Resources, steady};
use crate::search::Search;
use crate::splits::Splits;
use crate::stage::Programs;
use crate::{MOST_THREADS, choose, grids, median, on_threads};

/// A run takes back machines that have returned, even for a gain too small to tell, if the move is
/// below this share of the rest of it.
const NEGLIGIBLE: f64 = 0.05;

/// A machine has recovered once the mean of this many epochs says so. In fewer it may only have been lucky.
const RECOVERY_EPOCHS: f64 = 4.0;

/// What any move takes: new nodes start, call each other and read the checkpoint.
const RESTART_SECONDS: f64 = 3.5;

/// How fast a node builds its lists of neighbours, and a machine makes its nodes' memory resident.
pub(crate) const LOADED_EDGES_A_SECOND: f64 = 5e6;
pub(crate) const LOADED_BYTES_A_SECOND: f64 = 2e9;

/// A reason names a few machines at most, whose speeds have changed by this factor.
const MOST_NAMED: usize = 3;
const NOTABLE_CHANGE: f64 = 1.4;

const LINK_RUNS: &str = "link runs";

type Rate = fn(&Hardware) -> f64;

/// A job as it runs.
#[derive(Clone, Copy)]
pub struct Running<'a> {
    /// The job, with all its pins.
    pub job: &'a Job,
    /// Its model.
    pub model: &'a Model,
    /// Its dataset.
    pub dataset: &'a dyn crate::Graph,
    /// The plan that it follows.
    pub plan: &'a Plan,
    /// What that was made for.
    pub resources: &'a Resources,
    /// The epochs still to train.
    pub epochs_left: u64,
}

impl Running<'_> {
    /// What the model expects of an epoch on `machines`, which are the plan's own with any speeds.
    pub fn expected_on(self, machines: &Resources) -> Result<Measured> {
        let Self { job, model, dataset, plan, .. } = self;
        let graph = &Splits::of(dataset, job.plan.random_tiles)?;
        let programs = &Programs::new(model.clone(), &graph.meta, job)?;
        let present =
            Candidate::running(&Search { job, programs, graph, resources: machines }, machines, plan);
        let (seconds, mut machines) = (present.epoch_seconds(), measured::expected(&present, machines));
        machines
            .iter_mut()
            .filter(|it| it.computing > 0.0)
            .for_each(|it| it.link = seconds - it.computing - it.disk);
        Ok(Measured { epochs: 1.0, seconds, machines, ..Measured::default() })
    }
}

/// Tells a review how the run goes on meanwhile.
pub trait Witness: Send {
    /// Waits for the next window of epochs. There is none once the review is no longer wanted.
    fn next_window(&mut self) -> Option<Measured>;

    /// Probes the links of the plan's machines.
    fn link_rates(&mut self) -> Option<Vec<f64>>;
}

/// A plan that a run has left for speed.
#[derive(Clone, Debug)]
pub struct Former {
    /// The plan.
    pub plan: Plan,
    /// What it was made for.
    pub resources: Resources,
    /// What its last epochs took.
    pub seconds: f64,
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
    /// Whether moving tiles sees to the partitions' sizes.
    pub rebalances: bool,
    /// [`Due::patience`].
    pub patience: u32,
    /// The plan before this one, if this one has turned out slower.
    pub faster: Option<Former>,
    /// The share of an epoch that a move promised and did not save. The next must promise that much more.
    pub broken_promise: f64,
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
    /// What an epoch takes without it.
    pub present_seconds: f64,
    /// About what the move itself takes.
    pub move_seconds: f64,
    /// Whether speed is all that it is for, so that the run goes back if that does not come.
    pub is_for_speed: bool,
}

/// The plan to move to, if any. A move for speed is first tried on the epochs that `witness` tells of.
///
/// Pins are kept unless the machines that are left cannot hold them, and are restored as soon as they can. If
/// a lost machine had nodes, the answer is a move or [`stratum_base::Refused`].
pub fn replan(running: Running, findings: &Findings, witness: &mut impl Witness) -> Result<Option<Move>> {
    let Running { job, model, dataset, plan, resources, .. } = running;
    on_threads(MOST_THREADS, || {
        let graph = &Splits::of(dataset, job.plan.random_tiles)?.starting_from(plan);
        let mut fitter = Fitter { running, graph, programs: Programs::new(model.clone(), &graph.meta, job)? };
        if let Some(back) = fitter.way_back(findings)? {
            return Ok(Some(back));
        }
        let earlier =
            findings.link_bound.as_ref().map_or(resources.clone(), |it| fitter.fit(it, resources, None));
        let (measured, link_rates) = (findings.measured.as_ref(), findings.link_rates.as_deref());
        let fitted = measured.map_or(earlier.clone(), |it| it.steadied(fitter.fit(it, &earlier, link_rates)));
        let offered = findings.offer(running, &fitted);

        let lost = Vec::from_iter(in_use(plan, resources).filter(|it| findings.lost.contains(&it.name)));
        let modelled_seconds = fitter.on(&fitted, plan).epoch_seconds();
        let is_settled = findings.lost.is_empty()
            && offered.machines.len() == resources.machines.len()
            && broken_pins(&job.plan, plan, resources) == 0;
        // A search takes cores from the nodes, where they share its host.
        if is_settled && is_as_planned(running, &offered, findings.rebalances) {
            return Ok(None);
        }
        let mut best = membership::best_plan(fitter.search(&offered), running, modelled_seconds)?;
        let is_unsure = |it: &Planned| {
            grid(&it.plan) != grid(plan)
                && it.prediction.epoch_seconds > (1.0 - LEAST_GAIN) * modelled_seconds
        };
        // Another grid would have to gain more than that, but other sizes need not.
        if is_settled && best.as_ref().is_some_and(is_unsure) {
            let (partitions, stages, delta_coding) = grid(plan);
            let pins = PlanSpec {
                partitions: Some(partitions),
                stages: Some(stages),
                delta_coding: Some(delta_coding),
                ..job.plan.clone()
            };
            best = nearest_to_pins(Search {
                job: &Job { plan: pins, ..job.clone() },
                ..fitter.search(&offered)
            })?;
        }
        let planned = match best {
            Some(planned) => planned,
            None if lost.is_empty() => return Ok(None),
            // This explains the refusal.
            None => choose(&Job { plan: PlanSpec::default(), ..job.clone() }, model, graph, &offered)?,
        };
        let choice = Choice { running, fitted: &fitted, planned, offered };
        if is_settled && findings.rebalances && choice.only_resizes() {
            return Ok(None);
        }
        let modelled = Comparison {
            epochs: 0.0,
            present_seconds: modelled_seconds,
            rival_seconds: choice.planned.prediction.epoch_seconds,
        };
        let mut compare = |epochs: &Measured, link_rates: Option<&[f64]>| {
            fitter.compare(epochs, &earlier, link_rates, &choice)
        };
        let first = measured.map_or(modelled, |measured| compare(measured, link_rates));
        let (terms, motive) = (choice.terms(first.epochs, findings), choice.motive(&lost));
        let accepted = match motive {
            Motive::None => None,
            Motive::Need(_) => Some(first),
            // No speed makes up for disks that fill before the end.
            // Without a measured epoch, nothing would show afterwards that it has made things worse.
            Motive::Growth => (measured.is_some() && terms.are_worth(&first)).then_some(first),
            Motive::Return => {
                let is_negligible =
                    terms.move_seconds < NEGLIGIBLE * first.present_seconds * terms.epochs_left;
                (terms.are_repaid_by(&first) || is_negligible).then_some(first)
            }
            Motive::Speed => {
                let mut latest = None;
                let windows = std::iter::from_fn(|| witness.next_window());
                let tried =
                    terms.try_out(first, windows.map(|window| compare(latest.insert(window), link_rates)));
                // No epoch tells whose link is slow, so a second probe must bear out the first.
                tried
                    .zip(latest)
                    .filter(|(_, latest)| {
                        !choice.links_have_changed()
                            || witness
                                .link_rates()
                                .is_some_and(|rates| terms.are_met_by(&compare(latest, Some(&rates))))
                    })
                    .map(|(tried, _)| tried)
            }
        };
        Ok(accepted.map(|epochs| choice.take(motive, epochs, terms)))
    })
}

/// The cost model, as it is fitted to a running plan's epochs.
struct Fitter<'a> {
    running: Running<'a>,
    graph: &'a Splits<'a>,
    programs: Programs,
}

impl Fitter<'_> {
    fn search<'s>(&'s self, resources: &'s Resources) -> Search<'s> {
        Search { job: self.running.job, programs: &self.programs, graph: self.graph, resources }
    }

    fn on(&self, resources: &Resources, plan: &Plan) -> Candidate<'_> {
        Candidate::running(&self.search(self.running.resources), resources, plan)
    }

    /// The move back to a plan that was faster, if there is one whose machines are all there, and the move repays.
    fn way_back(&self, findings: &Findings) -> Result<Option<Move>> {
        let Some((former, measured)) = findings.faster.as_ref().zip(findings.measured.as_ref()) else {
            return Ok(None);
        };
        let (Former { plan, resources, seconds }, present) = (former, self.running.resources);
        let is_there = |it: &Machine| {
            present.machines.iter().any(|known| known.name == it.name) && !findings.lost.contains(&it.name)
        };
        let planned = Planned::new(&self.search(resources), &self.on(resources, plan), &[])?;
        let choice = Choice { running: self.running, fitted: present, planned, offered: resources.clone() };
        let epochs = Comparison {
            epochs: measured.epochs,
            present_seconds: measured.real_seconds(),
            rival_seconds: *seconds,
        };
        let (terms, [now, then]) =
            (choice.terms(0.0, findings), [measured.real_seconds(), *seconds].map(duration));
        let reason = format!("an epoch takes {now}, and took {then} on the plan before");
        let is_open = resources.machines.iter().all(is_there) && terms.are_repaid_by(&epochs);
        Ok(is_open.then(|| choice.take(Motive::Need(reason), epochs, terms)))
    }

    /// `resources` with the speeds that explain these epochs, whose bytes the model then expects too.
    fn fit(&mut self, epochs: &Measured, resources: &Resources, link_rates: Option<&[f64]>) -> Resources {
        if let Some(bytes) = epochs.bytes {
            self.fit_packed_share(bytes);
        }
        let mut probed = resources.clone();
        let links =
            probed.machines.iter_mut().zip(link_rates.into_iter().flatten()).map(|(machine, &rate)| {
                machine.hardware.link_bytes_per_second = rate;
                &mut machine.hardware.link_bytes_per_second
            });
        steady(links, Hardware::LINK_NOISE);
        epochs.fit(&probed, link_rates.is_some(), |resources| self.on(resources, self.running.plan))
    }

    /// Sets the share of their bound that exchanges send, so that an epoch of the running plan sends `bytes`.
    fn fit_packed_share(&mut self, bytes: f64) {
        let (Running { job, plan, resources, .. }, guess) = (self.running, self.programs.packed_share);
        let [least, most] = [0.0, 1.0].map(|share| {
            self.programs.packed_share = share;
            self.on(resources, plan).batch_bytes() * job.training.batches_per_epoch as f64
        });
        self.programs.packed_share =
            if most > least { ((bytes - least) / (most - least)).clamp(0.01, 1.0) } else { guess };
    }

    /// What these epochs would have taken on the rival.
    fn compare(
        &mut self,
        epochs: &Measured,
        resources: &Resources,
        link_rates: Option<&[f64]>,
        choice: &Choice,
    ) -> Comparison {
        let (fitted, mut offered) = (self.fit(epochs, resources, link_rates), choice.offered.clone());
        for timed in in_use(self.running.plan, &fitted) {
            offered
                .machines
                .iter_mut()
                .filter(|it| it.name == timed.name)
                .for_each(|it| it.hardware = timed.hardware);
        }
        let error = epochs.seconds / self.on(&fitted, self.running.plan).epoch_seconds();
        // If the probe found slower links than the epochs had, no plan may count on the difference. Nor on what the fit
        // has added to every link in vain.
        let least_error = error.recip().min(measured::MOST_PROBED_FACTOR);
        let error = if link_rates.is_some() { error.max(least_error) } else { error };
        let rival_seconds = error * self.on(&offered, &choice.planned.plan).epoch_seconds();
        Comparison { epochs: epochs.epochs, present_seconds: epochs.real_seconds(), rival_seconds }
    }
}

/// The best plan with all the job's pins, or else without its partitions, without its grid, or with none.
pub(crate) fn nearest_to_pins(search: Search) -> Result<Option<Planned>> {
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

/// Whether these are the plan's own machines, with all the rates that it depends on in about the same proportions.
/// If the run `rebalances`, that sees to single machines, and only the usual rates count.
fn is_as_planned(Running { plan, resources, .. }: Running, offered: &Resources, rebalances: bool) -> bool {
    let may_spill = resources.spill_bytes != Some(0) && plan.stash.iter().any(|&it| it != Stash::Keep);
    let pairs = resources.machines.iter().zip(&offered.machines);
    let has_idle = in_use(plan, resources).count() < resources.machines.len();
    let rates: [(bool, Rate); 3] = [
        (true, |it| it.core_flops),
        (true, |it| it.link_bytes_per_second),
        (may_spill, |it| it.disk_bytes_per_second),
    ];
    let factors = rates.into_iter().filter(|(matters, _)| *matters).flat_map(|(_, rate)| {
        let known = pairs.clone().filter(|(then, _)| rate(&then.hardware) < f64::MAX);
        let each = Vec::from_iter(known.map(|(then, now)| rate(&now.hardware) / rate(&then.hardware)));
        if rebalances && !has_idle && !each.is_empty() { vec![median(each.into_iter())] } else { each }
    });
    let (least, most) = factors.fold((f64::MAX, 0.0f64), |(least, most), it| (least.min(it), most.max(it)));
    most < Hardware::SPEED_NOISE.sqrt() * least && pairs.into_iter().all(|(then, now)| then.name == now.name)
}

/// What two plans must share for the model to err alike on them.
fn grid(plan: &Plan) -> (u32, u32, bool) {
    (plan.partitions(), plan.stages(), plan.delta_coding)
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
        pins.stash.is_some_and(|way| {
            let mut stages = plan.layers.iter().map(|layers| &plan.stash[layers.clone()]).enumerate();
            stages.any(|(stage, stash)| stash.iter().any(|&it| it != way.in_stage(stage)))
        }),
        pins.threads.is_some_and(|threads| plan.cells.iter().any(|cell| cell.threads != threads as usize)),
        pins.use_all_nodes && plan.cells.len() != resources.nodes() as usize,
    ];
    broken.into_iter().filter(|&is_broken| is_broken).count()
}

impl Findings {
    /// The machines to plan for: no more than the job allows, and the fastest of those that there are.
    ///
    /// A machine is timed only while it has nodes, so a newcomer is taken to be as fast as the usual one.
    fn offer(&self, Running { job, plan, .. }: Running, fitted: &Resources) -> Resources {
        let as_usual = |hardware: Hardware| Hardware {
            core_flops: usual(fitted, |it| it.core_flops),
            disk_bytes_per_second: usual(fitted, |it| it.disk_bytes_per_second),
            link_bytes_per_second: usual(fitted, |it| it.link_bytes_per_second),
            round_trip_seconds: usual(fitted, |it| it.round_trip_seconds),
            link_core_seconds_per_byte: usual(fitted, |it| it.link_core_seconds_per_byte),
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
            if offered.machines.len() < job.cluster.most_machines() {
                let stated =
                    job.cluster.nodes.filter(|_| offered.machines.len() < job.cluster.machine_count());
                let wanted = stated.map_or(most_nodes, |all| all.saturating_sub(offered.nodes()));
                offered.machines.push(Machine { name, nodes: most_nodes.min(wanted), hardware });
            } else if fitted.machines.len() == offered.machines.len()
                && let Some(slowest) = offered
                    .machines
                    .iter_mut()
                    .min_by(|a, b| speed(&a.hardware).total_cmp(&speed(&b.hardware)))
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

/// What a move would be for.
enum Motive {
    /// Nothing: it would break pins that the running plan keeps.
    None,
    /// It must be made, for this reason.
    Need(String),
    /// It takes machines back, up to the job's `machines`.
    Return,
    /// It takes on more than those.
    Growth,
    Speed,
}

/// The running plan and its best rival.
struct Choice<'a> {
    running: Running<'a>,
    /// The running plan's machines, as measured.
    fitted: &'a Resources,
    planned: Planned,
    /// The rival's machines.
    offered: Resources,
}

impl Choice<'_> {
    fn motive(&self, lost: &[&Machine]) -> Motive {
        let Running { job, plan, resources, .. } = self.running;
        let broken = broken_pins(&job.plan, &self.planned.plan, &self.offered);
        if !lost.is_empty() {
            let pins = if broken > 0 { ", and the rest cannot hold the plan that the job pins" } else { "" };
            return Motive::Need(format!("{} gone{pins}", named(lost, "is", "are")));
        }
        match broken.cmp(&broken_pins(&job.plan, plan, resources)) {
            Ordering::Greater => Motive::None,
            Ordering::Less => Motive::Need(self.causes_and("the plan that the job pins fits again".into())),
            Ordering::Equal if self.grows() && resources.machines.len() < job.cluster.machine_count() => {
                Motive::Return
            }
            Ordering::Equal if self.grows() => Motive::Growth,
            Ordering::Equal => Motive::Speed,
        }
    }

    /// Whether moving tiles could do as the rival does: it has the same stages on the same machines, or on so many of
    /// them that they have the room for the others' tiles. Those can then come back as soon as they recover.
    fn only_resizes(&self) -> bool {
        let (Running { plan, resources, .. }, rival) = (self.running, &self.planned.plan);
        let names = |plan, resources| BTreeSet::from_iter(in_use(plan, resources).map(|it| &it.name));
        let (ours, theirs) = (names(plan, resources), names(rival, &self.offered));
        let has_like_machines = plan.cells.len() * theirs.len() == rival.cells.len() * ours.len();
        (plan.stages(), plan.delta_coding) == (rival.stages(), rival.delta_coding)
            && has_like_machines
            && theirs.is_subset(&ours)
            && MOST_ROOM * theirs.len() as f64 >= ours.len() as f64
    }

    fn grows(&self) -> bool {
        self.offered.machines.len() > self.running.resources.machines.len() && !self.added().is_empty()
    }

    /// For a rival that was chosen for so many `epochs`.
    fn terms(&self, epochs: f64, findings: &Findings) -> Terms {
        let is_resized = grid(self.running.plan) == grid(&self.planned.plan) || self.grows();
        let doubt = if is_resized { LEAST_RESIZING_GAIN } else { LEAST_GAIN };
        // A machine that has recovered has the benefit of the doubt.
        let (least_gain, credit) = if epochs >= RECOVERY_EPOCHS && self.has_recovered() {
            (0.0, LEAST_RESIZING_GAIN)
        } else {
            (doubt, 0.0)
        };
        Terms {
            least_gain: least_gain + findings.broken_promise,
            credit,
            move_seconds: self.move_seconds(),
            epochs_left: self.running.epochs_left as f64,
            patience: findings.patience,
        }
    }

    /// The rival's machines that the running plan was not made for.
    fn added(&self) -> Vec<&Machine> {
        let is_new = |machine: &&Machine| {
            self.running.resources.machines.iter().all(|known| known.name != machine.name)
        };
        in_use(&self.planned.plan, &self.offered).filter(is_new).collect()
    }

    /// What has changed, and then the `outcome`.
    fn causes_and(&self, outcome: String) -> String {
        let told = |it: &Change| {
            let was = (it.then.ln().abs() > it.now.ln().abs())
                .then(|| format!(", not {:.0}% as planned", 100.0 * it.then));
            format!(
                "{}'s {} at {:.0}% of the usual speed{}",
                it.machine,
                it.what,
                100.0 * it.now,
                was.unwrap_or_default()
            )
        };
        let (mut causes, added) =
            (Vec::from_iter(self.changes().iter().take(MOST_NAMED).map(told)), self.added());
        causes.extend((!added.is_empty()).then(|| format!("{} available", named(&added, "is", "are"))));
        let is_replaced = |known: &&Machine| self.offered.machines.iter().all(|it| it.name != known.name);
        let replaced = Vec::from_iter(self.running.resources.machines.iter().filter(is_replaced));
        causes
            .extend((!replaced.is_empty()).then(|| format!("{} the slowest", named(&replaced, "is", "are"))));
        causes.push(outcome);
        causes.join("; ")
    }

    /// Each rate of each machine that has changed against the others', most changed first.
    fn changes(&self) -> Vec<Change<'_>> {
        let rates: [(&str, Rate); 3] = [
            ("cores run", |it| it.core_flops),
            (LINK_RUNS, |it| it.link_bytes_per_second),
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

    /// Whether a machine that was planned for as slow is so no longer.
    fn has_recovered(&self) -> bool {
        self.changes().iter().any(|it| it.then * NOTABLE_CHANGE < 1.0 && it.now * Hardware::SPEED_NOISE > 1.0)
    }

    fn links_have_changed(&self) -> bool {
        self.changes().iter().any(|change| change.what == LINK_RUNS)
    }

    /// About how long the machine with most to do takes to fetch its new tiles and load its nodes.
    fn move_seconds(&self) -> f64 {
        let (Running { dataset, plan, resources, .. }, new) = (self.running, &self.planned.plan);
        let row = |plan: &Plan, partition: usize| {
            partition * plan.stages() as usize..(partition + 1) * plan.stages() as usize
        };
        let mut seconds = vec![0.0; self.offered.machines.len()];
        let dataset = dataset.dataset();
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

    fn take(self, motive: Motive, epochs: Comparison, terms: Terms) -> Move {
        let is_for_speed = matches!(motive, Motive::Speed | Motive::Growth);
        let reason = if let Motive::Need(reason) = motive {
            reason
        } else {
            let [present, rival, cost] =
                [epochs.present_seconds, epochs.rival_seconds, terms.move_seconds].map(duration);
            self.causes_and(format!(
                "an epoch takes {present} and should take {rival}, for a move of about {cost}"
            ))
        };
        Move {
            planned: self.planned,
            resources: self.offered,
            reason,
            gain_seconds: epochs.gain_seconds(),
            present_seconds: epochs.present_seconds,
            move_seconds: terms.move_seconds,
            is_for_speed,
        }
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
