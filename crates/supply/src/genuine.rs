//! Holds a dataset's folder to its fingerprint before a command uses it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use stratum_base::{is_bucket, private, progress};
use stratum_graph::{Dataset, Stamp};

use crate::download::cache_folder;

/// A smaller dataset is read in a moment, so nothing is remembered of it.
const REMEMBERED_FROM_BYTES: u64 = 256 << 20;
/// A file's times are coarse, so a write that comes sooner than this after another may not change them.
const SETTLED_AFTER_SECONDS: i64 = 3;

/// Fails as [`Dataset::check_fingerprint`] does. A large dataset is read only if it has changed since it last passed.
///
/// A bucket is not checked, since no one machine reads all of it.
pub fn check_genuine(location: &str, go_on: &dyn Fn() -> Result<()>) -> Result<()> {
    if is_bucket(location) {
        return Ok(());
    }
    let dataset = Dataset::open(Path::new(location))?;
    let stamp = dataset.stamp()?;
    let marks = (stamp.bytes >= REMEMBERED_FROM_BYTES).then(|| cache_folder().join("genuine"));
    let mark = marks.and_then(|marks| mark_of(&stamp, &marks));
    progress::watched(|| check_unless_marked(&dataset, mark, go_on))
}

/// The file whose presence says that a dataset with this stamp has passed, if that can safely be kept.
fn mark_of(stamp: &Stamp, marks: &Path) -> Option<PathBuf> {
    let is_settled = UNIX_EPOCH.elapsed().ok()?.as_secs() as i64 >= stamp.changed_at + SETTLED_AFTER_SECONDS;
    let is_private =
        || [marks.parent(), Some(marks)].into_iter().flatten().all(|it| private::create(it).is_ok());
    (is_settled && is_private()).then(|| marks.join(&stamp.digest))
}

fn check_unless_marked(
    dataset: &Dataset,
    mark: Option<PathBuf>,
    go_on: &dyn Fn() -> Result<()>,
) -> Result<()> {
    if !mark.as_ref().is_some_and(|mark| mark.exists()) {
        dataset.check_fingerprint(go_on)?;
        // Without its mark the dataset is only read again.
        let _ = mark.map(File::create);
    }
    Ok(())
}
