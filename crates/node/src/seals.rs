//! Checksums on the blocks of a matrix, which catch a bit that flips while activations wait.
//!
//! Whatever writes a block seals it, and the next pass that reads it checks, on this node or after a
//! hand-off. An exchange reads rows in no order, so it cannot check as it goes. Its inputs are checked when
//! their memory is next written, which must fetch them anyway, and at the latest when the routine ends.

use anyhow::{Result, ensure};
use stratum_base::Corrupt;
use stratum_kernels::checksum::{self, Seal};

pub(crate) fn seal_of(checksum: u32) -> Seal {
    1 << 32 | Seal::from(checksum)
}

pub(crate) fn check(noted: Seal, checksum: impl FnOnce() -> u32) -> Result<()> {
    let intact = noted == 0 || noted == seal_of(checksum());
    ensure!(intact, Corrupt("activations or their gradients changed in memory while they waited".into()));
    Ok(())
}

/// Consecutive blocks of a matrix, up to their last used row, with their seals.
pub(crate) struct Blocks<'a> {
    pub rows: &'a mut [f32],
    pub seals: &'a mut [Seal],
    pub block_words: usize,
}

impl<'a> Blocks<'a> {
    pub fn reborrow(&mut self) -> Blocks<'_> {
        Blocks { rows: self.rows, seals: self.seals, block_words: self.block_words }
    }

    /// Cuts them into runs of `count`.
    pub fn runs(self, count: usize) -> impl ExactSizeIterator<Item = Self> {
        let Self { rows, seals, block_words } = self;
        let runs = rows.chunks_mut(count * block_words).zip(seals.chunks_mut(count));
        runs.map(move |(rows, seals)| Self { rows, seals, block_words })
    }

    /// Checks what they hold, which is then free to be written over.
    pub fn unseal(&mut self) -> Result<()> {
        let mut blocks = self.rows.chunks(self.block_words).zip(&mut *self.seals);
        blocks.try_for_each(|(rows, seal)| check(std::mem::take(seal), || checksum::words(rows)))
    }

    pub fn seal(&mut self) {
        let blocks = self.rows.chunks(self.block_words).zip(&mut *self.seals);
        blocks.for_each(|(rows, seal)| *seal = seal_of(checksum::words(rows)));
    }
}
