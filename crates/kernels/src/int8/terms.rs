//! What one 8-bit row adds to a sum over neighbours. This is the definition, and [`gather`](super::gather) the fast way.

use crate::isa::vectorized;
use crate::neighbours::{Scale, round};

/// The most columns that [`Term::noise`] gives at once.
pub(super) const SPAN: usize = 256;

/// A dithered term is first rounded to this many bits below its sum's step.
const DITHER_BITS: u32 = 8;

/// With a multiplier from this on, a sum's steps are about as fine as the row's own, and nothing is dithered.
const FINE_MULTIPLIER: f32 = 0.5;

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

/// What takes a row's entries to a sum's scale: `(round(entry * fraction * 2^(shift - 15)) + noise) >> extra_bits`.
///
/// The fraction is odd. No product with a multiplier under 128 then lies halfway between two integers, so integer
/// and float instructions, which break ties differently, agree.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub fraction: i16,
    pub shift: u32,
    /// Zero unless it is dithered.
    pub extra_bits: u32,
    /// Where its first column's noise is.
    phase: u32,
}

impl Term {
    /// For a row whose step is `multiplier` steps of the sum.
    #[inline(always)]
    pub fn new(multiplier: f32, rounding: Rounding) -> Self {
        let (bits, magnitude) = (multiplier.to_bits(), multiplier.abs().to_bits());
        let is_dithered = rounding == Rounding::Dithered && magnitude < FINE_MULTIPLIER.to_bits();
        let extra_bits = DITHER_BITS * u32::from(is_dithered);
        let (exponent, mantissa) = ((magnitude >> 23) + extra_bits, bits & 0x7f_ffff | 0x80_0000);
        let fraction = (mantissa >> (9 + 126u32.saturating_sub(exponent)).min(31)) as i16 | 1;
        Self {
            fraction: if bits > magnitude { -fraction } else { fraction },
            shift: exponent.saturating_sub(126),
            extra_bits,
            phase: bits.wrapping_mul(0x9e37_79b1) >> (32 - PERIOD.ilog2()),
        }
    }

    /// What an entry is multiplied by.
    #[inline(always)]
    pub fn factor(self) -> f32 {
        f32::from(self.fraction) * f32::from_bits((112 + self.shift) << 23)
    }

    /// What is added to the columns from this one on.
    #[inline(always)]
    pub fn noise(self, column: usize) -> &'static [i16; SPAN] {
        let start = usize::from(self.extra_bits > 0) * (SPAN + (self.phase as usize + column) % PERIOD);
        NOISE[start..].first_chunk().expect("the start is there again")
    }

    /// What the entry in a column adds to the sum.
    #[inline(always)]
    pub fn of(self, entry: i8, column: usize) -> i32 {
        self.with(entry, self.noise(column)[0])
    }

    /// The same, given that column's noise.
    #[inline(always)]
    pub fn with(self, entry: i8, noise: i16) -> i32 {
        round(f32::from(entry) * self.factor()).wrapping_add(noise.into()) >> self.extra_bits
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
