//! Reads a table's units side by side, and hands on what they give in the order of the rows.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use anyhow::Result;
use arrow_array::StringArray;
use stratum_base::{bad_input, lock, warn};

use super::batch::{Batch, Column};
use super::parquet_file::ParquetFile;
use super::table::Table;
use crate::workspace::Workspace;

/// The most rows in a batch, and about the most values. A batch then stays in a core's cache.
const BATCH_ROWS: u64 = 1 << 13;
const BATCH_VALUES: u64 = 1 << 17;
/// Smaller groups of a part's rows are joined into tasks of about so many.
const TASK_ROWS: u64 = 1 << 19;
/// The least memory that is worth a thread, besides the pages that it holds.
const THREAD_BYTES: u64 = 16 << 20;

/// A part that is text, or one group of a Parquet part's rows. It can be read without any other.
pub(super) struct Unit {
    pub part: usize,
    group: Option<usize>,
    /// As in its first [`Batch`].
    pub rows_before: u64,
    position: Option<u64>,
}

impl Unit {
    /// The runs of a table's units that are each a task.
    pub fn tasks(units: &[Self]) -> impl Iterator<Item = &[Self]> {
        let task_of = |unit: &Self| (unit.part, unit.rows_before / TASK_ROWS);
        units.chunk_by(move |a, b| task_of(a) == task_of(b))
    }
}

/// Only so many tasks have room for their pages at once.
pub(super) struct Turns(mpsc::SyncSender<()>, Mutex<mpsc::Receiver<()>>);

impl Turns {
    pub fn for_so_many(tasks: usize) -> Self {
        let (enter, leave) = mpsc::sync_channel(tasks);
        Self(enter, leave.into())
    }

    pub fn take(&self) -> Result<Turn<'_>> {
        Ok(self.0.send(()).map(|()| Turn(&self.1))?)
    }
}

/// Lets another task begin when it is dropped.
pub(super) struct Turn<'a>(&'a Mutex<mpsc::Receiver<()>>);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        _ = lock(self.0).recv();
    }
}

impl Table {
    /// All units, in the order of their rows.
    pub fn units(&self) -> Vec<Unit> {
        let (mut units, mut position) = (Vec::new(), Some(0));
        for (part, layout) in self.layouts.iter().enumerate() {
            let mut rows_before = 0;
            if layout.groups.is_none() {
                units.push(Unit { part, group: None, rows_before, position: position.take() });
            }
            for (group, rows) in layout.groups.iter().flatten().enumerate().filter(|it| *it.1 > 0) {
                units.push(Unit { part, group: Some(group), rows_before, position });
                (rows_before, position) = (rows_before + rows, position.map(|it| it + rows));
            }
        }
        units
    }

