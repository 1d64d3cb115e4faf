//! A single encrypted connection that carries frames, and blocks.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use stratum_base::lock;
use stratum_base::timeouts::HEARTBEAT;

use crate::connection::{Connection, Interest, unless_blocked, wait};
use crate::frame::invalid;
use crate::handshake::Dial;
use crate::{Credentials, Incoming, Outgoing};

/// Says whether the other end need be waited for no longer. It is asked before each wait, and once a heartbeat in it.
pub type Needless = Arc<dyn Fn() -> bool + Send + Sync>;

/// What fits the least packet that IPv6 must carry.
const SMALL_SEGMENT_BYTES: u32 = 1220;

/// A connection for requests and their answers. Threads that share it take turns, a frame at a time.
///
/// After any error the link is of no further use.
pub struct Link(Mutex<Blocking>);

impl Link {
    /// Connects to a [`Listener`](crate::Listener), which must be in `accept` before `timeout` runs out. That is then
    /// the link's timeout too.
    ///
    /// The `greeting` says who calls and why, in a few kilobytes at most.
    pub fn connect(
        address: SocketAddr,
        credentials: &Credentials,
        greeting: &[u8],
        timeout: Duration,
    ) -> io::Result<Self> {
        Self::connect_unless(address, credentials, greeting, timeout, None)
    }

    /// The same, in packets that every network carries, both ways. A switch that drops larger ones may tell nobody.
    pub fn connect_in_small_packets(
        address: SocketAddr,
        credentials: &Credentials,
        greeting: &[u8],
        timeout: Duration,
    ) -> io::Result<Self> {
        let dial = Dial::start(address, credentials, |socket| socket.set_tcp_mss(SMALL_SEGMENT_BYTES))?;
        Self::greet(dial, address, greeting, timeout, None)
    }

    /// Like [`connect`](Self::connect), but it fails as soon as that is `needless`.
    pub fn connect_unless(
        address: SocketAddr,
        credentials: &Credentials,
        greeting: &[u8],
        timeout: Duration,
        needless: Option<&Needless>,
    ) -> io::Result<Self> {
        Self::greet(Dial::start(address, credentials, |_| Ok(()))?, address, greeting, timeout, needless)
    }

    fn greet(
        mut dial: Dial,
        address: SocketAddr,
        greeting: &[u8],
        timeout: Duration,
        needless: Option<&Needless>,
    ) -> io::Result<Self> {
        let explain = |error: io::Error| match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::InvalidData => io::Error::new(
                ErrorKind::ConnectionAborted,
                format!("{address} has stopped, or has other credentials or another version: {error}"),
            ),
            _ => error,
        };
        let began = Instant::now();
        while unless_blocked(dial.advance()).map_err(explain)?.is_none() {
            wait_within(dial.interest(), began, timeout, timeout, needless)?;
        }
        Ok(Self::new(dial.greet(greeting, true)?, timeout))
    }

    pub(crate) fn new(connection: Connection, timeout: Duration) -> Self {
        Self(Mutex::new(Blocking { connection, timeout, needless: None }))
    }

    /// Sends one frame, waiting while the other end's window is full.
    pub fn send(&self, tag: u64, payload: &[u8]) -> io::Result<()> {
        Outgoing::new(tag, payload)?.write(&mut *lock(&self.0), payload)
    }

    /// The same, but while the other end takes nothing, `gives_up` is asked now and then, with how long that has lasted.
    pub fn send_unless(
        &self,
        tag: u64,
        payload: &[u8],
        gives_up: impl Fn(Duration) -> bool,
    ) -> io::Result<()> {
        let Blocking { connection, timeout, .. } = &mut *lock(&self.0);
        let (mut frame, mut moved_at) = (Outgoing::new(tag, payload)?, Instant::now());
        while unless_blocked(frame.write(&mut *connection, payload))?.is_none() {
            let queued = connection.unacknowledged_bytes();
            wait(None, &[connection.interest(PollFlags::OUT)], HEARTBEAT)?;
            if connection.unacknowledged_bytes() < queued {
                moved_at = Instant::now();
            } else if moved_at.elapsed() >= *timeout || gives_up(moved_at.elapsed()) {
                return Err(io::Error::new(ErrorKind::TimedOut, "the other end takes nothing"));
            }
        }
        Ok(())
    }

    /// Receives one frame of up to `most_bytes`, and returns its tag and payload.
    ///
    /// A frame that is damaged or too long gives `InvalidData`, and a closed connection `UnexpectedEof`.
    pub fn recv(&self, most_bytes: usize) -> io::Result<(u64, Vec<u8>)> {
        self.recv_noting(most_bytes, |_| Ok(()))
    }

    /// The same, and gives `on_progress` the length of each part of the frame that arrives. On a slow link a frame takes long.
    pub fn recv_noting(
        &self,
        most_bytes: usize,
        on_progress: impl FnMut(usize) -> io::Result<()>,
    ) -> io::Result<(u64, Vec<u8>)> {
        let (mut payload, source) = (Vec::new(), &mut *lock(&self.0));
        let tag = Incoming::default().read_vec(&mut Noting(source, on_progress), most_bytes, &mut payload)?;
        Ok((tag, payload))
    }

    /// Makes sending and receiving fail with `TimedOut` after this long without a TLS record's worth of progress.
    pub fn set_timeout(&self, timeout: Duration) {
        lock(&self.0).timeout = timeout;
    }

    /// Makes [`send`](Self::send) and receiving fail as soon as they are `needless`.
    pub fn set_needless(&self, needless: Option<Needless>) {
        lock(&self.0).needless = needless;
    }

    /// The other end's address.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        lock(&self.0).connection.socket().peer_addr()
    }
}

