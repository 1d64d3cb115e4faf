//! The arrays of a source for link prediction.

use std::ops::Range;
use std::slice;

use anyhow::Result;
use stratum_base::{BadInput, bad_input};

use super::cell::Cell;
use super::negatives::{self, Values};
use super::npy::Arrays;
use super::{Array, ArrayWriter, Edge, MASKS, read_ids, require_integers, require_rows, split_edge_index};
use crate::workspace::Workspace;

/// The names of each split's pairs and their types, in the order of the flags of [`crate::Vertex::split`].
pub(crate) const PAIR_ARRAYS: [[&str; 2]; 3] = [
    ["train_edge_index", "train_edge_type"],
    ["val_edge_index", "val_edge_type"],
    ["test_edge_index", "test_edge_type"],
];

/// The names of their labels, which tell true pairs from [`negatives`].
pub(super) const PAIR_LABELS: [&str; 3] = ["train_edge_label", "val_edge_label", "test_edge_label"];

/// One split's pairs.
pub(crate) struct PairList {
    /// The heads, and the tails.
    pub ends: [Array; 2],
    pub types: Option<Array>,
}

impl PairList {
    /// Each split's pairs, where the source has them.
    pub fn find_all(workspace: &Workspace, arrays: &mut Arrays) -> Result<[Option<Self>; 3]> {
        let mut lists = [None, None, None];
        for (list, [index, types]) in lists.iter_mut().zip(PAIR_ARRAYS) {
            match (arrays.find(workspace, index)?, arrays.find(workspace, types)?) {
                (Some(ends), types) => *list = Some(Self { ends: split_edge_index(&ends)?, types }),
                (None, Some(types)) => bad_input!("{} gives types to no pairs; add {index}", types.place),
                (None, None) => {}
            }
        }
        Ok(lists)
    }

    pub fn len(&self) -> u64 {
        self.ends[0].shape[0]
    }

    pub fn check_shapes(&self) -> Result<()> {
        self.ends.iter().chain(&self.types).try_for_each(|array| {
            require_rows(array, self.len(), 1, "pair")?;
            if self.len() == 0 { Ok(()) } else { require_integers(array, "int64") }
        })
    }

    /// Those that their `labels` call true.
    fn labelled(&self, workspace: &Workspace, labels: &Array) -> Result<Self> {
        self.check_shapes().and_then(|()| require_rows(labels, self.len(), 1, "pair"))?;
        let (tasks, mut count) = (workspace.tasks(self.len(), 32), 0);
        let are_true = |range: &Range<u64>| -> Result<Vec<bool>> {
            let judge = |(label, at)| {
                negatives::is_true(Cell::Float(label), || "remove the array".into())
                    .map_err(|error| BadInput(format!("{}, pair {at}: {error}", labels.place)).into())
            };
            labels.floats(slice::from_ref(range))?.into_iter().zip(range.clone()).map(judge).collect()
        };
        for range in &tasks {
            count += are_true(range)?.iter().filter(|&&it| !it).count() as u64;
        }
        negatives::tell_of(workspace, labels.place.as_ref(), count)?;
        let sifted = |array: &Array| {
            let mut kept = ArrayWriter::<i64>::new(workspace)?;
            for range in &tasks {
                let all = array.integers(slice::from_ref(range))?.into_iter().zip(are_true(range)?);
                kept.extend(&Vec::from_iter(all.filter(|it| it.1).map(|it| it.0)))?;
            }
            kept.finish(&array.place, 1)
        };
        let types = self.types.as_ref().map(sifted).transpose()?;
        Ok(Self { ends: [sifted(&self.ends[0])?, sifted(&self.ends[1])?], types })
    }

    /// Reads and checks some pairs.
    pub fn read(&self, range: &Range<u64>, vertices: u64) -> Result<Vec<Edge>> {
        let read_ends = |array| read_ids(array, range, vertices, "vertex ids");
        let (from, to) = (read_ends(&self.ends[0])?, read_ends(&self.ends[1])?);
        let types = self.types.as_ref().map(|it| read_ids(it, range, 1 << 16, "types")).transpose()?;
        let kind = |at: usize| types.as_ref().map_or(0, |types| types[at]);
        Ok((0..from.len())
            .map(|at| Edge {
                from: from[at],
                to: to[at],
                kind: kind(at),
                weight_bits: 0,
                position: range.start + at as u64,
            })
            .collect())
    }
}

/// The `lists` without their negatives. One of the `unused` arrays that may mark some is refused.
pub(super) fn only_true(
    workspace: &Workspace,
    arrays: &mut Arrays,
    mut lists: [Option<PairList>; 3],
    unused: &[String],
    vertices: u64,
) -> Result<[Option<PairList>; 3]> {
    let mut unlabelled = Vec::new();
    for ((list, name), [index, _]) in lists.iter_mut().zip(PAIR_LABELS).zip(PAIR_ARRAYS) {
        match (list, arrays.find(workspace, name)?) {
            (Some(list), Some(labels)) => *list = list.labelled(workspace, &labels)?,
            (Some(list), None) => unlabelled.push((name, list.len())),
            (None, Some(labels)) => bad_input!("{} gives labels to no pairs; add {index}", labels.place),
            (None, None) => {}
        }
    }
    // One array may also be for all splits in turn.
    unlabelled.push((PAIR_LABELS[0], unlabelled.iter().map(|it| it.1).sum()));
    for name in unused {
        // What cannot be read as numbers has been warned of.
        let Ok(Some(array)) = arrays.find(workspace, name) else { continue };
        let rows = array.shape.first().copied().filter(|_| array.width() == 1);
        let is_of_vertices = rows == Some(vertices) && (name == "y" || MASKS.contains(&&**name));
        let Some(&(labels, rows)) = unlabelled.iter().find(|it| Some(it.1) == rows && !is_of_vertices) else {
            continue;
        };
        let mut values = Values::default();
        for range in workspace.tasks(rows, 8) {
            values.add(array.floats(slice::from_ref(&range))?.into_iter().map(Cell::Float));
        }
        if let Some(values) = values.like_labels() {
            bad_input!(
                "{} has one of {values} for each pair, and so may mark measured negatives; call it {labels} if it is 1 \
                 for a true pair and 0 for a negative, or remove it",
                array.place
            );
        }
        if values.are_like_scores(name) {
            bad_input!(
                "{} has a score for each pair with some zeros, and so may mark measured negatives; add {labels} with 1 \
                 for a true pair and 0 for a negative, or remove it",
                array.place
            );
        }
    }
    Ok(lists)
}
