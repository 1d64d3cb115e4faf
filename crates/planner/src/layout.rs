//! Every choice of a plan but the layers': a split of the vertices, a grid on machines, threads and coding.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use stratum_base::Stage;
use stratum_job::Job;
use stratum_model::OpNode;
use stratum_plan::{Budget, Counts, Demand, Parked, Stash, in_flight};

use crate::checkpoints::Checkpoints;
use crate::delta_coding::DeltaCoding;
use crate::disks::{Disks, Tenants};
use crate::placement::{Allotment, Placement};
use crate::resources::Resources;
use crate::search::Search;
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
    pub disks: Disks,
    /// One for each of the placement's.
    pub classes: Vec<Class>,
    pub delta_coding: DeltaCoding,
}

/// Partitions on like machines.
#[derive(Clone, Copy)]
pub(crate) struct Class {
    /// What each of their nodes can count on.
    pub allotment: Allotment,
    pub partitions: u32,
    pub mean: Counts,
    /// A partition that none of them exceeds in any way.
    pub worst: Counts,
    pub threads: u32,
}

/// What a stage's nodes need.
#[derive(Clone, Debug)]
pub(crate) struct Needs {
    /// The memory of the largest, and the disk of whichever spills most.
    pub budget: Budget,
    /// The greatest share of its memory that any of them fills.
    pub fill: f64,
}

impl<'a> Layout<'a> {
    /// `threads` has an entry for each of the placement's classes.
    pub fn new(
        search: &Search<'a>,
        resources: &Resources,
        split: Arc<Split>,
        placement: Arc<Placement>,
        threads: &[u32],
    ) -> Self {
        let Search { job, programs, graph, .. } = *search;
        let crossing =
            if split.sizes.racks.has_members_of(&placement.racks) { split.crossing.share } else { 1.0 };
        let classes = placement.classes.iter().zip(threads).map(|(class, &threads)| {
            let [mean, worst] = split.mean_and_worst(&class.partitions);
            Class {
                allotment: class.allotment.behind_uplink(crossing),
                partitions: class.partitions.len() as u32,
                mean,
                worst,
                threads,
            }
        });
        let (classes, stages) = (classes.collect(), placement.machine_of.len() as u32 / split.partitions());
        let checkpoints = Checkpoints::new(job, programs.set_bytes, split.partitions(), stages)
            .with_third_holders(resources.least_third_holders());
        let disks = Tenants::new(resources, &split, &placement.machine_of, &checkpoints).disks(&checkpoints);
        let delta_coding = DeltaCoding::new(job.plan.delta_coding.unwrap_or(false));
        Self { job, programs, graph, split, stages, placement, disks, classes, delta_coding }
    }

    /// It, and then the same with delta coding for ever more of the sums, if that might pay and is not pinned.
    pub fn codings(self) -> impl Iterator<Item = Self> {
        let is_open = self.job.plan.delta_coding.is_none() && self.programs.resemblance > 0.0;
        let coded = (is_open && self.waits_for_links())
            .then(|| DeltaCoding::TRIED.map(|delta_coding| Self { delta_coding, ..self.clone() }));
        std::iter::once(self).chain(coded.into_iter().flatten())
    }

    /// The most threads that a node has.
    pub fn threads(&self) -> u32 {
        self.classes.iter().map(|class| class.threads).max().unwrap_or(1)
    }

    /// The class of a partition.
    pub fn class_of(&self, partition: usize) -> &Class {
        let at = self.placement.classes.iter().position(|class| class.partitions.contains(&partition));
        &self.classes[at.expect("every partition has a class")]
    }

    /// Those of a grid's layouts that need the least memory for threads.
    pub fn with_fewest_threads(layouts: &[Self]) -> impl Iterator<Item = &Self> {
        layouts.iter().filter(|layout| layout.threads() == layouts[0].threads())
    }

