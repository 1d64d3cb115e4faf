//! Import as steps, each a set of tasks that any thread of any host may run, any number of times.
//!
//! Every process of an import runs the same program, and so comes to the same steps in the same order. A task's result
//! depends on the source alone, and is in the [`TaskStore`] whole, with checksums. So an import resumes by running again
//! and skipping what it finds done, and a worker that is killed, paused or late costs only time. The store is a folder, or
//! the [`Team`] of a shared import.

mod attempt;
mod blob;
pub mod checked;
mod shuffle;
mod store;
mod team;
mod uploads;

use std::io::{self, Write};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, cast_slice};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_base::{lock, warn};

pub(crate) use attempt::{Attempt, TaskSizes};
pub use attempt::{Sharing, TASKS_FOLDER};
pub(crate) use blob::{Blob, ReadAt, Reader, as_io_error, in_any_order, is_damage};
pub(crate) use checked::damaged;
pub(crate) use shuffle::{Bucket, group_by};
pub use store::{Draft, FolderStore, Inaccessible, Outgoing, Prefix, Store, TaskStore, UploadGone};
pub use team::{BegunAnew, CheckCurrent, Dealt, Ended, Meeting, Network, TaskRequest, Team, WAIT_FOR_LEADER};
pub(crate) use uploads::Upload;

use crate::workspace::Workspace;

/// The file in a step's folder that has all its tasks' notes, once there are all.
const DONE: &str = "done";
/// How often a worker looks for what only the leader can give.
pub(crate) const LEADER_POLL: Duration = Duration::from_millis(200);
/// A task that took less is as quickly repeated as recorded.
const WORTH_RECORDING: Duration = Duration::from_millis(20);
/// How often a shared task is run again that a bucket's outage has failed. Each try lasts over half a minute.
const TRIES_IN_AN_OUTAGE: usize = 4;

/// What a task tells every process. Anything large belongs in its [`Output`].
pub(crate) trait Note: Serialize + DeserializeOwned + Send {}
impl<T: Serialize + DeserializeOwned + Send> Note for T {}

/// Where each section of a task's output ends, and its note.
type Receipt<N> = (Vec<u64>, N);

/// A sequence of steps. Which steps there are, and their tasks, must not depend on the host or its threads.
#[derive(Clone)]
pub(crate) struct Steps<'a> {
    pub workspace: &'a Workspace<'a>,
    store: Arc<dyn TaskStore>,
    sharing: Sharing,
    folder: String,
    count: Arc<AtomicU32>,
    /// The records of the steps that these only prepare for.
    goals: Vec<String>,
    is_within_a_task: bool,
}

/// One place in such a sequence.
pub(crate) struct Step<'a> {
    steps: &'a Steps<'a>,
    folder: String,
}

/// What a step's tasks have made, in their order.
pub(crate) struct Results<N> {
    pub notes: Vec<N>,
    pub files: Files,
}

/// The outputs of a step's tasks.
pub(crate) struct Files {
    store: Arc<dyn TaskStore>,
    folder: String,
    ends: Vec<Vec<u64>>,
}

/// A task's file, which it writes section by section.
pub(crate) struct Output<'a> {
    store: &'a dyn TaskStore,
    name: String,
    draft: Option<checked::Writer<'a>>,
    bytes: u64,
    ends: Vec<u64>,
}

impl<'a> Steps<'a> {
    /// Runs the next step.
    pub fn run<T: Sync, N: Note>(
        &self,
        title: &str,
        tasks: &[T],
        work: impl Fn(&T, &mut Output) -> Result<N> + Sync,
    ) -> Result<Results<N>> {
        self.run_near(title, tasks, |_| None, work)
    }

