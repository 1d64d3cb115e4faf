//! A plan under consideration, and how plans are ranked: by time, with a penalty for each aim missed.

use std::cmp::{Ordering, min_by};

use stratum_plan::{Plan, Stash};

use crate::cuts::{Cut, Cutter};
use crate::delta_coding::DeltaCoding;
use crate::grids::Grid;
use crate::layout::Layout;
use crate::placement::{Alike, Placement, Together};
use crate::resources::Resources;
use crate::search::Search;
use crate::sizes::Sizes;

/// The share of the naive split's bytes that a good plan stays within.
pub(crate) const TRAFFIC_AIM: f64 = 0.4;
/// How far above the mean a good plan's busiest machine is.
pub(crate) const BALANCE_AIM: f64 = 1.25;
/// A plan that misses an aim has to be this much faster to win. Predictions are no surer than that.
const MISSED_AIM: f64 = 1.08;
/// The same for having more partitions than machines, since a node has a link for each partition.
const MANY_LINKS: f64 = 1.02;

/// The same for spilling, since a disk is probed with a short write.
const SPILLING: f64 = 1.03;

/// Fetching and loading mirrors counts against a plan beyond this, spread over the job's batches.
const UNNOTICED_SECONDS: f64 = 15.0;

/// A plan under consideration, which may not fit.
#[derive(Clone)]
pub(crate) struct Candidate<'a> {
    pub layout: Layout<'a>,
    pub cut: Cut,
    /// Its seconds a batch, raised for the aims that it misses and for a slow start. Infinite if it does not fit.
    pub score: f64,
}

impl<'a> Candidate<'a> {
    pub fn new(layout: &Layout<'a>, cut: Cut) -> Self {
        let unscored = Self { layout: layout.clone(), cut, score: f64::INFINITY };
        if unscored.cut.excess() > 0.0 {
            return unscored;
        }
        let heavy =
            unscored.batch_bytes() / layout.programs.packed_share > TRAFFIC_AIM * layout.naive_batch_bytes();
        let lopsided = layout.placement.crowding > BALANCE_AIM - 0.1;
        let many_links = layout.split.partitions() > layout.placement.machines;
        let spills = unscored.cut.peak_spill_bytes() > 0;
        // It would do without a machine on a probe's word, and have no room to relieve one that proves slower.
        let parks = unscored.cut.stages.iter().any(|stage| stage.stash.contains(&Stash::Park));
        let cramped = parks && layout.placement.leaves_some_out;
        let penalties = [
            (heavy, MISSED_AIM),
            (lopsided, MISSED_AIM),
            (cramped, MISSED_AIM),
            (many_links, MANY_LINKS),
            (spills, SPILLING),
        ];
        let penalty: f64 =
            penalties.iter().filter(|(applies, _)| *applies).map(|(_, factor)| factor).product();
        let training = &layout.job.training;
        let batches = training.epochs.max(1) as f64 * training.batches_per_epoch as f64;
        let starting = (layout.split.mirror_seconds() - UNNOTICED_SECONDS).max(0.0) / batches;
        Self { score: unscored.cut.time.seconds * penalty + starting, ..unscored }
    }

    /// A plan that is already made, on `resources` in place of the search's.
    pub fn running(search: &Search<'a>, resources: &Resources, plan: &Plan) -> Self {
        let (stages, machine_of) = (plan.stages() as usize, plan.cells.iter().map(|it| it.machine).collect());
        let placement = Placement::new(resources, stages, Together::Partition, machine_of);
        let threads = |class: &Alike| plan.cells[class.partitions[0] * stages].threads as u32;
        let threads = Vec::from_iter(placement.classes.iter().map(threads));
        let layout =
            Layout::new(search, resources, search.graph.of_plan(plan).into(), placement.into(), &threads);
        let delta_coding = DeltaCoding { is_on: plan.delta_coding, uncoded_eighths: plan.uncoded_eighths };
        let layout = Layout { delta_coding, ..layout };
        let stages = plan.layers.iter().map(|layers| (layers, &plan.stash[layers.clone()]));
        Self::new(&layout, Cut::of(&layout, stages))
    }

    pub fn best_cut(layout: &Layout<'a>) -> Self {
        let mut cutter = Cutter::new(layout);
        let even = cutter.even();
        Self::new(layout, cutter.improve(even))
    }

    /// The best plan on some layouts of one grid, or the leanest if that does not fit.
    pub fn best_among(layouts: &[Layout<'a>]) -> Self {
        let mut best = Self::best_cut(Layout::leanest(layouts));
        if !best.fits() {
            return best;
        }
        // The best lengths of the stages differ little from layout to layout.
        let lengths = best.cut.lengths();
        let mut bounded: Vec<_> = layouts.iter().map(|it| (Cutter::new(it).bound().seconds, it)).collect();
        bounded.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (bound, layout) in bounded {
            if bound < best.score {
                let tried = Self::new(layout, Cutter::new(layout).cut(&lengths));
                best = min_by(best, tried, Self::compare);
            }
        }
        let improved = Self::new(&best.layout, Cutter::new(&best.layout).improve(best.cut.clone()));
        min_by(best, improved, Self::compare)
    }

    pub fn fits(&self) -> bool {
        self.score.is_finite()
    }

    /// Whether the two have the same stages, stashes, threads and coding.
    pub fn runs_like(&self, other: &Self) -> bool {
        let ways = |it: &Self| {
            let stashes = Vec::from_iter(it.cut.stages.iter().map(|stage| stage.stash.clone()));
            (stashes, it.layout.threads(), it.layout.delta_coding)
        };
        ways(self) == ways(other)
    }

    pub fn epoch_seconds(&self) -> f64 {
        self.cut.time.seconds * self.layout.job.training.batches_per_epoch as f64
    }

    pub fn grid(&self) -> Grid {
        Grid { partitions: self.layout.split.partitions(), stages: self.layout.stages }
    }

    /// The bytes that all nodes send in a batch, roughly.
    pub fn batch_bytes(&self) -> f64 {
        self.cut.stages.iter().map(|stage| stage.time.bytes).sum()
    }

    /// What tells its split from others.
    pub fn key(&self) -> (Sizes, u64) {
        (self.layout.split.sizes.clone(), self.layout.split.hub_degree)
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        self.score.total_cmp(&other.score).then(self.cut.excess().total_cmp(&other.cut.excess()))
    }
}
