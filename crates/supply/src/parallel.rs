//! Several fetches at once. One alone leaves the link idle while it hashes, and the cores while it waits.

use std::collections::HashSet;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Condvar, Mutex, PoisonError};
use std::thread;

use anyhow::Result;
use stratum_base::{lock, progress};
use stratum_graph::partial::Part;

/// Each holds a batch of up to 8 MB, and for a moment a copy of it.
pub(crate) const FETCHERS: usize = 8;
const STACK_BYTES: usize = 512 << 10;

/// Does `work` for all `tasks`, which are begun in order, on this thread and a few more. None is begun after a failure.
pub(crate) fn in_parallel<T: Sync>(tasks: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let mut own = std::iter::from_fn(|| tasks.get(next.fetch_add(1, SeqCst)));
        own.try_for_each(&work).inspect_err(|_| next.store(tasks.len(), SeqCst))
    };
    thread::scope(|scope| {
        // A thread that cannot start leaves its share to the others.
        let start = |_| {
            let builder = thread::Builder::new().name("fetcher".into()).stack_size(STACK_BYTES);
            builder.spawn_scoped(scope, || progress::watched(take_turns)).ok()
        };
        let others = Vec::from_iter((1..FETCHERS.min(tasks.len())).filter_map(start));
        let own = take_turns();
        let join = |it: thread::ScopedJoinHandle<_>| {
            it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        others.into_iter().map(join).fold(own, Result::and)
    })
}

/// The batches that are on their way from the source, so that it is asked for nothing twice.
#[derive(Debug, Default)]
pub(crate) struct InFlight {
    /// Their number and their parts.
    batches: Mutex<(usize, HashSet<Part>)>,
    landed: Condvar,
}

impl InFlight {
    /// Calls `fetch` once fewer than `most` batches are in flight, and no part of this one.
    pub fn alone<T>(&self, batch: &[Part], most: usize, fetch: impl FnOnce() -> T) -> T {
        let must_wait = |(count, parts): &mut (usize, HashSet<Part>)| {
            *count >= most || batch.iter().any(|it| parts.contains(it))
        };
        let mut batches =
            self.landed.wait_while(lock(&self.batches), must_wait).unwrap_or_else(PoisonError::into_inner);
        batches.0 += 1;
        batches.1.extend(batch.iter().cloned());
        drop(batches);
        let _flight = Flight(self, batch);
        fetch()
    }
}

struct Flight<'a>(&'a InFlight, &'a [Part]);

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        let mut batches = lock(&self.0.batches);
        batches.0 -= 1;
        self.1.iter().for_each(|part| _ = batches.1.remove(part));
        self.0.landed.notify_all();
    }
}
