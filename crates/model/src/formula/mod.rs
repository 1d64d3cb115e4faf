//! Messages that are any function of the source's row and of the edge's own features, weight and type.
//!
//! A formula is a small graph of the usual row-wise operations, whose rows are edges. It runs on a few edges at a
//! time where they are summed, so no matrix ever has a row for each edge, and still only sums cross the cut. That
//! takes one exchange, however many types there are.
//!
//! Its gradient needs both ends of an edge. So the source's owner fetches the gradient of each sum that its vertices
//! went into, and goes through a tile's edges in the order of the dataset.

mod program;
mod run;
mod typed;

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;
use stratum_graph::{Meta, TileEdges};
use stratum_kernels::binned::Block;
use stratum_kernels::strips::SLACK;

pub use self::program::Program;
pub use self::run::{Bound, EdgeRows};
pub(crate) use self::typed::Returned;
pub use self::typed::{Receipt, Transform};
use crate::{Edges, Loops, Model, Op, OpNode, Param, rows};

/// A tile's edges go back in pieces of this many. Each needs few enough rows to fetch them all at once, and adds
/// to the parameters' gradients in float32.
pub const PIECE_EDGES: usize = 4096;

/// What a formula can read of an edge.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EdgeInput {
    /// The source's row of the first input, from this column on.
    Source(usize),
    /// The same for the target and the second input.
    Target(usize),
    /// The one of those columns that the edge's type chooses.
    TargetByType(usize),
    /// The dataset's `edge_attr`.
    Attr,
    /// Its `edge_weight`.
    Weight,
    /// Its `edge_type`, as a number.
    Type,
    /// The row of a parameter that the type chooses.
    Table(Param),
    /// The source's whole row, times the matrix that the type chooses. Nothing else may then read the source.
    Transformed(Transform),
    /// The gradient of the target's sum. Only gradients use this.
    #[serde(skip)]
    Incoming,
}

/// What each edge brings to its target.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Formula {
    /// Which edges count. They are not weighed unless the formula does that. If they are reversed, so are the words
    /// source and target.
    pub edges: Edges,
    /// Whether each column's greatest message is taken, and not their sum. No gradient flows back from that.
    pub greatest: bool,
    /// The last is the message. In a gradient, the operations that go back follow it.
    pub nodes: Vec<OpNode>,
}

impl Formula {
    /// What a thread needs to run it.
    pub fn scratch_words(&self) -> usize {
        let Program { scratch_words, strip_edges, .. } = Program::new(self);
        let for_types = self.transform().map_or(0, |it| it.room_words(strip_edges) + it.returned_words());
        // On the way back, a piece's edges are listed and sorted.
        scratch_words + SLACK + for_types + 6 * PIECE_EDGES
    }

    /// The matrices that the edges' types choose among, if it has any.
    pub fn transform(&self) -> Option<Transform> {
        self.nodes.iter().find_map(|node| match node.op {
            Op::Edge(EdgeInput::Transformed(it)) | Op::EdgeGradient(EdgeInput::Transformed(it)) => Some(it),
            _ => None,
        })
    }

    /// The parameters to whose whole gradients it adds, as often as it does.
    pub fn gradients(&self) -> impl Iterator<Item = Param> {
        self.nodes.iter().filter_map(|node| node.op.gradient_of())
    }

    /// Adds what a piece of edges has brought for one of those to its `sums`.
    pub fn add_piece(&self, sums: &mut [Block], piece: &[f32]) {
        rows::add_tile_sum(&self.nodes[0], sums, piece);
    }

    /// Whether an edge counts.
    pub(crate) fn follows(&self, lists: &TileEdges, edge: usize, vertex: u32) -> bool {
        !(self.edges.loops == Loops::Drop && lists.neighbours[edge] == vertex)
            && self.edges.edge_type.is_none_or(|it| it == lists.types.get(edge).copied().unwrap_or(0))
    }