    /// The same for tasks that mostly read one output, which `input` names. Those who hold it get the task, if they are free.
    pub fn run_near<'b, T: Sync, N: Note>(
        &self,
        title: &str,
        tasks: &[T],
        input: impl Fn(&T) -> Option<&'b str>,
        work: impl Fn(&T, &mut Output) -> Result<N> + Sync,
    ) -> Result<Results<N>> {
        let step = self.next();
        let results = step.unless_done(|step| step.run_near(title, tasks, input, work))?;
        ensure!(results.notes.len() == tasks.len(), damaged(&step.file(DONE)));
        Ok(results)
    }

    /// Runs the next step after some that only prepare for it. Once it is done, those are removed and never run again.
    pub fn prepared<N: Note>(
        &self,
        run: impl FnOnce(&Steps, &Step) -> Result<Results<N>>,
    ) -> Result<Results<N>> {
        let step = self.next();
        let mut before =
            Self { folder: format!("{}-before", step.folder), count: Arc::default(), ..self.clone() };
        before.goals.push(step.file(DONE));
        let results = step.unless_done(|step| run(&before, step))?;
        self.remove(&before.folder);
        Ok(results)
    }

    /// Gives a task that is too large for memory steps of its own, which no other process sees.
    pub fn within_a_task<T>(&self, run: impl FnOnce(&Steps) -> Result<T>) -> Result<T> {
        let scratch = self.workspace.scratch_folder()?;
        run(&Self {
            workspace: self.workspace,
            store: Arc::new(FolderStore::new(scratch.path(), Sharing::Alone)),
            sharing: Sharing::Alone,
            folder: TASKS_FOLDER.into(),
            count: Arc::default(),
            goals: Vec::new(),
            is_within_a_task: true,
        })
    }

    /// Frees files that only the tasks of finished steps have read.
    pub fn discard(&self, files: &Files) {
        self.remove(&files.folder)
    }

    /// The size below which a task costs more to hand out than to do.
    pub fn least_task_bytes(&self) -> u64 {
        if self.sharing == Sharing::Alone { 128 << 10 } else { 1 << 20 }
    }

    /// What stays costs only room, and goes when the import ends.
    fn remove(&self, folder: &str) {
        if self.sharing != Sharing::Worker
            && let Err(error) = self.store.remove(folder)
        {
            warn(format_args!("cannot yet remove {folder}, which is of no more use: {error:#}"));
        }
    }

    fn next(&self) -> Step<'_> {
        Step { steps: self, folder: format!("{}/{}", self.folder, self.count.fetch_add(1, Relaxed)) }
    }
}

