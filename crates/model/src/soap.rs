//! SOAP, from Vyas et al., "SOAP: Improving and Stabilizing Shampoo using Adam" (2024).
//!
//! A matrix takes Adam's step in the eigenvectors of its gradient's two covariances:
//!
//! ```text
//! L = β L + (1 - β) G Gᵀ,    P = qr(L P)        by one round of power iteration, on some steps
//! R = β R + (1 - β) Gᵀ G,    Q = qr(R Q)
//! W = W - lr P adam(Pᵀ G Q) Qᵀ
//! ```
//!
//! Both of Adam's moments are kept in those bases, and are turned when they change: the second by the squares of the
//! cosines between old and new vectors. The paper leaves the second as it is, which can make an early step huge.
//!
//! A matrix's *preconditioner* is one tensor: `L`, `P`, `R` and `Q`, without those of a side that is too long. It begins as zeros.

use std::ops::Range;

use stratum_job::{OptimizerKind, OptimizerSpec};
use stratum_kernels::checksum::{self, spoiled_unless_equal};
use stratum_kernels::{dense, orthogonal};

use crate::graph::{Model, Parameter, Role};
use crate::ops::Param;

/// The covariances change most at first, so each of so many steps refreshes the bases.
const EARLY_STEPS: u64 = 10;

/// The rounds that stand in for the paper's exact eigenvectors at the first step.
const FIRST_ROUNDS: usize = 4;

/// This share of its trace is added to a covariance's eigenvalues. A vector whose own is lost in rounding then stays as it is.
const SHIFT: f64 = 1e-6;

/// A parameter that SOAP steps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Matrix {
    shape: [usize; 2],
    /// The same, with zero for a side that has no basis.
    sides: [usize; 2],
}

/// The replicated matrices of `layers` that SOAP learns, and of which it turns a side. AdamW steps all else.
pub(crate) fn matrices(
    spec: &OptimizerSpec,
    model: &Model,
    layers: Range<usize>,
) -> impl Iterator<Item = (Param, Matrix)> {
    let matrix = |(param, parameter): (Param, &Parameter)| {
        let shape = parameter.as_matrix();
        let sides = shape.map(|side| if side <= spec.max_precond_dim() { side } else { 0 });
        let is_taken =
            parameter.role == Role::Learned && shape.iter().all(|&side| side > 1) && sides != [0; 2];
        is_taken.then_some((param, Matrix { shape, sides }))
    };
    let all = (spec.kind == OptimizerKind::Soap).then(|| model.replicated_of(layers));
    all.into_iter().flatten().filter_map(matrix)
}

/// Whether the step of `batch` refreshes the bases.
fn refreshes(spec: &OptimizerSpec, batch: u64) -> bool {
    batch < EARLY_STEPS || batch.is_multiple_of(spec.precondition_frequency())
}

/// The weights, Adam's two moments and the preconditioner.
pub(crate) type Tensors<'a> = [&'a mut [f32]; 4];

/// What a step is given.
pub(crate) struct Step<'a> {
    pub spec: &'a OptimizerSpec,
    pub batch: u64,
    pub gradient: &'a [f32],
    pub clip: f32,
    /// What decay multiplies the weights by.
    pub shrink: f32,
    /// Given a gradient, it moves the two moments, and replaces the gradient by what the weights lose.
    pub adam: &'a dyn Fn([&mut [f32]; 3]),
}

/// Room for one step.
struct Scratch<'a> {
    /// Two of the matrix's size.
    gradient: &'a mut [f32],
    spare: &'a mut [f32],
    /// Two of the longest side's.
    square: &'a mut [f32],
    other_square: &'a mut [f32],
}

impl Matrix {
    fn entries(self) -> usize {
        self.shape[0] * self.shape[1]
    }

    pub fn preconditioner_words(self) -> usize {
        self.sides.iter().map(|side| 2 * side * side).sum()
    }

