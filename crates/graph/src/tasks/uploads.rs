//! Joins the tasks' results into the dataset's files, in parts that are tasks too.
//!
//! Parts are equally long and begin at multiples of a page, as buckets and NFS need when several hosts write one file.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

use super::{Blob, LEADER_POLL, ReadAt, Sharing, Steps, Store, UploadGone, checked, damaged};
use crate::workspace::ranges;

const ALIGNMENT: u64 = 64 << 10;

/// A file of which all parts are written.
pub(crate) struct Upload {
    pub name: &'static str,
    pub bytes: u64,
    checksum: Hasher,
    id: String,
    tags: Vec<String>,
}

/// One set of uploads, which a leader has begun. Each has steps of its own, so that no part counts for another's.
#[derive(PartialEq, Serialize, Deserialize)]
struct Round {
    folder: String,
    ids: Vec<String>,
}

impl Round {
    fn file(steps: &Steps) -> String {
        format!("{}/round", steps.workspace.attempt.uploads_folder())
    }

    fn latest(steps: &Steps) -> Result<Option<Self>> {
        let found = checked::get_one(&*steps.store, &Self::file(steps))?;
        Ok(found.map(|it| postcard::from_bytes(&it)).transpose()?)
    }

    fn begin(steps: &Steps, files: &[(&'static str, Blob)]) -> Result<Self> {
        let attempt = &steps.workspace.attempt;
        let folder = format!("{}/{:x}", attempt.uploads_folder(), fastrand::u64(..));
        let ids =
            files.iter().map(|(name, _)| attempt.home.begin_upload(name, &folder)).collect::<Result<_>>()?;
        let round = Self { folder, ids };
        checked::put(&*steps.store, &Self::file(steps), &postcard::to_allocvec(&round)?).map(|()| round)
    }
}

impl Upload {
    pub fn all(steps: &Steps, files: &[(&'static str, Blob)]) -> Result<Vec<Self>> {
        if steps.sharing != Sharing::Worker {
            // A bucket checks an earlier leader's parts against their tags. A folder's may never have reached its disk.
            if steps.workspace.options.shared_bucket().is_none() {
                steps.workspace.attempt.forget_uploads()?;
            }
            let round = Round::latest(steps)?.map_or_else(|| Round::begin(steps, files), Ok)?;
            return Self::write(steps, files, &round);
        }
        let mut failed = None;
        loop {
            if let Some(round) = Round::latest(steps)?.filter(|it| Some(it) != failed.as_ref()) {
                match Self::write(steps, files, &round) {
                    Err(error)
                        if error.is::<UploadGone>() || Round::latest(steps)?.as_ref() != Some(&round) => {}
                    outcome => return outcome,
                }
                failed = Some(round);
            }
            steps.workspace.report_again()?;
            std::thread::sleep(LEADER_POLL);
        }
    }

    fn write(
        steps: &Steps,
        files: &[(&'static str, Blob)],
        Round { folder, ids }: &Round,
    ) -> Result<Vec<Self>> {
        let steps = Steps { folder: folder.clone(), count: Arc::default(), ..steps.clone() };
        let (workspace, home) = (steps.workspace, &steps.workspace.attempt.home);
        let mut parts = Vec::new();
        for (file, (_, blob)) in files.iter().enumerate() {
            let part_bytes = workspace.task_bytes_for(blob.bytes()).max(home.least_part_bytes(blob.bytes()));
            let spans = ranges(blob.bytes(), part_bytes.next_multiple_of(ALIGNMENT));
            parts.extend(spans.into_iter().enumerate().map(|(number, span)| (file, number, span)));
        }
        let input =
            |(file, _, span): &(usize, _, Range<u64>)| files[*file].1.file_at(span.start.midpoint(span.end));
        let written = steps.run_near("joining files", &parts, input, |(file, number, span), _| {
            let (name, blob) = &files[*file];
            let bytes = blob.read(span.clone())?;
            Ok((crc32fast::hash(&bytes), home.upload_part([name, &ids[*file]], *number, span.start, bytes)?))
        })?;
        let written = Vec::from_iter(parts.into_iter().zip(written.notes));
        if workspace.options.shared_bucket().is_none() {
            steps.run("checking files", &written, |((file, _, span), (checksum, _)), _| {
                let mut bytes = vec![0; span.clone().count()];
                home.read(vec![(&ids[*file], span.start, &mut bytes)])?;
                ensure!(crc32fast::hash(&bytes) == *checksum, damaged(&ids[*file]));
                Ok(())
            })?;
        }
        let begun = |((name, blob), id): (&(_, Blob), &String)| Self {
            name: *name,
            bytes: blob.bytes(),
            checksum: Hasher::new(),
            id: id.clone(),
            tags: Vec::new(),
        };
        let mut all = Vec::from_iter(files.iter().zip(ids).map(begun));
        for ((file, _, span), (checksum, tag)) in written {
            all[file].checksum.combine(&Hasher::new_with_initial_len(checksum, span.end - span.start));
            all[file].tags.push(tag);
        }
        Ok(all)
    }

    /// Reads its pieces in order, once it is complete in a `folder`. The last fails unless all were as they were written.
    pub fn reader(&self, folder: &Path) -> Result<impl FnMut(&mut [u8], u64) -> Result<()> + use<'_>> {
        let (file, mut so_far) = (File::open(folder.join(self.name))?, Hasher::new());
        Ok(move |piece: &mut [u8], offset| {
            file.read_exact_at(piece, offset)?;
            so_far.update(piece);
            let is_sound = || so_far.clone().finalize() == self.checksum.clone().finalize();
            ensure!(offset + (piece.len() as u64) < self.bytes || is_sound(), damaged(self.name));
            Ok(())
        })
    }

    pub fn complete(&self, home: &dyn Store) -> Result<()> {
        home.complete_upload([self.name, &self.id], self.tags.clone())
    }
}
