//! Sums over neighbours as integers, which add in any order.
//!
//! Each destination has its own [`Scale`], set by the largest entry among its terms. Every term is rounded
//! to that scale once, so partial sums made on different machines add up to the same integer.

use std::ops::Range;

use crate::checksum::{CHECKED_AT_ONCE, Halves};
use crate::isa::{Isa, Kernel, Prefetcher, Vector, vectorized};
use crate::packing::Wanted;
use crate::quantized::Bits;

/// A term's magnitude is under 2 to this power, in units of its scale.
pub(crate) const TERM_BITS: u32 = 25;

/// The most terms whose sum is sure to fit 32 bits. Longer sums are *wide*, and take 64.
pub const NARROW_TERMS: usize = (1 << (31 - TERM_BITS)) - 1;

/// A vertex with fewer neighbours than this rounds 8-bit rows to terms of 8 bits.
const BYTE_TERMS: u32 = 32;

/// Rows are asked for early enough to keep memory busy, but only so many edges ahead.
const MOST_EDGES_AHEAD: usize = 64;

/// How many edges ahead they are lifted into the first-level cache.
const EDGES_TO_LIFT: usize = 3;

/// The peaks of a list of at most this many terms are read one by one.
const FEW_TERMS: usize = 4;

/// The columns in a sweep. Fewer would save more trips to memory, and cost as much in arithmetic.
pub const SWEEP_COLUMNS: usize = 64;

/// How many lists ahead a sweep asks for the total.
const TOTALS_AHEAD: usize = 3;

/// The words in a cache line.
const LINE_WORDS: usize = 16;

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

    /// Sets a scale for each of the `lists` of `sources`, given the greatest magnitude in every row. Returns the sum of
    /// their bytes, which is taken before they reach memory.
    #[inline]
    pub fn fit_each(
        scales: &mut [Self],
        peaks: &[f32],
        sources: &[u32],
        lists: impl Iterator<Item = Range<usize>>,
    ) -> u32 {
        let mut checksum = 0;
        Isa::chosen().run(Coarsest { peaks, sources, lists, scales, checksum: &mut checksum });
        checksum
    }

    /// Makes it the coarser of the two. Returns what that added to its byte, for a checksum to follow.
    #[inline]
    pub fn raise(&mut self, other: Self) -> u32 {
        let before = std::mem::replace(self, other.max(*self));
        (self.0 - before.0).into()
    }

    /// The coarser scale on which a vertex of this degree sums rounded rows.
    ///
    /// A term takes 8 bits with its sign, and one more each time the degree doubles beyond 32. Otherwise
    /// one large term would round a hub's many small ones to nothing. It never has fewer bits than the rows.
    #[inline]
    pub fn for_rounded(self, bits: Bits, degree: u32) -> Self {
        let term_bits = byte_term_bits(degree).max(bits as u32 - 1);
        self.coarsened(Self((TERM_BITS - term_bits) as u8))
    }

    /// Coarser by as much as `step` is than the default.
    #[inline]
    pub fn coarsened(self, step: Self) -> Self {
        Self(self.0.saturating_add(step.0).min(u8::MAX - 1).max(self.0))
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

struct Coarsest<'a, L> {
    peaks: &'a [f32],
    sources: &'a [u32],
    lists: L,
    scales: &'a mut [Scale],
    checksum: &'a mut u32,
}

impl<L: Iterator<Item = Range<usize>>> Kernel for Coarsest<'_, L> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let (peaks, mut checksum) = (self.peaks, 0u32);
        for (scale, terms) in self.scales.iter_mut().zip(self.lists) {
            let list = &self.sources[terms];
            // Most lists for other partitions are too short for a vector gather to pay.
            let greatest = if (1..=FEW_TERMS).contains(&list.len()) {
                let peak = |term: usize| peaks[list[term.min(list.len() - 1)] as usize].abs().to_bits();
                (0..FEW_TERMS).map(peak).fold(0, u32::max)
            } else {
                // SAFETY: these are the kernel's own registers.
                unsafe { V::greatest(peaks, list) }
            };
            let fitted = Scale::holding(f32::from_bits(greatest));
            (*scale, checksum) = (fitted, checksum.wrapping_add(fitted.0.into()));
        }
        *self.checksum = checksum;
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
        let terms = Gather::new(self, terms, scale, ());
        Isa::chosen().run(Sum { terms, sum, wanted, checksum: &mut checksum });
        checksum
    }

    /// The same, without reading the rows whose greatest magnitude in `peaks` is zero.
    pub fn sum_sparse(
        self,
        sum: &mut [i32],
        terms: Range<usize>,
        scale: Scale,
        wanted: Wanted,
        peaks: &[f32],
    ) -> i64 {
        let mut checksum = 0;
        let terms = Gather::new(self, terms, scale, peaks);
        Isa::chosen().run(Sum { terms, sum, wanted, checksum: &mut checksum });
        checksum
    }
}

