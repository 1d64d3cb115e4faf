//! Rows of 8-bit or 16-bit integers with one scale each, and the arithmetic on them. Only 8-bit rows have products.
//!
//! A row is its entries, padded with zeros to whole words, and then a float32: what a step of one is worth.
//! No entry is the least integer, so that negating one never overflows.

mod amx;
mod checked;
pub mod errors;
mod gather;
mod lanes;
mod multiplier;
mod product;
mod terms;

pub(crate) use amx::amx_is_sound;
pub use product::{GROUP_ROWS, MOST_INNER, add_gradient, add_strip, pack, packed_words, product};

use crate::checksum::{CHECKED_AT_ONCE, Halves};
use crate::isa::vectorized;
use crate::lanes::{LANES, Lanes, Words};
use crate::neighbours::{Finished, Scale};

/// A row with no entry as large as this is rounded to zeros, so that no scale is near underflow.
const LEAST_PEAK: f32 = 1e-30;

/// The width of a row's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bits {
    /// Four to a word.
    Eight = 8,
    /// Two to a word.
    Sixteen = 16,
}

/// The integer that has some [`Bits`].
pub(crate) trait Entry: bytemuck::Pod + Into<f32> {
    const WIDTH: Bits;
    /// The low bits of a word.
    fn truncated(word: u32) -> Self;
    /// # Safety
    /// As for [`Lanes`].
    unsafe fn to_lanes<L: Lanes>(entries: &[Self; LANES]) -> L;
    /// # Safety
    /// Likewise.
    unsafe fn from_lanes<L: Lanes>(lanes: L) -> [Self; LANES];
}

macro_rules! entry {
    ($type:ty, $bits:ident, $widen:ident, $narrow:ident) => {
        impl Entry for $type {
            const WIDTH: Bits = Bits::$bits;
            #[inline(always)]
            fn truncated(word: u32) -> Self {
                word as Self
            }
            #[inline(always)]
            unsafe fn to_lanes<L: Lanes>(entries: &[Self; LANES]) -> L {
                unsafe { L::$widen(entries) }
            }
            #[inline(always)]
            unsafe fn from_lanes<L: Lanes>(lanes: L) -> [Self; LANES] {
                unsafe { lanes.$narrow() }
            }
        }
    };
}
entry!(i8, Eight, widen, narrow);
entry!(i16, Sixteen, widen_i16, narrow_i16);

/// Compiles `$body` for each [`Entry`], which it knows as `$entry`, and runs the one that has `$bits`.
macro_rules! with_entry {
    ($bits:expr, $entry:ident => $body:expr) => {
        match $bits {
            $crate::quantized::Bits::Eight => {
                type $entry = i8;
                $body
            }
            $crate::quantized::Bits::Sixteen => {
                type $entry = i16;
                $body
            }
        }
    };
}
pub(crate) use with_entry;

/// A row's entries, with the padding, and its scale.
#[inline(always)]
fn parts<E: Entry>(row: &[f32]) -> (&[E], f32) {
    let (scale, entries) = row.split_last().expect("a row has a scale");
    (bytemuck::cast_slice(entries), *scale)
}

/// The nearest integer, ties to even, in the low bits of the result.
#[inline(always)]
fn nearest(x: f32) -> u32 {
    (x + (3 << 22) as f32).to_bits()
}

impl Bits {
    /// Both widths.
    pub const ALL: [Self; 2] = [Self::Eight, Self::Sixteen];

    /// The 32-bit words in a row of so many columns.
    #[inline(always)]
    pub const fn row_words(self, columns: usize) -> usize {
        (columns * self as usize).div_ceil(32) + 1
    }

    /// The bits of a word that its first entry has.
    #[inline(always)]
    pub(crate) const fn mask(self) -> u32 {
        (1 << self as u32) - 1
    }

    /// The magnitude of a row's greatest entry.
    #[inline(always)]
    fn limit(self) -> f32 {
        (self.mask() / 2) as f32
    }

    /// More than the magnitude of anything in `row`.
    #[inline(always)]
    pub fn bound(self, row: &[f32]) -> f32 {
        (self.limit() + 1.0) * row[row.len() - 1]
    }

    /// The scale for numbers whose greatest magnitude has these bits, and what they are multiplied by to be rounded.
    /// A number that is not finite makes the scale NaN, and so all that is computed from the row.
    #[inline(always)]
    fn scale_for(self, peak_bits: u32) -> [f32; 2] {
        let peak = f32::from_bits(peak_bits);
        let usable = peak_bits >= LEAST_PEAK.to_bits();
        let scale = if peak_bits < f32::INFINITY.to_bits() { peak * (1.0 / self.limit()) } else { f32::NAN };
        [if usable { scale } else { 0.0 }, if usable { self.limit() / peak } else { 0.0 }]
    }

