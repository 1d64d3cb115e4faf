//! Epoch 0, which the submitter makes and the machines fetch.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use stratum_base::lock;
use stratum_cluster::assignment::{Subject, checksum_of_initial_weights};
use stratum_cluster::disk;
use stratum_model::shard::Initial;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::{Checksum, PIECE_BYTES};

use crate::sampled;

/// The shards of epoch 0. They may be larger than memory, so they are in a file, and one without a name, so that no crash
/// leaves it behind. It is written when it is first asked for, which in a resumed run is usually never.
pub struct InitialShards {
    subject: Subject,
    folder: PathBuf,
    written: Mutex<Option<Arc<Written>>>,
}

/// The file, and where each shard is in it.
struct Written {
    file: File,
    places: Vec<Range<u64>>,
    checksums: Vec<Checksum>,
}

impl InitialShards {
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
        let Written { file, places, checksums } = &*self.written()?;
        wanted.read_initial(checksums, |shard, offset| {
            let Range { start, end } = places[shard];
            let start = start.saturating_add(offset).min(end);
            disk::ranges_of(file, std::slice::from_ref(&(start..end.min(start + PIECE_BYTES as u64))))
        })
    }

    /// Answers one that hashes it.
    pub fn ranges(&self, shard: usize, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
        let Written { file, places, .. } = &*self.written()?;
        let first = places.get(shard).ok_or(io::ErrorKind::NotFound)?.start;
        let in_file = |range: &Range<u64>| first.saturating_add(range.start)..first.saturating_add(range.end);
        disk::ranges_of(file, &Vec::from_iter(ranges.iter().map(in_file)))
    }

    fn written(&self) -> io::Result<Arc<Written>> {
        match &mut *lock(&self.written) {
            Some(written) => Ok(written.clone()),
            none => Ok(none
                .insert(self.write().map_err(|error| io::Error::other(format!("{error:#}")))?.into())
                .clone()),
        }
    }

    fn write(&self) -> Result<Written> {
        let Subject { model, job, .. } = &self.subject;
        let failed = || format!("cannot write the initial weights in {}", self.folder.display());
        let (mut file, places) = if job.training.sampled_steps > 0 {
            // The steps are taken here only if the folder and all machines have lost their result.
            let file = File::open(sampled::shard_in(&self.folder, &self.subject, &|| Ok(()), drop)?)?;
            let whole = 0..file.metadata()?.len();
            (file, vec![whole])
        } else {
            let file = tempfile::tempfile_in(&self.folder).with_context(failed)?;
            let places = Initial::open(model, job)?.write(&file).with_context(failed)?;
            check_unchanged(&self.subject)?;
            (file, places)
        };
        file.rewind()?;
        let checksums = places.iter().map(|it| Checksum::of_stream((&file).take(it.end - it.start)));
        Ok(Written { checksums: checksums.collect::<io::Result<_>>()?, places, file })
    }
}

/// Fails if the file of initial weights that has just been read is not the one that the run knows.
pub fn check_unchanged(subject: &Subject) -> Result<()> {
    ensure!(
        checksum_of_initial_weights(&subject.job) == subject.initial,
        "`model.initial_weights` has changed since `stratum train` started; put it back"
    );
    Ok(())
}
