//! Cuts a CSV or TSV file into records, as data frames and spreadsheets save them.

use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::Result;
use arrow_array::builder::StringBuilder;
use csv::StringRecord;
use stratum_base::{BadInput, bad_input, warn};

use super::batch::Column;
use super::compression::{Text, decompressed, is_for_lack_of_memory};
use super::faults::fault;
use super::parts::Part;
use super::quotes::{CheckedQuotes, QuoteError, Quotes, swallows_rows};
use super::repeats::{Repeats, Verdict};
use crate::workspace::Workspace;

/// The separator is looked for within this much of a file.
const HEAD_BYTES: u64 = 1 << 16;
/// A batch of long rows ends after this much.
const BATCH_BYTES: usize = 1 << 19;
const AS_WHEN_JOINED: &str = "as when files are joined; give those as a folder or a pattern instead";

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
    /// The text from its header on, if that is the last of the comments at its top, as in SNAP's files. It is if it names
    /// the `key_column`, and the next line does not.
    fn commented_header<'a>(&self, head: &'a [u8], key_column: &str) -> Option<&'a [u8]> {
        let is_mark = |byte: u8| self.comment.map_or(b"#%".contains(&byte), |it| it == byte);
        let names_key = |line: &[u8]| {
            let has_cell = |mark: u8| {
                line.split(|&it| it == mark)
                    .any(|it| it.trim_ascii().eq_ignore_ascii_case(key_column.as_bytes()))
            };
            self.separator.into_iter().chain(*b"\t;,| ").any(has_cell)
        };
        let line_end = line_end_of(head);
        let lines = || head.split_inclusive(move |&byte| byte == line_end);
        let comments = Vec::from_iter(lines().take_while(|line| is_mark(line[0])));
        let (last, earlier) = comments.split_last()?;
        let header = &head[earlier.iter().map(|it| it.len()).sum()..];
        let bare = &header[1..][header[1..].iter().take_while(|&&it| it == b' ').count()..];
        // The mark may belong to a name, as in `# of atoms`.
        let is_in_a_name =
            self.comment.is_none() && earlier.is_empty() && !bare.starts_with(key_column.as_bytes());
        (names_key(&last[1..]) && !is_in_a_name && !lines().nth(comments.len()).is_some_and(names_key))
            .then_some(bare)
    }

    /// The first of the likely separators that the first line has.
    fn separator_of(&self, line: &[u8], name: &str, role: Option<Role>) -> u8 {
        let usual = if name.rsplit('.').take(2).any(|it| it == "tsv") { b'\t' } else { b',' };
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
    reader: csv::Reader<Text>,
    /// Whether it lay in an archive, and has been copied out.
    pub was_unpacked: bool,
    decimal_comma: bool,
    separator: u8,
    doubts_quotes: bool,
    /// The table's role, if a row that repeats its header is refused.
    doubts_repeats: Option<Role>,
    repeats: Option<Repeats>,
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
    pub fn open(
        workspace: &Workspace,
        part: &Part,
        format: &TextFormat,
        role: Option<Role>,
        key_column: &str,
    ) -> Result<Self> {
        let (path, name) = (&part.path, part.path.to_string_lossy().to_lowercase());
        let (mut text, was_unpacked) = decompressed(workspace, part)?;
        let has_header = role.is_some_and(|role| !format.no_header.contains(&role));
        let mut head = Vec::new();
        text.by_ref()
            .take(HEAD_BYTES)
            .read_to_end(&mut head)
            .map_err(|error| unreadable(path, error.into()))?;
        let head = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&head);
        check_is_a_table(path, head)?;
        let comment = format.comment.map(|mark| [mark, line_end_of(head)]);
        if let Some([_, b'\r']) = comment {
            workspace.differs_since(1)?;
        }
        let head = format.commented_header(head, key_column).filter(|_| has_header).unwrap_or(head);
        if !has_header
            && format.comment.is_none()
            && let [mark @ (b'#' | b'%'), b' ', ..] = head
        {
            bad_input!("{} begins with a comment; add --comment '{}'", path.display(), char::from(*mark));
        }
        let (separator, head) = match head {
            // Excel's way to name the separator.
            [b's', b'e', b'p', b'=', separator, b'\r' | b'\n', ..] => (*separator, &head[5..]),
            _ => {
                let mut lines = head.split(|byte| b"\r\n".contains(byte));
                let first = lines.find(|it| !it.trim_ascii().is_empty() && Some(it[0]) != format.comment);
                (format.separator_of(first.unwrap_or_default(), &name, role), head)
            }
        };
        let quotes = format.quotes.unwrap_or(Quotes::Enclosing);
        let (text, is_quoted) = (Cursor::new(head.to_vec()).chain(text), quotes != Quotes::Literal);
        let text: Text = if is_quoted || format.comment.is_some() {
            Box::new(CheckedQuotes::new(text, separator, comment, quotes))
        } else {
            Box::new(text)
        };
        let mut builder = csv::ReaderBuilder::new();
        builder
            .delimiter(separator)
            .quoting(is_quoted)
            .escape(quotes.are_escaped().then_some(b'\\'))
            .has_headers(false)
            .flexible(true);
        let mut records = Self {
            path: path.to_owned(),
            reader: builder.from_reader(text),
            separator,
            was_unpacked,
            decimal_comma: format.decimal_comma,
            doubts_quotes: format.quotes.is_none(),
            doubts_repeats: role.filter(|it| has_header && !format.header.contains(it)),
            repeats: None,
            is_table: role.is_some(),
            columns: Vec::new(),
            first: None,
            numbered_rows: None,
        };
        records.read_header(has_header)?;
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
        self.repeats = Repeats::below(&self.columns);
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

    /// Reads up to `most` rows, if there are any. Returns their number, and their `wanted` columns.
    pub fn next_columns(&mut self, wanted: &[usize], most: usize) -> Result<Option<(usize, Vec<Column>)>> {
        let mut columns = Vec::from_iter(wanted.iter().map(|_| StringBuilder::with_capacity(most, 8 * most)));
        let (mut record, mut rows, mut bytes) = (StringRecord::new(), 0, 0);
        while rows < most && bytes < BATCH_BYTES && self.next(&mut record)? {
            columns.iter_mut().zip(wanted).for_each(|(column, &at)| column.append_value(&record[at]));
            (rows, bytes) = (rows + 1, bytes + record.as_slice().len());
        }
        let column = if self.decimal_comma { Column::DecimalCommas } else { Column::Text };
        Ok((rows > 0).then(|| (rows, columns.iter_mut().map(|it| column(it.finish())).collect())))
    }

    /// Reads the next row, if there is one.
    fn next(&mut self, record: &mut StringRecord) -> Result<bool> {
        if let Some(first) = self.first.take() {
            *record = first;
        } else if !self.read(record)? {
            return self.finish().map(|()| false);
        }
        self.check_is_a_row(record)?;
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

    /// Tells what only all the rows together show.
    fn finish(&self) -> Result<()> {
        let path = self.path.display();
        if self.numbered_rows.is_some() {
            warn(format_args!("{path} has no name for its first column, which is taken as R's row numbers"));
        }
        match self.repeats.as_ref().and_then(Repeats::verdict) {
            Some((line, Verdict::Header)) => {
                bad_input!(
                    "{path}, line {line}: it repeats the header, {AS_WHEN_JOINED}, or rename the columns if it is a row"
                )
            }
            Some((line, Verdict::Unsure)) => warn(format_args!(
                "{path}, line {line}: it is taken as a row, but may repeat the header, {AS_WHEN_JOINED}"
            )),
            None => {}
        }
        Ok(())
    }

    /// Refuses the first line of a second file that was appended to this one.
    fn check_is_a_row(&mut self, record: &StringRecord) -> Result<()> {
        if record[0].starts_with('\u{feff}') {
            bad_input!("{}: it begins with a byte-order mark, {AS_WHEN_JOINED}", self.place_of(record));
        }
        if let Some(repeats) = &mut self.repeats {
            repeats.see(record, line_of(record));
        }
        let is_a_name = |cell: &str| {
            let is_alike = |name: &str| {
                let [name, cell] = [name, cell].map(|it| it.trim_start_matches(['#', '%']).trim());
                name.eq_ignore_ascii_case(cell)
            };
            // One column proves little: `ID` is Idaho.
            self.columns.iter().any(|name| name == cell || record.len() > 1 && is_alike(name))
        };
        if let Some(role) = self.doubts_repeats
            && record.iter().all(is_a_name)
            && record.get(1) != record.get(0)
            && record.iter().any(|it| it.contains(char::is_alphabetic))
        {
            bad_input!(
                "{}: it repeats the header, {AS_WHEN_JOINED}, or add --header {role} if it is a row",
                self.place_of(record)
            );
        }
        Ok(())
    }

    fn place_of(&self, record: &StringRecord) -> String {
        format!("{}, line {}", self.path.display(), line_of(record))
    }
}

fn line_end_of(head: &[u8]) -> u8 {
    let count = |end: u8| head.iter().filter(|&&it| it == end).count();
    if count(b'\r') > 2 * count(b'\n') { b'\r' } else { b'\n' }
}

fn line_of(record: &StringRecord) -> u64 {
    record.position().map_or(1, csv::Position::line)
}

/// Refuses by name what would otherwise be read as a table, and wrongly.
fn check_is_a_table(path: &Path, head: &[u8]) -> Result<()> {
    if head.get(256..262) == Some(b"\0ustar") {
        bad_input!("{} is a tar archive; unpack it, and give the table or its folder", path.display());
    }
    let banner = &head[usize::from(head.starts_with(b"%%"))..];
    if banner.get(..13).is_some_and(|it| it.eq_ignore_ascii_case(b"%MatrixMarket")) {
        bad_input!(
            "{} is in the Matrix Market format; remove its comments and its line of sizes, and add --undirected if it is \
             symmetric",
            path.display()
        );
    }
    Ok(())
}

pub(super) fn unreadable(path: &Path, error: csv::Error) -> anyhow::Error {
    let path = path.display();
    if let csv::ErrorKind::Io(cause) = error.kind()
        && let Some(fault) = fault(&path, cause)
    {
        return fault;
    }
    let mistake = match error.kind() {
        csv::ErrorKind::Io(cause) if is_for_lack_of_memory(cause) => {
            format!(
                "{path} was compressed with a larger window than the memory allows; raise --memory, leave it out, lower --threads, or unpack the file"
            )
        }
        csv::ErrorKind::Utf8 { pos, .. } => {
            format!(
                "{path}, line {}: it is not UTF-8 text; save it as that",
                pos.as_ref().map_or(1, |it| it.line())
            )
        }
        csv::ErrorKind::Io(cause) if cause.get_ref().is_some_and(|it| it.is::<QuoteError>()) => {
            format!("{path}: {cause}")
        }
        _ => format!("{path} is damaged or truncated ({error}); write it again"),
    };
    BadInput(mistake).into()
}
