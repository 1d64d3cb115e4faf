//! Sums over neighbours of rounded rows.
//!
//! As in [`neighbours`](crate::neighbours), every term is rounded to its destination's [`Scale`] and added as an
//! integer. Here the scale is coarse, so most sums of 8-bit rows are made in 16-bit lanes, and all travel in few bits.
//!
//! Most lists have a term or two, and a term takes a dozen cycles. So each kernel here does one small thing, which
//! leaves it next to nothing to set up, and plain code outside decides which to run.

use std::ops::Range;

use super::Bits;
use super::lanes::{IntegerKernel, Integers};
use super::terms::{Shifts, ShortTerm, Term};
use crate::isa::{Isa, Prefetcher};
use crate::neighbours::{self, Scale, Sources, Sum, register};
use crate::packing::Wanted;
use crate::scaled::Terms;

/// How many edges ahead a row is asked for. An edge takes so little time that many must be under way.
const LOOK_AHEAD: usize = 32;

/// The same for 16-bit rows: into the second-level cache, and on into the first.
const SHORTS_AHEAD: [usize; 2] = [24, 4];

/// What the terms of a 16-bit sum may add up to.
const SHORT_ROOM: u16 = i16::MAX as u16;

impl Sources<'_> {
    /// [`Sources::sum`], if the rows are rounded.
    #[inline(always)]
    pub fn sum_rounded(
        self,
        bits: Bits,
        sum: &mut [i32],
        terms: Range<usize>,
        scale: Scale,
        wanted: Wanted,
    ) -> i64 {
        Gather::<false>::new(bits, self, sum.len(), terms.end, &[], scale).set(
            Isa::chosen(),
            sum,
            terms.start,
            wanted,
        )
    }
}

impl Terms<'_> {
    /// [`Terms::add_to`], if the rows are rounded.
    pub fn add_rounded_to(self, bits: Bits, sum: &mut [i32], rows: &[f32], scale: Scale) {
        let sources = Sources { rows, list: self.sources };
        Gather::<true>::new(bits, sources, sum.len(), self.sources.len(), self.factors, scale)
            .add(Isa::chosen(), sum);
    }
}

/// A list's terms. With `SCALED`, each has a factor for each equal group of columns.
struct Gather<'a, const SCALED: bool> {
    bits: Bits,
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
}

/// Some columns of one group, and the terms that they lack. Only a `SCALED` gather adds to what they hold.
struct Span<'s> {
    sums: &'s mut [i32],
    /// The first of them.
    column: usize,
    group: usize,
    /// The first of those terms.
    next: usize,
    /// A bit for each of them that is wanted, unless all are.
    wanted: Wanted<'s>,
    /// Of all that was added to them.
    checksum: i64,
}

impl<'a, const SCALED: bool> Gather<'a, SCALED> {
    #[inline(always)]
    fn new(
        bits: Bits,
        Sources { rows, list }: Sources<'a>,
        width: usize,
        end: usize,
        factors: &'a [f32],
        scale: Scale,
    ) -> Self {
        assert!(end <= list.len());
        let (words, groups) = (bits.row_words(width), if SCALED { factors.len() / end } else { 1 });
        Self { bits, rows, words, list, end, factors, groups, to_steps: scale.factor() }
    }

    /// Sets `sum` to the `wanted` columns of the terms from `first` on, and returns its checksum.
    #[inline(always)]
    fn set(&self, isa: Isa, sum: &mut [i32], first: usize, wanted: Wanted) -> i64 {
        self.fill(isa, Span { sums: sum, column: 0, group: 0, next: first, wanted, checksum: 0 })
    }

    /// Adds all terms to `sum`.
    fn add(&self, isa: Isa, sum: &mut [i32]) {
        let channels = sum.len() / self.groups;
        for (group, sums) in sum.chunks_mut(channels).enumerate() {
            self.fill(
                isa,
                Span { sums, column: group * channels, group, next: 0, wanted: None, checksum: 0 },
            );
        }
    }

