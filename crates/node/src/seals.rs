//! Checksums that catch a bit that flips while a value waits, for the network or for its turn.
//!
//! Whatever writes a block of a matrix seals it, and the next pass that reads it checks, as do both ends of a
//! hand-off. An exchange reads rows in no order, so it cannot check as it goes. Its inputs are checked when
//! their memory is next written, which must fetch them anyway, and at the latest when the routine ends.

use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, ensure};
use bytemuck::Pod;
use serde::Serialize;
use stratum_base::{Corrupt, progress};
use stratum_kernels::checksum::{self, Seal};
use stratum_model::twice::twice;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) fn seal_of(checksum: u32) -> Seal {
    1 << 32 | Seal::from(checksum)
}

/// Fails with [`Corrupt`] unless `what` is intact.
pub(crate) fn ensure_intact(intact: bool, what: &str) -> Result<()> {
    ensure!(intact, Corrupt(format!("{what} changed in memory")));
    Ok(())
}

/// The checking of one block against its seal, as its rows are read piece by piece.
pub(crate) struct Verifier {
    noted: Seal,
    found: u32,
}

impl Verifier {
    pub fn new(noted: Seal) -> Self {
        Self { noted, found: 0 }
    }

    pub fn read(&mut self, rows: &[f32]) -> &Self {
        if self.noted != 0 {
            self.add(checksum::words(rows));
        }
        self
    }

    /// The same, for rows whose checksum is known.
    pub fn add(&mut self, checksum: u32) {
        self.found = self.found.wrapping_add(checksum);
    }

    pub fn finish(&self) -> Result<()> {
        ensure_intact([0, seal_of(self.found)].contains(&self.noted), "activations or their gradients")
    }
}

/// A checksum that several threads add to.
#[derive(Default)]
pub(crate) struct Checksum(AtomicU32);

impl Checksum {
    pub fn add(&self, more: u32) {
        self.0.fetch_add(more, Ordering::Relaxed);
    }

    pub fn total(self) -> u32 {
        self.0.into_inner()
    }
}

/// Values that are only read from now on, with their checksum from when they were made.
pub(crate) struct Checksummed<'a, T> {
    pub values: &'a [T],
    pub checksum: u32,
}

impl<T: Pod> Checksummed<'_, T> {
    pub fn verify(&self, what: &str) -> Result<()> {
        ensure_intact(checksum::bytes(self.values) == self.checksum, what)
    }
}

/// A few numbers that wait through other batches' work, with their digest.
#[derive(Clone)]
pub(crate) struct Guarded<T> {
    value: T,
    digest: u64,
}

impl<T: Serialize> Guarded<T> {
    pub fn new(value: T) -> Self {
        Self { digest: xxh3_64(&serde_json::to_vec(&value).expect("it is plain data")), value }
    }

    /// Makes the value [twice], so that it is guarded from before it has a digest.
    pub fn made_twice(what: &str, mut make: impl FnMut() -> Result<T>) -> Result<Self> {
        let mut made = None;
        twice(what, |_| {
            made = None;
            Ok(made.insert(Self::new(make()?)).digest)
        })?;
        Ok(made.expect("it was made"))
    }

    pub fn take(self) -> Result<T> {
        self.read()?;
        Ok(self.value)
    }

    pub fn read(&self) -> Result<&T> {
        ensure_intact(Guarded::new(&self.value).digest == self.digest, "a batch's results")?;
        Ok(&self.value)
    }
}

/// Consecutive blocks of a matrix, up to their last used row, with their seals.
pub(crate) struct Blocks<'a> {
    pub rows: &'a mut [f32],
    pub seals: &'a mut [Seal],
    pub block_words: usize,
}

impl<'a> Blocks<'a> {
    /// Cuts them into runs of `count`.
    pub fn runs(self, count: usize) -> impl ExactSizeIterator<Item = Self> {
        let Self { rows, seals, block_words } = self;
        let runs = rows.chunks_mut(count * block_words).zip(seals.chunks_mut(count));
        runs.map(move |(rows, seals)| Self { rows, seals, block_words })
    }

    /// Checks what they hold, which is then free to be written over.
    pub fn unseal(&mut self) -> Result<()> {
        let mut blocks = self.rows.chunks(self.block_words).zip(&mut *self.seals);
        blocks.try_for_each(|(rows, seal)| {
            progress::note();
            Verifier::new(std::mem::take(seal)).read(rows).finish()
        })
    }

    /// Gives each row to `write` with its number, [twice](checksum::twice).
    pub fn fill_and_seal(&mut self, width: usize, mut write: impl FnMut(usize, &mut [f32])) {
        self.fill_sealed(width, |at, row| checksum::twice(row, |row| write(at, row)));
    }

    /// Gives each row to `write` with its number. It returns the checksum of what it meant to write.
    pub fn fill_sealed(&mut self, width: usize, mut write: impl FnMut(usize, &mut [f32]) -> u32) {
        let blocks = self.rows.chunks_mut(self.block_words).zip(&mut *self.seals);
        for ((rows, seal), first) in blocks.zip((0..).step_by(self.block_words / width)) {
            progress::note();
            let checksums = (first..).zip(rows.chunks_exact_mut(width)).map(|(at, row)| write(at, row));
            *seal = seal_of(checksums.fold(0, u32::wrapping_add));
        }
    }
}

#[test]
fn a_guarded_number_cannot_change_unseen() {
    let mut loss = Guarded::new(0.1f64);
    loss.value = loss.value.next_up();
    assert!(loss.take().is_err() && Guarded::new(f64::NAN).take().is_ok());
}
