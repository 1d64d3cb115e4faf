//! One TCP connection that never blocks, with or without TLS.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::pacing::{Pacing, tcp_info};
use crate::records::Records;
use crate::tls::Handshake;

/// A socket, and what a thread waits for on it. Holding this takes no lock on the connection.
pub(crate) type Interest = (Arc<TcpStream>, PollFlags);

pub(crate) struct Connection {
    socket: Arc<TcpStream>,
    /// Until it is over, nothing may be read or written.
    handshake: Option<Box<Handshake>>,
    pub tls: Option<Box<Records>>,
    /// Each read and write checks it, so try one every heartbeat while bytes are unacknowledged.
    pacing: Pacing,
}

impl Connection {
    pub fn new(socket: Arc<TcpStream>, handshake: Handshake) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        Ok(Self { socket, handshake: Some(Box::new(handshake)), tls: None, pacing: Pacing::new() })
    }

    /// Finishes TLS's handshake, or goes as far as it can and fails with `WouldBlock`.
    pub fn handshake(&mut self) -> io::Result<()> {
        self.handshake.as_mut().map_or(Ok(()), |handshake| handshake.advance(&self.socket))?;
        if let Some(handshake) = self.handshake.take() {
            self.tls = Some(Box::new(handshake.finish()?));
        }
        Ok(())
    }

    /// Readies a connection for frames once its greeting has passed. TLS reads ahead, so the caller of a plain one
    /// must send nothing more until it is answered.
    pub fn established(self, tls: bool) -> Self {
        Self { tls: self.tls.filter(|_| tls), ..self }
    }

    pub fn socket(&self) -> &Arc<TcpStream> {
        &self.socket
    }

    /// Keeps the kernel's buffer for what comes within `bytes`. Left alone, it grows to many megabytes.
    pub fn limit_receiving(&self, bytes: usize) {
        const SO_BUF_LOCK: i32 = 72;
        const LOCKS_RECEIVING: i32 = 2;
        let set = |level, name, value: i32| {
            // SAFETY: the kernel reads one integer.
            unsafe {
                libc::setsockopt(self.socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) == 0
            }
        };
        let socket = socket2::SockRef::from(&*self.socket);
        let is_sized = || socket.recv_buffer_size().is_ok_and(|size| (bytes / 2..=bytes).contains(&size));
        // The kernel doubles what it is asked for.
        let half = (bytes / 2) as i32;
        // Many hosts let only a few hundred kilobytes be asked for outright, but make room for a low-water mark.
        let has_grown =
            set(libc::SOL_SOCKET, libc::SO_RCVLOWAT, half) & set(libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1);
        if !(has_grown && set(libc::SOL_SOCKET, SO_BUF_LOCK, LOCKS_RECEIVING) && is_sized()) {
            set(libc::SOL_SOCKET, libc::SO_RCVBUF, half);
        }
    }

    /// The most data in one of its packets.
    pub fn segment_bytes(&self) -> usize {
        socket2::SockRef::from(&*self.socket).tcp_mss().map_or(usize::MAX, |bytes| bytes as usize)
    }

    /// How long an acknowledgement has lately taken.
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(tcp_info(&self.socket).tcpi_rtt.into())
    }

    pub fn interest(&self, events: PollFlags) -> Interest {
        (self.socket().clone(), events)
    }

    /// Whether there is data to read of which the socket no longer tells.
    pub fn has_read_ahead(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.has_read_ahead())
    }

    /// Whether any data has come that has not been read.
    pub fn has_unread(&self) -> bool {
        self.has_read_ahead() || rustix::io::ioctl_fionread(self.socket()).is_ok_and(|bytes| bytes > 0)
    }

    /// Whether `handshake` or `flush` has bytes to send.
    pub fn has_unsent(&self) -> bool {
        self.handshake.as_ref().is_some_and(|handshake| handshake.has_unsent())
            || self.tls.as_ref().is_some_and(|tls| tls.has_unsent())
    }

    /// At most this many of the last bytes written could be lost if the network failed now. The other machine's kernel
    /// has acknowledged the rest, and its process can read them whatever becomes of the connection.
    pub fn unacknowledged_bytes(&self) -> usize {
        self.queued(libc::TIOCOUTQ) + self.tls.as_ref().map_or(0, |tls| tls.most_held_back_bytes())
    }

    /// How many of those the kernel has sent.
    pub fn bytes_in_flight(&self) -> usize {
        self.queued(libc::TIOCOUTQ).saturating_sub(self.queued(libc::SIOCOUTQNSD as libc::Ioctl))
    }

    /// Writes the start of `pieces`. If it `is_followed` by another write, the kernel keeps a last packet that is not
    /// full for that, though for 200 ms at most.
    pub fn send(&mut self, pieces: &[IoSlice], is_followed: bool) -> io::Result<usize> {
        self.pacing.check(&self.socket);
        let flags = if is_followed { libc::MSG_MORE } else { 0 };
        match &mut self.tls {
            Some(tls) => tls.write(&self.socket, pieces, flags),
            None => socket2::SockRef::from(&*self.socket)
                .send_vectored_with_flags(pieces, flags | libc::MSG_NOSIGNAL),
        }
    }

    fn queued(&self, request: libc::Ioctl) -> usize {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and the kernel writes one integer.
        unsafe { libc::ioctl(self.socket().as_raw_fd(), request, &raw mut bytes) };
        bytes as usize
    }
}

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.pacing.check(&self.socket);
        match &mut self.tls {
            Some(tls) => tls.read(&self.socket, buffer),
            None => (&*self.socket).read(buffer),
        }
    }
}

impl Write for Connection {
    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.send(pieces, false)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| tls.flush(&self.socket))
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
