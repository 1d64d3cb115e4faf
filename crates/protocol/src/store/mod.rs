//! The checkpoint store: what a machine keeps on disk, and the order of writes and syncs that lets it survive a loss
//! of power.
//!
//! ```text
//! ledger                               the commit log: one record a line
//! epochs/000012/manifest               a copy of a checkpoint: the checksums of
//! epochs/000012/stage-0.safetensors    its shards, which are only some of all if the epoch is spread,
//! epochs/000012/record                 and once it is committed, its line of the commit log again
//! incoming/000013/                     a copy on its way
//! local/epochs/, local/incoming/       the same for the shards of the machine's own nodes, where it gets no copy
//! ```
//!
//! Everything is checksummed, and a read has one of the four outcomes of [`Reading`].
//! A shard may be larger than the machine's memory, so it is only ever read, written and sent a piece at a time.

mod local;
mod log_file;
mod reading;
mod shares;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::local::LOCAL;
pub use self::local::{LOCAL_FOLDER, LocalShards, LocalState, local_shard_path};
use self::log_file::Condition;
pub use self::reading::{Reading, is_verdict};
use crate::{CommitLog, Epoch, Record, Share};

/// The commit log, which alone grows in place.
pub const LOG_FILE: &str = "ledger";
const ROOT: &str = "";
const COPIES: Area = Area { root: ROOT, incoming: "incoming", kept: "epochs" };

/// Two folders in `root`. An epoch's folder is filled in the first, and renamed into the second once it is synced.
#[derive(Clone, Copy)]
struct Area {
    root: &'static str,
    incoming: &'static str,
    kept: &'static str,
}

impl Area {
    fn incoming(self, epoch: Epoch) -> String {
        format!("{}/{epoch:06}", self.incoming)
    }

    fn kept(self, epoch: Epoch) -> String {
        format!("{}/{epoch:06}", self.kept)
    }
}

/// The file that a running agent writes twice a second.
pub const PULSE_FILE: &str = "pulse";

/// The most of a shard that is in memory at once.
pub const PIECE_BYTES: usize = 4 << 20;

/// A starting agent reads about this much of its newest copies through. The scrubber gets to the others later.
const BYTES_CHECKED_AT_START: usize = 256 << 20;

/// A folder on a file system. Nothing is durable until it is synced, a new name until its folder is.
pub trait Disk {
    /// A file's contents.
    fn read(&self, path: &str) -> io::Result<Vec<u8>> {
        self.read_part(path, 0, usize::MAX)
    }
    /// What a file holds from `offset` on, up to `most_bytes`.
    fn read_part(&self, path: &str, offset: u64, most_bytes: usize) -> io::Result<Vec<u8>>;
    /// Creates or replaces a file.
    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()>;
    /// Adds to the end of a file that exists.
    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()>;
    /// Makes a file's contents, or a folder's names, durable.
    fn sync(&self, path: &str) -> io::Result<()>;
    /// Moves a file or a folder in one step.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file or a folder, if it is there.
    fn remove(&self, path: &str) -> io::Result<()>;
    /// Creates a folder in one that exists, unless it is there.
    fn create_folder(&self, path: &str) -> io::Result<()>;
    /// The names in a folder.
    fn list(&self, path: &str) -> io::Result<Vec<String>>;
}

/// Identifies a shard's bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// How many there are.
    pub bytes: u64,
    /// Their CRC-32.
    pub crc32: u32,
}

