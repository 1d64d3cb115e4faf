//! What each row-wise operation computes, on a block of rows.
//!
//! A row's result never depends on the rest of its block, so a mirror of a vertex gets its owner's bits.

use std::ops::Range;

use anyhow::Result;
use stratum_graph::{Candidate, Dataset, Direction, Meta, TileEdges, Vertex};
use stratum_kernels::random::Stream;
use stratum_kernels::{
    Lookahead, TileSum, binned, checksum, dense, entries, exp, quantized, signs, zero_rows,
};

use crate::objective::Objective;
use crate::ops::{Degree, Op, OpNode, Param, Unary};
use crate::packed::Packed;
use crate::precision::Type;
use crate::twice::{digest, twice};
use crate::weights::Weights;
use crate::{Purpose, gelu, rounding};

/// Where a block's features and labels are.
#[derive(Clone, Debug)]
pub enum Stored<'a> {
    /// In the dataset, under these ids: a tile's, or some of them.
    Tile(Range<u32>),
    /// In memory, from the block's first row on. What the stage never reads is empty.
    Memory {
        /// A row for each vertex.
        features: &'a [f32],
        /// Likewise.
        labels: &'a [f32],
    },
}

impl Stored<'_> {
    /// The same for some of the rows.
    pub fn rows(&self, meta: &Meta, rows: Range<usize>) -> Self {
        match *self {
            Self::Tile(ref ids) => Self::Tile(ids.start + rows.start as u32..ids.start + rows.end as u32),
            Self::Memory { features, labels } => Self::Memory {
                features: features.get(rows.start * meta.features..).unwrap_or_default(),
                labels: labels.get(rows.start * meta.labels.width()..).unwrap_or_default(),
            },
        }
    }
}

/// A block of vertices.
pub struct Rows<'a> {
    /// The dataset that they are from.
    pub dataset: &'a Dataset,
    /// Where their features and labels are.
    pub stored: Stored<'a>,
    /// Their records.
    pub vertices: &'a [Vertex],
}

impl Rows<'_> {
    /// Some of the rows.
    pub fn strip(&self, rows: Range<usize>) -> Self {
        let stored = self.stored.rows(self.dataset.meta(), rows.clone());
        Self { dataset: self.dataset, stored, vertices: &self.vertices[rows] }
    }

    fn read_features(&self, into: &mut [f32]) -> Result<()> {
        match &self.stored {
            Stored::Tile(ids) => self.dataset.read_features(ids.clone(), into)?,
            Stored::Memory { features, .. } => into.copy_from_slice(&features[..into.len()]),
        }
        Ok(())
    }

    /// Counts each vertex's incoming edges by type. A mirror's are not known, and count as none.
    fn count_types(&self, out: &mut [f32]) -> Result<()> {
        out.fill(0.0);
        let Stored::Tile(ids) = &self.stored else { return Ok(()) };
        let (meta, mut lists) = (self.dataset.meta(), TileEdges::default());
        self.dataset.read_edges(meta.tile_of(ids.start), Direction::In, &mut lists)?;
        let first = ids.start as usize % meta.tile_rows;
        count_types(out, &lists, first..first + ids.len());
        Ok(())
    }

    /// Beside pairs, a vertex's kind is in its label.
    fn read_kinds(&self, out: &mut [f32]) -> Result<()> {
        out.iter_mut().zip(self.vertices).for_each(|(out, vertex)| *out = vertex.kind.into());
        if self.dataset.meta().pairs.is_some() {
            let labels = self.labels()?;
            let candidates: &[Candidate] = bytemuck::cast_slice(&labels);
            out.iter_mut().zip(candidates).for_each(|(out, it)| *out = it.kind as f32);
        }
        Ok(())
    }

    /// This is the only way for a label to reach a model.
    fn read_known_labels(&self, out: &mut [f32]) -> Result<()> {
        out.fill(0.0);
        let labels = self.labels()?;
        let each = pairs(out, &labels, self.vertices.len()).zip(self.vertices);
        let known = each.filter(|(_, vertex)| vertex.split & Vertex::TRAIN != 0);
        known.for_each(|((out, label), _)| out.copy_from_slice(label));
        Ok(())
    }

    pub(crate) fn labels(&self) -> Result<Vec<f32>> {
        let words = self.vertices.len() * self.dataset.meta().labels.width();
        match &self.stored {
            Stored::Tile(ids) => {
                let mut labels = vec![0.0; words];
                self.dataset.read_labels(ids.clone(), &mut labels).map(|()| labels)
            }
            Stored::Memory { labels, .. } => Ok(labels[..words].to_vec()),
        }
    }
}

