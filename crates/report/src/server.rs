//! The live page and the metrics, for those who have the run's token.
//!
//! The token is not the run's credentials, so it can be given to Prometheus without giving away the cluster.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, ensure};
use axum::Router;
use axum::extract::{ConnectInfo, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::{Listener, ListenerExt};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::Deserialize;
use stratum_base::input::read_plain;
use stratum_base::{BadInput, lock};
use stratum_cluster::run_folder::open_own;
use subtle::ConstantTimeEq;
use tokio::io::{DuplexStream, copy_bidirectional};
use tokio_rustls::TlsAcceptor;

use crate::snapshot::{Observer, Snapshot};

const TOKEN_BYTES: usize = 16;
const RELAY_BYTES: usize = 16 << 10;

/// The most connections that have not shown the token. Each takes two descriptors, of the usual 1,024.
const MOST_STRANGERS: usize = 256;

/// Those connections, oldest first, each with a handle to hang up by.
type Strangers = Arc<Mutex<VecDeque<(SocketAddr, TcpStream)>>>;

/// A listener at which each newcomer beyond [`MOST_STRANGERS`] pushes the oldest stranger out.
struct Door(tokio::net::TcpListener, Strangers, Option<Arc<ServerConfig>>);

impl Listener for Door {
    type Io = DuplexStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            // Requests that have come are read first, so that no flood pushes their connections out.
            tokio::task::yield_now().await;
            let (connection, peer) = Listener::accept(&mut self.0).await;
            let Ok(handle) = connection.as_fd().try_clone_to_owned() else { continue };
            let mut strangers = lock(&self.1);
            strangers.push_back((peer, handle.into()));
            let excess = strangers.len().saturating_sub(MOST_STRANGERS);
            strangers.drain(..excess).for_each(|(_, oldest)| drop(oldest.shutdown(Shutdown::Both)));
            let (ours, theirs) = tokio::io::duplex(RELAY_BYTES);
            tokio::spawn(relay(connection, self.2.clone(), ours));
            return (theirs, peer);
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

/// A handshake is made here, where a slow one holds up nobody else's.
async fn relay(
    mut connection: tokio::net::TcpStream,
    tls: Option<Arc<ServerConfig>>,
    mut plain: DuplexStream,
) -> io::Result<(u64, u64)> {
    match tls {
        Some(tls) => {
            copy_bidirectional(&mut TlsAcceptor::from(tls).accept(connection).await?, &mut plain).await
        }
        None => copy_bidirectional(&mut connection, &mut plain).await,
    }
}

/// Listens for browsers and for Prometheus.
#[derive(Debug)]
pub struct Server {
    observer: Observer,
    listener: TcpListener,
    token: String,
    tls: Option<Arc<ServerConfig>>,
}

impl Server {
    /// Starts to listen. The token is made once, and kept in the run's `report.token` for its owner alone.
    pub fn bind(observer: Observer, address: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let path = observer.run.path("report.token");
        let token =
            token(&observer.run.0, &path).with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { observer, listener, token, tls: None })
    }

    /// Has it speak only HTTPS, with the chain of certificates and the key in these PEM files.
    pub fn encrypt(&mut self, cert: &Path, key: &Path) -> Result<()> {
        let load = || -> Result<_> {
            let chain = CertificateDer::pem_slice_iter(&read_plain(cert)?).collect::<Result<_, _>>()?;
            #[allow(deprecated, reason = "as in `wire`")]
            let builder =
                ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
            let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
            Ok(builder.with_single_cert(chain, PrivateKeyDer::from_pem_slice(&read_plain(key)?)?)?)
        };
        let unusable =
            |error| BadInput(format!("cannot use {} and {}: {error:#}", cert.display(), key.display()));
        self.tls = Some(load().map_err(unusable)?.into());
        Ok(())
    }

    /// What to open in a browser.
    pub fn url(&self) -> Result<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}/?token={}", self.listener.local_addr()?, self.token))
    }

    /// Answers until the process ends.
    pub fn run(self) -> Result<()> {
        let (observer, strangers) = (Arc::new(Mutex::new(self.observer)), Strangers::default());
        let view = |media_type: &'static str, render: fn(&Snapshot) -> Result<String>| {
            let observer = observer.clone();
            get(move || async move {
                respond(media_type, lock(&observer).look().and_then(|snapshot| render(&snapshot)))
            })
        };
        let router = Router::new()
            .route("/", view("text/html; charset=utf-8", |snapshot| Ok(snapshot.page(true))))
            .route("/data", view("application/json", |snapshot| Ok(snapshot.data(true).to_string())))
            .route("/metrics", view(prometheus::TEXT_FORMAT, |snapshot| snapshot.metrics()))
            .layer(from_fn_with_state((self.token, strangers.clone()), admit));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(async {
            // Axum tells handlers the peer's address only behind a listener of its own, such as a tap.
            let door =
                Door(tokio::net::TcpListener::from_std(self.listener)?, strangers, self.tls).tap_io(|_| {});
            axum::serve(door, router.into_make_service_with_connect_info::<SocketAddr>()).await
        })?)
    }
}

fn respond(media_type: &'static str, body: Result<String>) -> Response {
    match body {
        Ok(body) => {
            ([(header::CONTENT_TYPE, media_type), (header::CACHE_CONTROL, "no-store")], body).into_response()
        }
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n")).into_response(),
    }
}

#[derive(Deserialize)]
struct Ticket {
    token: Option<String>,
}

/// A browser shows the token in the URL, and Prometheus in a header.
async fn admit(
    State((token, strangers)): State<(String, Strangers)>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    Query(ticket): Query<Ticket>,
    headers: HeaderMap,
    request: Request,
    next: Next,
) -> Response {
    let bearer =
        headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    let shown = ticket.token.as_deref().or(bearer).unwrap_or_default();
    if shown.as_bytes().ct_eq(token.as_bytes()).into() {
        lock(&strangers).retain(|(stranger, _)| *stranger != peer);
        return next.run(request).await;
    }
    (StatusCode::UNAUTHORIZED, "open the URL that `stratum report --serve` printed\n").into_response()
}

fn token(run: &Path, path: &Path) -> Result<String> {
    if !path.exists() {
        let mut secret = [0; TOKEN_BYTES];
        getrandom::getrandom(&mut secret).map_err(|error| anyhow!("no random numbers: {error}"))?;
        // A temporary file is readable by its owner alone.
        let mut draft = tempfile::NamedTempFile::new_in(run)?;
        write!(draft, "{:032x}", u128::from_le_bytes(secret))?;
        draft.persist(path)?;
    }
    let token =
        std::io::read_to_string(open_own(path, std::fs::File::options().read(true))?)?.trim().to_owned();
    ensure!(token.len() >= 2 * TOKEN_BYTES, "the token is too short; remove the file to get a new one");
    Ok(token)
}
