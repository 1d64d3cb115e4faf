//! Whether a process's work moves. A thread that beats while the work is stuck says nothing, so the kernel is asked.
//!
//! Threads that do what the run waits for are *watched*. Work moves while one of them pages, reads or writes, so few
//! loops need to say so, and a wait that nobody foresaw shows like any other. Time on a processor proves nothing, as a
//! thread may spin. So it counts only for a moment, and loops that compute for seconds must [note](note) their steps
//! or be [`bounded`]. Work that comes in moments between waits, as over a network, must be noted too.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, mpsc};
use std::thread::{self, ThreadId};
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::lock;
use crate::timeouts::HEARTBEAT;

/// Between two looks, a thread that only polls stays under these.
const POLLING_FAULTS: u64 = 16;
const POLLING_BYTES: u64 = 4096;
const POLLS_PER_TICK: u64 = 5;

/// A thread that does not poll, and is woken this often between two looks, is being sent something.
const RECEIVING_WAKES: u64 = 16;

/// How long a thread may compute with nothing to show for it, before that is no progress. Ticks are processor time,
/// so a busy host takes none of it away.
const TRUSTED_TICKS: u64 = 40;

/// Whether a watched thread has noted a step since the last look, and whether any thread has.
static IS_NOTED: AtomicBool = AtomicBool::new(false);
static IS_NOTED_BY_ANY: AtomicBool = AtomicBool::new(false);
/// How often the second was found set. Several may be looking.
static NOTES_FOUND: AtomicU64 = AtomicU64::new(0);
/// How many threads are in [`bounded`] work.
static BOUNDED: AtomicU64 = AtomicU64::new(0);
static WATCHED: Mutex<Vec<(ThreadId, Gauge)>> = Mutex::new(Vec::new());

thread_local! {
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

/// What has become of the work since the last look. Of several threads' paces, the greatest is the process's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    /// There is none, or it waits for something.
    #[default]
    Waiting,
    /// It has moved.
    Moving,
    /// A thread has spent all that time in one call to a file system.
    Stuck,
}

/// Does `work` with this thread watched.
pub fn watched<T>(work: impl FnOnce() -> T) -> T {
    if IS_WATCHED.get() {
        return work();
    }
    start_watching();
    let outcome = work();
    stop_watching();
    outcome
}

/// Watches this thread from now on.
pub fn start_watching() {
    IS_WATCHED.set(true);
    lock(&WATCHED).push((thread::current().id(), Gauge::of_this_thread()));
}

/// Watches this thread no longer. It must be called before the thread ends.
pub fn stop_watching() {
    IS_WATCHED.set(false);
    lock(&WATCHED).retain(|(id, _)| *id != thread::current().id());
}

/// A step of work is done. It is cheap enough for any loop but the innermost.
#[inline]
pub fn note() {
    if !IS_NOTED_BY_ANY.load(Relaxed) {
        IS_NOTED_BY_ANY.store(true, Relaxed);
    }
    if !IS_NOTED.load(Relaxed) && IS_WATCHED.get() {
        IS_NOTED.store(true, Relaxed);
    }
}

/// Does `work` that only computes and always ends, such as a sort. Meanwhile time on a processor is progress.
pub fn bounded<T>(work: impl FnOnce() -> T) -> T {
    BOUNDED.fetch_add(1, Relaxed);
    let outcome = work();
    BOUNDED.fetch_sub(1, Relaxed);
    note();
    outcome
}

/// The process's pace. One thread calls this, once a heartbeat. It never waits for a disk.
pub fn look() -> Pace {
    let mut watched = lock(&WATCHED);
    if IS_NOTED.swap(false, Relaxed) {
        watched.iter_mut().for_each(|(_, gauge)| (gauge.last, gauge.idle_ticks) = (None, 0));
        return Pace::Moving;
    }
    watched.iter_mut().map(|(_, gauge)| gauge.look().0).max().unwrap_or_default()
}

/// Does `work` on another thread, for as long as it moves or receives. After `patience` without either, that thread is
/// left behind, since a call to a file system that hangs cannot be taken back.
pub fn unless_hung<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let ((to_gauge, gauge), (to_outcome, outcome)) = (mpsc::channel(), mpsc::channel());
    thread::Builder::new().name("unless hung".into()).stack_size(512 << 10).spawn(move || {
        let _ = to_gauge.send(Gauge::of_this_thread());
        let _ = to_outcome.send(work());
    })?;
    let (mut gauge, mut still) = (gauge.recv().map_err(io::Error::other)?, Duration::ZERO);
    while still < patience {
        match outcome.recv_timeout(HEARTBEAT) {
            Err(mpsc::RecvTimeoutError::Timeout) => still += HEARTBEAT,
            outcome => return outcome.map_err(io::Error::other),
        }
        let spun = gauge.idle_ticks;
        if let (Pace::Moving, _) | (_, RECEIVING_WAKES..) = gauge.look() {
            still = Duration::ZERO;
            note();
        } else if gauge.idle_ticks > spun {
            // One that spins is left to the backstop. Left behind, it would keep its processor, and so would the next.
            still = Duration::ZERO;
        }
    }
    Err(io::Error::new(io::ErrorKind::TimedOut, format!("it has hung for {} s", patience.as_secs())))
}

