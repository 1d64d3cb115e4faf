//! What both ends predict of a piece: its reference and the frame's direction, each times a *gain* that the sender
//! fits by least squares. Differences wrap, so any prediction gives the right piece if both ends make the same one.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::Table;
use super::learning::Direction;
use crate::lanes::{Lanes, Words};

/// A gain travels as a float: a mantissa of so many bits, and five for an exponent. The least code stands for zero.
struct Short {
    mantissa_bits: u32,
    least: f32,
}

impl Short {
    /// The exponents span what a typical entry may add to a prediction, from an eighth on.
    const OF_REFERENCE: Self = Self { mantissa_bits: 8, least: 0.125 / 128.0 };
    const OF_DIRECTION: Self = Self { mantissa_bits: 5, least: 0.125 / Direction::SIZE };

    const fn bits(&self) -> u32 {
        5 + self.mantissa_bits
    }

    #[inline(always)]
    fn code(&self, magnitude: f32) -> u32 {
        let dropped = 23 - self.mantissa_bits;
        let above = magnitude.to_bits().saturating_sub(self.least.to_bits() - (1 << (dropped - 1)));
        (above >> dropped).min((1 << self.bits()) - 1)
    }

    #[inline(always)]
    fn value(&self, code: u32) -> f32 {
        let code = code % (1 << self.bits());
        if code == 0 {
            0.0
        } else {
            f32::from_bits((code << (23 - self.mantissa_bits)) + self.least.to_bits())
        }
    }
}

/// A piece's gains as they travel. From the lowest bit: the direction's sign, its gain, and the reference's.
#[derive(Clone, Copy, Default)]
pub(super) struct Gains(pub u32);

impl Gains {
    const DIRECTION_BITS: u32 = 1 + Short::OF_DIRECTION.bits();

    /// The direction is left out if the reference leaves less than this share of its square, which may be rounding's.
    const LEAST_OWN_SHARE: f32 = 1e-5;

    /// What they take. A reference that is not there has a gain of zero.
    #[inline(always)]
    pub fn bits(has_reference: bool) -> u32 {
        Self::DIRECTION_BITS + u32::from(has_reference) * Short::OF_REFERENCE.bits()
    }

    #[inline(always)]
    fn of_reference(self) -> f32 {
        Short::OF_REFERENCE.value(self.0 >> Self::DIRECTION_BITS)
    }

    #[inline(always)]
    pub fn of_direction(self) -> f32 {
        f32::from_bits(Short::OF_DIRECTION.value(self.0 >> 1).to_bits() | self.0 << 31)
    }

    /// The best ones for the columns in which `piece` is not zero, its square, and the square that they leave of it.
    /// The `reference` is in floats.
    #[inline(always)]
    pub fn fit<L: Lanes>(piece: &[Words], reference: &Table, direction: &Direction) -> (Self, [f32; 2]) {
        // The piece is x, its reference r and the direction v.
        let [xx, xr, rr, xv, rv, vv] = products::<L>(piece, reference, &direction.entries);
        // What is left of them at right angles to the reference, if that is of any use.
        let per_rr = if xr > 0.0 { 1.0 / rr } else { 0.0 };
        let (moved, both, own) = (xx - xr * per_rr * xr, xv - xr * per_rr * rv, vv - rv * per_rr * rv);
        let along = if own > Self::LEAST_OWN_SHARE * vv { both / own } else { 0.0 };
        let sent = Self(Short::OF_DIRECTION.code(along.abs()) << 1 | u32::from(along < 0.0));
        // The reference's gain makes up for the other's rounding.
        let gain = ((xr - sent.of_direction() * rv) * per_rr).max(0.0).abs();
        (Self(Short::OF_REFERENCE.code(gain) << Self::DIRECTION_BITS | sent.0), [xx, moved - along * both])
    }
}

/// [`Gains`] in every lane.
pub(super) struct Predictor<L>([L; 2]);

impl<L: Lanes> Predictor<L> {
    #[inline(always)]
    pub fn new(gains: Gains) -> Self {
        unsafe { Self([L::splat(gains.of_reference().to_bits()), L::splat(gains.of_direction().to_bits())]) }
    }

    /// What a reference's floats and a direction's entries predict.
    #[inline(always)]
    pub fn predict(&self, reference: L, direction: L) -> L {
        unsafe { reference.mul_floats(self.0[0]).add_product(direction.to_floats(), self.0[1]).to_integers() }
    }
}

/// The products of the three with each other, where the piece is not zero.
#[inline(always)]
fn products<L: Lanes>(piece: &[Words], reference: &Table, direction: &Table) -> [f32; 6] {
    unsafe {
        let zero = L::splat(0);
        let [xx, xr, rr, xv, rv, vv] = L::by_register(
            #[inline(always)]
            || {
                let [mut xx, mut xr, mut rr, mut xv, mut rv, mut vv] = [zero; 6];
                for ((words, r), v) in piece.iter().zip(reference).zip(direction) {
                    let (x, there) = (L::load(words).to_floats(), L::load(words).at_least(L::splat(1)));
                    let (r, v) =
                        (L::select(there, L::load(r), zero), L::select(there, L::load(v).to_floats(), zero));
                    (xx, xr, rr) = (xx.add_product(x, x), xr.add_product(x, r), rr.add_product(r, r));
                    (xv, rv, vv) = (xv.add_product(x, v), rv.add_product(r, v), vv.add_product(v, v));
                }
                [xx, xr, rr, xv, rv, vv]
            },
        );
        // Each step halves the lanes that one sum is spread over, until each has two.
        let (even, odd) = (halved(halved(xx, rv), halved(rr, rr)), halved(halved(xr, vv), halved(xv, xv)));
        let twos = halved(even, odd);
        let totals = halved(twos, twos).words();
        std::array::from_fn(|at| f32::from_bits(totals[2 * at]))
    }
}

/// The floats of both in turn, with each one's upper half added to its lower.
#[inline(always)]
fn halved<L: Lanes>(first: L, second: L) -> L {
    unsafe {
        let [lower, upper] = first.interleave(second);
        lower.add_floats(upper)
    }
}
