//! The way back from a wrong epoch: a new run takes over all that the old one had saved before it.
//!
//! Saved epochs never change, on any machine that may yet come back. So the right history needs a run of its own.

use anyhow::{Context, Result};
use stratum_base::{bad_input, warn};
use stratum_protocol::store::Store;
use stratum_protocol::{Epoch, Record};

use super::export::{fetch, saved_record};
use super::{Archive, Place, records_from};
use crate::assignment::Subject;
use crate::disk::Folder;

/// A run with a wrong epoch, and what is good of it.
pub struct Salvage {
    place: Place,
    archive: Archive,
    /// The last epoch before the first wrong one.
    pub epoch: Epoch,
}

impl Salvage {
    /// Fails unless the run at `place` has a wrong epoch, and its earlier ones are those of `subject` too.
    /// That is then rounded as they were.
    pub fn open(place: Place, subject: &mut Subject) -> Result<Self> {
        let archive = Archive::open(&place)?;
        let Some((wrong, theirs)) = archive.verdicts().first_wrong().zip(archive.assignment.as_ref()) else {
            bad_input!(
                "no epoch of {} was found wrong, so resume that run itself, without --salvage",
                place.run.display()
            );
        };
        subject.keep_digits(&theirs.standing().subject);
        let mut same_job = subject.clone();
        same_job.job.run.clone_from(&place.run);
        same_job.check_resumes(&theirs.standing().subject)?;
        Ok(Self { place, archive, epoch: wrong.base })
    }

    /// Fills an empty `store` with the good epochs that are still kept, and with the records of all.
    pub fn copy_into(&self, store: &Store<Folder>) -> Result<()> {
        let copy = |epoch| fetch(&self.place, &self.archive, epoch, store).map(drop);
        let mut last = saved_record(&self.archive, self.epoch)?;
        [0, last.epoch].into_iter().try_for_each(copy)?;
        // The wrong epochs may have pushed older ones off the disks.
        let mut oldest = last.clone();
        while let Some(before) = oldest.first_epoch().checked_sub(1).filter(|&it| it >= last.kept_from)
            && copy(before).is_ok()
        {
            oldest = saved_record(&self.archive, before)?;
        }
        (last.kept_from, last.unchecked) = (oldest.epoch, None);
        if let Some(best) = last.best_epoch().filter(|&best| best < oldest.epoch)
            && let Err(error) = copy(best)
        {
            warn(format_args!("the new run lacks its best epoch so far, {best}: {error:#}"));
        }
        let mut next = 0;
        while next < last.first_epoch() {
            let page = records_from(self.archive.holders.values(), next);
            let page =
                page.with_context(|| format!("the record of epoch {next} cannot be read; try again"))?;
            next = page.last().map_or(Epoch::MAX, |record| record.epoch + 1);
            store.record(&Vec::<Record>::from_iter(page.into_iter().filter(|it| it.epoch < last.epoch)))?;
        }
        Ok(store.record(&[last])?)
    }
}