/// One of the lists in a [sweep](Sources::sweep).
pub struct SweptList<'a> {
    /// There may be more than [`NARROW_TERMS`] only with a wide total.
    pub terms: Range<usize>,
    /// If it is not finite, the terms count as zeros.
    pub scale: Scale,
    /// The other columns count as zeros.
    pub wanted: Wanted<'a>,
    /// The row that the sum is added to, if the total is wide. The narrow one then gets zeros.
    pub wide: Option<&'a mut [i64]>,
}

/// A sweep's checksums.
#[derive(Debug, Default, PartialEq)]
pub struct Swept {
    /// That of all its sums.
    pub checksum: i64,
    /// That of the [words](crate::checksum::words) that it wrote over.
    pub replaced: u32,
}

impl Sources<'_> {
    /// Cuts a row into the columns of its sweeps.
    pub fn sweeps(width: usize) -> impl Iterator<Item = Range<usize>> {
        (0..width).step_by(SWEEP_COLUMNS).map(move |first| first..width.min(first + SWEEP_COLUMNS))
    }

    /// Sets some `columns` of each row of `totals` to the sum of its list, or else `adds` that to them. `list_of` must be
    /// `#[inline(always)]`.
    #[inline]
    pub fn sweep<'l>(
        self,
        (totals, adds): (&mut [i32], bool),
        width: usize,
        columns: Range<usize>,
        list_of: impl FnMut(usize) -> SweptList<'l>,
    ) -> Swept {
        let mut swept = Swept::default();
        Isa::chosen().run(Sweep { sources: self, totals, adds, width, columns, list_of, swept: &mut swept });
        swept
    }
}

struct Sweep<'a, L> {
    sources: Sources<'a>,
    totals: &'a mut [i32],
    adds: bool,
    width: usize,
    columns: Range<usize>,
    list_of: L,
    swept: &'a mut Swept,
}

impl<'l, L: FnMut(usize) -> SweptList<'l>> Kernel for Sweep<'_, L> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        // The usual case is compiled for its length.
        let (first, count) = (self.columns.start / SWEEP_COLUMNS * SWEEP_COLUMNS, self.columns.len());
        assert!(first == self.columns.start && count <= SWEEP_COLUMNS && first + count <= self.width);
        if count == SWEEP_COLUMNS && self.width.is_multiple_of(LINE_WORDS) {
            self.make::<V>(first, SWEEP_COLUMNS)
        } else {
            self.make::<V>(first, count)
        }
    }
}

impl<'l, L: FnMut(usize) -> SweptList<'l>> Sweep<'_, L> {
    /// Makes so many columns from the `first`.
    #[inline(always)]
    fn make<V: Vector>(self, first: usize, count: usize) {
        let Self { sources, totals, adds, width, mut list_of, swept, .. } = self;
        let (mut checksum, mut lanes, mut sums_in_lanes) = (0, no_halves::<V>(), 0);
        let prefetcher = Prefetcher::chosen();
        // SAFETY: these are the kernel's own registers, and each part is a whole one.
        unsafe {
            let (mut replaced, mut rest, mut before) = (V::splat(0.0), 0i32, [0; SWEEP_COLUMNS]);
            for (row, sum) in totals.chunks_exact_mut(width).enumerate() {
                let SweptList { terms, scale, wanted, wide } = list_of(row);
                prefetcher.fetch(sum.as_ptr().wrapping_add(TOTALS_AHEAD * width + first), count);
                let parts = sum[first..][..count].chunks_exact(V::LANES);
                rest = parts.remainder().iter().fold(rest, |rest, &x| rest.wrapping_add(x));
                for part in parts {
                    replaced = replaced.add_integers(V::load(part.as_ptr().cast()));
                }
                let mut wide = wide.map(|wide| &mut wide[first..][..count]);
                if let Some(wide) = &wide {
                    prefetcher.fetch(wide.as_ptr().wrapping_add(width), count);
                }
                if adds {
                    before[..count].copy_from_slice(&sum[first..][..count]);
                }
                let mut left = if scale.is_finite() { terms } else { 0..0 };
                loop {
                    let terms = left.start..left.end.min(left.start + NARROW_TERMS);
                    left.start = terms.end;
                    let terms =
                        Gather { sources, terms, multiplier: scale.factor(), skipped: (), prefetcher };
                    Sum { terms, sum, wanted, checksum: &mut 0 }.make_some(first, count, &mut lanes);
                    sums_in_lanes += 1;
                    if sums_in_lanes % (CHECKED_AT_ONCE / SWEEP_COLUMNS) == 0 {
                        checksum += total_of(std::mem::replace(&mut lanes, no_halves()));
                    }
                    if let Some(wide) = &mut wide {
                        widen(wide, &sum[first..][..count]);
                        sum[first..][..count].fill(0);
                    }
                    if left.is_empty() {
                        break;
                    }
                }
                if adds {
                    add_narrow(&mut sum[first..][..count], &before);
                }
            }
            checksum += total_of(lanes);
            *swept = Swept { checksum, replaced: rest.wrapping_add(replaced.integer_total()) as u32 };
        }
    }
}

