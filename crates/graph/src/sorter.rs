//! Sorts more edges than fit in memory, with one write and one read of each.
//!
//! Every tile's number of records is known beforehand, so runs of tiles that fit a task's buffer each get
//! their own stretch of one scratch file. Records arrive in any order; a bucket is sorted when it is read back.
//! A single tile may be too large for that, if it is full of hubs. It is merged on disk, and read in pieces.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use bytemuck::{cast_slice, cast_slice_mut};

use crate::workspace::{Workspace, ranges, runs};

pub(crate) const SOURCE_CHANGED: &str = "the source changed while it was being read";

struct Bucket {
    rows: Range<u32>,
    /// Its stretch of the file, in records.
    space: Range<u64>,
    next_free: AtomicU64,
}

/// Records of `N` words, sorted lexicographically. The first word is the record's row.
pub(crate) struct Sorter<const N: usize> {
    file: File,
    buckets: Vec<Bucket>,
    bucket_of_tile: Vec<u32>,
    tile_shift: u32,
}

impl<const N: usize> Sorter<N> {
    pub const RECORD_BYTES: u64 = 4 * N as u64;

    /// A sorter for `rows` rows with at most `capacity(row)` records each. No tile is split between buckets.
    pub fn new(
        workspace: &Workspace,
        rows: u32,
        tile_rows: u32,
        capacity: impl Fn(u32) -> u64,
    ) -> Result<Self> {
        let rows_of = |tiles: &Range<u32>| tiles.start * tile_rows..rows.min(tiles.end * tile_rows);
        let tile_records: Vec<u64> = (0..rows.div_ceil(tile_rows))
            .map(|tile| rows_of(&(tile..tile + 1)).map(&capacity).sum())
            .collect();
        let (mut buckets, mut bucket_of_tile, mut start) = (Vec::new(), Vec::new(), 0);
        let loads = tile_records.iter().map(|records| records + u64::from(tile_rows));
        for tiles in runs(loads, workspace.task_bytes / Self::RECORD_BYTES) {
            let end = start + tiles.clone().map(|tile| tile_records[tile as usize]).sum::<u64>();
            bucket_of_tile.resize(tiles.end as usize, buckets.len() as u32);
            buckets.push(Bucket { rows: rows_of(&tiles), space: start..end, next_free: start.into() });
            start = end;
        }
        Ok(Self { file: workspace.edge_file()?, buckets, bucket_of_tile, tile_shift: tile_rows.ilog2() })
    }

    /// Adds records. Any thread may call this.
    pub fn push(&self, records: impl IntoIterator<Item = [u32; N]>) -> Result<()> {
        let mut groups = vec![Vec::new(); self.buckets.len()];
        records.into_iter().for_each(|record| {
            groups[self.bucket_of_tile[(record[0] >> self.tile_shift) as usize] as usize].push(record)
        });
        for (bucket, group) in self.buckets.iter().zip(&groups) {
            let start = bucket.next_free.fetch_add(group.len() as u64, Ordering::Relaxed);
            ensure!(start + group.len() as u64 <= bucket.space.end, SOURCE_CHANGED);
            self.file.write_all_at(cast_slice(group), start * Self::RECORD_BYTES)?;
        }
        Ok(())
    }

    /// Maps each bucket's rows and sorted records in parallel, and consumes the results in order.
    pub fn drain<R: Send>(
        self,
        workspace: &Workspace,
        step: &str,
        map: impl Fn(Range<u32>, Sorted<N>) -> Result<R> + Sync,
        consume: impl FnMut(R) -> Result<()> + Send,
    ) -> Result<()> {
        let sort = |bucket: &Bucket| {
            let (start, end) = (bucket.space.start, bucket.next_free.load(Ordering::Relaxed));
            let piece_records = (workspace.task_bytes / Self::RECORD_BYTES).max(1);
            let sorted = if end - start <= piece_records {
                Sorted::Held(self.read_sorted(start..end)?)
            } else {
                let pieces = ranges(end - start, piece_records).into_iter();
                let pieces = Vec::from_iter(pieces.map(|piece| start + piece.start..start + piece.end));
                let file = self.merge(workspace, pieces, piece_records)?;
                Sorted::Stored { file, count: end - start, piece_records }
            };
            map(bucket.rows.clone(), sorted)
        };
        workspace.map_in_order(step, &self.buckets, sort, consume)
    }

