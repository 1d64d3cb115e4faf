//! A node's threads, each with buffers of a fixed size. However many peers there are, these are all.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use stratum_base::{lock, progress};
use stratum_kernels::Pages;
use stratum_kernels::binned::Block;
use stratum_plan::{Exchanging, Layout, STACK_BYTES};
use stratum_wire::Poller;

use crate::arithmetic;
use crate::flow::room_of;
use crate::generation::Generation;
use crate::shares::Shares;

/// How long a thread waits for the others before it sleeps. On a small graph, being woken would take as long as the work.
pub(crate) const WAKEFUL: Duration = Duration::from_micros(200);

/// What a thread needs for a few rows.
pub(crate) struct RowBuffers {
    /// Room for a frame of a hand-off, or for as much of an exchange's own terms.
    pub frame: Pages<u32>,
    /// One row of 32-bit sums, and one of 64 bits for each of the longest lists.
    pub narrow: Pages<i32>,
    pub wide: Pages<i64>,
}

impl RowBuffers {
    /// The start of the frame's buffer, as `len` of any plain type.
    pub fn frame_of<T: bytemuck::Pod>(&mut self, len: usize) -> &mut [T] {
        room_of(&mut self.frame, len)
    }
}

/// All that is one thread's own.
pub(crate) struct Workspace {
    /// The thread's position in the workers.
    pub number: usize,
    pub buffers: RowBuffers,
    pub scratch: Pages<f32>,
    pub tile_buffers: Pages<f32>,
    pub blocks: Pages<Block>,
    /// Whether `blocks` holds sums of the pass under way.
    pub has_sums: bool,
    pub shares: Shares,
}

/// All of a node's threads. The one that calls [`Workers::run`] is among them.
pub(crate) struct Workers {
    pool: ThreadPool,
    all: Vec<Mutex<Workspace>>,
    /// What they sleep on in a [flow](crate::flow).
    pub poller: Poller,
    pub exchanging: Exchanging,
    /// The buffers for frames to replicas, and then as many for frames from them.
    pub frames: Vec<Mutex<Pages<u32>>>,
    pub frame_bytes: usize,
    /// Room for the totals that cannot build up in an exchange's result.
    pub pages: Mutex<Pages<i64>>,
    /// Room for the finished rows that it passes on as a relay.
    pub held_totals: Mutex<Pages<f32>>,
    /// What the mean thread has lost to links, and no timeline has yet been told.
    link_wait: Mutex<Duration>,
}

impl Workers {
    pub fn new(layout: &Layout, threads: usize) -> Result<Self> {
        let exchanging = layout.exchanging;
        let workspace = |number| {
            let [frame, narrow, wide] = exchanging.thread_words();
            Ok(Mutex::new(Workspace {
                number,
                buffers: RowBuffers {
                    frame: Pages::new(frame)?,
                    narrow: Pages::new(narrow)?,
                    wide: Pages::new(wide)?,
                },
                scratch: Pages::new(layout.scratch_words)?,
                tile_buffers: Pages::new(layout.tile_buffer_words)?,
                blocks: Pages::new(layout.pass_blocks)?,
                has_sums: false,
                shares: Shares::new(layout.share_words)?,
            }))
        };
        let frames = (0..2 * exchanging.frames).map(|_| Pages::new(exchanging.frame_words).map(Mutex::new));
        let builder = ThreadPoolBuilder::new().num_threads((threads - 1).max(1)).stack_size(STACK_BYTES);
        let builder =
            builder.start_handler(|_| progress::start_watching()).exit_handler(|_| progress::stop_watching());
        Ok(Self {
            pool: builder.thread_name(|index| format!("worker-{index}")).build()?,
            all: (0..threads).map(workspace).collect::<Result<_>>()?,
            poller: Poller::new()?,
            exchanging,
            frames: frames.collect::<Result<_, _>>()?,
            frame_bytes: 4 * exchanging.frame_words,
            pages: Mutex::new(Pages::new(exchanging.all_pages * exchanging.width)?),
            held_totals: Mutex::new(Pages::new(exchanging.held_words)?),
            link_wait: Mutex::default(),
        })
    }

    pub fn threads(&self) -> usize {
        self.all.len()
    }

    /// Notes that the mean thread has waited this long for links.
    pub fn count_link_wait(&self, mean: Duration) {
        *lock(&self.link_wait) += mean;
    }

    /// How long the mean thread has waited for links since the last call.
    pub fn take_link_wait(&self) -> Duration {
        std::mem::take(&mut lock(&self.link_wait))
    }

    /// Each thread's workspace, between runs.
    pub fn each(&self) -> impl Iterator<Item = MutexGuard<'_, Workspace>> {
        self.all.iter().map(lock)
    }

    /// Runs `work` on `threads` threads at once, if there are that many.
    /// An error ends the generation, which stops the other threads too.
    pub fn run(
        &self,
        generation: &Generation,
        threads: usize,
        work: impl Fn(&mut Workspace) -> Result<()> + Sync,
    ) -> Result<()> {
        let work = |worker| _ = work(&mut lock(worker)).inspect_err(|error| generation.fail(error));
        let (others, finished) = (&self.all[1..threads.clamp(1, self.all.len())], &AtomicUsize::new(0));
        self.pool.in_place_scope(|scope| {
            for worker in others {
                scope.spawn(move |_| {
                    work(worker);
                    finished.fetch_add(1, Ordering::Relaxed);
                });
            }
            work(&self.all[0]);
            let began = Instant::now();
            while finished.load(Ordering::Relaxed) < others.len() && began.elapsed() < WAKEFUL {
                std::thread::yield_now();
            }
        });
        progress::note();
        generation.check()
    }

    /// The wrapping sum of so many `terms`, which are made side by side. It needs no generation.
    pub fn add_up(&self, terms: usize, term: impl Fn(usize) -> u64 + Sync) -> u64 {
        let sum = AtomicU64::new(0);
        let add = &|number| _ = sum.fetch_add(term(number), Ordering::Relaxed);
        self.pool.in_place_scope(|scope| {
            (1..terms).for_each(|number| scope.spawn(move |_| add(number)));
            add(0);
        });
        sum.into_inner()
    }

    /// Has half of the threads each `take_in` another's workspace, and so on until only the first is left.
    pub fn reduce(
        &self,
        generation: &Generation,
        take_in: impl Fn(&mut Workspace, &mut Workspace) -> Result<()> + Sync,
    ) -> Result<()> {
        let mut left = self.all.len();
        while left > 1 {
            let kept = left.div_ceil(2);
            self.run(generation, left - kept, |own| take_in(own, &mut lock(&self.all[kept + own.number])))?;
            left = kept;
        }
        Ok(())
    }

    /// Hands `tasks` out to the threads, in order.
    pub fn share<T>(
        &self,
        generation: &Generation,
        tasks: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(&mut Workspace, T) -> Result<()> + Sync,
    ) -> Result<()> {
        let (threads, tasks) = (tasks.len(), Queue::new(tasks));
        self.run(generation, threads, |workspace| tasks.drain(generation, |task| work(workspace, task)))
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
        std::iter::from_fn(|| lock(&self.0).next()).try_for_each(|task| {
            progress::note();
            generation.check().and_then(|()| work(task)).and_then(|()| arithmetic::test_if_due())
        })
    }
}
