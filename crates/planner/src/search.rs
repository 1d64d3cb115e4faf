//! Searches the grids, best first: bound each, fit the promising ones, and count only the winners.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use stratum_job::Job;

use crate::candidate::Candidate;
use crate::cuts::Cutter;
use crate::grids::{self, Grid};
use crate::layout::Layout;
use crate::placement::Placement;
use crate::resources::Resources;
use crate::sizes::Sizes;
use crate::splits::{Care, Split, Splits};
use crate::stage::Programs;

/// How many grids are fitted properly, so that the runners-up can be told.
pub(crate) const FINALISTS: usize = 5;
/// Grids are fitted this many at a time. A fixed number keeps the result the same on any machine.
const BATCH: usize = 8;
/// Even stages that are short of memory are slower by some factor. At least this power of the factor is
/// taken to remain with the best stages: at staleness 0, and above it, where even stages are a worse guess.
const LASTING_STRAIN: [f64; 2] = [0.7, 0.3];
/// A counted plan wins unless an estimate is better by this factor.
const ESTIMATE_ERROR: f64 = 1.02;
/// The same while no split by degree has been counted, so that all estimates take their partitions to be even.
const UNEVEN_ESTIMATE: f64 = 1.2;
/// The most splits that are counted once one fits, and before one does.
const MOST_COUNTS: [usize; 2] = [4, 12];

/// A job on a graph with some resources.
#[derive(Clone, Copy)]
pub(crate) struct Search<'a> {
    pub job: &'a Job,
    pub programs: &'a Programs,
    pub graph: &'a Splits<'a>,
    pub resources: &'a Resources,
}

/// What a search has counted.
#[derive(Default)]
struct Counted {
    /// Sizes of partitions, and thresholds.
    keys: HashSet<(Sizes, u64)>,
    /// The first split that took longer than its estimate. Later estimates are made as uneven as it is.
    lesson: Option<Arc<Split>>,
}

