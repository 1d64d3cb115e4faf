//! One vertex's turn in the [search for mirrors](crate::listing).
//!
//! As a destination it covers its sources with few partitions, as its node will. As a source it picks the mirrors that save
//! more sums than they cost, greedily, as in facility location. Edges within a partition bear on neither.

use std::io;
use std::ops::{Deref, DerefMut};

use anyhow::Result;
use fastrand::Rng;
use rayon::prelude::*;
use stratum_base::{Partition, TileId, progress};
use stratum_graph::{Dataset, Direction, Meta};
use stratum_kernels::{Pages, scaled};

use crate::partition_set::PartitionSet;
use crate::rack_listing::Bounds;
use crate::survey::Lists;
use crate::tolls::{Tolls, Traffic};

/// At random, a mirror gains up to this share of a sum, so that no partition is everybody's favourite.
const TIE_BREAK: f32 = 0.01;

/// A rack's only mirror of a vertex saves rows on the uplink. Where room is short, it has this much more gain.
const UPLINK_GAIN: f32 = 8.0;

/// A list with more neighbours on other partitions than this is thinned evenly.
const MOST_FAR: usize = 1 << 15;

/// A neighbour's sets are asked of memory so many edges before they are read.
const AHEAD: usize = 32;

/// One mirror, with what it saved over the toll of its total when it was chosen.
#[derive(Clone, Copy)]
pub(crate) struct Mirror {
    pub vertex: u32,
    pub site: u32,
    pub gain: f32,
}

/// The partitions that sum one vertex's edges in one direction.
#[derive(Clone, Copy)]
pub(crate) struct Sums<const W: usize> {
    /// Its owner is among them.
    pub sites: PartitionSet<W>,
    /// The others that only one source needs, or none.
    fragile: PartitionSet<W>,
}

/// For each of some vertices, its holders and then its [`Sums`] in each stored direction. They lie together, since
/// each edge reads them from memory.
#[derive(Clone, Copy)]
pub(crate) struct Sets<S> {
    all: S,
    pub directions: usize,
}

impl<const W: usize> Sets<Pages<PartitionSet<W>>> {
    /// Empty ones for a whole graph.
    pub fn new(meta: &Meta) -> io::Result<Self> {
        let directions = Direction::stored(meta).len();
        Ok(Self { all: Pages::new(meta.vertices as usize * (1 + 2 * directions))?, directions })
    }

    pub fn view(&self) -> Sets<&[PartitionSet<W>]> {
        Sets { all: &self.all, directions: self.directions }
    }

    /// Those of each tile.
    pub fn par_tiles(
        &mut self,
        meta: &Meta,
    ) -> impl IndexedParallelIterator<Item = Sets<&mut [PartitionSet<W>]>> {
        let (directions, count) = (self.directions, meta.tile_rows * self.stride());
        self.all.par_chunks_mut(count).map(move |all| Sets { all, directions })
    }
}

impl<const W: usize, S: Deref<Target = [PartitionSet<W>]>> Sets<S> {
    fn stride(&self) -> usize {
        1 + 2 * self.directions
    }

    /// A vertex's owner and its mirrors.
    pub fn holders(&self, vertex: u32) -> PartitionSet<W> {
        self.all[vertex as usize * self.stride()]
    }

    pub fn sums(&self, vertex: u32, way: usize) -> Sums<W> {
        let at = vertex as usize * self.stride() + 1 + 2 * way;
        Sums { sites: self.all[at], fragile: self.all[at + 1] }
    }
}

impl<const W: usize, S: DerefMut<Target = [PartitionSet<W>]>> Sets<S> {
    pub fn holders_mut(&mut self, vertex: u32) -> &mut PartitionSet<W> {
        let at = vertex as usize * self.stride();
        &mut self.all[at]
    }

    /// Gives a tile's vertices their owner and their `mirrors`.
    pub fn set_holders(&mut self, owner: usize, mirrors: &[Mirror], meta: &Meta) {
        let stride = self.stride();
        self.all.iter_mut().step_by(stride).for_each(|holders| *holders = PartitionSet::of(owner));
        for it in mirrors {
            *self.holders_mut(it.vertex % meta.tile_rows as u32) |= PartitionSet::of(it.site as usize);
        }
    }