    /// Returns the checksum of what it added.
    #[inline(always)]
    fn fill(&self, isa: Isa, mut rest: Span) -> i64 {
        if self.bits == Bits::Sixteen {
            let Span { sums, column, group, next, wanted, mut checksum } = rest;
            let terms = Pairs(Words { gather: self, column, group, first: next });
            isa.run_integers(Sum { terms, sum: sums, wanted, checksum: &mut checksum });
            return checksum;
        }
        let most = isa.most_shorts();
        while !rest.sums.is_empty() {
            let sums = rest.sums.split_off_mut(..most.min(rest.sums.len())).expect("there are so many");
            let span = &mut Span { sums, checksum: 0, ..rest };
            while self.add_shorts(isa, span, SCALED || span.next > rest.next) && span.next < self.end {}
            if span.next < self.end {
                // A plain sum begins again, so that it does not come by way of memory.
                let first = if SCALED { span.next } else { rest.next };
                let Span { sums, column, group, wanted, checksum, .. } = span;
                let terms = Words { gather: self, column: *column, group: *group, first };
                *checksum = 0;
                isa.run_integers(Sum { terms, sum: sums, wanted: *wanted, checksum });
            }
            (rest.column, rest.checksum) = (rest.column + most, rest.checksum + span.checksum);
            rest.wanted = rest.wanted.and_then(|bits| bits.get(most / 32..));
        }
        rest.checksum
    }

    /// Runs [`Shorts`], and returns whether it got any further.
    #[inline(always)]
    fn add_shorts(&self, isa: Isa, span: &mut Span, adds: bool) -> bool {
        let (first, columns, most) = (span.next, span.sums.len(), isa.most_shorts());
        match ((4 * (columns - 1)) >> most.ilog2(), (4 * columns) & (most - 1) == 0) {
            (3, true) => isa.run_integers(Shorts::<SCALED, 4, true>(self, span, adds)),
            (1, true) => isa.run_integers(Shorts::<SCALED, 2, true>(self, span, adds)),
            (0, true) => isa.run_integers(Shorts::<SCALED, 1, true>(self, span, adds)),
            (0, _) => isa.run_integers(Shorts::<SCALED, 1, false>(self, span, adds)),
            (1, _) => isa.run_integers(Shorts::<SCALED, 2, false>(self, span, adds)),
            (2, _) => isa.run_integers(Shorts::<SCALED, 3, false>(self, span, adds)),
            _ => isa.run_integers(Shorts::<SCALED, 4, false>(self, span, adds)),
        }
        span.next > first
    }

    /// Where a term's row is, and how many steps of the sum a step of a group of its entries is.
    ///
    /// # Safety
    /// `term` must be before the end.
    #[inline(always)]
    unsafe fn term(&self, term: usize, group: usize) -> (*const i8, f32) {
        // SAFETY: `new` checked the end, and a row has a word or more.
        let (row, scale) = unsafe {
            let start = *self.list.get_unchecked(term) as usize * self.words;
            (self.rows.as_ptr().wrapping_add(start), self.rows[start + self.words - 1])
        };
        let worth = if SCALED { scale * self.factors[term * self.groups + group] } else { scale };
        // A row's scale is never negative, and saying so saves a few instructions.
        (row.cast(), if SCALED { worth * self.to_steps } else { (worth * self.to_steps).abs() })
    }

    /// Asks for so many `columns` of a later term's row, and for its scale.
    #[inline(always)]
    fn look_ahead(&self, term: usize, column: usize, columns: usize) {
        if let Some(&later) = self.list.get(term + LOOK_AHEAD).filter(|_| !SCALED) {
            let row = self.rows.as_ptr().wrapping_add(later as usize * self.words);
            Prefetcher::NEAR.fetch(row.cast::<u8>().wrapping_add(column), columns);
            Prefetcher::NEAR.fetch(row.wrapping_add(self.words - 1), 1);
        }
    }
}

