//! Calls the agents that a stalled run does not hear. One that takes calls is frozen or behind a bad network, and not gone.

use std::collections::BTreeMap;

use socket2::Socket;
use stratum_base::timeouts::RECONNECT;
use stratum_protocol::monitor::Monitor;
use stratum_protocol::{Machine, Time};

use super::port_watch::{MOST_AT_ONCE, call};
use super::{Roster, Status};

/// What is known of each silent agent's port.
#[derive(Default)]
pub struct AgentWatch {
    ports: BTreeMap<Machine, Port>,
    due: Time,
}

#[derive(Default)]
struct Port {
    called_at: Option<Time>,
    call: Option<Socket>,
    has_answered: bool,
}

impl AgentWatch {
    /// Tells the `monitor` which machines of the `roster` take calls, of those that have no `statuses`. It never blocks.
    pub fn serve(
        &mut self,
        now: Time,
        monitor: &mut Monitor,
        roster: &Roster,
        statuses: &BTreeMap<Machine, Status>,
    ) {
        let is_stalled = monitor.told().stalled;
        self.ports.retain(|machine, _| is_stalled && !statuses.contains_key(machine));
        for port in self.ports.values_mut() {
            port.has_answered |= port.call.take_if(|call| call.peer_addr().is_ok()).is_some();
        }
        if is_stalled && now >= self.due {
            self.due = now + RECONNECT;
            self.call_some(now, roster, statuses);
        }
        monitor
            .on_listening(self.ports.iter().filter(|it| it.1.has_answered).map(|it| it.0.clone()).collect());
    }

    fn call_some(&mut self, now: Time, roster: &Roster, statuses: &BTreeMap<Machine, Status>) {
        for port in self.ports.values_mut() {
            port.has_answered &= port.call.take().is_none();
        }
        let (heard, mut silent): (Vec<_>, Vec<_>) =
            roster.contacts().iter().partition(|(machine, _)| statuses.contains_key(machine));
        // Another machine may have taken a lost one's address.
        let is_taken = |address| heard.iter().any(|(_, it)| it.address == address);
        silent.sort_by_key(|(machine, _)| self.ports.get(machine).and_then(|it| it.called_at));
        for (machine, contact) in silent.into_iter().take(MOST_AT_ONCE) {
            let port = self.ports.entry(machine.clone()).or_default();
            port.call = (!is_taken(contact.address)).then(|| call(contact.address).ok()).flatten();
            (port.called_at, port.has_answered) = (Some(now), port.has_answered && port.call.is_some());
        }
    }
}
