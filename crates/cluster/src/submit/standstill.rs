//! The backstop on progress where no monitor can apply it: before the command has an assignment to follow, after the
//! machines have carried one out, and while the thread that would hear the agents is itself held up.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use stratum_base::lock;
use stratum_base::progress::OtherThreads;
use stratum_base::timeouts::{HEARTBEAT, STANDSTILL};
use stratum_protocol::monitor::{Event, Monitor};
use stratum_protocol::{Cause, Machine, Stall, Time, listed};

use super::{News, User};
use crate::events::{self, Log};
use crate::process::background;

/// Tells of a command that neither hears the agents nor does any work.
#[derive(Default)]
pub struct Watchdog {
    is_fed: AtomicBool,
    /// The run's log, between when the command has the folder's lock and when it opens the log itself.
    log: Mutex<Option<PathBuf>>,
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
                    if still == STANDSTILL {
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

    /// From now on a stall also goes into this log, or into none.
    pub fn log_to(&self, log: Option<PathBuf>) {
        *lock(&self.log) = log;
    }

    fn tell(self: &Arc<Self>, user: &User) {
        let reason =
            "no work moves in `stratum train` itself, which waits for a disk, a bucket or a scheduler";
        let event = Event::Stalled(Stall::new(Cause::Process, reason));
        (user.tell)(News::Event(&event));
        let watchdog = self.clone();
        background("standstill", move || -> Option<()> {
            let path = lock(&watchdog.log);
            let mut log = Log::open(path.as_ref()?).ok()?;
            log.add(&events::Event::told(&event)?);
            log.flush().ok()
        });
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
    /// How long it waits in silence.
    pub patience: Duration,
    threads: OtherThreads,
    moved_at: Time,
    most_heard: usize,
    told: Option<Stall>,
}

impl Default for Muster {
    fn default() -> Self {
        Self {
            patience: STANDSTILL,
            threads: OtherThreads::default(),
            moved_at: Time::ZERO,
            most_heard: 0,
            told: None,
        }
    }
}

impl Muster {
    /// The stall to tell now, if there is a new one. A machine that joins is progress, like the command's own
    /// work, and that of a machine which `is_busy`.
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
        if now < self.moved_at + self.patience {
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
