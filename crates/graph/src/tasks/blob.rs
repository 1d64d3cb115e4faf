//! Stretches of stored files, read as if they were one.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytemuck::{Pod, cast_slice_mut};
use rayon::prelude::*;
use stratum_base::Corrupt;

use super::{TaskStore, checked};
use crate::workspace::{prefer_huge_pages, ranges};

/// Bytes that any thread may read by position.
pub(crate) trait ReadAt: Send + Sync + std::fmt::Debug {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()>;

    /// The task's output that has the byte at this offset, if one has.
    fn file_at(&self, _offset: u64) -> Option<&str> {
        None
    }
}

impl ReadAt for File {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        Ok(self.read_exact_at(into, offset)?)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Blob {
    store: Arc<dyn TaskStore>,
    pieces: Vec<Piece>,
}

#[derive(Clone, Debug)]
struct Piece {
    file: Arc<str>,
    offset: u64,
    /// Its place in the blob.
    span: Range<u64>,
}

impl Blob {
    pub(super) fn empty(store: Arc<dyn TaskStore>) -> Self {
        Self { store, pieces: Vec::new() }
    }

    pub(super) fn push(&mut self, file: &Arc<str>, stretch: Range<u64>) {
        let span = self.bytes()..self.bytes() + stretch.end - stretch.start;
        self.pieces.extend((!span.is_empty()).then(|| Piece {
            file: file.clone(),
            offset: stretch.start,
            span,
        }));
    }

    pub fn bytes(&self) -> u64 {
        self.pieces.last().map_or(0, |last| last.span.end)
    }

    pub fn slice(&self, span: Range<u64>) -> Self {
        let mut slice = Self::empty(self.store.clone());
        self.stretches(span).for_each(|(file, stretch)| slice.push(file, stretch));
        slice
    }

    /// Its part in each file.
    pub fn by_file(&self) -> Vec<Self> {
        self.pieces.iter().map(|piece| self.slice(piece.span.clone())).collect()
    }

    /// Where the part of the file ends that has the byte at this offset, or else where all ends.
    pub fn file_end(&self, offset: u64) -> u64 {
        let at = self.pieces.partition_point(|piece| piece.span.end <= offset);
        self.pieces.get(at).map_or(self.bytes(), |piece| piece.span.end)
    }

    pub fn followed_by(mut self, more: &Self) -> Self {
        more.stretches(0..more.bytes()).for_each(|(file, stretch)| self.push(file, stretch));
        self
    }

    /// Some of its values, if it holds `T`s.
    pub fn read<T: Pod>(&self, span: Range<u64>) -> Result<Vec<T>> {
        let mut values = vec![T::zeroed(); (span.end - span.start) as usize];
        self.fill(cast_slice_mut(&mut values), span.start * size_of::<T>() as u64).map(|()| values)
    }

    pub fn read_all<T: Pod>(&self) -> Result<Vec<T>> {
        self.read(0..self.bytes() / size_of::<T>() as u64)
    }

    /// The same on all threads, for what a process reads between steps.
    pub fn load<T: Pod + Send>(&self) -> Result<Vec<T>> {
        let mut values = vec![T::zeroed(); self.bytes() as usize / size_of::<T>()];
        prefer_huge_pages(&mut values);
        self.load_into(&mut values).map(|()| values)
    }

    /// The same into a slice of its length.
    pub fn load_into<T: Pod>(&self, values: &mut [T]) -> Result<()> {
        const PIECE_BYTES: usize = 2 << 20;
        let pieces = cast_slice_mut::<T, u8>(values).chunks_mut(PIECE_BYTES).enumerate();
        in_any_order(pieces.collect()).try_for_each(|(at, piece)| self.fill(piece, (at * PIECE_BYTES) as u64))
    }

    /// Visits all of its values, so many at a time.
    pub fn scan<T: Pod>(&self, at_once: u64, mut visit: impl FnMut(&[T]) -> Result<()>) -> Result<()> {
        let (size, mut values) = (size_of::<T>() as u64, Vec::new());
        ranges(self.bytes() / size, at_once).into_iter().try_for_each(|span| {
            values.resize((span.end - span.start) as usize, T::zeroed());
            self.fill(cast_slice_mut(&mut values), span.start * size)?;
            visit(&values)
        })
    }

    pub fn reader(&self) -> impl Read + Seek + use<> {
        Reader::new(self.clone(), self.bytes())
    }

    fn stretches(&self, span: Range<u64>) -> impl Iterator<Item = (&Arc<str>, Range<u64>)> {
        let pieces = &self.pieces[self.pieces.partition_point(|piece| piece.span.end <= span.start)..];
        pieces.iter().take_while(move |piece| piece.span.start < span.end).map(move |piece| {
            let in_file =
                |at: u64| piece.offset + at.clamp(piece.span.start, piece.span.end) - piece.span.start;
            (&piece.file, in_file(span.start)..in_file(span.end))
        })
    }
}

impl ReadAt for Blob {
    fn file_at(&self, offset: u64) -> Option<&str> {
        self.stretches(offset..offset + 1).next().map(|(file, _)| &**file)
    }

    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        let span = offset..offset + into.len() as u64;
        ensure!(span.end <= self.bytes(), "a task's result is shorter than expected");
        checked::read(&*self.store, self.stretches(span).map(|(file, stretch)| (&**file, stretch)), into)
    }
}

/// For pieces that every process reads. In one order, they would all ask the same few holders at a time.
pub(crate) fn in_any_order<T: Send>(mut pieces: Vec<T>) -> impl ParallelIterator<Item = T> {
    fastrand::shuffle(&mut pieces);
    pieces.into_par_iter()
}

/// Reads in order what can be read by position.
pub(crate) struct Reader<T> {
    whole: T,
    bytes: u64,
    position: u64,
}

impl<T> Reader<T> {
    pub fn new(whole: T, bytes: u64) -> Self {
        Self { whole, bytes, position: 0 }
    }
}

/// Whether an error proves that stored work is damaged, even if it has come through a [`Reader`].
pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    let inner = error.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
    error.is::<Corrupt>() || inner.is_some_and(|it| it.is::<Corrupt>())
}

/// Keeps what tells a failure's kind.
pub(crate) fn as_io_error(error: anyhow::Error) -> io::Error {
    error
        .downcast()
        .unwrap_or_else(|other| other.downcast::<Corrupt>().map_or_else(io::Error::other, io::Error::other))
}

impl<T: ReadAt> Read for Reader<T> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = into.len().min(self.bytes.saturating_sub(self.position) as usize);
        self.whole.fill(&mut into[..count], self.position).map_err(as_io_error)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl<T> Seek for Reader<T> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = match to {
            SeekFrom::Start(position) => position,
            SeekFrom::Current(ahead) => self.position.saturating_add_signed(ahead),
            SeekFrom::End(ahead) => self.bytes.saturating_add_signed(ahead),
        };
        Ok(self.position)
    }
}
