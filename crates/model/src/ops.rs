//! The operations that models and their gradients are made of.
//!
//! Every value has one row for each vertex. All operations but [`Op::Mean`] and those that [stand alone](Op::stands_alone)
//! compute a row from the same row of their inputs, so they can run on any machine, in any company, with the
//! same result.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stratum_graph::{Direction, Vertex};
use stratum_kernels::binned::BLOCK_SUMS;

use crate::formula::{EdgeInput, Formula};
use crate::loss::Given;
use crate::messages::Attention;
use crate::precision::Types;

/// The result of an operation, named by the operation's position in its graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Value(pub usize);

/// A position in [`Model::parameters`](crate::Model::parameters).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Param(pub usize);

/// A function of one number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unary {
    /// `e^x`
    Exp,
    /// The natural logarithm.
    Log,
    /// The hyperbolic tangent.
    Tanh,
    /// `1 / (1 + e^-x)`
    Sigmoid,
    /// `1 / sqrt(x)`
    Rsqrt,
    /// `1 / x`
    Reciprocal,
    /// `x + constant`
    Shift(f32),
    /// `max(x, constant)`
    AtLeast(f32),
    /// The square root.
    Sqrt,
    /// `x` to a constant power.
    Power(f32),
    /// `ln(1 + x)`
    Log1p,
    /// `e^x - 1`
    Expm1,
    /// The sine.
    Sin,
    /// The cosine.
    Cos,
    /// The error function.
    Erf,
    /// `x Φ(x)`, where `Φ` is the normal distribution function.
    Gelu,
    /// Its derivative, which only gradients use.
    #[serde(skip)]
    GeluSlope,
    /// `ln |Γ(x)|`
    Lgamma,
    /// Its derivative, likewise.
    #[serde(skip)]
    Digamma,
}

/// One of a vertex's edge counts, with repeated edges counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Degree {
    /// Edges that end at it, loops included.
    In,
    /// Edges that start at it, loops included.
    Out,
    /// Its self loops.
    Loops,
}

/// What an aggregation does about self loops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loops {
    /// They are edges like any other.
    #[default]
    Keep,
    /// They are ignored.
    Drop,
    /// They are replaced by exactly one on every vertex, of weight 1 and of every type.
    One,
    /// They are followed, and no other edges are. This is for summing their weights.
    Only,
    /// Only the one that is stored last is followed: see [`Meta::has_unequal_loops`](stratum_graph::Meta).
    Last,
}

impl Loops {
    /// Whether no other edges are followed.
    pub fn are_all(self) -> bool {
        matches!(self, Self::Only | Self::Last)
    }
}

/// Which edges an aggregation follows, and how it weighs them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Edges {
    /// Whether rows flow from an edge's target to its source, as gradients do.
    pub reversed: bool,
    /// What to do about self loops.
    pub loops: Loops,
    /// Whether each row is multiplied by the dataset's `edge_weight`.
    pub weighted: bool,
    /// Follows only edges of this type.
    pub edge_type: Option<u16>,
    /// Whether each column of a sum is rounded on a scale of its own. The tape decides this.
    #[serde(skip)]
    pub column_scales: bool,
}

impl Edges {
    /// The same edges, followed the other way.
    pub fn back(self) -> Self {
        Self { reversed: !self.reversed, ..self }
    }

    /// Whether every edge counts, with a weight of one, on one scale for the row.
    #[inline]
    pub fn are_plain(self) -> bool {
        !self.weighted && self.edge_type.is_none() && !self.column_scales
    }

    /// The lists from which a vertex gathers.
    pub fn direction(self) -> Direction {
        if self.reversed { Direction::Out } else { Direction::In }
    }

    /// How many edges of any type bring rows to a vertex.
    #[inline]
    pub fn degree(self, vertex: &Vertex) -> u32 {
        if self.reversed { vertex.out_degree } else { vertex.in_degree }
    }
}

