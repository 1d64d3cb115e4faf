//! A bucket as the place to which the workers of an import write, or where a run is backed up.

use std::io::{self, Write};
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{Error, ObjectStore, ObjectStoreExt, PutPayload};
use stratum_base::Corrupt;
use stratum_base::private::Access;
use stratum_graph::{Draft, FolderStore, Sharing, Store, TaskStore, UploadGone};

use crate::bucket::{Bucket, REQUEST_BYTES, REQUESTS_AT_ONCE, if_found};
use crate::transport::{may_pass, repeated};
use crate::upload::uploaded_piece_bytes;

/// A longer result is sent in parts. They double after each thousand, so that the 10,000 which S3 allows hold 8 TB.
fn draft_part_bytes(number: usize) -> usize {
    8 << 20 << (number / 1000)
}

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
    pub(crate) fn complete(&self, [name, id]: [&str; 2], tags: Vec<String>) -> Result<()> {
        let (path, parts) =
            (self.path(name)?, Vec::from_iter(tags.into_iter().map(|content_id| PartId { content_id })));
        let completed =
            self.ask(async || self.store.complete_multipart(&path, &id.into(), parts.clone()).await);
        completed.map(drop).map_err(|error| self.upload_failure(name, error))
    }

    pub(crate) fn put_whole(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let (path, bytes) = (self.path(name)?, PutPayload::from(bytes));
        self.ask(async || self.store.put(&path, bytes.clone()).await)
            .map(drop)
            .map_err(self.cannot("write", name))
    }

    pub(crate) async fn put_part(
        &self,
        [name, id]: [&str; 2],
        number: usize,
        bytes: Vec<u8>,
    ) -> Result<String> {
        let (path, bytes) = (self.path(name)?, PutPayload::from(bytes));
        let part =
            repeated(async || self.store.put_part(&path, &id.into(), number, bytes.clone()).await).await;
        Ok(part.map_err(|error| self.upload_failure(name, error))?.content_id)
    }

    fn upload_failure(&self, name: &str, error: Error) -> anyhow::Error {
        // An encrypting server gives a part that is sent twice another tag, and then knows only that.
        let is_gone = ["NoSuchUpload", "InvalidPart"].iter().any(|code| error.to_string().ends_with(code));
        if is_gone {
            UploadGone(format!("{}/{name}", self.url)).into()
        } else {
            self.cannot("write", name)(error)
        }
    }

    /// It is tried once, since an upload that stays only takes room.
    pub(crate) fn abort(&self, [name, id]: [&str; 2]) {
        if let Ok(path) = self.path(name) {
            _ = self.runtime.block_on(self.store.abort_multipart(&path, &id.into()));
        }
    }
}

impl TaskStore for Bucket {
    fn create(&self, name: &str) -> Result<Box<dyn Draft + '_>> {
        Ok(Box::new(ObjectDraft {
            bucket: self,
            name: name.into(),
            unsent: Vec::new(),
            id: None,
            tags: Vec::new(),
        }))
    }

    fn get(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        let get = async |name: &String| {
            let path = self.path(name)?;
            let found = if_found(repeated(async || self.store.get(&path).await?.bytes().await).await);
            anyhow::Ok(found.map_err(self.cannot("get", name))?.map(Vec::from))
        };
        self.runtime.block_on(stream::iter(names).map(&get).buffered(4 * REQUESTS_AT_ONCE).try_collect())
    }

    fn read(&self, reads: Vec<(&str, u64, &mut [u8])>) -> Result<()> {
        let requests = reads.into_iter().flat_map(|(name, offset, into)| {
            let pieces =
                (offset..).step_by(REQUEST_BYTES as usize).zip(into.chunks_mut(REQUEST_BYTES as usize));
            pieces.map(move |(start, into)| async move {
                let (path, range) = (self.path(name)?, start..start + into.len() as u64);
                let found = repeated(async || self.store.get_range(&path, range.clone()).await).await;
                // A range that begins at an object's end is refused.
                let is_short = found.as_ref().is_err_and(|error| !may_pass(error))
                    && self.store.head(&path).await.is_ok_and(|it| it.size < range.end);
                let found = if is_short { Ok(None) } else { if_found(found) };
                let bytes = found.map_err(self.cannot("get", name))?.unwrap_or_default();
                ensure!(bytes.len() == into.len(), Corrupt(format!("{name} is lost; import again")));
                into.copy_from_slice(&bytes);
                Ok(())
            })
        });
        self.runtime.block_on(stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect())
    }

    fn remove(&self, folder: &str) -> Result<()> {
        let path = self.path(folder)?;
        let remove = async || {
            let all = self.store.list(Some(&path)).map_ok(|object| object.location);
            self.store.delete_stream(all.boxed()).map(if_found).map_ok(drop).try_collect().await
        };
        self.ask(remove).map_err(self.cannot("remove", folder))
    }
}

impl Store for Bucket {
    fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.names_at(&self.path(folder)?).map_err(self.cannot("list", folder))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.path(name)?;
        if_found(self.ask(|| self.store.delete(&path))).map(drop).map_err(self.cannot("remove", name))
    }

    fn begin_upload(&self, name: &str, _: &str) -> Result<String> {
        let path = self.path(name)?;
        self.ask(async || self.store.create_multipart(&path).await).map_err(self.cannot("write", name))
    }

    fn upload_part(&self, upload: [&str; 2], number: usize, _: u64, bytes: Vec<u8>) -> Result<String> {
        self.runtime.block_on(self.put_part(upload, number, bytes))
    }

    fn complete_upload(&self, upload: [&str; 2], tags: Vec<String>) -> Result<()> {
        match self.complete(upload, tags) {
            // The prefix is reserved for this dataset, so an earlier try has completed it.
            Err(error) if error.is::<UploadGone>() && self.length_if_readable(upload[0])?.is_some() => Ok(()),
            outcome => outcome,
        }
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
        if self.unsent.len() == draft_part_bytes(self.tags.len()) {
            self.send_part().map_err(io::Error::other)?;
        }
        self.unsent.write(&bytes[..bytes.len().min(draft_part_bytes(self.tags.len()) - self.unsent.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Draft for ObjectDraft<'_> {
    fn finish(mut self: Box<Self>) -> Result<()> {
        let bucket = self.bucket;
        let Some(id) = self.id.clone() else {
            return bucket.put_whole(&self.name, std::mem::take(&mut self.unsent));
        };
        self.send_part()?;
        bucket.complete([&self.name, &id], std::mem::take(&mut self.tags)).map(|()| self.id = None)
    }
}

impl Drop for ObjectDraft<'_> {
    fn drop(&mut self) {
        if let Some(id) = &self.id {
            self.bucket.abort([&self.name, id]);
        }
    }
}

#[test]
fn a_draft_can_be_as_large_as_any_object() {
    assert!((0..10_000).map(draft_part_bytes).sum::<usize>() > 5 << 40 && draft_part_bytes(9_999) <= 5 << 30);
}
