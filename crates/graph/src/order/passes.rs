//! Passes over all vertices. Every process makes them between steps, so no number of machines shortens them, only threads.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;

use crate::workspace::{PASS_ROWS, prefer_huge_pages};

/// So many threads at most share a [`totals`]. Each reads all keys, so more would gain nothing.
const MOST_ADDERS: usize = 8;

/// The numbers below `count`, for all threads.
pub(super) fn all_below(count: u32) -> impl IndexedParallelIterator<Item = u32> {
    (0..count).into_par_iter().with_min_len(PASS_ROWS)
}

/// An array that is made on all threads, to be read at random.
pub(crate) fn tabulate<T: Send>(count: u32, value: impl Fn(u32) -> T + Sync + Send) -> Vec<T> {
    let mut all = Vec::with_capacity(count as usize);
    prefer_huge_pages(all.spare_capacity_mut());
    all.par_extend(all_below(count).map(value));
    all
}

/// Replaces each of some numbers by its entry in a `table`.
pub(super) fn look_up(numbers: &mut [u32], table: &[u32]) {
    numbers.par_iter_mut().with_min_len(PASS_ROWS).for_each(|it| *it = table[*it as usize]);
}

/// For each key below `count`, what `add` makes of the places in `keys` that have it.
///
/// Each thread takes a range of keys, and goes through the places in order. So floats add up alike on any number of threads.
pub(super) fn totals<T: Default + Send>(
    count: u32,
    keys: &[u32],
    add: impl Fn(&mut T, u32) + Sync,
) -> Vec<T> {
    let mut all = tabulate(count, |_| T::default());
    let adders = (keys.len() / PASS_ROWS).clamp(1, MOST_ADDERS.min(rayon::current_num_threads()));
    let span = all.len().div_ceil(adders).max(1);
    all.par_chunks_mut(span).enumerate().for_each(|(adder, own)| {
        let (first, mut places) = ((adder * span) as u32, [0; 256]);
        for (start, some) in (0u64..).step_by(places.len()).zip(keys.chunks(places.len())) {
            // Whether a key is its own cannot be predicted, so that takes no branch.
            let mut found = 0;
            for (place, key) in (start..).zip(some) {
                places[found] = place as u32;
                found += usize::from((key.wrapping_sub(first) as usize) < own.len());
            }
            places[..found].iter().for_each(|&it| add(&mut own[(keys[it as usize] - first) as usize], it));
        }
    });
    all
}

/// Where each value of a permutation is.
pub(crate) fn inverse(order: &[u32]) -> Vec<u32> {
    scattered(order.len(), |positions| {
        let values = order.par_iter().enumerate().with_min_len(PASS_ROWS);
        values.for_each(|(position, &value)| positions[value as usize].store(position as u32, Relaxed))
    })
}

/// So many numbers, which are 0 until many threads `fill` them in any order.
pub(crate) fn scattered(count: usize, fill: impl FnOnce(&[AtomicU32])) -> Vec<u32> {
    // Neither conversion touches the memory.
    let mut all = Vec::from_iter(vec![0; count].into_iter().map(AtomicU32::new));
    prefer_huge_pages(&mut all);
    fill(&all);
    all.into_iter().map(AtomicU32::into_inner).collect()
}

#[test]
fn totals_have_the_bits_of_one_threads_on_any_number() {
    let keys = Vec::from_iter(
        (0..200_000u32).map(|it| if it % 9 == 0 { u32::MAX } else { it.wrapping_mul(it) % 1001 }),
    );
    let (value, mut expected) = (|place: u32| (place as f32).sqrt(), vec![0.0f32; 1001]);
    (0..)
        .zip(&keys)
        .filter(|it| *it.1 < 1001)
        .for_each(|(place, &key)| expected[key as usize] += value(place));
    for threads in [1, 3, 16] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        assert_eq!(
            pool.install(|| totals(1001, &keys, |sum: &mut f32, place| *sum += value(place))),
            expected
        );
    }
}
