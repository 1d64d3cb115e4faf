//! Writes a checked source as a dataset, with its vertices in a given order.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use bytemuck::{Pod, cast_slice};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use stratum_base::TileId;

use super::{Census, labels};
use crate::adjacency::{INDEX_FILE, IndexEntry};
use crate::meta::{MANIFEST_FILE, Manifest};
use crate::order::inverse;
use crate::sorter::{Sorter, take_row};
use crate::source::{Array, Edge, Source};
use crate::table::{Table, checksum, salted};
use crate::workspace::{Workspace, ranges};
use crate::{Direction, Meta, TileEdges};

/// Tables are hashed in blocks of about this size, which is therefore part of the fingerprint's definition.
const BLOCK_BYTES: u64 = 1 << 20;

/// All that is known of a dataset before it is written.
pub(super) struct Writer<'a> {
    pub workspace: &'a Workspace<'a>,
    pub source: &'a Source,
    pub census: &'a Census,
    /// By original id.
    pub splits: &'a [u8],
    /// The original id of each vertex.
    pub order: &'a [u32],
    /// Complete but for the fingerprint.
    pub meta: &'a Meta,
}

/// What is learnt while writing.
struct Written {
    content: Sha256,
    index: Vec<IndexEntry>,
    self_loops: Vec<u32>,
}

/// A table's file with its rows in place. Their checksums wait for the salt, which comes from the fingerprint.
struct Unsealed {
    table: Table,
    file: File,
    checksums: Vec<u32>,
}

impl Writer<'_> {
    pub fn write(&self) -> Result<Meta> {
        let outcome = Meta { preparation: Default::default(), ..self.meta.clone() };
        let content = Sha256::new_with_prefix(serde_json::to_vec(&outcome)?);
        let mut written = Written { content, index: Vec::new(), self_loops: vec![0; self.order.len()] };
        for &direction in Direction::stored(self.meta) {
            if self.meta.weighted || self.meta.edge_types > 0 {
                self.write_edges(direction, self.sort_edges::<4>(direction)?, &mut written)?;
            } else {
                self.write_edges(direction, self.sort_edges::<2>(direction)?, &mut written)?;
            }
        }
        let Written { mut content, index, self_loops } = written;
        let tables = self.write_tables(&mut content, &self_loops)?;
        let fingerprint = content.finalize();
        let row_salt = crc32fast::hash(&fingerprint);
        for Unsealed { table, file, mut checksums } in tables {
            checksums.iter_mut().for_each(|checksum| *checksum = salted(*checksum, row_salt));
            let [_, start] = table.spans(self.meta, &(0..0)).map(|span| span.start);
            file.write_all_at(cast_slice(&checksums), start)?;
        }

        let index = cast_slice(&index);
        self.workspace.create(INDEX_FILE)?.write_all(index)?;
        let meta = Meta { fingerprint: format!("{fingerprint:x}"), ..self.meta.clone() };
        let manifest = Manifest::new(meta, crc32fast::hash(index), row_salt);
        self.workspace.create(MANIFEST_FILE)?.write_all(&serde_json::to_vec_pretty(&manifest)?)?;
        Ok(manifest.meta)
    }

    /// Sorts records of the first `N` of: row, neighbour, type, weight.
    fn sort_edges<const N: usize>(&self, direction: Direction) -> Result<Sorter<N>> {
        let degree = |row: u32| self.census.degrees(self.order[row as usize])[direction as usize].into();
        let sorter =
            Sorter::new(self.workspace, self.meta.vertices as u32, self.meta.tile_rows as u32, degree)?;
        let new_id = inverse(self.order);
        let record = |Edge { from, to, kind, weight_bits }| {
            let (row, neighbour) = if direction == Direction::In { (to, from) } else { (from, to) };
            let words = [new_id[row as usize], new_id[neighbour as usize], kind, weight_bits];
            std::array::from_fn(|word| words[word])
        };
        let push = |range: &Range<u64>| sorter.push(self.source.read_edges(range)?.map(record));
        let tasks = self.source.edge_tasks(self.workspace, Sorter::<N>::RECORD_BYTES);
        self.workspace.map_in_order("sorting edges", &tasks, push, Ok)?;
        Ok(sorter)
    }

    fn write_edges<const N: usize>(
        &self,
        direction: Direction,
        sorter: Sorter<N>,
        written: &mut Written,
    ) -> Result<()> {
        let cut_into_tiles = |rows: Range<u32>, records: Vec<[u32; N]>| {
            let mut records = &records[..];
            let tiles = rows.step_by(self.meta.tile_rows).map(|first| self.meta.tile_of(first));
            Ok(tiles.map(|tile| Block::new(self.meta, tile, &mut records)).collect::<Vec<_>>())
        };
        let mut file = BufWriter::with_capacity(1 << 20, self.workspace.create(direction.file_name())?);
        let mut edges_so_far = 0;
        sorter.drain(self.workspace, "writing edges", cut_into_tiles, |blocks| {
            for block in blocks {
                block.edges.parts().iter().try_for_each(|part| file.write_all(part))?;
                edges_so_far += block.edges.neighbours.len() as u64;
                written.index.push(IndexEntry { edges_so_far, checksum: block.checksum });
                written.content.update(block.digest);
                block.self_loops.iter().for_each(|&(row, count)| written.self_loops[row as usize] = count);
            }
            Ok(())
        })?;
        ensure!(edges_so_far == self.meta.edges, "the source changed while it was being read");
        Ok(file.flush()?)
    }

    fn write_tables(&self, content: &mut Sha256, self_loops: &[u32]) -> Result<[Unsealed; 4]> {
        let (x, y) = (self.gatherer(&self.source.x)?, self.gatherer(&self.source.y)?);
        let vertex = |row: usize| {
            let id = self.order[row];
            let [ins, outs] = self.census.degrees(id);
            [id, ins, outs, self_loops[row], self.splits[id as usize].into()]
        };
        let vertices = self.write_table(Table::Vertices, "writing vertices", content, |rows| {
            Ok(rows.map(vertex).collect())
        })?;
        let labels = self.write_table(Table::Labels, "writing labels", content, |rows| {
            Ok(y(rows)?.into_iter().map(|value| labels::stored(self.meta.labels, value)).collect())
        })?;
        let features = self.write_table(Table::Features, "writing features", content, |rows| {
            let mut values = x(rows)?;
            if self.workspace.options.normalize_features {
                values.chunks_mut(self.meta.features).for_each(normalize);
            }
            Ok(values)
        })?;

        let mut ranking: Vec<u32> = (0..self.meta.vertices as u32).collect();
        ranking.par_sort_unstable_by_key(|&row| (Reverse(self.census.degree(self.order[row as usize])), row));
        let ranked = |&row: &u32| {
            let [ins, outs] = self.census.degrees(self.order[row as usize]);
            [row, ins, outs]
        };
        let ranking = self.write_table(Table::Ranking, "ranking hubs", content, |ranks| {
            Ok(ranking[ranks].iter().map(ranked).collect())
        })?;
        Ok([vertices, labels, features, ranking])
    }

    /// A function that returns some vertices' rows of a source's array.
    fn gatherer(&self, array: &Array) -> Result<impl Fn(Range<usize>) -> Result<Vec<f32>>> {
        let all_rows = 0..self.meta.vertices;
        // One number a vertex fits in memory, and a read for each would cost far more.
        let held = (array.width() == 1).then(|| array.floats(&[all_rows])).transpose()?;
        Ok(move |rows: Range<usize>| {
            let ids = self.order[rows].iter();
            match &held {
                Some(all) => Ok(ids.map(|&id| all[id as usize]).collect()),
                None => array.floats(&ids.map(|&id| u64::from(id)..u64::from(id) + 1).collect::<Vec<_>>()),
            }
        })
    }

    fn write_table<T: Pod + Send>(
        &self,
        table: Table,
        step: &str,
        content: &mut Sha256,
        make_rows: impl Fn(Range<usize>) -> Result<Vec<T>> + Sync,
    ) -> Result<Unsealed> {
        let (mut file, row_bytes) = (self.workspace.create(table.file_name())?, table.row_bytes(self.meta));
        let make_block = |rows: &Range<u64>| {
            let values = make_rows(rows.start as usize..rows.end as usize)?;
            let (rows, bytes): (_, &[u8]) = (rows.start as u32..rows.end as u32, cast_slice(&values));
            let checksums: Vec<u32> = rows
                .clone()
                .zip(bytes.chunks(row_bytes as usize))
                .map(|(id, row)| checksum(id, &[row]))
                .collect();
            Ok((Sha256::digest(bytes), values, checksums))
        };
        let blocks = ranges(self.meta.vertices, BLOCK_BYTES.div_ceil(row_bytes));
        let mut checksums = Vec::with_capacity(self.order.len());
        // Threads that write to one file only queue for its lock, so one thread does.
        self.workspace.map_in_order(step, &blocks, make_block, |(digest, values, more_checksums)| {
            content.update(digest);
            checksums.extend(more_checksums);
            Ok(file.write_all(cast_slice(&values))?)
        })?;
        Ok(Unsealed { table, file, checksums })
    }
}

