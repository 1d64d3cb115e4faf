//! Reads chosen columns of a Parquet file's groups of rows, with Arrow's reader.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Arc, Once};

use anyhow::Result;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{Compression, LogicalType};
use parquet::column::page::Page;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use stratum_base::{BadInput, bad_input};

use super::batch::Column;
use super::pandas::Index;
use super::parts::{Part, is_called_parquet, joined};
use super::pieces::Pieces;
use crate::tasks::ReadAt;
use crate::workspace::{Cap, Workspace};

/// What Arrow's code and one thread's batches take.
const READER_BYTES: u64 = 3 << 20;
/// What reading a column takes besides its pages.
const COLUMN_READER_BYTES: u64 = 1 << 15;
/// And the most that Zstandard keeps for it.
const ZSTD_BYTES: u64 = 3 << 16;
/// A footer and what is parsed from it take at least so many times its size.
const FOOTER_GROWTH: u64 = 4;
/// A group that claims more rows is damaged.
const MOST_ROWS: u64 = 1 << 40;

/// What a Parquet file's footer says. It keeps no file open.
pub(super) struct ParquetFile {
    footer: ArrowReaderMetadata,
    pub index: Index,
    /// Those that are stored, and then pandas' range index.
    pub columns: Vec<String>,
    /// How many rows each group has.
    pub groups: Vec<u64>,
}

impl ParquetFile {
    /// Whether a part is one, by its name or its first bytes.
    pub fn is_in(workspace: &Workspace, part: &Part) -> Result<bool> {
        let (is_called_so, mut magic) = (is_called_parquet(&part.path), [0; 5]);
        if !is_called_so && part.bytes > 5 {
            part.open_ranges(workspace, Some(0..5))?.fill(&mut magic, 0)?;
        }
        // Text may begin with the gene PAR1, but does not go on with a field of Thrift.
        Ok(is_called_so || magic == *b"PAR1\x15")
    }

    pub fn open(workspace: &Workspace, part: &Part) -> Result<Self> {
        let tail =
            |bytes: u64| part.open_ranges(workspace, Some(part.bytes.saturating_sub(bytes)..part.bytes));
        let (end, mut length) = (tail(8)?, [0; 4]);
        reading(&part.path, &end, || end.fill(&mut length, part.bytes.saturating_sub(8)))?;
        let footer_bytes = FOOTER_GROWTH * u64::from(u32::from_le_bytes(length)).min(part.bytes);
        if footer_bytes > READER_BYTES
            && Cap::of(workspace.options).is_some_and(|it| !it.has_room_for(footer_bytes))
        {
            bad_input!(
                "{} has a footer that takes over {}MB to read; raise --memory, leave it out, or write the file with more \
                 rows in a group",
                part.path.display(),
                footer_bytes / 1_000_000
            );
        }
        let file = tail(8 + u64::from(u32::from_le_bytes(length)))?;
        if super::nesting::is_too_deep(&file) {
            bad_input!(
                "{} nests its columns too deeply; write it again with plain columns and lists",
                part.path.display()
            );
        }
        // The writer's own types, such as dictionaries and views, would only be more ways to hold the same values.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let footer = reading(&part.path, &file, || ArrowReaderMetadata::load(&file, options))?;
        let groups = Vec::from_iter(footer.metadata().row_groups().iter().map(|it| it.num_rows() as u64));
        if groups.iter().any(|&rows| rows > MOST_ROWS) {
            return Err(miscounted(&part.path));
        }
        // If other files come before this footer's, it leaves just their length unaccounted for.
        let chunks = footer.metadata().row_groups().iter().flat_map(|it| it.columns());
        let accounted =
            chunks.map(end_of).fold(4, u64::max).saturating_add(8 + u64::from(u32::from_le_bytes(length)));
        if let (others @ 4.., mut seam) = (part.bytes.saturating_sub(accounted), [0; 8]) {
            part.open_ranges(workspace, Some(others - 4..others + 4))?.fill(&mut seam, others - 4)?;
            anyhow::ensure!(seam != *b"PAR1PAR1", joined(&part.path));
        }
        let index = Index::of(footer.metadata().file_metadata());
        let stored = footer.schema().fields().iter().map(|field| field.name().clone());
        let columns = stored.chain(index.range.as_ref().map(|it| it.name.clone())).collect();
        Ok(Self { footer, index, columns, groups })
    }

