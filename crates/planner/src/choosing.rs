//! A source's turn in the [search for mirrors](crate::listing): it picks those that save more sums than they cost,
//! greedily, as in facility location.

use fastrand::Rng;

use crate::covering::Sums;
use crate::far_lists::{FarLists, sift};
use crate::partition_set::PartitionSet;
use crate::rack_listing::Bounds;
use crate::tolls::Tolls;

/// At random, a mirror gains up to this share of a sum, so that no partition is everybody's favourite.
const TIE_BREAK: f32 = 0.01;

/// A rack's only mirror of a vertex saves rows on the uplink. Where room is short, it has this much more gain.
const UPLINK_GAIN: f32 = 8.0;

/// One mirror, with what it saved over the toll of its total when it was chosen.
#[derive(Clone, Copy)]
pub(crate) struct Mirror {
    pub vertex: u32,
    pub site: u32,
    pub gain: f32,
}

/// What a thread reads, and what it reuses from vertex to vertex.
pub(crate) struct Chooser<'a, const W: usize> {
    holders: &'a [PartitionSet<W>],
    sums: &'a [Sums<W>],
    bounds: Option<&'a Bounds<'a, W>>,
    tolls: &'a Tolls<'a>,
    /// Edges that have a toll, with the partitions that could serve them. Then those that no pick serves yet.
    open: Vec<(PartitionSet<W>, f32)>,
    unserved: Vec<(PartitionSet<W>, f32)>,
    /// By partition, the worth of the edges that it could serve. All zero between uses.
    worth: Vec<f32>,
}

impl<'a, const W: usize> Chooser<'a, W> {
    pub fn new(
        holders: &'a [PartitionSet<W>],
        sums: &'a [Sums<W>],
        bounds: Option<&'a Bounds<'a, W>>,
        tolls: &'a Tolls,
    ) -> Self {
        let (open, unserved, worth) = (Vec::new(), Vec::new(), vec![0.0; tolls.partitions()]);
        Self { holders, sums, bounds, tolls, open, unserved, worth }
    }

    pub fn choose_for_tile(&mut self, lists: &FarLists, mut dice: Rng) -> Vec<Mirror> {
        let (&FarLists { home, directions, .. }, mut mirrors) = (lists, Vec::new());
        let Self { sums, tolls, .. } = *self;
        lists.each(sums, directions, |vertex, way, destinations, times| {
            let (holders, allowed) =
                (self.holders[vertex as usize], self.bounds.map(|it| it.holders[vertex as usize]));
            // The edges that would take a sum of their own if it had no mirrors.
            let open = destinations.iter().map(|destination| {
                // Its rows go against each list, to vertices that sum along the other.
                let sites =
                    sums[destination.vertex as usize * directions + directions - 1 - way].without(holders);
                let toll = times * tolls.sum(home, destination.owner as usize);
                ((allowed.map_or(sites, |it| it & sites), toll), !sites.meets(PartitionSet::of(home)))
            });
            sift(&mut self.open, open);
            if way + 1 == directions {
                self.choose(home, vertex, &mut dice, &mut mirrors);
                self.open.clear();
            }
        });
        mirrors.shrink_to_fit();
        mirrors
    }

    /// Adds the mirrors that serve the open edges for less than they are worth, the best first. Each rack that
    /// is to hold the vertex gets one in any case.
    fn choose(&mut self, home: usize, vertex: u32, dice: &mut Rng, mirrors: &mut Vec<Mirror>) {
        let Self { bounds, tolls, open, unserved, worth, .. } = self;
        let relays = bounds.map_or(PartitionSet::EMPTY, |it| it.relays_of(vertex, home));
        let mates = |site: usize| bounds.map_or(PartitionSet::EMPTY, |it| it.mates[site]);
        // Only a partition that can serve two edges, or one with a high toll, may be worth a mirror.
        let (cheapest, [mut once, mut hopeful]) = (tolls.cheapest_mirror(home), [PartitionSet::EMPTY; 2]);
        for &(sites, toll) in open.iter() {
            hopeful |= if toll > cheapest || !relays.is_empty() { sites } else { sites & once };
            once |= sites;
        }
        if hopeful.is_empty() && relays.is_empty() {
            return;
        }
        let mut chosen = PartitionSet::EMPTY;
        // Those that pay by edges which nothing else can serve need no comparing. That settles the greatest hubs.
        if open.len() > worth.len() {
            for &(sites, toll) in open.iter() {
                sites.if_single().each(|site| worth[site] += toll);
            }
            once.each(|site| {
                if std::mem::take(&mut worth[site]) > tolls.mirror(home, site) {
                    chosen |= PartitionSet::of(site);
                }
            });
        }
        unserved.clear();
        sift(
            unserved,
            open.iter()
                .map(|&(sites, toll)| ((sites & hopeful, toll), sites.meets(hopeful) & !sites.meets(chosen))),
        );
        unserved.iter().for_each(|&(sites, toll)| sites.each(|site| worth[site] += toll));
        let mut left = hopeful - chosen;
        loop {
            let mut lacking = PartitionSet::EMPTY;
            relays.each(|relay| {
                if !mates(relay).meets(chosen) {
                    lacking |= mates(relay)
                }
            });
            let (sites, least) = if lacking.is_empty() { (left, 0.0) } else { (lacking, f32::MIN) };
            let mut best = (least, None);
            sites.each(|site| {
                let is_relay = !relays.is_empty() && relays.meets(PartitionSet::of(site));
                let gain =
                    worth[site] - if is_relay { tolls.on_relay(site) } else { tolls.mirror(home, site) };
                if gain > least {
                    let gain = gain + TIE_BREAK * dice.f32();
                    best = if gain > best.0 { (gain, Some(site)) } else { best };
                } else {
                    // Its worth can only fall.
                    left = left - PartitionSet::of(site);
                }
            });
            let Some(picked) = best.1.map(PartitionSet::of) else { break };
            (chosen, left) = (chosen | picked, left - picked);
            let counted = left | lacking;
            if counted.is_empty() {
                break;
            }
            for (sites, toll) in unserved.extract_if(.., |(sites, _)| sites.meets(picked)) {
                (sites & counted).each(|site| worth[site] -= toll);
            }
        }
        hopeful.each(|site| worth[site] = 0.0);
        if chosen.is_empty() {
            return;
        }
        for &(sites, toll) in open.iter() {
            (sites & chosen).if_single().each(|site| worth[site] += toll);
        }
        chosen.each(|site| {
            let gain = std::mem::take(&mut worth[site]) / tolls.total(home, site);
            let is_only = mates(site).meets(relays) && chosen & mates(site) == PartitionSet::of(site);
            let gain = if is_only { gain + UPLINK_GAIN } else { gain };
            mirrors.push(Mirror { vertex, site: site as u32, gain });
        });
    }
}
