//! One command at a time writes to a run's folder.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use stratum_base::timeouts::{POLL, PROMPT, SCHEDULER_POLL, STORE_SCAN};
use stratum_base::{input, warn};

use crate::held::hold;
use crate::process::background;
use crate::run_folder::{COLLECTING, EVENTS, LOCK, RunFolder, TRAINING, open_own};
use crate::slurm::dismiss_outlived;

/// Whether Slurm has started this command again, with no user at hand.
pub fn is_requeued() -> bool {
    std::env::var("SLURM_RESTART_COUNT").is_ok_and(|count| count != "0")
}

impl RunFolder {
    /// Creates the folder if need be, and becomes its only writer until the file is dropped.
    pub fn lock(&self) -> Result<File> {
        self.create()?;
        hold(&self.0).map_err(|error| self.unwritable(error))?;
        let file = self.open_lock(LOCK)?;
        let (started, mut patience) = (Instant::now(), PROMPT);
        let links = |found: std::io::Result<fs::Metadata>| found.ok().map(|it| it.nlink());
        let told = std::sync::Once::new();
        loop {
            if self.dismiss_collector() {
                patience = STORE_SCAN.min(started.elapsed() + PROMPT);
            }
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if started.elapsed() < patience => std::thread::sleep(POLL),
                // Nobody would start a requeued job again.
                Err(TryLockError::WouldBlock) if dismiss_outlived(self) || is_requeued() => {
                    let folder = self.0.display();
                    told.call_once(|| {
                        warn(format_args!("waiting for the run's earlier host to let go of {folder}"))
                    });
                    patience = started.elapsed() + SCHEDULER_POLL;
                }
                Err(TryLockError::WouldBlock) => {
                    bail!(
                        "another `stratum` command is already running {}; wait for it, or stop it first",
                        self.0.display()
                    )
                }
                // Its last holder was refused, and has removed it.
                Ok(()) if links(file.metadata()) != links(fs::metadata(self.path(LOCK))) => {
                    bail!("another `stratum` command has just given up {}; try again", self.0.display())
                }
                outcome => break outcome?,
            }
        }
        self.unshare_logs().map(|()| file)
    }

    /// Like [`Self::lock`], for a command that trains. A second lock says so, and how long the log was by then.
    pub fn lock_to_train(&self) -> Result<[File; 2]> {
        let lock = self.lock()?;
        let mut sign = self.open_lock(TRAINING)?;
        let logged_bytes = fs::metadata(self.path(EVENTS)).map_or(0, |log| log.len());
        // A full disk must not keep the command from following the run.
        let _ = write!(sign, "{logged_bytes:20}");
        sign.lock()?;
        Ok([lock, sign])
    }

    /// Like [`Self::lock`], for a command that no user has started. When any other wants the folder, `give_way` must
    /// end the process.
    pub fn lock_until_wanted(&self, give_way: impl FnOnce() + Send + 'static) -> Result<File> {
        self.check_is_ours()?;
        hold(&self.0)?;
        let (sign, lock) = (self.open_lock(COLLECTING)?, self.open_lock(LOCK)?);
        sign.try_lock().context("another command collects the run")?;
        sign.set_len(0)?;
        lock.try_lock().context("another command is running the run")?;
        let path = self.path(COLLECTING);
        background("give way", move || {
            // Only opening a file is sure to show what another host has done to it.
            while input::open_plain(&path)
                .ok()
                .and_then(|it| it.metadata().ok())
                .is_some_and(|it| it.len() == 0)
            {
                std::thread::sleep(POLL);
            }
            give_way();
            drop(sign);
        });
        Ok(lock)
    }

    /// Asks such a command to go, and returns whether there is one. A longer file needs no room on the disk.
    fn dismiss_collector(&self) -> bool {
        open_own(&self.path(COLLECTING), File::options().read(true).write(true)).is_ok_and(|sign| {
            matches!(sign.try_lock_shared(), Err(TryLockError::WouldBlock)) && sign.set_len(1).is_ok()
        })
    }

    fn open_lock(&self, name: &str) -> Result<File> {
        let opened = open_own(&self.path(name), File::options().write(true).create(true));
        Ok(opened.map_err(|error| self.unwritable(std::io::Error::other(format!("{name}: {error}"))))?)
    }

    /// While a command trains the run from here, how long the log was when it began.
    pub fn follower(&self) -> Option<u64> {
        let sign = input::open_plain(&self.path(TRAINING)).ok()?;
        let logged_bytes = || std::io::read_to_string(&sign).ok()?.trim().parse().ok();
        matches!(sign.try_lock_shared(), Err(TryLockError::WouldBlock)).then(|| logged_bytes().unwrap_or(0))
    }
}
