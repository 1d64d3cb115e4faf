//! A dataset in S3-compatible storage: the files of its folder, under one prefix.
//!
//! The endpoint and the credentials come from the usual `AWS_*` variables, from `~/.aws` or from the machine's role.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{
    Error, GetOptions, OBJECT_STORE_COALESCE_DEFAULT, ObjectStore, ObjectStoreExt, RetryConfig,
    coalesce_ranges,
};
use stratum_base::{BadInput, bad_input};
use stratum_graph::partial::{Origin, Part, data_files};
use stratum_graph::{Dataset, Inaccessible, Meta, source_changed};
use tokio::runtime::Runtime;

use crate::profile::{is_plain_name, settings};
use crate::transport::{Connector, lacks_room, may_pass, reason, repeated};

/// The client joins ranges up to 1 MiB apart into one request, so a call can hold that much for each range.
const RANGES_PER_CALL: usize = 64;
const PIECE_BYTES: u64 = 16 << 20;
/// One connection to S3 carries under 100 MB/s, so a longer range than this is fetched over several.
pub(crate) const REQUEST_BYTES: u64 = 2 << 20;
pub(crate) const REQUESTS_AT_ONCE: usize = 8;
const WITHOUT_KEYS: &str = " by the role of a machine that has no keys in AWS_ACCESS_KEY_ID or ~/.aws";
pub(crate) const CHECK_ACCESS: &str = "check your permissions, and AWS_PROFILE or AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";

pub(crate) struct Bucket {
    pub url: String,
    /// It tries each request once, so all go through [`repeated`].
    pub store: AmazonS3,
    pub prefix: Path,
    pub runtime: Arc<Runtime>,
    has_keys: bool,
}

impl Bucket {
    pub fn open(url: &str) -> Result<Self> {
        let (bucket, prefix) = name_and_prefix(url)?;
        let settings =
            settings()?.with_bucket_name(bucket).with_allow_http(true).with_http_connector(Connector);
        Ok(Self {
            url: url.to_owned(),
            has_keys: settings.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some(),
            store: settings
                .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
                .build()
                .map_err(|error| BadInput(format!("cannot use {url}: {error}; check the AWS_* variables")))?,
            prefix: key(prefix)?,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?.into(),
        })
    }

    /// Another prefix of the same bucket, over the same connections.
    pub fn at(&self, url: &str) -> Result<Self> {
        let (store, runtime) = (self.store.clone(), self.runtime.clone());
        Ok(Self { url: url.to_owned(), store, prefix: key(name_and_prefix(url)?.1)?, runtime, ..*self })
    }

    /// The answer to one request.
    pub fn ask<T, F: Future<Output = Result<T, Error>>>(&self, request: impl Fn() -> F) -> Result<T, Error> {
        self.runtime.block_on(repeated(request))
    }

    /// Words the failure of an attempt to `act` on one of its objects.
    pub fn cannot<'a>(&'a self, act: &'a str, name: &'a str) -> impl Fn(Error) -> anyhow::Error + 'a {
        move |error| {
            let place = format!("{}/{name}", self.url.trim_end_matches('/'));
            let as_whom = if self.has_keys { "" } else { WITHOUT_KEYS };
            let why = format!("cannot {act} {}{as_whom}: {}", place.trim_end_matches('/'), reason(&error));
            if lacks_room(&error) {
                let full = anyhow::Error::new(io::Error::from(ErrorKind::StorageFull));
                return full.context(Inaccessible { why, may_pass: true });
            }
            Inaccessible { why, may_pass: may_pass(&error) }.into()
        }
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
            let length = self.length(&self.path(name)?).map_err(|error| match error {
                Error::PermissionDenied { .. } => BadInput(format!(
                    "access to {}/{name} is denied (403), or it is missing; {CHECK_ACCESS}",
                    self.url
                ))
                .into(),
                error => self.cannot("get", name)(error),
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

    /// An object's length, if there is one. Only those who may not list a bucket are refused what is not there.
    pub fn length_if_readable(&self, name: &str) -> Result<Option<u64>> {
        let path = self.path(name)?;
        let found = match self.length(&path) {
            Err(denial @ Error::PermissionDenied { .. }) => match self.names_at(&self.prefix) {
                Ok(listed) if listed.iter().any(|it| it == name) => Err(denial),
                Ok(_) | Err(Error::PermissionDenied { .. }) => Ok(None),
                Err(error) => Err(error),
            },
            found => found,
        };
        found.map_err(self.cannot("get", name))
    }

    /// The names of the objects and folders in a folder.
    pub fn names_at(&self, folder: &Path) -> Result<Vec<String>, Error> {
        let found = self.ask(|| self.store.list_with_delimiter(Some(folder)))?;
        let paths = found.objects.iter().map(|object| &object.location).chain(&found.common_prefixes);
        Ok(paths.filter_map(|path| path.filename()).map(Into::into).collect())
    }

    fn length(&self, path: &Path) -> Result<Option<u64>, Error> {
        if_found(self.ask(async || self.store.head(path).await).map(|it| it.size))
    }

    async fn range(&self, name: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let any_version = &GetOptions::new();
        stream::iter(pieces(range))
            .map(|piece| self.piece(name, any_version, piece))
            .buffered(REQUESTS_AT_ONCE)
            .try_concat()
            .await
    }

    /// All of a range, in one request. A server answers with less if the object ends within it.
    /// A source's object has changed if it fails the `conditions`.
    pub async fn piece(&self, name: &str, conditions: &GetOptions, range: Range<u64>) -> Result<Vec<u8>> {
        let path = self.path(name)?;
        let options = conditions.clone().with_range(Some(range.clone()));
        let bytes = repeated(async || self.store.get_opts(&path, options.clone()).await?.bytes().await).await;
        ensure!(!matches!(bytes, Err(Error::Precondition { .. })), source_changed());
        let bytes = bytes.map_err(self.cannot("get", name))?;
        ensure!(bytes.len() as u64 == range.end - range.start, self.damaged(format!("{name} is cut short")));
        Ok(bytes.into())
    }

    pub fn path(&self, name: &str) -> Result<Path, BadInput> {
        key(&format!("{}/{name}", self.prefix))
    }
}

/// The bucket's name in a URL, and what follows it.
pub(crate) fn name_and_prefix(url: &str) -> Result<(&str, &str)> {
    let Some(rest) = url.strip_prefix("s3:/").map(|it| it.trim_start_matches('/')) else {
        bad_input!("cannot use the URL {url:?}; give a folder, or a bucket as in \"s3://bucket/prefix\"")
    };
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    // Ceph puts a tenant and a colon before the name.
    if bucket.is_empty() || !bucket.split(':').all(is_plain_name) {
        bad_input!(
            "{bucket:?} in {url} is no bucket's name; that has only letters, digits, dots and hyphens"
        );
    }
    Ok((bucket, prefix))
}

/// A key as it is written. `Path::from` would escape some of its letters.
pub(crate) fn key(path: &str) -> Result<Path, BadInput> {
    let path = Vec::from_iter(path.split('/').filter(|it| !it.is_empty())).join("/");
    Path::parse(&path)
        .map_err(|error| BadInput(format!("{path:?} cannot be in a bucket ({error}); choose another name")))
}

/// Tells an object that is absent from one that cannot be had.
pub(crate) fn if_found<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    outcome
        .map(Some)
        .or_else(|error| if matches!(error, Error::NotFound { .. }) { Ok(None) } else { Err(error) })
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
        let bytes = self.ask(async || self.store.get(&path).await?.bytes().await);
        Ok(bytes.map_err(self.cannot("get", name))?.into())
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
