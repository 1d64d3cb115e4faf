//! The files of a table: one, or all that a folder, a pattern or a bucket's prefix holds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Seek};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use glob::{MatchOptions, Pattern};
use percent_encoding::percent_decode_str;
use stratum_base::input::{is_special, open_plain, open_text, read_plain};
use stratum_base::{BadInput, bad_input, is_url};

use super::faults::unopened;
use super::foreign;
use super::npy::open_file;
use super::pieces::{Pieces, Place};
use crate::import::{source_changed, version_of};
use crate::workspace::Workspace;

/// What Hive and Spark call the folder of the rows that lack a value.
const NO_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";
/// No file with one of these suffixes is ever empty.
const PACKED: [&str; 8] = ["gz", "gzip", "bgz", "zst", "zstd", "bz2", "xz", "zip"];

/// Reaches what is at a URL.
pub type OpenStorage = fn(&str) -> Result<Arc<dyn Storage>>;

/// An object in a bucket, or all those under a prefix.
pub trait Storage: Send + Sync {
    /// The objects, in any order.
    fn list(&self) -> Result<Vec<StoredFile>>;

    /// The names in any folder of the same bucket, by its URL, as far as the user may list them.
    fn names_in(&self, folder: &Path) -> Result<Vec<String>>;

    /// Each of some small ones, if it exists.
    fn read_whole(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>>;

    /// Hands on each byte of some ranges of one once, holding about `buffer_bytes` at most. It must be as it was listed.
    fn copy(&self, file: &StoredFile, ranges: Vec<Range<u64>>, put: &PutAt, buffer_bytes: u64) -> Result<()>;
}

/// Takes some bytes of a file, and their offset.
pub type PutAt<'a> = dyn Fn(&[u8], u64) -> Result<()> + 'a;

/// A whole part. Only a zip archive needs to seek.
pub(super) trait Opened: Read + Seek + Send {}

impl<T: Read + Seek + Send> Opened for T {}

/// A file or an object, as it is listed.
pub struct StoredFile {
    /// Its path from what was listed, which is empty if it is that itself.
    pub name: PathBuf,
    /// Its size.
    pub bytes: u64,
    /// Changes whenever it is written.
    pub version: String,
}

/// One file of a table.
pub(super) struct Part {
    pub path: PathBuf,
    pub bytes: u64,
    /// The columns that its folders' names give, as `year=2024` does, from the outermost.
    pub keys: Vec<(String, String)>,
    /// How many of those are in the path that the user gave, and so the same for all its parts.
    pub given_keys: usize,
    pub version: String,
    /// Where it is if it is remote, and how it is listed there.
    storage: Option<(Arc<dyn Storage>, StoredFile)>,
}

impl Part {
    /// At least one part, in the order of their names, in which `part.2` precedes `part.10`.
    pub fn list(given: &Path, storage: Option<OpenStorage>) -> Result<Vec<Self>> {
        let storage = storage.filter(|_| is_url(&given.to_string_lossy()));
        let is_fixed = |it: &&Path| it.exists() || !it.to_string_lossy().contains(['*', '?', '[']);
        let root = given.ancestors().find(is_fixed).unwrap_or(given);
        let levels = given.strip_prefix(root)?.iter().map(|it| Pattern::new(&it.to_string_lossy()));
        let unusable = |error| BadInput(format!("{} is no file and no pattern: {error}", given.display()));
        let levels = levels.collect::<Result<Vec<_>, _>>().map_err(unusable)?;
        let pattern = Pattern::new(&given.strip_prefix(root)?.to_string_lossy()).map_err(unusable)?;
        let mut found = Vec::new();
        let storage = storage.map(|open| open(&root.to_string_lossy())).transpose()?;
        match &storage {
            Some(storage) => found = storage.list()?,
            None => walk(root, Path::new(""), &levels, &mut found)?,
        }
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let mut folders = BTreeMap::<PathBuf, BTreeSet<String>>::new();
        for name in found.iter().flat_map(|it| it.name.ancestors()) {
            if let Some((folder, last)) = name.parent().zip(name.file_name()) {
                folders.entry(folder.into()).or_default().insert(last.to_string_lossy().into());
            }
        }
        found.retain(|file| file.name.ancestors().any(|it| pattern.matches_path_with(it, options)));
        let marks_a_folder = |it: &StoredFile| {
            it.bytes == 0
                && (folders.contains_key(&it.name) || it.name.to_string_lossy().ends_with("_$folder$"))
        };
        found.retain(|it| !is_hidden(&it.name) && !marks_a_folder(it));
        // One file that is named by itself is the user's choice.
        if found.iter().any(|it| it.name != Path::new("")) {
            let real =
                if storage.is_some() { root.into() } else { Path::new(".").join(root).canonicalize()? };
            let names_in = |folder: &Path| match (&storage, folder.strip_prefix(&real)) {
                (Some(_), Ok(inner)) => Ok(folders.get(inner).into_iter().flatten().cloned().collect()),
                (Some(storage), Err(_)) => storage.names_in(folder),
                (None, _) => {
                    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
                    Ok(entries.map(|it| it.file_name().to_string_lossy().into()).collect())
                }
            };
            let read = |paths: &[PathBuf]| match &storage {
                Some(storage) => {
                    let name = |it: &PathBuf| Ok(it.strip_prefix(&real)?.to_string_lossy().into_owned());
                    storage.read_whole(&paths.iter().map(name).collect::<Result<Vec<_>>>()?)
                }
                None => Ok(paths.iter().map(|it| read_plain(it).ok()).collect()),
            };
            let paths = BTreeSet::from_iter(found.iter().map(|it| real.join(&it.name)));
            let are_parquet = paths.iter().any(|it| is_called_parquet(it));
            let parents = BTreeSet::from_iter(paths.iter().filter_map(|it| it.parent()));
            // A link may lead into another table.
            for &folder in parents.iter().filter(|_| storage.is_none()) {
                let target = folder.canonicalize()?;
                if target != folder {
                    foreign::check(&target, &BTreeSet::from([target.as_path()]), are_parquet, &names_in)?;
                }
            }
            foreign::check(&real, &parents, are_parquet, &names_in)?;
            foreign::check_commits(&parents, &paths, &names_in, read)?;
        }
        found.sort_by_cached_key(|it| (with_padded_numbers(&it.name), it.name.clone()));
        if found.is_empty() {
            bad_input!("there is no table at {}; check the path", given.display());
        }
        let part = |file: StoredFile| {
            let path = within(root, &file.name);
            let keys = keys_in(path.parent().unwrap_or(&path));
            Self {
                given_keys: keys_in(root).len().min(keys.len()),
                keys,
                path,
                bytes: file.bytes,
                version: file.version.clone(),
                storage: storage.clone().map(|it| (it, file)),
            }
        };
        Ok(found.into_iter().map(part).collect())
    }

