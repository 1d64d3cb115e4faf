//! Sums over neighbours of 8-bit rows.
//!
//! As in [`neighbours`](crate::neighbours), every term is rounded to its destination's [`Scale`] and added as an
//! integer. Here the scale is coarse, so most sums are made in 16-bit lanes, and all travel in few bits.
//!
//! Most lists have a term or two, and a term takes a dozen cycles. So each kernel here does one small thing, which
//! leaves it next to nothing to set up, and plain code outside decides which to run.

use std::ops::Range;

use super::lanes::{IntegerKernel, Integers};
use super::row_words;
use super::terms::{Shifts, Term};
use crate::isa::{Isa, Prefetcher};
use crate::neighbours::{Scale, Sources, keep};
use crate::packing::Wanted;
use crate::scaled::Terms;

/// How many edges ahead a row is asked for. An edge takes so little time that many must be under way.
const LOOK_AHEAD: usize = 32;

/// What the terms of a 16-bit sum may add up to.
const SHORT_ROOM: u32 = i16::MAX as u32;

/// The most columns that are summed at once in 16-bit lanes, and the fewest.
const SPAN: usize = 256;
const LEAST_SPAN: usize = 32;

impl Sources<'_> {
    /// [`Sources::sum`], if the rows are 8-bit.
    #[inline(always)]
    pub fn sum_bytes(self, sum: &mut [i32], terms: Range<usize>, scale: Scale, wanted: Wanted) -> i64 {
        Gather::<false>::new(self, sum.len(), terms.end, &[], scale).set(
            Isa::chosen(),
            sum,
            terms.start,
            wanted,
        )
    }
}

impl Terms<'_> {
    /// [`Terms::add_to`], if the rows are 8-bit.
    pub fn add_bytes_to(self, sum: &mut [i32], rows: &[f32], scale: Scale) {
        let sources = Sources { rows, list: self.sources };
        Gather::<true>::new(sources, sum.len(), self.sources.len(), self.factors, scale)
            .add(Isa::chosen(), sum);
    }
}

/// A list's terms. With `SCALED`, each has a factor for each equal group of columns.
struct Gather<'a, const SCALED: bool> {
    rows: &'a [f32],
    /// The words in a row.
    words: usize,
    list: &'a [u32],
    /// Where in `list` the terms end.
    end: usize,
    factors: &'a [f32],
    groups: usize,
    /// What turns a number into steps of the sum.
    to_steps: f32,
    prefetcher: Prefetcher,
}

/// What is left to add to some columns of one group.
struct Span<'s> {
    sums: &'s mut [i32],
    /// The first of them.
    column: usize,
    group: usize,
    /// The first term that they lack.
    next: usize,
    /// Whether they are yet to be written.
    is_new: bool,
    /// A bit for each wanted column of the whole row, or nothing if all are.
    wanted: &'s [u32],
    /// Of all that was added in 16-bit lanes.
    checksum: i64,
}

impl<'a, const SCALED: bool> Gather<'a, SCALED> {
    #[inline(always)]
    fn new(
        Sources { rows, list }: Sources<'a>,
        width: usize,
        end: usize,
        factors: &'a [f32],
        scale: Scale,
    ) -> Self {
        assert!(end <= list.len());
        let (words, groups) = (row_words(width), if SCALED { factors.len() / end } else { 1 });
        Self {
            rows,
            words,
            list,
            end,
            factors,
            groups,
            to_steps: scale.factor(),
            prefetcher: Prefetcher::chosen(),
        }
    }

    /// Sets `sum` to the `wanted` columns of the terms from `first` on, and returns its checksum.
    #[inline(always)]
    fn set(&self, isa: Isa, sum: &mut [i32], first: usize, wanted: Wanted) -> i64 {
        let span = Span {
            sums: sum,
            column: 0,
            group: 0,
            next: first,
            is_new: true,
            wanted: wanted.unwrap_or_default(),
            checksum: 0,
        };
        self.fill(isa, span).unwrap_or_else(|| keep(sum, wanted))
    }

    /// Adds all terms to `sum`.
    fn add(&self, isa: Isa, sum: &mut [i32]) {
        let channels = sum.len() / self.groups;
        for (group, sums) in sum.chunks_mut(channels).enumerate() {
            self.fill(
                isa,
                Span {
                    sums,
                    column: group * channels,
                    group,
                    next: 0,
                    is_new: false,
                    wanted: &[],
                    checksum: 0,
                },
            );
        }
    }

