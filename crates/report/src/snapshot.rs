//! All that a run's folder says at one moment.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_archive::Place;
use stratum_archive::status::{State, Status, status};
use stratum_base::{NodeId, Partition, Stage, bad_input};
use stratum_cluster::run_folder::{DATASET, EVENTS, JOB, NODES, PLAN, RunFolder};
use stratum_cluster::stall_ends::StallEnds;
use stratum_graph::Meta;
use stratum_job::Job;

use crate::history::{History, Outage};

/// An entry of `nodes.json`: what a node used in its latest epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Node {
    pub node: NodeId,
    pub machine: String,
    pub partition: Partition,
    pub stage: Stage,
    pub cap_bytes: u64,
    pub peak_bytes: u64,
    /// By the machine that they went to.
    pub bytes_sent: BTreeMap<String, u64>,
    /// By what they were spent on.
    pub seconds: BTreeMap<String, f64>,
}

/// Watches one run.
#[derive(Debug)]
pub struct Observer {
    pub(crate) run: RunFolder,
    history: History,
}

/// A run at one moment.
#[derive(Debug)]
pub struct Snapshot<'a> {
    pub(crate) run: &'a RunFolder,
    /// In Unix seconds.
    pub(crate) time: f64,
    pub(crate) status: Status,
    pub(crate) history: &'a History,
    stall_ends: StallEnds,
    pub(crate) job: Option<Job>,
    pub(crate) dataset: Option<Meta>,
    pub(crate) plan: Option<serde_json::Value>,
    /// Empty for a reference, and before the first epoch.
    pub(crate) nodes: Vec<Node>,
    /// The runs that it is compared with.
    pub(crate) others: Vec<serde_json::Value>,
}

impl Observer {
    /// Refuses a folder that holds no run.
    pub fn new(run: &Path) -> Result<Self> {
        if !History::new(run).has_log() {
            bad_input!(
                "{} holds no run, as it has no {EVENTS}: name the `run` folder of a job",
                run.display()
            );
        }
        let run = run.canonicalize()?;
        Ok(Self { history: History::new(&run), run: RunFolder(run) })
    }

    /// Looks at the run again.
    pub fn look(&mut self) -> Result<Snapshot<'_>> {
        let status = status(&Place { run: self.run.0.clone(), join: None })?;
        self.history.catch_up()?;
        let (run, history, time) =
            (&self.run, &self.history, SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64());
        let (job, dataset, plan) = (run.read(JOB)?, run.read(DATASET)?, run.read(PLAN)?);
        // This one is not synced, and is written anew every few seconds.
        let nodes = run.read(NODES).ok().flatten().unwrap_or_default();
        Ok(Snapshot {
            run,
            time,
            status,
            history,
            stall_ends: StallEnds::read(run),
            job,
            dataset,
            plan,
            nodes,
            others: Vec::new(),
        })
    }
}

impl Snapshot<'_> {
    /// The name of the run's folder.
    pub(crate) fn name(&self) -> String {
        self.run.0.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// Fails unless this is how the run is known to stand.
    pub fn require_known(&self) -> Result<()> {
        self.status.require_known()
    }

    /// How many epochs were saved, which `save_every` makes fewer than were trained. The log may lack the last ones.
    pub(crate) fn saved_epochs(&self) -> usize {
        let (logged, cadence) = (&self.history.epochs, self.job.as_ref().map(|job| job.training.cadence()));
        let next = |&epoch: &u64| Some(cadence.map_or(epoch + 1, |cadence| cadence.next_saved(epoch)));
        let later = std::iter::successors(Some(logged.last().map_or(0, |last| last.epoch)), next).skip(1);
        logged.len() + later.take_while(|&epoch| epoch <= self.status.epoch).count()
    }

    /// The log's stalls. One in which `stratum train` was killed ends there.
    pub(crate) fn outages(&self) -> impl Iterator<Item = Outage> {
        let is_over = self.status.state != State::Stalled;
        self.history.outages.iter().map(move |it| {
            let ended = self.stall_ends.end_of(it.began, it.ended);
            Outage { ended: ended.or(is_over.then(|| self.last_seen(it))), ..it.clone() }
        })
    }

    fn last_seen(&self, outage: &Outage) -> f64 {
        self.stall_ends.last_seen.max(outage.began)
    }

    /// Time in all stalls so far. One that lasts counts as far as is on record, so that the sum never falls.
    pub(crate) fn stalled_seconds(&self) -> f64 {
        self.outages().fold(0.0, |total, it| total + (it.ended.unwrap_or(self.last_seen(&it)) - it.began))
    }

    /// Bytes of the latest epoch, by the machines that they left and reached.
    pub(crate) fn traffic(&self) -> BTreeMap<&str, BTreeMap<&str, u64>> {
        let mut traffic = BTreeMap::<_, BTreeMap<_, _>>::new();
        for node in &self.nodes {
            let row = traffic.entry(node.machine.as_str()).or_default();
            node.bytes_sent.iter().for_each(|(to, bytes)| *row.entry(to.as_str()).or_default() += bytes);
        }
        traffic
    }
}
