//! The backup as a witness of how far its run has got.
//!
//! Disks and folders that come back from old images look just like the latest. The backup lies elsewhere, and so can
//! show that they are not. It may lag, and so never shows that they are.

use std::os::unix::fs::MetadataExt;

use anyhow::{Result, ensure};
use stratum_base::timeouts::PROMPT;
use stratum_cluster::assignment::Subject;
use stratum_cluster::disk::{last_recorded, store_at};
use stratum_cluster::process::within;
use stratum_cluster::run_folder::RunFolder;
use stratum_cluster::verdicts::Verdicts;
use stratum_job::Job;
use stratum_protocol::{Epoch, REDO, Record};

use super::{Backup, Description, Owner, RUN};

/// The newest epoch that `writer` has put into the backup at `location`, unless the run of `subject` has gone back
/// from there with the user's leave. It reads only a few small files.
pub fn newest_of(location: &str, writer: &str, subject: &Subject) -> Result<Option<Epoch>> {
    let mut backup = Backup::unlisted(location)?;
    backup.owner = Owner::read(&backup.files)?;
    ensure!(backup.owner.as_ref().is_some_and(|it| it.writer == writer), "the run's backup is not there");
    backup.newest_for(subject)
}

impl Backup {
    fn newest_for(&self, subject: &Subject) -> Result<Option<Epoch>> {
        let passed_over = subject.restored.as_ref().map_or(0, |it| it.newest);
        let mut later = self.list_copies()?.into_iter().rev().take_while(|id| id.0 > passed_over);
        Ok(later.find(|&id| self.read_manifest(id).is_ok()).map(|id| id.0))
    }
}

/// Some records from `epoch` on, by the backup at `location`, if that is of the run in `folder` and soon answers.
pub fn records_in(location: &str, folder: &RunFolder, epoch: Epoch) -> Option<Vec<Record>> {
    let (location, folder) = (location.to_owned(), folder.clone());
    within(PROMPT, move || {
        let backup = Backup::open(&location).ok().filter(|it| it.require_open_to(&folder).is_ok())?;
        backup.records_from(epoch).ok()
    })?
}

/// What shows that a folder is behind its run.
pub struct Outdated {
    /// For the user.
    pub why: String,
    /// The marks on wrong epochs that the witness has.
    pub verdicts: Verdicts,
}

/// Says so if the backup at `location` shows that `folder`, which should have all of its run, is an old copy.
pub fn shows_outdated(location: &str, folder: &RunFolder) -> Option<Outdated> {
    let (location, folder) = (location.to_owned(), folder.clone());
    within(PROMPT, move || {
        let (id, subject) = (folder.run_id().ok()??, folder.subject().ok()??);
        let mut backup = Backup::unlisted(&location).ok()?;
        backup.owner = Owner::read(&backup.files).ok()?;
        // A restore into this very place has drawn a writer that an image from before does not know.
        let is_its = backup.owner.as_ref()?.writer == id.writer || backup.is_at_home(&id, &folder);
        // The backup is read first, so a run that goes on meanwhile is never behind it.
        let newest = is_its.then(|| backup.newest_for(&subject))?.ok()?;
        let described = backup.files.get_either::<Description>(&backup.twins(RUN)).if_good().ok().flatten();
        let verdicts = described.map(|it| it.assignment.verdicts).unwrap_or_default();
        let is_ahead = |&newest: &Epoch| {
            let mut stores = folder.stores().into_iter().map(|(_, path)| store_at(path));
            folder.announced().is_ok_and(|announced| {
                announced < newest && stores.all(|store| last_recorded(&store, announced, false).0 < newest)
            })
        };
        let proof = newest.filter(is_ahead).map(|newest| format!("has epoch {newest}")).or_else(|| {
            let own = folder.state().ok()?.verdicts(folder.assignment().ok()?.as_ref());
            Some(format!("marks epoch {} as wrong", verdicts.unknown_to(&own)?.epoch))
        })?;
        let why = format!(
            "{} is older than its backup, which {proof}. Put the run's latest folder in its place, or go on from the \
             backup with `stratum train {REDO}`",
            folder.0.display()
        );
        Some(Outdated { why, verdicts })
    })?
}

/// Whether the backup was last written from another folder that is still there, and of which or from which `folder` may
/// be a copy. Each of those is a run of its own, and an earlier release let both write.
///
/// A folder that has attached to the machines of `job` is no such twin, but has gone on with the same run.
pub fn is_of_a_twin(location: &str, folder: &RunFolder, job: &Job) -> bool {
    let (location, ours, job) = (location.to_owned(), folder.clone(), job.clone());
    let twin = move || {
        let mut backup = Backup::unlisted(&location).ok()?;
        backup.owner = Owner::read(&backup.files).ok()?;
        let described = backup.files.get_either::<Description>(&backup.twins(RUN)).if_good().ok()??;
        let theirs = RunFolder(described.assignment.subject.job.run);
        // Only a file that is put into a folder tells it from its snapshot, and neither of these need be ours.
        let [original, other] = [&job.run, &theirs.0].map(|it| it.metadata().ok().map(|it| it.ino()));
        let may_be_a_copy = (original == other && !ours.is_at(&job.run))
            || !job.cluster.launcher.outlives_the_command()
            || backup.is_of_earlier_release();
        Some(may_be_a_copy && theirs.is_a_run() && !ours.is_at(&theirs.0))
    };
    within(PROMPT, twin).flatten().unwrap_or(false)
}
