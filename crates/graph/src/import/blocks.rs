//! Writes the files that have a block for each tile: the edges of one direction, or the pairs.

use std::io::Write;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytemuck::{Pod, cast_slice};
use serde::{Deserialize, Serialize};
use stratum_base::TileId;

use crate::Meta;
use crate::adjacency::IndexEntry;
use crate::digests::{BlockDigests, PartDigest};
use crate::sorter::{SOURCE_CHANGED, Sorted};
use crate::table::Checksum;
use crate::tasks::{Blob, Note, Output};
use crate::workspace::Workspace;

/// One such file, with a note on each tile.
pub(super) struct Blocks<N = ()> {
    pub bytes: Blob,
    pub index: Vec<IndexEntry>,
    pub digests: Vec<PartDigest>,
    pub notes: Vec<N>,
}

/// A tile's sorted records, and its block in the making.
pub(super) struct Block<'a, 'b> {
    pub tile: TileId,
    pub span: Range<u64>,
    pub sorted: &'a Sorted,
    output: &'a mut Output<'b>,
    checksum: Checksum,
    digests: BlockDigests,
}

#[derive(Serialize, Deserialize)]
struct Written<N> {
    entries: u64,
    checksum: u32,
    digests: Vec<PartDigest>,
    note: N,
}

impl<N: Note> Blocks<N> {
    /// Sorts the `records` of all tasks, which have so many `words`. `degree` says how many each row has.
    pub fn write<'a, T: Sync>(
        (workspace, meta): (&Workspace, &Meta),
        what: &str,
        (words, degree): (usize, impl Fn(u32) -> u64 + Sync),
        (tasks, input): (&[T], impl Fn(&T) -> Option<&'a str>),
        records: impl Fn(&T) -> Result<Vec<u32>> + Sync,
        fill: impl Fn(&mut Block) -> Result<N> + Sync,
    ) -> Result<Self> {
        let written = workspace.steps().prepared(|steps, last| {
            let row_bytes = |row| 4 * words as u64 * degree(row) + 8;
            let rows = workspace.buckets(meta.vertices as u32, meta.tile_rows as u32, row_bytes);
            let shuffled =
                steps.shuffle_near(&format!("sorting {what}"), (words, &rows), tasks, input, |it| {
                    Ok((records(it)?, ()))
                })?;
            last.run(&format!("writing {what}"), &shuffled.buckets, |bucket, output| {
                ensure!(bucket.count() == bucket.rows.clone().map(&degree).sum::<u64>(), SOURCE_CHANGED);
                let (sorted, mut written, mut span) = (&Sorted::of(workspace, bucket)?, Vec::new(), 0..0);
                for tile in bucket.rows.clone().step_by(meta.tile_rows).map(|first| meta.tile_of(first)) {
                    let entries: u64 = meta.tile_range(tile).map(&degree).sum();
                    span = span.end..span.end + entries;
                    let (checksum, digests) = (Checksum::at(tile.0), BlockDigests::default());
                    let mut block = Block { tile, span: span.clone(), sorted, output, checksum, digests };
                    let (note, checksum) = (fill(&mut block)?, block.checksum.finish());
                    written.push(Written { entries, checksum, digests: block.digests.finish(), note });
                }
                output.end_section();
                Ok(written)
            })
        })?;
        let ((mut index, mut digests, mut notes), mut edges_so_far) =
            ((Vec::new(), Vec::new(), Vec::new()), 0);
        for block in written.notes.into_iter().flatten() {
            edges_so_far += block.entries;
            index.push(IndexEntry { edges_so_far, checksum: block.checksum });
            digests.extend(block.digests);
            notes.push(block.note);
        }
        Ok(Self { bytes: written.files.section(0), index, digests, notes })
    }
}

impl Block<'_, '_> {
    pub fn put<T: Pod>(&mut self, values: &[T]) -> Result<()> {
        self.checksum.update(cast_slice(values));
        self.digests.update(cast_slice(values));
        Ok(self.output.write_all(cast_slice(values))?)
    }

    /// Adds some part of every record. Each part takes a pass over them, so that none is held whole.
    pub fn put_each<T: Pod>(&mut self, take: impl Fn(&[u32], &mut Vec<T>)) -> Result<()> {
        let sorted = self.sorted;
        sorted.scan(self.span.clone(), |records| {
            let mut values = Vec::with_capacity(records.len() / sorted.words);
            records.chunks_exact(sorted.words).for_each(|record| take(record, &mut values));
            self.put(&values)
        })
    }
}
