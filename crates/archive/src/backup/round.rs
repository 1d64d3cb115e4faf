//! One round of keeping a backup: adding what it lacks, mending what has rotted, and pruning what is replaced.
//!
//! It reads the run as `export` does, so no machine waits for it. An epoch goes to a scratch folder first, since the run
//! may remove its own copies long before a slow bucket has taken one.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use stratum_base::timeouts::{PROMPT, SCRUB_REST};
use stratum_base::{BadInput, ByteSize};
use stratum_cluster::assignment::{Assignment, training};
use stratum_cluster::disk::{self, Folder, store_at};
use stratum_cluster::net::Query;
use stratum_cluster::run_folder::{NAMES, RunFolder};
use stratum_protocol::agent::Wanted;
use stratum_protocol::backup::{asked_for, keeping};
use stratum_protocol::store::{Manifest, Store, is_verdict};
use stratum_protocol::{CommitLog, Epoch, Machine, Record, Review};

use super::keeper::{Shared, Writer};
use super::{Backup, Description, INDEX, Owner, RUN, STEP_BYTES};
use crate::export::{fetch, fetch_latest, saved_record};
use crate::{Archive, Place, records_from};

/// A round sees to older epochs for this long, before it looks for a newer one.
pub(super) const ROUND: Duration = Duration::from_secs(60);

/// What has been read is read again after so many times as long as that took.
const SCRUB_PACE: u32 = 100;

/// What reading an epoch of the backup has last shown.
struct Check {
    /// `None` if it was unreadable.
    is_good: Option<bool>,
    due: Instant,
}

fn next_due(began: Instant) -> Instant {
    Instant::now() + SCRUB_REST.max(SCRUB_PACE * began.elapsed())
}

