//! Collects the features in some columns of a table, and lays those of several tables side by side.

use std::slice;
use std::sync::Arc;

use anyhow::Result;
use stratum_base::bad_input;

use super::Array;
use super::batch::Batch;
use super::cell::Cell;
use super::table::Table;
use crate::names::Span;
use crate::scratch::ScratchFile;
use crate::tasks::Blob;
use crate::workspace::Workspace;

/// One table's features.
pub(super) struct Block {
    pub rows: u64,
    /// There is none if they have no width.
    pub values: Option<Array>,
    pub spans: Vec<Span>,
}

impl Block {
    /// So many rows without features.
    pub fn blank(rows: u64) -> Self {
        Self { rows, values: None, spans: Vec::new() }
    }

    /// The same without the columns that are not `kept`.
    pub fn keeping(self, kept: &[bool]) -> Self {
        let Some(all) = self.values.clone().filter(|_| kept.contains(&false)) else { return self };
        let spans = || self.spans.iter().zip(kept);
        let stays = Vec::from_iter(spans().flat_map(|(span, &stays)| std::iter::repeat_n(stays, span.width)));
        let (place, width) = (all.place.clone(), stays.iter().filter(|&&it| it).count());
        let read = move |rows| {
            let (mut values, mut stays) = (all.floats(&[rows])?, stays.iter().cycle());
            values.retain(|_| stays.next() == Some(&true));
            Ok(values)
        };
        Self {
            rows: self.rows,
            values: (width > 0).then(|| Array::computed(&place, self.rows, width, read)),
            spans: spans().filter(|(_, stays)| **stays).map(|(span, _)| span.clone()).collect(),
        }
    }
}

struct Column {
    at: usize,
    name: String,
    /// How many numbers it has in every row.
    width: usize,
}

/// Collects the features of one table's rows, from any thread.
pub(super) struct Features {
    columns: Vec<Column>,
    pub width: usize,
    /// Whether an empty cell counts as zeros.
    fills: bool,
    values: Option<(Array, ScratchFile)>,
}

impl Features {
    pub fn new(workspace: &Workspace, table: &Table, columns: &[usize], fills: bool) -> Result<Self> {
        let column = |&at: &usize| {
            let width = if table.may_hold_lists(at) { list_width(workspace, table, at, fills)? } else { 1 };
            Ok(Column { at, name: table.columns[at].clone(), width })
        };
        let columns = columns.iter().map(column).collect::<Result<Vec<_>>>()?;
        let (width, place) =
            (columns.iter().map(|it| it.width).sum(), format!("{} (features)", table.path.display()));
        let file = (width > 0).then(|| workspace.scratch_file()).transpose()?;
        let values = file.map(|file| (Array::in_file::<f32>(&place, Arc::new(file.clone()), 0, width), file));
        Ok(Self { columns, width, fills, values })
    }

    /// A batch's features, row after row.
    pub fn of(&self, batch: &Batch) -> Result<Vec<f32>> {
        let (mut values, mut first) = (vec![0.0; batch.rows * self.width], 0);
        for own @ &Column { at, width, .. } in &self.columns {
            let (column, numbers) = (batch.column(at), batch.column(at).numbers());
            let are_finite = |some: &[f32]| some.iter().fold(true, |all, it| all & it.is_finite());
            let all_are_finite = are_finite(&numbers);
            batch.for_each(|row| {
                let given = &numbers[column.start_of(row)..column.start_of(row + 1)];
                match (&mut values[row * self.width + first..][..width], given) {
                    _ if given.len() != width || !all_are_finite && !are_finite(given) => {
                        return self.check_gap(own, column.cell(row), given);
                    }
                    ([place], [value]) => *place = *value,
                    (places, _) => places.copy_from_slice(given),
                }
                Ok(())
            })?;
            first += width;
        }
        Ok(values)
    }

    /// Refuses a cell that does not give its column's numbers, unless it counts as zeros.
    #[cold]
    fn check_gap(&self, Column { name, width, .. }: &Column, cell: Cell, given: &[f32]) -> Result<()> {
        let is_empty = matches!(cell, Cell::Empty);
        if self.fills && (is_empty || given.is_empty()) {
            return Ok(());
        }
        if is_empty || given.iter().any(|it| !it.is_finite()) {
            bad_input!(
                "column {name:?} has {:?}, which is no finite number{}; fill it in, leave it out with \
                 --ignore-column, or choose the features with --feature-column",
                cell.text().chars().take(60).collect::<String>(),
                cell.comma_advice()
            );
        }
        bad_input!(
            "it has {} features in column {name:?}, and the first row has {width}; give every row the same number",
            given.len()
        )
    }

    /// The same with the `values` that tasks have written.
    pub fn stored_in(mut self, values: Blob) -> Self {
        if let Some((array, _)) = &mut self.values {
            array.file = Arc::new(values);
        }
        self
    }

    /// Stores the rows from `position` on.
    pub fn write(&self, position: u64, values: &[f32]) -> Result<()> {
        let Some((_, file)) = &self.values else { return Ok(()) };
        Ok(file.write_at(bytemuck::cast_slice(values), 4 * position * self.width as u64)?)
    }

    /// `owner` is the table's kind or type.
    pub fn finish(self, rows: u64, owner: Option<&str>) -> Block {
        let span = |it: Column| Span { owner: owner.map(Into::into), name: Some(it.name), width: it.width };
        let values = self.values.map(|(it, _)| Array { shape: vec![rows, self.width as u64], ..it });
        Block { rows, values, spans: self.columns.into_iter().map(span).collect() }
    }
}

/// How many numbers a column's first list has. Where empty ones are filled, they do not tell.
fn list_width(workspace: &Workspace, table: &Table, at: usize, fills: bool) -> Result<usize> {
    let has_gaps = std::cell::Cell::new(table.count() == Some(0));
    let first = table.find(workspace, at, |batch| {
        let column = batch.column(at);
        (0..batch.rows).find_map(|row| {
            let is_gap = matches!(column.cell(row), Cell::Empty);
            has_gaps.set(has_gaps.get() || is_gap);
            Some(column.start_of(row + 1) - column.start_of(row))
                .filter(|&count| !is_gap && (count > 0 || !fills))
        })
    })?;
    Ok(first.unwrap_or(has_gaps.get().into()))
}

/// One table's rows after another's, each with its features in columns of its own, so that a matrix has other weights
/// for each. The zeros take no room.
pub(super) fn side_by_side(place: &str, blocks: &[Block]) -> Option<Array> {
    let (mut placed, mut rows, mut width) = (Vec::new(), 0, 0);
    for block in blocks {
        if let Some(values) = &block.values {
            placed.push((values.clone(), rows..rows + block.rows, width));
            width += values.width() as usize;
        }
        rows += block.rows;
    }
    if width == 0 || blocks.len() == 1 {
        return blocks.last().and_then(|block| block.values.clone());
    }
    Some(Array::computed(place, rows, width, move |wanted| {
        let mut all = vec![0f32; wanted.clone().count() * width];
        for (values, rows, column) in &placed {
            let [first, last] = [wanted.start, wanted.end].map(|row| row.clamp(rows.start, rows.end));
            let read = values.floats(slice::from_ref(&(first - rows.start..last - rows.start)))?;
            let places = all.chunks_mut(width).skip(first.saturating_sub(wanted.start) as usize);
            for (place, row) in places.zip(read.chunks(values.width() as usize)) {
                place[*column..][..row.len()].copy_from_slice(row);
            }
        }
        Ok(all)
    }))
}
