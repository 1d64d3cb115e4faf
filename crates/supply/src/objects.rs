//! Reads tables from a bucket, for import.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use stratum_base::lock;
use stratum_graph::{Inaccessible, PutAt, Storage, StoredFile, TaskStore};

use crate::bucket::{
    Bucket, CHECK_ACCESS, REQUEST_BYTES, REQUESTS_AT_ONCE, if_found, key, name_and_prefix, pieces,
};
use crate::transport::{may_pass, reason};

/// Ranges that lie closer than this take one request.
const NEAR_BYTES: u64 = 1 << 18;

/// The tables at a URL.
pub fn open_tables(url: &str) -> Result<Arc<dyn Storage>> {
    /// By name. A graph may have a thousand tables, and each client takes 0.2 MB.
    static OPENED: Mutex<BTreeMap<String, Bucket>> = Mutex::new(BTreeMap::new());
    Ok(Arc::new(match lock(&OPENED).entry(name_and_prefix(url)?.0.into()) {
        Entry::Occupied(known) => known.get().at(url)?,
        Entry::Vacant(new) => new.insert(Bucket::open(url)?).at(url)?,
    }))
}

/// Asks for an object only if it still has a listed `version`: its time and, from most servers, its tag.
fn only_of(version: &str) -> Result<GetOptions> {
    let (time, tag) = version.split_once(' ').unwrap_or_default();
    if !tag.trim_matches('"').is_empty() {
        return Ok(GetOptions::new().with_if_match(Some(tag)));
    }
    let mut options = GetOptions::new();
    // The header has only whole seconds.
    *options.if_unmodified_since.insert(time.parse()?) += Duration::from_secs(1);
    Ok(options)
}

impl Storage for Bucket {
    fn list(&self) -> Result<Vec<StoredFile>> {
        let file = |it: ObjectMeta| StoredFile {
            name: it.location.as_ref()[self.prefix.as_ref().len()..].trim_start_matches('/').into(),
            bytes: it.size,
            version: format!("{:?} {}", it.last_modified, it.e_tag.unwrap_or_default()),
        };
        let listing = async || {
            if !self.prefix.as_ref().is_empty() {
                match if_found(self.store.head(&self.prefix).await) {
                    // Some writers mark a folder with an empty object of its name.
                    Ok(Some(object)) if object.size > 0 => return Ok(vec![file(object)]),
                    Ok(_) | Err(Error::PermissionDenied { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            self.store.list(Some(&self.prefix)).map_ok(file).try_collect().await
        };
        let failure = |error| Inaccessible {
            why: format!("cannot read {}: {}; {CHECK_ACCESS}", self.url, reason(&error)),
            may_pass: may_pass(&error),
        };
        Ok(self.ask(listing).map_err(failure)?)
    }

    fn names_in(&self, folder: &Path) -> Result<Vec<String>> {
        let Some(within) =
            Vec::from_iter(folder.iter().map(|it| it.to_string_lossy())).get(2..).map(|it| it.join("/"))
        else {
            return Ok(Vec::new());
        };
        match self.names_at(&key(&within)?) {
            Err(Error::PermissionDenied { .. }) => Ok(Vec::new()),
            // One key with `//` or a control character spoils a listing, so each place of a table's log is asked for.
            Err(Error::InvalidPath { .. }) if !folder.ends_with("metadata") => {
                let mut names = Vec::new();
                for name in ["_delta_log", ".hoodie", "metadata"] {
                    let inside = self.names_at(&key(format!("{within}/{name}").trim_start_matches('/'))?);
                    if !inside.map_err(self.cannot("list the folders above", ""))?.is_empty() {
                        names.push(name.into());
                    }
                }
                Ok(names)
            }
            names => names.map_err(self.cannot("list the folders above", "")),
        }
    }

    fn read_whole(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        self.get(names)
    }

    fn copy(
        &self,
        file: &StoredFile,
        mut ranges: Vec<Range<u64>>,
        put: &PutAt,
        buffer_bytes: u64,
    ) -> Result<()> {
        let (name, mut joined) = (&file.name.to_string_lossy(), Vec::<Range<u64>>::new());
        let as_listed = &only_of(&file.version)?;
        ranges.sort_by_key(|it| it.start);
        for range in ranges {
            match joined.last_mut() {
                Some(last) if range.start < last.end + NEAR_BYTES => last.end = last.end.max(range.end),
                _ => joined.push(range),
            }
        }
        let copy = |piece: Range<u64>| async move {
            anyhow::Ok((piece.start, self.piece(name, as_listed, piece).await?))
        };
        let at_once = ((buffer_bytes / REQUEST_BYTES) as usize).clamp(1, REQUESTS_AT_ONCE);
        let fetched = stream::iter(joined.into_iter().flat_map(pieces)).map(copy).buffer_unordered(at_once);
        self.runtime.block_on(fetched.try_for_each(|(start, bytes)| async move { put(&bytes, start) }))
    }
}
