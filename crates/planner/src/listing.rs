//! Chooses mirrors one by one, by the partial sums that each saves.
//!
//! An edge needs a partition that both holds its source and sums for its destination. Each round takes two steps:
//! 1. Every destination [covers](crate::covering) its sources with few partitions, as its node will.
//! 2. The sources of some tiles [choose](crate::choosing) their mirrors anew, given those covers. If all did every
//!    time, two would count on saving the same sum.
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
use stratum_kernels::Pages;
use stratum_plan::{ListedMirrors, Racks};

use crate::choosing::{Chooser, Mirror};
use crate::covering::{Coverer, Sums};
use crate::far_lists::FarLists;
use crate::partition_set::PartitionSet;
use crate::rack_listing::Bounds;
use crate::survey::{Survey, TILES_A_TASK};
use crate::tolls::{Terms, Tolls, Traffic};

/// More partitions take longer to even out. Twice as many rounds would save under 1% more of the bytes.
const ROUNDS_PER_DOUBLING: u32 = 2;
const LEAST_ROUNDS: u32 = 4;

/// A large graph gets only as many rounds as go over so many edges, or else the fewest. Those save all but 3% of what more would.
const MOST_EDGE_ROUNDS: u64 = 1 << 29;
const FEWEST_ROUNDS: u32 = 3;

/// Tiles move in so many of the last rounds.
const MOVES: u32 = 6;

/// A vertex with this many edges for each partition starts with a mirror on all.
const SEEDED_DEGREE: usize = 16;

/// The widths of set, in words, for which the search is compiled.
const WORDS: [usize; 4] = [1, 2, 4, 16];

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
        let had = self.count_by_site(room.len());
        // Among equals, no run of ids is preferred, since a run has one owner.
        let rank = |it: &Mirror| (Reverse(it.gain.to_bits()), it.vertex.reverse_bits());
        let mut ranks = vec![Vec::new(); room.len()];
        let crowded =
            self.mirrors.iter().flatten().filter(|it| had[it.site as usize] > room[it.site as usize]);
        progress::bounded(|| crowded.for_each(|it| ranks[it.site as usize].push(rank(it))));
        let first_cut = |(ranks, &room): (&mut Vec<_>, &u64)| {
            (!ranks.is_empty()).then(|| *ranks.select_nth_unstable(room as usize).1)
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
        let counts = self.count_by_site(partitions);
        let mut all = Vec::from_iter(counts.into_iter().map(|count| Vec::with_capacity(count as usize)));
        progress::bounded(|| {
            self.mirrors.iter().flatten().for_each(|it| all[it.site as usize].push(it.vertex))
        });
        ListedMirrors(all)
    }

    fn count_by_site(&self, partitions: usize) -> Vec<u64> {
        let mut counts = vec![0; partitions];
        progress::bounded(|| self.mirrors.iter().flatten().for_each(|it| counts[it.site as usize] += 1));
        counts
    }
}

fn words_for(partitions: usize) -> Option<usize> {
    WORDS.into_iter().find(|words| 64 * words >= partitions)
}

/// The state of a search.
struct Rounds<'a, const W: usize> {
    dataset: &'a Dataset,
    partitions: usize,
    listing: Listing,
    /// By vertex, its owner and its mirrors.
    holders: Pages<PartitionSet<W>>,
    /// By vertex, and then by stored direction.
    sums: Pages<Sums<W>>,
    bounds: Option<Bounds<'a, W>>,
}

impl<'a, const W: usize> Rounds<'a, W> {
    fn search(survey: &Survey<'a>, owners: &[Partition], racks: &'a Racks, terms: &Terms) -> Result<Listing> {
        let bounds = racks.relays().then(|| {
            let homes = Vec::from_iter(owners.iter().map(|&owner| Partition(racks.of(owner) as u32)));
            let mut whole = Self::new(survey.dataset, &homes, racks.each().len(), None)?;
            whole.run(survey, &terms.of_racks(racks))?;
            whole.cover()?;
            anyhow::Ok(Bounds::new(racks, whole.holders, whole.sums.par_iter().map(Sums::sites).collect()))
        });
        let mut rounds = Self::new(survey.dataset, owners, terms.room.len(), bounds.transpose()?)?;
        rounds.run(survey, terms).map(|()| rounds.listing)
    }

    fn new(
        dataset: &'a Dataset,
        owners: &[Partition],
        partitions: usize,
        bounds: Option<Bounds<'a, W>>,
    ) -> Result<Self> {
        let (vertices, directions) =
            (dataset.meta().vertices as usize, Direction::stored(dataset.meta()).len());
        let (holders, sums) = (Pages::new(vertices)?, Pages::new(vertices * directions)?);
        let listing = Listing { mirrors: vec![Vec::new(); owners.len()], owners: owners.to_vec() };
        Ok(Self { dataset, partitions, listing, holders, sums, bounds })
    }

