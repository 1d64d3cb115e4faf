//! Getting one saved epoch out of a run.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use stratum_base::timeouts::{POLL, STALL_DEADLINE, STORE_SCAN};
use stratum_base::{BadInput, Corrupt, bad_input, warn};
use stratum_cluster::assignment::Subject;
use stratum_cluster::disk::{self, Folder, store_at};
use stratum_cluster::net::Query;
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{ALIASES, DATASET, JOB, NAMES, RAY, RunFolder};
use stratum_job::{Job, Launcher};
use stratum_launcher::search_ray_hosts;
use stratum_model::shard::{Origin, Snapshot};
use stratum_protocol::agent::{DiskEvent, DiskWork, Supply, Wanted};
use stratum_protocol::store::{Contents, Manifest, Store, shard_path};
use stratum_protocol::{CommitLog, Epoch, Machine, Pieces, Record, Source, listed};

use crate::{Archive, Holder, PROMPT, Place, ask_at_once};

/// A run with short epochs may remove the latest one while it is being read.
pub(super) const ATTEMPTS: usize = 20;

/// Writes the weights of `epoch`, or of the latest saved one, as a safetensors file. Returns the epoch.
pub fn export(place: &Place, out: &Path, epoch: Option<Epoch>) -> Result<Epoch> {
    let archive = Archive::open(place)?;
    let folder = out.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let Ok(scratch) = disk::scratch_in(folder, ".weights-") else {
        bad_input!("cannot write {}: its folder is missing or read-only", out.display());
    };
    let store = store_at(scratch.path());
    let manifest = match epoch {
        Some(epoch) => fetch(place, &archive, epoch, &store)?,
        None => fetch_latest(place, &archive, &store)?,
    };
    archive.verdicts().require_trusted(manifest.epoch)?;
    let paths: Vec<_> =
        (0..manifest.shards.len()).map(|stage| store.0.path(shard_path(manifest.epoch, stage))).collect();
    let aliases = match &archive.assignment {
        Some(assignment) => assignment.subject.model.aliases.clone(),
        None => archive.folder.read(ALIASES)?.unwrap_or_default(),
    };
    let origin = origin_in(&archive);
    disk::replace_durably(out, |draft| {
        Snapshot::open(&paths)?.export(&File::create(draft)?, &aliases, &origin)
    })
    .with_context(|| format!("cannot write {}", out.display()))?;
    let assigned = archive.assignment.as_ref().map(|it| it.subject.job.clone());
    let job = assigned.or_else(|| archive.folder.read::<Job>(JOB).ok()?);
    let trained = (manifest.epoch, job.map_or(0, |it| it.training.sampled_steps));
    File::open(out).into_iter().for_each(|file| crate::known_weights::note_export(file, trained, &origin));
    Ok(manifest.epoch)
}

/// What the weights of the run in `folder` were made for. A reference has no `subject`.
pub fn origin_of(folder: &RunFolder, subject: Option<&Subject>) -> Origin {
    origin_with(None, folder, subject)
}

/// The same for a run or a backup.
pub(super) fn origin_in(archive: &Archive) -> Origin {
    let backed_up = archive.holders.values().find_map(|holder| match holder {
        Holder::Backup(backup) => backup.description().ok()?.names,
        _ => None,
    });
    origin_with(backed_up, &archive.folder, archive.assignment.as_ref().map(|it| &it.subject))
}

/// The same, with the record of names that a backup has.
fn origin_with(names: Option<serde_json::Value>, folder: &RunFolder, subject: Option<&Subject>) -> Origin {
    // A record that is damaged costs an export only its names.
    let names = names.or_else(|| folder.read(NAMES).ok()?).unwrap_or_default();
    let recorded = || serde_json::from_value(names["sha256"].clone()).ok();
    let columns = serde_json::from_value(names["columns"].clone()).ok();
    let dataset = subject.map(|it| it.dataset.clone()).or_else(|| folder.read(DATASET).ok()?);
    Origin::new(
        dataset.as_ref(),
        subject.and_then(|it| it.name_digests.clone()).or_else(recorded),
        columns.as_ref(),
    )
}

