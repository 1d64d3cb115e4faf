//! Which process runs which task of a shared step.
//!
//! A claim is an empty file `TASK.TURN`. Whoever has nothing to do, and has seen a claim stand for too long, claims the
//! next turn. So no clocks are compared and nobody is declared dead: at worst a task is done twice.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::{DONE, Store};

/// A first claim is respected for this long, or for three of this process's longest tasks. Each later one gets twice
/// the time of the last.
const PATIENCE: Duration = Duration::from_secs(5);
/// After so many claims have failed, the list of them is out of date.
const MOST_MISSES: usize = 4;
/// An idle process lists no more often. Whoever ends the last task sees that at once, and the others need only [`DONE`].
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_secs(1)];

pub(super) struct Claims<'a> {
    store: &'a dyn Store,
    folder: &'a str,
    count: usize,
    /// How many tasks are known to be done.
    pub finished: usize,
    /// The tasks and turns that were to be had at the last listing.
    open: Vec<(usize, u32)>,
    /// When each turn was first seen to be the next.
    seen: HashMap<(usize, u32), Instant>,
    patience: Duration,
    looked_up: Option<Instant>,
    last_busy: Instant,
    /// When a listing had nothing, unless a task has ended here since.
    idle_since: Option<Instant>,
}

impl<'a> Claims<'a> {
    pub fn new(store: &'a dyn Store, folder: &'a str, count: usize) -> Self {
        let (finished, open, seen, looked_up) = Default::default();
        Self {
            store,
            folder,
            count,
            finished,
            open,
            seen,
            looked_up,
            patience: PATIENCE,
            last_busy: Instant::now(),
            idle_since: None,
        }
    }

    /// Claims a task, if one is to be had now. Once all are done, there is one more with the number `count`.
    pub fn next(&mut self) -> Result<Option<usize>> {
        for is_retry in [false, true] {
            if is_retry && self.idle_since.is_none_or(|then| then.elapsed() > LOOK_UP_EVERY) {
                self.list()?;
                self.idle_since = self.open.is_empty().then(Instant::now);
            }
            for (task, turn) in std::iter::from_fn(|| self.open.pop()).take(MOST_MISSES) {
                if self.store.claim(&format!("{}/{task}.{turn}", self.folder))? {
                    return Ok(Some(task));
                }
            }
        }
        Ok(None)
    }

    pub fn took(&mut self, time: Duration) {
        self.idle_since = None;
        self.finished = self.count.min(self.finished + 1);
        (self.patience, self.last_busy) = (self.patience.max(3 * time), Instant::now());
    }

    /// How long to wait before asking again.
    pub fn pause(&self) -> Duration {
        (self.last_busy.elapsed() / 4).clamp(PAUSES[0], PAUSES[1])
    }

    /// Whether it is time to see if the step is still wanted.
    pub fn is_time_to_look_up(&mut self) -> bool {
        let is_time = self.looked_up.is_none_or(|then| then.elapsed() > LOOK_UP_EVERY);
        if is_time {
            self.looked_up = Some(Instant::now());
        }
        is_time
    }

    fn list(&mut self) -> Result<()> {
        let (mut turns, mut is_done) = (vec![0; self.count + 1], vec![false; self.count + 1]);
        for name in self.store.list(self.folder)? {
            let (task, turn) = name.split_once('.').unwrap_or((&name, ""));
            match (task.parse::<usize>().ok().filter(|&task| task <= self.count), turn.parse::<u8>()) {
                (Some(task), Ok(turn)) => turns[task] = turns[task].max(u32::from(turn) + 1),
                (Some(task), Err(_)) => is_done[task] = true,
                (None, _) => is_done[self.count] |= name == DONE,
            }
        }
        self.finished = is_done[..self.count].iter().filter(|&&it| it).count();
        let wanted =
            (0..self.count + usize::from(self.finished == self.count)).filter(|&task| !is_done[task]);
        let is_due = |&(task, turn): &(usize, u32)| {
            let mut waited = || self.seen.entry((task, turn)).or_insert_with(Instant::now).elapsed();
            turn == 0 || waited() > self.patience * (1 << (turn - 1).min(6))
        };
        self.open = wanted.map(|task| (task, turns[task])).filter(is_due).collect();
        // Each process takes them in an order of its own, so that few reach for the same.
        let order = RandomState::new();
        self.open.sort_by_cached_key(|it| order.hash_one(it));
        Ok(())
    }
}
