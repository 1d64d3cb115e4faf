//! What a [`Replanner`](crate::replan::Replanner) must be told of a run, whoever follows it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use stratum_base::Room;
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::Usage;
use stratum_protocol::monitor::Monitor;
use stratum_protocol::{Epoch, Heartbeat, Machine};

use crate::session::Session;

pub trait Watched {
    /// What is being followed.
    fn assignment(&self) -> Arc<Assignment>;

    /// The machine that fills each slot now.
    fn placement(&self) -> Vec<Machine>;

    /// Those that are due to be replaced, while there is no spare.
    fn overdue(&self) -> &[Machine];

    /// Those that are silent, have a failing disk or have had notice, while there is no spare.
    fn without_successor(&self) -> &[Machine];

    /// Those that keep freezing or dying, and cost more than their work is worth, while there is no spare.
    fn burdens(&self) -> &[Machine];

    /// The latest saved epoch.
    fn saved(&self) -> Epoch;

    /// How long a stall is waited out.
    fn patience(&self) -> Duration;

    /// The fewest slots that a new plan may have.
    fn least_machines(&self) -> usize;

    /// The machines that can be heard, in order.
    fn heard(&self) -> Vec<&Machine>;

    fn heartbeat_of(&self, machine: &Machine) -> Option<&Heartbeat>;

    fn address_of(&self, machine: &Machine) -> Option<SocketAddr>;

    /// What a machine had free when it last had no nodes.
    fn room_of(&self, machine: &Machine) -> Option<Room> {
        self.heartbeat_of(machine)?.room
    }

    /// The latest epoch of each of the assignment's nodes that has finished one.
    fn usage(&self) -> Vec<&Usage>;

    /// Tells the user why the run keeps its plan.
    fn complain(&self, complaint: String);

    /// The assignment, addressed to the machines that fill its slots now.
    fn as_placed(&self) -> Assignment {
        let mut assignment = Assignment::clone(&self.assignment());
        assignment.readdress(&self.placement(), |machine| self.room_of(machine));
        assignment
    }
}

impl Watched for Session<'_> {
    fn assignment(&self) -> Arc<Assignment> {
        self.assignment()
    }

    fn placement(&self) -> Vec<Machine> {
        self.placement()
    }

    fn overdue(&self) -> &[Machine] {
        self.monitor.as_ref().map_or(&[], Monitor::overdue)
    }

    fn without_successor(&self) -> &[Machine] {
        self.monitor.as_ref().map_or(&[], Monitor::without_successor)
    }

    fn burdens(&self) -> &[Machine] {
        self.monitor.as_ref().map_or(&[], Monitor::burdens)
    }

    fn saved(&self) -> Epoch {
        self.told().epoch
    }

    fn patience(&self) -> Duration {
        self.assignment()
            .spec
            .patience(self.monitor.as_ref().map_or(&Default::default(), Monitor::commit_log))
    }

    fn least_machines(&self) -> usize {
        0
    }

    fn heard(&self) -> Vec<&Machine> {
        self.statuses.keys().collect()
    }

    fn address_of(&self, machine: &Machine) -> Option<SocketAddr> {
        self.address_of(machine).ok()
    }

    fn heartbeat_of(&self, machine: &Machine) -> Option<&Heartbeat> {
        Some(&self.statuses.get(machine)?.heartbeat)
    }

    fn usage(&self) -> Vec<&Usage> {
        self.usage().into_iter().map(|(_, usage)| usage).collect()
    }

    fn complain(&self, complaint: String) {
        self.user.note(complaint);
    }
}
