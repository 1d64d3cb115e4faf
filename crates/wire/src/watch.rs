//! Tells a cut link from a slow peer by asking the kernel.
//!
//! A peer's kernel acknowledges packets however busy, blocked or frozen its process is. So a link is silent only
//! when the network or the machine has failed, and no timeout has to guess how long an epoch may take.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

/// Checks on a [`Link`](crate::Link) from another thread, without keeping it open.
#[derive(Clone, Debug)]
pub struct Watch(Weak<TcpStream>);

impl Watch {
    pub(crate) fn new(socket: &Arc<TcpStream>) -> Self {
        Self(Arc::downgrade(socket))
    }

    /// Has the kernel probe an idle connection, so that an end that only waits also notices a cut.
    pub(crate) fn keep_probing(socket: &TcpStream) -> io::Result<()> {
        let probing =
            TcpKeepalive::new().with_time(Duration::from_secs(3)).with_interval(Duration::from_secs(1));
        SockRef::from(socket).set_tcp_keepalive(&probing.with_retries(120))
    }

    /// Closes the link, so that any thread in `send` or `recv` returns with an error.
    pub fn close(&self) {
        if let Some(socket) = self.0.upgrade() {
            // This fails only if the connection is closed already.
            let _ = socket.shutdown(Shutdown::Both);
        }
    }

    /// How long the other machine has acknowledged nothing, if an acknowledgement is overdue, and else zero.
    ///
    /// One lost packet on an idle link can show as 3 seconds, so take no less than 5 as a cut.
    pub fn silent_for(&self) -> Duration {
        match self.0.upgrade().and_then(|socket| tcp_info(&socket)) {
            // A single probe may just be in flight.
            Some(info) if info.tcpi_retransmits > 0 || info.tcpi_probes > 1 => {
                Duration::from_millis(info.tcpi_last_ack_recv.into())
            }
            _ => Duration::ZERO,
        }
    }
}

/// A bare connection to a listener that has yet to answer. It waits in the kernel's queue, and can be watched there.
#[derive(Debug)]
pub struct Tripwire(Arc<TcpStream>);

impl Tripwire {
    /// Fails unless the other machine's kernel takes the connection in time, as it does however busy the process is.
    pub fn lay(address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let socket = TcpStream::connect_timeout(&address, timeout)?;
        Watch::keep_probing(&socket)?;
        Ok(Self(Arc::new(socket)))
    }

    /// A handle that shows silence if the way there is cut later on.
    pub fn watch(&self) -> Watch {
        Watch::new(&self.0)
    }
}

fn tcp_info(socket: &TcpStream) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is plain integers, for which zeros are valid, and the kernel writes at most `length` bytes.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) == 0)
            .then_some(info)
    }
}
