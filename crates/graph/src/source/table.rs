//! A table's parts and the names of its columns. [`super::scan`] reads it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use anyhow::Result;
use arrow_schema::DataType;
use rayon::prelude::*;
use stratum_base::input::is_special;
use stratum_base::{bad_input, lock, warn};

use super::Tables;
use super::parquet_file::ParquetFile;
use super::parts::Part;
use super::row_numbers::is_index;
use super::text::{Records, Role, TextFormat};
use crate::workspace::Workspace;

/// A part up to this size is rather fetched twice than kept open, with its buffers, among a thousand others.
const SMALL_PART_BYTES: u64 = 1 << 20;

/// A table of Parquet or text. Its first part names its columns, and the others have the same in any order.
pub(super) struct Table {
    /// What messages call it.
    pub path: PathBuf,
    /// In a file without a header they are called 0, 1 and so on. Those that folders' names give come last.
    pub columns: Vec<String>,
    /// How many of them the files hold.
    stored: usize,
    /// Their types, in Parquet.
    types: Vec<DataType>,
    /// The columns that were the index of a pandas frame.
    index: Vec<String>,
    pub parts: Vec<Part>,
    pub layouts: Vec<Layout>,
    /// A matrix has none.
    pub role: Option<Role>,
    /// The column of ids or of sources, by which a header is known among comments.
    key_column: String,
    header: Header,
    format: TextFormat,
    /// The first part, if it is text that cannot be opened again for nothing.
    opened: Mutex<Option<Records>>,
}

/// How a part is cut.
#[derive(Default)]
pub(super) struct Layout {
    /// How many rows each group has. Text has no groups.
    pub groups: Option<Vec<u64>>,
    /// The footers of thousands of parts would fill the memory, so each is kept only while it is in use.
    file: Mutex<Weak<ParquetFile>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Header {
    Absent,
    /// The first line is taken for one, and nobody has said that it is.
    Assumed,
    Certain,
}

impl Table {
    /// Opens numbers that have no header.
    pub fn open_matrix(workspace: &Workspace, path: &Path) -> Result<Self> {
        let parts = Part::list(path, None)?;
        workspace.check_source(&parts[0].path, Some(&parts[0].version))?;
        Self::of_parts(workspace, path, parts, &TextFormat::default(), None, "")
    }

    /// Opens all that is at `paths` as one of the `tables`.
    pub fn open(workspace: &Workspace, tables: &Tables, paths: &[&Path], role: Role) -> Result<Self> {
        let mut parts = Vec::new();
        for path in paths {
            let own = Part::list(path, tables.open_storage)?;
            workspace.check_source(path, Some(&Part::version_of_all(&own)))?;
            let has_rows = !own.iter().all(Part::is_blank);
            let (blank, own): (Vec<_>, _) = own.into_iter().partition(|it| has_rows && it.is_blank());
            if let Some(first) = blank.first() {
                let (count, path, first) = (blank.len(), path.display(), first.path.display());
                warn(format_args!(
                    "{count} of the parts of {path}, such as {first}, have no bytes and give no {role}"
                ));
            }
            parts.extend(own);
        }
        let key_column = if role == Role::Vertices { &tables.id_column } else { &tables.source_column };
        Self::of_parts(workspace, paths[0], parts, &tables.format, Some(role), key_column)
    }

    fn of_parts(
        workspace: &Workspace,
        path: &Path,
        parts: Vec<Part>,
        format: &TextFormat,
        role: Option<Role>,
        key_column: &str,
    ) -> Result<Self> {
        let (mut types, mut index, mut opened) = (Vec::new(), Vec::new(), None);
        let (mut columns, header) = if ParquetFile::is_in(workspace, &parts[0])? {
            let file = ParquetFile::open(workspace, &parts[0])?;
            types.extend((0..).map_while(|at| file.type_of(at).cloned()));
            index = file.index.names;
            (file.columns, Header::Certain)
        } else {
            let header = match role {
                Some(role) if format.no_header.contains(&role) => Header::Absent,
                Some(role) if format.header.contains(&role) => Header::Certain,
                Some(_) => Header::Assumed,
                None => Header::Absent,
            };
            let records = Records::open(workspace, &parts[0], format, role, key_column)?;
            let columns = records.columns.clone();
            let is_costly =
                (!parts[0].is_plain_file() || records.was_unpacked) && parts[0].bytes > SMALL_PART_BYTES;
            opened = (is_costly || is_special(&parts[0].path)).then_some(records);
            (columns, header)
        };
        let stored = columns.len();
        for (name, _) in &parts[0].keys {
            if role.is_some() && !columns.iter().any(|it| it.eq_ignore_ascii_case(name)) {
                columns.push(name.clone());
            }
        }
        let (path, key_column, format, opened) =
            (path.into(), key_column.into(), format.clone(), opened.into());
        let layouts = Vec::new();
        let table = Self {
            path,
            columns,
            stored,
            types,
            index,
            parts,
            layouts,
            role,
            key_column,
            header,
            format,
            opened,
        };
        let layouts: Vec<_> =
            (0..table.parts.len()).into_par_iter().map(|part| table.layout(workspace, part)).collect();
        Ok(Self { layouts: layouts.into_iter().collect::<Result<_>>()?, ..table })
    }

    fn layout(&self, workspace: &Workspace, part: usize) -> Result<Layout> {
        workspace.report("opening tables", 0, 1)?;
        if !ParquetFile::is_in(workspace, &self.parts[part])? {
            return Ok(Layout::default());
        }
        let file = ParquetFile::open(workspace, &self.parts[part])?;
        self.places_in(part, &file.columns, &[])?;
        Ok(Layout { groups: Some(file.groups), file: Mutex::default() })
    }

