//! Chooses mirrors one by one, by the partial sums that each saves.
//!
//! An edge needs a partition that both holds its source and sums for its destination. Each round takes two steps:
//! 1. Every destination covers its sources with few partitions, as its node will.
//! 2. The sources of some tiles choose their mirrors anew, given those covers. If all did, two would count on saving
//!    the same sum.
//!
//! Every exchange waits for the busiest partition, so between rounds [`Tolls`] rise where partitions are busy or full.
//! Edges are streamed, and all that is kept of a vertex is a few sets of partitions.

use std::cmp::Reverse;
use std::ops::BitOr;

use anyhow::Result;
use fastrand::Rng;
use rayon::prelude::*;
use stratum_base::{Partition, TileId, progress};
use stratum_graph::{Dataset, Direction, Meta};
use stratum_plan::{ListedMirrors, Racks};

use crate::partition_set::PartitionSet;
use crate::rack_listing::Bounds;
use crate::survey::{Lists, Survey, TILES_A_TASK};
use crate::tolls::{Terms, Tolls, Traffic};

/// More partitions take longer to even out. Twice as many rounds would save under 1% more of the bytes.
const ROUNDS_PER_DOUBLING: u32 = 2;
const LEAST_ROUNDS: u32 = 4;

/// A vertex with this many edges for each partition starts with a mirror on all.
const SEEDED_DEGREE: usize = 16;

/// At random, a mirror gains up to this share of a sum, so that no partition is everybody's favourite.
const TIE_BREAK: f32 = 0.01;

/// A rack's only mirror of a vertex saves rows on the uplink. Where room is short, it has this much more gain.
const UPLINK_GAIN: f32 = 8.0;

/// The widths of set, in words, for which the search is compiled.
const WORDS: [usize; 4] = [1, 2, 4, 16];

/// One mirror, with what it saved over the toll of its total when it was chosen.
#[derive(Clone, Copy)]
struct Mirror {
    vertex: u32,
    site: u32,
    gain: f32,
}

/// The mirrors that pay.
#[derive(Clone)]
pub(crate) struct Listing {
    /// By their vertex's tile.
    mirrors: Vec<Vec<Mirror>>,
    /// Each tile's owner, which the search may have changed.
    pub owners: Vec<Partition>,
}

impl Listing {
    /// The memory that a search takes, unless there are too many partitions for one.
    pub fn search_bytes(meta: &Meta, partitions: usize, racks: &Racks) -> Option<u64> {
        let directions = Direction::stored(meta).len();
        let sets = 1 + 2 * directions + if racks.relays() { 1 + directions } else { 0 };
        Some(meta.vertices * (8 * sets * words_for(partitions)?) as u64)
    }

    pub fn search(survey: &Survey, owners: &[Partition], racks: &Racks, terms: &Terms) -> Result<Self> {
        match words_for(terms.room.len()) {
            Some(1) => Rounds::<1>::search(survey, owners, racks, terms),
            Some(2) => Rounds::<2>::search(survey, owners, racks, terms),
            Some(4) => Rounds::<4>::search(survey, owners, racks, terms),
            _ => Rounds::<16>::search(survey, owners, racks, terms),
        }
    }

    /// Keeps the best that each partition has `room` for, and returns how many each had.
    pub fn trim(&mut self, room: &[u64]) -> Vec<u64> {
        // Among equals, no run of ids is preferred, since a run has one owner.
        let rank = |it: &Mirror| (Reverse(it.gain.to_bits()), it.vertex.reverse_bits());
        let mut ranks = self.by_site(room.len(), rank);
        let had = ranks.iter().map(|ranks| ranks.len() as u64).collect();
        let first_cut = |(ranks, &room): (&mut Vec<_>, &u64)| {
            (ranks.len() as u64 > room).then(|| *ranks.select_nth_unstable(room as usize).1)
        };
        let cuts: Vec<_> = ranks.par_iter_mut().zip(room).map(first_cut).collect();
        let stays = |it: &Mirror| cuts[it.site as usize].is_none_or(|cut| rank(it) < cut);
        self.mirrors.par_iter_mut().for_each(|mirrors| mirrors.retain(stays));
        had
    }

    pub fn count(&self) -> u64 {
        self.mirrors.iter().map(|mirrors| mirrors.len() as u64).sum()
    }