    /// Reads the `wanted` columns, within the memory that the ids of so many `vertices` leave.
    ///
    /// `map` runs on many threads, and returns a result with the bytes that it holds. `consume` gets the results in
    /// order. Only where batches begin and end depends on threads and memory.
    pub fn scan<'t, R: Send>(
        &'t self,
        workspace: &Workspace,
        wanted: &[usize],
        vertices: u64,
        map: impl Fn(Batch<'t>) -> Result<(R, usize)> + Sync,
        mut consume: impl FnMut(R) -> Result<()>,
    ) -> Result<()> {
        let units = self.units();
        let (threads, spare_bytes) = self.share_memory(workspace, wanted, vertices, units.len())?;
        let step = format!("reading {}", self.path.file_name().unwrap_or_default().display());
        // A lone reader has no other to wait for, and a tight cap must hold however slowly its results are consumed.
        let ahead_bytes = spare_bytes / if threads == 1 { 8 } else { 2 };
        let (claim, claims) = mpsc::channel();
        let (unclaimed, map, mut has_rows) = (&Mutex::new(units.iter()), &map, false);
        thread::scope(|scope| {
            let start = |thread: usize| {
                let ((give, results), (release, released), claim) =
                    (mpsc::channel(), mpsc::channel::<usize>(), claim.clone());
                let work = move || {
                    let (mut reader, mut held) = (Reader::new(self, wanted, spare_bytes), 0);
                    // A claim is told under the lock, so that claims arrive in the order of the units.
                    let next = || lock(unclaimed).next().filter(|_| claim.send(thread).is_ok());
                    while let Some(unit) = next() {
                        let outcome = reader.read(workspace, unit, |batch| {
                            let (result, bytes) = map(batch)?;
                            let mut is_wanted = give.send(Ok(Some((result, bytes)))).is_ok();
                            held += bytes;
                            while is_wanted && held as u64 > ahead_bytes {
                                is_wanted = released.recv().map(|bytes| held -= bytes).is_ok();
                            }
                            Ok(is_wanted)
                        });
                        _ = give.send(outcome.map(|()| None));
                    }
                };
                thread::Builder::new()
                    .name("table".into())
                    .spawn_scoped(scope, work)
                    .map(|_| (results, release))
            };
            // Dropping these on an error stops the threads.
            let (lanes, claims) = ((0..threads).map(start).collect::<Result<Vec<_>, _>>()?, claims);
            for done in 0..units.len() {
                let (results, release) = &lanes[claims.recv()?];
                while let Some((result, bytes)) = results.recv()?? {
                    workspace.report(&step, done as u64, units.len() as u64)?;
                    consume(result)?;
                    _ = release.send(bytes);
                    has_rows = true;
                }
            }
            anyhow::Ok(())
        })?;
        self.warn_unless(has_rows);
        Ok(())
    }

    pub fn warn_unless(&self, has_rows: bool) {
        if let Some(role) = self.role.filter(|_| !has_rows) {
            warn(format_args!("{} has a header and no rows, so it gives no {role}", self.path.display()));
        }
    }

    /// The first answer that `find` has for a batch of one column of a Parquet table.
    pub fn find<T>(
        &self,
        workspace: &Workspace,
        at: usize,
        find: impl Fn(&Batch) -> Option<T>,
    ) -> Result<Option<T>> {
        let (mut reader, mut found) = (Reader::new(self, &[at], 1 << 20), None);
        for unit in self.units().iter().filter(|unit| unit.group.is_some()) {
            if found.is_none() {
                reader.read(workspace, unit, |batch| {
                    found = find(&batch);
                    Ok(found.is_none())
                })?;
            }
        }
        Ok(found)
    }

    /// How many threads read, and the bytes that each has for batches and results. Refuses what one cannot read.
    pub fn share_memory(
        &self,
        workspace: &Workspace,
        wanted: &[usize],
        vertices: u64,
        units: usize,
    ) -> Result<(usize, u64)> {
        let (threads, usual) =
            (rayon::current_num_threads().min(units).max(1) as u64, 4 * workspace.task_bytes);
        let usual = usual.min(4 * THREAD_BYTES);
        let Some(room) = workspace.room_beside(vertices)? else { return Ok((threads as usize, usual)) };
        let pages = |units: &&[Unit]| {
            let (part, groups) = (units[0].part, units.iter().filter_map(|it| it.group));
            let file = self.parquet_file(workspace, part)?;
            let stored = Vec::from_iter(self.places_in(part, &file.columns, wanted)?.into_iter().flatten());
            file.page_bytes(workspace, &self.parts[part], groups, &stored, room / threads / 2)
        };
        // This may read all of the table, so workers share it.
        let all = self.units();
        let tasks = Vec::from_iter(Unit::tasks(&all).filter(|it| it[0].group.is_some()));
        let measured = workspace.steps().run("measuring pages", &tasks, |units, _| pages(units))?;
        let needed = measured.notes.into_iter().max().unwrap_or(0);
        if needed > room {
            bad_input!(
                "{} is read a page of every column at a time, which takes {}MB more than there is; raise --memory, \
                 leave it out, or write the file with fewer rows in a group",
                self.path.display(),
                (needed - room).div_ceil(1_000_000)
            );
        }
        let threads = (room / (needed + THREAD_BYTES)).clamp(1, threads);
        Ok((threads as usize, (room / threads - needed).min(usual)))
    }
}

