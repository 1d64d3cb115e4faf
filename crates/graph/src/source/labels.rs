//! The labels in the tables of vertices.
//!
//! Names are numbered as they appear, which suits classes and nothing else. So names are refused where the task needs
//! numbers, and also, unless the user says that they are classes, where they look like numbers or like lists.

use std::borrow::Cow;
use std::collections::HashMap;
use std::slice;

use anyhow::Result;
use stratum_base::{bad_input, warn};

use super::cell::Cell;
use super::doubts::{
    NAMES_OR_QUANTITIES, check_are_classes, check_are_quantities, check_placeholders, find_list,
};
use super::label_rows::Seen;
use super::lists::{check_are_names, is_flag, names_in, within_brackets};
use super::names::Coding;
use super::{Array, ArrayWriter, Tables};
use crate::Task;
use crate::names::CLASSES_FILE;
use crate::workspace::Workspace;

/// The spellings of so many numbers are compared with later ones, and so many names are enough to judge by.
const COMPARED_SPELLINGS: usize = 1 << 12;
/// In the place of a count of terms.
const UNLABELLED: i64 = -1;

/// Gives labels to the texts that [`super::label_rows`] has listed, with NaN for none.
pub(super) struct LabelColumns<'a> {
    workspace: &'a Workspace<'a>,
    tables: &'a Tables,
    classes: Coding<'a>,
    values: ArrayWriter<f32>,
    seen: Seen,
    width: Width,
    /// Of each of several columns.
    widths: Vec<Width>,
    /// How many texts it has been given.
    pub texts: u64,
    /// Whether a class has been a fraction, so that all numbers are names.
    has_codes: bool,
    /// How each of the first numbers was written and how many rows have it, by its bits.
    spellings: HashMap<u64, (String, u64)>,
    /// Among the texts before the first fraction, those that write such a number in another way, by their places.
    respelled: HashMap<u64, String>,
    /// The labels of the latest text.
    row: Vec<f32>,
    terms: Option<Terms<'a>>,
    /// Whether the table that is being read says that its labels are text.
    pub are_typed_as_text: bool,
}

/// Labels that each list some names. They become rows of 0 and 1 once all names are known.
struct Terms<'a> {
    separator: &'a str,
    counts: ArrayWriter<i64>,
    numbers: ArrayWriter<u32>,
    /// Whether a name has had a separator, a quote or a bracket that might be the list's, or has been a gap in it.
    has_marks_in_names: bool,
    /// Whether a list has had one flag twice, as no list of names would.
    repeats_flags: bool,
    is_none_a_name: bool,
}

impl<'a> LabelColumns<'a> {
    pub fn new(workspace: &'a Workspace<'a>, tables: &'a Tables) -> Result<Self> {
        let separator = tables.label_separator.as_deref();
        if separator.is_some() && workspace.options.task.is_some_and(|task| task != Task::MultiLabel) {
            bad_input!("--label-separator makes the task multi-label; drop it, or drop --task");
        }
        let terms = |separator| {
            anyhow::Ok(Terms {
                separator,
                counts: ArrayWriter::new(workspace)?,
                numbers: ArrayWriter::new(workspace)?,
                has_marks_in_names: false,
                repeats_flags: false,
                is_none_a_name: tables.class_names.iter().any(|it| it == "None"),
            })
        };
        Ok(Self {
            workspace,
            tables,
            classes: Coding::new(workspace, CLASSES_FILE, tables.similar_names),
            values: ArrayWriter::new(workspace)?,
            seen: Seen::default(),
            width: Width::default(),
            widths: Vec::new(),
            texts: 0,
            has_codes: false,
            spellings: HashMap::new(),
            respelled: HashMap::new(),
            row: Vec::new(),
            are_typed_as_text: false,
            terms: separator.map(terms).transpose()?,
        })
    }

    /// Takes in what the next task has seen.
    pub fn merge(&mut self, later: Seen) {
        self.seen.merge(later);
        if let Some(marker) = &self.seen.marker {
            warn(format_args!(
                "the label {marker:?} is taken as missing; if it is a class, name it with --class-name or rename it"
            ));
        }
    }

    /// Gives the next text that a task has listed its labels. It stands for so many `rows`.
    pub fn push(&mut self, cell: Cell, is_left_out: bool, rows: u64) -> Result<()> {
        (self.texts, self.classes.rows) = (self.texts + 1, rows);
        if let Some(terms) = &mut self.terms {
            return terms.push(cell, &mut self.classes);
        }
        self.row.clear();
        self.class_or_number(cell, self.workspace.options.task)?;
        self.width.check(self.row.len())?;
        if !is_left_out {
            self.seen.see(&self.row, &[cell]);
        }
        self.values.extend(&self.row)
    }