    pub fn listed(&self, partitions: usize) -> ListedMirrors {
        ListedMirrors(self.by_site(partitions, |it| it.vertex))
    }

    fn by_site<T: Clone>(&self, partitions: usize, of: impl Fn(&Mirror) -> T) -> Vec<Vec<T>> {
        let mut all = vec![Vec::new(); partitions];
        progress::bounded(|| self.mirrors.iter().flatten().for_each(|it| all[it.site as usize].push(of(it))));
        all
    }
}

fn words_for(partitions: usize) -> Option<usize> {
    WORDS.into_iter().find(|words| 64 * words >= partitions)
}

/// The partitions that sum one vertex's edges in one direction.
#[derive(Clone, Copy)]
struct Sums<const W: usize> {
    /// Its owner is among them.
    sites: PartitionSet<W>,
    /// The others that only one source needs, or none.
    fragile: PartitionSet<W>,
}

/// The state of a search.
struct Rounds<'a, const W: usize> {
    dataset: &'a Dataset,
    owners: Vec<Partition>,
    /// By vertex, its owner and its mirrors.
    holders: Vec<PartitionSet<W>>,
    /// By vertex, and then by stored direction.
    sums: Vec<Sums<W>>,
    directions: usize,
    bounds: Option<Bounds<'a, W>>,
}

/// What a thread reuses from vertex to vertex.
#[derive(Default)]
struct Scratch<const W: usize> {
    /// Some of its edges, each with the partitions that could serve it and its other end.
    edges: Vec<(PartitionSet<W>, u32)>,
    /// Those that have a toll, and those of them that no pick serves yet.
    open: Vec<(PartitionSet<W>, f32)>,
    unserved: Vec<(PartitionSet<W>, f32)>,
    unsummed: Vec<(PartitionSet<W>, u32)>,
    /// By partition, the worth of the edges that it could serve. All zero between uses.
    worth: Vec<f32>,
    /// Likewise how many it could sum, and how many of their sources it owns.
    votes: Vec<[u32; 2]>,
}

impl<const W: usize> Scratch<W> {
    fn new(partitions: usize) -> Self {
        Self { worth: vec![0.0; partitions], votes: vec![[0; 2]; partitions], ..Self::default() }
    }
}

/// Writes each distinct one of `ends` whose `sites` lack `home` into `room`. No branch waits for memory.
fn far_edges<'r, const W: usize>(
    ends: &[u32],
    home: PartitionSet<W>,
    room: &'r mut Vec<(PartitionSet<W>, u32)>,
    sites: impl Fn(usize) -> PartitionSet<W>,
) -> &'r [(PartitionSet<W>, u32)] {
    room.resize(room.len().max(ends.len()), (home, 0));
    let (mut count, mut last, room) = (0, u32::MAX, &mut room[..]);
    for &end in ends {
        let sites = sites(end as usize);
        room[count] = (sites, end);
        count += usize::from(!sites.meets(home) & (end != last));
        last = end;
    }
    &room[..count]
}

impl<'a, const W: usize> Rounds<'a, W> {
    fn search(survey: &Survey<'a>, owners: &[Partition], racks: &'a Racks, terms: &Terms) -> Result<Listing> {
        let bounds = racks.relays().then(|| {
            let homes = Vec::from_iter(owners.iter().map(|&owner| Partition(racks.of(owner) as u32)));
            let mut whole = Self::new(survey.dataset, &homes, None);
            whole.run(survey, &terms.of_racks(racks))?;
            whole.cover(racks.each().len())?;
            anyhow::Ok(Bounds::new(racks, whole.holders, whole.sums.par_iter().map(|it| it.sites).collect()))
        });
        Self::new(survey.dataset, owners, bounds.transpose()?).run(survey, terms)
    }

    fn new(dataset: &'a Dataset, owners: &[Partition], bounds: Option<Bounds<'a, W>>) -> Self {
        let (vertices, none) = (dataset.meta().vertices as usize, PartitionSet::EMPTY);
        let directions = Direction::stored(dataset.meta()).len();
        let sums = Sums { sites: none, fragile: none };
        let sums = rayon::iter::repeat_n(sums, vertices * directions).collect();
        Self { dataset, owners: owners.to_vec(), holders: Vec::new(), sums, directions, bounds }
    }

