//! Shares that follow each machine's speed: the `rule` that sets them, and the amendment that makes them so.

mod pace;
mod rule;

use std::ops::Range;

use anyhow::Result;
pub use rule::{Balance, Load, Wanted, Work};
use stratum_base::{Partition, Stage};
use stratum_job::Job;
use stratum_model::Model;
use stratum_plan::{Amendment, Budget, Counts, Demand, Plan};

use crate::candidate::Candidate;
use crate::counting::Partitioning;
use crate::layout::Class;
use crate::prediction::Bounds;
use crate::replan::{LOADED_BYTES_A_SECOND, LOADED_EDGES_A_SECOND, Running, node_seconds};
use crate::search::Search;
use crate::splits::Splits;
use crate::stage::Programs;
use crate::uplinks::Crossing;
use crate::{MOST_THREADS, on_threads, tally};

/// No partition grows to more than this many times its size.
pub(crate) const MOST_ROOM: f64 = 1.25;

/// One that lacks the memory gives up as much as this share of its listed mirrors, each of which saved it about so many
/// sums. So a plan need keep no memory idle for moves that may never come.
const MOST_DROPPED: f64 = 0.6;
const SUMS_A_MIRROR: u64 = 2;

/// A partition that a count shows to be too full gives up more mirrors, by so much more than should do, as that makes more
/// sums for all. The edges are counted again so many times at most.
const RECOUNT_SLACK: f64 = 1.0;
const RECOUNTS: usize = 4;

/// A run that waits for its links takes up to this many times what they need for its bytes.
const LINKS_OVER_FLOOR: f64 = 1.4;

/// What a node's heap may keep of an earlier split, and the share of its memory that is left free besides.
const KEPT_BYTES: u64 = 2 << 20;
const SPARED: f64 = 0.003;

/// An amendment, as it is priced.
pub struct Amended {
    /// The amendment.
    pub amendment: Amendment,
    /// What its epochs may come to.
    pub bounds: Bounds,
    /// By partition.
    pub work: Vec<Work>,
}

/// Whether a job's tiles may move while its nodes live.
pub fn may_rebalance(job: &Job, model: &Model, plan: &Plan) -> bool {
    may_move_tiles(job, model) && plan.partitions() > 1
}

pub(crate) fn may_move_tiles(job: &Job, model: &Model) -> bool {
    job.plan.replan != Some(false)
        && job.plan.random_tiles.is_none()
        && job.training.staleness == 0
        && model.tables().is_empty()
}

