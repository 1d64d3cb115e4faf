//! A run's saved epochs in a folder or a bucket, from which it can go on when its machines and its own folder are lost.
//!
//! ```text
//! stratum-backup.json                         the run that may write here, and the folder below that is in use
//! run-ID/owner.json                           the same again
//! run-ID/run.json                             its assignment, with the marks on wrong epochs, and its dataset's names
//! run-ID/index.json                           the epochs that should be here, so that a lost one is missed
//! run-ID/records/000000.json                  the records of some hundred epochs
//! run-ID/epochs/000012-CRC/stage-0.safetensors
//! run-ID/epochs/000012-CRC/manifest.json      written once the shards have been read back
//! ```
//!
//! Each file that serves more than one epoch has a twin, `NAME.spare.json`, unless an earlier release wrote it.
//! A file appears whole or not at all, and a copy's folder is named for its bytes. So two writers of one run do no harm.
//! The run's credentials are never copied.

mod files;
mod health;
mod history;
mod keeper;
mod owner;
mod restore;
mod round;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Write};
use std::sync::Once;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use stratum_base::{Corrupt, bad_input, warn};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::disk::Folder;
use stratum_cluster::net::Query;
use stratum_cluster::verdicts::Recomputed;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::{Checksum, Contents, Manifest, PIECE_BYTES, Reading, Store, is_verdict};
use stratum_protocol::{Epoch, Record};

use self::files::{Files, Twins};
pub use self::health::BackupLag;
pub(crate) use self::health::lag;
pub use self::keeper::{Keeper, Progress, Writer};
use self::owner::Owner;
pub use self::owner::{check_is_not_shared, check_place, find_folder, is_backup};
pub use self::witness::{Outdated, is_of_a_twin, newest_of, records_in, shows_outdated};

const RUN: &str = "run";
const INDEX: &str = "index";
const EPOCHS: &str = "epochs";

const MANIFESTS_AT_ONCE: usize = 128;

/// The most of a shard that is on its way between two steps: a bucket's part, or what a folder has yet to sync.
const STEP_BYTES: u64 = 8 << 20;

/// What a run's folder has beside its epochs.
#[derive(Serialize, Deserialize)]
pub struct Description {
    /// What the run trains, and how it last did.
    pub assignment: Assignment,
    last_check: Option<Recomputed>,
    /// Its `names.json`.
    pub names: Option<serde_json::Value>,
}

/// A copy that was read back once.
#[derive(Serialize, Deserialize)]
struct Copy {
    manifest: Manifest,
    record: Record,
}

/// Names a copy's folder. An epoch that is redone on another plan has other shards.
type CopyId = (Epoch, u32);

/// Is asked before each piece.
type GoOn<'a> = &'a dyn Fn() -> io::Result<()>;

/// A backup, as it was when it was last listed.
pub struct Backup {
    files: Files,
    owner: Option<Owner>,
    index: Option<BTreeSet<Epoch>>,
    /// Every copy's folder, and whether it has a manifest, good or not.
    listed: BTreeMap<CopyId, bool>,
    /// Those whose manifest is good.
    copies: BTreeMap<CopyId, Copy>,
}

impl Backup {
    /// Lists what is at `location`, which may be nothing.
    pub fn open(location: &str) -> Result<Self> {
        Self::open_while(location, &|| Ok(()))
    }

    fn open_while(location: &str, go_on: GoOn) -> Result<Self> {
        let mut backup = Self::unlisted(location)?;
        backup.refresh_while(go_on).with_context(|| format!("cannot read the backup at {location}"))?;
        Ok(backup)
    }

    fn unlisted(location: &str) -> Result<Self> {
        let (owner, index, listed, copies) = Default::default();
        Ok(Self { files: Files::open(location)?, owner, index, listed, copies })
    }

    /// Where it is.
    pub fn location(&self) -> &str {
        &self.files.location
    }

    fn refresh(&mut self) -> Result<()> {
        self.refresh_while(&|| Ok(()))
    }

