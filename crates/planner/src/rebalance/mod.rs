//! Shares that follow each machine's speed: the `rule` that sets them, and the amendment that makes them so.

mod rule;

use anyhow::Result;
pub use rule::{Balance, Wanted};
use stratum_base::{Partition, Stage};
use stratum_job::Job;
use stratum_model::Model;
use stratum_plan::{Amendment, Counts, Plan};

use crate::candidate::Candidate;
use crate::counting::Partitioning;
use crate::layout::Class;
use crate::replan::{LOADED_BYTES_A_SECOND, LOADED_EDGES_A_SECOND, Running};
use crate::search::Search;
use crate::splits::Splits;
use crate::stage::Programs;
use crate::uplinks::Crossing;
use crate::{MOST_THREADS, on_threads, tally};

/// No partition grows to more than this many times its size.
const MOST_ROOM: f64 = 1.25;

/// What a node's heap may keep of an earlier split, and the share of its memory that is left free besides.
const KEPT_BYTES: u64 = 2 << 20;
const SPARED: f64 = 0.003;

/// Whether a job's tiles may move while its nodes live.
pub fn may_rebalance(job: &Job, model: &Model, plan: &Plan) -> bool {
    job.plan.replan != Some(false)
        && job.plan.random_tiles.is_none()
        && job.training.staleness == 0
        && model.tables().is_empty()
        && plan.partitions() > 1
}

impl Running<'_> {
    /// The greatest share that each partition is expected to have the memory and the disk for.
    pub fn room(self) -> Result<Vec<f64>> {
        self.priced(|running, _| {
            let room = |(at, &counts): (usize, &Counts)| {
                let (mut fitting, mut too_many) =
                    (counts.tiles, (MOST_ROOM * counts.tiles as f64) as u64 + 1);
                while too_many - fitting > 1 {
                    let tiles = fitting.midpoint(too_many);
                    let grown = tally::combine(counts, counts, |count, _| count * tiles / counts.tiles);
                    let grown = Counts { mirrors: counts.mirrors, ..grown };
                    *(if self.fits(running, at, grown) { &mut fitting } else { &mut too_many }) = tiles;
                }
                (fitting as f64 + 0.01) / counts.tiles.max(1) as f64
            };
            Ok(self.plan.counts.iter().enumerate().map(room).collect())
        })
    }

    /// The amendment that comes nearest to `shares`, counted over every edge. If that shows some partitions to lack the
    /// memory, there is none, and their `room` is lowered.
    pub fn amend(self, shares: &[f64], room: &mut [f64]) -> Result<Option<Amendment>> {
        let Self { dataset, plan, .. } = self;
        self.priced(|running, graph| {
            let owners = graph.survey().expect("it is of data").tiles.relieve(&plan.owners, shares, room);
            let mut amendment =
                Amendment { moved: Amendment::runs(&plan.owners, &owners), ..Amendment::default() };
            let reached = shares_of(plan, &owners);
            let kept = |(at, share): (u32, &f64)| {
                (share.min(1.0) * plan.listed.on(Partition(at)).len() as f64) as u64
            };
            amendment.kept_mirrors = (0..).zip(&reached).map(kept).collect();
            let Plan { owners, listed, racks, hub_degree, .. } = amendment.applied_to(plan, &graph.meta);
            let counted = dataset.count(&Partitioning {
                owners,
                partitions: plan.partitions(),
                racks,
                hub_degree,
                listed,
            })?;
            let overfull = (0..room.len()).filter(|&at| !self.fits(running, at, counted.counts[at]));
            let overfull = Vec::from_iter(overfull);
            for &at in &overfull {
                // One that has taken no tile may have to make more sums for those that others have.
                let blamed = if reached[at] > 1.0 { at..at + 1 } else { 0..room.len() };
                blamed.for_each(|at| room[at] = room[at].min(f64::midpoint(1.0, reached[at].max(1.0))));
            }
            let means = Crossing::means(&plan.racks, &counted.crossing, 1);
            Ok(overfull.is_empty().then_some(Amendment {
                crossing: means,
                counts: counted.counts,
                ..amendment
            }))
        })
    }

    /// About how long the nodes take to build their cells again.
    pub fn pause_seconds(self) -> f64 {
        let edges = |it: &Counts| it.forward.local_edges + it.forward.remote_edges;
        let (counts, meta) = (&self.plan.counts, self.dataset.dataset().meta());
        let rows = meta.vertices as f64 / counts.len() as f64;
        let bytes = 4.0
            * rows
            * (self.model.layers() * self.model.nodes.iter().map(|it| it.width).max().unwrap_or(0)) as f64;
        counts.iter().map(edges).max().unwrap_or(0) as f64 / LOADED_EDGES_A_SECOND
            + bytes / LOADED_BYTES_A_SECOND
    }

    fn priced<T: Send>(self, work: impl FnOnce(&Candidate, &Splits) -> Result<T> + Send) -> Result<T> {
        let Self { job, model, dataset, plan, resources, .. } = self;
        on_threads(MOST_THREADS, || {
            let graph = &Splits::of(dataset, None)?;
            let programs = &Programs::new(model.clone(), &graph.meta, job)?;
            work(&Candidate::running(&Search { job, programs, graph, resources }, resources, plan), graph)
        })
    }

    /// Whether all of a partition's nodes could move to these `counts`.
    fn fits(self, Candidate { layout, .. }: &Candidate, partition: usize, counts: Counts) -> bool {
        let (plan, class) = (self.plan, layout.class_of(partition));
        plan.layers.iter().enumerate().all(|(stage, layers)| {
            let guest = plan.parked_by(Stage(stage as u32 + 1));
            let [first, next] = [plan.counts[partition], counts].map(|worst| {
                layout.budget(&Class { worst, ..*class }, stage, layers, &plan.stash[layers.clone()], guest)
            });
            let usable = ((1.0 - SPARED) * class.allotment.memory_bytes as f64) as u64;
            next.memory_bytes_after(&first) <= first.memory_bytes().max(usable.saturating_sub(KEPT_BYTES))
                && next.disk_bytes <= first.disk_bytes.max(layout.disks.spill_bytes)
        })
    }
}

/// Each partition's tiles among `owners`, over those that it has in `plan`.
pub fn shares_of(plan: &Plan, owners: &[Partition]) -> Vec<f64> {
    let mut tiles = vec![0u32; plan.counts.len()];
    owners.iter().for_each(|owner| tiles[owner.index()] += 1);
    tiles
        .iter()
        .zip(&plan.counts)
        .map(|(&tiles, counts)| f64::from(tiles) / counts.tiles.max(1) as f64)
        .collect()
}
