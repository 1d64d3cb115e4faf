//! Dense products with one possible result.
//!
//! Each entry is a single chain of fused multiply-adds over the inner index, in ascending order, starting
//! from zero. Blocking and vector width only choose which chains run side by side.

use crate::isa::{Isa, Kernel, Vector};

/// The inner length of a packed panel, which then fits the first-level cache.
const DEPTH: usize = 256;
const MOST_COLUMNS: usize = 32;
const MOST_ROWS: usize = 12;

/// `out = x w`, for row-major `x` of `[rows, inner]` and `w` of `[inner, columns]`.
pub fn product(out: &mut [f32], x: &[f32], w: &[f32], columns: usize) {
    Isa::chosen().run(Product::<false>::new(out, x, w, columns));
}

/// `out = xᵀ y`, for row-major `x` of `[inner, rows]` and `y` of `[inner, columns]`.
pub fn transposed_product(out: &mut [f32], x: &[f32], y: &[f32], columns: usize) {
    Isa::chosen().run(Product::<true>::new(out, x, y, columns));
}

/// `out = xᵀ`, for row-major `x` with `columns` columns.
pub fn transpose(out: &mut [f32], x: &[f32], columns: usize) {
    let rows = x.len() / columns;
    for first in (0..rows).step_by(16) {
        for (column, line) in out.chunks_exact_mut(rows).enumerate() {
            for row in first..rows.min(first + 16) {
                line[row] = x[row * columns + column];
            }
        }
    }
}

struct Product<'a, const TRANSPOSED: bool> {
    out: &'a mut [f32],
    left: &'a [f32],
    right: &'a [f32],
    rows: usize,
    inner: usize,
    columns: usize,
}

#[repr(align(64))]
struct Aligned<const N: usize>([f32; N]);

/// The part of `right` that is packed: `depth` rows from `first`, and `width` columns from `column`.
#[derive(Clone, Copy)]
struct Panel {
    packed: *const f32,
    first: usize,
    depth: usize,
    column: usize,
    width: usize,
}

impl<'a, const TRANSPOSED: bool> Product<'a, TRANSPOSED> {
    fn new(out: &'a mut [f32], left: &'a [f32], right: &'a [f32], columns: usize) -> Self {
        let (rows, inner) = (out.len() / columns, right.len() / columns);
        assert!(inner > 0 && left.len() == rows * inner, "the shapes of a product disagree");
        Self { out, left, right, rows, inner, columns }
    }

    /// Continues the chains of `ROWS` rows from `row` through `panel`, and returns the next row.
    #[inline(always)]
    fn block<V: Vector, const ROWS: usize>(&mut self, row: usize, panel: Panel) -> usize {
        assert!(row + ROWS <= self.rows);
        let corner = row * self.columns + panel.column;
        if panel.width == 2 * V::LANES {
            let out = self.out[corner..].as_mut_ptr();
            // SAFETY: the block's rows and columns lie inside `out`.
            unsafe { self.chains::<V, ROWS>(out, self.columns, row, panel) };
        } else {
            let mut edge = [[0.0; MOST_COLUMNS]; MOST_ROWS];
            for (line, out) in edge.iter_mut().zip(self.out[corner..].chunks(self.columns)).take(ROWS) {
                line[..panel.width].copy_from_slice(&out[..panel.width]);
            }
            // SAFETY: `edge` is as large as any block.
            unsafe { self.chains::<V, ROWS>(edge.as_mut_ptr().cast(), MOST_COLUMNS, row, panel) };
            for (line, out) in edge.iter().zip(self.out[corner..].chunks_mut(self.columns)).take(ROWS) {
                out[..panel.width].copy_from_slice(&line[..panel.width]);
            }
        }
        row + ROWS
    }

    #[inline(always)]
    unsafe fn chains<V: Vector, const ROWS: usize>(
        &self,
        out: *mut f32,
        stride: usize,
        row: usize,
        panel: Panel,
    ) {
        let (row_step, inner_step) = if TRANSPOSED { (1, self.rows) } else { (self.inner, 1) };
        // SAFETY: `new` checked the size of `left`, and the caller vouches for `out` and the rows.
        unsafe {
            let mut sums = [[V::splat(0.0); 2]; ROWS];
            if panel.first > 0 {
                for (r, sum) in sums.iter_mut().enumerate() {
                    *sum = [V::load(out.add(r * stride)), V::load(out.add(r * stride + V::LANES))];
                }
            }
            let left = self.left.as_ptr().add(row * row_step + panel.first * inner_step);
            for k in 0..panel.depth {
                let right = panel.packed.add(2 * V::LANES * k);
                let right = [V::load(right), V::load(right.add(V::LANES))];
                for (r, sum) in sums.iter_mut().enumerate() {
                    let x = V::splat(*left.add(r * row_step + k * inner_step));
                    *sum = [sum[0].add_product(x, right[0]), sum[1].add_product(x, right[1])];
                }
            }
            for (r, sum) in sums.iter().enumerate() {
                sum[0].store(out.add(r * stride));
                sum[1].store(out.add(r * stride + V::LANES));
            }
        }
    }
}

impl<const TRANSPOSED: bool> Kernel for Product<'_, TRANSPOSED> {
    #[inline(always)]
    fn run<V: Vector>(mut self) {
        let full = 2 * V::LANES;
        let mut packed = Aligned([0.0; DEPTH * MOST_COLUMNS]);
        for first in (0..self.inner).step_by(DEPTH) {
            let depth = DEPTH.min(self.inner - first);
            for column in (0..self.columns).step_by(full) {
                let width = full.min(self.columns - column);
                let lines = self.right[first * self.columns + column..].chunks(self.columns).take(depth);
                for (to, from) in packed.0.chunks_exact_mut(full).zip(lines) {
                    if width == full {
                        to.copy_from_slice(&from[..full]);
                    } else {
                        to[..width].copy_from_slice(&from[..width]);
                        to[width..].fill(0.0);
                    }
                }
                let panel = Panel { packed: packed.0.as_ptr(), first, depth, column, width };
                let mut row = 0;
                while row < self.rows {
                    row = match self.rows - row {
                        12.. if V::ROOMY => self.block::<V, 12>(row, panel),
                        6.. => self.block::<V, 6>(row, panel),
                        4.. => self.block::<V, 4>(row, panel),
                        _ => self.block::<V, 1>(row, panel),
                    };
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    #[test]
    fn every_instruction_set_gives_the_plain_chain() {
        for (rows, inner, columns) in [(1, 1, 1), (23, 7, 5), (37, 300, 70), (256, 513, 64)] {
            let (x, w) = (test_numbers(1, rows * inner), test_numbers(2, inner * columns));
            let chain = |r: usize, c: usize| {
                (0..inner).fold(0f32, |s, k| x[r * inner + k].mul_add(w[k * columns + c], s))
            };
            let plain: Vec<f32> = (0..rows * columns).map(|i| chain(i / columns, i % columns)).collect();
            let mut x_transposed = vec![0.0; x.len()];
            transpose(&mut x_transposed, &x, inner);
            for isa in Isa::all() {
                let mut out = vec![f32::NAN; plain.len()];
                isa.run(Product::<false>::new(&mut out, &x, &w, columns));
                assert_eq!(out, plain, "{isa:?}");
                out.fill(f32::NAN);
                isa.run(Product::<true>::new(&mut out, &x_transposed, &w, columns));
                assert_eq!(out, plain, "{isa:?}");
            }
        }
    }
}
