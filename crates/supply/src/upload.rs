//! Puts a dataset under a bucket's prefix, and overwrites nothing there but an unfinished copy of the same dataset.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{Error, ObjectStore, PutMode};
use stratum_base::{BadInput, bad_input};
use stratum_graph::{
    Inaccessible, MANIFEST_FILE, Outgoing, Prefix, Sharing, Store, TaskStore, dataset_file_names,
};

use crate::bucket::{Bucket, CHECK_ACCESS, REQUESTS_AT_ONCE};

/// Has the digest of the dataset whose files are appearing under the prefix.
const RESERVATION_FILE: &str = ".import-reservation";
const TRIAL_FILE: &str = ".importing";
/// S3 takes an object in up to 10,000 pieces, of at least 5 MiB.
const MOST_UPLOADED_PIECES: u64 = 10_000;
const UPLOADED_PIECE_BYTES: u64 = 5 << 20;

pub(crate) fn uploaded_piece_bytes(object_bytes: u64) -> u64 {
    object_bytes.div_ceil(MOST_UPLOADED_PIECES).max(UPLOADED_PIECE_BYTES)
}

/// A prefix that holds no dataset, and is to get one. A bucket cannot replace one in a single step.
pub struct Upload(Arc<Bucket>);

impl Prefix for Upload {
    fn store(&self) -> Arc<dyn Store> {
        self.0.clone()
    }

    fn reserve(&self, digest: &str) -> Result<()> {
        let (bucket, path) = (&self.0, self.0.path(RESERVATION_FILE)?);
        self.check_vacant()?;
        if self.reservation()?.is_none() {
            match bucket
                .ask(|| bucket.store.put_opts(&path, digest.to_owned().into(), PutMode::Create.into()))
            {
                Ok(_) | Err(Error::AlreadyExists { .. }) => {}
                // Where no write can be conditional, the last one counts. It is looked at again before each file.
                Err(error) if error.to_string().ends_with("NotImplemented") => {
                    bucket.put_whole(RESERVATION_FILE, digest.into())?
                }
                Err(error) => return Err(bucket.cannot("write", RESERVATION_FILE)(error)),
            }
        }
        self.check_reserved(digest)
    }

    fn put(
        &self,
        digest: &str,
        name: &str,
        Outgoing { bytes, read }: Outgoing,
        buffer_bytes: u64,
    ) -> Result<()> {
        let (bucket, piece_bytes) = (&self.0, uploaded_piece_bytes(bytes));
        let mut piece = |number: u64| {
            let mut piece = vec![0; piece_bytes.min(bytes - number * piece_bytes) as usize];
            read(&mut piece, number * piece_bytes).map(|()| piece)
        };
        if bytes <= piece_bytes {
            self.check_reserved(digest)?;
            bucket.put_whole(name, piece(0)?)?;
        } else {
            let upload = [name, &bucket.begin_upload(name, "")?];
            let pieces = (0..bytes.div_ceil(piece_bytes)).map(piece).enumerate();
            let send = async |(number, piece): (_, Result<_>)| bucket.put_part(upload, number, piece?).await;
            let at_once = ((buffer_bytes / piece_bytes) as usize).clamp(1, REQUESTS_AT_ONCE);
            let tags =
                bucket.runtime.block_on(stream::iter(pieces).map(&send).buffered(at_once).try_collect());
            tags.and_then(|tags| self.check_reserved(digest).and_then(|()| bucket.complete(upload, tags)))
                .inspect_err(|_| bucket.abort(upload))?;
        }
        if name == MANIFEST_FILE {
            self.tidy(RESERVATION_FILE);
        }
        Ok(())
    }
}

impl Upload {
    /// Refuses a prefix that is taken or cannot be used, before any work is done.
    ///
    /// If it has a dataset, `remove_work` is to clear up after that one's import, and to say whether it found any.
    pub fn to(url: &str, sharing: Sharing, remove_work: impl Fn(&dyn Store) -> Result<bool>) -> Result<Self> {
        let upload = Self(Bucket::open(url)?.into());
        // A server may have the writers of one name take turns, for seconds each.
        let trial = &match sharing {
            Sharing::Worker => format!("{TRIAL_FILE}-{:x}", fastrand::u64(..)),
            Sharing::Alone | Sharing::Leader => TRIAL_FILE.into(),
        };
        let check = || {
            if upload.has(MANIFEST_FILE)? && remove_work(&*upload.0)? {
                upload.tidy(RESERVATION_FILE);
            }
            upload.check_vacant()?;
            upload.0.put_whole(trial, Vec::new())?;
            // To those who may write but not read, every prefix looks vacant.
            let read = upload.0.get_one(trial);
            upload.tidy(trial);
            read
        };
        if let Err(error) = check() {
            ensure!(error.is::<Inaccessible>(), error);
            bad_input!("cannot write to {url}: {error}; {CHECK_ACCESS}");
        }
        Ok(upload)
    }

    /// Whoever may not delete leaves a small object, which does no harm.
    fn tidy(&self, name: &str) {
        _ = self.0.remove_file(name);
    }

    fn has(&self, name: &str) -> Result<bool> {
        Ok(self.0.length_if_readable(name)?.is_some())
    }

    fn reservation(&self) -> Result<Option<Vec<u8>>> {
        if self.has(RESERVATION_FILE)? { self.0.get_one(RESERVATION_FILE) } else { Ok(None) }
    }

    fn check_no_dataset(&self) -> Result<()> {
        if self.has(MANIFEST_FILE)? {
            bad_input!("{} holds a dataset already; name a new prefix, or delete that one", self.0.url);
        }
        Ok(())
    }

    /// Only under a reservation are objects with a dataset's names known to be an import's.
    fn check_vacant(&self) -> Result<()> {
        self.check_no_dataset()?;
        for name in dataset_file_names() {
            if self.has(name)? && !self.has(RESERVATION_FILE)? {
                // Another import may have ended meanwhile.
                self.check_no_dataset()?;
                bad_input!(
                    "{} holds a {name}, which is the name of a dataset's file; name a new prefix, or move that away",
                    self.0.url
                );
            }
        }
        Ok(())
    }

    fn check_reserved(&self, digest: &str) -> Result<()> {
        let is_ours = self.reservation()?.is_some_and(|it| it == digest.as_bytes());
        // A reservation goes only after its dataset's manifest has come. This import may have laid another since.
        self.check_no_dataset().inspect_err(|error| {
            if error.is::<BadInput>() {
                self.tidy(RESERVATION_FILE);
            }
        })?;
        if !is_ours {
            bad_input!(
                "another import is copying its dataset to {}; name a new prefix, or if that import was given up, delete \
                 its files and {RESERVATION_FILE}",
                self.0.url
            );
        }
        Ok(())
    }
}