/// Short epochs are removed sooner than they can be asked for. It then takes the newest copy first, and sees afterwards
/// whether that was saved.
pub(super) fn fetch_latest(place: &Place, archive: &Archive, store: &Store<Folder>) -> Result<Manifest> {
    let latest = archive.latest()?;
    fetch(place, archive, latest, store).or_else(|error| {
        let newest_copy = |_| {
            let stored = archive.ask_all::<BTreeSet<Epoch>>(Query::Epochs, PROMPT);
            let newest = stored.values().flatten().copied().filter(|&epoch| epoch > latest);
            let source = |epoch| {
                let holders = archive
                    .holders
                    .clone()
                    .into_iter()
                    .filter(|(it, _)| stored.get(it).is_some_and(|it| it.contains(&epoch)));
                let copies = Vec::from_iter(ask_at_once::<_, Manifest>(
                    holders,
                    Query::Epoch(Wanted::Manifest(epoch)),
                    PROMPT,
                ));
                Some((epoch, source_among(&copies)?))
            };
            let newest = BTreeSet::from_iter(newest);
            (!newest.is_empty()).then(|| newest.into_iter().rev().find_map(source))
        };
        let if_saved = |found: Option<_>| {
            let (epoch, source) = found?;
            let fetch = DiskWork::Fetch(epoch, source, 0);
            let supply = Download::new(&archive.holders, store, STALL_DEADLINE);
            let DiskEvent::Fetched(_, sum, _) = fetch.run(store, &supply) else { return None };
            std::thread::sleep(2 * POLL);
            let later = Archive::open_until(place, |_| true).ok()?;
            let is_saved =
                later.saved.epoch() >= epoch && later.record_covering(epoch, PROMPT)?.weights_sha256 == sum;
            store.manifest(epoch).ok().filter(|_| is_saved)
        };
        // Only an epoch that is no longer kept is the caller's mistake, which this one was not.
        if !error.is::<BadInput>() {
            return Err(error);
        }
        let found = (0..ATTEMPTS).map_while(newest_copy).find_map(if_saved);
        found.with_context(|| format!("the run removed epoch {latest} before it could be read; try again"))
    })
}

/// Where to get all of an epoch, if these `copies` of it have that between them.
fn source_among(copies: &[(Machine, Manifest)]) -> Option<Source> {
    Pieces::best(copies.iter().map(|(holder, it)| (holder.clone(), it.share.as_ref()))).source()
}

/// Makes a whole copy of `epoch` in `store`, from the first holders that have one between them.
pub(super) fn fetch(
    place: &Place,
    archive: &Archive,
    epoch: Epoch,
    store: &Store<Folder>,
) -> Result<Manifest> {
    let record = saved_record(archive, epoch)?;
    let mut unread = BTreeSet::from_iter(archive.silent.iter().chain(archive.holders.keys()).cloned());
    let (mut has_bad_copy, mut hung) = (false, VecDeque::<(Machine, Duration)>::new());
    let mut shares = Vec::new();
    // Gives the outcome, unless another holder may do better.
    let mut try_holder =
        |holder: Machine, patience, unread: &mut BTreeSet<Machine>, hung: &mut VecDeque<_>| {
            let supply = Download::new(&archive.holders, store, patience);
            let outcome = match supply.manifest(&holder, &record) {
                Ok(manifest) if manifest.is_whole() => {
                    supply.fetch(&record, Source::Copies(vec![holder.clone()]))
                }
                // Shares are tried as soon as they are enough, and after that only when all have been heard of.
                Ok(manifest) => {
                    let were_enough = source_among(&shares).is_some();
                    shares.push((holder.clone(), manifest));
                    let Some(source) =
                        source_among(&shares).filter(|_| !were_enough || patience > STALL_DEADLINE)
                    else {
                        unread.remove(&holder);
                        return None;
                    };
                    download(&archive.holders, &record, source, store, patience.min(2 * STALL_DEADLINE))
                }
                failure => failure,
            };
            match outcome {
                Err(error) if error.is::<Hung>() => hung.push_back((holder, patience)),
                Err(error) if error.is::<Unread>() => {}
                Err(error) if error.is::<Corrupt>() => {
                    has_bad_copy = true;
                    unread.remove(&holder);
                }
                outcome => return Some(outcome),
            }
            None
        };
    for (holder, epochs) in archive.ask_patiently::<BTreeSet<Epoch>>(Query::Epochs, STORE_SCAN) {
        if !epochs.contains(&epoch) {
            unread.remove(&holder);
        } else if let Some(outcome) = try_holder(holder, STALL_DEADLINE, &mut unread, &mut hung) {
            return outcome;
        }
    }
    // A disk that hangs is waited for only once no other has the epoch. Several take ever longer turns, as one may be merely slow.
    while let Some((holder, waited)) = hung.pop_front() {
        if waited >= STORE_SCAN {
            continue;
        }
        warn(format_args!("waiting for the disk of {holder}, which hangs"));
        let patience = if hung.is_empty() { STORE_SCAN } else { 2 * waited };
        if let Some(outcome) = try_holder(holder, patience, &mut unread, &mut hung) {
            return outcome;
        }
    }
    let contents = Vec::from_iter(archive.ask_patiently::<Contents>(Query::Contents(0), STORE_SCAN));
    let found = contents.iter().map(|(name, contents)| (name, &archive.holders[name], contents));
    if let Some(manifest) = rebuild(&record, found, store)? {
        return Ok(manifest);
    }
    // The run may have removed it meanwhile.
    require_kept(Archive::open_until(place, |_| true).as_ref().unwrap_or(archive), epoch)?;
    if let Some(manifest) =
        fetch_from_former_hosts(archive, &contents, &record, store, &mut unread, &mut has_bad_copy)?
    {
        return Ok(manifest);
    }
    ensure!(
        unread.is_empty(),
        "no good copy of epoch {epoch} could be read; try again with {} back",
        listed(&unread)
    );
    let lack = format!("no machine has a good copy of epoch {epoch}; see `stratum verify`");
    ensure!(has_bad_copy, lack);
    bail!(Corrupt(lack))
}

