//! Changes a run's plan while it trains. The planner decides; this gathers what it needs, and picks the moment.
//!
//! Planning takes minutes on a large graph, so it has a thread of its own, and the run goes on meanwhile.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use stratum_base::timeouts::SHRINK_PATIENCE;
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::{Client, Usage};
use stratum_plan::Cell;
use stratum_planner::{Due, Findings, Former, Measured, Move, Prediction, Reviews, Running, Spent, Witness};
use stratum_protocol::monitor::{Event, Monitor};
use stratum_protocol::{Epoch, Machine};

use crate::counting::ClusterGraph;
use crate::newcomers::Newcomers;
use crate::probe::probe;
use crate::session::Session;

/// How soon a search for the survivors' plan is repeated, if it found none and they are still the same.
const SEARCH_AGAIN: Duration = Duration::from_secs(20);

/// No move repays with less than this left of a run.
const LEAST_SECONDS_LEFT: f64 = 5.0;

/// An epoch this young has cost nothing to speak of.
const JUST_SAVED_SECONDS: f64 = 0.5;

/// An assignment to issue in place of the running one.
pub struct Replanned {
    pub assignment: Assignment,
    pub prediction: Prediction,
    pub reason: String,
    /// What it saves in an epoch.
    gain: Duration,
    /// If it is for speed: the plan that it replaces, and the share of an epoch that it promises to save.
    replaces: Option<(Former, f64)>,
}

/// A search for another plan.
#[derive(Default)]
enum Review {
    #[default]
    None,
    /// Its rival is tried on the windows of epochs that it is sent, until there is no sender.
    UnderWay(JoinHandle<Result<Option<Replanned>>>, Option<Sender<Measured>>),
    Found(Box<Replanned>),
}