impl Checksum {
    /// The checksum of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self::default().extended(bytes)
    }

    /// Identifies a list of shards.
    pub fn of_all(shards: &[Self]) -> Self {
        Self::of(&seal(&shards))
    }

    /// The checksum of all that `source` gives.
    pub fn of_stream(mut source: impl Read) -> io::Result<Self> {
        let (mut checksum, mut piece) = (Self::default(), Vec::new());
        while source.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut piece)? > 0 {
            checksum = checksum.extended(&piece);
            piece.clear();
        }
        Ok(checksum)
    }

    /// Reads a shard through, and fails with `InvalidData`, naming `what`, unless it has this checksum.
    ///
    /// `piece_at` returns the [`PIECE_BYTES`] from an offset on, or fewer at the end.
    pub fn verify(self, what: &str, mut piece_at: impl FnMut(u64) -> io::Result<Vec<u8>>) -> io::Result<()> {
        let mut found = Self::default();
        loop {
            let piece = piece_at(found.bytes)?;
            found = found.extended(&piece);
            if piece.len() < PIECE_BYTES || found.bytes > self.bytes {
                return if found == self { Ok(()) } else { Err(bad_checksum(what)) };
            }
        }
    }

    fn extended(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc32);
        hasher.update(bytes);
        Self { bytes: self.bytes + bytes.len() as u64, crc32: hasher.finalize() }
    }
}

/// Describes one copy of an epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The epoch.
    pub epoch: Epoch,
    /// Identifies the job that computed it. Earlier builds did not write this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<String>,
    /// Identifies the history that it is of, whatever a later build calls the job. Earlier builds did not write this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<String>,
    /// Ties the copy to the epoch's record.
    pub weights_sha256: String,
    /// Of the copy's shards. An epoch has one for each stage of the grid that wrote it, and for each node with learned embeddings.
    pub shards: Vec<Checksum>,
    /// Which shards those are, if the epoch is spread.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<Share>,
}

impl Manifest {
    fn bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.bytes as usize).sum()
    }
}

/// What a store holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// The good records, with the old ones forgotten.
    pub commit_log: CommitLog,
    /// Whether the commit log's file holds those records and nothing else.
    pub commit_log_intact: bool,
    /// Whether its only flaw is an unfinished last line, as a full disk or a loss of power leaves.
    #[serde(default)]
    pub commit_log_cut_short: bool,
    /// The `weights_sha256` of each good copy.
    pub copies: BTreeMap<Epoch, String>,
    /// Which shards those have that are of spread epochs.
    #[serde(default)]
    pub shares: BTreeMap<Epoch, Share>,
    /// The bad copies. What is good of a bad share is among the good ones too.
    pub damaged: BTreeSet<Epoch>,
    /// The copies that gave an error of reading, and so may be good or bad.
    pub unreadable: BTreeSet<Epoch>,
    /// Whether the commit log or the list of copies gave one, so that the store may hold more than this.
    pub is_partial: bool,
    /// The jobs that the good copies name.
    pub jobs: BTreeSet<String>,
    /// The local shards.
    #[serde(default)]
    pub local: BTreeMap<Epoch, LocalState>,
}

impl Contents {
    fn add(&mut self, Manifest { epoch, job, weights_sha256, share, .. }: Manifest) {
        self.copies.insert(epoch, weights_sha256);
        self.shares.extend(share.map(|share| (epoch, share)));
        self.jobs.extend(job);
    }

    /// Set if it has a good copy of the recorded weights, to its share if their epoch is spread.
    pub fn copy_of(&self, Record { epoch, weights_sha256, .. }: &Record) -> Option<Option<&Share>> {
        (self.copies.get(epoch) == Some(weights_sha256)).then(|| self.shares.get(epoch))
    }
}

/// A machine's durable state. Calls about different epochs or files may run at the same time.
#[derive(Clone, Debug)]
pub struct Store<D>(pub D);

impl<D: Disk> Store<D> {
    /// What a starting agent may rely on. It syncs first, as its predecessor may have died just before doing so.
    pub fn recover(&self) -> Contents {
        // A disk too full or broken for these still serves reads, and fails again at the first write.
        let _ = [COPIES, LOCAL].map(|area| self.0.remove(area.incoming));
        let synced = [LOG_FILE, COPIES.kept, LOCAL.kept, LOCAL.root, ROOT].iter().all(|path| {
            match self.0.sync(path) {
                Err(error) => error.kind() == ErrorKind::NotFound,
                Ok(()) => true,
            }
        });
        let mut contents = self.survey(BYTES_CHECKED_AT_START);
        contents.commit_log_intact &= synced;
        // A share changes where it lies.
        contents.commit_log_intact &= contents.shares.keys().all(|&it| self.0.sync(&COPIES.kept(it)).is_ok());
        contents
    }

