//! Turns a piece of floats into small integers, and back. There are two ways, and a *note* says which.
//!
//! - [`Split`] cuts each float where the piece's largest ends. What is above the cut is an integer on one scale, which
//!   can be predicted like any sum. The *tail* below it travels as it is, in just the bits that the float has there.
//! - [`Distances`] takes any words, and is quicker.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::learning::Learning;
use super::piece::{Scratch, total};
use super::stack::Stack;
use super::{Change, VECTORS};
use crate::lanes::{LANES, Lanes, Words};

const MANTISSA_BITS: u32 = f32::MANTISSA_DIGITS - 1;

/// An integer above the cut takes up to 26 bits, so with tails of this mean a float still takes at most 32.
const MEAN_TAIL_BITS: u32 = 6;

/// A note is an exponent, and under it this many bits.
const KIND_BITS: u32 = 5;
pub(super) const NOTE_BITS: usize = 8 + KIND_BITS as usize;

/// Each float is its distance below the piece's top exponent.
#[derive(Clone, Copy)]
pub(super) struct Distances {
    exponent: u32,
    /// Whether the zero that becomes the integer 0 is the negative one, which ReLU leaves.
    negative_zero: bool,
}

impl Distances {
    /// The lesser of the two kinds of note that stand for these. All below it are a [`Cut`]'s.
    const KIND: u32 = (1 << KIND_BITS) - 2;

    #[inline(always)]
    pub fn of(piece: &[f32]) -> Self {
        let words = piece.iter().map(|x| x.to_bits().rotate_left(1));
        let lean: i32 = words.clone().map(|word| i32::from(word == 1) - i32::from(word == 0)).sum();
        Self { exponent: words.fold(0, u32::max) >> 24, negative_zero: lean > 0 }
    }

    #[inline(always)]
    pub fn note(self) -> u32 {
        self.exponent << KIND_BITS | Self::KIND | u32::from(self.negative_zero)
    }

    #[inline(always)]
    pub fn from_note(note: u32) -> Option<Self> {
        (note & Self::KIND == Self::KIND)
            .then_some(Self { exponent: note >> KIND_BITS, negative_zero: note & 1 == 1 })
    }

    #[inline(always)]
    pub fn integer(self, x: f32) -> u32 {
        self.swap(self.top() - x.to_bits().rotate_left(1))
    }

    #[inline(always)]
    pub fn float(self, integer: u32) -> f32 {
        f32::from_bits(self.top().wrapping_sub(self.swap(integer)).rotate_right(1))
    }

    #[inline(always)]
    fn top(self) -> u32 {
        self.exponent << 24 | 0xff_ffff
    }

    /// Lets zero's distance and the distance of zero change places.
    #[inline(always)]
    fn swap(self, distance: u32) -> u32 {
        let zero = self.top() - u32::from(self.negative_zero);
        if distance == zero || distance == 0 { distance ^ zero } else { distance }
    }
}

/// Where a piece's floats are cut: below the last bit of one with this exponent.
#[derive(Clone, Copy)]
pub(super) struct Cut {
    exponent: u32,
    /// No float has a bit set further below the cut than this. Totals were integers, so it is small.
    tail_bits: u32,
}

impl Cut {
    /// There is none for negative zeros, subnormals, or floats that lie too far apart.
    #[inline(always)]
    fn of<L: Lanes>(piece: &[Words]) -> Option<Self> {
        unsafe {
            let (zero, none, shift) = (L::splat(0), L::splat(u32::MAX), L::splat(MANTISSA_BITS));
            let (mut greatest, mut least, mut finest) = (zero, none, none);
            for words in piece {
                let (there, exponent, mantissa) = parts::<L>(words);
                // The lowest bit that is set has its position in its exponent as a float.
                let lowest = mantissa.and(zero.sub(mantissa)).to_floats().shr(shift).sub(L::splat(127));
                finest = finest.lesser(L::select(there, exponent.add(lowest), none));
                (greatest, least) =
                    (greatest.greater(exponent), least.lesser(L::select(there, exponent, none)));
            }
            let finest = finest.words().into_iter().fold(u8::MAX.into(), u32::min);
            let exponent = greatest.words().into_iter().fold(finest, u32::max);
            let are_normal = L::bits(least.at_least(L::splat(1))) == u16::MAX;
            Some(Self { exponent, tail_bits: exponent - finest })
                .filter(|cut| are_normal && cut.tail_bits <= f32::MANTISSA_DIGITS)
        }
    }