/// An operation. Its inputs and its width are in its [`OpNode`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    /// The dataset's features.
    Features,
    /// An input of a [`Loss`](crate::Loss).
    Given(Given),
    /// One column holding a degree.
    Degree(Degree),
    /// How many edges of each type end at the vertex. Only its owner knows, so this is for a formula's targets.
    TypeCounts,
    /// One column whose bits name the vertex: its original id plus one, so that zero names nobody.
    Name,
    /// The same number everywhere.
    Constant(f32),
    /// The same row everywhere.
    Constants(Vec<f32>),
    /// One column holding the number of vertices.
    Count,
    /// One column holding a random number below 1, drawn afresh for each batch. The key tells draws apart.
    Draw(u64),
    /// A row of such numbers.
    Uniform(u64),
    /// One column holding the vertex's `node_type`.
    Kind,
    /// One column holding 1 if the vertex has this flag, such as [`Vertex::TRAIN`], and else 0.
    InSplit(u8),
    /// The vertex's label if it is a training vertex, and else zeros.
    KnownLabel,
    /// Random numbers of variance 1 that depend only on the seed and the vertex's original id.
    Random,
    /// The vertex's row of a [table](crate::Model::tables).
    Embedding(Param),
    /// `x W`, or `x Wᵀ` if `transposed`, which is how `torch.nn.Linear` stores it.
    MatMul {
        /// The matrix `W`.
        weight: Param,
        /// Whether `W` is stored as `[out, in]`.
        transposed: bool,
    },
    /// `x + b`, for a learned row `b`.
    Bias(Param),
    /// `x * g`, for a learned row `g`.
    Gain(Param),
    /// The sum of the inputs, each times its factor, added from left to right.
    Combine(Vec<f32>),
    /// `a * b`. A narrower `b` has one column for each equal group of `a`'s.
    Multiply,
    /// A function of each entry.
    Map(Unary),
    /// `a` to the power `b`.
    Power,
    /// `a / b`, rounded once, for comparisons that one more rounding would turn. No gradient flows back.
    Quotient,
    /// 1 where `a < b`, and 0 elsewhere.
    Less,
    /// 1 where `a = b`, and 0 elsewhere.
    Equal,
    /// `a` where the bit of an [`Op::Positive`], the third input, is set, and `b` elsewhere.
    Select,
    /// The greatest entry of each equal group of adjacent columns. No gradient flows back.
    GroupMax,
    /// Sums equal groups of adjacent columns.
    GroupSum,
    /// Repeats each column to fill a group: the transpose of [`Op::GroupSum`].
    Spread,
    /// Cuts the row into runs of this many columns, and adds equal groups of adjacent runs together.
    Fold(usize),
    /// Repeats each run of this many columns to fill a group: the transpose of [`Op::Fold`].
    Unfold(usize),
    /// The columns from this one on.
    Slice(usize),
    /// Zeros, with the input placed from this column on: the transpose of [`Op::Slice`].
    Pad(usize),
    /// The inputs' columns, side by side.
    Concat,
    /// One bit for each entry, clear where it is zero or less. Stashing this costs 1/32 of a matrix.
    Positive,
    /// `x` where the bit of an [`Op::Positive`] is set, and this slope times `x` elsewhere.
    Gate(f32),
    /// Dropout. Operations with equal keys drop the same entries.
    Dropout {
        /// The chance that an entry is zeroed.
        chance: f32,
        /// Tells this dropout from the model's others.
        key: u64,
    },
    /// For each head, what [`Attention`]'s dropout multiplies an edge's weight by. The inputs are its ends' draws.
    Mask {
        /// The chance that it is zero.
        chance: f32,
    },
    /// The input, with no gradient flowing back.
    Detach,
    /// The input, rounded to 8 bits. Only the compiler writes this, where a value's type calls for it.
    Quantize,
    /// The numbers that 8-bit rows stand for. Likewise.
    Dequantize,
    /// 8-bit rows times a number for each, rounded again. Likewise, in place of a `Multiply` between the other two.
    Rescale,
    /// The greatest magnitude in each equal group of columns, or for 8-bit rows a bound on the whole row's.
    Peak,
    /// A name that vertices share if their inputs' rows are the same: 31 bits of a hash, never zero. Only gradients use this.
    #[serde(skip)]
    Digest,
    /// The mean of all vertices' rows, given to each of them. It is its own transpose.
    Mean,
    /// The sum of the input's rows over each vertex's neighbours. In a gradient it may have a second input,
    /// an [`Op::Positive`], and is then zero wherever that has a clear bit.
    Aggregate(Edges),
    /// Each column's maximum over a vertex's neighbours, and then as many columns with the winner's
    /// [`Op::Name`], which is the second input.
    Maximum(Edges),
    /// A maximum's gradient: sums the first input's entries in the columns where the second input holds
    /// the destination's [`Op::Name`], which is the third.
    Route {
        /// The maximum's edges, reversed.
        edges: Edges,
        /// Whether the least weight of repeated edges counts, or the greatest.
        least_weight: bool,
    },
    /// Sums the first input over neighbours, weighted by attention. The second input is the scalars of
    /// the end that a row comes from, and the third those of the end that it goes to.
    Attend(Attention),
    /// The sum of a formula's messages to each vertex. Their maxima are followed by as many columns of no use.
    Messages(Box<Formula>),
    /// The gradient of its first input, from that, the sum's gradient and any second input. It also adds to the
    /// gradients of the formula's parameters.
    #[serde(skip)]
    MessagesGradient(Box<Formula>),
    /// Within a formula, something of the edge.
    Edge(EdgeInput),
    /// Has no result. Within a formula, adds the input to the gradient of what was read.
    #[serde(skip)]
    EdgeGradient(EdgeInput),
    /// The gradient of the batch's loss with respect to the input, which is the model's output.
    LossGradient,
    /// The same for the loss of the batch's pairs, which takes other vertices' rows. It also adds to the gradient of
    /// the [decoder](crate::Model::decoder).
    PairGradient,
    /// Has no result. Adds the input to the vertex's row of a table's gradient.
    EmbeddingGradient(Param),
    /// Has no result. Adds `xᵀ dy`, summed over vertices, to a matrix's gradient.
    MatrixGradient {
        /// The matrix.
        weight: Param,
        /// Whether it is stored as `[out, in]`.
        transposed: bool,
    },
    /// Has no result. Adds the input, summed over vertices, to a learned row's gradient.
    RowGradient(Param),
}

