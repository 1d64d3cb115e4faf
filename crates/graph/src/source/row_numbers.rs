//! Tells the row numbers that data-frame libraries write from the features.

use std::collections::HashSet;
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
/// So many of a doubtful column's values are compared with each other.
const COMPARED_VALUES: usize = 1 << 12;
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

/// Follows one column for as long as it holds whole numbers from 0 up.
pub(super) struct Watch {
    /// Whether its name, or pandas, calls it an index.
    is_named: bool,
    /// Whether it is the file's first column, where an index is written under whatever name.
    is_first: bool,
    greatest: f64,
    last: Option<f64>,
    rows: u64,
    /// The rows whose value is one more than the last. A frame that was joined from several starts again at times.
    steps: u64,
    /// The first values of a column that is suspect by its name or place, while all differ, as after rows were shuffled or left out.
    distinct: Option<HashSet<u64>>,
}

impl Watch {
    pub fn new(name: &str, is_first: bool, was_index: bool) -> Self {
        let is_named = was_index || has_index_name(name);
        let distinct = (is_first || is_named || has_doubtful_name(name)).then(HashSet::new);
        Self { is_named, is_first, greatest: 0.0, last: None, rows: 0, steps: 0, distinct }
    }

    /// Returns whether the column may still be row numbers.
    pub fn see(&mut self, value: Option<f64>) -> bool {
        let Some(value) = value.filter(|it| *it >= 0.0 && it.fract() == 0.0) else { return false };
        self.steps += u64::from(self.last.replace(value) == Some(value - 1.0));
        self.rows += 1;
        self.greatest = self.greatest.max(value);
        self.distinct.take_if(|seen| seen.len() < COMPARED_VALUES && !seen.insert(value as u64));
        true
    }

    /// Whether to leave the column out. One that is in doubt is refused.
    pub fn are_row_numbers(&self, path: &Path, name: &str) -> Result<bool> {
        let (path, counts) = (path.display(), self.rows > 1 && 10 * self.steps >= 9 * (self.rows - 1));
        let (is_named, all_differ) = (self.is_named, self.distinct.is_some());
        if is_named && (counts || all_differ) || counts && has_doubtful_name(name) {
            warn(format_args!(
                "import ignores {name} in {path}, which is taken as row numbers; if it is a feature, rename it, or \
                 choose the features with --feature-column"
            ));
            return Ok(true);
        }
        // So many measurements within so small a range would have a repeat.
        let is_dense = self.greatest <= (self.rows * (self.rows / TELLING_ROWS).min(100)) as f64;
        let is_in_doubt =
            all_differ && has_doubtful_name(name) || self.is_first && (counts || all_differ && is_dense);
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
