//! `--from`: a new run takes over what an old one has saved, and goes on under its own settings.
//!
//! Saved epochs never change, on any machine that may yet come back. So another history needs a run of its own.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use stratum_base::timeouts::STALL_DEADLINE;
use stratum_base::{BadInput, Corrupt, bad_input, say, warn};
use stratum_cluster::assignment::{Inherited, Subject, training};
use stratum_cluster::disk::{self, Folder, store_at};
use stratum_cluster::net::Query;
use stratum_cluster::run_folder::NAMES;
use stratum_model::shard::{Growth, Origin};
use stratum_protocol::store::{Checksum, Manifest, Store, shard_path};
use stratum_protocol::{Epoch, Facts, Layout, Record, Share};

use crate::export::{ATTEMPTS, fetch, latest_saved, origin_in, require_kept, saved_record};
use crate::{Archive, Place, records_from};

/// One of a run's epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Which {
    /// The latest before any wrong one.
    #[default]
    Latest,
    /// The best up to that.
    Best,
    /// The one with this number.
    Number(Epoch),
}

impl FromStr for Which {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "latest" => Ok(Self::Latest),
            "best" => Ok(Self::Best),
            _ => text.parse().map(Self::Number).or(Err("give an epoch's number, best or latest")),
        }
    }
}

impl fmt::Display for Which {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Latest => f.write_str("latest"),
            Self::Best => f.write_str("best"),
            Self::Number(epoch) => epoch.fmt(f),
        }
    }
}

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
    /// Set if that has another dataset.
    pub growth: Option<Growth>,
}

impl Archive {
    /// [`Inherited::first_on_dataset`].
    pub(crate) fn first_on_dataset(&self) -> Option<Epoch> {
        self.assignment.as_ref()?.standing().subject.inherited.as_ref()?.first_on_dataset
    }
}

impl Predecessor {
    /// Finds an epoch of `run` for the new `subject`. The caller judges whether that suits the [old](Self::old) one.
    pub fn open(run: &Path, epoch: Which, subject: &Subject) -> Result<Self> {
        let named = match epoch {
            Which::Latest => return Self::open_at(run, None, subject),
            Which::Number(epoch) => Some(epoch),
            Which::Best => Self::open_at(run, None, subject)?.last.best_epoch(),
        };
        if named.is_none() {
            bad_input!(
                "{} has no best epoch, as none was evaluated; name an epoch by its number",
                run.display()
            );
        }
        let found = Self::open_at(run, named, subject)?;
        latest_saved(&found.place, named).map(|_| found)
    }

    fn open_at(run: &Path, named: Option<Epoch>, subject: &Subject) -> Result<Self> {
        let place = Place { run: std::path::absolute(run)?, join: None };
        let archive = Archive::open(&place)?;
        if archive.assignment.is_none() && archive.backup().is_none() {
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
        Ok(Self {
            place,
            archive,
            last,
            wanted,
            named,
            lost: BTreeSet::new(),
            subject: subject.clone(),
            growth: None,
        })
    }

    /// What the run has trained. A backup from before 0.2.0 may have lost that.
    pub fn old(&self) -> Option<&Subject> {
        self.archive.assignment.as_ref().map(|it| &it.standing().subject)
    }

    /// What its weights were made for.
    pub fn origin(&self) -> Origin {
        origin_in(&self.archive)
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
            first_on_dataset: self.growth.as_ref().map(|_| epoch).or(self.archive.first_on_dataset()),
        }
    }

