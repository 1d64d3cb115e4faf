//! Opens the files that a user names, unless they are of a kind on which a reader would wait or read for ever.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};

/// Opens a file that is read by position, or more than once.
pub fn open_plain(path: &Path) -> io::Result<File> {
    // Without the flag, a pipe would be waited for before it could be refused.
    let file = File::from(rustix::fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?);
    if file.metadata()?.is_file() { Ok(file) } else { Err(io::Error::other("it is no plain file")) }
}

/// Opens text that is read through once, which may come from a pipe or a terminal.
pub fn open_text(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    let is_device = file.metadata()?.file_type().is_char_device() && !file.is_terminal();
    if is_device { Err(io::Error::other("it is a device")) } else { Ok(file) }
}
