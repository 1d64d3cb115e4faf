//! Collects the features in some columns of a table, and lays those of several tables side by side.

use std::path::PathBuf;
use std::slice;

use anyhow::Result;
use stratum_base::bad_input;

use super::row_numbers::Watch;
use super::rows::{Cell, Rows};
use super::{Array, ArrayWriter};
use crate::names::Span;
use crate::workspace::Workspace;

/// One table's features.
pub(super) struct Block {
    rows: u64,
    /// There is none if they have no width.
    values: Option<Array>,
    pub spans: Vec<Span>,
}

impl Block {
    /// The same without the columns that are not `kept`.
    fn keeping(self, workspace: &Workspace, kept: &[bool]) -> Result<Self> {
        let Some(all) = self.values.as_ref().filter(|_| kept.contains(&false)) else { return Ok(self) };
        let spans = || self.spans.iter().zip(kept);
        let stays = Vec::from_iter(spans().flat_map(|(span, &stays)| std::iter::repeat_n(stays, span.width)));
        let (mut values, width) = (ArrayWriter::new(workspace)?, stays.iter().filter(|&&it| it).count());
        for rows in workspace.tasks(self.rows, 12 * all.width()) {
            let read = all.floats(&[rows])?.into_iter().zip(stays.iter().cycle());
            values.extend(&Vec::from_iter(read.filter_map(|(value, stays)| stays.then_some(value))))?;
        }
        Ok(Self {
            rows: self.rows,
            values: (width > 0).then(|| values.finish(&all.place, width)).transpose()?,
            spans: spans().filter(|(_, stays)| **stays).map(|(span, _)| span.clone()).collect(),
        })
    }
}

struct Column {
    at: usize,
    name: String,
    /// How many numbers it has in every row. Only a list that is there tells its length.
    width: Option<usize>,
    /// The rows before the one that told. Nothing has been written for them.
    unwritten: u64,
    /// Whether it has had a missing value, as opposed to an empty list.
    has_gaps: bool,
    /// While it may be row numbers, if the user did not choose it.
    watch: Option<Watch>,
}

/// Collects the features of each row of one table.
pub(super) struct Features {
    path: PathBuf,
    columns: Vec<Column>,
    /// Whether an empty cell counts as zeros.
    fills: bool,
    values: ArrayWriter<f32>,
    row: Vec<f32>,
    rows: u64,
}

impl Features {
    pub fn new(workspace: &Workspace, rows: &Rows, columns: Vec<usize>, fills: bool) -> Result<Self> {
        let column = |at: usize| Column {
            at,
            name: rows.columns[at].clone(),
            width: (!rows.may_hold_lists(at)).then_some(1),
            unwritten: 0,
            has_gaps: false,
            watch: None,
        };
        let values = ArrayWriter::new(workspace)?;
        Ok(Self {
            path: rows.path.clone(),
            columns: columns.into_iter().map(column).collect(),
            fills,
            values,
            row: Vec::new(),
            rows: 0,
        })
    }

    /// Leaves out the columns that turn out to be row numbers.
    pub fn watch_for_row_numbers(&mut self, rows: &Rows) {
        self.columns
            .iter_mut()
            .for_each(|it| it.watch = Some(Watch::new(&it.name, it.at == 0, rows.was_index(it.at))));
    }

    pub fn push(&mut self, cells: &[Cell]) -> Result<()> {
        let row = &mut self.row;
        row.clear();
        for Column { at, name, width, unwritten, has_gaps, watch } in &mut self.columns {
            let (held, cell) = (row.len(), cells[*at]);
            watch.take_if(|watch| !watch.see(cell.number()));
            if self.fills && matches!(cell, Cell::Empty) {
                *has_gaps = true;
            } else if !cell.push_numbers(row) || !row[held..].iter().all(|value| value.is_finite()) {
                bad_input!(
                    "column {name:?} has {:?}, which is no finite number{}; fill it in, leave it out with \
                     --ignore-column, or choose the features with --feature-column",
                    cell.text().chars().take(60).collect::<String>(),
                    cell.comma_advice()
                );
            }
            match (row.len() - held, *width) {
                (0, None) if self.fills => *unwritten += 1,
                (0, Some(width)) if self.fills => row.resize(held + width, 0.0),
                (count, None) => *width = Some(count),
                (count, Some(first)) if count != first => bad_input!(
                    "it has {count} features in column {name:?}, and the first row has {first}; give every row the \
                     same number"
                ),
                _ => {}
            }
        }
        self.rows += 1;
        self.values.extend(row)
    }

