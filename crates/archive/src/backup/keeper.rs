//! The thread that keeps a backup up to date. `stratum train` runs it, and while that is away the elected agent does.

use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use stratum_base::lock;
use stratum_base::timeouts::{POLL, SILENCE, STALL_DEADLINE};
use stratum_protocol::Epoch;

use super::round::{ROUND, Rounds};
use crate::Place;

/// The least time between two rounds, so that short epochs do not keep a core and a bucket busy.
const REST: Duration = Duration::from_secs(1);

/// A backup that takes fewer bytes a second than this, 1 Mbit/s, cannot be told from one that is silent.
const LEAST_RATE: u64 = 125_000;

/// Who keeps a backup.
pub struct Writer {
    /// The `writer` of the run's id.
    pub id: String,
    /// Whether its folder may be a copy, which must not take the backup of an original on another host.
    pub may_be_a_copy: bool,
}

/// How far a backup has got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The job's `backup`.
    pub location: String,
    /// The newest epoch that is known to be there.
    pub epoch: Option<Epoch>,
    /// Why the last attempt failed, if it did.
    pub error: Option<String>,
}

/// What the thread and its handle share.
pub(super) struct Shared {
    progress: Mutex<Progress>,
    tell: Box<dyn Fn(&Progress) + Send + Sync>,
    /// Counts what the backup has taken or given.
    steps: AtomicU64,
    /// The most bytes that the next step may be waiting for.
    step_bytes: AtomicU64,
    is_fetching: AtomicBool,
    is_hurried: AtomicBool,
    is_dropped: AtomicBool,
}

impl Shared {
    pub fn step(&self) -> io::Result<()> {
        self.steps.fetch_add(1, Relaxed);
        if self.is_dropped.load(Relaxed) { Err(ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
    }

    pub fn is_hurried(&self) -> bool {
        self.is_hurried.load(Relaxed)
    }

    pub fn update(&self, change: impl FnOnce(&mut Progress)) {
        let mut progress = lock(&self.progress).clone();
        change(&mut progress);
        lock(&self.progress).clone_from(&progress);
        if self.step().is_ok() {
            (self.tell)(&progress);
        }
    }

    /// The time that a slow link needs for the `step_bytes` of each step of a `transfer` is no silence.
    pub fn transfer<T>(&self, step_bytes: u64, transfer: impl FnOnce() -> T) -> T {
        self.step_bytes.store(step_bytes, Relaxed);
        let (outcome, _) = (transfer(), self.step());
        self.step_bytes.store(0, Relaxed);
        outcome
    }

    /// Time that goes into reading the run is no silence of the backup's.
    pub fn read_run<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        self.is_fetching.store(true, Relaxed);
        let (outcome, go_on) = (read(), self.step());
        self.is_fetching.store(false, Relaxed);
        go_on.map_err(Into::into).and(outcome)
    }
}

/// The handle of that thread, which ends soon after this is dropped. Only [`Self::finish`] waits for it.
pub struct Keeper {
    shared: Arc<Shared>,
    saved: Epoch,
    wake: Option<Sender<()>>,
    thread: JoinHandle<()>,
}

impl Keeper {
    /// Backs up the run at `place` as its `writer`, by way of the folder `scratch`, and `tell`s how that goes.
    pub fn start(
        place: Place,
        writer: Writer,
        location: String,
        scratch: PathBuf,
        tell: impl Fn(&Progress) + Send + Sync + 'static,
    ) -> Self {
        let progress = Progress { location: location.clone(), ..Progress::default() }.into();
        let ((steps, step_bytes, is_fetching, is_hurried, is_dropped), (wake, woken)) =
            (Default::default(), mpsc::channel());
        let shared = Arc::new(Shared {
            progress,
            tell: Box::new(tell),
            steps,
            step_bytes,
            is_fetching,
            is_hurried,
            is_dropped,
        });
        let theirs = shared.clone();
        let thread = std::thread::spawn(move || {
            keep(Rounds::new(place, writer, location, scratch, &theirs), &theirs, &woken)
        });
        Self { shared, saved: 0, wake: Some(wake), thread }
    }

    /// Takes note of the latest saved epoch.
    pub fn on_saved(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.saved, epoch) != epoch {
            self.wake.iter().for_each(|wake| _ = wake.send(()));
        }
    }

    /// How far it has got.
    pub fn progress(&self) -> Progress {
        lock(&self.shared.progress).clone()
    }

    /// Waits for one more round, for as long as the backup keeps answering.
    ///
    /// Once the user `is_in_a_hurry`, it still copies all that a finished run's backup lacks, but checks no more older epochs.
    pub fn finish(mut self, meanwhile: impl Fn(), is_in_a_hurry: impl Fn() -> bool) -> Progress {
        self.wake = None;
        let mut moved = (0, Instant::now());
        while !self.thread.is_finished() {
            self.shared.is_hurried.store(is_in_a_hurry(), Relaxed);
            std::thread::sleep(POLL);
            meanwhile();
            let patience =
                STALL_DEADLINE + Duration::from_secs(self.shared.step_bytes.load(Relaxed) / LEAST_RATE);
            let steps = self.shared.steps.load(Relaxed);
            if steps != moved.0 {
                moved = (steps, Instant::now());
            } else if moved.1.elapsed() > patience && !self.shared.is_fetching.load(Relaxed) {
                self.shared.update(|it| _ = it.error.get_or_insert("it does not answer".into()));
                break;
            }
        }
        self.progress()
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.shared.is_dropped.store(true, Relaxed);
    }
}

fn keep(mut rounds: Rounds, shared: &Shared, woken: &Receiver<()>) {
    let mut is_last = false;
    while shared.step().is_ok() {
        let outcome = catch_unwind(AssertUnwindSafe(|| rounds.make_one()));
        let outcome = outcome.unwrap_or_else(|_| Err(anyhow!("the copying has panicked, which is a bug")));
        shared.update(|it| it.error = outcome.as_ref().err().map(|error| format!("{error:#}")));
        let patience = match outcome {
            Ok(false) if is_last => continue,
            _ if is_last => return,
            Ok(false) => REST,
            Ok(true) => ROUND,
            Err(_) => SILENCE,
        };
        let rested = Instant::now() + REST;
        let mut word = woken.recv_timeout(patience);
        while word.is_ok() {
            word = woken.recv_timeout(rested.saturating_duration_since(Instant::now()));
        }
        is_last = word == Err(RecvTimeoutError::Disconnected);
        if is_last {
            rounds.doubt_all();
        }
    }
}
