//! What a stage's replicas do together.

use anyhow::Result;
use bytemuck::{Pod, Zeroable};
use stratum_base::{Partition, progress};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::checksum;
use stratum_model::twice::made_twice;

use crate::flow::{Cargo, Delivery, Filling, Flow, Frame, Kind, Made, Piece, Route, copy_rows};
use crate::generation::Generation;
use crate::mesh::Mesh;
use crate::seals::ensure_intact;
use crate::workers::Workers;

/// A stage's replicas, as one of them sees them.
#[derive(Clone, Copy)]
pub(crate) struct Replicas<'a> {
    pub mesh: &'a Mesh,
    pub workers: &'a Workers,
    pub generation: &'a Generation,
}

impl Replicas<'_> {
    pub fn partitions(self) -> impl ExactSizeIterator<Item = Partition> + Clone {
        (0..self.mesh.replicas.len() as u32).map(Partition)
    }

    pub fn others(self) -> impl Iterator<Item = Partition> {
        let me = self.mesh.me;
        self.partitions().filter(move |&other| other != me)
    }

    /// Whether the link to a partition leaves this computer.
    pub fn leaves_host(self, to: Partition) -> bool {
        self.mesh.replicas[to.index()].as_ref().is_some_and(|peer| peer.leaves_host)
    }

    /// The partition through which this one deals with an `owner`: its rack's relay, or else the owner itself.
    pub fn next_hop(self, owner: Partition) -> Partition {
        Some(self.mesh.racks.relay(self.mesh.me, owner))
            .filter(|&relay| relay != self.mesh.me)
            .unwrap_or(owner)
    }

    /// The others whose [next hop](Self::next_hop) to an `owner` is this partition.
    pub fn served(self, owner: Partition) -> Vec<Partition> {
        let Mesh { me, ref racks, .. } = *self.mesh;
        if owner == me {
            return self.others().filter(|&site| racks.relay(site, me) == site).collect();
        }
        let relays = racks.relay(me, owner) == me && !racks.are_mates(me, owner);
        racks.mates(me).map(Partition).filter(|&mate| relays && mate != me).collect()
    }

    /// Sends each other partition its `count_for` rows of `width`, which `row_for` finds, and fills `from`,
    /// which has a slice for each partition, with the rows that they send.
    ///
    /// A frame's own checksum ends with its arrival, so `arrived` then gets its contents.
    pub fn deliver<'r, T: Pod + Send + Sync>(
        self,
        width: usize,
        count_for: impl Fn(Partition) -> usize + Sync,
        row_for: impl Fn(Partition, usize) -> &'r [T] + Sync,
        from: Vec<&mut [T]>,
        arrived: impl Fn(&[T]) + Sync,
    ) -> Result<()> {
        let (flow, rooms) = (&Flow::new(self), Vec::from_iter(from.into_iter().map(Filling::new)));
        let rows = Rows { width, count_for: &count_for, row_for, arrived: &arrived };
        flow.run(&[&Delivery::new(flow, (Kind::Rows, Route::Direct), &rooms, rows)])
    }

    /// Gives each other partition one value, and returns theirs. This one's own place is zero.
    pub fn swap<T: Pod + Send + Sync>(self, values: &[T]) -> Result<Vec<T>> {
        let mut theirs = vec![T::zeroed(); values.len()];
        let others = self.partitions().map(|it| usize::from(it != self.mesh.me));
        let room = theirs.chunks_mut(1).zip(others).map(|(place, count)| &mut place[..count]).collect();
        self.deliver(1, |_| 1, |to, _| &values[to.index()..=to.index()], room, |_| ())?;

        Ok(theirs)
    }

    /// Gives each other partition a list, and returns theirs, with the checksum that those were sent with.
    pub fn swap_lists<T: Pod + Send + Sync>(self, lists: &[&[T]]) -> Result<(Vec<Vec<T>>, u32)> {
        let notes = Vec::from_iter(lists.iter().map(|list| [list.len() as u32, checksum::words(list)]));
        let notes = self.swap(&notes)?;
        let mut theirs = Vec::from_iter(notes.iter().map(|&[len, _]| vec![T::zeroed(); len as usize]));
        let room = theirs.iter_mut().map(Vec::as_mut_slice).collect();
        self.deliver(1, |to| lists[to.index()].len(), |to, at| &lists[to.index()][at..=at], room, |_| ())?;
        ensure_intact(
            theirs.iter().zip(&notes).all(|(list, &[_, sum])| checksum::words(list) == sum),
            "another partition's list",
        )?;
        Ok((theirs, notes.iter().fold(0, |total, &[_, sum]| total.wrapping_add(sum))))
    }

    /// Sends each relay a list `about` each of its outsiders, end to end, and returns what the mates send here.
    pub fn tell_relays<T: Pod + Send + Sync, I: ExactSizeIterator<Item = T>>(
        self,
        about: impl Fn(Partition) -> I,
    ) -> Result<Vec<Vec<T>>> {
        let Mesh { me, ref racks, .. } = *self.mesh;
        let lists = Vec::from_iter(self.partitions().map(|relay| {
            let owners = || racks.lanes(relay).take_while(move |_| relay != me && racks.are_mates(me, relay));
            let mut list = Vec::with_capacity(owners().map(|owner| about(owner).len()).sum());
            list.extend(owners().flat_map(&about));
            list
        }));
        Ok(self.swap_lists(&Vec::from_iter(lists.iter().map(Vec::as_slice)))?.0)
    }
}

/// The arguments of [`Replicas::deliver`].
struct Rows<'a, T, F> {
    width: usize,
    count_for: &'a (dyn Fn(Partition) -> usize + Sync),
    row_for: F,
    arrived: &'a (dyn Fn(&[T]) + Sync),
}

impl<'r, T: Pod, F: Fn(Partition, usize) -> &'r [T] + Sync> Cargo<T> for Rows<'_, T, F> {
    fn items(&self, _: Partition, to: Partition) -> usize {
        (self.count_for)(to) * self.width
    }

    fn put(&self, piece: &Piece, _: &[T], room: &mut [u32]) -> Made {
        copy_rows(room, piece.items.clone(), self.width, |row| (self.row_for)(piece.stream.peer, row))
    }

    fn take(&self, _: &Piece, frame: Frame, into: &mut [T]) -> Result<()> {
        frame.copy_to(into, self.arrived)
    }
}

/// Fails if a bit of some sums over vertices has flipped.
pub(crate) fn check_sums(blocks: &[Block]) -> Result<()> {
    ensure_intact(progress::bounded(|| binned::are_intact(blocks)), "a sum over vertices")
}

/// Adds to `sums` what `add` puts into empty ones. It does that twice, as what it works in has no checksums.
pub(crate) fn add_twice(sums: &mut [Block], mut add: impl FnMut(&mut [Block]) -> Result<()>) -> Result<()> {
    let blocks = sums.len();
    let make = || {
        let mut own = vec![Block::zeroed(); blocks];
        add(&mut own).map(|()| own)
    };
    made_twice("a tile's share of a sum", make, |own| binned::merge(sums, own))
}

/// Cuts consecutive slices of the given lengths from the start of `all`.
pub(crate) fn split<T>(mut all: &mut [T], lengths: impl Iterator<Item = usize>) -> Vec<&mut [T]> {
    lengths.map(|length| all.split_off_mut(..length).expect("the lengths fit")).collect()
}
