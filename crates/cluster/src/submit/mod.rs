//! The submitter: `stratum train` and `stratum predict`.
//!
//! It plans, issues an order, starts the agents if it is to, and tells the user what they report. It decides
//! nothing about saving, so a run on real machines goes on without it.

mod initial;
mod launcher;
mod muster;
mod predict;
mod recall;
mod results;
mod session;
mod train;

use std::sync::atomic::AtomicBool;

use stratum_planner::Prediction;
use stratum_protocol::narrator::Event;

pub use self::muster::check_machines;
pub use self::predict::{Question, predict};
pub use self::train::train;

/// What the user should be told.
#[derive(Debug)]
pub enum News<'a> {
    /// A remark.
    Note(String),
    /// The plan that is about to run.
    Planned(&'a Prediction),
    /// A line of the run's story.
    Story(&'a Event),
}

/// The user's side of a command.
pub struct User<'a> {
    /// Gets the news.
    pub tell: &'a (dyn Fn(News) + Sync),
    /// Set to stop the run, as Ctrl-C does.
    pub stop: &'a AtomicBool,
    /// Set to end the command. Machines that it did not start go on.
    pub leave: &'a AtomicBool,
}

impl User<'_> {
    fn note(&self, text: impl Into<String>) {
        (self.tell)(News::Note(text.into()));
    }

    fn has_interrupted(&self) -> bool {
        [self.stop, self.leave].iter().any(|flag| flag.load(std::sync::atomic::Ordering::Relaxed))
    }
}
