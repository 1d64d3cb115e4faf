//! What one 8-bit row adds to a sum over neighbours. This is the definition, and [`gather`](super::gather) the fast way.

use std::hint::select_unpredictable;

use crate::isa::vectorized;
use crate::neighbours::{Scale, round};

/// The most columns that [`Term::noise`] gives at once.
pub(super) const SPAN: usize = 256;

/// A dithered term is first rounded to this many bits below its sum's step.
const DITHER_BITS: u32 = 8;

/// The exponent of multipliers from a half on. A sum's steps are then as fine as the row's, and nothing is dithered.
const HALF: u32 = 126;

const PERIOD: usize = 1024;

/// Zeros, and then every amount of dither equally often, shuffled, with the start again at the end.
static NOISE: [i16; SPAN + PERIOD + SPAN] = {
    let (mut noise, mut state, mut at) = ([0; SPAN + PERIOD + SPAN], 1u64, 0);
    while at < PERIOD {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        let other = SPAN + (state >> 33) as usize % (at + 1);
        (noise[SPAN + at], noise[other]) = (noise[other], (at % (1 << DITHER_BITS)) as i16);
        at += 1;
    }
    while at < PERIOD + SPAN {
        noise[SPAN + at] = noise[SPAN + at - PERIOD];
        at += 1;
    }
    noise
};

/// How the terms of a sum are rounded to its scale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rounding {
    /// To the nearest step.
    #[default]
    Nearest,
    /// Up or down, so as to be right on average, on a scale that is [`Rounding::fewer_bits`] coarser. The choice
    /// follows from the term's own bits, and so is the same wherever it is summed.
    Dithered,
}

impl Rounding {
    /// How many fewer bits a term has than with [`Rounding::Nearest`].
    pub const fn fewer_bits(self) -> u32 {
        match self {
            Rounding::Nearest => 0,
            Rounding::Dithered => 3,
        }
    }
}

/// What follows from a multiplier's exponent. It is looked up, as it would take as long as the term's arithmetic.
#[derive(Clone, Copy)]
pub(super) struct Shifts {
    /// How far an entry is shifted up before it is multiplied.
    pub entry: u8,
    /// How far the product is shifted down, with its noise. It is zero unless the term is dithered.
    pub product: u8,
    /// How far the multiplier's mantissa is shifted down to make the fraction.
    mantissa: u8,
    /// No term is larger than this. It is the greatest possible for those that do not suit 16-bit sums.
    pub bound: u32,
}

/// By rounding, and then by sign and exponent.
static SHIFTS: [[Shifts; 512]; 2] = {
    let (mut all, mut at) = ([[Shifts { entry: 0, product: 0, mantissa: 0, bound: 0 }; 512]; 2], 0);
    while at < 1024 {
        let exponent = at as u32 % 256;
        let product =
            if at / 512 == Rounding::Dithered as usize && exponent < HALF { DITHER_BITS } else { 0 };
        let (below, above) = (HALF.saturating_sub(exponent + product), exponent.saturating_sub(HALF));
        all[at / 512][at % 512] = Shifts {
            entry: (exponent + product).saturating_sub(HALF) as u8,
            product: product as u8,
            mantissa: if below < 15 { 9 + below as u8 } else { 24 },
            // With larger terms, 16-bit sums would fill up too often to pay.
            bound: if above <= 6 { 128 << above } else { u32::MAX },
        };
        at += 1;
    }
    all
};

/// What takes a row's entries to a sum's scale:
/// `(round((entry << shifts.entry) * fraction / 2^15) + noise) >> shifts.product`.
///
/// The fraction is odd. No product with a multiplier under 128 then lies halfway between two integers, so integer
/// and float instructions, which break ties differently, agree.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub fraction: i16,
    pub shifts: &'static Shifts,
    /// Where its first column's noise is.
    phase: u32,
}

impl Term {
    /// For a row whose step is `multiplier` steps of the sum.
    #[inline(always)]
    pub fn new(multiplier: f32, rounding: Rounding) -> Self {
        let bits = multiplier.to_bits();
        let shifts = &SHIFTS[rounding as usize][bits as usize >> 23];
        let fraction = (bits & 0x7f_ffff | 0x80_0000).wrapping_shr(shifts.mantissa.into()) as i16 | 1;
        Self {
            fraction: if multiplier.is_sign_negative() { -fraction } else { fraction },
            shifts,
            phase: bits.wrapping_mul(0x9e37_79b1) >> (32 - PERIOD.ilog2()),
        }
    }

    /// What an entry is multiplied by.
    #[inline(always)]
    pub fn factor(self) -> f32 {
        f32::from(self.fraction) * f32::from_bits((112 + u32::from(self.shifts.entry)) << 23)
    }

    /// What is added to the columns from this one on.
    #[inline(always)]
    pub fn noise(self, column: usize) -> &'static [i16; SPAN] {
        let start = SPAN + (self.phase as usize + column) % PERIOD;
        NOISE[select_unpredictable(self.shifts.product > 0, start, 0)..]
            .first_chunk()
            .expect("the start is there again")
    }

    /// What the entry in a column adds to the sum.
    #[inline(always)]
    pub fn of(self, entry: i8, column: usize) -> i32 {
        self.with(entry, self.noise(column)[0])
    }

    /// The same, given that column's noise.
    #[inline(always)]
    pub fn with(self, entry: i8, noise: i16) -> i32 {
        round(f32::from(entry) * self.factor()).wrapping_add(noise.into()) >> self.shifts.product
    }
}

/// Adds a row's entries from `first_column` on to `sums`, if a step of them is `worth` so much in the sum.
pub fn add_term(
    sums: &mut [i64],
    (entries, first_column): (&[i8], usize),
    worth: f32,
    (scale, rounding): (Scale, Rounding),
) {
    vectorized! {
        let term = Term::new(worth * scale.factor(), rounding);
        for ((sum, &entry), column) in sums.iter_mut().zip(entries).zip(first_column..) {
            *sum += i64::from(term.of(entry, column));
        }
    }
}

#[test]
fn dithered_terms_are_right_on_average_however_small_and_zeros_stay_zeros() {
    for (multiplier, entry) in [(0.001, 100), (0.1, 1), (0.1, -3), (-0.4, 127), (0.01, 0)] {
        let near = |at: u32| f32::from_bits(f32::to_bits(multiplier) + at);
        let terms = Vec::from_iter((0..4096).map(|at| Term::new(near(at), Rounding::Dithered).of(entry, 7)));
        let exact = near(2048) * f32::from(entry);
        assert!(terms.iter().all(|&term| (term as f32 - exact).abs() < 1.0));
        assert!((terms.iter().sum::<i32>() as f32 / 4096.0 - exact).abs() < 0.01, "{multiplier} {entry}");
    }
}
