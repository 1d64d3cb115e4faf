//! A machine's store on a real file system.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use rustix::fs::Advice;
use stratum_model::shard::Snapshot;
use stratum_protocol::store::{Disk, Store};

/// A folder, as a [`Disk`].
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

/// The store in `path`.
pub fn store_at(path: impl Into<PathBuf>) -> Store<Folder> {
    Store(Folder(path.into()))
}

impl Folder {
    /// The full path of something in the folder.
    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.0.join(path)
    }

    /// Hashes the weights in the shards at these paths of the folder.
    pub fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        let paths: Vec<_> = paths.iter().map(|path| self.path(path)).collect();
        Ok(Snapshot::read(&paths).map_err(io::Error::other)?.sha256())
    }
}

impl Disk for Folder {
    fn read(&self, path: &str) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(self.path(path))?, Vec::new());
        // What matters is what the disk holds, not what the cache remembers.
        let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
        file.read_to_end(&mut bytes).map(|_| bytes)
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.path(path), bytes)
    }

    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        OpenOptions::new().append(true).open(self.path(path))?.write_all(bytes)
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        File::open(self.path(path))?.sync_all()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path(from), self.path(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        remove(&self.path(path))
    }

    fn create_folder(&self, path: &str) -> io::Result<()> {
        fs::create_dir(self.path(path)).or_else(|error| unless(ErrorKind::AlreadyExists, error))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        fs::read_dir(self.path(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    removed.or_else(|error| unless(ErrorKind::NotFound, error))
}

/// Creates a folder and its parents so that their names survive a loss of power.
pub fn create_durably(path: &Path) -> io::Result<()> {
    let path = &std::path::absolute(path)?;
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    fs::create_dir_all(path)?;
    missing.iter().filter_map(|made| made.parent()).try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Has `fill` write a draft, and renames it to `path`, so that no reader sees half a file.
pub fn replace(path: &Path, fill: impl FnOnce(&Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(".partial");
    let draft = Path::new(&draft);
    let outcome = fill(draft).and_then(|()| Ok(fs::rename(draft, path)?));
    if outcome.is_err() {
        let _ = remove(draft);
    }
    outcome
}

/// Like [`replace`], and a loss of power leaves no half of a file either.
pub fn replace_durably(path: &Path, fill: impl FnOnce(&Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
    replace(path, |draft| fill(draft).and_then(|()| Ok(File::open(draft)?.sync_all()?)))
}

fn unless(harmless: ErrorKind, error: io::Error) -> io::Result<()> {
    if error.kind() == harmless { Ok(()) } else { Err(error) }
}

#[cfg(test)]
mod tests {
    use stratum_protocol::store::{Checksum, Manifest, shard_path};
    use stratum_protocol::{Facts, Record};

    use super::*;

    #[test]
    fn a_mangled_store_reads_as_less_and_never_as_something_else() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let store = store_at(folder.path());
        let first = Record::after(None, None, "w0".into(), Vec::new(), Facts::default());
        let records =
            [first.clone(), Record::after(Some(&first), None, "w1".into(), Vec::new(), Facts::default())];
        store.record(&records)?;
        store.receive(1, 0, b"weights")?;
        store.keep(&Manifest {
            epoch: 1,
            weights_sha256: "w1".into(),
            shards: vec![Checksum::of(b"weights")],
        })?;

        let mut rng = fastrand::Rng::with_seed(0);
        for file in ["ledger", "epochs/000001/manifest", &shard_path(1, 0)].repeat(1000) {
            let good = store.0.read(file)?;
            let mut bad = good.clone();
            (0..rng.u8(1..4)).for_each(|_| bad[rng.usize(..good.len())] = rng.u8(..));
            bad.truncate(rng.usize(..4 * good.len()));
            store.0.remove(file).and_then(|()| store.0.write(file, &bad))?;
            let found = store.survey(usize::MAX);
            assert!(records.starts_with(found.ledger.since(0)));
            assert_eq!(found.ledger.next_epoch() == 2 && found.copies.contains_key(&1), bad == good);
            store.0.remove(file).and_then(|()| store.0.write(file, &good))?;
        }
        Ok(())
    }
}