    /// The one of a grid's layouts that has the most memory to spare: if it does not fit, another hardly will.
    pub fn leanest<'l>(layouts: &'l [Self]) -> &'l Self {
        let rated = |layout: &'l Self| {
            let room = layout.classes.iter().map(|class| layout.room_to_grow(class)).fold(f64::MAX, f64::min);
            ((layout.disks.overfull.is_some(), -room, Reverse(layout.disks.spill_bytes)), layout)
        };
        let rated = Self::with_fewest_threads(layouts).map(rated);
        rated.reduce(|best, next| if next.0 < best.0 { next } else { best }).expect("a grid has a layout").1
    }

    /// How many times as large a class's partitions could be, if its stages were even and kept everything.
    pub fn room_to_grow(&self, class: &Class) -> f64 {
        let length = (self.programs.model.layers() - 1).div_ceil(self.stages as usize).max(1);
        let [empty, full] = [Counts::default(), class.worst].map(|worst| {
            let (class, stash) = (Class { worst, ..*class }, vec![Stash::Keep; length]);
            self.demand(&class, 0, &(0..length), &stash, Parked::default()).budget().memory_bytes() as f64
        });
        (class.allotment.memory_bytes as f64 - empty) / (full - empty).max(1.0)
    }

    pub fn nodes(&self) -> u32 {
        self.split.partitions() * self.stages
    }

    /// How many stages can be at work at once.
    pub fn in_flight(&self) -> usize {
        in_flight(Stage(0), self.stages, self.job.training.staleness)
    }

    /// The bytes that a batch would move if the vertices were hashed over as many nodes.
    pub fn naive_batch_bytes(&self) -> f64 {
        let exchanges = self.programs.model.nodes.iter().filter(|node| node.op.crosses_edges());
        let widest = |layer: &[&OpNode]| {
            layer.iter().map(|node| self.programs.model.nodes[node.inputs[0].0].width).max()
        };
        let row_words: usize =
            Vec::from_iter(exchanges).chunk_by(|a, b| a.layer == b.layer).filter_map(widest).sum();
        (4 * row_words) as f64 * self.graph.naive_rows(self.nodes())
    }

    /// `guest` is what the next stage parks in this one.
    pub fn needs(&self, stage: usize, layers: &Range<usize>, stash: &[Stash], guest: Parked) -> Needs {
        let each = self.classes.iter().map(|class| {
            let budget = self.demand(class, stage, layers, stash, guest).budget();
            Needs { fill: budget.memory_bytes() as f64 / class.allotment.memory_bytes.max(1) as f64, budget }
        });
        let both = |a: Needs, b: Needs| {
            let disk_bytes = a.budget.disk_bytes.max(b.budget.disk_bytes);
            let larger = std::cmp::max_by_key(a.budget, b.budget, Budget::memory_bytes);
            Needs { budget: Budget { disk_bytes, ..larger }, fill: a.fill.max(b.fill) }
        };
        each.reduce(both).expect("a layout has a class")
    }

    /// What no node of a class exceeds in a stage.
    pub fn demand<'d>(
        &'d self,
        class: &'d Class,
        stage: usize,
        layers: &Range<usize>,
        stash: &[Stash],
        guest: Parked,
    ) -> Demand<'d> {
        Demand {
            meta: &self.graph.meta,
            model: &self.programs.model,
            training: &self.job.training,
            optimizer: &self.job.optimizer,
            outline: self.programs.outline(layers, stash),
            guest,
            layers: layers.clone(),
            stage: Stage(stage as u32),
            stages: self.stages,
            partitions: self.split.partitions(),
            counts: &class.worst,
            racks: &self.split.sizes.racks,
            hubs: self.split.hubs,
            listed_mirrors: self.split.listed_mirrors(),
            largest_tile_edges: self.graph.largest_tile_edges,
            delta_coding: self.delta_coding.is_on,
            uncoded_eighths: self.delta_coding.uncoded_eighths,
            wider_window_bytes: 0,
            threads: class.threads as usize,
            tls: self.job.cluster.tls(),
        }
    }

    /// The share by which `needs` are more than a node may have, or a machine's files more than its disk:
    /// zero if they fit.
    pub fn excess(&self, needs: &Needs) -> f64 {
        let over = |needed: u64, limit: u64| needed.saturating_sub(limit) as f64 / limit.max(1) as f64;
        (needs.fill - 1.0).max(0.0)
            + over(needs.budget.disk_bytes, self.disks.spill_bytes)
            + self.disks.overfull.map_or(0.0, |it| over(it.bytes(), it.disk_bytes))
    }
}