    /// The words of a copy of the [`Tensors`], and of the [`Scratch`].
    fn buffer_parts(self) -> [usize; 8] {
        let (entries, side) = (self.entries(), self.sides[0].max(self.sides[1]));
        let (preconditioner, reflections) = (self.preconditioner_words(), orthogonal::scratch_words(side));
        [entries, entries, entries, preconditioner, entries, entries, side * side, reflections]
    }

    /// The words of the one buffer that [`Self::step`] holds.
    pub fn buffer_words(self) -> usize {
        self.buffer_parts().iter().sum()
    }

    /// The floating-point operations of [`Self::step`], on average.
    pub fn flops(self, spec: &OptimizerSpec) -> f64 {
        let (entries, frequency) = (self.entries() as f64, spec.precondition_frequency() as f64);
        let of_side =
            |side: f64| 6.0 * side * entries + (4.0 * side * entries + 7.0 * side.powi(3)) / frequency;
        2.0 * self.sides.iter().map(|&side| of_side(side as f64)).sum::<f64>()
    }

    /// Takes a step, and returns what that added to the checksum of the `tensors`.
    ///
    /// Nothing guards the scratch, so a copy is stepped first, and a difference spoils that checksum.
    pub fn step(self, mut tensors: Tensors, step: &Step, buffer: &mut Vec<f32>) -> u32 {
        if buffer.len() < self.buffer_words() {
            // The budget has room for only one.
            drop(std::mem::take(buffer));
            *buffer = vec![0.0; self.buffer_words()];
        }
        let mut rest = &mut buffer[..];
        let [w, m, v, p, gradient, spare, square, other_square] =
            self.buffer_parts().map(|words| rest.split_off_mut(..words).expect("the buffer has room"));
        let (mut copies, mut scratch) = ([w, m, v, p], Scratch { gradient, spare, square, other_square });
        let sum = |all: &Tensors| all.iter().map(|it| checksum::words(it)).fold(0, u32::wrapping_add);
        copies.iter_mut().zip(&tensors).for_each(|(copy, tensor)| copy.copy_from_slice(tensor));
        let before = sum(&copies);
        self.step_once(&mut copies, step, &mut scratch);
        let added = sum(&copies).wrapping_sub(before);
        self.step_once(&mut tensors, step, &mut scratch);
        let bytes = bytemuck::cast_slice::<f32, u8>;
        let differs = copies.iter().zip(&tensors).any(|(copy, tensor)| bytes(copy) != bytes(tensor));
        added.wrapping_add(spoiled_unless_equal(differs.into(), 0))
    }

    /// It is not inlined, so that a NaN gets the same bits both times.
    #[inline(never)]
    fn step_once(
        self,
        [weights, mean, square, preconditioner]: &mut Tensors,
        step: &Step,
        scratch: &mut Scratch,
    ) {
        let ([rows, columns], beta) = (self.shape, step.spec.shampoo_beta());
        let (left, right) = preconditioner.split_at_mut(2 * self.sides[0].pow(2));
        let [mut left, mut right] = [(left, rows), (right, columns)].map(|(words, length)| {
            let (covariance, basis) = words.split_at_mut(words.len() / 2);
            Side { length, covariance, basis }
        });

        scratch.gradient.iter_mut().zip(step.gradient).for_each(|(to, g)| *to = g * step.clip);
        transpose(scratch.spare, scratch.gradient, rows);
        left.observe(scratch.spare, beta, scratch.square);
        right.observe(scratch.gradient, beta, scratch.square);

        let is_first = left.is_unset() || right.is_unset();
        if is_first || refreshes(step.spec, step.batch) {
            for side in [&mut left, &mut right] {
                side.refresh([mean, square], scratch);
            }
        }

        let Scratch { gradient, spare, square: inverse, .. } = scratch;
        turn(spare, gradient, rows, left.basis);
        turn(gradient, spare, columns, right.basis);
        (step.adam)([mean, square, gradient]);
        turn(spare, gradient, rows, left.inverse(inverse));
        turn(gradient, spare, columns, right.inverse(inverse));
        weights.iter_mut().zip(&**gradient).for_each(|(w, loss)| *w = *w * step.shrink - loss);
    }
}

