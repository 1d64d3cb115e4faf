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
use stratum_cluster::events::{self, Log};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{CREDENTIALS, EVENTS, JOB, KEPT, REFERENCE_MACHINE, RunFolder};
use stratum_job::Job;
use stratum_protocol::monitor::{Event, Monitor};
use stratum_protocol::{Cause, Machine, Stall, Time, listed};

use crate::{News, User};

/// Tells of a command that neither hears the agents nor does any work.
#[derive(Default)]
pub struct Watchdog {
    is_fed: AtomicBool,
    is_retired: AtomicBool,
    /// The job into whose log a stall goes, until the command opens that itself.
    early: Mutex<Option<Early>>,
    /// The locks of the run's folder. The command takes them late, so a stall may have to.
    locks: Mutex<Option<[File; 2]>>,
}

/// A job that may yet be refused.
struct Early {
    job: Job,
    /// How its folder was before the first stall was logged.
    before: Option<Before>,
}

struct Before {
    had_folder: bool,
    had_run: bool,
    ending: Option<events::Event>,
}

impl Early {
    /// Takes back a run that only a stall has made. An older log is only ever added to, so it is told its ending again.
    fn withdraw(self) -> Result<()> {
        let (folder, Some(before)) = (RunFolder(self.job.run), self.before) else { return Ok(()) };
        if let Some(ending) = before.ending {
            let mut log = Log::open(&folder.path(EVENTS))?;
            log.add(&ending);
            log.flush()?;
        } else if !before.had_run && !folder.path(KEPT).exists() {
            folder.remove_unbegun()?;
            (!before.had_folder).then(|| std::fs::remove_dir(&folder.0)).transpose()?;
        }
        Ok(())
    }
}

impl Watchdog {
    /// Runs `command` beside a thread that watches it. That thread waits for no disk.
    pub fn guard<T>(user: &User, command: impl FnOnce(&Arc<Self>) -> T) -> T {
        let (watchdog, (alive, ended)) = (&Arc::new(Self::default()), mpsc::channel::<()>());
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let (mut threads, mut still) = (OtherThreads::and_children(), Duration::ZERO);
                while ended.recv_timeout(HEARTBEAT) == Err(RecvTimeoutError::Timeout) {
                    let is_fed = watchdog.is_fed.swap(false, Relaxed);
                    if is_fed {
                        // Its children may now be machines, whose work says nothing of its own.
                        threads = OtherThreads::default();
                    }
                    still = if is_fed || threads.have_moved() { Duration::ZERO } else { still + HEARTBEAT };
                    if still == STANDSTILL && !watchdog.is_retired.load(Relaxed) {
                        watchdog.tell(user);
                    }
                }
            });
            let outcome = command(watchdog);
            drop(alive);
            let _ = lock(&watchdog.early).take().map(Early::withdraw);
            outcome
        })
    }

    /// The agents are being heard, so a stall is told by those who hear them.
    pub fn feed(&self) {
        self.is_fed.store(true, Relaxed);
    }

    /// From now on a stall also goes into the log of this job, or into none.
    pub fn log_for(&self, job: Option<&Job>) {
        *lock(&self.early) = job.map(|job| Early { job: job.clone(), before: None });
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
        background("standstill", move || lock(&watchdog.early).as_mut().map(|it| watchdog.log(it, &event)));
    }

    /// Makes the folder say so too, unless `status` can ask machines that may be training without this command.
    fn log(&self, Early { job, before }: &mut Early, event: &Event) -> Result<()> {
        let (folder, path) = (RunFolder(job.run.clone()), job.run.join(EVENTS));
        ensure!(!folder.machine(REFERENCE_MACHINE).exists(), "it is no run");
        ensure!(!folder.may_be_training(job)?, "it may be no stall");
        let had_folder = folder.0.exists();
        self.lock(&folder)?;
        let has_job = folder.path(JOB).exists() || folder.assignment()?.is_some();
        let had_run = has_job || path.exists() || folder.path(CREDENTIALS).exists();
        if !has_job {
            folder.write_durably(JOB, job)?;
        }
        let mut log = Log::open(&path)?;
        before.get_or_insert(Before { had_folder, had_run, ending: log.state().ending.clone() });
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
    /// The work is about to begin, on threads of its own.
    pub fn new(now: Time) -> Self {
        Self { threads: OtherThreads::from_now_on(), began: now, looked_at: now }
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
    /// work, that of a launcher or an agent that it has started here, and that of a machine which `is_busy`. None of
    /// that counts while a run that should be training `is_missed`.
    pub fn poll(
        &mut self,
        now: Time,
        heard: &[&Machine],
        absent: &[&Machine],
        is_busy: bool,
        is_missed: bool,
    ) -> Option<Stall> {
        if !is_missed && (is_busy || self.threads.have_moved() || heard.len() > self.most_heard) {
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