    /// Returns the checksum if all was summed in 16-bit lanes, as most is. If not, nor are unwanted columns zero.
    #[inline(always)]
    fn fill(&self, isa: Isa, mut rest: Span) -> Option<i64> {
        let mut is_short = true;
        while !rest.sums.is_empty() {
            let most = rest.sums.len().min(isa.most_shorts());
            let columns = if most < LEAST_SPAN { most } else { 1 << most.ilog2() };
            let sums = rest.sums.split_off_mut(..columns).expect("there are so many");
            let span = &mut Span { sums, ..rest };
            loop {
                self.add_shorts(isa, span);
                if span.next == self.end {
                    break;
                }
                let before = span.next;
                isa.run_integers(Words(self, span));
                is_short &= span.next == before;
            }
            is_short &= columns >= LEAST_SPAN;
            (rest.column, rest.checksum) = (rest.column + columns, span.checksum);
        }
        is_short.then_some(rest.checksum)
    }

    #[inline(always)]
    fn add_shorts(&self, isa: Isa, span: &mut Span) {
        match span.sums.len() {
            SPAN => isa.run_integers(Shorts::<SCALED, SPAN>(self, span)),
            128 => isa.run_integers(Shorts::<SCALED, 128>(self, span)),
            64 => isa.run_integers(Shorts::<SCALED, 64>(self, span)),
            LEAST_SPAN => isa.run_integers(Shorts::<SCALED, LEAST_SPAN>(self, span)),
            _ => isa.run_integers(Singly(self, span)),
        }
    }

    /// Where a term's row is, and what takes a group of its entries to the sum's scale.
    ///
    /// # Safety
    /// `term` must be before the end.
    #[inline(always)]
    unsafe fn term(&self, term: usize, group: usize) -> (*const i8, Term) {
        // SAFETY: `new` checked the end, and a row has a word or more.
        let (row, scale) = unsafe {
            let start = *self.list.get_unchecked(term) as usize * self.words;
            (self.rows.as_ptr().wrapping_add(start), self.rows[start + self.words - 1])
        };
        let worth = if SCALED { scale * self.factors[term * self.groups + group] } else { scale };
        // A row's scale is never negative, and saying so saves a few instructions.
        let multiplier = if SCALED { worth * self.to_steps } else { (worth * self.to_steps).abs() };
        (row.cast(), Term::new(multiplier))
    }

    /// Asks for so many `columns` of a later term's row, and for its scale.
    #[inline(always)]
    fn look_ahead(&self, term: usize, column: usize, columns: usize) {
        if let Some(&later) = self.list.get(term + LOOK_AHEAD).filter(|_| !SCALED) {
            let row = self.rows.as_ptr().wrapping_add(later as usize * self.words);
            self.prefetcher.fetch(row.cast::<u8>().wrapping_add(column), columns);
            self.prefetcher.fetch(row.wrapping_add(self.words - 1), 1);
        }
    }
}

/// Adds as many terms as 16-bit lanes have room for, to a span of `COLUMNS`.
struct Shorts<'k, 's, const SCALED: bool, const COLUMNS: usize>(&'k Gather<'k, SCALED>, &'k mut Span<'s>);

impl<const SCALED: bool, const COLUMNS: usize> IntegerKernel for Shorts<'_, '_, SCALED, COLUMNS> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        let (Self(gather, span), lanes) = (self, 2 * V::LANES);
        // SAFETY: a span has `COLUMNS`, which lie within a row.
        unsafe {
            let (mut registers, mut room, mut next) = ([V::splat(0.0); 8], SHORT_ROOM, span.next);
            let Some(sums) = registers.get_mut(..COLUMNS / lanes) else {
                unreachable!("a span fits the registers")
            };
            while next < gather.end {
                let (row, term) = gather.term(next, span.group);
                let Shifts { entry, bound, .. } = *term.shifts;
                let Some(left) = room.checked_sub(bound) else { break };
                gather.look_ahead(next, span.column, COLUMNS);
                let row = row.add(span.column);
                for (i, sum) in sums.iter_mut().enumerate() {
                    *sum = sum.add_shorts(V::short_terms(row.add(i * lanes), entry.into(), term.fraction));
                }
                (room, next) = (left, next + 1);
            }
            if !span.wanted.is_empty() {
                let bits = &span.wanted[span.column / 32..][..COLUMNS / 32];
                for (i, sum) in sums.iter_mut().enumerate() {
                    *sum = sum.keep_shorts(bits[i * lanes / 32] >> (i * lanes % 32));
                }
            }
            let (out, mut total) = (span.sums.as_mut_ptr(), V::splat(0.0));
            for (i, sum) in sums.iter().enumerate() {
                total = total.add_pairs(*sum);
                sum.put_shorts(out.add(i * lanes), !span.is_new);
            }
            (span.next, span.is_new, span.checksum) = (next, false, span.checksum + i64::from(total.total()));
        }
    }
}

