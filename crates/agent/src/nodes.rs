//! The machine's node processes: starting them under their caps, and translating to and from the protocol.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Instant;

use anyhow::Result;
use stratum_base::progress::{Pace, watched};
use stratum_base::timeouts::HEARTBEAT;
use stratum_base::{NodeId, lock};
use stratum_cluster::arithmetic::due_check;
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::{Part, Started, Usage};
use stratum_cluster::process::{Output, Process, background, be_nice, ignore_sigterm, itself};
use stratum_control::{self as control, Carried, EpochDone, FaultKind, Report, Setup, Start, Task};
use stratum_plan::{AmendmentId, Plan};
use stratum_protocol::agent::{NodeEvent, Shards, Work};
use stratum_protocol::store::shard_path;
use stratum_protocol::{Cause, Epoch, EpochAck, Facts, GenerationId, Goal, Scores, Time};

use crate::amendments::Amendments;
use crate::context::AgentContext;

/// News about the process that was started for a node with this serial number.
pub struct Input(NodeId, u64, News);

enum News {
    Prepared(Box<Setup>, Option<String>),
    Used(Usage),
    Carried(Carried),
    WantsPlan(AmendmentId),
    Plan(Box<Plan>),
    Event(NodeEvent),
}

/// Work that touches the disk. One thread does it all, in order.
type OutboxTask = Box<dyn FnOnce(&AgentContext) + Send>;

struct Node {
    serial: u64,
    process: Option<Process>,
    address: Option<SocketAddr>,
    /// See [`Assignment::outgrown_by`].
    outgrown: Option<String>,
}

pub struct Nodes {
    context: Arc<AgentContext>,
    inputs: Sender<super::Input>,
    outbox_tasks: Sender<OutboxTask>,
    nodes: BTreeMap<NodeId, Node>,
    niceness: i32,
    spawned: u64,
    running: GenerationId,
    usage: BTreeMap<NodeId, Usage>,
    /// What was last shown of the usage, and when to show it anew.
    shown: (Time, Vec<Usage>),
}

impl Nodes {
    pub fn new(context: Arc<AgentContext>, inputs: Sender<super::Input>, niceness: i32) -> Self {
        let ((outbox_tasks, queue), shared) = (mpsc::channel::<OutboxTask>(), context.clone());
        background("outbox", move || queue.iter().for_each(|outbox_task| watched(|| outbox_task(&shared))));
        let (nodes, running, usage, shown) = Default::default();
        Self { context, inputs, outbox_tasks, nodes, niceness, spawned: 0, running, usage, shown }
    }

    pub fn carry_out(&mut self, work: Work) {
        let Some(assignment) = self.context.assignment() else { return };
        match work {
            Work::Spawn(node) => self.prepare(node, assignment),
            Work::Kill(node) => drop(self.nodes.remove(&node)),
            Work::Start { generation, base, shards, also_saves, peers } => {
                let task = match assignment.spec.goal {
                    Goal::Predict(_) => assignment.task.unwrap_or(Task::Predict { embeddings: false }),
                    _ => Task::Train,
                };
                if matches!(task, Task::Train) {
                    let _ =
                        self.outbox_tasks.send(Box::new(|context| drop(context.outbox.drop_predictions())));
                    if let Some(&node) = self.nodes.keys().next() {
                        super::tiles::remove_old(&self.context, &assignment, node);
                    }
                }
                self.enter(generation);
                self.usage.clear();
                self.context.fetcher.forget_silences();
                let start = |node| {
                    let stored = |shard| self.context.store.0.path(shard_path(base, shard));
                    let shards = match shards {
                        Shards::Copy(count) => (0..count).map(stored).collect(),
                        Shards::Gathered => self.context.outbox.excerpts_for(node),
                    };
                    control::Order::Start(Start {
                        generation,
                        peers: peers.clone(),
                        epoch: base,
                        shards,
                        task,
                        also_saves: also_saves.clone(),
                    })
                };
                self.tell_all(start, base);
            }
            Work::Halt => {
                self.enter(0);
                self.tell_all(|_| control::Order::Halt, Epoch::MAX);
            }
            Work::Release(epoch) => {
                let running = self.running;
                let _ = self
                    .outbox_tasks
                    .send(Box::new(move |context| drop(context.outbox.drop_excerpts(running))));
                self.tell_all(|_| control::Order::Saved(epoch), epoch);
            }
            Work::CallRoll((caller, count)) => {
                let processes = self.nodes.values().flat_map(|node| &node.process);
                processes.for_each(|process| process.tell(&control::Order::Roll(caller, count)));
            }
            Work::Disk(_) => unreachable!("the loop does disk work itself"),
        }
    }

