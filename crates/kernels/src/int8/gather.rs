//! Sums over neighbours of 8-bit rows.
//!
//! As in [`neighbours`](crate::neighbours), every term is rounded to its destination's [`Scale`] and added as an
//! integer. Here the scale is coarse, so most sums are made in 16-bit lanes, and all travel in few bits.

use std::ops::Range;

use super::lanes::{IntegerKernel, Integers};
use super::terms::{Rounding, Shifts, Term};
use super::{parts, row_words};
use crate::isa::{Isa, prefetch};
use crate::neighbours::{Scale, Sources, keep};
use crate::packing::Wanted;
use crate::scaled::Terms;

/// How many edges ahead a row is asked for. An edge takes so little time that many must be under way.
const LOOK_AHEAD: usize = 32;

/// What the terms of a 16-bit sum may add up to.
const SHORT_ROOM: u32 = i16::MAX as u32;

impl Sources<'_> {
    /// [`Sources::sum`], if the rows are 8-bit.
    #[inline(always)]
    pub fn sum_bytes(
        self,
        sum: &mut [i32],
        terms: Range<usize>,
        (scale, rounding): (Scale, Rounding),
        wanted: Wanted,
    ) -> i64 {
        let finished = &mut Finished { wanted, ..Finished::default() };
        Gather::<false> { sources: self, sum, terms, factors: &[], scale, rounding, finished }
            .run_with(Isa::chosen());
        finished.checksum_of(sum)
    }
}

impl Terms<'_> {
    /// [`Terms::add_to`], if the rows are 8-bit.
    pub fn add_bytes_to(self, sum: &mut [i32], rows: &[f32], (scale, rounding): (Scale, Rounding)) {
        let (sources, factors) = (Sources { rows, list: self.sources }, self.factors);
        let (terms, finished) = (0..sources.list.len(), &mut Finished::default());
        Gather::<true> { sources, sum, terms, factors, scale, rounding, finished }.run_with(Isa::chosen());
    }
}

/// With `SCALED` it adds to the sum, and each term has a factor for each equal group of columns.
struct Gather<'a, 'w, const SCALED: bool> {
    sources: Sources<'a>,
    sum: &'a mut [i32],
    terms: Range<usize>,
    factors: &'a [f32],
    scale: Scale,
    rounding: Rounding,
    finished: &'a mut Finished<'w>,
}

/// A gather whose rounding is known to the compiler.
struct Rounded<'g, 'a, 'w, const SCALED: bool, const DITHERED: bool>(&'g mut Gather<'a, 'w, SCALED>);

/// The columns whose sums fitted 16 bits, as most do. They were masked and checksummed while still in registers.
#[derive(Default)]
struct Finished<'w> {
    wanted: Wanted<'w>,
    columns: usize,
    checksum: i64,
}

impl Finished<'_> {
    /// Does the same for the other columns, if any, and returns the whole checksum.
    #[inline(always)]
    fn checksum_of(&self, sum: &mut [i32]) -> i64 {
        if self.columns == sum.len() { self.checksum } else { keep(sum, self.wanted) }
    }
}

/// The columns that are being summed.
#[derive(Clone, Copy)]
struct Span {
    column: usize,
    group: usize,
    groups: usize,
}