impl Op {
    /// The parameter that this operation reads.
    pub fn parameter(&self) -> Option<Param> {
        match *self {
            Op::MatMul { weight: param, .. }
            | Op::Bias(param)
            | Op::Gain(param)
            | Op::Embedding(param)
            | Op::Edge(EdgeInput::Table(param)) => Some(param),
            Op::Edge(EdgeInput::Transformed(it)) => Some(it.weight),
            _ => None,
        }
    }

    /// The parameter to whose whole gradient this operation adds a tile at a time.
    pub fn gradient_of(&self) -> Option<Param> {
        match *self {
            Op::MatrixGradient { weight: param, .. }
            | Op::RowGradient(param)
            | Op::EdgeGradient(EdgeInput::Table(param)) => Some(param),
            _ => None,
        }
    }

    /// The edges that this operation follows, unless it is row-wise.
    pub fn edges(&self) -> Option<Edges> {
        match *self {
            Op::Aggregate(edges) | Op::Maximum(edges) | Op::Route { edges, .. } => Some(edges),
            Op::Attend(attention) => Some(attention.edges),
            Op::Messages(ref formula) => Some(formula.edges),
            _ => None,
        }
    }

    /// The formula that it runs on edges, if any.
    pub fn formula(&self) -> Option<&Formula> {
        if let Op::Messages(formula) | Op::MessagesGradient(formula) = self { Some(formula) } else { None }
    }

    /// Whether it takes a maximum over neighbours.
    pub fn is_maximum(&self) -> bool {
        matches!(self, Op::Maximum(_)) || self.formula().is_some_and(|formula| formula.greatest)
    }

    /// Whether a row of the result needs its neighbours' rows.
    pub fn crosses_edges(&self) -> bool {
        self.edges().is_some()
    }

