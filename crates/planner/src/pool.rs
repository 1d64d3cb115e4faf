//! Threads for planning, as many as the caps on memory have room for.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{Resource, getrlimit};
use stratum_base::{Refused, allocator};

const WAY_OUT: &str =
    "Allow this command 2 GB, as with `ulimit -v` and `ulimit -d`, or run it on another host";

/// The address space allowed for each thread, whose arena in the allocator alone reserves up to 128 MB.
const THREAD_BYTES: u64 = 192 << 20;

/// How often the process's size is held to its cgroup's limit, and the share of that which it may have.
const WATCH_INTERVAL: Duration = Duration::from_millis(10);
const MOST_OF_CGROUP: f64 = 0.9;

/// Does `work` on a [`pool`]. A cgroup kills where other caps deny memory, so the job is refused just short of its limit.
///
/// The group's other processes are not counted. A run's own nodes may fill it, and the refusal would end that run's command.
pub(crate) fn on_threads<T: Send>(most: usize, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let (pool, (working, done)) = (pool(most)?, mpsc::channel::<()>());
    // A limit beyond the process's own caps is never reached.
    let limit = crate::cgroup::limit_bytes().filter(|&limit| limits().all(|cap| limit < cap));
    let Some(limit) = limit else { return pool.install(work) };
    let watch = move || loop {
        if unshared_bytes().is_some_and(|bytes| bytes as f64 > MOST_OF_CGROUP * limit as f64) {
            stratum_base::say(
                "error: the planner has run out of memory. Allow this command's cgroup or container 2 GB",
            );
            std::process::exit(Refused::EXIT_CODE.into());
        }
        if done.recv_timeout(WATCH_INTERVAL) != Err(RecvTimeoutError::Timeout) {
            break;
        }
    };
    std::thread::scope(|scope| {
        let _working = working;
        std::thread::Builder::new().name("memory watch".into()).spawn_scoped(scope, watch)?;
        pool.install(work)
    })
}

/// How large this process may grow, beside the others in its cgroup.
fn cgroup_room_bytes() -> Option<u64> {
    Some(crate::cgroup::free_bytes()?.saturating_add(unshared_bytes().unwrap_or(0)))
}

/// What is resident of this process, without the files that the kernel can drop.
fn unshared_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB"))?;
    Some(1024 * kib.parse::<u64>().ok()?)
}

/// A thread for each core, up to `most`.
pub(crate) fn pool(most: usize) -> Result<ThreadPool> {
    let room =
        limits().chain(cgroup_room_bytes()).min().map_or(most, |bytes| (bytes / THREAD_BYTES) as usize);
    let threads = std::thread::available_parallelism()?.get().min(room.clamp(1, most));
    let pool =
        ThreadPoolBuilder::new().num_threads(threads).start_handler(|_| refuse_without_memory()).build();
    Ok(pool.map_err(|error| Refused(format!("the planner cannot start its threads: {error}. {WAY_OUT}")))?)
}

/// From now on the job is refused if this thread is denied memory.
pub fn refuse_without_memory() {
    allocator::refuse_on_failure(&["the planner has run out of memory. ", WAY_OUT]);
}

/// The most memory that this process can hope for.
pub fn memory_bytes() -> u64 {
    limits().fold(crate::available_memory_bytes(), u64::min)
}

/// This process's caps on address space and on data. Threads' stacks count against both.
fn limits() -> impl Iterator<Item = u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|it| getrlimit(it).current)
}
