//! GELU (Hendrycks and Gimpel, 2016), `x Φ(x)`, and its slope, with the bits that `libm`'s `erfcf` and `expf` give.
//!
//! Those branch on the size of their argument, which takes longer than a layer's products. So entries near zero, as most
//! are, go through the same approximations without a branch, a register at a time. Only the others go to `libm`.
//!
//! The coefficients are fdlibm's: Copyright (C) 1993 by Sun Microsystems, Inc. All rights reserved. Developed at SunPro, a Sun
//! Microsystems, Inc. business. Permission to use, copy, modify, and distribute this software is freely granted, provided
//! that this notice is preserved.

use std::f32::consts::{FRAC_1_SQRT_2, FRAC_2_SQRT_PI, LOG2_E};

use stratum_kernels::entries;

/// A magnitude below this is near zero. Over the root of two, it is below the 1.25 at which `erfcf` begins to call `expf`.
const NEAR: f32 = 1.76;

/// The density at zero.
const PEAK: f32 = 0.5 * FRAC_2_SQRT_PI * FRAC_1_SQRT_2;

/// Fills `out` with the GELU of each entry.
pub(crate) fn values(out: &mut [f32], x: &[f32]) {
    entries::map(
        out,
        x,
        #[inline(always)]
        |x| x * (0.5 * near_erfc(-x * FRAC_1_SQRT_2)),
    );
    mend_far(out, x, value);
}

/// The same with its slope.
pub(crate) fn slopes(out: &mut [f32], x: &[f32]) {
    entries::map(
        out,
        x,
        #[inline(always)]
        |x| 0.5 * near_erfc(-x * FRAC_1_SQRT_2) + x * (PEAK * near_exp(-0.5 * x * x)),
    );
    mend_far(out, x, slope);
}

fn value(x: f32) -> f32 {
    x * (0.5 * libm::erfcf(-x * FRAC_1_SQRT_2))
}

fn slope(x: f32) -> f32 {
    0.5 * libm::erfcf(-x * FRAC_1_SQRT_2) + x * (PEAK * libm::expf(-0.5 * x * x))
}

/// Applies `function` to the entries that are not near zero, which NaN is not either.
fn mend_far(out: &mut [f32], x: &[f32], function: fn(f32) -> f32) {
    let is_far = |x: &f32| x.abs().to_bits() >= NEAR.to_bits();
    for (out, x) in out.chunks_mut(16).zip(x.chunks(16)) {
        if x.iter().fold(false, |any, x| any | is_far(x)) {
            out.iter_mut().zip(x).filter(|(_, x)| is_far(x)).for_each(|(out, &x)| *out = function(x));
        }
    }
}

/// By Horner's rule, from the bits of its coefficients. The constant comes first.
#[inline(always)]
fn polynomial<const N: usize>(x: f32, coefficients: [u32; N]) -> f32 {
    let mut sum = f32::from_bits(coefficients[N - 1]);
    for at in (0..N - 1).rev() {
        sum = f32::from_bits(coefficients[at]) + x * sum;
    }
    sum
}

/// For magnitudes below 1.25.
#[inline(always)]
fn near_erfc(x: f32) -> f32 {
    const ONE: u32 = 1f32.to_bits();
    const ERF_OF_ONE: f32 = f32::from_bits(0x3f58_560b);
    let (is_small, square, beyond_one) = (x.abs() < 0.84375, x * x, x.abs() - 1.0);
    let small = [
        polynomial(square, [0x3e03_75d4, 0xbea6_6beb, 0xbce9_528f, 0xbbbd_1489, 0xb7c7_56b1]),
        polynomial(square, [ONE, 0x3ecb_bbce, 0x3d85_2a63, 0x3ba6_8116, 0x390a_ee49, 0xb684_e21a]),
    ];
    let around_one = [
        polynomial(
            beyond_one,
            [0xbb1a_cdc6, 0x3ed4_6805, 0xbebe_9208, 0x3ea2_fe54, 0xbde3_1cc2, 0x3d11_51b3, 0xbb0d_f9c0],
        ),
        polynomial(
            beyond_one,
            [ONE, 0x3dd9_f331, 0x3f0a_5785, 0x3d93_1ae7, 0x3e01_3307, 0x3c5f_6e13, 0x3c44_5aa3],
        ),
    ];
    let choose = |is: bool, yes: f32, no: f32| if is { yes } else { no };
    let ratio = choose(is_small, small[0], around_one[0]) / choose(is_small, small[1], around_one[1]);
    let (of_small, of_magnitude) =
        (choose(x < 0.25, 1.0 - (x + x * ratio), 0.5 - (x - 0.5 + x * ratio)), 1.0 - ERF_OF_ONE - ratio);
    choose(is_small, of_small, choose(x < 0.0, 2.0 - of_magnitude, of_magnitude))
}

/// From -1.6 to zero, which takes two halvings at most.
#[inline(always)]
fn near_exp(x: f32) -> f32 {
    let [ln_2_high, ln_2_low, half_ln_2, tiny] =
        const { [0x3f31_7200, 0x35bf_be8e, 0x3eb1_7218, 0x3900_0000] }.map(f32::from_bits);
    let (twos, factor) = match () {
        _ if LOG2_E * x - 0.5 <= -2.0 && -x > f32::from_bits(0x3f85_1592) => (-2.0, 0.25),
        _ if -x > half_ln_2 => (-1.0, 0.5),
        _ => (0.0, 1.0),
    };
    let (high, low) = (x - twos * ln_2_high, twos * ln_2_low);
    let rest = high - low;
    let curve = rest - rest * rest * polynomial(rest * rest, [0x3e2a_aa8f, 0xbb35_5215]);
    let reduced = 1.0 + (rest * curve / (2.0 - curve) - low + high);
    if -x > tiny { reduced * factor } else { 1.0 + x }
}

/// With `STRATUM_EVERY_FLOAT` set it tries them all, in a minute or two.
#[test]
fn they_have_the_bits_that_libm_gives() {
    use rayon::prelude::*;

    let step = if std::env::var_os("STRATUM_EVERY_FLOAT").is_some() { 1 } else { 509 };
    (0..=u16::MAX).into_par_iter().for_each(|high| {
        let lows = (u32::from(high) % step..1 << 16).step_by(step as usize).chain([0, 0xffff]);
        let x = Vec::from_iter(lows.map(|low| f32::from_bits(u32::from(high) << 16 | low)));
        let mut out = x.clone();
        for (all, one) in [(values as fn(&mut [f32], &[f32]), value as fn(f32) -> f32), (slopes, slope)] {
            all(&mut out, &x);
            for (&x, found) in x.iter().zip(&out) {
                assert!(found.to_bits() == one(x).to_bits() || found.is_nan() && one(x).is_nan(), "{x:e}");
            }
        }
    });
}
