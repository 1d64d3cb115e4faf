//! The hidden folder in which a dataset is built. It takes the dataset's name only once it is whole.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{CWD, RenameFlags};
use stratum_base::private::{self, Access};
use stratum_base::{BadInput, bad_input};

use crate::meta::MANIFEST_FILE;
use crate::replace::{check_replaceable, dataset_file_names, inherit_access};

/// The file in the hidden folder that is locked. NFS shares the lock of a file among hosts, but not that of a folder.
const LOCK_FILE: &str = ".lock";
/// Where in the hidden folder a dataset is built.
pub(crate) const BUILT: &str = "new";
/// Where in the hidden folder a dataset waits while it has lost its name, and its successor has not yet taken it.
const SET_ASIDE: &str = "old";

/// The locked folder in which a dataset is built. Dropping it removes it.
///
/// Others may be able to write beside it. So it is opened once and checked, and from then on used only through that
/// handle. Even so, nothing is removed from it that an import would not have written.
pub(crate) struct Hidden {
    /// Leads to it by way of `_handle`.
    pub folder: PathBuf,
    pub name: PathBuf,
    pub destination: PathBuf,
    /// How many of the folders above it were made for it.
    new_parents: usize,
    lock: Option<File>,
    _handle: File,
}

impl Hidden {
    /// Its name, beside the destination.
    pub fn name_for(destination: &Path) -> Result<PathBuf> {
        let name = destination.file_name().context("it has no parent")?;
        Ok(destination.with_file_name(std::ffi::OsString::from_iter([
            ".".as_ref(),
            name,
            ".importing".as_ref(),
        ])))
    }

