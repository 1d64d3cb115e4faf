//! Calls the agents that a run in trouble does not hear. One that takes calls is frozen or behind a bad network, and not gone.

use std::collections::BTreeMap;

use socket2::Socket;
use stratum_base::timeouts::RECONNECT;
use stratum_protocol::monitor::Monitor;
use stratum_protocol::{Machine, Time};

use super::Roster;
use super::port_watch::{MOST_AT_ONCE, call};

/// What is known of each missed agent's port.
#[derive(Default)]
pub struct AgentWatch(BTreeMap<Machine, Port>);

#[derive(Default)]
struct Port {
    called_at: Option<Time>,
    call: Option<Socket>,
    has_answered: bool,
}

impl AgentWatch {
    /// Tells the `monitor` which of the machines that it misses take calls. It never blocks.
    pub fn serve(&mut self, now: Time, monitor: &mut Monitor, roster: &Roster) {
        let (mut missed, others): (Vec<_>, Vec<_>) =
            roster.contacts().iter().partition(|(machine, _)| monitor.misses(machine));
        self.0.retain(|machine, _| monitor.misses(machine));
        let is_due = |port: &Port| port.called_at.is_none_or(|at| now >= at + RECONNECT);
        for port in self.0.values_mut() {
            if port.call.take_if(|call| call.peer_addr().is_ok()).is_some() {
                port.has_answered = true;
            } else if is_due(port) && port.call.take().is_some() {
                port.has_answered = false;
            }
        }
        let room = MOST_AT_ONCE - self.0.values().filter(|port| port.call.is_some()).count();
        missed.retain(|(machine, _)| self.0.get(machine).is_none_or(is_due));
        missed.sort_by_key(|(machine, _)| self.0.get(machine).and_then(|it| it.called_at));
        for (machine, contact) in missed.into_iter().take(room) {
            // Another machine may have taken a lost one's address.
            let is_own = others.iter().all(|(_, it)| it.address != contact.address);
            let port = self.0.entry(machine.clone()).or_default();
            (port.called_at, port.call) = (Some(now), is_own.then(|| call(contact.address).ok()).flatten());
            port.has_answered &= port.call.is_some();
        }
        monitor.on_listening(self.0.iter().filter(|it| it.1.has_answered).map(|it| it.0.clone()).collect());
    }
}
