//! What a stage's replicas do together.

use anyhow::Result;
use bytemuck::{Pod, Zeroable};
use stratum_base::{Partition, progress};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::checksum;
use stratum_model::twice::made_twice;

use crate::all_to_all::{FrameId, Made};
use crate::generation::Generation;
use crate::legs::Leg;
use crate::mesh::Mesh;
use crate::seals::ensure_intact;
use crate::workers::{Workers, Workspace};

/// The bytes in a frame of rows that are only copied. A socket takes one whole, and sends it while the thread works on.
pub(crate) const DELIVERY_BYTES: usize = 128 << 10;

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
        self.all_to_all(&[self.delivery(width, count_for, &row_for, from, &arrived)])
    }

    /// The leg that does that.
    pub fn delivery<'l, 'r, T: Pod + Send + Sync>(
        self,
        width: usize,
        count_for: impl Fn(Partition) -> usize,
        row_for: impl Fn(Partition, usize) -> &'r [T] + Send + Sync + 'l,
        from: Vec<&'l mut [T]>,
        arrived: impl Fn(&[T]) + Send + Sync + 'l,
    ) -> Leg<'l> {
        // A frame may begin and end within a row, which may be longer than a frame.
        let most = DELIVERY_BYTES.min(self.workers.frame_bytes) / size_of::<T>();
        let items = Vec::from_iter(self.partitions().map(|to| count_for(to) * width));
        let rounds_to = Vec::from_iter(items.iter().map(|items| items.div_ceil(most)));
        Leg::new(
            move |to| rounds_to[to.index()],
            move |buffers, FrameId { partition, round }| {
                let first = round * most;
                let frame = buffers.frame_of(most.min(items[partition.index()] - first));
                let (mut row, skipped, mut copied) = (first / width, first % width, 0u32);
                let mut copy = |to: &mut [T], from: &[T]| {
                    to.copy_from_slice(&from[..to.len()]);
                    copied = copied.wrapping_add(checksum::bytes(&from[..to.len()]));
                };
                let (head, rest) = frame.split_at_mut(frame.len().min(width - skipped));
                copy(head, &row_for(partition, row)[skipped..]);
                for piece in rest.chunks_mut(width) {
                    row += 1;
                    copy(piece, row_for(partition, row));
                }
                Made::plain(frame, copied)
            },
            by_round(from, most),
            move |_, mut from, turns| {
                for turn in turns {
                    let frame = &mut *from[turn.partition.index()];
                    turn.receive(frame, &arrived)?;
                }
                Ok(())
            },
        )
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

    /// Makes `blocks` the sum of every replica's. Each adds up one share, and then gives it to the others. A rack's
    /// relay for that replica adds up the rack's part first, and passes the share on.
    pub fn all_reduce(self, blocks: &mut [Block]) -> Result<()> {
        check_sums(blocks)?;
        let (count, total) = (self.mesh.replicas.len(), blocks.len());
        let length = |owner: Partition| total * (owner.index() + 1) / count - total * owner.index() / count;
        let mut shares = split(blocks, self.partitions().map(length));
        let own = std::mem::take(&mut shares[self.mesh.me.index()]);
        let to_relays = self.by_lane(&mut shares).map(|(sum, parts)| self.merging(parts, sum));
        self.all_to_all(&Vec::from_iter(
            to_relays.map(|leg| leg.only_from(move |other| self.is_mate(other))),
        ))?;
        let to_owners = self.merging(self.first_hand(&mut shares), own);
        self.all_to_all(&[to_owners.only_from(move |site| self.is_dealt_with_by(site))])?;
        // Merging trusts a block's level, so those that were sent are checked too.
        shares.iter().chain([&own]).try_for_each(|share| check_sums(share))?;
        self.deliver(
            1,
            |to| if self.is_dealt_with_by(to) { own.len() } else { 0 },
            |_, block| &own[block..=block],
            self.first_hand(&mut shares),
            |_| (),
        )?;
        self.all_to_all(&self.passing_on(1, &mut shares, |owner, _| (length(owner), |block| block), |_| ()))?;
        check_sums(blocks)
    }

    /// The leg that sends each partition its one of the `parts`, and adds what comes to `sum`.
    fn merging<'l>(self, parts: Vec<&'l mut [Block]>, sum: &'l mut [Block]) -> Leg<'l> {
        let frame_blocks = self.workers.frame_bytes / size_of::<Block>();
        let rounds_to = Vec::from_iter(parts.iter().map(|part| part.len().div_ceil(frame_blocks)));
        Leg::new(
            move |to| rounds_to[to.index()],
            move |buffers, FrameId { partition, round }| {
                let theirs = parts[partition.index()].chunks(frame_blocks).nth(round).unwrap_or_default();
                buffers.frame_of(theirs.len()).copy_from_slice(theirs);
                Made::sealed(theirs)
            },
            sum.chunks_mut(frame_blocks),
            |Workspace { buffers, .. }, sum, turns| {
                for turn in turns {
                    let theirs = buffers.frame_of(sum.len());
                    turn.receive(theirs, |theirs| binned::merge(sum, theirs))?;
                }
                Ok(())
            },
        )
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

/// Deals each partition's slice out to rounds, `length` at a time. A round has a part of each, which may be empty.
pub(crate) fn by_round<T>(
    mut all: Vec<&mut [T]>,
    length: usize,
) -> impl ExactSizeIterator<Item = Vec<&mut [T]>> {
    let rounds = all.iter().map(|slice| slice.len().div_ceil(length)).max().unwrap_or(0);
    (0..rounds)
        .map(move |_| all.iter_mut().flat_map(|rest| rest.split_off_mut(..length.min(rest.len()))).collect())
}

/// Cuts consecutive slices of the given lengths from the start of `all`.
pub(crate) fn split<T>(mut all: &mut [T], lengths: impl Iterator<Item = usize>) -> Vec<&mut [T]> {
    lengths.map(|length| all.split_off_mut(..length).expect("the lengths fit")).collect()
}