fn is_lack_of_room(error: &anyhow::Error) -> bool {
    let mut kinds = error.chain().filter_map(|it| it.downcast_ref().map(io::Error::kind));
    kinds.any(|it| matches!(it, ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

/// What lasts from one round to the next.
pub(super) struct Rounds<'a> {
    place: Place,
    writer: Writer,
    location: String,
    scratch: PathBuf,
    shared: &'a Shared,
    backup: Option<Backup>,
    claimed: Option<Owner>,
    checks: BTreeMap<Epoch, Check>,
    /// The run's records, as far as the backup's have been held to them, and when that is to begin again.
    recorded: CommitLog,
    records_due: Option<Instant>,
    /// The machines that the run did without at the last look, if that left no doubt.
    departed: BTreeSet<Machine>,
}

impl<'a> Rounds<'a> {
    pub fn new(place: Place, writer: Writer, location: String, scratch: PathBuf, shared: &'a Shared) -> Self {
        let (backup, claimed, checks, recorded, records_due, departed) = Default::default();
        Self {
            place,
            writer,
            location,
            scratch,
            shared,
            backup,
            claimed,
            checks,
            recorded,
            records_due,
            departed,
        }
    }

    /// Has all read again.
    pub fn doubt_all(&mut self) {
        self.checks.values_mut().for_each(|it| it.due = Instant::now());
        self.records_due = None;
        self.departed.clear();
    }

    /// Returns whether it has left nothing for the next round.
    pub fn make_one(&mut self) -> Result<bool> {
        let go_on = || self.shared.step();
        let mut backup = match self.backup.take() {
            Some(mut backup) => backup.refresh_while(&go_on).map(|()| backup)?,
            None => Backup::open_while(&self.location, &go_on)?,
        };
        // A process that was killed has left its copy.
        let outcome = disk::remove(&self.scratch).map_err(Into::into).and_then(|()| self.serve(&mut backup));
        _ = disk::remove(&self.scratch);
        self.backup = Some(backup);
        outcome
    }

    fn serve(&mut self, backup: &mut Backup) -> Result<bool> {
        self.require_ours(backup)?;
        let archive = self.open_run()?;
        if archive.saved.epoch() == 0 {
            return Ok(true);
        }
        let assignment =
            archive.assignment.as_ref().context("no machine says what it trains")?.standing().clone();
        let store = store_at(&self.scratch);
        let mut round = Round { all: self, backup, archive, assignment, store, trouble: None };
        let outcome = round.run();
        if outcome.as_ref().is_err_and(is_lack_of_room) && round.make_room()? {
            return Ok(false);
        }
        round.tell_progress();
        round.trouble.map_or(outcome, Err)
    }

    fn open_run(&mut self) -> Result<Archive> {
        let spared = std::mem::take(&mut self.departed);
        let archive = self
            .shared
            .read_run(|| Archive::open_sparing(&self.place, spared, crate::status::has_heard_the_workers))?;
        let run = archive.answers.run().filter(|_| archive.saved.is_latest());
        self.departed.extend(run.into_iter().flat_map(|run| run.departed.clone()));
        Ok(archive)
    }

    /// Only the run's folder claims a backup.
    fn require_ours(&mut self, backup: &mut Backup) -> Result<()> {
        self.shared.step()?;
        if self.claimed.is_none() || backup.owner != self.claimed {
            self.doubt_all();
            if self.claimed.take().is_some() {
                self.shared.update(|it| it.epoch = None);
            }
            if self.place.join.is_none() {
                let folder = RunFolder(self.place.run.clone());
                if self.writer.may_be_a_copy {
                    backup.require_same_site(&folder)?;
                }
                backup.claim(&folder)?;
            }
        }
        backup.confirm(&self.writer.id).map(|()| self.claimed.clone_from(&backup.owner))
    }

    /// The scratch copy must leave a machine the disk that its slot may need.
    fn require_room(&self, archive: &Archive, assignment: &Assignment) -> Result<()> {
        let (Some(folder), Some(_)) = (self.scratch.parent(), &self.place.join) else { return Ok(()) };
        let mut manifests =
            archive.ask_patiently::<Manifest>(Query::Epoch(Wanted::Manifest(archive.saved.epoch())), PROMPT);
        // The shards that a share lacks are taken to be like those that it has.
        let whole = |it: Manifest| {
            let shards = it.layout().map_or(it.shards.len(), |layout| layout.shards);
            it.shards.iter().cycle().take(shards).map(|shard| shard.bytes).sum()
        };
        let bytes = manifests.next().map_or(0, |(_, it)| whole(it));
        let planned = assignment.spec.needs.iter().map(|it| it.disk_bytes).max().unwrap_or(0);
        let disk = disk::measure(folder, &[folder.into()])?;
        let (needed, spare) = (ByteSize(bytes), ByteSize(disk.free_bytes.saturating_sub(planned)));
        ensure!(
            needed.0 <= spare.0,
            "an epoch takes {needed} on its way there, and {} has {spare} to spare",
            folder.display()
        );
        Ok(())
    }
}

struct Round<'a, 'b> {
    all: &'a mut Rounds<'b>,
    backup: &'a mut Backup,
    archive: Archive,
    assignment: Assignment,
    store: Store<Folder>,
    /// The first reason for which an epoch could not be had from the run. It holds no other up.
    trouble: Option<anyhow::Error>,
}

impl Round<'_, '_> {
    fn run(&mut self) -> Result<bool> {
        self.describe()?;
        self.tell_progress();
        let saved = self.archive.saved.epoch();
        self.add_records(saved)?;
        let Some(newest) = self.advance()? else { return Ok(false) };
        if self.backup.index.is_none() {
            // Only with one is it missed if the epochs that it has skipped never come.
            self.backup.files.ensure(&self.backup.twins(INDEX), &self.backup.epochs())?;
        }
        let (began, mut is_done) = (Instant::now(), newest.epoch >= saved);
        let mut kept = Vec::from_iter(&self.backup.epochs() - &self.review(&newest).surplus);
        kept.sort_by_key(|epoch| self.all.checks.contains_key(epoch));
        let (has_finished, shared) = (newest.ends(&training(&self.assignment.subject.job)), self.all.shared);
        let is_called_off = || has_finished && shared.is_hurried();
        for &epoch in kept.iter().take_while(|_| began.elapsed() < ROUND / 2 && !is_called_off()) {
            self.is_good(epoch);
        }
        // A run that is only stopped does not wait for the rest, which it reads while it trains on.
        let has_read_all = kept.iter().all(|epoch| self.all.checks.contains_key(epoch));
        is_done &= has_read_all || !has_finished || is_called_off();
        let held = self.archive.ask_all::<BTreeSet<Epoch>>(Query::Epochs, PROMPT);
        let is_any_silent = held.len() < self.archive.holders.len();
        let may_be_held = |epoch: &Epoch| is_any_silent || held.values().any(|it| it.contains(epoch));
        // A run that has finished keeps what it did, though `keep_epochs` is lowered.
        let saved = self.all.recorded.since(0).iter().map(|it| it.epoch).collect();
        let asked = asked_for(&newest, self.keep(), &saved);
        let lost = self.assignment.subject.never_had();
        let is_wanted = |&epoch: &Epoch| newest.keeps(epoch) && asked.keeps(epoch) && !lost.contains(&epoch);
        for epoch in self.review(&newest).lacking.into_iter().filter(is_wanted).filter(may_be_held) {
            is_done &= began.elapsed() < ROUND;
            if began.elapsed() < ROUND {
                self.copy(epoch)?;
            }
        }
        self.prune(&newest).map(|()| is_done)
    }

    /// Adds the latest epoch, or first what a restore from that one would need, and returns the newest that it has seen to.
    ///
    /// A best epoch of the run's own is itself one to go on from. So the backup advances even if each is outdone while it
    /// is uploaded.
    fn advance(&mut self) -> Result<Option<Record>> {
        let (mut latest, mut added) = (saved_record(&self.archive, self.archive.saved.epoch())?, None);
        for epoch in self.lacking_for(&latest) {
            added = self.copy(epoch)?.filter(|it| it.epoch > self.assignment.subject.inherited_epoch());
        }
        if self.is_good(latest.epoch) {
            return Ok(Some(latest));
        } else if added.as_ref().is_some_and(|it| Some(&it.epoch) == self.good().last()) {
            return Ok(added);
        }
        let fetched = self.fetch(|place, archive, store| match archive.saved.is_latest() {
            true => fetch_latest(place, archive, store),
            false => fetch(place, archive, latest.epoch, store),
        })?;
        if fetched.epoch != latest.epoch {
            self.archive = self.all.open_run()?;
            latest = saved_record(&self.archive, fetched.epoch)?;
            self.add_records(latest.epoch)?;
        }
        // A best epoch that has been outdone since is no reason to go without one. One that is out of reach is.
        if self.trouble.is_none() && !self.lacking_for(&latest).is_empty() {
            return Ok(None);
        }
        self.upload(&latest).map(|()| Some(latest))
    }

    fn lacking_for(&mut self, record: &Record) -> Vec<Epoch> {
        let needed = self.assignment.subject.needs_beside(record);
        needed.into_iter().filter(|&epoch| !self.is_good(epoch)).collect()
    }

    /// Copies an epoch from the run, unless that cannot give it. It fails only if the backup does.
    fn copy(&mut self, epoch: Epoch) -> Result<Option<Record>> {
        let fetched = self.fetch(|place, archive, store| fetch(place, archive, epoch, store));
        match fetched.and_then(|_| saved_record(&self.archive, epoch)) {
            Ok(record) => return self.upload(&record).map(|()| Some(record)),
            // It is no longer kept.
            Err(error) if error.is::<BadInput>() => {}
            Err(error) => _ = self.trouble.get_or_insert(anyhow!("cannot copy epoch {epoch}: {error:#}")),
        }
        Ok(self.all.shared.step().map(|()| None)?)
    }

    fn fetch(
        &self,
        get: impl FnOnce(&Place, &Archive, &Store<Folder>) -> Result<Manifest>,
    ) -> Result<Manifest> {
        self.all.shared.read_run(|| {
            self.all.require_room(&self.archive, &self.assignment)?;
            disk::create_private(&self.all.scratch)?;
            get(&self.all.place, &self.archive, &self.store)
        })
    }

    fn upload(&mut self, record: &Record) -> Result<()> {
        let (began, epoch, go_on) = (Instant::now(), record.epoch, || self.all.shared.step());
        let bytes = self.store.manifest(epoch)?.shards.iter().map(|it| it.bytes).max().unwrap_or(0);
        let added =
            self.all.shared.transfer(bytes.min(STEP_BYTES), || self.backup.add(record, &self.store, &go_on));
        added.with_context(|| format!("cannot copy epoch {epoch}"))?;
        self.all.checks.insert(epoch, Check { is_good: Some(true), due: next_due(began) });
        self.tell_progress();
        Ok(self.store.discard(epoch)?)
    }

    /// Whether a good copy of `epoch` is there. It is read through, unless that was done a short while ago.
    fn is_good(&mut self, epoch: Epoch) -> bool {
        let began = Instant::now();
        if self.all.checks.get(&epoch).is_none_or(|it| it.due <= began || it.is_good.is_none()) {
            let is_good = match self.backup.check(epoch, &|| self.all.shared.step()) {
                Err(error) if !is_verdict(&error) => None,
                outcome => Some(outcome.is_ok()),
            };
            self.all.checks.insert(epoch, Check { is_good, due: next_due(began) });
        }
        self.backup.copy_of(epoch).is_ok() && self.all.checks[&epoch].is_good == Some(true)
    }

    /// The epochs of which no harm is known.
    fn good(&self) -> BTreeSet<Epoch> {
        let is_good = |epoch: &Epoch| self.all.checks.get(epoch).is_none_or(|it| it.is_good == Some(true));
        self.backup.copies.keys().map(|id| id.0).filter(is_good).collect()
    }

    fn tell_progress(&self) {
        let newest = self.good().pop_last().filter(|&it| it >= self.assignment.subject.inherited_epoch());
        self.all.shared.update(|it| it.epoch = newest);
    }

    fn keep(&self) -> Option<u64> {
        training(&self.assignment.subject.job).keep
    }

    fn review(&self, newest: &Record) -> Review {
        let (good, labels) = (self.good(), self.backup.copies.values().map(|it| &it.record));
        let held = self.backup.listed.keys().map(|id| id.0).chain(self.backup.epochs()).collect();
        let keeping = keeping(newest, self.keep(), &good);
        keeping.review(labels.chain(self.all.recorded.since(0)), &held, &good)
    }

    /// A machine knows less of the run than its folder does, so what was written before is carried over.
    fn describe(&self) -> Result<()> {
        let (Self { backup, archive, assignment, .. }, twins) = (self, self.backup.twins(RUN));
        let earlier = backup.files.get_either::<Description>(&twins).if_good()?;
        ensure!(
            self.all.place.join.is_none()
                || earlier.as_ref().is_none_or(|it| it.assignment.spec.id <= assignment.spec.id),
            "the run has gone on without these machines"
        );
        let (mut verdicts, last_check, names) =
            earlier.map(|it| (it.assignment.verdicts, it.last_check, it.names)).unwrap_or_default();
        // An old image of the folder would prune the last epoch that can be trusted.
        if let Some(wrong) =
            verdicts.unknown_to(&archive.verdicts()).filter(|_| self.all.place.join.is_none())
        {
            wrong.require_same().context("it has a mark that the run's folder lacks")?;
        }
        verdicts.update(&archive.verdicts());
        let (last_check, names) =
            (archive.state.last_check.or(last_check), archive.folder.read(NAMES)?.or(names));
        let digests = assignment.subject.name_digests.as_ref();
        let names = names.or(digests.map(|it| serde_json::json!({ "sha256": it })));
        let assignment = Assignment { verdicts, ..assignment.clone() };
        backup.files.ensure(&twins, &Description { assignment, last_check, names })
    }

    /// Holds the backup's records to the run's, from the first on, since the run may have gone back behind them.
    fn add_records(&mut self, up_to: Epoch) -> Result<()> {
        let (Rounds { recorded, records_due, shared, .. }, began) = (&mut *self.all, Instant::now());
        if records_due.is_none_or(|due| due <= began) {
            (*recorded, *records_due) = Default::default();
        }
        while let next = recorded.next_epoch()
            && next <= up_to
        {
            let page = shared.read_run(|| Ok(records_from(self.archive.holders.values(), next)))?;
            let page = Vec::from_iter(page.into_iter().flatten().filter(|it| it.epoch <= up_to));
            let page = if page.is_empty() { vec![saved_record(&self.archive, up_to)?] } else { page };
            self.backup.record(&page)?;
            recorded.adopt(next, &page);
            recorded.forget(CommitLog::RECENT, Epoch::MAX);
        }
        records_due.get_or_insert(next_due(began));
        Ok(())
    }

    /// Removes the copies that were never finished, and what is past keeping since `keep_epochs` was lowered. A full
    /// disk takes no record that would say so, and no index until then.
    ///
    /// Returns whether the next round has more room than this one had.
    fn make_room(&mut self) -> Result<bool> {
        let earlier = Vec::from_iter(self.backup.listed.keys().copied());
        self.backup.refresh()?;
        self.all.require_ours(self.backup)?;
        let saved = self.archive.saved.epoch();
        let mut surplus = BTreeSet::new();
        if let Some(newest) = self.good().into_iter().rfind(|&it| it <= saved && self.is_good(it)) {
            surplus =
                self.review(&Record { kept_from: newest, ..saved_record(&self.archive, newest)? }).surplus;
        }
        let needless =
            self.backup.listed.iter().filter(|&(id, is_finished)| !is_finished || surplus.contains(&id.0));
        let needless = Vec::from_iter(needless.map(|(&id, _)| id));
        let (twins, index) = (self.backup.twins(INDEX), &self.backup.epochs() - &surplus);
        // Another program may take the room that is freed. With no index, no reader misses what has gone.
        if !surplus.is_empty() && self.backup.files.ensure(&twins, &index).is_err() {
            twins.iter().try_for_each(|path| self.backup.files.store.remove_file(path))?;
        }
        for id in needless {
            self.backup.remove(id)?;
            self.all.shared.step()?;
        }
        if !surplus.is_empty() {
            self.backup.files.ensure(&twins, &index)?;
        }
        let left = self.backup.list_copies()?;
        Ok(earlier.iter().any(|id| !left.contains(id)))
    }

    /// The index goes first, so that no reader misses an epoch that is being removed.
    fn prune(&mut self, newest: &Record) -> Result<()> {
        // An upload may have taken hours, in which another run has gone on from here.
        self.backup.refresh()?;
        self.all.require_ours(self.backup)?;
        let (mut surplus, claimed) = (self.review(newest).surplus, self.backup.epochs());
        let is_bad = |epoch: &Epoch| self.all.checks.get(epoch).is_some_and(|it| it.is_good == Some(false));
        let is_worthless = |epoch: &Epoch| {
            let is_skipped = self.all.recorded.covering(*epoch).is_some_and(|it| it.epoch != *epoch);
            (is_bad(epoch) || !claimed.contains(epoch)) && (is_skipped || !newest.keeps(*epoch))
        };
        let listed = self.backup.listed.keys().map(|id| id.0);
        surplus.extend(listed.chain(claimed.iter().copied()).filter(is_worthless));
        let restored = self.assignment.subject.restored.as_ref();
        let is_given_up = |&epoch: &Epoch| {
            restored.is_some_and(|it| it.has_given_up(epoch))
                && newest.keeping().bests().all(|best| best != epoch)
        };
        let given_up = BTreeSet::from_iter(claimed.iter().copied().filter(is_bad).filter(is_given_up));
        let claimed = &claimed - &given_up;
        self.backup.files.ensure(&self.backup.twins(INDEX), &(&claimed - &surplus))?;
        given_up.into_iter().try_for_each(|epoch| self.backup.withdraw(epoch))?;
        for id in Vec::from_iter(surplus.iter().flat_map(|&epoch| self.backup.ids_of(epoch))) {
            self.backup.remove(id)?;
            self.all.shared.step()?;
        }
        self.all.checks.retain(|epoch, _| claimed.contains(epoch) && !surplus.contains(epoch));
        match (&(&claimed - &surplus) - &self.good()).range(..=newest.epoch).next() {
            Some(epoch) => {
                Err(anyhow!("its copy of epoch {epoch} is bad, and the run has none to put in its place"))
            }
            None => Ok(()),
        }
    }
}
