//! Chooses how to split a job over its machines, or refuses it.
//!
//! The dataset's summary (`survey`) has a graph of tiles and a sample of vertices. The `search`
//! estimates every grid from the sample, `cuts` its layers into stages that fit the nodes' own memory
//! budget, and prices it (`cost`). For the best few it then assigns the tiles (`partition`) and counts
//! every row (`counting`), so that no plan is accepted on an estimate. Nor is a job refused on a close one
//! (`last_resort`). The winner's mirrors are then chosen one by one (`mirroring`, `listing`).
//! Where machines differ, so do the partitions' `sizes`. While a job runs, `rebalance` moves tiles
//! from slow machines to the others, and `replan` fits the cost model to its epochs and searches again.

mod bills;
mod cache;
mod candidate;
mod cgroup;
mod checkpoints;
mod choosing;
mod cost;
mod counting;
mod covering;
mod cuts;
mod delta_coding;
mod description;
mod disks;
mod evening;
mod far_lists;
mod fetching;
mod forecast;
mod grids;
mod last_resort;
mod layout;
mod listing;
mod memo;
mod mirroring;
mod page;
mod parking;
mod partition;
mod partition_set;
mod placement;
mod pool;
mod prediction;
mod prices;
mod probe;
mod rack_listing;
mod rebalance;
mod refusal;
mod replan;
mod resources;
mod runners_up;
mod sample;
mod search;
mod sizes;
mod splits;
mod stage;
mod stashing;
mod survey;
mod tally;
mod tolls;
mod uplinks;

use anyhow::Result;
use stratum_base::Stage;
use stratum_graph::Dataset;
use stratum_job::Job;
use stratum_model::Model;
use stratum_plan::Plan;

pub use cache::Cache;
pub use cost::Floor;
pub use counting::{Counted, Counter, Graph, Partitioning};
pub use description::Description;
pub use disks::Disk;
pub use forecast::Forecast;
pub use page::duration;
pub use placement::Together;
pub use pool::{memory_bytes, refuse_without_memory};
pub use prediction::{Bounds, Item, Planned, Prediction, StageSummary};
pub use prices::Unit;
pub use probe::{available_memory_bytes, cores_taken_during, free_disk_bytes, link_bytes_towards};
pub use rebalance::{Amended, Balance, Load, Wanted, Work, may_rebalance};
pub use replan::{Due, Findings, Former, Measured, Move, Relief, Reviews, Running, Spent, Witness, replan};
pub use resources::{Hardware, Machine, Resources};
pub use runners_up::RunnerUp;

use candidate::Candidate;
use pool::on_threads;
use search::Search;
use splits::Splits;
use stage::Programs;

/// More threads than this gain little.
const MOST_THREADS: usize = 32;

/// The fastest plan that fits. The same arguments always give the same plan.
///
/// Fails with [`stratum_base::BadInput`] if the job pins something impossible, and with
/// [`stratum_base::Refused`] if nothing fits.
pub fn plan(job: &Job, model: &Model, dataset: &dyn Graph, resources: &Resources) -> Result<Planned> {
    on_threads(MOST_THREADS, || choose(job, model, &Splits::of(dataset, job.plan.random_tiles)?, resources))
}

/// The same for fewer machines than the job's, with as many of its pins as they can hold. There is none if nothing fits.
pub fn plan_for_fewer(
    job: &Job,
    model: &Model,
    dataset: &dyn Graph,
    resources: &Resources,
) -> Result<Option<Planned>> {
    on_threads(MOST_THREADS, || {
        let graph = &Splits::of(dataset, job.plan.random_tiles)?;
        let programs = &Programs::new(model.clone(), &graph.meta, job)?;
        replan::nearest_to_pins(Search { job, programs, graph, resources })
    })
}

/// About what [`plan`] would predict, from the dataset's summary alone.
pub fn estimate(job: &Job, model: &Model, dataset: &Dataset, resources: &Resources) -> Result<Prediction> {
    on_threads(MOST_THREADS, || {
        Ok(choose(job, model, &Splits::uncounted(dataset, job.plan.random_tiles)?, resources)?.prediction)
    })
}

/// What [`plan`] would predict for a graph like the one described.
pub fn imagine(job: &Job, model: &Model, graph: &Description, resources: &Resources) -> Result<Prediction> {
    on_threads(MOST_THREADS, || Ok(choose(job, model, &graph.splits()?, resources)?.prediction))
}