/// One tile's edges, ready to be written.
struct Block {
    edges: TileEdges,
    checksum: u32,
    digest: [u8; 32],
    /// The rows that have loops, with their number.
    self_loops: Vec<(u32, u32)>,
}

impl Block {
    /// Takes the tile's edges from the front of `records`.
    fn new<const N: usize>(meta: &Meta, tile: TileId, records: &mut &[[u32; N]]) -> Self {
        let (mut edges, mut self_loops) =
            (TileEdges { offsets: vec![0], ..TileEdges::default() }, Vec::new());
        for row in meta.tile_range(tile) {
            let list = take_row(records, row);
            edges.neighbours.extend(list.iter().map(|record| record[1]));
            if meta.edge_types > 0 {
                edges.types.extend(list.iter().map(|record| record[N - 2] as u16));
            }
            if meta.weighted {
                edges.weights.extend(list.iter().map(|record| f32::from_bits(record[N - 1])));
            }
            edges.offsets.push(edges.neighbours.len() as u64);
            let loops = list.iter().filter(|record| record[1] == row).count() as u32;
            self_loops.extend((loops > 0).then_some((row, loops)));
        }
        let digest = edges.parts().iter().fold(Sha256::new(), Sha256::chain_update).finalize().into();
        Self { checksum: checksum(tile.0, &edges.parts()), digest, edges, self_loops }
    }
}

/// Divides a row by the sum of its absolute values. A row of zeros stays.
fn normalize(row: &mut [f32]) {
    let sum: f64 = row.iter().map(|&value| f64::from(value.abs())).sum();
    if sum > 0.0 {
        row.iter_mut().for_each(|value| *value = (f64::from(*value) / sum) as f32);
    }
}
