//! The end of an exchange: owners send their hubs' finished rows to the partitions that mirror them.

use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_kernels::checksum;
use stratum_kernels::packing::Packer;

use crate::all_to_all::FrameId;
use crate::collective::{Replicas, by_round, split};
use crate::exchange::Exchange;
use crate::part::Part;
use crate::seals::{Blocks, Checksum, ensure_intact, seal_of};
use crate::workers::Workspace;

impl Exchange<'_> {
    /// Fills `mirrors` from their owners' `owned` rows, and seals them.
    pub fn fill_mirrors(&self, owned: &[f32], mirrors: Blocks) -> Result<()> {
        let width = mirrors.block_words / self.part.tile_rows;
        self.fill_mirrors_from(|row| &owned[row * width..][..width], mirrors)
    }

    fn fill_mirrors_from<'s>(
        &self,
        owned_row: impl Fn(usize) -> &'s [f32] + Sync,
        mut mirrors: Blocks,
    ) -> Result<()> {
        let (Replicas { workers, generation, .. }, Part { mirrored, first_mirrors, tile_rows, .. }) =
            (self.replicas, self.part);
        workers.share(generation, mirrors.reborrow().runs(self.round_tiles), |_, mut run| run.unseal())?;
        let Blocks { rows, seals, block_words } = mirrors;
        let (width, frame_rows) = (block_words / tile_rows, self.round_tiles * tile_rows);
        let checksums = Vec::from_iter(seals.iter().map(|_| Checksum::default()));
        let counts = first_mirrors.windows(2).map(|ends| (ends[1] - ends[0]) * width);
        let rounds = by_round(split(rows, counts), frame_rows * width);
        self.replicas.all_to_all(
            |to| mirrored[to.index()].len().div_ceil(frame_rows),
            |buffers, FrameId { partition, round }| {
                let (mut packer, mut check) = (Packer::new(&mut buffers.frame), 0u32);
                for &hub in mirrored[partition.index()].iter().skip(round * frame_rows).take(frame_rows) {
                    check = check.wrapping_add(checksum::words(owned_row(hub as usize)));
                    packer.put_floats(owned_row(hub as usize));
                }
                size_of_val(packer.finish(check.into()))
            },
            rounds.enumerate(),
            |Workspace { buffers, .. }, (round, mut from), turns| {
                for turn in turns {
                    let first = first_mirrors[turn.partition.index()] + round * frame_rows;
                    let rows = from[turn.partition.index()].chunks_exact_mut(width);
                    let Some((mut frame, theirs)) = turn.receive_packed(&mut buffers.frame, rows.len())?
                    else {
                        continue;
                    };
                    // Rows are sealed as they come, since the last partition's may be long in coming.
                    let found = rows.enumerate().rev().map(|(at, row)| {
                        frame.take_floats(row);
                        let found = checksum::words(row);
                        checksums[(first + at) / tile_rows].add(found);
                        found
                    });
                    ensure_intact(i64::from(found.fold(0, u32::wrapping_add)) == theirs, "a hub's sum")?;
                }
                Ok(())
            },
        )?;
        seals.iter_mut().zip(checksums).for_each(|(seal, checksum)| *seal = seal_of(checksum.total()));
        Ok(())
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

    /// Sends them, and fills `mirrors` with what other partitions kept.
    pub fn deliver(self, mirrors: Blocks) -> Result<()> {
        let (copies, total) = &*lock(&self.kept);
        self.exchange
            .fill_mirrors_from(|row| &copies[self.position(row) * self.width..][..self.width], mirrors)?;
        ensure_intact(checksum::words(copies) == *total, "a hub's sum")
    }
}
