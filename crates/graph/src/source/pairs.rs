//! The arrays of a source for link prediction.

use std::ops::Range;

use anyhow::Result;
use stratum_base::bad_input;

use super::npy::Arrays;
use super::{Array, Edge, read_ids, require_integers, require_rows, split_edge_index};
use crate::workspace::Workspace;

/// The names of each split's pairs and their types, in the order of the flags of [`crate::Vertex::split`].
pub(crate) const PAIR_ARRAYS: [[&str; 2]; 3] = [
    ["train_edge_index", "train_edge_type"],
    ["val_edge_index", "val_edge_type"],
    ["test_edge_index", "test_edge_type"],
];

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