/// Puts an epoch together in `store` from the shares or the local shards that were `found`, if they make a good copy.
pub(super) fn rebuild<'a>(
    record: &Record,
    found: impl Iterator<Item = (&'a Machine, &'a Holder, &'a Contents)>,
    store: &Store<Folder>,
) -> Result<Option<Manifest>> {
    // A machine and a store in the run's folder may have the same name.
    let found = Vec::from_iter(
        found
            .enumerate()
            .map(|(at, (name, holder, it))| (Machine::from(&*format!("{name} {at}")), holder, it)),
    );
    let shares = found.iter().filter_map(|(name, _, it)| Some((name.clone(), it.copy_of(record)?)));
    let shares = Pieces::best(shares.filter(|(_, share)| share.is_some()));
    let local = found.iter().filter_map(|(name, _, it)| Some((name, it.local.get(&record.epoch)?)));
    let sources = [shares.source(), Source::from_local(local)];
    let holders = found.into_iter().map(|(name, holder, _)| (name, holder.clone())).collect();
    for source in sources.into_iter().flatten() {
        match download(&holders, record, source, store, STALL_DEADLINE) {
            Err(error) if error.is::<Corrupt>() || error.is::<Unread>() || error.is::<Hung>() => {}
            outcome => return outcome.map(Some),
        }
    }
    Ok(None)
}

/// The stores into which Ray's former hosts have given what they have of `epoch`. Those that are away are added to `unread`.
fn search_former_hosts(
    archive: &Archive,
    epoch: Epoch,
    unread: &mut BTreeSet<Machine>,
) -> Result<BTreeMap<Machine, Holder>> {
    let (folder, hosts) = (&archive.folder, archive.folder.path(RAY));
    let cluster = archive.assignment.as_ref().map(|assignment| &assignment.subject.job.cluster);
    let Some(cluster) = cluster.filter(|it| it.launcher == Launcher::Ray && hosts.exists()) else {
        return Ok(BTreeMap::new());
    };
    let absent = search_ray_hosts(cluster, folder, epoch).with_context(|| {
        format!("no machine that answers has epoch {epoch}, and Ray's other hosts cannot be searched")
    })?;
    unread.extend(absent.iter().map(|host| Machine::from(host.as_str())));
    let fetched = folder.stores().into_iter().filter(|(_, path)| path.starts_with(&hosts));
    Ok(fetched.map(|(name, path)| (name, Holder::Folder(path))).collect())
}

/// Ray may have taken a host from the run with its copy on it, or with what the holders' `contents` lack.
/// Those that cannot be read are added to `unread`.
fn fetch_from_former_hosts(
    archive: &Archive,
    contents: &[(Machine, Contents)],
    record: &Record,
    store: &Store<Folder>,
    unread: &mut BTreeSet<Machine>,
    has_bad_copy: &mut bool,
) -> Result<Option<Manifest>> {
    let fetched = search_former_hosts(archive, record.epoch, unread)?;
    for name in fetched.keys() {
        match download(&fetched, record, Source::Copies(vec![name.clone()]), store, STORE_SCAN) {
            Err(error) if error.is::<Unread>() => drop(unread.insert(name.clone())),
            Err(error) if error.is::<Corrupt>() => *has_bad_copy = true,
            outcome => return outcome.map(Some),
        }
    }
    let theirs = Vec::from_iter(ask_at_once::<_, Contents>(fetched.clone(), Query::Contents(0), STORE_SCAN));
    let ours = contents.iter().map(|(name, it)| (name, &archive.holders[name], it));
    rebuild(record, ours.chain(theirs.iter().map(|(name, it)| (name, &fetched[name], it))), store)
}

