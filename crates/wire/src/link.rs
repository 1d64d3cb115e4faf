//! A single connection that carries frames, and blocks.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use stratum_base::lock;

use crate::connection::{Connection, Interest, unless_blocked, wait};
use crate::frame::invalid;
use crate::handshake::Dial;
use crate::{Incoming, Outgoing, Security};

/// An authenticated connection. Threads may share it: frames go whole, and both ways at once.
///
/// After any error the link is of no further use.
pub struct Link {
    socket: Arc<TcpStream>,
    /// Never held while waiting.
    connection: Mutex<Connection>,
    timeout: Mutex<Duration>,
    sending: Mutex<()>,
    receiving: Mutex<()>,
}

impl Link {
    /// Connects to a [`Listener`](crate::Listener), which must be in `accept` before `timeout` runs out.
    ///
    /// The `greeting` says who calls and why, in a few kilobytes at most.
    pub fn connect(
        address: SocketAddr,
        security: &Security,
        greeting: &[u8],
        timeout: Duration,
    ) -> io::Result<Self> {
        let explain = |error: io::Error| match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::InvalidData => io::Error::new(
                ErrorKind::ConnectionAborted,
                format!("{address} has stopped, or has other credentials or another version: {error}"),
            ),
            _ => error,
        };
        let (began, mut dial) = (Instant::now(), Dial::start(address, &security.credentials, |_| Ok(()))?);
        while unless_blocked(dial.advance()).map_err(explain)?.is_none() {
            wait_within(dial.interest(), began, timeout)?;
        }
        dial.greet(greeting, security.tls).map(Self::new)
    }

    pub(crate) fn new(connection: Connection) -> Self {
        retry_every_second(connection.socket());
        Self {
            socket: connection.socket().clone(),
            connection: Mutex::new(connection),
            timeout: Mutex::new(Duration::MAX),
            sending: Mutex::new(()),
            receiving: Mutex::new(()),
        }
    }

    /// Sends one frame, waiting while the other end's window is full.
    pub fn send(&self, tag: u64, payload: &[u8]) -> io::Result<()> {
        let _turn = lock(&self.sending);
        Outgoing::new(tag, payload)?.write(Blocking(self), payload)
    }

    /// Receives one frame straight into `buffer`, and returns its tag and length.
    ///
    /// A frame that is damaged or too long gives `InvalidData`, and a closed connection `UnexpectedEof`.
    pub fn recv(&self, buffer: &mut [u8]) -> io::Result<(u64, usize)> {
        let _turn = lock(&self.receiving);
        Incoming::default().read_into(Blocking(self), buffer)
    }

    /// Like [`recv`](Self::recv), but allocates room for a payload of up to `most_bytes`.
    pub fn recv_vec(&self, most_bytes: usize) -> io::Result<(u64, Vec<u8>)> {
        let (_turn, mut payload) = (lock(&self.receiving), Vec::new());
        let (tag, _) = Incoming::default().read(Blocking(self), most_bytes, |length| {
            payload = vec![0; length];
            &mut payload
        })?;
        Ok((tag, payload))
    }

    /// Makes sending and receiving fail with `TimedOut` after this long without progress. At first they never do.
    pub fn set_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        *lock(&self.timeout) = timeout.unwrap_or(Duration::MAX);
        Ok(())
    }

    /// Makes the kernel break the link once something that was sent has gone unacknowledged for this long. It is how
    /// an end that only sends learns of a cut.
    pub fn set_delivery_timeout(&self, timeout: Duration) -> io::Result<()> {
        socket2::SockRef::from(&self.socket).set_tcp_user_timeout(Some(timeout))
    }

    /// The other end's address.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    /// Closes the link, so that any thread in `send` or `recv` returns with an error.
    pub fn close(&self) {
        // This fails only if the connection is closed already.
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

/// Left alone, the kernel doubles its wait after each loss. Linux has had this option since 6.15, and with it a cut of
/// 15 seconds breaks the link.
fn retry_every_second(socket: &TcpStream) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let milliseconds = 1000u32;
    // SAFETY: the socket is open, and the kernel reads four bytes.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            (&raw const milliseconds).cast(),
            4,
        )
    };
}

/// A link's bytes.
struct Blocking<'a>(&'a Link);

impl Blocking<'_> {
    fn retry<T>(
        &self,
        events: PollFlags,
        mut attempt: impl FnMut(&mut Connection) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            if let Some(outcome) = unless_blocked(attempt(&mut lock(&self.0.connection)))? {
                return Ok(outcome);
            }
            let timeout = *lock(&self.0.timeout);
            wait_within((self.0.socket.clone(), events), Instant::now(), timeout)?;
        }
    }
}

impl Read for Blocking<'_> {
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

impl Write for Blocking<'_> {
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

/// Sleeps until `interest` is ready, and fails if it is not by `timeout` after `began`.
fn wait_within(interest: Interest, began: Instant, timeout: Duration) -> io::Result<()> {
    let interests = [interest];
    loop {
        let left = timeout.saturating_sub(began.elapsed());
        if wait(None, &interests, left)? {
            return Ok(());
        } else if left.is_zero() {
            return Err(io::Error::new(ErrorKind::TimedOut, "the other end did not answer in time"));
        }
    }
}
