//! Tells whether a source is still as it was.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use stratum_base::{BadInput, bad_input};
use xxhash_rust::xxh3::Xxh3;

use crate::sorter::SOURCE_CHANGED;
use crate::source::unopened;

/// An OGB folder's files lie no deeper.
const DEPTH: u32 = 4;

/// A source at one moment.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SourceState {
    /// How it is to be read or drawn.
    pub recipe: String,
    /// Of each file or table. Whatever is opened later is held to these, so that no task records another's rows.
    pub versions: BTreeMap<PathBuf, String>,
    /// Of the files whose versions need not change with their content.
    hashes: Vec<u64>,
}

impl SourceState {
    pub fn new(recipe: &impl std::fmt::Debug) -> Self {
        Self { recipe: format!("{recipe:?}"), ..Self::default() }
    }

    /// That of each array that import may read. There is none if one is no plain file.
    ///
    /// A source whose disk is not mounted is refused here, since another state would end the work that is kept for it.
    pub fn of_arrays(source: &Path) -> Result<Option<Self>> {
        fs::metadata(source).map_err(|error| unopened(source.display(), &error))?;
        if fs::read_dir(source).is_ok_and(|mut it| it.next().is_none()) {
            bad_input!("{} is empty, and has no edge_index.npy; check the path", source.display());
        }
        let mut state = Self::default();
        Ok(state.add(source, DEPTH).map(|()| state))
    }

    fn add(&mut self, path: &Path, depth: u32) -> Option<()> {
        // What cannot be read is reported by whoever needs it.
        let Ok(found) = fs::metadata(path) else { return Some(()) };
        if !found.is_dir() {
            self.versions.insert(path.into(), version_of(&found));
            return found.is_file().then(|| self.watch_mapped_writes(path));
        }
        let mut entries = Vec::from_iter(fs::read_dir(path).ok()?.flatten().map(|entry| entry.file_name()));
        entries.retain(|it| {
            depth < DEPTH || it == "raw" || it == "split" || it.as_encoded_bytes().ends_with(b".npy")
        });
        entries.sort();
        entries.iter().filter(|_| depth > 0).try_for_each(|it| self.add(&path.join(it), depth - 1))
    }

    /// A write through a mapping changes a plain file's times only if its page was clean, and in tmpfs never.
    pub fn watch_mapped_writes(&mut self, path: &Path) {
        let Ok(file) = File::open(path) else { return };
        if rustix::fs::fstatfs(&file).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC) {
            self.hashes.extend(hash_of(file));
        } else {
            // A file system that cannot be written refuses this.
            _ = file.sync_data();
        }
    }
}

fn hash_of(file: File) -> io::Result<u64> {
    let (mut reader, mut hasher) = (BufReader::with_capacity(1 << 18, file), Xxh3::new());
    while !reader.fill_buf()?.is_empty() {
        hasher.update(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(hasher.digest())
}

/// A file's length and times.
pub(crate) fn version_of(file: &Metadata) -> String {
    format!("{:?}", (file.len(), file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()))
}

/// Refuses a source that is no longer as it was when its import began.
pub fn source_changed() -> BadInput {
    BadInput(format!("{SOURCE_CHANGED}; import it again once it is complete"))
}
