//! Adds up the replicas' sums over vertices, such as the loss and the weights' gradients.
//!
//! Each replica adds up one share of the blocks, and then gives the result to the others. A rack's relay for that
//! replica adds up the rack's part first, and passes the result on.

use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use bytemuck::Pod;
use stratum_base::{Partition, lock};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::checksum;
use stratum_wire::Way;

use crate::collective::{Replicas, check_sums, split};
use crate::flow::{
    Cargo, Delivery, Filling, Flow, Frame, Kind, Leg, Made, Piece, Position, Route, Stream, URGENT, room_of,
};
use crate::seals::Checksum;
use crate::workers::Workspace;

/// The leg that takes each share to the replica that adds it up.
pub(crate) struct Merging<'a, 'b> {
    flow: &'a Flow<'a>,
    /// By owner, with how many blocks have yet to be added to it.
    shares: Vec<Mutex<(&'b mut [Block], usize)>>,
}

impl<'a, 'b> Merging<'a, 'b> {
    /// It leaves this replica's share of the `blocks` with the sum of all replicas'.
    pub fn new(flow: &'a Flow<'a>, blocks: &'b mut [Block], position: Position) -> Self {
        let replicas = flow.replicas;
        let all = 0..blocks.len();
        let shares =
            split(blocks, replicas.partitions().map(|owner| replicas.share_of(owner, all.clone()).len()));
        let shares = replicas.partitions().zip(shares).map(|(owner, share)| {
            let (stream, senders) =
                (|peer| Stream { kind: Kind::Blocks, owner, peer }, replicas.served(owner));
            senders.iter().for_each(|&peer| flow.declare(Way::In, stream(peer), share.len(), position));
            flow.declare(Way::Out, stream(replicas.next_hop(owner)), share.len(), position);
            flow.offer(senders.is_empty().then(|| (stream(replicas.next_hop(owner)), share.len())));
            flow.has_work_for(size_of_val(share) / replicas.workers.frame_bytes);
            let lacking = senders.len() * share.len();
            Mutex::new((share, lacking))
        });
        Self { flow, shares: shares.collect() }
    }
}

impl Leg for Merging<'_, '_> {
    fn has(&self, kind: Kind) -> bool {
        kind == Kind::Blocks
    }

    fn frame_items(&self, _: &Piece) -> usize {
        self.flow.replicas.workers.frame_bytes / size_of::<Block>()
    }

    fn make(&self, _: &mut Workspace, Piece { stream, items }: &Piece, room: &mut [u32]) -> Result<Made> {
        let frame = room_of(room, items.len());
        frame.copy_from_slice(&lock(&self.shares[stream.owner.index()]).0[items.clone()]);
        Ok(Made::sealed(frame))
    }

    fn take(&self, _: &mut Workspace, Piece { stream, items }: &Piece, frame: Frame) -> Result<()> {
        frame.read(items.len(), |theirs| {
            let (share, lacking) = &mut *lock(&self.shares[stream.owner.index()]);
            binned::merge(&mut share[items.clone()], theirs);
            *lacking -= items.len();
            let onward = Stream { peer: self.flow.replicas.next_hop(stream.owner), ..*stream };
            self.flow.offer((*lacking == 0).then_some((onward, share.len())));
            Ok(())
        })
    }
}

/// A replica's share of a result, for all the others.
struct Broadcast<'a, T> {
    me: Partition,
    own: &'a [T],
    lengths: Vec<usize>,
    /// Of the words that arrive.
    checksum: &'a Checksum,
}

impl<T: Pod + Sync> Cargo<T> for Broadcast<'_, T> {
    fn items(&self, owner: Partition, _: Partition) -> usize {
        self.lengths[owner.index()]
    }

    fn put(&self, Piece { stream, items }: &Piece, held: &[T], room: &mut [u32]) -> Made {
        let (frame, all) =
            (room_of(room, items.len()), if stream.owner == self.me { self.own } else { held });
        frame.copy_from_slice(&all[items.clone()]);
        Made::plain(frame, checksum::bytes(&all[items.clone()]))
    }

    fn take(&self, _: &Piece, frame: Frame, into: &mut [T]) -> Result<()> {
        frame.copy_to(into, |arrived| self.checksum.add(checksum::words(arrived)))
    }
}

impl Replicas<'_> {
    /// Those of some `blocks` that a replica adds up.
    pub fn share_of(self, owner: Partition, blocks: Range<usize>) -> Range<usize> {
        let [start, end] =
            [0, 1].map(|past| blocks.len() * (owner.index() + past) / self.mesh.replicas.len());
        blocks.start + start..blocks.start + end
    }

    /// Makes `blocks` the sum of every replica's.
    pub fn all_reduce(self, blocks: &mut [Block]) -> Result<()> {
        self.reduce_shares(blocks)?;
        let all = 0..blocks.len();
        self.broadcast(split(
            blocks,
            self.partitions().map(|owner| self.share_of(owner, all.clone()).len()),
        ))?;
        check_sums(blocks)
    }

    /// The same for this replica's [share](Self::share_of) alone.
    pub fn reduce_shares(self, blocks: &mut [Block]) -> Result<()> {
        check_sums(blocks)?;
        let flow = &Flow::new(self);
        flow.run(&[&Merging::new(flow, blocks, URGENT)])?;
        // Merging trusts a block's level, so those that were sent are checked too.
        check_sums(blocks)
    }

    /// Gives the others this replica's one of the `shares`, and fills theirs. Returns the checksum of those.
    pub fn broadcast<T: Pod + Send + Sync>(self, mut shares: Vec<&mut [T]>) -> Result<u32> {
        let (me, lengths) = (self.mesh.me, shares.iter().map(|share| share.len()).collect());
        let (own, flow, checksum) =
            (std::mem::take(&mut shares[me.index()]), &Flow::new(self), Checksum::default());
        let rooms = Vec::from_iter(shares.into_iter().map(Filling::new));
        let cargo = Broadcast { me, own, lengths, checksum: &checksum };
        flow.run(&[&Delivery::new(flow, (Kind::Rows, Route::Relayed), &rooms, cargo)])?;
        Ok(checksum.total())
    }
}
