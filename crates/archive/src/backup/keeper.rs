//! The thread that keeps a backup up to date. `stratum train` runs it, and while that is away the elected agent does.
//!
//! It reads the run as `export` does, so no machine waits for it. An epoch goes to a scratch folder first, since the run
//! may remove its own copies long before a slow bucket has taken one.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use stratum_base::timeouts::{POLL, PROMPT, SILENCE, STALL_DEADLINE};
use stratum_base::{ByteSize, lock};
use stratum_cluster::assignment::{Assignment, training};
use stratum_cluster::disk::{self, store_at};
use stratum_cluster::net::Query;
use stratum_cluster::run_folder::NAMES;
use stratum_cluster::verdicts::Recomputed;
use stratum_protocol::agent::Wanted;
use stratum_protocol::backup::{surplus, wanted};
use stratum_protocol::store::{Manifest, is_verdict};
use stratum_protocol::{AssignmentId, Epoch, Record};

use super::{Backup, Description, RUN};
use crate::export::{fetch, fetch_latest, saved_record};
use crate::{Archive, Place, records_from};

/// The least time between two rounds, so that short epochs do not keep a core and a bucket busy.
const REST: Duration = Duration::from_secs(1);

/// A round adds older epochs for this long, before it looks for a newer one.
const ROUND: Duration = Duration::from_secs(60);

/// How far a backup has got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The job's `backup`.
    pub location: String,
    /// The newest epoch that is known to be there.
    pub epoch: Option<Epoch>,
    /// Why the last attempt failed, if it did.
    pub error: Option<String>,
}

#[derive(Default)]
struct Shared {
    progress: Mutex<Progress>,
    /// Counts what the backup has taken or given.
    steps: AtomicU64,
    is_fetching: AtomicBool,
    is_dropped: AtomicBool,
}

impl Shared {
    fn step(&self) -> io::Result<()> {
        self.steps.fetch_add(1, Relaxed);
        if self.is_dropped.load(Relaxed) { Err(ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
    }
}

/// The handle of that thread, which ends soon after this is dropped. Only [`Self::finish`] waits for it.
pub struct Keeper {
    shared: Arc<Shared>,
    saved: Epoch,
    wake: Option<Sender<()>>,
    thread: JoinHandle<()>,
}

impl Keeper {
    /// Backs up the run at `place`, whose credentials have the id `run`, by way of the folder `scratch`, and `tell`s how that goes.
    pub fn start(
        place: Place,
        run: String,
        known: Progress,
        scratch: PathBuf,
        tell: impl Fn(&Progress) + Send + 'static,
    ) -> Self {
        let shared = Arc::new(Shared { progress: known.into(), ..Shared::default() });
        let ((wake, woken), (described, verified), tell) =
            (mpsc::channel(), Default::default(), Box::new(tell));
        let worker = Worker { place, run, scratch, shared: shared.clone(), tell, described, verified };
        Self { shared, saved: 0, wake: Some(wake), thread: std::thread::spawn(move || worker.run(&woken)) }
    }

    /// Takes note of the latest saved epoch.
    pub fn on_saved(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.saved, epoch) != epoch {
            self.wake.iter().for_each(|wake| _ = wake.send(()));
        }
    }

    /// How far it has got.
    pub fn progress(&self) -> Progress {
        lock(&self.shared.progress).clone()
    }

    /// Waits for one more round, for as long as the backup keeps answering.
    pub fn finish(mut self, meanwhile: impl Fn()) -> Progress {
        self.wake = None;
        let mut moved = (0, Instant::now());
        while !self.thread.is_finished() {
            std::thread::sleep(POLL);
            meanwhile();
            let steps = self.shared.steps.load(Relaxed);
            if steps != moved.0 {
                moved = (steps, Instant::now());
            } else if moved.1.elapsed() > STALL_DEADLINE && !self.shared.is_fetching.load(Relaxed) {
                let mut progress = self.progress();
                progress.error.get_or_insert("it does not answer".into());
                return progress;
            }
        }
        self.progress()
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.shared.is_dropped.store(true, Relaxed);
    }
}

struct Worker {
    place: Place,
    run: String,
    scratch: PathBuf,
    shared: Arc<Shared>,
    tell: Box<dyn Fn(&Progress) + Send>,
    /// What it has last written of the run, and the last epoch that it has read back.
    described: Option<(AssignmentId, Option<Recomputed>)>,
    verified: Option<Epoch>,
}

impl Worker {
    fn run(mut self, woken: &Receiver<()>) {
        let (location, mut backup, mut is_last) = (lock(&self.shared.progress).location.clone(), None, false);
        // A process that was killed has left its copy.
        _ = disk::remove(&self.scratch);
        while self.shared.step().is_ok() {
            let outcome = match &mut backup {
                Some(backup) => Backup::refresh(backup).and_then(|()| self.round(backup)),
                None => Backup::open(&location).and_then(|opened| self.round(backup.insert(opened))),
            };
            _ = std::fs::remove_dir(&self.scratch);
            self.update(|it| it.error = outcome.as_ref().err().map(|error| format!("{error:#}")));
            let patience = match outcome {
                Ok(false) => continue,
                _ if is_last => return,
                Ok(true) => Duration::MAX,
                Err(_) => SILENCE,
            };
            let rested = Instant::now() + REST;
            let mut word = woken.recv_timeout(patience);
            while word.is_ok() {
                word = woken.recv_timeout(rested.saturating_duration_since(Instant::now()));
            }
            is_last = word == Err(RecvTimeoutError::Disconnected);
        }
    }