/// Counts the edges of some of a tile's `rows` by type.
pub(crate) fn count_types(out: &mut [f32], lists: &TileEdges, rows: Range<usize>) {
    out.fill(0.0);
    for (out, row) in out.chunks_exact_mut(out.len() / rows.len()).zip(rows) {
        let counts: &mut [u32] = bytemuck::cast_slice_mut(out);
        lists.types[lists.span(row)].iter().for_each(|&it| counts[usize::from(it)] += 1);
        out.iter_mut().for_each(|count| *count = count.to_bits() as f32);
    }
}

/// What an operation needs besides its rows.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The version of the weights in use.
    pub weights: &'a Weights,
    /// The matrices among them that are multiplied by.
    pub packed: &'a Packed,
    /// The loss.
    pub objective: &'a Objective,
    /// The job's seed.
    pub seed: u64,
    /// The batch being trained, or none when evaluating, which has no dropout.
    pub batch: Option<u64>,
    /// Whether this is for a prediction. A batch then only measures [rounding](crate::rounding), and has no loss.
    pub predicts: bool,
}

impl Context<'_> {
    /// The draws of one dropout in one batch. It is split by each vertex's original id.
    pub fn dropouts(&self, batch: u64, key: u64) -> Stream {
        Stream::new(self.seed).split(Purpose::Dropout as u64).split(batch).split(key)
    }
}

/// Computes a row-wise `node` for `rows`, from inputs of the types that it takes. All but [`Op::Quantize`] and
/// [`Op::Rescale`] give float32.
pub fn compute(
    node: &OpNode,
    out: &mut [f32],
    inputs: &[&[f32]],
    rows: &Rows,
    context: &Context,
) -> Result<()> {
    let (width, count) = (node.width, rows.vertices.len());
    let x = inputs.first().copied().unwrap_or_default();
    match (&node.op, context.batch) {
        (Op::Features, _) => rows.read_features(out)?,
        (&Op::Degree(degree), _) => {
            out.iter_mut().zip(rows.vertices).for_each(|(out, vertex)| *out = degree.of(vertex) as f32);
        }
        (Op::Name, _) => {
            out.iter_mut().zip(rows.vertices).for_each(|(out, v)| *out = f32::from_bits(v.original_id + 1));
        }
        (Op::Count, _) => out.fill(rows.dataset.meta().vertices as f32),
        (&Op::Draw(key), Some(batch)) => {
            let stream = context.dropouts(batch, key);
            for (out, vertex) in out.iter_mut().zip(rows.vertices) {
                *out = below_one(stream.bits(vertex.original_id));
            }
        }
        (&Op::Uniform(key), Some(batch)) => {
            let stream = context.dropouts(batch, key);
            for (out, vertex) in out.chunks_exact_mut(width).zip(rows.vertices) {
                let stream = stream.split(vertex.original_id.into());
                out.iter_mut().zip(0..).for_each(|(out, column)| *out = below_one(stream.bits(column)));
            }
        }
        (Op::Kind, _) => rows.read_kinds(out)?,
        (Op::InSplit(flag), _) => {
            out.iter_mut().zip(rows.vertices).for_each(|(out, it)| *out = f32::from(it.split & flag != 0));
        }
        (Op::KnownLabel, _) => rows.read_known_labels(out)?,
        (Op::Random, _) => {
            let stream = Stream::new(context.seed).split(Purpose::Embeddings as u64);
            for (out, vertex) in out.chunks_exact_mut(width).zip(rows.vertices) {
                let stream = stream.split(vertex.original_id.into());
                out.iter_mut()
                    .zip(0..)
                    .for_each(|(out, column)| *out = 3f32.sqrt() * stream.signed_unit(column));
            }
        }
        (Op::TypeCounts, _) => rows.count_types(out)?,
        (&Op::Dropout { chance, key }, Some(batch)) => {
            let stream = context.dropouts(batch, key);
            for ((out, x), vertex) in pairs(out, x, count).zip(rows.vertices) {
                entries::dropout(out, x, chance, stream.split(vertex.original_id.into()));
            }
        }
        (Op::Dropout { .. }, _) => out.copy_from_slice(x),
        (Op::Quantize, _) => node.types.converted_bits().quantize(out, x, width),
        (Op::Rescale, _) => _ = node.types.converted_bits().rescale(out, x, inputs[1]),
        (Op::Dequantize, _) => node.types.converted_bits().dequantize(out, x, width),
        (Op::Peak, _) if node.types.operand.is_rounded() => {
            pairs(out, x, count).for_each(|(out, row)| out.fill(node.types.converted_bits().bound(row)));
        }
        (Op::Peak, _) => entries::peaks(out, x),
        (Op::Digest, _) => {
            for (row, out) in out.iter_mut().enumerate() {
                let rows =
                    inputs.iter().map(|input| &input[row * (input.len() / count)..][..input.len() / count]);
                // Without its exponent's highest bit it is a finite number.
                *out = f32::from_bits((rows.fold(0, digest) as u32 & !(1 << 30)).max(1));
            }
        }
        (Op::LossGradient, _) if context.predicts => rounding::random_gradient(out, rows, context.seed),
        (Op::LossGradient, Some(batch)) => context.objective.gradient(out, x, rows, batch)?,
        _ => compute_with_weights(node, out, inputs, context.weights, context.packed),
    }
    Ok(())
}

