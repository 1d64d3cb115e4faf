//! Sums over neighbours as integers, which add in any order.
//!
//! Each destination has its own [`Scale`], set by the largest entry among its terms. Every term is rounded
//! to that scale once, so partial sums made on different machines add up to the same integer.

use std::ops::Range;

use crate::checksum;
use crate::isa::{Isa, Kernel, Vector, prefetch, vectorized};
use crate::packing::Wanted;

/// A term's magnitude is under 2 to this power, in units of its scale.
pub(crate) const TERM_BITS: u32 = 25;

/// The most terms whose sum is sure to fit 32 bits. Longer sums are *wide*, and take 64.
pub const NARROW_TERMS: usize = (1 << (31 - TERM_BITS)) - 1;

/// A vertex with fewer neighbours than this rounds 8-bit rows to terms of 8 bits.
const BYTE_TERMS: u32 = 32;

/// Rows are asked for early enough to keep this many words on their way from memory, but only so many edges ahead.
const WORDS_AHEAD: usize = 1536;
const MOST_EDGES_AHEAD: usize = 24;

/// The spacing of one destination's integers. Scales order by coarseness, so they combine by `max`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Scale(u8);

impl Scale {
    /// The scale for terms whose greatest magnitude is `peak`: its float32 exponent.
    #[inline]
    pub fn holding(peak: f32) -> Self {
        Self((peak.to_bits() >> 23) as u8)
    }

    /// Makes it the coarser of the two. Returns what that added to its byte, for a checksum to follow.
    #[inline]
    pub fn raise(&mut self, other: Self) -> u32 {
        let before = std::mem::replace(self, other.max(*self));
        (self.0 - before.0).into()
    }

    /// The coarser scale on which a vertex of this degree sums 8-bit rows.
    ///
    /// A term takes 8 bits with its sign, and one more each time the degree doubles beyond 32. Otherwise
    /// one large term would round a hub's many small ones to nothing.
    #[inline]
    pub fn for_bytes(self, degree: u32) -> Self {
        let coarser = self.0.saturating_add((TERM_BITS - byte_term_bits(degree)) as u8);
        Self(coarser.min(u8::MAX - 1).max(self.0))
    }

    #[inline]
    fn exponent(self) -> u32 {
        u32::from(self.0).max(TERM_BITS)
    }

    /// What a term is multiplied by before it is rounded.
    #[inline]
    pub fn factor(self) -> f32 {
        f32::from_bits((253 + TERM_BITS - self.exponent()) << 23)
    }

    /// Whether every term that it holds is finite.
    #[inline]
    pub fn is_finite(self) -> bool {
        self.0 < u8::MAX
    }

    /// What one integer step is worth. It is NaN if a term was not finite, and so then is the sum.
    #[inline]
    pub fn unit(self) -> f32 {
        if self.0 == u8::MAX { f32::NAN } else { f32::from_bits((self.exponent() + 1 - TERM_BITS) << 23) }
    }
}

/// The nearest integer, ties to even, as the vector instructions round.
#[inline(always)]
pub fn round(x: f32) -> i32 {
    // Adding 1.5 * 2^52 leaves the integer in the low bits, with no call into the C library.
    (f64::from(x) + (3u64 << 51) as f64).to_bits() as i32
}

/// A row-major matrix to sum rows of, and lists of which rows.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    /// The matrix.
    pub rows: &'a [f32],
    /// Row numbers. Sums take consecutive ranges of this, so rows past a range's end are prefetched.
    pub list: &'a [u32],
}

impl Sources<'_> {
    /// Sets `sum` to that of the rows that `terms` lists, which are at most [`NARROW_TERMS`], and to zero where it is
    /// not `wanted`. Returns its checksum.
    pub fn sum(self, sum: &mut [i32], terms: Range<usize>, scale: Scale, wanted: Wanted) -> i64 {
        let mut checksum = 0;
        let terms = Gather { sources: self, terms, multiplier: scale.factor() };
        Isa::chosen().run(Sum { terms, sum, wanted, checksum: &mut checksum });
        checksum
    }
}

/// Zeroes the columns of a sum that are not `wanted`, and returns the checksum of the rest.
pub fn keep(sum: &mut [i32], wanted: Wanted) -> i64 {
    let mut checksum = 0;
    Isa::chosen().run(Sum { terms: Summed, sum, wanted, checksum: &mut checksum });
    checksum
}

/// What a [`Sum`] adds up. Each method is given the sum as it stands.
trait Terms {
    /// `N` registers' worth of columns from `column`.
    fn columns<V: Vector, const N: usize>(&self, sum: &[i32], column: usize) -> [V; N];

    /// Sets the columns from `column` on, which do not fill a register.
    fn last_columns(&self, sum: &mut [i32], column: usize);
}

/// Terms that have been added up already.
struct Summed;

