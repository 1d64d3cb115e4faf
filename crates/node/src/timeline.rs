//! Where a node's time goes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use stratum_base::Stage;
use stratum_control::Span;

/// The most spans in one report, so that a trace cannot outgrow the node's budget.
const MOST_SPANS: usize = 10_000;

/// Totals that have not been handed on, and the spans themselves if they are wanted.
pub(crate) struct Timeline {
    traced: bool,
    seconds: RefCell<BTreeMap<&'static str, f64>>,
    spans: RefCell<Vec<Span>>,
    /// All that has ever been added to the totals.
    counted: Cell<Duration>,
}

/// Records a span when dropped. Its total leaves out the spans within it, so that totals add up.
pub(crate) struct Timer<'a> {
    timeline: &'a Timeline,
    name: &'static str,
    batch: u64,
    neighbour: Option<Stage>,
    began: Instant,
    counted_before: Duration,
}

impl Timeline {
    pub fn new(traced: bool) -> Self {
        Self { traced, seconds: RefCell::default(), spans: RefCell::default(), counted: Cell::default() }
    }

    pub fn time(&self, name: &'static str, batch: u64) -> Timer<'_> {
        Timer {
            timeline: self,
            name,
            batch,
            neighbour: None,
            began: Instant::now(),
            counted_before: self.counted.get(),
        }
    }

    /// Books what the mean thread has lately waited for a `link` or the `disk`, as one span that ends now.
    pub fn add_wait(&self, name: &'static str, wait: Duration, batch: u64) {
        if !wait.is_zero() {
            let mut timer = self.time(name, batch);
            timer.began -= wait;
        }
    }

    /// Times something that is done with another stage, if there is one.
    pub fn time_with(&self, name: &'static str, batch: u64, neighbour: Option<Stage>) -> Option<Timer<'_>> {
        let mut timer = neighbour.map(|_| self.time(name, batch))?;
        timer.neighbour = neighbour;
        Some(timer)
    }

    /// The time spent on these kinds of span that has not been handed on.
    pub fn seconds_on(&self, names: &[&str]) -> f64 {
        names.iter().filter_map(|name| self.seconds.borrow().get(name).copied()).sum()
    }

    /// Adds to `totals` the time spent since the last call.
    pub fn move_seconds(&self, totals: &mut BTreeMap<String, f64>) {
        for (name, seconds) in self.seconds.take() {
            *totals.entry(name.into()).or_default() += seconds;
        }
    }

    pub fn take_spans(&self) -> Vec<Span> {
        self.spans.take()
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let (duration, mut spans) = (self.began.elapsed(), self.timeline.spans.borrow_mut());
        let within = self.timeline.counted.replace(self.counted_before + duration) - self.counted_before;
        *self.timeline.seconds.borrow_mut().entry(self.name).or_default() +=
            duration.saturating_sub(within).as_secs_f64();
        if self.timeline.traced && spans.len() < MOST_SPANS {
            let start = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(duration);
            let [start_us, duration_us] = [start, duration].map(|time| time.as_micros() as u64);
            let Self { name, batch, neighbour, .. } = *self;
            spans.push(Span { name: name.into(), batch, neighbour, start_us, duration_us });
        }
    }
}
