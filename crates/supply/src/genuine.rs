//! Holds a dataset to its fingerprint before a command uses it, and vouches for it to the command's machines.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use stratum_base::timeouts::RECONNECT;
use stratum_base::{TileId, is_url, lock, private, progress};
use stratum_graph::partial::{Part, batches, data_files};
use stratum_graph::{DIGESTS_FILE, Dataset, Digests, Meta, Stamp};

use crate::bucket::Bucket;
use crate::download;
use crate::drafts::cache_folder;
use crate::parallel::in_parallel;
use crate::request::Wanted;
use crate::{Need, Request};

/// A smaller dataset is read in a moment, so it always is, and nothing is remembered of it.
const LARGE_BYTES: u64 = 256 << 20;
/// A file's times are coarse, so a write that comes sooner than this after another may not change them.
const SETTLED_AFTER_SECONDS: i64 = 3;

/// So many threads hash faster than any disk reads, and each holds 10 to 30 MB.
const MOST_READERS: usize = 16;

/// A dataset that has [passed](check_genuine).
pub struct Genuine {
    /// The description that has passed, which need not be what the caller found there a moment ago.
    pub meta: Meta,
    digests: Digests,
    /// How a folder's files were then.
    stamp: Option<String>,
    files: Vec<(u64, u64)>,
}

impl Genuine {
    pub(crate) fn new(dataset: &Dataset, digests: Digests, stamp: Option<String>) -> Result<Self> {
        Ok(Self { meta: dataset.meta().clone(), digests, stamp, files: dataset.inodes()? })
    }

    /// Whether the files that have passed are those that `opened` reads. Others may have taken their place since.
    pub fn covers(&self, opened: &Dataset) -> bool {
        self.meta == *opened.meta() && opened.inodes().is_ok_and(|it| it == self.files)
    }
}

/// Fails as [`Dataset::check_fingerprint`] does. A large folder is read only if it has changed since it last passed, and
/// a bucket only for want of its digests: whatever is taken from it is held to those.
pub fn check_genuine(location: &str, go_on: &dyn Fn() -> Result<()>) -> Result<Genuine> {
    progress::watched(|| {
        if is_url(location) {
            return download::check(&Bucket::open(location)?, location, go_on);
        }
        let dataset = Dataset::open(Path::new(location))?;
        let stamp = dataset.stamp()?;
        let digests = check_unless_marked(&dataset, &stamp, readers(), go_on)?;
        Genuine::new(&dataset, digests, Some(stamp.digest))
    })
}

/// The check before machines fetch their own parts, which they hold to its digests. Of a large dataset it reads no more
/// than the edges, and those only if the command has a `need` for them. One of format 1 is read through.
pub fn check_for_fetching(location: &str, need: Need, go_on: &dyn Fn() -> Result<()>) -> Result<Genuine> {
    let folder =
        (!is_url(location)).then(|| progress::watched(|| Dataset::open(Path::new(location)))).transpose()?;
    let Some(dataset) = &folder.filter(|it| is_checked_by_parts(it.meta())) else {
        return check_genuine(location, go_on);
    };
    progress::watched(|| {
        let (meta, digests) = (dataset.meta(), dataset.check_own_part_digests()?);
        if need.has_edges(meta) {
            let edges = (0..meta.tiles()).flat_map(|tile| Part::edges(meta, TileId(tile)));
            let parts = Vec::from_iter(edges.chain(Part::ranking(meta, meta.vertices)));
            for some in Vec::from_iter(batches(dataset, &parts)).chunks(MOST_READERS) {
                in_parallel(some, |batch| digests.check_parts(dataset, batch, location))?;
                go_on()?;
            }
        }
        Genuine::new(dataset, digests, None)
    })
}

/// Whether the digests that import has stored take the place of reading the dataset through.
pub(crate) fn is_checked_by_parts(meta: &Meta) -> bool {
    meta.format() > 1 && data_files(meta).map(|(_, bytes)| bytes).sum::<u64>() >= LARGE_BYTES
}

/// The same check for a command that answers from a whole dataset itself. From then on a read fails if its file has been
/// written to.
pub fn hold_genuine(dataset: &Dataset) -> Result<()> {
    let stamp = dataset.stamp()?;
    progress::watched(|| check_unless_marked(dataset, &stamp, readers(), &|| Ok(())))?;
    dataset.hold_to(&stamp.digest)
}

fn readers() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MOST_READERS)
}

/// The file that has the digests of a dataset with this stamp once it has passed, if they can safely be kept.
fn mark_of(stamp: &Stamp) -> Option<PathBuf> {
    let marks = cache_folder().join("genuine");
    let is_settled = UNIX_EPOCH.elapsed().ok()?.as_secs() as i64 >= stamp.changed_at + SETTLED_AFTER_SECONDS;
    let is_private = || [&cache_folder(), &marks].iter().all(|it| private::create(it).is_ok());
    (stamp.bytes >= LARGE_BYTES && is_settled && is_private()).then(|| marks.join(&stamp.digest))
}

pub(crate) fn check_unless_marked(
    dataset: &Dataset,
    stamp: &Stamp,
    threads: usize,
    go_on: &dyn Fn() -> Result<()>,
) -> Result<Digests> {
    let mark = mark_of(stamp);
    if let Some(digests) = mark.as_ref().and_then(|mark| Digests::from_bytes(&fs::read(mark).ok()?).ok()) {
        return Ok(digests);
    }
    dataset.flush_others_writes();
    let digests = dataset.check_own_fingerprint(threads, go_on)?;
    // Without its mark the dataset is only read again.
    let _ = mark.map(|mark| fs::write(mark, digests.to_bytes()));
    Ok(digests)
}

/// What a command has for its machines: a folder's parts, and what it found when it [checked](check_genuine) the dataset.
pub struct Source {
    checked: Option<Genuine>,
    location: PathBuf,
    /// Machines read a bucket for themselves. The folder is opened again now and then, as it may have been made anew.
    folder: Mutex<(Instant, Option<Arc<Dataset>>)>,
}

impl Source {
    /// The dataset need not be there.
    pub fn open(location: &str, checked: Option<Genuine>) -> Self {
        let folder = (Instant::now(), Dataset::open(Path::new(location)).ok().map(Arc::new)).into();
        Self { checked, location: location.into(), folder }
    }

    /// The files that are there now, unless they are gone or another dataset's.
    fn folder(&self, fingerprint: &str) -> Option<Arc<Dataset>> {
        let mut folder = lock(&self.folder);
        if folder.0.elapsed() >= RECONNECT {
            let now = Dataset::open_not_planted(&self.location)
                .ok()
                .filter(|it| it.meta().fingerprint == fingerprint);
            *folder = (Instant::now(), now.map(Arc::new).or(folder.1.take()));
        }
        folder.1.clone()
    }

    /// Answers a machine.
    pub fn answer(&self, request: &Request) -> Result<Vec<u8>> {
        let passed = || {
            self.checked
                .as_ref()
                .filter(|it| it.meta.fingerprint == request.fingerprint)
                .context("it has not checked the dataset")
        };
        match &request.wanted {
            Wanted::HeaderFile(name) if name == DIGESTS_FILE => Ok(passed()?.digests.to_bytes()),
            Wanted::Stamp => Ok(passed()?.stamp.clone().unwrap_or_default().into_bytes()),
            _ => {
                let folder =
                    &*self.folder(&request.fingerprint).context("it does not have the dataset's folder")?;
                request.answer(folder, folder)
            }
        }
    }
}
