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
//! rows that dropout makes huge would choose the columns. `X` and `E` of rows are summed both ways, and the greater harm
//! counts: as they are, which shows harm in a few large rows, and over their peaks, so that no large row hides the others'.
//! A rounded gradient is judged in the second way, and weighed by the value that it is the gradient of.
//!
//! The harm of a sum's terms is what its small terms lose, as a share of each vertex's largest.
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

use crate::ops::{Edges, Op, OpNode, Param, Value};
use crate::precision::{self, Type};
use crate::rows::Rows;
use crate::{Model, Purpose, Tape, Weights};

/// The harm that 8 bits do in a sound model. Estimates read higher, as they charge for exact zeros too.
const USUAL_OF_ROWS: f64 = 0.015;
const USUAL_OF_WEIGHTS: f64 = 0.02;
const USUAL_ESTIMATE: f64 = 0.03;
const USUAL_OF_TERMS: f64 = 0.005;

/// In a sound model some rows are uneven too. In 8 bits they may add this much harm, as far as the rows are even.
const USUAL_OF_UNEVEN_ROWS: f64 = 0.04;

/// A gradient bears more, at either width: its errors change no output.
const USUAL_OF_GRADIENTS: f64 = 0.1;

/// The most that a batch's roundings may do beyond that. Their squares add up, so more layers never hide a bad one.
const MOST_EXCESS: f64 = 0.0225;

/// A rounding with more excess than this gets its layer widened in the advice.
const BLAMED_EXCESS: f64 = MOST_EXCESS / 4.0;

/// A rounding that loses more than this has zeroed what matters, which tells nothing of how many more bits would keep it.
const MOST_TO_ADVISE_INT16: f64 = 0.5;

/// If more layers than this lie between the first such and the last, the advice is to widen the whole model.
const MOST_NAMED: usize = 4;