    /// Whether the result follows from the inputs' rows alone, with no weights, data or draws.
    pub fn is_arithmetic(&self) -> bool {
        use Op::*;
        matches!(
            self,
            Constant(_) | Constants(_) | Combine(_) | Multiply | Map(_) | Power | Less | Equal | Select
        ) || matches!(
            self,
            GroupMax | GroupSum | Spread | Slice(_) | Pad(_) | Concat | Positive | Gate(_) | Detach
        ) || matches!(self, Fold(_) | Unfold(_) | Quotient | Mask { .. })
    }

    /// Whether a row of the result needs no other vertex's.
    pub fn is_row_wise(&self) -> bool {
        !self.stands_alone() && *self != Op::Mean
    }

    /// Whether it reads and writes whole matrices, and so shares no pass.
    pub fn stands_alone(&self) -> bool {
        self.crosses_edges()
            || self.is_on_table()
            || matches!(self, Op::PairGradient | Op::MessagesGradient(_))
    }

    /// Whether it reads a table or adds to its gradient.
    pub fn is_on_table(&self) -> bool {
        matches!(self, Op::Embedding(_) | Op::EmbeddingGradient(_))
    }
}

/// Some rows of a parameter that holds several matrices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Submatrix {
    /// The first entry, which starts a block of binned sums.
    pub start: u32,
    /// The one after the last.
    pub end: std::num::NonZeroU32,
}

impl Submatrix {
    pub(crate) fn entries(self) -> Range<usize> {
        self.start as usize..self.end.get() as usize
    }
}

/// An operation in its place in a graph.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpNode {
    /// What it computes.
    pub op: Op,
    /// Results of earlier nodes.
    #[serde(default)]
    pub inputs: Vec<Value>,
    /// The result's columns, with 32 bits counted as one.
    pub width: usize,
    /// The layer that it belongs to. Stages are cut between layers.
    pub layer: usize,
    /// For a product or its weight's gradient, the rows that it takes of the parameter, unless it takes all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<Submatrix>,
    /// What it reads and writes. The tape decides this.
    #[serde(skip)]
    pub types: Types,
    /// Whether its columns, or the entries of its parameter's gradient, may be in different units. The tape decides this.
    #[serde(skip)]
    pub uneven: bool,
}

impl OpNode {
    /// An operation on float32.
    pub fn new(op: Op, inputs: &[Value], width: usize, layer: usize) -> Self {
        Self { op, inputs: inputs.to_vec(), width, layer, part: None, types: Types::default(), uneven: false }
    }

    /// Which of its parameter's entries it uses, if there are so many in `all`.
    pub fn entries(&self, all: usize) -> Range<usize> {
        self.part.map_or(0..all, Submatrix::entries)
    }

    /// The same among the blocks of the gradient's binned sums.
    pub fn blocks(&self, all: usize) -> Range<usize> {
        let entries = self.entries(all * BLOCK_SUMS);
        entries.start / BLOCK_SUMS..entries.end.div_ceil(BLOCK_SUMS)
    }

    /// This operation, and those of its formula.
    pub fn with_inner(&self) -> impl Iterator<Item = &OpNode> {
        std::iter::once(self).chain(self.op.formula().into_iter().flat_map(|formula| &formula.nodes))
    }

    /// The parameters that those read.
    pub fn parameters(&self) -> impl Iterator<Item = Param> {
        self.with_inner().filter_map(|node| node.op.parameter())
    }

    /// For a sum over neighbours, how many scales each vertex has.
    pub fn scales_a_row(&self) -> usize {
        if self.op.edges().is_some_and(|edges| edges.column_scales) { self.width } else { 1 }
    }

    /// Its width, if it is a sum with one scale a row, which another such sum may then predict.
    pub fn delta_width(&self) -> Option<usize> {
        matches!(self.op, Op::Aggregate(edges) if !edges.column_scales).then_some(self.width)
    }

    /// The 32-bit words in a row of the result.
    pub fn words(&self) -> usize {
        self.types.result.words(self.width)
    }
}
