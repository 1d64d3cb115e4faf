//! A frame in a node's hands: its tag, and what guards it before the link's checksum does and afterwards.

use anyhow::{Context, Result, ensure};
use bytemuck::Pod;
use stratum_base::Partition;
use stratum_kernels::checksum;
use stratum_kernels::packing::Unpacker;
use stratum_plan::MOST_LANES;
use stratum_wire::{Incoming, Outgoing};

use crate::seals::ensure_intact;

const ITEM_BITS: u32 = 20;
const STREAM_BITS: u32 = 12;

/// The most items in a frame.
pub(super) const MOST_ITEMS: usize = (1 << ITEM_BITS) - 1;

const _: () = assert!(8 * (MOST_LANES + 1) <= 1 << STREAM_BITS, "each kind may have a stream in each lane");

/// What a frame holds: the next so many items of one of its link's streams.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Tag {
    pub stream: usize,
    pub items: usize,
}

impl Tag {
    /// The tag also names its flow, and the frame's `place` on its link. So one that is repeated, lost or out of
    /// order shows.
    pub fn encode(self, flow: u64, place: usize) -> u64 {
        let moment = (flow << 16).wrapping_add(place as u64);
        (moment << STREAM_BITS | self.stream as u64) << ITEM_BITS | self.items as u64
    }

    pub fn decode(tag: u64, flow: u64, place: usize) -> Option<Self> {
        let found = Self {
            stream: (tag >> ITEM_BITS) as usize % (1 << STREAM_BITS),
            items: tag as usize & MOST_ITEMS,
        };
        (found.encode(flow, place) == tag).then_some(found)
    }
}

/// The start of a buffer, as `len` of any plain type.
pub(crate) fn room_of<T: Pod>(room: &mut [u32], len: usize) -> &mut [T] {
    let bytes: &mut [u8] = bytemuck::cast_slice_mut(room);
    bytemuck::cast_slice_mut(&mut bytes[..len * size_of::<T>()])
}

/// A frame at the start of a buffer. The default is empty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Made {
    pub bytes: usize,
    checksum: Option<u32>,
}

impl Made {
    /// One that carries checksums of its own, which its receiver checks.
    pub fn sealed<T>(frame: &[T]) -> Self {
        Self { bytes: size_of_val(frame), checksum: None }
    }

    /// One whose [bytes](checksum::bytes) must have this `checksum` until the link's takes over.
    pub fn plain<T>(frame: &[T], checksum: u32) -> Self {
        Self { bytes: size_of_val(frame), checksum: Some(checksum) }
    }

    pub(super) fn seal(self, tag: u64, room: &mut [u32]) -> Result<Outgoing> {
        let payload = room_of(room, self.bytes);
        let outgoing = Outgoing::new(tag, payload)?;
        ensure_intact(self.checksum.is_none_or(|it| it == checksum::bytes(payload)), "a frame to be sent")?;
        Ok(outgoing)
    }
}

/// A frame that has arrived whole.
pub(crate) struct Frame<'a> {
    pub(super) from: Partition,
    pub(super) room: &'a mut [u32],
    pub(super) bytes: usize,
    pub(super) incoming: Incoming,
}

impl<'a> Frame<'a> {
    fn of_length<T: Pod>(&mut self, len: usize) -> Result<&[T]> {
        let (Self { from, bytes, .. }, due) = (&*self, len * size_of::<T>());
        ensure!(*bytes == due, "partition {from} sent {bytes} bytes in place of {due}");
        Ok(room_of(self.room, len))
    }

    fn verify<T: Pod>(incoming: &Incoming, items: &[T]) -> Result<()> {
        ensure_intact(incoming.vouches_for(bytemuck::cast_slice(items)), "a frame that had arrived")
    }

    /// Gives its `len` items to `read`. The link's checksum guards them until then.
    pub fn read<T: Pod>(mut self, len: usize, read: impl FnOnce(&[T]) -> Result<()>) -> Result<()> {
        let incoming = std::mem::take(&mut self.incoming);
        let items = self.of_length(len)?;
        read(items).and_then(|()| Self::verify(&incoming, items))
    }

    /// Fills `into`, and gives that to `arrived`. The link's checksum guards it until then.
    pub fn copy_to<T: Pod>(mut self, into: &mut [T], arrived: impl FnOnce(&[T])) -> Result<()> {
        into.copy_from_slice(self.of_length(into.len())?);
        arrived(into);
        Self::verify(&self.incoming, into)
    }

    /// The bytes of one that carries a checksum of its own.
    pub fn bytes(self) -> &'a [u8] {
        room_of(self.room, self.bytes)
    }

    /// The reader of a packed one, and the checksum that it carries.
    pub fn packed(self) -> Result<(Unpacker<'a>, i64)> {
        Unpacker::new(&mut self.room[..self.bytes / size_of::<u32>()]).context("a packed frame lacks its end")
    }
}
