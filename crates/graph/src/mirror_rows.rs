//! Where a partial copy keeps the rows of its mirrors. At their own places, each would take nine blocks of the disk.
//!
//! The file begins with an index: a bitmap of the vertices that have a record, with ranks. A record has the vertex's row,
//! checksum and tag for each of [`TABLES`]. It counts only where the table itself does not have the row.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytemuck::{bytes_of_mut, cast_slice, cast_slice_mut};

use crate::table::Table;
use crate::tags::{TAG_BYTES, Tags, Units};
use crate::{Meta, Nearby};

pub(crate) const MIRRORS_FILE: &str = "mirrors.bin";
/// The tables that a mirror has a row of.
pub(crate) const TABLES: [Table; 3] = [Table::Vertices, Table::Features, Table::Labels];

/// The number of records before some vertices, and then a bit for each of them.
type Entry = [u32; 16];
const ENTRY_VERTICES: u32 = 15 * 32;

/// An open file of mirrors' rows. Its index never changes: another file takes its name, and readers keep the old one.
#[derive(Debug)]
pub(crate) struct MirrorRows(pub File);

impl MirrorRows {
    /// The length of a file with so many records.
    pub fn bytes(meta: &Meta, records: u64) -> u64 {
        index_bytes(meta) + TAG_BYTES as u64 + records * fields_bytes(meta, &TABLES)
    }

    /// Gives an empty file a record for each of `ids`, which rise, with what `old` has for them.
    pub fn create(file: File, meta: &Meta, tags: &Tags, ids: &[u32], old: Option<&Self>) -> io::Result<()> {
        let (mut index, mut record) = (empty_index(meta), vec![0; fields_bytes(meta, &TABLES) as usize]);
        file.set_len(Self::bytes(meta, ids.len() as u64))?;
        let nearby = &mut Nearby::default();
        for (rank, &id) in ids.iter().enumerate() {
            let (entry, word, bit) = place(id);
            if index[entry] == Entry::default() {
                index[entry][0] = rank as u32;
            }
            index[entry][word] |= bit;
            if let Some(old) = old
                && let Some(offset) = old.offset(meta, TABLES[0], id, nearby)
                && old.read(offset, &mut [&mut record], nearby).is_ok()
            {
                file.write_all_at(&record, Self::bytes(meta, rank as u64))?;
            }
        }
        file.write_all_at(cast_slice(&index), 0)?;
        file.write_all_at(&tags.compute(&Units::whole(MIRRORS_FILE, cast_slice(&index))), index_bytes(meta))
    }

    /// The vertices that have a record, unless the index is damaged or forged.
    pub fn ids(&self, meta: &Meta, tags: &Tags) -> Option<Vec<u32>> {
        let (mut index, mut tag) = (empty_index(meta), [0; TAG_BYTES]);
        self.0.read_exact_at(cast_slice_mut(&mut index), 0).ok()?;
        self.0.read_exact_at(&mut tag, index_bytes(meta)).ok()?;
        let words = (0..).step_by(32).zip(index.iter().flat_map(|entry| &entry[1..])).filter(|it| *it.1 != 0);
        let ids = words.flat_map(|(first, word): (u64, _)| {
            (0..32).filter(move |bit| word >> bit & 1 == 1).map(move |bit| first as u32 + bit)
        });
        (tags.compute(&Units::whole(MIRRORS_FILE, cast_slice(&index))) == tag).then(|| ids.collect())
    }

    /// Where a vertex's row of a table begins, if there is room for it.
    pub fn offset(&self, meta: &Meta, table: Table, id: u32, nearby: &mut Nearby) -> Option<u64> {
        let ((at, word, bit), mut entry) = (place(id), Entry::default());
        let before = &TABLES[..TABLES.iter().position(|&it| it == table)?];
        nearby.read(&self.0, 0, (at * size_of::<Entry>()) as u64, bytes_of_mut(&mut entry)).ok()?;
        let earlier = entry[1..word].iter().copied().chain([entry[word] & (bit - 1)]).map(u32::count_ones);
        let rank = u64::from(entry[0]) + u64::from(earlier.sum::<u32>());
        (entry[word] & bit != 0).then(|| Self::bytes(meta, rank) + fields_bytes(meta, before))
    }

    /// Fills the buffers in turn from such an `offset` on. Nothing is checked.
    pub fn read(&self, offset: u64, into: &mut [&mut [u8]], nearby: &mut Nearby) -> io::Result<()> {
        let fill = |at: u64, buffer: &mut &mut [u8]| {
            nearby.read(&self.0, 1, at, buffer).map(|()| at + buffer.len() as u64)
        };
        into.iter_mut().try_fold(offset, fill).map(drop)
    }
}

/// The entry, the word and the bit that stand for a vertex.
fn place(id: u32) -> (usize, usize, u32) {
    ((id / ENTRY_VERTICES) as usize, 1 + (id % ENTRY_VERTICES / 32) as usize, 1 << (id % 32))
}

fn index_bytes(meta: &Meta) -> u64 {
    meta.vertices.div_ceil(ENTRY_VERTICES.into()) * size_of::<Entry>() as u64
}

fn empty_index(meta: &Meta) -> Vec<Entry> {
    vec![Entry::default(); index_bytes(meta) as usize / size_of::<Entry>()]
}

fn fields_bytes(meta: &Meta, tables: &[Table]) -> u64 {
    tables.iter().map(|table| table.row_bytes(meta) + 4 + TAG_BYTES as u64).sum()
}
