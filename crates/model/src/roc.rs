//! The area under the ROC curve and average precision, from histograms of scores, which add in any order.
//!
//! Sorting all vertices' scores would need them in one place. Counting them in fine bins does not, and
//! differs only in that two scores in one bin count as a tie.

use stratum_kernels::binned::{self, BLOCK_SUMS, Block};

const BINS: usize = 2048;

/// The bins are even in `asinh` of the log-odds, from minus to plus this. So they are 0.005 wide around
/// even odds and 0.5% wide far from them, out to log-odds of 74.
const REACH: f64 = 5.0;

/// The size of one label's histograms: its negative vertices', and then its positive ones'.
pub(crate) const BLOCKS: usize = 2 * BINS / BLOCK_SUMS;

/// Counts one vertex. Histograms of fewer than [`BLOCKS`] have wider bins.
pub(crate) fn add(histograms: &mut [Block], log_odds: f64, positive: bool) {
    let bins = histograms.len() * BLOCK_SUMS / 2;
    let bin = ((libm::asinh(log_odds) / REACH + 1.0) * (bins / 2) as f64) as usize;
    binned::add_one(histograms, usize::from(positive) * bins + bin.min(bins - 1), 1.0);
}

/// Whether log-odds that lie so far around a `centre` are well within reach, and fall in many bins.
pub(crate) fn suits(centre: f64, spread: f64) -> bool {
    centre.abs() + spread < libm::sinh(REACH) / 2.0 && spread > 0.1 * libm::hypot(1.0, centre)
}

/// Each bin's negatives and positives, from the lowest score up.
fn bins(histograms: &[Block]) -> impl DoubleEndedIterator<Item = [f64; 2]> {
    let bins = histograms.len() * BLOCK_SUMS / 2;
    (0..bins).map(move |bin| [bin, bins + bin].map(|sum| binned::value(histograms, sum)))
}

/// The chance that a positive vertex outscores a negative one, if there are both.
pub(crate) fn area(histograms: &[Block]) -> Option<f64> {
    let (mut negatives, mut positives, mut wins) = (0.0, 0.0, 0.0);
    for [negative, positive] in bins(histograms) {
        wins += positive * (negatives + negative / 2.0);
        (negatives, positives) = (negatives + negative, positives + positive);
    }
    (negatives * positives > 0.0).then(|| wins / (negatives * positives))
}

/// The mean, over positive vertices, of the precision among those that score as well or better, if there are any.
pub(crate) fn average_precision(histograms: &[Block]) -> Option<f64> {
    let (mut positives, mut all, mut precisions) = (0.0, 0.0, 0.0);
    for [negative, positive] in bins(histograms).rev() {
        (positives, all) = (positives + positive, all + positive + negative);
        precisions += if positive > 0.0 { positive * positives / all } else { 0.0 };
    }
    (positives > 0.0).then(|| precisions / positives)
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;

    use super::*;

    #[test]
    fn ties_count_half_and_certainty_fits() {
        let mut histograms = vec![Block::zeroed(); BLOCKS];
        add(&mut histograms, f64::NEG_INFINITY, false);
        add(&mut histograms, 0.3, false);
        assert_eq!(area(&histograms), None);
        add(&mut histograms, 0.3, true);
        add(&mut histograms, f64::INFINITY, true);
        assert_eq!(area(&histograms), Some(3.5 / 4.0));
    }
}