/// Copies a sum that was `made` elsewhere, with zeros where it is not `wanted`. Returns the checksum of the copy.
pub fn keep(sum: &mut [i32], made: &[i32], wanted: Wanted) -> i64 {
    let mut checksum = 0;
    Isa::chosen().run(Sum { terms: Summed(made), sum, wanted, checksum: &mut checksum });
    checksum
}

/// What a [`Sum`] adds up.
pub(crate) trait Terms<V> {
    /// Some `columns`, of which only the last of `N` registers may lack any. It is given the sum as it stands.
    fn columns<const N: usize>(&self, sum: &[i32], columns: Range<usize>) -> [V; N];
}

/// The `i`th of the `N` registers that `words` take, filled up with zeros.
#[inline(always)]
pub(crate) fn register<V: Vector, const N: usize>(words: &[f32], i: usize) -> V {
    assert!(i < N && words.len().div_ceil(V::LANES) == N);
    // SAFETY: only the last register is partly beyond the slice.
    unsafe {
        let from = words.as_ptr().add(i * V::LANES);
        if i + 1 < N { V::load(from) } else { V::load_first(from, words.len() - i * V::LANES) }
    }
}

/// Terms that have been added up already.
struct Summed<'a>(&'a [i32]);

impl<V: Vector> Terms<V> for Summed<'_> {
    #[inline(always)]
    fn columns<const N: usize>(&self, _: &[i32], columns: Range<usize>) -> [V; N] {
        // SAFETY: these are the kernel's own registers.
        let (words, mut sums) = (bytemuck::cast_slice(&self.0[columns]), [unsafe { V::splat(0.0) }; N]);
        for (i, sum) in sums.iter_mut().enumerate() {
            *sum = register::<V, N>(words, i);
        }
        sums
    }
}

/// The rows that a [`Gather`] need not read.
trait Skipped {
    /// How many times further it must look ahead.
    const STRIDE: usize;
    fn has(&self, row: u32) -> bool;
}

impl Skipped for () {
    const STRIDE: usize = 1;

    #[inline(always)]
    fn has(&self, _: u32) -> bool {
        false
    }
}

/// Those whose peak is zero.
impl Skipped for &[f32] {
    const STRIDE: usize = 4;

    #[inline(always)]
    fn has(&self, row: u32) -> bool {
        self[row as usize].to_bits() == 0
    }
}

/// Whether so many rows are all zero that [`Sources::sum_sparse`] pays. It goes by a sample of their `peaks`.
pub fn is_sparse(peaks: &[f32]) -> bool {
    let sample = peaks.iter().step_by((peaks.len() / 256) | 1);
    2 * sample.clone().filter(|&&peak| peak == 0.0).count() > sample.len()
}

struct Gather<'a, S> {
    sources: Sources<'a>,
    terms: Range<usize>,
    multiplier: f32,
    skipped: S,
    prefetcher: Prefetcher,
}

impl<'a, S: Skipped> Gather<'a, S> {
    #[inline(always)]
    fn new(sources: Sources<'a>, terms: Range<usize>, scale: Scale, skipped: S) -> Self {
        Self { sources, terms, multiplier: scale.factor(), skipped, prefetcher: Prefetcher::chosen() }
    }

