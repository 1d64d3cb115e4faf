//! Tells the row numbers that data-frame libraries write from the features.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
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

/// How some consecutive values of a column follow each other.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Strides {
    /// The first value and the last.
    ends: Option<[f64; 2]>,
    rows: u64,
    /// The rows whose value is one more than the last. A frame that was joined from several starts again at times.
    steps: u64,
    /// The least and the most that a row has added to the one before.
    range: Option<[f64; 2]>,
}

impl Strides {
    fn append(&mut self, later: &Self) {
        let Some([first, last]) = later.ends else { return };
        let stride = self.ends.map(|ends| first - ends[1]);
        self.ends = Some([self.ends.map_or(first, |ends| ends[0]), last]);
        self.rows += later.rows;
        self.steps += later.steps + u64::from(stride == Some(1.0));
        let ranges = [self.range, stride.map(|it| [it; 2]), later.range].into_iter().flatten();
        self.range = ranges.reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])]);
    }
}

/// Adds a value to the least of a column. Says whether it is a repeat, unless it is beyond them.
fn is_repeat(least: &mut BTreeSet<u64>, value: u64) -> Option<bool> {
    if least.len() == COMPARED_VALUES && least.last() < Some(&value) {
        return None;
    }
    let is_new = least.insert(value);
    if least.len() > COMPARED_VALUES {
        least.pop_last();
    }
    Some(!is_new)
}

/// One task's rows of a column, for as long as they hold whole numbers from 0 up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Watched {
    strides: Strides,
    /// The values that were among the task's least when they came. No others can be among the column's.
    low: Vec<u64>,
    #[serde(skip)]
    least: BTreeSet<u64>,
    /// A repeat either settles the matter, or is beyond the column's least. So no value from there up can tell more.
    #[serde(skip)]
    repeat: Option<u64>,
}

impl Watched {
    /// Returns whether the column may still be row numbers.
    pub fn see(&mut self, value: Option<f64>) -> bool {
        let Some(value) = value.filter(|&it| it as u64 as f64 == it) else { return false };
        self.strides.append(&Strides { ends: Some([value; 2]), rows: 1, steps: 0, range: None });
        let value = value as u64;
        if self.repeat.is_none_or(|it| value < it)
            && let Some(is_repeat) = is_repeat(&mut self.least, value)
        {
            self.low.push(value);
            self.repeat = is_repeat.then_some(value).or(self.repeat);
        }
        true
    }
}

/// Follows one column from task to task.
pub(super) struct Watch {
    /// Whether its name, or pandas, calls it an index.
    is_named: bool,
    /// Whether it is the file's first column, where an index is written under whatever name.
    is_first: bool,
    strides: Strides,
    /// The least values, while all differ, as they do after rows were shuffled or left out.
    least: Option<BTreeSet<u64>>,
}

impl Watch {
    pub fn new(name: &str, is_first: bool, was_index: bool) -> Self {
        let is_named = was_index || has_index_name(name);
        Self { is_named, is_first, strides: Strides::default(), least: Some(BTreeSet::new()) }
    }

    /// The same after the next task's rows.
    pub fn after(mut self, later: Watched) -> Self {
        self.strides.append(&later.strides);
        self.least.take_if(|least| later.low.into_iter().any(|it| is_repeat(least, it) == Some(true)));
        self
    }

    /// Whether to leave the column out. One that is in doubt is refused.
    pub fn are_row_numbers(&self, path: &Path, name: &str) -> Result<bool> {
        let Strides { rows, steps, range, .. } = self.strides;
        let rises_evenly = range.is_none_or(|[least, most]| least > 0.0 && least == most);
        let (path, counts) = (path.display(), rows > 1 && 10 * steps >= 9 * (rows - 1));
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
            || is_dense && (self.is_first || !rises_evenly);
        if is_named || is_in_doubt && rows >= TELLING_ROWS {
            bad_input!(
                "column {name:?} of {path} may be row numbers; leave it out with --ignore-column, or choose the \
                 features with --feature-column"
            );
        }
        if rows >= TELLING_ROWS && counts {
            warn(format_args!(
                "column {name:?} of {path} counts the rows; if it is no feature, leave it out with --ignore-column"
            ));
        }
        Ok(false)
    }
}