    /// Refuses a task's first row of numbers, unless its columns are as wide as the earlier ones.
    pub fn check_widths(&mut self, widths: &[usize]) -> Result<()> {
        self.widths.resize_with(widths.len(), Width::default);
        self.widths.iter_mut().zip(widths).try_for_each(|(width, &count)| width.check(count))?;
        self.width.check(widths.iter().sum())
    }

    /// Fills [`Self::row`]. A table of measurements comes here with each of its rows.
    fn class_or_number(&mut self, cell: Cell, task: Option<Task>) -> Result<()> {
        let (text, number) = (cell.text(), cell.number());
        if let Some(number) = number.filter(|_| text.bytes().all(|it| it.is_ascii_digit())) {
            self.compare_spelling(
                number,
                &text,
                "write them alike if they are one class, or put a letter before each code",
            )?;
        }
        let fraction = number.filter(|&it| is_fraction(it));
        match (task, fraction) {
            (Some(_), _) if fraction.is_some() || self.has_codes && number.is_some_and(f64::is_finite) => {
                self.begin_codes()?;
                return self.classes.code_name(&text).map(|code| self.row.push(code as f32));
            }
            (None, Some(_)) if self.are_typed_as_text => {
                bad_input!("the label {text:?} is a number in a column of text; {NAMES_OR_QUANTITIES}")
            }
            (None, Some(fraction)) => {
                self.compare_spelling(fraction, &text, NAMES_OR_QUANTITIES)?;
                return self.classes.expect_numbers(&text).map(|()| self.row.push(fraction as f32));
            }
            (None, None) => {
                if let Some(whole) =
                    number.filter(|it| it.is_finite() && !text.bytes().all(|it| it.is_ascii_digit()))
                {
                    self.count_spelling(whole, &whole.to_string());
                }
                if let Some(flags) =
                    listed_numbers(&text).filter(|all| all.iter().all(|it| [0.0, 1.0].contains(it)))
                {
                    // So that a name among such lists is refused as one among numbers is.
                    return self.classes.expect_numbers(&text).map(|()| self.row = flags);
                }
            }
            (Some(_), _) => {
                let first = number.filter(|it| it.is_finite()).and_then(|it| self.count_spelling(it, &text));
                if first.is_some_and(|it| it != text) {
                    self.respelled.insert(self.texts - 1, text.to_string());
                }
            }
        }
        let (known, code) = (self.classes.names().len(), self.classes.code(cell)?);
        // Quantities would go on to fill the memory with a name for each row.
        if task.is_none() && known < self.classes.names().len() && known == COMPARED_SPELLINGS {
            check_are_classes("the labels", &self.classes.tally())?;
        }
        self.row.push(code as f32);
        Ok(())
    }

