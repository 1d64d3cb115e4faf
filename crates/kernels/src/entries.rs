//! Entry-by-entry arithmetic on row-major matrices. These are plain loops, compiled for each processor.
//! Rust never fuses or reorders float operations, so all give the same bits.
//!
//! A function given here must own what it captures (`move`), and is moved again beside the loop. A captured
//! reference might point into the output, for all the compiler knows, and the loop would stay scalar.
#![allow(clippy::redundant_locals)]

use crate::isa::vectorized;
use crate::random::Stream;

/// `out = f(x)`
pub fn map(out: &mut [f32], x: &[f32], f: impl Fn(f32) -> f32) {
    vectorized! {
        let f = f;
        for (out, &x) in out.iter_mut().zip(x) {
            *out = f(x);
        }
    }
}

/// `out = f(a, b)`
pub fn zip(out: &mut [f32], a: &[f32], b: &[f32], f: impl Fn(f32, f32) -> f32) {
    vectorized! {
        let f = f;
        for ((out, &a), &b) in out.iter_mut().zip(a).zip(b) {
            *out = f(a, b);
        }
    }
}

/// `out = f(out, x)`
pub fn update(out: &mut [f32], x: &[f32], f: impl Fn(f32, f32) -> f32) {
    vectorized! {
        let f = f;
        for (out, &x) in out.iter_mut().zip(x) {
            *out = f(*out, x);
        }
    }
}

/// Adds each of `rows` to `sum` in turn. Returns what that adds to its checksum, by the values that were computed.
pub fn add_rows(sum: &mut [f32], rows: &[f32]) -> u32 {
    let mut change = 0u32;
    vectorized! {
        for row in rows.chunks_exact(sum.len()) {
            change = sum.iter_mut().zip(row).fold(change, |change, (sum, x)| {
                let old = std::mem::replace(sum, *sum + x);
                change.wrapping_add(sum.to_bits().wrapping_sub(old.to_bits()))
            });
        }
    }
    change
}

/// `out += factor * a * b`
pub fn add_product(out: &mut [f32], a: &[f32], b: &[f32], factor: f32) {
    vectorized! { out.iter_mut().zip(a).zip(b).for_each(|((out, a), b)| *out += factor * a * b) }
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

/// Cuts `x` into one equal group for each entry of `out`, and takes its greatest entry, or a NaN if it has one.
pub fn group_maxima(out: &mut [f32], x: &[f32]) {
    let group = x.len() / out.len();
    for (out, x) in out.iter_mut().zip(x.chunks_exact(group)) {
        *out = x.iter().fold(f32::NEG_INFINITY, |most, &x| if x > most || x.is_nan() { x } else { most });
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

/// The least draw that keeps an entry, and what it is then multiplied by.
pub fn dropout_rule(chance: f32) -> (u32, f32) {
    ((f64::from(chance) * (1u64 << 32) as f64) as u32, 1.0 / (1.0 - chance))
}

/// Zeroes each entry of one row with the given chance, and scales the others to keep the mean.
pub fn dropout(out: &mut [f32], row: &[f32], chance: f32, stream: Stream) {
    let (threshold, scale) = dropout_rule(chance);
    vectorized! {
        let (threshold, scale, stream) = (threshold, scale.to_bits(), stream);
        for ((out, &x), column) in out.iter_mut().zip(row).zip(0..row.len() as u32) {
            *out = x * f32::from_bits(scale * u32::from(stream.bits(column) >= threshold));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropout_drops_its_share_and_keeps_the_mean() {
        let mut out = vec![0.0; 100_000];
        dropout(&mut out, &vec![1.0; 100_000], 0.6, Stream::new(1));
        assert!(out.iter().filter(|&&x| x == 0.0).count().abs_diff(60_000) < 600);
        assert!((out.iter().sum::<f32>() / 1e5 - 1.0).abs() < 0.02);
    }
}
