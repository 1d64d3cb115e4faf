//! `exp` in float32 with the bits of [`libm::expf`], and without its branches, so that a loop over it becomes vectors.

/// ln 2 in two parts. The first has so few digits that its multiples are exact.
const LN_2: [f32; 2] = [f32::from_bits(0x3f31_7200), f32::from_bits(0x35bf_be8e)];

/// What `r²` and `r⁴` are multiplied by to approximate `r (eʳ + 1) / (eʳ - 1) - 2`.
const TERMS: [f32; 2] = [f32::from_bits(0x3e2a_aa8f), f32::from_bits(0xbb35_5215)];

/// `eˣ = 2ᵏ eʳ`, where `k` is the whole number nearest to `x / ln 2`.
#[inline(always)]
pub fn exp(given: f32) -> f32 {
    // Beyond these every result is zero, or infinite.
    let x = given.clamp(-104.0, 89.0);
    let k = match x.abs().to_bits() {
        ..=0x3eb1_7218 => 0.0,
        0x3eb1_7219..=0x3f85_1592 => 1f32.copysign(x),
        _ => (std::f32::consts::LOG2_E * x + 0.5f32.copysign(x)).trunc(),
    };
    let (high, low) = (x - k * LN_2[0], k * LN_2[1]);
    let r = high - low;
    let c = r - r * r * (TERMS[0] + r * r * TERMS[1]);
    let near_one = 1.0 + (r * c / (2.0 - c) - low + high);
    // 2ᵏ may be no float, but its two halves are, and only the second product can round.
    let exponents = (k + ((1 << 23) + 2 * 127) as f32).to_bits() & 0x1ff;
    let [first, second] = [exponents / 2, exponents - exponents / 2].map(|it| f32::from_bits(it << 23));
    let result = if x.abs() > 1.0 / (1 << 13) as f32 { near_one * first * second } else { 1.0 + x };
    if given.is_nan() { given } else { result }
}

#[cfg(test)]
#[allow(clippy::redundant_closure, reason = "only a closure can be made to inline into a kernel")]
fn assert_like_libm(step: usize) {
    for first in (0..=u32::MAX).step_by(1 << 20) {
        let x = Vec::from_iter((0..1 << 20).step_by(step).map(|at| f32::from_bits(first + at)));
        let mut found = x.clone();
        crate::entries::map(
            &mut found,
            &x,
            #[inline(always)]
            |x| exp(x),
        );
        x.iter().zip(found).for_each(|(&x, y)| assert_eq!(y.to_bits(), libm::expf(x).to_bits(), "{x:e}"));
    }
}

#[test]
fn exp_has_libms_bits() {
    assert_like_libm(251);
}

#[test]
#[ignore = "takes a minute"]
fn exp_has_libms_bits_for_every_float() {
    assert_like_libm(1);
}
