//! Sums over neighbours of 8-bit rows.
//!
//! As in [`neighbours`](crate::neighbours), every term is rounded to its destination's [`Scale`] and added as an
//! integer. Here the scale is coarse, so most sums are made in 16-bit lanes, and all travel in few bits.

use std::ops::Range;

use super::lanes::{IntegerKernel, Integers};
use super::{parts, row_words};
use crate::isa::{Isa, prefetch, vectorized};
use crate::neighbours::{Scale, Sources, keep, round};
use crate::packing::Wanted;
use crate::scaled::Terms;

/// How many edges ahead a row is asked for. An edge takes so little time that many must be under way.
const LOOK_AHEAD: usize = 32;

/// A 16-bit sum has room for terms whose multipliers add up to this, with one more for each term's rounding.
const SHORT_ROOM: f32 = 256.0;

/// With multipliers from this on, 16-bit sums would fill up too often to pay.
const LARGE_MULTIPLIER: f32 = 64.0;

/// What takes a row's entries to a destination's scale: `fraction * 2^(shift - 15)`.
///
/// The fraction is odd. No product with a multiplier under 128 then lies halfway between two integers, so integer
/// and float instructions, which break ties differently, agree.
#[derive(Clone, Copy)]
struct Multiplier {
    fraction: i16,
    shift: u32,
}

impl Multiplier {
    #[inline(always)]
    fn near(x: f32) -> Self {
        let (exponent, mantissa) = (x.abs().to_bits() >> 23, x.to_bits() & 0x7f_ffff | 0x80_0000);
        let magnitude = (mantissa >> (9 + 126u32.saturating_sub(exponent)).min(31)) as i16 | 1;
        Self { fraction: if x < 0.0 { -magnitude } else { magnitude }, shift: exponent.saturating_sub(126) }
    }

    #[inline(always)]
    fn value(self) -> f32 {
        f32::from(self.fraction) * f32::from_bits((112 + self.shift) << 23)
    }
}

/// What one entry adds to a sum on `scale`, if a step of its row is `worth` so much in that sum.
#[inline(always)]
fn term(entry: i8, worth: f32, scale: Scale) -> i32 {
    round(f32::from(entry) * Multiplier::near(worth * scale.factor()).value())
}

/// Adds one row's entries to `sums`, by the definition.
pub fn add_term(sums: &mut [i64], entries: &[i8], worth: f32, scale: Scale) {
    vectorized! {
        let (worth, scale) = (worth, scale);
        sums.iter_mut().zip(entries).for_each(|(sum, &entry)| *sum += i64::from(term(entry, worth, scale)));
    }
}

impl Sources<'_> {
    /// [`Sources::sum`], if the rows are 8-bit.
    pub fn sum_bytes(self, sum: &mut [i32], terms: Range<usize>, scale: Scale, wanted: Wanted) -> i64 {
        self.sum_bytes_with(Isa::chosen(), sum, terms, scale, wanted)
    }

    #[inline(always)]
    fn sum_bytes_with(
        self,
        isa: Isa,
        sum: &mut [i32],
        terms: Range<usize>,
        scale: Scale,
        wanted: Wanted,
    ) -> i64 {
        let finished = &mut Finished { wanted, ..Finished::default() };
        isa.run_integers(Gather::<false> { sources: self, sum, terms, factors: &[], scale, finished });
        if finished.columns == sum.len() {
            return finished.checksum;
        }
        keep(sum, wanted)
    }
}

impl Terms<'_> {
    /// [`Terms::add_to`], if the rows are 8-bit.
    pub fn add_bytes_to(self, sum: &mut [i32], rows: &[f32], scale: Scale) {
        let (sources, factors) = (Sources { rows, list: self.sources }, self.factors);
        let (terms, finished) = (0..sources.list.len(), &mut Finished::default());
        Isa::chosen().run_integers(Gather::<true> { sources, sum, terms, factors, scale, finished });
    }
}

/// With `SCALED` it adds to the sum, and each term has a factor for each equal group of columns.
struct Gather<'a, 'w, const SCALED: bool> {
    sources: Sources<'a>,
    sum: &'a mut [i32],
    terms: Range<usize>,
    factors: &'a [f32],
    scale: Scale,
    finished: &'a mut Finished<'w>,
}

/// The columns whose sums fitted 16 bits, as most do. They were masked and checksummed while still in registers.
#[derive(Default)]
struct Finished<'w> {
    wanted: Wanted<'w>,
    columns: usize,
    checksum: i64,
}

/// The columns that are being summed.
#[derive(Clone, Copy)]
struct Span {
    column: usize,
    group: usize,
    groups: usize,
}

