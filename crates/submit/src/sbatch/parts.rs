//! Parts for a folder of the login machine, which a Slurm job's machines need not see.
//!
//! The login machine marks the folder. A job that does not find the mark writes into the run's folder, and the login
//! machine moves the parts from there.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use stratum_base::is_url;
use stratum_cluster::disk;
use stratum_cluster::parts::{INDEX, Index, UNFINISHED};
use stratum_cluster::run_folder::{RunFolder, SLURM};

use super::{key_of, lock_file, was_submitted};
use crate::parts::claim;

/// The mark, and the folder that stands in for `location`.
fn detour(location: &str, folder: &RunFolder) -> Result<(String, PathBuf)> {
    let mark = key_of(&location)?;
    Ok((mark.clone(), folder.path(SLURM).join(format!("{mark}.parts"))))
}

/// On the login machine, before it submits the job.
pub fn mark(location: &str, folder: &RunFolder) -> Result<()> {
    let (mark, staged) = detour(location, folder)?;
    claim(location, mark)?;
    Ok(disk::remove(&staged)?)
}

/// Where this command is to write the parts for `location`.
pub fn destination(location: &Path, folder: &RunFolder) -> Result<PathBuf> {
    let (name, found) =
        (location.to_string_lossy(), || std::fs::read_to_string(location.join(UNFINISHED[1])));
    let (mark, staged) = detour(&name, folder)?;
    if !was_submitted() || is_url(&name) || found().is_ok_and(|it| it == mark) {
        return Ok(location.into());
    }
    disk::remove(&staged)?;
    Ok(staged)
}

/// On the login machine, once the job has succeeded. Several commands may have followed it.
pub fn deliver(location: &str, folder: &RunFolder) -> Result<()> {
    let (mark, staged) = detour(location, folder)?;
    let turn = lock_file(folder, &format!("{mark}.lock"))?;
    turn.lock()?;
    if !staged.try_exists()? {
        return Ok(());
    }
    let index: Index = serde_json::from_slice(&std::fs::read(staged.join(INDEX))?)?;
    let (filling, _) = claim(location, mark)?;
    for (name, sha256) in &index.sha256 {
        let mut file = BufReader::with_capacity(1 << 20, File::open(staged.join(name))?);
        let copied = filling.write(name, |add| {
            while !file.fill_buf()?.is_empty() {
                add(file.buffer())?;
                file.consume(file.buffer().len());
            }
            Ok(())
        })?;
        ensure!(copied == *sha256, "{} is damaged; predict again", staged.join(name).display());
    }
    filling.finish(&index)?;
    Ok(disk::remove(&staged)?)
}