    fn run(&mut self, survey: &Survey, terms: &Terms) -> Result<Listing> {
        let (meta, partitions) = (self.dataset.meta(), terms.room.len());
        let mut listing = Listing { mirrors: vec![Vec::new(); self.owners.len()], owners: Vec::new() };
        let (mut tolls, mut wanted) = (Tolls::new(terms, meta, &self.owners), Vec::new());
        let rounds = (ROUNDS_PER_DOUBLING * partitions.ilog2()).max(LEAST_ROUNDS);
        self.seed(partitions)?;
        for round in 0..rounds {
            // At first all tiles have a turn in every round. Then ever fewer do, so that the choice settles.
            let period = 1 + (round + 1).saturating_sub(rounds / 2).div_ceil(2);
            let traffic = self.cover(partitions)?;
            if round > 0 {
                if tolls.has_settled(&traffic) {
                    break;
                }
                tolls.adjust(&traffic, &wanted, 1.0 / f64::from(period));
            }
            self.choose_anew(&mut listing, &tolls, round, period)?;
            wanted = listing.trim(&tolls.room());
            // A move shows its effect only after a round.
            if (1..=rounds / 2).contains(&round)
                && round % 2 == 0
                && self.bounds.is_none()
                && let Some(sizes) = tolls.sizes_for_even_traffic(&traffic, &wanted)
            {
                self.owners = survey.tiles.rebalance(&self.owners, &sizes, &[]);
                tolls.note_owners(&self.owners);
            }
            self.hold(&mut listing);
        }
        Ok(Listing { owners: self.owners.clone(), ..listing })
    }

    /// Starts with the hubs everywhere. Otherwise their owners would send to all vertices, and attract all mirrors.
    fn seed(&mut self, partitions: usize) -> Result<()> {
        let all = (0..partitions).map(PartitionSet::of).fold(PartitionSet::EMPTY, BitOr::bitor);
        let vertices = (0..self.dataset.meta().vertices as u32).into_par_iter();
        self.holders =
            vertices.map(|vertex| PartitionSet::of(self.owner(vertex)) | self.relays_of(vertex)).collect();
        let hubs = self.dataset.hubs((SEEDED_DEGREE * partitions) as u64)?;
        for &(hub, _) in &hubs {
            self.holders[hub as usize] = self.bounds.as_ref().map_or(all, |it| it.holders[hub as usize]);
        }
        Ok(())
    }

    /// Lets the vertices of one tile in every `period` choose their mirrors.
    fn choose_anew(&self, listing: &mut Listing, tolls: &Tolls, round: u32, period: u32) -> Result<()> {
        let tiles = listing.mirrors.par_iter_mut().enumerate().with_max_len(TILES_A_TASK);
        let has_turn =
            |tile: usize| (Rng::with_seed(tile as u64).u32(..period) + round).is_multiple_of(period);
        let start = || (Lists::default(), Scratch::new(tolls.partitions()));
        tiles.filter(|(tile, _)| has_turn(*tile)).try_for_each_init(
            start,
            |(lists, scratch), (tile, mirrors)| {
                let (mut dice, tile) =
                    (Rng::with_seed((tile as u64) << 32 | u64::from(round)), TileId(tile as u32));
                lists.read(self.dataset, tile)?;
                lists.prefetch(|other| self.sums[other * self.directions].sites.is_empty());
                mirrors.clear();
                progress::bounded(|| {
                    for (row, vertex) in self.dataset.meta().tile_range(tile).enumerate() {
                        self.open_edges(vertex, lists.of(row), tolls, scratch);
                        self.choose(vertex, tolls, &mut dice, scratch, mirrors);
                    }
                });
                Ok(())
            },
        )
    }

    fn owner(&self, vertex: u32) -> usize {
        self.owners[self.dataset.meta().tile_of(vertex).index()].index()
    }

    /// The relays that a vertex's total passes through.
    fn relays_of(&self, vertex: u32) -> PartitionSet<W> {
        let relays = |it: &Bounds<W>| it.holders[vertex as usize] & it.relays[self.owner(vertex)];
        self.bounds.as_ref().map_or(PartitionSet::EMPTY, relays)
    }

    /// A site's whole rack, if racks are bounded.
    fn mates(&self, site: usize) -> PartitionSet<W> {
        self.bounds.as_ref().map_or(PartitionSet::EMPTY, |it| it.mates[site])
    }