    /// The checksum of words whose entries were added up in sixteen lanes, an entry to a lane in turn.
    #[inline(always)]
    pub(crate) fn checksum_of_lanes(self, sums: Words) -> u32 {
        sums.iter()
            .zip(0..)
            .fold(0, |all, (sum, lane)| all.wrapping_add(sum.wrapping_shl(lane * self as u32)))
    }

    /// Rounds each row of `x`, which has `columns`, to the nearest steps of its own scale.
    pub fn quantize(self, out: &mut [f32], x: &[f32], columns: usize) {
        // Finding several rows' scales before using any hides the wait for each division.
        const ROWS: usize = 16;
        let words = self.row_words(columns);
        with_entry!(self, E => vectorized! {
            for (out, x) in out.chunks_mut(ROWS * words).zip(x.chunks(ROWS * columns)) {
                let mut peaks = [0; ROWS];
                for (peak, row) in peaks.iter_mut().zip(x.chunks_exact(columns)) {
                    *peak = row.iter().fold(0, |most, x| most.max(x.abs().to_bits()));
                }
                for ((out, row), peak) in out.chunks_exact_mut(words).zip(x.chunks_exact(columns)).zip(peaks) {
                    let [scale, factor] = E::WIDTH.scale_for(peak);
                    (out[words - 2], out[words - 1]) = (0.0, scale);
                    for (entry, x) in bytemuck::cast_slice_mut(out).iter_mut().zip(row) {
                        *entry = E::truncated(nearest(x * factor));
                    }
                }
            }
        })
    }

