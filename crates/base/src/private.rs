//! Folders that other users of a machine can neither read nor have prepared.
//!
//! Scratch folders have predictable names in places where anyone may write, such as `/var/tmp`. Whoever makes one
//! first owns it, and can then read or replace all that is put there. So owners are checked, not only modes.

use std::fs::{self, DirBuilder, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use crate::BadInput;

const OWNER_ONLY: u32 = 0o700;
const WRITABLE_BY_ALL: u32 = 0o002;
const ROOT: u32 = 0;

/// Creates a folder, and any missing parents, for this user alone. One that exists is closed to others.
///
/// It fails with `PermissionDenied` and a [`BadInput`] inside if [`check_owner`] does.
pub fn create(folder: &Path) -> io::Result<()> {
    let denied = |refusal| io::Error::new(ErrorKind::PermissionDenied, refusal);
    // Before, so that nothing is made in a stranger's folder; and after, in case one was faster.
    check_owner(folder).map_err(denied)?;
    DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(folder)?;
    check_owner(folder).map_err(denied)?;
    if fs::metadata(folder)?.mode() & 0o077 != 0 {
        fs::set_permissions(folder, Permissions::from_mode(OWNER_ONLY))?;
    }
    Ok(())
}

/// Fails if `folder` is another user's, or if [`check_not_planted`] does. It need not exist.
pub fn check_owner(folder: &Path) -> Result<(), BadInput> {
    check_not_planted(folder)?;
    match fs::metadata(folder) {
        Ok(found) if is_foreign(&found) && !gives_our_files_to(folder, found.uid()) => {
            Err(refusal(folder, &found))
        }
        _ => Ok(()),
    }
}

/// Fails if the way to `path` leads through something that another user has put where anyone may write.
pub fn check_not_planted(path: &Path) -> Result<(), BadInput> {
    let path = std::path::absolute(path).unwrap_or(path.into());
    let resolved = path.ancestors().find_map(|step| step.canonicalize().ok());
    for step in path.ancestors().chain(resolved.iter().flat_map(|resolved| resolved.ancestors())) {
        let (Ok(found), Some(Ok(parent))) = (step.symlink_metadata(), step.parent().map(fs::metadata)) else {
            continue;
        };
        if is_foreign(&found) && found.uid() != parent.uid() && parent.mode() & WRITABLE_BY_ALL != 0 {
            return Err(refusal(step, &found));
        }
    }
    Ok(())
}

fn is_foreign(found: &Metadata) -> bool {
    ![ROOT, rustix::process::geteuid().as_raw()].contains(&found.uid())
}

/// Some network file systems record all of a user's files under another id.
fn gives_our_files_to(folder: &Path, owner: u32) -> bool {
    tempfile::tempfile_in(folder).and_then(|file| file.metadata()).is_ok_and(|made| made.uid() == owner)
}

fn refusal(path: &Path, found: &Metadata) -> BadInput {
    BadInput(format!(
        "{} belongs to another user (id {}), who could read or change what is kept there; name a folder of your own",
        path.display(),
        found.uid()
    ))
}
