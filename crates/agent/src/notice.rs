//! How long a notice lasts. The supervisor alone decides that, and tells each of its agents what is left.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use stratum_base::timeouts::{HAND_OVER, HEARTBEAT, SILENCE};
use stratum_cluster::process::background;
use stratum_cluster::slurm;
use stratum_protocol::Time;

use crate::Options;

/// The line by which an agent passes its own SIGTERM on to its supervisor.
pub(crate) const SIGNALLED: &str = "SIGTERM";

/// The two ways to be told to end.
#[derive(Clone, Copy, Debug)]
pub struct Ending<'a> {
    /// Hand the checkpoints over first.
    pub notice: &'a AtomicBool,
    /// End at once.
    pub stop: &'a AtomicBool,
}

impl Ending<'_> {
    pub(crate) fn has_notice(self) -> bool {
        self.notice.load(Ordering::Relaxed)
    }

    pub(crate) fn must_stop(self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }
}

/// Passes on each line of stdin that is a number of seconds, from another thread.
pub(crate) fn read_spans(deliver: impl Fn(Duration) + Send + 'static) {
    let span = |line: String| Duration::try_from_secs_f64(line.parse().ok()?).ok();
    background("stdin", move || {
        std::io::stdin().lines().map_while(Result::ok).filter_map(span).for_each(deliver)
    });
}

/// Tells a supervisor when to end: at once if told to, or when a notice runs out.
pub(crate) struct Term<'a> {
    options: &'a Options,
    ending: Ending<'a>,
    /// Notices that a launcher gives together with their length.
    given: Receiver<Duration>,
    /// When the agent must have gone, once there is a notice.
    deadline: Option<Time>,
}

impl<'a> Term<'a> {
    pub fn new(options: &'a Options, ending: Ending<'a>) -> Self {
        let (sender, given) = mpsc::channel();
        if options.notice_on_stdin {
            read_spans(move |length| _ = sender.send(length));
        }
        Self { options, ending, given, deadline: None }
    }

    /// The supervisor or its agent has had SIGTERM.
    pub fn on_signal(&mut self, now: Time) {
        if self.deadline.is_none() {
            let from_slurm = || slurm::time_left(&self.options.run_folder()?);
            self.begin(now, self.options.notice.or_else(from_slurm));
        }
    }

    fn begin(&mut self, now: Time, length: Option<Duration>) {
        self.deadline.get_or_insert(now + length.map_or(HAND_OVER, |it| it - SILENCE.min(it / 2)));
    }

    /// The time that the agent has left, if there is a notice.
    pub fn left(&mut self, now: Time) -> Option<Duration> {
        if let Ok(length) = self.given.try_recv() {
            self.begin(now, Some(length));
        } else if self.ending.has_notice() {
            self.on_signal(now);
        }
        Some(self.deadline?.saturating_sub(now))
    }

    pub fn is_over(&self, now: Time) -> bool {
        self.ending.must_stop() || self.deadline.is_some_and(|deadline| now >= deadline + 2 * HEARTBEAT)
    }
}

#[test]
fn a_notice_lasts_as_long_as_its_giver_says_and_is_not_begun_again() {
    let (options, unset, seconds) = (Options::default(), AtomicBool::new(false), Duration::from_secs);
    let (sender, given) = mpsc::channel();
    let mut term = Term { given, ..Term::new(&options, Ending { notice: &unset, stop: &unset }) };
    assert_eq!(term.left(seconds(0)), None);
    sender.send(seconds(150)).expect("the term listens");
    assert_eq!(term.left(seconds(10)), Some(seconds(145)));
    term.on_signal(seconds(20));
    assert_eq!(term.left(seconds(55)), Some(seconds(100)));
    assert!(!term.is_over(seconds(155)) && term.is_over(seconds(156)));
}