/// Sums as many terms as 16-bit lanes have room for, and writes them to a span or adds them.
/// Its bytes take `N` registers, and fill the last if it is `WHOLE`.
struct Shorts<'k, 's, const SCALED: bool, const N: usize, const WHOLE: bool>(
    &'k Gather<'k, SCALED>,
    &'k mut Span<'s>,
    bool,
);

impl<const SCALED: bool, const N: usize, const WHOLE: bool> IntegerKernel
    for Shorts<'_, '_, SCALED, N, WHOLE>
{
    #[inline(always)]
    fn run<V: Integers>(self) {
        let Self(gather, span, adds) = self;
        let (last_words, mut next) = (span.sums.len().div_ceil(4) - (N - 1) * V::LANES, span.next);
        assert!(if WHOLE { span.sums.len() == 4 * N * V::LANES } else { last_words <= V::LANES });
        // SAFETY: a span lies within a row's entries, and the row's scale follows those.
        unsafe {
            let (mut sums, mut room) = ([[V::splat(0.0); 2]; N], SHORT_ROOM);
            while next < gather.end {
                let (row, multiplier) = gather.term(next, span.group);
                let shifts = Shifts::of(multiplier);
                let Some(left) = room.checked_sub(shifts.bound) else { break };
                gather.look_ahead(next, span.column, 4 * N * V::LANES);
                let fraction = shifts.fraction(multiplier);
                for (i, sums) in sums.iter_mut().enumerate() {
                    let words = row.add(span.column + 4 * i * V::LANES).cast();
                    let bytes =
                        if WHOLE || i + 1 < N { V::load(words) } else { V::load_first(words, last_words) };
                    let [even, odd] = bytes.short_terms(shifts.picks, fraction);
                    *sums = [sums[0].add_shorts(even), sums[1].add_shorts(odd)];
                }
                (room, next) = (left, next + 1);
            }
            span.next = next;
            span.put::<V, N, WHOLE>(sums, adds);
        }
    }
}

impl Span<'_> {
    /// Writes the 16-bit sums of its even and odd columns, or `adds` them.
    ///
    /// # Safety
    /// It must have the columns of `N` registers of bytes, of which the last may lack some unless it is `WHOLE`.
    #[inline(always)]
    unsafe fn put<V: Integers, const N: usize, const WHOLE: bool>(&mut self, sums: [[V; 2]; N], adds: bool) {
        let (out, columns) = (self.sums.as_mut_ptr().cast::<f32>(), self.sums.len());
        // SAFETY: as the caller vouches.
        unsafe {
            let mut total = V::splat(0.0);
            for (i, pair) in sums.into_iter().enumerate() {
                let is_whole = WHOLE || i + 1 < N;
                for (half, mut shorts) in V::interleave_shorts(pair).into_iter().enumerate() {
                    let first = (4 * i + 2 * half) * V::LANES;
                    if !is_whole {
                        if first >= columns {
                            break;
                        }
                        shorts = shorts.keep_shorts(!u32::MAX.unbounded_shl((columns - first) as u32));
                    }
                    if let Some(wanted) = self.wanted {
                        shorts = shorts.keep_shorts(wanted[first / 32] >> (first % 32));
                    }
                    total = total.add_pairs(shorts);
                    for (quarter, more) in shorts.widen_shorts().into_iter().enumerate() {
                        let first = first + quarter * V::LANES;
                        if is_whole || first + V::LANES <= columns {
                            let out = out.add(first);
                            if adds { more.add_integers(V::load(out)) } else { more }.store(out);
                        } else if first < columns {
                            let (out, count) = (out.add(first), columns - first);
                            let sum = if adds { more.add_integers(V::load_first(out, count)) } else { more };
                            sum.store_first(out, count);
                        }
                    }
                }
            }
            self.checksum += i64::from(total.total());
        }
    }
}

