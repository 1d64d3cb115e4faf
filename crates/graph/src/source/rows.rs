//! Reads CSV and Parquet files row by row, as the same cells.

use std::borrow::Cow;
use std::fs::File;
use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Once;

use anyhow::Result;
use parquet::basic::{Compression, Repetition, Type};
use parquet::column::page::Page;
use parquet::data_type::ByteArray;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use stratum_base::input::{open_plain, open_text};
use stratum_base::{BadInput, bad_input};

use super::npy::open_file;
use super::quotes::CheckedQuotes;
use crate::workspace::Workspace;

const ROWS_BETWEEN_REPORTS: u64 = 1 << 14;
/// About how many of a Parquet file's values are decoded at once.
const BATCH_VALUES: i64 = 1 << 16;
/// What reading a column takes besides its pages.
const COLUMN_READER_BYTES: usize = 1 << 15;
/// And the most that Zstandard keeps for it.
const ZSTD_BYTES: usize = 3 << 16;

/// One value of a table.
#[derive(Clone, Copy)]
pub(super) enum Cell<'a> {
    Empty,
    Text(&'a str),
    Typed(&'a Field),
}

impl<'a> Cell<'a> {
    fn of_text(text: &'a str) -> Self {
        if text.trim().is_empty() { Self::Empty } else { Self::Text(text.trim()) }
    }

    fn of_field(field: &'a Field) -> Self {
        match field {
            Field::Null => Self::Empty,
            Field::Str(text) => Self::of_text(text),
            _ => Self::Typed(field),
        }
    }

    /// The cell as a name; empty for an empty cell.
    pub fn text(self) -> Cow<'a, str> {
        match self {
            Self::Empty => "".into(),
            Self::Text(text) => text.into(),
            Self::Typed(Field::Bytes(bytes)) => String::from_utf8_lossy(bytes.data()),
            Self::Typed(field) => field.to_string().into(),
        }
    }

    /// Whether the cell is empty, or has what R, pandas, SQL or a spreadsheet writes for a missing value.
    pub fn says_missing(self) -> bool {
        const MARKERS: [&str; 9] = ["NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "\\N"];
        matches!(self, Self::Empty) || matches!(self, Self::Text(text) if MARKERS.contains(&text))
    }

    /// The cell as a number, if it is one. An empty cell is NaN.
    pub fn number(self) -> Option<f64> {
        match self {
            Self::Empty => Some(f64::NAN),
            Self::Text("true" | "True" | "TRUE") | Self::Typed(Field::Bool(true)) => Some(1.0),
            Self::Text("false" | "False" | "FALSE") | Self::Typed(Field::Bool(false)) => Some(0.0),
            Self::Text(text) => text.parse().ok(),
            Self::Typed(&Field::Float(value)) => Some(value.into()),
            Self::Typed(&Field::Double(value)) => Some(value),
            Self::Typed(&Field::Float16(value)) => Some(value.into()),
            Self::Typed(&Field::Int(value)) => Some(value.into()),
            Self::Typed(&Field::Long(value)) => Some(value as f64),
            Self::Typed(rare) => rare.to_string().parse().ok(),
        }
    }

    /// Appends the cell's number, or all those of a list. Returns whether they all were numbers.
    pub fn push_numbers(self, onto: &mut Vec<f32>) -> bool {
        match self {
            Self::Typed(Field::ListInternal(list)) => {
                list.elements().iter().all(|field| Self::of_field(field).push_numbers(onto))
            }
            _ => self.number().map(|number| onto.push(number as f32)).is_some(),
        }
    }
}

enum Reader {
    Csv(Box<csv::Reader<CheckedQuotes<Box<dyn Read>>>>),
    Parquet(SerializedFileReader<File>),
}

/// A table in a `.parquet`, `.csv` or `.tsv` file; the last two may be gzipped.
pub(super) struct Rows {
    pub path: PathBuf,
    /// Empty for a file without a header.
    pub columns: Vec<String>,
    reader: Reader,
}

impl Rows {
    pub fn open(path: &Path, has_header: bool) -> Result<Self> {
        let name = path.to_string_lossy();
        let (columns, reader) = if name.ends_with(".parquet") || name.ends_with(".pq") {
            let file = open_file(path, open_plain)?;
            if super::nesting::is_too_deep(&file) {
                bad_input!(
                    "{name} nests its columns too deeply; write it again with plain columns and lists"
                );
            }
            let reader = guarded(path, || SerializedFileReader::new(file))?;
            let fields = reader.metadata().file_metadata().schema().get_fields();
            (fields.iter().map(|field| field.name().to_owned()).collect(), Reader::Parquet(reader))
        } else {
            let file = open_file(path, open_text)?;
            let text: Box<dyn Read> = if name.ends_with(".gz") {
                Box::new(flate2::read::MultiGzDecoder::new(file))
            } else {
                Box::new(file)
            };
            let delimiter = if name.trim_end_matches(".gz").ends_with(".tsv") { b'\t' } else { b',' };
            let text = CheckedQuotes::new(text, delimiter);
            let mut reader =
                csv::ReaderBuilder::new().delimiter(delimiter).has_headers(has_header).from_reader(text);
            let header = guarded(path, || reader.headers().cloned())?;
            let columns = header.iter().filter(|_| has_header).map(|name| name.trim().to_owned()).collect();
            (columns, Reader::Csv(Box::new(reader)))
        };
        Ok(Self { path: path.to_owned(), columns, reader })
    }

    /// Whether a column's type allows more than one value in a cell.
    pub fn may_hold_lists(&self, at: usize) -> bool {
        let Reader::Parquet(reader) = &self.reader else { return false };
        let field = &reader.metadata().file_metadata().schema().get_fields()[at];
        let info = field.get_basic_info();
        field.is_group() || info.has_repetition() && info.repetition() == Repetition::REPEATED
    }

    /// The position of a column that the option `flag` names.
    pub fn column(&self, name: &str, flag: &str) -> Result<usize> {
        let Some(position) = self.columns.iter().position(|column| column == name) else {
            let (path, some) = (self.path.display(), &self.columns[..self.columns.len().min(20)]);
            bad_input!(
                "{path} has no column {name:?}; name one of its columns with {flag}: {}",
                some.join(", ")
            )
        };
        if self.columns[position + 1..].iter().any(|column| column == name) {
            bad_input!("{} has two columns called {name:?}; rename or drop one", self.path.display());
        }
        Ok(position)
    }

    /// The same for an option that may be repeated.
    pub fn all_columns(&self, names: &[String], flag: &str) -> Result<Vec<usize>> {
        names.iter().map(|name| self.column(name, flag)).collect()
    }

    /// The positions of all columns of data but those that are `taken`.
    pub fn other_columns(&self, taken: &[usize]) -> Vec<usize> {
        // pandas writes its index as a column without a name, or with this one.
        let is_data = |at: &usize| !matches!(self.columns[*at].as_str(), "" | "__index_level_0__");
        (0..self.columns.len()).filter(|at| !taken.contains(at) && is_data(at)).collect()
    }

    /// How many rows it has, if it says so.
    pub fn count(&self) -> Option<u64> {
        let Reader::Parquet(reader) = &self.reader else { return None };
        Some(reader.metadata().file_metadata().num_rows() as u64)
    }

    /// Refuses a table that cannot be read within the cap on memory, beside the ids of so many `vertices`.
    pub fn check_room(&self, workspace: &Workspace, vertices: u64) -> Result<()> {
        let (Reader::Parquet(reader), Some(left)) = (&self.reader, workspace.room_beside(vertices)?) else {
            return Ok(());
        };
        let needed = guarded(&self.path, || reading_bytes(reader))?;
        if needed > left {
            bad_input!(
                "{} is read a page of every column at a time, which takes {}MB more than there is; raise --memory, \
                 leave it out, or write the file with fewer rows in a group",
                self.path.display(),
                (needed - left).div_ceil(1_000_000)
            );
        }
        Ok(())
    }

    /// Visits every row. A [`BadInput`] from `visit` is given the file and the row's number.
    pub fn for_each(self, workspace: &Workspace, mut visit: impl FnMut(&[Cell]) -> Result<()>) -> Result<()> {
        let (path, mut row) = (&self.path, 0);
        let mut visit_next = |cells: &[Cell], total_rows: Option<u64>| {
            if row % ROWS_BETWEEN_REPORTS == 0 {
                let step = format!("reading {}", path.file_name().unwrap_or_default().display());
                workspace.report(&step, total_rows.map_or(0, |_| row), total_rows.unwrap_or(1))?;
            }
            row += 1;
            visit(cells).map_err(|error| match error.downcast::<BadInput>() {
                Ok(what) => BadInput(format!("{}, row {row}: {what}", path.display())).into(),
                Err(other) => other,
            })
        };
        match self.reader {
            Reader::Csv(mut reader) => {
                let mut record = csv::StringRecord::new();
                while guarded(path, || reader.read_record(&mut record))? {
                    visit_next(&record.iter().map(Cell::of_text).collect::<Vec<_>>(), None)?;
                }
            }
            Reader::Parquet(reader) => {
                let total_rows = reader.metadata().file_metadata().num_rows() as u64;
                let chunks = reader.metadata().row_groups().iter().flat_map(|group| group.columns());
                let values = chunks.fold(0i64, |sum, chunk| sum.saturating_add(chunk.num_values()));
                let batch = (BATCH_VALUES.saturating_mul(total_rows as i64) / values.max(1)).clamp(1, 1024);
                let mut records =
                    guarded(path, || reader.get_row_iter(None))?.with_batch_size(batch as usize);
                while let Some(record) = guarded(path, || records.next().transpose())? {
                    let cells: Vec<_> =
                        record.get_column_iter().map(|(_, field)| Cell::of_field(field)).collect();
                    visit_next(&cells, Some(total_rows))?;
                }
            }
        }
        Ok(())
    }
}

/// The most that reading holds: each column's dictionary and a page, and a page more while that is unpacked.
/// Only the pages themselves tell their sizes, so this reads the file through.
fn reading_bytes(reader: &SerializedFileReader<File>) -> parquet::errors::Result<u64> {
    let (mut most, mut previous) = (0, 0);
    for group in 0..reader.num_row_groups() {
        let (group, mut held, mut largest) = (reader.get_row_group(group)?, 0, 0);
        for (column, chunk) in group.metadata().columns().iter().enumerate() {
            let is_text = matches!(chunk.column_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY);
            let mut data = 0;
            for page in group.get_column_page_reader(column)? {
                let page = page?;
                match page {
                    Page::DictionaryPage { ref buf, num_values, .. } => {
                        held +=
                            buf.len() + usize::from(is_text) * num_values as usize * size_of::<ByteArray>();
                    }
                    _ => data = data.max(page.buffer().len()),
                }
                largest = largest.max(page.buffer().len());
            }
            let is_zstd = matches!(chunk.compression(), Compression::ZSTD(_));
            held += data + COLUMN_READER_BYTES + usize::from(is_zstd) * largest.min(ZSTD_BYTES);
        }
        // A group of rows is let go only once the next has been opened.
        most = most.max(std::mem::replace(&mut previous, held) + held + 2 * largest);
    }
    Ok((most + reader.metadata().memory_size()) as u64)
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
    Err(BadInput(format!("{} is damaged or truncated ({problem}); write it again", path.display())))
}

/// Checks that every row gives as many numbers as the first did.
#[derive(Default)]
pub(super) struct Width(Option<usize>);

impl Width {
    pub fn check(&mut self, what: &str, count: usize) -> Result<()> {
        let first = *self.0.get_or_insert(count);
        if count != first {
            bad_input!("it has {count} {what} and the first row has {first}; give every row the same number");
        }
        Ok(())
    }

    pub fn get(&self) -> usize {
        self.0.unwrap_or(1)
    }
}
