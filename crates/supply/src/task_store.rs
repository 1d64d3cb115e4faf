//! A bucket as the place where the workers of an import meet, or where a run is backed up.

use std::io::{self, Write};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use stratum_base::Corrupt;
use stratum_base::private::Access;
use stratum_graph::{Draft, FolderStore, Sharing, Store};

use crate::bucket::{Bucket, REQUEST_BYTES, REQUESTS_AT_ONCE};
use crate::objects::uploaded_piece_bytes;

/// A longer result is sent in parts of this size.
const DRAFT_BYTES: usize = 8 << 20;

/// A bucket's prefix, or a folder whose files are synced and are for this user alone.
pub fn open_store(location: &str) -> Result<Arc<dyn Store>> {
    open_store_for(Access::Owner, location)
}

/// The same, with this `access` to what is made in a folder.
pub fn open_store_for(access: Access, location: &str) -> Result<Arc<dyn Store>> {
    if stratum_base::is_url(location) {
        return Ok(Arc::new(Bucket::open(location)?));
    }
    Ok(Arc::new(FolderStore::new(location.as_ref(), Sharing::Leader).with_access(access)))
}

impl std::fmt::Debug for Bucket {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.url)
    }
}

impl Bucket {
    fn wait<T, E: Into<anyhow::Error>>(&self, request: impl Future<Output = Result<T, E>>) -> Result<T> {
        self.runtime.block_on(request).map_err(Into::into).with_context(|| format!("cannot use {}", self.url))
    }

    fn complete(&self, [name, id]: [&str; 2], tags: Vec<String>) -> Result<()> {
        let parts = tags.into_iter().map(|content_id| PartId { content_id }).collect();
        self.wait(self.store.complete_multipart(&self.path(name)?, &id.into(), parts)).map(drop)
    }
}

fn if_found<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    outcome
        .map(Some)
        .or_else(|error| if matches!(error, Error::NotFound { .. }) { Ok(None) } else { Err(error) })
}

impl Store for Bucket {
    fn create(&self, name: &str) -> Result<Box<dyn Draft + '_>> {
        Ok(Box::new(ObjectDraft {
            bucket: self,
            name: name.into(),
            unsent: Vec::new(),
            id: None,
            tags: Vec::new(),
        }))
    }

    fn claim(&self, name: &str) -> Result<bool> {
        match self.wait(self.store.put_opts(&self.path(name)?, "".into(), PutMode::Create.into())) {
            Err(error) if matches!(error.downcast_ref(), Some(Error::AlreadyExists { .. })) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    fn get(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        let get = async |name: &String| {
            let Some(object) = if_found(self.store.get(&self.path(name)?).await)? else { return Ok(None) };
            anyhow::Ok(Some(Vec::from(object.bytes().await?)))
        };
        self.wait(stream::iter(names).map(&get).buffered(4 * REQUESTS_AT_ONCE).try_collect())
    }

    fn read(&self, reads: Vec<(&str, u64, &mut [u8])>) -> Result<()> {
        let requests = reads.into_iter().flat_map(|(name, offset, into)| {
            let pieces =
                (offset..).step_by(REQUEST_BYTES as usize).zip(into.chunks_mut(REQUEST_BYTES as usize));
            pieces.map(move |(start, into)| async move {
                let found = self.store.get_range(&self.path(name)?, start..start + into.len() as u64).await;
                let bytes = if_found(found)?.unwrap_or_default();
                ensure!(bytes.len() == into.len(), Corrupt(format!("{name} is lost; import again")));
                into.copy_from_slice(&bytes);
                Ok(())
            })
        });
        // Where all workers read the same objects, they would else all ask one server at a time.
        let mut requests = Vec::from_iter(requests);
        fastrand::shuffle(&mut requests);
        self.wait(stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect())
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let found = self.wait(self.store.list_with_delimiter(Some(&self.path(folder)?)))?;
        let paths = found.objects.iter().map(|object| &object.location).chain(&found.common_prefixes);
        Ok(paths.filter_map(|path| path.filename()).map(Into::into).collect())
    }

    fn remove(&self, folder: &str) -> Result<()> {
        let all = self.store.list(Some(&self.path(folder)?)).map_ok(|object| object.location);
        self.wait(self.store.delete_stream(all.boxed()).map(if_found).map_ok(drop).try_collect())
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.path(name)?;
        self.wait(async { if_found(self.store.delete(&path).await) }).map(drop)
    }

    fn begin_upload(&self, name: &str, _: &str) -> Result<String> {
        self.wait(self.store.create_multipart(&self.path(name)?))
    }

    fn upload_part(&self, [name, id]: [&str; 2], number: usize, _: u64, bytes: Vec<u8>) -> Result<String> {
        Ok(self.wait(self.writer().put_part(&self.path(name)?, &id.into(), number, bytes.into()))?.content_id)
    }

    fn complete_upload(&self, upload: [&str; 2], tags: Vec<String>) -> Result<()> {
        self.check_vacant()?;
        self.complete(upload, tags)
    }

    fn least_part_bytes(&self, file_bytes: u64) -> u64 {
        uploaded_piece_bytes(file_bytes)
    }
}

struct ObjectDraft<'a> {
    bucket: &'a Bucket,
    name: String,
    unsent: Vec<u8>,
    /// Of the upload, if it is in parts.
    id: Option<String>,
    tags: Vec<String>,
}

impl ObjectDraft<'_> {
    fn send_part(&mut self) -> Result<()> {
        let id = match &mut self.id {
            Some(id) => id,
            none => none.insert(self.bucket.begin_upload(&self.name, "")?),
        };
        let tag = self.bucket.upload_part(
            [&self.name, id],
            self.tags.len(),
            0,
            std::mem::take(&mut self.unsent),
        )?;
        self.tags.push(tag);
        Ok(())
    }
}

impl Write for ObjectDraft<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsent.len() == DRAFT_BYTES {
            self.send_part().map_err(io::Error::other)?;
        }
        self.unsent.write(&bytes[..bytes.len().min(DRAFT_BYTES - self.unsent.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Draft for ObjectDraft<'_> {
    fn finish(mut self: Box<Self>) -> Result<()> {
        let bucket = self.bucket;
        let Some(id) = self.id.clone() else {
            let whole = std::mem::take(&mut self.unsent).into();
            return bucket.wait(bucket.writer().put(&bucket.path(&self.name)?, whole)).map(drop);
        };
        self.send_part()?;
        bucket.complete([&self.name, &id], std::mem::take(&mut self.tags)).map(|()| self.id = None)
    }
}

impl Drop for ObjectDraft<'_> {
    fn drop(&mut self) {
        if let (Some(id), Ok(path)) = (&self.id, self.bucket.path(&self.name)) {
            _ = self.bucket.wait(self.bucket.store.abort_multipart(&path, id));
        }
    }
}
