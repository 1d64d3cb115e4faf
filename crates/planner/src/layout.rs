//! Every choice of a plan but the layers': a split of the vertices, a grid on machines, and threads.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use stratum_base::Stage;
use stratum_job::Job;
use stratum_plan::{Budget, Demand, Stash, in_flight};

use crate::placement::Placement;
use crate::splits::{Split, Splits};
use crate::stage::Programs;

#[derive(Clone)]
pub(crate) struct Layout<'a> {
    pub job: &'a Job,
    pub programs: &'a Programs,
    pub graph: &'a Splits<'a>,
    pub split: Arc<Split>,
    pub stages: u32,
    pub placement: Arc<Placement>,
    pub threads: u32,
}

impl Layout<'_> {
    /// Those of a grid's layouts that need the least memory for threads.
    pub fn with_fewest_threads(layouts: &[Self]) -> impl Iterator<Item = &Self> {
        layouts.iter().filter(|layout| layout.threads == layouts[0].threads)
    }

    /// The one of a grid's layouts that has the most memory to spare: if it does not fit, another hardly will.
    pub fn leanest(layouts: &[Self]) -> &Self {
        let shortfall = |layout: &&Self| {
            let (length, placement) =
                (layout.programs.model.layers() / layout.stages as usize, &layout.placement);
            let needed = layout.budget(0, &(0..length), &vec![Stash::Keep; length]).memory_bytes();
            (
                placement.overfull.is_some(),
                i128::from(needed) - i128::from(placement.memory_bytes),
                Reverse(placement.disk_bytes),
            )
        };
        Self::with_fewest_threads(layouts).min_by_key(shortfall).expect("a grid has a layout")
    }

    pub fn nodes(&self) -> u32 {
        self.split.partitions * self.stages
    }

    /// How many stages can be at work at once.
    pub fn in_flight(&self) -> usize {
        in_flight(Stage(0), self.stages, self.job.training.staleness)
    }

    /// The bytes that a batch would move if the vertices were hashed over as many nodes.
    pub fn naive_batch_bytes(&self) -> f64 {
        let model = &self.programs.model;
        let row_bytes = 4 * model.nodes[model.embedding.0].width;
        (model.layers().saturating_sub(2) * row_bytes) as f64 * self.graph.naive_rows(self.nodes())
    }

    /// What no node of a stage exceeds.
    pub fn budget(&self, stage: usize, layers: &Range<usize>, stash: &[Stash]) -> Budget {
        let demand = Demand {
            meta: &self.graph.meta,
            model: &self.programs.model,
            training: &self.job.training,
            optimizer: &self.job.optimizer,
            program: &self.programs.program(layers, stash),
            layers: layers.clone(),
            stage: Stage(stage as u32),
            stages: self.stages,
            partitions: self.split.partitions,
            counts: &self.split.worst,
            hubs: self.split.hubs,
            largest_tile_edges: self.graph.largest_tile_edges,
            threads: self.threads as usize,
            tls: self.job.cluster.tls,
        };
        demand.budget()
    }

    /// The share by which `budget` is more than a node may have, or a machine's tiles more than its disk:
    /// zero if it fits.
    pub fn excess(&self, budget: &Budget) -> f64 {
        let over = |needed: u64, limit: u64| needed.saturating_sub(limit) as f64 / limit.max(1) as f64;
        over(budget.memory_bytes(), self.placement.memory_bytes)
            + over(budget.disk_bytes, self.placement.disk_bytes)
            + self.placement.overfull.map_or(0.0, |machine| over(machine.cached_bytes, machine.disk_bytes))
    }
}
