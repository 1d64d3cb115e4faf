//! Tables in shards. Each partition saves its own vertices' rows, beside the list of their original ids.
//!
//! A node on any grid picks its own rows out of them. Every list ascends, so an export merges them into the whole
//! table with one piece of each shard in memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use stratum_base::Corrupt;

use super::Shard;
use crate::state::{ROWS, exported_as, row_digest, seed_of};
use crate::tensor_file::{IDS, ShardBytes, Sink, TensorFile};

/// Reads a shard's part of a table a row at a time.
pub(super) struct RowReader<'a> {
    file: &'a TensorFile,
    /// The places of the table and of the ids in the file.
    tensors: [usize; 2],
    count: usize,
    width: usize,
    /// The row that is at hand, and the piece that it is in.
    at: usize,
    ids: Vec<u32>,
    rows: Vec<f32>,
    seed: u64,
    /// The digest of the rows that have been passed.
    term: u64,
}

impl<'a> RowReader<'a> {
    pub fn new(file: &'a TensorFile, index: usize) -> Result<Self> {
        let (table, ids) = (&file.tensors[index], file.find(IDS).context("it has rows without ids")?);
        let (&[count, width @ (1..)], &[listed]) = (&table.shape[..], &file.tensors[ids].shape[..]) else {
            bail!("{} is no table", table.name)
        };
        ensure!(count == listed, "{} has {count} rows for {listed} ids", table.name);
        let (tensors, seed) = ([index, ids], seed_of(&table.name));
        let mut reader =
            Self { file, tensors, count, width, at: 0, ids: Vec::new(), rows: Vec::new(), seed, term: 0 };
        reader.read_piece().map(|()| reader)
    }

    fn piece_rows(&self) -> usize {
        self.file.piece_entries.div_ceil(self.width)
    }

    fn read_piece(&mut self) -> Result<()> {
        let rows = self.piece_rows().min(self.count - self.at);
        self.ids.resize(rows, 0);
        self.rows.resize(rows * self.width, 0.0);
        self.file.read_from(self.tensors[0], self.at * self.width, &mut self.rows)?;
        self.file.read_from(self.tensors[1], self.at, bytemuck::cast_slice_mut(&mut self.ids))
    }

    /// The id of the row at hand, unless all have been passed.
    fn id(&self) -> Option<u32> {
        self.ids.get(self.at % self.piece_rows()).copied()
    }

    fn row(&self) -> &[f32] {
        &self.rows[self.at % self.piece_rows() * self.width..][..self.width]
    }

    fn row_term(&self) -> u64 {
        row_digest(self.seed, self.ids[self.at % self.piece_rows()], self.row())
    }

    fn advance(&mut self) -> Result<()> {
        (self.term, self.at) = (self.term.wrapping_add(self.row_term()), self.at + 1);
        if self.at.is_multiple_of(self.piece_rows()) { self.read_piece() } else { Ok(()) }
    }

    /// Passes the remaining rows, and returns the tensor's term in the shard's digest.
    pub fn finish(mut self) -> Result<u64> {
        while self.id().is_some() {
            self.advance()?;
        }
        Ok(self.term)
    }
}

/// The parts of one table: each one's shard, and its place there.
pub(super) struct Parts<'a>(Vec<(&'a Shard, usize)>);

impl<'a> Parts<'a> {
    pub fn of(shards: &'a [Shard], name: &str) -> Self {
        Self(shards.iter().filter_map(|shard| Some((shard, shard.file.find(name)?))).collect())
    }

    /// The shape of the whole table.
    pub fn shape(&self) -> Vec<usize> {
        let shapes = || self.0.iter().map(|&(shard, index)| &shard.file.tensors[index].shape);
        vec![shapes().map(|shape| shape[0]).sum(), shapes().next().map_or(0, |shape| shape[1])]
    }

    /// Copies the rows of `ids`, which ascend, into `table`, and returns their digest.
    pub fn pick(&self, ids: &[u32], table: &mut [f32]) -> Result<u64> {
        let (mut digest, mut found) = (0u64, 0);
        for &(shard, index) in &self.0 {
            let mut reader = RowReader::new(&shard.file, index)?;
            ensure!(reader.width * ids.len() == table.len(), "a table has the wrong width");
            while let Some(id) = reader.id() {
                if let Ok(at) = ids.binary_search(&id) {
                    table[at * reader.width..][..reader.width].copy_from_slice(reader.row());
                    (digest, found) = (digest.wrapping_add(reader.row_term()), found + 1);
                }
                reader.advance()?;
            }
            shard.ensure_unchanged(index, reader.term)?;
        }
        ensure!(found == ids.len(), Corrupt(format!("the shards hold {found} of {} embeddings", ids.len())));
        Ok(digest)
    }

