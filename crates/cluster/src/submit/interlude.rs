//! `recompute_every`: a run lends its machines to a recomputation, and its log goes on meanwhile.

use anyhow::{Context, Result, ensure};
use stratum_base::timeouts::RECONNECT;
use stratum_graph::Dataset;
use stratum_protocol::monitor::{Event, Monitor};
use stratum_protocol::{Goal, Record};

use super::News;
use super::recompute::{Recomputed, another_plan};
use super::session::Session;
use super::train::{failure, log_processes, logged};
use crate::assignment::Assignment;
use crate::events::Log;

/// A run that is under way.
pub struct Interlude<'r, 'a> {
    pub session: &'r mut Session<'a>,
    pub log: &'r mut Log,
}

impl Interlude<'_, '_> {
    /// Pauses the run, and trains the epoch that is due again. Whatever comes of it, `original` is left addressed to the
    /// machines that last trained, to be issued anew.
    pub fn recompute(mut self, original: &mut Assignment, dataset: &Dataset) -> Result<Recomputed> {
        original.readdress(&self.session.placement());
        // Planning may take minutes, in which the run trains on and its stalls are told.
        let used = [original.clone()];
        let other = std::thread::scope(|scope| {
            let planning = scope.spawn(|| another_plan(&used, dataset));
            while !planning.is_finished() {
                self.pump()?;
            }
            planning.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        let placement = self.session.placement();
        original.readdress(&placement);
        ensure!(placement == used[0].spec.machines, "a machine was replaced");
        let (other, record) = (other?, self.pause(original)?);
        let Self { session, log } = self;
        session.recompute(original, dataset, &record, other, |session, other| {
            session.issue(other, log.state().told)?;
            let mut this = Interlude { session, log };
            while !this.pump()? {
                this.session.heed_user()?;
                ensure!(this.session.monitor.iter().all(|it| it.overdue().is_empty()), "a machine is lost");
            }
            Ok(())
        })
    }

    /// Stops training, and returns the epoch to check. Short epochs have run on by then, and if they have pushed the one
    /// that is due off the disks, it is the latest.
    fn pause(&mut self, original: &Assignment) -> Result<Record> {
        let mut rest = original.clone();
        rest.spec.goal = Goal::Rest;
        self.session.issue(rest, self.log.state().told)?;
        // A run at rest tells of no stall, so this must not last.
        let deadline = self.session.clock.now() + RECONNECT;
        while self.session.clock.now() < deadline
            && !self.session.monitor.as_ref().is_some_and(Monitor::is_over)
        {
            self.pump()?;
        }
        let records =
            self.session.monitor.as_ref().map(Monitor::commit_log).context("nothing is followed")?;
        let latest = records.latest().context("no epoch is saved")?;
        let due =
            records.covering(latest.epoch - latest.epoch % original.subject.job.training.recompute_every);
        Ok(due.filter(|due| due.epoch > 0 && latest.keeps(due.first_epoch() - 1)).unwrap_or(latest).clone())
    }

    /// Logs what has happened, and returns whether the machines have finished. That is not the run's end.
    fn pump(&mut self) -> Result<bool> {
        let events = self.session.pump()?;
        log_processes(self.session, self.log);
        let mut has_finished = false;
        for event in events {
            match event {
                Event::Finished(_) => has_finished = true,
                Event::Failed(stall) => return Err(failure(stall)),
                _ => {
                    self.log.add(&logged(&event));
                    (self.session.user.tell)(News::Event(&event));
                }
            }
        }
        // Lines that a full disk refuses wait their turn.
        let _ = self.log.flush();
        Ok(has_finished)
    }
}
