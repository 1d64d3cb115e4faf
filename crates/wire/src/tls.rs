//! TLS 1.3 from rustls, with certificates at both ends, over a socket that never blocks.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use anyhow::Result;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

use crate::frame::invalid;
use crate::{PemFiles, SERVER_NAME};

/// Ends that speak different versions of the protocol fail the handshake.
const PROTOCOL: &str = "stratum/4";

/// How much is encrypted, or read from the socket, at a time.
pub(crate) const BATCH_BYTES: usize = 64 << 10;

/// The most plaintext in one record.
const RECORD_BYTES: usize = 16 << 10;

const RECORD_HEADER_BYTES: usize = 5;

/// What encryption adds to a record's content: its type, and the tag.
const RECORD_OVERHEAD_BYTES: usize = 17;

/// The one record that may come unasked.
const KEY_UPDATE_BYTES: usize = 5;

/// A run's TLS settings for both ends.
pub(crate) struct TlsConfigs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl TlsConfigs {
    pub fn load(files: &PemFiles) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(&files.ca)?)?;
        let roots = Arc::new(roots);
        let chain = vec![CertificateDer::from_pem_file(&files.cert)?];
        let key = PrivateKeyDer::from_pem_file(&files.key)?;
        let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        // A stage opens thousands of connections at once, and the default's first choice, P-384, is far slower.
        let kx_groups = vec![ring::kx_group::X25519];
        #[allow(deprecated, reason = "the successor, aws-lc, is a far longer build")]
        let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(chain, key)?;
        // Unread tickets would make a sender's close a reset, which discards its last frames.
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        (client.alpn_protocols, server.alpn_protocols) = (vec![PROTOCOL.into()], vec![PROTOCOL.into()]);
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn client(&self) -> io::Result<Tls> {
        let name = SERVER_NAME.try_into().map_err(io::Error::other)?;
        Ok(Tls::new(ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?.into()))
    }

    pub fn server(&self) -> io::Result<Tls> {
        Ok(Tls::new(ServerConnection::new(self.server.clone()).map_err(io::Error::other)?.into()))
    }
}

/// One end of a session. It reads no byte past the record that it needs, so plain frames can follow a handshake.
pub(crate) struct Tls {
    session: Connection,
    header: [u8; RECORD_HEADER_BYTES],
    header_read: usize,
    body_left: usize,
}

impl Tls {
    fn new(mut session: Connection) -> Self {
        session.set_buffer_limit(Some(BATCH_BYTES));
        Self { session, header: [0; RECORD_HEADER_BYTES], header_read: 0, body_left: 0 }
    }

    /// Finishes the handshake, or goes as far as it can and fails with `WouldBlock`.
    pub fn handshake(&mut self, socket: &TcpStream) -> io::Result<()> {
        while self.flush(socket).map(|()| self.session.is_handshaking())? {
            self.receive(socket)?;
        }
        Ok(())
    }

    /// Whether the other end has sent a whole hello.
    pub fn has_begun(&self) -> bool {
        self.session.handshake_kind().is_some()
    }

    pub fn read(&mut self, mut stream: impl Read, plain: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.session.reader().read(plain) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.receive(&mut stream)?,
                outcome => return outcome,
            }
        }
    }

    /// Gives rustls more of the current record's header or body.
    fn receive(&mut self, mut stream: impl Read) -> io::Result<()> {
        let read;
        if self.body_left > 0 {
            read = self.session.read_tls(&mut stream.take(self.body_left as u64))?;
            self.body_left -= read;
        } else {
            read = stream.read(&mut self.header[self.header_read..])?;
            self.header_read = (self.header_read + read) % RECORD_HEADER_BYTES;
            if read > 0 && self.header_read == 0 {
                self.body_left = self.body_bytes();
                let mut header = &self.header[..];
                while !header.is_empty() && self.session.read_tls(&mut header)? > 0 {}
            }
        }
        if read == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.session.process_new_packets().map(drop).map_err(invalid)
    }

    /// Whether there is decrypted data that has not been read.
    pub fn has_plaintext(&self) -> bool {
        !self.session.wants_read()
    }

    /// Whether the record being received is not whole, and claims to hold more than `plain_bytes`.
    pub fn awaits_more_than(&self, plain_bytes: usize) -> bool {
        self.body_left > 0 && self.body_bytes() > plain_bytes.max(KEY_UPDATE_BYTES) + RECORD_OVERHEAD_BYTES
    }

    fn body_bytes(&self) -> usize {
        u16::from_be_bytes([self.header[3], self.header[4]]).into()
    }

    /// Encrypts and sends until the socket is full. No record holds bytes of two pieces.
    pub fn write(&mut self, socket: &TcpStream, pieces: &[IoSlice]) -> io::Result<usize> {
        self.flush(socket)?;
        let mut taken = 0;
        for mut piece in pieces.iter().map(|piece| &**piece) {
            while !piece.is_empty() {
                let more = self.session.writer().write(piece)?;
                (taken, piece) = (taken + more, &piece[more..]);
                match if piece.is_empty() { Ok(()) } else { self.flush(socket) } {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(taken),
                    outcome => outcome?,
                }
            }
        }
        Ok(taken)
    }

    pub fn flush(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        while self.session.wants_write() {
            self.session.write_tls(&mut socket)?;
        }
        Ok(())
    }

    pub fn has_unsent(&self) -> bool {
        self.session.wants_write()
    }

    /// The most plaintext that the other end may be unable to read though its kernel has acknowledged all that the
    /// socket was given: a record that is not whole, and those that wait here.
    pub fn most_held_back_bytes(&self) -> usize {
        RECORD_BYTES + if self.has_unsent() { BATCH_BYTES } else { 0 }
    }
}
