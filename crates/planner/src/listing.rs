//! Chooses mirrors one by one, by the partial sums that each saves.
//!
//! Each pass over the edges finds every vertex's [`Cover`] with the mirrors so far, and notes for each source and
//! partition how many sums a mirror there saves or would save. Then each partition keeps the best that it has room for.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::{Partition, TileId};
use stratum_plan::{Choices, Cover, ListedMirrors, MirrorIndex, VertexSet};

use crate::survey::{Lists, Survey};

/// So many pairs of a vertex and a partition are considered, or two for each vertex of a larger graph. Each takes two bytes.
const PAIRS: usize = 8 << 20;

/// The passes after the first. Nine more would save another 0.2% of the stand-in's bytes.
const TRADES: usize = 3;

/// The first pass fills only this share of the room, with mirrors that save this many times their price.
const SEEDED_ROOM: f64 = 0.5;
const SEEDED_MARGIN: f64 = 2.0;

/// A mirror's worth if it is not to be given up in this pass.
const KEPT: u16 = u16::MAX;

/// The state of the choice.
pub(crate) struct Listing<'a> {
    survey: &'a Survey<'a>,
    owners: &'a [Partition],
    partitions: usize,
    /// The sums that a mirror must save, in all stored directions together.
    price: f64,
    /// The vertices that may get mirrors, which are those of the highest degrees.
    candidates: Vec<u32>,
    numbers: VertexSet,
    /// By candidate and partition, the sums that a mirror saves.
    savings: Vec<AtomicU16>,
    pub listed: ListedMirrors,
}

impl<'a> Listing<'a> {
    /// The mirrors that cost less than they save, if each costs as much as `price` partial sums, and each partition
    /// has `room` for so many.
    pub fn new(survey: &'a Survey, owners: &'a [Partition], room: &[u64], price: f64) -> Result<Self> {
        let (partitions, meta) = (room.len(), survey.dataset.meta());
        let pairs = PAIRS.max(2 * meta.vertices as usize);
        let candidates = survey.of_highest_degree((pairs / partitions).min(meta.vertices as usize / 2));
        let mut listing = Self {
            survey,
            owners,
            partitions,
            price: price * if meta.symmetric { 1.0 } else { 2.0 },
            numbers: VertexSet::new(candidates.iter().copied()),
            savings: Vec::from_iter((0..candidates.len() * partitions).map(|_| AtomicU16::new(0))),
            candidates,
            listed: ListedMirrors::default(),
        };
        listing.seed(room)?;
        for _ in 0..TRADES {
            listing.trade(room)?;
        }
        Ok(listing)
    }

    /// Starts with the mirrors that clearly pay by their own partition's vertices alone. A sum is saved only if all
    /// of its sources are mirrored, so it counts for the one that is least likely to be.
    fn seed(&mut self, room: &[u64]) -> Result<()> {
        self.each_list(Vec::new, |weakest: &mut Vec<(Partition, u32, u32)>, home, sources| {
            weakest.clear();
            let others = sources.iter().map(|&source| (self.owner(source), source)).filter(|it| it.0 != home);
            weakest.extend(others.map(|(owner, source)| (owner, self.survey.degree(source), source)));
            weakest.sort_unstable();
            weakest.chunk_by(|a, b| a.0 == b.0).for_each(|sum| self.credit(sum[0].2, home));
        })?;
        let half = Vec::from_iter(room.iter().map(|&room| (room as f64 * SEEDED_ROOM) as u64));
        let least = self.price * SEEDED_MARGIN;
        self.keep_best(&half, |_, savings, offer| {
            (0..)
                .map(Partition)
                .zip(savings)
                .filter(|it| f64::from(*it.1) > least)
                .for_each(|(at, &it)| offer(at, it));
        });
        Ok(())
    }

