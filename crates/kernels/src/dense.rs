//! Dense products with one possible result.
//!
//! Each entry is a single chain of fused multiply-adds over the inner index, in ascending order, starting
//! from zero. Blocking and vector width only choose which chains run side by side.

use crate::Ahead;
use crate::isa::{Isa, Kernel, Vector, prefetch};

/// Packed matrices have a multiple of this many columns, which is whole registers on any processor.
const COLUMN_MULTIPLE: usize = 16;
const MOST_VECTORS: usize = 4;
const MOST_COLUMNS: usize = 64;
const MOST_ROWS: usize = 12;

/// The inner length of a panel that is packed on the way, which then fits the first-level cache.
const DEPTH: usize = 64;

/// The words that [`pack`] makes of a matrix of `[inner, columns]`.
pub fn packed_words(inner: usize, columns: usize) -> usize {
    inner * columns.next_multiple_of(COLUMN_MULTIPLE)
}

/// Lays `w` out for [`product`], padded with zeros. It is `[inner, columns]`, or if `transposed` the reverse.
pub fn pack(packed: &mut [f32], w: &[f32], columns: usize, transposed: bool) {
    Isa::chosen().run(Pack { packed, w, columns, transposed });
}

/// `out = x w`, for row-major `x` of `[rows, inner]` and a packed `w`.
pub fn product(out: &mut [f32], x: &[f32], packed: &[f32], columns: usize, ahead: &mut Ahead) {
    Isa::chosen().run(Product::<false> { out, left: x, right: packed, columns, ahead });
}

/// Continues the chains of `out = xᵀ y`, for row-major `x` of `[inner, rows]` and `y` of `[inner, columns]`.
pub fn add_transposed_product(out: &mut [f32], x: &[f32], y: &[f32], columns: usize, ahead: &mut Ahead) {
    Isa::chosen().run(Product::<true> { out, left: x, right: y, columns, ahead });
}

/// The columns of a full panel: as many as leave registers for six rows of chains.
const fn panel_columns<V: Vector>() -> usize {
    V::LANES * if V::ROOMY { MOST_VECTORS } else { 2 }
}

struct Pack<'a> {
    packed: &'a mut [f32],
    w: &'a [f32],
    columns: usize,
    transposed: bool,
}

impl Kernel for Pack<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { packed, w, columns, transposed } = self;
        let (inner, full) = (w.len() / columns, panel_columns::<V>());
        let (inner_step, column_step) = if transposed { (1, inner) } else { (columns, 1) };
        for (panel, first) in packed.chunks_mut(inner * full).zip((0..).step_by(full)) {
            let width = panel.len() / inner;
            for (k, line) in panel.chunks_exact_mut(width).enumerate() {
                for (entry, column) in line.iter_mut().zip(first..) {
                    *entry = if column < columns { w[k * inner_step + column * column_step] } else { 0.0 };
                }
            }
        }
    }
}

struct Product<'a, const TRANSPOSED: bool> {
    out: &'a mut [f32],
    left: &'a [f32],
    right: &'a [f32],
    columns: usize,
    ahead: &'a mut Ahead,
}

#[repr(align(64))]
struct Aligned<const N: usize>([f32; N]);

/// Some rows of the right matrix from `first`, each of `width` columns from `column`, end to end.
#[derive(Clone, Copy)]
struct Panel<'a> {
    packed: &'a [f32],
    first: usize,
    column: usize,
    width: usize,
}

