//! Rice's code: the low bits of each value as they are, and the rest in unary.
//!
//! How many bits are low follows from the piece's [`Level`], and from the column's if the frame has learned one. Every
//! value stays in its column's lane, and one that is not there takes no bits. From the bottom of the stack come the low
//! bits, the rest of any outliers, and the unary parts.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::{Scratch, total};
use super::stack::Stack;
use super::{Masks, VECTORS};
use crate::lanes::{Lanes, Words};

/// The greatest number that is written in unary. It says that the rest of an outlier follows.
const MOST_UNARY: u32 = 7;

/// So many vectors' unary parts are sure to fit a word.
const GROUP: usize = 4;

/// The bits that say how long the outliers' rests are.
const OUTLIER_LENGTH_BITS: usize = 6;

/// The mean of a piece's values once their signs are folded in, in quarters of a power of two.
#[derive(Clone, Copy)]
pub(super) struct Level(pub u32);

impl Level {
    /// There are this many.
    pub const COUNT: u32 = 126;
    /// A float's bits, but for so many, count in such quarters.
    pub const DROPPED: u32 = 21;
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

    /// The low bits of the columns that are `there`, whose own levels lie so far `above` it.
    #[inline(always)]
    pub fn low_bits<L: Lanes>(self, above: &Words, there: L::Mask) -> L {
        unsafe {
            let (zero, level) = (L::splat(0), L::load(above).add(L::splat(self.0.wrapping_sub(Self::ONE))));
            L::select(there, level.sar(L::splat(2)).greater_signed(zero).lesser(L::splat(31)), zero)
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
    /// Leaves each value's low bits in the scratch. The values that are not `there` must be zero.
    #[inline(always)]
    pub fn of<L: Lanes>(
        scratch: &mut Scratch,
        there: &Masks,
        vectors: usize,
        level: Level,
        above: &[Words; VECTORS],
    ) -> Self {
        unsafe {
            let (zero, one, most) = (L::splat(0), L::splat(1), L::splat(MOST_UNARY));
            let (mut groups, mut outlying) = ([[zero.words(); 2]; _], 0);
            let [mut lows, mut lengths, mut all_highest] = [zero; 3];
            for (group, out) in groups.iter_mut().enumerate().take(vectors.div_ceil(GROUP)) {
                let [mut ends, mut length, mut highest] = [zero; 3];
                for at in GROUP * group..vectors.min(GROUP * group + GROUP) {
                    let there = L::mask(there[at]);
                    let (low_bits, end) =
                        (level.low_bits::<L>(&above[at], there), L::select(there, one, zero));
                    let high = L::load(&scratch.values[at]).shr(low_bits);
                    length = length.add(high.lesser(most));
                    (ends, length) = (ends.or(end.shl(length)), length.add(end));
                    (scratch.bits[at], lows, highest) =
                        (low_bits.words(), lows.add(low_bits), highest.greater(high));
                }
                outlying |= u32::from(L::bits(highest.at_least(most)) != 0) << group;
                (*out, lengths, all_highest) =
                    ([ends.words(), length.words()], lengths.add(length), all_highest.greater(highest));
            }
            let both = total(lows.shl(L::splat(16)).add(lengths));
            let (low_bits, mut size_bits, mut outlier_bits) = (both >> 16, (both >> 16) + (both & 0xffff), 0);
            if outlying != 0 {
                let mut outliers = 0;
                for (values, low_bits) in scratch.values.iter().zip(&scratch.bits).take(vectors) {
                    outliers += L::bits(L::load(values).shr(L::load(low_bits)).at_least(most)).count_ones();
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
    pub fn push_rice(&mut self, scratch: &Scratch, rice: &Rice, vectors: usize) {
        unsafe {
            let (zero, most, mut outlying) = (L::splat(0), L::splat(MOST_UNARY), rice.outlying);
            for (values, bits) in scratch.values.iter().zip(&scratch.bits).take(vectors) {
                let (values, bits) = (L::load(values), L::load(bits));
                self.push(values.xor(values.and(L::splat(u32::MAX).shl(bits))), bits);
            }
            while outlying != 0 {
                let first = GROUP * outlying.trailing_zeros() as usize;
                for at in first..vectors.min(first + GROUP) {
                    let high = L::load(&scratch.values[at]).shr(L::load(&scratch.bits[at]));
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
            for [ends, length] in &rice.groups[..vectors.div_ceil(GROUP)] {
                let length = L::load(length);
                self.push(window.shr(L::splat(32).sub(length)), length);
                window = window.shl(length).or(L::load(ends));
            }
            self.put_back(window);
        }
    }

    /// Pops the high parts of the values that are `there`. [`Self::pop_low`] must follow for each vector, from the last.
    #[inline(always)]
    pub fn pop_high(&mut self, scratch: &mut Scratch, there: &Masks, vectors: usize) {
        unsafe {
            let (zero, one, most) = (L::splat(0), L::splat(1), L::splat(MOST_UNARY));
            let (mut window, mut outlying) = (self.borrow_top(), 0u32);
            for group in (0..vectors.div_ceil(GROUP)).rev() {
                // The lowest bit that is set has its position in its exponent as a float. This is the one before the first.
                let start = L::splat(126);
                let (mut ends, mut last, mut highest) = (window, start, zero);
                for at in GROUP * group..vectors.min(GROUP * group + GROUP) {
                    let there = L::mask(there[at]);
                    let lowest = L::select(there, ends.and(zero.sub(ends)), zero);
                    let end = lowest.to_floats().shl(one).shr(L::splat(24)).greater(last);
                    let unary = L::select(there, end.sub(last).sub(one), zero);
                    (ends, last) = (ends.xor(lowest), end);
                    (scratch.values[at], highest) = (unary.words(), highest.greater(unary));
                }
                let length = last.sub(start);
                outlying |= u32::from(L::bits(highest.at_least(most)) != 0) << group;
                window = window.shr(length).or(self.pop(length).shl(L::splat(32).sub(length)));
            }
            self.put_back(window);
            let outlier_bits = if outlying != 0 { self.pop_one(OUTLIER_LENGTH_BITS).min(32) } else { 0 };
            while let Some(group) = outlying.checked_ilog2() {
                let first = GROUP * group as usize;
                for words in scratch.values[first..vectors.min(first + GROUP)].iter_mut().rev() {
                    let unary = L::load(words);
                    *words = unary
                        .add(self.pop(L::select(unary.at_least(most), L::splat(outlier_bits), zero)))
                        .words();
                }
                outlying ^= 1 << group;
            }
        }
    }

    /// A vector's values, from their `high` parts.
    #[inline(always)]
    pub fn pop_low(&mut self, high: &Words, low_bits: L) -> L {
        unsafe { self.pop(low_bits).or(L::load(high).shl(low_bits)) }
    }
}