    /// Reads the store without changing it, checking the newest copies' shards until `budget_bytes` are read.
    pub fn survey(&self, mut budget_bytes: usize) -> Contents {
        let ((commit_log, condition), epochs, local) = (self.commit_log(), self.list(), self.list_local());
        let mut contents = Contents {
            commit_log,
            commit_log_intact: matches!(condition, Ok(Condition::Intact)),
            commit_log_cut_short: matches!(condition, Ok(Condition::CutShort)),
            is_partial: condition.is_err() || epochs.is_err() || local.is_err(),
            ..Contents::default()
        };
        for epoch in epochs.unwrap_or_default().into_iter().rev() {
            match self.read_copy(epoch, budget_bytes > 0) {
                Reading::Found(manifest) => {
                    budget_bytes = budget_bytes.saturating_sub(manifest.bytes());
                    contents.add(manifest);
                }
                Reading::Absent => {}
                flaw => {
                    let is_damaged = matches!(flaw, Reading::Damaged(_));
                    let list = if is_damaged { &mut contents.damaged } else { &mut contents.unreadable };
                    list.insert(epoch);
                    self.good_part(epoch).into_iter().for_each(|good| contents.add(good));
                }
            }
        }
        for epoch in local.unwrap_or_default().into_iter().rev() {
            match self.check_local(epoch, &mut budget_bytes) {
                LocalState::Damaged if self.list_local().is_ok_and(|epochs| !epochs.contains(&epoch)) => {}
                state => drop(contents.local.insert(epoch, state)),
            }
        }
        contents
    }

    /// The epochs that have a folder, good or bad.
    pub fn epochs(&self) -> BTreeSet<Epoch> {
        self.list().unwrap_or_default()
    }

    /// The same, for whoever must tell an empty store from one that cannot be read.
    pub fn list(&self) -> io::Result<BTreeSet<Epoch>> {
        self.list_in(COPIES)
    }

