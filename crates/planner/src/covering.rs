//! A destination's turn in the [search for mirrors](crate::listing): the greedy cover of [`stratum_plan::Cover`], on sets.

use crate::far_lists::{Far, FarLists, sift};
use crate::partition_set::PartitionSet;
use crate::rack_listing::Bounds;
use crate::tolls::Traffic;

/// The partitions that sum one vertex's edges in one direction, with its owner among them. Then those of the others
/// that only one source needs, or none.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(crate) struct Sums<const W: usize>([PartitionSet<W>; 2]);

impl<const W: usize> Sums<W> {
    pub fn sites(&self) -> PartitionSet<W> {
        self.0[0]
    }

    /// Those that would be left without the source that has these `holders`.
    pub fn without(&self, holders: PartitionSet<W>) -> PartitionSet<W> {
        let [sites, fragile] = self.0;
        sites - ((holders & sites).if_single() & fragile)
    }
}

/// What a thread reads, and what it reuses from vertex to vertex.
pub(crate) struct Coverer<'a, const W: usize> {
    holders: &'a [PartitionSet<W>],
    bounds: Option<&'a Bounds<'a, W>>,
    /// That of the tiles so far.
    pub traffic: Traffic,
    /// Edges that their destination's owner cannot sum, with who can and the source's owner. Then those that no pick sums yet.
    edges: Vec<(PartitionSet<W>, u32)>,
    unsummed: Vec<(PartitionSet<W>, u32)>,
}

impl<'a, const W: usize> Coverer<'a, W> {
    pub fn new(holders: &'a [PartitionSet<W>], bounds: Option<&'a Bounds<'a, W>>, partitions: usize) -> Self {
        Self { holders, bounds, traffic: Traffic::new(partitions), edges: Vec::new(), unsummed: Vec::new() }
    }

    /// Writes the `sums` of a tile's vertices. Returns how many sums those receive, and how many totals they send.
    pub fn cover_tile(&mut self, lists: &FarLists, sums: &mut [Sums<W>]) -> [u32; 2] {
        let (&FarLists { home, directions, .. }, &Self { holders, bounds, .. }) = (lists, &*self);
        let (own, mut sums) = (PartitionSet::of(home), sums.iter_mut());
        let next_hop = |site| bounds.map_or(home, |it| it.next_hop(site, home));
        let mut rows = [0; 2];
        lists.each(holders, 1, |vertex, way, sources, _| {
            let found = self.cover(home, vertex as usize * directions + way, sources);
            (found.sites() - own).each(|site| {
                self.traffic.add_sum(site, next_hop(site));
                rows[0] += 1;
            });
            let relays = bounds.map_or(PartitionSet::EMPTY, |it| it.relays_of(vertex, home));
            ((holders[vertex as usize] | relays) - own).each(|site| {
                self.traffic.add_total(next_hop(site), site);
                rows[1] += 1;
            });
            *sums.next().expect("each list has its own") = found;
        });
        rows
    }

    fn cover(&mut self, home: usize, list: usize, sources: &[Far]) -> Sums<W> {
        let Self { holders, bounds, edges, unsummed, .. } = self;
        let own = PartitionSet::of(home)
            | bounds.map_or(PartitionSet::EMPTY, |it| it.sites[list] & it.relays[home]);
        let mut sites = own;
        let each = sources.iter().map(|source| {
            let all = holders[source.vertex as usize];
            // A rack may have had no room for its mirror.
            let holders = bounds.map(|it| all & it.sites[list]).filter(|it| !it.is_empty()).unwrap_or(all);
            sites |= holders.if_single();
            ((holders, source.owner), !holders.meets(own))
        });
        edges.clear();
        sift(edges, each);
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
        Sums([sites, sites - own - twice])
    }
}
