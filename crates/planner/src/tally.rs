//! Counts what each partition holds and sends, by the rule that the nodes follow.
//!
//! An edge with a hub end is summed where its other end is owned, and that partition mirrors the hub.
//! Any other edge is summed where its row comes from, or on a listed mirror of that. All of this can be told from one
//! vertex's own neighbours, so the same code counts a whole graph exactly and a sample roughly.

use stratum_base::{Partition, progress};
use stratum_graph::summary::End;
use stratum_kernels::neighbours::{most_bits, most_byte_bits};
use stratum_plan::{Choices, Counts, Cover, Flow, MirrorIndex, Racks};

use crate::counting::Counted;

/// Every partition's counts so far.
pub(crate) struct Tally<'a> {
    counts: Vec<Counts>,
    /// By rack, the part of them that crosses its uplink.
    crossing: Vec<Counts>,
    hubs: u64,
    /// If so, only the forward flows are counted.
    is_symmetric: bool,
    racks: &'a Racks,
    hub_degree: u64,
    listed: &'a MirrorIndex,
    cover: Cover<'a>,
    /// Scratch: where each of the current vertex's edges can be summed.
    edges: Vec<Choices<'a>>,
    /// Scratch: for each partition, the current vertex's terms summed there.
    terms: Vec<u64>,
    touched: Vec<usize>,
    /// Scratch: the partitions that mirror the current vertex.
    mirrors: Vec<usize>,
    /// Scratch: for each partition, the last hub found to be mirrored there.
    last_mirrored: Vec<Option<End>>,
}

impl<'a> Tally<'a> {
    pub fn new(partitions: u32, racks: &'a Racks, hub_degree: u64, listed: &'a MirrorIndex) -> Self {
        let partitions = partitions as usize;
        Self {
            counts: vec![Counts::default(); partitions],
            crossing: vec![Counts::default(); racks.each().len()],
            hubs: 0,
            is_symmetric: false,
            racks,
            hub_degree,
            listed,
            cover: Cover::new(partitions, racks),
            edges: Vec::new(),
            terms: vec![0; partitions],
            touched: Vec::new(),
            mirrors: Vec::new(),
            last_mirrored: vec![None; partitions],
        }
    }

    pub fn finish(self) -> Counted {
        let Self { mut counts, mut crossing, hubs, is_symmetric, .. } = self;
        counts
            .iter_mut()
            .chain(&mut crossing)
            .filter(|_| is_symmetric)
            .for_each(|it| it.backward = it.forward);
        Counted { counts, crossing, hubs }
    }

    pub fn add_tile(&mut self, owner: Partition) {
        self.counts[owner.index()].tiles += 1;
    }

    /// Adds a vertex `times` over, given the sources of its edges and then the destinations. In a
    /// symmetric graph the first list serves for both.
    pub fn add(
        &mut self,
        vertex: End,
        times: u64,
        neighbours: impl ExactSizeIterator<Item = impl Iterator<Item = End>>,
        owner: impl Fn(u32) -> usize,
    ) {
        progress::note();
        let home = owner(vertex.id);
        self.hubs += times * u64::from(u64::from(vertex.degree) > self.hub_degree);
        self.is_symmetric = neighbours.len() == 1;
        let (listed, hub_degree) = (self.listed, self.hub_degree);
        self.counts[home].listed += times * u64::from(!listed.of(vertex.id).is_empty());
        self.mirrors.extend(listed.of(vertex.id).iter().map(|site| site.index()));
        let mut edges = std::mem::take(&mut self.edges);
        for (backward, list) in [false, true].into_iter().zip(neighbours) {
            // Only the edges that have a choice wait for the cover. The others are counted at once.
            edges.clear();
            let mut local = 0;
            for other in list {
                let its_owner = owner(other.id);
                if its_owner == home {
                    local += 1;
                    continue;
                }
                let hub = vertex.hub_end(other, hub_degree);
                let usual = if hub == Some(other) { home } else { its_owner };
                if hub == Some(vertex) && usual != home && self.last_mirrored[usual].replace(vertex) != hub {
                    self.mirrors.push(usual);
                }
                match if usual == home { &[] } else { listed.of(other.id) } {
                    [] => self.add_terms(usual, 1),
                    mirrors if mirrors.binary_search(&Partition(home as u32)).is_ok() => local += 1,
                    mirrors => edges.push(Choices { usual: Partition(usual as u32), mirrors }),
                }
            }
            self.add_terms(home, local);
            if !edges.is_empty() {
                let needed =
                    self.touched.iter().map(|&site| Choices { usual: Partition(site as u32), mirrors: &[] });
                self.cover.find(Partition(home as u32), needed.chain(edges.iter().copied()));
            }
            for &edge in &edges {
                let site = self.cover.site(edge).index();
                if site != home {
                    flow(&mut self.counts[home], backward).delegated_edges += times;
                    flow(&mut self.counts[site], backward).adopted_edges += times;
                }
                self.add_terms(site, 1);
            }
            self.close_sums(home, backward, times);
            self.touched.drain(..).for_each(|site| self.terms[site] = 0);
        }
        self.edges = edges;
        self.close_mirrors(home, times);
    }