/// The rows or the columns of a matrix. If there are too many, the covariance and the basis are empty.
struct Side<'a> {
    length: usize,
    covariance: &'a mut [f32],
    /// Its columns are the vectors.
    basis: &'a mut [f32],
}

impl Side<'_> {
    fn is_unset(&self) -> bool {
        self.basis.get(..self.length).is_some_and(|row| row.iter().all(|&x| x == 0.0))
    }

    /// Moves the covariance toward that of a `gradient` whose columns are this side.
    fn observe(&mut self, gradient: &[f32], beta: f64, scratch: &mut [f32]) {
        if !self.covariance.is_empty() {
            let (product, share) = (&mut scratch[..self.covariance.len()], (1.0 - beta) as f32);
            transposed_product(product, gradient, gradient, self.length);
            self.covariance.iter_mut().zip(product).for_each(|(old, new)| *old += share * (*new - *old));
        }
    }

    /// Takes the basis nearer to the eigenvectors. The rows of the `moments` are this side, and they are turned and transposed.
    fn refresh(&mut self, [mean, square]: [&mut [f32]; 2], scratch: &mut Scratch) {
        let (length, words) = (self.length, self.basis.len());
        if words > 0 {
            let rounds = if self.is_unset() { FIRST_ROUNDS } else { 1 };
            if self.is_unset() {
                self.basis.iter_mut().step_by(length + 1).for_each(|x| *x = 1.0);
            }
            let next = &mut scratch.square[..words];
            next.copy_from_slice(self.basis);
            (0..rounds).for_each(|_| self.iterate(next, scratch.other_square));
            transposed_product(&mut scratch.other_square[..words], self.basis, next, length);
            self.basis.copy_from_slice(next);
        }
        let cosines = &mut scratch.other_square[..words];
        turn(scratch.spare, mean, length, cosines);
        mean.copy_from_slice(scratch.spare);
        cosines.iter_mut().for_each(|x| *x *= *x);
        turn(scratch.spare, square, length, cosines);
        square.copy_from_slice(scratch.spare);
    }

    /// One round of power iteration on all of the `vectors`.
    fn iterate(&self, vectors: &mut [f32], scratch: &mut [f32]) {
        let trace: f64 = self.covariance.iter().step_by(self.length + 1).map(|&x| f64::from(x)).sum();
        let (product, scale) = (&mut scratch[..vectors.len()], if trace > 0.0 { 1.0 / trace } else { 0.0 });
        transposed_product(product, self.covariance, vectors, self.length);
        for (x, &product) in vectors.iter_mut().zip(&*product) {
            *x = (scale * f64::from(product) + SHIFT * f64::from(*x)) as f32;
        }
        orthogonal::orthonormalize(vectors, self.length, scratch);
    }

    fn inverse<'a>(&self, scratch: &'a mut [f32]) -> &'a [f32] {
        let inverse = &mut scratch[..self.basis.len()];
        transpose(inverse, self.basis, self.length);
        inverse
    }
}

/// `out = xᵀ basis`, where an empty basis stands for the identity. Once for each side of `x` gives `Pᵀ x Q`.
fn turn(out: &mut [f32], x: &[f32], rows: usize, basis: &[f32]) {
    if basis.is_empty() { transpose(out, x, rows) } else { transposed_product(out, x, basis, rows) }
}

/// `out = xᵀ y`, for a `y` that has `columns`.
fn transposed_product(out: &mut [f32], x: &[f32], y: &[f32], columns: usize) {
    out.fill(0.0);
    dense::add_transposed_product(out, x, y, columns);
}

/// `out = xᵀ`, for an `x` that has `rows`. Few rows are read at a time, as their lines may share a place in the cache.
fn transpose(out: &mut [f32], x: &[f32], rows: usize) {
    const BAND_ROWS: usize = 8;
    let columns = x.len() / rows;
    for first in (0..rows).step_by(BAND_ROWS) {
        let band = first..rows.min(first + BAND_ROWS);
        for (column, line) in out.chunks_exact_mut(rows).enumerate() {
            band.clone().for_each(|row| line[row] = x[row * columns + column]);
        }
    }
}
