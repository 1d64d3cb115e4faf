//! Files of equal rows, each with a checksum of its own, so that a single row can be read and trusted.
//!
//! All rows come first and all checksums after them: a range of rows is then one read straight into the
//! caller's buffer.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, cast_slice_mut};
use serde::{Deserialize, Serialize};
use stratum_base::Corrupt;

use crate::{Meta, Nearby};

/// Rows handled at once where the buffer is on the stack.
pub(crate) const STACK_ROWS: usize = 256;

/// One of a dataset's binary files, whose length follows from the manifest.
#[derive(Debug)]
pub(crate) struct DataFile {
    file: File,
    path: PathBuf,
    /// When it had last been written to, once that must not happen again.
    pinned: OnceLock<(i64, i64)>,
}

/// A dataset's folder, and the way to open what is in it.
#[derive(Clone, Copy)]
pub(crate) struct Folder<'a> {
    pub path: &'a Path,
    pub opener: fn(&Path) -> io::Result<File>,
}

impl Folder<'_> {
    pub fn open(self, name: &str) -> io::Result<File> {
        let file = (self.opener)(&self.path.join(name))?;
        if file.metadata()?.is_file() { Ok(file) } else { Err(io::Error::other("it is no plain file")) }
    }
}

/// Opens a file without waiting for a writer, should it be a pipe.
pub(crate) fn open_at_once(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)
}

impl DataFile {
    pub fn open(folder: Folder, name: &str, expected_bytes: u64) -> Result<Self> {
        let path = folder.path.join(name);
        let file = folder.open(name).with_context(|| format!("cannot open {name}"))?;
        let bytes = file.metadata()?.len();
        ensure!(bytes == expected_bytes, "{name} has {bytes} bytes instead of {expected_bytes}");
        Ok(Self { file, path, pinned: OnceLock::new() })
    }

    pub fn read_at<T: Pod>(&self, offset: u64, into: &mut [T]) -> Result<()> {
        self.file
            .read_exact_at(cast_slice_mut(into), offset)
            .map_err(|error| self.corrupt(format_args!("cannot read at byte {offset}: {error}")))?;
        // A write sets the time before it changes a byte.
        if self.pinned.get().is_some_and(|&pinned| self.written_at().ok() != Some(pinned)) {
            return Err(self.corrupt(format_args!("it has been written to since it was checked")));
        }
        Ok(())
    }

    /// Whether a table has a checksum for the row at `offset` of its checksums. None is zero, and a file that is
    /// [pinned](Self::pin) has them all.
    pub fn has_checksum_at(&self, offset: u64, nearby: &mut Nearby) -> io::Result<bool> {
        if self.pinned.get().is_some() {
            return Ok(true);
        }
        let mut checksum = [0; 4];
        nearby.read(&self.file, 0, offset, &mut checksum).map(|()| checksum != [0; 4])
    }

    /// Makes every later read fail if the file has been written to by then.
    pub fn pin(&self) -> io::Result<()> {
        self.written_at().map(|time| _ = self.pinned.set(time))
    }

    /// Only its owner can set a file's time of writing back. The time of change, which nobody can, also moves with a
    /// harmless link or `chmod`, so it serves only for other users' files.
    fn written_at(&self) -> io::Result<(i64, i64)> {
        let found = self.metadata()?;
        Ok(match stratum_base::private::is_foreign(&found) {
            false => (found.mtime(), found.mtime_nsec()),
            true => (found.ctime(), found.ctime_nsec()),
        })
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    pub fn metadata(&self) -> io::Result<std::fs::Metadata> {
        self.file.metadata()
    }

    pub fn corrupt(&self, what: std::fmt::Arguments) -> anyhow::Error {
        Corrupt(format!("{}: {what}", self.path.display())).into()
    }
}

/// The checksum of the row or tile at `position`. It is never 0, so a hole in a partial copy never passes,
/// and it depends on the position, so neither does a misplaced write.
pub(crate) fn checksum(position: u32, parts: &[&[u8]]) -> u32 {
    let mut checksum = Checksum::at(position);
    parts.iter().for_each(|part| checksum.update(part));
    checksum.finish()
}

/// A [`checksum`] of bytes that come piece by piece.
pub(crate) struct Checksum(crc32fast::Hasher);

impl Checksum {
    pub fn at(position: u32) -> Self {
        Self(crc32fast::Hasher::new_with_initial(position))
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn finish(self) -> u32 {
        self.0.finalize().max(1)
    }
}

/// What is stored for a row with this [`checksum`].
pub(crate) fn salted(checksum: u32, row_salt: u32) -> u32 {
    (checksum ^ row_salt).max(1)
}

/// The tables of a dataset, each with a row for every vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Table {
    /// Original id, degrees, loops and split.
    Vertices,
    Features,
    Labels,
    /// Id and degrees, by falling degree: the hubs of any threshold are a prefix.
    Ranking,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Vertices, Self::Features, Self::Labels, Self::Ranking];
    /// In the order of the fingerprint.
    pub const AS_HASHED: [Self; 4] = [Self::Vertices, Self::Labels, Self::Features, Self::Ranking];

    pub fn file_name(self) -> &'static str {
        match self {
            Self::Vertices => "vertices.bin",
            Self::Features => "features.bin",
            Self::Labels => "labels.bin",
            Self::Ranking => "ranking.bin",
        }
    }

    pub fn row_bytes(self, meta: &Meta) -> u64 {
        4 * match self {
            Self::Vertices => 5,
            // Without features there is a column of zeros.
            Self::Features => meta.feature_window.map_or(meta.features.max(1), |window| 1 + window) as u64,
            Self::Labels => meta.labels.width() as u64,
            Self::Ranking => 3,
        }
    }

    pub fn file_bytes(self, meta: &Meta) -> u64 {
        meta.vertices * (self.row_bytes(meta) + 4)
    }

    /// Where some rows lie in the file, and where their checksums do.
    pub fn spans(self, meta: &Meta, rows: &Range<u32>) -> [Range<u64>; 2] {
        let row_bytes = self.row_bytes(meta);
        let span =
            |base: u64, size: u64| base + u64::from(rows.start) * size..base + u64::from(rows.end) * size;
        [span(0, row_bytes), span(meta.vertices * row_bytes, 4)]
    }
}
