//! Scores of pairs, and what losses and ranks need of a row of them. Every sum has one fixed order.

use crate::isa::vectorized;
use crate::scaled;

/// How many partial sums run side by side, on any processor.
const LANES: usize = 16;

/// So many factors of at most 2 cannot overflow a float64, even times those of the other lanes.
const FACTORS: usize = 512;

/// Adds up `term` of each position in `0..len`, lane by lane.
#[inline(always)]
fn sum_lanes(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut lanes = [0.0; LANES];
    for (a, b) in a.iter().zip(b) {
        (0..LANES).for_each(|lane| lanes[lane] += term(a[lane], b[lane]));
    }
    let rest = a_rest.iter().zip(b_rest).map(|(&a, &b)| term(a, b));
    lanes.into_iter().chain(rest).fold(0.0, |sum, x| sum + x)
}

/// `a · b`
pub fn dot(a: &[f32], b: &[f32]) -> f32 {
    let mut sum = 0.0;
    vectorized! { sum = sum_lanes(a, b, |a, b| a * b) }
    sum
}

/// The same, slowly, with the very bits of an entry of [`dense::product`](crate::dense::product).
pub fn chained_dot(a: &[f32], b: &[f32]) -> f32 {
    let mut sum = 0.0;
    vectorized! { sum = a.iter().zip(b).fold(0.0, |sum, (a, &b)| a.mul_add(b, sum)) }
    sum
}

/// Replaces `scores` by their softmax, and returns the logarithm of the sum of their exponentials.
pub fn softmax(scores: &mut [f32]) -> f32 {
    let (mut most, mut total) = (0.0, 0.0);
    vectorized! {
        let (whole, rest) = scores.as_chunks::<LANES>();
        let (mut lanes, greater) = ([f32::MIN; LANES], |a: f32, b: f32| if b > a { b } else { a });
        for chunk in whole {
            (0..LANES).for_each(|lane| lanes[lane] = greater(lanes[lane], chunk[lane]));
        }
        most = lanes.iter().chain(rest).copied().fold(f32::MIN, greater);
        scores.iter_mut().for_each(|x| *x -= most);
    }
    scaled::exp(scores);
    vectorized! {
        total = sum_lanes(scores, scores, |x, _| x);
        let share = 1.0 / total;
        scores.iter_mut().for_each(|x| *x = normal(*x * share));
    }
    most + libm::logf(total)
}

/// Replaces `scores` by their sigmoids, each over their number, and returns the mean of their softplus.
pub fn mean_softplus(scores: &mut [f32]) -> f32 {
    let (share, mut sum) = (1.0 / scores.len() as f32, 0.0);
    for scores in scores.chunks_mut(FACTORS) {
        let (small, mut linear, mut products) = (&mut [0.0; FACTORS][..scores.len()], 0.0, [1.0f64; LANES]);
        vectorized! {
            linear = sum_lanes(scores, scores, |x, _| if x < 0.0 { 0.0 } else { x });
            small.iter_mut().zip(&*scores).for_each(|(small, x)| *small = -x.abs());
        }
        scaled::exp(small);
        vectorized! {
            for chunk in small.chunks(LANES) {
                products.iter_mut().zip(chunk).for_each(|(product, &e)| *product *= 1.0 + f64::from(e));
            }
            for (x, &e) in scores.iter_mut().zip(&*small) {
                *x = normal(if *x < 0.0 { e } else { 1.0 } / (1.0 + e) * share);
            }
        }
        sum += f64::from(linear) + libm::log(products.iter().product());
    }
    (sum / scores.len() as f64) as f32
}

/// Zero for a chance so small that products with it would be subnormal, which is a hundred times slower.
#[inline(always)]
fn normal(chance: f32) -> f32 {
    if chance < 1e-20 { 0.0 } else { chance }
}

/// How many of `scores` beat `score`, with a tie counted as a half.
pub fn count_better(scores: &[f32], score: f32) -> f64 {
    let mut halves = 0u32;
    vectorized! { halves = scores.iter().map(|&x| u32::from(x > score) + u32::from(x >= score)).sum() }
    f64::from(halves) / 2.0
}

#[test]
fn they_agree_with_float64() {
    let scores = Vec::from_iter(crate::random::test_numbers(1, 1100).iter().map(|x| 40.0 * x));
    let exact = || scores.iter().map(|&x| f64::from(x));
    let close =
        |found: f32, wanted: f64| assert!((f64::from(found) / wanted - 1.0).abs() < 1e-5, "{found} {wanted}");
    close(dot(&scores, &scores), exact().map(|x| x * x).sum());
    close(softmax(&mut scores.clone()), exact().map(f64::exp).sum::<f64>().ln());
    close(mean_softplus(&mut scores.clone()), exact().map(|x| x.exp().ln_1p()).sum::<f64>() / 1100.0);
    assert_eq!(count_better(&[1.0, 2.0, 3.0, 4.0], 2.0), 2.5);
}
