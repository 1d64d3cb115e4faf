//! Cuts a CSV or TSV file into records, as data frames and spreadsheets save them.

use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::Result;
use csv::StringRecord;
use stratum_base::input::open_text;
use stratum_base::{BadInput, bad_input, warn};

use super::npy::open_file;
use super::quotes::{CheckedQuotes, Quotes, UnclosedQuote, swallows_rows};

/// The separator is looked for within this much of a file.
const HEAD_BYTES: u64 = 1 << 16;

/// What a table has a row for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A row for each vertex.
    Vertices,
    /// A row for each edge.
    Edges,
    /// A row for each pair to learn or to score.
    Pairs,
}

impl std::fmt::Display for Role {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(["vertices", "edges", "pairs"][*self as usize])
    }
}

/// How the tables that are text are written. Whatever is not said is taken from the file, or refused if in doubt.
#[derive(Clone, Debug, Default)]
pub struct TextFormat {
    /// What parts the cells, in each table whose first line has it.
    pub separator: Option<u8>,
    /// Lines that begin with this are skipped.
    pub comment: Option<u8>,
    /// What quotation marks mean.
    pub quotes: Option<Quotes>,
    /// Whether numbers are written as `12,5`.
    pub decimal_comma: bool,
    /// The tables whose first line is a header, however much it looks like a row.
    pub header: Vec<Role>,
    /// The tables that have none. Their columns are called 0, 1 and so on.
    pub no_header: Vec<Role>,
}

impl TextFormat {
    /// The first of the likely separators that the first line has.
    fn separator_of(&self, line: &[u8], name: &str, role: Option<Role>) -> u8 {
        let usual = if name.trim_end_matches(".gz").ends_with(".tsv") { b'\t' } else { b',' };
        // A table of vertices may have one column, with a space in its name.
        let space = matches!(role, Some(Role::Edges | Role::Pairs)).then_some(b' ');
        // Decimal commas in a first line that is a row must not pass for separators.
        let likely = (usual != b',' || !self.decimal_comma).then_some(usual);
        let mut candidates = self.separator.into_iter().chain(likely).chain(*b"\t;,|").chain(space);
        candidates.find(|it| line.contains(it)).unwrap_or(usual)
    }
}

/// The records of a file, which all have one length.
pub(super) struct Records {
    path: PathBuf,
    reader: csv::Reader<Box<dyn Read>>,
    separator: u8,
    doubts_quotes: bool,
    /// A matrix has no blank rows to skip: its rows are known by their positions.
    is_table: bool,
    /// The columns' names.
    pub columns: Vec<String>,
    /// The first row, which has been read already.
    first: Option<StringRecord>,
    /// How many rows have been given, if each begins with its number and the header has no name for that.
    numbered_rows: Option<u64>,
}

