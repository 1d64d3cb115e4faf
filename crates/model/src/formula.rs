//! Messages that are any function of the source's row and of the edge's own features, weight and type.
//!
//! A formula is a small graph of the usual row-wise operations, whose rows are edges. It runs on a few edges at a
//! time where they are summed, so no matrix ever has a row for each edge, and still only sums cross the cut. That
//! takes one exchange, however many types there are.
//!
//! Its gradient needs both ends of an edge. So the source's owner fetches the gradient of each sum that its vertices
//! went into, and goes through a tile's edges in the order of the dataset.

use std::cell::RefCell;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{bad_input, progress};
use stratum_graph::{Meta, TileEdges};
use stratum_kernels::binned::Block;
use stratum_kernels::entries;

use crate::rows;
use crate::{Edges, Loops, Model, Op, OpNode, Packed, Param, Weights};

/// The most edges that a formula runs on at once.
pub const STRIP_EDGES: usize = 32;

/// A tile's edges go back in pieces of this many. Each needs few enough rows to fetch them all at once, and adds
/// to the parameters' gradients in float32.
pub const PIECE_EDGES: usize = 4096;

thread_local! {
    /// Grows to [`Formula::scratch_words`].
    static SCRATCH: RefCell<Vec<f32>> = const { RefCell::new(Vec::new()) };
}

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

/// One edge, and the rows at its ends.
#[derive(Clone, Copy, Default)]
pub struct Edge<'a> {
    /// The source's row of the first input.
    pub source: &'a [f32],
    /// The target's row of the second, if there is one.
    pub target: &'a [f32],
    /// The gradient of the target's sum, on the way back.
    pub incoming: &'a [f32],
    /// Its features.
    pub attr: &'a [f32],
    /// Its weight.
    pub weight: f32,
    /// Its type.
    pub edge_type: u16,
}

impl<'a> Edge<'a> {
    /// One of a tile's edges, as yet without the rows at its ends.
    pub fn of(lists: &'a TileEdges, at: usize) -> Self {
        let (weight, edge_type) = (lists.weights.get(at).copied(), lists.types.get(at).copied());
        Self {
            attr: lists.attr(at),
            weight: weight.unwrap_or(1.0),
            edge_type: edge_type.unwrap_or(0),
            ..Self::default()
        }
    }
}

/// A formula with the weights that it reads.
#[derive(Clone, Copy)]
pub struct Bound<'a> {
    /// The formula.
    pub formula: &'a Formula,
    /// The version in use.
    pub weights: &'a Weights,
    /// The matrices among them that it multiplies by.
    pub packed: &'a Packed,
}

impl Formula {
    /// What a thread needs to run it.
    pub fn scratch_words(&self) -> usize {
        STRIP_EDGES * self.nodes.iter().map(|node| node.width).sum::<usize>()
    }

    /// The parameters whose gradients it adds to, as often as it does.
    pub fn gradients(&self) -> impl Iterator<Item = Param> {
        self.nodes.iter().filter_map(|node| node.op.gradient_of())
    }

    /// Adds what a piece of edges has brought for one of those to its `sums`.
    pub fn add_piece(&self, sums: &mut [Block], piece: &[f32]) {
        rows::add_tile_sum(&self.nodes[0], sums, piece);
    }

    /// Whether an edge counts.
    pub fn follows(&self, edge: &Edge, is_loop: bool) -> bool {
        !(is_loop && self.edges.loops == Loops::Drop)
            && self.edges.edge_type.is_none_or(|it| it == edge.edge_type)
    }

    /// Whether it is well formed for inputs of these widths and a result of `width`, apart from its operations' shapes.
    pub(crate) fn suits(&self, inputs: &[usize], width: usize) -> bool {
        let Edges { loops, weighted, .. } = self.edges;
        let fits = |node: &OpNode| match node.op {
            Op::Edge(EdgeInput::Source(start)) => start.saturating_add(node.width) <= inputs[0],
            Op::Edge(EdgeInput::Target(start)) => {
                inputs.get(1).is_some_and(|&it| start.saturating_add(node.width) <= it)
            }
            Op::Edge(EdgeInput::TargetByType(_)) => inputs.len() == 2 && node.width == 1,
            Op::Edge(EdgeInput::Weight | EdgeInput::Type) => node.width == 1,
            Op::Edge(_) | Op::MatMul { .. } | Op::Bias(_) | Op::Gain(_) => true,
            ref op => op.is_arithmetic(),
        };
        !weighted
            && matches!(loops, Loops::Keep | Loops::Drop)
            && (1..=2).contains(&inputs.len())
            && self.nodes.iter().all(fits)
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

impl Bound<'_> {
    /// Gives `visit` the messages of `edges`, a few rows at a time.
    pub fn each_message<'e>(self, edges: impl Iterator<Item = Edge<'e>>, mut visit: impl FnMut(&[f32])) {
        in_strips(edges.map(|edge| (edge, 0)), |strip, _| self.run(strip, |_, _| (), &mut visit));
    }