fn below_one(bits: u32) -> f32 {
    (bits >> 8) as f32 / (1 << 24) as f32
}

/// Like [`compute`], and returns the checksum that `out` has unless a bit of it flips, be it while it is written.
pub fn compute_sealed(
    node: &OpNode,
    out: &mut [f32],
    inputs: &[&[f32]],
    rows: &Rows,
    context: &Context,
    lookahead: &mut Lookahead,
) -> Result<u32> {
    match node.op {
        Op::MatMul { weight, transposed } => {
            let mut multiply = |out: &mut [f32], x: &[f32]| {
                multiply(node, (weight, transposed), out, x, context.packed, lookahead)
            };
            Ok(match node.types.operand {
                Type::Float32 => zero_rows::product(out, inputs[0], node.width, multiply),
                _ => multiply(out, inputs[0]),
            })
        }
        // These go through buffers of their own, where one bit bears on many results.
        Op::LossGradient | Op::TypeCounts => {
            let mut written = 0;
            twice("what was made of labels or edges", |_| {
                compute(node, out, inputs, rows, context)?;
                written = checksum::words(out);
                Ok(digest(0, out))
            })?;
            Ok(written)
        }
        _ => {
            let mut outcome = Ok(());
            let written = checksum::twice(out, |out| {
                if outcome.is_ok() {
                    outcome = compute(node, out, inputs, rows, context);
                }
            });
            outcome.map(|()| written)
        }
    }
}

/// Returns the checksum of `out`.
fn multiply(
    node: &OpNode,
    (weight, transposed): (Param, bool),
    out: &mut [f32],
    x: &[f32],
    packed: &Packed,
    lookahead: &mut Lookahead,
) -> u32 {
    let packed = packed.get((weight, node.part, transposed, node.types.operand));
    match node.types.operand {
        Type::Float32 => dense::product_fetching(out, x, packed, node.width, lookahead),
        _ => quantized::product(out, x, packed, node.width),
    }
}

/// Computes a `node` that needs no more than its inputs and the weights, so that its rows may be edges too.
pub(crate) fn compute_with_weights(
    node: &OpNode,
    out: &mut [f32],
    inputs: &[&[f32]],
    weights: &Weights,
    packed: &Packed,
) {
    let (x, count) = (inputs.first().copied().unwrap_or_default(), out.len() / node.width);
    match node.op {
        Op::MatMul { weight, transposed } => {
            _ = multiply(node, (weight, transposed), out, x, packed, &mut Lookahead::default())
        }
        Op::Bias(row) => {
            pairs(out, x, count).for_each(|(out, x)| entries::zip(out, x, &weights[row], |x, b| x + b))
        }
        Op::Gain(row) => {
            pairs(out, x, count).for_each(|(out, x)| entries::zip(out, x, &weights[row], |x, g| x * g))
        }
        _ => compute_arithmetic(node, out, inputs),
    }
}