    pub fn type_of(&self, at: usize) -> Option<&arrow_schema::DataType> {
        self.footer.schema().fields().get(at).map(|field| field.data_type())
    }

    fn chunks(&self, group: usize, wanted: &[usize]) -> impl Iterator<Item = &ColumnChunkMetaData> {
        let (mask, chunks) = (self.mask(wanted), self.footer.metadata().row_group(group).columns());
        chunks.iter().enumerate().filter(move |it| mask.leaf_included(it.0)).map(|it| it.1)
    }

    fn mask(&self, wanted: &[usize]) -> ProjectionMask {
        ProjectionMask::roots(
            self.footer.parquet_schema(),
            wanted.iter().copied().filter(|&at| self.type_of(at).is_some()),
        )
    }

    /// How many values a row has in these columns, on average.
    pub fn row_values(&self, group: usize, wanted: &[usize]) -> u64 {
        self.chunks(group, wanted).map(|it| it.num_values() as u64).fold(0, u64::saturating_add)
            / self.groups[group].max(1)
    }

    fn open_group(
        &self,
        workspace: &Workspace,
        part: &Part,
        group: usize,
        wanted: &[usize],
    ) -> Result<Pieces> {
        let range = |chunk: &ColumnChunkMetaData| {
            let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) as u64;
            start..start.saturating_add(chunk.compressed_size() as u64)
        };
        part.open_ranges(workspace, self.chunks(group, wanted).map(range))
    }

    /// Gives `visit` a number of rows and their `wanted` columns, for as long as it returns true.
    pub fn read(
        &self,
        workspace: &Workspace,
        part: &Part,
        group: usize,
        wanted: &[usize],
        batch_rows: usize,
        mut visit: impl FnMut(usize, Vec<Column>) -> Result<bool>,
    ) -> Result<()> {
        let file = self.open_group(workspace, part, group, wanted)?;
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file.clone(), self.footer.clone());
        let builder = builder.with_row_groups(vec![group]).with_projection(self.mask(wanted));
        let mut batches = reading(&part.path, &file, || builder.with_batch_size(batch_rows).build())?;
        let (fields, mut decoded) =
            (self.footer.parquet_schema().root_schema().get_fields(), wanted.to_vec());
        decoded.sort_unstable();
        decoded.dedup();
        let mut row: u64 = self.groups[..group].iter().sum();
        let end = row + self.groups[group];
        while let Some(batch) = reading(&part.path, &file, || batches.next().transpose())? {
            let rows = row..row + batch.num_rows() as u64;
            row = rows.end;
            if row > end {
                break;
            }
            let column = |&at: &usize| {
                if let Some(range) = self.index.range.as_ref().filter(|_| self.type_of(at).is_none()) {
                    return Ok(Column::Integers(rows.clone().map(|row| range.number_of(row)).collect()));
                }
                let array = batch.column(decoded.partition_point(|&it| it < at));
                match fields[at].get_basic_info().logical_type_ref() {
                    Some(LogicalType::Uuid) => Ok(Column::of_uuids(array)),
                    _ => Column::of(array),
                }
            };
            if !visit(batch.num_rows(), guarded(&part.path, || wanted.iter().map(column).collect())?)? {
                return Ok(());
            }
        }
        if row == end { Ok(()) } else { Err(miscounted(&part.path)) }
    }

    /// The most that reading a group holds: each column's dictionary and a page, and a page more while that is unpacked.
    /// Only the pages themselves tell their sizes. So a group is read through, unless all of it is `little`.
    pub fn page_bytes(
        &self,
        workspace: &Workspace,
        part: &Part,
        groups: impl Iterator<Item = usize>,
        wanted: &[usize],
        little: u64,
    ) -> Result<u64> {
        let mut most = 0;
        for group in groups {
            let bound = |it: &ColumnChunkMetaData| {
                (it.uncompressed_size() as u64).saturating_mul(4).saturating_add(COLUMN_READER_BYTES)
            };
            let mut held = self.chunks(group, wanted).map(bound).fold(0, u64::saturating_add);
            if held > little {
                let file = Arc::new(self.open_group(workspace, part, group, wanted)?);
                held = reading(&part.path, &file, || {
                    measure_pages(&file, self.chunks(group, wanted), self.groups[group])
                })?;
            }
            most = most.max(held);
        }
        Ok(most + READER_BYTES.min(most) + self.footer.metadata().memory_size() as u64)
    }
}

