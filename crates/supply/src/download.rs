//! The user's own copy of a dataset that lies in a bucket, for the commands that read it themselves.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stratum_base::{TileId, private};
use stratum_graph::partial::{Part, PartialCopy, batches};
use stratum_graph::{Dataset, NAME_FILES, NAME_LIST_FILE};

use crate::Need;
use crate::bucket::Bucket;

/// Copies what is needed into the user's cache, and opens that.
pub(crate) fn open(bucket: &Bucket, need: Need) -> Result<Dataset> {
    let ((meta, digest), cache) = (bucket.meta()?, cache_folder());
    bucket.check_lengths(&meta)?;
    private::create(&cache)
        .with_context(|| format!("cannot make {}; set XDG_CACHE_HOME", cache.display()))?;
    // Another command may be starting the same copy.
    let lock = File::open(&cache)?;
    lock.lock()?;
    // Datasets with one fingerprint may differ in their preparation.
    let folder = cache.join(digest);
    remove_unless_own(&folder).with_context(|| format!("cannot use {}; remove it", folder.display()))?;
    // This cache outlives runs, so there is no secret to keep apart from it. Its folder's privacy guards it.
    let copy = PartialCopy::resume(&folder, &meta.fingerprint, &[])
        .or_else(|_| PartialCopy::start(&folder, &meta.fingerprint, &[], bucket))?;
    private::create(&folder)?;
    let is_whole = !matches!(need, Need::Tiles(..));
    let dataset = if is_whole { with_names(bucket, &folder)? } else { Dataset::open(&folder)? };
    drop(lock);

    let mut wanted: Vec<Part> = Part::ranking(&meta, meta.vertices).filter(|_| is_whole).collect();
    for tile in (0..meta.tiles()).map(TileId) {
        match need {
            Need::Structure => wanted.extend(Part::structure(&meta, tile)),
            Need::Everything => wanted.extend(Part::tile(&meta, tile)),
            Need::Tiles(tiles, most_bytes) => {
                if tiles.contains(&tile) && dataset.tile_edge_bytes(tile) <= most_bytes {
                    wanted.extend(Part::tile(&meta, tile));
                }
            }
        }
    }
    batches(copy.dataset(), &copy.missing(wanted)).try_for_each(|batch| copy.fetch(batch, bucket))?;
    Ok(dataset)
}

/// The cache is private now, but may not always have been. So a copy is kept only if nobody else can have written it.
fn remove_unless_own(folder: &Path) -> Result<()> {
    let Ok(found) = folder.symlink_metadata() else { return Ok(()) };
    if !found.is_dir() {
        return Ok(fs::remove_file(folder)?);
    }
    let owner = fs::metadata(folder.with_file_name(""))?.uid();
    let is_own = |it: fs::Metadata| it.uid() == owner && !it.is_symlink();
    if found.mode() & 0o077 != 0
        || !is_own(found)
        || !fs::read_dir(folder)?.all(|entry| entry.and_then(|it| it.metadata()).is_ok_and(is_own))
    {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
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
