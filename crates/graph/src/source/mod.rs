//! What import reads. Every kind of source becomes the same arrays on disk, under PyTorch Geometric's names.

mod array;
mod batch;
mod cell;
mod compression;
mod doubts;
mod edges;
mod faults;
mod features;
mod foreign;
mod id_map;
mod ids;
mod label_rows;
mod labels;
mod like;
mod links;
mod lists;
mod names;
mod negatives;
mod nesting;
mod new_ends;
mod npy;
mod ogb;
mod ogb_kinds;
mod pairs;
mod pandas;
mod parquet_file;
mod parts;
mod pieces;
mod quotes;
mod repeats;
mod row_numbers;
mod scan;
mod split;
mod spool;
mod table;
mod tables;
mod text;
mod vertex_rows;
mod vertices;

use std::ops::Range;
use std::path::Path;
use std::slice;

use anyhow::Result;
use bytemuck::{Pod, Zeroable, cast_slice, pod_read_unaligned};
use stratum_base::{bad_input, warn};

pub(crate) use array::{Array, ArrayWriter};
pub(crate) use faults::unopened;
use like::Numbering;
pub use like::Precedent;
pub use names::SimilarNames;
use pairs::PAIR_LABELS;
pub(crate) use pairs::{PAIR_ARRAYS, PairList};
pub use parts::{OpenStorage, PutAt, Storage, StoredFile};
pub use quotes::Quotes;
pub use split::{Draw, DrawnSplit};
pub use tables::{TableFile, Tables, UnknownEnds};
pub use text::{Role, TextFormat};

use crate::meta::{MAX_EDGE_FEATURES, MAX_VERTICES, MAX_WIDTH};
use crate::tasks::Blob;
use crate::workspace::Workspace;

/// The masks' names, in the order of their flags in [`crate::Vertex::split`].
pub(crate) const MASKS: [&str; 3] = ["train_mask", "val_mask", "test_mask"];

/// A graph as the user gave it.
pub(crate) struct Source {
    /// The sources of the edges, and their destinations.
    pub ends: [Array; 2],
    pub edge_weight: Option<Array>,
    pub edge_type: Option<Array>,
    pub edge_attr: Option<Array>,
    pub node_type: Option<Array>,
    /// A column of zeros if the source is `featureless`.
    pub x: Array,
    pub featureless: bool,
    /// A column of zeros if there are `pairs`.
    pub y: Array,
    /// As in [`PAIR_ARRAYS`].
    pub pairs: [Option<PairList>; 3],
    /// Whether import has drawn their split.
    pub is_drawn: bool,
    /// The sorted [`Edge::unordered`] of the edges that are left out.
    pub hidden: Vec<u64>,
    /// As in [`MASKS`]. A graph without labels has none.
    pub masks: [Option<Array>; 3],
    /// Whether `y` is float only because its file does not tell integers from floats.
    pub untyped_labels: bool,
    pub reverses: Reverses,
    pub numbering: Numbering,
}

/// The edges that are added to those of a source.
pub(crate) enum Reverses {
    None,
    /// Each edge that is no loop also stands for its reverse.
    All,
    /// Each edge does, so that a loop counts twice.
    AllAndLoops,
    /// Edges that follow the source's own, each stored as an [`Edge`] and its features.
    Listed {
        edges: Blob,
        count: u64,
    },
}

/// One edge of a source, checked.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Edge {
    pub from: u32,
    pub to: u32,
    pub kind: u32,
    pub weight_bits: u32,
    /// Its place in the source's arrays.
    pub position: u64,
}

impl Edge {
    /// Its two ends as one number, which is the same for its reverse.
    pub fn unordered(&self) -> u64 {
        u64::from(self.from.min(self.to)) << 32 | u64::from(self.from.max(self.to))
    }
}

impl Source {
    /// A source whose edges have neither weights nor types.
    pub fn new(ends: [Array; 2], x: Array, y: Array, masks: [Option<Array>; 3]) -> Self {
        Self {
            ends,
            edge_weight: None,
            edge_type: None,
            edge_attr: None,
            node_type: None,
            featureless: false,
            pairs: [None, None, None],
            is_drawn: false,
            hidden: Vec::new(),
            x,
            y,
            masks,
            untyped_labels: false,
            reverses: Reverses::None,
            numbering: Numbering::default(),
        }
    }

