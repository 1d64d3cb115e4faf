//! TLS 1.3's handshake from rustls, with certificates at both ends, over a socket that never blocks.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::UnbufferedClientConnection;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, UnbufferedServerConnection, WebPkiClientVerifier};
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};

use crate::frame::{closed, invalid};
use crate::records::{KeySchedule, Records};
use crate::{PemFiles, SERVER_NAME};

/// Ends that speak different versions of the protocol fail the handshake.
const PROTOCOL: &str = "stratum/6";

static HAS_REFUSED_ANOTHER_VERSION: AtomicBool = AtomicBool::new(false);

/// Whether this process has refused a caller for that. The caller cannot tell why.
pub fn has_refused_another_version() -> bool {
    HAS_REFUSED_ANOTHER_VERSION.load(Relaxed)
}

/// The most that the other end may have sent of a handshake before rustls can use it.
const MOST_HANDSHAKE_BYTES: usize = 16 << 10;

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
        #[allow(deprecated, reason = "handshakes have been measured only with this one")]
        let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        // With a damaged certificate every call would fail, and look like a machine that is away.
        let any_time = UnixTime::since_unix_epoch(Duration::from_secs(1 << 31));
        verifier
            .verify_client_cert(&chain[0], &[], any_time)
            .context("ca.pem does not vouch for cert.pem")?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        // Unread tickets would make a sender's close a reset, which discards its last frames.
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        (client.alpn_protocols, server.alpn_protocols) = (vec![PROTOCOL.into()], vec![PROTOCOL.into()]);
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn client(&self) -> io::Result<Handshake> {
        let name = SERVER_NAME.try_into().map_err(io::Error::other)?;
        let session = UnbufferedClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?;
        Ok(Handshake::new(Session::Client(session)))
    }

    pub fn server(&self) -> io::Result<Handshake> {
        let session = UnbufferedServerConnection::new(self.server.clone()).map_err(io::Error::other)?;
        Ok(Handshake::new(Session::Server(session)))
    }
}

enum Session {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// One end of a handshake.
pub(crate) struct Handshake {
    session: Session,
    received: Vec<u8>,
    unsent: Vec<u8>,
}

impl Handshake {
    fn new(session: Session) -> Self {
        Self { session, received: Vec::new(), unsent: Vec::new() }
    }

    fn state(&self) -> &CommonState {
        match &self.session {
            Session::Client(session) => session,
            Session::Server(session) => session,
        }
    }

    /// Gets to its end, or as far as it can and fails with `WouldBlock`.
    pub fn advance(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        loop {
            while self.step()? {}
            while self.has_unsent() {
                self.unsent.drain(..socket.write(&self.unsent)?);
            }
            if !self.state().is_handshaking() {
                return Ok(());
            }
            let mut more = [0; 2048];
            match socket.read(&mut more)? {
                0 => return Err(closed()),
                read if self.received.len() + read > MOST_HANDSHAKE_BYTES => {
                    return Err(invalid("a handshake is too long"));
                }
                read => self.received.extend(&more[..read]),
            }
        }
    }

    /// Lets rustls use what has come, or make one record. Returns whether it may have more to do.
    fn step(&mut self) -> io::Result<bool> {
        fn follow<T>(status: UnbufferedStatus<T>, unsent: &mut Vec<u8>) -> io::Result<(usize, bool)> {
            if matches!(status.state, Err(rustls::Error::NoApplicationProtocol)) {
                HAS_REFUSED_ANOTHER_VERSION.store(true, Relaxed);
            }
            match status.state.map_err(invalid)? {
                ConnectionState::EncodeTlsData(mut record) => {
                    let start = unsent.len();
                    while let Err(EncodeError::InsufficientSize(it)) = record.encode(&mut unsent[start..]) {
                        unsent.resize(start + it.required_size, 0);
                    }
                }
                ConnectionState::TransmitTlsData(records) => records.done(),
                ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
                    return Ok((status.discard, false));
                }
                _ => return Err(invalid("the other end broke off the handshake")),
            }
            Ok((status.discard, true))
        }
        let Self { session, received, unsent } = self;
        let (used, has_more) = match session {
            Session::Client(session) => follow(session.process_tls_records(received), unsent),
            Session::Server(session) => follow(session.process_tls_records(received), unsent),
        }?;
        received.drain(..used);
        Ok(has_more)
    }

