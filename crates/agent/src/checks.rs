//! Reading a copy through, though one of its files may hang on a disk that is otherwise sound.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, mpsc};

use stratum_base::lock;
use stratum_base::progress::OneThread;
use stratum_base::timeouts::HEARTBEAT;
use stratum_cluster::process::background;
use stratum_protocol::Epoch;
use stratum_protocol::agent::{DiskEvent, DiskWork};

/// A read that hangs cannot be taken back, and keeps its thread. With this many of a copy, no other is tried.
const MOST_HUNG: usize = 2;

/// The reads that are under way, each of which holds a clone of its epoch's token.
#[derive(Default)]
pub struct Checks(Mutex<BTreeMap<Epoch, Arc<()>>>);

impl Checks {
    /// The outcome of `check`, or that the copy is unreadable once that has not moved for `patience`.
    ///
    /// Time in which all of the disk `is_late` does not count, since that says nothing of this copy.
    pub fn run(
        &self,
        epoch: Epoch,
        patience: std::time::Duration,
        is_late: impl Fn() -> bool,
        check: impl FnOnce() -> DiskEvent + Send + 'static,
    ) -> DiskEvent {
        let hangs = DiskEvent::Unavailable(DiskWork::Check(epoch), "a read of it hangs".into());
        let token = {
            let mut tokens = lock(&self.0);
            tokens.retain(|_, token| Arc::strong_count(token) > 1);
            tokens.entry(epoch).or_default().clone()
        };
        if Arc::strong_count(&token) > 1 + MOST_HUNG {
            return hangs;
        }
        let ((began, thread), (done, outcome)) = (mpsc::channel(), mpsc::channel());
        background("check", move || {
            let _held = token;
            began.send(OneThread::this()).is_ok() && done.send(check()).is_ok()
        });
        let (mut thread, mut still_beats) = (thread.recv().ok(), 0);
        while HEARTBEAT * still_beats < patience {
            if let Ok(event) = outcome.recv_timeout(HEARTBEAT) {
                return event;
            }
            still_beats = if thread.as_mut().is_some_and(OneThread::has_moved) || is_late() {
                0
            } else {
                still_beats + 1
            };
        }
        hangs
    }
}

#[test]
fn a_check_that_hangs_ends_as_unreadable_and_few_threads_are_left_behind() {
    let (checks, (began, starts), file) = (Checks::default(), mpsc::channel(), Arc::new(Mutex::new(())));
    let _hangs = lock(&file);
    for _ in 0..2 * MOST_HUNG {
        let (began, file) = (began.clone(), file.clone());
        let event = checks.run(
            5,
            HEARTBEAT,
            || false,
            move || {
                drop((began.send(()), lock(&file)));
                DiskEvent::Rotten(5, None)
            },
        );
        assert!(matches!(event, DiskEvent::Unavailable(DiskWork::Check(5), _)));
    }
    assert!(starts.try_iter().count() <= MOST_HUNG);
    assert_eq!(
        checks.run(0, 100 * HEARTBEAT, || false, || DiskEvent::Rotten(0, None)),
        DiskEvent::Rotten(0, None)
    );
}
