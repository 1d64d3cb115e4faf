//! How a piece tells which of its columns have values. The others are zero.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::{Seen, count};
use super::reference::Remembered;
use super::stack::{Stack, in_first};
use super::{Masks, combined};
use crate::lanes::{LANES, Lanes};

/// A flip is its place in its vector, and a bit that says whether that vector has another.
const FLIP_BITS: u32 = LANES.ilog2() + 1;

/// A way to tell them.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Way {
    /// They are all that are wanted.
    Wanted,
    /// A mask follows.
    Masked,
    /// They are those that are not zero in the reference, but for some flips, which follow.
    AsBefore,
    /// Likewise, those that most of the frame's rows have, or all until that is known.
    AsUsual,
}

impl Way {
    pub const BITS: u32 = 2;

    #[inline(always)]
    pub fn from_code(code: u32) -> Self {
        [Self::Wanted, Self::Masked, Self::AsBefore, Self::AsUsual][code as usize % (1 << Self::BITS)]
    }
}

/// What both ends know of a piece's columns.
pub(super) struct Hints<'a> {
    pub wanted: &'a Masks,
    pub before: Option<&'a Remembered<'a>>,
    pub usual: Option<&'a Masks>,
    pub vectors: usize,
}

impl Hints<'_> {
    /// The columns that flips are counted from, if this `way` has them.
    #[inline(always)]
    fn expected<L: Lanes>(&self, way: Way) -> Option<Masks> {
        let columns = if way == Way::AsBefore {
            self.before?.nonzero::<L>()
        } else {
            *self.usual.unwrap_or(self.wanted)
        };
        Some(combined(&columns, self.wanted, |these, those| these & those))
    }
}

/// The columns that have values, and how they are told.
pub(super) struct Columns {
    pub there: Masks,
    /// How many those are.
    pub count: u32,
    pub way: Way,
    flips: Masks,
    pub size_bits: u32,
}

impl Columns {
    /// The cheapest, if a zero takes `zero_bits` as a value.
    #[inline(always)]
    pub fn choose<L: Lanes>(
        hints: &Hints,
        &Seen { ref nonzero, values, wanted, .. }: &Seen,
        zero_bits: u32,
    ) -> Self {
        let (vectors, zeros) = (hints.vectors as u32, wanted.saturating_sub(values));
        let mut best =
            Self { there: *hints.wanted, count: wanted, way: Way::Wanted, flips: [0; _], size_bits: 0 };
        let (mut least_bits, mask_bits) = (zeros * zero_bits, LANES as u32 * vectors);
        if least_bits > mask_bits {
            (best, least_bits) = (
                Self { there: *nonzero, count: values, way: Way::Masked, size_bits: mask_bits, ..best },
                mask_bits,
            );
        }
        for way in [Way::AsBefore, Way::AsUsual] {
            if least_bits <= vectors {
                break;
            }
            let Some(expected) = hints.expected::<L>(way) else { continue };
            // A column that has become zero may cost less as a value than as a flip.
            let kept = if zero_bits < FLIP_BITS { u64::MAX } else { 0 };
            let there = combined(&expected, nonzero, |expected, nonzero| expected & kept | nonzero);
            let flips = differing(&expected, &there);
            let size_bits = vectors + FLIP_BITS * count(&flips);
            let count = if kept == 0 { values } else { count(&there) };
            let with_zeros = size_bits + (count - values) * zero_bits;
            if with_zeros < least_bits {
                (best, least_bits) = (Self { there, count, way, flips, size_bits }, with_zeros);
            }
        }
        best
    }
}

#[inline(always)]
fn differing(these: &Masks, those: &Masks) -> Masks {
    combined(these, those, |these, those| these ^ those)
}

/// Each vector's columns, in a lane of its own.
#[inline(always)]
fn in_lanes<L: Lanes>(masks: &Masks) -> L {
    unsafe { L::widen_i16(bytemuck::cast_ref(masks)).and(L::splat(u16::MAX.into())) }
}

/// Undoes that.
#[inline(always)]
fn from_lanes<L: Lanes>(lanes: L) -> Masks {
    unsafe { bytemuck::cast(lanes.shl(L::splat(16)).sar(L::splat(16)).narrow_i16()) }
}

impl<L: Lanes> Stack<'_, L> {
    #[inline(always)]
    pub fn push_columns(&mut self, columns: &Columns, vectors: usize) {
        match columns.way {
            Way::Wanted => {}
            Way::Masked => self.push_mask(&columns.there, vectors),
            Way::AsBefore | Way::AsUsual => self.push_flips(&columns.flips, vectors),
        }
    }

    #[inline(always)]
    pub fn pop_columns(&mut self, way: Way, hints: &Hints) -> Masks {
        match way {
            Way::Wanted => *hints.wanted,
            Way::Masked => self.pop_mask(hints.vectors),
            Way::AsBefore | Way::AsUsual => {
                differing(&hints.expected::<L>(way).unwrap_or_default(), &self.pop_flips(hints.vectors))
            }
        }
    }

    #[inline(always)]
    pub fn push_mask(&mut self, mask: &Masks, vectors: usize) {
        self.push(in_lanes(mask), in_first(vectors, LANES as u32));
    }

    #[inline(always)]
    pub fn pop_mask(&mut self, vectors: usize) -> Masks {
        from_lanes(self.pop(in_first(vectors, LANES as u32)))
    }

    /// The reader learns which vectors have flips, and then one flip of each in every turn, until none has more. So the
    /// turns are found first, and pushed from the last.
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
            from_lanes(flipped)
        }
    }
}
