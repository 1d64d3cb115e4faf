//! The checkpoint store on a real file system, and files that are replaced whole or not at all.

mod former;
mod mirror;
mod remote;

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use rustix::fs::Advice;
use stratum_base::input::is_special;
use stratum_base::private::Access;
use stratum_base::{BadInput, private};
use stratum_model::shard::Snapshot;
use stratum_protocol::store::{Contents, Disk, LOCAL_FOLDER, PIECE_BYTES, PULSE_FILE, Store, shard_path};
use stratum_protocol::{Epoch, Location, Record};

use self::mirror::Mirror;
use self::remote::Export;
use crate::held::pinned;

/// A folder, as a [`Disk`].
#[derive(Clone, Debug)]
pub struct Folder {
    /// Where it is.
    pub root: PathBuf,
    mirror: Option<Arc<Mirror>>,
}

/// The disk of `folder`, on which the run has its `own` folders. A host that cannot be told from others gets a lot.
pub fn measure(folder: &Path, own: &[PathBuf]) -> io::Result<stratum_planner::Disk> {
    let kernel = crate::process::location().map_or_else(|| fastrand::u64(..), |host| host.kernel);
    let disk = stratum_planner::Disk::measure(folder, own, kernel)?;
    let id = Export::of(folder).map_or(disk.id, |export| (export.server, export.path));
    Ok(stratum_planner::Disk { id, ..disk })
}

/// This host, and the file server that an agent's `folder` is on, which is marked for other hosts to know.
pub fn location_of(folder: &Path) -> Option<Location> {
    Export::mark(folder);
    let (server, server_name) = Export::of(folder).map(|it| (it.server, it.name)).unzip();
    Some(Location { server, server_name, ..crate::process::location()? })
}

/// The store in `path`.
pub fn store_at(path: impl Into<PathBuf>) -> Store<Folder> {
    Store(Folder { root: path.into(), mirror: None })
}