impl Terms for Summed {
    #[inline(always)]
    fn columns<V: Vector, const N: usize>(&self, sum: &[i32], column: usize) -> [V; N] {
        let words = sum[column..][..N * V::LANES].as_ptr();
        // SAFETY: the slice has `N` registers.
        unsafe {
            let mut sums = [V::splat(0.0); N];
            for (i, sum) in sums.iter_mut().enumerate() {
                *sum = V::load(words.add(i * V::LANES).cast());
            }
            sums
        }
    }

    fn last_columns(&self, _: &mut [i32], _: usize) {}
}

struct Gather<'a> {
    sources: Sources<'a>,
    terms: Range<usize>,
    multiplier: f32,
}

impl Terms for Gather<'_> {
    #[inline(always)]
    fn columns<V: Vector, const N: usize>(&self, sum: &[i32], column: usize) -> [V; N] {
        let (Sources { rows, list }, width) = (self.sources, sum.len());
        let ahead = (WORDS_AHEAD / (N * V::LANES)).min(MOST_EDGES_AHEAD);
        // SAFETY: every pointer that is read comes from a slice of `N` registers.
        unsafe {
            let (mut sums, multiplier) = ([V::splat(0.0); N], V::splat(self.multiplier));
            for term in self.terms.clone() {
                let row = rows[list[term] as usize * width + column..][..N * V::LANES].as_ptr();
                let later = list[(term + ahead).min(list.len() - 1)] as usize * width + column;
                prefetch(rows.as_ptr().wrapping_add(later), N * V::LANES);
                for (i, sum) in sums.iter_mut().enumerate() {
                    *sum = sum.add_rounded(V::load(row.add(i * V::LANES)), multiplier);
                }
            }
            sums
        }
    }

    #[inline(always)]
    fn last_columns(&self, sum: &mut [i32], column: usize) {
        let (Sources { rows, list }, width) = (self.sources, sum.len());
        sum[column..].fill(0);
        for &source in &list[self.terms.clone()] {
            for (sum, x) in sum[column..].iter_mut().zip(&rows[source as usize * width..][column..width]) {
                *sum = sum.wrapping_add(round(x * self.multiplier));
            }
        }
    }
}

/// A sum is masked and checksummed before it leaves the registers, since most lists have only a term or two.
struct Sum<'a, T> {
    terms: T,
    sum: &'a mut [i32],
    wanted: Wanted<'a>,
    checksum: &'a mut i64,
}

impl<T: Terms> Sum<'_, T> {
    /// Whether each column from `column` is wanted, as far as its word goes.
    #[inline(always)]
    fn wanted_from(wanted: &[u32], column: usize) -> u32 {
        wanted[column / 32] >> (column % 32)
    }

    /// Makes `N` registers' worth of columns from `column`, and returns the next column. Each lane adds up its
    /// words in `all`, and their high halves in `high`.
    #[inline(always)]
    fn columns<V: Vector, const N: usize>(&mut self, column: usize, [all, high]: &mut [V; 2]) -> usize {
        let mut sums = self.terms.columns::<V, N>(self.sum, column);
        let out = self.sum[column..][..N * V::LANES].as_mut_ptr();
        // SAFETY: `out` has `N` registers.
        unsafe {
            if let Some(wanted) = self.wanted {
                for (i, sum) in sums.iter_mut().enumerate() {
                    *sum = sum.keep(Self::wanted_from(wanted, column + i * V::LANES));
                }
            }
            for (i, &sum) in sums.iter().enumerate() {
                sum.store(out.add(i * V::LANES).cast());
                (*all, *high) = (all.add_integers(sum), high.add_integers(sum.high_halves()));
            }
        }
        column + N * V::LANES
    }
}

impl<T: Terms> Kernel for Sum<'_, T> {
    #[inline(always)]
    fn run<V: Vector>(mut self) {
        let (mut column, width) = (0, self.sum.len());
        while column + V::LANES <= width {
            // SAFETY: these are the kernel's own registers.
            let (end, mut totals) = (width.min(column + (1 << 15)), unsafe { [V::splat(0.0); 2] });
            while column + V::LANES <= end {
                column = match (end - column) / V::LANES {
                    16.. if V::ROOMY => self.columns::<V, 16>(column, &mut totals),
                    8.. => self.columns::<V, 8>(column, &mut totals),
                    4.. => self.columns::<V, 4>(column, &mut totals),
                    2.. => self.columns::<V, 2>(column, &mut totals),
                    _ => self.columns::<V, 1>(column, &mut totals),
                };
            }
            // SAFETY: likewise.
            let (all, high) = unsafe { (totals[0].integer_total(), totals[1].integer_total()) };
            // The low halves' sum is what the high halves' leaves, and so few cannot overflow.
            *self.checksum += (i64::from(high) << 16) + i64::from(all.wrapping_sub(high << 16));
        }
        if column < width {
            self.terms.last_columns(self.sum, column);
            let wanted = self.wanted.map_or(u32::MAX, |wanted| Self::wanted_from(wanted, column));
            for (bit, x) in self.sum[column..].iter_mut().enumerate() {
                *x *= (wanted >> bit & 1) as i32;
                *self.checksum += i64::from(*x);
            }
        }
    }
}

