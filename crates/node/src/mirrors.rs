//! The end of an exchange: owners send their hubs' finished rows to the partitions that mirror them.

use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_kernels::checksum;

use crate::collective::{Replicas, split};
use crate::exchange::Exchange;
use crate::part::Part;
use crate::seals::{Blocks, Checksum, ensure_intact, seal_of};

impl Exchange<'_> {
    /// Fills `mirrors` from their owners' `owned` rows, and seals them.
    pub fn fill_mirrors(&self, owned: &[f32], mirrors: Blocks) -> Result<()> {
        self.fill_mirrors_from(|row| &owned[row * self.width..], mirrors)
    }

    /// `from_row` gives memory that starts with an owned row.
    fn fill_mirrors_from<'s>(
        &self,
        from_row: impl Fn(usize) -> &'s [f32] + Sync,
        mut mirrors: Blocks,
    ) -> Result<()> {
        let (Replicas { crew, generation, .. }, Part { mirrored, first_mirrors, .. }) =
            (self.replicas, self.part);
        crew.share(generation, mirrors.reborrow().runs(self.round_tiles), |_, mut run| run.unseal())?;
        let (Blocks { rows, seals, block_words }, width) = (mirrors, self.width);
        let checksums = Vec::from_iter(seals.iter().map(|_| Checksum::default()));
        self.replicas.deliver(
            width,
            |to| mirrored[to.index()].len(),
            |to, index| &from_row(mirrored[to.index()][index] as usize)[..width],
            split(rows, first_mirrors.windows(2).map(|ends| (ends[1] - ends[0]) * width)),
            // Rows are sealed as they come, since the last partition's may be long in coming.
            |owner, first, rows| {
                let start = (first_mirrors[owner.index()] + first) * width;
                let (head, rest) = rows.split_at(rows.len().min(block_words - start % block_words));
                let pieces = [head].into_iter().chain(rest.chunks(block_words));
                checksums
                    .iter()
                    .skip(start / block_words)
                    .zip(pieces)
                    .for_each(|(sum, piece)| sum.add(checksum::words(piece)));
            },
        )?;
        seals.iter_mut().zip(checksums).for_each(|(seal, checksum)| *seal = seal_of(checksum.total()));
        Ok(())
    }
}

/// Copies of the sums that mirrors need, for when a fused pass may write over the sums themselves.
pub(crate) struct HubSums<'a> {
    exchange: &'a Exchange<'a>,
    /// The copies, and the checksum of those made so far.
    kept: Mutex<(&'a mut [f32], u32)>,
}

impl<'a> HubSums<'a> {
    pub fn new(exchange: &'a Exchange<'a>, room: &'a mut [f32]) -> Self {
        Self {
            exchange,
            kept: Mutex::new((&mut room[..exchange.part.mirrored_rows.len() * exchange.width], 0)),
        }
    }

    fn position(&self, row: usize) -> usize {
        self.exchange.part.mirrored_rows.partition_point(|&hub| (hub as usize) < row)
    }

    /// Copies the hubs among `sums`, which start at row `first`.
    pub fn keep(&self, first: usize, sums: &[f32]) {
        let (hubs, width) = (&self.exchange.part.mirrored_rows, self.exchange.width);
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
            .fill_mirrors_from(|row| &copies[self.position(row) * self.exchange.width..], mirrors)?;
        ensure_intact(checksum::words(copies) == *total, "a hub's sum")
    }
}