    fn refresh_while(&mut self, go_on: GoOn) -> Result<()> {
        let (owner, mut known) = (Owner::read(&self.files)?, std::mem::take(&mut self.copies));
        known.retain(|_, _| owner == self.owner);
        (self.owner, self.listed) = (owner, BTreeMap::new());
        // It is read before the listing, which thus has all that it names, but for what has since been pruned.
        self.index = self.files.get_either(&self.twins(INDEX)).if_good()?;
        let (old, new): (Vec<_>, Vec<_>) =
            self.list_copies()?.into_iter().partition(|id| known.contains_key(id));
        let mut found = Vec::from_iter(old.into_iter().filter_map(|id| Some((id, Ok(known.remove(&id)?)))));
        for ids in new.chunks(MANIFESTS_AT_ONCE) {
            go_on()?;
            let read = self.files.get_all(&Vec::from_iter(ids.iter().map(|&id| self.manifest_path(id))));
            found.extend(
                ids.iter().zip(read).map(|(&id, copy)| (id, copy.and_then(|it| self.if_its_own(id, it)))),
            );
        }
        for (id, copy) in found {
            let copy = Reading::of(copy);
            self.listed.insert(id, !matches!(copy, Reading::Absent));
            if let Reading::Found(copy) = copy {
                self.copies.insert(id, copy);
            }
        }
        Ok(())
    }

    fn list_copies(&self) -> Result<BTreeSet<CopyId>> {
        let id = |name: String| {
            let (epoch, crc) = name.split_once('-')?;
            epoch.parse().ok().zip(u32::from_str_radix(crc, 16).ok())
        };
        Ok(self.files.store.list(&self.path(EPOCHS))?.into_iter().filter_map(id).collect())
    }

    /// Its newest epoch. The run may have saved later ones.
    pub fn newest(&self) -> Option<Epoch> {
        self.epochs().pop_last()
    }

    /// The epochs that it has taken and not given up, whatever has become of them.
    fn epochs(&self) -> BTreeSet<Epoch> {
        let finished = self.listed.iter().filter_map(|(id, is_finished)| is_finished.then_some(id.0));
        finished.chain(self.index.iter().flatten().copied()).collect()
    }

    /// The run that it is of. It fails unless there is an epoch too.
    pub fn description(&self) -> Result<Description> {
        if self.newest().is_none() {
            bad_input!("{} holds no backup of a saved epoch; name the job's `backup`", self.location());
        }
        let twins = self.twins(RUN);
        let Some(description) = self.files.get_either(&twins).if_good()? else {
            bail!(Corrupt(format!(
                "{}/{} is lost or damaged, and has no good spare, so it is not known what was trained, or which epochs \
                 were found wrong. `stratum train` in the run's own folder writes it again{}",
                self.location(),
                twins[1],
                if self.is_of_earlier_release() {
                    ". Until then, only `export` and `--from` take its epochs"
                } else {
                    ""
                }
            )));
        };
        Ok(description)
    }

    /// The assignment in that. An earlier release wrote it once, and its epochs must not be lost with it.
    pub(crate) fn assignment(&self) -> Result<Option<Assignment>> {
        match self.description() {
            Err(error) if error.is::<Corrupt>() && self.is_of_earlier_release() => {
                static TOLD: Once = Once::new();
                TOLD.call_once(|| warn(format_args!("{error}")));
                Ok(None)
            }
            found => Ok(Some(found?.assignment)),
        }
    }

    /// Uploads the copy of an epoch that `store` has, and reads it back. Any other copy of it then goes.
    fn add(&mut self, record: &Record, store: &Store<Folder>, go_on: GoOn) -> Result<()> {
        let manifest = store.manifest(record.epoch)?;
        let id = (record.epoch, Checksum::of(&serde_json::to_vec(&manifest.shards)?).crc32);
        for (shard, checksum) in manifest.shards.iter().enumerate() {
            let path = self.shard_path(id, shard);
            let mut draft = self.files.store.create(&path)?;
            checksum.verify(&path, |offset| {
                let piece = go_on().and_then(|()| store.piece_of_shard(record.epoch, shard, offset))?;
                if offset > 0 && offset.is_multiple_of(STEP_BYTES) {
                    draft.sync()?;
                }
                draft.write_all(&piece).map(|()| piece)
            })?;
            go_on()?;
            draft.finish()?;
            self.files.sync_name(&path)?;
        }
        self.read_through(id, &manifest, go_on).context("it does not read back as it was written")?;
        let copy = Copy { manifest, record: record.clone() };
        self.files.put(&self.manifest_path(id), &copy)?;
        self.read_manifest(id).context("it does not read back as it was written")?;
        self.copies.insert(id, copy);
        self.listed.insert(id, true);
        self.ids_of(id.0).into_iter().filter(|&it| it != id).try_for_each(|it| self.remove(it))
    }

