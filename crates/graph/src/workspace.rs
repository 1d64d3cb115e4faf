//! Where a dataset is built: a hidden folder that takes the dataset's name only once it is whole, and
//! threads that together stay within the memory cap.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustix::fs::{CWD, RenameFlags};
use stratum_base::{BadInput, ByteSize, bad_input, lock, peak_resident_bytes, private, warn};

use crate::Options;
use crate::adjacency::{Direction, INDEX_FILE};
use crate::meta::MANIFEST_FILE;
use crate::names::{self, NAME_FILES, NAME_LIST_FILE, NameList};
use crate::pairs::PAIRS_FILE;
use crate::table::Table;

/// The memory that justifies one more thread. A thread uses up to a third of it; the rest is left for the
/// arrays that have an entry for each vertex.
const BYTES_PER_THREAD: u64 = 120_000_000;
/// The most that those arrays were seen to take together, with some room.
const BYTES_PER_VERTEX: u64 = 64;
/// The same where no communities are sought.
const BYTES_PER_KEPT_VERTEX: u64 = 48;
/// What a graph with pairs adds to that.
const MORE_FOR_PAIRS: u64 = 8;
/// What the program takes, with the buffers that have a fixed size.
const BASE_BYTES: u64 = 8_000_000;
/// The least that is left for the buffers that follow the memory.
const LEAST_BUFFER_BYTES: u64 = 4_000_000;
/// No lower cap can be kept. One that is asked for still sizes the buffers.
const LEAST_CAP_BYTES: u64 = 20_000_000;
const MAX_TASK_BYTES: u64 = 256 << 20;

const MAX_THREADS: u64 = 1024;

/// Where in the hidden folder a dataset is built.
const BUILT: &str = "new";
/// Where in the hidden folder a dataset waits while it has lost its name, and its successor has not yet taken it.
const SET_ASIDE: &str = "old";

/// How far the making of a dataset has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    /// What is being done, such as "sorting edges".
    pub step: &'a str,
    /// The share of that step that is done, from 0 to 1.
    pub done: f64,
}

/// The folder, threads and options of one import. Dropping it removes whatever was not published.
pub(crate) struct Workspace<'a> {
    pub options: &'a Options<'a>,
    /// The size of one task's largest buffer. It follows the memory cap, so no result may depend on it.
    pub task_bytes: u64,
    /// The memory that lists of pairs may take. No result may depend on it either.
    pub list_bytes: u64,
    /// How many tasks run at once.
    width: usize,
    /// What to say if the cap is passed, where only trying can tell whether it will be.
    refusal: Mutex<Option<String>>,
    hidden: Hidden,
}

/// The locked folder in which a dataset is built. Dropping it removes it.
///
/// Others may be able to write beside it. So it is opened once and checked, and from then on used only through that
/// handle. Even so, nothing is removed from it that an import would not have written.
struct Hidden {
    /// Leads to it by way of `_lock`.
    folder: PathBuf,
    name: PathBuf,
    destination: PathBuf,
    _lock: File,
}

impl<'a> Workspace<'a> {
    /// Runs `build` on the workspace's threads, then gives the files that it wrote the name `destination`.
    pub fn build<T: Send>(
        destination: &Path,
        options: &'a Options<'a>,
        build: impl FnOnce(&mut Self) -> Result<T> + Send,
    ) -> Result<T> {
        let destination = resolve(destination)?;
        check_replaceable(&destination)?;
        let memory_bytes = options.memory_bytes.min(address_space_limit());
        let wanted =
            options.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
        let threads = (wanted as u64).min(memory_bytes / BYTES_PER_THREAD).clamp(1, MAX_THREADS);
        share_one_malloc_arena();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads as usize).build()?;