    /// Adds up some `columns` of rows of this `width`. If they are `WHOLE`, they fill `N` registers and their cache lines.
    #[inline(always)]
    fn add_up<V: Vector, const N: usize, const WHOLE: bool>(
        &self,
        width: usize,
        columns: Range<usize>,
        prefetcher: Prefetcher,
    ) -> [V; N] {
        let (Sources { rows, list }, Range { start, end }) = (self.sources, self.terms.clone());
        let (count, terms) = (if WHOLE { N * V::LANES } else { columns.len() }, &list[start..end]);
        let ahead = S::STRIDE * (prefetcher.words_ahead() / (N * V::LANES)).min(MOST_EDGES_AHEAD);
        let (near, far) = (EDGES_TO_LIFT.min(list.len() - end), ahead.min(list.len() - end));
        let (first, beyond) = (
            rows.as_ptr().wrapping_add(columns.start),
            (rows.len() + 1).saturating_sub(columns.start + count),
        );
        // SAFETY: these are the kernel's own registers, the list goes on for as far as it looks ahead, and each row's
        // columns are found to be within the matrix.
        unsafe {
            let (mut sums, multiplier) = ([V::splat(0.0); N], V::splat(self.multiplier));
            for (&row, term) in terms.iter().zip(start..) {
                let later = |ahead: usize| *list.get_unchecked(term + ahead);
                if !self.skipped.has(later(far)) {
                    let far = first.wrapping_add(later(far) as usize * width);
                    prefetcher.fetch(far, N * V::LANES);
                    if !WHOLE && !width.is_multiple_of(LINE_WORDS) {
                        prefetcher.fetch(far.wrapping_add(count - 1), 1);
                    }
                }
                if self.skipped.has(row) {
                    continue;
                }
                if S::STRIDE == 1 {
                    prefetcher.lift(first.wrapping_add(later(near) as usize * width), N * V::LANES);
                }
                let offset = row as usize * width;
                assert!(offset < beyond, "a list names a row that the matrix lacks");
                let row = std::slice::from_raw_parts(first.add(offset), count);
                for (i, sum) in sums.iter_mut().enumerate() {
                    let part = if WHOLE {
                        V::load(row.as_ptr().add(i * V::LANES))
                    } else {
                        register::<V, N>(row, i)
                    };
                    *sum = sum.add_rounded(part, multiplier);
                }
            }
            sums
        }
    }
}

impl<V: Vector, S: Skipped> Terms<V> for Gather<'_, S> {
    #[inline(always)]
    fn columns<const N: usize>(&self, sum: &[i32], columns: Range<usize>) -> [V; N] {
        let (width, prefetcher) = (sum.len(), self.prefetcher);
        let is_whole = columns.end - columns.start == N * V::LANES && width.is_multiple_of(LINE_WORDS);
        // The usual cases have loops of their own, which decide nothing for each term.
        match S::STRIDE == 1 && (N * V::LANES).is_multiple_of(SWEEP_COLUMNS) && is_whole {
            true if prefetcher == Prefetcher::NEAR => {
                self.add_up::<V, N, true>(width, columns, Prefetcher::NEAR)
            }
            true => self.add_up::<V, N, true>(width, columns, Prefetcher::FAR),
            false => self.add_up::<V, N, false>(width, columns, prefetcher),
        }
    }
}

/// A sum is masked and checksummed before it leaves the registers, since most lists have only a term or two.
pub(crate) struct Sum<'a, T> {
    pub terms: T,
    pub sum: &'a mut [i32],
    pub wanted: Wanted<'a>,
    pub checksum: &'a mut i64,
}

