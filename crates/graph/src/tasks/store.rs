//! Where tasks keep their results, and where a dataset goes: a folder, or a bucket.

use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use stratum_base::Corrupt;
use stratum_base::input::{open_plain, read_plain};
use stratum_base::private::{self, Access};
use tempfile::NamedTempFile;

use super::Sharing;
use crate::hidden::BUILT;

/// A bucket has refused a request, or has not answered. That says nothing of what it holds.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Inaccessible {
    /// What to tell the user.
    pub why: String,
    /// Whether it is an outage, and no refusal.
    pub may_pass: bool,
}

/// An upload can no longer be completed, as when its bucket has expired it. A new one may be.
#[derive(Debug, thiserror::Error)]
#[error("the unfinished upload of {0} is gone; try again")]
pub struct UploadGone(pub String);

/// A bucket's prefix that is to get a dataset.
pub trait Prefix: Send + Sync {
    /// Where workers find their leader, and put the dataset's large files.
    fn store(&self) -> Arc<dyn Store>;
    /// Keeps it for the dataset with this digest, or refuses if it has another's files. None is written before that.
    fn reserve(&self, digest: &str) -> Result<()>;
    /// Writes one of that dataset's files, holding about `buffer_bytes`. The manifest completes it.
    fn put(&self, digest: &str, name: &str, file: Outgoing, buffer_bytes: u64) -> Result<()>;
}

/// A file on its way to a bucket.
pub struct Outgoing<'a> {
    /// Its size.
    pub bytes: u64,
    /// Fills a buffer from an offset. It is asked for all pieces in order, and the file must not appear if one fails.
    pub read: &'a mut ReadPiece<'a>,
}

type ReadPiece<'a> = dyn FnMut(&mut [u8], u64) -> Result<()> + 'a;

/// Files that appear whole or not at all. Their names are relative paths.
pub trait TaskStore: Send + Sync + std::fmt::Debug {
    /// Begins a file, which replaces any of that name once it is finished.
    fn create(&self, name: &str) -> Result<Box<dyn Draft + '_>>;
    /// Each of some files, if it exists.
    fn get(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>>;
    /// Fills buffers, each from a file and an offset. A file that is missing is [`Corrupt`].
    fn read(&self, reads: Vec<(&str, u64, &mut [u8])>) -> Result<()>;
    /// Removes a folder with all in it, if it exists.
    fn remove(&self, folder: &str) -> Result<()>;

    /// Writes a whole file.
    fn put(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut draft = self.create(name)?;
        draft.write_all(bytes)?;
        draft.finish()
    }

    /// A file, if it exists.
    fn get_one(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.get(&[name.into()])?.pop().flatten())
    }
}

/// A folder or a bucket, which can also take a dataset.
pub trait Store: TaskStore {
    /// The names within a folder, which need not exist.
    fn list(&self, folder: &str) -> Result<Vec<String>>;
    /// Removes one file, if it exists.
    fn remove_file(&self, name: &str) -> Result<()>;

    /// Begins one of the dataset's files, which may lie in `folder` until it is complete. Returns the upload's id.
    fn begin_upload(&self, name: &str, folder: &str) -> Result<String>;
    /// Writes the part with this number and offset, and returns its tag.
    fn upload_part(&self, upload: [&str; 2], number: usize, offset: u64, bytes: Vec<u8>) -> Result<String>;
    /// Makes the file of an upload's name and id a part of the dataset.
    fn complete_upload(&self, upload: [&str; 2], tags: Vec<String>) -> Result<()>;
    /// The least size of the parts of a file of this size.
    fn least_part_bytes(&self, file_bytes: u64) -> u64;
}

/// A file of a [`Store`] that nobody sees yet.
pub trait Draft: Write {
    /// Waits for a disk to take what has been written, which leaves that much less for [`Self::finish`].
    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Gives it its name.
    fn finish(self: Box<Self>) -> Result<()>;
}

/// A folder as a [`Store`].
#[derive(Debug)]
pub struct FolderStore {
    root: PathBuf,
    sharing: Sharing,
    access: Access,
}

struct FolderDraft<'a> {
    store: &'a FolderStore,
    file: BufWriter<NamedTempFile>,
    path: PathBuf,
}

impl FolderStore {
    /// Its files are synced unless one process is [alone](Sharing::Alone) in it.
    pub fn new(root: &Path, sharing: Sharing) -> Self {
        Self { root: root.into(), sharing, access: Access::Owner }
    }

    /// The same store, with another `access` to what it makes than this user's alone.
    pub fn with_access(self, access: Access) -> Self {
        Self { access, ..self }
    }