    /// Copies the last epoch, and returns its best if that was copied too.
    ///
    /// A run that is training may remove either meanwhile. Its latest epoch then becomes the one to go on from.
    fn copy_foremost(&mut self, store: &Store<Folder>) -> Result<Option<Epoch>> {
        for _ in 0..ATTEMPTS {
            let last = self.last.epoch;
            let best = self.last.best_epoch().filter(|&it| it < last && self.growth.is_none());
            let copy =
                |epoch| fetch(&self.place, &self.archive, epoch, store).map(drop).map_err(|it| (epoch, it));
            let Err((missed, error)) = [last].into_iter().chain(best).try_for_each(copy) else {
                return Ok(best);
            };
            let is_same_job =
                |later: &Self| later.old().map(Subject::job_id) == self.old().map(Subject::job_id);
            match Self::open_at(&self.place.run, self.named, &self.subject)? {
                later if later.last.epoch > last && !later.last.keeps(missed) && is_same_job(&later) => {
                    *self = Self { growth: self.growth.take(), ..later }
                }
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

    /// Fills an empty `store` with the epochs that it takes over, and with their records, which are `told`.
    pub fn copy_into(&mut self, store: &Store<Folder>, told: impl FnMut(&Record)) -> Result<()> {
        match self.growth.clone() {
            Some(growth) => self.carry_over(&growth, store, told),
            None => self.copy_all(store, told),
        }
    }

    /// On another dataset, only the last epoch is of use. No earlier score compares with those to come.
    fn carry_over(
        &mut self,
        growth: &Growth,
        store: &Store<Folder>,
        mut told: impl FnMut(&Record),
    ) -> Result<()> {
        say(format_args!("carrying over: fetching epoch {}", self.last.epoch));
        let scratch = disk::scratch_in(&store.0.root, ".weights-")?;
        let old = store_at(scratch.path());
        self.copy_foremost(&old)?;
        let (epoch, Subject { model, job, .. }, mut paths) = (self.last.epoch, &self.subject, Vec::new());
        let old_paths =
            (0..old.manifest(epoch)?.shards.len()).map(|shard| old.0.path(shard_path(epoch, shard)));
        let version = epoch * job.training.batches_per_epoch;
        growth.carry(&Vec::from_iter(old_paths), (model, job), version, |shard, count| {
            if shard * 10 % count < 10 {
                say(format_args!("carrying over: writing shard {} of {count}", shard + 1));
            }
            paths.push(store.receive(epoch, shard, &[])?);
            Ok(File::create(store.0.path(&paths[shard]))?)
        })?;
        drop(scratch);
        say("carrying over: checking the new shards");
        let shards = paths.iter().map(|path| Checksum::of_stream(File::open(store.0.path(path))?));
        let (shards, weights_sha256) =
            (shards.collect::<Result<Vec<_>, _>>()?, store.0.weights_sha256(&paths)?);
        let share = (model.table_rows() > 0).then(|| Share::whole(Layout::of(&shards)));
        store.keep(&Manifest {
            epoch,
            weights_sha256: weights_sha256.clone(),
            shards,
            share,
            ..Manifest::default()
        })?;

        let first = Record::after([], &training(job), weights_sha256, Vec::new(), Facts::default());
        let facts = Facts { scores: Default::default(), ..self.last.facts.clone() };
        let last =
            Record { epoch, skipped: epoch.saturating_sub(1), facts, kept_from: epoch, ..first.clone() };
        self.warn_of(&last);
        let records = &[first, last][..1 + usize::from(epoch > 0)];
        self.lost.extend((epoch > 0).then_some(0));
        records.iter().for_each(&mut told);
        Ok(store.record(records)?)
    }

    /// Tells what the user may not expect of going on after the `last` epoch.
    fn warn_of(&self, last: &Record) {
        if last.epoch < self.wanted {
            warn(format_args!(
                "the backup has no good copy of epoch {}; its newest before that is of epoch {}",
                self.wanted, last.epoch
            ));
        }
        if last.ends(&training(&self.subject.job)) {
            warn(format_args!(
                "the job ends at epoch {}, since `epochs` and `patience` count those of {} too; raise them to train on{}",
                last.epoch,
                self.place.run.display(),
                if last.epoch < self.subject.job.training.epochs {
                    ", or go on from the best epoch with --epoch best"
                } else {
                    ""
                }
            ));
        }
    }

    /// Copies the epochs that are still kept, and the records of all.
    fn copy_all(&mut self, store: &Store<Folder>, mut told: impl FnMut(&Record)) -> Result<()> {
        let best = self.copy_foremost(store)?;
        let mut last = self.last.clone();
        self.warn_of(&last);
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
        for epoch in [0].into_iter().chain(last.keeping().bests()).filter(|&epoch| {
            epoch < first && Some(epoch) != best && Some(epoch) >= self.archive.first_on_dataset()
        }) {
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
