//! TLS 1.3 with certificates at both ends, usable by one sending and one receiving thread at once.
//!
//! Nothing guards a record's length until the whole record has come, and one that damage has lengthened may never
//! be whole. So a record holds bytes of only one header or payload, and one that promises more than is due is refused.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};
use stratum_base::lock;

use crate::{PemFiles, SERVER_NAME};

/// How much is encrypted, or read from the socket, at a time.
const BATCH_BYTES: usize = 64 << 10;

/// A batch on its way in, one on its way out, rustls's copy of that, and its records in progress.
pub(crate) const MEMORY_BYTES: u64 = 4 * BATCH_BYTES as u64;

const RECORD_HEADER_BYTES: usize = 5;

/// What sealing adds to a record's content: its type, and the tag.
const SEAL_BYTES: usize = 17;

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
        #[allow(deprecated, reason = "the successor, aws-lc, is a far longer build")]
        let provider = Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() });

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
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn client(&self) -> io::Result<Connection> {
        let name = SERVER_NAME.try_into().map_err(io::Error::other)?;
        Ok(ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?.into())
    }

    pub fn server(&self) -> io::Result<Connection> {
        Ok(ServerConnection::new(self.server.clone()).map_err(io::Error::other)?.into())
    }
}

/// Makes a caller's session, whose first words are the `digest` of the handshake before it.
pub(crate) fn call(mut connection: Connection, socket: &TcpStream, digest: &[u8]) -> io::Result<Connection> {
    finish_handshake(&mut connection, socket)?;
    connection.writer().write_all(digest)?;
    finish_handshake(&mut connection, socket)?;
    Ok(connection)
}

/// Takes the other end of [`call`] as far as a non-blocking `socket` allows. It can be taken up again.
///
/// It reads nothing past the digest, so the [`Session`] begins with a new record.
pub(crate) fn answer(
    connection: &mut Connection,
    record: &mut Record,
    mut socket: &TcpStream,
    digest: &[u8],
) -> io::Result<()> {
    while connection.process_new_packets().map_err(invalid)?.plaintext_bytes_to_read() < digest.len() {
        while connection.wants_write() {
            connection.write_tls(&mut socket)?;
        }
        if record.pass_on(socket, connection)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let mut theirs = vec![0; digest.len()];
    connection.reader().read_exact(&mut theirs)?;
    if theirs == digest { Ok(()) } else { Err(invalid("the session belongs to another handshake")) }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// Drives TLS's own handshake to its end, and sends what is waiting.
fn finish_handshake(connection: &mut Connection, mut socket: &TcpStream) -> io::Result<()> {
    while connection.is_handshaking() || connection.wants_write() {
        connection.complete_io(&mut socket)?;
    }
    Ok(())
}

/// How far a stream has got in its current record.
#[derive(Default)]
pub(crate) struct Record {
    header: [u8; RECORD_HEADER_BYTES],
    header_read: usize,
    body_left: usize,
}

impl Record {
    /// Gives `connection` more of the record's header or body, and returns how much.
    fn pass_on(&mut self, mut stream: impl Read, connection: &mut Connection) -> io::Result<usize> {
        if self.body_left > 0 {
            let read = connection.read_tls(&mut stream.take(self.body_left as u64))?;
            self.body_left -= read;
            return Ok(read);
        }
        let read = stream.read(&mut self.header[self.header_read..])?;
        self.header_read = (self.header_read + read) % RECORD_HEADER_BYTES;
        if read > 0 && self.header_read == 0 {
            self.body_left = u16::from_be_bytes([self.header[3], self.header[4]]).into();
            let mut header = &self.header[..];
            while !header.is_empty() && connection.read_tls(&mut header)? > 0 {}
        }
        Ok(read)
    }
}

/// An established session. `connection` is never held while waiting on the socket.
pub(crate) struct Session {
    socket: Arc<TcpStream>,
    connection: Mutex<Connection>,
    /// Encrypted bytes, and how many of them the socket has taken.
    outgoing: Mutex<(Vec<u8>, usize)>,
    incoming: Mutex<(Box<[u8]>, Range<usize>, Record)>,
}

impl Session {
    pub fn new(socket: Arc<TcpStream>, mut connection: Connection) -> Self {
        connection.set_buffer_limit(Some(BATCH_BYTES));
        Self {
            socket,
            connection: Mutex::new(connection),
            outgoing: Mutex::new((Vec::with_capacity(BATCH_BYTES + BATCH_BYTES / 64), 0)),
            incoming: Mutex::new((vec![0; BATCH_BYTES].into(), 0..0, Record::default())),
        }
    }

    /// Whether it has taken more from the socket than has been read from it.
    pub fn has_read_ahead(&self) -> bool {
        let (_, unread, _) = &*lock(&self.incoming);
        unread.start < unread.end || !lock(&self.connection).wants_read()
    }
}

impl Write for &Session {
    fn write_vectored(&mut self, plain: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        let (outgoing, sent) = &mut *lock(&self.outgoing);
        outgoing.clear();
        *sent = 0;
        let mut connection = lock(&self.connection);
        let mut taken = 0;
        for piece in plain {
            let more = connection.writer().write(piece)?;
            taken += more;
            if more < piece.len() {
                break;
            }
        }
        while connection.wants_write() {
            connection.write_tls(outgoing)?;
        }
        Ok(taken)
    }

    fn write(&mut self, plain: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[io::IoSlice::new(plain)])
    }

    fn flush(&mut self) -> io::Result<()> {
        let (outgoing, sent) = &mut *lock(&self.outgoing);
        while *sent < outgoing.len() {
            match (&*self.socket).write(&outgoing[*sent..]) {
                Ok(more) => *sent += more,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl Read for &Session {
    /// `plain` must have room for all the rest of a header or payload.
    fn read(&mut self, plain: &mut [u8]) -> io::Result<usize> {
        let (buffer, unread, record) = &mut *lock(&self.incoming);
        loop {
            let mut connection = lock(&self.connection);
            match connection.reader().read(plain) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            if unread.start < unread.end {
                unread.start += record.pass_on(&buffer[unread.clone()], &mut connection)?;
                if record.body_left > plain.len().max(KEY_UPDATE_BYTES) + SEAL_BYTES {
                    return Err(invalid("a record is longer than its frame"));
                }
                connection.process_new_packets().map_err(invalid)?;
            } else {
                drop(connection);
                match (&*self.socket).read(buffer)? {
                    0 => return Ok(0),
                    received => *unread = 0..received,
                }
            }
        }
    }
}