    #[inline(always)]
    pub fn note(self) -> u32 {
        self.exponent << KIND_BITS | self.tail_bits
    }

    #[inline(always)]
    pub fn from_note(note: u32) -> Self {
        Self { exponent: note >> KIND_BITS, tail_bits: note % (1 << KIND_BITS) }
    }
}

/// Which floats are not positive zero, their exponents, and their mantissas with the leading one.
#[inline(always)]
fn parts<L: Lanes>(floats: &Words) -> (L::Mask, L, L) {
    unsafe {
        let (x, one) = (L::load(floats), 1 << MANTISSA_BITS);
        let exponent = x.shr(L::splat(MANTISSA_BITS)).and(L::splat(0xff));
        (x.at_least(L::splat(1)), exponent, x.and(L::splat(one - 1)).or(L::splat(one)))
    }
}

/// Pushes the tails of so many `columns` of floats, and leaves integers in their place, if it finds a `cut`. An
/// integer is one further from zero than its float, so that only zero becomes zero, and needs no tail.
pub(super) struct Split<'a> {
    pub piece: &'a mut [Words],
    pub columns: usize,
    pub cut: &'a mut Option<Cut>,
}

impl Change for Split<'_> {
    #[inline(always)]
    fn apply<L: Lanes>(self, stack: &mut Stack<L>, _: &mut Scratch, _: &mut Learning) {
        let Some(cut) = Cut::of::<L>(self.piece) else { return };
        unsafe {
            let (zero, one, top) = (L::splat(0), L::splat(1), L::splat(cut.exponent));
            let (mut lengths, mut all) = ([[0; LANES]; VECTORS], zero);
            for (words, length) in self.piece.iter().zip(&mut lengths) {
                let (there, exponent, _) = parts::<L>(words);
                let bits = L::select(there, top.sub(exponent).lesser(L::splat(cut.tail_bits)), zero);
                (*length, all) = (bits.words(), all.add(bits));
            }
            if total(all) > MEAN_TAIL_BITS * self.columns as u32 {
                return;
            }
            for (words, length) in self.piece.iter_mut().zip(&lengths) {
                let ((there, exponent, mantissa), bits) = (parts::<L>(words), L::load(length));
                let (below, signs) = (top.sub(exponent), L::load(words).signs());
                stack.push(mantissa.shr(below.sub(bits)).and(one.shl(bits).sub(one)), bits);
                *words = L::select(there, mantissa.shr(below).add(one).xor(signs).sub(signs), zero).words();
            }
        }
        *self.cut = Some(cut);
    }
}

/// Undoes a [`Split`].
pub(super) struct Join<'a> {
    pub piece: &'a mut [Words],
    pub cut: Cut,
}

impl Change for Join<'_> {
    #[inline(always)]
    fn apply<L: Lanes>(self, stack: &mut Stack<L>, _: &mut Scratch, _: &mut Learning) {
        // The exponent of a float whose last bit is worth one.
        const WHOLE: u32 = 127 + MANTISSA_BITS;
        unsafe {
            let (zero, one, shift) = (L::splat(0), L::splat(1), L::splat(MANTISSA_BITS));
            let rescaling = L::splat(self.cut.exponent.wrapping_sub(WHOLE) << MANTISSA_BITS);
            for words in self.piece.iter_mut().rev() {
                let (integer, signs) = (L::load(words), L::load(words).signs());
                let (there, above) =
                    (integer.at_least(one), integer.xor(signs).sub(signs).sub(one).to_floats());
                let bits = L::splat(WHOLE).sub(above.shr(shift)).lesser(L::splat(self.cut.tail_bits));
                let tail = stack.pop(L::select(there, bits, zero)).to_floats();
                let magnitude = above.add_product(tail, L::splat(127).sub(bits).shl(shift)).add(rescaling);
                *words = L::select(there, magnitude.or(signs.shl(L::splat(31))), zero).words();
            }
        }
    }
}
