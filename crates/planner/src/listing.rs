//! Chooses mirrors one by one, by the partial sums that each saves.
//!
//! Each pass over the edges finds every vertex's [`Cover`] with the mirrors so far, and notes for each source and
//! partition how many sums a mirror there saves or would save. Then each partition keeps the best that it has room for.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::{Partition, TileId, progress};
use stratum_plan::{Choices, Cover, ListedMirrors, MirrorIndex, VertexSet};

use crate::splits::Split;
use crate::survey::{Lists, Survey};

/// So many pairs of a vertex and a partition are considered, or two for each vertex of a larger graph. Each takes two bytes.
const PAIRS: usize = 8 << 20;

/// The passes after the first. Nine more would save another 0.2% of the stand-in's bytes.
const TRADES: usize = 3;

/// The first pass fills only this share of the room, with mirrors that save this many times their price.
const SEEDED_ROOM: f64 = 0.5;
const SEEDED_MARGIN: f64 = 2.0;

/// Every exchange waits for the busiest partition. So a row counts for more at a busy end: this much if the end has its
/// share of the traffic, times a power of how much more it has.
const USUAL_WEIGHT: f64 = 8.0;
const URGENCY: i32 = 2;

/// The state of the choice.
pub(crate) struct Listing<'a> {
    survey: &'a Survey<'a>,
    owners: &'a [Partition],
    partitions: usize,
    /// The sums that a mirror must save, in all stored directions together.
    price: f64,
    /// By partition, what a row that it sends or receives counts for.
    weights: Vec<u16>,
    /// The vertices that may get mirrors, which are those of the highest degrees.
    candidates: Vec<u32>,
    numbers: VertexSet,
    /// By candidate and partition, the weight of the sums that a mirror saves.
    savings: Vec<AtomicU16>,
    pub listed: ListedMirrors,
}

impl<'a> Listing<'a> {
    /// The mirrors that cost less than they save, if each costs as much as `price` partial sums, and each partition
    /// has `room` for so many.
    pub fn new(survey: &'a Survey, split: &'a Split, room: &[u64], price: f64) -> Result<Self> {
        let weight = |busyness: f64| {
            (USUAL_WEIGHT * busyness.powi(URGENCY)).round().clamp(1.0, 8.0 * USUAL_WEIGHT) as u16
        };
        let (partitions, meta) = (room.len(), survey.dataset.meta());
        let pairs = PAIRS.max(2 * meta.vertices as usize);
        let candidates = survey.of_highest_degree((pairs / partitions).min(meta.vertices as usize / 2));
        let mut listing = Self {
            survey,
            owners: &split.owners,
            weights: split.busyness().map(weight).collect(),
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
        let scratch = || (vec![None; self.partitions], Vec::new());
        self.each_list(scratch, |(weakest, senders), home, sources| {
            for &source in sources.iter().filter(|&&source| self.owner(source) != home) {
                let (sender, end) = (self.owner(source), (self.survey.degree(source), source));
                senders.extend(weakest[sender.index()].is_none().then_some(sender));
                weakest[sender.index()] = weakest[sender.index()].into_iter().chain([end]).min();
            }
            for sender in senders.drain(..) {
                let (_, source) = weakest[sender.index()].take().expect("a sender has a source");
                self.credit(source, home, [sender, home]);
            }
        })?;
        let half = Vec::from_iter(room.iter().map(|&room| (room as f64 * SEEDED_ROOM) as u64));
        self.listed = self.best(&half, SEEDED_MARGIN, |_, gains, offer| {
            (0..).map(Partition).zip(gains).for_each(|(at, &gain)| offer(at, gain));
        });
        Ok(())
    }

    /// Lets each vertex gain its best new mirror and lose its worst. Two changes to one vertex would count the same sums.
    pub fn trade(&mut self, room: &[u64]) -> Result<()> {
        let index = &self.listed.by_vertex();
        let scratch = || (Cover::new(self.partitions), vec![0; self.partitions], Vec::new());
        self.each_list(scratch, |scratch, home, sources| self.weigh(index, scratch, home, sources))?;
        self.listed = self.best(room, 1.0, |vertex, gains, offer| {
            let (mirrors, gain) = (index.of(vertex), |at: &Partition| gains[at.index()]);
            let worst = mirrors.iter().copied().min_by_key(gain);
            // Ties go round from the vertex's id, so that no partition is everybody's favourite.
            let others = (0..gains.len()).map(|at| Partition(((at + vertex as usize) % gains.len()) as u32));
            let best = others.filter(|at| mirrors.binary_search(at).is_err()).max_by_key(gain);
            mirrors.iter().filter(|&&at| Some(at) != worst).for_each(|&at| offer(at, i32::MAX));
            worst.into_iter().chain(best).for_each(|at| offer(at, gain(&at)));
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
                    .for_each(|&other| self.credit(source, other, [site, home]));
            } else if site != self.owner(source) {
                self.credit(source, site, [self.owner(source), home]);
            }
        }
        needy.iter().for_each(|(_, site)| needs[site.index()] = 0);
    }

    /// What a row between two partitions counts for.
    fn weight(&self, ends: [Partition; 2]) -> u16 {
        self.weights[ends[0].index()] + self.weights[ends[1].index()]
    }

    /// Notes that a mirror of `source` on `site` saves a sum between two partitions.
    fn credit(&self, source: u32, site: Partition, ends: [Partition; 2]) {
        if let Some(number) = self.numbers.number(source) {
            let more = |saving: u16| (saving < u16::MAX).then(|| saving.saturating_add(self.weight(ends)));
            self.savings[number * self.partitions + site.index()].fetch_update(Relaxed, Relaxed, more).ok();
        }
    }

    /// The best of what `offers` proposes for each candidate, given what its mirrors gain at `margin` times their
    /// price. This clears the savings.
    fn best(
        &self,
        room: &[u64],
        margin: f64,
        offers: impl Fn(u32, &[i32], &mut dyn FnMut(Partition, i32)),
    ) -> ListedMirrors {
        let (mut offered, mut gains) = (vec![Vec::new(); self.partitions], Vec::new());
        for (&vertex, savings) in self.candidates.iter().zip(self.savings.chunks(self.partitions)) {
            progress::note();
            let cost = |at| (margin * self.price * f64::from(self.weight([self.owner(vertex), at]))) as i32;
            let gain =
                |(at, saving): (u32, &AtomicU16)| i32::from(saving.load(Relaxed)) - cost(Partition(at));
            gains.clear();
            gains.extend((0..).zip(savings).map(gain));
            savings.iter().for_each(|saving| saving.store(0, Relaxed));
            offers(vertex, &gains, &mut |at, gain| {
                offered[at.index()].extend((gain > 0).then_some((Reverse(gain), vertex)))
            });
        }
        let best = |(mut offered, &room): (Vec<(Reverse<i32>, u32)>, &u64)| {
            // Among equals, no run of ids is preferred, since a run has one owner.
            offered.sort_unstable_by_key(|&(gain, vertex)| (gain, vertex.reverse_bits()));
            let mut ids = Vec::from_iter(offered.iter().take(room as usize).map(|it| it.1));
            ids.sort_unstable();
            ids
        };
        ListedMirrors(progress::bounded(|| offered.into_par_iter().zip(room).map(best).collect()))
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
                progress::bounded(|| all.for_each(|list| visit(scratch, self.owners[tile.index()], list)));
                Ok(())
            },
        )
    }
}
