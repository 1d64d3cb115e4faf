//! What a new dataset may take the place of, and what it keeps of that.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, XattrFlags};
use stratum_base::private::{self, Access};
use stratum_base::{BadInput, bad_input, input};

use crate::adjacency::{Direction, INDEX_FILE};
use crate::meta::{FORMAT, MANIFEST_FILE, Manifest};
use crate::names::{COLUMNS_FILE, LABEL_COLUMNS_FILE, NAME_FILES, NAME_LIST_FILE, NameList};
use crate::pairs::PAIRS_FILE;
use crate::summary::SUMMARY_FILE;
use crate::table::Table;

/// Counts the changes by which import makes another dataset of the same format from some source. A dataset's list of names
/// has it. Where such a change alters the graph or its names, import calls
/// [`differs_since`](crate::workspace::Workspace::differs_since). Any other is found by [`check_seal_stays`].
pub(crate) const REVISION: u64 = 2;

const GROUP_BITS: u32 = 0o070;
const ACL_ATTRIBUTES: [&str; 2] = ["system.posix_acl_access", "system.posix_acl_default"];

/// The names of all the files that a dataset may have.
pub fn dataset_file_names() -> impl Iterator<Item = &'static str> {
    [MANIFEST_FILE, INDEX_FILE, PAIRS_FILE, NAME_LIST_FILE, SUMMARY_FILE, crate::PART_DIGESTS_FILE]
        .into_iter()
        .chain([Direction::In, Direction::Out].map(Direction::file_name))
        .chain(Table::ALL.map(Table::file_name))
        .chain(NAME_FILES)
}

/// What is at `path`, unless nothing is. What cannot be read is never replaced.
fn unless_absent<T>(path: &Path, read: impl FnOnce(&Path) -> io::Result<T>) -> Result<Option<T>, BadInput> {
    match read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some).map_err(|error| {
            BadInput(format!("cannot read {}: {error}; name another folder", path.display()))
        }),
    }
}

/// Only a dataset or an empty folder is ever replaced. Whatever else a dataset's folder holds, such as a run,
/// would go with it.
pub(crate) fn check_replaceable(destination: &Path) -> Result<()> {
    let Some(found) = unless_absent(destination, |it| fs::metadata(it))? else { return Ok(()) };
    let list = |folder: &Path| fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>();
    let entries =
        if found.is_dir() { unless_absent(destination, list)?.unwrap_or_default() } else { Vec::new() };
    if !(is_dataset(destination)? || found.is_dir() && entries.is_empty()) {
        bad_input!("{} exists and is not a dataset; name a new folder, or remove it", destination.display());
    }
    let about = rustix::fs::statx(CWD, destination, AtFlags::empty(), StatxFlags::empty());
    if about.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
        bad_input!(
            "{} is a mount point, which no dataset can replace; name a folder within it",
            destination.display()
        );
    }
    let own = own_files(destination)?;
    if let Some(other) =
        entries.iter().find(|it| it.path().is_dir() || own.iter().all(|name| it.file_name() != *name))
    {
        bad_input!(
            "replacing the dataset would also remove {}; move that out of it, or name a new folder",
            other.path().display()
        );
    }
    Ok(())
}

/// Others save a `meta.json` and an `index.bin` too. So a dataset whose manifest is damaged must have all its tables.
fn is_dataset(folder: &Path) -> Result<bool> {
    let has = |name| folder.join(name).is_file();
    Ok(has(MANIFEST_FILE)
        && has(INDEX_FILE)
        && (json_in(folder, MANIFEST_FILE)?["index_checksum"].is_u64()
            || Table::ALL.map(Table::file_name).into_iter().all(has)))
}

/// A file of any version's dataset, or null if it is absent or damaged.
fn json_in(dataset: &Path, name: &str) -> Result<serde_json::Value> {
    let bytes = unless_absent(&dataset.join(name), input::read_plain)?.unwrap_or_default();
    Ok(serde_json::from_slice(&bytes).unwrap_or_default())
}

