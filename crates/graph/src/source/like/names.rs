//! Gives classes, kinds and types their old numbers. New names follow, and one that has gone keeps its place.

use std::io::read_to_string;

use anyhow::Result;
use stratum_base::{BadInput, bad_input};

use super::Precedent;
use crate::names::{CLASSES_FILE, EDGE_TYPES_FILE, NODE_TYPES_FILE, PAIR_TYPES_FILE};
use crate::source::names::Coding;
use crate::source::{Array, SimilarNames, Source, Tables};
use crate::workspace::Workspace;

pub(super) fn renumber(
    workspace: &Workspace,
    old: Precedent,
    source: &mut Source,
    tables: Option<&Tables>,
) -> Result<()> {
    let matched = |file, what| Matching::of(workspace, old, (file, what), tables);
    if let Some(classes) = matched(CLASSES_FILE, "classes")? {
        let y = source.y.clone();
        // Only a table's lists of names become floats that are known to be no classes.
        let are_columns = y.width() > 1 || y.element.is_float() && !source.untyped_labels;
        source.y = if are_columns { classes.of_columns(y)? } else { classes.of_values(y) };
        source.numbering.classes = classes.count;
    }
    if let Some(kinds) = matched(NODE_TYPES_FILE, "kinds of vertex")? {
        source.node_type = source.node_type.take().map(|it| kinds.of_values(it));
    }
    if let Some(types) = matched(EDGE_TYPES_FILE, "types of edge")? {
        source.edge_type = source.edge_type.take().map(|it| types.of_values(it));
        source.numbering.edge_types = source.edge_type.as_ref().map_or(0, |_| types.count as u32);
    }
    if let Some(types) = matched(PAIR_TYPES_FILE, "types of pair")? {
        for list in source.pairs.iter_mut().flatten() {
            list.types = list.types.take().map(|it| types.of_values(it));
            source.numbering.pair_types = list.types.as_ref().map_or(0, |_| types.count as u32);
        }
    }
    Ok(())
}

/// One sort of a source's names, among those of the older dataset.
struct Matching {
    /// What each of the source's numbers becomes.
    numbers: Vec<u32>,
    /// How many names both have together.
    count: usize,
}

impl Matching {
    /// Writes the `file` again. There is nothing to match unless both have some name, so other labels keep no old class.
    fn of(
        workspace: &Workspace,
        old: Precedent,
        (file, what): (&'static str, &str),
        tables: Option<&Tables>,
    ) -> Result<Option<Self>> {
        let similar = tables.map_or(Some(SimilarNames::Keep), |it| it.similar_names);
        let theirs = old.dataset.names(file)?.map(read_to_string).transpose()?;
        let Some((ours, theirs)) = workspace.written(file).zip(theirs) else { return Ok(None) };
        let (mut coding, had) = (Coding::new(workspace, file, similar), theirs.lines().count());
        let locate =
            |error| BadInput(format!("among the {what} of the source and of {}: {error}", old.location));
        for (name, number) in theirs.lines().zip(0..) {
            if coding.code_name(name).map_err(locate)? != number {
                bad_input!(
                    "{} keeps {name:?} apart from similar {what}; give --similar-names keep",
                    old.location
                );
            }
        }
        let numbers = ours.lines().map(|it| coding.code_name(it).map_err(locate));
        let numbers = numbers.collect::<Result<Vec<_>, _>>()?;
        let (stay, count) = (numbers.iter().filter(|&&it| (it as usize) < had).count(), coding.names().len());
        if stay == 0 {
            old.tell(workspace, format_args!("all {what} are others, and are numbered anew"));
            return Ok(None);
        }
        if stay < count {
            let (new, gone) = (count - had, had.saturating_sub(stay));
            old.tell(
                workspace,
                format_args!("{new} {what} are new, and {gone} have gone but keep their numbers"),
            );
        }
        if tables.is_none() && !numbers.iter().copied().eq(0..count as u32) {
            old.warn(
                workspace,
                format_args!(
                    "the {what} have other numbers than in your arrays, or some have gone. A module is trained on all in the \
                     new dataset's {file}, so give it those in torch too, in that order"
                ),
            );
        }
        workspace.take_back(file)?;
        coding.finish().map(|()| Some(Self { numbers, count }))
    }

    /// An array that has one of the numbers in each row. What is negative or NaN stands for none, and stays.
    fn of_values(&self, array: Array) -> Array {
        let (place, rows, numbers) = (array.place.clone(), array.shape[0], self.numbers.clone());
        let is_float = array.element.is_float();
        let read = move |rows| {
            let mut values = array.floats(&[rows])?;
            for value in values.iter_mut().filter(|it| **it >= 0.0) {
                let Some(&number) = numbers.get(*value as usize).filter(|_| value.fract() == 0.0) else {
                    bad_input!("{} has {value}, which has no name for --like to go by; name it", array.place)
                };
                *value = number as f32;
            }
            Ok(values)
        };
        match is_float {
            true => Array::computed(&place, rows, 1, read),
            false => Array::computed(&place, rows, 1, move |rows| {
                read(rows).map(|values| Vec::from_iter(values.iter().map(|&it| it as i64)))
            }),
        }
    }

    /// An array that has a column for each. A name that has gone is on no vertex that has labels.
    fn of_columns(&self, array: Array) -> Result<Array> {
        let (place, numbers, count) = (array.place.clone(), self.numbers.clone(), self.count);
        if array.width() != numbers.len() as u64 {
            bad_input!("{place} has {} columns for {} names; name each", array.width(), numbers.len());
        }
        Ok(Array::computed(&place, array.shape[0], count, move |rows| {
            let given = array.floats(&[rows])?;
            let mut all = vec![0.0; given.len() / numbers.len() * count];
            for (row, given) in all.chunks_mut(count).zip(given.chunks(numbers.len())) {
                if given.iter().all(|it| it.is_nan()) {
                    row.fill(f32::NAN);
                }
                numbers.iter().zip(given).for_each(|(&column, &value)| row[column as usize] = value);
            }
            Ok(all)
        }))
    }
}
