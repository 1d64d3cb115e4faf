//! The user's own copy of a dataset that lies in a bucket, for the commands that read it themselves.
//!
//! Hosts may share the cache without sharing its locks, as over NFS. So each host fills and checks a copy of its own, and
//! takes another's only once that has digests. From then on nothing is written to it but what they cover.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use stratum_base::timeouts::SILENCE;
use stratum_base::{BadInput, Corrupt, TileId, private, progress, warn};
use stratum_graph::partial::{Origin, Part, PartialCopy, batches};
use stratum_graph::{DIGESTS_FILE, Dataset, NAME_FILES, NAME_LIST_FILE};

use crate::bucket::Bucket;
use crate::{Genuine, Need};

/// Lies in a copy that has failed its check, and so must not be used again.
const FAILED_FILE: &str = "failed";
/// A folder in a copy that is one command's own. That command has it locked for as long as it lives.
const CLAIM: &str = "claim";
/// An empty file in a copy, which is locked with the copy's folder.
const TURN_FILE: &str = "turn";
const ASK_FOR_TURN_EVERY: Duration = Duration::from_millis(50);
/// Another host's use of a copy does not show, so this is far longer than it takes to fill and check one.
const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);

/// Where the file system keeps no modes, anybody may have written a copy. So each command has its own, whose name and
/// secret come from this.
static THIS_COMMAND: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The user's copy of a bucket, its turn, and a lock against this host's other commands, which may be starting the same copy.
fn copy_of(bucket: &Bucket, go_on: &dyn Fn() -> Result<()>) -> Result<(PartialCopy, Turn, File)> {
    let ((meta, digest), cache) = (bucket.meta()?, cache_folder());
    bucket.check_lengths(&meta)?;
    private::create(&cache)
        .with_context(|| format!("cannot make {}; set XDG_CACHE_HOME", cache.display()))?;
    let lock = File::open(&cache)?;
    while !try_for(&lock)? {
        go_on()?;
    }
    let found = lock.metadata()?;
    let keeps_modes = is_private(&found);
    // The name has the description's digest, since datasets with one fingerprint may differ in their preparation.
    let of_this_host = format!("{digest}.{}", this_host());
    let (ours, secret) = if keeps_modes {
        // This cache outlives runs, so there is no secret to keep apart from it. Its folder's privacy guards it.
        (cache.join(&of_this_host), Vec::new())
    } else {
        let [name, secret] = ["name", "secret"].map(|it| THIS_COMMAND.hash_one(it));
        (cache.join(format!("{of_this_host}.{name:x}")), secret.to_le_bytes().into())
    };
    let is_kept = |folder: &Path| keeps_modes && checked_at(folder).is_some();
    for folder in copies(&cache, &digest).filter(|it| *it != ours && !is_kept(it)) {
        if is_abandoned(&folder, &of_this_host) {
            // It only takes room.
            let _ = remove(&folder);
        }
    }
    let resume = |folder: &Path| {
        let is_usable = (!keeps_modes || is_own(folder, found.uid())) && !folder.join(FAILED_FILE).exists();
        is_usable.then(|| PartialCopy::resume(folder, &meta.fingerprint, &secret).ok())?
    };
    // The first that passed, so that a command finds the same one each time that it looks.
    let checked_elsewhere = || {
        let checked =
            BTreeSet::from_iter(copies(&cache, &digest).filter_map(|it| Some((checked_at(&it)?, it))));
        checked.iter().filter_map(|(_, folder)| resume(folder)).find(|copy| copy.digests().is_some())
    };
    let copy = match resume(&ours).or_else(checked_elsewhere) {
        Some(copy) => copy,
        None => {
            remove(&ours).with_context(|| format!("cannot use {}; remove it", ours.display()))?;
            let copy = PartialCopy::start(&ours, &meta.fingerprint, &secret, bucket)?;
            if !keeps_modes {
                claim(&ours)?;
            }
            copy
        }
    };
    private::create(copy.dataset().folder())?;
    let turn = Turn::at(copy.dataset().folder())?;
    // Tells other hosts that it is in use. A cache that cannot be written loses no copy either.
    let _ = turn.folder.set_modified(SystemTime::now());
    Ok((copy.audited(), turn, lock))
}

/// Every host's and every version's copies of one description.
fn copies(cache: &Path, digest: &str) -> impl Iterator<Item = PathBuf> {
    let all = fs::read_dir(cache).into_iter().flatten().flatten();
    all.filter(move |it| it.file_name().to_string_lossy().starts_with(digest)).map(|it| it.path())
}