/// The files that a dataset was made with, as far as it is sound enough to say.
fn own_files(dataset: &Path) -> Result<Vec<&'static str>> {
    let manifest = unless_absent(&dataset.join(MANIFEST_FILE), input::read_plain)?;
    let (meta, list) =
        (manifest.and_then(|it| Manifest::parse(&it).ok()).map(|it| it.meta), name_list(dataset)?);
    let is_own = |name: &&str| match (&meta, &list) {
        (Some(meta), _) if *name == PAIRS_FILE => meta.pairs.is_some(),
        (Some(meta), _) if *name == Direction::Out.file_name() => !meta.symmetric,
        (Some(meta), Some(list)) if NAME_FILES.contains(name) && list.fingerprint == meta.fingerprint => {
            list.sha256.contains_key(*name)
        }
        _ => true,
    };
    Ok(dataset_file_names().filter(is_own).collect())
}

/// The [`REVISION`] that made a dataset.
pub(crate) fn revision_of(dataset: &Path) -> Result<u64> {
    Ok(json_in(dataset, NAME_LIST_FILE)?["revision"].as_u64().unwrap_or(0))
}

fn name_list(dataset: &Path) -> Result<Option<NameList>> {
    Ok(serde_json::from_value(json_in(dataset, NAME_LIST_FILE)?).ok())
}

/// Refuses to give an earlier revision's dataset another seal for the same graph and names, as a job may have pinned it.
pub(crate) fn check_seal_stays(dataset: &Path, successor: &Path) -> Result<()> {
    let (Some(mut old), Some(mut new)) = (name_list(dataset)?, name_list(successor)?) else { return Ok(()) };
    for list in [&mut old, &mut new] {
        list.sha256.retain(|name, _| name != COLUMNS_FILE && name != LABEL_COLUMNS_FILE);
    }
    if (old.fingerprint, old.sha256) == (new.fingerprint, new.sha256) && old.seal != new.seal {
        check_made_since(dataset, REVISION)?;
    }
    Ok(())
}

/// Refuses to replace a dataset of another format, or from before this [`REVISION`]. A run may need it, and this build
/// cannot make it again.
pub(crate) fn check_made_since(dataset: &Path, revision: u64) -> Result<()> {
    let manifest = json_in(dataset, MANIFEST_FILE)?;
    let made_by = revision_of(dataset)?;
    if manifest["format"]
        .as_u64()
        .is_some_and(|it| it != u64::from(FORMAT) || !(revision..=REVISION).contains(&made_by))
    {
        bad_input!(
            "another version of Stratum made the dataset at {}, and this one cannot make it again, so its runs could not \
             go on; name a new folder, or add --replace if no run needs it",
            dataset.display()
        );
    }
    Ok(())
}

/// Leaves the `new` dataset no more open to others than what it replaces. A folder of the user's own also passes on its
/// group and its ACL.
pub(crate) fn inherit_access(new: &Path, old: &Path) -> Result<()> {
    let Some(before) = unless_absent(old, |it| fs::metadata(it))? else { return Ok(()) };
    // A file system without modes refuses to set them, and has no other users either.
    let set_mode = |path: &Path, mode| _ = fs::set_permissions(path, Permissions::from_mode(mode));
    for entry in fs::read_dir(new)? {
        let entry = entry?;
        if let Ok(before) =
            fs::metadata(old.join(entry.file_name())).or_else(|_| fs::metadata(old.join(INDEX_FILE)))
        {
            set_mode(&entry.path(), entry.metadata()?.mode() & (before.mode() | Access::Owner.file_mode()));
        }
    }
    let mut mode = before.mode() | Access::Owner.folder_mode();
    if private::is_foreign(&before) {
        mode &= fs::metadata(new)?.mode();
    } else if chown(new, None, Some(before.gid())).is_err()
        || ACL_ATTRIBUTES.iter().any(|it| copy_attribute(it, old, new).is_err())
    {
        mode &= !GROUP_BITS;
    }
    set_mode(new, mode);
    Ok(())
}

fn copy_attribute(name: &str, from: &Path, to: &Path) -> rustix::io::Result<()> {
    let mut value = vec![0; 1 << 16];
    match rustix::fs::getxattr(from, name, &mut value[..]) {
        Ok(bytes) => rustix::fs::setxattr(to, name, &value[..bytes], XattrFlags::empty()),
        // It may have inherited one.
        Err(_) => rustix::fs::removexattr(to, name).or(Ok(())),
    }
}
