//! A connection that carries frames.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use stratum_base::lock;

use crate::handshake::{CHALLENGE_BYTES, Handshake};
use crate::tls::{self, Session};
use crate::{Incoming, Outgoing, Security, Watch, pacing};

/// An authenticated connection. Threads may share it: frames go whole, and both ways at once.
///
/// After any error the link is of no further use.
pub struct Link {
    socket: Arc<TcpStream>,
    session: Option<Box<Session>>,
    sending: Mutex<()>,
    receiving: Mutex<()>,
}

impl Link {
    /// The most heap that one link holds.
    pub const fn memory_bytes(tls: bool) -> u64 {
        if tls { tls::MEMORY_BYTES } else { 512 }
    }

    /// Connects to a [`Listener`](crate::Listener), which must be in `accept` before `timeout` runs out.
    ///
    /// The `greeting` says who calls and why. It holds under 64 KiB, and is authenticated but never encrypted.
    pub fn connect(
        address: SocketAddr,
        security: &Security,
        greeting: &[u8],
        timeout: Duration,
    ) -> io::Result<Self> {
        let started = Instant::now();
        let socket = pacing::connect(address, timeout)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(
            timeout.saturating_sub(started.elapsed()).max(Duration::from_millis(1)),
        ))?;
        let connection = call(&socket, security, greeting).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => io::Error::new(
                ErrorKind::ConnectionAborted,
                format!(
                    "{address} hung up: it has stopped, or has other credentials, version or `tls` setting"
                ),
            ),
            _ => name_timeout(error),
        })?;
        socket.set_read_timeout(None)?;
        Self::established(socket, connection)
    }

    pub(crate) fn established(socket: TcpStream, connection: Option<rustls::Connection>) -> io::Result<Self> {
        Watch::keep_probing(&socket)?;
        let _ = pacing::suit_to_the_network(&socket);
        let socket = Arc::new(socket);
        let session = connection.map(|connection| Box::new(Session::new(socket.clone(), connection)));
        Ok(Self { socket, session, sending: Mutex::new(()), receiving: Mutex::new(()) })
    }

    /// Sends one frame, waiting while the other end's window is full.
    pub fn send(&self, tag: u64, payload: &[u8]) -> io::Result<()> {
        self.write(&mut Outgoing::new(tag, payload)?, payload).map_err(name_timeout)
    }

    /// From now on the link is for [`try_send`](Self::try_send) and [`try_recv`](Self::try_recv) alone.
    pub fn stop_blocking(&self) -> io::Result<()> {
        self.socket.set_nonblocking(true)
    }

    /// Sends as much more of a frame as there is room for, and returns whether that was all of it.
    /// Until it was, no other frame may be begun.
    pub fn try_send(&self, frame: &mut Outgoing, payload: &[u8]) -> io::Result<bool> {
        Ok(unless_blocked(self.write(frame, payload))?.is_some())
    }

    /// Receives as much more of a frame as has come. Once that is all, it answers as [`recv`](Self::recv) does.
    pub fn try_recv(&self, frame: &mut Incoming, buffer: &mut [u8]) -> io::Result<Option<(u64, usize)>> {
        unless_blocked(self.read(frame, buffer.len(), |length| &mut buffer[..length]))
    }

    pub(crate) fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Whether there is data to receive of which the socket no longer tells.
    pub(crate) fn has_read_ahead(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_read_ahead())
    }

    fn write(&self, frame: &mut Outgoing, payload: &[u8]) -> io::Result<()> {
        let _turn = lock(&self.sending);
        match &self.session {
            None => frame.write(&*self.socket, payload),
            Some(session) => frame.write(&**session, payload),
        }
    }

    /// Receives one frame straight into `buffer`, and returns its tag and length.
    ///
    /// A frame that is damaged or too long gives `InvalidData`, and a closed connection `UnexpectedEof`.
    pub fn recv(&self, buffer: &mut [u8]) -> io::Result<(u64, usize)> {
        self.read(&mut Incoming::default(), buffer.len(), |length| &mut buffer[..length])
            .map_err(name_timeout)
    }

    /// Like [`recv`](Self::recv), but allocates room for a payload of up to `most_bytes`.
    pub fn recv_vec(&self, most_bytes: usize) -> io::Result<(u64, Vec<u8>)> {
        let mut payload = Vec::new();
        let read = self.read(&mut Incoming::default(), most_bytes, |length| {
            payload = vec![0; length];
            &mut payload
        });
        Ok((read.map_err(name_timeout)?.0, payload))
    }

    fn read<'a>(
        &self,
        frame: &mut Incoming,
        most_bytes: usize,
        room: impl FnOnce(usize) -> &'a mut [u8],
    ) -> io::Result<(u64, usize)> {
        let _turn = lock(&self.receiving);
        match &self.session {
            None => frame.read(&*self.socket, most_bytes, room),
            Some(session) => frame.read(&**session, most_bytes, room),
        }
    }

    /// Makes sending and receiving fail with `TimedOut` after this long without progress. At first they never do.
    pub fn set_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        self.socket.set_read_timeout(timeout)?;
        self.socket.set_write_timeout(timeout)
    }

    /// The other end's address.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    /// A handle by which another thread can check on this link, or close it.
    pub fn watch(&self) -> Watch {
        Watch::new(&self.socket)
    }
}

/// The caller's side of both handshakes.
fn call(
    mut socket: &TcpStream,
    security: &Security,
    greeting: &[u8],
) -> io::Result<Option<rustls::Connection>> {
    let mut handshake = Handshake::new(security);
    socket.write_all(&handshake.hello(greeting)?)?;
    let mut challenge = [0; CHALLENGE_BYTES];
    socket.read_exact(&mut challenge)?;
    socket.write_all(&handshake.greet(&challenge, greeting)?)?;
    if !security.tls {
        return Ok(None);
    }
    tls::call(security.credentials.tls().client()?, socket, handshake.digest().as_ref()).map(Some)
}

fn unless_blocked<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Linux reports a socket's timeout as "would block".
fn name_timeout(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::WouldBlock => io::Error::new(ErrorKind::TimedOut, "the other end did not answer in time"),
        _ => error,
    }
}
