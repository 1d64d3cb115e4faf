//! `stratum planner`: the same [`Replanner`] as in `stratum train`, run by the elected agent while that is away.
//!
//! It only asks and proposes. Its agent decides whether a proposal may still be issued.

use std::collections::BTreeMap;
use std::io::{ErrorKind, stdin};
use std::net::SocketAddr;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use stratum_agent::planner::{Briefing, Proposal};
use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE};
use stratum_base::{Refused, lock};
use stratum_cluster::assignment::{Assignment, Subject};
use stratum_cluster::net::{Client, Directory, Interface, Query, Server, Usage};
use stratum_cluster::process::{background, exit_on_panic, gather};
use stratum_graph::Dataset;
use stratum_protocol::{Epoch, Heartbeat, Machine, Phase, RunState};
use stratum_supply::Need;
use stratum_wire::{Credentials, Listener};

use crate::counting::{ClusterGraph, need_to_plan};
use crate::replan::{OUTGROWN, Replanned, Replanner, is_outgrown};
use crate::session::Offer;
use crate::watched::Watched;

/// A machine's answer to [`Query::Usage`].
type Report = (Heartbeat, Vec<Usage>);

/// The run, as its agents have lately answered.
struct Polled {
    assignment: Arc<Assignment>,
    reports: BTreeMap<Machine, (Instant, Report)>,
    offer: Arc<Mutex<Offer>>,
}

/// Proposes plans on stdout, until its agent ends it. It fails if this machine cannot read the dataset.
pub fn plan_for_agent() -> Result<()> {
    exit_on_panic();
    // If the machine runs out of memory, no node should be what goes.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let Briefing { credentials, agent, ports } =
        serde_json::from_str(&stdin().lines().next().context("no briefing")??)?;
    let credentials = Credentials::load(&credentials)?;
    let (client, offer) = (Arc::new(Client::new(credentials.clone())), Arc::<Mutex<Offer>>::default());
    let assignment: Arc<Assignment> = client.json(agent, &Query::Assignment)?;
    let (dataset, has_edges) = open(&assignment.subject)?;
    // Machines that count a split fetch it from here.
    let listen =
        || anyhow::Ok(Listener::on(Interface { ip: agent.ip(), ports }.reserve()?.take()?, credentials)?);
    let listener = (!has_edges).then(listen).transpose()?;
    let address = listener.as_ref().map(|it| SocketAddr::new(agent.ip(), it.local_addr().port()));
    let _server = listener.zip(Some(offer.clone())).map(|(listener, offer)| {
        Server::start(listener, drop, move |query| match query {
            Query::Offered(number) => lock(&offer).offered(number),
            _ => Err(ErrorKind::Unsupported.into()),
        })
    });
    let location = assignment.subject.job.dataset.clone();
    let graph =
        ClusterGraph { dataset, location, has_edges, offer: offer.clone(), client: client.clone(), address };
    Polled { assignment, reports: BTreeMap::new(), offer }.follow(graph.into(), &client, agent)
}

/// The dataset, and whether its edges may be read here. Those of a bucket would take a disk that no plan has counted.
fn open(Subject { job, dataset: meta, .. }: &Subject) -> Result<(Dataset, bool)> {
    let need = if job.reads_a_bucket() { Need::StructureBelow(0) } else { need_to_plan(job) };
    let dataset = match job.reads_a_bucket() {
        true if need.has_edges(meta) => anyhow::bail!("{} has no summary to plan from", job.dataset),
        true => stratum_supply::open(&job.dataset, need)?,
        false => Dataset::open_not_planted(job.dataset.as_ref())?,
    };
    ensure!(dataset.meta().trains_like(meta), "{} is not the run's dataset here", job.dataset);
    Ok((dataset, need.has_edges(meta)))
}

impl Polled {
    fn follow(mut self, graph: Arc<ClusterGraph>, client: &Arc<Client>, agent: SocketAddr) -> Result<()> {
        // Once it has been looked for, what replaces a plan that this build has outgrown.
        let mut anew = None;
        let mut replanner = Replanner::new(graph.clone(), client.clone());
        replanner.take_over(&self.assignment);
        let ((sender, reports), mut due) = (mpsc::channel(), Instant::now());
        let (mut saved, mut was_training, mut has_trained) = (None, None, false);
        loop {
            if Instant::now() >= due {
                due = Instant::now() + HEARTBEAT;
                self.meet(client.json(agent, &Query::Directory)?, client, &sender);
                if lock(&self.offer).directory.assignment != self.assignment.spec.id {
                    self.assignment = client.json(agent, &Query::Assignment)?;
                    replanner.on_assignment();
                    anew = None;
                }
                if anew.is_none() && self.run().is_some() {
                    anew = Some(self.plan_if_outgrown(&graph)?);
                }
                if let Some(Some(assignment)) = &anew {
                    self.propose(assignment.clone(), OUTGROWN.into())?;
                }
            }
            self.reports
                .extend(gather(&reports).into_iter().map(|(machine, it)| (machine, (Instant::now(), it))));
            self.reports.retain(|_, (heard, _)| heard.elapsed() < SILENCE);
            let in_touch = self.reports.iter().filter(|(_, (heard, _))| heard.elapsed() < LATE);
            lock(&self.offer).in_touch = in_touch.map(|(machine, _)| machine.clone()).collect();
            if self.run().is_some_and(|run| run.phase == Phase::Failed) {
                continue;
            }
            let is_training = self.training_generation();
            if std::mem::replace(&mut was_training, is_training) != is_training {
                replanner.on_stall();
                if is_training.is_some() && std::mem::replace(&mut has_trained, true) {
                    replanner.on_resumed();
                }
            }
            let latest = self.run().and_then(|run| run.saved).max(saved);
            if let Some(epoch) =
                latest.filter(|_| std::mem::replace(&mut saved, latest) < latest && is_training.is_some())
            {
                replanner.on_saved(epoch);
            }
            // Only `stratum train` keeps the log.
            _ = (replanner.rebalancer.take_moves(u64::MAX), replanner.rebalancer.take_bounds());
            if let Some(Replanned { assignment, reason, .. }) = replanner.poll(&self) {
                self.propose(assignment, reason)?;
            }
        }
    }

