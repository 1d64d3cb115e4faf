//! Calls the nodes' ports while a run is in trouble, as a third party.
//!
//! The two ends of a silent link cannot tell whether it is a firewall or whose, and nobody calls a node whose peers are lost. What
//! is found here only decides whom a stall names. It never makes one, since the nodes need not be open to this host.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use stratum_base::timeouts::{LATE, RECONNECT};
use stratum_protocol::monitor::Monitor;
use stratum_protocol::{Heartbeat, Machine, NodesState, Part, Time};

use super::Status;

pub(super) const MOST_AT_ONCE: usize = 128;

/// A node that does not run leaves its callers in the kernel's queue, which may hold as few as 128.
const MOST_LEFT_WAITING: u32 = 100;

/// What is known of each node's port.
#[derive(Default)]
pub struct PortWatch(BTreeMap<SocketAddr, Port>);

#[derive(Default)]
struct Port {
    called_at: Option<Time>,
    call: Option<Socket>,
    /// Whether it has ever answered. If not, its silence says nothing.
    is_open_to_us: bool,
    unanswered_since: Option<Time>,
    left_waiting: u32,
}

impl PortWatch {
    /// Calls each port when it is new, and again and again while anything is late.
    pub fn serve_submitter(
        &mut self,
        now: Time,
        monitor: &mut Monitor,
        statuses: &BTreeMap<Machine, Status>,
    ) {
        let placed = || monitor.placement().iter().filter_map(|it| Some(&statuses.get(it)?.heartbeat));
        let is_troubled =
            monitor.is_troubled() || placed().flat_map(|it| &it.silences).any(|(_, length)| *length >= LATE);
        let ports = placed().flat_map(|it| it.addresses.iter().map(move |&(_, address)| (address, it)));
        self.serve(now, ports, |port| is_troubled && port.is_open_to_us);
        let known = self.0.iter().filter(|(_, port)| port.is_open_to_us);
        monitor.on_calls(known.filter_map(|(&at, port)| Some((at, port.unanswered_since?))).collect());
    }

    /// Calls a machine's nodes that are late for others of its own, and returns since when they have not answered.
    pub fn serve_agent(&mut self, now: Time, own: &Heartbeat) -> BTreeMap<SocketAddr, Time> {
        let late = own.addresses.iter().filter(|&&(node, at)| own.silence_of(&Part::Link(node, at)) >= LATE);
        self.serve(now, late.map(|&(_, address)| (address, own)), |_| true);
        self.0.iter().filter_map(|(&at, port)| Some((at, port.unanswered_since?))).collect()
    }

    /// Calls those `ports` that are new or `is_suspect`. Each comes with its machine's heartbeat. It never blocks.
    fn serve<'a>(
        &mut self,
        now: Time,
        ports: impl Iterator<Item = (SocketAddr, &'a Heartbeat)>,
        is_suspect: impl Fn(&Port) -> bool,
    ) {
        let mut before = std::mem::take(&mut self.0);
        let mut room = MOST_AT_ONCE.saturating_sub(before.values().filter(|it| it.call.is_some()).count());
        for (address, heartbeat) in ports {
            let port = self.0.entry(address).or_insert(before.remove(&address).unwrap_or_default());
            if port.call.take_if(|call| call.peer_addr().is_ok()).is_some() {
                (port.is_open_to_us, port.unanswered_since) = (true, None);
                port.left_waiting += 1;
            }
            if heartbeat.nodes == NodesState::Running {
                port.left_waiting = 0;
            }
            if port.called_at.is_some_and(|at| now < at + RECONNECT) {
                continue;
            }
            port.call = None;
            let is_wanted = port.called_at.is_none() || is_suspect(port);
            if !is_wanted || port.left_waiting >= MOST_LEFT_WAITING {
                port.unanswered_since = None;
            } else if room > 0 {
                (port.called_at, port.call, room) = (Some(now), call(address).ok(), room - 1);
                // A call that this host cannot make says nothing of the other.
                port.unanswered_since = port.call.as_ref().map(|_| port.unanswered_since.unwrap_or(now));
            }
        }
    }
}

/// Begins a connection on which nothing is ever sent. The kernel answers it, however busy the node is.
pub(super) fn call(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_linger(Some(Duration::ZERO))?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}
