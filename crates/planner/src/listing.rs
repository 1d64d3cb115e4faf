//! Chooses mirrors one by one, by the partial sums that each saves.
//!
//! An edge needs a partition that both holds its source and sums for its destination. The search sweeps over the tiles
//! a few times, and each vertex in turn [chooses](crate::choosing) both anew, given those of its neighbours.
//! A sweep goes in slices. The tiles of one slice choose side by side, and see only what earlier slices chose, so the
//! result does not depend on the threads.
//!
//! Every exchange waits for the busiest partition, so between slices [`Tolls`] rise where partitions are busy or full.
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

use crate::choosing::{Chooser, Mirror, Sets};
use crate::partition_set::PartitionSet;
use crate::rack_listing::Bounds;
use crate::survey::{Survey, TILES_A_TASK};
use crate::tolls::{Terms, Tolls, Traffic};

pub(crate) fn env(name: &str, usual: f64) -> f64 { std::env::var(name).map_or(usual, |it| it.parse().unwrap()) } // DEBUG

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
            Some(1) => Sweeps::<1>::search(survey, owners, racks, terms),
            Some(2) => Sweeps::<2>::search(survey, owners, racks, terms),
            Some(4) => Sweeps::<4>::search(survey, owners, racks, terms),
            _ => Sweeps::<16>::search(survey, owners, racks, terms),
        }
    }

    /// Keeps the best that each partition has `room` for, and returns how many each had.
    pub fn trim(&mut self, room: &[u64]) -> Vec<u64> {
        let had = count_by_site(&self.mirrors, room.len());
        trim(&mut self.mirrors, &had, room);
        had
    }

    pub fn count(&self) -> u64 {
        self.mirrors.iter().map(|mirrors| mirrors.len() as u64).sum()
    }

    pub fn listed(&self, partitions: usize) -> ListedMirrors {
        let counts = count_by_site(&self.mirrors, partitions);
        let mut all = Vec::from_iter(counts.into_iter().map(|count| Vec::with_capacity(count as usize)));
        progress::bounded(|| self.mirrors.iter().flatten().for_each(|it| all[it.site as usize].push(it.vertex)));
        ListedMirrors(all)
    }
}

fn count_by_site(mirrors: &[Vec<Mirror>], partitions: usize) -> Vec<u64> {
    let mut counts = vec![0; partitions];
    progress::bounded(|| mirrors.iter().flatten().for_each(|it| counts[it.site as usize] += 1));
    counts
}

/// Keeps the best of some tiles' `mirrors` on each partition that `had` more of them than it has `room` for.
fn trim(mirrors: &mut [Vec<Mirror>], had: &[u64], room: &[u64]) {
    if had.iter().zip(room).all(|(had, room)| had <= room) {
        return;
    }
    // Among equals, no run of ids is preferred, since a run has one owner.
    let rank = |it: &Mirror| (Reverse(it.gain.to_bits()), it.vertex.reverse_bits());
    let mut ranks = vec![Vec::new(); room.len()];
    let crowded = mirrors.iter().flatten().filter(|it| had[it.site as usize] > room[it.site as usize]);
    progress::bounded(|| crowded.for_each(|it| ranks[it.site as usize].push(rank(it))));
    let first_cut = |(ranks, &room): (&mut Vec<_>, &u64)| {
        (!ranks.is_empty()).then(|| *ranks.select_nth_unstable(room as usize).1)
    };
    let cuts: Vec<_> = ranks.par_iter_mut().zip(room).map(first_cut).collect();
    let stays = |it: &Mirror| cuts[it.site as usize].is_none_or(|cut| rank(it) < cut);
    mirrors.par_iter_mut().for_each(|mirrors| mirrors.retain(stays));
}

fn words_for(partitions: usize) -> Option<usize> {
    WORDS.into_iter().find(|words| 64 * words >= partitions)
}

/// Some tiles from all over the graph, and what they added when they last had their turn.
struct Slice {
    /// In order.
    tiles: Vec<TileId>,
    traffic: Traffic,
    /// By partition, the mirrors that they would have there if it had room.
    wanted: Vec<u64>,
}

/// The state of a search.
struct Sweeps<'a, const W: usize> {
    dataset: &'a Dataset,
    listing: Listing,
    sets: Sets<Pages<PartitionSet<W>>>,
    slices: Vec<Slice>,
    bounds: Option<Bounds<'a, W>>,
}

