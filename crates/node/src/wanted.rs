//! Delta coding of the columns that owners want. Few of them change from one layer to the next.

use std::io;

use stratum_kernels::packing::flips;
use stratum_kernels::{Pages, checksum};
use stratum_model::twice::digest;

use crate::all_to_all::{FrameId, Made};
use crate::collective::{DELIVERY_BYTES, by_round};
use crate::exchange::Exchange;
use crate::legs::Leg;
use crate::seals::{Checksum, ensure_intact};

/// A frame begins with a digest of its rows. A sum of them would miss a flip that had moved to another byte.
const DIGEST_BYTES: usize = size_of::<u64>();

/// The columns that this node's vertices wanted last. Other partitions still have them if nothing has been told since.
#[derive(Default)]
pub(crate) struct LastWanted {
    bits: Pages<u32>,
    /// When that exchange ended: its generation, the all-to-alls until then, and whether it was against the edges.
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
        (
            generation.number,
            generation.all_to_alls.load(std::sync::atomic::Ordering::SeqCst),
            self.edges.reversed,
        )
    }

    /// The leg in which owners tell how their `wanted` columns differ from those `before`. It brings `told` up to date,
    /// and adds to `checksum`.
    pub fn telling_flips<'l>(
        &'l self,
        [wanted, before]: [&'l [u32]; 2],
        told: &'l mut [&mut [u32]],
        checksum: &'l Checksum,
    ) -> Leg<'l> {
        let (words, room) = (self.width.div_ceil(32), self.replicas.workers.frame_bytes - DIGEST_BYTES);
        let frame_rows = (DELIVERY_BYTES.min(room) / flips::most_bytes(words)).max(1);
        let awaited = move |from| self.routes().awaited(from, 0..self.part.owned_rows()).chunks(frame_rows);
        Leg::new(
            move |to| awaited(to).len(),
            move |buffers, FrameId { partition, round }| {
                let (frame, mut len, mut all) = (buffers.frame_of::<u8>(room), DIGEST_BYTES, 0);
                for sum in awaited(partition).nth(round).unwrap_or_default() {
                    let [row, before] = [wanted, before].map(|bits| &bits[sum.row() * words..][..words]);
                    len += flips::put(&mut frame[len..], row, before);
                    all = digest(all, row);
                }
                frame[..DIGEST_BYTES].copy_from_slice(&all.to_le_bytes());
                Made::sealed(&frame[..len])
            },
            by_round(self.replicas.first_hand(told), frame_rows * words),
            move |workspace, mut from, turns| {
                for turn in turns {
                    let rows = &mut *from[turn.partition.index()];
                    let room = workspace.buffers.frame_of(room);
                    let Some(len) = turn.receive_rows(room, rows.len() / words)? else { continue };
                    let (theirs, mut frame) = room[..len].split_at(DIGEST_BYTES.min(len));
                    let read = rows.chunks_exact_mut(words).try_for_each(|row| flips::take(&mut frame, row));
                    checksum.add(checksum::bytes(rows));
                    let found = rows.chunks_exact(words).fold(0, digest);
                    ensure_intact(
                        read.is_some() && theirs == found.to_le_bytes(),
                        "the columns that neighbours want",
                    )?;
                }
                Ok(())
            },
        )
    }
}
