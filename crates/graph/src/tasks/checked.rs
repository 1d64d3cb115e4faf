//! Checksums for all that tasks leave in a store, where it may lie for days or never have reached the disk.
//!
//! A *record* is read whole, and ends with its CRC-32. An *output* is read by position, so it is a series of equally long
//! records. Each checksum also covers the file's name and the record's place in it.

use std::io::{self, Write};
use std::ops::Range;

use anyhow::Result;
use stratum_base::Corrupt;

use super::{Draft, TaskStore};

const BLOCK_BYTES: usize = 8 << 10;
/// The length of each of an output's records.
pub const RECORD_BYTES: usize = BLOCK_BYTES + 4;
/// The most that a read holds besides the caller's buffer.
const SPARE_BYTES: usize = 64 * RECORD_BYTES;

fn checksum(name: &str, place: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [name.as_bytes(), &place.to_le_bytes(), bytes].iter().for_each(|it| hasher.update(it));
    hasher.finalize().to_le_bytes()
}

fn content<'a>(name: &str, place: u64, record: &'a [u8]) -> Result<&'a [u8], Corrupt> {
    let sound = record.split_last_chunk().filter(|(bytes, sum)| **sum == checksum(name, place, bytes));
    sound.map(|(bytes, _)| bytes).ok_or_else(|| damaged(name))
}

/// Whether some whole records of an output, from this offset on, are as they were written.
pub fn are_sound(name: &str, offset: u64, records: &[u8]) -> bool {
    let mut all = (offset / RECORD_BYTES as u64..).zip(records.chunks(RECORD_BYTES));
    all.all(|(place, record)| content(name, place, record).is_ok())
}

/// Says that one of import's own files is not as it was written.
pub(crate) fn damaged(name: &str) -> Corrupt {
    Corrupt(format!("import's scratch file {name} is damaged; check its disk, and import again"))
}

/// Writes a record.
pub fn put(store: &dyn TaskStore, name: &str, bytes: &[u8]) -> Result<()> {
    store.put(name, &[bytes, &checksum(name, 0, bytes)].concat())
}

/// Each of some records, if it exists.
pub(super) fn get(store: &dyn TaskStore, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
    let check = |(name, record): (&String, Option<Vec<u8>>)| {
        record.map(|it| Ok(content(name, 0, &it)?.to_vec())).transpose()
    };
    names.iter().zip(store.get(names)?).map(check).collect()
}

pub(super) fn get_one(store: &dyn TaskStore, name: &str) -> Result<Option<Vec<u8>>> {
    Ok(get(store, &[name.into()])?.pop().flatten())
}

/// Fills `into` with some stretches of outputs, one after another. Their records are read into the part that is not yet
/// filled, for as long as that has room.
pub(super) fn read<'a>(
    store: &dyn TaskStore,
    stretches: impl Iterator<Item = (&'a str, Range<u64>)>,
    mut into: &mut [u8],
) -> Result<()> {
    let block_bytes = BLOCK_BYTES as u64;
    let blocks = |span: &Range<u64>| span.start / block_bytes..span.end.div_ceil(block_bytes);
    let (mut left, mut spare) = (stretches.filter(|(_, span)| !span.is_empty()).peekable(), Vec::new());
    while left.peek().is_some() {
        let (room, mut batch, mut count) = (into.len().max(SPARE_BYTES) / RECORD_BYTES, Vec::new(), 0);
        while let Some((name, span)) = left.peek_mut().filter(|_| count < room) {
            let end = span.end.min((blocks(span).start + (room - count) as u64) * block_bytes);
            let taken = std::mem::replace(&mut span.start, end)..end;
            count += blocks(&taken).count();
            batch.push((*name, taken));
            left.next_if(|(_, span)| span.is_empty());
        }
        let is_in_place = count * RECORD_BYTES <= into.len();
        spare.resize(if is_in_place { 0 } else { count * RECORD_BYTES }, 0);
        let records = if is_in_place { &mut *into } else { &mut spare[..] };
        let mut free = &mut *records;
        let reads = batch.iter().map(|(name, span)| {
            let room = free.split_off_mut(..blocks(span).count() * RECORD_BYTES).expect("it was counted");
            (*name, blocks(span).start * RECORD_BYTES as u64, room)
        });
        store.read(reads.collect())?;
        let places = batch.iter().flat_map(|(name, span)| blocks(span).map(move |place| (name, span, place)));
        let mut filled = 0;
        for ((name, span, place), start) in places.zip((0..).step_by(RECORD_BYTES)) {
            content(name, place, &records[start..][..RECORD_BYTES])?;
            let within = |at: u64| start + at.saturating_sub(place * block_bytes).min(block_bytes) as usize;
            records.copy_within(within(span.start)..within(span.end), filled);
            filled += within(span.end) - within(span.start);
        }
        let done = into.split_off_mut(..filled).expect("the stretches add up to it");
        if !is_in_place {
            done.copy_from_slice(&spare[..filled]);
        }
    }
    Ok(())
}

/// Writes an output.
pub(super) struct Writer<'a> {
    draft: Box<dyn Draft + 'a>,
    name: String,
    block: Vec<u8>,
    place: u64,
}

impl<'a> Writer<'a> {
    pub fn create(store: &'a dyn TaskStore, name: &str) -> Result<Self> {
        Ok(Self { draft: store.create(name)?, name: name.into(), block: Vec::new(), place: 0 })
    }

    fn end_block(&mut self) -> io::Result<()> {
        self.block.resize(BLOCK_BYTES, 0);
        self.block.extend(checksum(&self.name, self.place, &self.block));
        self.place += 1;
        self.draft.write_all(&self.block).map(|()| self.block.clear())
    }

    pub fn finish(mut self) -> Result<()> {
        self.end_block()?;
        self.draft.finish()
    }
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.block.len() == BLOCK_BYTES {
            self.end_block()?;
        }
        self.block.write(&bytes[..bytes.len().min(BLOCK_BYTES.saturating_sub(self.block.len()))])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn any_stretch_of_an_output_is_read_as_it_was_written_or_not_at_all() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let store = super::FolderStore::new(folder.path(), super::Sharing::Alone);
    let bytes = Vec::from_iter((0..700_000u32).map(|at| (at % 251) as u8));
    let mut writer = Writer::create(&store, "out")?;
    writer.write_all(&bytes)?;
    writer.finish()?;
    let twice = |span: Range<u64>| {
        let mut into = vec![0; 2 * span.clone().count()];
        read(&store, std::iter::repeat_n(("out", span), 2), &mut into).map(|()| into)
    };
    for span in [0..0, 5..9, 8191..8193, 8192..16_384, 3..700_000] {
        assert_eq!(twice(span.clone())?, bytes[span.start as usize..span.end as usize].repeat(2));
    }
    let mut stored = std::fs::read(folder.path().join("out"))?;
    stored.copy_within(..RECORD_BYTES, RECORD_BYTES);
    stored[7] ^= 1;
    store.put("out", &stored)?;
    for span in [5..9, 9000..9001] {
        assert!(twice(span).is_err_and(|it| it.is::<Corrupt>()));
    }
    Ok(())
}