    fn add_terms(&mut self, site: usize, count: u64) {
        if self.terms[site] == 0 && count > 0 {
            self.touched.push(site);
        }
        self.terms[site] += count;
    }

    /// The partition through which `site` deals with `home`.
    #[inline]
    fn relay(&self, site: usize, home: usize) -> usize {
        self.racks.relay(Partition(site as u32), Partition(home as u32)).index()
    }

    /// The racks of two partitions, if they differ.
    #[inline]
    fn uplinks(&self, ends: [usize; 2]) -> Option<[usize; 2]> {
        Some(ends.map(|end| self.racks.of(Partition(end as u32)))).filter(|[from, to]| from != to)
    }

    /// Visits some `sites` in the groups that one partition each deals with `home` for.
    fn by_relay(&mut self, sites: &mut [usize], home: usize, visit: impl Fn(&mut Self, usize, &[usize])) {
        if !self.racks.relays() {
            return sites.iter().for_each(|&site| visit(self, site, &[site]));
        }
        sites.sort_unstable();
        let mut rest = &*sites;
        while let Some(relay) = rest.first().map(|&site| self.relay(site, home)) {
            let count = rest.iter().take_while(|&&site| self.relay(site, home) == relay).count();
            visit(self, relay, rest.split_off(..count).unwrap_or_default());
        }
    }

    fn close_mirrors(&mut self, home: usize, times: u64) {
        let mut mirrors = std::mem::take(&mut self.mirrors);
        self.by_relay(&mut mirrors, home, |tally, relay, sites| {
            let (all, own) = (times * sites.len() as u64, times * u64::from(sites.contains(&relay)));
            sites.iter().for_each(|&site| tally.counts[site].mirrors += times);
            tally.counts[home].mirrored += all;
            tally.counts[home].spared_totals += all - times;
            tally.counts[relay].relayed_totals[0] += all - own;
            tally.counts[relay].relayed_totals[1] += times - own;
            if let Some([from, to]) = tally.uplinks([home, relay]) {
                tally.crossing[from].mirrored += times;
                tally.crossing[to].mirrors += times;
            }
        });
        mirrors.clear();
        self.mirrors = mirrors;
    }

    fn close_sums(&mut self, home: usize, backward: bool, times: u64) {
        let mut touched = std::mem::take(&mut self.touched);
        let degree = touched.iter().map(|&site| self.terms[site]).sum::<u64>() as u32;
        let send = |tally: &mut Self, ends: [usize; 2], terms: u64| {
            let bits = times * u64::from(most_bits(terms as usize));
            let byte_bits = times * u64::from(most_byte_bits(terms as usize, degree));
            let uplinks = tally.uplinks(ends);
            let add = |counts: &mut [Counts], [from, to]: [usize; 2]| {
                let sender = flow(&mut counts[from], backward);
                sender.rows_out += times;
                sender.bits_out += bits;
                sender.byte_bits[0] += byte_bits;
                let receiver = flow(&mut counts[to], backward);
                receiver.rows_in += times;
                receiver.bits_in += bits;
                receiver.byte_bits[1] += byte_bits;
            };
            add(&mut tally.counts, ends);
            uplinks.into_iter().for_each(|racks| add(&mut tally.crossing, racks));
        };
        self.by_relay(&mut touched, home, |tally, relay, sites| {
            if relay == home {
                flow(&mut tally.counts[home], backward).local_edges += times * tally.terms[home];
                return;
            }
            for &site in sites {
                flow(&mut tally.counts[site], backward).remote_edges += times * tally.terms[site];
                if site != relay {
                    flow(&mut tally.counts[relay], backward).relayed_rows += times;
                    send(tally, [site, relay], tally.terms[site]);
                }
            }
            send(tally, [relay, home], sites.iter().map(|&site| tally.terms[site]).sum());
        });
        self.touched = touched;
    }
}

