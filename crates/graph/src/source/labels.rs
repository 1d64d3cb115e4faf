//! The labels in the tables of vertices.
//!
//! Names are numbered as they appear, which suits classes and nothing else. So names are refused where the task needs
//! numbers, and also, unless the user says that they are classes, where they look like numbers or like lists.

use std::collections::{HashMap, HashSet};
use std::slice;

use anyhow::Result;
use stratum_base::{bad_input, warn};

use super::names::{Coding, SimilarNames};
use super::rows::{Cell, Width};
use super::{Array, ArrayWriter};
use crate::Task;
use crate::names::CLASSES_FILE;
use crate::workspace::Workspace;

/// The spellings of so many numbers are compared with later ones, and so many names are enough to judge by.
const COMPARED_SPELLINGS: usize = 1 << 12;
/// More names than this that are all whole numbers with a unit, as `12 nM` is, are not taken for classes unasked.
const MOST_GRADES: usize = 20;
/// Fewer names than this may be made of others by chance.
const TELLING_LISTS: usize = 3;
const NAMES_OR_QUANTITIES: &str =
    "add --task classes if the labels are names, or --task regression if they are quantities";
/// In the place of a count of terms.
const UNLABELLED: i64 = -1;

/// Collects the labels of each row, with NaN for none.
pub(super) struct LabelColumns<'a> {
    workspace: &'a Workspace<'a>,
    classes: Coding<'a>,
    values: ArrayWriter<f32>,
    width: Width,
    /// Of each of several columns.
    widths: Vec<Width>,
    /// Unlabelled rows that are not written yet, since only a labelled one tells how long a list is.
    pending_rows: u64,
    has_warned: bool,
    /// How each of the first numbers was written, by its bits.
    spellings: HashMap<u64, String>,
    terms: Option<Terms<'a>>,
    /// Whether the table that is being read says that its labels are text.
    pub are_typed_as_text: bool,
}

/// Labels that each list some names. They become rows of 0 and 1 once all names are known.
struct Terms<'a> {
    separator: &'a str,
    counts: ArrayWriter<i64>,
    numbers: ArrayWriter<u32>,
}

impl<'a> LabelColumns<'a> {
    pub fn new(
        workspace: &'a Workspace<'a>,
        separator: Option<&'a str>,
        similar: Option<SimilarNames>,
    ) -> Result<Self> {
        if separator.is_some() && workspace.options.task.is_some_and(|task| task != Task::MultiLabel) {
            bad_input!("--label-separator makes the task multi-label; drop it, or drop --task");
        }
        let terms = |separator| {
            anyhow::Ok(Terms {
                separator,
                counts: ArrayWriter::new(workspace)?,
                numbers: ArrayWriter::new(workspace)?,
            })
        };
        Ok(Self {
            workspace,
            classes: Coding::new(workspace, CLASSES_FILE, similar),
            values: ArrayWriter::new(workspace)?,
            width: Width::default(),
            widths: Vec::new(),
            pending_rows: 0,
            has_warned: false,
            spellings: HashMap::new(),
            are_typed_as_text: false,
            terms: separator.map(terms).transpose()?,
        })
    }

    pub fn push(&mut self, cells: &[Cell]) -> Result<()> {
        if let Some(marker) = cells.iter().find(|cell| cell.says_missing() && !matches!(cell, Cell::Empty))
            && !std::mem::replace(&mut self.has_warned, true)
        {
            warn(format_args!(
                "the label {:?} is taken as missing; rename it if it is a class",
                marker.text()
            ));
        }
        if let Some(terms) = &mut self.terms {
            return terms.push(cells, &mut self.classes);
        }
        if cells.iter().all(|cell| cell.says_missing()) {
            self.pending_rows += 1;
            return Ok(());
        }
        let row = match (cells, self.workspace.options.task) {
            (&[cell], task @ (None | Some(Task::Classes))) if cell.is_text() => {
                self.class_or_number(cell, task)?
            }
            _ => self.numbers(cells)?,
        };
        self.width.check("labels", row.len())?;
        self.write_pending()?;
        self.values.extend(&row)
    }

    fn class_or_number(&mut self, cell: Cell, task: Option<Task>) -> Result<Vec<f32>> {
        let (text, fraction) = (cell.text(), cell.number().filter(|it| it.fract().abs() > 0.0));
        if let Some(number) = cell.number().filter(|_| text.bytes().all(|it| it.is_ascii_digit())) {
            self.compare_spelling(
                number,
                &text,
                "write them alike if they are one class, or put a letter before each code",
            )?;
        }
        match (task, fraction) {
            (Some(_), Some(_)) => return Ok(vec![self.classes.code_name(&text)? as f32]),
            (None, Some(_)) if self.are_typed_as_text => {
                bad_input!("the label {text:?} is a number in a column of text; {NAMES_OR_QUANTITIES}")
            }
            (None, Some(fraction)) => self.compare_spelling(fraction, &text, NAMES_OR_QUANTITIES)?,
            (None, None) => {
                if let Some(flags) =
                    listed_numbers(&text).filter(|all| all.iter().all(|it| [0.0, 1.0].contains(it)))
                {
                    // So that a name among such lists is refused as one among numbers is.
                    self.classes.expect_numbers(&text)?;
                    return Ok(flags);
                }
            }
            (Some(_), None) => {}
        }
        let (known, code) = (self.classes.names().len(), self.classes.code(cell)?);
        // Quantities would go on to fill the memory with a name for each row.
        if task.is_none() && known < self.classes.names().len() && known == COMPARED_SPELLINGS {
            check_are_classes("the labels", self.classes.names())?;
        }
        Ok(vec![code as f32])
    }

