//! The search's last step: the winner's hubs give way to mirrors that are chosen one by one, if that is faster.
//!
//! The search itself splits vertices by degree, since a sample can tell what that gives, and a choice by
//! [`Listing`] takes several passes over all edges.

use std::cmp::min_by;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::{TileId, warn};
use stratum_plan::{Counts, Flow, Stash};

use crate::candidate::Candidate;
use crate::delta_coding::DeltaCoding;
use crate::layout::Layout;
use crate::listing::Listing;
use crate::memo::Memo;
use crate::prices::Unit;
use crate::search::Search;
use crate::splits::Split;
use crate::survey::Survey;
use crate::tolls::Terms;

/// The most mirrors that a plan lists: if its machines have many nodes, and if they have few. An agent holds the list for
/// each node that it starts, under a cap of its own.
const MOST_LISTED: [u64; 2] = [6 << 20, 16 << 20];
const MOST_LISTED_A_MACHINE: u64 = 48 << 20;

/// A list is not tried in place of over so many times as many mirrors of hubs.
const MOST_REPLACED: u64 = 3;

fn most_listed(plan: &Candidate) -> u64 {
    let (grid, machines) = (plan.grid(), plan.layout.placement.machines);
    let nodes = u64::from((grid.partitions * grid.stages).div_ceil(machines));
    (MOST_LISTED_A_MACHINE / nodes).clamp(MOST_LISTED[0], MOST_LISTED[1])
}

/// From so many edges on, a pass over them takes seconds.
pub(crate) const MANY_EDGES: u64 = 1 << 27;

/// A smaller graph is fetched in a moment.
const FORETOLD_EDGES: u64 = 1 << 24;

/// A total's bits over a packed partial sum's, as measured. A mirror costs at least that, however slow the links.
pub(crate) fn least_price(plan: &Candidate) -> f64 {
    if plan.layout.delta_coding.is_on { 1.2 } else { 1.6 }
}

/// About one in so many remote edges is delegated, and one in so many mirrors is its vertex's first.
const EDGES_PER_DELEGATED: u64 = 4;
const MIRRORS_PER_VERTEX: f64 = 1.3;

/// The list is tried with these shares of the room, until it fits.
pub(crate) const RETREATS: [f64; 3] = [1.0, 0.9, 0.7];

/// Listed mirrors save about this share of what partial sums cost, if there is room for one to so many sums.
const SAVED_SHARE: f64 = 0.15;
const SUMS_PER_MIRROR: f64 = 10.0;

/// Stages park to make room for one mirror to so many sums: the first of these that can be had. More seldom pay.
const SUMS_PER_MIRROR_TRIED: [u64; 6] = [4, 5, 6, 8, 11, 16];

impl<'a> Search<'a> {
    /// The survey, if mirrors may be listed for `plan`. The planner takes no more memory for that than a node has.
    fn survey_for_listing(&self, plan: &Candidate) -> Option<&'a Survey<'a>> {
        let split = &plan.layout.split;
        let is_open = self.job.plan.hub_degree.is_none() && plan.fits() && split.partitions() > 1;
        let bytes = Listing::search_bytes(&self.graph.meta, split.counts.len(), &split.sizes.racks)?;
        let mirrors = split.counts.iter().map(|counts| counts.mirrors).sum::<u64>();
        let survey = self.graph.survey().filter(|it| it.graph.is_some_and(|it| it.has_edges()));
        survey.filter(|_| {
            is_open && mirrors <= MOST_REPLACED * most_listed(plan) && bytes <= self.resources.cap_bytes
        })
    }