fn flow(counts: &mut Counts, backward: bool) -> &mut Flow {
    if backward { &mut counts.backward } else { &mut counts.forward }
}

/// Applies `each` to every pair of like numbers.
pub(crate) fn combine(a: Counts, b: Counts, each: impl Fn(u64, u64) -> u64) -> Counts {
    let flow = |a: Flow, b: Flow| Flow {
        local_edges: each(a.local_edges, b.local_edges),
        remote_edges: each(a.remote_edges, b.remote_edges),
        rows_out: each(a.rows_out, b.rows_out),
        bits_out: each(a.bits_out, b.bits_out),
        rows_in: each(a.rows_in, b.rows_in),
        bits_in: each(a.bits_in, b.bits_in),
        byte_bits: [0, 1].map(|way| each(a.byte_bits[way], b.byte_bits[way])),
        delegated_edges: each(a.delegated_edges, b.delegated_edges),
        adopted_edges: each(a.adopted_edges, b.adopted_edges),
        relayed_rows: each(a.relayed_rows, b.relayed_rows),
    };
    Counts {
        tiles: each(a.tiles, b.tiles),
        mirrors: each(a.mirrors, b.mirrors),
        mirrored: each(a.mirrored, b.mirrored),
        listed: each(a.listed, b.listed),
        spared_totals: each(a.spared_totals, b.spared_totals),
        relayed_totals: [0, 1].map(|way| each(a.relayed_totals[way], b.relayed_totals[way])),
        forward: flow(a.forward, b.forward),
        backward: flow(a.backward, b.backward),
    }
}

/// The mean of the partitions' counts, divided by `divisor`.
pub(crate) fn mean(counts: &[Counts], divisor: u64) -> Counts {
    let sum = counts.iter().fold(Counts::default(), |sum, &one| combine(sum, one, u64::saturating_add));
    combine(sum, sum, |total, _| total.div_ceil(counts.len() as u64 * divisor))
}

/// The greatest of each count, which no partition exceeds in any way.
pub(crate) fn worst(counts: &[Counts]) -> Counts {
    counts.iter().fold(Counts::default(), |most, &one| combine(most, one, u64::max))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Vertex 0 on partition 0 is joined both ways to 1 and 2 on partition 1, and to 3 on partition 2.
    fn star(hub_degree: u64) -> Vec<Counts> {
        let end = |id: u32| End { id, degree: if id == 0 { 6 } else { 2 } };
        let (racks, unlisted) = Default::default();
        let mut tally = Tally::new(3, &racks, hub_degree, &unlisted);
        for id in 0..4 {
            let list = if id == 0 { 1..4 } else { 0..1 };
            tally.add(end(id), 1, [list.map(end)].into_iter(), |id| id.div_ceil(2) as usize);
        }
        tally.finish().counts
    }

    #[test]
    fn a_whole_hub_sends_a_row_to_every_neighbour() {
        let counts = star(6);
        assert_eq!((counts[0].forward.rows_out, counts[0].forward.rows_in, counts[0].mirrored), (3, 2, 0));
    }

    #[test]
    fn a_split_hub_sends_a_row_to_every_partition() {
        let counts = star(5);
        assert_eq!((counts[0].forward.rows_out, counts[0].forward.rows_in, counts[0].mirrored), (0, 2, 2));
        let Counts { mirrors, backward, .. } = counts[1];
        assert_eq!((mirrors, backward.local_edges, backward.remote_edges, backward.rows_out), (1, 2, 2, 1));
    }
}
