//! How a piece tells which of its columns have values. The others are zero.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::count;
use super::stack::{Stack, in_first};
use super::{Masks, VECTORS};
use crate::lanes::{LANES, Lanes};

/// A flip is its place in its vector, and a bit that says whether that vector has another.
const FLIP_BITS: u32 = LANES.ilog2() + 1;

/// The columns that have values.
#[derive(Clone, Copy)]
pub(super) enum Columns {
    /// All that are wanted.
    Wanted,
    /// Those of a mask, which follows.
    Masked,
    /// Those that the reference leads one to expect, but for some flips, which follow.
    Flipped,
}

impl Columns {
    pub const BITS: u32 = 2;

    /// The cheapest way if a zero takes `zero_bits` as a value, its columns, and its bits.
    #[inline(always)]
    pub fn choose(
        [wanted, expected, nonzero]: [&Masks; 3],
        vectors: usize,
        zero_bits: u32,
    ) -> (Self, Masks, u32) {
        let (mut there, mask_bits) = (*nonzero, (LANES * vectors) as u32);
        // A column that has become zero may cost less as a value than as a flip.
        if zero_bits < FLIP_BITS {
            there = std::array::from_fn(|at| expected[at] | nonzero[at]);
        }
        let (flip_bits, values) =
            (vectors as u32 + FLIP_BITS * count(&differing(expected, &there)), count(nonzero));
        let for_wanted = count(wanted).saturating_sub(values) * zero_bits;
        let for_flips = flip_bits + (count(&there) - values) * zero_bits;
        if for_wanted <= for_flips.min(mask_bits) {
            (Self::Wanted, *wanted, 0)
        } else if for_flips <= mask_bits {
            (Self::Flipped, there, flip_bits)
        } else {
            (Self::Masked, *nonzero, mask_bits)
        }
    }

    #[inline(always)]
    pub fn from_code(code: u32) -> Self {
        match code % (1 << Self::BITS) {
            0 => Self::Wanted,
            1 => Self::Masked,
            _ => Self::Flipped,
        }
    }
}

#[inline(always)]
fn differing(these: &Masks, those: &Masks) -> Masks {
    std::array::from_fn(|at| these[at] ^ those[at])
}

/// Each vector's columns, in a lane of its own.
#[inline(always)]
fn in_lanes<L: Lanes>(masks: &Masks) -> L {
    unsafe { L::widen_i16(bytemuck::cast_ref(masks)).and(L::splat(u16::MAX.into())) }
}

impl<L: Lanes> Stack<'_, L> {
    /// Tells the columns that are `there` in a piece of so many `vectors`.
    #[inline(always)]
    pub fn push_columns(&mut self, way: Columns, [expected, there]: [&Masks; 2], vectors: usize) {
        match way {
            Columns::Wanted => {}
            Columns::Masked => self.push_mask(there, vectors),
            Columns::Flipped => self.push_flips(&differing(expected, there), vectors),
        }
    }

    #[inline(always)]
    pub fn pop_columns(&mut self, way: Columns, [wanted, expected]: [&Masks; 2], vectors: usize) -> Masks {
        match way {
            Columns::Wanted => *wanted,
            Columns::Masked => self.pop_mask(vectors),
            Columns::Flipped => differing(expected, &self.pop_flips(vectors)),
        }
    }

    #[inline(always)]
    pub fn push_mask(&mut self, mask: &Masks, vectors: usize) {
        self.push(in_lanes(mask), in_first(vectors, LANES as u32));
    }

    #[inline(always)]
    pub fn pop_mask(&mut self, vectors: usize) -> Masks {
        unsafe { self.pop(in_first(vectors, LANES as u32)).words() }.map(|word| word as u16)
    }

    /// Every lane names one flip of its vector in each turn. The reader meets the turns from last to first, and there a
    /// lane must begin at once and go on until it has no more. So here it waits until it has one for each turn that is left.
    #[inline(always)]
    fn push_flips(&mut self, flipped: &Masks, vectors: usize) {
        unsafe {
            let (zero, one, mut left) = (L::splat(0), L::splat(1), in_lanes::<L>(flipped));
            let (mut turns, mut taken) = ([zero; LANES], 0);
            while L::bits(left.at_least(one)) != 0 {
                turns[taken % LANES] = left;
                (left, taken) = (left.and(left.sub(one)), taken + 1);
            }
            for &rest in turns[..taken.min(LANES)].iter().rev() {
                // The lowest bit that is set has its position in its exponent as a float.
                let place = rest.and(zero.sub(rest)).to_floats().shr(L::splat(23)).sub(L::splat(127));
                let (code, has_one) = (place.add(place).or(left.lesser(one)), rest.at_least(one));
                self.push(L::select(has_one, code, zero), L::select(has_one, L::splat(FLIP_BITS), zero));
                left = rest;
            }
            self.push(left.lesser(one), in_first(vectors, 1));
        }
    }

    #[inline(always)]
    fn pop_flips(&mut self, vectors: usize) -> Masks {
        unsafe {
            let (zero, one) = (L::splat(0), L::splat(1));
            let (mut flipped, mut more) = (zero, self.pop(in_first(vectors, 1)));
            for _ in 0..LANES {
                if L::bits(more.at_least(one)) == 0 {
                    break;
                }
                let code = self.pop(zero.sub(more).and(L::splat(FLIP_BITS)));
                (flipped, more) = (flipped.xor(more.shl(code.shr(one))), code.and(one));
            }
            let words: [u32; VECTORS] = flipped.words();
            words.map(|word| word as u16)
        }
    }
}
