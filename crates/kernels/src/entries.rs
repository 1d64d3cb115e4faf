//! Entry-by-entry arithmetic on row-major matrices. These are plain loops, compiled for each processor.
//! Rust never fuses or reorders float operations, so all give the same bits.

use crate::isa::vectorized;
use crate::random::Stream;

/// `out = f(x)`
pub fn map(out: &mut [f32], x: &[f32], f: impl Fn(f32) -> f32) {
    vectorized! {
        for (out, &x) in out.iter_mut().zip(x) {
            *out = f(x);
        }
    }
}

/// `out = f(a, b)`
pub fn zip(out: &mut [f32], a: &[f32], b: &[f32], f: impl Fn(f32, f32) -> f32) {
    vectorized! {
        for ((out, &a), &b) in out.iter_mut().zip(a).zip(b) {
            *out = f(a, b);
        }
    }
}

/// `out = f(out, x)`
pub fn update(out: &mut [f32], x: &[f32], f: impl Fn(f32, f32) -> f32) {
    vectorized! {
        for (out, &x) in out.iter_mut().zip(x) {
            *out = f(*out, x);
        }
    }
}

/// Cuts `x` into one equal group for each entry of `factors`, and multiplies the group by it.
pub fn scale_groups(out: &mut [f32], x: &[f32], factors: &[f32]) {
    let group = x.len() / factors.len();
    vectorized! {
        for ((out, x), factor) in out.chunks_exact_mut(group).zip(x.chunks_exact(group)).zip(factors) {
            for (out, x) in out.iter_mut().zip(x) {
                *out = x * factor;
            }
        }
    }
}

/// Cuts `x` into one equal group for each entry of `out`, and sums it in 16 interleaved chains.
pub fn sum_groups(out: &mut [f32], x: &[f32]) {
    let group = x.len() / out.len();
    vectorized! {
        for (out, x) in out.iter_mut().zip(x.chunks_exact(group)) {
            let (whole, rest) = x.as_chunks::<16>();
            let mut chains = [0.0; 16];
            for part in whole {
                chains.iter_mut().zip(part).for_each(|(chain, x)| *chain += x);
            }
            *out = chains.iter().chain(rest).sum();
        }
    }
}

/// Each row's greatest magnitude. NaN counts as the greatest of all.
pub fn peaks(out: &mut [f32], x: &[f32]) {
    let width = x.len() / out.len();
    vectorized! {
        for (out, row) in out.iter_mut().zip(x.chunks_exact(width)) {
            *out = f32::from_bits(row.iter().fold(0, |most, x| most.max(x.abs().to_bits())));
        }
    }
}

/// Sets a bit for each entry that is positive or NaN, so that ReLU hides no NaN. Rows start on a word.
pub fn positive(bits: &mut [u32], x: &[f32], width: usize) {
    vectorized! {
        for (bits, row) in bits.chunks_exact_mut(width.div_ceil(32)).zip(x.chunks_exact(width)) {
            let (whole, rest) = row.as_chunks::<32>();
            for (word, entries) in bits.iter_mut().zip(whole) {
                *word = positive_word(entries);
            }
            if let Some(word) = bits.get_mut(whole.len()) {
                *word = positive_word(rest);
            }
        }
    }
}

#[inline(always)]
fn positive_word(entries: &[f32]) -> u32 {
    entries.iter().enumerate().fold(0, |word, (bit, &x)| word | if x <= 0.0 { 0 } else { 1 << bit })
}

/// `x` where [`positive`] set a bit, and `slope * x` elsewhere.
pub fn gate(out: &mut [f32], x: &[f32], bits: &[u32], slope: f32, width: usize) {
    let rows = out.chunks_exact_mut(width).zip(x.chunks_exact(width));
    vectorized! {
        for ((out, row), bits) in rows.zip(bits.chunks_exact(width.div_ceil(32))) {
            let ((out, out_rest), (whole, rest)) = (out.as_chunks_mut::<32>(), row.as_chunks::<32>());
            for ((out, entries), &word) in out.iter_mut().zip(whole).zip(bits) {
                gate_word(out, entries, word, slope);
            }
            gate_word(out_rest, rest, bits[bits.len() - 1], slope);
        }
    }
}

#[inline(always)]
fn gate_word(out: &mut [f32], entries: &[f32], word: u32, slope: f32) {
    for (bit, (out, &x)) in out.iter_mut().zip(entries).enumerate() {
        *out = x * if word & 1 << bit != 0 { 1.0 } else { slope };
    }
}

/// Zeroes each entry of one row with the given chance, and scales the others to keep the mean.
pub fn dropout(out: &mut [f32], row: &[f32], chance: f32, stream: Stream) {
    let (threshold, scale) = ((f64::from(chance) * (1u64 << 32) as f64) as u32, 1.0 / (1.0 - chance));
    vectorized! {
        for (column, (out, &x)) in out.iter_mut().zip(row).enumerate() {
            *out = x * if stream.bits(column as u32) < threshold { 0.0 } else { scale };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    #[test]
    fn a_gate_on_its_own_signs_is_a_leaky_relu() {
        for width in [1, 31, 32, 70] {
            let x = test_numbers(0, 3 * width);
            let (mut bits, mut out) = (vec![0; 3 * width.div_ceil(32)], vec![0.0; x.len()]);
            positive(&mut bits, &x, width);
            gate(&mut out, &x, &bits, 0.25, width);
            assert_eq!(out, x.iter().map(|&x| x.max(0.25 * x)).collect::<Vec<_>>());
        }
    }

    #[test]
    fn dropout_drops_its_share_and_keeps_the_mean() {
        let mut out = vec![0.0; 100_000];
        dropout(&mut out, &vec![1.0; 100_000], 0.6, Stream::new(1));
        assert!(out.iter().filter(|&&x| x == 0.0).count().abs_diff(60_000) < 600);
        assert!((out.iter().sum::<f32>() / 1e5 - 1.0).abs() < 0.02);
    }
}