    fn enter(&mut self, generation: GenerationId) {
        let mut amendments = lock(&self.context.amendments);
        (self.running, amendments.generation, amendments.carried) = (generation, generation, BTreeMap::new());
    }

    /// Offers the nodes an amendment, if its tiles have just come.
    pub fn pass_on_offer(&self) {
        if let Some((generation, id)) = lock(&self.context.amendments).due.take() {
            let processes = self.nodes.values().flat_map(|node| &node.process);
            processes.for_each(|process| process.tell(&control::Order::Offer(generation, id)));
        }
    }

    /// Gives each node an order, after which no shard up to `released` is wanted.
    fn tell_all(&self, order: impl Fn(NodeId) -> control::Order, released: Epoch) {
        let running = self.running;
        let _ =
            self.outbox_tasks.send(Box::new(move |context| drop(context.outbox.release(running, released))));
        for (&id, node) in &self.nodes {
            node.process.iter().for_each(|process| process.tell(&order(id)));
        }
    }

    fn prepare(&mut self, node: NodeId, assignment: Arc<Assignment>) {
        self.spawned += 1;
        self.nodes.insert(node, Node { serial: self.spawned, process: None, address: None, outgrown: None });
        let (context, reporter) = (self.context.clone(), self.reporter(node, self.spawned));
        background("prepare", move || {
            match watched(|| set_up(&context, &assignment, node, reporter.serial)) {
                Ok(setup) => reporter.send(News::Prepared(Box::new(setup), assignment.outgrown_by(node))),
                Err(error) => reporter.send(News::Event(fault(None, &error))),
            }
        });
    }

    fn reporter(&self, node: NodeId, serial: u64) -> Reporter {
        Reporter { node, serial, inputs: self.inputs.clone() }
    }

    /// Returns what the protocol should hear of it. A process that has been given up on is no longer heard.
    pub fn take(&mut self, Input(id, serial, news): Input) -> Option<(NodeId, NodeEvent)> {
        let node = self.nodes.get_mut(&id).filter(|node| node.serial == serial)?;
        let mut event =
            match news {
                News::Prepared(setup, outgrown) => {
                    // A budget has some slack, so the node may run all the same. The kernel holds it to its cap.
                    node.outgrown = outgrown;
                    let spawned = self.spawn(&setup, serial);
                    spawned.map_or_else(|error| fault(None, &error), |()| NodeEvent::Alive(Pace::Waiting))
                }
                News::Used(usage) => {
                    self.usage.insert(id, usage);
                    return None;
                }
                News::Carried(carried) => {
                    if carried.generation == self.running {
                        lock(&self.context.amendments).carried.insert(id, carried);
                    }
                    return None;
                }
                News::WantsPlan(amendment) => {
                    let (context, assignment) = (self.context.clone(), self.context.assignment()?);
                    let reporter = self.reporter(id, serial);
                    background("amend", move || {
                        let plan = Amendments::plan(&context, &assignment, amendment);
                        reporter.send(plan.map_or_else(
                            |error| News::Event(fault(None, &error)),
                            |it| News::Plan(it.into()),
                        ))
                    });
                    return None;
                }
                News::Plan(plan) => {
                    node.process.as_ref()?.tell(&control::Order::Plan(plan));
                    return None;
                }
                News::Event(NodeEvent::Ready(bound)) => NodeEvent::Ready(
                    *node.address.insert(SocketAddr::new(self.context.interface.ip, bound.port())),
                ),
                News::Event(event) => event,
            };
        if let NodeEvent::Exited { how: told, .. }
        | NodeEvent::Failed { cause: Cause::Process, reason: told, .. } = &mut event
            && let Some(outgrown) = &self.nodes[&id].outgrown
        {
            *told = format!("{told}; {outgrown}");
        }
        Some((id, event))
    }