    fn list_in(&self, area: Area) -> io::Result<BTreeSet<Epoch>> {
        match self.0.list(area.kept) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
            names => Ok(names?.iter().filter_map(|name| name.parse().ok()).collect()),
        }
    }

    /// Lays a record that the commit log has synced beside its copy, from where the log gets it back if its line rots.
    /// It is a spare, and so is not synced.
    pub fn label(&self, record: &Record) -> io::Result<()> {
        match self.label_of(record.epoch) {
            Some(label) if label == *record => Ok(()),
            _ => self.0.write(&label_path(record.epoch), &seal(record)),
        }
    }

    /// The record that lies beside a copy, if it is whole.
    pub fn label_of(&self, epoch: Epoch) -> Option<Record> {
        self.load::<Record>(&label_path(epoch)).ok().filter(|record| record.epoch == epoch)
    }

    /// Durably replaces the small file `name`.
    pub fn save(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        self.replace(name, |draft| self.0.write(draft, &seal(value)))
    }

    /// What [`Store::save`] wrote.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        unseal(&self.0.read(name)?).ok_or_else(|| bad_checksum(name))
    }

    /// Begins an incoming copy, as its shard 0 does too.
    pub fn begin_copy(&self, epoch: Epoch) -> io::Result<()> {
        self.begin_incoming(COPIES, epoch).map(drop)
    }

    /// Begins a shard of an incoming copy with `piece`, and returns its path. Stages must come in order.
    pub fn receive(&self, epoch: Epoch, stage: usize, piece: &[u8]) -> io::Result<String> {
        let folder = if stage == 0 { self.begin_incoming(COPIES, epoch)? } else { COPIES.incoming(epoch) };
        let path = shard_in(&folder, stage);
        self.0.write(&path, piece)?;
        Ok(path)
    }

    fn begin_incoming(&self, area: Area, epoch: Epoch) -> io::Result<String> {
        let folder = area.incoming(epoch);
        self.0.remove(&folder)?;
        self.0.create_folder(area.incoming)?;
        self.0.create_folder(&folder).map(|()| folder)
    }

    /// Turns an incoming copy into a durable one. Only after this may the machine say that it holds the epoch.
    pub fn keep(&self, manifest: &Manifest) -> io::Result<()> {
        self.install(COPIES, manifest.epoch, manifest, manifest.checksums().map(|(shard, _)| shard))
    }

    fn install(
        &self,
        area: Area,
        epoch: Epoch,
        manifest: &impl Serialize,
        stages: impl Iterator<Item = usize>,
    ) -> io::Result<()> {
        let (incoming, kept) = (area.incoming(epoch), area.kept(epoch));
        self.0.write(&manifest_in(&incoming), &seal(manifest))?;
        for stage in stages {
            self.0.sync(&shard_in(&incoming, stage))?;
        }
        self.0.sync(&manifest_in(&incoming))?;
        self.0.sync(&incoming)?;
        self.0.create_folder(area.kept)?;
        self.0.remove(&kept)?;
        self.0.rename(&incoming, &kept)?;
        self.0.sync(area.kept)?;
        self.0.sync(area.root)
    }

    /// Receives and keeps a copy that is one small `shard`, as tests and simulations do.
    pub fn keep_shard(&self, epoch: Epoch, shard: &[u8], weights_sha256: &str) -> io::Result<()> {
        self.receive(epoch, 0, shard)?;
        let (weights_sha256, shards) = (weights_sha256.into(), vec![Checksum::of(shard)]);
        self.keep(&Manifest { epoch, weights_sha256, shards, ..Manifest::default() })
    }

    /// Removes what [`Store::receive`] wrote, when the rest cannot be had.
    pub fn abandon(&self, epoch: Epoch) -> io::Result<()> {
        self.0.remove(&COPIES.incoming(epoch))
    }

    /// Removes a copy. It is moved away first, so that no reader takes half a copy for a damaged one.
    pub fn discard(&self, epoch: Epoch) -> io::Result<()> {
        self.discard_from(COPIES, epoch)
    }

    fn discard_from(&self, area: Area, epoch: Epoch) -> io::Result<()> {
        let (kept, leaving) = (area.kept(epoch), area.incoming(epoch));
        let make_way = self.0.create_folder(area.incoming).and_then(|()| self.0.remove(&leaving));
        // A full disk may refuse even that.
        let moved = make_way.and_then(|()| self.0.rename(&kept, &leaving)).is_ok();
        self.0.remove(if moved { &leaving } else { &kept })
    }

    /// A copy's description.
    pub fn manifest(&self, epoch: Epoch) -> io::Result<Manifest> {
        let path = manifest_in(&COPIES.kept(epoch));
        let manifest: Manifest = self.load(&path)?;
        if manifest.epoch == epoch { Ok(manifest) } else { Err(bad_checksum(&path)) }
    }

    /// A piece of one of a copy's shards. Only who reads them all can check them.
    pub fn piece_of_shard(&self, epoch: Epoch, stage: usize, offset: u64) -> io::Result<Vec<u8>> {
        self.0.read_part(&shard_path(epoch, stage), offset, PIECE_BYTES)
    }

    /// Judges a copy by its manifest, and by its shards too if it is to be read `through`.
    ///
    /// It is absent only if it has no folder.
    pub fn read_copy(&self, epoch: Epoch, through: bool) -> Reading<Manifest> {
        match if through { self.check(epoch) } else { self.manifest(epoch) } {
            Err(flaw) if is_verdict(&flaw) => match self.list() {
                Ok(epochs) if epochs.contains(&epoch) => {
                    Reading::Damaged(io::Error::new(ErrorKind::InvalidData, flaw))
                }
                Ok(_) => Reading::Absent,
                Err(error) => Reading::Unreadable(error),
            },
            outcome => Reading::of(outcome),
        }
    }

    /// Reads a copy through.
    pub fn check(&self, epoch: Epoch) -> io::Result<Manifest> {
        let manifest = self.manifest(epoch)?;
        let mut errors =
            manifest.checksums().filter_map(|(shard, sum)| self.check_shard(epoch, shard, sum).err());
        // Each shard of a share is a piece by itself, so a bad one is no verdict on one that cannot be read.
        let error = if manifest.share.is_some() { errors.min_by_key(is_verdict) } else { errors.next() };
        let outcome = error.map_or(Ok(()), Err);
        // A share may lose its surplus while a command reads it.
        let has_changed =
            || manifest.share.is_some() && self.manifest(epoch).is_ok_and(|now| now != manifest);
        if outcome.is_err() && has_changed() { self.check(epoch) } else { outcome.map(|()| manifest.clone()) }
    }

    /// Reads one of its shards through.
    pub fn check_shard(&self, epoch: Epoch, shard: usize, checksum: Checksum) -> io::Result<()> {
        checksum.verify(&shard_path(epoch, shard), |offset| self.piece_of_shard(epoch, shard, offset))
    }

    /// Returns once the disk has synced a byte, or has refused to. Either shows that it does not hang.
    pub fn pulse(&self) {
        let _ = self.0.write(PULSE_FILE, b".").and_then(|()| self.0.sync(PULSE_FILE));
    }

    /// Finds out whether the disk takes more `copies`, each as large as the newest, as its newest local shards, and as `least_bytes`.
    pub fn probe(&self, copies: usize, least_bytes: u64) -> io::Result<()> {
        let newest = self.epochs().into_iter().rev().find_map(|epoch| self.manifest(epoch).ok());
        let bytes = newest.map_or(1, |manifest| manifest.bytes()).max(self.newest_local_bytes());
        let bytes = copies * bytes.max(least_bytes as usize);
        let piece = vec![0xff; bytes.min(PIECE_BYTES)];
        let write = || {
            self.0.write("probe", &piece)?;
            let mut rest = (piece.len()..bytes).step_by(PIECE_BYTES);
            rest.try_for_each(|offset| self.0.append("probe", &piece[..piece.len().min(bytes - offset)]))?;
            self.0.sync("probe")
        };
        write().and(self.0.remove("probe"))
    }

    fn replace(&self, name: &str, fill: impl FnOnce(&str) -> io::Result<()>) -> io::Result<()> {
        let draft = format!("{name}.new");
        fill(&draft)?;
        self.0.sync(&draft)?;
        self.0.rename(&draft, name)?;
        self.0.sync(name.rsplit_once('/').map_or(ROOT, |(folder, _)| folder))
    }
}

/// Where a copy's shard lies in the store.
pub fn shard_path(epoch: Epoch, stage: usize) -> String {
    shard_in(&COPIES.kept(epoch), stage)
}

fn shard_in(folder: &str, stage: usize) -> String {
    format!("{folder}/stage-{stage}.safetensors")
}

fn manifest_in(folder: &str) -> String {
    format!("{folder}/manifest")
}

fn label_path(epoch: Epoch) -> String {
    format!("{}/record", COPIES.kept(epoch))
}

fn bad_checksum(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{what} fails its checksum"))
}

/// One line: a CRC in hexadecimal, a space, and the JSON that it covers.
fn seal(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_string(value).expect("the protocol's types are plain data");
    format!("{:08x} {json}\n", crc32fast::hash(json.as_bytes())).into_bytes()
}

fn checked(line: &[u8]) -> Option<&str> {
    let (crc, json) = std::str::from_utf8(line).ok()?.strip_suffix('\n')?.split_once(' ')?;
    (crc == format!("{:08x}", crc32fast::hash(json.as_bytes()))).then_some(json)
}

fn unseal<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    serde_json::from_str(checked(line)?).ok()
}
