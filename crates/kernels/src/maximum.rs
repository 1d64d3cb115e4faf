//! Maxima over neighbours, with who gave them, as integers that combine in any order.
//!
//! A key holds a value above its vertex's name, so the greatest key is the greatest value and, among equal
//! values, the lowest name. Zero is below every key, and stands for no neighbour.

use crate::isa::vectorized;
use crate::lanes::LANES;
use crate::strips::Rows;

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
    vectorized! { raise_each(keys, row, weight, name) }
}

#[inline(always)]
fn raise_each(keys: &mut [u64], row: &[f32], weight: f32, name: u32) {
    for (key, x) in keys.iter_mut().zip(row) {
        *key = (*key).max(u64::from(ordered(x * weight)) << 32 | u64::from(!name));
    }
}

/// The same for a strip. `about` gives an edge's row of `keys`, its weight and its source's name.
pub fn raise_rows(keys: &mut [u64], rows: Rows, about: impl Fn(usize) -> (usize, f32, u32)) {
    vectorized! {
        for edge in 0..rows.count() {
            let ((at, weight, name), row) = (about(edge), rows.row(edge));
            let rest = raise_parts::<LANES>((&mut keys[at * row.len()..][..row.len()], row), weight, name);
            let (keys, row) = raise_parts::<4>(rest, weight, name);
            raise_each(keys, row, weight, name);
        }
    }
}

/// Takes `N` columns at a time, and returns those that are left.
#[inline(always)]
fn raise_parts<'a, const N: usize>(
    (keys, row): (&'a mut [u64], &'a [f32]),
    weight: f32,
    name: u32,
) -> (&'a mut [u64], &'a [f32]) {
    let ((keys, last_keys), (parts, last)) = (keys.as_chunks_mut::<N>(), row.as_chunks::<N>());
    for (keys, &part) in keys.iter_mut().zip(parts) {
        raise_each(keys, &part, weight, name);
        // Or the compiler would take several parts at a time, through gathers.
        std::hint::black_box(());
    }
    (last_keys, last)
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
    vectorized! {
        for ((value, winner), &key) in values.iter_mut().zip(winners).zip(keys) {
            let high = (key >> 32) as u32;
            let bits = [if high & SIGN == 0 { !high } else { high & !SIGN }, !key as u32];
            [*value, *winner] = bits.map(|it| f32::from_bits(if high == 0 { 0 } else { it }));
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
            let (mut keys, mut result) = ([0; 3], [0.0; 6]);
            order.iter().for_each(|&i| raise(&mut keys, &rows[i].1, 1.0, rows[i].0));
            finish(&mut result, &keys);
            assert!(result[..2] == [-1e-40, 2.0] && result[2].is_nan());
            assert_eq!([3, 4, 5].map(|at| result[at].to_bits()), [1, 1, 9]);
        }
    }

    #[test]
    fn no_candidate_gives_zero_and_no_winner() {
        let mut result = [1.0; 2];
        finish(&mut result, &[0]);
        assert_eq!(result.map(f32::to_bits), [0, 0]);
    }
}
