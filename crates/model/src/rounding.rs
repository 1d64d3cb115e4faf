//! Measures what rounding costs a batch, and ends the run if that is too much.
//!
//! No fixed width suits every model: a row has one scale, so a column that is far larger than the rest zeroes them.
//! Whether that matters is told by the gradient. For each column of a rounded value we sum, over the rows, the squares
//! of its entries `X`, of their rounding errors `E`, and of their gradients `G`. For a product's weights `W` with errors
//! `D`, `X` is of its operand and `G` of its result:
//!
//! ```text
//! harm of rows = sqrt(Σ E G / Σ X G)        harm of weights = sqrt(Σᵢⱼ Xᵢ Dᵢⱼ² Gⱼ / Σᵢⱼ Xᵢ Wᵢⱼ² Gⱼ)
//! ```
//!
//! Where sums only weigh an error, as `G` does and a product's `X`, each row is first divided by its peak. Otherwise the few
//! rows that dropout makes huge would choose the columns.
//!
//! A tile's rows are added in order, and tiles in binned sums, so every plan finds the same number. Nothing here feeds
//! back into training. `journal/harmful-rounding.md` has the measurements.

use std::collections::BTreeMap;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use stratum_base::{Diverged, progress};
use stratum_job::{Precision, TrainingSpec};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::quantized::{Bits, errors};
use stratum_kernels::random::Stream;

use crate::ops::{Op, Param, Value};
use crate::precision::{self, Type};
use crate::rows::Rows;
use crate::{Model, Purpose, Tape, Weights};

/// The harm that 8 bits do in a sound model. Estimates read higher, as they charge for exact zeros too.
const USUAL_OF_ROWS: f64 = 0.015;
const USUAL_OF_WEIGHTS: f64 = 0.02;
const USUAL_ESTIMATE: f64 = 0.03;

/// The most that a batch's roundings may do beyond that. Their squares add up, so more layers never hide a bad one.
const MOST_EXCESS: f64 = 0.0225;

/// A rounding with more excess than this gets its layer widened in the advice.
const BLAMED_EXCESS: f64 = MOST_EXCESS / 4.0;

/// If more layers than this lie between the first such and the last, the advice is to widen the whole model.
const MOST_NAMED: usize = 4;

/// A batch measures at least so many rows, and at least one in [`LONGEST_STRIDE`].
const LEAST_SAMPLE: u64 = 8192;
const LONGEST_STRIDE: u64 = 15;

/// The rows that are measured. Every tile has its share, and batches take turns, so none is left out for long.
#[derive(Clone, Copy)]
pub enum Sample {
    /// Those of a batch.
    Batch(u64),
    /// All, as a prediction has no later turn.
    All,
}

impl Sample {
    fn positions(self, rows: &Rows) -> impl Iterator<Item = usize> {
        let (stride, turn) = match self {
            Sample::Batch(batch) => {
                let stride = (rows.dataset.meta().vertices / LEAST_SAMPLE).clamp(1, LONGEST_STRIDE);
                (stride as u32, (batch % stride) as u32)
            }
            Sample::All => (1, 0),
        };
        let ids = rows.vertices.iter().map(|vertex| vertex.original_id);
        ids.enumerate().filter(move |(_, id)| id % stride == turn).map(|(at, _)| at)
    }
}

/// The sums by column that are taken of one value.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Gauge {
    /// Whether it weighs others' errors. Its sums then begin with the squares of its rows over their peaks.
    weighs: bool,
    /// What it is rounded to, if its own errors count. `X` and `E` then follow, or for rows that are already rounded,
    /// `X` and counts of their steps.
    judged_in: Option<Bits>,
    /// The type that it reads. A value that is rounded row by row is read before that, as float32.
    reads: Type,
    width: usize,
    first_block: usize,
}

impl Gauge {
    /// How many sums it has.
    pub fn sums(self) -> usize {
        let losses = if self.reads == Type::Float32 { self.width } else { errors::STEP_SIZES };
        self.shares() + usize::from(self.judged_in.is_some()) * (self.width + losses)
    }

