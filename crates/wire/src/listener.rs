//! Accepts links. Handshakes advance side by side without threads, so a slow caller holds up nobody.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use socket2::SockRef;
use stratum_base::lock;

use crate::handshake::{HELLO_BYTES, Handshake};
use crate::{Link, Security, pacing, tls};

/// Beyond this many unfinished handshakes, the oldest caller that may be a stranger makes room.
const MOST_CALLERS: usize = 128;

/// Generous, since a caller on a saturated machine is no stranger.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

/// Anyone can repeat a recorded hello, so it vouches for its caller only this long.
const HELLO_CREDIT: Duration = Duration::from_secs(3);

/// Every node of a stage calls at the same moment.
const BACKLOG: i32 = 4096;

/// A port that admits only holders of the run's credentials.
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    security: Security,
    callers: Mutex<VecDeque<Caller>>,
}

impl Listener {
    /// Listens at `address`. Port 0 lets the kernel choose.
    pub fn bind(address: SocketAddr, security: Security) -> io::Result<Self> {
        let socket = TcpListener::bind(address)?;
        pacing::start_without(&SockRef::from(&socket));
        SockRef::from(&socket).listen(BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Self { address: socket.local_addr()?, socket, security, callers: Mutex::default() })
    }

    /// Listens on the first free one of `ports`, for sites whose firewall opens only those.
    pub fn bind_within(ip: IpAddr, ports: RangeInclusive<u16>, security: Security) -> io::Result<Self> {
        for port in ports.clone() {
            match Self::bind((ip, port).into(), security.clone()) {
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

    /// Waits up to `timeout` for a link, and returns it with its caller's greeting.
    pub fn accept(&self, timeout: Duration) -> io::Result<Option<(Link, Vec<u8>)>> {
        let started = Instant::now();
        let callers = &mut *lock(&self.callers);
        loop {
            self.wait(callers, timeout.saturating_sub(started.elapsed()).min(Duration::from_secs(1)))?;
            for _ in 0..callers.len() {
                let Some(mut caller) = callers.pop_front() else { break };
                match caller.advance(&self.security) {
                    Ok(()) => {
                        if let Ok(accepted) = caller.into_link() {
                            return Ok(Some(accepted));
                        }
                    }
                    Err(_) if caller.is_late() || callers.iter().any(|other| caller.echoes(other)) => {}
                    Err(error) if error.kind() == ErrorKind::WouldBlock => callers.push_back(caller),
                    Err(_) => {}
                }
            }
            self.admit(callers)?;
            if started.elapsed() >= timeout {
                return Ok(None);
            }
        }
    }

    /// Sleeps until there may be something to do.
    fn wait(&self, callers: &VecDeque<Caller>, timeout: Duration) -> io::Result<()> {
        let mut sockets: Vec<_> =
            callers.iter().map(|caller| PollFd::new(&caller.socket, PollFlags::IN)).collect();
        if has_room(callers) {
            sockets.push(PollFd::new(&self.socket, PollFlags::IN));
        }
        match poll(&mut sockets, Timespec::try_from(timeout).ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Takes new connections, but only a few, so that a flood cannot push out a caller before it is heard.
    fn admit(&self, callers: &mut VecDeque<Caller>) -> io::Result<()> {
        for _ in 0..MOST_CALLERS / 8 {
            if !has_room(callers) {
                break;
            }
            let socket = match self.socket.accept() {
                Ok((socket, _)) => socket,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => return Err(error),
            };
            if callers.len() == MOST_CALLERS {
                let unproved = callers.iter().enumerate().filter(|(_, caller)| caller.may_be_a_stranger());
                let oldest = unproved.min_by_key(|(_, caller)| caller.arrived).map(|(place, _)| place);
                oldest.and_then(|place| callers.remove(place));
            }
            callers.extend(Caller::new(socket, &self.security).ok());
        }
        Ok(())
    }
}

fn has_room(callers: &VecDeque<Caller>) -> bool {
    callers.len() < MOST_CALLERS || callers.iter().any(Caller::may_be_a_stranger)
}

/// What a caller has yet to send.
enum Awaiting {
    Hello,
    /// It has been challenged at this time, in answer to this hello.
    Greeting(Instant, Vec<u8>),
    Tls(Box<rustls::Connection>, tls::Record),
}

/// A connection in the middle of its handshake.
struct Caller {
    socket: TcpStream,
    arrived: Instant,
    handshake: Handshake,
    awaiting: Awaiting,
    /// The message being read, and in the end the greeting.
    message: Vec<u8>,
    message_bytes: usize,
}

impl Caller {
    fn new(socket: TcpStream, security: &Security) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        pacing::retry_often(&socket);
        Ok(Self {
            socket,
            arrived: Instant::now(),
            handshake: Handshake::new(security),
            awaiting: Awaiting::Hello,
            message: Vec::new(),
            message_bytes: HELLO_BYTES,
        })
    }

    fn may_be_a_stranger(&self) -> bool {
        match &self.awaiting {
            Awaiting::Hello => true,
            Awaiting::Greeting(challenged, _) => challenged.elapsed() > HELLO_CREDIT,
            Awaiting::Tls(..) => false,
        }
    }

    /// Whether it has only repeated what `other` said before it. No true caller says the same hello twice.
    fn echoes(&self, other: &Self) -> bool {
        matches!((&self.awaiting, &other.awaiting),
            (Awaiting::Greeting(later, echo), Awaiting::Greeting(earlier, hello)) if earlier < later && hello == echo)
    }

    fn is_late(&self) -> bool {
        self.arrived.elapsed() > HANDSHAKE_TIMEOUT
    }

    /// Finishes the handshake, or goes as far as it can and fails with `WouldBlock`.
    fn advance(&mut self, security: &Security) -> io::Result<()> {
        loop {
            match &mut self.awaiting {
                Awaiting::Hello => {
                    let hello = self.read_message()?;
                    let (challenge, next_bytes) = self.handshake.challenge(&hello)?;
                    self.socket.write_all(&challenge).map_err(io::Error::other)?;
                    (self.awaiting, self.message_bytes) =
                        (Awaiting::Greeting(Instant::now(), hello), next_bytes);
                }
                Awaiting::Greeting(..) => {
                    let sealed = self.read_message()?;
                    self.message = self.handshake.open(&sealed)?.to_vec();
                    if !security.tls {
                        return Ok(());
                    }
                    self.awaiting =
                        Awaiting::Tls(Box::new(security.credentials.tls().server()?), Default::default());
                }
                Awaiting::Tls(connection, record) => {
                    return tls::answer(connection, record, &self.socket, self.handshake.digest().as_ref());
                }
            }
        }
    }

    /// Reads no byte past the message, since frames may follow at once.
    fn read_message(&mut self) -> io::Result<Vec<u8>> {
        let missing_bytes = self.message_bytes - self.message.len();
        (&self.socket).take(missing_bytes as u64).read_to_end(&mut self.message)?;
        if self.message.len() < self.message_bytes {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        Ok(std::mem::take(&mut self.message))
    }

    fn into_link(self) -> io::Result<(Link, Vec<u8>)> {
        self.socket.set_nonblocking(false)?;
        let connection = match self.awaiting {
            Awaiting::Tls(connection, _) => Some(*connection),
            Awaiting::Hello | Awaiting::Greeting(..) => None,
        };
        Ok((Link::established(self.socket, connection)?, self.message))
    }
}
