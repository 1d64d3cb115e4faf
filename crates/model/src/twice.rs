//! Guards work whose buffers have no checksums, by doing it twice.
//!
//! A job has one possible result, so two runs differ only if a bit flipped in one of them, or the processor slipped.
//! They are compared by a hash. One flipped bit may have changed many results, which can cancel in a sum of words.

use std::hint::black_box;

use anyhow::{Result, ensure};
use bytemuck::Pod;
use stratum_base::Corrupt;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The hash of some results, and of those that were hashed `before` them. The first has zero before it.
pub fn digest<T: Pod>(before: u64, values: &[T]) -> u64 {
    xxh3_64_with_seed(bytemuck::cast_slice(values), before)
}

/// Runs `work` twice, and fails with [`Corrupt`] unless both runs return the same digest of `what` they made.
///
/// `work` is told when it runs for the last time. Only then may it hand its results on, which it must do *before*
/// it takes their digest.
pub fn twice(what: &str, mut work: impl FnMut(bool) -> Result<u64>) -> Result<()> {
    // Two inlined copies would be free to give a NaN different bits.
    let work: &mut dyn FnMut(bool) -> Result<u64> = black_box(&mut work);
    ensure!(work(false)? == work(true)?, differed(what));
    Ok(())
}

/// The same for `work` that cannot fail, and returns checksums that it took in registers.
pub fn alike_twice<T: PartialEq>(what: &str, mut work: impl FnMut(bool) -> T) -> Result<T> {
    let work: &mut dyn FnMut(bool) -> T = black_box(&mut work);
    let first = work(false);
    ensure!(first == work(true), differed(what));
    Ok(first)
}

/// The fault when two runs of `what` differ.
pub fn differed(what: &str) -> Corrupt {
    Corrupt(format!("{what} came out differently the second time"))
}

/// The same for a list that `make` returns, and that goes to `take`. Only one is held at a time.
pub fn made_twice<T: Pod>(
    what: &str,
    mut make: impl FnMut() -> Result<Vec<T>>,
    mut take: impl FnMut(&[T]),
) -> Result<()> {
    twice(what, |is_last| {
        let made = make()?;
        if is_last {
            take(&made);
        }
        Ok(digest(0, &made))
    })
}

#[test]
fn changes_that_cancel_in_a_sum_of_words_are_caught_and_nan_is_no_change() {
    let runs = |mut both: Vec<Vec<f32>>| made_twice("it", || Ok(both.remove(0)), |_| ());
    assert!(runs(vec![vec![1.0, 2.0], vec![-1.0, -2.0]]).unwrap_err().is::<Corrupt>());
    assert!(runs(vec![vec![f32::NAN, f32::INFINITY, 1e-44]; 2]).is_ok());
}