    fn shares(self) -> usize {
        usize::from(self.weighs) * self.width
    }

    /// Where they are among the [`Rounding::blocks`].
    pub fn blocks(self) -> Range<usize> {
        self.first_block..self.first_block + binned::blocks_for(self.sums())
    }

    /// Adds a tile's next `rows` of the value to the tile's sums, which start at zero.
    pub fn add_rows(self, tile_sums: &mut [f32], value: &[f32], rows: &Rows, sample: Sample) {
        let ((shares, own), words) = (tile_sums.split_at_mut(self.shares()), self.reads.words(self.width));
        let (squares, losses) = own.split_at_mut(self.width.min(own.len()));
        for row in sample.positions(rows).map(|at| &value[at * words..][..words]) {
            match self.reads.bits() {
                _ if !self.weighs => {}
                None => errors::add_squared_steps(shares, row),
                Some(bits) => errors::add_squared_entries(bits, shares, row, 1.0),
            }
            match (self.judged_in, self.reads) {
                (None, _) => {}
                (Some(bits), Type::Float32) => errors::add_squares_and_errors(bits, squares, losses, row),
                (Some(bits), _) => {
                    errors::add_squared_entries(bits, squares, row, row[words - 1]);
                    errors::count_step(losses, row);
                }
            }
        }
    }

    /// Adds a tile's finished sums to the other tiles'. The columns that matter here are those that lie far apart.
    pub fn add_tile(blocks: &mut [Block], tile_sums: &[f32]) {
        binned::add_apart(blocks, tile_sums);
    }

    /// Those that weigh, and the others.
    fn totals(self, blocks: &[Block]) -> [Vec<f64>; 2] {
        [0..self.shares(), self.shares()..self.sums()]
            .map(|sums| sums.map(|sum| binned::value(&blocks[self.blocks()], sum)).collect())
    }
}

/// A value, and the type that it is read in.
type Reading = (Value, Type);

/// One rounding: of some rows, or of the weights that multiply them.
#[derive(Clone, Debug, PartialEq)]
struct Site {
    layer: usize,
    bits: Bits,
    rows: Reading,
    /// The gradient of the rows, or of the product.
    gradient: Reading,
    /// The matrix, and whether it is stored as `[out, in]`.
    weights: Option<(Param, bool)>,
}

impl Site {
    fn usual_harm(&self) -> f64 {
        match (self.weights, self.rows.1) {
            _ if self.bits == Bits::Sixteen => 0.0,
            (Some(_), _) => USUAL_OF_WEIGHTS,
            (None, Type::Float32) => USUAL_OF_ROWS,
            (None, _) => USUAL_ESTIMATE,
        }
    }

    /// It is NaN if nothing had a gradient, or if something overflowed, which the check for divergence reports.
    fn harm(&self, gauges: &BTreeMap<Reading, Gauge>, blocks: &[Block], weights: &Weights) -> f64 {
        let (rows, [gradients, _]) = (gauges[&self.rows], gauges[&self.gradient].totals(blocks));
        let [shares, own] = rows.totals(blocks);
        let (mut lost, mut whole) = (0.0, 0.0);
        if let Some((param, transposed)) = self.weights {
            let [along, across] = if transposed { [1, rows.width] } else { [gradients.len(), 1] };
            let weigh = |column: &[f32]| -> f64 {
                column.iter().zip(&shares).map(|(&w, x)| f64::from(w) * f64::from(w) * x).sum()
            };
            for (output, g) in gradients.iter().enumerate() {
                let column = weights[param][output * across..].iter().step_by(along).take(rows.width);
                let mut column = Vec::from_iter(column.copied());
                whole += weigh(&column) * g;
                errors::keep_errors(&mut column);
                lost += weigh(&column) * g;
            }
        } else {
            let (squares, losses) = own.split_at(rows.width);
            let losses = if rows.reads.is_rounded() { &expected_losses(squares, losses) } else { losses };
            for ((x, e), g) in squares.iter().zip(losses).zip(gradients) {
                (lost, whole) = (lost + e * g, whole + x * g);
            }
        }
        (lost / whole).sqrt()
    }
}

