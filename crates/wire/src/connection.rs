//! One TCP connection that never blocks, with or without TLS.

use std::io::{self, BufReader, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::tls::{BATCH_BYTES, Tls};

/// A socket, and what a thread waits for on it. Holding this takes no lock on the connection.
pub(crate) type Interest = (Arc<TcpStream>, PollFlags);

pub(crate) struct Connection {
    /// Only an established TLS connection reads ahead.
    reader: BufReader<Shared>,
    pub tls: Option<Box<Tls>>,
}

impl Connection {
    pub fn new(socket: TcpStream, tls: Tls) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        Ok(Self { reader: BufReader::with_capacity(0, Shared(Arc::new(socket))), tls: Some(Box::new(tls)) })
    }

    /// Finishes TLS's handshake, or goes as far as it can and fails with `WouldBlock`.
    pub fn handshake(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| tls.handshake(&self.reader.get_ref().0))
    }

    /// Readies a connection for frames once its handshake is over.
    pub fn established(self, tls: bool) -> Self {
        let reader = BufReader::with_capacity(if tls { BATCH_BYTES } else { 0 }, self.reader.into_inner());
        Self { reader, tls: self.tls.filter(|_| tls) }
    }

    pub fn socket(&self) -> &Arc<TcpStream> {
        &self.reader.get_ref().0
    }

    pub fn interest(&self, events: PollFlags) -> Interest {
        (self.socket().clone(), events)
    }

    /// Whether there is data to read of which the socket no longer tells.
    pub fn has_read_ahead(&self) -> bool {
        !self.reader.buffer().is_empty() || self.tls.as_ref().is_some_and(|tls| tls.has_plaintext())
    }

    /// Whether any data has come that has not been read.
    pub fn has_unread(&self) -> bool {
        self.has_read_ahead() || rustix::io::ioctl_fionread(self.socket()).is_ok_and(|bytes| bytes > 0)
    }

    /// Whether `flush` has work to do.
    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.has_unsent())
    }

    /// At most this many of the last bytes written could be lost if the network failed now. The other machine's kernel
    /// has acknowledged the rest, and its process can read them whatever becomes of the connection.
    pub fn unacknowledged_bytes(&self) -> usize {
        let mut queued: libc::c_int = 0;
        // SAFETY: the socket is open, and the kernel writes one integer.
        unsafe { libc::ioctl(self.socket().as_raw_fd(), libc::TIOCOUTQ, &raw mut queued) };
        queued as usize + self.tls.as_ref().map_or(0, |tls| tls.most_held_back_bytes())
    }
}

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => tls.read(&mut self.reader, buffer),
            None => self.reader.read(buffer),
        }
    }
}

impl Write for Connection {
    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        let mut socket = &*self.reader.get_ref().0;
        match &mut self.tls {
            Some(tls) => tls.write(socket, pieces),
            None => socket.write_vectored(pieces),
        }
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| tls.flush(&self.reader.get_ref().0))
    }
}

/// Lets a `BufReader` own a socket that others wait on.
struct Shared(Arc<TcpStream>);

impl Read for Shared {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.0).read(buffer)
    }
}

/// Sleeps for at most `timeout`, until `own` can be read or one of `interests` is ready. Returns whether the
/// first of them is.
pub(crate) fn wait(own: Option<&dyn AsFd>, interests: &[Interest], timeout: Duration) -> io::Result<bool> {
    let sockets = interests.iter().map(|(socket, events)| PollFd::new(socket, *events));
    let first = own.map(|own| PollFd::from_borrowed_fd(own.as_fd(), PollFlags::IN));
    let mut watched = Vec::from_iter(first.into_iter().chain(sockets));
    match poll(&mut watched, timeout.try_into().ok().as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(watched.first().is_some_and(|first| !first.revents().is_empty())),
        Err(error) => Err(error.into()),
    }
}

/// Turns `WouldBlock` into `None`.
pub(crate) fn unless_blocked<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        outcome => outcome.map(Some),
    }
}