/// An agent's store in its folder `dir`, which lies in the folder `within` that the user named, and the lock on it.
pub fn machine_store(
    within: &Path,
    dir: &Path,
    mirror: Option<&Path>,
) -> anyhow::Result<(Store<Folder>, File)> {
    for folder in [within, dir].into_iter().chain(mirror) {
        private::check_owner(folder)?;
    }
    create_private(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let lock = File::open(dir)?;
    lock.try_lock().with_context(|| format!("another agent is using {}", dir.display()))?;
    let Some(mirror) = mirror else { return Ok((store_at(dir), lock)) };
    if let Ok(host) = std::env::var("SLURMD_NODENAME") {
        // It only makes room.
        _ = former::take_place_of_former(dir, mirror, &host);
    }
    let failed = || format!("cannot mirror {} in {}", dir.display(), mirror.display());
    Ok((mirror::mirrored(dir, mirror).with_context(failed)?, lock))
}

/// The epoch of a store's last record, or `from` if that is later, and whether all could be read that may say more.
/// That is only the end of its commit log.
pub fn last_recorded(store: &Store<Folder>, from: Epoch, is_in_use: bool) -> (Epoch, bool) {
    let mut last = from;
    let end = loop {
        match store.records_from(last + 1) {
            Ok(records) => last = records.last().map_or(last + 1, |record| record.epoch),
            Err(error) => break error,
        }
    };
    if is_in_use {
        return (last, end.kind() == io::ErrorKind::NotFound);
    }
    // A later copy was never committed, unless the last line has rotted.
    if store.list().is_ok_and(|epochs| epochs.last().is_none_or(|&newest| newest <= last)) {
        return (last, true);
    }
    let Contents { commit_log, is_partial, .. } = store.survey(0);
    (commit_log.latest().map_or(last, |latest| latest.epoch.max(last)), !is_partial)
}

/// Removes the [surplus](stratum_protocol::Keeping::review) from a store that no coordinator looks after.
pub fn prune(store: &Store<Folder>, latest: &Record) -> io::Result<()> {
    let (held, keeping) = (store.list()?, latest.keeping());
    let is_good = |&epoch: &u64| {
        store
            .manifest(epoch)
            .is_ok_and(|it| epoch != latest.epoch || it.weights_sha256 == latest.weights_sha256)
    };
    if held.iter().all(|&epoch| keeping.keeps(epoch)) {
        return Ok(());
    }
    let labels =
        Vec::from_iter(held.iter().filter(|&&it| !keeping.keeps(it)).filter_map(|&it| store.label_of(it)));
    let matters = labels.iter().map(|it| it.epoch).chain([latest.epoch]).chain(keeping.best);
    let surplus = keeping.review(&labels, &held, &matters.filter(is_good).collect()).surplus;
    surplus.into_iter().try_for_each(|epoch| store.discard(epoch))
}

impl Folder {
    /// The full path of something in the folder.
    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.root.join(path)
    }

    /// Whether something has been removed from its mirror.
    pub fn has_lost_its_mirror(&self) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| mirror.is_lost())
    }

    /// Makes a change to `path`, given the folder, here and then in the mirror. Local shards are to cause no traffic.
    fn change(&self, path: &str, change: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        change(&pinned(&self.root))?;
        let mirror = self.mirror.as_ref().filter(|_| !Path::new(path).starts_with(LOCAL_FOLDER));
        mirror.map_or(Ok(()), |mirror| mirror.change(&change))
    }

    /// Some ranges of a stored shard.
    pub fn ranges_of_shard(
        &self,
        epoch: stratum_protocol::Epoch,
        shard: usize,
        ranges: &[Range<u64>],
    ) -> io::Result<Vec<u8>> {
        ranges_of(&self.open_shard(epoch, shard)?, ranges)
    }

    /// A stored shard, unless it is no plain file.
    pub fn open_shard(&self, epoch: stratum_protocol::Epoch, shard: usize) -> io::Result<File> {
        let path = Some(self.path(shard_path(epoch, shard))).filter(|path| !is_special(path));
        File::open(path.ok_or(ErrorKind::InvalidData)?)
    }

    /// Hashes the weights in the shards at these paths of the folder.
    pub fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        let paths: Vec<_> = paths.iter().map(|path| self.path(path)).collect();
        Snapshot::open(&paths).and_then(|snapshot| snapshot.sha256()).map_err(io::Error::other)
    }
}

