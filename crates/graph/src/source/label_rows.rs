//! What one task makes of the labels in its rows of vertices.
//!
//! Numbers mean the same wherever they stand, so the task converts them. What text means depends on all earlier rows. So
//! the task only lists each text with how often it comes, and every process gives those few to [`super::labels`].

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;

use super::Tables;
use super::cell::{Cell, SavedCell};
use super::doubts::Outermost;
use super::labels::{Width, is_fraction, listed_numbers};
use super::spool::Spool;
use super::vertex_rows::{Finding, Findings};
use crate::Task;

/// A task forgets its texts after listing so many, so that the codes of neighbouring rows stay close.
const MOST_LISTED: u64 = 1 << 16;
/// What it takes to know a text, besides two copies of it.
const BYTES_PER_TEXT: u64 = 128;

/// Once a task has listed so many texts, its fractions are measurements, and not worth remembering.
const FEW_LISTED: u64 = 1 << 12;

/// Where a row's labels are.
#[derive(Clone, Copy)]
pub(super) enum Code {
    None,
    /// Among the texts that its task has listed.
    Text(u64),
    /// Among its task's rows of numbers.
    Numbers(u64),
}

impl Code {
    fn to_bits(self) -> u64 {
        match self {
            Self::None => 0,
            Self::Text(at) => 2 * at + 1,
            Self::Numbers(at) => 2 * at + 2,
        }
    }

    pub fn from_bits(bits: u64) -> Self {
        match bits {
            0 => Self::None,
            _ if bits % 2 == 1 => Self::Text(bits / 2),
            _ => Self::Numbers(bits / 2 - 1),
        }
    }
}

/// What a task has seen, where the order of the rows does not matter.
#[derive(Serialize, Deserialize)]
pub(super) struct Seen {
    /// The user's marks for a missing label that a cell has had.
    pub met_marks: BTreeSet<String>,
    /// Whether a cell has had one in another spelling.
    pub has_respelled_marks: bool,
    /// The first of the usual markers.
    pub marker: Option<String>,
    pub outermost: [Outermost; 2],
}

impl Default for Seen {
    fn default() -> Self {
        let outermost = Outermost::on_both_sides();
        Self { met_marks: BTreeSet::new(), has_respelled_marks: false, marker: None, outermost }
    }
}

impl Seen {
    pub fn merge(&mut self, later: Self) {
        self.met_marks.extend(later.met_marks);
        self.has_respelled_marks |= later.has_respelled_marks;
        self.marker = self.marker.take().or(later.marker);
        self.outermost.iter_mut().zip(later.outermost).for_each(|(own, later)| own.merge(later));
    }

    /// Takes in the labels of a row that is in a split.
    pub fn see(&mut self, row: &[f32], cells: &[Cell]) {
        for side in &mut self.outermost {
            row.iter().for_each(|&it| side.see(it, cells));
        }
    }
}

/// Reads the labels of one task's rows.
pub(super) struct LabelRows<'a> {
    tables: &'a Tables,
    task: Option<Task>,
    pub seen: Seen,
    /// A [`Code`] for each row.
    pub codes: Spool<'a>,
    pub numbers: Spool<'a>,
    number_rows: u64,
    row: Vec<f32>,
    /// Of each column.
    widths: Vec<Width>,
    texts: Texts,
}

/// The distinct cells of text, each saved with whether its row is left out.
#[derive(Default)]
struct Texts {
    places: HashMap<Vec<u8>, usize>,
    all: Vec<Text>,
    /// Those that have repeats.
    repeated: Vec<usize>,
    /// How many were listed in all, and when they were last forgotten.
    listed: u64,
    listed_before: u64,
    held_bytes: u64,
    most_bytes: u64,
    saved: Vec<u8>,
}

struct Text {
    saved: Vec<u8>,
    listed_as: u64,
    /// Those that are not listed yet.
    repeats: u64,
}