/// The sums by column that are taken of one value.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Gauge {
    /// Whether it weighs others' errors. Its sums then begin with the squares of its rows over their peaks.
    weighs: bool,
    /// What it is rounded to, if its own errors count. The [views](errors::VIEWS) of `X` and `E` then follow, or for rows that are already rounded,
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
        let own = match self.reads {
            Type::Float32 => errors::VIEWS * (2 * self.width + 1),
            _ => self.width + errors::STEP_SIZES,
        };
        self.shares() + usize::from(self.judged_in.is_some()) * own
    }

    fn shares(self) -> usize {
        usize::from(self.weighs) * self.width
    }

    /// Where they are among the [`Rounding::blocks`].
    pub fn blocks(self) -> Range<usize> {
        self.first_block..self.first_block + binned::blocks_for(self.sums())
    }

    /// Adds a tile's next `rows` of the value to the tile's sums, which start at zero.
    pub fn add_rows(self, tile_sums: &mut [f32], rows: &[f32]) {
        let ((shares, own), words) = (tile_sums.split_at_mut(self.shares()), self.reads.words(self.width));
        for row in rows.chunks_exact(words) {
            match (self.reads.bits(), row[words - 1]) {
                (None, _) => {
                    if self.weighs {
                        errors::add_squared_steps(shares, row);
                    }
                    if let Some(bits) = self.judged_in {
                        errors::add_squares_and_errors(bits, own, row);
                    }
                }
                (Some(bits), step) if step > 0.0 => {
                    errors::add_squared_entries(bits, shares, row, 1.0);
                    if let Some((squares, counts)) = own.split_at_mut_checked(self.width) {
                        errors::add_squared_entries(bits, squares, row, step);
                        errors::count_step(counts, row);
                    }
                }
                _ => {}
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

/// What the terms of one sum over neighbours lose, and what that is a share of. Both are counted as
/// [`errors::term_bias`] does, and so add up in any order.
#[derive(Clone, Copy, Default)]
pub struct TermBias {
    /// Over the edges.
    pub lost: u64,
    /// Each vertex's [largest term](errors::largest_term).
    pub whole: u64,
}

impl TermBias {
    /// A block adds digits of this size exactly.
    const DIGIT_BITS: usize = 16;

    /// Adds it to other edges' and vertices'.
    pub fn add_to(self, block: &mut [Block]) {
        let digits = |count: u64| [0, 1, 2, 3].map(|at| f32::from((count >> (Self::DIGIT_BITS * at)) as u16));
        binned::add(block, [self.lost, self.whole].map(digits).as_flattened());
    }

    fn share(block: &[Block]) -> f64 {
        let [lost, whole] = [0, 4].map(|first| {
            let digits = (first..first + 4).map(|at| binned::value(block, at));
            digits.rfold(0.0, |higher, digit| higher * f64::from(1 << Self::DIGIT_BITS) + digit)
        });
        lost / whole.max(1.0)
    }
}

/// A value, and the type that it is read in.
type Reading = (Value, Type);

/// One rounding.
#[derive(Clone, Debug, PartialEq)]
struct Site {
    layer: usize,
    bits: Bits,
    of: Rounded,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rounded {
    Rows {
        rows: Reading,
        gradient: Reading,
    },
    /// The matrix that multiplies `rows`, which is `transposed` if it is stored as `[out, in]`. The gradient is the product's.
    Weights {
        param: Param,
        transposed: bool,
        rows: Reading,
        gradient: Reading,
    },
    /// The terms of a sum, whose [`TermBias`] is in this block.
    Terms(usize),
    /// All or a part of the gradient of `rows`.
    Gradient {
        rows: Reading,
        gradient: Reading,
    },
}

impl Rounded {
    /// What [`Harm`] has in place of a parameter, and how a verdict tells of it.
    const OTHERS: [(u64, &str); 3] =
        [(u64::MAX, "its rows"), (u64::MAX - 1, "the terms of its sums"), (u64::MAX - 2, "its gradient")];

    fn number(self) -> u64 {
        match self {
            Rounded::Weights { param, .. } => param.0 as u64,
            Rounded::Rows { .. } => Self::OTHERS[0].0,
            Rounded::Terms(_) => Self::OTHERS[1].0,
            Rounded::Gradient { .. } => Self::OTHERS[2].0,
        }
    }
}

impl Site {
    fn usual_harm(&self) -> f64 {
        match self.of {
            Rounded::Gradient { .. } => USUAL_OF_GRADIENTS,
            _ if self.bits == Bits::Sixteen => 0.0,
            Rounded::Weights { .. } => USUAL_OF_WEIGHTS,
            Rounded::Terms(_) => USUAL_OF_TERMS,
            Rounded::Rows { rows: (_, Type::Float32), .. } => USUAL_OF_ROWS,
            Rounded::Rows { .. } => USUAL_ESTIMATE,
        }
    }

    /// What cannot be measured counts as all lost.
    fn harm(&self, gauges: &BTreeMap<Reading, Gauge>, blocks: &[Block], weights: &Weights) -> f64 {
        let shares = |of: Reading| {
            let [shares, _] = gauges[&of].totals(blocks);
            shares
        };
        let harm = match self.of {
            Rounded::Rows { rows, gradient } => {
                let spared = if self.bits == Bits::Eight { USUAL_OF_UNEVEN_ROWS } else { 0.0 };
                let [as_they_are, over_peaks] =
                    harms_of_rows(gauges[&rows], blocks, &shares(gradient), spared);
                // The first is NaN if a square has overflowed, which those of the second cannot.
                as_they_are.max(over_peaks)
            }
            Rounded::Gradient { rows, gradient } => {
                harms_of_rows(gauges[&gradient], blocks, &shares(rows), 0.0)[1]
            }
            Rounded::Terms(block) => TermBias::share(&blocks[block..]),
            Rounded::Weights { param, transposed, rows, gradient } => {
                harm_of_weights(&weights[param], transposed, &shares(rows), &shares(gradient))
            }
        };
        if harm.is_finite() { harm } else { 1.0 }
    }
}

/// Nothing is lost where nothing has a gradient.
fn ratio(lost: f64, whole: f64) -> f64 {
    if lost == 0.0 { 0.0 } else { lost / whole }
}

fn harm_of_weights(matrix: &[f32], transposed: bool, shares: &[f64], gradients: &[f64]) -> f64 {
    let [along, across] = if transposed { [1, shares.len()] } else { [gradients.len(), 1] };
    let weigh = |column: &[f32]| -> f64 {
        column.iter().zip(shares).map(|(&w, x)| f64::from(w) * f64::from(w) * x).sum()
    };
    let (mut lost, mut whole) = (0.0, 0.0);
    for (output, g) in gradients.iter().enumerate() {
        let column = matrix[output * across..].iter().step_by(along).take(shares.len());
        let mut column = Vec::from_iter(column.copied());
        whole += weigh(&column) * g;
        errors::keep_errors(&mut column);
        lost += weigh(&column) * g;
    }
    ratio(lost, whole).sqrt()
}

/// That of the rows as they are, and over their peaks. In the latter, uneven rows are `spared` some harm among even ones.
fn harms_of_rows(gauge: Gauge, blocks: &[Block], column_weights: &[f64], spared: f64) -> [f64; 2] {
    let ([steps, own], width) = (gauge.totals(blocks), gauge.width);
    let weigh = |sums: &[f64]| -> f64 { sums.iter().zip(column_weights).map(|(sum, by)| sum * by).sum() };
    let squares = if gauge.reads.is_rounded() {
        let (squares, counts) = own.split_at(width);
        let most_lost = counts.iter().sum::<f64>() / 12.0;
        let lost_steps = Vec::from_iter(steps.iter().map(|x| x.min(most_lost)));
        [
            ratio(weigh(&expected_losses(squares, counts)), weigh(squares)),
            ratio(weigh(&lost_steps), weigh(&steps)),
        ]
    } else {
        let [(all, rows), classes @ ..]: [_; errors::VIEWS] = std::array::from_fn(|at| {
            let view = &own[at * (2 * width + 1)..];
            (ratio(weigh(&view[width..]), weigh(view)), view[2 * width])
        });
        let (lost, even) = (classes.iter().map(|(square, rows)| square * rows).sum::<f64>(), classes[0].1);
        let usual = spared * spared * even;
        [all, ratio(lost - usual.min(lost), rows)]
    };
    squares.map(f64::sqrt)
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
    /// The input and the edges of each sum whose terms are measured. They have the first blocks.
    sums: Vec<(Value, Edges)>,
    blocks: usize,
}

impl Rounding {
    /// Finds the rounded values and weights of `layers`. Nothing is rounded that no gradient reaches.
    pub fn of(tape: &Tape, layers: Range<usize>) -> Self {
        let (nodes, mut all) = (&tape.nodes, Self::default());
        let mut rounded_to = Vec::from_iter(nodes.iter().map(|node| node.types.result));
        for (at, node) in nodes.iter().enumerate().filter(|(_, node)| node.types.operand.is_rounded()) {
            if (at < tape.forward) == (node.inputs[0].0 < tape.forward) {
                rounded_to[node.inputs[0].0] = node.types.operand;
            }
        }
        for (at, node) in nodes.iter().enumerate().filter(|(_, node)| layers.contains(&node.layer)) {
            let mut add = |bits, of| all.sites.push(Site { layer: node.layer, bits, of });
            // A stage has its own layers' values before they are rounded, but for those that it never has as floats.
            let as_read = |value: Value| {
                let made = &nodes[value.0];
                let has_floats = made.layer == node.layer && made.op.is_row_wise() && !tape.rescales(made);
                (value, if has_floats { Type::Float32 } else { made.types.result })
            };
            let own_bits = rounded_to[at].bits().filter(|_| !tape.rescales(node));
            if let Some((bits, &of)) = own_bits.and_then(|it| Some((it, tape.gradients_of.get(&Value(at))?)))
            {
                add(bits, Rounded::Gradient { rows: as_read(of), gradient: as_read(Value(at)) });
            }
            let Some(&Some(gradient)) = tape.gradients.get(at) else { continue };
            let gradient = (gradient, nodes[gradient.0].types.result);
            match (&node.op, node.types.operand.bits()) {
                (&Op::MatMul { weight: param, transposed }, Some(bits)) => {
                    add(bits, Rounded::Weights { param, transposed, rows: as_read(node.inputs[0]), gradient })
                }
                (&Op::Aggregate(edges), Some(bits)) if node.op.has_short_terms() => {
                    add(bits, Rounded::Terms(all.sums.len()));
                    all.sums.push((node.inputs[0], edges));
                }
                _ => {}
            }
            if let Some(bits) = own_bits {
                add(bits, Rounded::Rows { rows: as_read(Value(at)), gradient });
            }
        }
        for site in &all.sites {
            let (judged, by) = match site.of {
                Rounded::Terms(_) => continue,
                Rounded::Rows { rows, gradient } | Rounded::Weights { rows, gradient, .. } => {
                    (rows, gradient)
                }
                Rounded::Gradient { rows, gradient } => (gradient, rows),
            };
            all.gauges.entry(by).or_default().weighs = true;
            let gauge = all.gauges.entry(judged).or_default();
            match site.of {
                Rounded::Weights { .. } => gauge.weighs = true,
                _ => {
                    (gauge.judged_in, gauge.weighs) = (Some(site.bits), gauge.weighs || judged.1.is_rounded())
                }
            }
        }
        all.blocks = all.sums.len();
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

    /// The block that the [`TermBias`] of a node of the forward pass is added to, if that is measured.
    pub fn terms_of(&self, node: &OpNode) -> Option<Range<usize>> {
        let sum = (*node.inputs.first()?, node.op.edges().filter(|_| node.op.has_short_terms())?);
        let block = self.sums.iter().position(|&it| it == sum).filter(|_| node.types.operand.is_rounded())?;
        Some(block..block + 1)
    }

    /// How many blocks of sums a batch adds to.
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// The memory that it takes, with what [`Rounding::add_harm`] works in.
    pub fn bytes(&self) -> u64 {
        let widest = self.gauges.values().map(|gauge| gauge.sums()).max().unwrap_or(0);
        (2 * (size_of_val(&self.sites[..]) + size_of_val(&self.sums[..]))
            + 128 * self.gauges.len()
            + 32 * widest) as u64
    }

    /// Adds these layers' harm to that of all `later` ones, from the sums of a batch's tiles and the `weights` that it
    /// used. Roundings are taken from last to first, as the stages are.
    pub fn add_harm(&self, later: Harm, blocks: &[Block], weights: &Weights) -> Harm {
        let mut harm = later;
        for site in self.sites.iter().rev() {
            let share = progress::bounded(|| site.harm(&self.gauges, blocks, weights));
            if share <= site.usual_harm() {
                continue;
            }
            let excess = share * share - site.usual_harm() * site.usual_harm();
            harm.excess += excess;
            if excess.sqrt() > BLAMED_EXCESS {
                harm.blamed = [site.layer as u64, harm.blamed[1].max(site.layer as u64 + 1)];
            }
            if share > harm.worst {
                harm = Harm { worst: share, layer: site.layer as u64, param: site.of.number(), ..harm };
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
    /// The greatest harm, its layer, and its [number](Rounded::number).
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
        let other = Rounded::OTHERS.into_iter().find(|it| it.0 == self.param);
        let what = other.map_or_else(|| model.parameters[self.param as usize].name.as_str(), |it| it.1);
        let [worst, excess, most] = [self.worst, self.excess.sqrt(), MOST_EXCESS].map(|it| 100.0 * it);
        Err(Diverged(format!(
            "epoch {epoch}, layer {}: rounding {what} loses {worst:.2}% of what the result depends on, and \
             all roundings together lose {excess:.2}% more than usual (the limit is {most}%), so {outcome}. \
             Give the job a new `run` and [training] {}, and train it with `--from OLD_RUN`",
            model.layer_name(self.layer as usize),
            self.remedy(model, training),
        )))
    }

    /// The line of a job file that gives the blamed layers a precision that is wide enough.
    fn remedy(self, model: &Model, training: &TrainingSpec) -> String {
        let wider = |it| match it {
            Precision::Int8 if self.worst <= MOST_TO_ADVISE_INT16 => Precision::Int16,
            _ => Precision::Float32,
        };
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
