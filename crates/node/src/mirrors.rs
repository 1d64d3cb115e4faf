//! The end of an exchange: owners send their hubs' finished rows to the partitions that mirror them.

use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::packing::Unpacker;

use crate::all_to_all::{FrameId, Made};
use crate::exchange::Exchange;
use crate::part::Part;
use crate::seals::{Blocks, ensure_intact, seal_of};
use crate::workers::Workspace;

/// Mirrors are far fewer than partial sums. Their rounds are this many times smaller, so that every thread has some.
const SMALLER_ROUNDS: usize = 4;

/// A block of mirrors whose rows are arriving, perhaps from several partitions.
struct Arriving<'m> {
    block: Blocks<'m>,
    rows_lacking: usize,
    checksum: u32,
}

impl Arriving<'_> {
    /// Reads some of its rows from a frame, and returns their checksum.
    fn fill(&mut self, rows: Range<usize>, width: usize, frame: &mut Unpacker) -> Result<u32> {
        self.block.unseal()?;
        self.rows_lacking -= rows.len();
        let each = self.block.rows[rows.start * width..rows.end * width].chunks_exact_mut(width).rev();
        let found = each.fold(0, |found: u32, row| {
            frame.take_floats(row);
            found.wrapping_add(checksum::words(row))
        });
        self.checksum = self.checksum.wrapping_add(found);
        Ok(found)
    }
}

impl Exchange<'_> {
    /// Fills `mirrors` from their owners' `owned` rows, and seals them.
    pub fn fill_mirrors(&self, owned: &[f32], mirrors: Blocks) -> Result<()> {
        let width = mirrors.block_words / self.part.tile_rows;
        self.fill_mirrors_from(|row| &owned[row * width..][..width], mirrors, |_, _, _| Ok(()))
    }

    /// As each block is complete, `then` gets it with its number among the mirrors' blocks.
    fn fill_mirrors_from<'s, 'm>(
        &self,
        owned_row: impl Fn(usize) -> &'s [f32] + Sync,
        mirrors: Blocks<'m>,
        then: impl Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()> + Sync,
    ) -> Result<()> {
        let Part { mirrored, first_mirrors, tile_rows, .. } = self.part;
        let (width, frame_rows) =
            (mirrors.block_words / tile_rows, self.round_tiles.div_ceil(SMALLER_ROUNDS) * tile_rows);
        let arriving = Vec::from_iter(mirrors.runs(1).map(|block| {
            Mutex::new(Some(Arriving { rows_lacking: block.rows.len() / width, block, checksum: 0 }))
        }));
        let rows_of = |from: Partition, round: usize| {
            let [first, end] = [0, 1].map(|next| first_mirrors[from.index() + next]);
            end.min(first + round * frame_rows)..end.min(first + (round + 1) * frame_rows)
        };
        let most_rows = first_mirrors.windows(2).map(|ends| ends[1] - ends[0]).max().unwrap_or(0);
        self.replicas.all_to_all(
            |to| mirrored[to.index()].len().div_ceil(frame_rows),
            |buffers, FrameId { partition, round }| {
                let (mut packer, mut check) = (self.packer(&mut buffers.frame, partition), 0u32);
                for &hub in mirrored[partition.index()].iter().skip(round * frame_rows).take(frame_rows) {
                    check = check.wrapping_add(checksum::words(owned_row(hub as usize)));
                    packer.put_floats(owned_row(hub as usize));
                }
                Made::sealed(packer.finish(check.into()))
            },
            0..most_rows.div_ceil(frame_rows),
            |workspace, round, turns| {
                for turn in turns {
                    let (rows, mut complete, mut found) = (rows_of(turn.partition, round), Vec::new(), 0u32);
                    let Some((mut frame, theirs)) =
                        turn.receive_packed(&mut workspace.buffers.frame, rows.len())?
                    else {
                        continue;
                    };
                    for index in (rows.start / tile_rows..rows.end.div_ceil(*tile_rows)).rev() {
                        let (first, mut slot) = (index * tile_rows, lock(&arriving[index]));
                        let within = rows.start.saturating_sub(first)..(rows.end - first).min(*tile_rows);
                        let block = slot.as_mut().expect("it lacks these rows");
                        found = found.wrapping_add(block.fill(within, width, &mut frame)?);
                        complete.extend(slot.take_if(|it| it.rows_lacking == 0).map(|it| (index, it)));
                    }
                    ensure_intact(i64::from(found) == theirs, "a hub's sum")?;
                    for (index, Arriving { block, checksum, .. }) in complete {
                        block.seals[0] = seal_of(checksum);
                        then(workspace, index, block)?;
                    }
                }
                Ok(())
            },
        )
    }
}

/// Copies of the sums that mirrors need, for when a fused pass may write over the sums themselves.
pub(crate) struct HubSums<'a> {
    exchange: &'a Exchange<'a>,
    /// The words in a row.
    width: usize,
    /// The copies, and the checksum of those made so far.
    kept: Mutex<(&'a mut [f32], u32)>,
}

impl<'a> HubSums<'a> {
    pub fn new(exchange: &'a Exchange<'a>, room: &'a mut [f32], width: usize) -> Self {
        Self {
            exchange,
            width,
            kept: Mutex::new((&mut room[..exchange.part.mirrored_rows.len() * width], 0)),
        }
    }

    fn position(&self, row: usize) -> usize {
        self.exchange.part.mirrored_rows.partition_point(|&hub| (hub as usize) < row)
    }

    /// Copies the hubs among `sums`, which start at row `first`.
    pub fn keep(&self, first: usize, sums: &[f32]) {
        let (hubs, width) = (&self.exchange.part.mirrored_rows, self.width);
        for at in self.position(first)..self.position(first + sums.len() / width) {
            let ((copies, total), sum) =
                (&mut *lock(&self.kept), &sums[(hubs[at] as usize - first) * width..][..width]);
            copies[at * width..][..width].copy_from_slice(sum);
            *total = total.wrapping_add(checksum::words(sum));
        }
    }

    /// Sends them, and fills `mirrors` with what other partitions kept. `then` gets each block once it is full.
    pub fn deliver<'m>(
        self,
        mirrors: Blocks<'m>,
        then: impl Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()> + Sync,
    ) -> Result<()> {
        let (copies, total) = &*lock(&self.kept);
        self.exchange.fill_mirrors_from(
            |row| &copies[self.position(row) * self.width..][..self.width],
            mirrors,
            then,
        )?;
        ensure_intact(checksum::words(copies) == *total, "a hub's sum")
    }
}
