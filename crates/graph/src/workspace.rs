//! What one process of an import works with: its folders, and threads that together stay within the memory cap.

mod cap;
mod lifecycle;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use stratum_base::{ByteSize, bad_input, lock, warn};
use tempfile::TempDir;

pub(crate) use cap::Cap;
pub use lifecycle::{Cancelled, remove_finished_work};

use crate::Options;
use crate::hidden::BUILT;
use crate::import::SourceState;
use crate::names::{self, NAME_FILES, NAME_LIST_FILE, NameList};
use crate::scratch::ScratchFile;
use crate::tasks::{Attempt, Blob, Ended, Sharing, Steps, TASKS_FOLDER, TaskSizes, Upload};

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
/// What a bucket's client and one part of an upload add.
const MORE_FOR_BUCKET_BYTES: u64 = 10_000_000;
const MAX_TASK_BYTES: u64 = 256 << 20;
/// Without a cap a leader knows nothing of its workers' memory. One with 1 GB for each thread can run a task of this size
/// on each.
const MAX_SHARED_TASK_BYTES: u64 = 32 << 20;
/// The machines of a cluster are taken to be like their leader, up to 4 GB for each thread. Tasks of this size shuffle 100 GB in
/// one level.
const MAX_CLUSTER_TASK_BYTES: u64 = 128 << 20;
const LEAST_TASK_BYTES: u64 = 64 << 10;
/// A step is cut into this many tasks, unless they would be smaller than the size that follows or larger than memory allows.
const TASKS_PER_STEP: u64 = 256;
const SMALL_TASK_BYTES: u64 = 4 << 20;
/// A large cluster gets more: so many for each of its threads, unless they would be smaller than the size that follows.
const TASKS_PER_THREAD: u64 = 3;
const SHARED_TASK_BYTES: u64 = 32 << 20;
/// A shuffle reads a range for each pair of tasks. So a step is not cut so finely that less than this is left for each pair.
const PAIR_BYTES: u64 = 128 << 10;
/// A pass over all vertices gives a thread so many at a time.
pub(crate) const PASS_ROWS: usize = 1 << 14;

const MAX_THREADS: u64 = 1024;

/// How far the making of a dataset has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    /// What is being done, such as "sorting edges".
    pub step: &'a str,
    /// The share of that step that is done, from 0 to 1.
    pub done: f64,
}

/// The folder, threads and options of one import.
pub(crate) struct Workspace<'a> {
    pub options: &'a Options<'a>,
    /// The size of one task's largest buffer. It follows the memory cap, so no result may depend on it.
    pub task_bytes: u64,
    /// The memory that lists of pairs may take. No result may depend on it either.
    pub list_bytes: u64,
    /// How many tasks run at once.
    pub width: usize,
    /// What to say if the cap is passed, where only trying can tell whether it will be.
    refusal: Mutex<Option<String>>,
    pub attempt: Attempt,
    pool: Arc<ThreadPool>,
    /// How the source was when the import began, unless it is a pipe.
    source: Option<SourceState>,
    /// The folder that this process is to replace, unless the user has allowed that whatever dataset it holds.
    guarded: Option<PathBuf>,
    /// Has the dataset's small files in [`BUILT`].
    folder: PathBuf,
    /// Has this process's scratch files.
    scratch: PathBuf,
    created: Mutex<BTreeMap<String, ScratchFile>>,
    uploads: Mutex<Vec<Upload>>,
    /// The step that was last reported, and how much of it was done.
    reported: Mutex<(String, u64, u64)>,
}

/// Describes a source and the state of its files, unless it could not be recognised again.
pub(crate) type SourceStamp<'a> = dyn Fn() -> Result<Option<SourceState>> + 'a;