/// Follows one thread for another that waits for it.
pub struct OneThread(Gauge);

impl OneThread {
    /// Follows the thread that calls this.
    pub fn this() -> Self {
        Self(Gauge::of_this_thread())
    }

    /// Whether its work has moved since the last call. What it has [noted](note) is not seen.
    pub fn has_moved(&mut self) -> bool {
        self.0.look().0 == Pace::Moving
    }
}

/// Follows all threads of the process but the one that asks, for work that cannot be watched thread by thread.
#[derive(Default)]
pub struct OtherThreads {
    gauges: BTreeMap<PathBuf, Gauge>,
    notes_found: u64,
    follows_children: bool,
    ignored: Vec<PathBuf>,
}

impl OtherThreads {
    /// Also follows the first thread of each process that descends from this one, which is where a program starts up.
    pub fn and_children() -> Self {
        Self { follows_children: true, ..Self::default() }
    }

    /// Follows only the threads that start from now on. Those that are there already have their own rounds to make.
    pub fn from_now_on() -> Self {
        Self { ignored: siblings_of(&Gauge::of_this_thread().folder), ..Self::default() }
    }

    /// Whether the work of any has moved since the last call.
    pub fn have_moved(&mut self) -> bool {
        let mut before = std::mem::take(&mut self.gauges);
        NOTES_FOUND.fetch_add(IS_NOTED_BY_ANY.swap(false, Relaxed).into(), Relaxed);
        if std::mem::replace(&mut self.notes_found, NOTES_FOUND.load(Relaxed)) < self.notes_found {
            return true;
        }
        let own = Gauge::of_this_thread().folder;
        let mut folders = siblings_of(&own);
        let (mut have_moved, mut parents) = (folders.is_empty(), folders.clone());
        while let Some(parent) = parents.pop().filter(|_| self.follows_children) {
            for pid in fs::read_to_string(parent.join("children")).unwrap_or_default().split_whitespace() {
                let first = PathBuf::from(format!("/proc/{pid}/task/{pid}"));
                parents.extend(siblings_of(&first));
                folders.push(first);
            }
        }
        for folder in folders.into_iter().filter(|folder| *folder != own && !self.ignored.contains(folder)) {
            let mut gauge = before.remove(&folder).unwrap_or_else(|| Gauge::of(folder.clone()));
            have_moved |= gauge.look().0 == Pace::Moving;
            self.gauges.insert(folder, gauge);
        }
        have_moved
    }
}

/// The folders of all threads of the process that the one of `folder` belongs to.
fn siblings_of(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder.with_file_name(""))
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path())
        .collect()
}

/// How many bytes the process `pid` has read from disks and written to them.
pub fn disk_bytes_of(pid: u32) -> u64 {
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    ["read_bytes:", "write_bytes:"].iter().filter_map(|name| field::<u64>(&io, name)).sum()
}

/// Follows one thread.
struct Gauge {
    folder: PathBuf,
    last: Option<Reading>,
    /// How long it has computed since it last had anything to show.
    idle_ticks: u64,
}

/// What the kernel has counted for a thread.
#[derive(Clone, Copy, Default)]
struct Reading {
    state: char,
    sleeps: u64,
    /// Of 10 ms on a processor, in the program and in the kernel.
    ticks: [u64; 2],
    minor_faults: u64,
    major_faults: u64,
    file_bytes: u64,
}

impl Gauge {
    fn of_this_thread() -> Self {
        let name = fs::read_link("/proc/thread-self").unwrap_or_default();
        Self::of(Path::new("/proc").join(name))
    }

    fn of(folder: PathBuf) -> Self {
        Self { folder, last: None, idle_ticks: 0 }
    }

    /// The thread's pace, and how often it has slept.
    fn look(&mut self) -> (Pace, u64) {
        match Reading::of(&self.folder) {
            Some(now) => self.compare(now),
            // It has ended. Each query has such a thread, and queries may come in step with the looks.
            None if Reading::of(&Self::of_this_thread().folder).is_some() => (Pace::Waiting, 0),
            // Where the kernel does not say, no stall is made up.
            None => (Pace::Moving, 0),
        }
    }

    fn compare(&mut self, now: Reading) -> (Pace, u64) {
        let Some(then) = self.last.replace(now) else { return (Pace::Waiting, 0) };
        let sleeps = now.sleeps - then.sleeps;
        let [own, kernels] = [0, 1].map(|kind| now.ticks[kind] - then.ticks[kind]);
        // One that has been ready to run since the last look is at work, however little of a processor it gets.
        let was_ready = then.state != 'S' && now.state == 'R' && sleeps == 0;
        // Each count is rounded down, so a moment's work can add one to both.
        let computes = was_ready || (own.max(kernels) > 1 && own + kernels > 1 + sleeps / POLLS_PER_TICK);
        let has_shown = now.minor_faults >= then.minor_faults + POLLING_FAULTS
            || now.major_faults > then.major_faults
            || now.file_bytes >= then.file_bytes + POLLING_BYTES
            || (computes && BOUNDED.load(Relaxed) > 0);
        self.idle_ticks = match (has_shown, computes) {
            (true, _) => 0,
            (_, true) => self.idle_ticks + (own + kernels).max(1),
            _ => self.idle_ticks,
        };
        let has_moved = has_shown || (computes && self.idle_ticks < TRUSTED_TICKS);
        match (has_moved, now.state, sleeps) {
            (false, 'D', 0) => (Pace::Stuck, sleeps),
            // A long sync is woken as each piece is done.
            (true, ..) | (false, 'D', _) => (Pace::Moving, sleeps),
            _ => (Pace::Waiting, sleeps),
        }
    }
}

