//! Rows of features that are zero outside a few neighbouring columns, as when each kind of vertex has columns of its own.
//!
//! Such a row is stored as the number of its window's first column, and then the window.

use std::ops::Range;

use anyhow::{Result, ensure};

use crate::sorter::SOURCE_CHANGED;

/// A narrower row is stored whole, as it is small beside its vertex's edges.
const LEAST_FEATURES: usize = 32;

/// The columns from a row's first that is not zero to its last. A negative zero counts, so that every bit comes back.
pub(crate) fn used(row: &[f32]) -> Range<usize> {
    let is_used = |value: &f32| value.to_bits() != 0;
    row.iter().position(is_used).unwrap_or(0)..row.iter().rposition(is_used).map_or(0, |last| last + 1)
}

/// The window for rows of which none uses more than `widest` columns, if that saves a quarter.
pub(crate) fn choose(features: usize, widest: usize) -> Option<usize> {
    (features >= LEAST_FEATURES && 4 * (1 + widest) <= 3 * features).then_some(widest)
}

/// Appends a row as it is stored.
pub(crate) fn store(row: &[f32], window: usize, words: &mut Vec<u32>) -> Result<()> {
    let used = used(row);
    ensure!(used.len() <= window, SOURCE_CHANGED);
    let first = used.start.min(row.len() - window);
    words.push(first as u32);
    words.extend_from_slice(bytemuck::cast_slice(&row[first..][..window]));
    Ok(())
}

/// Fills `rows` from the stored ones at its start.
pub(crate) fn expand(rows: &mut [f32], features: usize, window: usize) {
    for row in (0..rows.len() / features).rev() {
        let (stored, start) = (row * (1 + window), row * features);
        let first = start + (rows[stored].to_bits() as usize).min(features - window);
        rows.copy_within(stored + 1..stored + 1 + window, first);
        rows[start..first].fill(0.0);
        rows[first + window..start + features].fill(0.0);
    }
}

#[test]
fn every_bit_comes_back_wherever_a_rows_window_lies() -> Result<()> {
    let rows =
        [[1.0, 0.0, 2.0, 0.0, 0.0], [0.0; 5], [0.0, 0.0, 0.0, 0.0, 3.0], [0.0, -0.0, 4.0, 5.0, 0.0f32]];
    let mut words = Vec::new();
    rows.iter().try_for_each(|row| store(row, 3, &mut words))?;
    assert_eq!(words.len(), 16);
    words.resize(20, u32::MAX);
    expand(bytemuck::cast_slice_mut(&mut words), 5, 3);
    assert_eq!(words, bytemuck::cast_slice::<_, u32>(&rows));
    assert!(store(&rows[0], 2, &mut words).is_err());
    Ok(())
}