    /// No program writes both `1.1` and `1.10`, or `1` and `01`, for one number, but catalogues have both as codes.
    fn compare_spelling(&mut self, number: f64, text: &str, advice: &str) -> Result<()> {
        match self.spellings.get(&number.to_bits()) {
            Some(earlier) if earlier != text => {
                bad_input!("the labels {earlier:?} and {text:?} are one number; {advice}")
            }
            None if self.spellings.len() < COMPARED_SPELLINGS => {
                self.spellings.insert(number.to_bits(), text.into());
            }
            _ => {}
        }
        Ok(())
    }

    fn numbers(&mut self, cells: &[Cell]) -> Result<Vec<f32>> {
        let mut row = Vec::new();
        self.widths.resize_with(cells.len(), Width::default);
        for (&cell, width) in cells.iter().zip(&mut self.widths) {
            let (held, cell) = (row.len(), if cell.says_missing() { Cell::Empty } else { cell });
            if !cell.push_numbers(&mut row) {
                let text = cell.text();
                let Some(numbers) = listed_numbers(&text).or_else(|| flag(&text).map(|it| vec![it])) else {
                    bad_input!(
                        "the label {text:?} is not a number{}; only a single column of labels may hold names, as \
                         classes or with --label-separator",
                        cell.comma_advice()
                    )
                };
                row.splice(held.., numbers);
            }
            width.check("labels", row.len() - held)?;
        }
        Ok(row)
    }

    fn write_pending(&mut self) -> Result<()> {
        let count = std::mem::take(&mut self.pending_rows) * self.width.get() as u64;
        (0..count).try_for_each(|_| self.values.extend(&[f32::NAN]))
    }

    pub fn finish(mut self, place: &str) -> Result<Array> {
        self.write_pending()?;
        let names = self.classes.finish()?;
        if let Some(terms) = self.terms {
            if let Some((name, separator)) = find_list(&names).filter(|(_, it)| "|;,".contains(*it)) {
                warn(format_args!(
                    "{place} have {name:?} as one label; if it lists several, give --label-separator '{separator}'"
                ));
            }
            return terms.finish(self.workspace, place, names.len());
        }
        if self.workspace.options.task.is_none() {
            check_are_classes(place, &names)?;
        }
        self.values.finish(place, self.width.get())
    }
}

impl Terms<'_> {
    fn push(&mut self, cells: &[Cell], names: &mut Coding) -> Result<()> {
        let cell = match *cells {
            [] => Cell::Empty,
            [cell] => cell,
            _ => bad_input!("--label-separator is for a single column of labels; name only one"),
        };
        if cell.says_missing() || cell.number().is_some_and(f64::is_nan) {
            return self.counts.extend(&[UNLABELLED]);
        }
        let terms = cell.elements().unwrap_or_else(|| {
            let text = cell.text();
            let parts = within_brackets(&text).unwrap_or(&text).split(self.separator);
            parts.map(|term| unquoted(term.trim()).into()).collect()
        });
        if let Some(term) = terms.iter().find(|term| term.contains("', '")) {
            bad_input!("the label {term:?} is still a list; give --label-separator ','");
        }
        let numbers = terms.iter().filter(|term| !term.is_empty()).map(|term| names.code_name(term));
        let numbers = numbers.collect::<Result<Vec<_>>>()?;
        self.counts.extend(&[numbers.len() as i64])?;
        self.numbers.extend(&numbers)
    }

    fn finish(self, workspace: &Workspace, place: &str, width: usize) -> Result<Array> {
        let (counts, numbers) = (self.counts.finish(place, 1)?, self.numbers.finish(place, 1)?);
        let (mut values, mut row, mut start) = (ArrayWriter::new(workspace)?, vec![0f32; width.max(1)], 0);
        for rows in workspace.tasks(counts.shape[0], 12 * row.len() as u64 + 16) {
            let counts = counts.integers(&[rows])?;
            let read = start..start + counts.iter().map(|&count| count.max(0) as u64).sum::<u64>();
            let mut numbers = numbers.integers(slice::from_ref(&read))?.into_iter();
            start = read.end;
            for count in counts {
                row.fill(if count == UNLABELLED { f32::NAN } else { 0.0 });
                numbers.by_ref().take(count.max(0) as usize).for_each(|number| row[number as usize] = 1.0);
                values.extend(&row)?;
            }
        }
        values.finish(place, row.len())
    }
}

