//! Numbers for the names in a table: ids, classes and types of edges.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use icu_normalizer::ComposingNormalizerBorrowed as Normalizer;
use stratum_base::bad_input;

use super::cell::Cell;
use super::npy::{is_given, open_file};
use super::{Array, read_ids};
use crate::names::{
    CLASSES_FILE, COLUMNS_FILE, EDGE_TYPES_FILE, NAME_FILES, NODE_TYPES_FILE, PAIR_TYPES_FILE,
};
use crate::pairs::MAX_KINDS;
use crate::workspace::Workspace;

/// Where in a folder of arrays the Python package puts any of a dataset's files of names.
const ALL_NAMES: &str = ".names";

/// Gives the dataset the names that lie in a folder of arrays, so that they appear together with it.
pub(super) fn take_from(workspace: &Workspace, source: &Path) -> Result<()> {
    for name in NAME_FILES {
        let beside = [EDGE_TYPES_FILE, PAIR_TYPES_FILE].contains(&name).then(|| source.join(name));
        let Some(path) =
            beside.into_iter().chain([source.join(ALL_NAMES).join(name)]).find(|it| is_given(it))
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

/// Names the kinds of vertex by their numbers, if there are several and they have no names.
pub(super) fn number_kinds(workspace: &Workspace, node_type: &Array) -> Result<()> {
    let mut kinds = BTreeSet::new();
    for rows in workspace.tasks(node_type.shape.first().copied().unwrap_or(0), 8) {
        kinds.extend(read_ids(node_type, &rows, MAX_KINDS, "kinds of vertex")?);
    }
    if let Some(&last) =
        kinds.last().filter(|_| kinds.len() > 1 && workspace.written(NODE_TYPES_FILE).is_none())
    {
        let mut file = workspace.create(NODE_TYPES_FILE)?;
        (0..=last).try_for_each(|kind| writeln!(file, "{kind}"))?;
    }
    Ok(())
}

/// What to do with names of classes, types or kinds that differ only in case, spacing, a final point or the width of
/// their letters. `Nucleus` is a slip for `nucleus`, but `Co` is none for `CO`, so by default they are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SimilarNames {
    /// They are one, which is written as it first was.
    Merge,
    /// They are different.
    Keep,
}

/// What similar names have in common.
fn folded(name: &str) -> String {
    let is_invisible =
        |it: char| it.is_control() && !it.is_whitespace() || ['\u{200b}', '\u{feff}'].contains(&it);
    let name = Normalizer::new_nfkc().normalize(name).to_lowercase().replace(is_invisible, "");
    Vec::from_iter(name.trim_end_matches('.').split_whitespace()).join(" ")
}

/// Turns a column into numbers: its own, or those of its names in the order of their first appearance. A mix is
/// refused: one "unknown" among numbers must not make a class of each.
pub(super) struct Coding<'a> {
    workspace: &'a Workspace<'a>,
    file_name: &'static str,
    similar: Option<SimilarNames>,
    /// Each name as it was first written, with its accents composed.
    names: Vec<String>,
    /// How often each has been coded.
    uses: Vec<u64>,
    /// How many rows each call counts for.
    pub rows: u64,
    /// By every spelling that has been seen.
    numbers: HashMap<String, u32>,
    /// By what all spellings of a name have in common.
    numbers_by_key: HashMap<String, u32>,
    /// The first value that was not missing, and whether it is a name.
    first: Option<(String, bool)>,
}

impl<'a> Coding<'a> {
    pub fn new(workspace: &'a Workspace<'a>, file_name: &'static str, similar: Option<SimilarNames>) -> Self {
        let (numbers, numbers_by_key) = Default::default();
        Self {
            workspace,
            file_name,
            similar,
            names: Vec::new(),
            uses: Vec::new(),
            rows: 1,
            numbers,
            numbers_by_key,
            first: None,
        }
    }

    /// NaN for a cell that is empty or says so.
    pub fn code(&mut self, cell: Cell) -> Result<f64> {
        match cell.number() {
            number if cell.says_missing() || number.is_some_and(f64::is_nan) => Ok(f64::NAN),
            Some(number) if matches!(self.first, Some((_, false))) => Ok(number),
            Some(number) => self.expect_numbers(&cell.text()).map(|()| number),
            None => Ok(self.code_name(&cell.text())?.into()),
        }
    }

    /// The number of a type or a kind.
    pub fn code_type(&mut self, cell: Cell) -> Result<i64> {
        let kind = self.code(cell)?;
        if kind.fract() != 0.0 {
            bad_input!("the type {:?} must be a name or a whole number", cell.text());
        }
        Ok(kind as i64)
    }

    /// Refuses `text`, which stands for numbers, in a column of names.
    pub fn expect_numbers(&mut self, text: &str) -> Result<()> {
        self.check_sort(text, false)
    }

    fn check_sort(&mut self, text: &str, is_name: bool) -> Result<()> {
        let (first, has_names) = self.first.get_or_insert_with(|| (text.into(), is_name));
        if *has_names != is_name {
            let advice = Cell::Text(if is_name { text } else { first }).comma_advice();
            let is_list =
                self.file_name == CLASSES_FILE && [text, first].iter().any(|it| it.contains(['|', ';', ',']));
            let lists = if is_list { "; if a label lists several, add --label-separator" } else { "" };
            bad_input!(
                "{text:?} is in a column that began with {first:?}; use only names or only numbers{advice}, \
                 and leave a missing value empty{lists}"
            );
        }
        Ok(())
    }

    /// The number of a name, even of one that could be read as a number.
    pub fn code_name(&mut self, name: &str) -> Result<u32> {
        if let Some(&number) = self.numbers.get(name) {
            self.uses[number as usize] += self.rows;
            return Ok(number);
        }
        self.check_sort(name, true).and_then(|()| check_name(name))?;
        // An accent is the same whether or not it is stored as a character of its own.
        let composed = Normalizer::new_nfc().normalize(name);
        let key = if self.similar == Some(SimilarNames::Keep) { composed.to_string() } else { folded(name) };
        let number = *self.numbers_by_key.entry(key).or_insert(self.names.len() as u32);
        match self.names.get(number as usize) {
            None => self.names.push(composed.into()),
            Some(earlier) if self.similar.is_none() && *earlier != composed => bad_input!(
                "the names {earlier:?} and {name:?} are nearly the same; add --similar-names merge if they mean one \
                 thing, or --similar-names keep if they do not"
            ),
            Some(_) => {}
        }
        self.numbers.insert(name.into(), number);
        self.uses.resize(self.names.len(), 0);
        self.uses[number as usize] += self.rows;
        Ok(number)
    }

    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Each name, and how often it has been coded.
    pub fn tally(&self) -> Vec<(&str, u64)> {
        self.names.iter().map(String::as_str).zip(self.uses.iter().copied()).collect()
    }

    /// Lists the names in the dataset's file, if there are any.
    pub fn finish(&self) -> Result<()> {
        if !self.names.is_empty() {
            self.workspace.create(self.file_name)?.write_all((self.names.join("\n") + "\n").as_bytes())?;
        }
        Ok(())
    }
}

pub(super) fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.contains(['\n', '\r']) {
        bad_input!(
            "{name:?} cannot be an id or a name; give one that is neither empty nor broken over lines"
        );
    }
    Ok(())
}
