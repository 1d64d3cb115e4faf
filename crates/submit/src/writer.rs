//! Writes to the run's folder on a thread of its own, so that a disk that is full or hangs holds nothing up.
//!
//! Only the latest write to each file matters, and one that fails is tried again until it succeeds.

use std::collections::VecDeque;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use stratum_base::lock;
use stratum_base::timeouts::{HEARTBEAT, POLL, STALL_DEADLINE};
use stratum_cluster::process::background;

type Write = Box<dyn Fn() -> Result<()> + Send>;

#[derive(Default)]
struct State {
    waiting: VecDeque<(&'static str, Write)>,
    /// When the write that is under way began.
    began: Option<Instant>,
    /// Why a write has failed, until none is left to do.
    error: Option<String>,
    /// How many have failed.
    failures: u64,
    has_complained: bool,
    is_closed: bool,
}

pub struct Writer {
    state: Arc<Mutex<State>>,
    wake: SyncSender<()>,
}

impl Writer {
    pub fn start() -> Self {
        let (state, (wake, woken)) = (Arc::default(), mpsc::sync_channel(1));
        let shared = Arc::clone(&state);
        background("writer", move || woken.iter().for_each(|()| while write_next(&shared) {}));
        Self { state, wake }
    }

    /// Has `write` done, in place of any that still waits for the same `file`.
    pub fn put(&self, file: &'static str, write: impl Fn() -> Result<()> + Send + 'static) {
        let waiting = &mut lock(&self.state).waiting;
        waiting.retain(|(other, _)| *other != file);
        waiting.push_back((file, Box::new(write)));
        let _ = self.wake.try_send(());
    }

    /// Whether all has been written.
    pub fn is_idle(&self) -> bool {
        let state = lock(&self.state);
        state.waiting.is_empty() && state.began.is_none()
    }

    /// How long the write that is under way has taken.
    pub fn busy_for(&self) -> Duration {
        lock(&self.state).began.map_or(Duration::ZERO, |began| began.elapsed())
    }

    /// Why writes fail, once for each spell in which they do.
    pub fn complaint(&self) -> Option<String> {
        let state = &mut *lock(&self.state);
        let is_new = !std::mem::replace(&mut state.has_complained, state.error.is_some());
        state.error.clone().filter(|_| is_new)
    }

    /// Waits until all has been written, unless a write fails first.
    pub fn flush(&self) -> Result<()> {
        self.flush_within(Duration::MAX)
    }

    fn flush_within(&self, patience: Duration) -> Result<()> {
        let (started, failures) = (Instant::now(), lock(&self.state).failures);
        while !self.is_idle() && started.elapsed() < patience {
            if let State { error: Some(error), failures: now, .. } = &*lock(&self.state)
                && *now > failures
            {
                bail!("{error}");
            }
            std::thread::sleep(POLL / 10);
        }
        Ok(())
    }
}

impl Drop for Writer {
    /// The folder's lock is about to go, and then nothing more may be written.
    fn drop(&mut self) {
        let _ = self.flush_within(STALL_DEADLINE);
        lock(&self.state).is_closed = true;
    }
}

/// Returns whether there was anything to write.
fn write_next(shared: &Mutex<State>) -> bool {
    let mut state = lock(shared);
    let Some((file, write)) = state.waiting.pop_front().filter(|_| !state.is_closed) else {
        state.error = None;
        return false;
    };
    state.began = Some(Instant::now());
    drop(state);
    let outcome = write();
    let mut state = lock(shared);
    state.began = None;
    if let Err(error) = outcome {
        (state.error, state.failures) = (Some(format!("{error:#}")), state.failures + 1);
        if state.waiting.iter().all(|(other, _)| *other != file) {
            state.waiting.push_back((file, write));
        }
        drop(state);
        std::thread::sleep(HEARTBEAT);
    }
    true
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use anyhow::ensure;

    use super::*;

    #[test]
    fn the_latest_write_is_tried_until_the_disk_takes_it() -> Result<()> {
        let (writer, is_full) = (Writer::start(), Arc::new(AtomicBool::new(true)));
        let (written, contents) = mpsc::channel();
        for version in [1, 2] {
            let (is_full, written) = (is_full.clone(), written.clone());
            writer.put("plan", move || {
                ensure!(!is_full.load(Ordering::SeqCst), "no space");
                Ok(written.send(version)?)
            });
            assert!(writer.flush().is_err());
        }
        assert_eq!([writer.complaint(), writer.complaint()], [Some("no space".into()), None]);
        is_full.store(false, Ordering::SeqCst);
        writer.flush()?;
        assert_eq!(Vec::from_iter(contents.try_iter()), [2]);
        Ok(())
    }

    #[test]
    fn nobody_waits_for_a_disk_that_hangs() -> Result<()> {
        let (writer, (release, hung)) = (Writer::start(), mpsc::channel());
        writer.put("plan", move || Ok(hung.recv()?));
        writer.put("job", || Ok(()));
        assert!(!writer.is_idle());
        release.send(())?;
        writer.flush()
    }
}
