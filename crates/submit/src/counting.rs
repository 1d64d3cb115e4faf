//! Has the machines count a plan's edges between them, so that no host reads them all.
//!
//! Any machine can count any tiles, to the same result. So the share of one that fails or lags goes to another.

use std::net::SocketAddr;
use std::ops::{Deref, Range};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use stratum_base::timeouts::{HEARTBEAT, LATE};
use stratum_base::{TileId, lock, warn};
use stratum_graph::{Dataset, Direction};
use stratum_job::Job;
use stratum_planner::{Counted, Graph, Partitioning};
use stratum_protocol::{AssignmentId, Machine};
use stratum_supply::Need;

use crate::session::{Offer, Session};
use stratum_cluster::net::{Client, CountTask, Prefetch, Query};
use stratum_cluster::process::background;

/// A run's dataset, with the machines that may count for it.
pub struct ClusterGraph {
    pub dataset: Dataset,
    pub location: String,
    pub has_edges: bool,
    pub offer: Arc<Mutex<Offer>>,
    pub client: Arc<Client>,
    /// Where the offer is served, if that is on one of the machines and not by the submitter.
    pub address: Option<SocketAddr>,
}

impl Session<'_> {
    /// The job's `dataset`, to plan with.
    pub fn graph(&self, job: &Job, dataset: Dataset) -> Arc<ClusterGraph> {
        let has_edges = need_to_plan(job).has_edges(dataset.meta());
        let (offer, client) = (self.offer.clone(), self.client.clone());
        Arc::new(ClusterGraph {
            dataset,
            location: job.dataset.clone(),
            has_edges,
            offer,
            client,
            address: None,
        })
    }
}

/// What the submitter itself reads of a job's dataset.
pub fn need_to_plan(job: &Job) -> Need<'static> {
    Need::StructureBelow(job.edges_for_machines())
}

impl Deref for ClusterGraph {
    type Target = Dataset;

    fn deref(&self) -> &Dataset {
        &self.dataset
    }
}

impl Graph for ClusterGraph {
    fn dataset(&self) -> &Dataset {
        self
    }

    fn has_edges(&self) -> bool {
        self.has_edges
    }

    /// Only a run's first plan is fetched so. Whatever fails here is fetched once the plan has been issued.
    fn expect(&self, tiles: Vec<(&str, Vec<TileId>)>) {
        let (directory, meta) = (lock(&self.offer).directory.clone(), self.meta());
        for (name, tiles) in tiles.into_iter().filter(|_| directory.assignment == AssignmentId::default()) {
            let Some(address) = directory.roster.contacts().get(&name.into()).map(|it| it.address) else {
                continue;
            };
            let edges = tiles.iter().map(|&tile| self.tile_edge_count(tile, Direction::In)).sum();
            let bytes = meta.copy_bytes(tiles.len() as u64, edges, 0);
            let task = Prefetch {
                location: self.location.clone(),
                fingerprint: meta.fingerprint.clone(),
                tiles,
                bytes,
            };
            let client = self.client.to(&name.into());
            background("prefetch", move || client.bytes(address, &Query::Prefetch(task)).is_ok());
        }
    }

    fn count(&self, split: &Partitioning) -> Result<Counted> {
        if self.has_edges {
            return self.dataset.count(split);
        }
        self.count_on_machines(split).or_else(|error| {
            anyhow::ensure!(self.address.is_none(), error);
            warn(format_args!(
                "the machines cannot count the plan's edges, so this host reads them all: {error:#}"
            ));
            stratum_supply::check_for_fetching(&self.location, Need::Structure, &|| Ok(()))?;
            stratum_supply::open(&self.location, Need::Structure)?.count(split)
        })
    }
}

