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
const LONGEST_RETRY_MILLISECONDS: u32 = 1000;

const SLOWEST_RECOVERY: Duration = Duration::from_secs(600);

/// Makes a socket that is not yet connected, or a listener's connections, start unpaced.
pub(crate) fn start_without(socket: &Socket) {
    let _ = socket.set_tcp_congestion(b"reno");
}

/// Connects, unpaced.
pub(crate) fn connect(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    start_without(&socket);
    socket.connect_timeout(&address.into(), timeout)?;
    let socket = socket.into();
    retry_often(&socket);
    Ok(socket)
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
/// A cut of 15 seconds then breaks it.
pub(crate) fn retry_often(socket: &TcpStream) {
    if leaves_the_host(socket) {
        set(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, LONGEST_RETRY_MILLISECONDS);
    }
}

/// Keeps a connection's wait from doubling for its first six losses in a row. The kernel does that only once the
/// connection has left slow start, which under BBR a quiet one never does.
pub(crate) fn insist(socket: &TcpStream) {
    go_without(socket);
    set(socket, libc::IPPROTO_TCP, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
}

/// Limits what a connection sends, repeats included, until its congestion control is changed.
pub(crate) fn limit(socket: &TcpStream, bytes_per_second: Option<f64>) {
    let rate = bytes_per_second.map_or(u32::MAX, |rate| rate as u32);
    set(socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, rate);
}

/// The kernel breaks a connection that retries often once it has spent 15 s on making up for a loss, whatever headway
/// it makes. A slow one needs longer. But the same option limits the wait for a peer that does not read.
pub(crate) fn bear_with(socket: &TcpStream, is_sending_slowly: bool) {
    let _ = SockRef::from(socket).set_tcp_user_timeout(is_sending_slowly.then_some(SLOWEST_RECOVERY));
}

fn set(socket: &TcpStream, level: libc::c_int, option: libc::c_int, value: u32) {
    let (place, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel reads `length` bytes.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, place, length) };
}

/// Takes BBR from a connection that has it, and returns whether it did.
pub(crate) fn go_without(socket: &TcpStream) -> bool {
    let socket = SockRef::from(socket);
    let is_paced = socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"));
    is_paced.then(|| start_without(&socket)).is_some()
}

pub(crate) fn leaves_the_host(socket: &TcpStream) -> bool {
    let ends = socket.local_addr().ok().zip(socket.peer_addr().ok());
    ends.is_some_and(|(here, there)| here.ip() != there.ip() && !there.ip().is_loopback())
}
