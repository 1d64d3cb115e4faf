//! Keeps an agent from training on from a disk that the run may have left behind.
//!
//! Ray can move all machines back onto hosts where they once trained. Their old assignments and members of etcd agree
//! with each other, as after a blackout. So the launcher leaves a file, and while that is there the agent answers commands,
//! but takes no part in etcd to train. It does once a command with the run's log has said how far the run had got.

use std::path::PathBuf;

use stratum_cluster::net::Follow;
use stratum_cluster::process::background;
use stratum_protocol::{AssignmentId, Goal, Phase, RunState};

pub struct Hold {
    /// The launcher's file, until it is removed.
    file: Option<PathBuf>,
    has_heard_log: bool,
}

impl Hold {
    pub fn new(file: Option<PathBuf>) -> Self {
        Self { file: file.filter(|it| !matches!(it.try_exists(), Ok(false))), has_heard_log: false }
    }

    pub fn forbids(&self, goal: Goal) -> bool {
        self.file.is_some() && !self.has_heard_log && matches!(goal, Goal::Train(_))
    }

    /// Takes in a command's word to an agent that has this `assignment`, and returns whether that ends the hold.
    pub fn hear(&mut self, follow: &Follow, assignment: AssignmentId) -> bool {
        let ends =
            self.file.is_some() && !self.has_heard_log && follow.has_log && follow.assignment == assignment;
        self.has_heard_log |= ends;
        ends
    }

    /// The command's word is only in memory, so the next agent is held too until the `run` has got going.
    pub fn lift(&mut self, run: Option<&RunState>) {
        let is_going =
            |run: &RunState| !run.is_pass && matches!(run.phase, Phase::Running { .. } | Phase::Finished);
        if let Some(file) = self.file.take_if(|_| self.has_heard_log && run.is_some_and(is_going)) {
            // A file that stays only has a later agent wait for a command.
            background("hold", move || std::fs::remove_file(file).is_ok());
        }
    }
}