impl<'a> LabelRows<'a> {
    pub fn new(
        tables: &'a Tables,
        task: Option<Task>,
        [codes, numbers]: [Spool<'a>; 2],
        task_bytes: u64,
    ) -> Self {
        Self {
            tables,
            task,
            seen: Seen::default(),
            codes,
            numbers,
            number_rows: 0,
            row: Vec::new(),
            widths: Vec::new(),
            texts: Texts { most_bytes: task_bytes / 4, ..Texts::default() },
        }
    }

    /// Returns whether the row has a label.
    pub fn push(&mut self, cells: &mut [Cell], is_left_out: bool, findings: &mut Findings) -> Result<bool> {
        for cell in cells.iter_mut() {
            *cell = match *cell {
                cell if self.is_marked_missing(cell) => Cell::Empty,
                Cell::Text(name) if self.tables.class_names.iter().any(|it| it == name) => Cell::Name(name),
                cell => cell,
            };
        }
        if self.seen.marker.is_none() {
            let marker = cells.iter().find(|cell| cell.says_missing() && !matches!(cell, Cell::Empty));
            self.seen.marker = marker.map(|it| it.text().into());
        }
        let are_terms = self.tables.label_separator.is_some();
        let (code, is_labelled) = match *cells {
            [_, _, ..] if are_terms => {
                bad_input!("--label-separator is for a single column of labels; name only one")
            }
            _ if cells.iter().all(|cell| cell.says_missing()) => (Code::None, false),
            [cell] if are_terms || cell.is_text() && matches!(self.task, None | Some(Task::Classes)) => {
                let number = cell.number();
                let place = self.texts.place_of(cell, number, is_left_out, findings)?;
                (Code::Text(place), !number.is_some_and(f64::is_nan))
            }
            _ => {
                self.convert(cells)?;
                if self.number_rows == 0 {
                    findings.add(Finding::Widths(self.widths.iter().map(Width::get).collect()))?;
                }
                if !is_left_out {
                    self.seen.see(&self.row, cells);
                }
                self.numbers.extend(&self.row)?;
                self.number_rows += 1;
                (Code::Numbers(self.number_rows - 1), self.row.iter().any(|it| !it.is_nan()))
            }
        };
        self.codes.extend(&[code.to_bits()]).map(|()| is_labelled)
    }

    /// Called after the last row.
    pub fn finish(&mut self, findings: &mut Findings) -> Result<()> {
        self.texts.list_repeats(findings)
    }

    /// Whether a whole number is written as a float depends on its writer and on the others in its column, so both match.
    fn is_marked_missing(&mut self, cell: Cell) -> bool {
        let is_spelled = |mark: &&String| **mark == cell.text();
        // Among codes, `999.0` may be a class beside the mark `999`.
        let may_be_a_code = cell.is_text() && self.task == Some(Task::Classes);
        let is_respelled = |mark: &&String| {
            !may_be_a_code
                && cell.number().is_some_and(|it| it.fract() == 0.0 && mark.parse() == Ok(it))
                && [mark, &*cell.text()].iter().any(|it| it.contains(['.', ',']))
        };
        let mut marks = self.tables.missing_labels.iter();
        let Some(mark) = marks.clone().find(is_spelled).or_else(|| marks.find(is_respelled)) else {
            return false;
        };
        self.seen.has_respelled_marks |= !is_spelled(&mark);
        self.seen.met_marks.insert(mark.clone());
        true
    }

    fn convert(&mut self, cells: &[Cell]) -> Result<()> {
        let row = &mut self.row;
        row.clear();
        self.widths.resize_with(cells.len(), Width::default);
        for (&cell, width) in cells.iter().zip(&mut self.widths) {
            let (held, cell) = (row.len(), if cell.says_missing() { Cell::Empty } else { cell });
            if !cell.push_numbers(row) {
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
            width.check(row.len() - held)?;
        }
        Ok(())
    }
}

impl Texts {
    /// Lists a text unless it is known, and returns its place in the list.
    fn place_of(
        &mut self,
        cell: Cell,
        number: Option<f64>,
        is_left_out: bool,
        findings: &mut Findings,
    ) -> Result<u64> {
        self.saved.clear();
        postcard::to_io(&(SavedCell::of(cell), is_left_out), &mut self.saved)?;
        let may_repeat = self.listed < FEW_LISTED || number.is_none_or(|it| !is_fraction(it));
        if may_repeat && let Some(&at) = self.places.get(&self.saved) {
            self.repeated.extend((self.all[at].repeats == 0).then_some(at));
            self.all[at].repeats += 1;
            return Ok(self.all[at].listed_as);
        }
        let forgets = self.listed - self.listed_before > MOST_LISTED || self.held_bytes > self.most_bytes;
        // A new name may be judged by how often the others have come before it. A number never is.
        if forgets || number.is_none() {
            self.list_repeats(findings)?;
        }
        if forgets {
            (self.listed_before, self.held_bytes) = (self.listed, 0);
            self.places.clear();
            self.all.clear();
        }
        findings.add(Finding::Label { saved: &self.saved, rows: 1 })?;
        if may_repeat {
            self.places.insert(self.saved.clone(), self.all.len());
            self.all.push(Text { saved: self.saved.clone(), listed_as: self.listed, repeats: 0 });
            self.held_bytes += BYTES_PER_TEXT + 2 * self.saved.len() as u64;
        }
        self.listed += 1;
        Ok(self.listed - 1)
    }

    fn list_repeats(&mut self, findings: &mut Findings) -> Result<()> {
        self.listed += self.repeated.len() as u64;
        self.repeated.drain(..).try_for_each(|at| {
            let Text { saved, repeats, .. } = &mut self.all[at];
            findings.add(Finding::Label { saved, rows: std::mem::take(repeats) })
        })
    }
}

fn flag(text: &str) -> Option<f32> {
    match text.to_lowercase().as_str() {
        "yes" | "y" | "t" => Some(1.0),
        "no" | "n" | "f" => Some(0.0),
        _ => None,
    }
}
