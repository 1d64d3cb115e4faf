//! Threads for planning, as many as the caps on memory have room for.

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{Resource, getrlimit};
use stratum_base::{Refused, allocator};

const WAY_OUT: &str =
    "Allow this command 2 GB, as with `ulimit -v` and `ulimit -d`, or run it on another host";

/// The address space allowed for each thread, whose arena in the allocator alone reserves up to 128 MB.
const THREAD_BYTES: u64 = 192 << 20;

/// A thread for each core, up to `most`.
pub(crate) fn pool(most: usize) -> Result<ThreadPool> {
    let room = limits().min().map_or(most, |bytes| (bytes / THREAD_BYTES) as usize);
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
pub(crate) fn memory_bytes() -> u64 {
    limits().fold(crate::available_memory_bytes(), u64::min)
}

/// This process's caps on address space and on data. Threads' stacks count against both.
fn limits() -> impl Iterator<Item = u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|it| getrlimit(it).current)
}
