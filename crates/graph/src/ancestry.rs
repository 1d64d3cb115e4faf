//! What a dataset that was imported `--like` another remembers of it: which vertices stayed, and under which numbers.
//!
//! So a run can go on from one that was trained on the older dataset, even when that has been removed.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;

use crate::Dataset;
use crate::names::{IDS_FILE, LIKE_FILE};

/// A dataset remembers the one that it is like, the one that this was like, and so on up to so many.
const MOST_ANCESTORS: usize = 8;

/// An older dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    /// Its fingerprint.
    pub fingerprint: String,
    /// The SHA-256 of its ids, if it has any.
    pub ids: Option<String>,
    /// Those of its vertices that are still there.
    pub kept: Kept,
}

/// Vertices of an older dataset with their numbers in a newer one, which are in the same order.
///
/// Each run of vertices is its first old number, its first new number, and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept(Vec<[u32; 3]>);

impl Kept {
    /// The first so many vertices, each under its own number.
    pub fn first(count: u32) -> Self {
        Self(vec![[0, 0, count]])
    }

    /// Adds vertices that come after all others.
    pub fn push(&mut self, old: u32, new: u32, count: u32) {
        match self.0.last_mut() {
            Some([was, is, length]) if (*was + *length, *is + *length) == (old, new) => *length += count,
            _ => self.0.push([old, new, count]),
        }
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|&[.., count]| u64::from(count)).sum()
    }

    /// Whether any has another number than it had.
    pub fn has_moved(&self) -> bool {
        self.0.iter().any(|[old, new, _]| old != new)
    }

    /// The old and the new number of each whose new number is in `range`.
    pub fn within(&self, range: Range<u32>) -> impl Iterator<Item = (u32, u32)> {
        let first = self.0.partition_point(|&[_, new, count]| new + count <= range.start);
        let runs = self.0[first..].iter().take_while(move |&&[_, new, _]| new < range.end);
        runs.flat_map(move |&[old, new, count]| {
            (new.max(range.start)..range.end.min(new + count)).map(move |at| (old + (at - new), at))
        })
    }

    /// Those that a `later` dataset has kept too, with their numbers there.
    fn then(&self, later: &Self) -> Self {
        let mut both = Self::default();
        for &[between, new, count] in &later.0 {
            self.within(between..between + count)
                .for_each(|(old, at)| both.push(old, new + (at - between), 1));
        }
        both
    }

    /// Whether both numbers ascend, and the new ones are below `vertices`.
    fn is_possible(&self, vertices: u64) -> bool {
        let ends = self.0.iter().try_fold([0u32; 2], |ends, &[old, new, count]| {
            (old >= ends[0] && new >= ends[1]).then_some([old.checked_add(count)?, new.checked_add(count)?])
        });
        ends.is_some_and(|[_, end]| u64::from(end) <= vertices)
    }
}

impl Dataset {
    /// The datasets that it is like, from the latest to the oldest.
    pub fn ancestors(&self) -> Result<Vec<Ancestor>> {
        let read = self.names(LIKE_FILE)?.map(serde_json::from_reader::<_, Vec<Ancestor>>).transpose();
        match read.map(Option::unwrap_or_default) {
            Ok(all) if all.iter().all(|it| it.kept.is_possible(self.meta().vertices)) => Ok(all),
            _ => {
                bad_input!("{} is damaged; import the dataset again", self.folder().join(LIKE_FILE).display())
            }
        }
    }

    /// The ancestors of a dataset that has `kept` some of this one's vertices.
    pub(crate) fn ancestors_of_heir(&self, kept: Kept) -> Result<Vec<Ancestor>> {
        let earlier = self.ancestors()?.into_iter().take(MOST_ANCESTORS - 1);
        let mut all = Vec::from_iter(earlier.map(|it| Ancestor { kept: it.kept.then(&kept), ..it }));
        let (fingerprint, ids) =
            (self.meta().fingerprint.clone(), self.name_digests()?.get(IDS_FILE).cloned());
        all.insert(0, Ancestor { fingerprint, ids, kept });
        Ok(all)
    }
}

#[test]
fn two_weeks_of_changes_add_up() {
    let (first, second) = (Kept(vec![[0, 0, 3], [5, 3, 4], [9, 9, 2]]), Kept(vec![[1, 0, 4], [6, 6, 4]]));
    assert_eq!(Vec::from_iter(first.within(2..5)), [(2, 2), (5, 3), (6, 4)]);
    assert_eq!(first.then(&second), Kept(vec![[1, 0, 2], [5, 2, 2], [8, 6, 1], [9, 9, 1]]));
    assert!(
        first.is_possible(11) && !first.is_possible(10) && !Kept(vec![[4, 0, 1], [3, 1, 1]]).is_possible(9)
    );
}