/// The record of `epoch`, or of the latest saved one, if the run still keeps it.
pub fn latest_saved(place: &Place, epoch: Option<Epoch>) -> Result<Record> {
    let archive = Archive::open(place)?;
    let epoch = epoch.map_or_else(|| archive.latest(), Ok)?;
    let record = saved_record(&archive, epoch)?;
    require_kept(&archive, epoch)
        .map(|()| record.clone())
        .or_else(|error| if holders_of(&archive, epoch).next().is_some() { Ok(record) } else { Err(error) })
}

/// The record of a saved epoch, even if its shards are no longer kept.
pub fn record_of(place: &Place, epoch: Epoch) -> Result<Record> {
    saved_record(&Archive::open(place)?, epoch)
}

/// The digest of an epoch's whole state, if any machine still has it.
pub fn digest_of(place: &Place, record: &Record) -> Result<Option<u64>> {
    let (archive, epoch) = (Archive::open(place)?, record.epoch);
    if holders_of(&archive, epoch).next().is_none() {
        return Ok(None);
    }
    let scratch = disk::scratch_in(&place.run, ".weights-")?;
    let store = store_at(scratch.path());
    let stages = 0..fetch(place, &archive, epoch, &store)?.shards.len();
    let paths = Vec::from_iter(stages.map(|stage| store.0.path(shard_path(epoch, stage))));
    Ok(Some(Snapshot::open(&paths)?.digest()))
}

fn holders_of(archive: &Archive, epoch: Epoch) -> impl Iterator<Item = Machine> {
    let stored = archive.ask_patiently::<BTreeSet<Epoch>>(Query::Epochs, STORE_SCAN);
    stored.filter_map(move |(holder, epochs)| epochs.contains(&epoch).then_some(holder))
}

/// The longest commit log, and of those the fullest. They can differ in nothing else.
pub(super) fn longest(contents: &BTreeMap<Machine, Contents>) -> Option<&CommitLog> {
    contents
        .values()
        .map(|contents| &contents.commit_log)
        .max_by_key(|commit_log| (commit_log.next_epoch(), commit_log.since(0).len()))
}

/// Fails unless `epoch` is known to be saved.
pub(super) fn saved_record(archive: &Archive, epoch: Epoch) -> Result<Record> {
    if epoch > archive.saved.epoch() {
        ensure!(archive.saved.is_latest(), "epoch {epoch} cannot be found: {}. Try again", archive.doubt());
        bad_input!("epoch {epoch} is not saved; the latest is {}", archive.saved.epoch());
    }
    if let Some(first) = archive.first_on_dataset().filter(|&first| epoch < first) {
        bad_input!(
            "epoch {epoch} is of the run on an older dataset that this one went on from; its own begin at {first}"
        );
    }
    match archive.record_covering(epoch, STORE_SCAN) {
        Some(record) if record.epoch == epoch => Ok(record),
        Some(next) => bad_input!(
            "epoch {epoch} was not saved, because of `save_every`; the next that was is {}",
            next.epoch
        ),
        None => {
            require_kept(archive, epoch)?;
            let mut unread = BTreeSet::new();
            let fetched = search_former_hosts(archive, epoch, &mut unread)?;
            let mut theirs = ask_at_once::<_, Contents>(fetched, Query::Contents(0), STORE_SCAN);
            if let Some(record) = theirs.find_map(|(_, it)| it.commit_log.get(epoch).cloned()) {
                return Ok(record);
            }
            let read = archive.ask_all::<Contents>(Query::Contents(0), PROMPT);
            let is_read = |name: &&Machine| {
                read.get(name).is_some_and(|it| !it.is_partial && it.commit_log.get(epoch).is_none())
            };
            unread.extend(
                archive.silent.iter().chain(archive.holders.keys()).filter(|it| !is_read(it)).cloned(),
            );
            ensure!(
                unread.is_empty(),
                "the record of epoch {epoch} could not be read; try again with {} back",
                listed(unread)
            );
            ensure!(archive.saved.epoch() > 0, "no machine has a saved epoch yet");
            bail!(Corrupt(format!("epoch {epoch} was saved, but no machine has its record")))
        }
    }
}

