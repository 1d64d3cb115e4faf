//! Sums over neighbours in which each term has factors of its own: an edge's weight, or attention.

use crate::isa::{prefetch, vectorized};

/// A few of one destination's terms.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// Their row numbers.
    pub sources: &'a [u32],
    /// For each in turn, a factor for each equal group of columns.
    pub factors: &'a [f32],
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
