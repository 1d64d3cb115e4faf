//! Keeping hold of a run's folder, whose path may come to name another run while a process is suspended.
//!
//! A lock on the folder is the whole process's, and so is this hold.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};

use stratum_base::lock;
use stratum_base::timeouts::KNOCK;

use crate::process::background;

/// None is ever closed, since a thread that was left behind may still have a path through it.
static HELD: Mutex<Vec<(PathBuf, File)>> = Mutex::new(Vec::new());

/// From now on, [`pinned`] paths in `folder` lead into the folder that has that name now.
pub fn hold(folder: &Path) -> io::Result<()> {
    File::open(folder).map(|opened| lock(&HELD).push((folder.into(), opened)))
}

/// What `path` meant when its folder was held. It is good for this process only.
pub fn pinned(path: &Path) -> PathBuf {
    let within = |(folder, opened): &(PathBuf, File)| {
        Some(
            Path::new(&format!("/proc/self/fd/{}", opened.as_raw_fd())).join(path.strip_prefix(folder).ok()?),
        )
    };
    lock(&HELD).iter().rev().find_map(within).unwrap_or_else(|| path.into())
}

/// Ends the process once the held `folder` is no longer at its path, unless the result has been dropped.
pub fn exit_when_lost(folder: &Path) -> Sender<()> {
    let (folder, (guard, dropped)) = (folder.to_owned(), mpsc::channel());
    background("held", move || {
        let is_wanted = |patience| dropped.recv_timeout(patience) == Err(RecvTimeoutError::Timeout);
        while is_wanted(KNOCK) {
            if is_lost(&folder) && is_wanted(Default::default()) {
                _ = writeln!(
                    io::stderr(),
                    "error: {} has been moved or removed, so this command ends. If it was moved, name the new place \
                     as `run`, and `stratum train` goes on",
                    folder.display()
                );
                std::process::exit(1);
            }
        }
    });
    guard
}

fn is_lost(folder: &Path) -> bool {
    match [folder, &pinned(folder)].map(|path| fs::metadata(path).map(|it| (it.dev(), it.ino()))) {
        [Ok(named), Ok(held)] => named != held,
        [named, _] => named.is_err_and(|error| error.kind() == ErrorKind::NotFound),
    }
}

#[test]
fn a_command_writes_nothing_into_a_folder_that_has_taken_the_place_of_its_own() -> anyhow::Result<()> {
    use crate::disk::{self, store_at};
    use crate::events::{Event, Log};
    use crate::run_folder::{EVENTS, JOB, KEPT, PLAN, RunFolder};

    let scratch = tempfile::tempdir()?;
    let (folder, moved) = (RunFolder(scratch.path().join("run")), RunFolder(scratch.path().join("moved")));
    let (_lock, mut log) = (folder.lock()?, Log::open(&folder.path(EVENTS))?);
    assert!(!is_lost(&folder.0));
    fs::rename(&folder.0, &moved.0)?;
    fs::create_dir(&folder.0)?;
    fs::write(folder.path(PLAN), "another run's")?;
    assert!(is_lost(&folder.0));

    folder.write_durably(JOB, &1)?;
    folder.remove(PLAN)?;
    disk::create_private(&folder.path(KEPT))?;
    store_at(folder.path(KEPT)).keep_shard(1, b"shard", "sum")?;
    log.add(&Event::Stopped { epoch: 1 });
    log.flush()?;
    assert_eq!(Vec::from_iter(fs::read_dir(&folder.0)?.flatten().map(|it| it.file_name())), [PLAN]);
    assert_eq!(moved.read(JOB)?, Some(1));
    Ok(())
}