/// Fails if the run is known to keep `epoch` no more.
pub(crate) fn require_kept(archive: &Archive, epoch: Epoch) -> Result<()> {
    let Some(latest) = archive.record_covering(archive.saved.epoch(), PROMPT).filter(|it| !it.keeps(epoch))
    else {
        return Ok(());
    };
    let best =
        latest.best_epoch().filter(|&best| best < latest.kept_from).map(|best| format!("{best} (the best)"));
    let former = latest.former_best.filter(|&it| it < latest.kept_from).map(|it| it.to_string());
    let kept = ["0".into()]
        .into_iter()
        .chain(former)
        .chain(best)
        .chain([format!("{} to {}", latest.kept_from, latest.epoch)]);
    bad_input!(
        "epoch {epoch} is no longer kept; the run has {}. `keep_epochs` says how many stay",
        listed(kept)
    )
}

/// Fetches an epoch the way that an agent repairs one, and holds it to its record.
fn download(
    sources: &BTreeMap<Machine, Holder>,
    record: &Record,
    source: Source,
    store: &Store<Folder>,
    patience: Duration,
) -> Result<Manifest> {
    Download::new(sources, store, patience).fetch(record, source)
}

/// A copy could not be had, which says nothing of its bytes.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unread(String);

#[derive(Debug, thiserror::Error)]
#[error("a disk hangs")]
struct Hung;

struct Download<'a> {
    sources: &'a BTreeMap<Machine, Holder>,
    into: &'a Store<Folder>,
    /// The last failure that was no verdict on a copy.
    unread: Cell<Option<io::Error>>,
    /// For each read of a folder. An agent gives its own disk up.
    patience: Duration,
    has_hung: Cell<bool>,
}

impl<'a> Download<'a> {
    fn new(sources: &'a BTreeMap<Machine, Holder>, store: &'a Store<Folder>, patience: Duration) -> Self {
        Self { sources, into: store, unread: Cell::new(None), patience, has_hung: Cell::new(false) }
    }

    /// What `holder` has of the recorded weights.
    fn manifest(&self, holder: &Machine, record: &Record) -> Result<Manifest> {
        let json = self.ask(Some(holder), Wanted::Manifest(record.epoch)).unwrap_or_default();
        let manifest = serde_json::from_slice::<Manifest>(&json).ok();
        manifest
            .filter(|it| it.weights_sha256 == record.weights_sha256)
            .ok_or_else(|| self.failure(record.epoch))
    }

    fn fetch(&self, record: &Record, source: Source) -> Result<Manifest> {
        match DiskWork::Fetch(record.epoch, source, 0).run(self.into, self) {
            DiskEvent::Fetched(epoch, sum, _) if sum == record.weights_sha256 => {
                Ok(self.into.manifest(epoch)?)
            }
            DiskEvent::Refused(_, why) => {
                Err(io::Error::other(why)).context(format!("cannot write to {}", self.into.0.root.display()))
            }
            _ => Err(self.failure(record.epoch)),
        }
    }

    /// Why `epoch` has not come.
    fn failure(&self, epoch: Epoch) -> anyhow::Error {
        match self.unread.take() {
            _ if self.has_hung.get() => Hung.into(),
            Some(why) => Unread(format!("epoch {epoch} could not be read: {why}")).into(),
            None => Corrupt(format!(
                "no machine that answers has a good copy of epoch {epoch}; see `stratum verify`"
            ))
            .into(),
        }
    }

    fn read(&self, holder: &Holder, query: Query) -> io::Result<Vec<u8>> {
        if matches!(holder, Holder::Agent(..)) {
            return holder.bytes(&query);
        }
        let (holder, (sender, outcome)) = (holder.clone(), mpsc::channel());
        background("read", move || sender.send(holder.bytes(&query)).is_ok());
        outcome.recv_timeout(self.patience).unwrap_or_else(|why| {
            self.has_hung.set(why == mpsc::RecvTimeoutError::Timeout);
            Err(io::Error::other(why))
        })
    }
}

impl Supply for Download<'_> {
    fn ask(&self, holder: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>> {
        let holder = holder.and_then(|name| self.sources.get(name)).ok_or(io::ErrorKind::NotFound)?;
        self.read(holder, Query::Epoch(wanted)).inspect_err(|error| {
            // An agent gives its errors as text.
            let (text, missing) = (error.to_string(), io::Error::from_raw_os_error(libc::ENOENT).to_string());
            if text != missing && !text.ends_with("fails its checksum") {
                self.unread.set(Some(io::Error::other(text)));
            }
        })
    }

    fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        self.into.0.weights_sha256(paths)
    }
}
