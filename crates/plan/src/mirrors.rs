//! Mirrors that a plan lists one by one, and where the edges that start at them are summed.
//!
//! Such an edge can be summed on any partition that holds its source. Its destination's owner picks as few
//! partitions as it can, since each sends one partial sum. So one mirror serves every neighbour to which its
//! partition sends a sum anyway, wherever that neighbour lives.

use std::cmp::Reverse;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use stratum_base::{Partition, progress};

use crate::racks::Racks;

/// For each partition, the ids of the vertices that it mirrors, in order. It may be empty for none at all.
///
/// A list is stored as the gaps between its ids, which take about two characters each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListedMirrors(pub Vec<Vec<u32>>);

impl Serialize for ListedMirrors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|ids| {
            let gaps = Vec::from_iter(
                ids.iter().zip([&0].into_iter().chain(ids)).map(|(id, &last)| id.wrapping_sub(last)),
            );
            BASE64_STANDARD.encode(postcard::to_allocvec(&gaps).expect("they are plain numbers"))
        }))
    }
}

impl<'de> Deserialize<'de> for ListedMirrors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Stored {
            Gaps(String),
            /// As in the runs of earlier builds.
            Ids(Vec<u32>),
        }
        let read = |list| match list {
            Stored::Ids(ids) => Ok(ids),
            Stored::Gaps(text) => {
                let bytes = BASE64_STANDARD.decode(text).map_err(de::Error::custom)?;
                let mut ids: Vec<u32> = postcard::from_bytes(&bytes).map_err(de::Error::custom)?;
                (1..ids.len()).for_each(|at| ids[at] = ids[at].wrapping_add(ids[at - 1]));
                ids.shrink_to_fit();
                Ok(ids)
            }
        };
        Vec::deserialize(deserializer)?.into_iter().map(read).collect::<Result<_, _>>().map(Self)
    }
}

impl ListedMirrors {
    /// How many there are in all.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|ids| ids.len() as u64).sum()
    }

    /// The vertices that a partition mirrors.
    pub fn on(&self, partition: Partition) -> &[u32] {
        self.0.get(partition.index()).map_or(&[], Vec::as_slice)
    }

    /// The same by vertex.
    pub fn by_vertex(&self) -> MirrorIndex {
        let vertices = progress::bounded(|| VertexSet::new(self.by_stretch().flat_map(|it| it.1).copied()));
        let number = |&id: &u32| vertices.number(id).expect("it is in the set");
        // Each is first the start of the run before, and is counted up to its own.
        let (mut starts, mut partitions) =
            (vec![0; vertices.len() + 2], vec![Partition(0); self.count() as usize]);
        progress::bounded(|| {
            self.by_stretch().flat_map(|it| it.1).for_each(|id| starts[number(id) + 2] += 1)
        });
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        for (partition, ids) in self.by_stretch() {
            progress::note();
            for at in ids.iter().map(number) {
                partitions[starts[at + 1] as usize] = partition;
                starts[at + 1] += 1;
            }
        }
        MirrorIndex { vertices, starts, partitions }
    }

    /// All lists' pieces for one stretch of ids after another, so that what is kept by id stays in the cache.
    fn by_stretch(&self) -> impl Iterator<Item = (Partition, &[u32])> + Clone {
        const BITS: u32 = 16;
        let last = self.0.iter().flatten().max().map_or(0, |id| id >> BITS);
        let (stretches, lists) = (0..=last, (0..).map(Partition).zip(&self.0));
        stretches.flat_map(move |stretch| {
            lists.clone().map(move |(partition, ids)| {
                let [start, end] = [stretch, stretch + 1].map(|it| ids.partition_point(|id| id >> BITS < it));
                (partition, &ids[start..end])
            })
        })
    }
}

/// Some vertices, numbered in the order of their ids. It takes two bits for each vertex of the graph.
#[derive(Default)]
pub struct VertexSet(Vec<(u32, u32)>);

impl VertexSet {
    /// The ids may come in any order, and more than once.
    pub fn new(ids: impl Iterator<Item = u32> + Clone) -> Self {
        // For each 32 ids, which are in the set, and the number of the first that is.
        let mut words = vec![(0u32, 0); ids.clone().max().map_or(0, |last| last as usize / 32 + 1)];
        ids.for_each(|id| words[id as usize / 32].0 |= 1 << (id % 32));
        (1..words.len()).for_each(|at| words[at].1 = words[at - 1].1 + words[at - 1].0.count_ones());
        Self(words)
    }

    fn len(&self) -> usize {
        self.0.last().map_or(0, |(bits, first)| first + bits.count_ones()) as usize
    }

    /// A vertex's number, if it is in the set.
    #[inline]
    pub fn number(&self, id: u32) -> Option<usize> {
        let (&(bits, first), bit) = (self.0.get(id as usize / 32)?, 1 << (id % 32));
        (bits & bit != 0).then(|| (first + (bits & (bit - 1)).count_ones()) as usize)
    }
}