    /// `owner` is the table's kind or type.
    pub fn finish(self, workspace: &Workspace, owner: Option<&str>) -> Result<Block> {
        let is_kept = |Column { name, watch, .. }: &Column| match watch {
            Some(watch) if self.rows > 0 => watch.are_row_numbers(&self.path, name).map(|are| !are),
            _ => Ok(true),
        };
        let kept = self.columns.iter().map(is_kept).collect::<Result<Vec<_>>>()?;
        self.into_block(workspace, owner)?.keeping(workspace, &kept)
    }

    fn into_block(self, workspace: &Workspace, owner: Option<&str>) -> Result<Block> {
        let Self { path, columns, values, rows, .. } = self;
        let place = format!("{} (features)", path.display());
        let width_of = |it: &Column| it.width.unwrap_or(usize::from(it.has_gaps || rows == 0));
        let span = |it: &Column| Span {
            owner: owner.map(Into::into),
            name: Some(it.name.clone()),
            width: width_of(it),
        };
        let (spans, width) = (columns.iter().map(span).collect(), columns.iter().map(width_of).sum());
        if width == 0 || columns.iter().all(|it| it.unwritten == 0) {
            return Ok(Block {
                rows,
                spans,
                values: (width > 0).then(|| values.finish(&place, width)).transpose()?,
            });
        }
        let (written, mut filled, mut start) = (values.finish(&place, 1)?, ArrayWriter::new(workspace)?, 0);
        for some in workspace.tasks(rows, 8 * width as u64) {
            let count =
                |it: &Column| (some.end - it.unwritten.clamp(some.start, some.end)) * width_of(it) as u64;
            let read = start..start + columns.iter().map(count).sum::<u64>();
            start = read.end;
            let mut read = written.floats(slice::from_ref(&read))?.into_iter();
            for (row, column) in some.flat_map(|row| columns.iter().map(move |it| (row, it))) {
                let value =
                    |_| if row < column.unwritten { 0.0 } else { read.next().expect("it was written") };
                filled.extend(&Vec::from_iter((0..width_of(column)).map(value)))?;
            }
        }
        Ok(Block { rows, spans, values: Some(filled.finish(&place, width)?) })
    }
}

/// One table's rows after another's, each with its features in columns of its own, so that a matrix has other weights
/// for each.
pub(super) fn side_by_side(workspace: &Workspace, place: &str, blocks: &[Block]) -> Result<Option<Array>> {
    let width_of = |block: &Block| block.values.as_ref().map_or(0, |array| array.width() as usize);
    let width: usize = blocks.iter().map(width_of).sum();
    if width == 0 || blocks.len() == 1 {
        return Ok(blocks.last().and_then(|block| block.values.clone()));
    }
    let (mut all, mut first) = (ArrayWriter::new(workspace)?, 0);
    for block in blocks {
        let (mut row, own) = (vec![0f32; width], width_of(block));
        for rows in workspace.tasks(block.rows, 8 * width as u64) {
            let values =
                block.values.as_ref().map_or(Ok(Vec::new()), |it| it.floats(slice::from_ref(&rows)))?;
            for at in 0..(rows.end - rows.start) as usize {
                row[first..][..own].copy_from_slice(&values[at * own..][..own]);
                all.extend(&row)?;
            }
        }
        first += own;
    }
    all.finish(place, width).map(Some)
}