        let hidden = Hidden::claim(&destination)?;
        let task_bytes = (memory_bytes / threads / 16).min(MAX_TASK_BYTES);
        let (list_bytes, width) = (memory_bytes / 4, threads as usize);
        let mut workspace =
            Self { options, task_bytes, list_bytes, width, refusal: Mutex::default(), hidden };
        fs::create_dir(workspace.output())?;
        let built = pool.install(|| build(&mut workspace))?;
        workspace.check_peak()?;
        workspace.publish().with_context(|| format!("cannot write {}", destination.display()))?;
        Ok(built)
    }

    /// What the cap leaves for buffers while tables are read, if there is a cap. A graph that it has no room for is refused.
    pub fn room_beside(&self, vertices: u64) -> Result<Option<u64>> {
        self.room(vertices, BYTES_PER_VERTEX, None)
    }

    /// A graph with pairs says how many of them are `hidden`, and so held throughout.
    fn room(&self, vertices: u64, vertex_bytes: u64, hidden: Option<u64>) -> Result<Option<u64>> {
        let for_pairs = hidden.map_or(0, |hidden| vertices * MORE_FOR_PAIRS + 8 * hidden);
        let held = BASE_BYTES + vertices * vertex_bytes + for_pairs;
        let Options { memory_bytes, is_memory_a_cap, .. } = *self.options;
        if !is_memory_a_cap {
            return Ok(None);
        }
        let cap_bytes = memory_bytes.max(LEAST_CAP_BYTES);
        if held + LEAST_BUFFER_BYTES > cap_bytes {
            let pairs =
                hidden.filter(|&it| it > 0).map(|it| format!(", with {it} pairs kept out of the messages,"));
            let refusal = format!(
                "{vertices} vertices{} need {}MB; raise --memory, or leave it out",
                pairs.unwrap_or_default(),
                (held + LEAST_BUFFER_BYTES).div_ceil(1_000_000)
            );
            // That is for the worst graph of this size. The best were seen to take two thirds of it.
            if held / 3 * 2 > cap_bytes {
                bad_input!("{refusal}");
            }
            if lock(&self.refusal).replace(refusal).is_none() {
                warn("this graph may need more than --memory, and import will stop if it does");
            }
        }
        Ok(Some(cap_bytes.saturating_sub(held).max(LEAST_BUFFER_BYTES)))
    }

    /// Ends an import that might have fitted its cap, once it has not.
    fn check_peak(&self) -> Result<()> {
        let cap_bytes = self.options.memory_bytes.max(LEAST_CAP_BYTES);
        let is_over = || peak_resident_bytes().is_ok_and(|peak| peak > cap_bytes);
        match &*lock(&self.refusal) {
            Some(refusal) if is_over() => bad_input!("{refusal}"),
            _ => Ok(()),
        }
    }

    /// Shrinks the buffers to that room. Fewer tasks run before any gets smaller, as sorting in small pieces is slow.
    pub fn make_room_for(&mut self, vertices: u64, hidden: Option<u64>) -> Result<()> {
        check_address_space(vertices)?;
        let vertex_bytes = if self.options.keep_order { BYTES_PER_KEPT_VERTEX } else { BYTES_PER_VERTEX };
        if let Some(left) = self.room(vertices, vertex_bytes, hidden)? {
            self.task_bytes = self.task_bytes.min(left / 8);
            self.width = self.width.min((left / 8 / self.task_bytes.max(1)) as usize);
            self.list_bytes = self.list_bytes.min(left / 2);
        }
        Ok(())
    }

    /// A file without a name, which vanishes when it is closed.
    pub fn scratch_file(&self) -> Result<File> {
        tempfile::tempfile_in(&self.hidden.folder).context("cannot make a scratch file")
    }

    /// The same for edges that are being sorted or clustered, which take the most room.
    pub fn edge_file(&self) -> Result<File> {
        let Some(folder) = self.options.scratch else { return self.scratch_file() };
        tempfile::tempfile_in(folder)
            .map_err(|error| BadInput(format!("cannot write to {}: {error}", folder.display())).into())
    }

    /// A buffer that becomes a scratch file if it outgrows a task's.
    pub fn spooled_file(&self) -> tempfile::SpooledTempFile {
        tempfile::spooled_tempfile_in(self.task_bytes as usize, &self.hidden.folder)
    }

    /// Creates one of the dataset's files.
    pub fn create(&self, name: &str) -> Result<File> {
        File::create_new(self.output().join(name)).with_context(|| format!("cannot create {name}"))
    }

    /// One of the dataset's files of names, if it has been written.
    pub fn written(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.output().join(name)).ok()
    }

    /// Lists all the files of names that have been written, and seals the dataset.
    pub fn list_names(&self, meta: &crate::Meta) -> Result<()> {
        let paths = NAME_FILES.into_iter().map(|name| (name, self.output().join(name)));
        let digest = |(name, path): (&str, _)| Ok((name.into(), names::digest(&File::open(path)?)?));
        let sha256 = paths.filter(|(_, path)| path.exists()).map(digest).collect::<Result<_>>()?;
        let seal = names::seal(meta, &sha256);
        self.options.seal.into_iter().for_each(|wanted| _ = wanted.set(seal.clone()));
        let list = NameList { fingerprint: meta.fingerprint.clone(), sha256, seal: Some(seal) };
        let list = serde_json::to_vec_pretty(&list)?;
        Ok(io::Write::write_all(&mut self.create(NAME_LIST_FILE)?, &list)?)
    }

    /// Tells the user how far a step has come, and fails if they have asked to stop.
    pub fn report(&self, step: &str, done: u64, total: u64) -> Result<()> {
        self.check_peak()?;
        let progress = Progress { step, done: done as f64 / total.max(1) as f64 };
        self.options.progress.map_or(Ok(()), |report| report(progress))
    }

    /// Maps tasks in parallel and consumes their results in order, holding two results a thread at most.
    /// The first task's error is the one reported.
    pub fn map_in_order<T: Sync, R: Send>(
        &self,
        step: &str,
        tasks: &[T],
        map: impl Fn(&T) -> Result<R> + Sync + Send,
        mut consume: impl FnMut(R) -> Result<()> + Send,
    ) -> Result<()> {
        let (threads, mut mapped) = (self.width, Vec::<Result<R>>::new());
        for (number, wave) in tasks.chunks(threads).chain([&[][..]]).enumerate() {
            self.report(step, (number * threads).min(tasks.len()) as u64, tasks.len() as u64)?;
            let consumed;
            (consumed, mapped) = rayon::join(
                || mapped.into_iter().try_for_each(|result| consume(result?)),
                || wave.par_iter().map(&map).collect(),
            );
            consumed?;
        }
        Ok(())
    }

    /// Cuts `0..count` into ranges of items that fill one task's buffer.
    pub fn tasks(&self, count: u64, item_bytes: u64) -> Vec<Range<u64>> {
        ranges(count, (self.task_bytes / item_bytes).max(1))
    }

    /// The folder in which the dataset is made.
    pub fn output(&self) -> PathBuf {
        self.hidden.folder.join(BUILT)
    }

    fn publish(&self) -> Result<()> {
        let (output, destination) = (&self.output(), &self.hidden.destination);
        self.report("syncing to disk", 0, 1)?;
        for entry in fs::read_dir(output)? {
            File::open(entry?.path())?.sync_all()?;
        }
        File::open(output)?.sync_all()?;
        let parent = destination.parent().context("it has no parent")?;
        fs::create_dir_all(parent)?;
        check_replaceable(destination)?;
        if !destination.exists() {
            fs::rename(output, destination)?;
        } else if rustix::fs::renameat_with(CWD, output, CWD, destination, RenameFlags::EXCHANGE).is_err() {
            exchange_in_steps(output, destination, &self.hidden.folder.join(SET_ASIDE))?;
        }
        Ok(File::open(parent)?.sync_all()?)
    }
}