    fn read_sorted(&self, span: Range<u64>) -> Result<Vec<[u32; N]>> {
        let mut records = read(&self.file, span)?;
        // One wide integer compares faster than its words do.
        let key = |words: &[u32]| words.iter().fold(0u128, |key, &word| key << 32 | u128::from(word));
        const { assert!(N <= 8) };
        records.sort_unstable_by_key(|words| (key(&words[..N.min(4)]), key(&words[N.min(4)..])));
        Ok(records)
    }

    /// Sorts each piece where it lies, and merges them into a new file with room for `room_records` in memory.
    fn merge(&self, workspace: &Workspace, pieces: Vec<Range<u64>>, room_records: u64) -> Result<File> {
        for piece in &pieces {
            let records = self.read_sorted(piece.clone())?;
            self.file.write_all_at(cast_slice(&records), piece.start * Self::RECORD_BYTES)?;
        }
        let share = room_records.div_ceil(pieces.len() as u64);
        let mut readers = Vec::from_iter(pieces.into_iter().map(|unread| (unread, Vec::new().into_iter())));
        let count = readers.len();
        let mut next_of = |piece: usize| -> Result<_> {
            let (unread, buffer) = &mut readers[piece];
            if buffer.len() == 0 {
                let span = unread.start..unread.end.min(unread.start + share);
                unread.start = span.end;
                *buffer = read::<N>(&self.file, span)?.into_iter();
            }
            Ok(buffer.next().map(|record| Reverse((record, piece))))
        };
        let (mut heads, mut merged) = (BinaryHeap::new(), BufWriter::new(workspace.edge_file()?));
        for piece in 0..count {
            heads.extend(next_of(piece)?);
        }
        while let Some(Reverse((record, piece))) = heads.pop() {
            merged.write_all(cast_slice(&record))?;
            heads.extend(next_of(piece)?);
        }
        Ok(merged.into_inner()?)
    }
}

/// A bucket's records, in order.
pub(crate) enum Sorted<const N: usize> {
    Held(Vec<[u32; N]>),
    Stored { file: File, count: u64, piece_records: u64 },
}

impl<const N: usize> Sorted<N> {
    pub fn count(&self) -> u64 {
        match self {
            Self::Held(records) => records.len() as u64,
            Self::Stored { count, .. } => *count,
        }
    }

    /// Visits the records in `span`, in pieces that fit a task's buffer.
    pub fn scan(&self, span: Range<u64>, mut visit: impl FnMut(&[[u32; N]]) -> Result<()>) -> Result<()> {
        match self {
            Self::Held(records) => {
                visit(records.get(span.start as usize..span.end as usize).context(SOURCE_CHANGED)?)
            }
            Self::Stored { file, piece_records, .. } => ranges(span.end - span.start, *piece_records)
                .into_iter()
                .try_for_each(|piece| visit(&read(file, span.start + piece.start..span.start + piece.end)?)),
        }
    }

    /// All of them at once, for a caller whose tiles are known to be small.
    pub fn whole(self) -> Result<Vec<[u32; N]>> {
        match self {
            Self::Held(records) => Ok(records),
            Self::Stored { file, count, .. } => read(&file, 0..count),
        }
    }
}

fn read<const N: usize>(file: &File, span: Range<u64>) -> Result<Vec<[u32; N]>> {
    let mut records = vec![[0; N]; (span.end - span.start) as usize];
    file.read_exact_at(cast_slice_mut(&mut records), span.start * Sorter::<N>::RECORD_BYTES)?;
    Ok(records)
}

/// Splits off the leading records that belong to `row`.
pub(crate) fn take_row<'a, const N: usize>(records: &mut &'a [[u32; N]], row: u32) -> &'a [[u32; N]] {
    let (taken, rest) = records.split_at(records.iter().take_while(|record| record[0] == row).count());
    *records = rest;
    taken
}