    /// Opens a folder of `.npy` files, an `.npz` file or an OGB folder.
    pub fn open(workspace: &Workspace, path: &Path) -> Result<Self> {
        if ogb::is_in(path) {
            return ogb::open(workspace, path, workspace.options.ogb_split);
        }
        let mut arrays = npy::Arrays::open(workspace, path)?;
        if workspace.options.ogb_split.is_some() {
            bad_input!("{} is no OGB folder, so its masks are the split; drop --split", path.display());
        }
        let pairs = PairList::find_all(workspace, &mut arrays)?;
        let has_pairs = pairs.iter().any(Option::is_some);
        let own = if has_pairs {
            [PAIR_ARRAYS.as_flattened(), &PAIR_LABELS, &["node_type"]]
        } else {
            [&["y"][..], &["node_type"], &MASKS]
        };
        let usual = ["edge_index", "x", "num_nodes", "edge_weight", "edge_type", "edge_attr"];
        let others = arrays.warn_of_others(&[&usual[..], &own.concat()].concat());
        let ends = split_edge_index(&arrays.get(workspace, "edge_index")?)?;
        let (x, featureless) = find_features(workspace, &mut arrays)?;
        let mut source = if has_pairs {
            if pairs[0].is_none() {
                bad_input!("{} has pairs to score and none to learn; add train_edge_index", path.display());
            }
            let pairs = pairs::only_true(workspace, &mut arrays, pairs, &others, x.shape[0])?;
            let (y, node_type) = (no_labels(workspace, &x)?, arrays.find(workspace, "node_type")?);
            Self { pairs, node_type, ..Self::new(ends, x, y, [None, None, None]) }
        } else {
            let mut find = |name| arrays.find(workspace, name);
            let (y, masks) = match (find("y")?, [find(MASKS[0])?, find(MASKS[1])?, find(MASKS[2])?]) {
                (Some(y), masks @ [Some(_), ..]) => (y, masks),
                (None, masks @ [None, None, None]) => (no_labels(workspace, &x)?, masks),
                // One of these two is missing, and says so.
                _ => (arrays.get(workspace, "y")?, [Some(arrays.get(workspace, MASKS[0])?), None, None]),
            };
            Self::new(ends, x, y, masks)
        };
        source.edge_weight = arrays.find(workspace, "edge_weight")?;
        source.edge_type = arrays.find(workspace, "edge_type")?;
        source.edge_attr = arrays.find(workspace, "edge_attr")?;
        names::take_from(workspace, path)?;
        if !has_pairs && let Some(node_type) = arrays.find(workspace, "node_type")? {
            names::number_kinds(workspace, &node_type)?;
            source.node_type = Some(node_type);
        }
        Ok(Self { featureless, ..source })
    }

    /// The splits that have pairs, by number.
    pub fn pair_lists(&self) -> impl Iterator<Item = (usize, &PairList)> {
        self.pairs.iter().enumerate().filter_map(|(split, list)| Some((split, list.as_ref()?)))
    }

    pub fn vertices(&self) -> u64 {
        self.x.shape[0]
    }

    /// Ranges for [`Self::read_edges`] that cover all edges, and fit a task at `edge_bytes` each.
    pub fn edge_tasks(&self, workspace: &Workspace, edge_bytes: u64) -> Vec<Range<u64>> {
        let own = self.ends[0].shape[0];
        match self.reverses {
            Reverses::None => workspace.tasks(own, edge_bytes),
            Reverses::All | Reverses::AllAndLoops => workspace.tasks(own, 2 * edge_bytes),
            Reverses::Listed { count, .. } => workspace.tasks(own + count, edge_bytes),
        }
    }

    /// There are no more edges than this.
    pub fn most_edges(&self) -> u64 {
        match self.reverses {
            Reverses::None => self.ends[0].shape[0],
            Reverses::All | Reverses::AllAndLoops => 2 * self.ends[0].shape[0],
            Reverses::Listed { count, .. } => self.ends[0].shape[0] + count,
        }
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
        self.edge_attr
            .iter()
            .try_for_each(|attr| require_rows(attr, edges, MAX_EDGE_FEATURES as u64, "edge"))?;
        if let Some(kinds) = &self.node_type {
            require_rows(kinds, vertices, 1, "vertex")?;
            require_integers(kinds, "int64")?;
        }
        self.pair_lists().try_for_each(|(_, list)| list.check_shapes())?;
        for array in self.ends.iter().chain(&self.edge_type).chain(&self.edge_weight) {
            require_rows(array, edges, 1, "edge")?;
        }
        // NumPy makes an empty list float, which is harmless.
        let mut ids = self.ends.iter().chain(&self.edge_type).filter(|_| edges > 0);
        ids.try_for_each(|array| require_integers(array, "int64"))
    }

    /// Like [`Self::read_edges`], with each edge's features.
    pub fn each_edge_with_features(
        &self,
        range: &Range<u64>,
        mut visit: impl FnMut(Edge, &[f32]),
    ) -> Result<()> {
        let (own, width) = (self.own_part(range), self.edge_features());
        let features =
            self.edge_attr.as_ref().map_or(Ok(Vec::new()), |it| it.floats(slice::from_ref(&own)))?;
        let features_of = |edge: Edge| &features[(edge.position - own.start) as usize * width..][..width];
        self.read_edges(&own)?.for_each(|edge| visit(edge, features_of(edge)));
        self.each_listed_reverse(range, visit)
    }

