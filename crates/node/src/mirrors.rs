//! The end of an exchange: owners send their hubs' finished rows to the partitions that mirror them.

use std::sync::Mutex;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, Partition, lock};
use stratum_kernels::checksum;

use crate::collective::{Replicas, split};
use crate::exchange::Exchange;
use crate::part::Part;
use crate::seals::Blocks;

impl Exchange<'_> {
    /// Fills `mirrors` from their owners' `owned` rows.
    pub fn fill_and_seal_mirrors(&self, owned: &[f32], mut mirrors: Blocks) -> Result<()> {
        self.fill_mirrors(|row| &owned[row * self.width..], mirrors.reborrow())?;
        let Replicas { crew, generation, .. } = self.replicas;
        crew.share(generation, mirrors.runs(self.round_tiles), |_, mut run| {
            run.seal();
            Ok(())
        })
    }

    /// `from_row` gives memory that starts with an owned row.
    fn fill_mirrors<'s>(
        &self,
        from_row: impl Fn(usize) -> &'s [f32] + Sync,
        mut mirrors: Blocks,
    ) -> Result<()> {
        let (Replicas { crew, generation, .. }, Part { mirrored, first_mirrors, .. }) =
            (self.replicas, self.part);
        crew.share(generation, mirrors.reborrow().runs(self.round_tiles), |_, mut run| run.unseal())?;
        let from = split(mirrors.rows, first_mirrors.windows(2).map(|ends| (ends[1] - ends[0]) * self.width));
        let row_for =
            |to: Partition, index: usize| &from_row(mirrored[to.index()][index] as usize)[..self.width];
        self.replicas.deliver(self.width, |to| mirrored[to.index()].len(), row_for, from)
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
        self.exchange.fill_mirrors(|row| &copies[self.position(row) * self.exchange.width..], mirrors)?;
        ensure!(
            checksum::words(copies) == *total,
            Corrupt("a hub's sum changed in memory while it waited".into())
        );
        Ok(())
    }
}