fn checked_at(copy: &Path) -> Option<SystemTime> {
    copy.join(DIGESTS_FILE).metadata().and_then(|it| it.modified()).ok()
}

fn claim(copy: &Path) -> std::io::Result<()> {
    fs::create_dir(copy.join(CLAIM))?;
    let claim = File::open(copy.join(CLAIM))?;
    claim.try_lock()?;
    std::mem::forget(claim);
    Ok(())
}

/// Whether it was a command's of this host that has ended, or nobody has used it for long.
fn is_abandoned(copy: &Path, of_this_host: &str) -> bool {
    let is_claimed = || {
        let claim = copy.join(CLAIM);
        claim.is_dir() && File::open(claim).is_ok_and(|it| it.try_lock().is_err())
    };
    let idle = copy.symlink_metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
    let was_a_commands = copy.file_stem().is_some_and(|it| it == of_this_host);
    (was_a_commands || idle > Some(ABANDONED_AFTER)) && !is_claimed()
}

/// Names all who see this command's locks. Hosts that were made from one image may share any other name.
fn this_host() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().into()
}

/// Takes a lock, or waits a moment and returns false.
fn try_for(lock: &File) -> Result<bool> {
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => std::thread::sleep(ASK_FOR_TURN_EVERY),
        taken => return Ok(taken.map(|()| true)?),
    }
    Ok(false)
}

/// Until a copy has digests, one command at a time fills or checks it. A part that came during the check would escape it.
struct Turn {
    folder: File,
    /// Clones of a running host share its copy. NFS keeps a folder's lock to one host, but can share that of a file.
    file: Option<File>,
}

impl Turn {
    fn at(copy: &Path) -> std::io::Result<Self> {
        let file = File::options().create(true).append(true).mode(0o600).open(copy.join(TURN_FILE)).ok();
        Ok(Self { folder: File::open(copy)?, file })
    }

    /// Takes it, or waits a moment and returns false. A file system need not lock files at all.
    fn try_for(&self) -> Result<bool> {
        Ok(try_for(&self.folder)? && self.file.as_ref().is_none_or(|file| try_for(file).unwrap_or(true)))
    }

    /// Waits for it, or for the digests. Returns false if the copy has been given up meanwhile.
    fn take(&self, copy: &PartialCopy, go_on: &dyn Fn() -> Result<()>) -> Result<bool> {
        let (folder, mut untold_since) = (copy.dataset().folder(), Some(Instant::now()));
        while copy.digests().is_none() && !self.try_for()? {
            if untold_since.take_if(|since| since.elapsed() > SILENCE).is_some() {
                warn(format_args!(
                    "waiting for another command, which is filling or checking {}",
                    folder.display()
                ));
            }
            progress::note();
            go_on()?;
        }
        if copy.digests().is_some() {
            self.folder.unlock()?;
            let _ = self.file.as_ref().map(File::unlock);
        }
        let ours = self.folder.metadata()?.ino();
        Ok(!folder.join(FAILED_FILE).exists() && fs::metadata(folder).is_ok_and(|it| it.ino() == ours))
    }
}

/// Holds the copy, and the bucket for what the copy lacks, to the fingerprint.
pub(crate) fn check(bucket: &Bucket, url: &str, go_on: &dyn Fn() -> Result<()>) -> Result<Genuine> {
    let (copy, turn, _) = copy_of(bucket, go_on)?;
    if !turn.take(&copy, go_on)? {
        drop(turn);
        return check(bucket, url, go_on);
    }
    let dataset = copy.dataset();
    let digests = match copy.digests() {
        Some(digests) => digests,
        None => {
            let checked = dataset.check_fingerprint(&CopyFirst(&copy, bucket), url, go_on);
            if checked.as_ref().is_err_and(|error| error.is::<BadInput>() || error.is::<Corrupt>()) {
                File::create(dataset.folder().join(FAILED_FILE))?;
            }
            copy.keep_digests(checked?)?
        }
    };
    Genuine::new(dataset, digests.clone(), None)
}

struct CopyFirst<'a>(&'a PartialCopy, &'a Bucket);

impl Origin for CopyFirst<'_> {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        self.0.header_file(name)
    }

    fn parts(&self, dataset: &Dataset, parts: &[Part]) -> Result<Vec<u8>> {
        let held = Vec::from_iter(parts.chunks(1).map(|part| self.0.parts(dataset, part).ok()));
        let lacking = parts.iter().zip(&held).filter(|(_, held)| held.is_none());
        let fetched = self.1.parts(dataset, &Vec::from_iter(lacking.map(|(part, _)| part.clone())))?;
        let (mut rest, mut all) = (&fetched[..], Vec::new());
        for (part, held) in parts.iter().zip(&held) {
            all.extend(
                held.as_deref()
                    .or_else(|| rest.split_off(..part.bytes(dataset) as usize))
                    .unwrap_or_default(),
            );
        }
        progress::note();
        Ok(all)
    }
}

