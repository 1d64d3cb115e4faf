//! What rounding loses, as squares that are added up by column.

use super::product::is_too_coarse;
use super::{Bits, Entry, nearest, parts, with_entry};
use crate::isa::vectorized;

#[inline(always)]
fn scale_of(bits: Bits, row: &[f32]) -> [f32; 2] {
    bits.scale_for(row.iter().fold(0, |most, x| most.max(x.abs().to_bits())))
}

/// The step that `row` is rounded to, and what that leaves over of any of its entries.
#[inline(always)]
fn rounding_of<E: Entry>(row: &[f32]) -> (f32, impl Fn(f32) -> f32 + use<E>) {
    let [step, factor] = scale_of(E::WIDTH, row);
    (step, move |x: f32| x - Into::<f32>::into(E::truncated(nearest(x * factor))) * step)
}

/// Adds to `sums` the square of each entry of `row`, counted in the 8-bit steps that the row would be rounded to.
pub fn add_squared_steps(sums: &mut [f32], row: &[f32]) {
    vectorized! {
        let [_, factor] = scale_of(Bits::Eight, row);
        sums.iter_mut().zip(row).for_each(|(sum, x)| *sum += (x * factor) * (x * factor));
    }
}

/// Adds the square of `unit` times each entry of a rounded row.
pub fn add_squared_entries(bits: Bits, sums: &mut [f32], row: &[f32], unit: f32) {
    with_entry!(bits, E => vectorized! {
        for (sum, &entry) in sums.iter_mut().zip(parts::<E>(row).0) {
            let x = f32::from(entry) * unit;
            *sum += x * x;
        }
    })
}

/// Adds the square of each entry of `row`, and that of what [`Bits::quantize`] loses of it.
pub fn add_squares_and_errors(bits: Bits, squares: &mut [f32], errors: &mut [f32], row: &[f32]) {
    with_entry!(bits, E => vectorized! {
        let (_, error) = rounding_of::<E>(row);
        for ((square, sum), &x) in squares.iter_mut().zip(errors.iter_mut()).zip(row) {
            (*square, *sum) = (*square + x * x, *sum + error(x) * error(x));
        }
    })
}

/// How many sizes of step [`count_step`] tells apart: one for each exponent.
pub const STEP_SIZES: usize = 256;

/// Counts a row that is known only as rounded by the size of its step, which is all that tells of its errors.
pub fn count_step(counts: &mut [f32], row: &[f32]) {
    counts[(row[row.len() - 1].to_bits() >> 23) as usize % STEP_SIZES] += 1.0;
}

/// The mean squared error of an entry whose step has that size. Errors are even within half a step.
pub fn expected_error(size: usize) -> f64 {
    let step = 1.5 * f64::from(f32::from_bits((size as u32) << 23));
    step * step / 12.0
}

/// Turns one output's `weights` into what [`pack`](super::pack) loses of them.
pub fn keep_errors(weights: &mut [f32]) {
    vectorized! {
        let (step, error) = rounding_of::<i8>(weights);
        let has_second = is_too_coarse(step, weights);
        weights.iter_mut().for_each(|x| *x = error(*x));
        if has_second {
            let (_, error) = rounding_of::<i8>(weights);
            weights.iter_mut().for_each(|x| *x = error(*x));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{pack, packed_words, product};
    use super::*;
    use crate::random::test_numbers;

    #[test]
    fn a_row_loses_what_quantize_takes_from_it() {
        let mut row = test_numbers(1, 50);
        row[3] = 40.0;
        for bits in Bits::ALL {
            let (mut bytes, mut rounded, mut sums) =
                (vec![0.0; bits.row_words(50)], row.clone(), vec![0.0; 50]);
            bits.quantize(&mut bytes, &row, 50);
            bits.dequantize(&mut rounded, &bytes, 50);
            add_squares_and_errors(bits, &mut [0.0; 50], &mut sums, &row);
            assert_eq!(sums, Vec::from_iter(row.iter().zip(rounded).map(|(x, y)| (x - y) * (x - y))));
        }
    }

    #[test]
    fn weights_lose_what_a_product_takes_from_them() {
        const INNER: usize = 32;
        for large in [0, 1, 21, 22] {
            let mut weights = test_numbers(2, INNER);
            weights[..large].fill(300.0);
            let (mut packed, mut errors) = (vec![0.0; packed_words(INNER, 1)], weights.clone());
            pack(&mut packed, &weights, 1, false);
            keep_errors(&mut errors);
            for k in large..INNER {
                let (mut unit, mut bytes, mut used) =
                    ([0.0; INNER], [0.0; Bits::Eight.row_words(INNER)], [0.0]);
                unit[k] = 1.0;
                Bits::Eight.quantize(&mut bytes, &unit, INNER);
                product(&mut used, &bytes, &packed, 1);
                assert!((weights[k] - used[0] - errors[k]).abs() < 1e-5, "{large}, {k}");
            }
        }
    }
}
