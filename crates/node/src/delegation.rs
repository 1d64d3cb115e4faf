//! Edges whose source has listed mirrors, and that are summed away from their destination.
//!
//! Only the destination's owner knows where they are summed, and the partition that sums one may own neither of
//! its ends. So at the start of each generation, owners send those edges to their sites. No row is among them.

use anyhow::{Result, ensure};
use stratum_base::Partition;
use stratum_graph::Meta;
use stratum_kernels::checksum;
use stratum_plan::delegated_edge_words;

use crate::collective::{Replicas, split};
use crate::routes::Term;
use crate::seals::ensure_intact;

/// One such edge.
pub(crate) struct Delegated<'a> {
    /// Its destination's position when tiles are sorted by owner.
    pub position: u32,
    /// Its source travels as a vertex's id.
    pub term: Term,
    pub attr: &'a [f32],
}

/// The edges that one partition hands out in one direction.
#[derive(Hash)]
pub(crate) struct Delegation {
    /// For each site, its edges by destination.
    by_site: Vec<Vec<u32>>,
    edge_words: usize,
}

impl Delegation {
    pub fn new(meta: &Meta, partitions: usize) -> Self {
        Self { by_site: vec![Vec::new(); partitions], edge_words: delegated_edge_words(meta) }
    }

    pub fn push(&mut self, site: Partition, Delegated { position, term, attr }: Delegated) {
        let (words, end) = (&mut self.by_site[site.index()], self.edge_words - attr.len());
        words.extend(&[position, term.source, term.weight.to_bits(), term.edge_type.into()][..end]);
        words.extend_from_slice(bytemuck::cast_slice(attr));
    }

    /// Adds the edges to `later` destinations.
    pub fn append(&mut self, later: Self) {
        self.by_site.iter_mut().zip(later.by_site).for_each(|(words, more)| words.extend(more));
    }

    /// Frees what room is left over, and returns the number of edges.
    pub fn close(&mut self) -> usize {
        self.by_site.iter_mut().for_each(Vec::shrink_to_fit);
        self.by_site.iter().map(Vec::len).sum::<usize>() / self.edge_words
    }

    /// Sends these, and returns the `planned` edges that the other partitions send here, by destination.
    pub fn swap(&self, replicas: Replicas, planned: u64) -> Result<Vec<u32>> {
        let summary = |words: &Vec<u32>| [words.len() as u64, checksum::words(words).into()];
        let (ours, me) = (Vec::from_iter(self.by_site.iter().map(summary)), replicas.mesh.me);
        let mut theirs = vec![[0u64; 2]; ours.len()];
        let room = theirs.iter_mut().zip(replicas.partitions());
        let room = room.map(|(summary, from)| &mut summary[..if from == me { 0 } else { 2 }]).collect();
        replicas.deliver(2, |_| 1, |to, _| &ours[to.index()][..], room, |_| ())?;

        let found = theirs.iter().map(|[words, _]| words).sum::<u64>() / self.edge_words as u64;
        ensure!(found == planned, "partition {me} is sent {found} edges to sum, not {planned}");
        let mut words = vec![0; planned as usize * self.edge_words];
        replicas.deliver(
            1,
            |to| self.by_site[to.index()].len(),
            |to, at| &self.by_site[to.index()][at..=at],
            split(&mut words, theirs.iter().map(|&[words, _]| words as usize)),
            |_| (),
        )?;
        let due = theirs.iter().fold(0u32, |sum, &[_, checksum]| sum.wrapping_add(checksum as u32));
        ensure_intact(checksum::words(&words) == due, "the edges that other partitions sent")?;
        Ok(words)
    }

    /// Replaces each source in what [`swap`](Self::swap) returned by its local row.
    pub fn rename_sources(meta: &Meta, words: &mut [u32], row_of: impl Fn(u32) -> u32) {
        words.chunks_exact_mut(delegated_edge_words(meta)).for_each(|edge| edge[1] = row_of(edge[1]));
    }

    /// The edges in what [`swap`](Self::swap) returned.
    pub fn read<'a>(
        meta: &Meta,
        words: &'a [u32],
    ) -> impl DoubleEndedIterator<Item = Delegated<'a>> + use<'a> {
        let features = meta.edge_features;
        words.chunks_exact(delegated_edge_words(meta)).map(move |edge| {
            let (edge, attr) = edge.split_at(edge.len() - features);
            let [weight, edge_type] = [2, 3].map(|at| edge.get(at).copied().unwrap_or(0));
            let term = Term { source: edge[1], weight: f32::from_bits(weight), edge_type: edge_type as u16 };
            Delegated { position: edge[0], term, attr: bytemuck::cast_slice(attr) }
        })
    }
}