/// Copies what is needed into the user's cache, and opens that.
pub(crate) fn open(bucket: &Bucket, need: Need, go_on: &dyn Fn() -> Result<()>) -> Result<Dataset> {
    let (copy, turn, lock) = copy_of(bucket, go_on)?;
    let (meta, folder) = (copy.dataset().meta(), copy.dataset().folder());
    let is_whole = !matches!(need, Need::Tiles(..));
    let dataset = if is_whole { with_names(bucket, folder)? } else { Dataset::open(folder)? };
    drop(lock);

    let mut wanted: Vec<Part> = Part::ranking(meta, meta.vertices).filter(|_| is_whole).collect();
    for tile in (0..meta.tiles()).map(TileId) {
        match need {
            Need::Structure => wanted.extend(Part::structure(meta, tile)),
            Need::Everything => wanted.extend(Part::tile(meta, tile)),
            Need::Tiles(tiles, most_bytes) => {
                if tiles.contains(&tile) && dataset.tile_edge_bytes(tile) <= most_bytes {
                    wanted.extend(Part::tile(meta, tile));
                }
            }
        }
    }
    let missing = copy.missing(wanted);
    if missing.is_empty() {
        return Ok(dataset);
    }
    if !turn.take(&copy, go_on)? {
        drop(turn);
        return open(bucket, need, go_on);
    }
    // A copy without digests is yet to be checked, and what it holds is checked then.
    let guarded = copy.digests().map(|digests| digests.guard(bucket));
    let origin = guarded.as_ref().map_or(bucket as &dyn Origin, |it| it);
    batches(copy.dataset(), &copy.missing(missing)).try_for_each(|batch| copy.fetch(batch, origin))?;
    Ok(dataset)
}

fn is_private(folder: &fs::Metadata) -> bool {
    folder.is_dir() && folder.mode() & 0o077 == 0
}

/// The cache is private now, but may not always have been. So a copy is used only if nobody else can have written it.
fn is_own(folder: &Path, user: u32) -> bool {
    let is_users = |it: fs::Metadata| it.uid() == user && !it.is_symlink();
    folder.symlink_metadata().is_ok_and(|it| is_private(&it) && is_users(it))
        // A draft may go while this looks.
        && fs::read_dir(folder).is_ok_and(|all| all.flatten().flat_map(|it| it.metadata()).all(is_users))
}

fn remove(path: &Path) -> std::io::Result<()> {
    match path.symlink_metadata() {
        Ok(found) if found.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(_) => Ok(()),
    }
}

/// Opens a copy with the names that the bucket has now. An older dataset does not list them, so all are asked for.
fn with_names(bucket: &Bucket, folder: &Path) -> Result<Dataset> {
    let refresh = |name: &str, is_wanted: bool| {
        let (mut draft, path) = (tempfile::NamedTempFile::new_in(folder)?, folder.join(name));
        if is_wanted && bucket.download(name, &mut draft)? {
            draft.persist(path)?;
        } else if path.exists() {
            fs::remove_file(path)?;
        }
        anyhow::Ok(())
    };
    let damaged =
        |name| bucket.damaged(format!("{name} is missing, or is not the one that it was made with"));
    refresh(NAME_LIST_FILE, true)?;
    let copy = Dataset::open(folder)?;
    let listed = copy.listed_names().map_err(|_| damaged(NAME_LIST_FILE))?;
    for name in NAME_FILES {
        match listed.as_ref().map(|listed| listed.iter().any(|it| it == name)) {
            Some(true) if copy.names(name).is_ok() => {}
            is_listed => refresh(name, is_listed != Some(false))?,
        }
    }
    let copy = Dataset::open(folder)?;
    NAME_FILES.into_iter().find(|name| copy.names(name).is_err()).map_or(Ok(copy), |name| Err(damaged(name)))
}

pub(crate) fn cache_folder() -> PathBuf {
    let default = || std::env::home_dir().unwrap_or_else(std::env::temp_dir).join(".cache");
    let chosen = std::env::var_os("XDG_CACHE_HOME").filter(|path| !path.is_empty());
    chosen.map_or_else(default, PathBuf::from).join("stratum")
}
