//! Sorts a bucket's records, word by word.
//!
//! Buckets are cut to fit a task. A single tile may be too large for that, if it is full of hubs. It is merged on disk,
//! and read in pieces.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{BufWriter, Write};
use std::ops::Range;

use anyhow::{Context, Result};
use bytemuck::{cast_slice, cast_slice_mut};

use crate::scratch::ScratchFile;
use crate::tasks::{Bucket, ReadAt, group_by};
use crate::workspace::{Workspace, ranges};

pub(crate) const SOURCE_CHANGED: &str = "the source changed while it was being read";

/// A bucket's records, in order.
pub(crate) struct Sorted {
    pub words: usize,
    pub count: u64,
    records: Records,
}

enum Records {
    Held(Vec<u32>),
    Stored { file: ScratchFile, piece_records: u64 },
}

impl Sorted {
    pub fn of(workspace: &Workspace, bucket: &Bucket) -> Result<Self> {
        let (words, count) = (bucket.words, bucket.count());
        let piece_records = workspace.largest_task_bytes().div_ceil(4 * words as u64);
        let records = if count <= piece_records {
            Records::Held(read_sorted(bucket, 0..count)?)
        } else {
            Records::Stored { file: merge(workspace, bucket, piece_records)?, piece_records }
        };
        Ok(Self { words, count, records })
    }

    /// Visits the records in `span`, in pieces that fit a task's buffer.
    pub fn scan(&self, span: Range<u64>, mut visit: impl FnMut(&[u32]) -> Result<()>) -> Result<()> {
        match &self.records {
            Records::Held(records) => {
                let span = span.start as usize * self.words..span.end as usize * self.words;
                visit(records.get(span).context(SOURCE_CHANGED)?)
            }
            Records::Stored { file, piece_records } => {
                ranges(span.end - span.start, *piece_records).into_iter().try_for_each(|piece| {
                    visit(&read(file, self.words, span.start + piece.start..span.start + piece.end)?)
                })
            }
        }
    }
}

fn read_sorted(Bucket { rows, words, records }: &Bucket, span: Range<u64>) -> Result<Vec<u32>> {
    let unsorted = records.read(span.start * *words as u64..span.end * *words as u64)?;
    let (mut records, starts) = group_by(&unsorted, *words, rows.len(), |row| (row - rows.start) as usize);
    drop(unsorted);
    for ends in starts.windows(2).filter(|ends| ends[1] - ends[0] > *words) {
        let list = &mut records[ends[0]..ends[1]];
        match words {
            2 => list.as_chunks_mut::<2>().0.sort_unstable_by_key(|record| record[1]),
            4 => list.as_chunks_mut::<4>().0.sort_unstable_by_key(|&[_, a, b, c]| (a, b, c)),
            _ => {
                let mut each = Vec::from_iter(list.chunks(*words));
                each.sort_unstable();
                let sorted = each.concat();
                list.copy_from_slice(&sorted);
            }
        }
    }
    Ok(records)
}

/// Sorts the bucket in pieces, and merges those into a file with room for one piece in memory.
fn merge(workspace: &Workspace, bucket: &Bucket, piece_records: u64) -> Result<ScratchFile> {
    let (pieces, mut file) = (ranges(bucket.count(), piece_records), workspace.scratch_file()?);
    for piece in &pieces {
        file.write_all(cast_slice(&read_sorted(bucket, piece.clone())?))?;
    }
    let (count, share) = (pieces.len(), piece_records.div_ceil(pieces.len() as u64));
    let mut readers = Vec::from_iter(pieces.into_iter().map(|unread| (unread, Vec::new().into_iter())));
    let mut next_of = |piece: usize, mut record: Vec<u32>| -> Result<_> {
        let (unread, buffer) = &mut readers[piece];
        if buffer.len() == 0 {
            let span = unread.start..unread.end.min(unread.start + share);
            unread.start = span.end;
            *buffer = read(&file, bucket.words, span)?.into_iter();
        }
        record.clear();
        record.extend(buffer.take(bucket.words));
        Ok((!record.is_empty()).then_some(Reverse((record, piece))))
    };
    let (mut heads, mut merged) =
        (BinaryHeap::new(), BufWriter::with_capacity(1 << 16, workspace.scratch_file()?));
    for piece in 0..count {
        heads.extend(next_of(piece, Vec::new())?);
    }
    while let Some(Reverse((record, piece))) = heads.pop() {
        merged.write_all(cast_slice(&record))?;
        heads.extend(next_of(piece, record)?);
    }
    Ok(merged.into_inner()?)
}

fn read(file: &ScratchFile, words: usize, span: Range<u64>) -> Result<Vec<u32>> {
    let mut records = vec![0; (span.end - span.start) as usize * words];
    file.fill(cast_slice_mut(&mut records), span.start * 4 * words as u64)?;
    Ok(records)
}