/// The terms from the `first` on, for the columns of a [`Span`], in 32-bit lanes.
struct Words<'k, const SCALED: bool> {
    gather: &'k Gather<'k, SCALED>,
    column: usize,
    group: usize,
    first: usize,
}

impl<V: Integers, const SCALED: bool> neighbours::Terms<V> for Words<'_, SCALED> {
    #[inline(always)]
    fn columns<const N: usize>(&self, sum: &[i32], columns: Range<usize>) -> [V; N] {
        let (gather, column, last) =
            (self.gather, self.column + columns.start, columns.len() - (N - 1) * V::LANES);
        assert!(last <= V::LANES);
        // SAFETY: a span lies within a row's entries, and the row's scale follows those.
        unsafe {
            let (mut sums, mut last_bytes) = ([V::splat(0.0); N], [0.0; 16]);
            for (i, start) in sums.iter_mut().enumerate().filter(|_| SCALED) {
                *start = register::<V, N>(bytemuck::cast_slice(&sum[columns.clone()]), i);
            }
            for at in self.first..gather.end {
                let (row, multiplier) = gather.term(at, self.group);
                gather.look_ahead(at, column, N * V::LANES);
                let factor = V::splat(Term::new(multiplier).factor());
                for (i, sum) in sums.iter_mut().enumerate() {
                    let mut bytes = row.add(column + i * V::LANES);
                    if i + 1 == N {
                        V::load_first(bytes.cast(), last.div_ceil(4)).store(last_bytes.as_mut_ptr());
                        bytes = last_bytes.as_ptr().cast();
                    }
                    *sum = sum.add_rounded(V::load_bytes(bytes).to_floats(), factor);
                }
            }
            sums[N - 1] = sums[N - 1].keep((1 << last) - 1);
            sums
        }
    }
}

impl<const SCALED: bool> IntegerKernel for Sum<'_, Words<'_, SCALED>> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        self.make::<V>()
    }
}

/// The same for 16-bit rows, whose even and odd columns are summed apart.
struct Pairs<'k, const SCALED: bool>(Words<'k, SCALED>);

impl<V: Integers, const SCALED: bool> neighbours::Terms<V> for Pairs<'_, SCALED> {
    #[inline(always)]
    fn columns<const N: usize>(&self, sum: &[i32], columns: Range<usize>) -> [V; N] {
        let Words { gather, column, group, first } = self.0;
        let (column, count, prefetcher) = (column + columns.start, columns.len(), Prefetcher::chosen());
        assert!(N <= 16 && count.div_ceil(V::LANES) == N);
        let later = |term: usize| {
            let row = gather.list[term.min(gather.list.len() - 1)] as usize;
            gather.rows.as_ptr().wrapping_add(row * gather.words).cast::<i16>().wrapping_add(column)
        };
        // SAFETY: a span lies within a row's entries, and the row's scale follows those.
        unsafe {
            let mut pairs = [[V::splat(0.0); 2]; 8];
            for at in first..gather.end {
                let (row, multiplier) = gather.term(at, group);
                if !SCALED {
                    // Rows do not begin on a cache line, so they reach into one more.
                    prefetcher.fetch(later(at + SHORTS_AHEAD[0]), N * V::LANES + 1);
                    prefetcher.lift(later(at + SHORTS_AHEAD[1]), N * V::LANES + 1);
                }
                let (term, words) = (ShortTerm::new(multiplier), row.add(2 * column).cast::<f32>());
                for (i, pair) in pairs[..N.div_ceil(2)].iter_mut().enumerate() {
                    let (words, left) = (words.add(i * V::LANES), count.div_ceil(2) - i * V::LANES);
                    let shorts = if 2 * i + 2 < N { V::load(words) } else { V::load_first(words, left) };
                    *pair = V::add_short_terms(*pair, shorts, term);
                }
            }
            let mut sums = [V::splat(0.0); N];
            for (i, total) in sums.iter_mut().enumerate() {
                *total = V::interleave_words(pairs[i / 2])[i % 2];
                if SCALED {
                    *total =
                        total.add_integers(register::<V, N>(bytemuck::cast_slice(&sum[columns.clone()]), i));
                }
            }
            sums[N - 1] = sums[N - 1].keep((1 << (count - (N - 1) * V::LANES)) - 1);
            sums
        }
    }
}