impl<'a, const W: usize> Sweeps<'a, W> {
    fn search(survey: &Survey<'a>, owners: &[Partition], racks: &'a Racks, terms: &Terms) -> Result<Listing> {
        let bounds = racks.relays().then(|| {
            let homes = Vec::from_iter(owners.iter().map(|&owner| Partition(racks.of(owner) as u32)));
            let mut whole = Self::new(survey.dataset, &homes, racks.each().len(), None)?;
            whole.run(survey, &terms.of_racks(racks))?;
            whole.cover()?;
            let (sets, vertices) = (whole.sets.view(), 0..survey.dataset.meta().vertices as u32);
            let sites = |vertex| (0..sets.directions).map(move |way| sets.sums(vertex, way).sites);
            let holders = vertices.clone().into_par_iter().map(|vertex| sets.holders(vertex)).collect();
            anyhow::Ok(Bounds::new(racks, holders, vertices.into_par_iter().flat_map_iter(sites).collect()))
        });
        let mut sweeps = Self::new(survey.dataset, owners, terms.room.len(), bounds.transpose()?)?;
        sweeps.run(survey, terms).map(|()| sweeps.listing)
    }

    /// Starts with the hubs everywhere. Otherwise their owners would send to all vertices, and attract all mirrors.
    fn new(
        dataset: &'a Dataset,
        owners: &[Partition],
        partitions: usize,
        bounds: Option<Bounds<'a, W>>,
    ) -> Result<Self> {
        let meta = dataset.meta();
        let mut sets = Sets::new(meta)?;
        sets.par_tiles(meta).zip(owners).enumerate().for_each(|(tile, (mut sets, owner))| {
            for (row, vertex) in (0..).zip(meta.tile_range(TileId(tile as u32))) {
                let relays = bounds.as_ref().map_or(PartitionSet::EMPTY, |it| it.relays_of(vertex, owner.index()));
                *sets.holders_mut(row) = PartitionSet::of(owner.index()) | relays;
            }
        });
        let all = (0..partitions).map(PartitionSet::of).fold(PartitionSet::EMPTY, BitOr::bitor);
        for (hub, _) in dataset.hubs((env("SEED", SEEDED_DEGREE as f64) * partitions as f64) as u64)? {
            *sets.holders_mut(hub) = bounds.as_ref().map_or(all, |it| it.holders[hub as usize]);
        }
        // Each partition has about as many tiles in each slice.
        let mut tiles = Vec::from_iter((0..meta.tiles()).map(TileId));
        Rng::with_seed(0).shuffle(&mut tiles);
        tiles.sort_by_key(|tile| owners[tile.index()]);
        let count = (env("SLICES", 8.0) as usize).min(tiles.len());
        let slice = |first: usize| {
            let mut tiles = Vec::from_iter(tiles[first..].iter().copied().step_by(count));
            tiles.sort_unstable();
            Slice { tiles, traffic: Traffic::new(partitions), wanted: vec![0; partitions] }
        };
        let listing = Listing { mirrors: vec![Vec::new(); owners.len()], owners: owners.to_vec() };
        Ok(Self { dataset, listing, sets, slices: (0..count).map(slice).collect(), bounds })
    }

    fn run(&mut self, survey: &Survey, terms: &Terms) -> Result<()> {
        let mut tolls = Tolls::new(terms, self.dataset.meta(), &self.listing.owners);
        let (sweeps, slices) = (env("SWEEPS", 4.0) as usize, self.slices.len());
        let t0 = std::time::Instant::now(); // DEBUG
        self.cover()?;
        for sweep in 0..sweeps {
            eprintln!("{:?} sweep {sweep} {}", t0.elapsed(), tolls.debug(&self.traffic())); // DEBUG
            for slice in 0..slices {
                self.take_turn(slice, Some((&tolls, sweep)))?;
                if sweep > 0 {
                    tolls.adjust(&self.traffic(), &self.wanted(), env("PACE", 1.0) / slices as f64);
                }
            }
            if env("COVER", 0.0) > 0.0 { self.cover()?; } // DEBUG
            let traffic = self.traffic();
            if sweep > 0 && tolls.has_settled(&traffic) {
                break;
            }
            if (env("MOVES", 3.0) as usize) >> sweep & 1 == 1
                && self.bounds.is_none()
                && let Some(sizes) = tolls.sizes_for_even_traffic(&traffic, &self.wanted())
            {
                self.move_tiles(survey.tiles.rebalance(&self.listing.owners, &sizes, &[]));
                tolls.note_owners(&self.listing.owners);
            }
        }
        eprintln!("{:?} end {}", t0.elapsed(), tolls.debug(&self.traffic())); // DEBUG
        if env("EXIT", 0.0) > 0.0 { self.cover()?; eprintln!("true {}", tolls.debug(&self.traffic())); std::process::exit(0); } // DEBUG
        self.listing.trim(&tolls.room());
        Ok(())
    }

