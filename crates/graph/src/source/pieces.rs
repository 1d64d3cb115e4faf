//! Some ranges of a table's file, read by position. Those of a remote file lie in scratch, under checksums.

use std::fs::File;
use std::io::{self, BufReader, Seek, SeekFrom};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use stratum_base::lock;

use super::faults::fault;
use crate::scratch::ScratchFile;
use crate::tasks::{ReadAt, Reader, as_io_error};

#[derive(Clone, Debug)]
pub(super) struct Pieces {
    place: Place,
    /// The size of the whole file.
    bytes: u64,
    /// The latest read that failed. A library passes on only its words.
    failure: Arc<Mutex<Option<io::Error>>>,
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
    pub fn new(place: Place, bytes: u64) -> Self {
        Self { place, bytes, failure: Arc::default() }
    }

    /// For a caller that gets each failure as it is.
    pub fn into_stream(self) -> BufReader<Reader<Place>> {
        BufReader::with_capacity(1 << 15, Reader::new(self.place, self.bytes))
    }

    pub fn reader(&self) -> BufReader<Reader<Self>> {
        BufReader::new(Reader::new(self.clone(), self.bytes))
    }

    /// Why a read of the file at `path` has failed, if the file is not to blame.
    pub fn fault(&self, path: &Path) -> Option<anyhow::Error> {
        fault(path.display(), lock(&self.failure).as_ref()?)
    }
}

impl ReadAt for Pieces {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        self.place
            .fill(into, offset)
            .map_err(|error| anyhow!("{}", lock(&self.failure).insert(as_io_error(error))))
    }
}

impl ReadAt for Place {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        let (copy, start) = match self {
            Self::Local(file) => return file.fill(into, offset),
            Self::Fetched { copy, start } => (copy, *start),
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
