//! Choosing ports without racing other runs on the same host.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};

use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use stratum_job::Ports;

use super::address::any_like;

/// The kernel gives these to no outgoing connection, so one that a machine had is still free when it comes back.
const QUIET_PORTS: std::ops::Range<u16> = 20_000..32_000;

/// How a machine is reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Interface {
    /// The address that others dial.
    pub ip: IpAddr,
    /// The ports that it may use, if not all.
    pub ports: Option<Ports>,
}

/// A port that is bound but not listened on.
///
/// The kernel gives it only to a listener of the same user that asks with `SO_REUSEPORT`, as [`Reserved::borrow`] does.
/// So a child can be told its port in advance, and its successor gets the same.
#[derive(Debug)]
pub struct Reserved {
    /// What others dial.
    pub address: SocketAddr,
    /// What the listener binds.
    pub bind: SocketAddr,
    socket: Socket,
    /// Keeps two processes from reclaiming the port, which binding alone would let them.
    _lock: UdpSocket,
}

impl Reserved {
    /// The port for this process alone.
    pub fn take(self) -> io::Result<TcpListener> {
        self.socket.set_reuse_port(false)?;
        self.socket.set_reuse_address(true)?;
        self.socket.listen(1)?;
        Ok(self.socket.into())
    }

    /// Listens at `bind`, which another process has reserved.
    pub fn borrow(bind: SocketAddr) -> io::Result<TcpListener> {
        let socket = socket_for(bind)?;
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(true)?;
        socket.bind(&bind.into())?;
        socket.listen(1)?;
        Ok(socket.into())
    }
}

impl Interface {
    /// What to listen on: loopback only for a local run, and else every address, as NAT and tunnels need.
    pub fn bind_ip(&self) -> IpAddr {
        if self.ip.is_loopback() { self.ip } else { any_like(self.ip) }
    }

    /// Listens on `port`, or with none, on a free one.
    pub fn listen(&self, port: Option<u16>) -> io::Result<TcpListener> {
        let Some(port) = port else { return self.reserve()?.take() };
        let bind = SocketAddr::new(self.bind_ip(), port);
        let socket = socket_for(bind)?;
        socket.set_reuse_address(true)?;
        socket.bind(&bind.into())?;
        socket.listen(1)?;
        Ok(socket.into())
    }

    /// Reserves a free port. In a range it is the highest, since nodes take theirs from the lowest up.
    pub fn reserve(&self) -> io::Result<Reserved> {
        let Some(Ports(range)) = &self.ports else {
            let mut quiet = (0..100).map(|_| self.reserve_port(fastrand::u16(QUIET_PORTS), false));
            return quiet.find(Result::is_ok).unwrap_or_else(|| self.reserve_port(0, false));
        };
        range.clone().rev().find_map(|port| self.reserve_port(port, false).ok()).ok_or_else(|| {
            let message =
                format!("every port from {} to {} is taken; allow more", range.start(), range.end());
            io::Error::new(ErrorKind::AddrInUse, message)
        })
    }

    /// Reserves a port that this machine had before, though closed connections may still linger on it.
    pub fn reclaim(&self, port: u16) -> io::Result<Reserved> {
        match &self.ports {
            Some(Ports(range)) if !range.contains(&port) => Err(ErrorKind::AddrNotAvailable.into()),
            _ => self.reserve_port(port, true),
        }
    }

    fn reserve_port(&self, port: u16, is_ours: bool) -> io::Result<Reserved> {
        let wanted = SocketAddr::new(self.bind_ip(), port);
        let socket = socket_for(wanted)?;
        socket.set_reuse_address(is_ours)?;
        socket.bind(&wanted.into())?;
        socket.set_reuse_address(false)?;
        socket.set_reuse_port(true)?;
        let bind = socket.local_addr()?.as_socket().ok_or(ErrorKind::AddrNotAvailable)?;
        if is_ours {
            // Linux remembers that the port was bound for sharing, and lets anyone in, until somebody has listened.
            drop(Reserved::borrow(bind));
        }
        Ok(Reserved {
            address: SocketAddr::new(self.ip, bind.port()),
            bind,
            socket,
            _lock: UdpSocket::bind(bind)?,
        })
    }
}

/// One for IPv6 takes calls in IPv4 too, whatever the host's `bindv6only` says.
fn socket_for(bind: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(bind), Type::STREAM, None)?;
    if bind.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_reserved_port_goes_to_the_listener_that_names_it_and_to_no_other_reservation() -> io::Result<()> {
        let interface = Interface { ip: Ipv4Addr::LOCALHOST.into(), ports: None };
        let reserved = interface.reserve()?;
        assert!(interface.reserve_port(reserved.bind.port(), false).is_err());
        assert!(interface.reclaim(reserved.bind.port()).is_err());
        (0..2).try_for_each(|_| Reserved::borrow(reserved.bind).map(drop))
    }

    #[test]
    fn nobody_else_can_bind_a_reclaimed_port() -> io::Result<()> {
        let interface = Interface { ip: Ipv4Addr::LOCALHOST.into(), ports: None };
        let bind = interface.reserve()?.bind;
        let _reclaimed = interface.reclaim(bind.port())?;
        let stranger = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        stranger.set_reuse_address(true)?;
        assert!(stranger.bind(&bind.into()).is_err());
        Reserved::borrow(bind).map(drop)
    }

    #[test]
    fn nobody_else_can_listen_on_a_reserved_port() -> io::Result<()> {
        let interface = Interface { ip: Ipv4Addr::LOCALHOST.into(), ports: None };
        let reserved = interface.reserve()?;
        let bind = reserved.bind;
        assert!(TcpListener::bind(bind).is_err());
        drop(Reserved::borrow(bind)?);
        assert!(TcpListener::bind(bind).is_err());
        let _listener = reserved.take()?;
        assert!(TcpListener::bind(bind).is_err() && Reserved::borrow(bind).is_err());
        Ok(())
    }
}
