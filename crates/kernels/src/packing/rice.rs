//! Rice's code: the low bits of each value as they are, and the rest in unary.
//!
//! How many bits are low follows from the piece's [`Level`], and from the column's if the frame has learned one. From
//! the bottom of the stack come the low bits, the rest of any outliers, and the unary parts.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::{Scratch, Values, total, vector_from};
use super::stack::Stack;
use super::{Masks, Table, VECTORS, first_columns};
use crate::lanes::{LANES, Lanes, Words};

/// The greatest number that is written in unary. It says that the rest of an outlier follows.
const MOST_UNARY: u32 = 7;

/// So many vectors' unary parts are sure to fit a word.
pub(super) const GROUP: usize = 4;

/// The bits that say how long the outliers' rests are.
const OUTLIER_LENGTH_BITS: usize = 6;

/// The mean of a piece's values once their signs are folded in, in quarters of a power of two.
#[derive(Clone, Copy)]
pub(super) struct Level(pub u32);

impl Level {
    /// There are this many, so that no column has more than 31 low bits.
    pub const COUNT: u32 = 4 * 32 + Self::ONE - Self::MOST_ABOVE;
    /// A float's bits, but for so many, count in such quarters.
    pub const DROPPED: u32 = 21;
    /// A column's lies at most this far from its piece's.
    pub const MOST_ABOVE: u32 = 15;
    /// That of a mean of one.
    const ONE: u32 = 8;
    const LEAST: u32 = (1f32.to_bits() >> Self::DROPPED) - Self::ONE;

    #[inline(always)]
    pub fn of(mean: f32) -> Self {
        Self(
            (mean.max(0.0).abs().to_bits() >> Self::DROPPED).saturating_sub(Self::LEAST).min(Self::COUNT - 1),
        )
    }

    #[inline(always)]
    pub fn mean(self) -> f32 {
        f32::from_bits((self.0 + Self::LEAST) << Self::DROPPED)
    }

    /// How many of a value's bits are low.
    #[inline(always)]
    fn low_bits(self) -> u32 {
        self.0.saturating_sub(Self::ONE) / 4
    }

    /// The same for the columns that are [`there`](Scratch::there), whose own levels lie so far `above` it.
    #[inline(always)]
    fn low_bits_of<L: Lanes>(self, above: &Words, there: L) -> L {
        unsafe {
            let (zero, level) = (L::splat(0), L::load(above).add(L::splat(self.0.wrapping_sub(Self::ONE))));
            level.greater_signed(zero).shr(L::splat(2)).and(there)
        }
    }
}

/// Where a piece's values lie in the [`Scratch`], and how many of their bits are low.
pub(super) struct Layout<'a> {
    /// The columns that have one, and the lanes that do.
    there: &'a Masks,
    lanes: &'a Masks,
    groups: usize,
    count: usize,
    /// If the columns may have levels, each value stays in its own. Otherwise they lie side by side, which is less work
    /// for a piece with many zeros.
    above: Option<&'a Table>,
    /// Whether that leaves them all in their own columns.
    is_in_place: bool,
}

