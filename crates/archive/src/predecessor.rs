//! `--from`: a new run takes over what an old one has saved, and goes on under its own settings.
//!
//! Saved epochs never change, on any machine that may yet come back. So another history needs a run of its own.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail};
use stratum_base::timeouts::STALL_DEADLINE;
use stratum_base::{BadInput, Corrupt, bad_input, warn};
use stratum_cluster::assignment::{Inherited, Subject, training};
use stratum_cluster::disk::Folder;
use stratum_cluster::net::Query;
use stratum_cluster::run_folder::NAMES;
use stratum_protocol::store::Store;
use stratum_protocol::{Epoch, Record};

use crate::export::{ATTEMPTS, fetch, require_kept, saved_record};
use crate::{Archive, Place, records_from};

/// The run that another goes on from.
pub struct Predecessor {
    place: Place,
    archive: Archive,
    /// The record of the last epoch that is taken over.
    last: Record,
    /// The epoch that it would be if a backup had a good copy of each.
    wanted: Epoch,
    /// The epoch that was named, if any.
    named: Option<Epoch>,
    /// [`Inherited::lost`].
    lost: BTreeSet<Epoch>,
    /// The new job.
    subject: Subject,
}

impl Predecessor {
    /// Fails unless `subject` can go on from the `named` epoch of `run`. By default that is the latest before any wrong one.
    pub fn open(run: &Path, named: Option<Epoch>, subject: &Subject) -> Result<Self> {
        let place = Place { run: std::path::absolute(run)?, join: None };
        let archive = Archive::open(&place)?;
        if let Some(theirs) = &archive.assignment {
            subject.check_goes_on_from(&theirs.standing().subject, run)?;
        } else if archive.backup().is_none() {
            bad_input!(
                "{} holds no run of `stratum train`, so there is nothing to go on from",
                run.display()
            );
        }
        let bound = named.or(archive.verdicts().first_wrong().map(|wrong| wrong.base));
        let wanted = bound.unwrap_or(archive.saved.epoch());
        let epoch = match archive.backup() {
            // Who names a backup means the most that it can give.
            Some(backup) if named.is_none() => backup.newest_good(wanted)?,
            _ if bound.is_some() || archive.saved.is_latest() => wanted,
            _ => bail!("{}. Try again", archive.doubt()),
        };
        let last = saved_record(&archive, epoch)?;
        archive.verdicts().require_trusted(last.epoch)?;
        Ok(Self { place, archive, last, wanted, named, lost: BTreeSet::new(), subject: subject.clone() })
    }

    /// Its `names.json`.
    pub fn names(&self) -> Result<Option<serde_json::Value>> {
        self.archive
            .backup()
            .filter(|_| self.archive.assignment.is_some())
            .map_or_else(|| self.archive.folder.read(NAMES), |it| Ok(it.description()?.names))
    }

    /// What the new run remembers of it. It is final only once the epochs are copied.
    pub fn inherited(&self) -> Inherited {
        let Record { epoch, weights_sha256, .. } = self.last.clone();
        Inherited {
            run: self.place.run.display().to_string(),
            epoch,
            weights_sha256,
            lost: self.lost.clone(),
        }
    }

    /// Copies the last epoch, and returns its best if that was copied too.
    ///
    /// A run that is training may remove either meanwhile. Its latest epoch then becomes the one to go on from.
    fn copy_foremost(&mut self, store: &Store<Folder>) -> Result<Option<Epoch>> {
        for _ in 0..ATTEMPTS {
            let (last, best) = (self.last.epoch, self.last.best_epoch().filter(|&it| it < self.last.epoch));
            let copy =
                |epoch| fetch(&self.place, &self.archive, epoch, store).map(drop).map_err(|it| (epoch, it));
            let Err((missed, error)) = [last].into_iter().chain(best).try_for_each(copy) else {
                return Ok(best);
            };
            match Self::open(&self.place.run, self.named, &self.subject)? {
                later if later.last.epoch > last && !later.last.keeps(missed) => *self = later,
                _ if missed == last => return Err(error),
                _ => return Ok(None),
            }
            if missed != last {
                store.discard(last)?;
            }
        }
        bail!(
            "{} removes its epochs faster than they can be copied; stop it, or raise its `keep_epochs`",
            self.place.run.display()
        )
    }

    /// Whether the old run is known to have no copy of `epoch`. A backup also lists those that it has lost.
    fn is_nowhere(&self, epoch: Epoch) -> bool {
        if let Some(backup) = self.archive.backup() {
            return matches!(backup.has_good_copy(epoch), Ok(false));
        }
        let held = self.archive.ask_all::<BTreeSet<Epoch>>(Query::Epochs, STALL_DEADLINE);
        let lacking = held.values().filter(|it| !it.contains(&epoch)).count();
        let is_given_up =
            self.archive.assignment.as_ref().is_some_and(|it| it.standing().subject.has_given_up(epoch));
        (self.archive.silent.is_empty() && lacking == self.archive.holders.len())
            || (is_given_up && lacking == held.len())
    }

    /// Fills an empty `store` with the epochs that are still kept, and with the records of all, which are `told`.
    pub fn copy_into(&mut self, store: &Store<Folder>, mut told: impl FnMut(&Record)) -> Result<()> {
        let best = self.copy_foremost(store)?;
        let mut last = self.last.clone();
        if last.epoch < self.wanted {
            warn(format_args!(
                "the backup has no good copy of epoch {}; its newest before that is of epoch {}",
                self.wanted, last.epoch
            ));
        }
        if last.ends(&training(&self.subject.job)) {
            warn(format_args!(
                "the job ends at epoch {}, since `epochs` and `patience` count those of {} too; raise them to train on",
                last.epoch,
                self.place.run.display()
            ));
        }
        // Only an epoch that the old run is known to lack is left out.
        let copy = |epoch| match fetch(&self.place, &self.archive, epoch, store) {
            Ok(_) => Ok(true),
            Err(error) => {
                if !(error.is::<Corrupt>() || error.is::<BadInput>() || self.is_nowhere(epoch)) {
                    return Err(error.context(format!("cannot take over epoch {epoch}")));
                }
                warn(format_args!("the new run lacks epoch {epoch}: {error:#}"));
                Ok(false)
            }
        };
        // Later epochs may have pushed older ones off the disks.
        let (mut oldest, mut first) = (last.epoch, last.first_epoch());
        while let Some(before) = first.checked_sub(1).filter(|&it| it >= last.kept_from)
            && require_kept(&self.archive, before).is_ok()
        {
            oldest = if Some(before) == best || copy(before)? { before } else { oldest };
            first = saved_record(&self.archive, before)?.first_epoch();
        }
        for epoch in [0]
            .into_iter()
            .chain(last.keeping().bests())
            .filter(|&epoch| epoch < first && Some(epoch) != best)
        {
            copy(epoch)?;
        }
        self.lost =
            &[0].into_iter().chain(last.keeping().bests()).collect::<BTreeSet<_>>() - &store.list()?;
        (last.kept_from, last.unchecked) = (oldest, None);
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
