//! A dataset in S3-compatible storage: the files of its folder, under one prefix.
//!
//! The endpoint and the credentials come from the usual `AWS_*` variables, from `~/.aws` or from the machine's role.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    BackoffConfig, Error, OBJECT_STORE_COALESCE_DEFAULT, ObjectStoreExt, RetryConfig, coalesce_ranges,
};
use stratum_base::{BadInput, bad_input};
use stratum_graph::partial::{Origin, Part, data_files};
use stratum_graph::{Dataset, Meta};
use tokio::runtime::Runtime;

/// The client joins ranges up to 1 MiB apart into one request, so a call can hold that much for each range.
const RANGES_PER_CALL: usize = 64;
const PIECE_BYTES: u64 = 16 << 20;
/// Longer than the 30 s for which the client awaits an answer, so that a request which gets none is made again.
const RETRY_FOR: Duration = Duration::from_secs(35);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// One connection to S3 carries under 100 MB/s, so a longer range than this is fetched over several.
pub(crate) const REQUEST_BYTES: u64 = 2 << 20;
pub(crate) const REQUESTS_AT_ONCE: usize = 8;
pub(crate) const CHECK_ACCESS: &str = "check your permissions, and AWS_PROFILE or AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";

pub(crate) struct Bucket {
    pub url: String,
    pub store: AmazonS3,
    settings: AmazonS3Builder,
    writer: OnceLock<AmazonS3>,
    pub prefix: Path,
    pub runtime: Runtime,
}

impl Bucket {
    pub fn open(url: &str) -> Result<Self> {
        let Some(rest) = url.strip_prefix("s3:/").map(|it| it.trim_start_matches('/')) else {
            bad_input!("cannot use the URL {url:?}; give a folder, or a bucket as in \"s3://bucket/prefix\"")
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let builder = crate::profile::settings()?.with_bucket_name(bucket).with_allow_http(true);
        let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, ..BackoffConfig::default() };
        let settings =
            builder.with_retry(RetryConfig { backoff, max_retries: 1000, retry_timeout: RETRY_FOR });
        Ok(Self {
            url: url.to_owned(),
            store: settings
                .clone()
                .build()
                .map_err(|error| BadInput(format!("cannot use {url}: {error}; check the AWS_* variables")))?,
            settings,
            writer: OnceLock::new(),
            prefix: key(prefix)?,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    /// The client for writing what will be read in ranges. A server may compress an object that has no type, and must then
    /// unpack megabytes for each range.
    pub fn writer(&self) -> &AmazonS3 {
        self.writer.get_or_init(|| {
            let settings = self.settings.clone().with_credentials(self.store.credentials().clone());
            crate::profile::sending_binary(settings).build().expect("these settings have made a client")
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
            let length = self.length(name).map_err(|error| match is_denied(&error) {
                true => BadInput(format!(
                    "access to {}/{name} is denied (403), or it is missing; {CHECK_ACCESS}",
                    self.url
                ))
                .into(),
                false => error,
            });
            match length? {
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
        let Some(length) = self.length_if_readable(name)? else { return Ok(false) };
        for start in (0..length).step_by(PIECE_BYTES as usize) {
            into.write_all(
                &self.runtime.block_on(self.range(name, start..length.min(start + PIECE_BYTES)))?,
            )?;
        }
        Ok(true)
    }

    /// Whoever may not list a bucket is refused what is not there.
    pub fn length_if_readable(&self, name: &str) -> Result<Option<u64>> {
        self.length(name).or_else(|error| if is_denied(&error) { Ok(None) } else { Err(error) })
    }

    fn length(&self, name: &str) -> Result<Option<u64>> {
        match self.runtime.block_on(self.store.head(&self.path(name)?)) {
            Ok(object) => Ok(Some(object.size)),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot get {}/{name}", self.url)),
        }
    }

    async fn range(&self, name: &str, range: Range<u64>) -> Result<Vec<u8>> {
        stream::iter(pieces(range))
            .map(|piece| self.piece(name, piece))
            .buffered(REQUESTS_AT_ONCE)
            .try_concat()
            .await
    }

    /// All of a range, in one request. A server answers with less if the object ends within it.
    pub async fn piece(&self, name: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let bytes = self.store.get_range(&self.path(name)?, range.clone()).await;
        let bytes = bytes.with_context(|| format!("cannot get {}/{name}", self.url))?;
        ensure!(bytes.len() as u64 == range.end - range.start, self.damaged(format!("{name} is cut short")));
        Ok(bytes.into())
    }

    pub fn path(&self, name: &str) -> Result<Path, BadInput> {
        key(&format!("{}/{name}", self.prefix))
    }
}

/// A key as it is written. `Path::from` would escape some of its letters.
fn key(path: &str) -> Result<Path, BadInput> {
    let path = Vec::from_iter(path.split('/').filter(|it| !it.is_empty())).join("/");
    Path::parse(&path)
        .map_err(|error| BadInput(format!("{path:?} cannot be in a bucket ({error}); choose another name")))
}

fn is_denied(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::PermissionDenied { .. }))
}

/// A range for each request.
pub(crate) fn pieces(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    range
        .clone()
        .step_by(REQUEST_BYTES as usize)
        .map(move |start| start..range.end.min(start + REQUEST_BYTES))
}

impl Origin for Bucket {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        let path = self.path(name)?;
        let bytes = self.runtime.block_on(async { self.store.get(&path).await?.bytes().await });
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