impl<'a, const SCALED: bool> Gather<'a, '_, SCALED> {
    #[inline(always)]
    fn run_with(&mut self, isa: Isa) {
        match self.rounding {
            Rounding::Nearest => isa.run_integers(Rounded::<SCALED, false>(self)),
            Rounding::Dithered => isa.run_integers(Rounded::<SCALED, true>(self)),
        }
    }

    /// So many of a term's entries from the span on, and what takes them to the sum's scale.
    #[inline(always)]
    fn term(&self, term: usize, span: Span, columns: usize) -> (&'a [i8], Term) {
        let words = row_words(self.sum.len());
        let start = self.sources.list[term] as usize * words;
        let (entries, scale) = parts(&self.sources.rows[start..start + words]);
        let worth = if SCALED { scale * self.factors[term * span.groups + span.group] } else { scale };
        let multiplier = worth * self.scale.factor();
        // A row's scale is never negative, and saying so saves a few instructions.
        let multiplier = if SCALED { multiplier } else { multiplier.abs() };
        (&entries[span.column..][..columns], Term::new(multiplier, self.rounding))
    }

    /// Asks for `bytes` of a later term's row from the span on, and for the line after them.
    #[inline(always)]
    fn look_ahead(&self, term: usize, span: Span, bytes: usize) {
        let (Sources { rows, list }, words) = (self.sources, row_words(self.sum.len()));
        if let Some(&later) = list.get(term + LOOK_AHEAD).filter(|_| !SCALED) {
            let row = rows.as_ptr().wrapping_add(later as usize * words);
            prefetch(row.cast::<u8>().wrapping_add(span.column), bytes);
            prefetch(row.wrapping_add(words - 1), 1);
        }
    }

    /// Sums `N` registers' worth of 16-bit lanes. Returns the next column.
    #[inline(always)]
    fn columns<V: Integers, const N: usize>(&mut self, span: Span) -> usize {
        let (columns, Range { start, end }) = (2 * N * V::LANES, self.terms.clone());
        let (out, mut next) = (self.sum[span.column..][..columns].as_mut_ptr(), start);
        // SAFETY: every pointer that is read or written comes from a slice of `columns` entries.
        unsafe {
            loop {
                let (mut sums, mut room, is_new) = ([V::splat(0.0); N], SHORT_ROOM, !SCALED && next == start);
                while next < end {
                    let (entries, term) = self.term(next, span, columns);
                    let Some(left) = room.checked_sub(term.shifts.bound) else { break };
                    room = left;
                    self.look_ahead(next, span, columns);
                    let (row, Shifts { entry, product, .. }) = (entries.as_ptr(), *term.shifts);
                    let noise = term.noise(span.column)[..columns].as_ptr();
                    for (sum, at) in sums.iter_mut().zip((0..).step_by(2 * V::LANES)) {
                        let mut terms = V::short_terms(row.add(at), entry.into(), term.fraction);
                        if self.rounding == Rounding::Dithered {
                            terms =
                                terms.add_shorts(V::load(noise.add(at).cast())).shr_shorts(product.into());
                        }
                        *sum = sum.add_shorts(terms);
                    }
                    next += 1;
                }
                if is_new && next == end {
                    self.finish(sums, span);
                    break;
                }
                for (i, sum) in sums.iter().enumerate() {
                    sum.put_shorts(out.add(2 * i * V::LANES), !is_new);
                }
                next = self.add_large::<V>(out, columns, next, span);
                if next == end {
                    break;
                }
            }
        }
        span.column + columns
    }

    /// Adds to so many `columns` of `out` the terms from `next` on, up to one that suits 16 bits. Returns that one.
    #[inline(always)]
    unsafe fn add_large<V: Integers>(
        &self,
        out: *mut i32,
        columns: usize,
        mut next: usize,
        span: Span,
    ) -> usize {
        while next < self.terms.end {
            let (entries, term) = self.term(next, span, columns);
            if term.shifts.bound <= SHORT_ROOM {
                break;
            }
            self.look_ahead(next, span, columns);
            // SAFETY: the caller vouches for `out`, and the row is cut to size.
            unsafe {
                let factor = V::splat(term.factor());
                let (row, out) = (entries.as_ptr(), out.cast::<f32>());
                for at in (0..columns / V::LANES).map(|i| i * V::LANES) {
                    let entries = V::load_bytes(row.add(at)).to_floats();
                    V::load(out.add(at)).add_rounded(entries, factor).store(out.add(at));
                }
            }
            next += 1;
        }
        next
    }

    /// Sums the columns from the span's to `end`, which are too few to fill a register.
    #[inline(always)]
    fn add_rest(&mut self, span: Span, end: usize) {
        if !SCALED {
            self.sum[span.column..].fill(0);
        }
        for at in self.terms.clone() {
            let (entries, term) = self.term(at, span, end - span.column);
            let (sums, noise) = (&mut self.sum[span.column..end], term.noise(span.column));
            for ((sum, &entry), &noise) in sums.iter_mut().zip(entries).zip(noise) {
                *sum = sum.wrapping_add(term.with(entry, noise));
            }
        }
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
}