impl Step<'_> {
    /// Sees to it that each task is done. On one host, the first task's error is the one reported.
    pub fn run<T: Sync, N: Note>(
        &self,
        title: &str,
        tasks: &[T],
        work: impl Fn(&T, &mut Output) -> Result<N> + Sync,
    ) -> Result<Results<N>> {
        self.run_near(title, tasks, |_| None, work)
    }

    /// See [`Steps::run_near`].
    pub fn run_near<'b, T: Sync, N: Note>(
        &self,
        title: &str,
        tasks: &[T],
        input: impl Fn(&T) -> Option<&'b str>,
        work: impl Fn(&T, &mut Output) -> Result<N> + Sync,
    ) -> Result<Results<N>> {
        let Steps { workspace, store, is_within_a_task, .. } = self.steps;
        let receipt_of = |task: usize| {
            let name = format!("{}/out/{task}", self.folder);
            let mut output = Output { store: &**store, name, draft: None, bytes: 0, ends: Vec::new() };
            let note = work(&tasks[task], &mut output)?;
            output.draft.map_or(Ok(()), checked::Writer::finish)?;
            Ok(postcard::to_allocvec::<Receipt<N>>(&(output.ends, note))?)
        };
        self.results(&match workspace.attempt.team.as_deref().filter(|_| !is_within_a_task) {
            None => self.run_alone(title, tasks.len(), &receipt_of)?,
            Some(team) => {
                let near = (0..).zip(tasks).filter(|(_, task)| input(task).is_some_and(|it| team.holds(it)));
                self.run_shared(team, title, (tasks.len(), near.map(|it| it.0).collect()), &receipt_of)?
            }
        })
    }

    /// Whatever fails here does not matter if someone else has finished the step, and removed its inputs.
    fn unless_done<N: Note>(&self, run: impl FnOnce(&Self) -> Result<Results<N>>) -> Result<Results<N>> {
        let done = || {
            checked::get_one(&*self.steps.store, &self.file(DONE))?.map(|it| self.results(&it)).transpose()
        };
        done()?.map_or_else(|| run(self).or_else(|error| done().ok().flatten().ok_or(error)), Ok)
    }

    fn run_alone(
        &self,
        title: &str,
        count: usize,
        receipt_of: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<Vec<u8>> {
        let names = Vec::from_iter((0..count).map(|task| self.file(task)));
        let receipts = checked::get(&*self.steps.store, &names)?;
        let open = Mutex::new(Vec::from_iter((0..count).rev().filter(|&task| receipts[task].is_none())));
        let next = || {
            let open = &mut *lock(&open);
            self.report(title, count - open.len(), count).map(|()| open.pop())
        };
        let receipts = Mutex::new(receipts);
        self.on_threads(&next, &|task| {
            let (started, receipt) = (Instant::now(), receipt_of(task)?);
            if !self.steps.is_within_a_task && started.elapsed() > WORTH_RECORDING {
                checked::put(&*self.steps.store, &self.file(task), &receipt)?;
            }
            lock(&receipts)[task] = Some(receipt);
            Ok(())
        })?;
        let all = Vec::from_iter(lock(&receipts).drain(..).flatten()).concat();
        checked::put(&*self.steps.store, &self.file(DONE), &all).map(|()| all)
    }

    fn run_shared(
        &self,
        team: &dyn Team,
        title: &str,
        (count, near): (usize, Vec<u32>),
        receipt_of: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<Vec<u8>> {
        self.report(title, 0, count)?;
        let (record, running) = (self.file(DONE), AtomicU32::new(0));
        // Threads ask one at a time. Once one has got nothing, the others would get nothing either.
        let (asking, is_over) = (Mutex::new((near, true)), AtomicBool::new(false));
        let next = || {
            let (near, may_ask) = &mut *lock(&asking);
            if !*may_ask {
                return Ok(None);
            }
            let dealt = team.take(TaskRequest {
                record: record.clone(),
                count: count as u32,
                goals: self.steps.goals.clone(),
                near: std::mem::take(near),
                running: running.load(Relaxed),
            });
            *may_ask = matches!(dealt, Ok(Dealt::Open { task: Some(_), .. }));
            let Dealt::Open { task, finished } = dealt? else {
                is_over.store(true, Relaxed);
                return Ok(None);
            };
            running.fetch_add(task.is_some().into(), Relaxed);
            self.report(title, finished as usize, count).map(|()| task.map(|it| it as usize))
        };
        let run = |task| {
            let may_pass =
                |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Inaccessible| it.may_pass);
            let mut receipt = receipt_of(task);
            for _ in 0..TRIES_IN_AN_OUTAGE {
                if receipt.as_ref().is_err_and(may_pass) {
                    receipt = self.steps.workspace.report_again().and_then(|()| receipt_of(task));
                }
            }
            team.hand_in(&record, task as u32, receipt?)?;
            running.fetch_sub(1, Relaxed);
            lock(&asking).1 = true;
            Ok(())
        };
        while !is_over.load(Relaxed) {
            lock(&asking).1 = true;
            self.on_threads(&next, &run)?;
        }
        checked::get_one(team, &record)?.context("the others have gone on without this step")
    }

    /// Runs tasks until there is no `next`, or one has failed.
    fn on_threads(
        &self,
        next: &(dyn Fn() -> Result<Option<usize>> + Sync),
        run: &(dyn Fn(usize) -> Result<()> + Sync),
    ) -> Result<()> {
        let errors = Mutex::new(Vec::new());
        let work = || {
            while lock(&errors).is_empty()
                && let Some(task) = next().map_err(|error| (0, error))?
            {
                run(task).map_err(|error| (task, error))?;
            }
            Ok(())
        };
        // A task's own steps get idle threads only if memory allows for all threads at once.
        let width = self.steps.workspace.width;
        let width =
            if self.steps.is_within_a_task && width < rayon::current_num_threads() { 1 } else { width };
        rayon::scope(|scope| {
            for _ in 0..width {
                scope.spawn(|_| work().unwrap_or_else(|error| lock(&errors).push(error)));
            }
        });
        let first = lock(&errors).drain(..).min_by_key(|(task, _)| *task);
        first.map_or(Ok(()), |(_, error)| Err(error))
    }

    fn results<N: Note>(&self, mut receipts: &[u8]) -> Result<Results<N>> {
        let (mut ends, mut notes) = (Vec::new(), Vec::new());
        while !receipts.is_empty() {
            let receipt: Receipt<N>;
            (receipt, receipts) = postcard::take_from_bytes(receipts)?;
            ends.push(receipt.0);
            notes.push(receipt.1);
        }
        Ok(Results {
            notes,
            files: Files { store: self.steps.store.clone(), folder: self.file("out"), ends },
        })
    }

    fn file(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{name}", self.folder)
    }

    fn report(&self, title: &str, done: usize, count: usize) -> Result<()> {
        match self.steps.is_within_a_task {
            true => self.steps.workspace.report_again(),
            false => self.steps.workspace.report(title, done as u64, count as u64),
        }
    }
}