/// Adds a narrow sum to a wide one.
pub fn add_to_wide(sum: &mut [i64], part: &[i32]) {
    vectorized! {
        for (sum, &x) in sum.iter_mut().zip(part) {
            *sum = sum.wrapping_add(x.into());
        }
    }
}

/// The most bits, with the sign, of a sum of so many terms.
pub fn most_bits(terms: usize) -> u32 {
    if terms > NARROW_TERMS { 64 } else { TERM_BITS + 1 + terms.next_power_of_two().ilog2() }
}

/// The same for terms from 8-bit rows, bound for a vertex of this degree.
pub fn most_byte_bits(terms: usize, degree: u32) -> u32 {
    let bits = byte_term_bits(degree) + 1 + terms.next_power_of_two().ilog2();
    if bits > 32 { most_bits(terms) } else { bits }
}

/// What [`TERM_BITS`] is for those terms.
#[inline]
fn byte_term_bits(degree: u32) -> u32 {
    (7 + u32::BITS - (degree / BYTE_TERMS).leading_zeros()).min(TERM_BITS)
}

/// Turns a complete narrow sum, held as the bits of `row`, into floats. Returns the sum's checksum.
/// There is one scale, or one for each column.
pub fn finish_narrow(row: &mut [f32], scales: &[Scale]) -> i64 {
    let check = checksum::narrow(bytemuck::cast_slice(row));
    vectorized! {
        let finish = |x: &mut f32, unit: f32| *x = x.to_bits() as i32 as f32 * unit;
        match *scales {
            [scale] => row.iter_mut().for_each(|x| finish(x, scale.unit())),
            _ => row.iter_mut().zip(scales).for_each(|(x, scale)| finish(x, scale.unit())),
        }
    }
    check
}

/// Turns a complete wide sum into floats, likewise.
pub fn finish_wide(row: &mut [f32], sum: &[i64], scales: &[Scale]) -> i64 {
    vectorized! {
        let entries = row.iter_mut().zip(sum);
        match *scales {
            [scale] => entries.for_each(|(x, &sum)| *x = sum as f32 * scale.unit()),
            _ => entries.zip(scales).for_each(|((x, &sum), scale)| *x = sum as f32 * scale.unit()),
        }
    }
    checksum::wide(sum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::{Stream, test_numbers};

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let list: Vec<u32> = (0..70).map(|i| i * 7 % 20).collect();
        let multiplier = Scale::holding(1.0).factor();
        for width in [1, 7, 16, 50, 256, 509] {
            let rows = test_numbers(3, 20 * width);
            let term = |&source: &u32, c: usize| {
                (rows[source as usize * width + c] * multiplier).round_ties_even() as i32
            };
            let plain: Vec<i32> = (0..width).map(|c| list[5..68].iter().map(|s| term(s, c)).sum()).collect();
            for isa in Isa::all() {
                let (mut sum, mut checksum) = (vec![-1; width], 0);
                let terms =
                    Gather { sources: Sources { rows: &rows, list: &list }, terms: 5..68, multiplier };
                isa.run(Sum { terms, sum: &mut sum, wanted: None, checksum: &mut checksum });
                assert_eq!((checksum, &sum), (checksum::narrow(&plain), &plain), "{isa:?}");
            }
        }
    }

    #[test]
    fn every_instruction_set_keeps_the_wanted_columns_and_gives_their_checksum() {
        for (isa, width) in Isa::all().flat_map(|isa| [1, 16, 50, 256, 509, 70_001].map(|width| (isa, width)))
        {
            let words = Vec::from_iter((0..width as u32).map(|at| Stream::new(1).bits(at)));
            let plain = (0..width).map(|c| words[c] as i32 * (words[c / 32] >> (c % 32) & 1) as i32);
            let (mut sum, mut checksum) = (bytemuck::cast_slice(&words).to_vec(), 0);
            isa.run(Sum { terms: Summed, sum: &mut sum, wanted: Some(&words), checksum: &mut checksum });
            assert_eq!((checksum, &sum), (checksum::narrow(&sum), &Vec::from_iter(plain)), "{isa:?}");
        }
    }

    #[test]
    fn the_longest_narrow_sum_of_the_largest_terms_fits() {
        for peak in [0.0, 1e-44, 1e-30, 1.0f32.next_down(), 3e30] {
            let (scale, mut sum) = (Scale::holding(peak), [0.0]);
            let sources = Sources { rows: &[peak], list: &[0; NARROW_TERMS] };
            sources.sum(bytemuck::cast_slice_mut(&mut sum), 0..NARROW_TERMS, scale, None);
            finish_narrow(&mut sum, &[scale]);
            assert!((sum[0] - 63.0 * peak).abs() <= 1e-5 * peak + 1e-36, "{peak} gave {sum:?}");
        }
    }

    #[test]
    fn a_term_that_is_not_finite_spoils_the_sum() {
        assert!(Scale::holding(f32::INFINITY).unit().is_nan() && Scale::holding(f32::NAN).unit().is_nan());
    }
}