    /// Changes whenever one of a table's parts does, comes or goes.
    pub fn version_of_all(parts: &[Self]) -> String {
        parts.iter().map(|it| format!("{:?} {} {}\n", it.path, it.bytes, it.version)).collect()
    }

    /// Whether it is plain text with no bytes, as Spark writes for a part that has no rows.
    pub fn is_blank(&self) -> bool {
        let is_packed = self
            .path
            .extension()
            .is_some_and(|it| PACKED.iter().any(|packed| it.eq_ignore_ascii_case(packed)));
        self.bytes == 0 && !is_packed && !is_called_parquet(&self.path)
    }

    /// Whether opening it again costs nothing, and gives the same.
    pub fn is_plain_file(&self) -> bool {
        self.storage.is_none() && !is_special(&self.path)
    }

    /// Whether this process can open it now. A bucket tells that by the kind of its errors.
    pub fn is_in_reach(&self) -> bool {
        !self.is_plain_file() || self.open_as_listed(open_plain).is_ok()
    }

    /// At least these ranges of it.
    pub fn open_ranges(
        &self,
        workspace: &Workspace,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<Pieces> {
        let bytes = self.bytes;
        let Some((storage, file)) = &self.storage else {
            return Ok(Pieces::new(Place::Local(self.open_as_listed(open_plain)?.into()), bytes));
        };
        let ranges = ranges.into_iter().map(|it| it.start..it.end.min(bytes));
        let ranges = Vec::from_iter(ranges.filter(|it| !it.is_empty()));
        let (copy, start) = (workspace.scratch_file()?, ranges.iter().map(|it| it.start).min().unwrap_or(0));
        let put = |piece: &[u8], at| {
            copy.write_at(piece, at - start)?;
            workspace.report_again()
        };
        storage.copy(file, ranges, &put, 3 * workspace.task_bytes)?;
        Ok(Pieces::new(Place::Fetched { copy, start }, bytes))
    }

    /// All of it, to be read through once. It may be a pipe.
    pub fn open(&self, workspace: &Workspace) -> Result<Box<dyn Opened>> {
        Ok(match self.storage {
            Some(_) => Box::new(self.open_ranges(workspace, Some(0..self.bytes))?.into_stream()),
            None => Box::new(self.open_as_listed(open_text)?),
        })
    }

    fn open_as_listed(&self, open: fn(&Path) -> std::io::Result<File>) -> Result<File> {
        let file = open_file(&self.path, open)?;
        let found = file.metadata()?;
        anyhow::ensure!(!found.is_file() || version_of(&found) == self.version, source_changed());
        Ok(file)
    }
}

/// Refuses Parquet files or zip archives that were joined into one, of which only the last would be read.
pub(super) fn joined(path: &Path) -> BadInput {
    BadInput(format!(
        "{} is several files that were joined; give those apart, as a folder or a pattern",
        path.display()
    ))
}

pub(super) fn is_called_parquet(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("parquet") || it.eq_ignore_ascii_case("pq"))
}

fn within(root: &Path, name: &Path) -> PathBuf {
    if name == Path::new("") { root.into() } else { root.join(name) }
}

/// Lists the files at `name` and below it, leaving out the folders that the `levels` of a pattern rule out.
fn walk(root: &Path, name: &Path, levels: &[Pattern], found: &mut Vec<StoredFile>) -> Result<()> {
    let path = within(root, name);
    let unreadable = |error| unopened(path.display(), &error);
    if is_hidden(name) {
        found.push(StoredFile { name: name.into(), bytes: 0, version: String::new() });
        return Ok(());
    }
    let place = Path::new(".").join(&path);
    let about = fs::metadata(&place).map_err(unreadable)?;
    if !about.is_dir() {
        found.push(StoredFile { name: name.into(), bytes: about.len(), version: version_of(&about) });
        return Ok(());
    }
    let level = levels.split_first().filter(|it| it.0.as_str() != "**");
    for entry in fs::read_dir(&place).map_err(unreadable)? {
        let entry = entry.map_err(unreadable)?.file_name();
        if level.is_none_or(|it| it.0.matches(&entry.to_string_lossy())) {
            walk(root, &name.join(entry), level.map_or(&[], |it| it.1), found)?;
        }
    }
    Ok(())
}

/// Whether it is one of a writer's own files, such as `_SUCCESS` or `.part-0.crc`.
fn is_hidden(name: &Path) -> bool {
    name.iter()
        .map(|it| it.to_string_lossy())
        .any(|it| it.starts_with('.') || it.starts_with('_') && !it.contains('='))
}

fn with_padded_numbers(name: &Path) -> Vec<u8> {
    let runs = name.as_os_str().as_encoded_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let padding = |run: &[u8]| if run[0].is_ascii_digit() { 20usize.saturating_sub(run.len()) } else { 0 };
    runs.flat_map(|run| std::iter::repeat_n(b'0', padding(run)).chain(run.iter().copied())).collect()
}

fn keys_in(folder: &Path) -> Vec<(String, String)> {
    let decoded =
        |text| percent_decode_str(if text == NO_VALUE { "" } else { text }).decode_utf8_lossy().into_owned();
    folder
        .iter()
        .filter_map(|it| it.to_str()?.split_once('='))
        .map(|it| (decoded(it.0), decoded(it.1)))
        .collect()
}