impl<T> Sum<'_, T> {
    /// Makes so many columns from the `first`, which take `N` registers. Each lane adds up its words in `all`, and
    /// their high halves in `high`.
    #[inline(always)]
    fn columns<V: Vector, const N: usize>(&mut self, first: usize, count: usize, [all, high]: &mut [V; 2])
    where
        T: Terms<V>,
    {
        let mut sums = self.terms.columns::<N>(self.sum, first..first + count);
        let out: *mut f32 = self.sum[first..][..count].as_mut_ptr().cast();
        // SAFETY: only the last register is partly beyond the sum.
        unsafe {
            if let Some(wanted) = self.wanted {
                let words = &wanted[first / 32..][..(N * V::LANES).div_ceil(32)];
                for (i, sum) in sums.iter_mut().enumerate() {
                    *sum = sum.keep_from(words[i * V::LANES / 32], i * V::LANES % 32);
                }
            }
            for (i, &sum) in sums.iter().enumerate() {
                if i + 1 < N || count == N * V::LANES {
                    sum.store(out.add(i * V::LANES));
                } else {
                    sum.store_first(out.add(i * V::LANES), count - i * V::LANES);
                }
                (*all, *high) = (all.add_integers(sum), high.add_integers(sum.high_halves()));
            }
        }
    }

    /// Makes all columns. It must be inlined into a kernel whose registers are `V`.
    #[inline(always)]
    pub fn make<V: Vector>(mut self)
    where
        T: Terms<V>,
    {
        let width = self.sum.len();
        for first in (0..width).step_by(CHECKED_AT_ONCE) {
            let mut lanes = no_halves::<V>();
            self.make_some(first, CHECKED_AT_ONCE.min(width - first), &mut lanes);
            *self.checksum += total_of(lanes);
        }
    }

    /// Makes so many from the `first`, which is a multiple of 32. Their checksum is added to `lanes` alone.
    #[inline(always)]
    fn make_some<V: Vector>(&mut self, mut first: usize, mut count: usize, lanes: &mut [V; 2])
    where
        T: Terms<V>,
    {
        while V::ROOMY && count >= 16 * V::LANES {
            self.columns::<V, 16>(first, 16 * V::LANES, lanes);
            (first, count) = (first + 16 * V::LANES, count - 16 * V::LANES);
        }
        while count >= 8 * V::LANES {
            self.columns::<V, 8>(first, 8 * V::LANES, lanes);
            (first, count) = (first + 8 * V::LANES, count - 8 * V::LANES);
        }
        match count.div_ceil(V::LANES) {
            0 => {}
            1 => self.columns::<V, 1>(first, count, lanes),
            2 => self.columns::<V, 2>(first, count, lanes),
            3 => self.columns::<V, 3>(first, count, lanes),
            4 => self.columns::<V, 4>(first, count, lanes),
            5 => self.columns::<V, 5>(first, count, lanes),
            6 => self.columns::<V, 6>(first, count, lanes),
            7 => self.columns::<V, 7>(first, count, lanes),
            _ => self.columns::<V, 8>(first, count, lanes),
        }
    }
}

/// [`Halves`] by lane, of nothing. It belongs inside a kernel whose registers are `V`.
#[inline(always)]
fn no_halves<V: Vector>() -> [V; 2] {
    // SAFETY: these are the kernel's own registers.
    unsafe { [V::splat(0.0); 2] }
}

/// The checksum that such lanes have come to.
#[inline(always)]
fn total_of<V: Vector>([all, high]: [V; 2]) -> i64 {
    // SAFETY: likewise.
    unsafe { Halves(all.integer_total(), high.integer_total()) }.total()
}

impl Kernel for Sum<'_, Summed<'_>> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        self.make::<V>()
    }
}

impl<S: Skipped> Kernel for Sum<'_, Gather<'_, S>> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        self.make::<V>()
    }
}

/// Adds one narrow sum to another.
pub fn add_to_narrow(sum: &mut [i32], part: &[i32]) {
    vectorized! { add_narrow(sum, part) }
}

#[inline(always)]
fn add_narrow(sum: &mut [i32], part: &[i32]) {
    for (sum, &x) in sum.iter_mut().zip(part) {
        *sum = sum.wrapping_add(x);
    }
}

/// Adds a narrow sum to a wide one.
pub fn add_to_wide(sum: &mut [i64], part: &[i32]) {
    vectorized! { widen(sum, part) }
}