/// A link's bytes.
struct Blocking {
    connection: Connection,
    timeout: Duration,
    needless: Option<Needless>,
}

impl Blocking {
    /// The timeout is for one read or write, and so for a whole TLS record. A packet is no proof of progress: after a
    /// short cut, BBR may pace a connection at one packet a second for many seconds, when a new one would run at once.
    fn retry<T>(
        &mut self,
        events: PollFlags,
        mut attempt: impl FnMut(&mut Connection) -> io::Result<T>,
    ) -> io::Result<T> {
        let began = Instant::now();
        loop {
            if let Some(outcome) = unless_blocked(attempt(&mut self.connection))? {
                return Ok(outcome);
            }
            let longest = if self.connection.unacknowledged_bytes() > 0 { HEARTBEAT } else { self.timeout };
            wait_within(
                self.connection.interest(events),
                began,
                self.timeout,
                longest,
                self.needless.as_ref(),
            )?;
        }
    }
}

impl Read for Blocking {
    /// TLS checks a record's length only once the record is whole, and one that damage has lengthened may never be.
    /// But `buffer` is all the rest of a header or payload, and no record goes beyond one of those.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry(PollFlags::IN, |connection| match connection.read(buffer) {
            Err(_) if connection.tls.as_ref().is_some_and(|tls| tls.awaits_more_than(buffer.len())) => {
                Err(invalid("a record is longer than its frame"))
            }
            outcome => outcome,
        })
    }
}

struct Noting<'a, F>(&'a mut Blocking, F);

impl<F: FnMut(usize) -> io::Result<()>> Read for Noting<'_, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // A header comes even where large packets are lost.
        let is_payload = buffer.len() > 1 << 10;
        let count = self.0.read(buffer)?;
        if is_payload && count > 0 {
            (self.1)(count)?;
        }
        Ok(count)
    }
}

impl Write for Blocking {
    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.retry(PollFlags::OUT, |connection| connection.write_vectored(pieces))
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry(PollFlags::OUT, Connection::flush)
    }
}

/// Sleeps until `interest` is ready, or for the `longest` time. Fails if it is not ready by `timeout` after `began`.
fn wait_within(
    interest: Interest,
    began: Instant,
    timeout: Duration,
    longest: Duration,
    needless: Option<&Needless>,
) -> io::Result<()> {
    if needless.is_some_and(|is_needless| is_needless()) {
        return Err(io::Error::other("the other end is silent, and no longer waited for"));
    }
    let longest = if needless.is_some() { longest.min(HEARTBEAT) } else { longest };
    let left = timeout.saturating_sub(began.elapsed());
    if !wait(None, &[interest], left.min(longest))? && left.is_zero() {
        return Err(io::Error::new(ErrorKind::TimedOut, "the other end did not answer in time"));
    }
    Ok(())
}
