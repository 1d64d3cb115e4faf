//! Where a node's time goes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Instant, SystemTime};

use stratum_base::Stage;

use crate::control::Span;

/// The most spans in one report, so that a trace cannot outgrow the node's budget.
const MOST_SPANS: usize = 10_000;

/// Totals that have not been handed on, and the spans themselves if they are wanted.
pub(crate) struct Timeline {
    traced: bool,
    seconds: RefCell<BTreeMap<&'static str, f64>>,
    spans: RefCell<Vec<Span>>,
}

/// Records a span when dropped.
pub(crate) struct Timer<'a> {
    timeline: &'a Timeline,
    name: &'static str,
    batch: u64,
    neighbour: Option<Stage>,
    began: Instant,
}

impl Timeline {
    pub fn new(traced: bool) -> Self {
        Self { traced, seconds: RefCell::default(), spans: RefCell::default() }
    }

    pub fn time(&self, name: &'static str, batch: u64) -> Timer<'_> {
        Timer { timeline: self, name, batch, neighbour: None, began: Instant::now() }
    }

    /// Times something that is done with another stage, if there is one.
    pub fn time_with(&self, name: &'static str, batch: u64, neighbour: Option<Stage>) -> Option<Timer<'_>> {
        neighbour.map(|_| Timer { timeline: self, name, batch, neighbour, began: Instant::now() })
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
        *self.timeline.seconds.borrow_mut().entry(self.name).or_default() += duration.as_secs_f64();
        if self.timeline.traced && spans.len() < MOST_SPANS {
            let start = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(duration);
            let [start_us, duration_us] = [start, duration].map(|time| time.as_micros() as u64);
            let Self { name, batch, neighbour, .. } = *self;
            spans.push(Span { name: name.into(), batch, neighbour, start_us, duration_us });
        }
    }
}