impl<'a, const SCALED: bool> Gather<'a, '_, SCALED> {
    /// A term's entries from the span on, and what a step of them is worth.
    #[inline(always)]
    fn term(&self, term: usize, span: Span) -> (&'a [i8], f32) {
        let words = row_words(self.sum.len());
        let (entries, multiplier) =
            parts(&self.sources.rows[self.sources.list[term] as usize * words..][..words]);
        (
            &entries[span.column..],
            if SCALED { multiplier * self.factors[term * span.groups + span.group] } else { multiplier },
        )
    }

    /// Asks for `bytes` of a later term's row from the span on, and for the line after them.
    #[inline(always)]
    fn look_ahead(&self, term: usize, span: Span, bytes: usize) {
        let (Sources { rows, list }, words) = (self.sources, row_words(self.sum.len()));
        if !SCALED {
            let row =
                rows.as_ptr().wrapping_add(list[(term + LOOK_AHEAD).min(list.len() - 1)] as usize * words);
            prefetch(row.cast::<u8>().wrapping_add(span.column), bytes);
            prefetch(row.wrapping_add(words - 1), 1);
        }
    }

    /// Sums `N` registers' worth of 16-bit lanes, or `WIDE` of 32, which is the same. Returns the next column.
    #[inline(always)]
    fn columns<V: Integers, const N: usize, const WIDE: usize>(&mut self, span: Span) -> usize {
        let (columns, multiplier, mut next) = (WIDE * V::LANES, self.scale.factor(), self.terms.start);
        let out = self.sum[span.column..][..columns].as_mut_ptr();
        // SAFETY: every pointer that is read or written comes from a slice of `columns` entries.
        unsafe {
            loop {
                let (mut sums, mut room, first) = ([V::splat(0.0); N], SHORT_ROOM, next);
                while next < self.terms.end {
                    let (entries, worth) = self.term(next, span);
                    let size = (worth * multiplier).abs();
                    room -= size + 1.0 / 128.0;
                    if !(size < LARGE_MULTIPLIER && room > 0.0) {
                        break;
                    }
                    self.look_ahead(next, span, columns);
                    let (Multiplier { fraction, shift }, row) =
                        (Multiplier::near(worth * multiplier), entries[..columns].as_ptr());
                    for (i, sum) in sums.iter_mut().enumerate() {
                        *sum = sum.add_short_terms(row.add(2 * i * V::LANES), shift, fraction);
                    }
                    next += 1;
                }
                let is_new = !SCALED && first == self.terms.start;
                if is_new && next == self.terms.end {
                    self.finish(sums, span);
                    break;
                }
                for (i, sum) in sums.iter().enumerate() {
                    sum.put_shorts(out.add(2 * i * V::LANES), !is_new);
                }
                if next == self.terms.end {
                    break;
                } else if next == first {
                    self.add_wide::<V, WIDE>(next, span);
                    break;
                }
            }
        }
        span.column + columns
    }

    /// Writes a span's complete sums.
    #[inline(always)]
    fn finish<V: Integers, const N: usize>(&mut self, sums: [V; N], span: Span) {
        let out = self.sum[span.column..][..2 * N * V::LANES].as_mut_ptr();
        // SAFETY: `out` has room for all of them.
        unsafe {
            let mut total = V::splat(0.0);
            for (i, mut sum) in sums.into_iter().enumerate() {
                if let Some(bits) = self.finished.wanted {
                    let column = span.column + 2 * i * V::LANES;
                    sum = sum.keep_shorts(bits[column / 32] >> (column % 32));
                }
                sum.put_shorts(out.add(2 * i * V::LANES), false);
                total = total.add_pairs(sum);
            }
            self.finished.checksum += i64::from(total.total());
        }
        self.finished.columns += 2 * N * V::LANES;
    }

    /// Adds the terms from `first` on, in `N` registers of 32-bit lanes.
    #[inline(always)]
    fn add_wide<V: Integers, const N: usize>(&mut self, first: usize, span: Span) {
        let (columns, multiplier) = (N * V::LANES, self.scale.factor());
        let out: *mut f32 = self.sum[span.column..][..columns].as_mut_ptr().cast();
        // SAFETY: every pointer that is read or written comes from a slice of `columns` entries.
        unsafe {
            let mut sums = [V::splat(0.0); N];
            for (i, sum) in sums.iter_mut().enumerate() {
                *sum = V::load(out.add(i * V::LANES));
            }
            for term in first..self.terms.end {
                self.look_ahead(term, span, columns);
                let (entries, worth) = self.term(term, span);
                let (multiplier, row) =
                    (V::splat(Multiplier::near(worth * multiplier).value()), &entries[..columns]);
                for (i, sum) in sums.iter_mut().enumerate() {
                    *sum = sum
                        .add_rounded(V::load_bytes(row.as_ptr().add(i * V::LANES)).to_floats(), multiplier);
                }
            }
            for (i, sum) in sums.iter().enumerate() {
                sum.store(out.add(i * V::LANES));
            }
        }
    }
}

