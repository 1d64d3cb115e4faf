//! Epoch 0, which the submitter makes and the machines fetch.

use std::fs::File;
use std::io::{self, Seek};
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use stratum_base::lock;
use stratum_cluster::assignment::{Subject, checksum_of_initial_weights};
use stratum_cluster::disk;
use stratum_model::shard::Initial;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::Checksum;

/// The one shard of epoch 0. It may be larger than memory, so it is a file, and one without a name, so that no crash
/// leaves it behind. It is written when it is first asked for, which in a resumed run is usually never.
pub struct InitialShard {
    subject: Subject,
    folder: PathBuf,
    written: Mutex<Option<(File, Checksum)>>,
}

impl InitialShard {
    /// The file will be on the disk of `folder`.
    pub fn new(subject: Subject, folder: PathBuf) -> Self {
        Self { subject, folder, written: Mutex::default() }
    }

    /// Whether `wanted` is a part of epoch 0.
    pub fn has(wanted: Wanted) -> bool {
        matches!(wanted, Wanted::Manifest(0) | Wanted::StoredShard(0, ..))
    }

    /// Answers a machine that fetches epoch 0.
    pub fn answer(&self, wanted: Wanted) -> io::Result<Vec<u8>> {
        let mut written = lock(&self.written);
        let (file, checksum) = match &mut *written {
            Some(written) => written,
            none => none.insert(self.write().map_err(|error| io::Error::other(format!("{error:#}")))?),
        };
        wanted.read_initial(*checksum, |offset| disk::piece_at(file, offset))
    }

    fn write(&self) -> Result<(File, Checksum)> {
        let Subject { model, job, initial, .. } = &self.subject;
        let failed = || format!("cannot write the initial weights in {}", self.folder.display());
        let mut file = tempfile::tempfile_in(&self.folder).with_context(failed)?;
        Initial::open(model, job)?.write(&file).with_context(failed)?;
        ensure!(
            checksum_of_initial_weights(job) == *initial,
            "`model.initial_weights` has changed since `stratum train` started; put it back"
        );
        file.rewind()?;
        let checksum = Checksum::of_stream(&file)?;
        Ok((file, checksum))
    }
}
