//! The innermost loop of a dense product: a block of chains that all stay in registers.

use crate::binned::SUM_BYTES;
use crate::dense::DEPTH;
use crate::isa::{Prefetcher, Vector};
use crate::lookahead::Lookahead;

/// Steps in one turn of the innermost loop, or half of them with narrow registers. It then counts and fetches less often.
const STEPS: usize = 4;

/// A turn's requests for its [`Lookahead`].
const REQUESTS: usize = 2;

/// What a block's chains multiply.
pub(crate) struct Chains {
    pub left: *const f32,
    pub row_step: usize,
    pub inner_step: usize,
    pub right: *const f32,
    pub depth: usize,
    /// Whether the chains start from what the output holds.
    pub continued: bool,
    /// The binned sums that are fetched meanwhile for the first row, and the bytes from there to the next row's.
    pub sums: Option<(*const u8, usize)>,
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

    /// Asks for one cache line of each row's sums, so many bytes into them.
    #[inline(always)]
    fn fetch_sums<const ROWS: usize>(&self, offset: usize) {
        let Some((first, step)) = self.sums else { return };
        for r in 0..ROWS {
            Prefetcher::FAR.fetch(first.wrapping_add(r * step + offset), 1);
        }
    }

    /// Takes `ROWS` rows of `VECTORS` registers, `stride` apart from `out`, through `depth` steps.
    /// Returns the checksum of what it stored, less that of what it loaded from there. Both are taken in registers.
    #[inline(always)]
    pub unsafe fn run<V: Vector, const ROWS: usize, const VECTORS: usize>(
        mut self,
        out: *mut f32,
        stride: usize,
        lookahead: &mut Lookahead,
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
            let (columns, steps) = (VECTORS * V::LANES, if V::ROOMY { STEPS } else { 2 * STEPS });
            let turns = self.depth / steps;
            let mut share = lookahead.share(REQUESTS * turns, ROWS * columns * steps / REQUESTS);
            self.fetch_sums::<ROWS>(columns * SUM_BYTES);
            for turn in 0..turns {
                (0..REQUESTS).for_each(|_| share.request());
                self.fetch_sums::<ROWS>(turn * (steps * columns * SUM_BYTES / DEPTH));
                // The next block's chains have waited since the last strip.
                if self.continued && turn < ROWS {
                    Prefetcher::NEAR.fetch(out.wrapping_add((ROWS + turn) * stride), columns);
                }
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
