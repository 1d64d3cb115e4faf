//! What is tried before a job is refused.
//!
//! The search is after speed. It trusts estimates and moves one layer at a time, so it can pass over a plan that
//! only just fits. Here the one aim is to fit: every split that might is counted, and its stages are packed.

use std::collections::BTreeSet;

use anyhow::Result;
use rayon::prelude::*;

use crate::candidate::Candidate;
use crate::cuts::Cutter;
use crate::grids::{self, Grid};
use crate::layout::Layout;
use crate::search::Search;
use crate::sizes::Sizes;
use crate::splits::{Care, Split};

/// A count is taken to be at least this share of its estimate. The lowest that we have seen is 0.88.
const LEAST_SHARE: f64 = 0.67;

/// Of a large graph only the likeliest splits are counted.
const MOST_LARGE_COUNTS: usize = 2;

impl<'a> Search<'a> {
    /// A counted plan that fits. If there is none, the closest of those counted, or else `leader`.
    pub fn last_resort(&self, leader: &Candidate<'a>) -> Result<Candidate<'a>> {
        let prospects = grids::worth_trying(self).into_par_iter().map(|grid| self.prospects(grid));
        let mut prospects = prospects.collect::<Result<Vec<_>>>()?.concat();
        prospects.extend(leader.fits().then(|| leader.clone()));
        prospects.sort_by(Candidate::compare);
        prospects.truncate(if self.graph.is_large() { MOST_LARGE_COUNTS } else { usize::MAX });
        let mut misses = Vec::new();
        for prospect in prospects {
            let (grid, (sizes, hub_degree)) = (prospect.grid(), prospect.key());
            let layouts = self.layouts_of(grid, &self.graph.split(&sizes, hub_degree, Care::Counted)?);
            let best = Candidate::best_among(&layouts);
            if let Some(found) = best.fits().then(|| best.clone()).or_else(|| packed(&layouts)) {
                return Ok(found);
            }
            misses.push(best);
        }
        Ok(misses.into_iter().min_by(Candidate::compare).unwrap_or_else(|| leader.clone()))
    }

    /// The grid's splits that are worth counting, as estimated.
    fn prospects(&self, grid: Grid) -> Result<Vec<Candidate<'a>>> {
        let fits = |split: Split| packed(&self.layouts_of(grid, &split.into())).is_some();
        let mut prospects = Vec::new();
        for (sizes, hub_degree) in self.splits_of(grid)? {
            // Placing the tiles takes time, and most grids would not fit even if no edge were cut.
            let lowest = self.hub_degrees(grid.partitions)[0];
            if !fits(self.graph.split(&sizes, lowest, Care::Rough)?.shrunk(0.0)) {
                continue;
            }
            let split = self.graph.split(&sizes, hub_degree, Care::Placed)?;
            if fits(split.shrunk(LEAST_SHARE)) {
                let layouts = self.layouts_of(grid, &split);
                prospects.push(Candidate::new(&layouts[0], Cutter::new(&layouts[0]).even()));
            }
        }
        Ok(prospects)
    }

    fn splits_of(&self, grid: Grid) -> Result<BTreeSet<(Sizes, u64)>> {
        Ok(self.choices(grid)?.into_iter().map(|(_, sizes, hub_degree)| (sizes, hub_degree)).collect())
    }
}

/// Any plan that fits one of the layouts.
fn packed<'a>(layouts: &[Layout<'a>]) -> Option<Candidate<'a>> {
    Layout::with_fewest_threads(layouts).find_map(|it| Some(Candidate::new(it, Cutter::new(it).packed()?)))
}

#[cfg(test)]
mod tests {
    use stratum_base::Stage;
    use stratum_graph::{Dataset, Options, Recipe};
    use stratum_job::{Job, Stash};
    use stratum_model::Model;
    use stratum_plan::in_flight;

    use super::*;
    use crate::resources::{Hardware, Resources};
    use crate::splits::Splits;
    use crate::stage::Programs;
    use crate::stashing::Family;

