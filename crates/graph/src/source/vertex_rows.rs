//! One task's rows of a table of vertices: how they are read, and the arrays that come of all tasks together.
//!
//! A task does all that needs no earlier row. What is left is in its [`Findings`], which are few, and which
//! [`super::vertices`] goes through in the order of the rows.

use std::collections::HashMap;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytemuck::cast_slice;
use serde::{Deserialize, Serialize, Serializer};
use stratum_base::BadInput;

use super::Tables;
use super::array::{Array, Stored};
use super::batch::Batch;
use super::cell::{Cell, SavedCell};
use super::features::Features;
use super::id_map::Key;
use super::ids::{Spellings, hash_of, qualified};
use super::label_rows::{Code, LabelRows, Seen};
use super::names::check_name;
use super::row_numbers::Watched;
use super::scan::{Reader, Unit};
use super::split::parse_split;
use super::spool::Spool;
use super::table::Table;
use super::vertices::VertexColumns;
use crate::tasks::{Blob, Output};
use crate::workspace::Workspace;

/// The sections of a task's output, in their order.
#[derive(Clone, Copy)]
pub(super) enum Section {
    Features,
    Keys,
    /// As in the dataset's file.
    Ids,
    /// Only if pairs are drawn.
    Hashes,
    /// A byte with the flags of [`crate::Vertex::split`].
    Splits,
    /// Numbered by the task for itself.
    Kinds,
    LabelCodes,
    LabelNumbers,
    Findings,
}

/// Something whose meaning depends on the rows of earlier tasks.
#[derive(Serialize, Deserialize)]
pub(super) enum Finding<'a> {
    /// The task's next kind, as a [`SavedCell`].
    Kind(#[serde(serialize_with = "all_at_once")] &'a [u8]),
    /// The task's next text, as a [`SavedCell`] and whether it is left out, with how many rows it stands for.
    Label {
        #[serde(serialize_with = "all_at_once")]
        saved: &'a [u8],
        rows: u64,
    },
    /// How many numbers each column of labels has.
    Widths(Vec<usize>),
}

/// Serde would write the same bytes one by one.
fn all_at_once<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// A task's findings, each with the row at which it was made.
pub(super) struct Findings<'a> {
    spool: Spool<'a>,
    row: u64,
    count: u64,
}

impl Findings<'_> {
    pub fn add(&mut self, finding: Finding) -> Result<()> {
        self.count += 1;
        self.spool.record(&(self.row, finding))
    }
}

/// What a task has read.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Note {
    pub spellings: Spellings,
    pub findings: u64,
    pub labels: Seen,
    /// For each column of features, while it may hold row numbers.
    pub watched: Vec<Option<Watched>>,
    /// Why it stopped early. That is told only if no earlier row is bad, which the task cannot know.
    pub refusal: Option<String>,
}

/// All that the tasks of one table share.
pub(super) struct VertexTable<'a> {
    pub workspace: &'a Workspace<'a>,
    pub tables: &'a Tables,
    pub table: &'a Table,
    pub columns: &'a VertexColumns,
    pub features: &'a Features,
    /// The name and the number of its kind.
    pub kind: (Option<&'a str>, usize),
    pub are_hashed: bool,
    pub spare_bytes: u64,
}

/// A task under way.
struct Reading<'a> {
    note: Note,
    /// From [`Section::Keys`] to [`Section::Kinds`].
    spools: [Spool<'a>; 5],
    kinds: HashMap<Vec<u8>, u32>,
    labels: LabelRows<'a>,
    findings: Findings<'a>,
}

