//! Sums over neighbours in which each column has a grid of its own, so that a small one keeps its digits.

use crate::isa::vectorized;
use crate::neighbours::{Grid, round};
use crate::scaled::Terms;

/// Some terms of a matrix's rows.
#[derive(Clone, Copy)]
pub struct ColumnTerms<'a> {
    /// Which rows, and their factors.
    pub terms: Terms<'a>,
    /// The matrix.
    pub rows: &'a [f32],
    /// For a maximum's gradient, a matrix of names and the name of the entries that count.
    pub winners: Option<(&'a [f32], u32)>,
}

impl ColumnTerms<'_> {
    /// Raises each column's grid until it holds these terms.
    pub fn raise(self, grids: &mut [Grid]) {
        vectorized! { self.fold(grids, |grid, _, x| grid.max(Grid::holding(x))) }
    }

    /// Adds them to `sum`, each entry rounded to its column's grid.
    pub fn add_to(self, sum: &mut [i32], grids: &[Grid]) {
        let grids = &grids[..sum.len()];
        vectorized! { self.fold(sum, |sum, column, x| sum.wrapping_add(round(x * grids[column].scale()))) }
    }

    #[inline(always)]
    fn fold<T: Copy>(self, totals: &mut [T], join: impl Fn(T, usize, f32) -> T) {
        let (Terms { sources, factors }, width) = (self.terms, totals.len());
        let groups = factors.len() / sources.len();
        for (&source, factors) in sources.iter().zip(factors.chunks_exact(groups)) {
            let row = &self.rows[source as usize * width..][..width];
            let winners =
                self.winners.map(|(names, name)| (&names[source as usize * width..][..width], name));
            for (group, factor) in factors.iter().enumerate() {
                for column in width / groups * group..width.min(width / groups * (group + 1)) {
                    let counts = winners.is_none_or(|(names, name)| names[column].to_bits() == name);
                    totals[column] =
                        join(totals[column], column, if counts { row[column] * factor } else { 0.0 });
                }
            }
        }
    }
}

#[test]
fn a_column_keeps_its_digits_beside_a_huge_one() {
    let rows = [1e20, 1.234_567_8e-12, -3e19, 2e-12];
    let terms =
        ColumnTerms { terms: Terms { sources: &[0, 1], factors: &[1.0, 0.5] }, rows: &rows, winners: None };
    let (mut grids, mut sum) = ([Grid::default(); 2], [0.0f32; 2]);
    terms.raise(&mut grids);
    terms.add_to(bytemuck::cast_slice_mut(&mut sum), &grids);
    crate::neighbours::finish_narrow(&mut sum, &grids);
    assert!((sum[0] / 8.5e19 - 1.0).abs() < 2e-7 && (sum[1] / 2.234_567_8e-12 - 1.0).abs() < 2e-7, "{sum:?}");
}