    /// Those that do in a `piece` of a tile's `lists`, as they are gone back along: each one's place in the piece, and its row.
    pub(crate) fn returning(
        &self,
        first_vertex: u32,
        lists: &TileEdges,
        piece: Range<usize>,
    ) -> Vec<(u32, u32)> {
        let mut edges = Vec::with_capacity(piece.len());
        for (ends, row) in lists.offsets.windows(2).zip(0..) {
            let own = piece.start.max(ends[0] as usize)..piece.end.min(ends[1] as usize);
            let followed = own.filter(|&edge| self.follows(lists, edge, first_vertex + row));
            edges.extend(followed.map(|edge| ((edge - piece.start) as u32, row)));
        }
        if self.transform().is_some() {
            edges.sort_by_key(|&(edge, _)| lists.types[piece.start + edge as usize]);
        }
        edges
    }

    /// Whether it is well formed for inputs of these widths and a result of `width`, apart from its operations' shapes.
    pub(crate) fn suits(&self, inputs: &[usize], width: usize) -> bool {
        let Edges { loops, weighted, .. } = self.edges;
        let reads_source =
            |it: &&OpNode| matches!(it.op, Op::Edge(EdgeInput::Source(_) | EdgeInput::Transformed(_)));
        let fits = |node: &OpNode| match node.op {
            Op::Edge(EdgeInput::Source(start)) => start.saturating_add(node.width) <= inputs[0],
            Op::Edge(EdgeInput::Target(start)) => {
                inputs.get(1).is_some_and(|&it| start.saturating_add(node.width) <= it)
            }
            Op::Edge(EdgeInput::TargetByType(_)) => inputs.len() == 2 && node.width == 1,
            Op::Edge(EdgeInput::Transformed(it)) => {
                it.widths() == [inputs[0], node.width] && self.nodes.iter().filter(reads_source).count() == 1
            }
            Op::Edge(EdgeInput::Weight | EdgeInput::Type) => node.width == 1,
            Op::Edge(_) | Op::MatMul { .. } | Op::Bias(_) | Op::Gain(_) => true,
            ref op => op.is_arithmetic(),
        };
        !weighted
            && matches!(loops, Loops::Keep | Loops::Drop)
            && (1..=2).contains(&inputs.len())
            && self.nodes.iter().all(|node| fits(node) && node.part.is_none())
            && self.nodes.last().is_some_and(|last| last.width << usize::from(self.greatest) == width)
    }
}

impl Model {
    /// Refuses formulas that read what the dataset's edges do not have.
    pub(crate) fn check_formulas(&self, meta: &Meta) -> Result<()> {
        let types = meta.edge_types as usize;
        for nodes in [&self.nodes, &self.evaluation] {
            for (outer, node) in
                nodes.iter().flat_map(|outer| outer.with_inner().map(move |node| (outer, node)))
            {
                let layer = self.layer_name(outer.layer);
                let known_types = match node.op {
                    Op::Edge(EdgeInput::Attr) if node.width != meta.edge_features => bad_input!(
                        "layer {layer} reads {} features of each edge, and the dataset's `edge_attr` has {}",
                        node.width,
                        meta.edge_features
                    ),
                    Op::Edge(EdgeInput::Weight) if !meta.weighted => {
                        bad_input!("layer {layer} weighs its edges: import the dataset with an `edge_weight`")
                    }
                    Op::Edge(EdgeInput::Table(table)) => self.parameters[table.0].entries() / node.width,
                    Op::Edge(EdgeInput::TargetByType(start)) => {
                        nodes[outer.inputs[1].0].width.saturating_sub(start)
                    }
                    Op::Edge(EdgeInput::Transformed(it)) => {
                        self.parameters[it.weight.0].entries() / it.entries()
                    }
                    Op::Edge(EdgeInput::Type) => usize::MAX,
                    Op::TypeCounts => node.width,
                    _ => continue,
                };
                if types == 0 {
                    bad_input!(
                        "layer {layer} reads the types of edges: import the dataset with an `edge_type`"
                    );
                }
                if known_types < types {
                    bad_input!(
                        "layer {layer} knows {known_types} types of edge, so the dataset's type {} is unknown to it: \
                         use num_relations={types}",
                        types - 1
                    );
                }
            }
        }
        Ok(())
    }
}

/// The pieces of a tile that has so many edges.
pub fn pieces(edges: usize) -> impl Iterator<Item = Range<usize>> {
    (0..edges).step_by(PIECE_EDGES).map(move |start| start..edges.min(start + PIECE_EDGES))
}
