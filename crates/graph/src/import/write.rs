//! Writes a checked source as a dataset, with its vertices in a given order.

use std::cmp::Reverse;
use std::io::{BufReader, Seek, Write};
use std::ops::Range;
use std::slice;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use bytemuck::{cast, cast_slice};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use super::blocks::{Block, Blocks};
use super::labels;
use super::loops::LastLoops;
use super::pairs::PairCensus;
use crate::adjacency::{INDEX_FILE, block_offset};
use crate::digests::{PART_DIGESTS_FILE, PartDigest};
use crate::meta::{MANIFEST_FILE, Manifest};
use crate::order::scattered;
use crate::pairs::PAIRS_FILE;
use crate::partial::Part;
use crate::sorter::{SOURCE_CHANGED, Sorted};
use crate::source::{Array, Edge, Source};
use crate::summary::{SUMMARY_FILE, Summary, SummaryPiece};
use crate::table::{STACK_ROWS, Table, checksum, salted};
use crate::tasks::{Output, ReadAt, Results};
use crate::workspace::{Workspace, ranges};
use crate::{Direction, Meta, Pairs, fingerprint, window};

/// All that is known of a dataset before it is written.
pub(super) struct Writer<'a> {
    pub workspace: &'a Workspace<'a>,
    pub source: &'a Source,
    pub last_loops: &'a LastLoops,
    pub pairs: Option<&'a PairCensus>,
    /// Whether the edges would be symmetric without their features.
    pub symmetric: bool,
    /// And without the types of those between two kinds.
    pub undirected: bool,
    /// By original id.
    pub splits: &'a [u8],
    /// By original id, or none.
    pub kinds: &'a [u8],
    /// The original id of each row.
    pub order: &'a [u32],
    /// The row of each original id.
    pub row_of: &'a [u32],
    /// The in-degree, out-degree and loops of each row.
    pub counts: &'a [[u32; 3]],
    /// Complete but for the pairs, the summary and the fingerprint.
    pub meta: &'a Meta,
}

/// A table's rows, and then their checksums. Those wait for the salt, which comes from the fingerprint.
type Unsealed = Results<Vec<PartDigest>>;
/// Takes one row of a table.
type PutRow<'a> = dyn FnMut(&[u32]) -> Result<()> + 'a;

