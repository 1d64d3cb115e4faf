//! Numbers for the names in a table: ids, classes and types of edges.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use stratum_base::bad_input;
use xxhash_rust::xxh3::xxh3_128;

use super::npy::open_file;
use super::rows::Cell;
use crate::names::{COLUMNS_FILE, EDGE_TYPES_FILE, NAME_FILES, PAIR_TYPES_FILE};
use crate::workspace::Workspace;

/// Where in a folder of arrays the Python package puts any of a dataset's files of names.
const ALL_NAMES: &str = ".names";

/// Gives the dataset the names that lie in a folder of arrays, so that they appear together with it.
pub(super) fn take_from(workspace: &Workspace, source: &Path) -> Result<()> {
    for name in NAME_FILES {
        let beside = [EDGE_TYPES_FILE, PAIR_TYPES_FILE].contains(&name).then(|| source.join(name));
        let Some(path) =
            beside.into_iter().chain([source.join(ALL_NAMES).join(name)]).find(|it| it.is_file())
        else {
            continue;
        };
        let (mut given, mut copy) = (
            BufReader::new(open_file(&path, stratum_base::input::open_plain)?),
            BufWriter::new(workspace.create(name)?),
        );
        if name == COLUMNS_FILE {
            io::copy(&mut given, &mut copy)?;
        }
        for line in given.lines() {
            let Ok(line) = line else {
                bad_input!("{} cannot be read as text; write it in UTF-8", path.display())
            };
            writeln!(copy, "{line}")?;
        }
        copy.flush()?;
    }
    Ok(())
}

/// Turns a column into numbers: its own, or those of [`Names`]. A mix is refused: one "unknown" among numbers must
/// not make a class of each.
pub(super) struct Coding<'a> {
    workspace: &'a Workspace<'a>,
    file_name: &'static str,
    names: Option<Names>,
    /// The first value that was not missing.
    first: Option<String>,
}

impl<'a> Coding<'a> {
    pub fn new(workspace: &'a Workspace<'a>, file_name: &'static str) -> Self {
        Self { workspace, file_name, names: None, first: None }
    }

    /// NaN for a cell that is empty or says so.
    pub fn code(&mut self, cell: Cell) -> Result<f64> {
        let number = cell.number();
        if cell.says_missing() || number.is_some_and(f64::is_nan) {
            return Ok(f64::NAN);
        }
        let first = self.first.get_or_insert_with(|| cell.text().into_owned());
        let names = match (number, &mut self.names) {
            (Some(number), None) => return Ok(number),
            (None, Some(names)) => names,
            (None, none) if *first == cell.text() => none.insert(Names::new(self.workspace, self.file_name)?),
            _ => bad_input!(
                "{:?} is in a column that began with {first:?}; use only names or only numbers, \
                 and leave a missing value empty",
                cell.text()
            ),
        };
        Ok(names.number(&cell.text())?.into())
    }

    pub fn finish(self) -> Result<()> {
        self.names.map_or(Ok(()), Names::finish)
    }
}

/// Numbers names in the order of their first appearance, and lists them in one of the dataset's files.
pub(super) struct Names {
    /// By 96 bits of a name's hash. Among a billion names, two share them with a chance of 10^-11.
    numbers: HashMap<[u32; 3], u32>,
    file: BufWriter<File>,
}

impl Names {
    pub fn new(workspace: &Workspace, file_name: &str) -> Result<Self> {
        Ok(Self { numbers: HashMap::new(), file: BufWriter::new(workspace.create(file_name)?) })
    }

    fn key(name: &str) -> [u32; 3] {
        let hash = xxh3_128(name.as_bytes());
        [0, 32, 64].map(|shift| (hash >> shift) as u32)
    }

    pub fn count(&self) -> u32 {
        self.numbers.len() as u32
    }

    pub fn find(&self, name: &str) -> Option<u32> {
        self.numbers.get(&Self::key(name)).copied()
    }

    pub fn number(&mut self, name: &str) -> Result<u32> {
        if name.is_empty() || name.contains(['\n', '\r']) {
            bad_input!(
                "{name:?} cannot be an id or a name; give one that is neither empty nor broken over lines"
            );
        }
        let next = self.count();
        let number = *self.numbers.entry(Self::key(name)).or_insert(next);
        if number == next {
            writeln!(self.file, "{name}")?;
        }
        Ok(number)
    }

    pub fn finish(mut self) -> Result<()> {
        Ok(self.file.flush()?)
    }
}