impl Records {
    /// Opens a table, or without a `role` a matrix, which has no header.
    pub fn open(path: &Path, format: &TextFormat, role: Option<Role>) -> Result<Self> {
        let (name, file) = (path.to_string_lossy().to_lowercase(), open_file(path, open_text)?);
        let mut text: Box<dyn Read> = if name.ends_with(".gz") {
            Box::new(flate2::read::MultiGzDecoder::new(file))
        } else {
            Box::new(file)
        };
        let mut head = Vec::new();
        text.by_ref()
            .take(HEAD_BYTES)
            .read_to_end(&mut head)
            .map_err(|error| unreadable(path, error.into()))?;
        let head = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&head);
        let (separator, head) = match head {
            // Excel's way to name the separator.
            [b's', b'e', b'p', b'=', separator, b'\r' | b'\n', ..] => (*separator, &head[5..]),
            _ => {
                let mut lines = head.split(|byte| b"\r\n".contains(byte));
                let first = lines.find(|it| !it.trim_ascii().is_empty() && Some(it[0]) != format.comment);
                (format.separator_of(first.unwrap_or_default(), &name, role), head)
            }
        };
        let (text, is_quoted) =
            (Cursor::new(head.to_vec()).chain(text), format.quotes != Some(Quotes::Literal));
        let text: Box<dyn Read> = if is_quoted {
            Box::new(CheckedQuotes::new(text, separator, format.comment))
        } else {
            Box::new(text)
        };
        let mut builder = csv::ReaderBuilder::new();
        builder
            .delimiter(separator)
            .comment(format.comment)
            .quoting(is_quoted)
            .has_headers(false)
            .flexible(true);
        let mut records = Self {
            path: path.to_owned(),
            reader: builder.from_reader(text),
            separator,
            doubts_quotes: format.quotes.is_none(),
            is_table: role.is_some(),
            columns: Vec::new(),
            first: None,
            numbered_rows: None,
        };
        records.read_header(role.is_some_and(|role| !format.no_header.contains(&role)))?;
        Ok(records)
    }

    fn read_header(&mut self, has_header: bool) -> Result<()> {
        let mut record = StringRecord::new();
        if !self.read(&mut record)? {
            if self.is_table {
                bad_input!("{} is empty; write it again", self.path.display());
            }
            return Ok(());
        }
        if !has_header {
            self.columns = (0..record.len()).map(|at| at.to_string()).collect();
            self.first = Some(record);
            return Ok(());
        }
        self.columns = record.iter().map(|name| name.trim().to_owned()).collect();
        self.first = self.read(&mut record)?.then_some(record);
        if self.first.as_ref().is_some_and(|row| row.len() == self.columns.len() + 1 && &row[0] == "1") {
            self.columns.insert(0, String::new());
            self.numbered_rows = Some(0);
        }
        Ok(())
    }

    /// Reads the next record that is not blank, of whatever length.
    fn read(&mut self, record: &mut StringRecord) -> Result<bool> {
        while self.reader.read_record(record).map_err(|error| unreadable(&self.path, error))? {
            if self.doubts_quotes && swallows_rows(record, self.separator) {
                bad_input!(
                    "{}: a quote opens a cell that runs over lines which look like rows; add --quotes literal if \
                     they are, or --quotes enclosing if they are one cell",
                    self.place_of(record)
                );
            }
            if !self.is_table || record.iter().any(|cell| !cell.trim().is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads the next row, if there is one.
    pub fn next(&mut self, record: &mut StringRecord) -> Result<bool> {
        if let Some(first) = self.first.take() {
            *record = first;
        } else if !self.read(record)? {
            if self.numbered_rows.is_some() {
                let path = self.path.display();
                warn(format_args!(
                    "{path} has no name for its first column, which is taken as R's row numbers"
                ));
            }
            return Ok(false);
        }
        let mut names = self.columns.len();
        if let Some(count) = &mut self.numbered_rows {
            *count += 1;
            names -= usize::from(record[0].parse() != Ok(*count));
        }
        if record.len() != names || names != self.columns.len() {
            let advice = if record.iter().any(|cell| cell.contains(['\r', '\n'])) {
                "a quote opens a cell that runs over several lines; close it, or add --quotes literal"
            } else if record.len() == names + 1 {
                "put quotes around a cell that holds the separator, or give every column a name (in R, write it with \
                 col.names = NA)"
            } else {
                "if the file is damaged or truncated, write it again; if the line is a comment, name its mark with --comment"
            };
            let (place, cells) = (self.place_of(record), record.len());
            bad_input!("{place}: it has {cells} cells, and the first line has {names}; {advice}");
        }
        Ok(true)
    }

    fn place_of(&self, record: &StringRecord) -> String {
        format!("{}, line {}", self.path.display(), record.position().map_or(1, csv::Position::line))
    }
}

fn unreadable(path: &Path, error: csv::Error) -> BadInput {
    let path = path.display();
    BadInput(match error.kind() {
        csv::ErrorKind::Utf8 { pos, .. } => {
            format!(
                "{path}, line {}: it is not UTF-8 text; save it as that",
                pos.as_ref().map_or(1, |it| it.line())
            )
        }
        csv::ErrorKind::Io(cause) if cause.get_ref().is_some_and(|it| it.is::<UnclosedQuote>()) => {
            format!("{path}: {cause}; if the file is not truncated, close it, or add --quotes literal")
        }
        _ => format!("{path} is damaged or truncated ({error}); write it again"),
    })
}