impl Writer<'_> {
    pub fn write(&self) -> Result<Meta> {
        let Self { workspace, meta, .. } = *self;
        let directions = Direction::stored(meta);
        let edges = directions.iter().map(|&it| self.write_edges(it)).collect::<Result<Vec<_>>>()?;
        let summary = self.summarize(&edges)?;
        let (mut files, mut index, mut digests, mut pairs) = (Vec::new(), Vec::new(), Vec::new(), None);
        let mut block_files = Vec::from_iter(directions.iter().map(|it| it.file_name()).zip(edges));
        if let Some(census) = self.pairs {
            let (blocks, found) = census.write(self)?;
            let symmetric_but_for_features = self.symmetric && !meta.symmetric;
            pairs = Some(Pairs {
                symmetric_but_for_features,
                symmetric_but_for_types: self.undirected && !self.symmetric,
                disjoint: workspace.options.disjoint_train_ratio.is_some(),
                ..found
            });
            block_files.push((PAIRS_FILE, blocks));
        }
        for (name, blocks) in block_files {
            files.push((name, blocks.bytes));
            index.extend(blocks.index);
            digests.extend(blocks.digests);
        }
        let tables =
            Table::AS_HASHED.into_iter().map(|it| self.write_table(it)).collect::<Result<Vec<_>>>()?;
        digests.extend(tables.iter().flat_map(|it| it.notes.iter().flatten()));

        let (index, digests) = (cast_slice(&index), digests.as_flattened());
        let meta = Meta { pairs, summary: Some(summary), ..meta.clone() };
        let fingerprint = fingerprint::begin(&meta, index)?.chain_update(digests).finalize();
        let row_salt = crc32fast::hash(&fingerprint);
        for (table, unsealed) in Table::AS_HASHED.into_iter().zip(tables) {
            let checksums = unsealed.files.section(1);
            let sealed =
                workspace.steps().run("sealing", &workspace.tasks(meta.vertices, 8), |rows, output| {
                    output.section(&Vec::from_iter(
                        checksums.read(rows.clone())?.iter().map(|&it| salted(it, row_salt)),
                    ))
                })?;
            files.push((table.file_name(), unsealed.files.section(0).followed_by(&sealed.files.section(0))));
        }
        workspace.join(&files)?;

        for (name, bytes) in [(INDEX_FILE, index), (PART_DIGESTS_FILE, digests)] {
            workspace.create(name)?.write_all(bytes)?;
        }
        let meta = Meta { fingerprint: format!("{fingerprint:x}"), ..meta };
        workspace.list_names(&meta)?;
        let manifest = Manifest::new(meta, crc32fast::hash(index), row_salt);
        workspace.create(MANIFEST_FILE)?.write_all(&serde_json::to_vec_pretty(&manifest)?)?;
        Ok(manifest.meta)
    }

    fn degree(&self, row: u32) -> u64 {
        self.counts[row as usize][..2].iter().copied().map(u64::from).sum()
    }

    /// A record has as many as it needs of: row, neighbour, type, weight, the two halves of the edge's position, and its
    /// features.
    fn write_edges(&self, direction: Direction) -> Result<Blocks> {
        let Self { workspace, meta, source, .. } = *self;
        let keys = match meta.edge_features {
            0 if meta.weighted || meta.edge_types > 0 => 4,
            0 => 2,
            _ => 6,
        };
        let words = keys + meta.edge_features;
        let records = |range: &Range<u64>| {
            let mut records = Vec::with_capacity((range.end - range.start) as usize * words);
            source.each_edge_with_features(
                range,
                |edge @ Edge { from, to, weight_bits, position, .. }, features| {
                    records.extend(if direction == Direction::In { [to, from] } else { [from, to] });
                    if keys > 2 {
                        let more = [
                            self.last_loops.sort_key(&edge),
                            weight_bits,
                            (position >> 32) as u32,
                            position as u32,
                        ];
                        records.extend(more[..keys - 2].iter().chain(cast_slice(features)));
                    }
                },
            )?;
            // A loop of its own keeps many of these reads in flight.
            for record in records.chunks_exact_mut(words) {
                record[..2].iter_mut().for_each(|end| *end = self.row_of[*end as usize]);
            }
            Ok(records)
        };
        let degree = |row: u32| u64::from(self.counts[row as usize][direction as usize]);
        let fill = |block: &mut Block| {
            let mut offsets = vec![0];
            for row in meta.tile_range(block.tile) {
                let start = block.span.start + offsets[offsets.len() - 1];
                offsets.push(start + degree(row) - block.span.start);
                block.sorted.scan(start..start + degree(row), |list| {
                    ensure!(list.iter().step_by(words).all(|&it| it == row), SOURCE_CHANGED);
                    Ok(())
                })?;
            }
            block.put(&offsets)?;
            for word in [1].into_iter().chain(meta.weighted.then_some(3)) {
                block.put_each(|record, all| all.push(record[word]))?;
            }
            if meta.edge_types > 0 {
                block.put_each(|record, all| all.push(record[2] as u16))?;
            }
            if meta.edge_features > 0 {
                block.put_each(|record, all| all.extend_from_slice(&record[keys..]))?;
            }
            Ok(())
        };
        let tasks = source.edge_tasks(workspace, 8 * words as u64);
        Blocks::write(
            (workspace, meta),
            "edges",
            (words, degree),
            (&tasks, |it| source.ends[0].file_of(it)),
            records,
            fill,
        )
    }

    /// Reads back the edges that have been written, writes their summary and returns its digest.
    ///
    /// A dense graph's sample takes tens of MB, so only a tile's part of it is ever held.
    fn summarize(&self, edges: &[Blocks]) -> Result<String> {
        let Self { workspace, meta, .. } = *self;
        let (rows, hub_degree) = (meta.vertices as u32, Summary::hub_degree(meta));
        let bit = |row: u32| u8::from(row < rows && self.degree(row) > hub_degree) << (row % 8);
        let is_hub: Vec<u8> =
            (0..rows.div_ceil(8)).into_par_iter().map(|at| (8 * at..=8 * at + 7).map(bit).sum()).collect();
        let degree = |row: u32| self.degree(row) as u32;
        let of_hubs = |row: u32| if is_hub[row as usize / 8] >> (row % 8) & 1 == 1 { degree(row) } else { 0 };
        let tasks =
            workspace.buckets(meta.vertices as u32, meta.tile_rows as u32, |row| 8 * self.degree(row) + 8);
        let input = |rows: &Range<u32>| {
            let tile = meta.tile_of(rows.start.midpoint(rows.end));
            let edges_before = edges[0].index[..tile.index()].last().map_or(0, |entry| entry.edges_so_far);
            edges[0].bytes.file_at(block_offset(meta, tile.0, edges_before))
        };
        let pieces = workspace.steps().run_near("summing up", &tasks, input, |rows, output| {
            let buffer_bytes = workspace.scan_bytes().min(edges[0].bytes.bytes()) as usize;
            let mut readers = Vec::from_iter(
                edges.iter().map(|it| BufReader::with_capacity(buffer_bytes, it.bytes.reader())),
            );
            let (mut piece, mut drawn) = (SummaryPiece::default(), 0);
            for tile in rows.clone().step_by(meta.tile_rows).map(|first| meta.tile_of(first)) {
                for (reader, blocks) in readers.iter_mut().zip(edges) {
                    let edges_before =
                        blocks.index[..tile.index()].last().map_or(0, |entry| entry.edges_so_far);
                    let ahead = block_offset(meta, tile.0, edges_before) - reader.stream_position()?;
                    reader.seek_relative(ahead as i64)?;
                }
                piece.add_tile(meta, tile, &mut readers, of_hubs)?;
                for sampled in piece.take_sample(meta, degree) {
                    output.write_all(&postcard::to_stdvec(&sampled)?)?;
                    drawn += 1;
                }
            }
            output.end_section();
            Ok((piece, drawn))
        })?;
        let (sample, mut file) = (pieces.files.section(0), workspace.create(SUMMARY_FILE)?);
        let (pieces, drawn): (Vec<_>, Vec<usize>) = pieces.notes.into_iter().unzip();
        let summary =
            pieces.into_iter().fold(SummaryPiece::default(), SummaryPiece::merge).finish(meta, degree);
        summary.write(drawn.iter().sum(), BufReader::with_capacity(1 << 20, sample.reader()), &mut file)?;
        let mut digest = Sha256::new();
        std::io::copy(&mut file.reader(), &mut digest)?;
        Ok(format!("{:x}", digest.finalize()))
    }

    fn write_table(&self, table: Table) -> Result<Unsealed> {
        let Self { workspace, meta, source, .. } = *self;
        match (table, self.pairs) {
            (Table::Vertices, _) => self.compute(table, "writing vertices", |row| {
                let (id, [ins, outs, loops]) = (self.order[row], self.counts[row]);
                let kind = self.kinds.get(id as usize).copied().unwrap_or(0);
                let flags = u32::from_le_bytes([self.splits[id as usize], kind, 0, 0]);
                [source.numbering.of_vertex(id), ins, outs, loops, flags]
            }),
            (Table::Labels, Some(pairs)) => self.compute(table, "writing labels", |row| {
                cast::<_, [u32; 2]>(pairs.candidates[self.order[row] as usize])
            }),
            (Table::Labels, None) => self.reorder(table, "labels", &source.y, |row, words| {
                words.extend(row.iter().map(|&value| labels::stored(meta, value).to_bits()));
                Ok(())
            }),
            (Table::Features, _) => self.reorder(table, "features", &source.x, |row, words| {
                if workspace.options.normalize_features {
                    normalize(row);
                }
                match meta.feature_window {
                    Some(columns) => window::store(row, columns, words)?,
                    None => words.extend_from_slice(cast_slice(row)),
                }
                Ok(())
            }),
            (Table::Ranking, _) => {
                let ranking = self.ranking();
                self.compute(table, "ranking hubs", |rank| {
                    let [ins, outs, _] = self.counts[ranking[rank] as usize];
                    [ranking[rank], ins, outs]
                })
            }
        }
    }

    /// The rows by falling degree. All but the few greatest are sorted by counting.
    fn ranking(&self) -> Vec<u32> {
        const COUNTED: u64 = 1 << 12;
        let (rows, class) =
            (self.order.len() as u64, |row| COUNTED.saturating_sub(self.degree(row as u32)) as usize);
        let pieces = ranges(rows, rows.div_ceil(rayon::current_num_threads() as u64));
        let count = |piece: &Range<u64>| {
            let mut counts = vec![0u32; COUNTED as usize + 1];
            piece.clone().for_each(|row| counts[class(row)] += 1);
            counts
        };
        let mut next: Vec<_> = pieces.par_iter().map(count).collect();
        let (greatest, mut start) = (next.iter().map(|counts| counts[0] as usize).sum::<usize>(), 0);
        for class in 0..=COUNTED as usize {
            next.iter_mut().for_each(|own| start += std::mem::replace(&mut own[class], start));
        }
        let mut ranking = scattered(rows as usize, |ranking| {
            pieces.into_par_iter().zip(next).for_each(|(piece, mut next)| {
                for row in piece {
                    let next = &mut next[class(row)];
                    ranking[*next as usize].store(row as u32, Relaxed);
                    *next += 1;
                }
            });
        });
        ranking[..greatest].par_sort_unstable_by_key(|&row| (Reverse(self.degree(row)), row));
        ranking
    }

    /// Writes a table whose rows follow from what is in memory.
    fn compute<const N: usize>(
        &self,
        table: Table,
        title: &str,
        row: impl Fn(usize) -> [u32; N] + Sync,
    ) -> Result<Unsealed> {
        let tasks = self.workspace.buckets(self.meta.vertices as u32, STACK_ROWS as u32, |_| 64);
        self.workspace.steps().run(title, &tasks, |rows, output| {
            self.write_rows(table, rows, output, |mut some, put| {
                some.try_for_each(|it| put(&row(it as usize)))
            })
        })
    }

    /// Writes an array of the source, of which `store` appends each row as it is stored.
    fn reorder(
        &self,
        table: Table,
        what: &str,
        array: &Array,
        store: impl Fn(&mut [f32], &mut Vec<u32>) -> Result<()> + Sync,
    ) -> Result<Unsealed> {
        let (Self { workspace, meta, .. }, words) = (self, 1 + table.row_bytes(self.meta) as usize / 4);
        workspace.steps().prepared(|steps, last| {
            let row_bytes = 4 * words as u64 + 32;
            let rows = workspace.buckets(meta.vertices as u32, meta.tile_rows as u32, |_| row_bytes);
            let tasks = workspace.tasks(meta.vertices, 4 * array.width() + 36);
            let shuffled = steps.shuffle_near(
                &format!("sorting {what}"),
                (words, &rows),
                &tasks,
                |ids| array.file_of(ids),
                |ids| {
                    let mut values = array.floats(slice::from_ref(ids))?;
                    let mut records = Vec::with_capacity((ids.end - ids.start) as usize * words);
                    for (id, row) in ids.clone().zip(values.chunks_mut(array.width() as usize)) {
                        records.push(self.row_of[id as usize]);
                        store(row, &mut records)?;
                    }
                    Ok((records, ()))
                },
            )?;
            last.run(&format!("writing {what}"), &shuffled.buckets, |bucket, output| {
                let (sorted, first) = (Sorted::of(workspace, bucket)?, bucket.rows.start);
                self.write_rows(table, &bucket.rows, output, |some, put| {
                    let span = u64::from(some.start - first)..u64::from(some.end - first);
                    sorted
                        .scan(span, |records| records.chunks(words).try_for_each(|record| put(&record[1..])))
                })
            })
        })
    }

    /// Writes some whole tiles of a table, of which `list` gives any rows. Returns their digests.
    fn write_rows(
        &self,
        table: Table,
        rows: &Range<u32>,
        output: &mut Output,
        list: impl Fn(Range<u32>, &mut PutRow) -> Result<()>,
    ) -> Result<Vec<PartDigest>> {
        let (mut digests, mut checksums) = (Vec::new(), Vec::with_capacity(rows.len()));
        for unit in Part::row_units(self.meta, table, rows.start).take_while(|unit| unit.start < rows.end) {
            let mut digest = Sha256::new();
            list(unit, &mut |row| {
                let bytes: &[u8] = cast_slice(row);
                digest.update(bytes);
                checksums.push(checksum(rows.start + checksums.len() as u32, &[bytes]));
                Ok(output.write_all(bytes)?)
            })?;
            digests.push(digest.finalize().into());
        }
        output.end_section();
        output.section(&checksums).map(|()| digests)
    }
}

/// Divides a row by the sum of its absolute values. A row of zeros stays.
fn normalize(row: &mut [f32]) {
    let sum: f64 = row.iter().map(|&value| f64::from(value.abs())).sum();
    if sum > 0.0 {
        row.iter_mut().for_each(|value| *value = (f64::from(*value) / sum) as f32);
    }
}
