//! Delta coding of the columns that owners want. Few of them change from one layer to the next.

use std::io;

use anyhow::Result;
use stratum_base::Partition;
use stratum_kernels::packing::flips;
use stratum_kernels::{Pages, checksum};
use stratum_model::twice::digest;

use super::Exchange;
use super::gather::Routing;
use super::requests::Told;
use crate::flow::{Cargo, Frame, Made, Piece};
use crate::seals::ensure_intact;

/// A frame begins with a digest of its rows. A sum of them would miss a flip that had moved to another byte.
const DIGEST_BYTES: usize = size_of::<u64>();

/// The columns that this node's vertices wanted last. Other partitions still have them if nothing has been told since.
#[derive(Default)]
pub(crate) struct LastWanted {
    bits: Pages<u32>,
    /// When that exchange ended: its generation, the flows until then, and whether it was against the edges.
    moment: Option<(u64, u64, bool)>,
}

impl LastWanted {
    pub fn new(words: usize) -> io::Result<Self> {
        Ok(Self { bits: if words > 0 { Pages::resident(words)? } else { Pages::default() }, moment: None })
    }

    /// Those of the exchange just before this one, if there was one like it.
    pub fn before(&self, exchange: &Exchange) -> Option<&[u32]> {
        (self.moment == Some(exchange.moment())).then_some(&self.bits)
    }

    /// Takes those of an exchange that has just ended.
    pub fn keep(&mut self, exchange: &Exchange) {
        let Some(wanted) = exchange.wanted else { return };
        let words = exchange.part.owned_rows() * exchange.width.div_ceil(32);
        self.bits[..words].copy_from_slice(&wanted[..words]);
        self.moment = Some(exchange.moment());
    }
}

impl Exchange<'_> {
    fn moment(&self) -> (u64, u64, bool) {
        let generation = self.replicas.generation;
        (generation.number, generation.flows.load(std::sync::atomic::Ordering::SeqCst), self.edges.reversed)
    }
}

/// The columns that the owned rows want. Owners send them as their differences from those `before`, if there are any,
/// and relays pass them on whole.
pub(super) struct Flips<'a> {
    pub whole: Told<'a, u32>,
    pub before: Option<&'a [u32]>,
}

impl Cargo<u32> for Flips<'_> {
    fn items(&self, owner: Partition, to: Partition) -> usize {
        self.whole.items(owner, to)
    }

    /// A frame has whole rows.
    fn frame_items(&self, bytes: usize) -> usize {
        let words = self.whole.width;
        ((bytes - DIGEST_BYTES) / flips::most_bytes(words)).max(1) * words
    }

    fn put(&self, piece @ Piece { stream, items }: &Piece, held: &[u32], room: &mut [u32]) -> Made {
        let Told { exchange, owned, width: words, .. } = self.whole;
        let Some(before) = self.before.filter(|_| stream.owner == exchange.part.me) else {
            return self.whole.put(piece, held, room);
        };
        let sums = exchange.awaited(stream.owner, stream.peer, exchange.rows_for(stream.owner));
        let (frame, mut len, mut all) = (bytemuck::cast_slice_mut::<_, u8>(room), DIGEST_BYTES, 0);
        for sum in &sums[items.start / words..items.end / words] {
            let [row, before] = [owned, before].map(|bits| &bits[sum.row() * words..][..words]);
            len += flips::put(&mut frame[len..], row, before);
            all = digest(all, row);
        }
        frame[..DIGEST_BYTES].copy_from_slice(&all.to_le_bytes());
        Made::sealed(&frame[..len])
    }

    fn take(&self, piece: &Piece, frame: Frame, rows: &mut [u32]) -> Result<()> {
        if self.before.is_none() || piece.stream.owner != piece.stream.peer {
            return self.whole.take(piece, frame, rows);
        }
        let (words, bytes) = (self.whole.width, frame.bytes());
        let (theirs, mut frame) = bytes.split_at(DIGEST_BYTES.min(bytes.len()));
        let read = rows.chunks_exact_mut(words).try_for_each(|row| flips::take(&mut frame, row));
        self.whole.checksum.add(checksum::bytes(rows));
        let found = rows.chunks_exact(words).fold(0, digest);
        ensure_intact(read.is_some() && theirs == found.to_le_bytes(), "the columns that neighbours want")
    }
}