impl Reading {
    fn of(folder: &Path) -> Option<Self> {
        let read = |name| fs::read_to_string(folder.join(name)).ok();
        let (stat, io, status) = (read("stat")?, read("io").unwrap_or_default(), read("status")?);
        // `man 5 proc_pid_stat` numbers the fields, and the name is the second.
        let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
        let count = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        Some(Self {
            // From one file, so that both are of the same moment.
            state: field(&status, "State:")?,
            sleeps: field(&status, "voluntary_ctxt_switches:")?,
            ticks: [count(14)?, count(15)?],
            minor_faults: count(10)?,
            major_faults: count(12)?,
            file_bytes: ["rchar:", "wchar:"].iter().filter_map(|name| field::<u64>(&io, name)).sum(),
        })
    }
}

fn field<T: FromStr>(text: &str, name: &str) -> Option<T> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::timeouts::LATE;

    #[test]
    fn work_is_waited_for_however_long_it_takes() {
        let began = Instant::now();
        let compute = move || while began.elapsed() < 2 * LATE {};
        assert!(unless_hung(LATE, compute).is_ok());
    }

    #[test]
    fn work_that_waits_for_ever_is_left_behind() {
        let (_sender, never) = mpsc::channel::<()>();
        let error = unless_hung(LATE, move || never.recv()).expect_err("it never ends");
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }

    #[test]
    fn a_thread_that_spins_soon_does_no_work() {
        let (is_done, (sender, gauge)) = (AtomicBool::new(false), mpsc::channel());
        let paces = thread::scope(|scope| {
            scope.spawn(|| {
                sender.send(Gauge::of_this_thread()).expect("it is waited for");
                while !is_done.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
            let mut gauge = gauge.recv().expect("it is sent");
            let looks = (0..2 * TRUSTED_TICKS).map(|_| {
                thread::sleep(Duration::from_millis(50));
                gauge.look().0
            });
            let paces = Vec::from_iter(looks);
            is_done.store(true, Relaxed);
            paces
        });
        assert!(paces.contains(&Pace::Moving) && paces.ends_with(&[Pace::Waiting; 10]), "{paces:?}");
    }

    #[test]
    fn a_thread_that_has_ended_does_no_work() {
        let mut gauge = thread::spawn(Gauge::of_this_thread).join().expect("it does not panic");
        while gauge.folder.exists() {
            thread::yield_now();
        }
        assert_eq!(gauge.look().0, Pace::Waiting);
    }

    /// The paces of a thread that never falls asleep between looks, from its state and its ticks at each.
    fn paces_of<const LOOKS: usize>(readings: [(char, [u64; 2]); LOOKS]) -> [Pace; LOOKS] {
        let mut gauge = Gauge::of(PathBuf::new());
        readings.map(|(state, ticks)| gauge.compare(Reading { state, ticks, ..Reading::default() }).0)
    }

    #[test]
    fn a_thread_that_has_only_just_been_woken_does_no_work() {
        let paces = paces_of([('S', [0, 0]), ('R', [0, 0]), ('R', [0, 0])]);
        assert_eq!(paces[1..], [Pace::Waiting, Pace::Moving]);
    }

    #[test]
    fn rounding_is_no_work() {
        let paces = paces_of([('S', [0, 0]), ('S', [1, 1]), ('S', [3, 1])]);
        assert_eq!(paces[1..], [Pace::Waiting, Pace::Moving]);
    }

    #[test]
    #[should_panic(expected = "it passes for work")] // Expected to fail: a known issue.
    fn reading_the_same_file_for_ever_is_no_work() {
        let (mut gauge, mut bytes) = (Gauge::of_this_thread(), [0; 2 * POLLING_BYTES as usize]);
        let looks = (0..1000).map(|_| {
            let file = fs::File::open("/proc/self/exe");
            file.and_then(|mut it| io::Read::read_exact(&mut it, &mut bytes)).expect("it can be read");
            gauge.look().0
        });
        assert_eq!(Vec::from_iter(looks).pop(), Some(Pace::Waiting), "it passes for work");
    }

    #[test]
    fn polling_is_no_work() {
        let mut gauge = Gauge::of_this_thread();
        let mut pace = || {
            (0..10).for_each(|_| thread::sleep(Duration::from_millis(10)));
            gauge.look().0
        };
        assert_eq!([pace(), pace(), pace()], [Pace::Waiting; 3]);
    }
}
