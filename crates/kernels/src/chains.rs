//! The innermost loop of a dense product: a block of chains that all stay in registers.

use crate::binned::Block;
use crate::isa::{Prefetcher, Vector};

/// Steps in one turn of the innermost loop, which then counts less often.
const UNROLLED: usize = 4;

/// What a block's chains multiply.
pub(crate) struct Chains {
    pub left: *const f32,
    pub row_step: usize,
    pub inner_step: usize,
    pub right: *const f32,
    pub depth: usize,
    /// Whether the chains start from what the output holds.
    pub continued: bool,
    /// The sums that the first row will be added to, which are fetched meanwhile, and the step to the next row's.
    pub sums: Option<(*const Block, usize)>,
}

impl Chains {
    #[inline(always)]
    unsafe fn step<V: Vector, const ROWS: usize, const VECTORS: usize>(
        &self,
        sums: &mut [[V; VECTORS]; ROWS],
        k: usize,
    ) {
        // SAFETY: as for `run`, with `k` under `depth`.
        unsafe {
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
    }

    /// Asks for one cache line of each row's sums.
    #[inline(always)]
    fn fetch<const ROWS: usize>(&self, line: usize) {
        let Some((first, step)) = self.sums else { return };
        for r in 0..ROWS {
            Prefetcher::NEAR.fetch(first.wrapping_add(r * step).cast::<u8>().wrapping_add(64 * line), 1);
        }
    }

    /// Takes `ROWS` rows of `VECTORS` registers, `stride` apart from `out`, through `depth` steps.
    /// Returns the checksum of what it stored, less that of what it loaded from there. Both are taken in registers.
    #[inline(always)]
    pub unsafe fn run<V: Vector, const ROWS: usize, const VECTORS: usize>(
        self,
        out: *mut f32,
        stride: usize,
    ) -> u32 {
        // SAFETY: the caller vouches for every pointer, through `ROWS`, `VECTORS` and `depth`.
        unsafe {
            let mut sums = [[V::splat(0.0); VECTORS]; ROWS];
            for (r, sums) in sums.iter_mut().enumerate().filter(|_| self.continued) {
                for (v, sum) in sums.iter_mut().enumerate() {
                    *sum = V::load(out.add(r * stride + v * V::LANES));
                }
            }
            let before = if self.continued { checksum(&sums) } else { 0 };
            self.fetch::<ROWS>(size_of::<Block>() / 64 - 1);
            for group in 0..self.depth / UNROLLED {
                self.fetch::<ROWS>(group);
                for k in 0..UNROLLED {
                    self.step(&mut sums, group * UNROLLED + k);
                }
            }
            for k in self.depth / UNROLLED * UNROLLED..self.depth {
                self.step(&mut sums, k);
            }
            for (r, sums) in sums.iter().enumerate() {
                for (v, sum) in sums.iter().enumerate() {
                    sum.store(out.add(r * stride + v * V::LANES));
                }
            }
            checksum(&sums).wrapping_sub(before)
        }
    }
}

#[inline(always)]
unsafe fn checksum<V: Vector, const ROWS: usize, const VECTORS: usize>(sums: &[[V; VECTORS]; ROWS]) -> u32 {
    // SAFETY: this runs inside the caller's kernel.
    unsafe {
        let mut total = V::splat(0.0);
        for sums in sums {
            for &sum in sums {
                total = total.add_integers(sum);
            }
        }
        total.integer_total() as u32
    }
}
