//! A run's saved epochs in a folder or a bucket, from which it can go on when its machines and its own folder are lost.
//!
//! ```text
//! stratum-backup.json                         the run that may write here, and the folder below that is in use
//! run-ID/run.json                             its assignment, and what its columns are called
//! run-ID/records/000000.json                  the records of some hundred epochs
//! run-ID/epochs/000012-CRC/stage-0.safetensors
//! run-ID/epochs/000012-CRC/manifest.json      written once the shards have been read back
//! ```
//!
//! A file appears whole or not at all, and a copy's folder is named for its bytes. So two writers of one run do no harm.
//! The run's credentials are never copied.

mod keeper;
mod restore;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_base::{Corrupt, bad_input, is_url};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::disk::{self, Folder};
use stratum_cluster::net::Query;
use stratum_cluster::sealed_json::{has_seal, seal, unseal};
use stratum_cluster::verdicts::Recomputed;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::{Checksum, Contents, Manifest, PIECE_BYTES, Store, is_verdict};
use stratum_protocol::{Epoch, Record};

pub use self::keeper::{Keeper, Progress};

const OWNER: &str = "stratum-backup.json";
const RUN: &str = "run.json";
const EPOCHS: &str = "epochs";
const RECORDS: &str = "records";
const EPOCHS_A_PAGE: Epoch = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Owner {
    /// The id of that run's credentials. A run that goes on from the backup has new ones, which shuts its old machines out.
    run: String,
    /// That of the run that began the backup.
    first_run: String,
}

/// What a run's folder has beside its epochs.
#[derive(Serialize, Deserialize)]
pub struct Description {
    /// What the run trains, and how it last did.
    pub assignment: Assignment,
    last_check: Option<Recomputed>,
    names: Option<serde_json::Value>,
}

/// A copy that was read back once.
#[derive(Serialize, Deserialize)]
struct Copy {
    manifest: Manifest,
    record: Record,
}

/// Names a copy's folder. An epoch that is redone on another plan has other shards.
type CopyId = (Epoch, u32);

/// A backup, as it was when it was last listed.
pub struct Backup {
    location: String,
    files: Arc<dyn stratum_graph::Store>,
    owner: Option<Owner>,
    copies: BTreeMap<CopyId, Copy>,
    unfinished: Vec<CopyId>,
}

/// Whether `run` names a backup, and no run's folder.
pub fn is_backup(run: &Path) -> bool {
    is_url(&run.to_string_lossy()) || run.join(OWNER).exists()
}

impl Backup {
    /// Lists what is at `location`, which may be nothing.
    pub fn open(location: &str) -> Result<Self> {
        let ((owner, copies, unfinished), files) =
            (Default::default(), stratum_supply::open_store(location)?);
        let mut backup = Self { location: location.into(), files, owner, copies, unfinished };
        backup.refresh().with_context(|| format!("cannot read the backup at {location}"))?;
        Ok(backup)
    }

    fn refresh(&mut self) -> Result<()> {
        let owner = self.get::<Owner>(OWNER)?;
        if owner.as_ref().is_some_and(|it| !it.first_run.bytes().all(|byte| byte.is_ascii_alphanumeric())) {
            bad_input!("{}/{OWNER} names no run", self.location);
        }
        let mut known = std::mem::take(&mut self.copies);
        known.retain(|_, _| owner == self.owner);
        (self.owner, self.unfinished) = (owner, Vec::new());
        let id = |name: String| {
            let (epoch, crc) = name.split_once('-')?;
            epoch.parse().ok().zip(u32::from_str_radix(crc, 16).ok())
        };
        for id in self.files.list(&self.path(EPOCHS))?.into_iter().filter_map(id) {
            let read = || self.get_unless_damaged::<Copy>(&self.manifest_path(id));
            match known.remove(&id).map_or_else(read, |copy| Ok(Some(copy)))? {
                Some(copy) if copy.record.epoch == id.0 => drop(self.copies.insert(id, copy)),
                _ => self.unfinished.push(id),
            }
        }
        Ok(())
    }

    /// The id of the credentials of the run that may write to it.
    pub fn owner(&self) -> Option<&str> {
        self.owner.as_ref().map(|it| &*it.run)
    }

    /// Makes it the backup of `run`, which goes on with its epochs if it has any.
    pub fn claim(&mut self, run: &str) -> Result<()> {
        if !is_url(&self.location) && !Path::new(&self.location).exists() {
            disk::create_private(self.location.as_ref())?;
        }
        let earlier = self.owner.as_ref().filter(|_| !self.copies.is_empty());
        let owner = Owner { run: run.into(), first_run: earlier.map_or(run, |it| &it.first_run).into() };
        self.put(OWNER, &owner)?;
        self.refresh()
    }

