//! Rows of 8-bit integers with one scale each, and the arithmetic on them.
//!
//! A row is its entries, four to a word and padded with zeros, and then a float32: what a step of one is
//! worth. Entries lie between -127 and 127, so that negating one never overflows.

mod gather;
mod lanes;
mod product;
mod terms;

pub use product::{GROUP_ROWS, MOST_INNER, add_gradient, pack, packed_words, product};
pub use terms::{Rounding, add_term};

use crate::isa::vectorized;

/// The magnitude of a row's greatest entry.
const LIMIT: f32 = 127.0;

/// A row with no entry as large as this is rounded to zeros, so that no scale is near underflow.
const LEAST_PEAK: f32 = 1e-30;

/// The 32-bit words in a row of so many columns.
pub const fn row_words(columns: usize) -> usize {
    columns.div_ceil(4) + 1
}

/// A row's entries, with the padding, and its scale.
#[inline(always)]
pub fn parts(row: &[f32]) -> (&[i8], f32) {
    let (scale, entries) = row.split_last().expect("a row has a scale");
    (bytemuck::cast_slice(entries), *scale)
}

/// More than the magnitude of anything that a row of this scale holds.
#[inline(always)]
pub fn bound(scale: f32) -> f32 {
    128.0 * scale
}

/// The scale for numbers whose greatest magnitude has these bits, and what they are multiplied by to be rounded.
/// A number that is not finite makes the scale NaN, and so all that is computed from the row.
#[inline(always)]
fn scale_for(peak_bits: u32) -> [f32; 2] {
    let peak = f32::from_bits(peak_bits);
    let usable = peak_bits >= LEAST_PEAK.to_bits();
    let scale = if peak_bits < f32::INFINITY.to_bits() { peak * (1.0 / LIMIT) } else { f32::NAN };
    [if usable { scale } else { 0.0 }, if usable { LIMIT / peak } else { 0.0 }]
}

/// The nearest integer, ties to even, in the low byte of the result.
#[inline(always)]
fn nearest(x: f32) -> u32 {
    (x + (3 << 22) as f32).to_bits()
}

/// Rounds each row of `x`, which has `columns`, to the nearest steps of its own scale.
pub fn quantize(out: &mut [f32], x: &[f32], columns: usize) {
    // Finding several rows' scales before using any hides the wait for each division.
    const ROWS: usize = 16;
    let words = row_words(columns);
    vectorized! {
        for (out, x) in out.chunks_mut(ROWS * words).zip(x.chunks(ROWS * columns)) {
            let mut peaks = [0; ROWS];
            for (peak, row) in peaks.iter_mut().zip(x.chunks_exact(columns)) {
                *peak = row.iter().fold(0, |most, x| most.max(x.abs().to_bits()));
            }
            for ((out, row), peak) in out.chunks_exact_mut(words).zip(x.chunks_exact(columns)).zip(peaks) {
                let [scale, factor] = scale_for(peak);
                (out[words - 2], out[words - 1]) = (0.0, scale);
                for (entry, x) in bytemuck::cast_slice_mut::<_, u8>(out).iter_mut().zip(row) {
                    *entry = nearest(x * factor) as u8;
                }
            }
        }
    }
}

/// The numbers that `rows` stand for.
pub fn dequantize(out: &mut [f32], rows: &[f32], columns: usize) {
    vectorized! {
        for (out, row) in out.chunks_exact_mut(columns).zip(rows.chunks_exact(row_words(columns))) {
            let (entries, scale) = parts(row);
            for (out, &entry) in out.iter_mut().zip(entries) {
                *out = f32::from(entry) * scale;
            }
        }
    }
}

/// Rows of test numbers whose scales lie far apart.
pub(crate) fn test_rows(seed: u64, rows: usize, columns: usize) -> Vec<f32> {
    let numbers = crate::random::test_numbers(seed, rows * columns).into_iter().enumerate();
    let numbers = Vec::from_iter(numbers.map(|(at, x)| x / (1 << (at / columns * 7 % 11)) as f32));
    let mut rounded = vec![0.0; rows * row_words(columns)];
    quantize(&mut rounded, &numbers, columns);
    rounded
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    fn rounded(x: &[f32], columns: usize) -> Vec<f32> {
        let (mut rows, mut out) = (vec![f32::NAN; x.len() / columns * row_words(columns)], x.to_vec());
        quantize(&mut rows, x, columns);
        for (entries, _) in rows.chunks(row_words(columns)).map(parts) {
            assert!(entries[columns..].iter().all(|&padding| padding == 0));
        }
        dequantize(&mut out, &rows, columns);
        out
    }

    #[test]
    fn every_entry_is_within_half_a_step_at_any_magnitude() {
        for (columns, size) in [(1, 1.0), (7, 1e-25), (64, 3e38), (257, 0.01)] {
            let x = Vec::from_iter(test_numbers(1, 19 * columns).iter().map(|x| x * size));
            for (row, near) in x.chunks(columns).zip(rounded(&x, columns).chunks(columns)) {
                let peak = row.iter().fold(0f32, |most, x| most.max(x.abs()));
                assert!(row.iter().zip(near).all(|(x, y)| (x - y).abs() <= peak / 253.9), "{columns}");
            }
        }
    }

    #[test]
    fn zeros_stay_zeros_and_what_is_not_finite_spoils_its_row() {
        assert_eq!(rounded(&[0.0, 0.0, 1e-40, 0.0, 127.0, 0.0], 2), [0.0, 0.0, 0.0, 0.0, 127.0, 0.0]);
        assert!(rounded(&[1.0, f32::INFINITY, f32::NAN, 0.0], 2).iter().all(|x| x.is_nan()));
    }
}
