//! Changes a run's plan while it trains. The planner decides; this gathers what it needs, and picks the moment.
//!
//! Planning takes minutes on a large graph, so it has a thread of its own, and the run goes on meanwhile.

mod ahead;
mod survivors;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use stratum_base::timeouts::SHRINK_PATIENCE;
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::{Client, Usage};
use stratum_job::{Job, PlanSpec};
use stratum_plan::Cell;
use stratum_planner::{Due, Findings, Former, Measured, Move, Prediction, Reviews, Running, Spent, Witness};
use stratum_protocol::monitor::Event;
use stratum_protocol::stragglers::{Stragglers, Timing};
use stratum_protocol::{Epoch, Machine};

use self::survivors::Survivors;
use crate::counting::ClusterGraph;
use crate::newcomers::Newcomers;
use crate::rebalance::Rebalancer;
use crate::scout::{LinkPaces, Scout};
use crate::watched::Watched;

/// No move repays with less than this left of a run.
const LEAST_SECONDS_LEFT: f64 = 5.0;

/// An epoch this young has cost nothing to speak of.
const JUST_SAVED_SECONDS: f64 = 0.5;

/// A machine that was left for speed counts as waited for so many times the run's patience. No epoch would show its recovery.
const SLOW_QUARANTINE: u32 = 8;

pub(crate) const OUTGROWN: &str = "this build needs more memory for the run's plan than the nodes have";

/// Whether that is so of a plan that another build has made.
pub(crate) fn is_outgrown(
    Assignment { subject, resources, plan, .. }: &Assignment,
    graph: &ClusterGraph,
) -> Result<bool> {
    let is_ours = subject.arithmetic.as_ref().is_some_and(|it| it.is_ours());
    Ok(!is_ours && !stratum_planner::has_the_memory(&subject.job, &subject.model, graph, resources, plan)?)
}

/// An assignment to issue in place of the running one.
pub struct Replanned {
    pub assignment: Assignment,
    pub prediction: Prediction,
    pub reason: String,
    /// What it saves in an epoch, and what the move takes.
    gain: Duration,
    cost: Duration,
    /// If it is for speed: the plan that it replaces, and the share of an epoch that it promises to save.
    replaces: Option<(Former, f64)>,
}

type Search = JoinHandle<Result<Option<Replanned>>>;

/// A search for another plan.
#[derive(Default)]
enum Review {
    #[default]
    None,
    /// Its rival is tried on the windows of epochs that it is sent, until there is no sender.
    UnderWay(Search, Option<Sender<Measured>>),
    Found(Box<Replanned>),
}

/// What the run is doing, and what is watched meanwhile.
#[derive(Default)]
enum Watch {
    /// It starts or is stalled.
    #[default]
    Waiting,
    Training(Training),
}

struct Training {
    /// The latest saved epoch, and when the next began.
    saved: (Epoch, Instant),
    /// The latest epoch that has been measured, or that cannot be.
    measured: Epoch,
}

/// Watches one run for reasons to plan again.
pub struct Replanner {
    dataset: Arc<ClusterGraph>,
    client: Arc<Client>,
    reviews: Reviews,
    review: Review,
    watch: Watch,
    /// When the last stall ended.
    resumed: Option<Instant>,
    newcomers: Newcomers,
    pub stragglers: Stragglers,
    pub rebalancer: Rebalancer,
    /// What the reviews' probes of the links have found.
    probes: (Sender<LinkPaces>, Receiver<LinkPaces>),
    survivors: Survivors,
    /// The machines for which a plan was last looked for.
    searched: Vec<Machine>,
    /// Why the last review failed, if it did.
    last_complaint: String,
    /// What the running plan replaced, and promised.
    replaced: Option<(Former, f64)>,
    /// What the last move that failed had promised.
    broken_promise: f64,
}

impl Replanner {
    pub fn new(dataset: Arc<ClusterGraph>, client: Arc<Client>) -> Self {
        let (reviews, review, watch, resumed, newcomers, replaced, broken_promise) = Default::default();
        let (survivors, searched, last_complaint) = Default::default();
        Self {
            rebalancer: Rebalancer::new(dataset.clone(), client.clone()),
            dataset,
            client,
            reviews,
            review,
            watch,
            resumed,
            newcomers,
            stragglers: Stragglers::default(),
            probes: mpsc::channel(),
            survivors,
            searched,
            last_complaint,
            replaced,
            broken_promise,
        }
    }