    /// Its newest epoch. The run may have saved later ones.
    pub fn newest(&self) -> Option<Epoch> {
        self.epochs().pop_last()
    }

    fn epochs(&self) -> BTreeSet<Epoch> {
        self.copies.keys().map(|&(epoch, _)| epoch).collect()
    }

    /// The run that it is of. It fails unless there is an epoch too.
    pub fn description(&self) -> Result<Description> {
        match self.get(&self.path(RUN))? {
            Some(description) if !self.copies.is_empty() => Ok(description),
            _ => bad_input!("{} holds no backup of a saved epoch; name the job's `backup`", self.location),
        }
    }

    /// Uploads the copy of an epoch that `store` has, and reads it back. `go_on` is asked before each piece.
    fn add(
        &mut self,
        record: &Record,
        store: &Store<Folder>,
        go_on: &dyn Fn() -> io::Result<()>,
    ) -> Result<()> {
        let manifest = store.manifest(record.epoch)?;
        let id = (record.epoch, Checksum::of(&serde_json::to_vec(&manifest.shards)?).crc32);
        for (shard, checksum) in manifest.shards.iter().enumerate() {
            let path = self.shard_path(id, shard);
            let mut draft = self.files.create(&path)?;
            checksum.verify(&path, |offset| {
                let piece = go_on().and_then(|()| store.piece_of_shard(record.epoch, shard, offset))?;
                draft.write_all(&piece).map(|()| piece)
            })?;
            draft.finish()?;
            self.sync_name(&path)?;
        }
        self.read_through(id, &manifest, go_on).context("it does not read back as it was written")?;
        let copy = Copy { manifest, record: record.clone() };
        self.put(&self.manifest_path(id), &copy)?;
        self.copies.insert(id, copy);
        self.unfinished.retain(|&it| it != id);
        Ok(())
    }

    fn read_through(
        &self,
        id: CopyId,
        manifest: &Manifest,
        go_on: &dyn Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        manifest.shards.iter().enumerate().try_for_each(|(shard, checksum)| {
            let piece_at = |offset| go_on().and_then(|()| self.piece(id, manifest, shard, offset));
            checksum.verify(&self.shard_path(id, shard), piece_at)
        })
    }

    fn piece(&self, id: CopyId, manifest: &Manifest, shard: usize, offset: u64) -> io::Result<Vec<u8>> {
        let (bytes, path) =
            (manifest.shards.get(shard).ok_or(ErrorKind::NotFound)?.bytes, self.shard_path(id, shard));
        let mut piece = vec![0; bytes.saturating_sub(offset).min(PIECE_BYTES as u64) as usize];
        match self.files.read(vec![(&path, offset, &mut piece)]) {
            Err(error) if error.is::<Corrupt>() => {
                Err(io::Error::new(ErrorKind::InvalidData, format!("{path} fails its checksum")))
            }
            outcome => outcome.map(|()| piece).map_err(in_words),
        }
    }

    fn copy_of(&self, epoch: Epoch) -> io::Result<(CopyId, &Copy)> {
        let found = self.copies.range((epoch, 0)..=(epoch, u32::MAX)).next();
        found.map(|(&id, copy)| (id, copy)).ok_or(ErrorKind::NotFound.into())
    }

    fn remove(&mut self, id: CopyId) -> Result<()> {
        self.copies.remove(&id);
        self.files.remove(&self.copy_path(id))
    }

    /// The records from `epoch` to the end of a page, and of none that is newer than the newest copy.
    fn records_from(&self, epoch: Epoch) -> Result<Vec<Record>> {
        let newest = self.newest().unwrap_or(0);
        for page in epoch / EPOCHS_A_PAGE..=newest / EPOCHS_A_PAGE {
            let labels =
                self.copies.values().map(|it| &it.record).filter(|it| it.epoch / EPOCHS_A_PAGE == page);
            let mut records = self.page(page)?;
            records.extend(labels.map(|it| (it.epoch, it.clone())));
            records.retain(|it, _| (epoch..=newest).contains(it));
            if !records.is_empty() {
                return Ok(records.into_values().collect());
            }
        }
        Ok(Vec::new())
    }