    /// Streams the rows of the vertices `kept`, in the order of the ids. It fails at its end if a part is no longer what was checked.
    pub fn merge(self, kept: Range<usize>, sink: Sink) -> Result<()> {
        let mut merged = self.merged()?;
        for id in kept {
            let lack = || Corrupt(format!("the shards do not hold one embedding of vertex {id}"));
            sink(merged.row_of(id as u32)?.ok_or_else(lack)?)?;
        }
        merged.finish()
    }

    /// Begins to read them as one table.
    pub fn merged(self) -> Result<Merged<'a>> {
        let readers = self.0.iter().map(|&(shard, index)| RowReader::new(&shard.file, index));
        let readers = readers.collect::<Result<Vec<_>>>()?;
        let next = readers.iter().zip(0..).filter_map(|(it, part)| Some(Reverse((it.id()?, part)))).collect();
        Ok(Merged { parts: self, readers, next, passed: 0 })
    }
}

/// Reads the parts of a table in the order of the ids, with one piece of each in memory.
pub(super) struct Merged<'a> {
    parts: Parts<'a>,
    readers: Vec<RowReader<'a>>,
    /// The id at hand in each part that has more.
    next: BinaryHeap<Reverse<(u32, usize)>>,
    passed: u32,
}

impl Merged<'_> {
    /// Passes the rows before that of `wanted`, and gives that unless the table has ended.
    pub fn row_of(&mut self, wanted: u32) -> Result<Option<&[f32]>> {
        while let Some(&Reverse((id, part))) = self.next.peek() {
            let lack = || format!("the shards do not hold one embedding of vertex {}", id.min(self.passed));
            ensure!(id == self.passed, Corrupt(lack()));
            if id == wanted {
                return Ok(Some(self.readers[part].row()));
            }
            self.next.pop();
            self.readers[part].advance()?;
            self.next.extend(self.readers[part].id().map(|id| Reverse((id, part))));
            self.passed += 1;
        }
        Ok(None)
    }

    /// Passes the rest, and fails if a part is no longer what was checked.
    pub fn finish(mut self) -> Result<()> {
        self.row_of(u32::MAX)?;
        let mut parts = self.readers.iter().zip(&self.parts.0);
        parts.try_for_each(|(reader, &(shard, index))| shard.ensure_unchanged(index, reader.term))
    }
}

/// One shard's rows of the newest weights of a table, without its padding.
pub struct TableRows {
    shard: Shard,
    index: usize,
    kept: Range<usize>,
}

impl TableRows {
    /// Those of the parameter `table`.
    pub fn open(bytes: Box<dyn ShardBytes>, table: &str) -> Result<Self> {
        let shard = Shard::skim(TensorFile::over(bytes)?)?;
        let mut newest =
            shard.file.tensors.iter().zip(0..).filter_map(|(it, at)| Some((exported_as(&it.name)?, at)));
        let ((_, kept), index) =
            newest.find(|((name, _), _)| *name == table).context("a shard lacks a table")?;
        Ok(Self { shard, index, kept: kept.unwrap_or(0..usize::MAX) })
    }

    /// How many rows there are, and how many columns.
    pub fn shape(&self) -> Result<[usize; 2]> {
        let (RowReader { tensors: [_, ids], width, .. }, mut rows) =
            (RowReader::new(&self.shard.file, self.index)?, 0);
        self.shard.stream(ids, &mut |ids| {
            rows += ids.iter().filter(|id| self.kept.contains(&(id.to_bits() as usize))).count();
            Ok(())
        })?;
        Ok([rows, width])
    }

    /// Shows `visit` each row's vertex and bytes. It fails at its end if they are not what was saved.
    pub fn each(&self, mut visit: impl FnMut(u32, &[u8]) -> std::io::Result<()>) -> Result<()> {
        let mut reader = RowReader::new(&self.shard.file, self.index)?;
        while let Some(id) = reader.id() {
            if self.kept.contains(&(id as usize)) {
                visit(id, bytemuck::cast_slice(reader.row()))?;
            }
            reader.advance()?;
        }
        self.shard.ensure_unchanged(self.index, reader.term)
    }
}

/// Whether a shard has a row of any of `ids`, which ascend.
pub(super) fn has_any(file: &TensorFile, ids: &[u32]) -> Result<bool> {
    let (Some(index), mut found) = (file.find(IDS), false) else { return Ok(false) };
    file.stream(index, &mut |piece| {
        found = found || piece.iter().any(|id| ids.binary_search(&id.to_bits()).is_ok());
        Ok(())
    })?;
    Ok(found)
}

/// Whether a tensor of this name is a part of a table.
pub(super) fn is_part(name: &str) -> bool {
    name.starts_with(ROWS)
}