/// The partitions that each vertex is listed on.
#[derive(Default)]
pub struct MirrorIndex {
    vertices: VertexSet,
    starts: Vec<u32>,
    partitions: Vec<Partition>,
}

impl MirrorIndex {
    /// Sorts `ids` so that the most widely mirrored come first, which are hubs.
    pub fn rank(&self, ids: &mut [u32]) {
        // Among equals, no run of ids is preferred, since a run has one owner.
        ids.sort_by_cached_key(|&id| (std::cmp::Reverse(self.of(id).len()), id.reverse_bits()));
    }

    /// Those of one vertex, in order.
    #[inline]
    pub fn of(&self, vertex: u32) -> &[Partition] {
        let span = |at: usize| self.starts[at] as usize..self.starts[at + 1] as usize;
        self.vertices.number(vertex).map_or(&[], |at| &self.partitions[span(at)])
    }

    /// Whether no vertex is listed.
    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }
}

/// The partitions on which one edge can be summed.
#[derive(Clone, Copy)]
pub struct Choices<'a> {
    /// Where it is summed if no mirror is listed.
    pub usual: Partition,
    /// The listed mirrors of its source, in order.
    pub mirrors: &'a [Partition],
}

impl Choices<'_> {
    /// All of them, the usual one first.
    pub fn all(self) -> impl Iterator<Item = Partition> {
        std::iter::once(self.usual).chain(self.mirrors.iter().copied())
    }

    /// Whether `partition` is one of them.
    #[inline]
    pub fn has(self, partition: Partition) -> bool {
        self.usual == partition || self.mirrors.binary_search(&partition).is_ok()
    }
}

/// The partitions that sum one vertex's edges: a greedy set cover. Where racks relay, as few of those as can be come first.
pub struct Cover<'a> {
    /// By partition, its rack. It is empty without relays.
    racks: Vec<u32>,
    relays: Racks,
    /// By rack, whether it sends a sum, and its votes from the edges that no such rack can sum.
    sending: Vec<(bool, [u32; 2])>,
    /// In the order in which they were picked. The first is the vertex's own.
    picked: Vec<Partition>,
    /// By partition, its place in `picked`, or [`UNPICKED`].
    places: Vec<u32>,
    /// Scratch: the edges that no picked partition can sum.
    open: Vec<Choices<'a>>,
    /// Scratch, all zero between uses: how many of those each partition can sum, and for how many it is usual.
    votes: Vec<[u32; 2]>,
}

const UNPICKED: u32 = u32::MAX;

impl<'a> Cover<'a> {
    /// Room for a plan with so many partitions.
    pub fn new(partitions: usize, racks: &Racks) -> Self {
        let (places, votes) = (vec![UNPICKED; partitions], vec![[0; 2]; partitions]);
        let sending = vec![(false, [0; 2]); racks.each().len()];
        let relaying = (0..partitions as u32).filter(|_| racks.relays());
        let relays = racks.clone();
        let racks = relaying.map(|partition| racks.of(Partition(partition)) as u32).collect();
        Self { racks, relays, sending, picked: Vec::new(), places, open: Vec::new(), votes }
    }

    /// Picks partitions for the `edges` of a vertex that `home` owns.
    pub fn find(&mut self, home: Partition, edges: impl Iterator<Item = Choices<'a>>) {
        self.picked.drain(..).for_each(|partition| self.places[partition.index()] = UNPICKED);
        self.pick(home);
        let mut open = std::mem::take(&mut self.open);
        for edge in edges {
            if edge.mirrors.is_empty() {
                self.pick(edge.usual);
            } else if !edge.has(home) && !self.has(edge.usual) {
                open.push(edge);
            }
        }
        if !self.racks.is_empty() && !open.is_empty() {
            self.pick_racks(&mut open);
            // A relay has the sum in any case.
            for rack in 0..self.sending.len() {
                if self.sending[rack].0 && rack != self.racks[home.index()] as usize {
                    self.pick(self.relays.relay(Partition(self.relays.members(rack).start), home));
                }
            }
        }
        loop {
            open.retain(|edge| !edge.all().any(|partition| self.has(partition)));
            let all = || open.iter().flat_map(|edge| edge.all());
            all().for_each(|partition| self.votes[partition.index()][0] += 1);
            open.iter().for_each(|edge| self.votes[edge.usual.index()][1] += 1);
            let is_allowed =
                |it: &Partition| self.racks.get(it.index()).is_none_or(|&rack| self.sending[rack as usize].0);
            // Ties go round from `home`, so that no partition is everybody's favourite.
            let merit = |it: &Partition| (self.votes[it.index()], Reverse(it.0.wrapping_sub(home.0)));
            let Some(best) = all().filter(is_allowed).max_by_key(merit) else { break };
            all().for_each(|partition| self.votes[partition.index()] = [0; 2]);
            self.pick(best);
        }
        self.open = open;
    }