impl<'a> Workspace<'a> {
    fn new(options: &'a Options<'a>, attempt: Attempt, folders: [&Path; 2]) -> Result<Self> {
        let (Limits { memory_bytes, threads }, task_bytes) =
            (Limits::of(options), attempt.sizes().task_bytes);
        // A worker that has a little less free than its leader keeps all its threads.
        let slack_bytes = if options.is_memory_a_cap { 0 } else { task_bytes / 2 };
        let width = threads.min((memory_bytes / 16 + slack_bytes) / task_bytes.max(1)).max(1) as usize;
        let ([folder, scratch], (refusal, source, guarded, created, uploads, reported)) =
            (folders.map(PathBuf::from), Default::default());
        fs::create_dir(folder.join(BUILT))?;
        if options.is_memory_a_cap || address_space_limit() < u64::MAX {
            share_one_malloc_arena();
        }
        let list_bytes = memory_bytes / 4;
        Ok(Self {
            options,
            task_bytes,
            list_bytes,
            width,
            refusal,
            attempt,
            pool: ThreadPoolBuilder::new().num_threads(threads as usize).build()?.into(),
            source,
            guarded,
            created,
            folder,
            scratch,
            uploads,
            reported,
        })
    }

    fn run<T: Send>(&mut self, build: impl FnOnce(&mut Self) -> Result<T> + Send) -> Result<T> {
        let tight_bytes = if self.options.bucket.is_some() { BYTES_PER_THREAD } else { 2 * LEAST_CAP_BYTES };
        if Cap::of(self.options).is_some_and(|cap| cap.bytes < tight_bytes) {
            cap::keep_no_freed_memory();
        }
        self.pool.clone().install(|| build(self))
    }

    /// Refuses a file or a table of the source that has another version than at the start. One that is absent has none.
    pub fn check_source(&self, path: &Path, version: Option<&String>) -> Result<()> {
        match &self.source {
            Some(source) if source.versions.get(path) != version => {
                Err(crate::import::source_changed().into())
            }
            _ => Ok(()),
        }
    }

    /// Called where the source is read otherwise than before this [revision](crate::replace::REVISION) of import.
    pub fn differs_since(&self, revision: u64) -> Result<()> {
        self.guarded.as_ref().map_or(Ok(()), |it| crate::replace::check_made_since(it, revision))
    }