    fn remove(&mut self, id: CopyId) -> Result<()> {
        self.copies.remove(&id);
        self.listed.remove(&id);
        self.files.store.remove(&self.copy_path(id))
    }

    /// Leaves the copies of an epoch as if they had never been finished. What is left of their shards may be all there is.
    fn withdraw(&mut self, epoch: Epoch) -> Result<()> {
        for id in self.ids_of(epoch) {
            self.copies.remove(&id);
            if self.listed.insert(id, false) == Some(true) {
                self.files.store.remove_file(&self.manifest_path(id))?;
            }
        }
        Ok(())
    }

    /// Reads an epoch through, with its manifest.
    fn check(&self, epoch: Epoch, go_on: GoOn) -> io::Result<()> {
        let id = self.copy_of(epoch)?.0;
        self.read_through(id, &self.read_manifest(id)?.manifest, go_on)
    }

    fn read_manifest(&self, id: CopyId) -> io::Result<Copy> {
        self.if_its_own(id, self.files.get(&self.manifest_path(id))?)
    }

    fn if_its_own(&self, id: CopyId, copy: Copy) -> io::Result<Copy> {
        Some(copy)
            .filter(|it| it.record.epoch == id.0)
            .ok_or_else(|| self.files.damage(&self.manifest_path(id)))
    }

    fn read_through(&self, id: CopyId, manifest: &Manifest, go_on: GoOn) -> io::Result<()> {
        manifest.shards.iter().enumerate().try_for_each(|(shard, checksum)| {
            let piece_at = |offset| go_on().and_then(|()| self.piece(id, manifest, shard, offset));
            checksum.verify(&self.shard_path(id, shard), piece_at)
        })
    }

    fn piece(&self, id: CopyId, manifest: &Manifest, shard: usize, offset: u64) -> io::Result<Vec<u8>> {
        let (bytes, path) =
            (manifest.shards.get(shard).ok_or(ErrorKind::NotFound)?.bytes, self.shard_path(id, shard));
        let mut piece = vec![0; bytes.saturating_sub(offset).min(PIECE_BYTES as u64) as usize];
        self.files.read(&path, vec![(&path, offset, &mut piece)]).map(|()| piece)
    }

    fn ids_of(&self, epoch: Epoch) -> Vec<CopyId> {
        self.listed.range((epoch, 0)..=(epoch, u32::MAX)).map(|(&id, _)| id).collect()
    }

    /// A copy with a good manifest, or why there is none.
    fn copy_of(&self, epoch: Epoch) -> io::Result<(CopyId, &Copy)> {
        let ids = self.ids_of(epoch);
        ids.iter().find_map(|id| Some((*id, self.copies.get(id)?))).ok_or_else(|| {
            let why = |&id| self.read_manifest(id).err().unwrap_or(ErrorKind::Interrupted.into());
            ids.iter().map(why).min_by_key(is_verdict).unwrap_or(ErrorKind::NotFound.into())
        })
    }

    /// What it holds, with all copies read through if `checks`.
    fn contents(&self, checks: bool) -> Contents {
        let mut contents = Contents { commit_log_intact: true, ..Contents::default() };
        self.copies.values().for_each(|copy| contents.commit_log.restore(copy.record.clone()));
        for epoch in self.epochs() {
            let checked = if checks { self.check(epoch, &|| Ok(())) } else { Ok(()) };
            match checked.and_then(|()| self.copy_of(epoch)) {
                Ok((_, copy)) => drop(contents.copies.insert(epoch, copy.manifest.weights_sha256.clone())),
                Err(error) if is_verdict(&error) => drop(contents.damaged.insert(epoch)),
                Err(_) => drop(contents.unreadable.insert(epoch)),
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
                serde_json::to_vec(&self.records_from(from)?)?
            }
            Query::Epoch(Wanted::Manifest(epoch)) => serde_json::to_vec(&self.copy_of(epoch)?.1.manifest)?,
            Query::Epoch(Wanted::StoredShard(epoch, shard, offset)) => {
                let (id, copy) = self.copy_of(epoch)?;
                self.piece(id, &copy.manifest, shard, offset)?
            }
            _ => return Err(ErrorKind::Unsupported.into()),
        })
    }

    fn path(&self, name: &str) -> String {
        owner::path_in(self.run().unwrap_or(""), name)
    }

    fn twins(&self, stem: &str) -> Twins {
        [".spare.json", ".json"].map(|ending| self.path(&format!("{stem}{ending}")))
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
