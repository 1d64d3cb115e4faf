//! Sums of float64 with no rounding at all, for the few numbers that share no scale with any other.
//!
//! A sum is a fixed-point number of 64 digits (Kulisch's accumulator). Each digit is one sum of a binned
//! [`Block`], which adds small integers exactly, so these are merged, sent and checked like any other.

use std::slice;

use crate::binned::{self, BLOCK_SUMS, Block};

/// A digit of this size is a float32.
const DIGIT_BITS: i32 = 24;

/// The power of two that the lowest digit counts. The digits reach well past float32's squares at both ends.
const LEAST_EXPONENT: i32 = -768;

/// Some terms on their way into a block, where together they count as one of [`binned::MOST_TERMS`].
#[derive(Clone)]
pub struct Terms {
    digits: [i64; BLOCK_SUMS],
    are_finite: bool,
}

impl Default for Terms {
    fn default() -> Self {
        Self { digits: [0; BLOCK_SUMS], are_finite: true }
    }
}

impl Terms {
    /// Takes one more term. Below 2^-716 it counts as zero, and from 2^676 on as infinite.
    pub fn push(&mut self, term: f64) {
        let bits = term.abs().to_bits();
        let Ok(place) = usize::try_from((bits >> 52) as i32 - 1075 - LEAST_EXPONENT) else { return };
        let (first, shift) = (place / DIGIT_BITS as usize, place % DIGIT_BITS as usize);
        // A term has four digits, and a fifth takes the carries.
        let Some(digits) = self.digits.get_mut(first..first + 5) else {
            self.are_finite = false;
            return;
        };
        let mut rest = u128::from(bits & ((1 << 52) - 1) | 1 << 52) << shift;
        for digit in &mut digits[..4] {
            *digit += term.signum() as i64 * (rest & ((1 << DIGIT_BITS) - 1)) as i64;
            rest >>= DIGIT_BITS;
        }
    }

    /// Adds the terms to `sum`.
    pub fn add_to(&self, sum: &mut Block) {
        let digits = carried(self.digits).map(|digit| if self.are_finite { digit as f32 } else { f32::NAN });
        binned::add(slice::from_mut(sum), &digits);
    }
}

/// The same number, with every digit at most half a step of the next, so that none cancels another.
fn carried(mut digits: [i64; BLOCK_SUMS]) -> [i64; BLOCK_SUMS] {
    for at in 0..BLOCK_SUMS - 1 {
        let carry = (digits[at] + (1 << (DIGIT_BITS - 1))) >> DIGIT_BITS;
        digits[at] -= carry << DIGIT_BITS;
        digits[at + 1] += carry;
    }
    digits
}

/// A sum as a float64, and what that leaves out. They are NaN if a term was not finite.
pub fn value(sum: &Block) -> [f64; 2] {
    let digit = |at| binned::value(slice::from_ref(sum), at);
    if digit(0).is_nan() {
        return [f64::NAN; 2];
    }
    let digits = carried(std::array::from_fn(|at| digit(at) as i64));
    (0..BLOCK_SUMS as i32).zip(digits).rfold([0.0; 2], |[high, low], (at, digit)| {
        let term = libm::scalbn(digit as f64, LEAST_EXPONENT + DIGIT_BITS * at);
        let total = high + term;
        [total, low + (term - (total - high))]
    })
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;

    use super::*;

    fn sum_of(groups: &[&[f64]]) -> [f64; 2] {
        let mut sum = Block::zeroed();
        for group in groups {
            let mut terms = Terms::default();
            group.iter().for_each(|&term| terms.push(term));
            terms.add_to(&mut sum);
        }
        value(&sum)
    }

    #[test]
    fn nothing_is_lost_beside_a_far_greater_term() {
        assert_eq!(sum_of(&[&[1e77, -1e-90], &[0.0, -1e77]]), [-1e-90, 0.0]);
        assert_eq!(sum_of(&[&[1.0], &[2f64.powi(-80)]]), [1.0, 2f64.powi(-80)]);
        assert_eq!(sum_of(&[&[0.1; 256], &[0.1; 256]]), [51.2, 0.0]);
    }

    #[test]
    fn a_term_that_is_not_finite_spoils_the_sum() {
        for term in [f64::NAN, f64::NEG_INFINITY, 1e300] {
            assert!(sum_of(&[&[1.0], &[term], &[2.0]])[0].is_nan());
        }
    }
}
