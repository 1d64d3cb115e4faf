//! Keeps a copy of a run's folder apart from its original, and from an earlier run that it was copied onto.
//!
//! A copy has its original's credentials, and so the same stores on the machines. A folder that has only moved lacks
//! nothing that those have, and an old image that is put back in the run's place must catch up with them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stratum_base::bad_input;
use stratum_protocol::store::{LOG_FILE, Store};
use stratum_protocol::{Epoch, Record};

use crate::assignment::{ASSIGNMENT_FILE, Assignment, Subject};
use crate::disk::{Folder, last_recorded, replace_durably, store_at};
use crate::events::LogState;
use crate::run_folder::{CREDENTIALS, EVENTS, RunFolder};

/// The record of `epoch`, or of the later one that has skipped it.
fn record_in(store: &Path, epoch: Epoch) -> Option<Record> {
    store_at(store).records_from(epoch).ok()?.into_iter().next().filter(|it| it.first_epoch() <= epoch)
}

impl RunFolder {
    /// Whether `path` leads to this very folder.
    ///
    /// One folder that is mounted twice may have two devices and one inode. So has a snapshot, but it sees no new file.
    pub fn is_at(&self, path: &Path) -> bool {
        let (Ok(one), Ok(other)) = (self.0.metadata(), path.metadata()) else { return false };
        let sees_a_probe = || {
            let Ok(probe) = tempfile::NamedTempFile::with_prefix_in(".probe-", &self.0) else { return true };
            probe.path().file_name().is_some_and(|name| path.join(name).exists())
        };
        one.ino() == other.ino() && (one.dev() == other.dev() || sees_a_probe())
    }

    /// Gives it its own copy of each file that grows in place, if it shares that with another folder, as after `cp -al`.
    pub(crate) fn unshare_logs(&self) -> Result<()> {
        let commit_logs = self.stores().into_iter().map(|(_, store)| store.join(LOG_FILE));
        let is_shared =
            |path: &PathBuf| path.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() > 1);
        commit_logs.chain([self.path(EVENTS)]).filter(is_shared).try_for_each(|path| {
            replace_durably(&path, |draft| Ok(std::fs::copy(&path, draft).map(drop)?)).with_context(|| {
                format!("{} is a hard link, and cannot be replaced by a copy", path.display())
            })
        })
    }

    /// Fails if another job's epochs lie beyond the end of the run's `log`. They would pass for its latest.
    ///
    /// A later build may call the same job otherwise, so that shows only while the run is at rest.
    pub fn check_is_one_run(&self, log: &LogState, subject: &Subject) -> Result<()> {
        let last = log.told.epoch;
        if log.ending.is_none() || last <= subject.inherited_epoch() || self.follower().is_some() {
            return Ok(());
        }
        let stores = Vec::from_iter(self.stores().into_iter().map(|(_, path)| store_at(path)));
        let job_of = |store: &Store<Folder>, epoch| store.manifest(epoch).ok()?.job;
        for store in &stores {
            let epochs = store.epochs();
            let later = epochs.range(last + 1..).rev().find(|&&it| store.label_of(it).is_some());
            if let Some((epoch, job)) = later.and_then(|&it| Some((it, job_of(store, it)?)))
                && stores.iter().filter_map(|it| job_of(it, last)).any(|own| own != job)
            {
                bad_input!(
                    "the run in {} ends at epoch {last}, and {} has an epoch {epoch} of another job, as if one run had \
                     been copied onto another. Copy the run again, into an empty folder",
                    self.0.display(),
                    store.0.root.display()
                );
            }
        }
        Ok(())
    }

    /// Whether `assignment` was issued from a folder in another place.
    pub fn is_elsewhere_than(&self, assignment: &Assignment) -> bool {
        let theirs = &assignment.subject.job.run;
        *theirs != self.0 && theirs.canonicalize().ok() != self.0.canonicalize().ok()
    }

    /// For a folder that should have all of its run: fails if machines, whose assignment is `theirs`, have gone on to a
    /// `latest` epoch for another folder. Their `record` of it would decide which epochs count.
    pub fn check_is_not_overtaken(
        &self,
        theirs: &Assignment,
        latest: impl FnOnce() -> Epoch,
        record: impl FnOnce(Epoch) -> Option<Record>,
    ) -> Result<()> {
        if !self.is_elsewhere_than(theirs) {
            return Ok(());
        }
        let (latest, announced, stores) = (latest(), self.announced()?, self.stores());
        let own = match latest <= announced {
            true => announced,
            false => stores.iter().fold(announced, |own, (_, it)| last_recorded(&store_at(it), own, false).0),
        };
        // A job has one history, but each folder may have got there saving and keeping other epochs.
        let has_parted = |theirs: Record| {
            let mut ours = stores.iter().filter_map(|(_, store)| record_in(store, latest)).peekable();
            ours.peek().is_some()
                && ours.all(|it| (it.skipped, it.keeping()) != (theirs.skipped, theirs.keeping()))
        };
        if own < latest || record(latest).is_some_and(has_parted) {
            bad_input!(
                "{} has its run up to epoch {own}, and would give its epochs up for those of {other}, which has gone on to \
                 epoch {latest} with the same credentials. Remove {} to make it a run of its own. If it is to take that \
                 folder's place and its epochs, move it to {other}",
                self.0.display(),
                self.path(CREDENTIALS).display(),
                other = theirs.subject.job.run.display(),
            );
        }
        Ok(())
    }

    /// The same for a machine's `store`, before that is merged with its mirror in this folder.
    pub fn check_may_mirror(&self, store: &Path) -> Result<()> {
        let Ok(theirs) = store_at(store).load::<Assignment>(ASSIGNMENT_FILE) else { return Ok(()) };
        let latest = || last_recorded(&store_at(store), 0, false).0;
        self.check_is_not_overtaken(&theirs, latest, |epoch| record_in(store, epoch))
    }
}