impl VertexTable<'_> {
    /// One task.
    pub fn read(&self, units: &[Unit], output: &mut Output) -> Result<Note> {
        let Self { workspace, tables, table, columns, .. } = *self;
        let spool = || Spool::new(workspace, self.spare_bytes);
        let watched = tables.feature_columns.is_empty().then(Watched::default);
        let mut reading = Reading {
            note: Note { watched: vec![watched; columns.features.len()], ..Note::default() },
            spools: std::array::from_fn(|_| spool()),
            kinds: HashMap::new(),
            labels: LabelRows::new(
                tables,
                workspace.options.task,
                [spool(), spool()],
                workspace.scan_bytes(),
            ),
            findings: Findings { spool: spool(), row: 0, count: 0 },
        };
        let (mut reader, mut progress) = (Reader::new(table, &columns.wanted(), self.spare_bytes), Ok(()));
        let outcome = units.iter().try_for_each(|unit| {
            reader.read(workspace, unit, |batch| {
                progress = std::mem::replace(&mut progress, Ok(())).and_then(|()| workspace.report_again());
                if progress.is_err() {
                    Ok(false)
                } else {
                    self.see(&batch, &mut reading, output).map(|()| true)
                }
            })
        });
        progress?;
        let Reading { note, spools, mut labels, mut findings, .. } = reading;
        // A note outlasts this process, so it must not tell of a part that is only out of its reach.
        let refusal = match outcome {
            Err(error) if error.is::<BadInput>() && table.parts[units[0].part].is_in_reach() => {
                Some(format!("{error:#}"))
            }
            other => other.map(|()| None)?,
        };
        labels.finish(&mut findings)?;
        output.end_section();
        for spool in spools.into_iter().chain([labels.codes, labels.numbers, findings.spool]) {
            spool.finish(output)?;
        }
        Ok(Note { findings: findings.count, labels: labels.seen, refusal, ..note })
    }

    fn see(&self, batch: &Batch, reading: &mut Reading, output: &mut Output) -> Result<()> {
        let Self { tables, table, columns, kind: (name, kind), .. } = *self;
        let Reading { note, spools: [keys, ids, hashes, splits, kind_codes], kinds, labels, findings } =
            reading;
        table.check_header(batch.position == Some(0) && columns.may_be_named_by_a_row(table, batch))?;
        output.write_all(cast_slice(&self.features.of(batch)?))?;
        for (watched, &at) in note.watched.iter_mut().zip(&columns.features) {
            watched.take_if(|watched| !(0..batch.rows).all(|row| watched.see(batch.cell(at, row).number())));
        }
        let (mut cells, mut saved) = (Vec::new(), Vec::new());
        batch.for_each(|row| {
            let id = batch.cell(columns.id, row).text();
            let given = columns.split.map_or(Ok(None), |at| parse_split(batch.cell(at, row)))?;
            check_name(&id)?;
            findings.row = note.spellings.rows;
            note.spellings.see(&id, given.is_some());
            keys.extend(&[Key::of(kind, batch.cell(columns.id, row))])?;
            let prefix = name.into_iter().flat_map(|name| [name, ":"]);
            prefix.chain([&*id, "\n"]).try_for_each(|it| ids.extend(it.as_bytes()))?;
            if self.are_hashed {
                hashes.extend(&[hash_of(name, &id)])?;
            }
            if let Some(cell) = columns.kind.map(|at| batch.cell(at, row)).or(name.map(Cell::Text)) {
                saved.clear();
                postcard::to_io(&SavedCell::of(cell), &mut saved)?;
                if !kinds.contains_key(&saved) {
                    findings.add(Finding::Kind(&saved))?;
                    kinds.insert(saved.clone(), kinds.len() as u32);
                }
                kind_codes.extend(&[kinds[&saved]])?;
            }
            let drawn = tables.drawn_split.and_then(|it| it.of(qualified(name, &id).as_bytes()));
            cells.clear();
            cells.extend(columns.labels.iter().map(|&at| batch.cell(at, row)));
            let is_labelled = labels.push(&mut cells, given.or(drawn).is_none(), findings)?;
            // A drawn split holds only for a vertex that has a label.
            splits.extend(&[given.or(drawn.filter(|_| is_labelled)).map_or(0u8, |split| 1 << split)])
        })
    }
}

/// What one task has made, and what its own numbers stand for.
pub(super) struct Piece {
    /// Its place among all vertices.
    pub vertices: Range<u64>,
    /// By [`Section`].
    pub sections: Vec<Blob>,
    pub kinds: Vec<i64>,
    /// How many texts the earlier tasks have listed.
    pub texts_before: u64,
}

/// All of them. Their arrays are computed where they are read, which is in the tasks of later steps.
#[derive(Clone)]
pub(super) struct Pieces(pub Arc<Vec<Piece>>);

impl Piece {
    fn section(&self, section: Section) -> &Blob {
        &self.sections[section as usize]
    }
}

