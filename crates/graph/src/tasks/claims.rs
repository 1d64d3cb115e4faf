//! Which process runs which task of a shared step.
//!
//! A claim is an empty file `TASK.TURN`. Whoever has nothing to do, and has seen a claim stand for too long, claims the
//! next turn. So no clocks are compared and nobody is declared dead: at worst a task is done twice.
//!
//! Claims that meet are slow in a bucket. So tasks are dealt round a [`Ring`] of the processes. Each begins with its own,
//! and reaches further back along the ring the longer the step lasts.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::{DONE, Sharing, Store};

/// A first claim is respected for this long, or for three of this process's longest tasks. Each later one gets twice
/// the time of the last.
const PATIENCE: Duration = Duration::from_secs(5);
/// After so many claims have failed, the list of them is out of date.
const MOST_MISSES: usize = 4;
/// A worker lists the claims no more often, and each time reaches twice as far.
const LIST_EVERY: Duration = Duration::from_millis(500);
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);
const READ_RING_EVERY: Duration = Duration::from_secs(3);
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(250)];

/// A process's place among all that have ever joined. Where they disagree on that, they lose only time.
pub(super) struct Ring {
    folder: String,
    name: String,
    rank: usize,
    size: usize,
    /// Its own share, and those of the processes before it that were last found absent.
    shares: usize,
    read_at: Option<Instant>,
}

impl Ring {
    pub fn new(attempt: &str) -> Self {
        let (folder, name) = (format!("{attempt}/workers"), format!("w{:x}", RandomState::new().hash_one(0)));
        Self { folder, name, rank: 0, size: 1, shares: 1, read_at: None }
    }

    fn refresh(&mut self, store: &dyn Store) -> Result<()> {
        if self.read_at.is_none() {
            store.claim(&format!("{}/{}", self.folder, self.name))?;
        }
        if is_time(&mut self.read_at, READ_RING_EVERY) {
            let others = Vec::from_iter(store.list(&self.folder)?.into_iter().filter(|it| *it != self.name));
            (self.rank, self.size) = (others.iter().filter(|it| **it < self.name).count(), others.len() + 1);
        }
        Ok(())
    }

    /// How far back the process is that a task was dealt to.
    fn distance(&self, task: usize) -> usize {
        (self.rank + self.size - task % self.size) % self.size
    }
}

fn is_time(last: &mut Option<Instant>, every: Duration) -> bool {
    last.is_none_or(|then| then.elapsed() >= every).then(|| *last = Some(Instant::now())).is_some()
}

pub(super) struct Claims<'a> {
    store: &'a dyn Store,
    folder: &'a str,
    ring: &'a mut Ring,
    sharing: Sharing,
    count: usize,
    /// How many tasks are known to be done.
    pub finished: usize,
    /// Its own tasks that are under way. Until they end, it cannot tell whether another's takes too long.
    running: usize,
    /// The tasks and turns that were to be had at the last listing.
    open: Vec<(usize, u32)>,
    /// When each turn was first seen to be the next.
    seen: HashMap<(usize, u32), Instant>,
    patience: Duration,
    /// When the step began here, and how many shares this process took on then.
    began: (Instant, usize),
    listed: Option<Instant>,
    looked_up: Option<Instant>,
    last_busy: Instant,
}

impl<'a> Claims<'a> {
    pub fn new(
        store: &'a dyn Store,
        folder: &'a str,
        count: usize,
        ring: &'a mut Ring,
        sharing: Sharing,
    ) -> Self {
        let ((finished, running, open, seen, listed, looked_up), now) = (Default::default(), Instant::now());
        let began = (now, ring.shares);
        if count >= ring.size {
            ring.shares = 1;
        }
        let (patience, last_busy) = (PATIENCE, now);
        Self {
            store,
            folder,
            ring,
            sharing,
            count,
            finished,
            running,
            open,
            seen,
            patience,
            began,
            listed,
            looked_up,
            last_busy,
        }
    }