/// What the run is doing, and what is watched meanwhile.
#[derive(Default)]
enum Watch {
    /// It starts or is stalled.
    #[default]
    Waiting,
    /// It has needed these machines since then, and has no spare.
    Short(Vec<Machine>, Instant),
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
    /// When a plan for the survivors was last looked for, and who they were.
    search: (Option<Instant>, Vec<Machine>),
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
        let (search, last_complaint) = Default::default();
        Self {
            dataset,
            client,
            reviews,
            review,
            watch,
            resumed,
            newcomers,
            search,
            last_complaint,
            replaced,
            broken_promise,
        }
    }

    pub fn hear(&mut self, event: &Event, session: &Session) {
        let is_short = session.monitor.as_ref().is_some_and(|monitor| !monitor.overdue().is_empty());
        if matches!(event, Event::Resumed(_)) {
            self.resumed = Some(Instant::now());
        }
        match (event, &mut self.watch) {
            (Event::Saved(record), Watch::Training(training)) => {
                training.saved = (record.epoch, Instant::now())
            }
            (Event::Saved(record), _) => self.turn_to(Watch::Training(Training {
                saved: (record.epoch, Instant::now()),
                measured: record.epoch.saturating_sub(1),
            })),
            // Nodes that keep failing resume each time, so that alone does not make a run whole.
            (Event::Resumed(_), Watch::Short(..)) if is_short => {}
            (Event::Stalled(_), Watch::Training(_)) | (Event::Resumed(_), _) => self.turn_to(Watch::Waiting),
            _ => {}
        }
    }

    /// Much may have happened that it was not told of.
    pub fn start_over(&mut self) {
        self.turn_to(Watch::Waiting);
    }

    /// The assignment to issue now, if any.
    pub fn poll(&mut self, session: &Session) -> Option<Replanned> {
        self.review = match std::mem::take(&mut self.review) {
            Review::UnderWay(thread, _) if thread.is_finished() => {
                let outcome = thread.join().expect("a panic ends the process");
                let complaint =
                    outcome.as_ref().err().map(|error| format!("the run keeps its plan: {error:#}"));
                if std::mem::replace(&mut self.last_complaint, complaint.clone().unwrap_or_default())
                    != self.last_complaint
                {
                    complaint.into_iter().for_each(|complaint| session.user.note(complaint));
                }
                outcome.ok().flatten().map_or(Review::None, |found| Review::Found(found.into()))
            }
            review => review,
        };
        self.look(session);
        let Review::Found(found) = &self.review else { return None };
        let is_time = match (&self.watch, &session.monitor) {
            // The epoch under way is given up only while it has cost less than finishing it would.
            (Watch::Training(training), _) => training.saved.1.elapsed() < found.gain,
            (Watch::Short(_, since), Some(monitor)) => {
                let patience = session.assignment().spec.patience(monitor.commit_log()) * SHRINK_PATIENCE;
                since.elapsed() >= patience && !monitor.overdue().is_empty()
            }
            _ => false,
        };
        let Review::Found(found) = std::mem::take(is_time.then_some(&mut self.review)?) else { return None };
        if let Watch::Short(lost, since) = std::mem::take(&mut self.watch) {
            lost.into_iter()
                .for_each(|machine| self.newcomers.give_up(machine, since.elapsed(), Instant::now()));
        }
        self.replaced.clone_from(&found.replaces);
        self.reviews.moved(self.replaced.as_ref().map(|(former, _)| former.seconds));
        Some(*found)
    }

    /// A stall may end on other machines, so no review outlasts the state that it was begun in.
    fn turn_to(&mut self, watch: Watch) {
        let cut_short = !matches!(std::mem::take(&mut self.review), Review::None);
        self.reviews.interrupted(cut_short);
        if cut_short {
            self.newcomers.review_again(Instant::now());
        }
        self.watch = watch;
    }

    /// The machines that can be heard and planned for.
    fn usable(&self, session: &Session) -> Vec<Machine> {
        let placement = session.placement();
        let is_usable = |name: &&Machine| match &self.watch {
            Watch::Short(lost, _) if lost.contains(name) => false,
            _ => placement.contains(name) || self.newcomers.is_usable(name, Instant::now()),
        };
        session.statuses.keys().filter(is_usable).cloned().collect()
    }

    /// Begins a review if one is due. That for the survivors is begun at once, to be ready when patience ends.
    fn look(&mut self, session: &Session) {
        let overdue = session.monitor.as_ref().map_or(&[][..], Monitor::overdue);
        self.newcomers.hear(&Vec::from_iter(session.statuses.keys()), Instant::now());
        match &mut self.watch {
            Watch::Training(training) => {
                let window = training.measure(session, self.resumed).and_then(|it| self.reviews.observe(it));
                let (assignment, saved) = (session.assignment(), training.saved.0);
                let epochs_left = assignment.subject.job.training.epochs.saturating_sub(saved);
                let could_grow = self.could_grow(session);
                match &mut self.review {
                    Review::None => {
                        let due = self.reviews.take_due().filter(|due| {
                            assignment.subject.job.plan.replan != Some(false)
                                && due.measured.seconds * epochs_left as f64 > LEAST_SECONDS_LEFT
                        });
                        if due.is_some() || could_grow {
                            self.newcomers.reviewed(Instant::now());
                            self.begin(session, due, epochs_left);
                        }
                    }
                    Review::UnderWay(_, windows) => {
                        windows.iter().zip(window).for_each(|(windows, window)| drop(windows.send(window)));
                        windows.take_if(|_| could_grow || self.reviews.is_due());
                    }
                    Review::Found(_) => {}
                }
            }
            Watch::Short(lost, _) if lost == overdue => {
                let (usable, now) = (self.usable(session), Instant::now());
                let is_due = match (&self.review, &self.search) {
                    (_, (_, searched)) if *searched != usable => !matches!(self.review, Review::UnderWay(..)),
                    (Review::None, (began, _)) => began.is_none_or(|began| now >= began + SEARCH_AGAIN),
                    _ => false,
                };
                if is_due {
                    self.search_for_survivors(session);
                }
            }
            _ if overdue.is_empty() => {}
            _ => {
                self.turn_to(Watch::Short(overdue.to_vec(), Instant::now()));
                self.search_for_survivors(session);
            }
        }
    }

    /// A search may fail for a reason that passes, and what it finds is only for the machines that were there.
    fn search_for_survivors(&mut self, session: &Session) {
        self.search = (Some(Instant::now()), self.usable(session));
        self.begin(session, None, 0);
    }

    /// Whether a run that is short of machines has others that call for a review.
    fn could_grow(&self, session: &Session) -> bool {
        let (assignment, placement) = (session.assignment(), session.placement());
        let planned = &assignment.resources.machines;
        let is_unused =
            |name: &Machine| !placement.contains(name) && planned.iter().all(|it| it.name != name.as_str());
        planned.len() < assignment.subject.job.cluster.machine_count()
            && self.newcomers.calls_for_review(is_unused, Instant::now())
    }

    fn begin(&mut self, session: &Session, due: Option<Due>, epochs_left: u64) {
        let running = session.as_placed();
        let addressed = |name: Machine| session.address_of(&name).ok().map(|address| (name, address));
        let alive = Vec::from_iter(self.usable(session).into_iter().filter_map(addressed));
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
            None => Findings { measured: self.reviews.latest().cloned(), ..Findings::default() },
        };
        let (dataset, client, (sender, windows)) =
            (self.dataset.clone(), self.client.clone(), mpsc::channel());
        let thread = std::thread::spawn(move || {
            let mut scout = Scout { client: &client, alive, running: &running, windows };
            let link_rates = if probes_links { scout.link_rates() } else { None };
            review(
                &running,
                &dataset,
                epochs_left,
                &scout.survey(Findings { link_rates, ..findings }),
                &mut scout,
            )
        });
        self.review = Review::UnderWay(thread, Some(sender));
    }
}