    /// The machines have been at this assignment since before now, so a link may have slowed unseen.
    pub fn take_over(&mut self, assignment: &Assignment) {
        self.reviews = Reviews::taking_over(assignment.spec.planned_epoch_seconds);
    }

    pub fn hear(&mut self, event: &Event) {
        match event {
            Event::Saved(record) => self.on_saved(record.epoch),
            Event::Stalled(_) => self.on_stall(),
            Event::Resumed(_) => self.on_resumed(),
            _ => {}
        }
    }

    pub fn on_saved(&mut self, epoch: Epoch) {
        let saved = (epoch, Instant::now());
        match &mut self.watch {
            Watch::Training(training) => training.saved = saved,
            _ => self.turn_to(Watch::Training(Training { saved, measured: epoch.saturating_sub(1) })),
        }
    }

    pub fn on_stall(&mut self) {
        if matches!(self.watch, Watch::Training(_)) {
            self.turn_to(Watch::Waiting);
        }
    }

    pub fn on_resumed(&mut self) {
        self.resumed = Some(Instant::now());
        self.turn_to(Watch::Waiting);
    }

    /// Much may have happened that it was not told of.
    pub fn start_over(&mut self) {
        self.turn_to(Watch::Waiting);
    }

    /// The machines have another assignment, which need not be the one that this has proposed.
    pub fn on_assignment(&mut self) {
        self.start_over();
        self.stragglers = Stragglers::default();
        self.reviews.forget_epochs();
    }

    /// The assignment to issue now, if any.
    pub fn poll(&mut self, run: &dyn Watched) -> Option<Replanned> {
        self.probes.1.try_iter().for_each(|paces| self.stragglers.on_probe(paces));
        let is_short = self.survivors.are_needed(run);
        self.rebalancer.keep(run, is_short || matches!(self.review, Review::Found(..)));
        self.newcomers.hear(&run.heard(), Instant::now());
        let found = if is_short { self.poll_survivors(run) } else { self.poll_review(run) }?;
        let patience = run.patience() * SHRINK_PATIENCE;
        if let Some((former, _)) = &found.replaces {
            let is_dropped =
                |name: &&String| found.assignment.resources.machines.iter().all(|it| it.name != **name);
            for name in former.resources.machines.iter().map(|it| &it.name).filter(is_dropped) {
                self.newcomers.give_up(name.as_str().into(), SLOW_QUARANTINE * patience, Instant::now());
            }
        }
        (self.stragglers, self.probes) = (Stragglers::default(), mpsc::channel());
        self.replaced.clone_from(&found.replaces);
        self.reviews.moved(self.replaced.as_ref().map(|(former, _)| former.seconds));
        Some(*found)
    }

    fn poll_review(&mut self, run: &dyn Watched) -> Option<Box<Replanned>> {
        self.review = match std::mem::take(&mut self.review) {
            Review::UnderWay(thread, _) if thread.is_finished() => {
                let outcome = thread.join().expect("a panic ends the process");
                self.complain_of(outcome.as_ref().err(), run);
                outcome.ok().flatten().map_or(Review::None, |found| Review::Found(found.into()))
            }
            review => review,
        };
        // Another plan would count on the leaver, and might take its successor from it.
        if run.placement().iter().any(|it| run.heartbeat_of(it).is_some_and(|it| it.is_leaving)) {
            self.drop_review();
            return None;
        }
        self.look(run);
        let (Review::Found(found), Watch::Training(training)) = (&self.review, &self.watch) else {
            return None;
        };
        // The epoch under way is given up only while it has cost less than finishing it would.
        let is_time = training.saved.1.elapsed() < found.gain;
        let Review::Found(found) = std::mem::take(is_time.then_some(&mut self.review)?) else { return None };
        Some(found)
    }