impl Hidden {
    /// Its name, on the destination's file system.
    fn name_for(destination: &Path) -> Result<PathBuf> {
        let base =
            destination.ancestors().skip(1).find(|folder| folder.exists()).context("it has no parent")?;
        let name = destination.strip_prefix(base)?.to_string_lossy().replace('/', "-");
        Ok(base.join(format!(".{name}.importing")))
    }

    /// Makes and locks it, and clears what a killed import left in it.
    fn claim(destination: &Path) -> Result<Self> {
        let name = Self::name_for(destination)?;
        if let Err(error) = DirBuilder::new().mode(0o700).create(&name)
            && error.kind() != io::ErrorKind::AlreadyExists
        {
            let base = name.parent().unwrap_or(&name).display();
            bad_input!("cannot write in {base}: {error}; name a folder that you can write to");
        }
        let Ok((lock, folder)) = private::open_own(&name) else {
            bad_input!(
                "{} is in the way, and is no folder of your own; have it removed, or give the dataset another name",
                name.display()
            );
        };
        if let Err(fs::TryLockError::WouldBlock) = lock.try_lock() {
            bad_input!(
                "another import is writing {}; wait for it, or name another folder",
                destination.display()
            );
        }
        let hidden = Self { folder, name, destination: destination.into(), _lock: lock };
        if let Err(error) = hidden.clear() {
            bad_input!("cannot clear {}: {error}; move what is yours out of it", hidden.name.display());
        }
        Ok(hidden)
    }

