//! The leg in which each partition sends the others things that are only copied, perhaps through their racks' relays.

use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use anyhow::Result;
use bytemuck::Pod;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_wire::Way;

use super::{Flow, Frame, Kind, Leg, Made, Piece, Stream, URGENT, room_of};
use crate::workers::Workspace;

/// The bytes in one of its frames. A socket takes that whole, and sends it while the thread works on.
const FRAME_BYTES: usize = 128 << 10;

/// A slice that is written piece by piece, and that any thread can read once it is whole.
pub(crate) struct Filling<'a, T> {
    len: usize,
    /// The slice until then, and how many of its items are lacking.
    open: Mutex<(&'a mut [T], usize)>,
    whole: OnceLock<&'a [T]>,
}

impl<'a, T> Filling<'a, T> {
    pub fn new(room: &'a mut [T]) -> Self {
        let len = room.len();
        Self {
            len,
            open: Mutex::new((room, len)),
            whole: if len == 0 { (&[][..]).into() } else { OnceLock::new() },
        }
    }

    pub fn full(items: &'a [T]) -> Self {
        Self { len: items.len(), open: Mutex::default(), whole: items.into() }
    }

    pub fn whole(&self) -> Option<&'a [T]> {
        self.whole.get().copied()
    }

    /// Has `write` fill some items. Returns whether they were the last.
    pub fn fill(&self, items: Range<usize>, write: impl FnOnce(&mut [T]) -> Result<()>) -> Result<bool> {
        let (room, lacking) = &mut *lock(&self.open);
        *lacking -= items.len();
        write(&mut room[items])?;
        Ok(*lacking == 0 && self.whole.set(std::mem::take::<&mut [T]>(room)).is_ok())
    }
}

/// How something gets from its owner to another partition.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Route {
    Direct,
    /// Through that partition's relay for the owner, which must itself get all that it passes on.
    Relayed,
}

/// What is delivered.
pub(crate) trait Cargo<T>: Sync {
    /// How many of an `owner`'s items this partition sends another: its own, or as a relay.
    fn items(&self, owner: Partition, to: Partition) -> usize;

    /// How many fit into so many `bytes`.
    fn frame_items(&self, bytes: usize) -> usize {
        bytes / size_of::<T>()
    }

    /// Makes a frame. A relay has what it `held` of the owner's.
    fn put(&self, piece: &Piece, held: &[T], room: &mut [u32]) -> Made;

    /// Reads one.
    fn take(&self, piece: &Piece, frame: Frame, into: &mut [T]) -> Result<()>;
}

pub(crate) struct Delivery<'a, 'r, T, C> {
    flow: &'a Flow<'a>,
    kind: Kind,
    route: Route,
    /// By owner.
    rooms: &'a [Filling<'r, T>],
    cargo: C,
    /// It is told of each owner whose items have all come.
    then: &'a (dyn Fn(Partition) + Sync),
}

impl<'a, 'r, T: Send + Sync, C: Cargo<T>> Delivery<'a, 'r, T, C> {
    /// It fills the `rooms`, of which there is one for each owner.
    pub fn new(flow: &'a Flow, (kind, route): (Kind, Route), rooms: &'a [Filling<'r, T>], cargo: C) -> Self {
        let (replicas, delivery) = (flow.replicas, Self { flow, kind, route, rooms, cargo, then: &|_| () });
        let mut bytes = 0;
        for owner in replicas.partitions() {
            let peer = if route == Route::Direct { owner } else { replicas.next_hop(owner) };
            flow.declare(Way::In, Stream { kind, owner, peer }, rooms[owner.index()].len, URGENT);
            for (stream, items) in delivery.streams_of(owner) {
                flow.declare(Way::Out, stream, items, URGENT);
                bytes += items * size_of::<T>();
            }
        }
        flow.has_work_for(bytes / FRAME_BYTES);
        flow.offer(delivery.streams_of(replicas.mesh.me));
        delivery
    }

    /// Has `then` told of each owner whose items have all come.
    pub fn then(self, then: &'a (dyn Fn(Partition) + Sync)) -> Self {
        Self { then, ..self }
    }

    /// Those that take an owner's items on from here, with their lengths.
    fn streams_of(&self, owner: Partition) -> Vec<(Stream, usize)> {
        let replicas = self.flow.replicas;
        let peers = match self.route {
            Route::Relayed => replicas.served(owner),
            Route::Direct if owner == replicas.mesh.me => replicas.others().collect(),
            Route::Direct => Vec::new(),
        };
        let stream = |peer| (Stream { kind: self.kind, owner, peer }, self.cargo.items(owner, peer));
        peers.into_iter().map(stream).collect()
    }
}

impl<T: Send + Sync, C: Cargo<T>> Leg for Delivery<'_, '_, T, C> {
    fn has(&self, kind: Kind) -> bool {
        kind == self.kind
    }

    fn frame_items(&self, _: &Piece) -> usize {
        self.cargo.frame_items(FRAME_BYTES.min(self.flow.replicas.workers.frame_bytes))
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made> {
        Ok(self.cargo.put(piece, self.rooms[piece.stream.owner.index()].whole().unwrap_or_default(), room))
    }

    fn take(&self, _: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()> {
        let owner = piece.stream.owner;
        if self.rooms[owner.index()].fill(piece.items.clone(), |into| self.cargo.take(piece, frame, into))? {
            self.flow.offer(self.streams_of(owner));
            (self.then)(owner);
        }
        Ok(())
    }
}

/// Makes a frame of some `items` of rows that lie apart. It may begin and end within a row, which may be longer than
/// a frame.
pub(crate) fn copy_rows<'r, T: Pod>(
    room: &mut [u32],
    items: Range<usize>,
    width: usize,
    row_for: impl Fn(usize) -> &'r [T],
) -> Made {
    let frame = room_of(room, items.len());
    let (first, skipped, mut copied) = (items.start / width, items.start % width, 0u32);
    let mut copy = |to: &mut [T], from: &[T]| {
        // Most rows of one item are scales, and a call would take several times as long as their byte.
        if let ([to], [from, ..]) = (&mut *to, from) {
            (*to, copied) = (*from, copied.wrapping_add(checksum::bytes(std::slice::from_ref(from))));
        } else {
            to.copy_from_slice(&from[..to.len()]);
            copied = copied.wrapping_add(checksum::bytes(&from[..to.len()]));
        }
    };
    let (head, rest) = frame.split_at_mut(items.len().min(width - skipped));
    copy(head, &row_for(first)[skipped..]);
    rest.chunks_mut(width).zip(first + 1..).for_each(|(piece, row)| copy(piece, row_for(row)));
    Made::plain(frame, copied)
}
