//! Proof that what a partial copy holds was fetched for this fingerprint, by someone who has the copy's secret.
//!
//! Anyone who can write a copy's files can also make their checksums pass. So each row, each tile's edges and each
//! header file gets a tag when it is stored: an HMAC of its place and its bytes, under a key made from the secret
//! and the dataset's fingerprint. The tags of `NAME` lie in the sparse file `NAME.tags`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ring::hmac::{self, HMAC_SHA256, Key};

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

/// The tags of the copy in one folder.
#[derive(Debug)]
pub(crate) struct Tags {
    folder: PathBuf,
    key: Key,
}

impl Tags {
    pub fn new(folder: &Path, fingerprint: &str, secret: &[u8]) -> Self {
        let key = hmac::sign(&Key::new(HMAC_SHA256, secret), fingerprint.as_bytes());
        Self { folder: folder.into(), key: Key::new(HMAC_SHA256, key.as_ref()) }
    }

    /// Tags units that have come from a trusted origin.
    pub fn write(&self, units: &Units) -> io::Result<()> {
        self.write_computed(units.file_name, units.first, &self.compute(units))
    }

    /// The same with what [`Self::compute`] gave for units from number `first` on.
    pub fn write_computed(&self, file_name: &str, first: u32, tags: &[u8]) -> io::Result<()> {
        let (path, span) = self.place(file_name, first..first);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(tags, span.start)
    }

    /// Whether these very units were tagged.
    pub fn matches(&self, units: &Units) -> bool {
        let mut stored = vec![0; units.count * TAG_BYTES];
        let (path, span) = self.place(units.file_name, units.numbers());
        let read = stratum_base::input::open_plain(&path)
            .and_then(|file| file.read_exact_at(&mut stored, span.start));
        read.is_ok() && stored == self.compute(units)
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
