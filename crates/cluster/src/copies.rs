//! Keeps a copy of a run's folder apart from its original, and from an earlier run that it was copied onto.
//!
//! A copy has its original's credentials, and so the same stores on the machines. A folder that has only moved lacks
//! nothing that those have, and an old image that is put back in the run's place must catch up with them.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use stratum_base::bad_input;
use stratum_base::progress::unless_hung;
use stratum_base::timeouts::PROMPT;
use stratum_protocol::store::{LOG_FILE, Manifest, Store};
use stratum_protocol::{Epoch, Record};

use crate::assignment::{ASSIGNMENT_FILE, Assignment, Subject};
use crate::disk::{Folder, last_recorded, replace_durably, store_at};
use crate::events::LogState;
use crate::process::background;
use crate::run_folder::{CREDENTIALS, EVENTS, REFERENCE_MACHINE, RunFolder};

/// The record of `epoch`, or of the later one that has skipped it.
fn record_in(store: &Path, epoch: Epoch) -> Option<Record> {
    store_at(store).records_from(epoch).ok()?.into_iter().next().filter(|it| it.first_epoch() <= epoch)
}

fn newest_committed(store: &Store<Folder>) -> Option<Epoch> {
    store.epochs().into_iter().rev().find(|&it| store.label_of(it).is_some())
}

/// What tells a run's epochs from another's.
struct Judge {
    stores: Vec<Store<Folder>>,
    lineage: Option<String>,
    /// What this build calls the job.
    job: String,
    inherited: Epoch,
    last_logged: Epoch,
    has_ended: bool,
    /// How many epochs the job has.
    epochs: Epoch,
}

impl Judge {
    /// The newest committed epoch in `store`, if that is not the run's.
    fn foreign_epoch(&self, store: &Store<Folder>) -> Option<Epoch> {
        let epoch = newest_committed(store)?;
        let copy = store.manifest(epoch).ok()?;
        let is_foreign = match copy.lineage.as_ref().zip(self.lineage.as_ref()) {
            Some((theirs, ours)) => theirs != ours && (epoch > self.inherited || self.is_contradicted(&copy)),
            // No run of the folder's job can have saved that, whatever the epoch calls its own.
            None if self.has_ended && epoch > self.last_logged.max(self.epochs) => true,
            None => {
                copy.job.as_ref().is_some_and(|job| *job != self.job)
                    && (self.is_contradicted(&copy) || self.follows_another_job(&copy))
            }
        };
        is_foreign.then_some(epoch)
    }

    /// Whether any store has recorded other weights for its epoch.
    fn is_contradicted(&self, copy: &Manifest) -> bool {
        let mut records = self.stores.iter().filter_map(|it| record_in(&it.0.root, copy.epoch));
        records.any(|it| it.epoch == copy.epoch && it.weights_sha256 != copy.weights_sha256)
    }

    /// For a `copy` of an earlier release, which names no lineage: whether it lies beyond the log, and names another job
    /// than the log's last epoch. An upgrade does that too, but not after the log's end or this build's own epochs.
    fn follows_another_job(&self, copy: &Manifest) -> bool {
        let mut last = self.stores.iter().filter_map(|it| it.manifest(self.last_logged).ok()?.job);
        (self.inherited + 1..copy.epoch).contains(&self.last_logged)
            && last.any(|job| Some(&job) != copy.job.as_ref() && (self.has_ended || job == self.job))
    }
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

    /// Fails if the folder has a reference's results together with any others. A reference has no lineage to judge by.
    ///
    /// It has the only store, and records each epoch before it commits the copy. So a later copy is not its own.
    pub fn check_is_one_reference(&self, log: &LogState) -> Result<()> {
        let store = store_at(self.machine(REFERENCE_MACHINE));
        if self.follower().is_some() || !self.machines().contains(&REFERENCE_MACHINE.into()) {
            return Ok(());
        }
        let is_unrecorded =
            |epoch| store.records_from(epoch).is_err_and(|error| error.kind() == ErrorKind::NotFound);
        if self.stores().iter().any(|(_, path)| *path != store.0.root && path.exists())
            || newest_committed(&store).is_some_and(|it| it > log.told.epoch && is_unrecorded(it))
        {
            bad_input!(
                "{} has a reference's epochs and those of another job, as if one had been copied onto the other. Copy \
                 it again, into an empty folder",
                self.0.display()
            );
        }
        Ok(())
    }

    /// Fails if a store's newest epoch is another run's. It could pass for the latest, or for the run's own of that number.
    ///
    /// Where it is the run's own, so is the store's commit log, and older copies are held to that.
    pub fn check_is_one_run(&self, log: &LogState, subject: &Subject) -> Result<()> {
        // That command has checked, and a disk that hangs must hide none of its stalls.
        if self.follower().is_some() {
            return Ok(());
        }
        let judge = Arc::new(Judge {
            stores: self.stores().into_iter().map(|(_, path)| store_at(path)).collect(),
            lineage: subject.lineage.name(),
            job: subject.job_id(),
            inherited: subject.inherited_epoch(),
            last_logged: log.told.epoch,
            has_ended: log.ending.is_some(),
            epochs: subject.job.training.epochs,
        });
        let looks = Vec::from_iter(judge.stores.iter().cloned().map(|store| {
            let judge = judge.clone();
            let look = move || Some((judge.foreign_epoch(&store)?, store.0.root));
            background("copies", move || unless_hung(PROMPT, look))
        }));
        if let Some((epoch, store)) = looks.into_iter().find_map(|look| look.join().ok()?.ok()?) {
            bad_input!(
                "{} has an epoch {epoch} of another job than the run in {}, as if one run had been copied onto another. \
                 Copy the run again, into an empty folder",
                store.display(),
                self.0.display()
            );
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