    fn spawn(&mut self, setup: &Setup, serial: u64) -> Result<()> {
        let mut command = itself();
        be_nice(command.arg("node"), self.niceness);
        if self.context.options.takes_notice() {
            ignore_sigterm(&mut command);
        }
        let mut listener = Listener {
            reporter: self.reporter(setup.node, serial),
            outbox_tasks: self.outbox_tasks.clone(),
            stages: setup.plan.stages(),
            epoch_began: Instant::now(),
        };
        let cap_bytes = self.context.assignment().map(|assignment| assignment.resources.cap_bytes);
        let process = Process::spawn(command, cap_bytes, move |output| listener.hear(output))?;
        process.tell(setup);
        self.nodes.entry(setup.node).and_modify(|node| node.process = Some(process));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    /// The nodes that have loaded.
    pub fn processes(&self) -> impl Iterator<Item = Started> {
        self.nodes.iter().filter_map(|(&id, node)| {
            Some(Started { part: Part::Node(id), pid: node.process.as_ref()?.pid(), address: node.address? })
        })
    }

    /// Each node's latest epoch. While they run, it changes only once a heartbeat, to save messages.
    pub fn usage(&mut self, now: Time) -> Vec<Usage> {
        if now >= self.shown.0 || self.running == 0 {
            self.shown = (now + HEARTBEAT, self.usage.values().cloned().collect());
        }
        self.shown.1.clone()
    }
}

/// Gets all that a node needs onto this machine. It may take long, and the node is not missed meanwhile.
fn set_up(
    context: &Arc<AgentContext>,
    assignment: &Arc<Assignment>,
    node: NodeId,
    serial: u64,
) -> Result<Setup> {
    let trains = matches!(assignment.spec.goal, Goal::Train(_))
        || assignment.task.is_some_and(|task| !matches!(task, Task::Predict { .. }));
    if let Some(why) =
        context.options.refusal_to_train.as_ref().filter(|_| trains && due_check(assignment).is_some())
    {
        anyhow::bail!("{why}");
    }
    let job = &assignment.subject.job;
    let (dataset, stamp) = super::tiles::prepare(context, assignment, node)?;
    Ok(Setup {
        node,
        plan: assignment.plan.clone(),
        rebalances: stratum_planner::may_rebalance(job, &assignment.subject.model, &assignment.plan),
        model: assignment.subject.model.clone(),
        likeness: assignment.subject.likeness.clone(),
        optimizer: job.optimizer.clone(),
        training: job.training.clone(),
        dataset,
        stamp,
        meta: assignment.subject.dataset.clone(),
        outbox: context.outbox.clear_for(node, serial)?,
        credentials: context.credentials.dir().into(),
        tls: job.cluster.tls(),
        listen: context.interface.bind_ip(),
        ports: context.interface.ports.as_ref().map(|ports| *ports.0.start()..*ports.0.end()),
    })
}

#[derive(Clone)]
struct Reporter {
    node: NodeId,
    serial: u64,
    inputs: Sender<super::Input>,
}

impl Reporter {
    fn send(&self, news: News) {
        let _ = self.inputs.send(super::Input::Node(Input(self.node, self.serial, news)));
    }
}

/// Reads one node's stdout.
struct Listener {
    reporter: Reporter,
    outbox_tasks: Sender<OutboxTask>,
    stages: u32,
    epoch_began: Instant,
}

impl Listener {
    fn hear(&mut self, output: Output) {
        let (node, stages) = (self.reporter.node, self.stages);
        let event = match output {
            Output::Exit(exit) => NodeEvent::Exited { killed: exit.killed, how: exit.how },
            Output::Line(line) => match serde_json::from_str(&line) {
                Ok(Report::Heartbeat { pace, has_exchanged, was_greeted }) => {
                    if was_greeted {
                        self.reporter.send(News::Event(NodeEvent::Greeted));
                    }
                    if has_exchanged || was_greeted {
                        self.reporter.send(News::Event(NodeEvent::Exchanged));
                    }
                    NodeEvent::Alive(pace)
                }
                Ok(Report::Present(caller, count)) => NodeEvent::Present((caller, count)),
                Ok(Report::Ready(address)) => NodeEvent::Ready(address),
                Ok(Report::Running { generation }) => {
                    self.epoch_began = Instant::now();
                    NodeEvent::Connected(generation)
                }
                Ok(Report::Unheard { generation, peers }) => NodeEvent::Unheard(generation, peers),
                Ok(Report::Carried(carried)) => return self.reporter.send(News::Carried(carried)),
                Ok(Report::WantsPlan(amendment)) => return self.reporter.send(News::WantsPlan(amendment)),
                Ok(Report::Epoch(done)) => {
                    let took = std::mem::replace(&mut self.epoch_began, Instant::now()).elapsed();
                    let seconds = took.as_secs_f64() / (done.skipped + 1) as f64;
                    let (bytes_sent, spent) = (done.bytes_sent.clone(), done.seconds.clone());
                    let usage = Usage {
                        node,
                        epoch: done.epoch,
                        peak_bytes: done.peak_bytes,
                        bytes_sent,
                        seconds: spent,
                    };
                    self.reporter.send(News::Used(usage));
                    return self.after_outbox_task(done.generation, move |context| {
                        ack(context, node, stages, &done, seconds)
                    });
                }
                Ok(Report::Predicted { generation, rows }) => {
                    return self.after_outbox_task(generation, move |context| {
                        context.outbox.take_predictions(node, rows.as_deref())?;
                        Ok(NodeEvent::Predicted(generation))
                    });
                }
                Ok(Report::Fault { generation, kind, reason }) => translate(generation, kind, reason),
                Err(error) => translate(
                    None,
                    FaultKind::Other,
                    format!("it wrote `{line}`, which is no report: {error}"),
                ),
            },
        };
        self.reporter.send(News::Event(event));
    }

