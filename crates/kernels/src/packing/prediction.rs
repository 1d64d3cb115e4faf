//! What both ends predict of a piece: its reference and the frame's directions, each times a *gain* that the sender
//! fits by least squares. Differences wrap, so any prediction gives the right piece if both ends make the same one.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::VECTORS;
use super::learning::{DIRECTIONS, Direction, Lessons};
use super::piece::Scratch;
use super::stack::Stack;
use crate::lanes::{LANES, Lanes, Words};

/// The reference, and then the directions.
pub(super) const TERMS: usize = 1 + DIRECTIONS;

/// The products of the terms and the piece with each other.
const PRODUCTS: usize = (TERMS + 1) * (TERMS + 2) / 2;

/// A gain travels as a float with a sign, an exponent of this many bits, and a mantissa.
const EXPONENT_BITS: u32 = 5;

/// Each term's mantissa, and the size of its entries. The exponents span what such an entry may add to a prediction.
const FORMS: [(u32, f32); 4] = [(7, 128.0), (6, Direction::SIZE), (3, Direction::SIZE), (3, Direction::SIZE)];

/// The least that it may add, which stands for zero.
const LEAST: f32 = 1.0 / 8.0;

/// A term is left out if the terms before it leave less than this share of its square, which is rounding's.
const LEAST_OWN_SHARE: f32 = 1e-5;

/// A piece's gains, as they travel.
#[derive(Clone, Copy, Default)]
pub(super) struct Gains([u32; TERMS]);

impl Gains {
    #[inline(always)]
    fn code(term: usize, gain: f32) -> u32 {
        let (mantissa_bits, size) = FORMS[term];
        let (dropped, most) = (23 - mantissa_bits, (1 << (EXPONENT_BITS + mantissa_bits)) - 1);
        let above = gain.abs().to_bits().saturating_sub((LEAST / size).to_bits() - (1 << (dropped - 1)));
        (above >> dropped).min(most) << 1 | u32::from(gain < 0.0)
    }

    #[inline(always)]
    pub fn of(self, term: usize) -> f32 {
        let ((mantissa_bits, size), code) = (FORMS[term], self.0[term]);
        let magnitude = (code >> 1 << (23 - mantissa_bits)) + (LEAST / size).to_bits();
        f32::from_bits(if code < 2 { 0 } else { magnitude } | code << 31)
    }

    /// The bits of each, if only some terms are `in_use`.
    #[inline(always)]
    pub fn bits(in_use: [bool; TERMS]) -> [u32; TERMS] {
        std::array::from_fn(|term| u32::from(in_use[term]) * (1 + EXPONENT_BITS + FORMS[term].0))
    }

    /// The best ones for the columns in which `piece` is not zero, its square, and the square that they leave of it.
    #[inline(always)]
    pub fn fit<L: Lanes>(piece: &[Words], scratch: &Scratch, lessons: &Lessons) -> (Self, [f32; 2]) {
        let mut products = products::<L>(piece, &scratch.reference, lessons);
        let (squares, mut inverses) =
            (std::array::from_fn::<_, { TERMS + 1 }, _>(|at| products[at][at]), [0.0; TERMS]);
        // Gaussian elimination leaves of each term what is at right angles to those before it.
        for term in 0..TERMS {
            let own = products[term][term];
            inverses[term] = if own > LEAST_OWN_SHARE * squares[term] { 1.0 / own } else { 0.0 };
            for row in term + 1..=TERMS {
                for column in row..=TERMS {
                    products[row][column] -= products[term][row] * inverses[term] * products[term][column];
                }
            }
        }
        // Each gain makes up for the rounding of the later ones.
        let mut gains = Self::default();
        for term in (0..TERMS).rev() {
            let mut left = products[term][TERMS];
            for (later, product) in products[term].iter().enumerate().take(TERMS).skip(term + 1) {
                left -= gains.of(later) * product;
            }
            gains.0[term] = Self::code(term, left * inverses[term]) * u32::from(inverses[term] > 0.0);
        }
        (gains, [squares[TERMS], products[TERMS][TERMS]])
    }