    fn update(&self, change: impl FnOnce(&mut Progress)) {
        let mut progress = lock(&self.shared.progress).clone();
        change(&mut progress);
        lock(&self.shared.progress).clone_from(&progress);
        if self.shared.step().is_ok() {
            (self.tell)(&progress);
        }
    }

    /// Adds the latest epoch and then older ones, and prunes. Returns whether it has left none for the next round.
    fn round(&mut self, backup: &mut Backup) -> Result<bool> {
        self.require_ours(backup)?;
        self.update(|it| it.epoch = backup.newest());
        let mut archive =
            self.read_run(|| Archive::open_until(&self.place, crate::status::has_heard_the_workers))?;
        if archive.saved.epoch() == 0 {
            return Ok(true);
        }
        let assignment =
            archive.assignment.as_ref().context("no machine says what it trains")?.standing().clone();
        self.describe(backup, &archive, &assignment)?;
        disk::create_private(&self.scratch)?;
        let (scratch, shared) = (disk::scratch_in(&self.scratch, "")?, self.shared.clone());
        let (store, go_on) = (store_at(scratch.path()), || shared.step());
        let mut epoch = archive.saved.epoch();
        let is_new = !self.has_verified(backup, epoch)?;
        if is_new {
            self.require_room(&archive, &assignment)?;
            let fetched = self.read_run(|| match archive.saved.is_latest() {
                true => fetch_latest(&self.place, &archive, &store),
                false => fetch(&self.place, &archive, epoch, &store),
            });
            if std::mem::replace(&mut epoch, fetched?.epoch) != epoch {
                archive = self.read_run(|| Archive::open(&self.place))?;
            }
        }
        let newest = saved_record(&archive, epoch)?;
        self.add_records(backup, &archive, epoch)?;
        if is_new {
            backup.add(&newest, &store, &go_on).with_context(|| format!("cannot copy epoch {epoch}"))?;
            self.verified = Some(epoch);
            self.update(|it| it.epoch = backup.newest());
            store.discard(epoch)?;
        }
        let held =
            archive.ask_all::<BTreeSet<Epoch>>(Query::Epochs, PROMPT).into_values().flatten().collect();
        let (began, mut older) = (Instant::now(), wanted(&newest, &held, &backup.epochs()).into_iter());
        while began.elapsed() < ROUND
            && let Some(epoch) = older.next()
        {
            // The run may have removed it meanwhile.
            if self.read_run(|| fetch(&self.place, &archive, epoch, &store)).is_ok() {
                backup.add(&saved_record(&archive, epoch)?, &store, &go_on)?;
                store.discard(epoch)?;
            }
        }
        self.prune(backup, &newest, training(&assignment.subject.job).keep)?;
        Ok(older.len() == 0)
    }