/// If the next term is too large for 16-bit lanes, adds it and those after it in 32.
struct Words<'k, 's, const SCALED: bool>(&'k Gather<'k, SCALED>, &'k mut Span<'s>);

impl<const SCALED: bool> IntegerKernel for Words<'_, '_, SCALED> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        let Self(gather, span) = self;
        let (first, columns, out) = (span.next, span.sums.len(), span.sums.as_mut_ptr().cast::<f32>());
        // SAFETY: a span is whole registers, and lies within a row.
        unsafe {
            for at in first..gather.end {
                let (row, term) = gather.term(at, span.group);
                if at == first && term.shifts.bound <= SHORT_ROOM {
                    return;
                }
                gather.look_ahead(at, span.column, columns);
                let (row, factor) = (row.add(span.column), V::splat(term.factor()));
                for start in (0..columns / LEAST_SPAN).map(|i| i * LEAST_SPAN) {
                    for column in (0..LEAST_SPAN / V::LANES).map(|i| start + i * V::LANES) {
                        let entries = V::load_bytes(row.add(column)).to_floats();
                        V::load(out.add(column)).add_rounded(entries, factor).store(out.add(column));
                    }
                }
                span.next = at + 1;
            }
        }
    }
}

/// Adds all terms to a span that is too narrow for the others.
struct Singly<'k, 's, const SCALED: bool>(&'k Gather<'k, SCALED>, &'k mut Span<'s>);

impl<const SCALED: bool> IntegerKernel for Singly<'_, '_, SCALED> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        let Self(gather, span) = self;
        if span.is_new {
            span.sums.fill(0);
        }
        for at in std::mem::replace(&mut span.next, gather.end)..gather.end {
            // SAFETY: a span lies within a row.
            let (entries, term) = unsafe {
                let (row, term) = gather.term(at, span.group);
                (std::slice::from_raw_parts(row.add(span.column), span.sums.len()), term)
            };
            gather.look_ahead(at, span.column, 1);
            for (sum, &entry) in span.sums.iter_mut().zip(entries) {
                *sum = sum.wrapping_add(term.of(entry));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::int8::{bound, parts, quantize, test_rows};
    use crate::random::test_numbers;

    /// The scales of vertices of every size, whose greatest term is under one.
    fn scales() -> impl Iterator<Item = Scale> {
        (0..24).map(|bits| Scale::holding(0.9).for_bytes(1 << bits))
    }

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let list: Vec<u32> = (0..70).map(|i| i * 7 % 20).collect();
        for (groups, channels) in [(1, 1), (4, 1), (3, 7), (2, 50), (1, 256), (1, 1309)] {
            let (width, factors) = (groups * channels, test_numbers(2, 63 * groups));
            let rows = test_rows(3, 20, width);
            for (isa, scale) in Isa::all().flat_map(|isa| scales().map(move |scale| (isa, scale))) {
                let plain = |factor: &dyn Fn(usize, usize) -> f32| {
                    let term = |t: usize, c: usize| {
                        let (entries, multiplier) =
                            parts(rows.chunks(row_words(width)).nth(list[t] as usize).unwrap());
                        Term::new(multiplier * factor(t, c) * scale.factor()).of(entries[c])
                    };
                    Vec::from_iter((0..width).map(|c| (0..63).map(|t| term(t, c)).sum::<i32>()))
                };
                let (sources, sum) = (Sources { rows: &rows, list: &list }, &mut vec![-1; width]);
                let wanted = Vec::from_iter(factors.iter().map(|x| x.to_bits()));
                for (count, wanted) in [(63, None), (63, Some(&wanted[..])), (2, Some(&wanted)), (0, None)] {
                    let counts = |t, c: usize| {
                        t < count && wanted.is_none_or(|bits| bits[c / 32] >> (c % 32) & 1 == 1)
                    };
                    let check =
                        Gather::<false>::new(sources, width, count, &[], scale).set(isa, sum, 0, wanted);
                    assert_eq!(*sum, plain(&|t, c| f32::from(counts(t, c))), "{isa:?} {scale:?}");
                    assert_eq!(check, crate::checksum::narrow(sum));
                }
                sum.fill(0);
                Gather::<true>::new(sources, width, 63, &factors, scale).add(isa, sum);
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