impl<const TRANSPOSED: bool> Product<'_, TRANSPOSED> {
    /// Takes every row's chains through `panel`.
    #[inline(always)]
    fn sweep<V: Vector>(&mut self, panel: Panel, shape: [usize; 2]) {
        match panel.width / V::LANES {
            4 if V::ROOMY => self.sweep_with::<V, 4>(panel, shape),
            3 if V::ROOMY => self.sweep_with::<V, 3>(panel, shape),
            1 if V::ROOMY => self.sweep_with::<V, 1>(panel, shape),
            _ => self.sweep_with::<V, 2>(panel, shape),
        }
    }

    #[inline(always)]
    fn sweep_with<V: Vector, const VECTORS: usize>(&mut self, panel: Panel, shape: [usize; 2]) {
        let mut row = 0;
        while row < shape[0] {
            row += match shape[0] - row {
                12.. if V::ROOMY && VECTORS <= 2 => self.block::<V, 12, VECTORS>(row, panel, shape),
                6.. => self.block::<V, 6, VECTORS>(row, panel, shape),
                4.. => self.block::<V, 4, VECTORS>(row, panel, shape),
                2.. => self.block::<V, 2, VECTORS>(row, panel, shape),
                _ => self.block::<V, 1, VECTORS>(row, panel, shape),
            };
        }
    }

    /// Takes the chains of `ROWS` rows from `row` through `panel`, and returns `ROWS`.
    #[inline(always)]
    fn block<V: Vector, const ROWS: usize, const VECTORS: usize>(
        &mut self,
        row: usize,
        panel: Panel,
        [rows, inner]: [usize; 2],
    ) -> usize {
        let (row_step, inner_step) = if TRANSPOSED { (1, rows) } else { (inner, 1) };
        let depth = panel.packed.len() / (VECTORS * V::LANES);
        let chains = Chains {
            left: self.left[row * row_step + panel.first * inner_step..].as_ptr(),
            row_step,
            inner_step,
            right: panel.packed.as_ptr(),
            depth,
            continued: TRANSPOSED,
            fetch: self.ahead.take(depth),
        };
        let (out, width) = (&mut self.out[row * self.columns + panel.column..], self.columns - panel.column);
        if width >= panel.width {
            // SAFETY: `run` checked the shapes, and the block's rows and columns lie inside them.
            unsafe { chains.run::<V, ROWS, VECTORS>(out.as_mut_ptr(), self.columns) };
            return ROWS;
        }
        let mut edge = [[0.0; MOST_COLUMNS]; ROWS];
        for (line, out) in edge.iter_mut().zip(out.chunks(self.columns)).filter(|_| TRANSPOSED) {
            line[..width].copy_from_slice(&out[..width]);
        }
        // SAFETY: likewise, and `edge` is as large as the block.
        unsafe { chains.run::<V, ROWS, VECTORS>(edge.as_mut_ptr().cast(), MOST_COLUMNS) };
        for (line, out) in edge.iter().zip(out.chunks_mut(self.columns)) {
            out[..width].copy_from_slice(&line[..width]);
        }
        ROWS
    }
}

/// The innermost loop's operands.
struct Chains {
    left: *const f32,
    row_step: usize,
    inner_step: usize,
    right: *const f32,
    depth: usize,
    /// Whether the chains start from what the output holds.
    continued: bool,
    fetch: (*const u8, usize),
}

impl Chains {
    #[inline(always)]
    unsafe fn run<V: Vector, const ROWS: usize, const VECTORS: usize>(self, out: *mut f32, stride: usize) {
        const { assert!(ROWS <= MOST_ROWS && VECTORS <= MOST_VECTORS) };
        // SAFETY: the caller vouches for every pointer, through `ROWS`, `VECTORS` and `depth`.
        unsafe {
            let mut sums = [[V::splat(0.0); VECTORS]; ROWS];
            for (r, sums) in sums.iter_mut().enumerate().filter(|_| self.continued) {
                for (v, sum) in sums.iter_mut().enumerate() {
                    *sum = V::load(out.add(r * stride + v * V::LANES));
                }
            }
            for k in 0..self.depth {
                prefetch(self.fetch.0.wrapping_add(k * self.fetch.1));
                let mut right = [V::splat(0.0); VECTORS];
                for (v, right) in right.iter_mut().enumerate() {
                    *right = V::load(self.right.add((k * VECTORS + v) * V::LANES));
                }
                for (r, sums) in sums.iter_mut().enumerate() {
                    let x = V::splat(*self.left.add(r * self.row_step + k * self.inner_step));
                    for (sum, &right) in sums.iter_mut().zip(&right) {
                        *sum = sum.add_product(x, right);
                    }
                }
            }
            for (r, sums) in sums.iter().enumerate() {
                for (v, sum) in sums.iter().enumerate() {
                    sum.store(out.add(r * stride + v * V::LANES));
                }
            }
        }
    }
}