/// Estimates `E` from `X` and the counts of rows by their step. No entry loses more than itself, so however large its
/// step, it is not expected to lose more than its column usually holds.
fn expected_losses(squares: &[f64], counts: &[f64]) -> Vec<f64> {
    let (rows, sizes) =
        (counts.iter().sum::<f64>(), counts.iter().enumerate().filter(|(_, count)| **count > 0.0));
    let sizes = Vec::from_iter(sizes.map(|(size, count)| (errors::expected_error(size), count)));
    squares.iter().map(|x| sizes.iter().map(|(error, count)| error.min(x / rows) * *count).sum()).collect()
}

/// All that is measured of some layers' rounding. In float32 that is nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rounding {
    gauges: BTreeMap<Reading, Gauge>,
    /// In the order of the tape.
    sites: Vec<Site>,
    blocks: usize,
}

impl Rounding {
    /// Finds the rounded values and weights of `layers`. Nothing is rounded that no gradient reaches.
    pub fn of(tape: &Tape, layers: Range<usize>) -> Self {
        let (nodes, mut all) = (&tape.nodes[..tape.forward], Self::default());
        let mut rounded_to = Vec::from_iter(nodes.iter().map(|node| node.types.result));
        for node in nodes.iter().filter(|node| node.types.operand.is_rounded()) {
            rounded_to[node.inputs[0].0] = node.types.operand;
        }
        for (at, node) in nodes.iter().enumerate().filter(|(_, node)| layers.contains(&node.layer)) {
            let Some(gradient) = tape.gradients[at] else { continue };
            let gradient = (gradient, tape.nodes[gradient.0].types.result);
            let mut add = |rows, bits, weights: Option<_>| {
                let gauge = all.gauges.entry(rows).or_default();
                match weights {
                    Some(_) => gauge.weighs = true,
                    None => gauge.judged_in = Some(bits),
                }
                all.gauges.entry(gradient).or_default().weighs = true;
                all.sites.push(Site { layer: node.layer, bits, rows, gradient, weights });
            };
            // A stage has its own layers' values before they are rounded, but for those that it never has as floats.
            let as_read = |value: Value| {
                let made = &nodes[value.0];
                let has_floats = made.layer == node.layer && made.op.is_row_wise() && !tape.rescales(made);
                (value, if has_floats { Type::Float32 } else { made.types.result })
            };
            if let (&Op::MatMul { weight, transposed }, Type::Int8) = (&node.op, node.types.operand) {
                add(as_read(node.inputs[0]), Bits::Eight, Some((weight, transposed)));
            }
            if let Some(bits) = rounded_to[at].bits().filter(|_| !tape.rescales(node)) {
                add(as_read(Value(at)), bits, None);
            }
        }
        for (&(value, reads), gauge) in &mut all.gauges {
            *gauge = Gauge { reads, width: tape.nodes[value.0].width, first_block: all.blocks, ..*gauge };
            all.blocks = gauge.blocks().end;
        }
        all
    }

    /// The gauge that must be shown each tile of `value` once a batch, while that has the type `held`.
    pub fn gauge_of(&self, value: Value, held: Type) -> Option<Gauge> {
        self.gauges.get(&(value, held)).copied()
    }

    /// How many blocks of sums a batch adds to.
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// The memory that it takes, with what [`Rounding::add_harm`] works in.
    pub fn bytes(&self) -> u64 {
        let widest = self.gauges.values().map(|gauge| gauge.sums()).max().unwrap_or(0);
        (2 * size_of_val(&self.sites[..]) + 128 * self.gauges.len() + 32 * widest) as u64
    }