    fn hold(&mut self, listing: &mut Listing) {
        let tile_rows = self.dataset.meta().tile_rows;
        let tiles = self.holders.par_chunks_mut(tile_rows).zip(&self.owners).zip(&mut listing.mirrors);
        tiles.for_each(|((holders, owner), mirrors)| {
            mirrors.retain(|it| it.site != owner.0);
            holders.fill(PartitionSet::of(owner.index()));
            for it in mirrors {
                holders[it.vertex as usize % tile_rows] |= PartitionSet::of(it.site as usize);
            }
        });
    }

    /// Finds every vertex's [`Sums`], and counts what each partition then sends and receives.
    fn cover(&mut self, partitions: usize) -> Result<Traffic> {
        let (meta, mut sums) = (self.dataset.meta(), std::mem::take(&mut self.sums));
        let tiles =
            sums.par_chunks_mut(meta.tile_rows * self.directions).enumerate().with_max_len(TILES_A_TASK);
        let start = || (Traffic::new(partitions), Scratch::new(partitions), Lists::default());
        let parts = tiles.try_fold(start, |(mut traffic, mut scratch, mut lists), (tile, sums)| {
            let (tile, home) = (TileId(tile as u32), self.owners[tile].index());
            lists.read(self.dataset, tile)?;
            lists.prefetch(|other| self.holders[other].is_empty());
            let next_hop = |site| self.bounds.as_ref().map_or(home, |it| it.next_hop(site, home));
            let rows = meta.tile_range(tile).enumerate().zip(sums.chunks_mut(self.directions));
            progress::bounded(|| {
                for ((row, vertex), sums) in rows {
                    let mirrors =
                        (self.holders[vertex as usize] | self.relays_of(vertex)) - PartitionSet::of(home);
                    for (list, (sources, sums)) in
                        (vertex as usize * self.directions..).zip(lists.of(row).zip(sums))
                    {
                        *sums = self.cover_one(home, list, sources, &mut scratch);
                        (sums.sites - PartitionSet::of(home))
                            .each(|site| traffic.add_sum(site, next_hop(site)));
                        mirrors.each(|site| traffic.add_total(next_hop(site), site));
                    }
                }
            });
            anyhow::Ok((traffic, scratch, lists))
        });
        let parts = parts.map(|part| anyhow::Ok(part?.0));
        let traffic = parts.try_reduce(|| Traffic::new(partitions), |a, b| Ok(a.merged(b)));
        self.sums = sums;
        traffic
    }

    /// The greedy cover of [`stratum_plan::Cover`], on sets.
    fn cover_one(&self, home: usize, list: usize, sources: &[u32], scratch: &mut Scratch<W>) -> Sums<W> {
        let (mut own, Scratch { edges, unsummed, votes, .. }) = (PartitionSet::of(home), scratch);
        let edges = match &self.bounds {
            None => far_edges(sources, own, edges, |source| self.holders[source]),
            Some(Bounds { sites, relays, .. }) => {
                own |= sites[list] & relays[home];
                // A rack may have had no room for its mirror.
                let within =
                    |all: PartitionSet<W>| if all.meets(sites[list]) { all & sites[list] } else { all };
                far_edges(sources, own, edges, |source| within(self.holders[source]))
            }
        };
        let mut sites = edges.iter().fold(own, |sites, (holders, _)| sites | holders.if_single());
        unsummed.clear();
        unsummed.extend(edges.iter().filter(|(holders, _)| !holders.meets(sites)));
        let mut any = PartitionSet::EMPTY;
        for &(holders, source) in unsummed.iter() {
            any |= holders;
            holders.each(|site| votes[site][0] += 1);
            votes[self.owner(source)][1] += 1;
        }
        while !unsummed.is_empty() {
            let mut best = 0;
            any.each(|site| {
                let ([all, owned], nearness) =
                    (votes[site].map(u128::from), !(site.wrapping_sub(home) as u16));
                best = best.max(all << 64 | owned << 32 | u128::from(nearness) << 16 | site as u128);
            });
            let picked = PartitionSet::of(usize::from(best as u16));
            sites |= picked;
            for (holders, source) in unsummed.extract_if(.., |(holders, _)| holders.meets(picked)) {
                holders.each(|site| votes[site][0] -= 1);
                votes[self.owner(source)][1] -= 1;
            }
        }
        let [mut once, mut twice] = [PartitionSet::EMPTY; 2];
        for &(holders, _) in edges {
            let needed = (holders & sites).if_single();
            (once, twice) = (once | needed, twice | once & needed);
        }
        Sums { sites, fragile: sites - own - twice }
    }

