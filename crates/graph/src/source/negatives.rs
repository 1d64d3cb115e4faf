//! Pairs that were measured and not found. A screen lists them beside the true ones, and they are no pairs.
//!
//! A pair's label says which it is. A column or an array of another name that looks like such a label is refused, since
//! only the user knows whether it is one.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use stratum_base::{bad_input, warn};

use super::cell::Cell;
use crate::workspace::Workspace;

/// The [revision](crate::replace::REVISION) of import that began to leave them out.
const SINCE: u64 = 2;

/// Found, not found, and not known. Numbers and words are counted apart, as words among numbers mark gaps.
const MOST_OUTCOMES: usize = 3;

const FOUND: [&str; 9] = ["true", "t", "yes", "y", "positive", "pos", "+", "active", "hit"];
const NOT_FOUND: [&str; 9] = ["false", "f", "no", "n", "negative", "neg", "-", "inactive", "miss"];
/// How other words for it begin, as in `non-interacting`.
const DENIALS: [&str; 11] =
    ["non", "no ", "no_", "no-", "not", "neg", "decoy", "absent", "unbound", "fail", "random"];

/// Parts of the names of scores that may be whole numbers, as STRING's `combined_score` is.
const SCORES: [&str; 6] = ["score", "confidence", "affinity", "probability", "strength", "rating"];

/// Whether a label says that its pair was found, if it says either.
fn outcome(label: Cell) -> Option<bool> {
    let is_among = |words: &[&str]| words.iter().any(|it| it.eq_ignore_ascii_case(&label.text()));
    match label.number() {
        Some(1.0) => Some(true),
        Some(0.0 | -1.0) => Some(false),
        Some(_) => None,
        None if is_among(&FOUND) => Some(true),
        None => is_among(&NOT_FOUND).then_some(false),
    }
}

/// Whether the pair that has this label is a true one. `way_out` says how to do without the labels.
pub(super) fn is_true(label: Cell, way_out: impl FnOnce() -> String) -> Result<bool> {
    let Some(is_true) = outcome(label) else {
        bad_input!(
            "the label {:?} does not say whether its pair is true; write 1 for a true pair and 0 for one that was \
             measured and not found, or if all are true, {}",
            label.text(),
            way_out()
        )
    };
    Ok(is_true)
}

/// Says that so many rows of a `source` were negatives.
pub(super) fn tell_of(workspace: &Workspace, source: &Path, count: u64) -> Result<()> {
    if count > 0 {
        workspace.differs_since(SINCE)?;
        warn(format_args!(
            "import leaves out {count} rows of {} that are labelled as negatives; a run draws its own",
            source.display()
        ));
    }
    Ok(())
}

/// The values of a column or an array that has no use, each in one spelling, for as long as they are few.
#[derive(Clone, Default)]
pub(super) struct Values {
    numbers: BTreeSet<String>,
    words: BTreeSet<String>,
    has_zero: bool,
    has_fraction: bool,
}

impl Values {
    pub fn add<'a>(&mut self, cells: impl Iterator<Item = Cell<'a>>) {
        for cell in cells.filter(|it| !it.says_missing() && !it.number().is_some_and(f64::is_nan)) {
            let number = cell.number();
            self.has_zero |= number == Some(0.0);
            self.has_fraction |= number.is_some_and(|it| it.is_finite() && it.fract() != 0.0);
            match number {
                _ if !self.are_few() => continue,
                // Adding zero takes the sign off a zero.
                Some(number) => self.numbers.insert((number + 0.0).to_string()),
                None => self.words.insert(cell.text().to_lowercase()),
            };
        }
    }

    pub fn join(&mut self, others: Self) {
        self.add(others.all().map(|it| Cell::Text(it)));
        self.has_zero |= others.has_zero;
        self.has_fraction |= others.has_fraction;
    }

    /// Whether they may be scores, under that `name`, whose zeros are negatives. Counts and years are whole numbers too.
    pub fn are_like_scores(&self, name: &str) -> bool {
        self.has_zero && (self.has_fraction || SCORES.iter().any(|it| name.to_lowercase().contains(it)))
    }

    /// All of them, for a message, if they may be labels that mark some negatives.
    pub fn like_labels(&self) -> Option<String> {
        let denies = |text: &String| {
            outcome(Cell::Text(text)) == Some(false) || DENIALS.iter().any(|it| text.starts_with(it))
        };
        (self.are_few() && self.all().any(denies))
            .then(|| Vec::from_iter(self.all().map(|it| format!("{it:?}"))).join(", "))
    }

    fn are_few(&self) -> bool {
        self.numbers.len().max(self.words.len()) <= MOST_OUTCOMES
    }

    fn all(&self) -> impl Iterator<Item = &String> {
        self.numbers.iter().chain(&self.words)
    }
}
