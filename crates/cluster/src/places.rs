//! The proof that a path or an address in a run's folder is of the user's own choosing.
//!
//! Anybody may have made that folder, for any path that it may be unpacked at. So `stratum train` notes the places that
//! its job file names in two ways that the folder's author cannot forge:
//!
//! - in the user's home, which holds for any copy of the run and for its backup;
//! - in the folder, salted with what the kernel gave a new file there, which holds where the home does not last.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use sha2::{Digest, Sha256};
use stratum_base::{is_url, private};

use crate::run_folder::{RunFolder, open_own};

/// The key of the job's dataset.
pub const DATASET: &str = "dataset";
/// That of its backup.
pub const BACKUP: &str = "training.backup";

const SALTED_NOTES: &str = ".places";
const SALT: &str = ".places-salt";

/// Stands for one value of one setting.
pub struct Note(String);

impl Note {
    /// That of `key = value`.
    pub fn of(key: &str, value: &impl Serialize) -> Self {
        Self(digest(&(key, value)))
    }

    /// Whether the user has trained a job with it, on this account or in this very `folder`.
    pub fn is_known(&self, folder: &RunFolder) -> bool {
        let is_at_home =
            |notes: PathBuf| notes.join(&self.0).exists() && private::check_owner(&notes).is_ok();
        let is_in_folder = |salted: String| matches!(folder.read::<BTreeSet<String>>(SALTED_NOTES), Ok(Some(all)) if all.contains(&salted));
        home_of_notes().is_some_and(is_at_home) || self.salted(folder).is_some_and(is_in_folder)
    }

    /// No archive or copy can choose a file's inode, or the time at which that last changed. A file system that does not
    /// keep that time gives the one of the last write instead, which can be chosen.
    fn salted(&self, folder: &RunFolder) -> Option<String> {
        private::check_owner(&folder.0).and(private::check_not_planted(&folder.path(SALTED_NOTES))).ok()?;
        let salt = folder.path(SALT).symlink_metadata().ok()?;
        let salt = Some(salt).filter(|it| it.is_file() && it.nlink() == 1 && it.ctime() != it.mtime())?;
        Some(digest(&(
            &self.0,
            folder.0.canonicalize().ok()?.as_os_str(),
            salt.ino(),
            salt.ctime(),
            salt.ctime_nsec(),
        )))
    }
}

/// Whether the `location` that `folder` gives for `key` may be read. A path may, since nobody hears of that.
pub fn may_read(key: &str, location: &str, folder: &RunFolder) -> bool {
    !is_url(location) || Note::of(key, &location).is_known(folder)
}

/// Keeps the `notes` of a job that the user trains in `folder`. A failure only makes later commands warier.
pub fn remember(notes: &[Note], folder: &RunFolder) {
    if notes.is_empty() {
        return;
    }
    if let Some(home) = home_of_notes().filter(|it| private::create(it).is_ok()) {
        notes.iter().for_each(|note| _ = std::fs::write(home.join(&note.0), ""));
    }
    if notes[0].salted(folder).is_none() {
        _ = folder.replace(SALT, &[]);
        _ = open_own(&folder.path(SALT), File::options().write(true))
            .and_then(|it| it.set_modified(SystemTime::now() - Duration::from_secs(60)));
    }
    let mut all: BTreeSet<String> = folder.read(SALTED_NOTES).ok().flatten().unwrap_or_default();
    all.extend(notes.iter().filter_map(|note| note.salted(folder)));
    _ = folder.write(SALTED_NOTES, &all);
}

fn home_of_notes() -> Option<PathBuf> {
    in_state_home("places")
}

/// The folder `name` among those that Stratum has in the user's home.
pub fn in_state_home(name: &str) -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let mut states = named.into_iter().chain(std::env::home_dir().map(|home| home.join(".local/state")));
    Some(states.find(|it| it.is_absolute())?.join("stratum").join(name))
}

/// Stands for `value` in a note, or in its name.
pub fn digest(value: &impl Serialize) -> String {
    format!("{:x}", Sha256::digest(serde_json::to_vec(value).unwrap_or_default()))
}
