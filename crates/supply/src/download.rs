//! Reads a dataset that lies in a bucket through the user's [own copy](crate::drafts), for the commands that read it
//! themselves.

use std::io::Seek;
use std::path::Path;

use anyhow::Result;
use stratum_base::{BadInput, Corrupt, TileId, is_url, progress};
use stratum_graph::partial::{Origin, Part, PartialCopy, batches};
use stratum_graph::summary::SUMMARY_FILE;
use stratum_graph::{Dataset, NAME_FILES, NAME_LIST_FILE, PART_DIGESTS_FILE};

use crate::bucket::Bucket;
use crate::drafts::{Entry, remove};
use crate::genuine::is_checked_by_parts;
use crate::parallel::{FETCHERS, in_parallel};
use crate::{Genuine, Need};

/// Holds the copy, and the bucket for what the copy lacks, to the fingerprint.
pub(crate) fn check(bucket: &Bucket, url: &str, go_on: &dyn Fn() -> Result<()>) -> Result<Genuine> {
    let entry = Entry::of(bucket)?;
    let copy = guarded_copy(&entry, bucket)?;
    let dataset = copy.dataset();
    let digests = match copy.digests() {
        Some(digests) => digests,
        None => {
            let checked = dataset.check_fingerprint_on(FETCHERS, &CopyFirst(&copy, bucket), url, go_on);
            if checked.as_ref().is_err_and(|error| error.is::<BadInput>() || error.is::<Corrupt>()) {
                entry.discard_draft();
            }
            copy.keep_digests(checked?)?
        }
    };
    entry.publish_draft();
    Genuine::new(dataset, digests.clone(), None)
}

/// The user's copy, with its digests if they can be had without reading the dataset through.
fn guarded_copy(entry: &Entry, bucket: &Bucket) -> Result<PartialCopy> {
    let copy = entry.copy(bucket)?;
    if is_checked_by_parts(copy.dataset().meta()) && copy.digests().is_none() {
        let mut stored = tempfile::tempfile_in(copy.dataset().folder())?;
        if !bucket.download(PART_DIGESTS_FILE, &mut stored)? {
            return Err(bucket.damaged(format!("{PART_DIGESTS_FILE} is missing")));
        }
        stored.rewind()?;
        let checked = copy.dataset().check_part_digests(stored, &bucket.url);
        copy.keep_digests(checked.inspect_err(|_| entry.discard_draft())?)?;
    }
    Ok(copy)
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
    let copy = guarded_copy(&Entry::of(bucket)?, bucket)?;
    let (meta, folder) = (copy.dataset().meta(), copy.dataset().folder());
    let is_whole = !matches!(need, Need::Tiles(..) | Need::Splits);
    let dataset = if is_whole { with_names(bucket, folder)? } else { Dataset::open(folder)? };

    let mut wanted: Vec<Part> = Part::ranking(meta, meta.vertices).filter(|_| need.has_edges(meta)).collect();
    for tile in (0..meta.tiles()).map(TileId) {
        match need {
            Need::Structure | Need::StructureBelow(_) => {
                wanted.extend(Part::structure(meta, tile).filter(|_| need.has_edges(meta)))
            }
            Need::Everything => wanted.extend(Part::tile(meta, tile)),
            Need::Splits => wanted.extend(Part::splits(meta, tile)),
            Need::Tiles(tiles, most_bytes) => {
                if tiles.contains(&tile) && dataset.tile_edge_bytes(tile) <= most_bytes {
                    wanted.extend(Part::tile(meta, tile));
                }
            }
        }
    }
    fill(&copy, bucket, wanted, go_on).map(|()| dataset)
}

/// Fetches those of the `wanted` parts that the copy lacks.
fn fill(
    copy: &PartialCopy,
    bucket: &Bucket,
    wanted: Vec<Part>,
    go_on: &dyn Fn() -> Result<()>,
) -> Result<()> {
    // A copy without digests is a draft, and what it holds is checked with it.
    let fetch = |batch: &&[Part]| match copy.digests() {
        Some(digests) => copy.fetch(batch, &digests.guard(bucket)),
        None => copy.fetch(batch, bucket),
    };
    for some in Vec::from_iter(batches(copy.dataset(), &copy.missing(wanted))).chunks(FETCHERS) {
        in_parallel(some, fetch)?;
        go_on()?;
    }
    Ok(())
}

/// A job's `dataset`, for a reader that says as it goes which parts it needs.
pub struct OnDemand(Place);

enum Place {
    Folder(Box<Dataset>),
    Bucket(Box<(PartialCopy, Bucket)>),
}

impl OnDemand {
    /// Of a bucket, it reads only what every copy has.
    pub fn open(location: &str) -> Result<Self> {
        if !is_url(location) {
            return Ok(Self(Place::Folder(Dataset::open(Path::new(location))?.into())));
        }
        let bucket = Bucket::open(location)?;
        Ok(Self(Place::Bucket((guarded_copy(&Entry::of(&bucket)?, &bucket)?, bucket).into())))
    }

    /// The folder, or the user's copy of the bucket.
    pub fn dataset(&self) -> &Dataset {
        match &self.0 {
            Place::Folder(dataset) => dataset,
            Place::Bucket(it) => it.0.dataset(),
        }
    }

    /// Makes sure that it has some `parts`, unless `go_on` fails first.
    pub fn fetch(&self, parts: &[Part], go_on: &dyn Fn() -> Result<()>) -> Result<()> {
        go_on()?;
        match &self.0 {
            Place::Folder(_) => Ok(()),
            Place::Bucket(it) => progress::watched(|| fill(&it.0, &it.1, parts.into(), go_on)),
        }
    }
}

/// Opens a copy with the summary, and the names that the bucket has now. An older dataset does not list them, so all are asked for.
fn with_names(bucket: &Bucket, folder: &Path) -> Result<Dataset> {
    let refresh = |name: &str, is_wanted: bool| {
        let (mut draft, path) = (tempfile::NamedTempFile::new_in(folder)?, folder.join(name));
        if is_wanted && bucket.download(name, &mut draft)? {
            draft.persist(path)?;
        } else {
            remove(&path)?;
        }
        anyhow::Ok(())
    };
    let damaged =
        |name| bucket.damaged(format!("{name} is missing, or is not the one that it was made with"));
    refresh(NAME_LIST_FILE, true)?;
    let copy = Dataset::open(folder)?;
    if copy.meta().summary.is_some() && copy.summary().is_err() {
        refresh(SUMMARY_FILE, true)?;
        Dataset::open(folder)?.summary().map_err(|_| damaged(SUMMARY_FILE))?;
    }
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
