//! The one thread that dials, answers and sends heartbeats for all of a node's channels.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use socket2::{SockRef, Socket, TcpKeepalive};
use stratum_base::timeouts::{HEARTBEAT, POLL, RECONNECT};
use stratum_base::{NodeId, lock};

use crate::channel::{JUMBO_BYTES, Mark};
use crate::connection::{Connection, unless_blocked};
use crate::handshake::Dial;
use crate::{Channel, Credentials, Listener};

/// The most that waits to be sent on one connection. With more, a node's connections drift far apart on a slow
/// network, and no chunk of an exchange can be finished until the last has caught up (journal/all-to-all.md).
const UNSENT_BYTES: u32 = 128 << 10;

/// What a sender says. All nodes hold the same credentials, so only `to` keeps a call from being led to another.
#[derive(Serialize, Deserialize)]
struct Greeting {
    generation: u64,
    from: NodeId,
    to: NodeId,
    /// Counts the sender's dials, from 1.
    dial: u64,
    /// Where in the stream this connection starts.
    offset: u64,
}

/// Opens node `me`'s `channels`, and keeps them open until all are closed. Their peers do the same, for the same
/// `generation`.
pub fn keep_connected(
    listener: &Listener,
    generation: u64,
    me: NodeId,
    channels: &[Arc<Channel>],
) -> io::Result<()> {
    let dialer =
        |channel| Dialer { channel, generation, me, dial: None, dials: 0, not_before: Instant::now() };
    let mut dialers = Vec::from_iter(channels.iter().map(|channel| dialer(&**channel)));
    let mut next_heartbeat = Instant::now();
    // On a starved machine a round of handshakes takes long, and must not make the other connections look cut.
    let mut send_heartbeats_if_due = || {
        if Instant::now() >= next_heartbeat {
            next_heartbeat = Instant::now() + HEARTBEAT;
            channels.iter().for_each(|channel| lock(&channel.receiver).beat());
        }
        next_heartbeat.saturating_duration_since(Instant::now())
    };
    while !channels.iter().all(|channel| channel.is_closed()) {
        while let Some((connection, greeting)) = listener.try_accept()? {
            if let Ok(greeting) = serde_json::from_slice::<Greeting>(&greeting)
                && (greeting.generation, greeting.to) == (generation, me)
                && let Some(channel) = channels.iter().find(|channel| channel.peer == greeting.from)
            {
                let mut receiver = lock(&channel.receiver);
                receiver.most_mark_bytes = if channel.pads_marks { JUMBO_BYTES } else { size_of::<Mark>() };
                receiver.adopt(connection, greeting.dial, greeting.offset);
            }
            send_heartbeats_if_due();
        }
        let (mut interests, mut timeout) = (Vec::new(), HEARTBEAT);
        let joining = channels.iter().filter(|it| !it.has_joined()).map(|it| it.wave).min();
        for dialer in &mut dialers {
            timeout = timeout.min(send_heartbeats_if_due());
            if dialer.dials == 0 && joining.is_some_and(|wave| wave < dialer.channel.wave) {
                timeout = timeout.min(POLL);
                continue;
            }
            lock(&dialer.channel.sender).listen();
            dialer.advance(&listener.credentials);
            let mut sender = lock(&dialer.channel.sender);
            // What is left is sent when the socket has room.
            let _ = sender.flush();
            interests.extend(sender.interest().into_iter().chain(dialer.dial.as_ref().map(Dial::interest)));
            if dialer.dial.is_none() && (sender.needs_a_connection() || sender.has_hung_up()) {
                timeout = timeout.min(POLL);
            }
        }
        listener.wait(interests, timeout)?;
    }
    Ok(())
}

/// Gets a channel's sender a new connection whenever it needs one. The old one stays in use until then.
struct Dialer<'a> {
    channel: &'a Channel,
    generation: u64,
    me: NodeId,
    dial: Option<Dial>,
    dials: u64,
    not_before: Instant,
}

impl Dialer<'_> {
    fn advance(&mut self, credentials: &Credentials) {
        if self.try_advance(credentials).is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused) {
            lock(&self.channel.sender).refused();
        }
    }

    fn try_advance(&mut self, credentials: &Credentials) -> io::Result<()> {
        let Channel { peer, address, tls, sender, .. } = self.channel;
        let mut dial = match self.dial.take() {
            _ if lock(sender).has_hung_up() => return Ok(()),
            Some(dial) => dial,
            None if Instant::now() < self.not_before || !lock(sender).needs_a_connection() => return Ok(()),
            None => {
                (self.dials, self.not_before) = (self.dials + 1, Instant::now() + HEARTBEAT);
                lock(sender).begin();
                Dial::start(*address, credentials, |socket| configure(socket, *address))?
            }
        };
        if unless_blocked(dial.advance())?.is_none() {
            self.dial = Some(dial);
            return Ok(());
        }
        lock(sender).resume(|offset| {
            let greeting =
                Greeting { generation: self.generation, from: self.me, to: *peer, dial: self.dials, offset };
            dial.greet(&serde_json::to_vec(&greeting)?, *tls)
        })
    }
}

/// Has the kernel give up a dial that the other machine does not acknowledge, before its retries grow far apart.
/// A peer that is only frozen or busy still acknowledges, and is waited for.
fn configure(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(RECONNECT / 2).with_interval(RECONNECT / 2))?;
    socket.set_tcp_user_timeout(Some(RECONNECT))?;
    if is_this_host(address.ip()) {
        // Where BBR is the default it paces even loopback, at a third of its speed (journal/wire.md).
        let _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)
}

/// From now on the heartbeats judge the connection, and a receiver may leave it unread for as long as it likes.
pub(crate) fn stop_timing(connection: &Connection) {
    let socket = SockRef::from(connection.socket());
    // If this fails, the connection breaks some day and is dialled again.
    let _ = socket.set_keepalive(false).and_then(|()| socket.set_tcp_user_timeout(None));
}

/// Whether traffic to an address stays within this computer.
pub fn is_this_host(ip: IpAddr) -> bool {
    std::net::UdpSocket::bind((ip, 0)).is_ok()
}
