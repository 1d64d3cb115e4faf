//! Writes a checked source as a dataset, with its vertices in a given order.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use bytemuck::{Pod, cast, cast_slice};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use stratum_base::TileId;

use super::loops::LastLoops;
use super::pairs::PairCensus;
use super::{Census, labels};
use crate::adjacency::{INDEX_FILE, IndexEntry, block_offset};
use crate::digests::{self, BlockDigests, PART_DIGESTS_FILE, PartDigest};
use crate::meta::{MANIFEST_FILE, Manifest};
use crate::order::inverse;
use crate::partial::Part;
use crate::sorter::{SOURCE_CHANGED, Sorted, Sorter};
use crate::source::{Array, Edge, Source};
use crate::summary::{SUMMARY_FILE, Summary, SummaryPiece};
use crate::table::{Checksum, STACK_ROWS, Table, checksum, salted};
use crate::workspace::{Workspace, ranges};
use crate::{Direction, Meta, Pairs, fingerprint};

/// All that is known of a dataset before it is written.
pub(super) struct Writer<'a> {
    pub workspace: &'a Workspace<'a>,
    pub source: &'a Source,
    pub census: &'a Census,
    pub last_loops: &'a LastLoops,
    pub pairs: Option<&'a PairCensus>,
    /// By original id.
    pub splits: &'a [u8],
    /// By original id, or none.
    pub kinds: &'a [u8],
    /// The original id of each vertex.
    pub order: &'a [u32],
    /// Complete but for the pairs and the fingerprint.
    pub meta: &'a Meta,
}

/// What is learnt while writing.
struct Written {
    content: Vec<PartDigest>,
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
        let content = Vec::new();
        let mut written = Written { content, index: Vec::new(), self_loops: vec![0; self.order.len()] };
        for &direction in Direction::stored(self.meta) {
            if self.meta.edge_features > 0 {
                self.write_edges(direction, self.sort_edges::<6>(direction)?, &mut written)?;
            } else if self.meta.weighted || self.meta.edge_types > 0 {
                self.write_edges(direction, self.sort_edges::<4>(direction)?, &mut written)?;
            } else {
                self.write_edges(direction, self.sort_edges::<2>(direction)?, &mut written)?;
            }
        }
        let Written { mut content, mut index, self_loops } = written;
        let layout = (self.meta, self.order);
        let pairs = self
            .pairs
            .map(|pairs| pairs.write(self.workspace, self.source, layout, &mut index, &mut content))
            .transpose()?;
        let symmetric_but_for_features = self.census.symmetric && !self.meta.symmetric;
        let disjoint = !self.source.hidden.is_empty();
        let pairs = pairs.map(|pairs| Pairs { symmetric_but_for_features, disjoint, ..pairs });
        let tables = self.write_tables(&mut content, &self_loops)?;
        let summary = self.summarize(&index)?.to_bytes();
        self.workspace.create(SUMMARY_FILE)?.write_all(&summary)?;
        self.workspace.create(PART_DIGESTS_FILE)?.write_all(content.as_flattened())?;
        let meta =
            Meta { pairs, summary: Some(format!("{:x}", Sha256::digest(summary))), ..self.meta.clone() };
        let index = cast_slice(&index);
        let fingerprint = fingerprint::begin(&meta, index)?.chain_update(content.as_flattened()).finalize();
        let row_salt = crc32fast::hash(&fingerprint);
        for Unsealed { table, file, mut checksums } in tables {
            checksums.iter_mut().for_each(|checksum| *checksum = salted(*checksum, row_salt));
            let [_, start] = table.spans(self.meta, &(0..0)).map(|span| span.start);
            file.write_all_at(cast_slice(&checksums), start)?;
        }

