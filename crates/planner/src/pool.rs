//! Threads for planning, as many as a cap on address space has room for.

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{Resource, getrlimit};

/// The address space allowed for each thread, whose arena in the allocator alone reserves up to 128 MB.
const THREAD_BYTES: u64 = 192 << 20;

/// A thread for each core, up to `most`.
pub(crate) fn pool(most: usize) -> Result<ThreadPool> {
    let room = getrlimit(Resource::As).current.map_or(most, |bytes| (bytes / THREAD_BYTES) as usize);
    let threads = std::thread::available_parallelism()?.get().min(room.clamp(1, most));
    Ok(ThreadPoolBuilder::new().num_threads(threads).build()?)
}