    /// The import's sequence of steps.
    pub fn steps(&self) -> Steps<'_> {
        self.attempt.steps(self)
    }

    /// Makes some of the dataset's files from the tasks' results. That is the last step, so a worker ends here.
    pub fn join(&self, files: &[(&'static str, Blob)]) -> Result<()> {
        let uploads = Upload::all(&self.steps(), files)?;
        ensure!(self.options.sharing != Sharing::Worker, Ended);
        *lock(&self.uploads) = uploads;
        Ok(())
    }

    /// What the cap leaves for buffers while tables are read, if there is a cap. A graph that it has no room for is refused.
    pub fn room_beside(&self, vertices: u64) -> Result<Option<u64>> {
        self.room(vertices, BYTES_PER_VERTEX, None)
    }

    /// A graph with pairs says how many of them are `hidden`, and so held throughout.
    fn room(&self, vertices: u64, vertex_bytes: u64, hidden: Option<u64>) -> Result<Option<u64>> {
        let for_pairs = hidden.map_or(0, |hidden| vertices * MORE_FOR_PAIRS + 8 * hidden);
        let for_bucket = self.options.shared_bucket().map_or(0, |_| MORE_FOR_BUCKET_BYTES);
        let held = BASE_BYTES + for_bucket + vertices * vertex_bytes + for_pairs;
        let Some(Cap { bytes: cap_bytes }) = Cap::of(self.options) else { return Ok(None) };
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
            warn("this graph may need more than --memory, and import will stop if it does");
            self.watch_cap(refusal);
        }
        Ok(Some(cap_bytes.saturating_sub(held).max(LEAST_BUFFER_BYTES)))
    }

    /// From now on only trying can tell whether the cap will do. This `refusal` is given if it does not.
    pub fn watch_cap(&self, refusal: String) {
        cap::keep_no_freed_memory();
        *lock(&self.refusal) = Some(refusal);
    }

    /// Ends an import that may not fit its cap, if so many more bytes would not. One that was reckoned to fit gets all of it.
    fn check_room_for(&self, more_bytes: u64) -> Result<()> {
        match (Cap::of(self.options), &*lock(&self.refusal)) {
            (Some(cap), Some(refusal)) if !cap.has_room_for(more_bytes) => bad_input!("{refusal}"),
            (Some(cap), None) if cap.bytes == self.options.memory_bytes && !cap.is_kept() => {
                bad_input!(
                    "this source needs more than {}; raise --memory, or leave it out",
                    ByteSize(cap.bytes)
                )
            }
            _ => Ok(()),
        }
    }

    /// The same before arrays are made for so many vertices. Those of a few are within the margin of each report.
    pub fn check_room_for_arrays(&self, vertices: u64, vertex_bytes: u64) -> Result<()> {
        let bytes = vertices * vertex_bytes;
        if bytes < LEAST_BUFFER_BYTES / 8 { Ok(()) } else { self.check_room_for(bytes) }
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
    pub fn scratch_file(&self) -> Result<ScratchFile> {
        self.unchecked_file().map(ScratchFile::new)
    }

    /// The same without checksums, for one that is all holes.
    pub fn unchecked_file(&self) -> Result<File> {
        tempfile::tempfile_in(&self.scratch).context("cannot make a scratch file")
    }

    /// A folder that vanishes when it is dropped, or else with the tasks' results.
    pub fn scratch_folder(&self) -> Result<TempDir> {
        let parent = self.scratch.join(TASKS_FOLDER);
        fs::create_dir_all(&parent)
            .and_then(|()| tempfile::tempdir_in(parent))
            .context("cannot make a scratch folder")
    }

    /// Creates one of the dataset's files.
    pub fn create(&self, name: &str) -> Result<ScratchFile> {
        let file =
            File::create_new(self.output().join(name)).with_context(|| format!("cannot create {name}"))?;
        Ok(lock(&self.created).entry(name.into()).or_insert(ScratchFile::new(file)).clone())
    }

    /// Removes one of those, if it was created, so that it can be written again. It can still be read.
    pub fn take_back(&self, name: &str) -> Result<Option<ScratchFile>> {
        let file = lock(&self.created).remove(name);
        file.iter().try_for_each(|_| fs::remove_file(self.output().join(name)))?;
        Ok(file)
    }

    /// Fails unless all of those hold what was written to them.
    fn check_created(&self) -> Result<()> {
        lock(&self.created).iter().try_for_each(|(name, file)| {
            anyhow::ensure!(self.output().join(name).try_exists()?, crate::tasks::damaged(name));
            file.check(name)
        })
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
        self.check_created()?;
        let seal = names::seal(meta, &sha256);
        self.options.seal.into_iter().for_each(|wanted| _ = wanted.set(seal.clone()));
        let list = NameList { fingerprint: meta.fingerprint.clone(), sha256, seal: Some(seal) };
        let mut list = serde_json::to_value(list)?;
        list["revision"] = crate::replace::REVISION.into();
        let list = serde_json::to_vec_pretty(&list)?;
        Ok(io::Write::write_all(&mut self.create(NAME_LIST_FILE)?, &list)?)
    }

    /// Tells the user how far a step has come, and fails if they have asked to stop.
    pub fn report(&self, step: &str, done: u64, total: u64) -> Result<()> {
        self.check_room_for(LEAST_BUFFER_BYTES / 2)?;
        let reported = &mut *lock(&self.reported);
        *reported = (step.into(), done, total);
        let progress = Progress { step, done: done as f64 / total.max(1) as f64 };
        self.options.progress.map_or(Ok(()), |report| report(progress))
    }

    /// The same where nothing new is to be told.
    pub fn report_again(&self) -> Result<()> {
        let (step, done, total) = lock(&self.reported).clone();
        self.report(&step, done, total)
    }

    /// Maps tasks on this process's threads and consumes their results in order, holding two results a thread at most.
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

    /// Cuts `0..count` into ranges of items that are each a task.
    pub fn tasks(&self, count: u64, item_bytes: u64) -> Vec<Range<u64>> {
        ranges(count, (self.task_bytes_for(count.saturating_mul(item_bytes)) / item_bytes).max(1))
    }

    /// The same ranges in runs, each for one task. All notes are held at once, so there are few tasks if theirs are large.
    pub fn tasks_with_notes(&self, count: u64, item_bytes: u64, note_bytes: u64) -> Vec<Vec<Range<u64>>> {
        let (pieces, most) =
            (self.tasks(count, item_bytes), (self.largest_task_bytes() / note_bytes.max(1)).max(1));
        pieces.chunks(pieces.len().div_ceil(most as usize).max(1)).map(<[_]>::to_vec).collect()
    }

    /// As [`Self::tasks`], with as few as memory allows.
    pub fn largest_tasks(&self, count: u64, item_bytes: u64) -> Vec<Range<u64>> {
        ranges(count, (self.largest_task_bytes() / item_bytes).max(1))
    }

    /// The same for rows of different sizes. No tile is split, so a single one may be larger than a task.
    pub fn buckets(
        &self,
        rows: u32,
        tile_rows: u32,
        row_bytes: impl Fn(u32) -> u64 + Sync,
    ) -> Vec<Range<u32>> {
        /// All threads weigh blocks of so many rows, and only those in which a task ends are gone through again.
        const BLOCK_ROWS: u32 = 256;
        let rows_of =
            |tiles: Range<u32>| tiles.start * tile_rows..rows.min(tiles.end.saturating_mul(tile_rows));
        let (tiles, block_tiles) = (rows.div_ceil(tile_rows), (BLOCK_ROWS / tile_rows).max(1));
        let bytes_of = |tiles| rows_of(tiles).map(&row_bytes).sum::<u64>();
        let block = |at: u32| at * block_tiles..tiles.min((at + 1).saturating_mul(block_tiles));
        let blocks =
            (0..tiles.div_ceil(block_tiles)).into_par_iter().with_min_len(PASS_ROWS / BLOCK_ROWS as usize);
        let block_bytes: Vec<u64> = blocks.map(|at| bytes_of(block(at))).collect();
        // Runs fall short of their limit, and too many would take a shuffle one more level.
        let mut runs = Runs::of_at_most(self.task_bytes_for(block_bytes.iter().sum::<u64>() / 4 * 5));
        for (at, bytes) in (0..).zip(block_bytes) {
            match runs.has_room_for(bytes) {
                true => runs.add(block(at), bytes),
                false => block(at).for_each(|tile| runs.add(tile..tile + 1, bytes_of(tile..tile + 1))),
            }
        }
        runs.all.into_iter().map(rows_of).collect()
    }

    /// The size of a task in a step that handles so many bytes.
    pub fn task_bytes_for(&self, step_bytes: u64) -> u64 {
        let least_bytes = SHARED_TASK_BYTES.max(step_bytes.saturating_mul(PAIR_BYTES).isqrt());
        let for_all = (step_bytes / self.tasks_for_all()).max(least_bytes);
        (step_bytes / TASKS_PER_STEP).max(SMALL_TASK_BYTES).min(for_all).min(self.largest_task_bytes())
    }

    /// How many tasks keep all threads of all machines busy.
    pub fn tasks_for_all(&self) -> u64 {
        TASKS_PER_THREAD * self.attempt.sizes().threads
    }

    pub fn largest_task_bytes(&self) -> u64 {
        self.task_bytes.max(LEAST_TASK_BYTES)
    }

    /// How much to read at once of something that is streamed.
    pub fn scan_bytes(&self) -> u64 {
        self.task_bytes_for(0)
    }

    fn output(&self) -> PathBuf {
        self.folder.join(BUILT)
    }
}

/// What the options and the host allow.
struct Limits {
    memory_bytes: u64,
    threads: u64,
}

impl Limits {
    fn of(options: &Options) -> Self {
        let limit = address_space_limit();
        // Without a cap nothing shrinks the buffers later, so most of the address space is left to the vertices.
        let share =
            if options.is_memory_a_cap { limit } else { Options::default().memory_bytes.max(limit / 4) };
        let memory_bytes = options.memory_bytes.min(limit).min(share);
        let wanted =
            options.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
        let threads = (wanted as u64).min(memory_bytes / BYTES_PER_THREAD).clamp(1, MAX_THREADS);
        Self { memory_bytes, threads }
    }

    /// How an import is cut that this process begins. Its workers are taken to be like it.
    fn task_sizes(options: &Options) -> TaskSizes {
        let Self { memory_bytes, threads } = Self::of(options);
        let is_known = options.is_memory_a_cap || options.sharing == Sharing::Alone;
        let most_bytes = match options.workers {
            _ if is_known => MAX_TASK_BYTES,
            0 => MAX_SHARED_TASK_BYTES,
            _ => MAX_CLUSTER_TASK_BYTES,
        };
        TaskSizes {
            task_bytes: (memory_bytes / threads / 16).min(most_bytes),
            threads: threads * (1 + u64::from(options.workers)),
        }
    }
}

/// Cuts `0..count` into ranges of `size`, the last perhaps shorter.
pub(crate) fn ranges(count: u64, size: u64) -> Vec<Range<u64>> {
    (0..count).step_by(size as usize).map(|start| start..count.min(start + size)).collect()
}

/// Cuts a list of items into consecutive runs that weigh at most `limit`, or hold a single item.
pub(crate) fn runs(weights: impl Iterator<Item = u64>, limit: u64) -> Vec<Range<u32>> {
    let mut runs = Runs::of_at_most(limit);
    (0..).zip(weights).for_each(|(item, weight)| runs.add(item..item + 1, weight));
    runs.all
}

/// Those in the making.
struct Runs {
    all: Vec<Range<u32>>,
    /// The weight of the last.
    load: u64,
    limit: u64,
}

impl Runs {
    fn of_at_most(limit: u64) -> Self {
        Self { all: Vec::new(), load: 0, limit }
    }

    fn has_room_for(&self, weight: u64) -> bool {
        self.load + weight <= self.limit
    }

    fn add(&mut self, items: Range<u32>, weight: u64) {
        let has_room = self.has_room_for(weight);
        match self.all.last_mut() {
            Some(run) if has_room => (run.end, self.load) = (items.end, self.load + weight),
            _ => {
                self.all.push(items);
                self.load = weight;
            }
        }
    }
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

fn address_space_limit() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::As).current.unwrap_or(u64::MAX)
}

/// With small pages, nearly every lookup in a large table also misses the cache of addresses.
pub(crate) fn prefer_huge_pages<T>(memory: &mut [T]) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let start = memory.as_mut_ptr().cast::<u8>();
    let skipped = start.align_offset(HUGE_PAGE_BYTES);
    let bytes = size_of_val(memory).saturating_sub(skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if bytes > 0 {
        // SAFETY: the range lies within `memory`, and this advice changes no content. A refusal costs only time.
        unsafe { libc::madvise(start.wrapping_add(skipped).cast(), bytes, libc::MADV_HUGEPAGE) };
    }
}

/// glibc reserves 64 MB of address space for each thread's arena, which a cap on address space counts, and keeps
/// freed memory in each. One arena costs time, as all threads wait for its lock.
fn share_one_malloc_arena() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes two integers and may be called at any time.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}