#[inline(always)]
fn widen(sum: &mut [i64], part: &[i32]) {
    for (sum, &x) in sum.iter_mut().zip(part) {
        *sum = sum.wrapping_add(x.into());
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

/// The checksums of a total that has become a row. Both are taken from the registers that the row was made in.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Finished {
    /// That of the integers, which must be the sum of their parts'.
    pub total: i64,
    /// That of the row's words, for its seal.
    pub row: u32,
}

/// Adds up the two parts of a total. Returns whether the result fits `narrow`, which then has it. Otherwise `wide` has.
pub fn join(wide: &mut [i64], narrow: &mut [i32]) -> bool {
    let mut beyond = 0;
    vectorized! {
        let mut all = 0;
        for (wide, narrow) in wide.iter_mut().zip(narrow) {
            let total = wide.wrapping_add((*narrow).into());
            (*wide, *narrow, all) = (total, total as i32, all | total.wrapping_add(1 << 31));
        }
        beyond = all >> 32;
    }
    beyond == 0
}

/// Turns a complete sum into floats. It is `wide`, or else held as the bits of `row`.
/// There is one scale, or one for each column.
pub fn finish(row: &mut [f32], wide: Option<&[i64]>, scales: &[Scale], wanted: Wanted) -> Finished {
    finish_or_try::<true>(row, wide, scales, wanted)
}

/// What [`finish`] must return. It leaves the row as it is, and may use a `spare` one.
pub fn try_finishing(
    [row, spare]: [&mut [f32]; 2],
    wide: Option<&[i64]>,
    scales: &[Scale],
    wanted: Wanted,
) -> Finished {
    if scales.iter().all(|scale| scale.is_finite()) {
        return finish_or_try::<false>(row, wide, scales, wanted);
    }
    // Two copies of the code would be free to give a NaN different bits.
    spare.copy_from_slice(row);
    finish(spare, wide, scales, wanted)
}

#[inline(never)]
fn finish_or_try<const STORES: bool>(
    row: &mut [f32],
    wide: Option<&[i64]>,
    scales: &[Scale],
    wanted: Wanted,
) -> Finished {
    let mut found = Finished::default();
    vectorized! {
        found = match (scales, wanted) {
            // Zero times such a unit is not zero.
            (_, Some(wanted)) if STORES && !scales.iter().all(|scale| scale.is_finite()) => {
                let is_wanted = |column: usize| wanted[column / 32] >> (column % 32) & 1 == 1;
                finish_in::<STORES>(row, wide, |at| if is_wanted(at) { scales[at % scales.len()].unit() } else { 0.0 })
            }
            (&[scale], _) => finish_in::<STORES>(row, wide, |_| scale.unit()),
            _ => {
                let scales = &scales[..row.len()];
                finish_in::<STORES>(row, wide, |at| scales[at].unit())
            }
        };
    }
    found
}

#[inline(always)]
fn finish_in<const STORES: bool>(
    row: &mut [f32],
    wide: Option<&[i64]>,
    unit: impl Fn(usize) -> f32,
) -> Finished {
    let mut found = Finished::default();
    let mut put = |out: &mut f32, at: usize, sum: f32| {
        let finished = sum * unit(at);
        found.row = found.row.wrapping_add(finished.to_bits());
        if STORES {
            *out = finished;
        }
    };
    if let Some(wide) = wide {
        for (at, (out, &sum)) in row.iter_mut().zip(wide).enumerate() {
            put(out, at, sum as f32);
            found.total = found.total.wrapping_add(sum);
        }
        return found;
    }
    for (number, part) in row.chunks_mut(CHECKED_AT_ONCE).enumerate() {
        let mut halves = Halves::default();
        for (at, out) in part.iter_mut().enumerate() {
            let sum = out.to_bits() as i32;
            put(out, number * CHECKED_AT_ONCE + at, sum as f32);
            halves = halves.with(sum);
        }
        found.total += halves.total();
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum;
    use crate::random::{Stream, test_numbers};

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let list: Vec<u32> = (0..70).map(|i| i * 7 % 20).collect();
        let multiplier = Scale::holding(1.0).factor();
        for width in [1, 7, 16, 33, 50, 70, 90, 100, 250, 256, 509] {
            let rows = test_numbers(3, 20 * width);
            let term = |&source: &u32, c: usize| {
                (rows[source as usize * width + c] * multiplier).round_ties_even() as i32
            };
            let plain: Vec<i32> = (0..width).map(|c| list[5..68].iter().map(|s| term(s, c)).sum()).collect();
            for isa in Isa::all() {
                let (mut sum, mut checksum) = (vec![-1; width], 0);
                let terms = Gather::new(Sources { rows: &rows, list: &list }, 5..68, Scale::holding(1.0), ());
                isa.run(Sum { terms, sum: &mut sum, wanted: None, checksum: &mut checksum });
                assert_eq!((checksum, &sum), (checksum::narrow(&plain), &plain), "{isa:?}");
            }
        }
    }

    #[test]
    fn every_instruction_set_sweeps_the_plain_sums_and_tells_what_they_replaced() {
        let list = Vec::from_iter((0..300).map(|i| i * 7 % 20));
        let (one, infinite) = (Scale::holding(1.0), Scale::holding(f32::INFINITY));
        let lists =
            [(0..0, one), (0..63, one), (63..64, one), (64..290, one), (290..300, infinite), (0..126, one)];
        let cases = Isa::all().flat_map(|isa| [1, 64, 70, 100, 256, 509].map(|width| (isa, width)));
        for ((isa, width), adds) in cases.flat_map(|case| [(case, false), (case, true)]) {
            let (rows, bits) =
                (test_numbers(3, 20 * width), Vec::from_iter((0..16).map(|at| Stream::new(1).bits(at))));
            let plain = lists.iter().zip(0..).flat_map(|((terms, scale), at)| {
                Vec::from_iter((0..width).map(|c| {
                    let counts = scale.is_finite() && (at < 2 || bits[c / 32] >> (c % 32) & 1 == 1);
                    let term =
                        |&row: &u32| (rows[row as usize * width + c] * one.factor()).round_ties_even() as i64;
                    list[terms.clone()].iter().map(term).sum::<i64>() * i64::from(counts)
                }))
            });
            let mut totals: Vec<i32> = bytemuck::cast_slice(&test_numbers(4, lists.len() * width)).to_vec();
            let (before, mut wide, plain) = (totals.clone(), vec![0; totals.len()], Vec::from_iter(plain));
            let mut left = Swept { checksum: checksum::wide(&plain), replaced: checksum::words(&totals) };
            for columns in Sources::sweeps(width) {
                let (mut wide, swept) = (wide.chunks_mut(width), &mut Swept::default());
                let list_of = |at: usize| SweptList {
                    terms: lists[at].0.clone(),
                    scale: lists[at].1,
                    wanted: (at >= 2).then_some(&bits),
                    wide: wide.next().filter(|_| at >= 3),
                };
                let sources = Sources { rows: &rows, list: &list };
                isa.run(Sweep { sources, totals: &mut totals, adds, width, columns, list_of, swept });
                left.checksum -= swept.checksum;
                left.replaced = left.replaced.wrapping_sub(swept.replaced);
            }
            totals.iter_mut().zip(before).filter(|_| adds).for_each(|(sum, x)| *sum = sum.wrapping_sub(x));
            widen(&mut wide, &totals);
            assert_eq!((wide, left), (plain, Swept::default()), "{isa:?} {width}");
        }
    }

    #[test]
    fn a_total_in_two_parts_is_narrow_just_when_it_fits_and_finishes_alike() {
        let (least, most, scale) = (i64::from(i32::MIN), i64::from(i32::MAX), [Scale::holding(1.0)]);
        for (total, part) in [least - 1, least, -1, most, most + 1, 1 << 40]
            .into_iter()
            .flat_map(|it| [(it, -5), (it, i32::MAX)])
        {
            let (mut wide, mut narrow, mut whole) = ([7; 20], [1; 20], [8; 20]);
            (wide[17], narrow[17], whole[17]) = (total - i64::from(part), part, total);
            let fits = join(&mut wide, &mut narrow);
            assert_eq!((fits, wide), ((least..=most).contains(&total), whole));
            let (row, wide, mut due) =
                (bytemuck::cast_slice_mut(&mut narrow), (!fits).then_some(&wide[..]), [0.0; 20]);
            let tried = try_finishing([row, &mut [0.0; 20]], wide, &scale, None);
            assert_eq!(
                [tried, finish(row, wide, &scale, None)],
                [finish(&mut due, Some(&whole), &scale, None); 2]
            );
            assert_eq!(row, due);
        }
    }

    #[test]
    fn every_instruction_set_skips_the_rows_whose_peak_is_zero_and_no_others() {
        let (list, width) = (Vec::from_iter((0..70).map(|i| i * 7 % 20)), 50);
        let peaks = Vec::from_iter((0..20).map(|row| [0.0, 0.0, 1.0, 0.0, 1e-44][row % 5]));
        let read = Vec::from_iter(list[5..68].iter().copied().filter(|&row| peaks[row as usize] > 0.0));
        let (rows, scale, mut plain) = (test_numbers(3, 20 * width), Scale::holding(1.0), vec![0; width]);
        let due = Sources { rows: &rows, list: &read }.sum(&mut plain, 0..read.len(), scale, None);
        for isa in Isa::all() {
            let (sources, mut sum, mut checksum) = (Sources { rows: &rows, list: &list }, vec![-1; width], 0);
            let terms = Gather::new(sources, 5..68, scale, &peaks[..]);
            isa.run(Sum { terms, sum: &mut sum, wanted: None, checksum: &mut checksum });
            assert_eq!((checksum, &sum), (due, &plain), "{isa:?}");
        }
        assert!(is_sparse(&peaks) && !is_sparse(&rows));
    }

    #[test]
    fn every_instruction_set_keeps_the_wanted_columns_and_gives_their_checksum() {
        for (isa, width) in Isa::all().flat_map(|isa| [1, 16, 50, 256, 509, 70_001].map(|width| (isa, width)))
        {
            let words = Vec::from_iter((0..width as u32).map(|at| Stream::new(1).bits(at)));
            let plain = (0..width).map(|c| words[c] as i32 * (words[c / 32] >> (c % 32) & 1) as i32);
            let (mut sum, mut checksum) = (bytemuck::cast_slice(&words).to_vec(), 0);
            isa.run(Sum {
                terms: Summed(&sum.clone()),
                sum: &mut sum,
                wanted: Some(&words),
                checksum: &mut checksum,
            });
            assert_eq!((checksum, &sum), (checksum::narrow(&sum), &Vec::from_iter(plain)), "{isa:?}");
        }
    }

    #[test]
    fn every_instruction_set_finds_the_coarsest_scale_of_a_list() {
        let peaks = Vec::from_iter((0..90).map(|at| f32::from_bits(Stream::new(4).bits(at))));
        let list = Vec::from_iter((0..70).map(|at| at * 31 % 90));
        for (isa, terms) in Isa::all().flat_map(|isa| (0..70).map(move |terms| (isa, terms))) {
            let lists = [terms / 2..terms, 0..terms, terms..70];
            let plain = lists.clone().map(|terms| {
                list[terms].iter().map(|&row| Scale::holding(peaks[row as usize])).max().unwrap_or_default()
            });
            let (lists, mut scales, mut checksum) = (lists.into_iter(), [Scale(7); 3], 0);
            isa.run(Coarsest {
                peaks: &peaks,
                sources: &list,
                lists,
                scales: &mut scales,
                checksum: &mut checksum,
            });
            assert_eq!((scales, checksum), (plain, checksum::bytes(&plain)), "{isa:?} {terms}");
        }
    }

    #[test]
    fn the_longest_narrow_sum_of_the_largest_terms_fits() {
        for peak in [0.0, 1e-44, 1e-30, 1.0f32.next_down(), 3e30] {
            let (scale, mut sum) = (Scale::holding(peak), [0.0]);
            let sources = Sources { rows: &[peak], list: &[0; NARROW_TERMS] };
            sources.sum(bytemuck::cast_slice_mut(&mut sum), 0..NARROW_TERMS, scale, None);
            finish(&mut sum, None, &[scale], None);
            assert!((sum[0] - 63.0 * peak).abs() <= 1e-5 * peak + 1e-36, "{peak} gave {sum:?}");
        }
    }

    #[test]
    fn a_finished_row_comes_with_its_checksum_and_that_of_its_integers() {
        for (width, scales_a_row) in [(1, 1), (50, 1), (50, 50), (256, 1), (70_001, 70_001)] {
            let bits = Vec::from_iter((0..width as u32).map(|at| Stream::new(2).bits(at)));
            let is_wanted = |c: usize| bits[c / 32] >> (c % 32) & 1 == 1;
            for (first, shift) in [(90, 0), (u8::MAX, 0), (90, 20), (u8::MAX, 20)] {
                let scales = Vec::from_iter((0..scales_a_row).map(|c| Scale(first - c as u8 % 9)));
                let sum = (0..width).map(|c| i64::from(bits[c] as i32 * i32::from(is_wanted(c))) << shift);
                let sum = Vec::from_iter(sum);
                let mut row = Vec::from_iter(sum.iter().map(|&x| f32::from_bits(x as u32)));
                let found = finish(&mut row, (shift > 0).then_some(&sum), &scales, Some(&bits));
                assert_eq!(found, Finished { total: checksum::wide(&sum), row: checksum::words(&row) });
                for (c, x) in row.iter().enumerate() {
                    let plain =
                        if is_wanted(c) { sum[c] as f32 * scales[c % scales_a_row].unit() } else { 0.0 };
                    assert_eq!(x.to_bits(), plain.to_bits(), "{width} {first} {c}");
                }
            }
        }
    }

    #[test]
    fn a_term_that_is_not_finite_spoils_the_sum() {
        assert!(Scale::holding(f32::INFINITY).unit().is_nan() && Scale::holding(f32::NAN).unit().is_nan());
    }
}