    /// Makes the folder that a file is to lie in. No worker brings back the outermost, which goes when an import ends.
    fn folder_for(&self, name: &str) -> io::Result<PathBuf> {
        let mut folder = self.root.clone();
        for (depth, part) in Path::new(name).parent().into_iter().flatten().enumerate() {
            folder.push(part);
            if (depth > 0 || self.sharing != Sharing::Worker) && !folder.exists() {
                unless(ErrorKind::AlreadyExists, self.access.create_inner(&folder))?;
            }
        }
        Ok(folder)
    }

    /// One host's results are not synced. Their checksums tell if the disk has lost any.
    fn sync(&self, file: &File) -> io::Result<()> {
        if self.sharing == Sharing::Alone { Ok(()) } else { file.sync_data() }
    }
}

fn unless<T>(harmless: ErrorKind, outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == harmless { Ok(None) } else { Err(error) })
}

/// On all threads, and as far as it can.
fn remove_files_within(folder: &Path) {
    let entries = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten());
    entries.into_par_iter().for_each(|entry| match entry.file_type().is_ok_and(|it| it.is_dir()) {
        true => remove_files_within(&entry.path()),
        false => _ = fs::remove_file(entry.path()),
    })
}

impl TaskStore for FolderStore {
    fn create(&self, name: &str) -> Result<Box<dyn Draft + '_>> {
        let file = BufWriter::with_capacity(1 << 16, NamedTempFile::new_in(self.folder_for(name)?)?);
        Ok(Box::new(FolderDraft { store: self, file, path: self.root.join(name) }))
    }

    fn get(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        names.iter().map(|name| Ok(unless(ErrorKind::NotFound, read_plain(&self.root.join(name)))?)).collect()
    }

    fn read(&self, reads: Vec<(&str, u64, &mut [u8])>) -> Result<()> {
        reads.into_iter().try_for_each(|(name, offset, into)| {
            let file = unless(ErrorKind::NotFound, open_plain(&self.root.join(name)))?;
            let read = file.map(|it| unless(ErrorKind::UnexpectedEof, it.read_exact_at(into, offset)));
            read.transpose()?.flatten().with_context(|| Corrupt(format!("{name} is lost; import again")))
        })
    }

    fn remove(&self, folder: &str) -> Result<()> {
        // The kernel takes a while to free each large file. Outside an import there are no threads to share that.
        if rayon::current_thread_index().is_some() && !self.root.join(folder).is_symlink() {
            remove_files_within(&self.root.join(folder));
        }
        // Workers may still be adding files, and NFS keeps those that are open. What stays goes with the next removal.
        for _ in 0..20 {
            match fs::remove_dir_all(self.root.join(folder)) {
                Err(error)
                    if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::ResourceBusy) => {}
                outcome => return Ok(unless(ErrorKind::NotFound, outcome).map(drop)?),
            }
        }
        Ok(())
    }
}

impl Store for FolderStore {
    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let entries = unless(ErrorKind::NotFound, fs::read_dir(self.root.join(folder)))?;
        entries.into_iter().flatten().map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        Ok(unless(ErrorKind::NotFound, fs::remove_file(self.root.join(name))).map(drop)?)
    }

    fn begin_upload(&self, name: &str, folder: &str) -> Result<String> {
        let folder = self.folder_for(&format!("{folder}/{name}"))?;
        let file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(Access::Umask.file_mode()))
            .tempfile_in(folder)?;
        Ok(file.keep()?.1.strip_prefix(&self.root)?.to_string_lossy().into())
    }

    fn upload_part(&self, [name, id]: [&str; 2], _: usize, offset: u64, bytes: Vec<u8>) -> Result<String> {
        let file = unless(ErrorKind::NotFound, File::options().write(true).open(self.root.join(id)))?;
        let file = file.ok_or_else(|| UploadGone(name.into()))?;
        file.write_all_at(&bytes, offset)?;
        Ok(self.sync(&file).map(|()| String::new())?)
    }

    fn complete_upload(&self, [name, id]: [&str; 2], _: Vec<String>) -> Result<()> {
        Ok(fs::rename(self.root.join(id), self.root.join(BUILT).join(name))?)
    }

    fn least_part_bytes(&self, _: u64) -> u64 {
        0
    }
}

impl Write for FolderDraft<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Draft for FolderDraft<'_> {
    fn sync(&mut self) -> io::Result<()> {
        self.file.flush().and_then(|()| self.store.sync(self.file.get_ref().as_file()))
    }

    fn finish(self: Box<Self>) -> Result<()> {
        let file = self.file.into_inner().map_err(io::IntoInnerError::into_error)?;
        if self.store.access != Access::Owner {
            let permissions = private::masked(self.store.access.file_mode(), &self.path.with_file_name(""))?;
            // Some file systems have no permissions.
            let _ = file.as_file().set_permissions(permissions);
        }
        self.store.sync(file.as_file())?;
        Ok(file.into_temp_path().persist(self.path)?)
    }
}
