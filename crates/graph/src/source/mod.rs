//! What import reads. Every kind of source becomes the same arrays on disk, under PyTorch Geometric's names.

mod array;
mod names;
mod npy;
mod ogb;
mod quotes;
mod rows;
mod tables;

use std::ops::Range;
use std::path::Path;
use std::slice;

use anyhow::Result;
use stratum_base::{bad_input, warn};

pub(crate) use array::{Array, ArrayWriter};
pub use tables::Tables;

use crate::meta::{MAX_VERTICES, MAX_WIDTH};
use crate::workspace::Workspace;

/// The masks' names, in the order of their flags in [`crate::Vertex::split`].
pub(crate) const MASKS: [&str; 3] = ["train_mask", "val_mask", "test_mask"];

/// A graph as the user gave it.
pub(crate) struct Source {
    /// The sources of the edges, and their destinations.
    pub ends: [Array; 2],
    pub edge_weight: Option<Array>,
    pub edge_type: Option<Array>,
    pub x: Array,
    pub y: Array,
    /// As in [`MASKS`]. A graph without labels has none.
    pub masks: [Option<Array>; 3],
    /// Whether `y` is float only because its file does not tell integers from floats.
    pub untyped_labels: bool,
    /// Whether each edge that is no loop also stands for its reverse.
    pub undirected: bool,
}

/// One edge of a source, checked.
#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub from: u32,
    pub to: u32,
    pub kind: u32,
    pub weight_bits: u32,
}

impl Source {
    /// A source whose edges have neither weights nor types.
    pub fn new(ends: [Array; 2], x: Array, y: Array, masks: [Option<Array>; 3]) -> Self {
        Self {
            ends,
            edge_weight: None,
            edge_type: None,
            x,
            y,
            masks,
            untyped_labels: false,
            undirected: false,
        }
    }

    /// Opens a folder of `.npy` files, an `.npz` file or an OGB folder.
    pub fn open(workspace: &Workspace, path: &Path) -> Result<Self> {
        if ogb::is_in(path) {
            return ogb::open(workspace, path, workspace.options.ogb_split);
        }
        let mut arrays = npy::Arrays::open(path)?;
        if workspace.options.ogb_split.is_some() {
            bad_input!("{} is no OGB folder, so its masks are the split; drop --split", path.display());
        }
        arrays.warn_of_others(&[&["edge_index", "x", "y", "edge_weight", "edge_type"][..], &MASKS].concat());
        let ends = split_edge_index(&arrays.get(workspace, "edge_index")?)?;
        let x = require_matrix(arrays.get(workspace, "x")?)?;
        let mut find = |name| arrays.find(workspace, name);
        let (y, masks) = match (find("y")?, [find(MASKS[0])?, find(MASKS[1])?, find(MASKS[2])?]) {
            (Some(y), masks @ [Some(_), ..]) => (y, masks),
            (None, masks @ [None, None, None]) => (no_labels(workspace, &x)?, masks),
            // One of these two is missing, and says so.
            _ => (arrays.get(workspace, "y")?, [Some(arrays.get(workspace, MASKS[0])?), None, None]),
        };
        let mut find = |name| arrays.find(workspace, name);
        Ok(Self {
            edge_weight: find("edge_weight")?,
            edge_type: find("edge_type")?,
            ..Self::new(ends, x, y, masks)
        })
    }

    pub fn vertices(&self) -> u64 {
        self.x.shape[0]
    }

    /// Ranges for [`Self::read_edges`] that cover all edges, and fit a task at `edge_bytes` each.
    pub fn edge_tasks(&self, workspace: &Workspace, edge_bytes: u64) -> Vec<Range<u64>> {
        workspace.tasks(self.ends[0].shape[0], edge_bytes << u32::from(self.undirected))
    }

    /// Checks that the arrays' shapes and types agree. Nothing else may be called before this.
    pub fn check_shapes(&self) -> Result<()> {
        let (x, vertices, edges) = (&self.x, self.vertices(), self.ends[0].shape[0]);
        if !(1..=MAX_VERTICES).contains(&vertices) || !(1..=MAX_WIDTH as u64).contains(&x.width()) {
            bad_input!(
                "{} has shape {:?}; give 1 to {MAX_VERTICES} vertices with 1 to {MAX_WIDTH} features each",
                x.place,
                x.shape
            );
        }
        require_rows(&self.y, vertices, MAX_WIDTH as u64, "row of x")?;
        for mask in self.masks.iter().flatten() {
            require_rows(mask, vertices, 1, "row of x")?;
            require_integers(mask, "bool")?;
        }
        for array in self.ends.iter().chain(&self.edge_type).chain(&self.edge_weight) {
            require_rows(array, edges, 1, "edge")?;
        }
        // NumPy makes an empty list float, which is harmless.
        let mut ids = self.ends.iter().chain(&self.edge_type).filter(|_| edges > 0);
        ids.try_for_each(|array| require_integers(array, "int64"))
    }