impl ClusterGraph {
    fn count_on_machines(&self, split: &Partitioning) -> Result<Counted> {
        let offered: Arc<[u8]> = serde_json::to_vec(split)?.into();
        let (split, machines) = {
            let mut offer = lock(&self.offer);
            let number = offer.add(&offered);
            let is_asked = |name: &Machine| offer.in_touch.is_empty() || offer.in_touch.contains(name);
            let asked = offer.directory.roster.contacts().iter().filter(|(name, _)| is_asked(name));
            (number, Vec::from_iter(asked.map(|(_, it)| it.address)))
        };
        anyhow::ensure!(!machines.is_empty(), "none has joined");
        let (location, fingerprint) = (&self.location, &self.meta().fingerprint);
        let task = |tiles| {
            Query::Count(CountTask {
                location: location.clone(),
                fingerprint: fingerprint.clone(),
                split,
                planner: self.address,
                tiles,
            })
        };
        let (tasks, client) = (Vec::from_iter(self.shares(machines.len()).map(task)), self.client.clone());
        let counted = share_out(machines, &tasks, move |address, task| Ok(client.json(address, task)?))?;
        Ok(counted.into_iter().fold(Counted::default(), Counted::merged))
    }

    /// So many runs of tiles, with about equally many edges.
    fn shares(&self, count: usize) -> impl Iterator<Item = Range<u32>> {
        let weight = |tile: u32| u128::from(1 + self.tile_edge_bytes(TileId(tile)));
        let (total, mut so_far, mut end) = ((0..self.meta().tiles()).map(weight).sum::<u128>(), 0, 0);
        (1..=count as u128).map(move |done| {
            let start = end;
            while so_far < total * done / count as u128 {
                (so_far, end) = (so_far + weight(end), end + 1);
            }
            start..end
        })
    }
}

/// One answer for each of the `tasks`. A machine that fails is asked nothing more, and this fails only once all have.
fn share_out<M, T, A>(
    mut idle: Vec<M>,
    tasks: &[T],
    ask: impl Fn(M, &T) -> Result<A> + Clone + Send + 'static,
) -> Result<Vec<A>>
where
    M: Copy + Send + 'static,
    T: Clone + Send + 'static,
    A: Send + 'static,
{
    let (mut answers, mut begun) =
        (Vec::from_iter(tasks.iter().map(|_| None)), vec![None::<Instant>; tasks.len()]);
    let (mut busy, mut longest, mut failure) = (0, Duration::ZERO, anyhow!("there are none"));
    let (tell, outcomes) = mpsc::channel();
    while answers.iter().any(Option::is_none) {
        for (at, task) in tasks.iter().enumerate().filter(|&(at, _)| answers[at].is_none()) {
            let is_due = begun[at].is_none_or(|it| it.elapsed() > 2 * longest + LATE);
            let Some(machine) = idle.pop_if(|_| is_due) else { continue };
            let (ask, tell, task, began) =
                (ask.clone(), tell.clone(), task.clone(), *begun[at].insert(Instant::now()));
            background("count", move || {
                tell.send((machine, at, ask(machine, &task), began.elapsed())).is_ok()
            });
            busy += 1;
        }
        if busy == 0 {
            return Err(failure);
        }
        let Ok((machine, at, outcome, took)) = outcomes.recv_timeout(HEARTBEAT) else { continue };
        busy -= 1;
        match outcome {
            Ok(answer) => {
                (answers[at], longest) = (Some(answer), longest.max(took));
                idle.push(machine);
            }
            Err(error) => (begun[at], failure) = (None, error),
        }
    }
    Ok(answers.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn square(machine: &str, task: &u32) -> Result<u32> {
        if machine == "hung" {
            std::thread::sleep(Duration::MAX);
        }
        anyhow::ensure!(machine != "dead", "it is dead");
        Ok(task * task)
    }

    #[test]
    fn every_task_is_answered_once_while_any_machine_works() -> Result<()> {
        assert_eq!(share_out(vec!["dead", "well", "hung", "dead"], &[1, 2, 3, 4], square)?, [1, 4, 9, 16]);
        assert_eq!(share_out(vec!["dead"; 2], &[1, 2], square).unwrap_err().to_string(), "it is dead");
        Ok(())
    }
}