/// Where the last of a chunk's pages and indexes ends.
fn end_of(chunk: &ColumnChunkMetaData) -> u64 {
    let pages = (chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()), chunk.compressed_size());
    let indexes = [
        chunk.column_index_offset().zip(chunk.column_index_length()),
        chunk.offset_index_offset().zip(chunk.offset_index_length()),
        chunk.bloom_filter_offset().zip(chunk.bloom_filter_length()),
    ];
    let all = indexes.into_iter().flatten().map(|(start, bytes)| (start, bytes.into())).chain([pages]);
    all.map(|(start, bytes)| start.saturating_add(bytes) as u64).fold(0, u64::max)
}

fn measure_pages<'a>(
    file: &Arc<Pieces>,
    chunks: impl Iterator<Item = &'a ColumnChunkMetaData>,
    rows: u64,
) -> parquet::errors::Result<u64> {
    let (mut held, mut largest) = (0, 0);
    for chunk in chunks {
        let mut data = 0;
        for page in SerializedPageReader::new(file.clone(), chunk, rows as usize, None)? {
            let page = page?;
            let bytes = page.buffer().len() as u64;
            match page {
                Page::DictionaryPage { .. } => held += bytes,
                _ => data = data.max(bytes),
            }
            largest = largest.max(bytes);
        }
        let is_zstd = matches!(chunk.compression(), Compression::ZSTD(_));
        held += data + COLUMN_READER_BYTES + u64::from(is_zstd) * largest.min(ZSTD_BYTES);
    }
    // Pages that are freed between those that stay leave gaps.
    Ok(held + held / 4 + 2 * largest)
}

fn miscounted(path: &Path) -> anyhow::Error {
    damaged(path, "it has another number of rows than it says").into()
}

fn damaged(path: &Path, problem: &str) -> BadInput {
    BadInput(format!("{} is damaged or truncated ({problem}); write it again", path.display()))
}

/// Runs a [`guarded`] decoder that reads some `pieces` of the file.
fn reading<T, E: std::fmt::Display>(
    path: &Path,
    pieces: &Pieces,
    decode: impl FnOnce() -> Result<T, E>,
) -> Result<T> {
    guarded(path, decode).map_err(|refusal| pieces.fault(path).unwrap_or(refusal.into()))
}

/// Runs a decoder. Its errors are the file's fault, and so are its panics: Parquet's has some for bad data.
fn guarded<T, E: std::fmt::Display>(
    path: &Path,
    decode: impl FnOnce() -> Result<T, E>,
) -> Result<T, BadInput> {
    thread_local!(static IS_DECODING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    static HUSHED: Once = Once::new();
    HUSHED.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if !IS_DECODING.get() {
                report(panic);
            }
        }));
    });
    IS_DECODING.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(false);
    let problem = match outcome {
        Ok(Ok(decoded)) => return Ok(decoded),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "its data cannot be decoded".to_owned(),
    };
    Err(damaged(path, &problem))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_read_is_not_the_files_fault() -> Result<()> {
        // Nothing is mapped at its start, so reading that fails as a bad disk does.
        let pieces = Pieces::new(
            super::super::pieces::Place::Local(std::fs::File::open("/proc/self/mem")?.into()),
            100,
        );
        let footer =
            reading(Path::new("table"), &pieces, || ArrowReaderMetadata::load(&pieces, Default::default()));
        assert!(
            footer.is_err_and(|it| !it.is::<BadInput>() && it.to_string().starts_with("cannot read table"))
        );
        Ok(())
    }

    /// It runs itself again, to see all that is printed.
    #[test]
    fn a_decoders_panic_is_only_told_as_damage() -> Result<()> {
        if std::env::var_os("STRATUM_TEST_PANICS").is_some() {
            let refusal =
                guarded(Path::new("table"), || -> Result<()> { panic!("out of range") }).unwrap_err();
            eprintln!("{refusal}");
            return Ok(());
        }
        let mut again = std::process::Command::new(std::env::current_exe()?);
        again.args(["a_decoders_panic", "--nocapture"]).env("STRATUM_TEST_PANICS", "1");
        let said = String::from_utf8(again.output()?.stderr)?;
        assert!(said.contains("table is damaged") && !said.contains("panicked"), "{said}");
        Ok(())
    }
}
