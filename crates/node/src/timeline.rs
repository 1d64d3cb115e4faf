//! Where a node's time goes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Instant, SystemTime};

use stratum_base::Stage;

use crate::control::Span;

/// The most spans in one report, so that a trace cannot outgrow the node's budget.
const MOST_SPANS: usize = 10_000;

/// Totals since the last report, and the spans themselves if they are wanted.
pub(crate) struct Timeline {
    traced: bool,
    recorded: RefCell<(BTreeMap<String, f64>, Vec<Span>)>,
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
        Self { traced, recorded: RefCell::default() }
    }

    pub fn time(&self, name: &'static str, batch: u64) -> Timer<'_> {
        Timer { timeline: self, name, batch, neighbour: None, began: Instant::now() }
    }

    /// Times something that is done with another stage, if there is one.
    pub fn time_with(&self, name: &'static str, batch: u64, neighbour: Option<Stage>) -> Option<Timer<'_>> {
        neighbour.map(|_| Timer { timeline: self, name, batch, neighbour, began: Instant::now() })
    }

    pub fn take(&self) -> (BTreeMap<String, f64>, Vec<Span>) {
        self.recorded.take()
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let (duration, (seconds, spans)) = (self.began.elapsed(), &mut *self.timeline.recorded.borrow_mut());
        *seconds.entry(self.name.into()).or_default() += duration.as_secs_f64();
        if self.timeline.traced && spans.len() < MOST_SPANS {
            let start = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(duration);
            let [start_us, duration_us] = [start, duration].map(|time| time.as_micros() as u64);
            let Self { name, batch, neighbour, .. } = *self;
            spans.push(Span { name: name.into(), batch, neighbour, start_us, duration_us });
        }
    }
}