    /// Gives what [`Bits::quantize`] would of each of the rounded `rows` times its factor, without going through floats.
    /// Returns the checksums of `out`, `rows` and `factors`, as those were in registers.
    pub fn rescale(self, out: &mut [f32], rows: &[f32], factors: &[f32]) -> [u32; 3] {
        let (words, mut checksums) = (rows.len() / factors.len(), [0; 3]);
        let ones = u32::MAX / self.mask();
        let signs = ones << (self as u32 - 1);
        vectorized! {
            let [mut written, mut read, mut bys] = [0u32; 3];
            for ((out, row), &by) in out.chunks_exact_mut(words).zip(rows.chunks_exact(words)).zip(factors) {
                // A row's greatest entry is the limit, unless all are zero, and rounding them again moves none.
                let before = row[words - 1];
                let [scale, factor] = self.scale_for((self.limit() * before * by).abs().to_bits());
                let [kept, flips] = [factor > 0.0, by < 0.0].map(|it| u32::from(it).wrapping_neg());
                for (out, word) in out.iter_mut().zip(&row[..words - 1]) {
                    // Negates each entry or none, with no carry from one to the next.
                    let flipped = word.to_bits() ^ flips;
                    let result = (((flipped & !signs) + (flips & ones)) ^ (flipped & signs)) & kept;
                    (written, read) = (written.wrapping_add(result), read.wrapping_add(word.to_bits()));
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

    /// Gives what [`Bits::quantize`] would of a complete narrow sum on a finite `scale`.
    ///
    /// The sum is read twice, and its checksum is the later reading's.
    pub fn finish_sum(self, out: &mut [f32], sum: &[i32], scale: Scale) -> Finished {
        let mut found = Finished::default();
        with_entry!(self, E => vectorized! {
            let (unit, words) = (scale.unit(), E::WIDTH.row_words(sum.len()));
            let peak = sum.iter().fold(0, |peak, x| x.unsigned_abs().max(peak));
            let [scale, factor] = E::WIDTH.scale_for((peak as f32 * unit).abs().to_bits());
            (out[words - 2], out[words - 1], found.row) = (0.0, scale, scale.to_bits());
            let entries = bytemuck::cast_slice_mut::<_, E>(out).chunks_mut(CHECKED_AT_ONCE);
            for (entries, part) in entries.zip(sum.chunks(CHECKED_AT_ONCE)) {
                let (mut halves, mut shift, mut row) = (Halves::default(), 0u32, found.row);
                for (entry, &x) in entries.iter_mut().zip(part) {
                    let low = nearest(x as f32 * unit * factor) & E::WIDTH.mask();
                    row = row.wrapping_add(low.wrapping_shl(shift));
                    (*entry, halves, shift) = (E::truncated(low), halves.with(x), shift + E::WIDTH as u32);
                }
                found = Finished { total: found.total + halves.total(), row };
            }
        });
        found
    }

    /// The numbers that `rows` stand for.
    pub fn dequantize(self, out: &mut [f32], rows: &[f32], columns: usize) {
        with_entry!(self, E => vectorized! {
            for (out, row) in out.chunks_exact_mut(columns).zip(rows.chunks_exact(self.row_words(columns))) {
                let (entries, scale) = parts::<E>(row);
                for (out, &entry) in out.iter_mut().zip(entries) {
                    *out = f32::from(entry) * scale;
                }
            }
        })
    }

    /// Rows of test numbers whose scales lie far apart.
    pub(crate) fn test_rows(self, seed: u64, rows: usize, columns: usize) -> Vec<f32> {
        let numbers = crate::random::test_numbers(seed, rows * columns).into_iter().enumerate();
        let numbers = Vec::from_iter(numbers.map(|(at, x)| x / (1 << (at / columns * 7 % 11)) as f32));
        let mut rounded = vec![0.0; rows * self.row_words(columns)];
        self.quantize(&mut rounded, &numbers, columns);
        rounded
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    fn each_width<T: Copy>(cases: &[T]) -> impl Iterator<Item = (Bits, T)> {
        cases.iter().flat_map(|&case| Bits::ALL.map(|width| (width, case)))
    }

    fn rounded(width: Bits, x: &[f32], columns: usize) -> Vec<f32> {
        let (mut rows, mut out) = (vec![f32::NAN; x.len() / columns * width.row_words(columns)], x.to_vec());
        width.quantize(&mut rows, x, columns);
        for (entries, _) in rows.chunks(width.row_words(columns)).map(parts::<i8>) {
            assert!(entries[columns * width as usize / 8..].iter().all(|&padding| padding == 0));
        }
        width.dequantize(&mut out, &rows, columns);
        out
    }

    #[test]
    fn every_entry_is_within_half_a_step_at_any_magnitude() {
        for (width, (columns, size)) in each_width(&[(1, 1.0), (7, 1e-25), (64, 3e38), (257, 0.01)]) {
            let x = Vec::from_iter(test_numbers(1, 19 * columns).iter().map(|x| x * size));
            for (row, near) in x.chunks(columns).zip(rounded(width, &x, columns).chunks(columns)) {
                let peak = row.iter().fold(0f32, |most, x| most.max(x.abs()));
                assert!(
                    row.iter()
                        .zip(near)
                        .all(|(x, y)| (x - y).abs() <= peak * (0.5 / width.limit() + 2.0 * f32::EPSILON)),
                    "{columns}"
                );
            }
        }
    }

    fn bits(row: &[f32]) -> &[u32] {
        bytemuck::cast_slice(row)
    }

    #[test]
    fn rescaling_gives_the_bits_of_multiplying_and_rounding_again() {
        let factors = [1.0, -0.3, 0.0, -0.0, 1e-29, -1e-33, 7e30, 0.1, 3.0];
        for (width, columns) in each_width(&[16, 50, 256]) {
            let mut rows = width.test_rows(1, factors.len(), columns);
            rows[7 * width.row_words(columns)..][..width.row_words(columns)].fill(0.0);
            let (mut x, mut plain, mut found) =
                (vec![0.0; factors.len() * columns], rows.clone(), rows.clone());
            width.dequantize(&mut x, &rows, columns);
            x.iter_mut().enumerate().for_each(|(at, x)| *x *= factors[at / columns]);
            width.quantize(&mut plain, &x, columns);
            let checksums = width.rescale(&mut found, &rows, &factors);
            assert_eq!(checksums, [&found[..], &rows, &factors].map(crate::checksum::words));
            assert_eq!(bits(&found), bits(&plain));
        }
        for width in Bits::ALL {
            let mut row = width.test_rows(1, 1, 4);
            width.rescale(&mut row, &width.test_rows(1, 1, 4), &[f32::INFINITY]);
            assert!(width.bound(&row).is_nan());
        }
    }

    #[test]
    fn a_finished_sum_has_the_bits_of_its_floats_rounded() {
        for (width, (columns, size, peak)) in
            each_width(&[(16, 0.0, 1.0), (50, 9.0, 1e-36), (50, 3e4, 1e-9), (256, 2e9, 1e20)])
        {
            let sum = Vec::from_iter(test_numbers(1, columns).iter().map(|x| (x.max(-0.1) * size) as i32));
            let (mut floats, scale) = (bytemuck::cast_slice(&sum).to_vec(), Scale::holding(peak));
            let (mut plain, mut found) =
                (vec![1.0; width.row_words(columns)], vec![1.0; width.row_words(columns)]);
            let total = crate::neighbours::finish(&mut floats, None, &[scale], None).total;
            width.quantize(&mut plain, &floats, columns);
            assert_eq!(
                width.finish_sum(&mut found, &sum, scale),
                Finished { total, row: crate::checksum::words(&plain) }
            );
            assert_eq!(bits(&found), bits(&plain));
        }
    }

    #[test]
    fn zeros_stay_zeros_and_what_is_not_finite_spoils_its_row() {
        for width in Bits::ALL {
            let most = width.limit();
            assert_eq!(
                rounded(width, &[0.0, 0.0, 1e-40, 0.0, most, 0.0], 2),
                [0.0, 0.0, 0.0, 0.0, most, 0.0]
            );
            assert!(rounded(width, &[1.0, f32::INFINITY, f32::NAN, 0.0], 2).iter().all(|x| x.is_nan()));
        }
    }
}