    /// Makes and locks it, and clears what a killed import left in it, but for its tasks' results.
    pub fn claim(destination: &Path) -> Result<Self> {
        let name = Self::name_for(destination)?;
        let parent = name.parent().context("it has no parent")?;
        let new_parents = parent.ancestors().take_while(|it| matches!(it.try_exists(), Ok(false))).count();
        if let Err(error) = fs::create_dir_all(parent)
            .map_err(io::Error::other)
            .and_then(|()| Access::Owner.create_inner(&name))
            && error.kind() != io::ErrorKind::AlreadyExists
        {
            let base = parent.display();
            bad_input!("cannot write in {base}: {error}; name a folder that you can write to");
        }
        let Ok((handle, folder)) = private::open_own(&name) else {
            bad_input!(
                "{} is in the way, and is no folder of your own; have it removed, or give the dataset another name",
                name.display()
            );
        };
        let lock = File::options()
            .append(true)
            .create(true)
            .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
            .open(folder.join(LOCK_FILE));
        let lock = lock.with_context(|| format!("cannot lock {}", name.display()))?;
        // An import that has just ended has removed the file.
        if matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock)) || lock.metadata()?.nlink() == 0 {
            bad_input!(
                "another import is writing {}; wait for it, or name another folder",
                destination.display()
            );
        }
        let hidden = Self {
            folder,
            name,
            destination: destination.into(),
            new_parents,
            lock: Some(lock),
            _handle: handle,
        };
        if let Err(error) = hidden.clear() {
            bad_input!("cannot clear {}: {error}; move what is yours out of it", hidden.name.display());
        }
        Ok(hidden)
    }

    /// Gives the files in [`BUILT`] the destination's name.
    pub fn publish(&self) -> Result<()> {
        let (output, destination) = (&self.folder.join(BUILT), &self.destination);
        for entry in fs::read_dir(output)? {
            File::open(entry?.path())?.sync_all()?;
        }
        File::open(output)?.sync_all()?;
        let parent = destination.parent().context("it has no parent")?;
        check_replaceable(destination)?;
        inherit_access(output, destination)?;
        if !destination.try_exists()? {
            fs::rename(output, destination)?;
        } else if rustix::fs::renameat_with(CWD, output, CWD, destination, RenameFlags::EXCHANGE).is_err() {
            exchange_in_steps(output, destination, &self.folder.join(SET_ASIDE))?;
        }
        Ok(File::open(parent)?.sync_all()?)
    }

    /// Gives a dataset that was set aside its name again, if nothing took its place, and removes the rest.
    pub fn clear(&self) -> io::Result<()> {
        let aside = self.folder.join(SET_ASIDE);
        if private::open_own(&aside).is_ok() && !self.destination.try_exists()? {
            fs::rename(&aside, &self.destination)?;
        }
        for entry in fs::read_dir(&self.folder)? {
            let (name, path, kind) = entry.and_then(|it| Ok((it.file_name(), it.path(), it.file_type()?)))?;
            let is_dataset = name == BUILT || name == SET_ASIDE;
            if is_dataset && kind.is_dir() {
                let files = fs::read_dir(&path)?.flatten();
                files
                    .filter(|it| dataset_file_names().any(|name| it.file_name() == name))
                    .try_for_each(|it| fs::remove_file(it.path()))?;
                fs::remove_dir(path)?;
            } else if is_dataset && kind.is_symlink() || name.as_encoded_bytes().starts_with(b".tmp") {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

impl Drop for Hidden {
    fn drop(&mut self) {
        // What cannot be removed now is removed by the next import to the same place.
        let _ = self.clear().and_then(|()| fs::remove_file(self.folder.join(LOCK_FILE)));
        // NFS keeps a file for as long as it is open.
        self.lock = None;
        let _ = self.name.ancestors().take(1 + self.new_parents).try_for_each(fs::remove_dir);
    }
}

/// Puts back a dataset that a killed import had set aside. Returns whether it is there now.
pub(crate) fn recover(dataset: &Path) -> bool {
    let Ok(dataset) = resolve(dataset) else { return false };
    if Hidden::name_for(&dataset).is_ok_and(|hidden| hidden.join(SET_ASIDE).exists()) {
        drop(Hidden::claim(&dataset));
    }
    dataset.join(MANIFEST_FILE).exists()
}

/// The folder that a user means. Another user's link must not have a dataset replaced that lies elsewhere.
pub(crate) fn resolve(given: &Path) -> Result<PathBuf> {
    let path = private::follow_own_links(given)
        .map_err(|error| BadInput(format!("cannot use {}: {error}", given.display())))?;
    Ok(if path.file_name().is_some() { path } else { fs::canonicalize(&path).unwrap_or(path) })
}

/// For file systems that cannot exchange two names at once, such as NFS. [`Hidden::clear`] undoes half of it.
fn exchange_in_steps(new: &Path, old: &Path, aside: &Path) -> io::Result<()> {
    [(old, aside), (new, old), (aside, new)].into_iter().try_for_each(|(from, to)| fs::rename(from, to))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::adjacency::INDEX_FILE;
    use crate::workspace::Workspace;

    fn import(destination: &Path, manifest: &str) -> Result<()> {
        Workspace::build(destination, &Options::default(), &|| Ok(None), |workspace| {
            anyhow::ensure!(!manifest.is_empty(), "the source is bad");
            for name in crate::table::Table::ALL.map(|it| it.file_name()).into_iter().chain([INDEX_FILE]) {
                workspace.create(name)?;
            }
            Ok(io::Write::write_all(&mut workspace.create(MANIFEST_FILE)?, manifest.as_bytes())?)
        })
    }

    #[test]
    fn a_dataset_that_is_being_replaced_never_lacks_its_name() -> Result<()> {
        let parent = tempfile::tempdir()?;
        let destination = parent.path().join("dataset");
        import(&destination, "first")?;
        std::thread::scope(|scope| {
            let imports = scope.spawn(|| (0..50).try_for_each(|_| import(&destination, "next")));
            while !imports.is_finished() {
                assert!(destination.exists());
            }
            imports.join().expect("it does not panic")
        })
    }

    #[test]
    fn a_dataset_that_a_killed_import_had_set_aside_is_put_back() -> Result<()> {
        let parent = tempfile::tempdir()?;
        let destination = parent.path().join("dataset");
        import(&destination, "first")?;
        let folder = Hidden::name_for(&destination)?;
        fs::create_dir(&folder)?;
        // With nothing new to rename, it stops after its first step.
        assert!(exchange_in_steps(&folder.join("new"), &destination, &folder.join(SET_ASIDE)).is_err());
        assert!(!destination.exists() && import(&destination, "").is_err());
        assert_eq!(fs::read_to_string(destination.join(MANIFEST_FILE))?, "first");
        Ok(())
    }
}