    /// Claims a task, if one is to be had now. Once all are done, there is one more with the number `count`.
    pub fn next(&mut self) -> Result<Option<usize>> {
        for is_retry in [false, true] {
            if is_retry && is_time(&mut self.listed, LIST_EVERY) {
                self.list()?;
            }
            for (task, turn) in std::iter::from_fn(|| self.open.pop()).take(MOST_MISSES) {
                if self.store.claim(&format!("{}/{task}.{turn}", self.folder))? {
                    // One that is there claims the first of its tasks at once.
                    if task < self.ring.size.min(self.count) {
                        self.ring.shares = self.ring.shares.max(self.ring.distance(task) + 1);
                    }
                    self.running += 1;
                    return Ok(Some(task));
                }
            }
            self.open.clear();
        }
        Ok(None)
    }

    pub fn took(&mut self, time: Duration) {
        self.running -= 1;
        self.finished = self.count.min(self.finished + 1);
        (self.patience, self.last_busy) = (self.patience.max(3 * time), Instant::now());
    }

    /// How long to wait before asking again. The leader then lists in any case, as it is to close the step.
    pub fn pause(&mut self) -> Duration {
        self.listed.take_if(|_| self.sharing == Sharing::Leader);
        (self.last_busy.elapsed() / 4).clamp(PAUSES[0], PAUSES[1])
    }

    /// Whether it is time to see if the step is still wanted.
    pub fn is_time_to_look_up(&mut self) -> bool {
        is_time(&mut self.looked_up, LOOK_UP_EVERY)
    }

    fn list(&mut self) -> Result<()> {
        self.ring.refresh(self.store)?;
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
        let reach = self.began.1 << (self.began.0.elapsed().as_millis() / LIST_EVERY.as_millis()).min(16);
        let is_due = |&(task, turn): &(usize, u32)| {
            let mut waited = || self.seen.entry((task, turn)).or_insert_with(Instant::now).elapsed();
            match turn {
                0 if task == self.count => self.sharing == Sharing::Leader || waited() >= LIST_EVERY / 2,
                0 => self.ring.distance(task) < reach,
                _ => waited() > self.patience * (1 << (turn - 1).min(6)) && self.running == 0,
            }
        };
        self.open = wanted.map(|task| (task, turns[task])).filter(is_due).collect();
        // Another's tasks are taken from the end that it comes to last.
        self.open.sort_by_key(|&(task, _)| match self.ring.distance(task) {
            0 => Reverse((0, task)),
            distance => Reverse((distance, !task)),
        });
        Ok(())
    }
}

#[test]
fn each_process_begins_with_its_own_tasks_and_soon_has_those_of_an_absent_one() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let store = super::FolderStore::new(folder.path(), Sharing::Leader);
    let mut rings = [(); 3].map(|()| Ring::new("attempt"));
    rings.iter_mut().try_for_each(|ring| ring.refresh(&store).map(|()| ring.read_at = None))?;
    rings.sort_by(|a, b| a.name.cmp(&b.name));
    let take = |ring: &mut Ring, step: &str, age: Duration, most: usize| {
        let mut claims = Claims::new(&store, step, 6, ring, Sharing::Worker);
        claims.began.0 -= age;
        Result::<Vec<_>>::from_iter(std::iter::from_fn(|| claims.next().transpose()).take(most))
    };
    assert_eq!(take(&mut rings[0], "first", Duration::ZERO, 2)?, [0, 3]);
    assert_eq!(take(&mut rings[2], "first", LIST_EVERY, 6)?, [2, 5, 4, 1]);
    assert_eq!(take(&mut rings[2], "second", Duration::ZERO, 4)?, [2, 5, 4, 1]);
    Ok(())
}

#[test]
fn a_process_repeats_no_task_while_its_own_takes_as_long() -> Result<()> {
    let (folder, ring) = (tempfile::tempdir()?, &mut Ring::new("attempt"));
    let store = super::FolderStore::new(folder.path(), Sharing::Leader);
    store.claim("step/1.0")?;
    let mut claims = Claims::new(&store, "step", 2, ring, Sharing::Leader);
    assert_eq!(claims.next()?, Some(0));
    claims.patience = Duration::ZERO;
    claims.pause();
    assert_eq!(claims.next()?, None);
    store.put("step/0", b"")?;
    claims.took(Duration::ZERO);
    claims.pause();
    assert_eq!(claims.next()?, Some(1));
    Ok(())
}
