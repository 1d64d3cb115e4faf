//! A process's own scratch files, whose checksums it keeps in memory.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use stratum_base::lock;

use crate::tasks::{ReadAt, Reader, damaged};

const BLOCK_BYTES: u64 = 16 << 10;
static ZEROS: [u8; BLOCK_BYTES as usize] = [0; _];

/// A file of which each byte is written once, by any thread and in any order, before any is read.
#[derive(Clone, Debug)]
pub(crate) struct ScratchFile(Arc<(File, Mutex<Written>)>);

#[derive(Debug, Default)]
struct Written {
    end: u64,
    checksums: Vec<u32>,
}

/// The CRC-32 of a block that has only zeros besides these `pieces`, which end it. It starts from 0 and is not inverted,
/// so that the checksums of a block's parts add up to its own.
fn checksum(pieces: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(!0);
    pieces.iter().for_each(|it| hasher.update(it));
    !hasher.finalize()
}

/// Each block that so many bytes touch, and which of them lie in it.
fn blocks(offset: u64, count: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let place = move |block: u64| ((block * BLOCK_BYTES).saturating_sub(offset) as usize).min(count);
    let touched = offset / BLOCK_BYTES..(offset + count as u64).div_ceil(BLOCK_BYTES);
    touched.map(move |block| (block, place(block)..place(block + 1)))
}

impl ScratchFile {
    /// Takes an empty file.
    pub fn new(file: File) -> Self {
        Self(Arc::new((file, Mutex::default())))
    }

    pub fn bytes(&self) -> u64 {
        lock(&self.0.1).end
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (file, written) = &*self.0;
        file.write_all_at(bytes, offset)?;
        for (block, own) in blocks(offset, bytes.len()).filter(|(_, own)| !own.is_empty()) {
            let end = offset + own.end as u64;
            let sum = checksum(&[&bytes[own], &ZEROS[..((block + 1) * BLOCK_BYTES - end) as usize]]);
            let written = &mut *lock(written);
            written.end = written.end.max(end);
            written.checksums.resize(written.end.div_ceil(BLOCK_BYTES) as usize, 0);
            written.checksums[block as usize] ^= sum;
        }
        Ok(())
    }

    /// Reads it from its start.
    pub fn reader(&self) -> impl Read + use<> {
        Reader::new(self.clone(), self.bytes())
    }

    /// Fails unless it holds what was written, and no more.
    pub fn check(&self, name: &str) -> Result<()> {
        ensure!(self.0.0.metadata()?.len() == self.bytes(), damaged(name));
        let spans = crate::workspace::ranges(self.bytes(), 4 * BLOCK_BYTES);
        spans.into_par_iter().try_for_each(|span| self.fill(&mut vec![0; span.clone().count()], span.start))
    }
}

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_at(bytes, self.bytes()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl ReadAt for ScratchFile {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        let ((file, written), end) = (&*self.0, self.bytes());
        let read = |into: &mut [u8], offset| {
            file.read_exact_at(into, offset).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => anyhow::Error::from(damaged("of this process")),
                _ => error.into(),
            })
        };
        let margin = |span: Range<u64>| {
            let mut bytes = vec![0; span.clone().count()];
            read(&mut bytes, span.start).map(|()| bytes)
        };
        read(into, offset)?;
        for (block, own) in blocks(offset, into.len()).filter(|(_, own)| !own.is_empty()) {
            let before = margin(block * BLOCK_BYTES..offset + own.start as u64)?;
            let after = margin(offset + own.end as u64..end.min((block + 1) * BLOCK_BYTES))?;
            let beyond = &ZEROS[before.len() + own.len() + after.len()..];
            let sum = checksum(&[&before, &into[own], &after, beyond]);
            ensure!(lock(written).checksums.get(block as usize) == Some(&sum), damaged("of this process"));
        }
        Ok(())
    }
}

#[test]
fn what_is_written_in_any_order_is_read_back_unless_it_has_changed() -> Result<()> {
    let (file, bytes) = (tempfile::tempfile()?, Vec::from_iter((0..50_000u32).map(|at| (at % 251) as u8)));
    let (scratch, mut read) = (ScratchFile::new(file.try_clone()?), vec![0; 40_000]);
    for span in [20_001..50_000, 0..7, 7..20_001] {
        scratch.write_at(&bytes[span.clone()], span.start as u64)?;
    }
    scratch.fill(&mut read, 9_999)?;
    assert_eq!(read, bytes[9_999..49_999]);
    file.write_all_at(&[!bytes[30_000]], 30_000)?;
    assert!(scratch.check("it").is_err_and(|it| it.is::<stratum_base::Corrupt>()));
    Ok(())
}
