//! Getting one saved epoch out of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, Error, Result, anyhow, bail};
use stratum_base::timeouts::POLL;
use stratum_base::{Corrupt, bad_input};
use stratum_model::shard::Snapshot;
use stratum_protocol::agent::{DiskEvent, DiskWork, Supply, Wanted};
use stratum_protocol::store::{Contents, Manifest, Store, shard_path};
use stratum_protocol::{CommitLog, Epoch, Heartbeat, Machine, Record, Source, listed};

use super::{Archive, Holder, PROMPT, Place};
use crate::disk::{self, Folder, store_at};
use crate::events::LogState;
use crate::net::Query;
use crate::run_folder::EVENTS;

/// A run with short epochs may remove the latest one while it is being read.
const ATTEMPTS: usize = 20;

/// Writes the weights of `epoch`, or of the latest saved one, as a safetensors file. Returns the epoch.
pub fn export(place: &Place, out: &Path, epoch: Option<Epoch>) -> Result<Epoch> {
    let archive = Archive::open(place)?;
    let folder = out.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let Ok(scratch) = disk::scratch_in(folder, ".weights-") else {
        bad_input!("cannot write {}: its folder is missing or read-only", out.display());
    };
    let store = store_at(scratch.path());
    if place.join.is_some() && epoch.is_none() {
        archive.require_caught_up()?;
    }
    let (record, holders) = choose(&archive, epoch)?;
    let manifest = download(&archive.holders, &record, &holders, &store).or_else(|error| {
        // Machines answer at different moments, and the log lags. So the copy may be gone, or have come since.
        let attempts = (0..ATTEMPTS).take_while(|_| epoch.is_none());
        let mut newer =
            attempts.map_while(|_| newest_copy(&archive).filter(|&(newest, _)| newest >= record.epoch));
        let found = newer.find_map(|(newest, holder)| download_if_saved(&archive, newest, holder, &store));
        found.ok_or_else(|| unless_away(error, &archive, &record))
    })?;
    let paths: Vec<_> =
        (0..manifest.shards.len()).map(|stage| store.0.path(shard_path(manifest.epoch, stage))).collect();
    disk::replace_durably(out, |draft| Snapshot::open(&paths)?.export(&File::create(draft)?))
        .with_context(|| format!("cannot write {}", out.display()))?;
    Ok(manifest.epoch)
}

/// An epoch is not known to be corrupt while a machine that took a copy of it is away.
fn unless_away(error: Error, archive: &Archive, Record { epoch, machines, .. }: &Record) -> Error {
    if !error.is::<Corrupt>() {
        return error;
    }
    let present = archive.ask_all::<BTreeSet<Epoch>>(Query::Epochs, PROMPT);
    let known = archive.silent.iter().chain(archive.holders.keys());
    let away = Vec::from_iter(known.filter(|it| machines.contains(it) && !present.contains_key(*it)));
    if away.is_empty() {
        return error;
    }
    anyhow!("no machine that answers has a good copy of epoch {epoch}; try again with {} back", listed(away))
}

fn newest_copy(archive: &Archive) -> Option<(Epoch, Machine)> {
    let stored = archive.ask_all::<BTreeSet<Epoch>>(Query::Epochs, PROMPT);
    stored.into_iter().filter_map(|(holder, epochs)| Some((*epochs.last()?, holder))).max()
}

/// Short epochs are removed sooner than the commit log is read. So this takes the copy first, and then waits for
/// it to be saved.
fn download_if_saved(
    archive: &Archive,
    epoch: Epoch,
    holder: Machine,
    store: &Store<Folder>,
) -> Option<Manifest> {
    let fetch = DiskWork::Fetch(epoch, Source::Copies(vec![holder]), 0);
    let DiskEvent::Fetched(_, sum) =
        fetch.run(store, &Download { sources: &archive.holders, into: &store.0 })
    else {
        return None;
    };
    std::thread::sleep(2 * POLL);
    let contents = archive.ask_all(Query::Contents(0), PROMPT);
    let is_saved =
        declared(archive).ok()? >= Some(epoch) && longest(&contents)?.get(epoch)?.weights_sha256 == sum;
    store.manifest(epoch).ok().filter(|_| is_saved)
}

/// The record of `epoch`, or of the latest saved one, if the run still keeps it.
pub fn latest_saved(place: &Place, epoch: Option<Epoch>) -> Result<Record> {
    Ok(choose(&Archive::open(place)?, epoch)?.0)
}

/// The record of a saved epoch, even if its shards are no longer kept.
pub fn record_of(place: &Place, epoch: Epoch) -> Result<Record> {
    let archive = Archive::open(place)?;
    let contents = archive.ask_all(Query::Contents(0), PROMPT);
    let remembered = longest(&contents).and_then(|log| log.get(epoch)).cloned();
    remembered.map_or_else(|| Ok(choose(&archive, Some(epoch))?.0), Ok)
}

