//! Tells the row numbers that data-frame libraries write from the features.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use stratum_base::{bad_input, warn};

/// What pandas, polars, R and Spark call row numbers, and nobody calls a measurement.
const INDEX_NAMES: [&str; 14] = [
    "index",
    "level_0",
    "idx",
    "row_nr",
    "row_index",
    "row_idx",
    "row_id",
    "rowid",
    "row_num",
    "rownum",
    "row_number",
    "rowname",
    "rownames",
    "row.names",
];
/// What they call a first column that had no name, and other names that may be either.
const DOUBTFUL_NAMES: [&str; 16] = [
    "X",
    "X.1",
    "X.2",
    "X1",
    "V1",
    "_c0",
    "C0",
    "column_0",
    "column_1",
    "column0",
    "column00",
    "column000",
    "rn",
    "row",
    "id",
    "Column1",
];
/// These may be either too, with a number after them.
const DOUBTFUL_PREFIXES: [&str; 4] = ["level_", "Unnamed: ", "_duplicated_", "..."];
/// So many of a column's least values are compared with each other.
const COMPARED_VALUES: usize = 1 << 10;
/// In fewer rows than this, a column of any other name may count by chance.
const TELLING_ROWS: u64 = 10;

/// Whether a name is one that libraries give only to their index, which may then hold anything.
pub(super) fn is_index(name: &str) -> bool {
    let name = before_join(name);
    matches!(name, "" | "Unnamed: 0" | "...1" | "__null_dask_index__")
        || name.strip_suffix("__").is_some_and(|it| is_numbered(it, "__index_level_"))
}

fn is_numbered(name: &str, prefix: &str) -> bool {
    name.strip_prefix(prefix).is_some_and(|it| it.parse::<u8>().is_ok())
}

/// A name without what a join adds to tell two columns of that name apart, as in `index_x` and `Unnamed: 0.1`.
fn before_join(name: &str) -> &str {
    let is_added = |suffix: &str| ["x", "y", "left", "right"].contains(&suffix) || is_numbered(suffix, "");
    match name.rsplit_once(['_', '.']) {
        Some((stem, suffix)) if is_added(suffix) && stem.ends_with(char::is_alphanumeric) => {
            before_join(stem)
        }
        _ => name,
    }
}

fn has_doubtful_name(name: &str) -> bool {
    has_index_name(before_join(name))
        || DOUBTFUL_NAMES.contains(&name)
        || DOUBTFUL_PREFIXES.iter().any(|prefix| is_numbered(name, prefix))
}

fn has_index_name(name: &str) -> bool {
    INDEX_NAMES.iter().any(|it| it.eq_ignore_ascii_case(name)) || name.starts_with("row_number()")
}

pub(super) fn may_number_a_row(value: f64) -> bool {
    value as u64 as f64 == value
}

/// Follows one column for as long as it holds whole numbers from 0 up.
pub(super) struct Watch {
    /// Whether its name, or pandas, calls it an index.
    is_named: bool,
    /// Whether it is the file's first column, where an index is written under whatever name.
    is_first: bool,
    last: Option<f64>,
    rows: u64,
    /// The rows whose value is one more than the last. A frame that was joined from several starts again at times.
    steps: u64,
    /// What the last row added to the one before, and whether every row has added the same.
    stride: Option<f64>,
    rises_evenly: bool,
    /// The least values, while all differ, as they do after rows were shuffled or left out.
    least: Option<BTreeSet<u64>>,
}

impl Watch {
    pub fn new(name: &str, is_first: bool, was_index: bool) -> Self {
        let is_named = was_index || has_index_name(name);
        let least = Some(BTreeSet::new());
        Self { is_named, is_first, last: None, rows: 0, steps: 0, stride: None, rises_evenly: true, least }
    }

    /// Returns whether the column may still be row numbers.
    pub fn see(&mut self, value: Option<f64>) -> bool {
        let Some(value) = value.filter(|&it| may_number_a_row(it)) else { return false };
        if let Some(stride) = self.last.replace(value).map(|last| value - last) {
            self.steps += u64::from(stride == 1.0);
            self.rises_evenly &= stride > 0.0 && self.stride.replace(stride).is_none_or(|it| it == stride);
        }
        self.rows += 1;
        self.least.take_if(|least| {
            let is_beyond = least.len() == COMPARED_VALUES && least.last() < Some(&(value as u64));
            let is_repeat = !is_beyond && !least.insert(value as u64);
            if least.len() > COMPARED_VALUES {
                least.pop_last();
            }
            is_repeat
        });
        true
    }

    /// Whether to leave the column out. One that is in doubt is refused.
    pub fn are_row_numbers(&self, path: &Path, name: &str) -> Result<bool> {
        let (path, counts) = (path.display(), self.rows > 1 && 10 * self.steps >= 9 * (self.rows - 1));
        let (is_named, all_differ) = (self.is_named, self.least.is_some());
        if is_named && (counts || all_differ) || counts && has_doubtful_name(name) {
            warn(format_args!(
                "import ignores {name} in {path}, which is taken as row numbers; if it is a feature, rename it, or \
                 choose the features with --feature-column"
            ));
            return Ok(true);
        }
        // So many measurements within so small a range would have a repeat.
        let is_dense = self.least.as_ref().is_some_and(|least| {
            let count = least.len() as u64;
            least.last() <= Some(&(count * (count / TELLING_ROWS).min(if self.is_first { 100 } else { 20 })))
        });
        // Many a small table has a true feature that rises evenly.
        let is_in_doubt = all_differ && has_doubtful_name(name)
            || self.is_first && counts
            || is_dense && (self.is_first || !self.rises_evenly);
        if is_named || is_in_doubt && self.rows >= TELLING_ROWS {
            bad_input!(
                "column {name:?} of {path} may be row numbers; leave it out with --ignore-column, or choose the \
                 features with --feature-column"
            );
        }
        if self.rows >= TELLING_ROWS && counts {
            warn(format_args!(
                "column {name:?} of {path} counts the rows; if it is no feature, leave it out with --ignore-column"
            ));
        }
        Ok(false)
    }
}