impl<'a> Layout<'a> {
    /// That of the `count` columns that are `there` in a piece of so many `vectors`.
    #[inline(always)]
    pub fn new((there, count): (&'a Masks, u32), vectors: usize, above: Option<&'a Table>) -> Self {
        let count = count as usize;
        let (lanes, end) =
            if above.is_some() { (there, LANES * vectors) } else { (first_columns(count), count) };
        Self {
            there,
            lanes,
            groups: end.div_ceil(GROUP * LANES),
            count,
            above,
            is_in_place: above.is_some() || end == LANES * vectors,
        }
    }

    /// Notes in the [scratch](Scratch::there) which lanes have a value.
    #[inline(always)]
    pub fn mark<L: Lanes>(&self, there: &mut Table) {
        let pairs: [u32; VECTORS / 2] = bytemuck::cast(*self.lanes);
        for (there, bits) in there.as_chunks_mut().0.iter_mut().zip(pairs).take(GROUP / 2 * self.groups) {
            unsafe {
                let ([first, second], all, none) = (L::pair_of_masks(bits), L::splat(u32::MAX), L::splat(0));
                *there = [L::select(first, all, none).words(), L::select(second, all, none).words()];
            }
        }
    }

    /// The high parts of the sender's `at`th vector of values.
    #[inline(always)]
    fn high<L: Lanes>(&self, scratch: &Scratch, at: usize, level: Level) -> L {
        unsafe {
            let low_bits =
                if self.above.is_some() { L::load(&scratch.bits[at]) } else { L::splat(level.low_bits()) };
            L::load(&scratch.values[at]).shr(low_bits).opaque()
        }
    }

    /// Puts in their places the `values` that it is given for each of so many `vectors`. Those not there must be zero.
    #[inline(always)]
    pub fn put<L: Lanes>(&self, places: &mut Values, vectors: usize, mut values: impl FnMut(usize) -> L) {
        let mut next = 0;
        if self.is_in_place {
            for (at, place) in places[..VECTORS].iter_mut().enumerate().take(vectors) {
                (*place, next) = (unsafe { values(at).words() }, next + LANES);
            }
        } else {
            for (at, &columns) in self.there.iter().enumerate().take(vectors) {
                unsafe { values(at).compress(columns, vector_from(places, next)) };
                next += columns.count_ones() as usize;
            }
        }
        if !next.is_multiple_of(GROUP * LANES) {
            (0..GROUP).for_each(|at| *vector_from(places, next + at * LANES) = [0; LANES]);
        }
    }

    /// Undoes that, and hands each vector's values to `take`.
    #[inline(always)]
    pub fn take<L: Lanes>(&self, places: &mut Values, vectors: usize, mut take: impl FnMut(usize, L)) {
        if self.is_in_place {
            for (at, place) in places[..VECTORS].iter().enumerate().take(vectors) {
                take(at, unsafe { L::load(place) });
            }
        } else {
            let mut next = 0;
            for (at, &columns) in self.there.iter().enumerate().take(vectors) {
                take(at, unsafe { L::expand(vector_from(places, next), columns) });
                next += columns.count_ones() as usize;
            }
        }
    }
}

/// What is known of the values in the [`Scratch`] before they are pushed.
pub(super) struct Rice {
    /// For each group, its unary parts and their length, lane by lane.
    groups: [[Words; 2]; VECTORS / GROUP],
    /// A bit for each group that has outliers.
    outlying: u32,
    outlier_bits: u32,
    /// The low bits of all values.
    pub low_bits: u32,
    pub size_bits: u32,
}

impl Rice {
    /// If the columns have levels, leaves in the scratch how many of each value's bits are low.
    #[inline(always)]
    pub fn of<L: Lanes>(scratch: &mut Scratch, layout: &Layout, level: Level) -> Self {
        unsafe {
            let (zero, most) = (L::splat(0), L::splat(MOST_UNARY));
            let (mut groups, mut outlying) = ([[zero.words(); 2]; _], 0);
            let [mut lows, mut lengths, mut all_highest] = [zero; 3];
            for (group, out) in groups.iter_mut().enumerate().take(layout.groups) {
                let [mut ends, mut length, mut highest] = [zero; 3];
                for at in GROUP * group..GROUP * group + GROUP {
                    let there = L::load(&scratch.there[at]);
                    let mut low_bits = L::splat(level.low_bits());
                    if let Some(above) = layout.above {
                        low_bits = level.low_bits_of::<L>(&above[at], there);
                        (scratch.bits[at], lows) = (low_bits.words(), lows.add(low_bits).opaque());
                    }
                    let (high, end) =
                        (L::load(&scratch.values[at]).shr(low_bits), there.shr(L::splat(31)).opaque());
                    length = length.add(high.lesser(most));
                    (ends, length) = (ends.or(end.shl(length)).opaque(), length.add(end).opaque());
                    highest = highest.greater(high).opaque();
                }
                outlying |= u32::from(L::count(highest.at_least(most)) != 0) << group;
                (*out, lengths, all_highest) =
                    ([ends.words(), length.words()], lengths.add(length), all_highest.greater(highest));
            }
            let both = total(lows.shl(L::splat(16)).add(lengths));
            let low_bits =
                if layout.above.is_some() { both >> 16 } else { layout.count as u32 * level.low_bits() };
            let (mut size_bits, mut outlier_bits) = (low_bits + (both & 0xffff), 0);
            if outlying != 0 {
                let (mut outliers, mut left) = (0, outlying);
                while left != 0 {
                    let first = GROUP * left.trailing_zeros() as usize % VECTORS;
                    for at in first..first + GROUP {
                        outliers += L::count(layout.high::<L>(scratch, at, level).at_least(most)) as u32;
                    }
                    left &= left - 1;
                }
                outlier_bits = 32 - (all_highest.greatest() - MOST_UNARY).leading_zeros();
                size_bits += outliers * outlier_bits + OUTLIER_LENGTH_BITS as u32;
            }
            Self { groups, outlying, outlier_bits, low_bits, size_bits }
        }
    }
}

impl<L: Lanes> Stack<'_, L> {
    /// The reader must see a unary part to know its length. So those are shifted through a window of a word a lane,
    /// which begins and ends as the top of the stack, and what falls out of the window is pushed.
    #[inline(always)]
    pub fn push_rice(&mut self, scratch: &Scratch, rice: &Rice, layout: &Layout, level: Level) {
        unsafe {
            let (zero, most, mut outlying) = (L::splat(0), L::splat(MOST_UNARY), rice.outlying);
            if layout.above.is_none() {
                self.push_alike(&scratch.values, layout.count, level.low_bits(), 0);
            } else {
                for (values, bits) in scratch.values.iter().zip(&scratch.bits).take(GROUP * layout.groups) {
                    let (values, bits) = (L::load(values), L::load(bits));
                    self.push(values.xor(values.and(L::splat(u32::MAX).shl(bits).opaque())), bits);
                }
            }
            while outlying != 0 {
                let first = GROUP * outlying.trailing_zeros() as usize;
                for at in first..first + GROUP {
                    let high = layout.high::<L>(scratch, at, level);
                    self.push(
                        high.sub(high.lesser(most)),
                        L::select(high.at_least(most), L::splat(rice.outlier_bits), zero),
                    );
                }
                outlying &= outlying - 1;
            }
            if rice.outlying != 0 {
                self.push_one(rice.outlier_bits, OUTLIER_LENGTH_BITS);
            }
            let mut window = self.borrow_top();
            for [ends, length] in &rice.groups[..layout.groups] {
                let length = L::load(length);
                self.push(window.shr(L::splat(32).sub(length)), length);
                window = window.shl(length).or(L::load(ends));
            }
            self.put_back(window);
        }
    }

