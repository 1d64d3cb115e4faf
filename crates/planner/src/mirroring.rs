//! The search's last step: the winner's hubs give way to mirrors that are chosen one by one, if that is faster.
//!
//! The search itself splits vertices by degree, since a sample can tell what that gives, and a choice by
//! [`Listing`] takes several passes over all edges.

use std::cmp::min_by;
use std::sync::Arc;

use anyhow::Result;
use stratum_job::Precision;
use stratum_plan::{Counts, Flow};

use crate::candidate::Candidate;
use crate::cuts::{Cut, Fitted};
use crate::layout::Layout;
use crate::listing::Listing;
use crate::search::Search;
use crate::splits::Split;

/// The most mirrors that a plan lists. Every agent and node holds the list.
const MOST_LISTED: u64 = 1 << 20;

/// A total's bits over a packed partial sum's, as measured. A mirror costs at least that, however slow the links.
fn least_price(precision: Precision) -> f64 {
    if precision == Precision::Int8 { 2.7 } else { 1.6 }
}

/// About one in so many remote edges is delegated, and one in so many mirrors is its vertex's first.
const EDGES_PER_DELEGATED: u64 = 4;
const MIRRORS_PER_VERTEX: u64 = 2;

/// If the list does not fit after all, it is tried with these shares of the room.
const RETREATS: [f64; 2] = [0.9, 0.7];

/// It is also tried again if a partition has more than this many times the mean number of mirrors.
const UNEVEN: f64 = 1.2;

impl<'a> Search<'a> {
    /// A plan with the same tiles, stages and stashes as `winner`, which fits, and no slower.
    pub fn with_listed_mirrors(&self, winner: Candidate<'a>) -> Result<Candidate<'a>> {
        let split = &winner.layout.split;
        let is_open = self.job.plan.hub_degree.is_none() && winner.fits() && split.partitions() > 1;
        let mirrors = split.counts.iter().map(|counts| counts.mirrors).sum::<u64>();
        let Some(survey) = self.graph.survey().filter(|_| is_open && mirrors <= MOST_LISTED) else {
            return Ok(winner);
        };
        let (room, price) = (self.room_for_mirrors(&winner), self.price_of_a_mirror(&winner));
        if room.iter().all(|&room| room == 0) || price.is_infinite() {
            return Ok(winner);
        }
        let mut listing = Listing::new(survey, split, &room, price)?;
        let plan_with = |listing: &Listing| {
            anyhow::Ok(self.on_split(&winner, self.graph.with_listed(split, listing.listed.clone())?))
        };
        let mut tried = plan_with(&listing)?;
        for share in RETREATS {
            // Every exchange waits for the partition with the most mirrors, too.
            let even = (UNEVEN * listing.listed.count() as f64 / room.len() as f64) as u64;
            if tried.fits() && tried.layout.split.counts.iter().all(|counts| counts.mirrors <= even) {
                break;
            }
            let less = |&room: &u64| if tried.fits() { room.min(even) } else { (share * room as f64) as u64 };
            listing.trade(&Vec::from_iter(room.iter().map(less)))?;
            tried = min_by(tried, plan_with(&listing)?, Candidate::compare);
        }
        Ok(min_by(winner, tried, Candidate::compare))
    }

    /// The most listed mirrors that each partition is expected to hold.
    fn room_for_mirrors(&self, winner: &Candidate<'a>) -> Vec<u64> {
        let (layout, partitions) = (&winner.layout, u64::from(winner.layout.split.partitions()));
        let most = (MOST_LISTED / partitions).min(self.graph.meta.vertices);
        let held = Vec::from_iter((0..partitions as usize).map(|at| layout.class_of(at).worst.mirrors));
        // Each gets `more - most` above what it has, since the fullest class decides.
        let room =
            |more: u64| Vec::from_iter(held.iter().map(|held| (held + more).saturating_sub(most).min(most)));
        let fits = |more: u64| {
            let listing = |(counts, mirrors): (&Counts, u64)| {
                let delegating = |flow: Flow| {
                    let edges = flow.remote_edges / EDGES_PER_DELEGATED;
                    Flow { delegated_edges: edges, adopted_edges: edges, ..flow }
                };
                let [forward, backward] = [counts.forward, counts.backward].map(delegating);
                let listed = mirrors / MIRRORS_PER_VERTEX;
                Counts { tiles: counts.tiles, mirrors, mirrored: mirrors, listed, forward, backward }
            };
            let counts = Vec::from_iter(layout.split.counts.iter().zip(room(more)).map(listing));
            self.on_split(winner, self.graph.with_counts(&layout.split, 0, counts)).fits()
        };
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
        if for_sums > 0.0 {
            (for_mirrors / for_sums).max(least_price(self.job.training.precision))
        } else {
            f64::INFINITY
        }
    }

    /// `plan` with another split into as many partitions.
    fn on_split(&self, plan: &Candidate<'a>, split: Split) -> Candidate<'a> {
        let threads = Vec::from_iter(plan.layout.classes.iter().map(|class| class.threads));
        let layout = Layout::new(self, self.resources, split.into(), plan.layout.placement.clone(), &threads);
        let layout = Layout { delta_coding: plan.layout.delta_coding, ..layout };
        let refit =
            |(at, it): (usize, &Arc<Fitted>)| Arc::new(Fitted::new(&layout, at, &it.layers, &it.stash));
        Candidate::new(&layout, Cut::new(&layout, plan.cut.stages.iter().enumerate().map(refit).collect()))
    }
}