    /// Reads and checks some edges.
    pub fn read_edges(&self, range: &Range<u64>) -> Result<impl Iterator<Item = Edge> + use<>> {
        let read_ends = |array| read_ids(array, range, self.vertices(), "vertex ids (x has a row for each)");
        let (from, to) = (read_ends(&self.ends[0])?, read_ends(&self.ends[1])?);
        let kinds =
            self.edge_type.as_ref().map(|array| read_ids(array, range, 1 << 16, "edge types")).transpose()?;
        let weights = self.edge_weight.as_ref().map(|array| read_finite(array, range)).transpose()?;
        let listed = (0..from.len()).map(move |at| Edge {
            from: from[at],
            to: to[at],
            kind: kinds.as_ref().map_or(0, |kinds| kinds[at]),
            weight_bits: weights.as_ref().map_or(0, |weights| weights[at].to_bits()),
        });
        let undirected = self.undirected;
        Ok(listed.flat_map(move |edge| {
            let reverse = Edge { from: edge.to, to: edge.from, ..edge };
            std::iter::once(edge).chain((undirected && edge.from != edge.to).then_some(reverse))
        }))
    }
}

/// What stands for `y` in a graph without labels.
fn no_labels(workspace: &Workspace, x: &Array) -> Result<Array> {
    ArrayWriter::array_of(workspace, "y", &vec![0u8; x.shape[0] as usize], 1)
}

/// Tells the user of the arrays, columns or files in a source that import has no use for.
fn warn_of_unused<'a>(source: &Path, names: impl Iterator<Item = &'a str>, advice: &str) {
    let names = Vec::from_iter(names.take(20)).join(", ");
    if !names.is_empty() {
        warn(format_args!("import ignores {names} in {}; {advice}", source.display()));
    }
}

/// Reads rows that must hold only finite numbers.
pub(crate) fn read_finite(array: &Array, rows: &Range<u64>) -> Result<Vec<f32>> {
    let values = array.floats(slice::from_ref(rows))?;
    if let Some(at) = values.iter().position(|value| !value.is_finite()) {
        let (row, column) = (rows.start + at as u64 / array.width(), at as u64 % array.width());
        bad_input!(
            "{} has {} at row {row}, column {column}; replace what is not finite as a float32, \
             for example with numpy.nan_to_num",
            array.place,
            values[at]
        );
    }
    Ok(values)
}

fn read_ids(array: &Array, range: &Range<u64>, limit: u64, what: &str) -> Result<Vec<u32>> {
    let ids = array.integers(slice::from_ref(range))?;
    if let Some(at) = ids.iter().position(|&id| id as u64 >= limit) {
        let (place, edge, id) = (&array.place, range.start + at as u64, ids[at]);
        bad_input!(
            "{place} has {id} at edge {edge}, which is out of range; number {what} from 0 to {}",
            limit - 1
        );
    }
    Ok(ids.iter().map(|&id| id as u32).collect())
}

fn split_edge_index(array: &Array) -> Result<[Array; 2]> {
    match array.shape[..] {
        [2, _] => Ok([array.row(0), array.row(1)]),
        [_, 2] => {
            bad_input!("{} has shape {:?} instead of [2, edges]; transpose it", array.place, array.shape)
        }
        _ => bad_input!(
            "{} has shape {:?}; give it the shape [2, edges], with the sources in row 0",
            array.place,
            array.shape
        ),
    }
}

fn require_matrix(x: Array) -> Result<Array> {
    if x.shape.len() != 2 {
        bad_input!("{} has shape {:?}; reshape it to [vertices, features]", x.place, x.shape);
    }
    Ok(x)
}

fn require_rows(array: &Array, rows: u64, max_width: u64, each: &str) -> Result<()> {
    if array.shape.first() != Some(&rows)
        || array.shape.len() > 2
        || !(1..=max_width).contains(&array.width())
    {
        let entry = if max_width == 1 { "one value" } else { "one value or one row" };
        bad_input!(
            "{} has shape {:?}; give it {entry} for each {each}, {rows} in all",
            array.place,
            array.shape
        );
    }
    Ok(())
}

fn require_integers(array: &Array, dtype: &str) -> Result<()> {
    if array.element.is_float() {
        bad_input!("{} holds floats; convert it with .astype(\"{dtype}\")", array.place);
    }
    Ok(())
}