/// Refuses names that are more likely quantities, or lists of names.
fn check_are_classes(place: &str, names: &[String]) -> Result<()> {
    if let Some(numbers) = names.iter().map(|name| number_in(name)).collect::<Option<Vec<_>>>()
        && let Some(at) = numbers.iter().position(|it| it.contains(['.', ',']) || names.len() > MOST_GRADES)
    {
        bad_input!(
            "{place} are text that looks like quantities, such as {:?}; write plain numbers, or add --decimal-comma if \
             they have one, or --task classes if they are names",
            names[at]
        );
    }
    if let Some((name, separator)) = find_list(names) {
        bad_input!(
            "{place} look like lists, such as {name:?}; add --label-separator '{separator}' to give a vertex each \
             label that it lists, or --task classes if each list is one class"
        );
    }
    Ok(())
}

/// The number in a name that is one but for a sign, a bound, a unit or the marks of another locale.
fn number_in(name: &str) -> Option<&str> {
    let is_digit = |it: char| it.is_ascii_digit();
    let (first, last) = (name.find(is_digit)?, name.rfind(is_digit)?);
    let number = &name[first..=last];
    let has_only_marks = number.chars().all(|it| is_digit(it) || it.is_whitespace() || ".,'".contains(it));
    // Enzymes are numbered as in 2.7.11.1.
    let is_code = number.matches('.').count() > 1 && !number.contains(',');
    let is_interval = name.starts_with('[') || name.ends_with(']') || number.contains(", ");
    // As Python prints `tensor(1.5)`.
    let is_wrapped = name[..first].trim_end_matches('-').ends_with('(') && number.contains('.');
    (has_only_marks
        && !is_code
        && !is_interval
        && (is_wrapped || !name[..first].contains(char::is_alphabetic)))
    .then_some(number)
}

/// A name that joins others, and what it joins them with.
fn find_list(names: &[String]) -> Option<(&String, char)> {
    if names.iter().all(|name| within_brackets(name).is_some()) {
        let has_commas = names.iter().any(|name| name.contains(','));
        return Some((names.iter().max_by_key(|name| name.len())?, if has_commas { ',' } else { ' ' }));
    }
    ['|', ';', ',', ' ', '/', '+', '&'].into_iter().find_map(|mark| Some((joined_by(names, mark)?, mark)))
}

/// A name that `separator` makes a list of others, if the names show that it does.
fn joined_by<'a>(names: &'a [String], separator: char) -> Option<&'a String> {
    let parts = |name: &'a String| name.split(separator).map(str::trim);
    let mut joined = names.iter().filter(|name| name.contains(separator));
    if "|;".contains(separator) {
        let mut uses = HashMap::<&str, usize>::new();
        names.iter().flat_map(parts).for_each(|it| *uses.entry(it).or_default() += 1);
        return joined.find(|name| parts(name).any(|part| uses[part] > 1));
    }
    // The others also stand within one name, as in "T cell, naive". There each part has its place, or comes twice, as in
    // the genotype "A/A". The parts of lists stand alone too, or now first and now later.
    let whole = HashSet::<&str>::from_iter(names.iter().map(String::as_str));
    if ", ".contains(separator)
        && let Some(name) = joined.clone().find(|name| parts(name).all(|part| whole.contains(part)))
    {
        return Some(name);
    }
    if joined.clone().any(|name| parts(name).skip(1).any(|part| Some(part) == parts(name).next())) {
        return None;
    }
    let first = HashSet::<&str>::from_iter(joined.clone().filter_map(|name| parts(name).next()));
    let later = HashSet::<&str>::from_iter(joined.clone().flat_map(|name| parts(name).skip(1)));
    let is_term = |part| whole.contains(part) || first.contains(part) && later.contains(part);
    joined.filter(|name| parts(name).all(is_term)).nth(TELLING_LISTS - 1)
}

/// The inside of a list as Python, PostgreSQL or R prints it.
fn within_brackets(text: &str) -> Option<&str> {
    let brackets = [("[", "]"), ("{", "}"), ("c(", ")")];
    let tuple = text.contains(',').then_some(("(", ")"));
    brackets.into_iter().chain(tuple).find_map(|(open, close)| text.strip_prefix(open)?.strip_suffix(close))
}

fn unquoted(term: &str) -> &str {
    let term = term.strip_prefix("np.str_(").and_then(|it| it.strip_suffix(')')).unwrap_or(term);
    ['\'', '"'].into_iter().find_map(|mark| term.strip_prefix(mark)?.strip_suffix(mark)).unwrap_or(term)
}

/// The numbers of a list that was saved as text, such as `[0, 1]` or NumPy's `[0. 1.]`.
fn listed_numbers(text: &str) -> Option<Vec<f32>> {
    let parts = within_brackets(text)?.split(|it: char| it == ',' || it.is_whitespace());
    let numbers = parts.filter(|it| !it.is_empty()).map(|it| Some(Cell::Text(it).number()? as f32));
    numbers.collect::<Option<Vec<_>>>().filter(|all| !all.is_empty())
}

fn flag(text: &str) -> Option<f32> {
    match text.to_lowercase().as_str() {
        "yes" | "y" | "t" => Some(1.0),
        "no" | "n" | "f" => Some(0.0),
        _ => None,
    }
}
