//! Frees a connection that the kernel goes on pacing for a crowd that has gone.
//!
//! After heavy losses BBR takes a link to be policed, and holds the rate of that time for about a hundred packets. At
//! 120 kbit/s that is ten seconds, in which work moves and no epoch is saved (journal/bugs/pause-after-a-crowded-link.md).

use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use socket2::SockRef;
use stratum_base::timeouts::HEARTBEAT;

/// With less than this between its packets, a connection is free within a second by itself.
const SLOW_PACKET: Duration = Duration::from_millis(10);

pub(crate) struct Pacing {
    checked_at: Instant,
}

impl Pacing {
    pub fn new() -> Self {
        Self { checked_at: Instant::now() }
    }

    /// Starts the socket's congestion control afresh if its packets are further apart than any queue explains.
    pub fn check(&mut self, socket: &TcpStream) {
        if self.checked_at.elapsed() < HEARTBEAT {
            return;
        }
        self.checked_at = Instant::now();
        let info = tcp_info(socket);
        let between_packets = Duration::from_micros(
            (1_000_000 * u64::from(info.tcpi_snd_mss)).checked_div(info.tcpi_pacing_rate).unwrap_or(0),
        );
        if between_packets > SLOW_PACKET.max(2 * Duration::from_micros(info.tcpi_rtt.into())) {
            let socket = SockRef::from(socket);
            // The kernel ignores a change to the one that it has. If this fails, the connection is only slow.
            let _ = socket.tcp_congestion().and_then(|own| {
                socket.set_tcp_congestion(b"reno")?;
                socket.set_tcp_congestion(&own)
            });
        }
    }
}

/// What the kernel knows of a connection. What it does not tell is zero.
pub(crate) fn tcp_info(socket: &TcpStream) -> libc::tcp_info {
    let mut bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it is made of integers, and the kernel writes at most so many bytes.
    unsafe {
        let (mut info, socket) = (std::mem::zeroed::<libc::tcp_info>(), socket.as_raw_fd());
        libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut bytes);
        info
    }
}