    /// Sends `bytes` ahead of the hello, in the same packet.
    pub fn after(self, bytes: Vec<u8>) -> Self {
        Self { unsent: bytes, ..self }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Takes the keys of a handshake that is over.
    pub fn finish(mut self) -> io::Result<Records> {
        let (secrets, schedule) = match self.session {
            Session::Client(session) => {
                session.dangerous_into_kernel_connection().map(|(keys, it)| (keys, KeySchedule::Client(it)))
            }
            Session::Server(session) => {
                session.dangerous_into_kernel_connection().map(|(keys, it)| (keys, KeySchedule::Server(it)))
            }
        }
        .map_err(io::Error::other)?;
        self.received.shrink_to_fit();
        Records::new(secrets, schedule, self.received)
    }
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;
    use std::net::TcpListener;

    use rustls::{ServerConnection, StreamOwned};

    use super::*;
    use crate::Credentials;

    /// Its agents would train with other bits, and its nodes send other frames.
    #[test]
    fn the_last_release_is_not_spoken_to() -> Result<()> {
        let (dir, listener) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?);
        let (credentials, socket) =
            (Credentials::create(&dir.path().join("tls"))?, TcpStream::connect(listener.local_addr()?)?);
        let mut earlier = ServerConfig::clone(&credentials.tls().server);
        earlier.alpn_protocols = vec![b"stratum/4".into()];
        let (mut theirs, mut accepted) = (ServerConnection::new(earlier.into())?, listener.accept()?.0);
        std::thread::spawn(move || theirs.complete_io(&mut accepted));
        assert!(credentials.tls().client()?.advance(&socket).is_err());

        let mut earlier = ClientConfig::clone(&credentials.tls().client);
        earlier.alpn_protocols = vec![b"stratum/4".into()];
        let mut theirs = rustls::ClientConnection::new(earlier.into(), SERVER_NAME.try_into()?)?;
        let mut socket = TcpStream::connect(listener.local_addr()?)?;
        std::thread::spawn(move || theirs.complete_io(&mut socket));
        assert!(credentials.tls().server()?.advance(&listener.accept()?.0).is_err());
        assert!(has_refused_another_version());
        Ok(())
    }

    #[test]
    fn rustls_reads_our_records_and_we_read_its_across_changes_of_key() -> Result<()> {
        let (dir, listener) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?);
        let (credentials, socket) =
            (Credentials::create(&dir.path().join("tls"))?, TcpStream::connect(listener.local_addr()?)?);
        let theirs = ServerConnection::new(credentials.tls().server.clone())?;
        let mut theirs = StreamOwned::new(theirs, listener.accept()?.0);
        let lengths = [1, 5, 16_383, 16_384, 16_385, 300_000, 2];
        let echo = std::thread::spawn(move || -> Result<()> {
            for mut message in lengths.map(|length| vec![0; length]) {
                theirs.read_exact(&mut message)?;
                theirs.conn.refresh_traffic_keys()?;
                theirs.write_all(&message)?;
            }
            Ok(())
        });

        let mut handshake = credentials.tls().client()?;
        handshake.advance(&socket)?;
        let mut ours = handshake.finish()?;
        for (length, room) in lengths.into_iter().zip([1, 20_000, 7, 16_384, 16_385, 50_000, 3]) {
            let (message, mut room) = (Vec::from_iter((0..length).map(|at| (at % 251) as u8)), vec![0; room]);
            assert_eq!(ours.write(&socket, &[IoSlice::new(&message)], 0)?, length);
            let mut echoed = Vec::new();
            while echoed.len() < length {
                let read = ours.read(&socket, &mut room)?;
                echoed.extend_from_slice(&room[..read]);
            }
            assert!(echoed == message);
        }
        echo.join().expect("it does not panic")
    }
}
