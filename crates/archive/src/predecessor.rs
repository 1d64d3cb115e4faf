//! `--from`: a new run takes over what an old one has saved, and goes on under its own settings.
//!
//! Saved epochs never change, on any machine that may yet come back. So another history needs a run of its own.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use stratum_base::{bad_input, warn};
use stratum_cluster::assignment::{Inherited, Subject, training};
use stratum_cluster::disk::Folder;
use stratum_protocol::store::Store;
use stratum_protocol::{Epoch, Record};

use crate::export::{fetch, saved_record};
use crate::{Archive, Place, records_from};

/// The run that another goes on from.
pub struct Predecessor {
    place: Place,
    archive: Archive,
    /// The record of the last epoch that is taken over.
    last: Record,
}

impl Predecessor {
    /// Fails unless `subject` can go on from `epoch` of `run`. By default that is the latest before any wrong one.
    pub fn open(run: &Path, epoch: Option<Epoch>, subject: &Subject) -> Result<Self> {
        let place = Place { run: std::path::absolute(run)?, join: None };
        let archive = Archive::open(&place)?;
        let Some(theirs) = &archive.assignment else {
            bad_input!(
                "{} holds no run of `stratum train`, so there is nothing to go on from",
                run.display()
            );
        };
        subject.check_goes_on_from(&theirs.standing().subject, run)?;
        let epoch = epoch.or(archive.verdicts().first_wrong().map(|wrong| wrong.base));
        ensure!(epoch.is_some() || archive.saved.is_latest(), "{}. Try again", archive.doubt());
        let last = saved_record(&archive, epoch.unwrap_or(archive.saved.epoch()))?;
        archive.verdicts().require_trusted(last.epoch)?;
        if last.ends(&training(&subject.job)) {
            warn(format_args!(
                "the job ends at epoch {}, since `epochs` and `patience` count those of {} too; raise them to train on",
                last.epoch,
                run.display()
            ));
        }
        Ok(Self { place, archive, last })
    }

    /// What the new run remembers of it.
    pub fn inherited(&self) -> Inherited {
        let Record { epoch, weights_sha256, .. } = self.last.clone();
        Inherited { run: self.place.run.display().to_string(), epoch, weights_sha256 }
    }

    /// Fills an empty `store` with the epochs that are still kept, and with the records of all, which are `told`.
    pub fn copy_into(&self, store: &Store<Folder>, mut told: impl FnMut(&Record)) -> Result<()> {
        let copy = |epoch| fetch(&self.place, &self.archive, epoch, store).map(drop);
        let mut last = self.last.clone();
        copy(last.epoch)?;
        // Later epochs may have pushed older ones off the disks.
        let mut oldest = last.clone();
        while let Some(before) = oldest.first_epoch().checked_sub(1).filter(|&it| it >= last.kept_from)
            && copy(before).is_ok()
        {
            oldest = saved_record(&self.archive, before)?;
        }
        (last.kept_from, last.unchecked) = (oldest.epoch, None);
        let older = [Some(0), last.best_epoch()].into_iter().flatten().filter(|&epoch| epoch < oldest.epoch);
        for epoch in older {
            copy(epoch)
                .unwrap_or_else(|error| warn(format_args!("the new run lacks epoch {epoch}: {error:#}")));
        }
        let mut next = 0;
        while next < last.first_epoch() {
            let page = records_from(self.archive.holders.values(), next);
            let page =
                page.with_context(|| format!("the record of epoch {next} cannot be read; try again"))?;
            next = page.last().map_or(Epoch::MAX, |record| record.epoch + 1);
            let page = Vec::from_iter(page.into_iter().filter(|it| it.epoch < last.epoch));
            store.record(&page)?;
            page.iter().for_each(&mut told);
        }
        told(&last);
        Ok(store.record(&[last])?)
    }
}
