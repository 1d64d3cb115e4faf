//! How the kernel paces a connection. Only speed depends on any of this.
//!
//! Where BBR is the default it paces even loopback, and costs a third of its speed (journal/wire.md). A
//! connection that ever had it goes on setting timers. So all start with Reno, the one algorithm that needs
//! no privilege, and those that leave the host change to the default.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};

/// The most that waits to leave the host on one connection. With more, a node's connections drift far apart
/// on a slow link, and no round can be finished until the last has caught up (journal/all-to-all.md).
const UNSENT_BYTES: u32 = 128 << 10;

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
    let (here, there) = (socket.local_addr()?, socket.peer_addr()?);
    if here.ip() == there.ip() || there.ip().is_loopback() {
        return Ok(());
    }
    SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    let fresh = Socket::new(Domain::for_address(here), Type::STREAM, None)?;
    SockRef::from(socket).set_tcp_congestion(&fresh.tcp_congestion()?)
}
