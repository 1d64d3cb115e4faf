//! Tells whether a source of arrays is still as it was, without reading it.

use std::fmt::Write;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// An OGB folder's files lie no deeper.
const DEPTH: u32 = 4;

/// The length and times of each file that import may read. Something that is no plain file has none.
pub(super) fn of_arrays(source: &Path) -> Option<String> {
    let mut stamp = String::new();
    add(source, DEPTH, &mut stamp).map(|()| stamp)
}

fn add(path: &Path, depth: u32, stamp: &mut String) -> Option<()> {
    // What cannot be read is reported by whoever needs it.
    let Ok(found) = fs::metadata(path) else { return Some(()) };
    if !found.is_dir() {
        let state = (found.len(), found.mtime(), found.mtime_nsec(), found.ctime(), found.ctime_nsec());
        return writeln!(stamp, "{path:?} {state:?}").ok().filter(|()| found.is_file());
    }
    let mut entries = Vec::from_iter(fs::read_dir(path).ok()?.flatten().map(|entry| entry.file_name()));
    entries.retain(|it| {
        depth < DEPTH || it == "raw" || it == "split" || it.as_encoded_bytes().ends_with(b".npy")
    });
    entries.sort();
    entries.iter().filter(|_| depth > 0).try_for_each(|it| add(&path.join(it), depth - 1, stamp))
}
