//! The submitter: `stratum train`, `predict` and `verify --recompute`. `stratum reference` is here too.
//!
//! It plans, issues an assignment, starts the agents if it is to, and tells the user what they report. It decides
//! nothing about saving, so a run on real machines goes on without it.

mod backup;
mod bequest;
mod checks;
mod counting;
mod cut_off;
mod elected;
mod give_back;
mod given;
mod ids;
mod initial;
mod losses;
mod machines;
mod names;
mod new_graph;
mod newcomers;
mod partners;
mod parts;
mod pass;
mod places;
mod predict;
mod probe;
pub mod questions;
mod rebalance;
mod recall;
mod recompute;
mod replan;
mod restore;
mod results;
pub mod sampled;
mod sbatch;
mod scout;
mod session;
mod solo;
mod split;
mod standstill;
mod train;
mod unattended;
mod watched;
mod writer;

use std::sync::atomic::AtomicBool;

use stratum_graph::Dataset;
use stratum_planner::Prediction;
use stratum_protocol::monitor::Event;

pub use self::elected::plan_for_agent;
pub use self::machines::check_machines;
pub use self::partners::{Inquiry, Wanted, Whose};
pub use self::parts::export_parts;
pub use self::predict::{Question, open_dataset, predict};
pub use self::recompute::recompute;
pub use self::solo::train_alone;
pub use self::train::{OldSplit, Recovery, train};
pub use self::unattended::collect;

/// What the user should be told.
#[derive(Debug)]
pub enum News<'a> {
    /// A remark.
    Note(String),
    /// The plan that is about to run.
    Planned(&'a Prediction),
    /// The sampled steps have got further.
    Sampled(stratum_cluster::events::SampledSteps),
    /// So many of so many questions about partners have been answered.
    Searched(usize, usize),
    /// `recompute_every` has trained an epoch again, which took so long.
    Checked(stratum_protocol::Epoch, std::time::Duration),
    /// Something that has happened to the run.
    Event(&'a Event),
}

/// The user's side of a command.
pub struct User<'a> {
    /// Gets the news. It must not wait for the terminal, as its caller is the one that hears the agents.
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

    /// As [`stratum_base::warn`], without waiting for the terminal.
    fn warn(&self, text: impl std::fmt::Display) {
        self.note(format!("warning: {text}"));
    }

    /// Refuses a dataset that is not what its fingerprint says, or not what the command has `seen` there.
    ///
    /// Damage is only told of if `machines_have_tiles`, since they may never ask for the damaged part.
    fn check_dataset(
        &self,
        location: &str,
        seen: &Dataset,
        job: Option<&stratum_job::Job>,
        machines_have_tiles: bool,
    ) -> anyhow::Result<Option<stratum_supply::Genuine>> {
        let (began, told) = (std::time::Instant::now(), std::sync::Once::new());
        let go_on = || {
            if began.elapsed() > stratum_base::timeouts::SILENCE {
                told.call_once(|| {
                    self.note(format!("Reading {location} through once, to check its fingerprint"))
                });
            }
            anyhow::ensure!(!self.has_interrupted(), "interrupted while the dataset was being checked");
            Ok(())
        };
        let checked = match job.filter(|job| job.cluster.launcher != stratum_job::Launcher::Local) {
            // Emulated machines read the folder in place, and between them all of it.
            None => stratum_supply::check_genuine(location, &go_on),
            Some(job) => stratum_supply::check_for_fetching(location, counting::need_to_plan(job), &go_on),
        };
        let Some(damage) = checked.as_ref().err().filter(|it| it.is::<stratum_base::Corrupt>()) else {
            let checked = checked?;
            // The copy of a bucket is replaced only if it was bad. A folder may have been imported again.
            if checked.meta != *seen.meta() || (stratum_base::is_url(location) && !checked.covers(seen)) {
                stratum_base::bad_input!(
                    "the dataset at {location} has changed while it was being checked; try again"
                );
            }
            return Ok(Some(checked));
        };
        let text = format!("the dataset at {location} is damaged: {damage:#}; import or copy it again");
        if !machines_have_tiles {
            stratum_base::bad_input!("{text}");
        }
        self.warn(text);
        Ok(None)
    }

    /// Opens a dataset. An interrupt ends the download of a remote one.
    fn open(&self, location: &str, need: stratum_supply::Need) -> anyhow::Result<Dataset> {
        stratum_supply::open_while(location, need, &|| self.go_on())
    }

    /// The same, for one that need not be there.
    fn try_open(&self, location: &str, need: stratum_supply::Need) -> anyhow::Result<Option<Dataset>> {
        self.open(location, need).map(Some).or_else(|_| self.go_on().map(|()| None))
    }

    fn go_on(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.has_interrupted(), "interrupted while the dataset was being opened");
        Ok(())
    }

    fn has_interrupted(&self) -> bool {
        [self.stop, self.leave].iter().any(|flag| flag.load(std::sync::atomic::Ordering::Relaxed))
    }
}
