//! The backstop on progress where no monitor can apply it: before the command has an assignment to follow, after the
//! machines have carried one out, and while the thread that would hear the agents is itself held up.

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use stratum_base::lock;
use stratum_base::progress::OtherThreads;
use stratum_base::timeouts::{HEARTBEAT, STANDSTILL};
use stratum_job::Job;
use stratum_protocol::monitor::{Event, Monitor};
use stratum_protocol::{Cause, Machine, Stall, Time, listed};

use super::train::may_be_training;
use super::{News, User};
use crate::events::{self, Log, LogState};
use crate::process::background;
use crate::run_folder::{EVENTS, JOB, REFERENCE_MACHINE, RunFolder};

/// Tells of a command that neither hears the agents nor does any work.
#[derive(Default)]
pub struct Watchdog {
    is_fed: AtomicBool,
    is_retired: AtomicBool,
    /// The job into whose log a stall goes, until the command opens that itself.
    job: Mutex<Option<Job>>,
    /// The locks of the run's folder. The command takes them late, so a stall may have to.
    locks: Mutex<Option<[File; 2]>>,
}

impl Watchdog {
    /// Runs `command` beside a thread that watches it. That thread waits for no disk.
    pub fn guard<T>(user: &User, command: impl FnOnce(&Arc<Self>) -> T) -> T {
        let (watchdog, (alive, ended)) = (&Arc::new(Self::default()), mpsc::channel::<()>());
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let (mut threads, mut still) = (OtherThreads::default(), Duration::ZERO);
                while ended.recv_timeout(HEARTBEAT) == Err(RecvTimeoutError::Timeout) {
                    let has_moved = watchdog.is_fed.swap(false, Relaxed) || threads.have_moved();
                    still = if has_moved { Duration::ZERO } else { still + HEARTBEAT };
                    if still == STANDSTILL && !watchdog.is_retired.load(Relaxed) {
                        watchdog.tell(user);
                    }
                }
            });
            let outcome = command(watchdog);
            drop(alive);
            outcome
        })
    }

    /// The agents are being heard, so a stall is told by those who hear them.
    pub fn feed(&self) {
        self.is_fed.store(true, Relaxed);
    }

    /// From now on a stall also goes into the log of this job, or into none.
    pub fn log_for(&self, job: Option<&Job>) {
        *lock(&self.job) = job.cloned();
    }

    /// Makes the command the only one that writes to `folder`, unless it is that already.
    pub fn lock(&self, folder: &RunFolder) -> Result<()> {
        let mut locks = lock(&self.locks);
        if locks.is_none() {
            *locks = Some(folder.lock_to_train()?);
        }
        Ok(())
    }

    /// Another command takes the run over, with a watchdog of its own.
    pub fn retire(&self) {
        self.is_retired.store(true, Relaxed);
        *lock(&self.locks) = None;
    }

    fn tell(self: &Arc<Self>, user: &User) {
        let reason =
            "no work moves in `stratum train` itself, which waits for a disk, a bucket or a scheduler";
        let event = Event::Stalled(Stall::new(Cause::Process, reason));
        (user.tell)(News::Event(&event));
        let watchdog = self.clone();
        background("standstill", move || lock(&watchdog.job).as_ref().map(|job| watchdog.log(job, &event)));
    }

    /// Makes the folder say so too, unless `status` can ask machines that may be training without this command.
    fn log(&self, job: &Job, event: &Event) -> Result<()> {
        let (folder, path) = (RunFolder(job.run.clone()), job.run.join(EVENTS));
        ensure!(!folder.machine(REFERENCE_MACHINE).exists(), "it is no run");
        let earlier = folder.assignment()?;
        ensure!(!may_be_training(job, earlier.as_ref(), &LogState::read(&path)?), "it may be no stall");
        self.lock(&folder)?;
        if !folder.path(JOB).exists() && earlier.is_none() {
            folder.write_durably(JOB, job)?;
        }
        let mut log = Log::open(&path)?;
        events::Event::told(event).inspect(|event| log.add(event));
        Ok(log.flush()?)
    }
}

/// Tells of work of the command's that hangs while the machines have nothing left to do, such as fetching their results.
pub struct OwnWork {
    threads: OtherThreads,
    began: Time,
    looked_at: Time,
}

impl OwnWork {
    /// The work begins.
    pub fn new(now: Time) -> Self {
        Self { threads: OtherThreads::default(), began: now, looked_at: now }
    }

    /// The stall to tell now, if there is a new one.
    pub fn poll(&mut self, now: Time, monitor: &mut Monitor) -> Option<Event> {
        if !monitor.is_over() || now < self.looked_at + HEARTBEAT {
            return None;
        }
        self.looked_at = now;
        if self.threads.have_moved() {
            monitor.on_progress(now);
        }
        (now >= self.began + STANDSTILL).then(|| monitor.await_submitter(now))?
    }
}

/// Tells of a command that waits in vain for the machines to which it would give an assignment.
pub struct Muster {
    threads: OtherThreads,
    moved_at: Time,
    most_heard: usize,
    told: Option<Stall>,
}

impl Default for Muster {
    fn default() -> Self {
        Self { threads: OtherThreads::and_children(), moved_at: Time::ZERO, most_heard: 0, told: None }
    }
}

impl Muster {
    /// The stall to tell now, if there is a new one. A machine that joins is progress, like the command's own
    /// work, that of a launcher or an agent that it has started here, and that of a machine which `is_busy`.
    pub fn poll(
        &mut self,
        now: Time,
        heard: &[&Machine],
        absent: &[&Machine],
        is_busy: bool,
    ) -> Option<Stall> {
        if is_busy || self.threads.have_moved() || heard.len() > self.most_heard {
            (self.moved_at, self.most_heard) = (now, self.most_heard.max(heard.len()));
        }
        if now < self.moved_at + STANDSTILL {
            return None;
        }
        let reason = match absent {
            [] => format!("the run cannot start, as it waits for machines; so far it has {}", listed(heard)),
            _ => {
                format!("the run cannot start, as it waits for machines; it does not hear {}", listed(absent))
            }
        };
        let stall = Stall::new(Cause::Machine, reason).blaming(absent.iter().copied());
        (self.told.replace(stall.clone()).as_ref() != Some(&stall)).then_some(stall)
    }
}