fn choose(job: &Job, model: &Model, graph: &Splits, resources: &Resources) -> Result<Planned> {
    let search = Search { job, programs: &Programs::new(model.clone(), &graph.meta, job)?, graph, resources };
    grids::check_pins(&search)?;
    let planned = best_of(&search, |closest| Err(refusal::explain(&search, closest)?.into()))?;
    Ok(planned.expect("a job that does not fit is refused"))
}

/// The fastest plan that fits. If there is none, `refuse` is shown the closest.
fn best_of(search: &Search, refuse: impl Fn(&Candidate) -> Result<()>) -> Result<Option<Planned>> {
    let candidates = search.run()?;
    let (first, others) = candidates.split_first().expect("possible pins leave a grid");
    if first.fits() {
        return Planned::new(search, first, others).map(Some);
    }
    if let Some(resources) = &without_small_disks(search.resources, first)
        && let search = (Search { resources, ..*search })
        && grids::check_pins(&search).is_ok()
        && let [first, others @ ..] = &search.run()?[..]
        && first.fits()
    {
        return Planned::new(&search, first, others).map(Some);
    }
    refuse(first).map(|()| None)
}

/// Nodes go to the fastest machines, whatever their disks. This offers none on those whose disks could not hold what
/// the `closest` plan would put there, if any others could.
fn without_small_disks(resources: &Resources, closest: &Candidate) -> Option<Resources> {
    let needed = closest.layout.disks.overfull.filter(|it| it.machines == 1 && !it.has_run_folder)?.bytes();
    let mut roomy = resources.clone();
    roomy.machines.iter_mut().filter(|it| it.hardware.disk_bytes < needed).for_each(|it| it.nodes = 0);
    (roomy.nodes() > 0).then_some(roomy)
}

/// Whether a plan for the `earlier` job may lack the disk for this one, which differs in what it saves and keeps.
pub fn may_need_more_disk(job: &Job, earlier: &Job) -> bool {
    let [[saved, kept], [saved_before, kept_before]] = [job, earlier].map(checkpoints::saved_and_kept);
    // No plan has more checkpoints at once than the kept ones, two others, and those that are unsaved or in flight.
    let most = kept + 2 + stratum_plan::MOST_UNSAVED_EPOCHS + 2 * job.training.staleness;
    kept > kept_before || saved.min(most) > saved_before
}

/// `plan` for a job that saves or keeps more than the one it was made for, unless the disks cannot hold that.
pub fn refit(
    job: &Job,
    model: &Model,
    dataset: &dyn Graph,
    resources: &Resources,
    plan: &Plan,
) -> Result<Option<Planned>> {
    on_threads(MOST_THREADS, || {
        let graph = &Splits::of(dataset, job.plan.random_tiles)?;
        let search =
            Search { job, programs: &Programs::new(model.clone(), &graph.meta, job)?, graph, resources };
        let running = Candidate::running(&search, resources, plan);
        let disks = running.layout.disks;
        let fits = disks.overfull.is_none() && running.cut.peak_spill_bytes() <= disks.spill_bytes;
        fits.then(|| Planned::new(&search, &running, &[])).transpose()
    })
}

/// Whether `plan` keeps every node under its cap in this build, which may need more than the one that made it.
pub fn has_the_memory(
    job: &Job,
    model: &Model,
    dataset: &dyn Graph,
    resources: &Resources,
    plan: &Plan,
) -> Result<bool> {
    on_threads(MOST_THREADS, || {
        let graph = &Splits::of(dataset, job.plan.random_tiles)?;
        let search =
            Search { job, programs: &Programs::new(model.clone(), &graph.meta, job)?, graph, resources };
        let Candidate { layout, cut, .. } = Candidate::running(&search, resources, plan);
        let mut stages = (0..).map(Stage).zip(&cut.stages);
        Ok(stages.all(|(stage, it)| {
            let needs =
                layout.needs(stage.index(), &it.layers, &it.stash, plan.parked_by(Stage(stage.0 + 1)));
            needs.fill <= 1.0 && it.parked == plan.parked_by(stage)
        }))
    })
}

/// The middle one of some values, or the upper of the two.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
}