    fn traffic(&self) -> Traffic {
        self.slices.iter().map(|it| it.traffic.clone()).reduce(Traffic::merged).expect("there is a tile")
    }

    fn wanted(&self) -> Vec<u64> {
        let on = |site: usize| self.slices.iter().map(|it| it.wanted[site]).sum();
        (0..self.slices[0].wanted.len()).map(on).collect()
    }

    /// Finds where every vertex's edges are summed, and changes no mirror.
    fn cover(&mut self) -> Result<()> {
        (0..self.slices.len()).try_for_each(|slice| self.take_turn(slice, None))
    }

    /// Lets a slice's vertices choose their sums' sites anew, and in a sweep with tolls their mirrors too.
    fn take_turn(&mut self, slice: usize, sweep: Option<(&Tolls, usize)>) -> Result<()> {
        let (meta, partitions) = (self.dataset.meta(), self.slices[slice].wanted.len());
        let (tiles, owners) = (&self.slices[slice].tiles, &self.listing.owners);
        let start = || Chooser::new(self.dataset, owners, self.sets.view(), self.bounds.as_ref(), partitions);
        let tasks = tiles.par_chunks(TILES_A_TASK).with_max_len(1).map_init(start, |chooser, tiles| {
            let chosen = tiles.iter().map(|&tile| chooser.choose_for(tile, sweep)).collect::<Result<Vec<_>>>()?;
            Ok((chosen, chooser.take_traffic()))
        });
        let (chosen, traffic): (Vec<_>, Vec<_>) = tasks.collect::<Result<_>>()?;
        let (sums, mut mirrors): (Vec<_>, Vec<_>) = chosen.into_iter().flatten().unzip();
        let mut traffic = traffic.into_iter().fold(Traffic::new(partitions), Traffic::merged);
        if let Some((tolls, sweep)) = sweep {
            self.slices[slice].wanted = count_by_site(&mirrors, partitions);
            // The slice gets its part of the room. Those that have had no turn yet are taken to want as much.
            let had_turns = if sweep == 0 { slice + 1 } else { self.slices.len() } as u64;
            let (wanted, slices) = (&self.slices[slice].wanted, self.slices.len() as u64);
            let part = |((room, all), &own): ((u64, u64), &u64)| {
                (u128::from(room * had_turns) * u128::from(own) / u128::from(slices * all).max(1)) as u64
            };
            let room = Vec::from_iter(tolls.room().into_iter().zip(self.wanted()).zip(wanted).map(part));
            trim(&mut mirrors, wanted, &room);
            let tiles = self.slices[slice].tiles.iter();
            tiles.zip(mirrors).for_each(|(tile, mirrors)| self.listing.mirrors[tile.index()] = mirrors);
        }
        let (Listing { mirrors, owners }, tiles, bounds) =
            (&self.listing, &self.slices[slice].tiles, self.bounds.as_ref());
        let parts = self.sets.par_tiles(meta).enumerate().filter_map(|(tile, sets)| {
            tiles.binary_search(&TileId(tile as u32)).ok().map(|at| (tile, sets, &sums[at]))
        });
        let totals = parts.fold(
            || Traffic::new(partitions),
            |mut traffic, (tile, mut sets, sums)| {
                let home = owners[tile].index();
                sets.set_sums(sums);
                if sweep.is_some() {
                    sets.set_holders(home, &mirrors[tile], meta);
                }
                for (row, vertex) in (0..).zip(meta.tile_range(TileId(tile as u32))) {
                    let relays = bounds.map_or(PartitionSet::EMPTY, |it| it.relays_of(vertex, home));
                    ((*sets.holders_mut(row) | relays) - PartitionSet::of(home)).each(|site| {
                        let from = bounds.map_or(home, |it| it.next_hop(site, home));
                        traffic.add_totals(from, site, sets.directions as u64);
                    });
                }
                traffic
            },
        );
        traffic = traffic.merged(totals.reduce(|| Traffic::new(partitions), Traffic::merged));
        self.slices[slice].traffic = traffic;
        Ok(())
    }

    fn move_tiles(&mut self, owners: Vec<Partition>) {
        let (meta, Listing { mirrors, owners: before }) = (self.dataset.meta(), &mut self.listing);
        let tiles = self.sets.par_tiles(meta).zip(mirrors).zip(owners.par_iter().zip(&*before));
        tiles.filter(|(_, (owner, before))| owner != before).for_each(|((mut sets, mirrors), (owner, _))| {
            mirrors.retain(|it| it.site != owner.0);
            sets.set_holders(owner.index(), mirrors, meta);
        });
        *before = owners;
    }
}