    /// Tells why a search has failed, unless the last failed likewise.
    fn complain_of(&mut self, error: Option<&anyhow::Error>, run: &dyn Watched) {
        let complaint = error.map(|error| format!("the run keeps its plan: {error:#}"));
        if std::mem::replace(&mut self.last_complaint, complaint.clone().unwrap_or_default())
            != self.last_complaint
        {
            complaint.into_iter().for_each(|complaint| run.complain(complaint));
        }
    }

    /// A stall may end on other machines, so no review outlasts the state that it was begun in.
    fn turn_to(&mut self, watch: Watch) {
        self.drop_review();
        self.watch = watch;
    }

    fn drop_review(&mut self) {
        let cut_short = !matches!(std::mem::take(&mut self.review), Review::None);
        self.reviews.interrupted(cut_short);
        if cut_short {
            self.newcomers.review_again(Instant::now());
        }
    }

    /// The machines that can be heard and planned for.
    fn usable(&self, run: &dyn Watched) -> Vec<Machine> {
        let placement = run.placement();
        let is_usable = |name: &&Machine| match name {
            _ if self.survivors.exclude(name) => false,
            _ if placement.contains(name) => true,
            _ => {
                self.newcomers.is_usable(name, Instant::now())
                    && run.heartbeat_of(name).is_some_and(|it| !it.is_leaving)
            }
        };
        run.heard().into_iter().filter(is_usable).cloned().collect()
    }

    /// Begins a review if one is due.
    fn look(&mut self, run: &dyn Watched) {
        match &mut self.watch {
            Watch::Training(training) => {
                let (epochs, relief) = (training.measure(run, self.resumed), self.rebalancer.relief());
                let on_plan = |it: &Measured| relief.as_ref().map_or(it.clone(), |relief| it.without(relief));
                let window = epochs.as_ref().and_then(|it| self.reviews.observe(on_plan(it)));
                let (assignment, saved) = (run.assignment(), training.saved.0);
                let epochs_left = assignment.subject.job.training.epochs.saturating_sub(saved);
                // A machine that has been relieved holds nobody up.
                let real = window.as_ref().and(if relief.is_some() { &epochs } else { &window }.as_ref());
                real.iter()
                    .for_each(|it| self.stragglers.observe(it.seconds, &timings(&run.as_placed(), it)));
                let could_grow = self.could_grow(run);
                let has_others = could_grow && self.usable(run) != self.searched;
                match &mut self.review {
                    Review::None => {
                        let due = self
                            .reviews
                            .take_due()
                            .filter(|due| due.measured.seconds * epochs_left as f64 > LEAST_SECONDS_LEFT);
                        let may_move = assignment.subject.job.plan.replan != Some(false);
                        if could_grow || due.is_some() && may_move {
                            self.newcomers.reviewed(Instant::now());
                            self.begin(run, due.filter(|_| may_move), epochs_left);
                        } else if due.is_some_and(|due| due.probes_links) {
                            let mut scout = self.scout(run, mpsc::channel().1);
                            std::thread::spawn(move || scout.link_rates());
                        }
                    }
                    Review::UnderWay(_, windows) => {
                        windows.iter().zip(window).for_each(|(windows, window)| drop(windows.send(window)));
                        windows.take_if(|_| could_grow || self.reviews.is_due());
                    }
                    Review::Found(found) => {
                        let heard = run.heard();
                        let has_left = |machine| heard.binary_search(&machine).is_err();
                        if has_others || found.assignment.spec.machines.iter().any(has_left) {
                            self.drop_review();
                        }
                    }
                }
            }
            Watch::Waiting => {}
        }
    }

    /// Whether a run that may have more machines has others that call for a review.
    fn could_grow(&self, run: &dyn Watched) -> bool {
        let (assignment, placement) = (run.assignment(), run.placement());
        let planned = &assignment.resources.machines;
        let is_unused =
            |name: &Machine| !placement.contains(name) && planned.iter().all(|it| it.name != name.as_str());
        planned.len() < assignment.subject.job.cluster.most_machines()
            && self.newcomers.calls_for_review(is_unused, Instant::now())
    }

    fn scout(&self, run: &dyn Watched, windows: Receiver<Measured>) -> Scout {
        let addressed = |name: Machine| run.address_of(&name).map(|address| (name, address));
        let alive = Vec::from_iter(self.usable(run).into_iter().filter_map(addressed));
        let (client, probes) = (self.client.clone(), self.probes.0.clone());
        Scout { client, alive, running: run.as_placed().into(), windows, probes }
    }

