//! Proof that what a partial copy holds was fetched for this fingerprint, by someone who has the copy's secret.
//!
//! Anyone who can write a copy's files can also make their checksums pass. So each row, each tile's edges and each
//! header file gets a tag when it is stored: an HMAC of its place and its bytes, under a key made from the secret
//! and the dataset's fingerprint. The tags of `NAME` lie in the sparse file `NAME.tags`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use ring::hmac::{self, HMAC_SHA256, Key};
use stratum_base::{input, lock};

/// A forger cannot test guesses without the key, so a short tag is enough.
pub(crate) const TAG_BYTES: usize = 8;

/// Consecutive units of one file, such as rows.
pub(crate) struct Units<'a> {
    pub file_name: &'a str,
    /// The first one's number.
    pub first: u32,
    pub count: usize,
    /// All of them, joined. They are equally long.
    pub bytes: &'a [u8],
}

impl<'a> Units<'a> {
    /// A whole file, as one unit.
    pub fn whole(file_name: &'a str, bytes: &'a [u8]) -> Self {
        Self { file_name, first: 0, count: 1, bytes }
    }

    fn numbers(&self) -> Range<u32> {
        self.first..self.first + self.count as u32
    }
}

/// Files that are opened when first needed, and stay open. A mirror's row takes far less time than opening one.
#[derive(Debug, Default)]
pub(crate) struct OpenFiles(Mutex<BTreeMap<String, Arc<File>>>);

impl OpenFiles {
    pub fn get(&self, name: &str, open: impl FnOnce() -> io::Result<File>) -> io::Result<Arc<File>> {
        if let Some(file) = lock(&self.0).get(name) {
            return Ok(file.clone());
        }
        let file = open()?.into();
        Ok(lock(&self.0).entry(name.into()).or_insert(file).clone())
    }
}

/// The tags of the copy in one folder.
#[derive(Debug)]
pub(crate) struct Tags {
    folder: PathBuf,
    key: Key,
    read: OpenFiles,
    written: OpenFiles,
}

impl Tags {
    pub fn new(folder: &Path, fingerprint: &str, secret: &[u8]) -> Self {
        let key = hmac::sign(&Key::new(HMAC_SHA256, secret), fingerprint.as_bytes());
        let (read, written) = Default::default();
        Self { folder: folder.into(), key: Key::new(HMAC_SHA256, key.as_ref()), read, written }
    }

    /// Tags units that have come from a trusted origin.
    pub fn write(&self, units: &Units) -> io::Result<()> {
        self.write_computed(units.file_name, units.first, &self.compute(units))
    }

    /// The same with what [`Self::compute`] gave for units from number `first` on.
    pub fn write_computed(&self, file_name: &str, first: u32, tags: &[u8]) -> io::Result<()> {
        let (path, span) = self.place(file_name, first..first);
        let open = || File::options().write(true).create(true).truncate(false).open(path);
        self.written.get(file_name, open)?.write_all_at(tags, span.start)
    }

    /// Whether these very units were tagged.
    pub fn matches(&self, units: &Units) -> bool {
        self.stored(units.file_name, units.numbers()).is_ok_and(|stored| stored == self.compute(units))
    }

    /// Whether none of these units was ever tagged, which is far quicker to tell.
    pub fn are_absent(&self, file_name: &str, units: Range<u32>) -> bool {
        self.stored(file_name, units).unwrap_or_default().iter().all(|&byte| byte == 0)
    }

    fn stored(&self, file_name: &str, units: Range<u32>) -> io::Result<Vec<u8>> {
        let (mut stored, (path, span)) = (vec![0; units.len() * TAG_BYTES], self.place(file_name, units));
        self.read.get(file_name, || input::open_plain(&path))?.read_exact_at(&mut stored, span.start)?;
        Ok(stored)
    }

    /// The file that has the tags of some of another's units, and where in it they lie.
    pub fn place(&self, file_name: &str, units: Range<u32>) -> (PathBuf, Range<u64>) {
        let [start, end] = [units.start, units.end].map(|unit| u64::from(unit) * TAG_BYTES as u64);
        (self.folder.join(format!("{file_name}.tags")), start..end)
    }

    pub fn compute(&self, units: &Units) -> Vec<u8> {
        let (unit_bytes, mut tags) = (units.bytes.len() / units.count, Vec::new());
        for (index, number) in (0..units.count).zip(units.first..) {
            let mut tag = hmac::Context::with_key(&self.key);
            let unit = &units.bytes[index * unit_bytes..][..unit_bytes];
            [units.file_name.as_bytes(), &[0], &number.to_le_bytes(), unit]
                .iter()
                .for_each(|part| tag.update(part));
            tags.extend(&tag.sign().as_ref()[..TAG_BYTES]);
        }
        tags
    }
}
