//! Sums over neighbours in which each term has factors of its own: an edge's weight, or attention.

use crate::isa::{Isa, Kernel, Vector, prefetch, vectorized};
use crate::neighbours::{Scale, round};

/// A few of one destination's terms.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// Their row numbers.
    pub sources: &'a [u32],
    /// For each in turn, a factor for each equal group of columns.
    pub factors: &'a [f32],
}

impl Terms<'_> {
    fn groups(self) -> usize {
        self.factors.len() / self.sources.len()
    }

    /// The scale that holds these terms, given the greatest magnitude in each group of each row.
    pub fn scale(self, peaks: &[f32]) -> Scale {
        let (groups, mut coarsest) = (self.groups(), Scale::default());
        for (&source, factors) in self.sources.iter().zip(self.factors.chunks_exact(groups)) {
            for (peak, factor) in peaks[source as usize * groups..].iter().zip(factors) {
                coarsest = coarsest.max(Scale::holding(peak * factor));
            }
        }
        coarsest
    }

    /// Adds these terms of the matrix `rows` to `sum`, each rounded to `scale`.
    pub fn add_to(self, sum: &mut [i32], rows: &[f32], scale: Scale) {
        Isa::chosen().run(Gather { terms: self, sum, rows, multiplier: scale.factor() });
    }
}

/// Asks for a row that will soon be read.
#[inline]
pub fn fetch<T>(rows: &[T], row: usize, width: usize) {
    prefetch(rows.as_ptr().wrapping_add(row * width), width);
}

/// Asks for a few items that will soon be read.
#[inline]
pub fn fetch_all<T>(items: &[T]) {
    fetch(items, 0, items.len().min(MOST_FETCHED_BYTES / size_of::<T>()));
}

/// The processor follows a longer stretch by itself.
const MOST_FETCHED_BYTES: usize = 8 << 10;

struct Gather<'a> {
    terms: Terms<'a>,
    sum: &'a mut [i32],
    rows: &'a [f32],
    multiplier: f32,
}

impl Gather<'_> {
    /// Adds `N` registers' worth of a group's columns from `column`, and returns the next column.
    #[inline(always)]
    fn columns<V: Vector, const N: usize>(&mut self, group: usize, groups: usize, column: usize) -> usize {
        let width = self.sum.len();
        let out: *mut f32 = self.sum[column..][..N * V::LANES].as_mut_ptr().cast();
        // SAFETY: every pointer that is read or written comes from a slice of `N` registers.
        unsafe {
            let (zero, multiplier) = (V::splat(0.0), V::splat(self.multiplier));
            let mut sums = [zero; N];
            for (i, sum) in sums.iter_mut().enumerate() {
                *sum = V::load(out.add(i * V::LANES));
            }
            for (term, &source) in self.terms.sources.iter().enumerate() {
                let row = self.rows[source as usize * width + column..][..N * V::LANES].as_ptr();
                let factor = V::splat(self.terms.factors[term * groups + group]);
                for (i, sum) in sums.iter_mut().enumerate() {
                    *sum =
                        sum.add_rounded(zero.add_product(V::load(row.add(i * V::LANES)), factor), multiplier);
                }
            }
            for (i, sum) in sums.iter().enumerate() {
                sum.store(out.add(i * V::LANES));
            }
        }
        column + N * V::LANES
    }
}