impl<const SCALED: bool> IntegerKernel for Gather<'_, '_, SCALED> {
    #[inline(always)]
    fn run<V: Integers>(mut self) {
        let groups = if SCALED { self.factors.len() / self.terms.len() } else { 1 };
        let channels = self.sum.len() / groups;
        for group in 0..groups {
            let (mut span, end) = (Span { column: group * channels, group, groups }, (group + 1) * channels);
            while span.column + 2 * V::LANES <= end {
                span.column = match (end - span.column) / (2 * V::LANES) {
                    8.. => self.columns::<V, 8, 16>(span),
                    4.. => self.columns::<V, 4, 8>(span),
                    2.. => self.columns::<V, 2, 4>(span),
                    _ => self.columns::<V, 1, 2>(span),
                };
            }
            if !SCALED && span.column < end {
                self.sum[span.column..].fill(0);
            }
            if span.column + V::LANES <= end {
                self.add_wide::<V, 1>(self.terms.start, span);
                span.column += V::LANES;
            }
            for at in self.terms.clone().take_while(|_| span.column < end) {
                let (entries, worth) = self.term(at, span);
                for (sum, &entry) in self.sum[span.column..end].iter_mut().zip(entries) {
                    *sum = sum.wrapping_add(term(entry, worth, self.scale));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::int8::{bound, quantize, test_rows};
    use crate::random::test_numbers;

    /// The scales of vertices of every size, whose greatest term is under one.
    fn scales() -> impl Iterator<Item = Scale> {
        (0..24).map(|bits| Scale::holding(0.9).for_bytes(1 << bits))
    }

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let list: Vec<u32> = (0..70).map(|i| i * 7 % 20).collect();
        for (groups, channels) in [(1, 1), (4, 1), (3, 7), (2, 50), (1, 256), (1, 509)] {
            let (width, factors) = (groups * channels, test_numbers(2, 63 * groups));
            let rows = test_rows(3, 20, width);
            for (isa, scale) in Isa::all().flat_map(|isa| scales().map(move |scale| (isa, scale))) {
                let plain = |factor: &dyn Fn(usize, usize) -> f32| {
                    let term = |t: usize, c: usize| {
                        let (entries, multiplier) =
                            parts(rows.chunks(row_words(width)).nth(list[t] as usize).unwrap());
                        term(entries[c], multiplier * factor(t, c), scale)
                    };
                    Vec::from_iter((0..width).map(|c| (0..63).map(|t| term(t, c)).sum::<i32>()))
                };
                let (sources, sum) = (Sources { rows: &rows, list: &list }, &mut vec![-1; width]);
                let wanted = Vec::from_iter(factors.iter().map(|x| x.to_bits()));
                for (count, wanted) in [(63, None), (63, Some(&wanted[..])), (2, Some(&wanted)), (0, None)] {
                    let counts = |t, c: usize| {
                        t < count && wanted.is_none_or(|bits| bits[c / 32] >> (c % 32) & 1 == 1)
                    };
                    let check = sources.sum_bytes_with(isa, sum, 0..count, scale, wanted);
                    assert_eq!(*sum, plain(&|t, c| f32::from(counts(t, c))), "{isa:?} {scale:?}");
                    assert_eq!(check, crate::checksum::narrow(sum));
                }
                let finished = &mut Finished::default();
                sum.fill(0);
                isa.run_integers(Gather::<true> {
                    sources,
                    sum,
                    terms: 0..63,
                    factors: &factors,
                    scale,
                    finished,
                });
                assert_eq!(*sum, plain(&|t, c| factors[t * groups + c / channels]), "{isa:?} {scale:?}");
            }
        }
    }

    #[test]
    fn the_longest_narrow_sum_of_the_largest_terms_fits() {
        for (peak, bits) in
            [-0.99, 0.99, 0.7, 1e-20, 3e30].into_iter().flat_map(|p| (0..32).map(move |b| (p, b)))
        {
            let (mut row, mut sum) = ([0.0; row_words(32)], [0; 32]);
            quantize(&mut row, &[peak; 32], 32);
            let scale = Scale::holding(bound(parts(&row).1)).for_bytes(1 << bits);
            Sources { rows: &row, list: &[0; 63] }.sum_bytes(&mut sum, 0..63, scale, None);
            assert!((sum[0] as f32 * scale.unit() / peak - 63.0).abs() < 0.5, "{peak} {bits}");
        }
    }
}
