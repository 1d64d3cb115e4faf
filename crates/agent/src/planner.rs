//! The planner's process, which the elected agent runs while no machine hears `stratum train`.
//!
//! It is a process of its own, under a cap, because a planner that is denied memory ends.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use stratum_base::timeouts::{SILENCE, STALL_DEADLINE};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::process::{CAP_BYTES, Output, Process, be_nice, itself};
use stratum_job::Ports;
use stratum_protocol::{AssignmentId, Time};

use crate::Input;
use crate::context::AgentContext;

/// The one line on a planner's stdin.
#[derive(Serialize, Deserialize)]
pub struct Briefing {
    /// The run's credentials.
    pub credentials: PathBuf,
    /// Where its agent listens.
    pub agent: SocketAddr,
    /// The ports that it may listen on.
    pub ports: Option<Ports>,
}

/// A line on its stdout.
#[derive(Serialize, Deserialize)]
pub struct Proposal {
    /// The assignment that is to be replaced.
    pub replaces: AssignmentId,
    /// What is to replace it.
    pub assignment: Assignment,
    /// Why.
    pub reason: String,
}

pub(crate) struct PlannerProcess {
    inputs: Sender<Input>,
    niceness: i32,
    running: Option<Process>,
    /// How many have been started, when the next may be, and the wait after one that fails.
    serial: u64,
    not_before: Time,
    backoff: Duration,
    /// Since when the coordinator has called for the nodes to move under the plan that they have.
    move_due_since: Option<Time>,
}

impl PlannerProcess {
    pub fn new(inputs: Sender<Input>, niceness: i32) -> Self {
        let (not_before, backoff) = (Time::ZERO, STALL_DEADLINE);
        Self { inputs, niceness, running: None, serial: 0, not_before, backoff, move_due_since: None }
    }

    /// Whether a move under the old plan, if one `is_due`, is to wait for a proposal.
    ///
    /// The planner waits for a lost machine as long as the coordinator does, but learns of the loss later.
    pub fn goes_first(&mut self, now: Time, is_due: bool) -> bool {
        self.move_due_since = is_due.then(|| self.move_due_since.unwrap_or(now));
        self.running.is_some() && self.move_due_since.is_some_and(|since| now < since + SILENCE)
    }

    /// Starts the process if it `is_wanted`, and ends it unless it `may_stay`.
    pub fn keep(&mut self, now: Time, context: &AgentContext, is_wanted: bool, may_stay: bool) -> Result<()> {
        if !may_stay {
            self.running = None;
        } else if is_wanted && self.running.is_none() && now >= self.not_before {
            (self.serial, self.not_before) = (self.serial + 1, now + self.backoff);
            let (inputs, serial, mut command) = (self.inputs.clone(), self.serial, itself());
            be_nice(command.arg("planner"), self.niceness);
            let cap_bytes = CAP_BYTES.min(stratum_planner::available_memory_bytes() / 2);
            let on_output = move |output| drop(inputs.send(Input::Planner(serial, output)));
            let process =
                Process::spawn(command, Some(cap_bytes), on_output).context("cannot start the planner")?;
            let (credentials, ports) = (context.credentials.dir().into(), context.options.ports.clone());
            self.running.insert(process).tell(&Briefing {
                credentials,
                agent: context.contact.address,
                ports,
            });
        }
        Ok(())
    }

    /// Takes in the output of the planner with this serial number. Fails if that has ended.
    pub fn take(&mut self, serial: u64, output: Output) -> Result<Option<Proposal>> {
        match output {
            _ if serial != self.serial || self.running.is_none() => Ok(None),
            Output::Line(line) => Ok(Some(serde_json::from_str(&line)?)),
            Output::Exit(exit) => {
                (self.running, self.backoff) =
                    (None, if exit.killed { self.backoff } else { 2 * self.backoff });
                bail!("the planner {}. The run keeps its plan", exit.how)
            }
        }
    }
}