    /// Adds racks to those of the picked partitions, until one can sum each of the `open` edges.
    fn pick_racks(&mut self, mut open: &mut [Choices]) {
        let Self { racks, sending, picked, .. } = self;
        let (rack, count) = (|partition: Partition| racks[partition.index()] as usize, sending.len());
        sending.fill((false, [0; 2]));
        picked.iter().for_each(|&partition| sending[rack(partition)].0 = true);
        let is_bound = |edge: &&Choices| edge.mirrors.iter().all(|&it| rack(it) == rack(edge.usual));
        open.iter().filter(is_bound).for_each(|edge| sending[rack(edge.usual)].0 = true);
        loop {
            let mut left = 0;
            for at in 0..open.len() {
                let (edge, mut last) = (open[at], None);
                if edge.all().any(|partition| sending[rack(partition)].0) {
                    continue;
                }
                let others =
                    edge.mirrors.iter().map(|&it| rack(it)).filter(|&it| last.replace(it) != Some(it));
                let usual = rack(edge.usual);
                others.filter(|&it| it != usual).chain([usual]).for_each(|it| sending[it].1[0] += 1);
                sending[usual].1[1] += 1;
                open.swap(left, at);
                left += 1;
            }
            let round_from_home = (0..count).rev().map(|step| (rack(picked[0]) + step) % count);
            let Some(best) = round_from_home.max_by_key(|&it| sending[it].1).filter(|_| left > 0) else {
                return;
            };
            sending.iter_mut().for_each(|(_, votes)| *votes = [0; 2]);
            (sending[best].0, open) = (true, &mut open[..left]);
        }
    }

    #[inline]
    fn pick(&mut self, partition: Partition) {
        if !self.has(partition) {
            self.places[partition.index()] = self.picked.len() as u32;
            self.picked.push(partition);
        }
    }

    /// The picked partitions, the vertex's own first.
    pub fn picked(&self) -> &[Partition] {
        &self.picked
    }

    /// Whether a partition is picked.
    #[inline]
    pub fn has(&self, partition: Partition) -> bool {
        self.places[partition.index()] != UNPICKED
    }

    /// Where one of the edges is summed: at home if it can be, or else in its usual place, or else on a mirror.
    #[inline]
    pub fn site(&self, edge: Choices) -> Partition {
        match edge.mirrors {
            [] => edge.usual,
            _ if edge.has(self.picked[0]) => self.picked[0],
            _ if self.has(edge.usual) => edge.usual,
            _ => edge.all().min_by_key(|partition| self.places[partition.index()]).unwrap_or(edge.usual),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sites of edges into partition 0 from vertices 0, 40, 80 and so on, which these partitions own.
    fn sites(owners: &[u32], listed: &[&[u32]]) -> Vec<u32> {
        let index = ListedMirrors(listed.iter().map(|ids| ids.to_vec()).collect()).by_vertex();
        let edge =
            |(at, &owner): (u32, &u32)| Choices { usual: Partition(owner), mirrors: index.of(40 * at) };
        let (edges, mut cover) =
            (Vec::from_iter((0..).zip(owners).map(edge)), Cover::new(4, &Racks::default()));
        cover.find(Partition(0), edges.iter().copied());
        edges.iter().map(|&edge| cover.site(edge).0).collect()
    }

    #[test]
    fn lists_are_stored_in_few_characters_and_read_in_either_form() -> serde_json::Result<()> {
        let listed = ListedMirrors(vec![
            (0..1000).map(|at| 9_000_000 + 100 * at).collect(),
            vec![],
            vec![0, u32::MAX],
        ]);
        let [gaps, ids] = [serde_json::to_string(&listed)?, serde_json::to_string(&listed.0)?];
        assert!(5 * gaps.len() < ids.len());
        assert!(listed == serde_json::from_str(&gaps)? && listed == serde_json::from_str(&ids)?);
        for damaged in [r#"["?"]"#, r#"["BQE="]"#] {
            assert!(serde_json::from_str::<ListedMirrors>(damaged).is_err());
        }
        Ok(())
    }

    #[test]
    fn an_edge_joins_a_sum_that_is_sent_anyway() {
        assert_eq!(sites(&[1, 2, 3], &[]), [1, 2, 3]);
        assert_eq!(sites(&[1, 2, 3], &[&[80], &[40, 80]]), [1, 1, 0]);
    }

    #[test]
    fn an_edge_joins_a_rack_that_sends_a_sum_anyway() {
        let mirrors = [Partition(2)];
        let edges = [(1, &[][..]), (3, &mirrors)]
            .map(|(usual, mirrors)| Choices { usual: Partition(usual), mirrors });
        let racks = Racks::new([1, 2, 1]);
        for (racks, site) in [(racks.relaying().unwrap(), 2), (racks, 3)] {
            let mut cover = Cover::new(4, &racks);
            cover.find(Partition(0), edges.into_iter());
            assert_eq!(cover.site(edges[1]), Partition(site));
        }
    }

    #[test]
    fn edges_meet_on_a_third_partition_only_if_that_saves_a_sum() {
        assert_eq!(sites(&[1, 2], &[&[], &[], &[], &[0, 40]]), [3, 3]);
        assert_eq!(sites(&[3, 2], &[&[], &[0]]), [3, 2]);
    }
}