/// Reads one unit after another on one thread.
pub(super) struct Reader<'t> {
    table: &'t Table,
    wanted: Vec<usize>,
    batch_values: u64,
    /// Held so that the next group of the same part finds its footer.
    latest: Option<Arc<ParquetFile>>,
}

impl<'t> Reader<'t> {
    pub fn new(table: &'t Table, wanted: &[usize], spare_bytes: u64) -> Self {
        Self {
            table,
            wanted: wanted.into(),
            batch_values: (spare_bytes / 128).clamp(1 << 12, BATCH_VALUES),
            latest: None,
        }
    }

    /// Visits a unit's batches for as long as `visit` returns true.
    pub fn read(
        &mut self,
        workspace: &Workspace,
        unit: &Unit,
        mut visit: impl FnMut(Batch<'t>) -> Result<bool>,
    ) -> Result<()> {
        let (table, wanted, mut done) = (self.table, &self.wanted, 0);
        let part = &table.parts[unit.part];
        let batch_rows =
            |row_values: u64| (self.batch_values / row_values.max(1)).clamp(1, BATCH_ROWS) as usize;
        let mut hand_on = |places: &[Option<usize>], rows: usize, stored: Vec<Column>| {
            let (mut stored, mut columns) =
                (stored.into_iter(), Vec::from_iter(table.columns.iter().map(|_| None)));
            for (&at, place) in wanted.iter().zip(places) {
                let from_folder = || {
                    let (_, value) = part.keys.iter().rfind(|it| it.0 == table.columns[at])?;
                    Some(Column::Text(StringArray::from_iter_values(std::iter::repeat_n(value, rows))))
                };
                columns[at] = place.map_or_else(from_folder, |_| stored.next()).map(Box::new);
            }
            let (rows_before, position) = (unit.rows_before + done, unit.position.map(|it| it + done));
            done += rows as u64;
            visit(Batch { path: &part.path, rows, rows_before, position, columns })
        };
        if let Some(group) = unit.group {
            let file = self.latest.insert(table.parquet_file(workspace, unit.part)?);
            let places = table.places_in(unit.part, &file.columns, wanted)?;
            let stored = Vec::from_iter(places.iter().flatten().copied());
            let rows = batch_rows(file.row_values(group, &stored));
            return file.read(workspace, part, group, &stored, rows, |rows, columns| {
                hand_on(&places, rows, columns)
            });
        }
        let mut records = table.records(workspace, unit.part)?;
        let places = table.places_in(unit.part, &records.columns, wanted)?;
        let stored = Vec::from_iter(places.iter().flatten().copied());
        while let Some((rows, columns)) = records.next_columns(&stored, batch_rows(stored.len() as u64))?
            && hand_on(&places, rows, columns)?
        {}
        Ok(())
    }
}

#[test]
fn a_lone_reader_is_never_far_ahead_of_a_slow_consumer() -> Result<()> {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    let folder = tempfile::tempdir()?;
    let path = folder.path().join("numbers.csv");
    std::fs::write(&path, "1\n".repeat(20 * BATCH_ROWS as usize))?;
    let (held, most) = (AtomicU64::new(0), AtomicU64::new(0));
    // Nothing is built, so it ends as if it were stopped.
    let read = |workspace: &mut Workspace| -> Result<()> {
        let table = Table::open_matrix(workspace, &path)?;
        let result_bytes = table.share_memory(workspace, &[0], 0, 1)?.1 / 32;
        let map = |_| {
            most.fetch_max(held.fetch_add(1, SeqCst) + 1, SeqCst);
            Ok(((), result_bytes as usize))
        };
        let consume = |()| {
            thread::sleep(std::time::Duration::from_millis(10));
            Ok(_ = held.fetch_sub(1, SeqCst))
        };
        table.scan(workspace, &[0], 0, map, consume).and(Err(crate::Cancelled.into()))
    };
    let ended = Workspace::build(&folder.path().join("dataset"), &Default::default(), &|| Ok(None), read);
    assert!(ended.is_err_and(|it| it.is::<crate::Cancelled>()));
    // An eighth of its memory, and the result that passes that.
    assert!(matches!(most.into_inner(), 1..=5));
    Ok(())
}
