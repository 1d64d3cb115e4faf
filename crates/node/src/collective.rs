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
const DELIVERY_BYTES: usize = 128 << 10;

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
        self.all_to_all(&[self.delivery(width, count_for, row_for, from, arrived)])
    }

    /// The leg that does that.
    pub fn delivery<'l, 'r, T: Pod + Send + Sync>(
        self,
        width: usize,
        count_for: impl Fn(Partition) -> usize,
        row_for: impl Fn(Partition, usize) -> &'r [T] + Sync + 'l,
        from: Vec<&'l mut [T]>,
        arrived: impl Fn(&[T]) + Sync + 'l,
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

    /// Makes `blocks` the sum of every replica's. Each adds up one share, and then gives it to the others.
    pub fn all_reduce(self, blocks: &mut [Block]) -> Result<()> {
        check_sums(blocks)?;
        let (count, total) = (self.mesh.replicas.len(), blocks.len());
        let mut shares = split(blocks, (0..count).map(|p| total * (p + 1) / count - total * p / count));
        let own = std::mem::take(&mut shares[self.mesh.me.index()]);
        let frame_blocks = self.workers.frame_bytes / size_of::<Block>();
        self.all_to_all(&[Leg::new(
            |to| shares[to.index()].len().div_ceil(frame_blocks),
            |buffers, FrameId { partition, round }| {
                let theirs = shares[partition.index()].chunks(frame_blocks).nth(round).unwrap_or_default();
                buffers.frame_of(theirs.len()).copy_from_slice(theirs);
                Made::sealed(theirs)
            },
            own.chunks_mut(frame_blocks),
            |Workspace { buffers, .. }, own, turns| {
                for turn in turns {
                    let theirs = buffers.frame_of(own.len());
                    turn.receive(theirs, |theirs| binned::merge(own, theirs))?;
                }
                Ok(())
            },
        )])?;
        // Merging trusts a block's level, so those that were sent are checked too.
        shares.iter().chain([&own]).try_for_each(|share| check_sums(share))?;
        self.deliver(1, |_| own.len(), |_, block| &own[block..=block], shares, |_| ())?;
        check_sums(blocks)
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
fn by_round<T>(mut all: Vec<&mut [T]>, length: usize) -> impl ExactSizeIterator<Item = Vec<&mut [T]>> {
    let rounds = all.iter().map(|slice| slice.len().div_ceil(length)).max().unwrap_or(0);
    (0..rounds)
        .map(move |_| all.iter_mut().flat_map(|rest| rest.split_off_mut(..length.min(rest.len()))).collect())
}

/// Cuts consecutive slices of the given lengths from the start of `all`.
pub(crate) fn split<T>(mut all: &mut [T], lengths: impl Iterator<Item = usize>) -> Vec<&mut [T]> {
    lengths.map(|length| all.split_off_mut(..length).expect("the lengths fit")).collect()
}