impl<const TRANSPOSED: bool> Kernel for Product<'_, TRANSPOSED> {
    #[inline(always)]
    fn run<V: Vector>(mut self) {
        let (right, columns, full) = (self.right, self.columns, panel_columns::<V>());
        let padded = packed_words(1, columns);
        let (rows, inner) =
            (self.out.len() / columns, right.len() / if TRANSPOSED { columns } else { padded });
        assert!(inner > 0 && self.left.len() == rows * inner, "the shapes of a product disagree");
        self.ahead.spread_over(rows / 6 * inner * padded / full);
        let panels = (0..columns).step_by(full).map(|column| (column, full.min(padded - column)));
        if !TRANSPOSED {
            for (column, width) in panels {
                let packed = &right[column * inner..][..width * inner];
                self.sweep::<V>(Panel { packed, first: 0, column, width }, [rows, inner]);
            }
            return;
        }
        let mut room = Aligned([0.0; DEPTH * MOST_COLUMNS]);
        for (column, width) in panels {
            for first in (0..inner).step_by(DEPTH) {
                let packed = &mut room.0[..width * DEPTH.min(inner - first)];
                let lines = right[first * columns + column..].chunks(columns);
                for (to, from) in packed.chunks_exact_mut(width).zip(lines) {
                    if column + full <= columns {
                        to[..full].copy_from_slice(&from[..full]);
                    } else {
                        to[..columns - column].copy_from_slice(&from[..columns - column]);
                    }
                }
                self.sweep::<V>(Panel { packed, first, column, width }, [rows, inner]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    fn transposed(x: &[f32], columns: usize) -> Vec<f32> {
        (0..columns).flat_map(|column| x.iter().skip(column).step_by(columns).copied()).collect()
    }

    #[test]
    fn every_instruction_set_gives_the_plain_chain() {
        let shapes = [(1, 1, 1), (23, 7, 5), (15, 65, 30), (9, 3, 48), (37, 300, 70), (256, 513, 128)];
        for (isa, (rows, inner, columns)) in Isa::all().flat_map(|isa| shapes.map(|shape| (isa, shape))) {
            let (x, w) = (test_numbers(1, rows * inner), test_numbers(2, inner * columns));
            let chain = |r: usize, c: usize| {
                (0..inner).fold(0f32, |s, k| x[r * inner + k].mul_add(w[k * columns + c], s))
            };
            let plain: Vec<f32> = (0..rows * columns).map(|i| chain(i / columns, i % columns)).collect();
            let ahead = &mut Ahead::default();
            ahead.want_after(&x);

            for (w, transposed) in [(&w, false), (&transposed(&w, columns), true)] {
                let (mut out, mut packed) = (plain.clone(), vec![f32::NAN; packed_words(inner, columns)]);
                isa.run(Pack { packed: &mut packed, w, columns, transposed });
                out.fill(f32::NAN);
                isa.run(Product::<false> { out: &mut out, left: &x, right: &packed, columns, ahead });
                assert_eq!(out, plain, "{isa:?}");
            }

            let mut out = vec![0.0; plain.len()];
            for (left, right) in transposed(&x, inner).chunks(100 * rows).zip(w.chunks(100 * columns)) {
                isa.run(Product::<true> { out: &mut out, left, right, columns, ahead });
            }
            assert_eq!(out, plain, "{isa:?}");
        }
    }
}
