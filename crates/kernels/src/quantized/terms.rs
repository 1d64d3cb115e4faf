//! What one rounded row adds to a sum over neighbours. This is the definition, and [`gather`](super::gather) the fast way.

use super::{Bits, parts};
use crate::isa::vectorized;
use crate::neighbours::{Scale, round};

/// The exponent of multipliers from a half on. A sum's steps are then as fine as the row's.
const HALF: u32 = 126;

/// What follows from a multiplier's exponent. It is looked up, as it would take as long as the term's arithmetic.
#[derive(Clone, Copy)]
pub(super) struct Shifts {
    /// How far an entry is shifted up before it is multiplied.
    entry: u8,
    /// How far the multiplier's mantissa is shifted down to make the fraction.
    mantissa: u8,
    /// No term is larger than this. It is the greatest possible for those that do not suit 16-bit sums.
    pub bound: u16,
    /// For the others, what turns the multiplier into the fraction.
    to_fraction: f32,
    /// For them too, the entry's shift as a factor: in the even bytes of a word, and in the odd ones.
    pub picks: [u32; 2],
}

/// By exponent.
static SHIFTS: [Shifts; 256] = {
    let mut all = [Shifts { entry: 0, mantissa: 0, bound: u16::MAX, to_fraction: 0.0, picks: [0; 2] }; 256];
    let mut exponent = 0;
    while exponent < 256 {
        let (below, above) = (HALF.saturating_sub(exponent), exponent.saturating_sub(HALF));
        let shifts = &mut all[exponent as usize];
        (shifts.entry, shifts.mantissa) = (above as u8, if below < 15 { 9 + below as u8 } else { 24 });
        // With larger terms, 16-bit sums would fill up too often to pay.
        if above <= 6 {
            (shifts.bound, shifts.to_fraction) = (128 << above, (1 << (15 - above)) as f32);
            shifts.picks = [0x0001_0001 << above, 0x0100_0100 << above];
        }
        exponent += 1;
    }
    all
};

impl Shifts {
    #[inline(always)]
    pub fn of(multiplier: f32) -> &'static Self {
        &SHIFTS[multiplier.to_bits() as usize >> 23 & 0xff]
    }

    /// A quicker way to [`Term::fraction`].
    ///
    /// # Safety
    /// These must be the multiplier's, and suit 16-bit sums.
    #[inline(always)]
    pub unsafe fn fraction(&self, multiplier: f32) -> i16 {
        // SAFETY: the product is under 2^15.
        let fraction = unsafe { (multiplier.abs() * self.to_fraction).to_int_unchecked::<i32>() } as i16 | 1;
        if multiplier.is_sign_negative() { -fraction } else { fraction }
    }
}

/// What takes an 8-bit row's entries to a sum's scale: `round((entry << shifts.entry) * fraction / 2^15)`.
///
/// The fraction is odd. No product with a multiplier under 128 then lies halfway between two integers, so integer
/// and float instructions, which break ties differently, agree.
#[derive(Clone, Copy)]
pub(super) struct Term {
    fraction: i16,
    shifts: &'static Shifts,
}

impl Term {
    /// For a row whose step is `multiplier` steps of the sum.
    #[inline(always)]
    pub fn new(multiplier: f32) -> Self {
        let bits = multiplier.to_bits();
        let shifts = Shifts::of(multiplier);
        let fraction = (bits & 0x7f_ffff | 0x80_0000).wrapping_shr(shifts.mantissa.into()) as i16 | 1;
        Self { fraction: if multiplier.is_sign_negative() { -fraction } else { fraction }, shifts }
    }

    /// What an entry is multiplied by.
    #[inline(always)]
    pub fn factor(self) -> f32 {
        f32::from(self.fraction) * f32::from_bits((112 + u32::from(self.shifts.entry)) << 23)
    }

    /// What an entry adds to the sum.
    #[inline(always)]
    pub fn of(self, entry: i8) -> i32 {
        round(f32::from(entry) * self.factor())
    }
}

/// The same for a 16-bit row: `round(entry * fraction / 2^15) * power`, where ties go up.
#[derive(Clone, Copy)]
pub(super) struct ShortTerm {
    pub fraction: i16,
    /// A power of two. It is over one only if the sum's steps are finer than the row's.
    pub power: i16,
}

impl ShortTerm {
    /// A finite scale keeps `multiplier` under 2^10.
    #[inline(always)]
    pub fn new(multiplier: f32) -> Self {
        let shift = (multiplier.to_bits() >> 23 & 0xff).saturating_sub(HALF).min(14);
        let fraction = round(multiplier * f32::from_bits((142 - shift) << 23));
        Self { fraction: fraction.clamp(-32_767, 32_767) as i16, power: 1 << shift }
    }

    #[inline(always)]
    pub fn of(self, entry: i16) -> i32 {
        ((i32::from(entry) * i32::from(self.fraction) + (1 << 14)) >> 15) * i32::from(self.power)
    }
}

impl Bits {
    /// Adds `row` to `sums`, with a factor for each equal group of its columns.
    pub fn add_term(self, sums: &mut [i64], row: &[f32], factors: &[f32], scale: Scale) {
        let channels = sums.len() / factors.len();
        vectorized! {
            for ((sums, factor), first) in sums.chunks_mut(channels).zip(factors).zip((0..).step_by(channels)) {
                let multiplier = row[row.len() - 1] * factor * scale.factor();
                if self == Bits::Eight {
                    let term = Term::new(multiplier);
                    sums.iter_mut().zip(&parts(row).0[first..]).for_each(|(sum, &x)| *sum += i64::from(term.of(x)));
                } else {
                    let term = ShortTerm::new(multiplier);
                    sums.iter_mut().zip(&parts(row).0[first..]).for_each(|(sum, &x)| *sum += i64::from(term.of(x)));
                }
            }
        }
    }
}