    /// Pops values into the scratch.
    #[inline(always)]
    pub fn pop_rice(&mut self, scratch: &mut Scratch, layout: &Layout, level: Level) {
        let (Scratch { values, bits: high, there, .. }, vectors) =
            (scratch, VECTORS.min(GROUP * layout.groups));
        layout.mark::<L>(there);
        self.pop_high(high, there, layout.groups);
        unsafe {
            if let Some(above) = layout.above {
                for at in (0..vectors).rev() {
                    let low_bits = level.low_bits_of(&above[at], L::load(&there[at]));
                    values[at] = self.pop(low_bits).or(L::load(&high[at]).shl(low_bits)).words();
                }
                return;
            }
            self.pop_alike(values, layout.count, level.low_bits(), 0);
            for at in 0..vectors {
                values[at] =
                    L::load(&values[at]).or(L::load(&high[at]).shl(L::splat(level.low_bits()))).words();
            }
        }
    }

    #[inline(always)]
    fn pop_high(&mut self, high: &mut Table, there: &Table, count: usize) {
        unsafe {
            let (zero, one, most) = (L::splat(0), L::splat(1), L::splat(MOST_UNARY));
            let (mut window, mut outlying, groups) =
                (self.borrow_top(), 0u32, high.as_chunks_mut::<GROUP>().0);
            for at in (0..count.min(VECTORS / GROUP)).rev() {
                // The lowest bit that is set has its position in its exponent as a float. This is the one before the first.
                let start = L::splat(126);
                let (mut ends, mut last, mut highest) = (window, start, zero);
                for (words, there) in groups[at].iter_mut().zip(&there.as_chunks::<GROUP>().0[at]) {
                    let there = L::load(there);
                    let lowest = ends.and(zero.sub(ends)).and(there);
                    let end = lowest.to_floats().shl(one).shr(L::splat(24)).greater(last);
                    let unary = end.sub(last).add(there).and(there);
                    (ends, last) = (ends.xor(lowest), end);
                    (*words, highest) = (unary.words(), highest.greater(unary).opaque());
                }
                let length = last.sub(start);
                outlying |= u32::from(L::count(highest.at_least(most)) != 0) << at;
                window = window.shr(length).or(self.pop(length).shl(L::splat(32).sub(length)));
            }
            self.put_back(window);
            let outlier_bits = if outlying != 0 { self.pop_one(OUTLIER_LENGTH_BITS).min(32) } else { 0 };
            while let Some(at) = outlying.checked_ilog2() {
                for words in groups[at as usize].iter_mut().rev() {
                    let unary = L::load(words);
                    *words = unary
                        .add(self.pop(L::select(unary.at_least(most), L::splat(outlier_bits), zero)))
                        .words();
                }
                outlying ^= 1 << at;
            }
        }
    }
}
