//! Opens the files that a user names, unless they are of a kind on which a reader would wait or read for ever.

use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags};

/// Fails if something other than a plain file is there.
///
/// Opening it without waiting would tell that too, but fails where a file server has lent the file to a client.
pub fn check_plain(path: &Path) -> io::Result<()> {
    match fs::metadata(path) {
        Ok(found) if !found.is_file() => Err(io::Error::other("it is no plain file")),
        _ => Ok(()),
    }
}

/// Whether it is a pipe, a socket or a device, or a link to one. To open that may take for ever.
pub fn is_special(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|found| !found.is_file() && !found.is_dir())
}

/// Opens a file that is read by position, or more than once.
pub fn open_plain(path: &Path) -> io::Result<File> {
    check_plain(path).and_then(|()| File::open(path))
}

/// All of such a file.
pub fn read_plain(path: &Path) -> io::Result<Vec<u8>> {
    check_plain(path).and_then(|()| fs::read(path))
}

/// Opens text that is read through once, which may come from a pipe or a terminal, or be `/dev/null`.
pub fn open_text(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    let found = file.metadata()?;
    let is_null = || fs::metadata("/dev/null").is_ok_and(|null| null.rdev() == found.rdev());
    let is_endless = found.file_type().is_char_device() && !file.is_terminal() && !is_null();
    if is_endless { Err(io::Error::other("it is a device")) } else { Ok(file) }
}

/// The same for text that another file names. Nobody may mean to write it, so a pipe without a writer is empty.
pub fn open_named_text(path: &Path) -> io::Result<File> {
    if !fs::metadata(path)?.file_type().is_fifo() {
        return open_text(path);
    }
    let pipe = rustix::fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    rustix::fs::fcntl_setfl(&pipe, OFlags::empty())?;
    Ok(pipe.into())
}