    /// Makes names of the whole numbers that came before the first fraction, as `250.0` does before `250.1`. Each
    /// keeps its own spelling, since a task gives a text's label to all its later rows too.
    fn begin_codes(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.has_codes, true) || self.spellings.is_empty() {
            return Ok(());
        }
        self.classes = Coding::new(self.workspace, CLASSES_FILE, self.tables.similar_names);
        let earlier =
            std::mem::replace(&mut self.values, ArrayWriter::new(self.workspace)?).finish("labels", 1)?;
        let texts =
            self.spellings.iter().map(|(&bits, (text, _))| ((f64::from_bits(bits) as f32).to_bits(), text));
        let texts = HashMap::<_, _>::from_iter(texts);
        if texts.len() < self.spellings.len() || texts.len() == COMPARED_SPELLINGS {
            bad_input!("it has a fraction after many or long whole numbers; put a letter before each code");
        }
        if !self.respelled.is_empty() {
            self.workspace.differs_since(2)?;
        }
        for rows in self.workspace.tasks(earlier.shape[0], 8) {
            for (place, value) in rows.clone().zip(earlier.floats(&[rows])?) {
                let text = self.respelled.get(&place).or_else(|| texts.get(&value.to_bits()).copied());
                let code = text.map(|text| self.classes.code_name(text)).transpose()?;
                self.values.extend(&[code.map_or(f32::NAN, |it| it as f32)])?;
            }
        }
        Ok(())
    }

    /// No program writes both `1.1` and `1.10`, or `1` and `01`, for one number, but catalogues have both as codes.
    fn compare_spelling(&mut self, number: f64, text: &str, advice: &str) -> Result<()> {
        if let Some(earlier) = self.count_spelling(number, text).filter(|it| *it != text) {
            bad_input!("the labels {earlier:?} and {text:?} are one number; {advice}")
        }
        Ok(())
    }

    /// Returns how the number was first written, if it is among those that are kept.
    fn count_spelling(&mut self, number: f64, text: &str) -> Option<&str> {
        if self.spellings.len() < COMPARED_SPELLINGS {
            self.spellings.entry(number.to_bits()).or_insert_with(|| (text.into(), 0));
        }
        let (first, rows) = self.spellings.get_mut(&number.to_bits())?;
        *rows += self.classes.rows;
        Some(first)
    }

    /// Returns the labels of each text.
    pub fn finish(self, place: &str) -> Result<Array> {
        self.classes.finish()?;
        if self.seen.has_respelled_marks {
            self.workspace.differs_since(1)?;
        }
        for mark in self.tables.missing_labels.iter().filter(|it| !self.seen.met_marks.contains(*it)) {
            warn(format_args!(
                "none of {place} is {mark:?}, which --missing-label names; check its spelling"
            ));
        }
        let names = self.classes.tally();
        check_placeholders(place, &names, &self.tables.class_names)?;
        if let Some(terms) = self.terms {
            if terms.has_marks_in_names {
                self.workspace.differs_since(1)?;
            }
            if terms.repeats_flags && names.iter().all(|it| is_flag(it.0)) {
                bad_input!(
                    "{place} are flags and no names; write them as in [0, 1, nan], and give --task multi-label in place \
                     of --label-separator"
                );
            }
            let is_known = |name: &str| names.iter().any(|it| it.0 == name);
            if let Some((name, _)) = names.iter().find(|it| within_brackets(it.0).is_some_and(is_known)) {
                bad_input!("{place} have {name:?} as one name and as a list of one; remove its brackets");
            }
            if let Some((name, separator)) = find_list(&names).filter(|(_, it)| "|;,".contains(*it)) {
                warn(format_args!(
                    "{place} have {name:?} as one label; if it lists several, give --label-separator '{separator}'"
                ));
            }
            return terms.finish(self.workspace, place, names.len());
        }
        if self.workspace.options.task.is_none() {
            check_are_classes(place, &names)?;
            self.seen.outermost.iter().try_for_each(|it| it.check_is_no_placeholder(place))?;
            if self.spellings.len() < COMPARED_SPELLINGS {
                let numbers = self.spellings.values().map(|(text, rows)| (text.as_str(), *rows));
                check_are_quantities(place, &Vec::from_iter(numbers))?;
            }
        }
        self.values.finish(place, self.width.get())
    }
}

impl Terms<'_> {
    fn push(&mut self, cell: Cell, names: &mut Coding) -> Result<()> {
        if cell.number().is_some_and(f64::is_nan) {
            return self.counts.extend(&[UNLABELLED]);
        }
        let terms = cell.elements().unwrap_or_else(|| {
            let text = cell.text();
            let inside = within_brackets(&text);
            let names = names_in(inside.unwrap_or(&text), self.separator);
            self.has_marks_in_names |= names
                .iter()
                .any(|it| it.contains(self.separator) || matches!(it, Cow::Owned(_)))
                || inside == Some("") && text.ends_with(')')
                || inside.is_none() && text.starts_with(['[', '(', '{']) && text.ends_with([']', ')', '}']);
            // Python prints a name in quotes, and a gap without them.
            let is_pythons = inside.is_some()
                && !text.starts_with('{')
                && (text.contains('\'') || names.iter().all(|it| it == "None"));
            let has_gaps =
                is_pythons && !self.is_none_a_name && !text.contains("None'") && !text.contains("None\"");
            let is_gap = |name: &Cow<str>| has_gaps && name == "None";
            if names.iter().any(is_gap) {
                self.has_marks_in_names = true;
                warn("None in a list is taken as no label; if it is one, add --class-name None");
            }
            names.into_iter().filter(|it| !is_gap(it)).map(Into::into).collect()
        });
        check_are_names(&terms)?;
        self.repeats_flags |=
            (1..terms.len()).any(|at| is_flag(&terms[at]) && terms[..at].contains(&terms[at]));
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

/// Checks that every row gives as many numbers as the first did.
#[derive(Default)]
pub(super) struct Width(Option<usize>);

impl Width {
    pub fn check(&mut self, count: usize) -> Result<()> {
        let first = *self.0.get_or_insert(count);
        if count != first {
            bad_input!("it has {count} labels and the first row has {first}; give every row the same number");
        }
        Ok(())
    }

    pub fn get(&self) -> usize {
        self.0.unwrap_or(1)
    }
}

pub(super) fn is_fraction(number: f64) -> bool {
    number.fract().abs() > 0.0
}

/// The numbers of a list that was saved as text, such as `[0, 1]` or NumPy's `[0. 1.]`.
pub(super) fn listed_numbers(text: &str) -> Option<Vec<f32>> {
    let parts = within_brackets(text)?.split(|it: char| it == ',' || it.is_whitespace());
    let numbers = parts.filter(|it| !it.is_empty()).map(|it| Some(Cell::Text(it).number()? as f32));
    numbers.collect::<Option<Vec<_>>>().filter(|all| !all.is_empty())
}