    /// Goes back along a `piece` of the `lists` that lead from a tile. It adds to `out`, the gradient of the tile's rows of
    /// the first input, `sources`, and fills `sums` for each of [`Formula::gradients`]. `at` finds a target's
    /// incoming gradient and its row of the second input.
    pub fn differentiate<'r>(
        self,
        (first_vertex, lists, piece): (u32, &TileEdges, Range<usize>),
        (sources, out): (&[f32], &mut [f32]),
        at: impl Fn(u32) -> [&'r [f32]; 2],
        sums: &mut [&mut [f32]],
    ) {
        let width = sources.len() / (lists.offsets.len() - 1);
        sums.iter_mut().for_each(|sum| sum.fill(0.0));
        let edges = piece.filter_map(|edge| {
            let (row, to) =
                (lists.offsets.partition_point(|&start| start <= edge as u64) - 1, lists.neighbours[edge]);
            let ([incoming, target], source) = (at(to), &sources[row * width..][..width]);
            let edge = Edge { source, target, incoming, ..Edge::of(lists, edge) };
            self.formula.follows(&edge, to == first_vertex + row as u32).then_some((edge, row))
        });
        in_strips(edges, |strip, rows| {
            let mut sums = sums.iter_mut();
            let add = |node: &OpNode, inputs: &[&[f32]]| {
                let columns = inputs[0].len() / strip.len();
                let (into, starts): (&mut [f32], Vec<usize>) = match node.op {
                    Op::EdgeGradient(EdgeInput::Source(start)) => {
                        (out, rows.iter().map(|row| row * width + start).collect())
                    }
                    Op::EdgeGradient(_) => (
                        sums.next().expect("there is one for each"),
                        strip.iter().map(|edge| usize::from(edge.edge_type) * columns).collect(),
                    ),
                    _ => {
                        rows::add_gradient(
                            node,
                            sums.next().expect("there is one for each"),
                            inputs,
                            strip.len(),
                        );
                        return;
                    }
                };
                for (start, row) in starts.into_iter().zip(inputs[0].chunks_exact(columns)) {
                    entries::update(&mut into[start..][..columns], row, |sum, x| sum + x);
                }
            };
            self.run(strip, add, |_| ());
        });
    }

    /// Runs every operation on a strip. Those that have no result go to `consume`, and the last result to `finish`.
    fn run(self, strip: &[Edge], mut consume: impl FnMut(&OpNode, &[&[f32]]), finish: impl FnOnce(&[f32])) {
        SCRATCH.with_borrow_mut(|scratch| {
            if scratch.len() < self.formula.scratch_words() {
                *scratch = Vec::new();
                *scratch = vec![0.0; self.formula.scratch_words()];
            }
            let (mut free, mut values, mut inputs) =
                (&mut scratch[..], Vec::<&[f32]>::with_capacity(self.formula.nodes.len()), Vec::new());
            for node in &self.formula.nodes {
                let out =
                    free.split_off_mut(..strip.len() * node.width).expect("the scratch holds every value");
                inputs.clear();
                inputs.extend(node.inputs.iter().map(|input| values[input.0]));
                match node.op {
                    _ if node.width == 0 => consume(node, &inputs),
                    Op::Edge(input) => out
                        .chunks_exact_mut(node.width)
                        .zip(strip)
                        .for_each(|(out, edge)| self.read(out, edge, input)),
                    _ => rows::compute_with_weights(node, out, &inputs, self.weights, self.packed),
                }
                values.push(out);
            }
            finish(values[values.len() - 1]);
        });
    }

    fn read(self, out: &mut [f32], edge: &Edge, input: EdgeInput) {
        let (edge_type, numbers) = (usize::from(edge.edge_type), [edge.weight, edge.edge_type.into()]);
        let from = match input {
            EdgeInput::Source(start) => &edge.source[start..],
            EdgeInput::Target(start) => &edge.target[start..],
            EdgeInput::TargetByType(start) => &edge.target[start + edge_type..],
            EdgeInput::Attr => edge.attr,
            EdgeInput::Weight => &numbers[..1],
            EdgeInput::Type => &numbers[1..],
            EdgeInput::Table(table) => &self.weights[table][edge_type * out.len()..],
            EdgeInput::Incoming => edge.incoming,
        };
        out.copy_from_slice(&from[..out.len()]);
    }
}

/// The pieces of a tile that has so many edges.
pub fn pieces(edges: usize) -> impl Iterator<Item = Range<usize>> {
    (0..edges).step_by(PIECE_EDGES).map(move |start| start..edges.min(start + PIECE_EDGES))
}

/// Visits edges, and the number that comes with each, up to [`STRIP_EDGES`] at a time.
fn in_strips<'e>(
    mut edges: impl Iterator<Item = (Edge<'e>, usize)>,
    mut visit: impl FnMut(&[Edge<'e>], &[usize]),
) {
    let mut strip = (Vec::with_capacity(STRIP_EDGES), Vec::with_capacity(STRIP_EDGES));
    loop {
        strip.0.clear();
        strip.1.clear();
        strip.extend(edges.by_ref().take(STRIP_EDGES));
        progress::note();
        if strip.0.is_empty() {
            return;
        }
        visit(&strip.0, &strip.1);
    }
}
