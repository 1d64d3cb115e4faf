//! The modes of all that Stratum makes, and folders that other users of a machine can neither read nor have prepared.
//!
//! Scratch folders have predictable names in places where anyone may write, such as `/var/tmp`. Whoever makes one
//! first owns it, and can then read or replace all that is put there. So owners are checked, not only modes.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::BadInput;

const OWNER_ONLY: u32 = 0o700;
const WRITABLE_BY_ALL: u32 = 0o002;
const WRITABLE_BY_OTHERS: u32 = 0o022;
const ROOT: u32 = 0;
/// As in Linux.
const MOST_LINKS: u32 = 40;

/// Who may read something that Stratum makes. `docs/security.md` says which is for what.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// This user alone.
    Owner,
    /// Whoever the umask allows, for results that the user has named.
    Umask,
}

impl Access {
    /// The mode to create a file with.
    pub fn file_mode(self) -> u32 {
        self.folder_mode() & 0o666
    }

    /// The mode to create a folder with.
    pub fn folder_mode(self) -> u32 {
        match self {
            Self::Owner => OWNER_ONLY,
            Self::Umask => 0o777,
        }
    }

    /// Creates one folder, inside one that has been [adopted](Self::adopt).
    pub fn create_inner(self, folder: &Path) -> io::Result<()> {
        DirBuilder::new().mode(self.folder_mode()).create(folder)
    }

    /// Takes a folder to write in, and creates it and any missing parents. One that exists keeps its mode.
    ///
    /// It fails with `PermissionDenied` and a [`BadInput`] inside if [`check_owner`] does.
    pub fn adopt(self, folder: &Path) -> io::Result<()> {
        let denied = |refusal| io::Error::new(ErrorKind::PermissionDenied, refusal);
        // Before, so that nothing is made in a stranger's folder; and after, in case one was faster.
        check_owner(folder).map_err(denied)?;
        DirBuilder::new().recursive(true).mode(self.folder_mode()).create(folder)?;
        check_owner(folder).map_err(denied)
    }
}

/// What the umask leaves of `mode` for a new file in `folder`. A draft, which is private, gets that once it is whole.
pub fn masked(mode: u32, folder: &Path) -> io::Result<Permissions> {
    Ok(draft_with(mode, folder)?.as_file().metadata()?.permissions())
}

/// A private file with a random name in `folder`, which goes when it is dropped.
pub fn draft_in(folder: &Path) -> io::Result<tempfile::NamedTempFile> {
    draft_with(Access::Owner.file_mode(), folder)
}

fn draft_with(mode: u32, folder: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::Builder::new()
        .prefix(".stratum-draft-")
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(folder)
}

/// [Adopts](Access::adopt) a folder for this user alone. One that exists is closed to others.
pub fn create(folder: &Path) -> io::Result<()> {
    Access::Owner.adopt(folder)?;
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

/// Opens a file, unless a step of the way to it is something that another user has put where others may write.
///
/// Each step is opened from the one before and then checked, so nothing can be swapped in between.
pub fn open_not_planted(path: &Path) -> io::Result<File> {
    let mut left = Vec::from_iter(std::path::absolute(path)?.iter().rev().map(OsStr::to_owned));
    let (mut here, mut links) = (open_step(rustix::fs::CWD, "/".as_ref(), OFlags::PATH)?, 0);
    while let Some(name) = left.pop() {
        // Only asking for a folder sets off an automount.
        let flags = if left.is_empty() { OFlags::NONBLOCK } else { OFlags::PATH | OFlags::DIRECTORY };
        let step = open_step(&here, &name, flags).or_else(|_| open_step(&here, &name, OFlags::PATH))?;
        let (found, parent) = (step.metadata()?, here.metadata()?);
        let is_planted =
            is_foreign(&found) && found.uid() != parent.uid() && parent.mode() & WRITABLE_BY_OTHERS != 0;
        if is_planted && name != ".." {
            return Err(io::Error::new(ErrorKind::PermissionDenied, refusal(name.as_ref(), &found)));
        }
        if !found.is_symlink() {
            here = step;
        } else if links < MOST_LINKS {
            links += 1;
            left.extend(target_of(&step)?.iter().rev().map(OsStr::to_owned));
        } else {
            return Err(Errno::LOOP.into());
        }
    }
    Ok(here)
}

/// Where a write to `path` should go. If it is a link, that is followed only while it is the user's own, or of the
/// owner of its folder.
pub fn follow_own_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = PathBuf::from_iter(std::path::absolute(path)?.components());
    for _ in 0..MOST_LINKS {
        let Ok(link) = open_step(rustix::fs::CWD, path.as_ref(), OFlags::PATH) else { return Ok(path) };
        let (found, folder) = (link.metadata()?, path.with_file_name(""));
        if !found.is_symlink() {
            return Ok(path);
        }
        if is_foreign(&found) && found.uid() != fs::metadata(&folder)?.uid() {
            return Err(io::Error::new(ErrorKind::PermissionDenied, refusal(&path, &found)));
        }
        path = PathBuf::from_iter(folder.join(target_of(&link)?).components());
    }
    Err(Errno::LOOP.into())
}

/// Opens a folder that is no link, is this user's, and in which nobody else may write from now on.
///
/// The path that comes with it leads to that very folder for as long as it is open, whatever is renamed.
pub fn open_own(folder: &Path) -> io::Result<(File, PathBuf)> {
    let opened = open_step(rustix::fs::CWD, folder.as_ref(), OFlags::DIRECTORY)?;
    let pinned = PathBuf::from(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&opened)));
    let found = opened.metadata()?;
    if is_foreign(&found) && !gives_our_files_to(&pinned, found.uid()) {
        return Err(io::Error::new(ErrorKind::PermissionDenied, refusal(folder, &found)));
    }
    if found.mode() & WRITABLE_BY_OTHERS != 0 {
        // A file system without modes refuses this, and has no other users either.
        let _ = opened.set_permissions(Permissions::from_mode(found.mode() & !WRITABLE_BY_OTHERS));
    }
    Ok((opened, pinned))
}

fn open_step(from: impl std::os::fd::AsFd, name: &OsStr, flags: OFlags) -> io::Result<File> {
    Ok(rustix::fs::openat(from, name, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn target_of(link: &File) -> io::Result<PathBuf> {
    Ok(OsStr::from_bytes(rustix::fs::readlinkat(link, "", Vec::new())?.as_bytes()).into())
}

/// Whether another user may write to it.
pub fn is_open_to_others(found: &Metadata) -> bool {
    is_foreign(found) || found.mode() & WRITABLE_BY_OTHERS != 0
}

/// Whether another user may write to a file of `folder` and leave its times as they were, as a mapping does on tmpfs.
pub fn hides_others_writes(folder: &Path) -> bool {
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    let hides = |file: PathBuf| {
        fs::metadata(&file).is_ok_and(|it| is_open_to_others(&it))
            && rustix::fs::statfs(&file).is_ok_and(|it| it.f_type == TMPFS)
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).any(hides)
}

/// Whether it belongs neither to this user nor to root.
pub fn is_foreign(found: &Metadata) -> bool {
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
