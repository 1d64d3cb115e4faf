//! Sums over neighbours in which each column has a scale of its own, so that a small one keeps its digits.

use crate::isa::vectorized;
use crate::neighbours::{Scale, round};
use crate::scaled::Terms;

/// The most columns of a term that are made at once.
const RUN_COLUMNS: usize = 256;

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
    /// Raises each column's scale until it holds these terms.
    pub fn raise(self, scales: &mut [Scale]) {
        vectorized! {
            self.each_run(scales.len(), #[inline(always)] |first, terms| {
                scales[first..].iter_mut().zip(terms).for_each(|(scale, &x)| *scale = Scale::holding(x).max(*scale));
            })
        }
    }

    /// Adds them to `sum`, each entry rounded to its column's scale.
    pub fn add_to(self, sum: &mut [i32], scales: &[Scale]) {
        vectorized! {
            self.each_run(sum.len(), #[inline(always)] |first, terms| {
                for ((sum, scale), x) in sum[first..].iter_mut().zip(&scales[first..]).zip(terms) {
                    *sum = sum.wrapping_add(round(x * scale.factor()));
                }
            })
        }
    }

    /// Visits each term in runs of columns, with the number of the first. The loops have no branch, and vectorise.
    #[inline(always)]
    fn each_run(self, width: usize, mut visit: impl FnMut(usize, &[f32])) {
        let (Terms { sources, factors }, mut run) = (self.terms, [0.0; RUN_COLUMNS]);
        let groups = factors.len() / sources.len();
        let channels = width / groups;
        for (&source, factors) in sources.iter().zip(factors.chunks_exact(groups)) {
            let start = source as usize * width;
            // A run has one factor, unless each column has its own.
            let stretch = if channels == 1 { width } else { channels };
            for (group, end) in (stretch..=width).step_by(stretch).enumerate() {
                for first in (end - stretch..end).step_by(RUN_COLUMNS) {
                    let run = &mut run[..RUN_COLUMNS.min(end - first)];
                    let pairs = run.iter_mut().zip(&self.rows[start + first..]);
                    if channels == 1 {
                        pairs.zip(&factors[first..]).for_each(|((term, x), factor)| *term = x * factor);
                    } else {
                        let factor = factors[group];
                        pairs.for_each(|(term, x)| *term = x * factor);
                    }
                    if let Some((names, name)) = self.winners {
                        for (term, winner) in run.iter_mut().zip(&names[start + first..]) {
                            *term = if winner.to_bits() == name { *term } else { 0.0 };
                        }
                    }
                    visit(first, run);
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
    let (mut scales, mut sum) = ([Scale::default(); 2], [0.0f32; 2]);
    terms.raise(&mut scales);
    terms.add_to(bytemuck::cast_slice_mut(&mut sum), &scales);
    crate::neighbours::finish(&mut sum, None, &scales, None);
    assert!((sum[0] / 8.5e19 - 1.0).abs() < 2e-7 && (sum[1] / 2.234_567_8e-12 - 1.0).abs() < 2e-7, "{sum:?}");
}
