//! Sorts an evaluation's scores across the last stage's replicas, for [the areas under curves](stratum_model::curves).

use std::io;
use std::sync::Mutex;

use anyhow::Result;
use bytemuck::{Pod, Zeroable};
use stratum_base::{lock, progress};
use stratum_kernels::{Pages, checksum};
use stratum_model::curves::{Areas, Curves, Key, Start};
use stratum_model::twice::{digest, twice};

use crate::collective::split;
use crate::fetch::Peers;
use crate::seals::ensure_intact;

/// The keys of the owned tiles, and room for one range of all replicas'.
pub(crate) struct Sorter {
    pub curves: Curves,
    own: Mutex<Keys>,
    range: Pages<Key>,
}

struct Keys {
    room: Pages<Key>,
    len: usize,
    checksum: u32,
}

/// What goes ahead of a replica's keys of a range.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    start: Start,
    len: u64,
    checksum: u64,
}

impl Sorter {
    pub fn new(curves: Curves, tiles: u64, replicas: u32) -> io::Result<Self> {
        let own = Keys { room: Pages::new(curves.most_keys(tiles) as usize)?, len: 0, checksum: 0 };
        let range = Pages::new(curves.most_in_range(replicas.into()) as usize)?;
        Ok(Self { curves, own: Mutex::new(own), range })
    }

    /// Forgets the last evaluation's keys.
    pub fn clear(&mut self) {
        let own = &mut *lock(&self.own);
        (own.len, own.checksum) = (0, 0);
    }

    pub fn add(&self, keys: &[Key]) {
        let (more, own) = (checksum::words(keys), &mut *lock(&self.own));
        own.room[own.len..][..keys.len()].copy_from_slice(keys);
        (own.len, own.checksum) = (own.len + keys.len(), own.checksum.wrapping_add(more));
    }

    /// The areas of all replicas' keys.
    pub fn areas(&mut self, peers: Peers) -> Result<Vec<Areas>> {
        let (curves, Keys { room, len, checksum }) = (self.curves, &mut *lock(&self.own));
        let keys = &mut room[..*len];
        let areas = if curves.is_empty() || peers.replicas.partitions().len() == 1 {
            progress::bounded(|| swept_twice(|| curves.sweep_all(keys)))?
        } else {
            progress::bounded(|| keys.sort_unstable());
            let own = sweep_own_range(peers, curves, keys, &mut self.range)?;
            gather(peers, &own)?
        };
        ensure_intact(checksum::words(keys) == *checksum, "the held-out scores")?;
        Ok(areas)
    }
}

fn swept_twice(mut sweep: impl FnMut() -> Vec<Areas>) -> Result<Vec<Areas>> {
    let mut areas = Vec::new();
    twice("the areas under curves", |_| {
        drop(std::mem::take(&mut areas));
        areas = sweep();
        Ok(digest(0, &areas))
    })?;
    Ok(areas)
}

/// Every replica's list, end to end.
pub(crate) fn gather<T: Pod + Send + Sync>(peers: Peers, own: &[T]) -> Result<Vec<T>> {
    let mut lists = peers.swap_lists(&vec![own; peers.replicas.partitions().len()])?;
    lists[peers.part.me.index()] = own.to_vec();
    Ok(lists.concat())
}

/// Agrees on the ranges, sends each one's `keys` to its replica, and sweeps what arrives in `room`.
fn sweep_own_range(peers: Peers, curves: Curves, keys: &[Key], room: &mut [Key]) -> Result<Vec<Areas>> {
    let (replicas, me) = (peers.replicas.partitions().len(), peers.part.me.index());
    let first_ranks = Curves::first_ranks(gather(peers, &curves.samples(keys, replicas as u64))?, replicas);
    let mut shares = curves.cut(keys, &first_ranks);
    shares.resize(replicas, Default::default());
    let ours = Vec::from_iter(shares.iter().map(|&(start, keys)| {
        [Header { start, len: keys.len() as u64, checksum: checksum::words(keys).into() }]
    }));
    let mut headers = peers.swap_lists(&Vec::from_iter(ours.iter().map(|header| &header[..])))?;
    headers[me] = ours[me].to_vec();
    let headers = headers.concat();

    let lengths = || headers.iter().map(|header| header.len as usize);
    ensure_intact(lengths().sum::<usize>() <= room.len(), "the held-out scores")?;
    let range = &mut room[..lengths().sum()];
    let mut from = split(range, lengths());
    std::mem::take(&mut from[me]).copy_from_slice(shares[me].1);
    let share = |to: stratum_base::Partition| shares[to.index()].1;
    peers.replicas.deliver(1, |to| share(to).len(), |to, at| &share(to)[at..=at], from, |_| ())?;

    progress::bounded(|| range.sort_unstable());
    let start = headers.iter().map(|header| header.start).fold(Start::default(), Start::merge);
    let areas =
        swept_twice(|| first_ranks.get(me).map_or(Vec::new(), |&first| curves.sweep(first, start, range)))?;
    let expected = headers.iter().fold(0u32, |sum, header| sum.wrapping_add(header.checksum as u32));
    ensure_intact(checksum::words(range) == expected, "the held-out scores")?;
    Ok(areas)
}
