//! Some ranges of a table's file, read by position. Those of a remote file lie in scratch, under checksums.

use std::fs::File;
use std::io::{BufReader, Seek, SeekFrom};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

use crate::scratch::ScratchFile;
use crate::tasks::{ReadAt, Reader};

#[derive(Clone, Debug)]
pub(super) struct Pieces {
    pub place: Place,
    /// The size of the whole file.
    pub bytes: u64,
}

#[derive(Clone, Debug)]
pub(super) enum Place {
    Local(Arc<File>),
    /// A copy that begins at `start` of the original. What was not fetched reads as zeros.
    Fetched {
        copy: ScratchFile,
        start: u64,
    },
}

impl Pieces {
    pub fn reader(&self) -> BufReader<Reader<Self>> {
        BufReader::new(Reader::new(self.clone(), self.bytes))
    }

    /// Fails if it is a copy that has changed, for which the original is not to blame.
    pub fn check(&self) -> Result<()> {
        match &self.place {
            Place::Local(_) => Ok(()),
            Place::Fetched { copy, .. } => copy.check("of a remote table"),
        }
    }
}

impl ReadAt for Pieces {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        let (copy, start) = match &self.place {
            Place::Local(file) => return file.fill(into, offset),
            Place::Fetched { copy, start } => (copy, *start),
        };
        into.fill(0);
        let held = offset.max(start)..(offset + into.len() as u64).min(start + copy.bytes());
        if held.is_empty() {
            return Ok(());
        }
        copy.fill(&mut into[(held.start - offset) as usize..(held.end - offset) as usize], held.start - start)
    }
}

impl Length for Pieces {
    fn len(&self) -> u64 {
        self.bytes
    }
}

impl ChunkReader for Pieces {
    type T = BufReader<Reader<Self>>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        let mut reader = self.reader();
        reader.seek(SeekFrom::Start(start))?;
        Ok(reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if length as u64 > self.bytes.saturating_sub(start) {
            return Err(ParquetError::EOF(format!("it lacks {length} bytes at {start}")));
        }
        let mut bytes = vec![0; length];
        self.fill(&mut bytes, start).map_err(|error| ParquetError::External(error.into()))?;
        Ok(bytes.into())
    }
}