impl Training {
    /// The epochs since the last call. Heartbeats may skip short ones, so the latest stands for those before it.
    fn measure(&mut self, session: &Session, resumed: Option<Instant>) -> Option<Measured> {
        let (assignment, usage) =
            (session.assignment(), Vec::from_iter(session.usage().into_iter().map(|it| it.1)));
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
    Some(Measured { epochs: 1.0, seconds, bytes: Some(bytes as f64), machines })
}

/// What a review's thread can find out about the machines.
struct Scout<'a> {
    client: &'a Client,
    alive: Vec<(Machine, SocketAddr)>,
    running: &'a Assignment,
    windows: Receiver<Measured>,
}

impl Scout<'_> {
    /// Adds to `findings` which machines have gone and come.
    fn survey(&self, mut findings: Findings) -> Findings {
        let (planned, is_emulated) =
            (&self.running.resources.machines, self.running.resources.host.is_some());
        findings.lost =
            planned.iter().map(|it| it.name.clone()).filter(|name| self.address_of(name).is_none()).collect();
        for (name, address) in
            self.alive.iter().filter(|(name, _)| planned.iter().all(|it| it.name != name.as_str()))
        {
            let probed = if is_emulated {
                let rack = crate::machines::emulated_rack(&self.running.subject.job, name);
                Some(stratum_planner::Hardware { rack, ..planned[0].hardware })
            } else {
                probe(self.client, &[(*address, None)], false).remove(0).ok()
            };
            findings.joined.extend(probed.map(|hardware| (name.to_string(), hardware)));
        }
        findings
    }

    fn address_of(&self, name: &str) -> Option<SocketAddr> {
        self.alive.iter().find(|(it, _)| it.as_str() == name).map(|&(_, address)| address)
    }
}

impl Witness for Scout<'_> {
    fn next_window(&mut self) -> Option<Measured> {
        self.windows.recv().ok()
    }

    fn link_rates(&mut self) -> Option<Vec<f64>> {
        let resources = &self.running.resources;
        let addresses = Option::<Vec<_>>::from_iter(
            resources.machines.iter().map(|it| Some((self.address_of(&it.name)?, it.hardware.rack))),
        );
        let addresses = addresses
            .filter(|all| resources.host.is_none() && all.iter().any(|it| !it.0.ip().is_loopback()))?;
        probe(self.client, &addresses, true)
            .into_iter()
            .map(|it| Some(it.ok()?.link_bytes_per_second))
            .collect()
    }
}

fn review(
    running: &Assignment,
    dataset: &ClusterGraph,
    epochs_left: u64,
    findings: &Findings,
    scout: &mut Scout,
) -> Result<Option<Replanned>> {
    let Assignment { subject, plan, resources, .. } = running;
    let (job, model) = (&subject.job, &subject.model);
    let left = resources.machines.len() - findings.lost.len() + findings.joined.len();
    super::check_machines(job, left)?;
    let found = stratum_planner::replan(
        Running { job, model, dataset, plan, resources, epochs_left },
        findings,
        scout,
    )?;
    let Some(Move { planned, resources: offered, reason, gain_seconds, present_seconds, is_for_speed }) =
        found
    else {
        return Ok(None);
    };
    let former = || Former { plan: plan.clone(), resources: resources.clone(), seconds: present_seconds };
    Ok(Some(Replanned {
        assignment: Assignment::new(subject.clone(), &planned, offered, running.spec.goal),
        prediction: planned.prediction,
        reason,
        gain: Duration::from_secs_f64(gain_seconds.max(JUST_SAVED_SECONDS)),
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