    fn run(&mut self, survey: &Survey, terms: &Terms) -> Result<()> {
        let meta = self.dataset.meta();
        let (mut tolls, mut wanted) = (Tolls::new(terms, meta, &self.listing.owners), Vec::new());
        let affordable =
            (MOST_EDGE_ROUNDS / meta.edges.max(1)).clamp(FEWEST_ROUNDS.into(), u32::MAX.into()) as u32;
        let rounds = (ROUNDS_PER_DOUBLING * self.partitions.ilog2()).max(LEAST_ROUNDS).min(affordable);
        self.seed()?;
        for round in 0..rounds {
            // At first all tiles have a turn in every round. Then ever fewer do, so that the choice settles.
            let period = 1 + (round + 1).saturating_sub(rounds.div_ceil(2)).div_ceil(2);
            let traffic = self.cover()?;
            if round > 0 {
                if tolls.has_settled(&traffic) {
                    break;
                }
                tolls.adjust(&traffic, &wanted, 1.0 / f64::from(period));
            }
            let before = self.listing.owners.clone();
            // Tolls have the first try, where there is time for that.
            if round > 0
                && rounds - round <= MOVES
                && self.bounds.is_none()
                && let Some(loads) = tolls.loads(&traffic, &wanted, survey.tiles.tiles_a_group)
            {
                self.listing.owners = loads.next_owners(&survey.tiles, &before);
                tolls.note_owners(&self.listing.owners);
            }
            self.choose_anew(&tolls, round, period, &before)?;
            wanted = self.listing.trim(&tolls.room());
            self.hold();
        }
        Ok(())
    }

    /// Starts with the hubs everywhere. Otherwise their owners would send to all vertices, and attract all mirrors.
    fn seed(&mut self) -> Result<()> {
        let (meta, owners, bounds) = (self.dataset.meta(), &self.listing.owners, self.bounds.as_ref());
        self.holders.par_iter_mut().enumerate().for_each(|(vertex, holders)| {
            let home = owners[meta.tile_of(vertex as u32).index()].index();
            let relays = bounds.map_or(PartitionSet::EMPTY, |it| it.relays_of(vertex as u32, home));
            *holders = PartitionSet::of(home) | relays;
        });
        let all = (0..self.partitions).map(PartitionSet::of).fold(PartitionSet::EMPTY, BitOr::bitor);
        for (hub, _) in self.dataset.hubs((SEEDED_DEGREE * self.partitions) as u64)? {
            self.holders[hub as usize] = bounds.map_or(all, |it| it.holders[hub as usize]);
        }
        Ok(())
    }

    /// Finds every vertex's [`Sums`], and counts what each partition then sends and receives.
    fn cover(&mut self) -> Result<Traffic> {
        let Self { dataset, partitions, ref listing, ref holders, ref mut sums, ref bounds } = *self;
        let lists_a_tile = dataset.meta().tile_rows * Direction::stored(dataset.meta()).len();
        let mut by_tile = vec![[0; 2]; listing.owners.len()];
        let tiles =
            sums.par_chunks_mut(lists_a_tile).zip(&mut by_tile).enumerate().with_max_len(TILES_A_TASK);
        let start = || (FarLists::default(), Coverer::new(holders, bounds.as_ref(), partitions));
        let parts = tiles.try_fold(start, |(mut lists, mut coverer), (tile, (sums, rows))| {
            lists.read(dataset, &listing.owners, TileId(tile as u32))?;
            *rows = progress::bounded(|| coverer.cover_tile(&lists, sums));
            anyhow::Ok((lists, coverer))
        });
        let parts = parts.map(|part| anyhow::Ok(part?.1.traffic));
        let mut traffic = parts.try_reduce(|| Traffic::new(partitions), |a, b| Ok(a.merged(b)))?;
        traffic.by_tile = by_tile;
        Ok(traffic)
    }

    /// Lets the vertices of one tile in every `period` choose their mirrors, and those whose owner was another `before`.
    fn choose_anew(&mut self, tolls: &Tolls, round: u32, period: u32, before: &[Partition]) -> Result<()> {
        let Listing { mirrors, owners } = &mut self.listing;
        let tiles = mirrors.par_iter_mut().enumerate().with_max_len(TILES_A_TASK);
        let has_turn = |tile: usize| {
            owners[tile] != before[tile]
                || (Rng::with_seed(tile as u64).u32(..period) + round).is_multiple_of(period)
        };
        let start =
            || (FarLists::default(), Chooser::new(&self.holders, &self.sums, self.bounds.as_ref(), tolls));
        tiles.filter(|(tile, _)| has_turn(*tile)).try_for_each_init(
            start,
            |(lists, chooser), (tile, mirrors)| {
                lists.read(self.dataset, owners, TileId(tile as u32))?;
                let dice = Rng::with_seed((tile as u64) << 32 | u64::from(round));
                *mirrors = progress::bounded(|| chooser.choose_for_tile(lists, dice));
                Ok(())
            },
        )
    }

    fn hold(&mut self) {
        let (tile_rows, Listing { mirrors, owners }) = (self.dataset.meta().tile_rows, &mut self.listing);
        let tiles = self.holders.par_chunks_mut(tile_rows).zip(&*owners).zip(mirrors);
        tiles.for_each(|((holders, owner), mirrors)| {
            mirrors.retain(|it| it.site != owner.0);
            holders.fill(PartitionSet::of(owner.index()));
            for it in mirrors {
                holders[it.vertex as usize % tile_rows] |= PartitionSet::of(it.site as usize);
            }
        });
    }
}
