//! Where the user's copies of buckets lie, and how commands share them without locks.
//!
//! | folder in the cache | holds | who uses it |
//! |---|---|---|
//! | `DIGEST.RANDOM` | a draft, which may have unchecked parts | the one command that named it |
//! | `DIGEST.idle` | a draft whose command has ended | the next command, by renaming it |
//! | `DIGEST` | a draft that has passed its check | all, who add only what its digests cover |
//!
//! A folder changes hands only by a rename, which is atomic on NFS too. See `journal/seals-and-drafts.md`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use stratum_base::{is_url, lock, private};
use stratum_graph::NAME_LIST_FILE;
use stratum_graph::partial::PartialCopy;
use tempfile::TempDir;

use crate::bucket::Bucket;

const IDLE: &str = "idle";
/// A killed command's draft looks like a live one's, so this is far longer than it takes to fill and check one.
const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);

/// This command's drafts, by the name that each gets once it has passed.
static DRAFTS: Mutex<BTreeMap<PathBuf, TempDir>> = Mutex::new(BTreeMap::new());
/// Where the file system keeps no modes, anybody may have written a copy. So each command tags its own with this.
static OWN_SECRET: LazyLock<[u8; 8]> = LazyLock::new(|| RandomState::new().hash_one("secret").to_le_bytes());

/// One dataset's place in the cache.
pub(crate) struct Entry {
    /// Of the dataset's description and its list of names, since datasets with one fingerprint may differ in both.
    digest: String,
    fingerprint: String,
    cache: PathBuf,
    /// The cache's owner, unless its file system cannot keep others out.
    owner: Option<u32>,
}

impl Entry {
    pub fn of(bucket: &Bucket) -> Result<Self> {
        let ((meta, digest), cache) = (bucket.meta()?, cache_folder());
        bucket.check_lengths(&meta)?;
        let mut digest = Sha256::new_with_prefix(digest);
        bucket.download(NAME_LIST_FILE, &mut digest)?;
        let digest = format!("{:x}", digest.finalize());
        private::create(&cache)
            .with_context(|| format!("cannot make {}; set XDG_CACHE_HOME", cache.display()))?;
        let owner = Some(cache.metadata()?).filter(is_private).map(|it| it.uid());
        Ok(Self { digest, fingerprint: meta.fingerprint, cache, owner })
    }

    /// The copy to read and fill. A command that has begun a draft keeps to it, whatever others publish meanwhile.
    pub fn copy(&self, bucket: &Bucket) -> Result<PartialCopy> {
        self.remove_abandoned();
        let begun = lock(&DRAFTS).get(&self.published()).map(|it| it.path().to_owned());
        let draft = match begun {
            Some(draft) => draft,
            None => match self.resume_published() {
                Some(copy) => return Ok(copy),
                None => self.take_draft().with_context(|| {
                    format!("cannot write to {}; set XDG_CACHE_HOME", self.cache.display())
                })?,
            },
        };
        let start = || PartialCopy::start(&draft, &self.fingerprint, self.secret(), bucket);
        let copy = self.resume(&draft).map_or_else(start, Ok)?;
        private::create(&draft)?;
        // Shows that it is not abandoned.
        let _ = File::open(&draft).and_then(|it| it.set_modified(SystemTime::now()));
        Ok(copy.audited())
    }

    /// Shares this command's draft, which has passed. If another was first, this one serves its command to the end.
    pub fn publish_draft(&self) {
        let (mut drafts, published) = (lock(&DRAFTS), self.published());
        let Some(draft) = drafts.get(&published).filter(|_| self.owner.is_some()) else { return };
        let rename = || fs::rename(draft, &published).is_ok();
        let replace_unusable = || self.resume_published().is_none() && remove(&published).is_ok() && rename();
        if rename() || replace_unusable() {
            drafts.remove(&published);
        }
    }

    /// Removes this command's draft, which has failed. Files that are open can still be read.
    pub fn discard_draft(&self) {
        lock(&DRAFTS).remove(&self.published());
    }

    fn published(&self) -> PathBuf {
        self.cache.join(&self.digest)
    }

    /// A private cache outlives runs, so there is no secret to keep apart from it. Its privacy guards it.
    fn secret(&self) -> &'static [u8] {
        if self.owner.is_some() { &[] } else { &*OWN_SECRET }
    }

    fn resume(&self, folder: &Path) -> Option<PartialCopy> {
        let is_usable = self.owner.is_none_or(|user| is_own(folder, user));
        is_usable.then(|| PartialCopy::resume(folder, &self.fingerprint, self.secret()).ok())?
    }

    fn resume_published(&self) -> Option<PartialCopy> {
        self.resume(&self.published()).filter(|copy| copy.digests().is_some()).map(PartialCopy::audited)
    }

    /// A new name for this command alone. It has the idle draft, if there is one, and else an empty folder.
    fn take_draft(&self) -> io::Result<PathBuf> {
        let draft = TempDir::with_prefix_in(format!("{}.", self.digest), &self.cache)?;
        let _ = fs::rename(self.published().with_extension(IDLE), &draft);
        Ok(lock(&DRAFTS).entry(self.published()).or_insert(draft).path().to_owned())
    }

    fn remove_abandoned(&self) {
        let prefix = format!("{}.", self.digest);
        for found in fs::read_dir(&self.cache).into_iter().flatten().flatten() {
            let unused_for = || found.metadata().ok()?.modified().ok()?.elapsed().ok();
            if found.file_name().to_string_lossy().starts_with(&prefix)
                && unused_for() > Some(ABANDONED_AFTER)
            {
                // It only takes room.
                let _ = remove(&found.path());
            }
        }
    }
}

/// Call this as a command ends. Each of its drafts is left for the next command if that may need it, and else removed.
pub fn release_drafts() {
    for (published, draft) in std::mem::take(&mut *lock(&DRAFTS)) {
        if !published.exists() {
            // This fails if there is an idle one already.
            let _ = fs::rename(&draft, published.with_extension(IDLE));
        }
    }
}

fn is_private(folder: &fs::Metadata) -> bool {
    folder.is_dir() && folder.mode() & 0o077 == 0
}

/// The cache is private now, but may not always have been. So a copy is used only if nobody else can have written it.
fn is_own(folder: &Path, user: u32) -> bool {
    let is_users = |it: fs::Metadata| it.uid() == user && !it.is_symlink();
    folder.symlink_metadata().is_ok_and(|it| is_private(&it) && is_users(it))
        // A temporary file may go while this looks.
        && fs::read_dir(folder).is_ok_and(|all| all.flatten().flat_map(|it| it.metadata()).all(is_users))
}

/// Removes a file or a folder, unless it is gone already.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    let remove =
        |found: fs::Metadata| if found.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    match path.symlink_metadata().and_then(remove) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

pub(crate) fn cache_folder() -> PathBuf {
    let default = || std::env::home_dir().unwrap_or_else(std::env::temp_dir).join(".cache");
    // XDG's specification has a value that is no valid path ignored.
    let chosen =
        std::env::var_os("XDG_CACHE_HOME").filter(|it| !it.is_empty() && !is_url(&it.to_string_lossy()));
    chosen.map_or_else(default, PathBuf::from).join("stratum")
}