    /// Reports the outcome of work on the outbox, while this thread goes on passing heartbeats.
    fn after_outbox_task(
        &self,
        generation: u64,
        outbox_task: impl FnOnce(&AgentContext) -> Result<NodeEvent> + Send + 'static,
    ) {
        let reporter = self.reporter.clone();
        let report = move |context: &AgentContext| {
            reporter.send(News::Event(
                outbox_task(context).unwrap_or_else(|error| fault(Some(generation), &error)),
            ))
        };
        let _ = self.outbox_tasks.send(Box::new(report));
    }
}

fn ack(
    context: &AgentContext,
    node: NodeId,
    stages: u32,
    done: &EpochDone,
    seconds: f64,
) -> Result<NodeEvent> {
    // A timeline is not worth an epoch.
    let _ = context.outbox.trace(node, stages, &done.spans);
    let shard = done.shard.as_ref().map(|shard| context.outbox.take_shard(shard, done, node)).transpose()?;
    let is_replica = done.shard.as_ref().is_some_and(|shard| shard.is_replica);
    let facts = Facts {
        loss: done.loss,
        lr: done.step.lr,
        grad_norms: done.step.grad_norms.clone(),
        seconds,
        bytes_between_nodes: done.bytes_sent.values().sum(),
        bytes_between_racks: context
            .in_other_racks()
            .iter()
            .filter_map(|machine| done.bytes_sent.get(machine))
            .sum(),
        peak_node_bytes: done.peak_bytes,
        staleness_seen: done.oldest_version_age,
        scores: done.scores.as_deref().cloned().map_or(Scores::default(), stratum_cluster::events::scores),
    };
    Ok(NodeEvent::Acked(
        done.generation,
        EpochAck { node, epoch: done.epoch, digest: done.digest, shard, is_replica, facts }.into(),
    ))
}

fn fault(generation: Option<u64>, error: &anyhow::Error) -> NodeEvent {
    if error.is::<stratum_supply::Unavailable>() {
        return NodeEvent::Failed {
            generation: None,
            cause: Cause::Dataset,
            peer: None,
            reason: error.to_string(),
        };
    }
    let kind = if error.is::<stratum_base::Corrupt>() { FaultKind::Corrupt } else { FaultKind::Other };
    translate(generation, kind, format!("{error:#}"))
}

fn translate(generation: Option<u64>, kind: FaultKind, reason: String) -> NodeEvent {
    use libc::*;
    // Those of a full disk, of a device, of a damaged file system, and of one whose server is away.
    let disk_errors = [
        ENOSPC, EDQUOT, EIO, ENODEV, ENXIO, ENODATA, ENOMEDIUM, EREMOTEIO, EROFS, EUCLEAN, EBADMSG, ESTALE,
        ENOLINK, ENOTCONN, ETIMEDOUT,
    ];
    let cause = match kind {
        FaultKind::HungUp => return NodeEvent::PeerLeft(generation.unwrap_or_default()),
        FaultKind::Link(_) => Cause::Network,
        FaultKind::Diverged => Cause::Diverged,
        FaultKind::Corrupt => Cause::Corrupt,
        FaultKind::Dataset => Cause::Dataset,
        FaultKind::Other if disk_errors.iter().any(|code| reason.contains(&format!("(os error {code})"))) => {
            Cause::Disk
        }
        FaultKind::Other => Cause::Process,
    };
    let peer = if let FaultKind::Link(peer) = kind { Some(peer) } else { None };
    NodeEvent::Failed { generation, cause, peer, reason }
}