    /// They come by vertex, and then by direction.
    pub fn set_sums(&mut self, sums: &[Sums<W>]) {
        let stride = self.stride();
        let places = self.all.chunks_mut(stride).flat_map(|sets| sets[1..].chunks_mut(2));
        places.zip(sums).for_each(|(place, sums)| place.copy_from_slice(&[sums.sites, sums.fragile]));
    }
}

/// A neighbour on another partition.
#[derive(Clone, Copy, Default)]
struct Far {
    vertex: u32,
    owner: u32,
}

/// What a thread reads, and what it reuses from vertex to vertex.
pub(crate) struct Chooser<'a, const W: usize> {
    dataset: &'a Dataset,
    owners: &'a [Partition],
    sets: Sets<&'a [PartitionSet<W>]>,
    bounds: Option<&'a Bounds<'a, W>>,
    /// The sums of the tiles so far.
    traffic: Traffic,
    lists: Lists,
    /// A tile's lists end to end, each with its end and the edges that an entry stands for.
    far: Vec<Far>,
    ends: Vec<(usize, f32)>,
    /// Edges that their destination's owner cannot sum, with who can and the source's owner. Then those that no pick sums yet.
    edges: Vec<(PartitionSet<W>, u32)>,
    unsummed: Vec<(PartitionSet<W>, u32)>,
    /// Edges that have a toll, with the partitions that could serve them. Then those that no pick serves yet.
    open: Vec<(PartitionSet<W>, f32)>,
    unserved: Vec<(PartitionSet<W>, f32)>,
    /// By partition, the worth of the edges that it could serve. All zero between uses.
    worth: Vec<f32>,
}

/// Makes `into` those of the `items` that are to be kept. No branch waits for memory.
#[inline(always)]
fn sift<T: Copy>(into: &mut Vec<T>, items: impl Iterator<Item = (T, bool)>) {
    for (item, is_kept) in items {
        into.push(item);
        into.truncate(into.len() - usize::from(!is_kept));
    }
}

