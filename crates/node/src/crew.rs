//! A node's threads, each with buffers of a fixed size. However many peers there are, these are all.

use std::io;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::binned::Block;
use stratum_plan::{Layout, STACK_BYTES};

use crate::generation::Generation;

/// What a thread needs to make or take frames.
pub(crate) struct Post {
    pub frame: Pages<u32>,
    /// One row of 32-bit sums.
    pub narrow: Pages<i32>,
    pub wide: Pages<i64>,
}

/// What a thread needs for passes, and for receiving.
pub(crate) struct Bench {
    pub post: Post,
    pub scratch: Pages<f32>,
    pub trays: Pages<f32>,
    pub blocks: Pages<Block>,
    /// Whether `blocks` holds sums of the pass under way.
    pub has_sums: bool,
}

/// Threads that each have a `T`.
pub(crate) struct Team<T> {
    pool: ThreadPool,
    tools: Vec<Mutex<T>>,
}

impl<T: Send> Team<T> {
    fn new(name: &'static str, threads: usize, tools: impl Fn() -> io::Result<T>) -> Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK_BYTES);
        let pool = builder.thread_name(move |index| format!("{name}-{index}")).build()?;
        Ok(Self { pool, tools: (0..threads).map(|_| tools().map(Mutex::new)).collect::<io::Result<_>>()? })
    }

    /// Each thread's tools, between runs.
    pub fn tools(&self) -> impl Iterator<Item = MutexGuard<'_, T>> {
        self.tools.iter().map(lock)
    }

    /// Runs `work` once on each of the first `threads` threads, and `meanwhile` on this one.
    /// An error ends the generation, which stops the other threads too.
    pub fn run_beside(
        &self,
        generation: &Generation,
        threads: usize,
        work: impl Fn(&mut T) -> Result<()> + Sync,
        meanwhile: impl FnOnce(),
    ) -> Result<()> {
        self.pool.in_place_scope(|scope| {
            for tools in self.tools.iter().take(threads) {
                scope.spawn(|_| _ = work(&mut lock(tools)).inspect_err(|error| generation.fail(error)));
            }
            meanwhile();
        });
        generation.check()
    }

    /// Runs `work` on `threads` threads at once, if there are that many. This thread is one of them.
    pub fn run(
        &self,
        generation: &Generation,
        threads: usize,
        work: impl Fn(&mut T) -> Result<()> + Sync,
    ) -> Result<()> {
        let (own, others) = self.tools.split_last().expect("a team has a thread");
        let here = || _ = work(&mut lock(own)).inspect_err(|error| generation.fail(error));
        self.run_beside(generation, threads.saturating_sub(1).min(others.len()), &work, here)
    }
}

/// All of a node's threads.
pub(crate) struct Crew {
    /// They run passes, and in an exchange they finish this partition's sums.
    pub workers: Team<Bench>,
    /// They make and send other partitions' sums. A sender may block, so it never also receives.
    pub senders: Team<Post>,
    pub frame_bytes: usize,
}

impl Crew {
    pub fn new(layout: &Layout, threads: usize) -> Result<Self> {
        let post = |sums| {
            let (frame, narrow) = (Pages::new(layout.frame_words)?, Pages::new(layout.widest_exchange)?);
            Ok(Post { frame, narrow, wide: Pages::new(sums)? })
        };
        let bench = || {
            Ok(Bench {
                post: post(layout.wide_sums)?,
                scratch: Pages::new(layout.scratch_words)?,
                trays: Pages::new(layout.tray_words)?,
                blocks: Pages::new(layout.pass_blocks)?,
                has_sums: false,
            })
        };
        let (workers, senders) = (
            Team::new("worker", threads, bench)?,
            Team::new("sender", threads, || post(layout.widest_exchange))?,
        );
        Ok(Self { workers, senders, frame_bytes: 4 * layout.frame_words })
    }
}

/// Hands out tasks to threads, in order.
pub(crate) struct Queue<I>(Mutex<I>);

impl<I: Iterator> Queue<I> {
    pub fn new(tasks: I) -> Self {
        Self(Mutex::new(tasks))
    }

    /// Does tasks until there are none left, or the generation is over.
    pub fn drain(&self, generation: &Generation, mut work: impl FnMut(I::Item) -> Result<()>) -> Result<()> {
        std::iter::from_fn(|| lock(&self.0).next())
            .try_for_each(|task| generation.check().and_then(|()| work(task)))
    }
}