impl Files {
    /// One section of every task's output, joined.
    pub fn section(&self, section: usize) -> Blob {
        self.sections(0..self.ends.len(), section..section + 1).remove(0)
    }

    /// Each section of one task's output.
    pub fn of_task(&self, task: usize) -> Vec<Blob> {
        self.sections(task..task + 1, 0..self.ends[task].len())
    }

    /// Each of some sections, joined for some tasks.
    fn sections(&self, tasks: Range<usize>, sections: Range<usize>) -> Vec<Blob> {
        let mut blobs = vec![Blob::empty(self.store.clone()); sections.len()];
        for task in tasks {
            let (name, ends) = (Arc::from(format!("{}/{task}", self.folder)), &self.ends[task]);
            for (blob, section) in blobs.iter_mut().zip(sections.clone()) {
                blob.push(&name, section.checked_sub(1).map_or(0, |before| ends[before])..ends[section]);
            }
        }
        blobs
    }
}

impl Output<'_> {
    /// Writes `values`, and ends the section with them.
    pub fn section<T: Pod>(&mut self, values: &[T]) -> Result<()> {
        self.write_all(cast_slice(values))?;
        self.end_section();
        Ok(())
    }

    pub fn end_section(&mut self) {
        self.ends.push(self.bytes);
    }
}

impl Write for Output<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let draft = match &mut self.draft {
            Some(draft) => draft,
            none => none.insert(checked::Writer::create(self.store, &self.name).map_err(io::Error::other)?),
        };
        draft.write(bytes).inspect(|&count| self.bytes += count as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
impl Steps<'_> {
    /// The steps from here on, as a process that comes later has them.
    pub fn replayed(&self) -> Self {
        Self { count: Arc::new(self.count.load(Relaxed).into()), ..self.clone() }
    }
}

/// Gives a test the steps of an import on one host.
#[cfg(test)]
pub(crate) fn with_steps<T: Send>(run: impl Fn(&Steps) -> Result<T> + Sync) -> Result<T> {
    let (folder, options) = (tempfile::tempdir()?, crate::Options::default());
    Workspace::build(&folder.path().join("dataset"), &options, &|| Ok(None), |it| run(&it.steps()))
}

#[test]
fn an_import_goes_on_when_it_cannot_remove_what_has_served() -> Result<()> {
    let folder = tempfile::tempdir()?;
    with_steps(|steps| {
        let steps =
            Steps { store: Arc::new(FolderStore::new(folder.path(), Sharing::Alone)), ..steps.clone() };
        let results = steps.prepared(|before, last| {
            steps.store.put(&before.folder, b"a file is not removed as a folder is")?;
            assert!(steps.store.remove(&before.folder).is_err());
            last.run("counting", &[7], |&task, _| Ok(task))
        })?;
        assert_eq!(results.notes, [7]);
        Ok(())
    })
}