    fn begin(&mut self, run: &dyn Watched, due: Option<Due>, epochs_left: u64) {
        let (thread, windows) = self.search(run, due, epochs_left);
        self.review = Review::UnderWay(thread, Some(windows));
    }

    fn search(
        &mut self,
        run: &dyn Watched,
        due: Option<Due>,
        epochs_left: u64,
    ) -> (Search, Sender<Measured>) {
        self.searched = self.usable(run);
        let probes_links = due.as_ref().is_some_and(|due| due.probes_links);
        let findings = match due {
            Some(Due { measured, link_bound, has_failed, forgives, patience, .. }) => {
                let (faster, promise) = self.replaced.take().filter(|_| has_failed).unzip();
                self.broken_promise = promise.unwrap_or(if forgives { 0.0 } else { self.broken_promise });
                let (measured, broken_promise) = (Some(measured), self.broken_promise);
                Findings {
                    measured,
                    link_bound,
                    forgives,
                    patience,
                    faster,
                    broken_promise,
                    ..Findings::default()
                }
            }
            None => Findings {
                measured: self.reviews.latest().cloned(),
                broken_promise: self.broken_promise,
                ..Findings::default()
            },
        };
        let findings = Findings { rebalances: self.rebalancer.suffices(), ..findings };
        let (dataset, (sender, windows)) = (self.dataset.clone(), mpsc::channel());
        let (mut scout, least_machines) = (self.scout(run, windows), run.least_machines());
        let thread = std::thread::spawn(move || {
            let running = scout.running.clone();
            let link_rates = if probes_links { scout.link_rates() } else { None };
            let (findings, pins) =
                (scout.survey(Findings { link_rates, ..findings }), &running.subject.job.plan);
            let mut best_with = |pins| review(&running, pins, &dataset, epochs_left, &findings, &mut scout);
            let is_allowed = |it: &Replanned| it.assignment.spec.slots.len() >= least_machines;
            let mut best = best_with(pins.clone())?;
            // The fastest plan may leave more machines idle than the run is allowed to do without.
            if !findings.lost.is_empty() && best.as_ref().is_some_and(|it| !is_allowed(it)) {
                let (partitions, stages, layers_per_stage) = Default::default();
                best = best_with(PlanSpec {
                    use_all_nodes: true,
                    partitions,
                    stages,
                    layers_per_stage,
                    ..pins.clone()
                })?;
            }
            Ok(best.filter(is_allowed).inspect(|found| ahead::fetch(&scout, found)))
        });
        (thread, sender)
    }
}

impl Training {
    /// The epochs since the last call. Heartbeats may skip short ones, so the latest stands for those before it.
    fn measure(&mut self, run: &dyn Watched, resumed: Option<Instant>) -> Option<Measured> {
        let (assignment, usage) = (run.assignment(), run.usage());
        let epoch = measured(&assignment.plan.cells, assignment.resources.machines.len(), &usage)?;
        let latest = usage.iter().map(|it| it.epoch).min()?;
        let (epochs, training) = (latest.saturating_sub(self.measured), &assignment.subject.job.training);
        self.measured += epochs;
        if epochs == 0 || training.eval_every != 1 && usage.iter().any(|it| training.evaluates(it.epoch)) {
            return None;
        }
        // An epoch that was under way during a pause took that long for no fault of the plan.
        let longest = usage.iter().map(|it| it.seconds.values().sum()).fold(0.0, f64::max);
        if resumed.is_some_and(|resumed| resumed.elapsed().as_secs_f64() < longest) {
            return None;
        }
        Some(Measured { epochs: epochs as f64, ..epoch })
    }
}