/// Computes a `node` that [`Op::is_arithmetic`].
pub(crate) fn compute_arithmetic(node: &OpNode, out: &mut [f32], inputs: &[&[f32]]) {
    let (width, count) = (node.width, out.len() / node.width);
    let x = inputs.first().copied().unwrap_or_default();
    let x_width = x.len() / count;
    match &node.op {
        &Op::Constant(value) => out.fill(value),
        Op::Constants(row) => out.chunks_exact_mut(width).for_each(|out| out.copy_from_slice(row)),
        Op::Combine(factors) => combine(out, inputs, factors),
        Op::Multiply if inputs[1].len() == x.len() => entries::zip(out, x, inputs[1], |a, b| a * b),
        Op::Multiply => entries::scale_groups(out, x, inputs[1]),
        &Op::Map(function) => map(out, x, function),
        Op::Power => entries::zip(out, x, inputs[1], libm::powf),
        Op::Quotient => entries::zip(out, x, inputs[1], |a, b| a / b),
        Op::Less => entries::zip(out, x, inputs[1], |a, b| f32::from(a < b)),
        Op::Equal => entries::zip(out, x, inputs[1], |a, b| f32::from(a == b)),
        Op::Select => signs::select(out, [x, inputs[1]], bytemuck::cast_slice(inputs[2]), width),
        &Op::Mask { chance } => {
            out.fill(1.0);
            for ((out, &source), &target) in out.chunks_exact_mut(width).zip(x).zip(inputs[1]) {
                crate::messages::drop_heads(out, chance, [source, target]);
            }
        }
        Op::GroupMax => entries::group_maxima(out, x),
        Op::GroupSum => entries::sum_groups(out, x),
        Op::Spread => out.chunks_exact_mut(width / x_width).zip(x).for_each(|(group, &x)| group.fill(x)),
        &Op::Slice(start) => {
            pairs(out, x, count).for_each(|(out, x)| out.copy_from_slice(&x[start..][..width]))
        }
        &Op::Pad(start) => {
            out.fill(0.0);
            pairs(out, x, count).for_each(|(out, x)| out[start..][..x_width].copy_from_slice(x));
        }
        Op::Concat => concat(out, inputs, count),
        &Op::Fold(run) => {
            for (out, group) in out.chunks_exact_mut(run).zip(x.chunks_exact(run * x_width / width)) {
                out.copy_from_slice(&group[..run]);
                for more in group[run..].chunks_exact(run) {
                    out.iter_mut().zip(more).for_each(|(sum, x)| *sum += x);
                }
            }
        }
        &Op::Unfold(run) => {
            for (group, x) in out.chunks_exact_mut(run * width / x_width).zip(x.chunks_exact(run)) {
                group.chunks_exact_mut(run).for_each(|out| out.copy_from_slice(x));
            }
        }
        Op::Positive => signs::positive(bytemuck::cast_slice_mut(out), x, x_width),
        &Op::Gate(slope) => signs::gate(out, x, bytemuck::cast_slice(inputs[1]), slope, width),
        Op::Detach => out.copy_from_slice(x),
        other => unreachable!("{other:?} is not row-wise"),
    }
}

/// Each of the `count` rows of `out`, with the same row of `x`.
fn pairs<'a>(
    out: &'a mut [f32],
    x: &'a [f32],
    count: usize,
) -> impl Iterator<Item = (&'a mut [f32], &'a [f32])> {
    out.chunks_exact_mut(out.len() / count).zip(x.chunks_exact(x.len() / count))
}

impl Degree {
    fn of(self, vertex: &Vertex) -> u32 {
        match self {
            Degree::In => vertex.in_degree,
            Degree::Out => vertex.out_degree,
            Degree::Loops => vertex.self_loops,
        }
    }
}

fn combine(out: &mut [f32], inputs: &[&[f32]], factors: &[f32]) {
    match *factors {
        [p] => entries::map(out, inputs[0], move |a| p * a),
        [p, q, ..] => entries::zip(out, inputs[0], inputs[1], move |a, b| p * a + q * b),
        [] => unreachable!("a checked model has no empty sum"),
    }
    for (input, &factor) in inputs.iter().zip(factors).skip(2) {
        entries::update(out, input, move |sum, x| sum + factor * x);
    }
}

fn concat(out: &mut [f32], inputs: &[&[f32]], count: usize) {
    let (width, mut start) = (out.len() / count, 0);
    for input in inputs {
        let part = input.len() / count;
        for (out, x) in out.chunks_exact_mut(width).zip(input.chunks_exact(part)) {
            out[start..][..part].copy_from_slice(x);
        }
        start += part;
    }
}