    /// A page that is damaged leaves a gap in the history, and no more.
    fn page(&self, page: u64) -> Result<BTreeMap<Epoch, Record>> {
        Ok(self.get_unless_damaged(&self.page_path(page))?.unwrap_or_default())
    }

    /// The epoch after the last record that a page has.
    fn unrecorded(&self) -> Result<Epoch> {
        let pages = self.files.list(&self.path(RECORDS))?;
        let last = pages.iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok()).max();
        Ok(self.page(last.unwrap_or(0))?.pop_last().map_or(0, |(epoch, _)| epoch + 1))
    }

    fn record(&self, records: &[Record]) -> Result<()> {
        for same in records.chunk_by(|a, b| a.epoch / EPOCHS_A_PAGE == b.epoch / EPOCHS_A_PAGE) {
            let number = same[0].epoch / EPOCHS_A_PAGE;
            let mut page = self.page(number)?;
            page.extend(same.iter().map(|it| (it.epoch, it.clone())));
            self.put(&self.page_path(number), &page)?;
        }
        Ok(())
    }

    /// What it holds, with all copies read through if `checks`.
    pub(crate) fn contents(&self, checks: bool) -> Contents {
        let mut contents = Contents { commit_log_intact: true, ..Contents::default() };
        for (&id, Copy { manifest, record }) in &self.copies {
            contents.commit_log.restore(record.clone());
            match if checks { self.read_through(id, manifest, &|| Ok(())) } else { Ok(()) } {
                Ok(()) => drop(contents.copies.insert(record.epoch, manifest.weights_sha256.clone())),
                Err(error) if is_verdict(&error) => drop(contents.damaged.insert(record.epoch)),
                Err(_) => drop(contents.unreadable.insert(record.epoch)),
            }
        }
        contents
    }

    /// Answers as a machine's store does.
    pub(crate) fn answer(&self, query: &Query) -> io::Result<Vec<u8>> {
        Ok(match *query {
            Query::Contents(checked_bytes) => serde_json::to_vec(&self.contents(checked_bytes > 0))?,
            Query::Epochs => serde_json::to_vec(&self.epochs())?,
            Query::Records(from) | Query::Epoch(Wanted::Records(from)) => {
                serde_json::to_vec(&self.records_from(from).map_err(in_words)?)?
            }
            Query::Epoch(Wanted::Manifest(epoch)) => serde_json::to_vec(&self.copy_of(epoch)?.1.manifest)?,
            Query::Epoch(Wanted::StoredShard(epoch, shard, offset)) => {
                let (id, copy) = self.copy_of(epoch)?;
                self.piece(id, &copy.manifest, shard, offset)?
            }
            _ => return Err(ErrorKind::Unsupported.into()),
        })
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let Some(bytes) = self.files.get_one(path)? else { return Ok(None) };
        let value = if has_seal(&bytes) { unseal(&bytes) } else { Err("it has lost its checksum".into()) };
        Ok(Some(value.map_err(|why| Corrupt(format!("{}/{path} is damaged ({why})", self.location)))?))
    }

    fn get_unless_damaged<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        self.get(path).or_else(|error| if error.is::<Corrupt>() { Ok(None) } else { Err(error) })
    }

    fn put(&self, path: &str, value: &impl Serialize) -> Result<()> {
        self.files.put(path, &seal(value)?)?;
        Ok(self.sync_name(path)?)
    }

    /// In a folder, a file is durable only once the folders above it are.
    fn sync_name(&self, path: &str) -> io::Result<()> {
        let mut folders = Path::new(path).ancestors().skip(1).filter(|_| !is_url(&self.location));
        folders.try_for_each(|folder| File::open(Path::new(&self.location).join(folder))?.sync_all())
    }

    fn path(&self, name: &str) -> String {
        format!("run-{}/{name}", self.owner.as_ref().map_or("", |it| &it.first_run))
    }

    fn page_path(&self, page: u64) -> String {
        self.path(&format!("{RECORDS}/{page:06}.json"))
    }

    fn copy_path(&self, (epoch, crc): CopyId) -> String {
        self.path(&format!("{EPOCHS}/{epoch:06}-{crc:08x}"))
    }

    fn manifest_path(&self, id: CopyId) -> String {
        format!("{}/manifest.json", self.copy_path(id))
    }

    fn shard_path(&self, id: CopyId, shard: usize) -> String {
        format!("{}/stage-{shard}.safetensors", self.copy_path(id))
    }
}

fn in_words(error: anyhow::Error) -> io::Error {
    io::Error::other(format!("{error:#}"))
}