impl<'a> Search<'a> {
    /// The best of each grid that was fitted. If any plan fits, the first is the winner, counted exactly.
    /// Otherwise the first is the one that comes closest, and does not fit.
    pub fn run(&self) -> Result<Vec<Candidate<'a>>> {
        let (mut counted, mut fitted) = (Counted::default(), Vec::new());
        let mut waiting = self.bounded_grids()?;
        self.fit_promising(&mut waiting, &mut fitted, &counted)?;
        let mut winner = self.listed_on_estimate(&fitted[0])?;
        let is_listed = winner.is_some();
        loop {
            self.fit_promising(&mut waiting, &mut fitted, &counted)?;
            let error = if is_listed { UNEVEN_ESTIMATE } else { ESTIMATE_ERROR };
            let beaten = |winner: &Candidate| fitted[0].score * error < winner.score;
            let patient = counted.keys.len() < MOST_COUNTS[usize::from(winner.is_none())];
            if !(fitted[0].fits() && patient && winner.as_ref().is_none_or(beaten)) {
                break;
            }
            // Each turn counts a new split or makes the leader the winner, so the search ends.
            let is_counted = counted.keys.contains(&fitted[0].key());
            let exact = if is_counted {
                vec![fitted[0].clone()]
            } else {
                self.count_leader(&mut fitted, &mut counted)?
            };
            winner = winner.into_iter().chain(exact).filter(Candidate::fits).min_by(Candidate::compare);
        }
        let first = winner.map_or_else(|| self.last_resort(&fitted[0]), Ok)?;
        let first = self.evened(if is_listed { first } else { self.with_listed_mirrors(first)? })?;
        fitted.retain(|other| other.grid() != first.grid());
        Ok([first].into_iter().chain(fitted).collect())
    }

    /// Counts the leader's split, revises the grids that it bears on, and returns the plans that use it.
    fn count_leader(
        &self,
        fitted: &mut [Candidate<'a>],
        counted: &mut Counted,
    ) -> Result<Vec<Candidate<'a>>> {
        let (sizes, hub_degree) = fitted[0].key();
        let (partitions, split) = (sizes.partitions(), self.graph.split(&sizes, hub_degree, Care::Counted)?);
        counted.keys.insert((sizes, hub_degree));
        let Layout { placement, classes, delta_coding, .. } = &fitted[0].layout;
        let threads = Vec::from_iter(classes.iter().map(|class| class.threads));
        let exact = Layout::new(self, self.resources, split.clone(), placement.clone(), &threads);
        let exact = Layout { delta_coding: *delta_coding, ..exact };
        let slower = Cutter::new(&exact).bound().seconds / Cutter::new(&fitted[0].layout).bound().seconds;
        let taught = counted.lesson.is_none() && slower > ESTIMATE_ERROR;
        if taught {
            counted.lesson = Some(split.clone());
        }
        let revise = |candidate: &mut Candidate<'a>| {
            let grid = candidate.grid();
            if grid.partitions != partitions
                && let Some(slowed) = self.as_uneven_as(candidate, &split)
            {
                *candidate = slowed;
                return Ok(None);
            }
            *candidate = self.best_of(grid, counted)?;
            let exact = || self.foreseeing_mirrors(Candidate::best_among(&self.layouts_of(grid, &split)));
            Ok((grid.partitions == partitions).then(exact))
        };
        let affected = fitted.par_iter_mut().filter(|it| taught || it.grid().partitions == partitions);
        affected.filter_map(|candidate| revise(candidate).transpose()).collect()
    }

    /// `plan` with the same choices on a split as uneven as `lesson`, if it still fits. That saves choosing again.
    fn as_uneven_as(&self, plan: &Candidate<'a>, lesson: &Split) -> Option<Candidate<'a>> {
        let is_estimate = plan.layout.split.owners.is_empty();
        let slowed = is_estimate.then(|| self.on_split(plan, plan.layout.split.as_uneven_as(lesson)));
        slowed.filter(Candidate::fits).map(|plan| self.foreseeing_mirrors(plan))
    }

    /// Whether some plan fits by estimate, which is far quicker to tell.
    pub fn seems_to_fit(&self) -> bool {
        let mut grids = grids::worth_trying(self);
        grids.sort_by_key(|grid| Reverse(grid.partitions * grid.stages));
        if self.graph.is_large() {
            // Its rows outweigh all else, so the most partitions need the least of each.
            let mut stages = HashSet::new();
            grids.retain(|grid| stages.insert(grid.stages));
        }
        grids.iter().par_bridge().any(|&grid| {
            let layouts = self.layouts(grid, &Counted::default());
            layouts.is_ok_and(|layouts| Candidate::best_cut(Layout::leanest(&layouts)).fits())
        })
    }

    /// Every grid with a bound on its score, the most promising last.
    fn bounded_grids(&self) -> Result<Vec<(f64, Grid)>> {
        let bounded = |grid: Grid| {
            let layouts = self.layouts(grid, &Counted::default())?;
            let bounds = layouts.iter().map(|layout| Cutter::new(layout).bound().seconds);
            let mut lean = Cutter::new(Layout::leanest(&layouts));
            let strain = (lean.even().time.seconds / lean.bound().seconds).max(1.0);
            let lasting =
                if self.job.training.staleness == 0 { LASTING_STRAIN[0] } else { LASTING_STRAIN[1] };
            Ok((bounds.fold(f64::INFINITY, f64::min) * strain.powf(lasting), grid))
        };
        let mut grids: Vec<_> =
            grids::worth_trying(self).into_par_iter().map(bounded).collect::<Result<_>>()?;
        grids.sort_by(|a, b| b.0.total_cmp(&a.0));
        Ok(grids)
    }

    /// Fits grids until no other can be a finalist or the best with one stage, and sorts them.
    fn fit_promising(
        &self,
        waiting: &mut Vec<(f64, Grid)>,
        fitted: &mut Vec<Candidate<'a>>,
        counted: &Counted,
    ) -> Result<()> {
        loop {
            fitted.sort_by(Candidate::compare);
            let score = |candidate: Option<&Candidate>| candidate.map_or(f64::INFINITY, |it| it.score);
            let last_finalist = score(fitted.get(FINALISTS - 1));
            let one_stage = score(fitted.iter().find(|it| it.grid().stages == 1));
            let promising = |&(bound, grid): &(f64, Grid)| {
                bound < last_finalist || (grid.stages == 1 && bound < one_stage)
            };
            let next: Vec<_> = waiting.iter().rev().copied().filter(promising).take(BATCH).collect();
            if next.is_empty() {
                return Ok(());
            }
            waiting.retain(|entry| !next.contains(entry));
            let best = |&(_, grid): &(f64, Grid)| self.best_of(grid, counted);
            fitted.extend(next.par_iter().map(best).collect::<Result<Vec<_>>>()?);
        }
    }

    fn best_of(&self, grid: Grid, counted: &Counted) -> Result<Candidate<'a>> {
        Ok(self.foreseeing_mirrors(Candidate::best_among(&self.layouts(grid, counted)?)))
    }

    pub fn hub_degrees(&self, partitions: u32) -> Vec<u64> {
        let all = self.graph.hub_degrees();
        match self.job.plan.hub_degree {
            Some(pinned) => vec![pinned],
            None if partitions == 1 => all[all.len() - 1..].to_vec(),
            None => all,
        }
    }

    /// Each placement of a grid with the sizes and thresholds worth trying on it.
    pub fn choices(&self, grid: Grid) -> Result<Vec<(Arc<Placement>, Sizes, u64)>> {
        let (placements, mut choices) = (self.placements(grid), Vec::new());
        for hub_degree in self.hub_degrees(grid.partitions) {
            let even = self.graph.split(&Sizes::even(grid.partitions), hub_degree, Care::Rough)?;
            for placement in &placements {
                let fastest = self.layouts_on(placement, &even).pop().expect("a node has a thread");
                let sizes = Sizes::worth_trying(&fastest);
                for racks in placement.racks_worth_trying(self.job.plan.relays) {
                    choices.extend(
                        sizes.iter().map(|sizes| (placement.clone(), sizes.in_racks(&racks), hub_degree)),
                    );
                }
            }
        }
        Ok(choices)
    }

    /// The grid's layouts, with each split as well as it is known.
    fn layouts(&self, grid: Grid, counted: &Counted) -> Result<Vec<Layout<'a>>> {
        let placed = counted.keys.iter().any(|(known, _)| known.partitions() == grid.partitions);
        let estimate = if placed { Care::Placed } else { Care::Rough };
        let mut layouts = Vec::new();
        for (placement, sizes, hub_degree) in self.choices(grid)? {
            let care =
                if counted.keys.contains(&(sizes.clone(), hub_degree)) { Care::Counted } else { estimate };
            let mut split = self.graph.split(&sizes, hub_degree, care)?;
            if let Some(lesson) = counted.lesson.as_ref().filter(|_| care != Care::Counted) {
                split = Arc::new(split.as_uneven_as(lesson));
            }
            layouts.extend(self.layouts_on(&placement, &split));
        }
        Ok(layouts)
    }

    /// One split with every placement, number of threads and coding. The first has the fewest threads.
    pub fn layouts_of(&self, grid: Grid, split: &Arc<Split>) -> Vec<Layout<'a>> {
        self.placements(grid).iter().flat_map(|placement| self.layouts_on(placement, split)).collect()
    }

    fn placements(&self, Grid { partitions, stages }: Grid) -> Vec<Arc<Placement>> {
        Placement::all(self.resources, partitions, stages).into_iter().map(Arc::new).collect()
    }

    pub fn layouts_on(&self, placement: &Arc<Placement>, split: &Arc<Split>) -> Vec<Layout<'a>> {
        let threads = grids::threads_worth_trying(self.job, placement, split.mean.tiles);
        threads
            .iter()
            .map(|threads| Layout::new(self, self.resources, split.clone(), placement.clone(), threads))
            .flat_map(Layout::codings)
            .collect()
    }
}
