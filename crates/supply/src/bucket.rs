//! A dataset in S3-compatible storage: the files of its folder, under one prefix.
//!
//! The endpoint and the credentials come from the usual `AWS_*` variables or from the machine's role.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, OBJECT_STORE_COALESCE_DEFAULT, ObjectStoreExt, RetryConfig, coalesce_ranges};
use stratum_base::{BadInput, bad_input};
use stratum_graph::partial::{Origin, Part, data_files};
use stratum_graph::{Dataset, Meta};
use tokio::runtime::Runtime;

/// The client joins ranges up to 1 MiB apart into one request, so a call can hold that much for each range.
const RANGES_PER_CALL: usize = 64;
const PIECE_BYTES: u64 = 16 << 20;
/// Longer than the 30 s for which the client awaits an answer, so that a request which gets none is made again.
const RETRY_FOR: Duration = Duration::from_secs(35);

pub(crate) struct Bucket {
    url: String,
    store: AmazonS3,
    prefix: Path,
    runtime: Runtime,
}

impl Bucket {
    pub fn open(url: &str) -> Result<Self> {
        let Some(rest) = url.strip_prefix("s3://") else {
            bad_input!("`dataset` is {url:?}; give a folder, or a bucket as in \"s3://bucket/prefix\"")
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_allow_http(true);
        let store =
            builder.with_retry(RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() }).build();
        Ok(Self {
            url: url.to_owned(),
            store: store
                .map_err(|error| BadInput(format!("cannot use {url}: {error}; check the AWS_* variables")))?,
            prefix: Path::from(prefix),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    /// The dataset's description, and the digest of that. Failing to get it is the user's to fix.
    pub fn meta(&self) -> Result<(Meta, String), BadInput> {
        self.describe().map_err(|error| {
            BadInput(format!(
                "there is no readable dataset at {}: {}. Upload a folder made by `stratum import`, and check \
                 AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
                self.url,
                error.chain().nth(1).unwrap_or(error.as_ref())
            ))
        })
    }

    /// Refuses a dataset of which an object is missing or has another length, as after a broken upload.
    pub fn check_lengths(&self, meta: &Meta) -> Result<()> {
        for (name, expected) in data_files(meta) {
            match self.length(name)? {
                Some(found) if found == expected => {}
                Some(found) => {
                    return Err(self.damaged(format!("{name} has {found} bytes instead of {expected}")));
                }
                None => return Err(self.damaged(format!("{name} is missing"))),
            }
        }
        Ok(())
    }

    pub fn damaged(&self, what: String) -> anyhow::Error {
        BadInput(format!("the dataset at {} is damaged: {what}; upload all of its files again", self.url))
            .into()
    }

    /// Copies an object of any size, and returns whether there is one.
    pub fn download(&self, name: &str, into: &mut impl Write) -> Result<bool> {
        let Some(length) = self.length(name)? else { return Ok(false) };
        for start in (0..length).step_by(PIECE_BYTES as usize) {
            into.write_all(
                &self.runtime.block_on(self.range(name, start..length.min(start + PIECE_BYTES)))?,
            )?;
        }
        Ok(true)
    }

    fn length(&self, name: &str) -> Result<Option<u64>> {
        match self.runtime.block_on(self.store.head(&self.path(name))) {
            Ok(object) => Ok(Some(object.size)),
            // Whoever may not list a bucket is refused what is not there.
            Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot get {}/{name}", self.url)),
        }
    }

    /// All of a range. A server answers with less if the object ends within it.
    async fn range(&self, name: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let bytes = self.store.get_range(&self.path(name), range.clone()).await;
        let bytes = bytes.with_context(|| format!("cannot get {}/{name}", self.url))?;
        ensure!(bytes.len() as u64 == range.end - range.start, self.damaged(format!("{name} is cut short")));
        Ok(bytes.into())
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.clone().join(name)
    }
}

impl Origin for Bucket {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        let bytes = self.runtime.block_on(async { self.store.get(&self.path(name)).await?.bytes().await });
        Ok(bytes.with_context(|| format!("cannot get {}/{name}", self.url))?.into())
    }

    fn parts(&self, copy: &Dataset, parts: &[Part]) -> Result<Vec<u8>> {
        // For each file, its wanted ranges and where each goes in the answer.
        let (mut by_file, mut total_bytes) = (BTreeMap::<_, Vec<(Range<u64>, usize)>>::new(), 0);
        for part in parts {
            for span in part.spans(copy).into_iter().filter(|span| !span.is_empty()) {
                let bytes = (span.end - span.start) as usize;
                by_file.entry(part.file_name()).or_default().push((span, total_bytes));
                total_bytes += bytes;
            }
        }
        let mut answer = vec![0; total_bytes];
        for (name, mut wanted) in by_file {
            wanted.sort_by_key(|(span, _)| span.start);
            for group in wanted.chunks(RANGES_PER_CALL) {
                let spans: Vec<_> = group.iter().map(|(span, _)| span.clone()).collect();
                let get = |range| async move { self.range(name, range).await.map(Into::into) };
                let pieces =
                    self.runtime.block_on(coalesce_ranges(&spans, get, OBJECT_STORE_COALESCE_DEFAULT))?;
                for (piece, &(_, at)) in pieces.iter().zip(group) {
                    answer[at..][..piece.len()].copy_from_slice(piece);
                }
            }
        }
        Ok(answer)
    }
}
