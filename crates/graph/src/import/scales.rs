//! Columns whose scales lie too far apart to share one.
//!
//! Neighbouring entries of a gradient are summed on one scale, which keeps at least 39 bits under the largest.
//! A column of features or targets that is far smaller than another would get a gradient with few digits, or none,
//! so such a dataset is marked as [`Uneven`](crate::Uneven).

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::warn;

use crate::source::{Array, read_finite};
use crate::window;
use crate::workspace::Workspace;

/// Up to this ratio, the smaller column's gradient keeps 15 bits at worst.
const WIDEST_RATIO: f32 = (1 << 24) as f32;

/// The greatest magnitude in each column.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Peaks(Vec<f32>);

impl Peaks {
    pub fn raise(&mut self, row: &[f32]) {
        self.0.resize(self.0.len().max(row.len()), 0.0);
        self.0
            .iter_mut()
            .zip(row)
            .for_each(|(peak, value)| *peak = if value.abs() > *peak { value.abs() } else { *peak });
    }

    pub fn merge(&mut self, other: &Self) {
        self.raise(&other.0);
    }

    /// The user is told if they are.
    pub fn are_far_apart(&self, place: &str) -> bool {
        let nonzero = || self.0.iter().enumerate().filter(|&(_, &peak)| peak > 0.0);
        let ends = [nonzero().min_by(|a, b| a.1.total_cmp(b.1)), nonzero().max_by(|a, b| a.1.total_cmp(b.1))];
        if let [Some((small, least)), Some((large, most))] = ends
            && most / least > WIDEST_RATIO
        {
            warn(format_args!(
                "{place} reaches {most:.1e} in column {large} and only {least:.1e} in column {small}, so the \
                 large columns will drown the small ones, as they would in torch; standardise each column"
            ));
            return true;
        }
        false
    }
}

/// Checks that all features are finite. Tells whether their scales are far apart, and the [`window`] to store them in.
pub(super) fn check_features(workspace: &Workspace, x: &Array) -> Result<(bool, Option<usize>)> {
    let (tasks, mut peaks) =
        (workspace.tasks_with_notes(x.shape[0], 8 * x.width(), 4 * x.width()), Peaks::default());
    let found = workspace.steps().run_near(
        "checking features",
        &tasks,
        |it| x.file_of(it.first()?),
        |pieces, _| {
            let (mut peaks, mut widest) = (Peaks::default(), 0);
            for rows in pieces {
                for row in read_finite(x, rows)?.chunks(x.width() as usize) {
                    peaks.raise(row);
                    widest = window::used(row).len().max(widest);
                }
            }
            Ok((peaks, widest))
        },
    )?;
    found.notes.iter().for_each(|(more, _)| peaks.merge(more));
    let widest = found.notes.iter().map(|&(_, widest)| widest).max().unwrap_or(0);
    Ok((peaks.are_far_apart(&x.place), window::choose(x.width() as usize, widest)))
}