/// The digest of an epoch's whole state, if any machine still has it.
pub fn digest_of(place: &Place, record: &Record) -> Result<Option<u64>> {
    let (archive, epoch) = (Archive::open(place)?, record.epoch);
    let holders = holders(&archive.ask_all(Query::Contents(0), PROMPT), record);
    if holders.is_empty() {
        return Ok(None);
    }
    let scratch = disk::scratch_in(&place.run, ".weights-")?;
    let store = store_at(scratch.path());
    let stages = 0..download(&archive.holders, record, &holders, &store)?.shards.len();
    let paths = Vec::from_iter(stages.map(|stage| store.0.path(shard_path(epoch, stage))));
    Ok(Some(Snapshot::open(&paths)?.digest()))
}

/// The last epoch that the user has been told is saved, by the log or by any agent.
pub(super) fn declared(archive: &Archive) -> Result<Option<Epoch>> {
    let heartbeats = archive.ask_all::<Heartbeat>(Query::Heartbeat, PROMPT);
    let logged = LogState::read(&archive.folder.path(EVENTS))?.saved();
    Ok(heartbeats.values().map(|heartbeat| heartbeat.saved).fold(logged, Option::max))
}

/// The longest commit log, and of those the fullest. They can differ in nothing else.
pub(super) fn longest(contents: &BTreeMap<Machine, Contents>) -> Option<&CommitLog> {
    contents
        .values()
        .map(|contents| &contents.commit_log)
        .max_by_key(|commit_log| (commit_log.next_epoch(), commit_log.since(0).len()))
}

fn choose(archive: &Archive, epoch: Option<Epoch>) -> Result<(Record, Vec<Machine>)> {
    let told = declared(archive)?;
    let (declared, contents) = (told.unwrap_or(0), archive.ask_all(Query::Contents(0), PROMPT));
    let recorded = longest(&contents).and_then(|commit_log| Some((commit_log, commit_log.latest()?)));
    let Some((commit_log, latest)) =
        recorded.filter(|(_, latest)| latest.epoch >= epoch.unwrap_or(declared).min(declared))
    else {
        match declared {
            0 => bail!("no machine that answers has a saved epoch yet"),
            _ => bail!(Corrupt(format!(
                "epoch {declared} was saved, but no machine that answers has its record"
            ))),
        }
    };
    // The log may be behind a run that has since removed the epoch that the log ends with. And with no log,
    // after a loss of power, nobody remembers what was declared, which must not be taken for epoch 0.
    let is_forgotten = told.is_none() && !archive.folder.path(EVENTS).exists();
    let epoch =
        epoch.unwrap_or(if is_forgotten || declared < latest.kept_from { latest.epoch } else { declared });
    if epoch > latest.epoch {
        bad_input!("epoch {epoch} is not saved; the latest is {}", latest.epoch);
    }
    if let Some(next) = commit_log.covering(epoch).filter(|next| next.epoch > epoch) {
        bad_input!(
            "epoch {epoch} was not saved, because of `save_every`; the next that was is {}",
            next.epoch
        );
    }
    let found = commit_log.get(epoch).map(|record| (record.clone(), holders(&contents, record)));
    let Some(found) = found.filter(|(_, holders)| !holders.is_empty() || latest.keeps(epoch)) else {
        let best = latest
            .best_epoch()
            .filter(|&best| best < latest.kept_from)
            .map(|best| format!("{best} (the best)"));
        let kept =
            ["0".into()].into_iter().chain(best).chain([format!("{} to {}", latest.kept_from, latest.epoch)]);
        bad_input!(
            "epoch {epoch} is no longer kept; the run has {}. `keep_epochs` says how many stay",
            listed(kept)
        );
    };
    Ok(found)
}

pub(super) fn holders(contents: &BTreeMap<Machine, Contents>, record: &Record) -> Vec<Machine> {
    let holds = |contents: &Contents| contents.copies.get(&record.epoch) == Some(&record.weights_sha256);
    contents.iter().filter(|(_, contents)| holds(contents)).map(|(machine, _)| machine.clone()).collect()
}

/// Fetches an epoch the way that an agent repairs one, and holds it to its record.
pub(super) fn download(
    sources: &BTreeMap<Machine, Holder>,
    record: &Record,
    holders: &[Machine],
    store: &Store<Folder>,
) -> Result<Manifest> {
    let fetch = DiskWork::Fetch(record.epoch, Source::Copies(holders.to_vec()), 0);
    match fetch.run(store, &Download { sources, into: &store.0 }) {
        DiskEvent::Fetched(epoch, sum) if sum == record.weights_sha256 => Ok(store.manifest(epoch)?),
        DiskEvent::Refused(_, why) => {
            Err(io::Error::other(why)).context(format!("cannot write to {}", store.0.root.display()))
        }
        _ => bail!(Corrupt(format!(
            "no machine that answers has a good copy of epoch {}; see `stratum verify`",
            record.epoch
        ))),
    }
}

struct Download<'a> {
    sources: &'a BTreeMap<Machine, Holder>,
    into: &'a Folder,
}

impl Supply for Download<'_> {
    fn ask(&self, holder: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>> {
        let holder = holder.and_then(|name| self.sources.get(name)).ok_or(io::ErrorKind::NotFound)?;
        holder.bytes(&Query::Epoch(wanted))
    }

    fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        self.into.weights_sha256(paths)
    }
}