    /// Gives a dataset that was set aside its name again, if nothing took its place, and removes the rest.
    fn clear(&self) -> io::Result<()> {
        let aside = self.folder.join(SET_ASIDE);
        if private::open_own(&aside).is_ok() && !self.destination.exists() {
            fs::rename(&aside, &self.destination)?;
        }
        for entry in fs::read_dir(&self.folder)? {
            let (name, path, kind) = entry.and_then(|it| Ok((it.file_name(), it.path(), it.file_type()?)))?;
            let is_dataset = name == BUILT || name == SET_ASIDE;
            if is_dataset && kind.is_dir() {
                let files = fs::read_dir(&path)?.flatten();
                files
                    .filter(|it| is_part_of_a_dataset(&it.file_name()))
                    .try_for_each(|it| fs::remove_file(it.path()))?;
                fs::remove_dir(path)?;
            } else if is_dataset && kind.is_symlink() || name.as_encoded_bytes().starts_with(b".tmp") {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

impl Drop for Hidden {
    fn drop(&mut self) {
        // What cannot be removed now is removed by the next import to the same place.
        let _ = self.clear().and_then(|()| fs::remove_dir(&self.name));
    }
}

/// Puts back a dataset that a killed import had set aside. Returns whether it is there now.
pub(crate) fn recover(dataset: &Path) -> bool {
    let Ok(dataset) = resolve(dataset) else { return false };
    if Hidden::name_for(&dataset).is_ok_and(|hidden| hidden.join(SET_ASIDE).exists()) {
        drop(Hidden::claim(&dataset));
    }
    dataset.join(MANIFEST_FILE).exists()
}

/// The folder that a user means. Another user's link must not have a dataset replaced that lies elsewhere.
fn resolve(given: &Path) -> Result<PathBuf> {
    let path = private::follow_own_links(given)
        .map_err(|error| BadInput(format!("cannot use {}: {error}", given.display())))?;
    Ok(if path.file_name().is_some() { path } else { fs::canonicalize(&path).unwrap_or(path) })
}

/// For file systems that cannot exchange two names at once, such as NFS. [`Hidden::clear`] undoes half of it.
fn exchange_in_steps(new: &Path, old: &Path, aside: &Path) -> io::Result<()> {
    [(old, aside), (new, old), (aside, new)].into_iter().try_for_each(|(from, to)| fs::rename(from, to))
}

/// Cuts `0..count` into ranges of `size`, the last perhaps shorter.
pub(crate) fn ranges(count: u64, size: u64) -> Vec<Range<u64>> {
    (0..count).step_by(size as usize).map(|start| start..count.min(start + size)).collect()
}

/// Cuts a list of items into consecutive runs that weigh at most `limit`, or hold a single item.
pub(crate) fn runs(weights: impl Iterator<Item = u64>, limit: u64) -> Vec<Range<u32>> {
    let (mut runs, mut load) = (Vec::<Range<u32>>::new(), 0);
    for (item, weight) in (0..).zip(weights) {
        load += weight;
        match runs.last_mut() {
            Some(run) if load <= limit => run.end += 1,
            _ => {
                runs.push(item..item + 1);
                load = weight;
            }
        }
    }
    runs
}

/// Refuses a graph whose vertices alone would exhaust the process's address space, which would end in an abort.
fn check_address_space(vertices: u64) -> Result<()> {
    let (needed, limit) = (ByteSize(vertices * BYTES_PER_VERTEX), ByteSize(address_space_limit()));
    if needed.0 > limit.0 {
        bad_input!(
            "{vertices} vertices need about {needed}, and this process is limited to {limit}; raise `ulimit -v`"
        );
    }
    Ok(())
}

/// Only a dataset or an empty folder is ever replaced. Whatever else a dataset's folder holds, such as a run,
/// would go with it.
fn check_replaceable(destination: &Path) -> Result<()> {
    let is_dataset = [MANIFEST_FILE, INDEX_FILE].iter().all(|name| destination.join(name).is_file());
    let is_empty = fs::read_dir(destination).is_ok_and(|mut entries| entries.next().is_none());
    if destination.exists() && !is_dataset && !is_empty {
        bad_input!("{} exists and is not a dataset; name a new folder, or remove it", destination.display());
    }
    let mut entries = fs::read_dir(destination).into_iter().flatten().flatten();
    if let Some(other) = entries.find(|entry| !is_part_of_a_dataset(&entry.file_name())) {
        bad_input!(
            "replacing the dataset would also remove {}; move that out of it, or name a new folder",
            other.path().display()
        );
    }
    Ok(())
}

fn is_part_of_a_dataset(name: &OsStr) -> bool {
    let edges = [Direction::In, Direction::Out].map(Direction::file_name);
    let tables = Table::ALL.map(Table::file_name);
    let others = [
        MANIFEST_FILE,
        INDEX_FILE,
        PAIRS_FILE,
        NAME_LIST_FILE,
        crate::summary::SUMMARY_FILE,
        crate::PART_DIGESTS_FILE,
    ];
    edges.iter().chain(&tables).chain(&others).chain(&NAME_FILES).any(|own| *own == name)
}

fn address_space_limit() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::As).current.unwrap_or(u64::MAX)
}

/// glibc reserves 64 MB of address space for each thread's arena, which a cap on address space counts.
fn share_one_malloc_arena() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers and may be called at any time.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn import(destination: &Path, manifest: &str) -> Result<()> {
        Workspace::build(destination, &Options::default(), |workspace| {
            anyhow::ensure!(!manifest.is_empty(), "the source is bad");
            workspace.create(INDEX_FILE)?;
            Ok(fs::write(workspace.output().join(MANIFEST_FILE), manifest)?)
        })
    }

    #[test]
    fn a_dataset_that_is_being_replaced_never_lacks_its_name() -> Result<()> {
        let parent = tempfile::tempdir()?;
        let destination = parent.path().join("dataset");
        import(&destination, "first")?;
        std::thread::scope(|scope| {
            let imports = scope.spawn(|| (0..50).try_for_each(|_| import(&destination, "next")));
            while !imports.is_finished() {
                assert!(destination.exists());
            }
            imports.join().expect("it does not panic")
        })
    }

    #[test]
    fn a_dataset_that_a_killed_import_had_set_aside_is_put_back() -> Result<()> {
        let parent = tempfile::tempdir()?;
        let destination = parent.path().join("dataset");
        import(&destination, "first")?;
        let folder = Hidden::name_for(&destination)?;
        fs::create_dir(&folder)?;
        // With nothing new to rename, it stops after its first step.
        assert!(exchange_in_steps(&folder.join("new"), &destination, &folder.join(SET_ASIDE)).is_err());
        assert!(!destination.exists() && import(&destination, "").is_err());
        assert_eq!(fs::read_to_string(destination.join(MANIFEST_FILE))?, "first");
        Ok(())
    }
}
