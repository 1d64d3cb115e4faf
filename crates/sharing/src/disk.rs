//! The outputs that one process holds. They are not synced: their checksums tell if the disk has lost any.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use stratum_base::lock;
use stratum_graph::{Draft, FolderStore, Meeting, Sharing, TASKS_FOLDER, TaskStore, checked};

/// Outputs travel in pieces of this size.
pub(crate) const PIECE_BYTES: usize = 32 * checked::RECORD_BYTES;

pub(crate) struct Disk {
    root: PathBuf,
    store: FolderStore,
    held: Mutex<BTreeSet<String>>,
}

/// Refuses a name that leads out of the tasks' folder.
pub(crate) fn check_name(name: &str) -> Result<()> {
    let is_plain = Path::new(name).components().all(|it| matches!(it, Component::Normal(_)));
    ensure!(is_plain && Path::new(name).starts_with(TASKS_FOLDER), "{name} is no file of an import");
    Ok(())
}

/// An output's folder, and the number of its task.
pub(crate) fn split(name: &str) -> Option<(&str, u32)> {
    let (folder, task) = name.rsplit_once('/').filter(|(folder, _)| folder.ends_with("/out"))?;
    Some((folder, task.parse().ok()?))
}

/// Whether a name is that of a `folder`, or of something in it.
pub(crate) fn is_within(name: &str, folder: &str) -> bool {
    name.strip_prefix(folder).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl Disk {
    /// It holds what an earlier process of the same attempt has left there.
    pub fn open(Meeting { folder, scratch, .. }: &Meeting) -> Result<Self> {
        check_name(folder)?;
        let (mut held, mut folders) = (BTreeSet::new(), vec![folder.clone()]);
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(scratch.join(&folder)).into_iter().flatten().flatten() {
                let name = format!("{folder}/{}", entry.file_name().display());
                match entry.file_type()?.is_dir() {
                    true => folders.push(name),
                    false => held.extend(split(&name).is_some().then_some(name)),
                }
            }
        }
        Ok(Self {
            root: scratch.clone(),
            store: FolderStore::new(scratch, Sharing::Alone),
            held: held.into(),
        })
    }

    pub fn holds(&self, name: &str) -> bool {
        lock(&self.held).contains(name)
    }

    pub fn list(&self) -> Vec<String> {
        lock(&self.held).iter().cloned().collect()
    }

    pub fn create(&self, name: &str) -> Result<Box<dyn Draft + '_>> {
        check_name(name).and_then(|()| self.store.create(name))
    }

    pub fn finish(&self, name: &str, draft: Box<dyn Draft + '_>) -> Result<()> {
        draft.finish().map(|()| _ = lock(&self.held).insert(name.into()))
    }

    pub fn bytes_of(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(name))?.len())
    }

    /// Reads whole records, and says whether it has them sound. An output that is not is held no more.
    pub fn read(&self, name: &str, offset: u64, into: &mut [u8]) -> io::Result<bool> {
        if !self.holds(name) {
            return Ok(false);
        }
        let is_sound = match File::open(self.root.join(name)) {
            Ok(file) => file.read_exact_at(into, offset).is_ok() && checked::are_sound(name, offset, into),
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            Err(error) => return Err(error),
        };
        if !is_sound {
            lock(&self.held).remove(name);
            _ = fs::remove_file(self.root.join(name));
        }
        Ok(is_sound)
    }

    pub fn remove(&self, folder: &str) -> Result<()> {
        check_name(folder)?;
        lock(&self.held).retain(|name| !is_within(name, folder));
        self.store.remove(folder)
    }
}

#[test]
fn no_name_leads_out_of_the_tasks_folder() {
    assert!(check_name(".import-tasks/a/1/out/2").is_ok());
    for name in ["/etc/x", "new/meta.json", ".import-tasks/../x", ".import-tasks-more/x", ""] {
        assert!(check_name(name).is_err(), "{name}");
    }
}