    /// Adds these layers' harm to that of all `later` ones, from the sums of a batch's tiles and the `weights` that it
    /// used. Roundings are taken from last to first, as the stages are.
    pub fn add_harm(&self, later: Harm, blocks: &[Block], weights: &Weights) -> Harm {
        let mut harm = later;
        for site in self.sites.iter().rev() {
            let share = progress::bounded(|| site.harm(&self.gauges, blocks, weights));
            if !share.is_finite() || share <= site.usual_harm() {
                continue;
            }
            let excess = share * share - site.usual_harm() * site.usual_harm();
            harm.excess += excess;
            if excess.sqrt() > BLAMED_EXCESS {
                harm.blamed = [site.layer as u64, harm.blamed[1].max(site.layer as u64 + 1)];
            }
            if share > harm.worst {
                let param = site.weights.map_or(u64::MAX, |(param, _)| param.0 as u64);
                harm = Harm { worst: share, layer: site.layer as u64, param, ..harm };
            }
        }
        harm
    }
}

/// What some roundings of a batch lose. It travels between stages as [`Harm::WORDS`] words, which begin as zeros.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Harm {
    /// The sum of what each one's squared harm is over the usual.
    excess: f64,
    /// The greatest harm, its layer, and its parameter, which is out of range if it is of rows.
    worst: f64,
    layer: u64,
    param: u64,
    /// The start and the end of the layers that need more bits.
    blamed: [u64; 2],
}

impl Harm {
    /// Its size in 64-bit words.
    pub const WORDS: usize = size_of::<Self>() / size_of::<f64>();

    /// Ends training if a whole batch's is too much.
    pub fn check_training(self, model: &Model, training: &TrainingSpec, epoch: u64) -> Result<(), Diverged> {
        self.check(model, training, epoch, "the epoch was not saved")
    }

    /// The same for a prediction.
    pub fn check_prediction(
        self,
        model: &Model,
        training: &TrainingSpec,
        epoch: u64,
    ) -> Result<(), Diverged> {
        self.check(model, training, epoch, "nothing was predicted")
    }

    fn check(
        self,
        model: &Model,
        training: &TrainingSpec,
        epoch: u64,
        outcome: &str,
    ) -> Result<(), Diverged> {
        if self.excess.sqrt() <= MOST_EXCESS {
            return Ok(());
        }
        let what = model.parameters.get(self.param as usize).map_or("its rows", |parameter| &parameter.name);
        let [worst, excess, most] = [self.worst, self.excess.sqrt(), MOST_EXCESS].map(|it| 100.0 * it);
        Err(Diverged(format!(
            "epoch {epoch}, layer {}: rounding {what} loses {worst:.2}% of what the result depends on, and \
             all roundings together lose {excess:.2}% more than usual (the limit is {most}%), so {outcome}. \
             Give the job a new `run` and [training] {}, and train it with `--from OLD_RUN`",
            model.layer_name(self.layer as usize),
            self.remedy(model, training),
        )))
    }

    /// The line of a job file that gives the blamed layers the next wider precision.
    fn remedy(self, model: &Model, training: &TrainingSpec) -> String {
        let wider = |it| if it == Precision::Int8 { Precision::Int16 } else { Precision::Float32 };
        let (blamed, precisions) =
            (self.blamed[0] as usize..self.blamed[1] as usize, precision::by_layer(model, training));
        if !(1..=MOST_NAMED).contains(&blamed.len()) {
            let others =
                if training.layer_precision.is_some() { " with no narrower layer_precision" } else { "" };
            return format!("precision = \"{}\"{others}", wider(precisions[self.layer as usize]));
        }
        let mut named = training.layer_precision.clone().unwrap_or_default();
        named.extend(blamed.map(|layer| (model.layer_name(layer), wider(precisions[layer]))));
        let named =
            Vec::from_iter(named.iter().map(|(name, precision)| format!("{name:?} = \"{precision}\"")));
        format!("layer_precision = {{ {} }}", named.join(", "))
    }
}

/// Stands in for the loss's gradient where a prediction is checked. It needs no labels, and every output counts alike.
pub(crate) fn random_gradient(out: &mut [f32], rows: &Rows, seed: u64) {
    let (stream, width) =
        (Stream::new(seed).split(Purpose::Rounding as u64), out.len() / rows.vertices.len());
    for (out, vertex) in out.chunks_exact_mut(width).zip(rows.vertices) {
        let stream = stream.split(vertex.original_id.into());
        out.iter_mut().zip(0..).for_each(|(out, column)| *out = stream.signed_unit(column));
    }
}
