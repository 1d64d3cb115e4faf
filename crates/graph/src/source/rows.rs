//! Reads CSV and Parquet files row by row, as the same cells.

use std::borrow::Cow;
use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Once;

use anyhow::Result;
use parquet::basic::{Compression, ConvertedType, LogicalType, Repetition, Type};
use parquet::column::page::Page;
use parquet::data_type::ByteArray;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use stratum_base::input::open_plain;
use stratum_base::{BadInput, bad_input, warn};

use super::npy::open_file;
use super::pandas::Index;
use super::row_numbers::is_index;
use super::text::{Records, Role, TextFormat};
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
    /// Text with a comma or a point, in a file whose numbers are written as `12,5`.
    DecimalComma(&'a str),
    /// Text that the user says is a name, whatever else it looks like.
    Name(&'a str),
    Typed(&'a Field),
}

impl<'a> Cell<'a> {
    fn of_text(text: &'a str) -> Self {
        if text.trim().is_empty() { Self::Empty } else { Self::Text(text.trim()) }
    }

    fn with_decimal_comma(self) -> Self {
        match self {
            Self::Text(text) if text.contains([',', '.']) => Self::DecimalComma(text),
            _ => self,
        }
    }

    pub fn is_text(self) -> bool {
        matches!(self, Self::Text(_) | Self::DecimalComma(_) | Self::Name(_))
    }

    fn of_field(field: &'a Field) -> Self {
        match field {
            Field::Null => Self::Empty,
            Field::Str(text) => Self::of_text(text),
            Field::Bytes(bytes) => str::from_utf8(bytes.data()).map_or(Self::Typed(field), Self::of_text),
            _ => Self::Typed(field),
        }
    }

    /// The cell as a name; empty for an empty cell. A whole number is its digits, whatever its type.
    pub fn text(self) -> Cow<'a, str> {
        // A float that is too large to hold every whole number may have been rounded to another's id.
        let of_float = |value: f64, digits: u32| {
            if value.abs() < 2f64.powi(digits as i32) { format!("{value}") } else { format!("{value:E}") }
        };
        match self {
            Self::Empty => "".into(),
            Self::Text(text) | Self::DecimalComma(text) | Self::Name(text) => text.into(),
            Self::Typed(Field::Bytes(bytes)) => hexadecimal(bytes.data()).into(),
            Self::Typed(&Field::Float(value)) if value.fract() == 0.0 => {
                of_float(value.into(), f32::MANTISSA_DIGITS).into()
            }
            Self::Typed(&Field::Double(value)) if value.fract() == 0.0 => {
                of_float(value, f64::MANTISSA_DIGITS).into()
            }
            Self::Typed(field @ Field::Decimal(_)) => {
                let text = field.to_string();
                whole_part(&text).unwrap_or(&text).to_owned().into()
            }
            Self::Typed(field) => field.to_string().into(),
        }
    }

    /// The names in a cell that is a list.
    pub fn elements(self) -> Option<Vec<String>> {
        let Self::Typed(Field::ListInternal(list)) = self else { return None };
        Some(list.elements().iter().map(|field| Self::of_field(field).text().into()).collect())
    }

    /// What to add to the message that the cell is no number.
    pub fn comma_advice(self) -> &'static str {
        match self {
            Self::Text(text) if text.replace(',', ".").parse::<f64>().is_ok() => {
                " (add --decimal-comma, unless the comma parts thousands)"
            }
            Self::DecimalComma(text) if text.contains('.') => {
                " (with --decimal-comma, no number may have a point)"
            }
            _ => "",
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
            Self::Name(_) => None,
            // There a point may part thousands.
            Self::DecimalComma(text) if text.contains('.') => None,
            Self::DecimalComma(text) => text.replace(',', ".").parse().ok(),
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

fn hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A UUID as it is written in text.
fn spell_uuid(field: &mut Field) {
    if let Field::Bytes(bytes) = field
        && bytes.len() == 16
    {
        *field = Field::Str(
            [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hexadecimal(&bytes.data()[part])).join("-"),
        );
    }
}

/// The sign and digits of a whole number that is written as `7`, `7.` or `7.00`.
pub(super) fn whole_part(text: &str) -> Option<&str> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = whole.strip_prefix('-').unwrap_or(whole);
    let is_whole = digits.bytes().all(|it| it.is_ascii_digit()) && fraction.bytes().all(|it| it == b'0');
    (is_whole && !digits.is_empty()).then_some(whole)
}

enum Reader {
    Text(Box<Records>),
    Parquet(SerializedFileReader<File>),
}

/// A table in a `.parquet`, `.csv` or `.tsv` file; the last two may be gzipped.
pub(super) struct Rows {
    pub path: PathBuf,
    /// In a file without a header they are called 0, 1 and so on.
    pub columns: Vec<String>,
    /// A matrix has none.
    role: Option<Role>,
    header: Header,
    decimal_comma: bool,
    index: Index,
    reader: Reader,
}

#[derive(Clone, Copy, PartialEq)]
enum Header {
    Absent,
    /// The first line is taken for one, and nobody has said that it is.
    Assumed,
    Certain,
}

impl Rows {
    /// Opens numbers that have no header.
    pub fn open_matrix(path: &Path) -> Result<Self> {
        Self::open(path, &TextFormat::default(), None)
    }

    pub fn open_table(path: &Path, format: &TextFormat, role: Role) -> Result<Self> {
        Self::open(path, format, Some(role))
    }

    fn open(path: &Path, format: &TextFormat, role: Option<Role>) -> Result<Self> {
        let name = path.to_string_lossy();
        let mut index = Index::default();
        let (columns, header, reader) =
            if [".parquet", ".pq"].iter().any(|it| name.to_lowercase().ends_with(it)) {
                let file = open_file(path, open_plain)?;
                if super::nesting::is_too_deep(&file) {
                    bad_input!(
                        "{name} nests its columns too deeply; write it again with plain columns and lists"
                    );
                }
                let reader = guarded(path, || SerializedFileReader::new(file))?;
                let fields = reader.metadata().file_metadata().schema().get_fields();
                index = Index::of(reader.metadata().file_metadata());
                let stored = fields.iter().map(|field| field.name().to_owned());
                (
                    stored.chain(index.range.as_ref().map(|it| it.name.clone())).collect(),
                    Header::Certain,
                    Reader::Parquet(reader),
                )
            } else {
                let header = match role {
                    Some(role) if format.no_header.contains(&role) => Header::Absent,
                    Some(role) if format.header.contains(&role) => Header::Certain,
                    Some(_) => Header::Assumed,
                    None => Header::Absent,
                };
                let records = Records::open(path, format, role)?;
                (records.columns.clone(), header, Reader::Text(Box::new(records)))
            };
        Ok(Self {
            path: path.to_owned(),
            columns,
            role,
            header,
            decimal_comma: format.decimal_comma,
            index,
            reader,
        })
    }

    /// Whether the header might be a row.
    pub fn is_header_assumed(&self) -> bool {
        self.header == Header::Assumed
    }

    /// Refuses a header that `looks_like_a_row`, unless it is known to be one.
    pub fn check_header(&self, looks_like_a_row: bool) -> Result<()> {
        if let Some(role) = self.role.filter(|_| looks_like_a_row && self.is_header_assumed()) {
            bad_input!(
                "the first line of {} looks like a row; add --no-header {role} if it is one, or --header {role} if it \
                 names the columns",
                self.path.display()
            );
        }
        Ok(())
    }

    /// The type of a column that is stored in Parquet.
    fn field(&self, at: usize) -> Option<&parquet::schema::types::Type> {
        let Reader::Parquet(reader) = &self.reader else { return None };
        reader.metadata().file_metadata().schema().get_fields().get(at).map(AsRef::as_ref)
    }

    /// Whether a column's type allows more than one value in a cell.
    pub fn may_hold_lists(&self, at: usize) -> bool {
        let Some(field) = self.field(at) else { return false };
        let info = field.get_basic_info();
        field.is_group() || info.has_repetition() && info.repetition() == Repetition::REPEATED
    }

    /// Whether a column's type is text. In CSV, columns have no types.
    pub fn is_typed_as_text(&self, at: usize) -> bool {
        self.field(at).is_some_and(|field| field.get_basic_info().converted_type() == ConvertedType::UTF8)
    }

    /// The columns of this name, or else those that have it in another case.
    fn positions(&self, name: &str) -> Vec<usize> {
        let those = |is_it: &dyn Fn(&str) -> bool| {
            Vec::from_iter((0..self.columns.len()).filter(|&at| is_it(&self.columns[at])))
        };
        let exact = those(&|column| column == name);
        if exact.is_empty() { those(&|column| column.eq_ignore_ascii_case(name)) } else { exact }
    }

    pub fn has(&self, name: &str) -> bool {
        !self.positions(name).is_empty()
    }

    /// The position of a column that the option `flag` names.
    pub fn column(&self, name: &str, flag: &str) -> Result<usize> {
        let (path, some) = (self.path.display(), &self.columns[..self.columns.len().min(20)]);
        match self.positions(name)[..] {
            [position] => Ok(position),
            [] => {
                let doubt = self.role.filter(|_| self.is_header_assumed()).map(|role| {
                    format!(
                        ". If that first line is no header, add --no-header {role}; remove a title above the header, or \
                         skip it with --comment; if the line is not cut into its columns, add --separator"
                    )
                });
                let (some, doubt) = (some.join(", "), doubt.unwrap_or_default());
                bad_input!(
                    "{path} has no column {name:?}; name one of its columns with {flag}: {some}{doubt}"
                )
            }
            _ => bad_input!("{path} has two columns called {name:?}; rename or drop one"),
        }
    }

    /// The same for a column that a table without a header has at its `usual` position, unless `name` is another.
    pub fn column_or(&self, name: &str, flag: &str, usual: usize) -> Result<usize> {
        self.column(&if self.is_unplaced(name) { usual.to_string() } else { name.into() }, flag)
    }

    /// Whether neither a header nor a number says where a column is.
    pub fn is_unplaced(&self, name: &str) -> bool {
        self.header == Header::Absent && name.parse::<usize>().is_err()
    }

    /// The same for an option that may be repeated.
    pub fn all_columns(&self, names: &[String], flag: &str) -> Result<Vec<usize>> {
        names.iter().map(|name| self.column(name, flag)).collect()
    }

    /// The positions of all columns of data but those that are `taken` or `ignored`.
    pub fn other_columns(&self, taken: &[usize], ignored: &[String]) -> Vec<usize> {
        let ignored = Vec::from_iter(ignored.iter().flat_map(|name| self.positions(name)));
        let is_other =
            |at: &usize| !taken.contains(at) && !ignored.contains(at) && !is_index(&self.columns[*at]);
        let (indexes, others): (Vec<_>, _) = (0..self.columns.len())
            .filter(is_other)
            .partition(|&at| self.was_index(at) && self.is_typed_as_text(at));
        for at in indexes {
            warn(format_args!(
                "import ignores {} in {}, which was the data frame's index",
                self.columns[at],
                self.path.display()
            ));
        }
        others
    }

    /// Whether pandas says that a column was its frame's index.
    pub fn was_index(&self, at: usize) -> bool {
        self.index.names.contains(&self.columns[at])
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
            Reader::Text(mut records) => {
                let mut record = csv::StringRecord::new();
                while records.next(&mut record)? {
                    let cells = record.iter().map(Cell::of_text);
                    let cells = cells.map(|it| if self.decimal_comma { it.with_decimal_comma() } else { it });
                    visit_next(&cells.collect::<Vec<_>>(), None)?;
                }
            }
            Reader::Parquet(reader) => {
                let fields = reader.metadata().file_metadata().schema().get_fields();
                let is_uuid =
                    |at: &usize| fields[*at].get_basic_info().logical_type_ref() == Some(&LogicalType::Uuid);
                let uuids = Vec::from_iter((0..fields.len()).filter(is_uuid));
                let mut range = self.index.range;
                let total_rows = reader.metadata().file_metadata().num_rows() as u64;
                let chunks = reader.metadata().row_groups().iter().flat_map(|group| group.columns());
                let values = chunks.fold(0i64, |sum, chunk| sum.saturating_add(chunk.num_values()));
                let batch = (BATCH_VALUES.saturating_mul(total_rows as i64) / values.max(1)).clamp(1, 1024);
                let mut records =
                    guarded(path, || reader.get_row_iter(None))?.with_batch_size(batch as usize);
                while let Some(record) = guarded(path, || records.next().transpose())? {
                    let mut record = record.into_columns();
                    uuids.iter().for_each(|&at| spell_uuid(&mut record[at].1));
                    let position = range.as_mut().map(|it| Field::Long(it.advance()));
                    let fields = record.iter().map(|(_, field)| field).chain(&position);
                    let cells: Vec<_> = fields.map(Cell::of_field).collect();
                    visit_next(&cells, Some(total_rows))?;
                }
            }
        }
        if let Some(role) = self.role.filter(|_| row == 0) {
            warn(format_args!("{} has a header and no rows, so it gives no {role}", path.display()));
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