    /// For [`predict`].
    #[inline(always)]
    pub fn in_lanes<L: Lanes>(self) -> [L; TERMS] {
        let mut all = [unsafe { L::splat(0) }; TERMS];
        for (term, lanes) in all.iter_mut().enumerate() {
            *lanes = unsafe { L::splat(self.of(term).to_bits()) };
        }
        all
    }
}

/// The prediction of a piece's `at`th vector, whose `reference` is given as floats.
#[inline(always)]
pub(super) fn predict<L: Lanes>(reference: L, lessons: &Lessons, at: usize, gains: &[L; TERMS]) -> L {
    unsafe {
        let mut sum = reference.mul_floats(gains[0]);
        for (direction, &gain) in lessons.directions.iter().zip(&gains[1..]) {
            sum = sum.add_product(L::load(&direction.entries[at]).to_floats(), gain);
        }
        sum.to_integers()
    }
}

/// The upper triangle of the products of the terms and then the piece, where that is not zero.
#[inline(always)]
fn products<L: Lanes>(
    piece: &[Words],
    reference: &[Words; VECTORS],
    lessons: &Lessons,
) -> [[f32; TERMS + 1]; TERMS + 1] {
    unsafe {
        let zero = L::splat(0);
        let sums = L::by_register(
            #[inline(always)]
            || {
                let mut sums = [zero; PRODUCTS];
                for (at, words) in piece.iter().enumerate().take(VECTORS) {
                    let (mut all, there) =
                        ([L::load(words).to_floats(); TERMS + 1], L::load(words).at_least(L::splat(1)));
                    all[0] = L::select(there, L::load(&reference[at]), zero);
                    for (term, direction) in all[1..].iter_mut().zip(&lessons.directions) {
                        *term = L::select(there, L::load(&direction.entries[at]).to_floats(), zero);
                    }
                    for row in 0..=TERMS {
                        for column in row..=TERMS {
                            sums[place(row, column)] =
                                sums[place(row, column)].add_product(all[row], all[column]);
                        }
                    }
                }
                sums
            },
        );
        let totals = totals(sums);
        std::array::from_fn(|row| {
            std::array::from_fn(|column| f32::from_bits(totals[place(row.min(column), column)]))
        })
    }
}

#[inline(always)]
const fn place(row: usize, column: usize) -> usize {
    column * (column + 1) / 2 + row
}

/// The total of each one's floats, side by side. Each step halves the vectors, and the lanes that one sum is spread over.
#[inline(always)]
fn totals<L: Lanes>(sums: [L; PRODUCTS]) -> Words {
    unsafe {
        let mut all = [L::splat(0); LANES];
        all[..PRODUCTS].copy_from_slice(&sums);
        for half in [8, 4, 2, 1] {
            for at in 0..half {
                let [low, high] = all[at].interleave(all[at + half]);
                all[at] = low.add_floats(high);
            }
        }
        all[0].words()
    }
}

impl<L: Lanes> Stack<'_, L> {
    /// Each gain has a lane.
    #[inline(always)]
    pub fn push_gains(&mut self, gains: Gains, bits: [u32; TERMS]) {
        self.push(first(gains.0), first(bits));
    }

    #[inline(always)]
    pub fn pop_gains(&mut self, bits: [u32; TERMS]) -> Gains {
        let words = unsafe { self.pop(first(bits)).words() };
        Gains(std::array::from_fn(|term| words[term]))
    }
}

/// These in the first lanes, and zero in the others.
#[inline(always)]
fn first<L: Lanes>(words: [u32; TERMS]) -> L {
    unsafe {
        let mut lanes = L::splat(0);
        for (lane, word) in words.into_iter().enumerate() {
            lanes = L::select(L::mask(1 << lane), L::splat(word), lanes);
        }
        lanes
    }
}
