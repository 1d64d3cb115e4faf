//! How a connection opens, at both ends. Nothing here blocks.
//!
//! 1. The caller [knocks](crate::knock), and TLS's handshake shows that each end holds the run's credentials.
//! 2. The listener sends an empty frame to say that it trusts the caller.
//! 3. The caller sends its *greeting*, a frame that says who calls and why. Its tag says whether TLS goes on after it.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Instant;

use rustix::event::PollFlags;
use socket2::{Domain, Socket, Type};

use crate::connection::{Connection, Interest};
use crate::{Credentials, Incoming, Outgoing, knock};

const MOST_GREETING_BYTES: usize = 16 << 10;

/// The caller's end.
pub(crate) struct Dial {
    connection: Connection,
    welcome: Incoming,
}

impl Dial {
    /// Starts to connect a socket that `configure` has been given first.
    pub fn start(
        address: SocketAddr,
        credentials: &Credentials,
        configure: impl FnOnce(&Socket) -> io::Result<()>,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        configure(&socket)?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let handshake = credentials.tls().client()?.after(knock::make(credentials)?);
        let connection = Connection::new(Arc::new(socket.into()), handshake)?;
        Ok(Self { connection, welcome: Incoming::default() })
    }

    pub fn interest(&self) -> Interest {
        self.connection.interest(if self.connection.has_unsent() { PollFlags::OUT } else { PollFlags::IN })
    }

    /// Gets as far as the greeting, or as far as it can and fails with `WouldBlock`.
    pub fn advance(&mut self) -> io::Result<()> {
        self.connection.handshake()?;
        self.welcome.read_into(&mut self.connection, &mut []).map(drop)
    }

    /// Ends the handshake. A new socket has room for a greeting, so this does not wait.
    pub fn greet(mut self, greeting: &[u8], tls: bool) -> io::Result<Connection> {
        Outgoing::new(tls.into(), greeting)?
            .write(&mut self.connection, greeting)
            .map_err(io::Error::other)?;
        Ok(self.connection.established(tls))
    }
}

/// The listener's end.
pub(crate) struct Answer {
    pub began: Instant,
    connection: Connection,
    tls: bool,
    welcome: Outgoing,
    frame: Incoming,
    greeting: Vec<u8>,
}

impl Answer {
    pub fn start(socket: Arc<TcpStream>, credentials: &Credentials) -> io::Result<Self> {
        Ok(Self {
            began: Instant::now(),
            connection: Connection::new(socket, credentials.tls().server()?)?,
            tls: true,
            welcome: Outgoing::new(0, &[])?,
            frame: Incoming::default(),
            greeting: Vec::new(),
        })
    }

    pub fn interest(&self) -> Interest {
        self.connection.interest(PollFlags::IN)
    }

    /// Receives the greeting, or goes as far as it can and fails with `WouldBlock`.
    pub fn advance(&mut self) -> io::Result<()> {
        self.connection.handshake()?;
        self.welcome.write(&mut self.connection, &[])?;
        self.tls = self.frame.read_vec(&mut self.connection, MOST_GREETING_BYTES, &mut self.greeting)? != 0;
        Ok(())
    }

    pub fn finish(self) -> (Connection, Vec<u8>) {
        (self.connection.established(self.tls), self.greeting)
    }
}
