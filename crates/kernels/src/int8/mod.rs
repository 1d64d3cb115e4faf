//! Rows of 8-bit integers with one scale each, and the arithmetic on them.
//!
//! A row is its entries, four to a word and padded with zeros, and then a float32: what a step of one is
//! worth. Entries lie between -127 and 127, so that negating one never overflows.

mod amx;
mod checked;
pub mod errors;
mod gather;
mod lanes;
mod multiplier;
mod product;
mod terms;

pub(crate) use amx::amx_is_sound;
pub use checked::quantize_checked;
pub use product::{GROUP_ROWS, MOST_INNER, add_gradient, add_strip, pack, packed_words, product};
pub use terms::add_term;

use crate::checksum::{CHECKED_AT_ONCE, Halves};
use crate::isa::vectorized;
use crate::neighbours::{Finished, Scale};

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

/// Gives what [`quantize`] would of each of the 8-bit `rows` times its factor, without going through floats.
/// Returns the checksums of `out`, `rows` and `factors`, as those were in registers.
pub fn rescale(out: &mut [f32], rows: &[f32], factors: &[f32]) -> [u32; 3] {
    let (words, mut checksums) = (rows.len() / factors.len(), [0; 3]);
    vectorized! {
        let [mut written, mut read, mut bys] = [0u32; 3];
        for ((out, row), &by) in out.chunks_exact_mut(words).zip(rows.chunks_exact(words)).zip(factors) {
            // A row's greatest entry is the limit, unless all are zero, and rounding them again moves none.
            let before = parts(row).1;
            let [scale, factor] = scale_for((LIMIT * before * by).abs().to_bits());
            let [kept, flips] = [factor > 0.0, by < 0.0].map(|it| u32::from(it).wrapping_neg());
            for (out, four) in out.iter_mut().zip(&row[..words - 1]) {
                // Negates each byte or none, with no carry from one to the next.
                let flipped = four.to_bits() ^ flips;
                let result = (((flipped & 0x7f7f_7f7f) + (flips & 0x0101_0101)) ^ (flipped & 0x8080_8080)) & kept;
                (written, read) = (written.wrapping_add(result), read.wrapping_add(four.to_bits()));
                *out = f32::from_bits(result);
            }
            out[words - 1] = scale;
            (written, read) = (written.wrapping_add(scale.to_bits()), read.wrapping_add(before.to_bits()));
            bys = bys.wrapping_add(by.to_bits());
        }
        checksums = [written, read, bys];
    }
    checksums
}

/// Gives what [`quantize`] would of a complete narrow sum on a finite `scale`.
///
/// The sum is read twice, and its checksum is the later reading's.
pub fn finish_sum(out: &mut [f32], sum: &[i32], scale: Scale) -> Finished {
    let mut found = Finished::default();
    vectorized! {
        let (unit, words) = (scale.unit(), row_words(sum.len()));
        let peak = sum.iter().fold(0, |peak, x| x.unsigned_abs().max(peak));
        let [scale, factor] = scale_for((peak as f32 * unit).abs().to_bits());
        (out[words - 2], out[words - 1], found.row) = (0.0, scale, scale.to_bits());
        let entries = bytemuck::cast_slice_mut::<_, u8>(out).chunks_mut(CHECKED_AT_ONCE);
        for (entries, part) in entries.zip(sum.chunks(CHECKED_AT_ONCE)) {
            let (mut halves, mut shift, mut row) = (Halves::default(), 0u32, found.row);
            for (entry, &x) in entries.iter_mut().zip(part) {
                let byte = nearest(x as f32 * unit * factor) & 0xff;
                row = row.wrapping_add(byte.wrapping_shl(shift));
                (*entry, halves, shift) = (byte as u8, halves.with(x), shift + 8);
            }
            found = Finished { total: found.total + halves.total(), row };
        }
    }
    found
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

    fn bits(row: &[f32]) -> &[u32] {
        bytemuck::cast_slice(row)
    }

    #[test]
    fn rescaling_gives_the_bits_of_multiplying_and_rounding_again() {
        let factors = [1.0, -0.3, 0.0, -0.0, 1e-29, -1e-33, 7e30, 0.1, 3.0];
        for columns in [16, 50, 256] {
            let mut rows = test_rows(1, factors.len(), columns);
            rows[7 * row_words(columns)..][..row_words(columns)].fill(0.0);
            let (mut x, mut plain, mut found) =
                (vec![0.0; factors.len() * columns], rows.clone(), rows.clone());
            dequantize(&mut x, &rows, columns);
            x.iter_mut().enumerate().for_each(|(at, x)| *x *= factors[at / columns]);
            quantize(&mut plain, &x, columns);
            let checksums = rescale(&mut found, &rows, &factors);
            assert_eq!(checksums, [&found[..], &rows, &factors].map(crate::checksum::words));
            assert_eq!(bits(&found), bits(&plain));
        }
        let mut row = test_rows(1, 1, 4);
        rescale(&mut row, &test_rows(1, 1, 4), &[f32::INFINITY]);
        assert!(parts(&row).1.is_nan());
    }

    #[test]
    fn a_finished_sum_has_the_bits_of_its_floats_rounded() {
        for (columns, size, peak) in [(16, 0.0, 1.0), (50, 9.0, 1e-36), (50, 3e4, 1e-9), (256, 2e9, 1e20)] {
            let sum = Vec::from_iter(test_numbers(1, columns).iter().map(|x| (x.max(-0.1) * size) as i32));
            let (mut floats, scale) = (bytemuck::cast_slice(&sum).to_vec(), Scale::holding(peak));
            let (mut plain, mut found) = (vec![1.0; row_words(columns)], vec![1.0; row_words(columns)]);
            let total = crate::neighbours::finish(&mut floats, None, &[scale], None).total;
            quantize(&mut plain, &floats, columns);
            assert_eq!(
                finish_sum(&mut found, &sum, scale),
                Finished { total, row: crate::checksum::words(&plain) }
            );
            assert_eq!(bits(&found), bits(&plain));
        }
    }

    #[test]
    fn zeros_stay_zeros_and_what_is_not_finite_spoils_its_row() {
        assert_eq!(rounded(&[0.0, 0.0, 1e-40, 0.0, 127.0, 0.0], 2), [0.0, 0.0, 0.0, 0.0, 127.0, 0.0]);
        assert!(rounded(&[1.0, f32::INFINITY, f32::NAN, 0.0], 2).iter().all(|x| x.is_nan()));
    }
}
