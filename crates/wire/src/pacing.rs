//! How the kernel paces a connection, and how soon it tries again. No result depends on any of this.
//!
//! Where BBR is the default it paces even loopback, and costs a third of its speed (journal/wire.md). A
//! connection that ever had it goes on setting timers. So all start with Reno, the one algorithm that needs
//! no privilege, and those that leave the host change to the default.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};

/// The most that waits to leave the host on one connection. With more, a node's connections drift far apart
/// on a slow link, and no round can be finished until the last has caught up (journal/all-to-all.md).
const UNSENT_BYTES: u32 = 128 << 10;

/// Linux has this option since 6.15, and `libc` has no name for it yet.
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// The least that the kernel allows.
const LONGEST_RETRY_MILLISECONDS: libc::c_int = 1000;

/// Makes a socket that is not yet connected, or a listener's connections, start unpaced.
pub(crate) fn start_without(socket: &Socket) {
    let _ = socket.set_tcp_congestion(b"reno");
}

/// Connects, unpaced.
pub(crate) fn connect(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    start_without(&socket);
    socket.connect_timeout(&address.into(), timeout)?;
    Ok(socket.into())
}

/// Gives a connection to another host a short queue, and the algorithm that this host's administrator chose.
pub(crate) fn suit_to_the_network(socket: &TcpStream) -> io::Result<()> {
    if !leaves_the_host(socket) {
        return Ok(());
    }
    SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    let fresh = Socket::new(Domain::for_address(socket.local_addr()?), Type::STREAM, None)?;
    SockRef::from(socket).set_tcp_congestion(&fresh.tcp_congestion()?)
}

/// Has a connection to another host send a lost packet again every second, where the kernel can. Left alone it
/// doubles its wait each time, so that five losses in a row look like a cut, and a cut outlasts its healing.
pub(crate) fn retry_often(socket: &TcpStream) {
    if leaves_the_host(socket) {
        let (value, length) = (LONGEST_RETRY_MILLISECONDS, size_of::<libc::c_int>() as libc::socklen_t);
        let place = (&raw const value).cast();
        // SAFETY: the socket is open, and the kernel reads `length` bytes.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, place, length) };
    }
}

/// Takes BBR from a connection that has it, and returns whether it did.
pub(crate) fn go_without(socket: &TcpStream) -> bool {
    let socket = SockRef::from(socket);
    let is_paced = socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"));
    is_paced.then(|| start_without(&socket)).is_some()
}

fn leaves_the_host(socket: &TcpStream) -> bool {
    let ends = socket.local_addr().ok().zip(socket.peer_addr().ok());
    ends.is_some_and(|(here, there)| here.ip() != there.ip() && !there.ip().is_loopback())
}
