//! Keeps a copy of a run's folder from the epochs that its original has gone on to, wherever that is by now.
//!
//! Both have the same credentials, and so the same stores on the machines. A folder that has only moved lacks nothing
//! that those have, and an old image that is put back in the run's place must catch up with them.

use std::path::Path;

use anyhow::Result;
use stratum_base::bad_input;
use stratum_protocol::Epoch;

use crate::assignment::{ASSIGNMENT_FILE, Assignment};
use crate::disk::store_at;
use crate::run_folder::{CREDENTIALS, RunFolder};

fn latest_in(store: &Path) -> Epoch {
    store_at(store).survey(0).commit_log.latest().map_or(0, |it| it.epoch)
}

impl RunFolder {
    /// Whether `assignment` was issued from a folder in another place.
    pub fn is_elsewhere_than(&self, assignment: &Assignment) -> bool {
        let theirs = &assignment.subject.job.run;
        *theirs != self.0 && theirs.canonicalize().ok() != self.0.canonicalize().ok()
    }

    /// For a folder that should have all of its run: fails if machines, whose assignment is `theirs`, have gone on to a
    /// `latest` epoch for another folder.
    pub fn check_is_not_overtaken(&self, theirs: &Assignment, latest: impl FnOnce() -> Epoch) -> Result<()> {
        if !self.is_elsewhere_than(theirs) {
            return Ok(());
        }
        let (latest, announced) = (latest(), self.announced()?);
        if latest <= announced {
            return Ok(());
        }
        let own = self.stores().iter().map(|(_, store)| latest_in(store)).fold(announced, Epoch::max);
        if own < latest {
            bad_input!(
                "{} has its run up to epoch {own}, and would give its epochs up for those of {other}, which has gone on to \
                 epoch {latest} with the same credentials. Remove {} to make it a run of its own. If it is to take that \
                 folder's place and its later epochs, move it to {other}",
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
        self.check_is_not_overtaken(&theirs, || latest_in(store))
    }
}