impl<const SCALED: bool, const DITHERED: bool> IntegerKernel for Rounded<'_, '_, '_, SCALED, DITHERED> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        let Gather { sources, sum, terms, factors, scale, finished, .. } = self.0;
        let rounding = if DITHERED { Rounding::Dithered } else { Rounding::Nearest };
        // A copy of its own stays in registers, as no store to the sum can change it.
        let (sources, terms, scale) = (*sources, terms.clone(), *scale);
        let mut gather = Gather::<SCALED> { sources, sum, terms, factors, scale, rounding, finished };
        let groups = if SCALED { gather.factors.len() / gather.terms.len() } else { 1 };
        let channels = gather.sum.len() / groups;
        for group in 0..groups {
            let (mut span, end) = (Span { column: group * channels, group, groups }, (group + 1) * channels);
            while span.column + 2 * V::LANES <= end {
                span.column = match (end - span.column) / (2 * V::LANES) {
                    8.. => gather.columns::<V, 8>(span),
                    4.. => gather.columns::<V, 4>(span),
                    2.. => gather.columns::<V, 2>(span),
                    _ => gather.columns::<V, 1>(span),
                };
            }
            if span.column < end {
                gather.add_rest(span, end);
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
    fn scales() -> impl Iterator<Item = (Scale, Rounding)> {
        let of = |rounding| {
            (0..24).map(move |bits| (Scale::holding(0.9).for_bytes(1 << bits, rounding), rounding))
        };
        of(Rounding::Nearest).chain(of(Rounding::Dithered))
    }

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let list: Vec<u32> = (0..70).map(|i| i * 7 % 20).collect();
        for (groups, channels) in [(1, 1), (4, 1), (3, 7), (2, 50), (1, 256), (1, 1309)] {
            let (width, factors) = (groups * channels, test_numbers(2, 63 * groups));
            let rows = test_rows(3, 20, width);
            for (isa, (scale, rounding)) in Isa::all().flat_map(|isa| scales().map(move |scale| (isa, scale)))
            {
                let plain = |factor: &dyn Fn(usize, usize) -> f32| {
                    let term = |t: usize, c: usize| {
                        let (entries, multiplier) =
                            parts(rows.chunks(row_words(width)).nth(list[t] as usize).unwrap());
                        Term::new(multiplier * factor(t, c) * scale.factor(), rounding).of(entries[c], c)
                    };
                    Vec::from_iter((0..width).map(|c| (0..63).map(|t| term(t, c)).sum::<i32>()))
                };
                let (sources, sum) = (Sources { rows: &rows, list: &list }, &mut vec![-1; width]);
                let wanted = Vec::from_iter(factors.iter().map(|x| x.to_bits()));
                for (count, wanted) in [(63, None), (63, Some(&wanted[..])), (2, Some(&wanted)), (0, None)] {
                    let counts = |t, c: usize| {
                        t < count && wanted.is_none_or(|bits| bits[c / 32] >> (c % 32) & 1 == 1)
                    };
                    let (terms, finished) = (0..count, &mut Finished { wanted, ..Finished::default() });
                    Gather::<false> { sources, sum, terms, factors: &[], scale, rounding, finished }
                        .run_with(isa);
                    let check = finished.checksum_of(sum);
                    assert_eq!(*sum, plain(&|t, c| f32::from(counts(t, c))), "{isa:?} {scale:?}");
                    assert_eq!(check, crate::checksum::narrow(sum));
                }
                let finished = &mut Finished::default();
                sum.fill(0);
                Gather::<true> { sources, sum, terms: 0..63, factors: &factors, scale, rounding, finished }
                    .run_with(isa);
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
            let scale = Scale::holding(bound(parts(&row).1)).for_bytes(1 << bits, Rounding::Nearest);
            Sources { rows: &row, list: &[0; 63] }.sum_bytes(
                &mut sum,
                0..63,
                (scale, Rounding::Nearest),
                None,
            );
            assert!((sum[0] as f32 * scale.unit() / peak - 63.0).abs() < 0.5, "{peak} {bits}");
        }
    }
}
