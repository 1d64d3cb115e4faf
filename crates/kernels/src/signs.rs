//! ReLU in two halves: noting signs as bits, and gating by them. The bits are all that its gradient needs.
//!
//! Each row's bits start on a new word.

use crate::isa::{Isa, Kernel, Vector, vectorized};

/// Sets a bit for each entry that is positive or NaN, so that ReLU hides no NaN.
pub fn positive(bits: &mut [u32], x: &[f32], width: usize) {
    Isa::chosen().run(Positive { bits, x, width });
}

/// `x` where [`positive`] set a bit, and `slope * x` elsewhere.
pub fn gate(out: &mut [f32], x: &[f32], bits: &[u32], slope: f32, width: usize) {
    Isa::chosen().run(Gate { out, x, bits, slope, width });
}

/// `a` where [`positive`] set a bit, and `b` elsewhere.
pub fn select(out: &mut [f32], [a, b]: [&[f32]; 2], bits: &[u32], width: usize) {
    vectorized! {
        let rows = out.chunks_exact_mut(width).zip(a.chunks_exact(width).zip(b.chunks_exact(width)));
        for ((out, (a, b)), bits) in rows.zip(bits.chunks_exact(width.div_ceil(32))) {
            for ((out, (a, b)), word) in out.chunks_mut(32).zip(a.chunks(32).zip(b.chunks(32))).zip(bits) {
                for ((out, (&a, &b)), bit) in out.iter_mut().zip(a.iter().zip(b)).zip(0..32u32) {
                    *out = if word >> bit & 1 == 1 { a } else { b };
                }
            }
        }
    }
}

struct Positive<'a> {
    bits: &'a mut [u32],
    x: &'a [f32],
    width: usize,
}

impl Kernel for Positive<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        for (bits, row) in
            self.bits.chunks_exact_mut(self.width.div_ceil(32)).zip(self.x.chunks_exact(self.width))
        {
            let (whole, rest) = row.as_chunks::<32>();
            for (word, entries) in bits.iter_mut().zip(whole) {
                *word = 0;
                for first in (0..32).step_by(V::LANES) {
                    // SAFETY: 32 is a multiple of the lanes.
                    *word |= unsafe { V::load(entries.as_ptr().add(first)).positive_bits() } << first;
                }
            }
            if let Some(word) = bits.get_mut(whole.len()) {
                *word = plain_bits(rest);
            }
        }
    }
}

#[inline(always)]
pub(crate) fn plain_bits(entries: &[f32]) -> u32 {
    entries.iter().enumerate().fold(0, |word, (bit, &x)| word | if x <= 0.0 { 0 } else { 1 << bit })
}

#[inline(always)]
pub(crate) fn plain_gate(x: f32, bits: u32, slope: f32) -> f32 {
    if bits & 1 == 1 { x } else { x * slope }
}

struct Gate<'a> {
    out: &'a mut [f32],
    x: &'a [f32],
    bits: &'a [u32],
    slope: f32,
    width: usize,
}

impl Kernel for Gate<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let rows = self.out.chunks_exact_mut(self.width).zip(self.x.chunks_exact(self.width));
        for ((out, row), bits) in rows.zip(self.bits.chunks_exact(self.width.div_ceil(32))) {
            let ((out, out_rest), (whole, rest)) = (out.as_chunks_mut::<32>(), row.as_chunks::<32>());
            for ((out, entries), &word) in out.iter_mut().zip(whole).zip(bits) {
                for first in (0..32).step_by(V::LANES) {
                    // SAFETY: 32 is a multiple of the lanes.
                    unsafe {
                        let gated =
                            V::load(entries.as_ptr().add(first)).gate(word >> first, V::splat(self.slope));
                        gated.store(out.as_mut_ptr().add(first));
                    }
                }
            }
            for (bit, (out, &x)) in out_rest.iter_mut().zip(rest).enumerate() {
                *out = plain_gate(x, bits[whole.len()] >> bit, self.slope);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    #[test]
    fn a_gate_on_its_own_signs_is_a_leaky_relu() {
        for (isa, width) in Isa::all().flat_map(|isa| [1, 31, 32, 70].map(|width| (isa, width))) {
            let x = test_numbers(0, 3 * width);
            let (mut bits, mut out) = (vec![0; 3 * width.div_ceil(32)], vec![0.0; x.len()]);
            isa.run(Positive { bits: &mut bits, x: &x, width });
            isa.run(Gate { out: &mut out, x: &x, bits: &bits, slope: 0.25, width });
            assert_eq!(out, x.iter().map(|&x| x.max(0.25 * x)).collect::<Vec<_>>());

            isa.run(Positive { bits: &mut bits[..1], x: &[[0.0, f32::NAN]; 16].concat(), width: 32 });
            assert_eq!(bits[0], 0xaaaa_aaaa);
        }
    }
}
