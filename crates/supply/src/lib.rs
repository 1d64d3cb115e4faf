//! Gets a dataset's tiles onto the machines that need them.
//!
//! A dataset's *source* is the submitter's disk, a path that all machines see, or an S3 bucket. Each machine
//! has a [`TileCache`], a partial copy that it fills and serves to others. Every tile has one *seeder* among the
//! machines that need it. Only the seeder asks the source for it, and everyone else asks the seeder, so the
//! source sends the dataset about once however many machines there are.

mod bucket;
mod cache;
mod request;
mod shares;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stratum_base::{TileId, is_bucket, private};
use stratum_graph::partial::{Part, PartialCopy, batches};
use stratum_graph::{Dataset, Meta};

use bucket::Bucket;
pub use cache::TileCache;
pub use request::{Network, Request, Sources, Unavailable};
pub use shares::Shares;

/// How much of a remote dataset a command reads itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Edges and vertices, to plan.
    Structure,
    /// Features and labels too.
    Everything,
}

/// What a dataset says of itself. Nothing else of a remote one is read.
pub fn meta(location: &str) -> Result<Meta> {
    Ok(if is_bucket(location) {
        Bucket::open(location)?.meta()?
    } else {
        Dataset::open(Path::new(location))?.meta().clone()
    })
}

/// Opens a job's `dataset`. What is needed of a remote one is first copied into the user's cache.
pub fn open(location: &str, need: Need) -> Result<Dataset> {
    if !is_bucket(location) {
        return Dataset::open(Path::new(location));
    }
    let bucket = Bucket::open(location)?;
    let meta = bucket.meta()?;
    let cache = cache_folder();
    private::create(&cache)
        .with_context(|| format!("cannot make {}; set XDG_CACHE_HOME", cache.display()))?;
    // Another command may be starting the same copy.
    let lock = File::open(&cache)?;
    lock.lock()?;
    let folder = cache.join(&meta.fingerprint);
    // This cache outlives runs, so there is no secret to keep apart from it. Its folder's privacy guards it.
    let copy = PartialCopy::resume(&folder, &meta.fingerprint, &[])
        .or_else(|_| PartialCopy::start(&folder, &meta.fingerprint, &[], &bucket))?;
    drop(lock);

    let mut wanted: Vec<Part> = Part::ranking(&meta, meta.vertices).collect();
    for tile in (0..meta.tiles()).map(TileId) {
        match need {
            Need::Structure => wanted.extend(Part::structure(&meta, tile)),
            Need::Everything => wanted.extend(Part::tile(&meta, tile)),
        }
    }
    batches(copy.dataset(), &copy.missing(wanted)).try_for_each(|batch| copy.fetch(batch, &bucket))?;
    Dataset::open(&folder)
}

fn cache_folder() -> PathBuf {
    let default = || std::env::home_dir().unwrap_or_else(std::env::temp_dir).join(".cache");
    let chosen = std::env::var_os("XDG_CACHE_HOME").filter(|path| !path.is_empty());
    chosen.map_or_else(default, PathBuf::from).join("stratum")
}