/// An epoch's figures for each of so many machines, if `usage` is of all the plan's `cells` and no others. Just
/// after a move, some machines still tell of the nodes that they had before.
fn measured(cells: &[Cell], machines: usize, usage: &[&Usage]) -> Option<Measured> {
    let nodes = BTreeSet::from_iter(usage.iter().map(|it| it.node.index()));
    if nodes.len() != usage.len() || !nodes.into_iter().eq(0..cells.len()) {
        return None;
    }
    let mut machines = vec![Spent::default(); machines];
    for Usage { node, seconds, .. } in usage {
        let on = |kinds: &[&str]| kinds.iter().filter_map(|&kind| seconds.get(kind)).sum::<f64>();
        let spent = &mut machines[cells[node.index()].machine as usize];
        spent.computing += on(&["forward", "backward", "evaluate"]);
        spent.link += on(&["link"]);
        spent.disk += on(&["disk"]);
    }
    // A node's seconds add up to the epoch's, as they include its waits.
    let seconds = usage.iter().map(|it| it.seconds.values().sum::<f64>()).sum::<f64>() / usage.len() as f64;
    let bytes = usage.iter().flat_map(|it| it.bytes_sent.values()).sum::<u64>();
    Some(Measured { epochs: 1.0, seconds, bytes: Some(bytes as f64), machines, relieved: 0.0 })
}

/// What each machine spent on a `window`'s epochs, beside what was expected of it.
fn timings(Assignment { plan, resources, node_seconds, .. }: &Assignment, window: &Measured) -> Vec<Timing> {
    let mut timings =
        Vec::from_iter(resources.machines.iter().zip(&window.machines).map(|(machine, it)| Timing {
            machine: machine.name.as_str().into(),
            spent: [it.computing, it.disk],
            expected: [0.0; 2],
            waited: it.link,
        }));
    for (cell, seconds) in plan.cells.iter().zip(node_seconds) {
        timings[cell.machine as usize].expected.iter_mut().zip(seconds).for_each(|(sum, it)| *sum += it);
    }
    timings
}

fn review(
    running: &Assignment,
    pins: PlanSpec,
    dataset: &ClusterGraph,
    epochs_left: u64,
    findings: &Findings,
    scout: &mut Scout,
) -> Result<Option<Replanned>> {
    let Assignment { subject, plan, resources, .. } = running;
    let (job, model) = (&Job { plan: pins, ..subject.job.clone() }, &subject.model);
    let left = resources.machines.len() - findings.lost.len() + findings.joined.len();
    super::check_machines(job, left)?;
    let found = stratum_planner::replan(
        Running { job, model, dataset, plan, resources, epochs_left },
        findings,
        scout,
    )?;
    let Some(Move {
        planned,
        resources: offered,
        reason,
        gain_seconds,
        present_seconds,
        move_seconds,
        is_for_speed,
    }) = found
    else {
        return Ok(None);
    };
    let former = || Former { plan: plan.clone(), resources: resources.clone(), seconds: present_seconds };
    Ok(Some(Replanned {
        assignment: Assignment::new(subject.clone(), &planned, offered, running.spec.goal),
        prediction: planned.prediction,
        reason,
        gain: Duration::from_secs_f64(gain_seconds.max(JUST_SAVED_SECONDS)),
        cost: Duration::from_secs_f64(move_seconds),
        replaces: is_for_speed.then(|| (former(), gain_seconds / present_seconds)),
    }))
}

#[cfg(test)]
mod tests {
    use stratum_base::NodeId;

    use super::*;

    /// A run has shrunk from 3 x 2 to 2 x 2, and one machine still tells of its old nodes 4 and 5.
    #[test]
    fn an_epoch_is_measured_only_from_the_nodes_of_the_present_plan() {
        let cells = [0, 0, 1, 1].map(|machine| Cell { machine, threads: 1 });
        let told_by = |nodes: &[u32]| {
            let used = |&node: &u32| Usage {
                node: NodeId(node),
                epoch: 7,
                peak_bytes: 0,
                bytes_sent: Default::default(),
                seconds: [("forward".to_owned(), 1.0)].into(),
            };
            measured(&cells, 2, &Vec::from_iter(&Vec::from_iter(nodes.iter().map(used))))
        };
        for stale in [&[0, 1, 4, 5][..], &[0, 1, 2, 3, 4, 5], &[0, 1, 0, 1], &[0, 1], &[]] {
            assert_eq!(told_by(stale), None, "{stale:?}");
        }
        assert_eq!(told_by(&[2, 3, 0, 1]).unwrap().machines[1].computing, 2.0);
    }
}