impl Kernel for Gather<'_> {
    #[inline(always)]
    fn run<V: Vector>(mut self) {
        let (width, groups) = (self.sum.len(), self.terms.groups());
        let channels = width / groups;
        if channels == 1 {
            for (&source, factors) in self.terms.sources.iter().zip(self.terms.factors.chunks_exact(width)) {
                let (row, multiplier) = (&self.rows[source as usize * width..], self.multiplier);
                for ((sum, x), factor) in self.sum.iter_mut().zip(row).zip(factors) {
                    *sum = sum.wrapping_add(round(x * factor * multiplier));
                }
            }
            return;
        }
        for group in 0..groups {
            let (mut column, end) = (group * channels, (group + 1) * channels);
            while column + V::LANES <= end {
                column = match (end - column) / V::LANES {
                    8.. => self.columns::<V, 8>(group, groups, column),
                    2.. => self.columns::<V, 2>(group, groups, column),
                    _ => self.columns::<V, 1>(group, groups, column),
                };
            }
            for (sum, column) in self.sum[column..end].iter_mut().zip(column..) {
                for (term, &source) in self.terms.sources.iter().enumerate() {
                    let x = self.rows[source as usize * width + column];
                    *sum = sum
                        .wrapping_add(round(x * self.terms.factors[term * groups + group] * self.multiplier));
                }
            }
        }
    }
}

/// Attention's scores: `leaky_relu(a + b, slope) - shift`.
#[inline]
pub fn scores(out: &mut [f32], [a, b, shift]: [&[f32]; 3], slope: f32) {
    for (((out, a), b), shift) in out.iter_mut().zip(a).zip(b).zip(shift) {
        let [above, below] = [a + b, (a + b) * slope];
        *out = if above > 0.0 { above } else { below } - shift;
    }
}

/// Replaces each entry by its exponential, by Cephes's polynomial. Unlike libm's it has no branch, so it
/// vectorises. Results under 10^-37 become zero, and those over 10^38 infinite.
pub fn exp(entries: &mut [f32]) {
    const ROUNDER: f32 = (3 << 22) as f32;
    const LN_2: [f32; 2] = [355.0 / 512.0, -2.121_944_4e-4];
    const SERIES: [f32; 6] =
        [1.987_569_1e-4, 1.398_199_9e-3, 8.333_452e-3, 4.166_579_6e-2, 0.166_666_66, 0.5];
    vectorized! {
        for entry in entries {
            let x = entry.clamp(-88.0, 89.0);
            let shifted = x * std::f32::consts::LOG2_E + ROUNDER;
            let r = x - (shifted - ROUNDER) * LN_2[0] - (shifted - ROUNDER) * LN_2[1];
            let series = SERIES[1..].iter().fold(SERIES[0], |sum, term| sum * r + term);
            // The power of two is in the low bits of `shifted`. The clamp's ends give zero and infinity.
            *entry = (series * r * r + r + 1.0) * f32::from_bits(shifted.to_bits().wrapping_add(127) << 23);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let (sources, multiplier) = ([3, 0, 3, 9, 4], Scale::holding(1.0).factor());
        for (groups, channels) in [(1, 1), (4, 1), (3, 7), (2, 50), (1, 300)] {
            let width = groups * channels;
            let (rows, factors) = (test_numbers(1, 10 * width), test_numbers(2, 5 * groups));
            let term =
                |t: usize, c| rows[sources[t] as usize * width + c] * factors[t * groups + c / channels];
            let plain = (0..width).map(|c| 1 + (0..5).map(|t| round(term(t, c) * multiplier)).sum::<i32>());
            for isa in Isa::all() {
                let (mut sum, terms) = (vec![1; width], Terms { sources: &sources, factors: &factors });
                isa.run(Gather { terms, sum: &mut sum, rows: &rows, multiplier });
                assert_eq!(sum, Vec::from_iter(plain.clone()), "{isa:?}");
            }
        }
    }

    #[test]
    fn the_exponential_is_within_one_rounding_and_hides_no_nan() {
        let xs = Vec::from_iter((-85_000..87_000).map(|i| i as f32 / 1000.0));
        let mut ys = xs.clone();
        exp(&mut ys);
        for (x, y) in xs.into_iter().zip(ys) {
            assert!((f64::from(y) / libm::exp(x.into()) - 1.0).abs() <= f32::EPSILON.into(), "{x}");
        }
        let mut ends = [0.0, -200.0, f32::NEG_INFINITY, 200.0, f32::NAN];
        exp(&mut ends);
        assert!(ends[..4] == [1.0, 0.0, 0.0, f32::INFINITY] && ends[4].is_nan());
    }
}
