//! Sorts more edges than fit in memory, with one write and one read of each.
//!
//! Every tile's number of records is known beforehand, so runs of tiles that fit a task's buffer each get
//! their own stretch of one scratch file. Records arrive in any order; a bucket is sorted when it is read back.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use bytemuck::{cast_slice, cast_slice_mut};

use crate::workspace::{Workspace, runs};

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
        Ok(Self { file: workspace.scratch_file()?, buckets, bucket_of_tile, tile_shift: tile_rows.ilog2() })
    }

    /// Adds records. Any thread may call this.
    pub fn push(&self, records: impl IntoIterator<Item = [u32; N]>) -> Result<()> {
        let mut groups = vec![Vec::new(); self.buckets.len()];
        records.into_iter().for_each(|record| {
            groups[self.bucket_of_tile[(record[0] >> self.tile_shift) as usize] as usize].push(record)
        });
        for (bucket, group) in self.buckets.iter().zip(&groups) {
            let start = bucket.next_free.fetch_add(group.len() as u64, Ordering::Relaxed);
            ensure!(
                start + group.len() as u64 <= bucket.space.end,
                "the source changed while it was being read"
            );
            self.file.write_all_at(cast_slice(group), start * Self::RECORD_BYTES)?;
        }
        Ok(())
    }

    /// Maps each bucket's rows and sorted records in parallel, and consumes the results in order.
    pub fn drain<R: Send>(
        self,
        workspace: &Workspace,
        step: &str,
        map: impl Fn(Range<u32>, Vec<[u32; N]>) -> Result<R> + Sync,
        consume: impl FnMut(R) -> Result<()> + Send,
    ) -> Result<()> {
        let sort = |bucket: &Bucket| {
            let count = bucket.next_free.load(Ordering::Relaxed) - bucket.space.start;
            let mut records = vec![[0; N]; count as usize];
            self.file.read_exact_at(cast_slice_mut(&mut records), bucket.space.start * Self::RECORD_BYTES)?;
            // One wide integer compares faster than its words do.
            records.sort_unstable_by_key(|words| {
                words.iter().fold(0u128, |key, &word| key << 32 | u128::from(word))
            });
            map(bucket.rows.clone(), records)
        };
        workspace.map_in_order(step, &self.buckets, sort, consume)
    }
}

/// Splits off the leading records that belong to `row`.
pub(crate) fn take_row<'a, const N: usize>(records: &mut &'a [[u32; N]], row: u32) -> &'a [[u32; N]] {
    let (taken, rest) = records.split_at(records.iter().take_while(|record| record[0] == row).count());
    *records = rest;
    taken
}