    /// Lets each vertex gain its best new mirror and lose its worst. Two changes to one vertex would count the same sums.
    pub fn trade(&mut self, room: &[u64]) -> Result<()> {
        let index = &self.listed.by_vertex();
        let scratch = || (Cover::new(self.partitions), vec![0; self.partitions], Vec::new());
        self.each_list(scratch, |scratch, home, sources| self.weigh(index, scratch, home, sources))?;
        let price = self.price;
        self.keep_best(room, |vertex, savings, offer| {
            let (mirrors, saving) = (index.of(vertex), |at: &Partition| savings[at.index()]);
            let worst = mirrors.iter().copied().min_by_key(saving);
            // Ties go round from the vertex's id, so that no partition is everybody's favourite.
            let others =
                (0..savings.len()).map(|at| Partition(((at + vertex as usize) % savings.len()) as u32));
            let best = others.filter(|at| mirrors.binary_search(at).is_err()).max_by_key(saving);
            mirrors.iter().filter(|&&at| Some(at) != worst).for_each(|&at| offer(at, KEPT));
            let paying = worst.into_iter().chain(best).filter(|at| f64::from(saving(at)) > price);
            paying.for_each(|at| offer(at, saving(&at)));
        });
        Ok(())
    }

    /// Credits the sources of one vertex's edges.
    fn weigh<'i>(
        &self,
        index: &'i MirrorIndex,
        (cover, needs, needy): &mut (Cover<'i>, Vec<u32>, Vec<(u32, Partition)>),
        home: Partition,
        sources: &[u32],
    ) {
        let edge = |source: u32| Choices { usual: self.owner(source), mirrors: index.of(source) };
        let distinct = || sources.chunk_by(u32::eq).map(|same| same[0]).filter(|&it| self.owner(it) != home);
        cover.find(home, distinct().map(edge));
        // The sources that only one of the picked partitions holds.
        needy.clear();
        for source in distinct() {
            let mut sites = edge(source).all().filter(|&site| cover.has(site));
            if let (Some(site), None) = (sites.next(), sites.next()) {
                needs[site.index()] += 1;
                needy.push((source, site));
            }
        }
        for &(source, site) in needy.iter() {
            if site != home && needs[site.index()] == 1 {
                cover
                    .picked()
                    .iter()
                    .filter(|&&other| other != site)
                    .for_each(|&other| self.credit(source, other));
            } else if site != self.owner(source) {
                self.credit(source, site);
            }
        }
        needy.iter().for_each(|(_, site)| needs[site.index()] = 0);
    }

    fn credit(&self, source: u32, partition: Partition) {
        if let Some(number) = self.numbers.number(source) {
            let more = |saving: u16| (saving < KEPT - 1).then_some(saving + 1);
            self.savings[number * self.partitions + partition.index()]
                .fetch_update(Relaxed, Relaxed, more)
                .ok();
        }
    }

    /// Lists the best of what `offers` proposes for each candidate, given its savings, and clears those.
    fn keep_best(&mut self, room: &[u64], offers: impl Fn(u32, &[u16], &mut dyn FnMut(Partition, u16))) {
        let (mut offered, mut savings) = (vec![Vec::new(); self.partitions], Vec::new());
        for (&vertex, counters) in self.candidates.iter().zip(self.savings.chunks_mut(self.partitions)) {
            savings.clear();
            savings.extend(counters.iter_mut().map(|counter| std::mem::take(counter.get_mut())));
            offers(vertex, &savings, &mut |at, saving| offered[at.index()].push((Reverse(saving), vertex)));
        }
        let best = |(mut offered, &room): (Vec<(Reverse<u16>, u32)>, &u64)| {
            // Among equals, no run of ids is preferred, since a run has one owner.
            offered.sort_unstable_by_key(|&(saving, vertex)| (saving, vertex.reverse_bits()));
            let mut ids = Vec::from_iter(offered.iter().take(room as usize).map(|it| it.1));
            ids.sort_unstable();
            ids
        };
        self.listed = ListedMirrors(offered.into_par_iter().zip(room).map(best).collect());
    }

    fn owner(&self, vertex: u32) -> Partition {
        self.owners[self.survey.dataset.meta().tile_of(vertex).index()]
    }

    /// Visits every vertex's owner with each of its lists of neighbours.
    fn each_list<S>(
        &self,
        scratch: impl Fn() -> S + Sync + Send,
        visit: impl Fn(&mut S, Partition, &[u32]) + Sync + Send,
    ) -> Result<()> {
        let (dataset, scratch) = (self.survey.dataset, || (Lists::default(), scratch()));
        (0..dataset.meta().tiles()).into_par_iter().map(TileId).try_for_each_init(
            scratch,
            |(lists, scratch), tile| {
                lists.read(dataset, tile)?;
                let all = (0..dataset.meta().tile_range(tile).len()).flat_map(|row| lists.of(row));
                all.for_each(|list| visit(scratch, self.owners[tile.index()], list));
                Ok(())
            },
        )
    }
}