    pub fn parquet_file(&self, workspace: &Workspace, part: usize) -> Result<Arc<ParquetFile>> {
        let mut shared = lock(&self.layouts[part].file);
        if let Some(file) = shared.upgrade() {
            return Ok(file);
        }
        let file = Arc::new(ParquetFile::open(workspace, &self.parts[part])?);
        if self.layouts[part].groups.as_ref() != Some(&file.groups) {
            bad_input!(
                "{} changed while it was read; import it once it is complete",
                self.parts[part].path.display()
            );
        }
        *shared = Arc::downgrade(&file);
        Ok(file)
    }

    pub fn records(&self, workspace: &Workspace, part: usize) -> Result<Records> {
        let opened = lock(&self.opened).take_if(|_| part == 0);
        opened.map_or_else(
            || Records::open(workspace, &self.parts[part], &self.format, self.role, &self.key_column),
            Ok,
        )
    }

    /// Where among a part's `own` columns the `wanted` ones are, or nothing for those that its folders give.
    pub fn places_in(&self, part: usize, own: &[String], wanted: &[usize]) -> Result<Vec<Option<usize>>> {
        let (first, part, stored) = (&self.parts[0], &self.parts[part], &self.columns[..self.stored]);
        let is_alike = own == stored;
        let lacking = self.columns[if is_alike { self.stored } else { 0 }..]
            .iter()
            .filter(|name| !own.contains(name) && part.keys.iter().all(|it| it.0 != **name));
        let inner_keys = part.keys[part.given_keys..].iter().map(|it| &it.0);
        let added = own.iter().filter(|_| !is_alike).chain(inner_keys).filter(|name| {
            !self.columns.contains(name)
                || [own, stored].iter().any(|all| all.iter().filter(|it| it == name).count() > 1)
        });
        if let Some(name) = lacking
            .chain(added)
            .find(|name| !is_index(name) || wanted.iter().any(|&at| self.columns[at] == **name))
        {
            bad_input!(
                "{} and {} differ in the column {name:?}; give all parts of a table the same columns, choose the parts \
                 with a pattern such as '*.parquet', or name its kind or type for each table, as KIND=FILE",
                first.path.display(),
                part.path.display()
            );
        }
        let place = |at: usize| match is_alike {
            true => (at < self.stored).then_some(at),
            false => own.iter().position(|it| *it == self.columns[at]),
        };
        Ok(wanted.iter().map(|&at| place(at)).collect())
    }

    /// Whether the first line is a row.
    pub fn lacks_header(&self) -> bool {
        self.header == Header::Absent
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

    /// Whether a column's type allows more than one value in a cell.
    pub fn may_hold_lists(&self, at: usize) -> bool {
        matches!(self.types.get(at), Some(DataType::List(_)))
    }

    /// Whether a column's type is text. In CSV, columns have no types.
    pub fn is_typed_as_text(&self, at: usize) -> bool {
        self.types.get(at) == Some(&DataType::Utf8)
    }

    pub fn is_typed_as_bytes(&self, at: usize) -> bool {
        matches!(self.types.get(at), Some(DataType::Binary | DataType::FixedSizeBinary(_)))
    }

    /// The columns of this name, or else those that have it in another case or after the mark of a comment.
    fn positions(&self, name: &str) -> Vec<usize> {
        let those = |is_it: &dyn Fn(&str) -> bool| {
            Vec::from_iter((0..self.columns.len()).filter(|&at| is_it(&self.columns[at])))
        };
        let exact = those(&|column| column == name);
        if exact.is_empty() {
            those(&|column| column.trim_start_matches(['#', '%', ' ']).eq_ignore_ascii_case(name))
        } else {
            exact
        }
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

    /// Refuses a column that two options name, each by itself or by default.
    pub fn check_distinct<'a>(
        &self,
        roles: impl IntoIterator<Item = (&'a str, Option<usize>)>,
    ) -> Result<()> {
        let mut flags = std::collections::HashMap::new();
        for (flag, at) in roles.into_iter().filter_map(|(flag, at)| Some((flag, at?))) {
            if let Some(other) = flags.insert(at, flag).filter(|&it| it != flag) {
                bad_input!(
                    "the column {:?} of {} is both the {other} and the {flag}; give each of those options its own column",
                    self.columns[at],
                    self.path.display()
                );
            }
        }
        Ok(())
    }

    /// Whether neither a header nor a number says where a column is.
    pub fn is_unplaced(&self, name: &str) -> bool {
        self.lacks_header() && name.parse::<usize>().is_err()
    }

    /// The same for an option that may be repeated.
    pub fn all_columns(&self, names: &[String], flag: &str) -> Result<Vec<usize>> {
        names.iter().map(|name| self.column(name, flag)).collect()
    }

    /// The positions of all columns of data but those that are `taken` or `ignored`.
    pub fn other_columns(&self, taken: &[usize], ignored: &[String]) -> Vec<usize> {
        let ignored = Vec::from_iter(ignored.iter().flat_map(|name| self.positions(name)));
        let given = &self.parts[0].keys[..self.parts[0].given_keys];
        let is_in_the_path = |at: usize| at >= self.stored && given.iter().any(|it| it.0 == self.columns[at]);
        let is_other = |at: &usize| {
            !taken.contains(at)
                && !ignored.contains(at)
                && !is_index(&self.columns[*at])
                && !is_in_the_path(*at)
        };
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
        self.index.contains(&self.columns[at])
    }

    /// How many rows it has, if it says so.
    pub fn count(&self) -> Option<u64> {
        self.layouts.iter().map(|it| Some(it.groups.as_ref()?.iter().sum::<u64>())).sum()
    }
}