    /// Raises a plan's score by what it would lose for want of room for listed mirrors, which only the winner gets.
    pub fn foreseeing_mirrors(&self, plan: Candidate<'a>) -> Candidate<'a> {
        if self.survey_for_listing(&plan).is_none() {
            return plan;
        }
        let (mean, time) = (&plan.layout.split.mean, plan.cut.time);
        let spare = plan.layout.placement.least.memory_bytes as f64 / plan.cut.peak_node_bytes() as f64 - 1.0;
        let room = mean.mirrors as f64 + spare.max(0.0) * self.graph.rows(mean) as f64;
        let shortage = 1.0 - (SUMS_PER_MIRROR * room / mean.forward.rows_out as f64).min(1.0);
        let stages = plan.cut.stages.iter().map(|stage| stage.time);
        let (packing, all) = stages.fold((0.0, 0.0), |(packing, all), it| {
            let units = [Unit::PartialRow, Unit::PartialColumn, Unit::SocketByte];
            (packing + units.map(|unit| it.computing[unit]).iter().sum::<f64>(), all + it.alone.seconds)
        });
        let share = packing / all + time.link_seconds / time.seconds;
        Candidate { score: plan.score * (1.0 + SAVED_SHARE * shortage * share), ..plan }
    }

    /// A plan on the same grid as `winner`, which fits, and no slower.
    pub fn with_listed_mirrors(&self, winner: Candidate<'a>) -> Result<Candidate<'a>> {
        if self.survey_for_listing(&winner).is_none() {
            return Ok(winner);
        }
        let winner = Candidate::new(&winner.layout, winner.cut);
        Ok(self.best_listed(&winner)?.into_iter().fold(winner, |a, b| min_by(a, b, Candidate::compare)))
    }

    /// For a large graph, a counted plan with listed mirrors on the grid of an `estimate`. Counting its hubs' mirrors first
    /// would take as long, and they seldom win.
    pub fn listed_on_estimate(&self, estimate: &Candidate<'a>) -> Result<Option<Candidate<'a>>> {
        if self.graph.meta.edges < MANY_EDGES || self.survey_for_listing(estimate).is_none() {
            return Ok(None);
        }
        self.best_listed(&self.on_split(estimate, self.graph.placed(&estimate.layout.split)))
    }

    /// The best plan with listed mirrors that fits the `winner`'s grid.
    fn best_listed(&self, winner: &Candidate<'a>) -> Result<Option<Candidate<'a>>> {
        let Some(survey) = self.survey_for_listing(winner) else { return Ok(None) };
        let (split, price) = (&winner.layout.split, self.price_of_a_mirror(winner));
        let others = [self.unburdened(winner), self.parking_for_mirrors(winner)].concat();
        let plans = [winner].into_iter().chain(&others);
        let plans = Vec::from_iter(plans.map(|plan| (plan, self.room_for_mirrors(plan))));
        let most = |at: usize| plans.iter().map(|(_, room)| room[at]).max().unwrap_or(0);
        let room = Vec::from_iter((0..split.counts.len()).map(most));
        if room.iter().all(|&room| room == 0) || price.is_infinite() {
            return Ok(None);
        }
        let terms = Terms {
            total_bytes: least_price(winner),
            price,
            room,
            most_listed: most_listed(winner) / u64::from(split.partitions()),
            shares: split.sizes.shares(),
            may_move_tiles: self.may_move_tiles(winner),
        };
        if Listing::search_bytes(&self.graph.meta, split.counts.len(), &split.sizes.racks)
            > Some(crate::pool::memory_bytes() / 2)
        {
            warn(
                "this host has too little memory to choose mirrors one by one, so the plan sends more than it need",
            );
            return Ok(None);
        }
        self.foretell_tiles(survey, winner);
        let listing = Listing::search(survey, &split.owners, &split.sizes.racks, &terms)?;
        let (counted, mut best) = (Memo::default(), None);
        // A plan that gives up most of the mirrors is not worth counting.
        let is_roomy = |room: &[u64]| 2 * room.iter().sum::<u64>() >= listing.count();
        for (plan, room) in plans[..1].iter().chain(plans[1..].iter().filter(|(_, room)| is_roomy(room))) {
            for share in RETREATS {
                let mut listing = listing.clone();
                let room = Vec::from_iter(room.iter().map(|&room| (share * room as f64) as u64));
                let kept = listing.trim(&room).into_iter().zip(room).map(|(had, room)| had.min(room));
                let listed =
                    counted.try_get(Vec::from_iter(kept), |_| self.graph.with_listed(split, &listing))?;
                let tried = self.on_split(plan, listed);
                if tried.fits() {
                    // Fewer mirrors may have paid than it has parked for.
                    let recut =
                        (tried.layers_that(Stash::Park) > 0).then(|| Candidate::best_cut(&tried.layout));
                    best = best.into_iter().chain([tried]).chain(recut).min_by(Candidate::compare);
                    break;
                }
            }
        }
        Ok(best)
    }

    /// Lets machines fetch while mirrors are chosen, which moves few tiles. Those that share a partition would each ask the source.
    fn foretell_tiles(&self, survey: &Survey, Candidate { layout, .. }: &Candidate) {
        let mut tiles = vec![Vec::new(); self.resources.machines.len()];
        let rows = Vec::from_iter(layout.placement.machine_of.chunks(layout.stages as usize));
        for (tile, row) in (0..).map(TileId).zip(layout.split.owners.iter().map(|owner| rows[owner.index()]))
        {
            tiles[row[0] as usize].extend(row.iter().all(|it| *it == row[0]).then_some(tile));
        }
        let each =
            self.resources.machines.iter().map(|it| &*it.name).zip(tiles).filter(|it| !it.1.is_empty());
        survey
            .graph
            .filter(|_| self.graph.meta.edges >= FORETOLD_EDGES)
            .inspect(|it| it.expect(each.collect()));
    }

    /// The fastest plans on the `winner`'s grid if it had no mirrors, one for each coding. Mirrors compete for memory
    /// with stashes and delta coding, and listed ones need less than the winner's.
    fn unburdened(&self, winner: &Candidate<'a>) -> Vec<Candidate<'a>> {
        let split = &winner.layout.split;
        if !winner.layout.delta_coding.is_on
            && winner.layers_that(Stash::Keep) == self.programs.model.layers()
        {
            return Vec::new();
        }
        let counts = split.counts.iter().map(|&it| Counts { mirrors: 0, mirrored: 0, ..it }).collect();
        let layouts = self.layouts_of(winner.grid(), &self.graph.with_counts(split, 0, counts).into());
        let codings = [DeltaCoding::new(false)].into_par_iter().chain(DeltaCoding::TRIED);
        let coded = |coding| Vec::from_iter(layouts.iter().filter(|it| it.delta_coding == coding).cloned());
        let best = codings.map(coded).filter(|it| !it.is_empty()).map(|it| Candidate::best_among(&it));
        best.filter(|plan| plan.fits() && !plan.runs_like(winner)).collect()
    }

    /// Plans on the `winner`'s grid that park as much as it takes to hold many mirrors, with delta coding and without.
    fn parking_for_mirrors(&self, winner: &Candidate<'a>) -> Vec<Candidate<'a>> {
        if !winner.layout.may_park() {
            return Vec::new();
        }
        let split = &winner.layout.split;
        let uncoded = DeltaCoding::new(self.job.plan.delta_coding.unwrap_or(false));
        let layouts = Layout { delta_coding: uncoded, ..winner.layout.clone() }.codings();
        let roomiest = |layout: Layout<'a>| {
            let plan = Candidate { layout, ..winner.clone() };
            let each = SUMS_PER_MIRROR_TRIED.iter().map(|sums| {
                let mirrors = vec![split.mean.forward.rows_out / sums; split.counts.len()];
                Candidate::best_cut(&self.with_mirrors(&plan, &mirrors).layout)
            });
            let found = each.into_iter().find(|it| it.fits() && !it.spills_or_recomputes())?;
            (found.layers_that(Stash::Park) > 0).then(|| self.on_split(&found, split.clone()))
        };
        let layouts = Vec::from_iter(layouts.filter(|it| it.delta_coding.uncoded_eighths == 0));
        layouts.into_par_iter().filter_map(roomiest).filter(|it| !it.runs_like(winner)).collect()
    }

    /// `plan` as it is expected to be with so many listed `mirrors` in each partition.
    fn with_mirrors(&self, plan: &Candidate<'a>, mirrors: &[u64]) -> Candidate<'a> {
        let listing = |(counts, &mirrors): (&Counts, &u64)| {
            let delegating = |flow: Flow| {
                let edges = flow.remote_edges / EDGES_PER_DELEGATED;
                Flow { delegated_edges: edges, adopted_edges: edges, ..flow }
            };
            let [forward, backward] = [counts.forward, counts.backward].map(delegating);
            let listed = (mirrors as f64 / MIRRORS_PER_VERTEX) as u64;
            Counts { mirrors, mirrored: mirrors, listed, forward, backward, ..*counts }
        };
        let split = &plan.layout.split;
        self.on_split(
            plan,
            self.graph.with_counts(split, 0, split.counts.iter().zip(mirrors).map(listing).collect()),
        )
    }

    /// The most listed mirrors that each partition is expected to hold.
    pub fn room_for_mirrors(&self, winner: &Candidate<'a>) -> Vec<u64> {
        let (layout, partitions) = (&winner.layout, u64::from(winner.layout.split.partitions()));
        let most = self.graph.meta.vertices;
        let held = Vec::from_iter((0..partitions as usize).map(|at| layout.class_of(at).worst.mirrors));
        // Each gets `more - most` above what it has, since the fullest class decides.
        let room =
            |more: u64| Vec::from_iter(held.iter().map(|held| (held + more).saturating_sub(most).min(most)));
        let fits = |more: u64| self.with_mirrors(winner, &room(more)).fits();
        let (mut fitting, mut too_many) = (0, 2 * most + 1);
        while too_many - fitting > 1 {
            let more = fitting.midpoint(too_many);
            *(if fits(more) { &mut fitting } else { &mut too_many }) = more;
        }
        room(fitting)
    }

    /// How many partial sums take as long as a mirror.
    fn price_of_a_mirror(&self, winner: &Candidate<'a>) -> f64 {
        let split = &winner.layout.split;
        let sums = split.mean.forward.rows_out.midpoint(split.mean.backward.rows_out);
        let added_seconds = |change: &dyn Fn(Counts) -> Counts| {
            let counts = split.counts.iter().copied().map(change).collect();
            self.on_split(winner, self.graph.with_counts(split, split.hubs, counts)).cut.time.seconds
                - winner.cut.time.seconds
        };
        let doubled = |flow: Flow| Flow {
            rows_out: 2 * flow.rows_out,
            bits_out: 2 * flow.bits_out,
            rows_in: 2 * flow.rows_in,
            bits_in: 2 * flow.bits_in,
            byte_bits: flow.byte_bits.map(|bits| 2 * bits),
            ..flow
        };
        let for_sums = added_seconds(&|it| Counts {
            forward: doubled(it.forward),
            backward: doubled(it.backward),
            ..it
        });
        let for_mirrors =
            added_seconds(&|it| Counts { mirrors: it.mirrors + sums, mirrored: it.mirrored + sums, ..it });
        if for_sums > 0.0 { (for_mirrors / for_sums).max(least_price(winner)) } else { f64::INFINITY }
    }

    /// `plan` with another split into as many partitions.
    pub fn on_split(&self, plan: &Candidate<'a>, split: impl Into<Arc<Split>>) -> Candidate<'a> {
        let threads = Vec::from_iter(plan.layout.classes.iter().map(|class| class.threads));
        let layout = Layout::new(self, self.resources, split.into(), plan.layout.placement.clone(), &threads);
        let layout = Layout { delta_coding: plan.layout.delta_coding, ..layout };
        Candidate::new(&layout, plan.cut.on(&layout))
    }
}
