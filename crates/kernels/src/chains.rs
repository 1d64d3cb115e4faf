//! The innermost loop of a dense product: a block of chains that all stay in registers.

use crate::isa::{Prefetcher, Vector};
use crate::lookahead::Lookahead;

/// Steps in one turn of the innermost loop, or half of them with narrow registers. It then counts and fetches less often.
const STEPS: usize = 4;

/// A turn's requests for its [`Lookahead`].
const REQUESTS: usize = 2;

/// What a block's chains multiply.
#[derive(Clone, Copy)]
pub(crate) struct Chains {
    pub left: *const f32,
    pub row_step: usize,
    pub inner_step: usize,
    pub right: *const f32,
    pub depth: usize,
    /// How many blocks lie side by side, each with the next part of `right`.
    pub parts: usize,
    /// Whether the chains start from what the output holds.
    pub continued: bool,
}

impl Chains {
    #[inline(always)]
    unsafe fn step<V: Vector, const ROWS: usize, const VECTORS: usize>(
        &mut self,
        sums: &mut [[V; VECTORS]; ROWS],
    ) {
        // SAFETY: as for `run`, for `depth` steps.
        unsafe {
            let mut right = [V::splat(0.0); VECTORS];
            for (v, right) in right.iter_mut().enumerate() {
                *right = V::load(self.right.add(v * V::LANES));
            }
            for (r, sums) in sums.iter_mut().enumerate() {
                let x = V::splat(*self.left.add(r * self.row_step));
                for (sum, &right) in sums.iter_mut().zip(&right) {
                    *sum = sum.add_product(x, right);
                }
            }
            self.left = self.left.wrapping_add(self.inner_step);
            self.right = self.right.add(VECTORS * V::LANES);
        }
    }

    /// Takes `ROWS` rows of `VECTORS` registers, `stride` apart from `out`, through `depth` steps.
    /// Returns lanes that add up to the checksum of what it stored, less that of what it loaded from there.
    #[inline(always)]
    pub unsafe fn run<V: Vector, const ROWS: usize, const VECTORS: usize>(
        mut self,
        mut out: *mut f32,
        stride: usize,
        lookahead: &mut Lookahead,
    ) -> V {
        let (columns, steps) = (VECTORS * V::LANES, if V::ROOMY { STEPS } else { 2 * STEPS });
        let (turns, left) = (self.depth / steps, self.left);
        let mut share = lookahead.share(REQUESTS * turns * self.parts, ROWS * columns * steps / REQUESTS);
        // SAFETY: the caller vouches for every pointer, through `ROWS`, `VECTORS`, `depth` and `parts`.
        unsafe {
            let mut change = V::splat(0.0);
            for _ in 0..self.parts {
                let mut sums = [[V::splat(0.0); VECTORS]; ROWS];
                if self.continued {
                    for (r, sums) in sums.iter_mut().enumerate() {
                        for (v, sum) in sums.iter_mut().enumerate() {
                            *sum = V::load(out.add(r * stride + v * V::LANES));
                        }
                        // The next rows' chains have waited since the last strip.
                        Prefetcher::NEAR.fetch(out.wrapping_add((ROWS + r) * stride), columns);
                    }
                    change = change.sub_integers(checksum(&sums));
                }
                for _ in 0..turns {
                    (0..REQUESTS).for_each(|_| share.request());
                    for _ in 0..steps {
                        self.step(&mut sums);
                    }
                }
                // Counted so, these few steps are not unrolled too.
                for _ in 0..std::hint::black_box(self.depth % steps) {
                    self.step(&mut sums);
                }
                for (r, sums) in sums.iter().enumerate() {
                    for (v, sum) in sums.iter().enumerate() {
                        sum.store(out.add(r * stride + v * V::LANES));
                    }
                }
                (change, out, self.left) =
                    (change.add_integers(checksum(&sums)), out.wrapping_add(columns), left);
            }
            change
        }
    }
}

#[inline(always)]
unsafe fn checksum<V: Vector, const ROWS: usize, const VECTORS: usize>(sums: &[[V; VECTORS]; ROWS]) -> V {
    // SAFETY: this runs inside the caller's kernel.
    unsafe {
        let mut total = V::splat(0.0);
        for sums in sums {
            for &sum in sums {
                total = total.add_integers(sum);
            }
        }
        total
    }
}