    /// Opens those edges from `vertex` that would take a sum of their own if it had no mirrors.
    fn open_edges<'l>(
        &self,
        vertex: u32,
        lists: impl Iterator<Item = &'l [u32]>,
        tolls: &Tolls,
        Scratch { edges, open, .. }: &mut Scratch<W>,
    ) {
        let (home, holders) = (self.owner(vertex), self.holders[vertex as usize]);
        open.clear();
        // Its rows go against each list, to vertices that sum along the other.
        for (way, destinations) in (0..self.directions).rev().zip(lists) {
            let without_it = |destination: usize| {
                let Sums { sites, fragile } = self.sums[destination * self.directions + way];
                sites - ((holders & sites).if_single() & fragile)
            };
            let edges = far_edges(destinations, PartitionSet::of(home), edges, without_it).iter();
            open.extend(edges.map(|&(sites, destination)| (sites, tolls.sum(home, self.owner(destination)))));
        }
        if let Some(bounds) = &self.bounds {
            open.iter_mut().for_each(|(sites, _)| *sites = *sites & bounds.holders[vertex as usize]);
        }
    }

    /// Adds the mirrors that serve the open edges for less than they are worth, the best first. Each rack that
    /// is to hold the vertex gets one in any case.
    fn choose(
        &self,
        vertex: u32,
        tolls: &Tolls,
        dice: &mut Rng,
        Scratch { open, unserved, worth, .. }: &mut Scratch<W>,
        mirrors: &mut Vec<Mirror>,
    ) {
        let home = self.owner(vertex);
        let relays = self.relays_of(vertex);
        if relays.is_empty() && open.iter().map(|(_, toll)| toll).sum::<f32>() <= tolls.cheapest_mirror(home)
        {
            return;
        }
        let (mut chosen, mut any) = (PartitionSet::EMPTY, PartitionSet::EMPTY);
        // Those that pay by edges which nothing else can serve need no comparing. That settles the greatest hubs.
        for &(sites, toll) in open.iter() {
            sites.if_single().each(|site| {
                worth[site] += toll;
                any |= sites;
                if worth[site] > tolls.mirror(home, site) {
                    chosen |= sites;
                }
            });
        }
        any.each(|site| worth[site] = 0.0);
        unserved.clear();
        unserved.extend(open.iter().filter(|(sites, _)| !sites.meets(chosen)));
        for &(sites, toll) in unserved.iter() {
            any |= sites;
            sites.each(|site| worth[site] += toll);
        }
        loop {
            let mut lacking = PartitionSet::EMPTY;
            relays.each(|relay| {
                if !self.mates(relay).meets(chosen) {
                    lacking |= self.mates(relay)
                }
            });
            let (sites, least) = if lacking.is_empty() { (any - chosen, 0.0) } else { (lacking, f32::MIN) };
            let mut best = (least, None);
            sites.each(|site| {
                let price = if relays.meets(PartitionSet::of(site)) {
                    tolls.on_relay(site)
                } else {
                    tolls.mirror(home, site)
                };
                let gain = worth[site] - price + TIE_BREAK * dice.f32();
                best = if gain > best.0 { (gain, Some(site)) } else { best };
            });
            let Some(picked) = best.1.map(PartitionSet::of) else { break };
            chosen |= picked;
            for (sites, toll) in unserved.extract_if(.., |(sites, _)| sites.meets(picked)) {
                sites.each(|site| worth[site] -= toll);
            }
        }
        any.each(|site| worth[site] = 0.0);
        if chosen.is_empty() {
            return;
        }
        for &(sites, toll) in open.iter() {
            (sites & chosen).if_single().each(|site| worth[site] += toll);
        }
        chosen.each(|site| {
            let gain = std::mem::take(&mut worth[site]) / tolls.total(home, site);
            let is_only =
                self.mates(site).meets(relays) && chosen & self.mates(site) == PartitionSet::of(site);
            let gain = if is_only { gain + UPLINK_GAIN } else { gain };
            mirrors.push(Mirror { vertex, site: site as u32, gain });
        });
    }
}