#[allow(clippy::redundant_closure, reason = "only a closure can be made to inline into a kernel")]
fn map(out: &mut [f32], x: &[f32], function: Unary) {
    match function {
        Unary::Exp => entries::map(
            out,
            x,
            #[inline(always)]
            |x| exp(x),
        ),
        Unary::Log => entries::map(out, x, libm::logf),
        Unary::Tanh => entries::map(out, x, libm::tanhf),
        Unary::Sigmoid => entries::map(
            out,
            x,
            #[inline(always)]
            |x| 1.0 / (1.0 + exp(-x)),
        ),
        Unary::Rsqrt => entries::map(out, x, |x| (1.0 / f64::from(x).sqrt()) as f32),
        Unary::Reciprocal => entries::map(out, x, |x| 1.0 / x),
        Unary::Shift(constant) => entries::map(out, x, move |x| x + constant),
        Unary::AtLeast(floor) => entries::map(out, x, move |x| if x < floor { floor } else { x }),
        Unary::Sqrt => entries::map(out, x, f32::sqrt),
        Unary::Power(exponent) => entries::map(out, x, move |x| libm::powf(x, exponent)),
        Unary::Log1p => entries::map(out, x, libm::log1pf),
        Unary::Expm1 => entries::map(out, x, libm::expm1f),
        Unary::Sin => entries::map(out, x, libm::sinf),
        Unary::Cos => entries::map(out, x, libm::cosf),
        Unary::Erf => entries::map(out, x, libm::erff),
        Unary::Gelu => gelu::values(out, x),
        Unary::GeluSlope => gelu::slopes(out, x),
        Unary::Lgamma => entries::map(out, x, libm::lgammaf),
        Unary::Digamma => entries::map(out, x, |x| digamma(x.into()) as f32),
    }
}

/// By reflection and recurrence up to where its asymptotic series is exact to float32.
fn digamma(x: f64) -> f64 {
    use std::f64::consts::PI;
    if x < 0.0 {
        return digamma(1.0 - x) - PI / libm::tan(PI * x);
    }
    if x < 8.0 {
        return digamma(x + 1.0) - 1.0 / x;
    }
    let r = 1.0 / (x * x);
    libm::log(x) - 0.5 / x - r * (1.0 / 12.0 - r * (1.0 / 120.0 - r / 252.0))
}

/// Adds a tile's next `count` vertices to `tile_sum`, its share of a parameter's gradient, which starts at zero.
/// All but the last call's vertices are a multiple of [`quantized::GROUP_ROWS`].
/// Returns what that adds to the checksum of `tile_sum`.
pub fn add_gradient(node: &OpNode, tile_sum: &mut [f32], inputs: &[&[f32]], count: usize) -> u32 {
    match (&node.op, inputs) {
        (&Op::MatrixGradient { transposed, .. }, &[x, dy]) if node.types.operand == Type::Int8 => {
            quantized::add_gradient(tile_sum, x, dy, dy.len() / count, transposed)
        }
        (Op::MatrixGradient { transposed: false, .. }, &[left, right])
        | (Op::MatrixGradient { transposed: true, .. }, &[right, left]) => {
            dense::add_transposed_product(tile_sum, left, right, right.len() / count)
        }
        (Op::RowGradient(_), &[dy]) => entries::add_rows(tile_sum, dy),
        (op, _) => unreachable!("{op:?} is no parameter's gradient"),
    }
}

/// Like [`add_gradient`] for one strip, and like [`add_tile_sum`] after the last.
pub fn add_strip(
    node: &OpNode,
    tile: TileSum,
    inputs: &[&[f32]],
    count: usize,
    lookahead: &mut Lookahead,
) -> u32 {
    match (&node.op, node.types.operand, inputs) {
        (&Op::MatrixGradient { transposed, .. }, Type::Float32, &[x, dy]) => {
            zero_rows::gradient(x, dy, count, |x, dy, count| {
                let [left, right] = if transposed { [dy, x] } else { [x, dy] };
                dense::add_strip(tile, left, right, right.len() / count, lookahead)
            })
        }
        (&Op::MatrixGradient { transposed, .. }, Type::Int8, &[x, dy]) => {
            quantized::add_strip(tile, x, dy, dy.len() / count, transposed)
        }
        _ => tile.add_by(|words| add_gradient(node, words, inputs, count)),
    }
}

/// Adds a tile's finished share of a parameter's gradient to the other tiles'.
pub fn add_tile_sum(node: &OpNode, sums: &mut [binned::Block], tile_sum: &[f32]) {
    if node.uneven { binned::add_apart(sums, tile_sum) } else { binned::add(sums, tile_sum) }
}
