//! The backup as a witness of how far its run has got.
//!
//! Disks and folders that come back from old images look just like the latest. The backup lies elsewhere, and so can
//! show that they are not. It may lag, and so never shows that they are.

use anyhow::{Result, ensure};
use stratum_base::timeouts::PROMPT;
use stratum_cluster::assignment::Subject;
use stratum_cluster::disk::store_at;
use stratum_cluster::process::within;
use stratum_cluster::run_folder::RunFolder;
use stratum_protocol::{Epoch, REDO};

use super::{Backup, Owner};
use crate::last_recorded;

/// The newest epoch that `writer` has put into the backup at `location`, unless the run of `subject` has gone back
/// from there with the user's leave. It reads only a few small files.
pub fn newest_of(location: &str, writer: &str, subject: &Subject) -> Result<Option<Epoch>> {
    let mut backup = Backup::unlisted(location)?;
    backup.owner = Owner::read(&backup.files)?;
    ensure!(backup.owner.as_ref().is_some_and(|it| it.writer == writer), "the run's backup is not there");
    let passed_over = subject.restored.as_ref().map_or(0, |it| it.newest);
    let mut later = backup.list_copies()?.into_iter().rev().take_while(|id| id.0 > passed_over);
    Ok(later.find(|&id| backup.read_manifest(id).is_ok()).map(|id| id.0))
}

/// Says so if the backup at `location` shows that `folder`, which should have all of its run, is an old copy.
pub fn shows_outdated(location: &str, folder: &RunFolder) -> Option<String> {
    let (location, folder) = (location.to_owned(), folder.clone());
    within(PROMPT, move || {
        let (id, subject) = (folder.run_id().ok()??, folder.subject().ok()??);
        // The backup is read first, so a run that goes on meanwhile is never behind it.
        let newest = newest_of(&location, &id.writer, &subject).ok()??;
        let announced = folder.announced().ok().filter(|&it| it < newest)?;
        let mut stores = folder.stores().into_iter().map(|(_, path)| store_at(path));
        stores.all(|store| last_recorded(&store, announced, false).0 < newest).then(|| {
            format!(
                "{} is older than its backup, which has epoch {newest}. Put the run's latest folder in its place, or \
                 go on from the backup with `stratum train {REDO}`",
                folder.0.display()
            )
        })
    })?
}