    const HARDWARE: Hardware = Hardware {
        round_trip_seconds: 0.0,
        link_core_seconds_per_byte: 0.0,
        steal: 0.0,
        cores: 2,
        memory_bytes: 1 << 40,
        disk_bytes: 1 << 40,
        disk: None,
        rack: None,
        uplink_bytes_per_second: None,
        core_flops: 100e9,
        disk_bytes_per_second: 1e9,
        link_bytes_per_second: 1e9,
    };

    /// Memory and disk.
    type Needs = [u64; 2];

    /// Those needs that no other is below in both ways.
    fn least(mut needs: Vec<Needs>) -> Vec<Needs> {
        needs.sort_unstable();
        needs.dedup_by(|next, kept| next[1] >= kept[1]);
        needs
    }

    /// The least needs of the stages from `stage` on, over every cut and every way to stash.
    fn brute_force(layout: &Layout, stage: u32, start: usize) -> Vec<Needs> {
        let (layers, mut needs) = (layout.programs.model.layers(), Vec::new());
        if stage == layout.stages {
            return Vec::from_iter((start == layers).then_some([0, 0]));
        }
        let in_flight = in_flight(Stage(stage), layout.stages, layout.job.training.staleness);
        for end in start + 1..=layers {
            let later = brute_force(layout, stage + 1, end);
            let ways = Family::ALL.into_iter().flat_map(|family| family.ways(end - start, in_flight));
            for way in ways.chain([vec![Stash::Keep; end - start]]).filter(|_| !later.is_empty()) {
                let budget = layout.needs(stage as usize, &(start..end), &way, Default::default()).budget;
                let with = |[memory, disk]: &Needs| {
                    [budget.memory_bytes().max(*memory), budget.disk_bytes.max(*disk)]
                };
                needs.extend(later.iter().map(with));
            }
        }
        least(needs)
    }

    fn random_job(random: &mut fastrand::Rng) -> Job {
        let kind = ["gcn", "sage", "gcnii"][random.usize(..3)];
        let (layers, width) = (random.u32(3..12), [24, 100, 256][random.usize(..3)]);
        let (staleness, nodes) = (random.u32(..2) * random.u32(1..4), random.u32(2..7));
        let text = format!(
            "dataset = 'd'\nrun = 'r'\ntraining.staleness = {staleness}\ncluster.nodes = {nodes}\n\
             model = {{ kind = '{kind}', num_layers = {layers}, hidden_channels = {width}, dropout = 0.5 }}\n\
             plan = {{ {} }}",
            ["", "stages = 2", "partitions = 1", "hub_degree = 0"][random.usize(..4)]
        );
        Job::parse(&text, "job.toml").unwrap()
    }

    #[test]
    fn the_tightest_limits_that_any_plan_meets_are_accepted() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let recipe = Recipe {
            vertices: 12_000,
            edges: 100_000,
            features: 150,
            classes: 7,
            mixing: 0.3,
            hubs: 1,
            seed: 1,
        };
        stratum_graph::generate(&recipe, folder.path(), &Options::default())?;
        let dataset = Dataset::open(folder.path())?;
        let graph = &Splits::of(&dataset, None)?;
        for seed in 0..20 {
            let job = &random_job(&mut fastrand::Rng::with_seed(seed));
            let programs = &Programs::new(Model::for_job(job, &graph.meta)?, &graph.meta, job)?;
            let roomy = Search { job, programs, graph, resources: &Resources::alike(job, HARDWARE) };
            let mut needs = Vec::new();
            for grid in grids::worth_trying(&roomy) {
                for hub_degree in roomy.hub_degrees(grid.partitions) {
                    let split = graph.split(&Sizes::even(grid.partitions), hub_degree, Care::Counted)?;
                    needs.extend(brute_force(&roomy.layouts_of(grid, &split)[0], 0, 0));
                }
            }
            for [cap_bytes, disk_bytes] in least(needs) {
                let tight = Resources { cap_bytes, spill_bytes: Some(disk_bytes), ..roomy.resources.clone() };
                let found = Search { resources: &tight, ..roomy }.run()?;
                assert!(found[0].fits(), "seed {seed}: {cap_bytes} bytes of memory and {disk_bytes} of disk");
            }
        }
        Ok(())
    }
}