impl Running<'_> {
    /// The greatest share that each partition is expected to have the memory and the disk for.
    pub fn room(self) -> Result<Vec<f64>> {
        self.priced(|running, _| {
            let room = |(at, counts): (usize, &Counts)| {
                let dropped = self.droppable(at);
                let most = (MOST_ROOM * counts.tiles as f64) as u64;
                let tiles = last_where(counts.tiles, most, |tiles| {
                    self.fits(running, at, grown(*counts, tiles, dropped))
                });
                (tiles as f64 + 0.01) / counts.tiles.max(1) as f64
            };
            Ok(self.plan.counts.iter().enumerate().map(room).collect())
        })
    }

    /// The most that the bytes of a forward pass should take, on links that are as fast as the plan was made for.
    pub fn bytes_seconds(self) -> Result<f64> {
        self.priced(|running, _| {
            Ok(LINKS_OVER_FLOOR * running.layout.floor(&Vec::from_iter(running.works()), 1.0).links / 2.0)
        })
    }

    /// The amendment that comes nearest to `shares`, counted over every edge. If that shows some partitions to lack the
    /// memory, there is none, and their `room` is lowered.
    pub fn amend(self, shares: &[f64], room: &mut [f64]) -> Result<Option<Amended>> {
        let Self { dataset, plan, .. } = self;
        self.priced(|running, search @ Search { graph, resources, .. }| {
            let owners = graph.survey().expect("it is of data").tiles.relieve(&plan.owners, shares, room);
            let mut amendment =
                Amendment { moved: Amendment::runs(&plan.owners, &owners), ..Amendment::default() };
            let reached = shares_of(plan, &owners);
            let listed = |at: usize| plan.listed.on(Partition(at as u32)).len() as u64;
            amendment.kept_mirrors =
                Vec::from_iter((0..room.len()).map(|at| (reached[at].min(1.0) * listed(at) as f64) as u64));
            // With the counts that a partition is thought to have, it gives up as many more mirrors as it must.
            let make_room = |kept: &mut u64, at: usize, counts: Counts, slack: f64| {
                let least = (listed(at) - self.droppable(at)).min(*kept);
                let fits = |it| self.fits(running, at, grown(counts, counts.tiles, *kept - it));
                let most = last_where(least, *kept, fits);
                *kept = most.saturating_sub((slack * (*kept - most) as f64) as u64).max(least);
            };
            for (at, (kept, counts)) in amendment.kept_mirrors.iter_mut().zip(&plan.counts).enumerate() {
                if reached[at] > 1.0 {
                    make_room(
                        kept,
                        at,
                        grown(*counts, (reached[at] * counts.tiles as f64).round() as u64, 0),
                        0.0,
                    );
                }
            }
            let mut recounts = 0..RECOUNTS;
            let counted = loop {
                let Plan { owners, listed, racks, hub_degree, .. } = amendment.applied_to(plan, &graph.meta);
                let partitions = plan.partitions();
                let counted =
                    dataset.count(&Partitioning { owners, partitions, racks, hub_degree, listed })?;
                let overfull =
                    Vec::from_iter((0..room.len()).filter(|&at| !self.fits(running, at, counted.counts[at])));
                if overfull.is_empty() {
                    break counted;
                }
                let before = amendment.kept_mirrors.clone();
                for &at in &overfull {
                    make_room(&mut amendment.kept_mirrors[at], at, counted.counts[at], RECOUNT_SLACK);
                }
                if recounts.next().is_none()
                    || overfull.iter().any(|&at| amendment.kept_mirrors[at] == before[at])
                {
                    for &at in &overfull {
                        // One that has taken no tile may have to make more sums for those that others have.
                        let blamed = if reached[at] > 1.0 { at..at + 1 } else { 0..room.len() };
                        blamed
                            .for_each(|at| room[at] = room[at].min(f64::midpoint(1.0, reached[at].max(1.0))));
                    }
                    return Ok(None);
                }
            };
            (amendment.crossing, amendment.counts) =
                (Crossing::means(&plan.racks, &counted.crossing, 1), counted.counts);
            let each = amendment
                .counts
                .iter()
                .enumerate()
                .flat_map(|(at, &counts)| self.budgets(running, at, counts));
            let peak_bytes = each.map(|[first, next]| next.memory_bytes_after(&first)).max().unwrap_or(0);
            let amended = Candidate::running(search, resources, &amendment.applied_to(plan, &graph.meta));
            let [before, after] = [running, &amended].map(|it| {
                let nodes = node_seconds(it, resources);
                Vec::from_iter(
                    nodes.chunks(plan.layers.len()).map(|it| it.as_flattened().iter().sum::<f64>()),
                )
            });
            let work = |at: usize| Work {
                share: reached[at],
                cores: after[at] / before[at],
                link: link_rows(&amendment.counts[at]) / link_rows(&plan.counts[at]),
            };
            let work = Vec::from_iter((0..room.len()).map(work));
            Ok(Some(Amended { amendment, bounds: amended.bounds(resources, peak_bytes), work }))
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

    /// How many mirrors a partition gives up at most, to make room for tiles.
    fn droppable(self, partition: usize) -> u64 {
        (MOST_DROPPED * self.plan.listed.on(Partition(partition as u32)).len() as f64) as u64
    }

    fn priced<T: Send>(self, work: impl FnOnce(&Candidate, &Search) -> Result<T> + Send) -> Result<T> {
        let Self { job, model, dataset, plan, resources, .. } = self;
        on_threads(MOST_THREADS, || {
            let graph = &Splits::of(dataset, None)?;
            let programs = &Programs::new(model.clone(), &graph.meta, job)?;
            let search = &Search { job, programs, graph, resources };
            work(&Candidate::running(search, resources, plan), search)
        })
    }

    /// Whether all of a partition's nodes could move to these `counts`.
    fn fits(self, running: &Candidate, partition: usize, counts: Counts) -> bool {
        let layout = &running.layout;
        let usable = ((1.0 - SPARED) * layout.class_of(partition).allotment.memory_bytes as f64) as u64;
        self.budgets(running, partition, counts).iter().all(|[first, next]| {
            next.memory_bytes_after(first) <= first.memory_bytes().max(usable.saturating_sub(KEPT_BYTES))
                && next.disk_bytes <= first.disk_bytes.max(layout.disks.spill_bytes)
        })
    }

    /// Each of a partition's nodes' budget under the plan, and with these `counts`.
    fn budgets(
        self,
        Candidate { layout, .. }: &Candidate,
        partition: usize,
        counts: Counts,
    ) -> Vec<[Budget; 2]> {
        let (plan, class) = (self.plan, layout.class_of(partition));
        let both = |(stage, layers): (usize, &Range<usize>)| {
            let guest = plan.parked_by(Stage(stage as u32 + 1));
            [plan.counts[partition], counts].map(|worst| {
                let class = Class { worst, ..*class };
                let demand = layout.demand(&class, stage, layers, &plan.stash[layers.clone()], guest);
                Demand { wider_window_bytes: plan.wider_window_bytes, ..demand }.budget()
            })
        };
        plan.layers.iter().enumerate().map(both).collect()
    }
}

/// About what a partition's `counts` would be with so many `tiles`, once it has `dropped` some mirrors.
fn grown(counts: Counts, tiles: u64, dropped: u64) -> Counts {
    let mut grown = tally::combine(counts, counts, |count, _| count * tiles / counts.tiles.max(1));
    grown.mirrors = counts.mirrors.saturating_sub(dropped);
    for flow in [&mut grown.forward, &mut grown.backward] {
        flow.rows_in += SUMS_A_MIRROR * dropped;
    }
    grown
}

/// The rows that a partition's link carries in an exchange and its gradient's, in the busier direction. It is at least one.
fn link_rows(counts: &Counts) -> f64 {
    let (Counts { forward, backward, .. }, [sent, received]) = (counts, counts.totals());
    let sent = forward.rows_out + backward.rows_out + 2 * sent;
    sent.max(forward.rows_in + backward.rows_in + 2 * received).max(1) as f64
}

/// The greatest number from `least` to `most` that `holds`, as the least is taken to.
fn last_where(mut least: u64, most: u64, holds: impl Fn(u64) -> bool) -> u64 {
    let mut beyond = most + 1;
    while beyond - least > 1 {
        let middle = least.midpoint(beyond);
        *(if holds(middle) { &mut least } else { &mut beyond }) = middle;
    }
    least
}

/// Each partition's tiles among `owners`, over those that it has in `plan`.
fn shares_of(plan: &Plan, owners: &[Partition]) -> Vec<f64> {
    let mut tiles = vec![0u32; plan.counts.len()];
    owners.iter().for_each(|owner| tiles[owner.index()] += 1);
    tiles
        .iter()
        .zip(&plan.counts)
        .map(|(&tiles, counts)| f64::from(tiles) / counts.tiles.max(1) as f64)
        .collect()
}