impl Pieces {
    /// An array of so many rows, which `read` gives for any of a piece's own, and `rest` for those after all pieces.
    fn array<T: Stored>(
        &self,
        (place, rows, width): (&str, u64, usize),
        read: impl Fn(&Piece, Range<u64>) -> Result<Vec<T>> + Send + Sync + 'static,
        rest: impl Fn(Range<u64>) -> Result<Vec<T>> + Send + Sync + 'static,
    ) -> Array {
        let (pieces, listed) = (self.0.clone(), self.listed());
        Array::computed(place, rows, width, move |rows| {
            let (first, mut values) =
                (pieces.partition_point(|it| it.vertices.end <= rows.start), Vec::new());
            for piece in pieces[first..].iter().take_while(|it| it.vertices.start < rows.end) {
                let own =
                    |row: u64| row.clamp(piece.vertices.start, piece.vertices.end) - piece.vertices.start;
                values.extend(read(piece, own(rows.start)..own(rows.end))?);
            }
            values.extend(rest(rows.start.saturating_sub(listed)..rows.end.saturating_sub(listed))?);
            Ok(values)
        })
    }

    fn listed(&self) -> u64 {
        self.0.last().map_or(0, |it| it.vertices.end)
    }

    /// Which of so many `vertices` are in a split.
    pub fn mask(&self, place: &str, vertices: u64, split: u8) -> Array {
        let read = move |piece: &Piece, rows| {
            Ok(piece
                .section(Section::Splits)
                .read::<u8>(rows)?
                .into_iter()
                .map(|it| it >> split & 1)
                .collect())
        };
        self.array((place, vertices, 1), read, |rows| Ok(vec![0; rows.count()]))
    }

    /// The kind of each vertex that has one, if any has.
    pub fn kinds(&self, unlisted: Array) -> Option<Array> {
        let read = |piece: &Piece, rows| {
            Ok(piece
                .section(Section::Kinds)
                .read::<u32>(rows)?
                .iter()
                .map(|&it| piece.kinds[it as usize])
                .collect())
        };
        let (place, rows) = (unlisted.place.clone(), self.listed() + unlisted.shape[0]);
        let has_kinds = unlisted.shape[0] > 0 || self.0.iter().any(|it| !it.kinds.is_empty());
        has_kinds.then(|| self.array((&place, rows, 1), read, move |rows| unlisted.integers(&[rows])))
    }

    /// The labels of so many `vertices`, with NaN for none. `texts` has a row for each text that a task has listed.
    pub fn labels(&self, vertices: u64, texts: Array) -> Array {
        let (place, width) = (texts.place.clone(), texts.width() as usize);
        let read = move |piece: &Piece, rows| {
            let codes = piece.section(Section::LabelCodes).read::<u64>(rows)?;
            let (mut of_texts, mut of_numbers) = (Vec::new(), Vec::new());
            for (row, &code) in codes.iter().enumerate() {
                match Code::from_bits(code) {
                    Code::None => {}
                    Code::Text(at) => of_texts.push((row, piece.texts_before + at)),
                    Code::Numbers(at) => of_numbers.push((row, at)),
                }
            }
            let numbers =
                Array::stored::<f32>(&texts.place, piece.section(Section::LabelNumbers).clone(), width);
            let mut values = vec![f32::NAN; codes.len() * width];
            gather(&texts, &of_texts, &mut values)?;
            gather(&numbers, &of_numbers, &mut values).map(|()| values)
        };
        self.array((&place, vertices, width), read, move |rows| Ok(vec![f32::NAN; rows.count() * width]))
    }
}

/// Copies rows of an array, which lie close together, to the rows of `values` that come with them. Each is read once.
fn gather(array: &Array, wanted: &[(usize, u64)], values: &mut [f32]) -> Result<()> {
    let rows = || wanted.iter().map(|it| it.1);
    let Some((first, last)) = rows().min().zip(rows().max()) else { return Ok(()) };
    let (mut places, mut runs) = (vec![None; (last - first + 1) as usize], Vec::<Range<u64>>::new());
    rows().for_each(|row| places[(row - first) as usize] = Some(0u32));
    for (count, (row, place)) in (0..).zip((first..).zip(&mut places).filter(|it| it.1.is_some())) {
        *place = Some(count);
        match runs.last_mut() {
            Some(run) if run.end == row => run.end += 1,
            _ => runs.push(row..row + 1),
        }
    }
    let (read, width) = (array.floats(&runs)?, array.width() as usize);
    for &(to, row) in wanted {
        let place = places[(row - first) as usize].expect("it was marked") as usize;
        values[to * width..][..width].copy_from_slice(&read[place * width..][..width]);
    }
    Ok(())
}
