//! What rounding loses, as squares that are added up by column.
//!
//! A row that is not finite adds nothing. Either nothing reads it, or the run ends as having diverged.

use super::product::is_too_coarse;
use super::terms::{ShortTerm, Term};
use super::{Bits, Entry, nearest, parts, with_entry};
use crate::isa::vectorized;
use crate::neighbours::Scale;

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
        if factor > 0.0 {
            sums.iter_mut().zip(row).for_each(|(sum, x)| *sum += (x * factor) * (x * factor));
        }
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

/// How many ways [`add_squares_and_errors`] has to add up rows.
pub const VIEWS: usize = 4;

/// Adds the square of each entry of `row`, and that of what [`Bits::quantize`] loses of it, to two of the [`VIEWS`].
/// Each has the squares, the errors, and then the number of its rows.
///
/// The first takes all rows as they are. The others take them in their own steps, and sort them by how few steps the
/// smallest quarter of their entries have, zeros apart. So even rows do not outweigh those whose entries are being lost.
pub fn add_squares_and_errors(bits: Bits, views: &mut [f32], row: &[f32]) {
    let (width, few_steps) = (row.len(), if bits == Bits::Eight { [4.0, 0.25] } else { [512.0, 8.0] });
    let (plain, others) = views.split_at_mut(2 * width + 1);
    with_entry!(bits, E => vectorized! {
        let (step, error) = rounding_of::<E>(row);
        if step > 0.0 {
            let [mut zeros, mut small, mut tiny] = [0u32; 3];
            for x in row {
                zeros = zeros.wrapping_add((*x == 0.0).into());
                small = small.wrapping_add((x.abs() < few_steps[0] * step).into());
                tiny = tiny.wrapping_add((x.abs() < few_steps[1] * step).into());
            }
            let are_many = |count: u32| usize::from(4 * (count - zeros) > width as u32 - zeros);
            let own = &mut others[(are_many(small) + are_many(tiny)) * (2 * width + 1)..];
            for (view, unit) in [(plain, 1.0), (own, 1.0 / step)] {
                let (squares, errors) = view.split_at_mut(width);
                for ((square, sum), &x) in squares.iter_mut().zip(errors.iter_mut()).zip(row) {
                    let (x, error) = (x * unit, error(x) * unit);
                    (*square, *sum) = (*square + x * x, *sum + error * error);
                }
                errors[width] += 1.0;
            }
        }
    })
}

/// The parts of a sum's step that [`term_bias`] and [`largest_term`] count in.
const STEP_PARTS: f32 = 256.0;

/// By how much a rounded `row`, whose [bound](Bits::bound) is `peak`, shrinks or grows as a term of a sum on `scale`.
///
/// The errors of a term of many steps are noise. Those of a smaller one lean one way, and so add up with other such terms'.
#[inline]
pub fn term_bias<'a>(bits: Bits, peak: f32, row: impl FnOnce() -> &'a [f32], scale: Scale) -> u64 {
    let steps = peak * scale.factor();
    let share = match steps {
        ..0.5 => 1.0,
        ..4.0 => lost_share(bits, row(), scale),
        _ => return 0,
    };
    (STEP_PARTS * steps * share) as u64
}

fn lost_share(bits: Bits, row: &[f32], scale: Scale) -> f32 {
    let (multiplier, mut sizes) = (row[row.len() - 1] * scale.factor(), [0u64; 2]);
    let add = |[whole, kept]: [u64; 2], x: i32, term: i32| {
        [whole.wrapping_add(x.unsigned_abs().into()), kept.wrapping_add(term.unsigned_abs().into())]
    };
    vectorized! {
        sizes = if bits == Bits::Eight {
            let term = Term::new(multiplier);
            parts::<i8>(row).0.iter().fold(sizes, |sizes, &x| add(sizes, x.into(), term.of(x)))
        } else {
            let term = ShortTerm::new(multiplier);
            parts::<i16>(row).0.iter().fold(sizes, |sizes, &x| add(sizes, x.into(), term.of(x)))
        };
    }
    (1.0 - sizes[1] as f32 / (sizes[0] as f32 * multiplier)).abs()
}

/// The usual size of the largest term at a vertex of this degree, which is from half of the greatest possible on.
pub fn largest_term(bits: Bits, degree: u32) -> u64 {
    let steps = 1.5 * Scale::holding(1.0).for_rounded(bits, degree).factor();
    if degree == 0 { 0 } else { (STEP_PARTS * steps) as u64 }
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
                (vec![0.0; bits.row_words(50)], row.clone(), vec![0.0; VIEWS * 101]);
            bits.quantize(&mut bytes, &row, 50);
            bits.dequantize(&mut rounded, &bytes, 50);
            add_squares_and_errors(bits, &mut sums, &row);
            assert_eq!(
                sums[50..100],
                Vec::from_iter(row.iter().zip(rounded).map(|(x, y)| (x - y) * (x - y)))
            );
        }
    }

    #[test]
    fn a_row_that_is_not_finite_spoils_no_sum() {
        let mut sums = [0.0; VIEWS * 5];
        for row in [[1.0, f32::INFINITY], [f32::NAN, 1.0]] {
            add_squares_and_errors(Bits::Eight, &mut sums, &row);
            add_squared_steps(&mut sums, &row);
        }
        assert_eq!(sums, [0.0; VIEWS * 5]);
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