    /// Time that goes into reading the run is no silence of the backup's.
    fn read_run<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        self.shared.is_fetching.store(true, Relaxed);
        let (outcome, go_on) = (read(), self.shared.step());
        self.shared.is_fetching.store(false, Relaxed);
        go_on.map_err(Into::into).and(outcome)
    }

    /// Only the run's folder begins a backup. On a machine, the same path may be a folder on its own disk.
    fn require_ours(&mut self, backup: &mut Backup) -> Result<()> {
        self.shared.step()?;
        match (backup.owner(), backup.newest()) {
            (Some(owner), _) if owner == self.run => Ok(()),
            (_, None) if self.place.join.is_none() => {
                self.described = None;
                backup.claim(&self.run)
            }
            (None, _) => bail!(
                "the machines do not see what `stratum train` has begun there, so only that can go on with it"
            ),
            (Some(_), _) => bail!("it belongs to another run; give this one another `backup`"),
        }
    }

    /// A machine knows less of the run than its folder does, so what was written before is carried over.
    fn describe(&mut self, backup: &Backup, archive: &Archive, assignment: &Assignment) -> Result<()> {
        let (now, path) = (Some((assignment.spec.id, archive.state.last_check)), backup.path(RUN));
        if self.described != now || backup.newest().is_none() {
            let earlier = backup.get_unless_damaged::<Description>(&path)?;
            let (mut verdicts, last_check, names) =
                earlier.map(|it| (it.assignment.verdicts, it.last_check, it.names)).unwrap_or_default();
            verdicts.update(&archive.verdicts());
            let (last_check, names) =
                (archive.state.last_check.or(last_check), archive.folder.read(NAMES)?.or(names));
            backup.put(
                &path,
                &Description { assignment: Assignment { verdicts, ..assignment.clone() }, last_check, names },
            )?;
            self.described = now;
        }
        Ok(())
    }

    /// Whether a good copy of `epoch` is there. One that another process wrote is read through, and removed if it is bad.
    fn has_verified(&mut self, backup: &mut Backup, epoch: Epoch) -> Result<bool> {
        let Ok((id, copy)) = backup.copy_of(epoch) else { return Ok(false) };
        if self.verified != Some(epoch) {
            match backup.read_through(id, &copy.manifest, &|| self.shared.step()) {
                Err(error) if is_verdict(&error) => return backup.remove(id).map(|()| false),
                outcome => outcome?,
            }
        }
        self.verified = Some(epoch);
        Ok(true)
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

    fn add_records(&self, backup: &Backup, archive: &Archive, up_to: Epoch) -> Result<()> {
        let mut next = backup.unrecorded()?;
        while next <= up_to
            && let Some(mut page) = records_from(archive.holders.values(), next)
        {
            next = page.last().map_or(Epoch::MAX, |last| last.epoch + 1);
            page.retain(|it| it.epoch <= up_to);
            backup.record(&page)?;
            self.shared.step()?;
        }
        Ok(())
    }

    fn prune(&mut self, backup: &mut Backup, verified: &Record, keep: Option<u64>) -> Result<()> {
        // An upload may have taken hours, in which another run has gone on from here.
        backup.refresh()?;
        self.require_ours(backup)?;
        let surplus = surplus(verified, keep, &backup.epochs());
        let whole = backup.copies.keys().filter(|(epoch, _)| surplus.contains(epoch));
        let abandoned = backup.unfinished.iter().filter(|(epoch, _)| !verified.keeps(*epoch));
        let doomed = Vec::from_iter(
            whole.chain(abandoned).copied().filter(|_| backup.copy_of(verified.epoch).is_ok()),
        );
        doomed.into_iter().try_for_each(|id| backup.remove(id).and(Ok(self.shared.step()?)))
    }
}