    pub fn edge_features(&self) -> usize {
        self.edge_attr.as_ref().map_or(0, |attr| attr.width() as usize)
    }

    fn own_part(&self, range: &Range<u64>) -> Range<u64> {
        range.start.min(self.ends[0].shape[0])..range.end.min(self.ends[0].shape[0])
    }

    fn is_shown(&self, edge: &Edge) -> bool {
        self.hidden.binary_search(&edge.unordered()).is_err()
    }

    fn each_listed_reverse(&self, range: &Range<u64>, mut visit: impl FnMut(Edge, &[f32])) -> Result<()> {
        let Reverses::Listed { edges, .. } = &self.reverses else { return Ok(()) };
        let words = size_of::<Edge>() / 4 + self.edge_features();
        let at = |edge: u64| edge.saturating_sub(self.ends[0].shape[0]) * words as u64;
        for record in edges.read::<f32>(at(range.start)..at(range.end))?.chunks(words) {
            let (edge, features) = record.split_at(size_of::<Edge>() / 4);
            let edge = pod_read_unaligned(cast_slice(edge));
            if self.is_shown(&edge) {
                visit(edge, features);
            }
        }
        Ok(())
    }

    /// Reads and checks some edges.
    pub fn read_edges(&self, range: &Range<u64>) -> Result<impl Iterator<Item = Edge> + use<'_>> {
        let mut added = Vec::new();
        self.each_listed_reverse(range, |edge, _| added.push(edge))?;
        let range = &self.own_part(range);
        let read_ends = |array| read_ids(array, range, self.vertices(), "vertex ids (x has a row for each)");
        let (from, to) = (read_ends(&self.ends[0])?, read_ends(&self.ends[1])?);
        let kinds =
            self.edge_type.as_ref().map(|array| read_ids(array, range, 1 << 16, "edge types")).transpose()?;
        let weights = self.edge_weight.as_ref().map(|array| read_finite(array, range)).transpose()?;
        let first = range.start;
        let listed = (0..from.len()).map(move |at| Edge {
            position: first + at as u64,
            from: from[at],
            to: to[at],
            kind: kinds.as_ref().map_or(0, |kinds| kinds[at]),
            weight_bits: weights.as_ref().map_or(0, |weights| weights[at].to_bits()),
        });
        let doubles = |edge: &Edge| match self.reverses {
            Reverses::All => edge.from != edge.to,
            Reverses::AllAndLoops => true,
            Reverses::None | Reverses::Listed { .. } => false,
        };
        Ok(listed.filter(|edge| self.is_shown(edge)).chain(added).flat_map(move |edge| {
            let reverse = Edge { from: edge.to, to: edge.from, ..edge };
            std::iter::once(edge).chain(doubles(&edge).then_some(reverse))
        }))
    }
}

/// The features, or zeros for `num_nodes` vertices; and whether it is those.
fn find_features(workspace: &Workspace, arrays: &mut npy::Arrays) -> Result<(Array, bool)> {
    let Some(count) = arrays.find(workspace, "num_nodes")? else {
        return Ok((require_matrix(arrays.get(workspace, "x")?)?, false));
    };
    let is_number = count.shape.iter().all(|&axis| axis == 1) && !count.element.is_float();
    let vertices = if is_number { count.integers(slice::from_ref(&(0..1)))?[0] as u64 } else { 0 };
    if !(1..=MAX_VERTICES).contains(&vertices) {
        bad_input!("{} must be one integer from 1 to {MAX_VERTICES}", count.place);
    }
    match arrays.find(workspace, "x")?.map(require_matrix).transpose()? {
        Some(x) if x.shape[0] != vertices => {
            bad_input!("{} has {} rows, and num_nodes is {vertices}; make them agree", x.place, x.shape[0])
        }
        Some(x) if x.width() > 0 => Ok((x, false)),
        _ => Ok((Array::zeros(workspace, "x", vertices)?, true)),
    }
}

/// What stands for `y` in a graph without labels.
fn no_labels(workspace: &Workspace, x: &Array) -> Result<Array> {
    Array::zeros(workspace, "y", x.shape[0])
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

pub(crate) fn read_ids(array: &Array, range: &Range<u64>, limit: u64, what: &str) -> Result<Vec<u32>> {
    let ids = array.integers(slice::from_ref(range))?;
    if let Some(at) = ids.iter().position(|&id| id as u64 >= limit) {
        let (place, edge, id) = (&array.place, range.start + at as u64, ids[at]);
        let each = if array.place.contains("node_type") { "vertex" } else { "edge" };
        bad_input!(
            "{place} has {id} at {each} {edge}, which is out of range; number {what} from 0 to {}",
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