    fn propose(&self, assignment: Assignment, reason: String) -> Result<()> {
        let proposal = Proposal { replaces: self.assignment.spec.id, assignment, reason };
        println!("{}", serde_json::to_string(&proposal)?);
        Ok(())
    }

    fn plan_if_outgrown(&self, graph: &ClusterGraph) -> Result<Option<Assignment>> {
        if !is_outgrown(&self.assignment, graph)? {
            return Ok(None);
        }
        let Assignment { subject, resources, spec, .. } = self.as_placed();
        match stratum_planner::plan(&subject.job, &subject.model, graph, &resources) {
            Err(error) if error.is::<Refused>() => {
                self.complain(format!("{OUTGROWN}, and no other fits: {error:#}"));
                Ok(None)
            }
            planned => Ok(Some(Assignment::new(subject, &planned?, resources, spec.goal))),
        }
    }

    /// Starts to poll the machines that are new in the `directory`.
    fn meet(&self, directory: Directory, client: &Arc<Client>, reports: &Sender<(Machine, Report)>) {
        let mut offer = lock(&self.offer);
        let earlier = std::mem::replace(&mut offer.directory, directory).roster;
        for machine in
            offer.directory.roster.contacts().keys().filter(|it| !earlier.contacts().contains_key(it))
        {
            let (client, machine, offer, reports) =
                (client.to(machine), machine.clone(), self.offer.clone(), reports.clone());
            background("poll", move || {
                loop {
                    let address = lock(&offer).address_of(&machine);
                    let report = address.and_then(|address| client.json(address, &Query::Usage).ok());
                    report.into_iter().for_each(|report| _ = reports.send((machine.clone(), report)));
                    std::thread::sleep(HEARTBEAT);
                }
            });
        }
    }

    fn current(&self) -> impl Iterator<Item = (&Machine, &Report)> {
        let reports = self.reports.iter().map(|(machine, (_, report))| (machine, report));
        reports.filter(|(_, (heartbeat, _))| heartbeat.assignment == self.assignment.spec.id)
    }

    fn run(&self) -> Option<&RunState> {
        self.current()
            .filter_map(|(_, (heartbeat, _))| heartbeat.run.as_deref())
            .max_by_key(|run| run.version())
    }

    /// The generation, while all its nodes are at work.
    fn training_generation(&self) -> Option<u64> {
        let run =
            self.run().filter(|run| matches!(run.phase, Phase::Running { .. }) && run.obstacle.is_none())?;
        run.placement.iter().all(|machine| self.reports.contains_key(machine)).then_some(run.generation)
    }
}

impl Watched for Polled {
    fn assignment(&self) -> Arc<Assignment> {
        self.assignment.clone()
    }

    fn placement(&self) -> Vec<Machine> {
        self.run().map_or(&self.assignment.spec.machines, |run| &run.placement).clone()
    }

    fn overdue(&self) -> &[Machine] {
        self.run().map_or(&[], |run| &run.overdue)
    }

    fn without_successor(&self) -> &[Machine] {
        self.run().map_or(&[], |run| &run.without_successor)
    }

    fn burdens(&self) -> &[Machine] {
        self.run().map_or(&[], |run| &run.burdens)
    }

    fn saved(&self) -> Epoch {
        self.run().and_then(|run| run.saved).unwrap_or(0)
    }

    fn patience(&self) -> Duration {
        self.assignment.spec.patience(&Default::default())
    }

    fn least_machines(&self) -> usize {
        self.assignment.spec.least_machines()
    }

    fn heard(&self) -> Vec<&Machine> {
        self.reports.keys().collect()
    }

    fn address_of(&self, machine: &Machine) -> Option<SocketAddr> {
        lock(&self.offer).address_of(machine)
    }

    fn heartbeat_of(&self, machine: &Machine) -> Option<&Heartbeat> {
        self.reports.get(machine).map(|(_, (heartbeat, _))| heartbeat)
    }

    fn usage(&self) -> Vec<&Usage> {
        let placement = self.placement();
        self.current()
            .filter(|(machine, _)| placement.contains(machine))
            .flat_map(|(_, (_, usage))| usage)
            .collect()
    }

    fn complain(&self, complaint: String) {
        stratum_base::warn(complaint);
    }
}