impl<const SCALED: bool> IntegerKernel for Sum<'_, Pairs<'_, SCALED>> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        self.make::<V>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    /// The scales of vertices of every size, whose greatest term is under one.
    fn scales(bits: Bits) -> impl Iterator<Item = Scale> {
        (0..24).map(move |power| Scale::holding(0.9).for_rounded(bits, 1 << power))
    }

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let list: Vec<u32> = (0..70).map(|i| i * 7 % 20).collect();
        let shapes = [(1, 1), (4, 1), (3, 7), (2, 50), (1, 48), (1, 161), (1, 256), (1, 1309)];
        for (bits, (groups, channels)) in Bits::ALL.into_iter().flat_map(|bits| shapes.map(|it| (bits, it))) {
            let (width, factors) = (groups * channels, test_numbers(2, 63 * groups));
            let rows = bits.test_rows(3, 20, width);
            for (isa, scale) in Isa::all().flat_map(|isa| scales(bits).map(move |scale| (isa, scale))) {
                let plain = |factor: &dyn Fn(usize, usize) -> f32| {
                    let mut sums = vec![0; width];
                    for (t, &source) in list[..63].iter().enumerate() {
                        let row = rows.chunks(bits.row_words(width)).nth(source as usize).unwrap();
                        bits.add_term(
                            &mut sums,
                            row,
                            &Vec::from_iter((0..width).map(|c| factor(t, c))),
                            scale,
                        );
                    }
                    Vec::from_iter(sums.into_iter().map(|sum| i32::try_from(sum).unwrap()))
                };
                let (sources, sum) = (Sources { rows: &rows, list: &list }, &mut vec![-1; width]);
                let wanted = Vec::from_iter(factors.iter().map(|x| x.to_bits()));
                for (count, wanted) in [(63, None), (63, Some(&wanted[..])), (2, Some(&wanted)), (0, None)] {
                    let counts = |t, c: usize| {
                        t < count && wanted.is_none_or(|bits| bits[c / 32] >> (c % 32) & 1 == 1)
                    };
                    let check = Gather::<false>::new(bits, sources, width, count, &[], scale)
                        .set(isa, sum, 0, wanted);
                    assert_eq!(*sum, plain(&|t, c| f32::from(counts(t, c))), "{isa:?} {scale:?}");
                    assert_eq!(check, crate::checksum::narrow(sum));
                }
                sum.fill(0);
                Gather::<true>::new(bits, sources, width, 63, &factors, scale).add(isa, sum);
                assert_eq!(*sum, plain(&|t, c| factors[t * groups + c / channels]), "{isa:?} {scale:?}");
            }
        }
    }

    #[test]
    fn the_longest_narrow_sum_of_the_largest_terms_fits() {
        let cases = [-0.99, 0.99, 0.7, 1e-20, 3e30].into_iter().flat_map(|p| (0..32).map(move |b| (p, b)));
        for (bits, (peak, power)) in cases.flat_map(|case| Bits::ALL.map(|bits| (bits, case))) {
            let (mut row, mut sum) = (vec![0.0; bits.row_words(32)], [0; 32]);
            bits.quantize(&mut row, &[peak; 32], 32);
            let scale = Scale::holding(bits.bound(&row)).for_rounded(bits, 1 << power);
            Sources { rows: &row, list: &[0; 63] }.sum_rounded(bits, &mut sum, 0..63, scale, None);
            let error = (sum[0] as f32 * scale.unit() / peak - 63.0).abs();
            assert!(error < if bits == Bits::Eight { 0.5 } else { 0.004 }, "{bits:?} {peak} {power}");
        }
    }
}
