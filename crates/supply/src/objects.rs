//! What import needs of buckets: to read tables from them, and to put a dataset into one.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt};
use stratum_base::bad_input;
use stratum_graph::{Inaccessible, MANIFEST_FILE, Storage, Store, StoredFile};

use crate::bucket::{Bucket, CHECK_ACCESS, REQUESTS_AT_ONCE, if_found, pieces};
use crate::transport::reason;

/// Ranges that lie closer than this take one request.
const NEAR_BYTES: u64 = 1 << 18;
/// S3 takes an object in up to 10,000 pieces, of at least 5 MiB.
const MOST_UPLOADED_PIECES: u64 = 10_000;
const UPLOADED_PIECE_BYTES: u64 = 5 << 20;

/// The tables at a URL.
pub fn open_tables(url: &str) -> Result<Arc<dyn Storage>> {
    Ok(Arc::new(Bucket::open(url)?))
}

pub(crate) fn uploaded_piece_bytes(object_bytes: u64) -> u64 {
    object_bytes.div_ceil(MOST_UPLOADED_PIECES).max(UPLOADED_PIECE_BYTES)
}

impl Bucket {
    pub fn check_vacant(&self) -> Result<()> {
        if self.length_if_readable(MANIFEST_FILE)?.is_some() {
            bad_input!("{} holds a dataset already; name a new prefix, or delete that one", self.url);
        }
        Ok(())
    }
}

impl Storage for Bucket {
    fn list(&self) -> Result<Vec<StoredFile>> {
        let file = |it: ObjectMeta| StoredFile {
            name: it.location.as_ref()[self.prefix.as_ref().len()..].trim_start_matches('/').into(),
            bytes: it.size,
            version: format!("{} {:?}", it.last_modified, it.e_tag),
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
        let failure =
            |error| Inaccessible(format!("cannot read {}: {}; {CHECK_ACCESS}", self.url, reason(&error)));
        Ok(self.ask(listing).map_err(failure)?)
    }

    fn copy(&self, name: &Path, ranges: &[Range<u64>], into: &File) -> Result<()> {
        let (name, mut joined) = (&name.to_string_lossy(), Vec::<Range<u64>>::new());
        for range in ranges {
            match joined.last_mut() {
                Some(last) if (last.end..last.end + NEAR_BYTES).contains(&range.start) => {
                    last.end = range.end
                }
                _ => joined.push(range.clone()),
            }
        }
        let copy =
            |piece: Range<u64>| async move { anyhow::Ok((piece.start, self.piece(name, piece).await?)) };
        let fetched =
            stream::iter(joined.into_iter().flat_map(pieces)).map(copy).buffer_unordered(REQUESTS_AT_ONCE);
        self.runtime.block_on(
            fetched.try_for_each(|(start, bytes)| async move { Ok(into.write_all_at(&bytes, start)?) }),
        )
    }
}

/// A prefix that holds no dataset, and is to get one. A bucket cannot replace one in a single step.
pub struct Upload(Arc<Bucket>);

impl Upload {
    /// Refuses a prefix that has a dataset or cannot be written to, before any work is done.
    pub fn to(url: &str) -> Result<Self> {
        let upload = Self(Bucket::open(url)?.into());
        if let Err(error) =
            upload.0.check_vacant().and_then(|()| upload.0.put_whole(".importing", Vec::new()))
        {
            anyhow::ensure!(error.is::<Inaccessible>(), error);
            bad_input!("cannot write to {url}: {error}; {CHECK_ACCESS}");
        }
        let (Bucket { store, runtime, .. }, trial) = (&*upload.0, upload.0.path(".importing")?);
        // Whoever may not delete leaves an empty object, which does no harm.
        _ = runtime.block_on(store.delete(&trial));
        Ok(upload)
    }

    /// The prefix, for the workers of an import to write to.
    pub fn store(&self) -> Arc<dyn Store> {
        self.0.clone()
    }

    /// Copies a dataset, until `go_on` fails. The manifest comes last, so that the prefix has all of a dataset or none.
    pub fn copy(&self, dataset: &Path, go_on: &dyn Fn() -> Result<()>) -> Result<()> {
        let put = |name: &str| self.put(dataset, name, go_on);
        self.0.check_vacant()?;
        for entry in fs::read_dir(dataset)? {
            let name = entry?.file_name();
            if name != MANIFEST_FILE {
                put(&name.to_string_lossy())?;
            }
        }
        put(MANIFEST_FILE)
    }

    fn put(&self, folder: &Path, name: &str, go_on: &dyn Fn() -> Result<()>) -> Result<()> {
        let (bucket, file) = (&self.0, File::open(folder.join(name))?);
        let bytes = file.metadata()?.len();
        let piece_bytes = uploaded_piece_bytes(bytes);
        let piece = |number: u64| {
            let mut piece = vec![0; piece_bytes.min(bytes - number * piece_bytes) as usize];
            file.read_exact_at(&mut piece, number * piece_bytes)?;
            go_on().map(|()| piece)
        };
        if bytes <= piece_bytes {
            return bucket.put_whole(name, piece(0)?);
        }
        let upload = [name, &bucket.begin_upload(name, "")?];
        let send = async |number| bucket.put_part(upload, number as usize, piece(number)?).await;
        let sent = stream::iter(0..bytes.div_ceil(piece_bytes)).map(&send).buffered(REQUESTS_AT_ONCE);
        let tags = bucket.runtime.block_on(sent.try_collect());
        tags.and_then(|tags| bucket.complete(upload, tags)).inspect_err(|_| bucket.abort(upload))
    }
}
