//! Maxima over neighbours, with who gave them, as integers that combine in any order.
//!
//! A key holds a value above its vertex's name, so the greatest key is the greatest value and, among equal
//! values, the lowest name. Zero is below every key, and stands for no neighbour.

use crate::isa::vectorized;
use crate::neighbours::{Scale, round};
use crate::scaled::Terms;

const SIGN: u32 = 1 << 31;

/// A float's bits, changed so that they order as the floats do. NaN is the greatest, so none is hidden.
#[inline(always)]
fn ordered(x: f32) -> u32 {
    match x.to_bits() {
        _ if x.is_nan() => u32::MAX,
        bits if bits & SIGN == 0 => bits | SIGN,
        bits => !bits,
    }
}

/// Raises `keys` by the candidates `weight * row` of the vertex with this `name`, which is not zero.
pub fn raise(keys: &mut [u64], row: &[f32], weight: f32, name: u32) {
    let low = u64::from(!name);
    vectorized! {
        for (key, x) in keys.iter_mut().zip(row) {
            *key = (*key).max(u64::from(ordered(x * weight)) << 32 | low);
        }
    }
}

/// Raises `keys` by another partition's. Returns what that added to their wrapping sum.
pub fn merge(keys: &mut [u64], others: &[u64]) -> i64 {
    let mut added = 0u64;
    vectorized! {
        for (key, &other) in keys.iter_mut().zip(others) {
            let higher = (*key).max(other);
            (*key, added) = (higher, added.wrapping_add(higher - *key));
        }
    }
    added as i64
}

/// Writes the maxima and then their winners' names. Both are zero where there was no candidate.
pub fn finish(row: &mut [f32], keys: &[u64]) {
    let (values, winners) = row.split_at_mut(keys.len());
    for ((value, winner), &key) in values.iter_mut().zip(winners).zip(keys) {
        let bits = match ((key >> 32) as u32, !key as u32) {
            (0, _) => [0, 0],
            (high, name) if high & SIGN == 0 => [!high, name],
            (high, name) => [high & !SIGN, name],
        };
        [*value, *winner] = bits.map(f32::from_bits);
    }
}

/// A maximum's gradient: adds `terms` of `rows` to `sum`, in the columns where `winners` holds `name`.
pub fn add_won(sum: &mut [i32], terms: Terms, [rows, winners]: [&[f32]; 2], name: u32, scale: Scale) {
    let (width, multiplier) = (sum.len(), scale.factor());
    vectorized! {
        for (&source, weight) in terms.sources.iter().zip(terms.factors) {
            let [row, winners] = [rows, winners].map(|matrix| &matrix[source as usize * width..][..width]);
            for ((sum, x), winner) in sum.iter_mut().zip(row).zip(winners) {
                *sum = sum.wrapping_add(if winner.to_bits() == name { round(x * weight * multiplier) } else { 0 });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_greatest_value_wins_and_the_lowest_name_breaks_ties_in_any_order() {
        let rows = [(7, [-3.0, 2.0, 1.0]), (1, [-1e-40, 2.0, -1.0]), (9, [f32::MIN, 2.0, f32::NAN])];
        for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
            let (mut keys, mut result, mut won) = ([0; 3], [0.0; 6], [0; 3]);
            order.iter().for_each(|&i| raise(&mut keys, &rows[i].1, 1.0, rows[i].0));
            finish(&mut result, &keys);
            assert!(result[..2] == [-1e-40, 2.0] && result[2].is_nan());
            let (terms, scale) = (Terms { sources: &[0], factors: &[2.0] }, Scale::holding(6.0));
            add_won(&mut won, terms, [&[1.0, 2.0, 3.0], &result[3..]], 1, scale);
            assert_eq!(won.map(|sum| sum as f32 * scale.unit()), [2.0, 4.0, 0.0]);
        }
    }

    #[test]
    fn no_candidate_gives_zero_and_no_winner() {
        let mut result = [1.0; 2];
        finish(&mut result, &[0]);
        assert_eq!(result.map(f32::to_bits), [0, 0]);
    }
}