impl<'a, const W: usize> Chooser<'a, W> {
    pub fn new(
        dataset: &'a Dataset,
        owners: &'a [Partition],
        sets: Sets<&'a [PartitionSet<W>]>,
        bounds: Option<&'a Bounds<'a, W>>,
        partitions: usize,
    ) -> Self {
        let (lists, far, ends, edges, unsummed, open, unserved) = Default::default();
        let (traffic, worth) = (Traffic::new(partitions), vec![0.0; partitions]);
        Self { dataset, owners, sets, bounds, traffic, lists, far, ends, edges, unsummed, open, unserved, worth }
    }

    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::replace(&mut self.traffic, Traffic::new(self.worth.len()))
    }

    /// The sums of a tile's vertices, and in a sweep with tolls their mirrors.
    pub fn choose_for(
        &mut self,
        tile: TileId,
        sweep: Option<(&Tolls, usize)>,
    ) -> Result<(Vec<Sums<W>>, Vec<Mirror>)> {
        let (home, directions) = (self.owners[tile.index()].index(), self.sets.directions);
        self.lists.read(self.dataset, tile)?;
        let mut dice = Rng::with_seed(u64::from(tile.0) << 32 | sweep.map_or(0, |it| it.1 as u64));
        let (vertices, mut mirrors) = (self.dataset.meta().tile_range(tile), Vec::new());
        let mut sums = Vec::with_capacity(vertices.len() * directions);
        progress::bounded(|| {
            self.find_far(home, vertices.len());
            let (all, mut start, mut asked) = (std::mem::take(&mut self.far), 0, 0);
            for (row, vertex) in vertices.enumerate() {
                self.open.clear();
                for way in 0..directions {
                    let (end, times) = self.ends[row * directions + way];
                    let far = &all[std::mem::replace(&mut start, end)..end];
                    let wanted = all.len().min(end + AHEAD);
                    for it in &all[std::mem::replace(&mut asked, wanted)..wanted] {
                        scaled::fetch(self.sets.all, it.vertex as usize, self.sets.stride());
                    }
                    sums.push(self.cover(home, vertex as usize * directions + way, far));
                    if let Some((tolls, _)) = sweep {
                        // Its rows go against each list, to vertices that sum along the other.
                        self.open_edges(home, vertex, directions - 1 - way, far, |to| times * tolls.sum(home, to));
                    }
                }
                if let Some((tolls, _)) = sweep {
                    self.choose(home, vertex, tolls, &mut dice, &mut mirrors);
                }
            }
            self.far = all;
        });
        mirrors.shrink_to_fit();
        Ok((sums, mirrors))
    }

    /// Keeps each list's distinct neighbours on other partitions.
    fn find_far(&mut self, home: usize, rows: usize) {
        let Self { dataset, owners, lists, far, ends, .. } = self;
        let (shift, mut count) = (dataset.meta().tile_rows.ilog2(), 0);
        ends.clear();
        for list in (0..rows).flat_map(|row| lists.of(row)) {
            let (step, mut last) = (list.len().div_ceil(MOST_FAR).max(1), u32::MAX);
            far.resize(far.len().max(count + list.len().min(MOST_FAR)), Far::default());
            let room = &mut far[..];
            for &vertex in list.iter().step_by(step) {
                let Partition(owner) = owners[(vertex >> shift) as usize];
                room[count] = Far { vertex, owner };
                count += usize::from((owner as usize != home) & (vertex != last));
                last = vertex;
            }
            ends.push((count, step as f32));
        }
        far.truncate(count);
    }

    /// The greedy cover of [`stratum_plan::Cover`], on sets.
    fn cover(&mut self, home: usize, list: usize, sources: &[Far]) -> Sums<W> {
        let Self { sets, bounds, edges, unsummed, traffic, .. } = self;
        let own = PartitionSet::of(home)
            | bounds.map_or(PartitionSet::EMPTY, |it| it.sites[list] & it.relays[home]);
        let mut sites = own;
        edges.clear();
        sift(
            edges,
            sources.iter().map(|source| {
                let all = sets.holders(source.vertex);
                // A rack may have had no room for its mirror.
                let holders = bounds.map(|it| all & it.sites[list]).filter(|it| !it.is_empty()).unwrap_or(all);
                sites |= holders.if_single();
                ((holders, source.owner), !holders.meets(own))
            }),
        );
        unsummed.clear();
        sift(unsummed, edges.iter().map(|&edge| (edge, !edge.0.meets(sites))));
        while !unsummed.is_empty() {
            let (most, is_shared) = PartitionSet::commonest(unsummed.iter().map(|it| it.0));
            let owners = unsummed.iter().map(|&(_, owner)| PartitionSet::of(owner as usize) & most);
            let (owners, _) = PartitionSet::commonest(owners);
            sites |= match (owners.is_empty(), is_shared) {
                (true, _) => most.first_from(home),
                (false, true) => owners.first_from(home),
                (false, false) => owners,
            };
            unsummed.retain(|(holders, _)| !holders.meets(sites));
        }
        let [mut once, mut twice] = [PartitionSet::EMPTY; 2];
        for &(holders, _) in edges.iter() {
            let needed = (holders & sites).if_single();
            (once, twice) = (once | needed, twice | once & needed);
        }
        (sites - PartitionSet::of(home))
            .each(|site| traffic.add_sum(site, bounds.map_or(home, |it| it.next_hop(site, home))));
        Sums { sites, fragile: sites - own - twice }
    }

    /// Opens those edges from `vertex` that would take a sum of their own if it had no mirrors.
    fn open_edges(
        &mut self,
        home: usize,
        vertex: u32,
        way: usize,
        destinations: &[Far],
        toll: impl Fn(usize) -> f32,
    ) {
        let (sets, own, holders) = (self.sets, PartitionSet::of(home), self.sets.holders(vertex));
        let allowed = self.bounds.map(|it| it.holders[vertex as usize]);
        let each = destinations.iter().map(|destination| {
            let Sums { sites, fragile } = sets.sums(destination.vertex, way);
            let sites = sites - ((holders & sites).if_single() & fragile);
            ((allowed.map_or(sites, |it| it & sites), toll(destination.owner as usize)), !sites.meets(own))
        });
        sift(&mut self.open, each);
    }

    /// Adds the mirrors that serve the open edges for less than they are worth, the best first. Each rack that
    /// is to hold the vertex gets one in any case.
    fn choose(&mut self, home: usize, vertex: u32, tolls: &Tolls, dice: &mut Rng, mirrors: &mut Vec<Mirror>) {
        let Self { bounds, open, unserved, worth, .. } = self;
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
        sift(unserved, open.iter().map(|&(sites, toll)| ((sites & hopeful, toll), !sites.meets(chosen))));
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
                let gain = worth[site] - if is_relay { tolls.on_relay(site) } else { tolls.mirror(home, site) };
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