        self.workspace.create(INDEX_FILE)?.write_all(index)?;
        let meta = Meta { fingerprint: format!("{fingerprint:x}"), ..meta };
        self.workspace.list_names(&meta)?;
        let manifest = Manifest::new(meta, crc32fast::hash(index), row_salt);
        self.workspace.create(MANIFEST_FILE)?.write_all(&serde_json::to_vec_pretty(&manifest)?)?;
        Ok(manifest.meta)
    }

    /// Reads back the edges that have been written.
    fn summarize(&self, index: &[IndexEntry]) -> Result<Summary> {
        let (meta, degree) = (self.meta, |row: u32| self.census.degree(self.order[row as usize]) as u32);
        let mut is_hub = vec![0u8; self.order.len().div_ceil(8)];
        is_hub.par_iter_mut().zip(self.order.par_chunks(8)).for_each(|(bits, ids)| {
            *bits = ids.iter().rfold(0, |bits, &id| {
                bits << 1 | u8::from(self.census.degree(id) > Summary::hub_degree(meta))
            })
        });
        let of_hubs = |row: u32| if is_hub[row as usize / 8] >> (row % 8) & 1 == 1 { degree(row) } else { 0 };
        let piece_of = |tiles: &Range<u64>| {
            let (mut piece, mut blocks) = (SummaryPiece::default(), Vec::new());
            for way in Direction::stored(meta) {
                blocks.push(BufReader::new(File::open(self.workspace.output().join(way.file_name()))?));
            }
            for tile in tiles.start as u32..tiles.end as u32 {
                for (block, index) in blocks.iter_mut().zip(index.chunks(meta.tiles() as usize)) {
                    let edges_before = index[..tile as usize].last().map_or(0, |entry| entry.edges_so_far);
                    block.seek(SeekFrom::Start(block_offset(meta, tile, edges_before)))?;
                }
                piece.add_tile(meta, TileId(tile), &mut blocks, of_hubs)?;
            }
            Ok(piece)
        };
        let mut whole = SummaryPiece::default();
        self.workspace.map_in_order("summing up", &ranges(meta.tiles().into(), 64), piece_of, |piece| {
            whole = std::mem::take(&mut whole).merge(piece);
            Ok(())
        })?;
        Ok(whole.finish(meta, degree))
    }

    /// Sorts records of the first `N` of: row, neighbour, type, weight, and the two halves of the edge's position.
    fn sort_edges<const N: usize>(&self, direction: Direction) -> Result<Sorter<N>> {
        let degree = |row: u32| self.census.degrees(self.order[row as usize])[direction as usize].into();
        let sorter =
            Sorter::new(self.workspace, self.meta.vertices as u32, self.meta.tile_rows as u32, degree)?;
        let new_id = inverse(self.order);
        let record = |edge @ Edge { from, to, weight_bits, position, .. }| {
            let (row, neighbour) = if direction == Direction::In { (to, from) } else { (from, to) };
            let words = [
                new_id[row as usize],
                new_id[neighbour as usize],
                self.last_loops.sort_key(&edge),
                weight_bits,
                (position >> 32) as u32,
                position as u32,
            ];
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
        let cut_into_tiles = |rows: Range<u32>, sorted: Sorted<N>| {
            let (mut bytes, mut blocks, mut start) = (self.workspace.spooled_file(), Vec::new(), 0);
            for tile in rows.step_by(self.meta.tile_rows).map(|first| self.meta.tile_of(first)) {
                let degree = |row: u32| self.census.degrees(self.order[row as usize])[direction as usize];
                let span = start..start + self.meta.tile_range(tile).map(degree).map(u64::from).sum::<u64>();
                start = span.end;
                blocks.push(Block::write(
                    self.meta,
                    self.source.edge_attr.as_ref(),
                    tile,
                    &sorted,
                    span,
                    &mut bytes,
                )?);
            }
            bytes.rewind()?;
            Ok((bytes, blocks))
        };
        let mut file = BufWriter::with_capacity(1 << 20, self.workspace.create(direction.file_name())?);
        let mut edges_so_far = 0;
        sorter.drain(self.workspace, "writing edges", cut_into_tiles, |(mut bytes, blocks)| {
            io::copy(&mut bytes, &mut file)?;
            for block in blocks {
                edges_so_far += block.edges;
                written.index.push(IndexEntry { edges_so_far, checksum: block.checksum });
                written.content.extend(block.digests);
                block.self_loops.iter().for_each(|&(row, count)| written.self_loops[row as usize] = count);
            }
            Ok(())
        })?;
        Ok(file.flush()?)
    }

    fn write_tables(&self, content: &mut Vec<PartDigest>, self_loops: &[u32]) -> Result<[Unsealed; 4]> {
        let (x, y) = (self.gatherer(&self.source.x)?, self.gatherer(&self.source.y)?);
        let vertex = |row: usize| {
            let id = self.order[row];
            let [ins, outs] = self.census.degrees(id);
            let kind = self.kinds.get(id as usize).copied().unwrap_or(0);
            [id, ins, outs, self_loops[row], u32::from_le_bytes([self.splits[id as usize], kind, 0, 0])]
        };
        let vertices = self.write_table(Table::Vertices, "writing vertices", content, |rows| {
            Ok(rows.map(vertex).collect())
        })?;
        let labels = self.write_table(Table::Labels, "writing labels", content, |rows| {
            if let Some(pairs) = self.pairs {
                return Ok(rows
                    .flat_map(|row| cast::<_, [f32; 2]>(pairs.candidates[self.order[row] as usize]))
                    .collect());
            }
            Ok(y(rows)?.into_iter().map(|value| labels::stored(self.meta, value)).collect())
        })?;
        let features = self.write_table(Table::Features, "writing features", content, |rows| {
            let mut values = x(rows)?;
            if self.workspace.options.normalize_features {
                values.chunks_mut(self.meta.features.max(1)).for_each(normalize);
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
        content: &mut Vec<PartDigest>,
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
            Ok((digests::of_rows(self.meta, table, rows.start, bytes), values, checksums))
        };
        let mut blocks = Vec::<Range<u64>>::new();
        for rows in Part::row_units(self.meta, table, 0) {
            match blocks.last_mut().filter(|block| (u64::from(rows.end) - block.start) * row_bytes <= 1 << 20)
            {
                Some(block) => block.end = rows.end.into(),
                None => blocks.push(rows.start.into()..rows.end.into()),
            }
        }
        let mut checksums = Vec::with_capacity(self.order.len());
        // Threads that write to one file only queue for its lock, so one thread does.
        self.workspace.map_in_order(step, &blocks, make_block, |(digest, values, more_checksums)| {
            content.extend(digest);
            checksums.extend(more_checksums);
            Ok(file.write_all(cast_slice(&values))?)
        })?;
        Ok(Unsealed { table, file, checksums })
    }
}

/// What is known of one tile's edges once they are written.
struct Block {
    edges: u64,
    checksum: u32,
    digests: Vec<PartDigest>,
    /// The rows that have loops, with their number.
    self_loops: Vec<(u32, u32)>,
}

impl Block {
    /// Writes the records in `span`, with a pass over them for each part of the block, so that none is held whole.
    fn write<const N: usize>(
        meta: &Meta,
        attr: Option<&Array>,
        tile: TileId,
        sorted: &Sorted<N>,
        span: Range<u64>,
        out: &mut impl Write,
    ) -> Result<Self> {
        let rows = meta.tile_range(tile);
        let (mut offsets, mut loops) = (vec![0u64; rows.len() + 1], vec![0; rows.len()]);
        sorted.scan(span.clone(), |records| {
            for list in records.chunk_by(|a, b| a[0] == b[0]) {
                ensure!(rows.contains(&list[0][0]), SOURCE_CHANGED);
                let row = (list[0][0] - rows.start) as usize;
                offsets[row + 1] += list.len() as u64;
                loops[row] += list.iter().filter(|record| record[0] == record[1]).count() as u32;
            }
            Ok(())
        })?;
        (0..rows.len()).for_each(|row| offsets[row + 1] += offsets[row]);

        let (mut checksum, mut digest) = (Checksum::at(tile.0), BlockDigests::default());
        let mut put = |bytes: &[u8]| {
            checksum.update(bytes);
            digest.update(bytes);
            Ok(out.write_all(bytes)?)
        };
        put(cast_slice(&offsets))?;
        for word in [1].into_iter().chain(meta.weighted.then_some(3)) {
            sorted.scan(span.clone(), |records| {
                put(cast_slice(&Vec::from_iter(records.iter().map(|it| it[word]))))
            })?;
        }
        if meta.edge_types > 0 {
            let types =
                |records: &[[u32; N]]| Vec::from_iter(records.iter().map(|record| record[..][2] as u16));
            sorted.scan(span.clone(), |records| put(cast_slice(&types(records))))?;
        }
        if let Some(attr) = attr {
            let row = |record: &[u32; N]| u64::from(record[N - 2]) << 32 | u64::from(record[N - 1]);
            sorted.scan(span, |records| {
                records.chunks(STACK_ROWS).try_for_each(|records| {
                    put(cast_slice(
                        &attr.floats(&Vec::from_iter(records.iter().map(row).map(|row| row..row + 1)))?,
                    ))
                })
            })?;
        }
        Ok(Self {
            edges: offsets[rows.len()],
            checksum: checksum.finish(),
            digests: digest.finish(),
            self_loops: rows.zip(loops).filter(|&(_, count)| count > 0).collect(),
        })
    }
}

/// Divides a row by the sum of its absolute values. A row of zeros stays.
fn normalize(row: &mut [f32]) {
    let sum: f64 = row.iter().map(|&value| f64::from(value.abs())).sum();
    if sum > 0.0 {
        row.iter_mut().for_each(|value| *value = (f64::from(*value) / sum) as f32);
    }
}