impl Disk for Folder {
    fn read_part(&self, path: &str, offset: u64, most_bytes: usize) -> io::Result<Vec<u8>> {
        // So it fails its checksum, and is replaced like any damaged file.
        if is_special(&self.path(path)) {
            return Ok(Vec::new());
        }
        let mut file = File::open(pinned(&self.path(path)))?;
        let length = file.metadata()?.len().saturating_sub(offset).min(most_bytes as u64);
        let mut bytes = Vec::with_capacity(length as usize);
        if length > 0 {
            // What matters is what the disk holds, not what the cache remembers.
            let _ = rustix::fs::fadvise(&file, offset, NonZero::new(length), Advice::DontNeed);
            file.seek(SeekFrom::Start(offset))?;
            file.take(length).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.change(path, |root| {
            // Whatever holds the pulse up is told as a disk that hangs.
            if path != PULSE_FILE && is_special(&root.join(path)) {
                remove(&root.join(path))?;
            }
            fs::write(root.join(path), bytes)
        })
    }

    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.change(path, |root| OpenOptions::new().append(true).open(root.join(path))?.write_all(bytes))
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        self.change(path, |root| match root.join(path) {
            path if is_special(&path) => {
                Err(io::Error::other(format!("{} is no plain file", path.display())))
            }
            path => File::open(path)?.sync_all(),
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(to, |root| fs::rename(root.join(from), root.join(to)))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.change(path, |root| remove(&root.join(path)))
    }

    fn create_folder(&self, path: &str) -> io::Result<()> {
        self.change(path, |root| {
            fs::create_dir(root.join(path)).or_else(|error| unless(ErrorKind::AlreadyExists, error))
        })
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        fs::read_dir(pinned(&self.path(path)))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }
}

/// The piece of a shard that begins at `offset`, from a file that is in no store.
pub fn piece_at(file: &File, offset: u64) -> io::Result<Vec<u8>> {
    let mut piece = vec![0; file.metadata()?.len().saturating_sub(offset).min(PIECE_BYTES as u64) as usize];
    file.read_exact_at(&mut piece, offset).map(|()| piece)
}

/// Some ranges of a file, one after another. Together they may be no longer than a piece.
pub fn ranges_of(file: &File, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
    let length = ranges.iter().map(|it| it.end.saturating_sub(it.start)).fold(0, u64::saturating_add);
    let mut bytes =
        vec![0; Some(length as usize).filter(|&it| it <= PIECE_BYTES).ok_or(ErrorKind::InvalidInput)?];
    stratum_model::shard::ShardBytes::read(file, ranges, &mut bytes).map(|()| bytes)
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    let path = &pinned(path);
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    removed.or_else(|error| unless(ErrorKind::NotFound, error))
}

/// Creates a folder that is for this user alone, so that its name survives a loss of power.
pub fn create_private(path: &Path) -> io::Result<()> {
    let path = &std::path::absolute(pinned(path))?;
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    private::create(path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// A private folder in `parent` that goes when it is dropped.
pub fn scratch_in(parent: &Path, prefix: &str) -> io::Result<tempfile::TempDir> {
    tempfile::Builder::new()
        .prefix(prefix)
        .permissions(Permissions::from_mode(Access::Owner.folder_mode()))
        .tempdir_in(parent)
}

/// Has `fill` write a draft, and renames it to `path`, so that no reader sees half a file.
///
/// The draft is a new file with a random name, so it is neither the user's nor a link that a stranger has laid.
/// Only the user can read it, or what a crash leaves of it.
pub fn replace(path: &Path, fill: impl FnOnce(&Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
    let (named, path) = (std::path::absolute(path)?, &std::path::absolute(pinned(path))?);
    let folder = path.parent().unwrap_or(path);
    // What its owner has closed to others stays closed.
    let mode = fs::metadata(path).map_or(u32::MAX, |old| old.mode() | Access::Owner.file_mode());
    let permissions = match private::masked(mode & Access::Umask.file_mode(), folder) {
        Err(error)
            if matches!(error.kind(), NotADirectory | NotFound | PermissionDenied | ReadOnlyFilesystem) =>
        {
            return Err(BadInput(format!(
                "cannot write {}: its folder is missing or read-only",
                named.display()
            ))
            .into());
        }
        masked => masked?,
    };
    let draft = private::draft_in(folder)?.into_temp_path();
    fill(&draft)?;
    let file = File::open(&draft)?;
    draft.persist(path).map_err(io::Error::from)?;
    // Some file systems have no permissions.
    let _ = file.set_permissions(permissions);
    Ok(())
}

/// Like [`replace`], and a loss of power leaves no half of a file either, nor the old one once this has returned.
pub fn replace_durably(path: &Path, fill: impl FnOnce(&Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
    replace(path, |draft| fill(draft).and_then(|()| Ok(File::open(draft)?.sync_all()?)))?;
    // A user may export to a file system that cannot sync a folder.
    Ok(sync_name(&std::path::absolute(pinned(path))?)
        .or_else(|error| unless(ErrorKind::InvalidInput, error))?)
}

/// Syncs the folder that holds `path`, which is absolute.
fn sync_name(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

fn unless(harmless: ErrorKind, error: io::Error) -> io::Result<()> {
    if error.kind() == harmless { Ok(()) } else { Err(error) }
}

#[cfg(test)]
mod lost_history;

#[cfg(test)]
mod tests {
    use stratum_protocol::store::shard_path;
    use stratum_protocol::{CommitLog, Facts};

    use super::*;

    #[test]
    fn a_draft_is_closed_to_others_until_it_is_whole() -> anyhow::Result<()> {
        let folder = tempfile::tempdir()?;
        let [ordinary, out] = ["ordinary", "out"].map(|name| folder.path().join(name));
        let mode = |path: &Path| fs::metadata(path).map(|it| it.permissions().mode() & 0o777).ok();
        fs::write(&ordinary, "")?;
        replace(&out, |draft| {
            assert_eq!(mode(draft), Some(0o600));
            Ok(())
        })?;
        assert_eq!(mode(&out), mode(&ordinary));
        Ok(())
    }

    #[test]
    fn a_long_commit_log_is_read_in_pieces_from_any_epoch_and_mended_with_nothing_lost_but_its_damage()
    -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let store = store_at(folder.path());
        let next = |previous: Option<&Record>| {
            Record::after(
                previous,
                &stratum_protocol::Training { keep: Some(2), ..Default::default() },
                "w".repeat(64),
                Vec::new(),
                Facts::default(),
            )
        };
        let records = std::iter::successors(Some(next(None)), |last| Some(next(Some(last))));
        let records: Vec<_> = records.take(3000).collect();
        store.record(&records)?;
        let found = store.survey(0);
        assert!(found.commit_log_intact && found.commit_log.latest() == records.last());
        assert_eq!(found.commit_log.since(1).len() as u64, CommitLog::RECENT);
        for epoch in (0..3000).step_by(37).chain([2999]) {
            let page = store.records_from(epoch as u64)?;
            assert!(page.len() < 1000 && records[epoch..].starts_with(&page));
        }
        assert!(store.records_from(3000).is_err());

        let mut bytes = store.0.read("ledger")?;
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        store.0.write("ledger", &bytes)?;
        let good = bytes[..middle].iter().filter(|&&byte| byte == b'\n').count();
        assert_eq!(store.mend_records(&[])?.latest(), records.last());
        assert!(store.records_from(good as u64)?[0].epoch > good as u64);
        store.mend_records(&records[good - 5..good + 5])?;
        bytes[middle] ^= 1;
        assert_eq!(store.0.read("ledger")?, bytes);
        Ok(())
    }

    #[test]
    fn a_store_that_lacks_the_latest_epoch_is_not_pruned() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let store = store_at(folder.path());
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Facts::default());
        let latest = Record { epoch: 2, kept_from: 2, ..first };
        for epoch in [1, 2] {
            store.keep_shard(epoch, b"weights", "w")?;
            prune(&store, &latest)?;
            assert_eq!(store.epochs(), [epoch].into());
        }
        Ok(())
    }

    #[test]
    fn a_draft_that_cannot_be_synced_never_takes_the_name() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let path = folder.path().join("weights");
        let unsyncable =
            |draft: &Path| Ok(remove(draft).and_then(|()| std::os::unix::fs::symlink("/dev/null", draft))?);
        assert!(replace_durably(&path, unsyncable).is_err() && !path.exists());
        Ok(())
    }

    #[test]
    fn a_mangled_store_reads_as_less_and_never_as_something_else() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let store = store_at(folder.path());
        let first = Record::after(None, &Default::default(), "w0".into(), Vec::new(), Facts::default());
        let records = [
            first.clone(),
            Record::after(Some(&first), &Default::default(), "w1".into(), Vec::new(), Facts::default()),
        ];
        store.record(&records)?;
        store.keep_shard(1, b"weights", "w1")?;

        let mut rng = fastrand::Rng::with_seed(0);
        for file in ["ledger", "epochs/000001/manifest", &shard_path(1, 0)].repeat(1000) {
            let good = store.0.read(file)?;
            let mut bad = good.clone();
            (0..rng.u8(1..4)).for_each(|_| bad[rng.usize(..good.len())] = rng.u8(..));
            bad.truncate(rng.usize(..4 * good.len()));
            store.0.remove(file).and_then(|()| store.0.write(file, &bad))?;
            let found = store.survey(usize::MAX);
            assert!(found.commit_log.since(0).iter().all(|record| *record == records[record.epoch as usize]));
            assert_eq!(found.commit_log.since(0) == records && found.copies.contains_key(&1), bad == good);
            store.0.remove(file).and_then(|()| store.0.write(file, &good))?;
        }
        Ok(())
    }
}
