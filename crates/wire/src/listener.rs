//! Accepts connections. Handshakes advance side by side without threads, so a slow caller holds up nobody.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use socket2::SockRef;
use stratum_base::lock;
use stratum_base::timeouts::{HANDSHAKE, HEARTBEAT, RECONNECT};

use crate::connection::{Connection, Interest, unless_blocked, wait};
use crate::handshake::Answer;
use crate::{Credentials, Link};

/// The most handshakes under way, which bounds the memory that strangers can take.
const MOST_CALLERS: usize = 64;

/// Every node of a stage calls at the same moment.
const BACKLOG: i32 = 4096;

/// A port that admits only holders of the run's credentials.
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    pub(crate) credentials: Credentials,
    callers: Mutex<VecDeque<Answer>>,
}

impl Listener {
    /// Listens at `address`. Port 0 lets the kernel choose.
    pub fn bind(address: SocketAddr, credentials: Credentials) -> io::Result<Self> {
        let socket = TcpListener::bind(address)?;
        SockRef::from(&socket).listen(BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Self { address: socket.local_addr()?, socket, credentials, callers: Mutex::default() })
    }

    /// Listens on the first free one of `ports`, for sites whose firewall opens only those.
    pub fn bind_within(ip: IpAddr, ports: RangeInclusive<u16>, credentials: Credentials) -> io::Result<Self> {
        for port in ports.clone() {
            match Self::bind((ip, port).into(), credentials.clone()) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                outcome => return outcome,
            }
        }
        let (first, last) = ports.into_inner();
        let message = format!("every port from {first} to {last} on {ip} is taken; allow more ports");
        Err(io::Error::new(ErrorKind::AddrInUse, message))
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Waits up to `timeout` for a link, and returns it with its caller's greeting. It has no timeout yet.
    pub fn accept(&self, timeout: Duration) -> io::Result<Option<(Link, Vec<u8>)>> {
        let started = Instant::now();
        loop {
            if let Some((connection, greeting)) = self.try_accept()? {
                return Ok(Some((Link::new(connection, Duration::MAX), greeting)));
            }
            let Some(left) = timeout.checked_sub(started.elapsed()) else { return Ok(None) };
            self.wait(Vec::new(), left.min(HEARTBEAT))?;
        }
    }

    /// Sleeps for at most `timeout`, until there is work for `try_accept` or one of `interests` is ready.
    pub(crate) fn wait(&self, mut interests: Vec<Interest>, timeout: Duration) -> io::Result<()> {
        let callers = lock(&self.callers);
        interests.extend(callers.iter().map(Answer::interest));
        let has_room = callers.len() < MOST_CALLERS || callers.iter().any(may_be_evicted);
        drop(callers);
        wait(has_room.then_some(&self.socket as &dyn AsFd), &interests, timeout).map(drop)
    }

    /// Advances the handshakes until one is done.
    pub(crate) fn try_accept(&self) -> io::Result<Option<(Connection, Vec<u8>)>> {
        let callers = &mut *lock(&self.callers);
        for _ in 0..callers.len() {
            let Some(mut caller) = callers.pop_front() else { break };
            match unless_blocked(caller.advance()) {
                Ok(Some(())) => return Ok(Some(caller.finish())),
                Ok(None) if caller.began.elapsed() < HANDSHAKE => callers.push_back(caller),
                Ok(None) | Err(_) => {}
            }
        }
        self.admit(callers).map(|()| None)
    }

    /// Takes new connections, but only a few, so that a flood cannot push out a caller before it is heard.
    fn admit(&self, callers: &mut VecDeque<Answer>) -> io::Result<()> {
        for _ in 0..MOST_CALLERS / 8 {
            let evictable = (0..callers.len()).filter(|&place| may_be_evicted(&callers[place]));
            let evicted = match evictable.min_by_key(|&place| callers[place].began) {
                _ if callers.len() < MOST_CALLERS => None,
                None => break,
                oldest => oldest,
            };
            let socket = match self.socket.accept() {
                Ok((socket, _)) => socket,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => return Err(error),
            };
            evicted.and_then(|place| callers.remove(place));
            callers.extend(Answer::start(socket, &self.credentials).ok());
        }
        Ok(())
    }
}

/// Anyone can open a handshake, so doing so holds a place only for a while.
fn may_be_evicted(caller: &Answer) -> bool {
    !caller.has_begun() || caller.began.elapsed() > RECONNECT
}
