//! A second home for a machine's store, on a file system that other machines see.
//!
//! A Slurm job that is requeued may get none of its machines back, and gets no time to fetch from them. So all that
//! such a machine stores is also written to its mirror before it counts as stored, and whichever host next takes the
//! machine's name starts from there. Nothing is read from the mirror while the agent runs.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use stratum_protocol::store::{Store, shard_path};

use super::{Folder, create_private, store_at};

/// Where a store is mirrored.
#[derive(Debug)]
pub struct Mirror {
    folder: PathBuf,
    is_lost: AtomicBool,
}

impl Mirror {
    /// Repeats a change that the store has just taken.
    pub fn change(&self, change: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        change(&self.folder).map_err(|error| {
            self.is_lost.fetch_or(error.kind() == io::ErrorKind::NotFound, Ordering::Relaxed);
            // The kind is dropped: what is missing only here must not be taken for missing in the store.
            io::Error::other(format!("{}: {error}", self.folder.display()))
        })
    }

    /// Whether it was found to lack something that the store has. Opening the store again restores it.
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }
}

/// The store in `own`, with `mirror` as its mirror. Each first gets what only the other has.
pub fn mirrored(own: &Path, mirror: &Path) -> io::Result<Store<Folder>> {
    create_private(mirror)?;
    let sides = [mirror, own].map(store_at);
    let [ahead, behind] = match sides.each_ref().map(|side| side.survey(0).commit_log.next_epoch()) {
        [mirrored, own] if mirrored < own => [&sides[1], &sides[0]],
        _ => sides.each_ref(),
    };
    // Checkpoints come first, so that no record is ever without its own.
    let epochs = &ahead.epochs() | &behind.epochs();
    let newest = ahead.survey(0).commit_log.latest().map(|record| record.epoch);
    for epoch in epochs {
        // A run may keep thousands. Older ones that both sides have are left to the agent's scrubber.
        let manifests = sides.each_ref().map(|side| side.manifest(epoch).ok());
        if Some(epoch) < newest && manifests[0] == manifests[1] {
            continue;
        }
        let good = sides.each_ref().map(|side| side.check(epoch).ok());
        let Some((source, manifest)) =
            sides.iter().zip(&good).find_map(|(side, it)| Some((side, it.as_ref()?)))
        else {
            continue;
        };
        for (side, _) in sides.iter().zip(&good).filter(|(_, found)| found.as_ref() != Some(manifest)) {
            for stage in 0..manifest.shards.len() {
                std::fs::copy(
                    source.0.path(shard_path(epoch, stage)),
                    side.0.path(side.receive(epoch, stage, &[])?),
                )?;
            }
            side.keep(manifest)?;
        }
    }
    copy_files(&ahead.0.root, &behind.0.root)?;
    let mirror = Mirror { folder: mirror.into(), is_lost: false.into() };
    Ok(Store(Folder { root: own.into(), mirror: Some(Arc::new(mirror)) }))
}

/// Copies the commit log and the store's other files that lie directly in its folder.
fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_file() && !entry.file_name().as_encoded_bytes().contains(&b'.') {
            let copy = |draft: &Path| Ok(std::fs::copy(entry.path(), draft).map(drop)?);
            super::replace_durably(&to.join(entry.file_name()), copy).map_err(io::Error::other)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stratum_protocol::store::{Checksum, Manifest};
    use stratum_protocol::{Facts, Record};

    use super::*;

    #[test]
    fn either_side_restores_the_other() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [own, mirror] = ["own", "mirror"].map(|name| folder.path().join(name));
        let open = || create_private(&own).and_then(|()| mirrored(&own, &mirror));
        let mut latest = None;
        for (epoch, lost) in (0..).zip([&own, &mirror, &own]) {
            let store = open()?;
            store.receive(epoch, 0, b"weights")?;
            store.keep(&Manifest {
                epoch,
                job: None,
                weights_sha256: "w".into(),
                shards: vec![Checksum::of(b"weights")],
            })?;
            latest = Some(Record::after(
                latest.as_ref(),
                &Default::default(),
                "w".into(),
                Vec::new(),
                Facts::default(),
            ));
            store.record(latest.as_slice())?;
            std::fs::remove_dir_all(lost)?;
        }
        open()?;
        std::fs::write(own.join(shard_path(2, 0)), "rot")?;
        open()?;
        for found in [&own, &mirror].map(|side| store_at(side).survey(usize::MAX)) {
            assert_eq!((found.copies.len(), found.commit_log.since(0).len()), (3, 3));
        }
        Ok(())
    }
}
