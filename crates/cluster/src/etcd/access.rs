//! What lets a client into etcd: its certificates, and logins at a pace that a site's etcd can bear.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::Value;
use stratum_base::timeouts::{ETCD_REQUEST, HANDSHAKE, SCHEDULER_PATIENCE};
use stratum_job::EtcdSpec;
use stratum_wire::etcd_knock;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};

use super::client::Denied;

/// The bytes of `ca`, `cert` and `key`.
#[derive(PartialEq)]
pub struct Pems {
    authority: Option<Vec<u8>>,
    identity: Option<(Vec<u8>, Vec<u8>)>,
}

impl Pems {
    pub fn read(spec: &EtcdSpec) -> Result<Self> {
        let [ca, cert, key] = [&spec.ca, &spec.cert, &spec.key].map(|it| it.as_deref().map(read).transpose());
        Ok(Self { authority: ca?, identity: cert?.zip(key?) })
    }

    /// An HTTP client that uses them.
    pub fn client(&self, knock: Option<&str>) -> Result<ureq::Agent> {
        #[allow(deprecated, reason = "as in `wire`: the successor, aws-lc, is a far longer build")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider.secure_random = knock.map_or(provider.secure_random, etcd_knock::random);
        let identity =
            self.identity.as_ref().map(|(cert, key)| identity(cert, key, &provider)).transpose()?;
        let roots = self.authority.as_deref().map_or_else(|| Ok(system_roots()), certificates)?;
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(provider))
            .root_certs(RootCerts::new_with_certs(&roots))
            .client_cert(identity);
        let config = ureq::Agent::config_builder().tls_config(tls.build()).proxy(None);
        Ok(config.http_status_as_error(false).build().into())
    }
}

/// A renewal replaces the two files one after the other, and `ureq` panics on a key that is not the certificate's.
fn identity(cert: &[u8], key: &[u8], provider: &rustls::crypto::CryptoProvider) -> Result<ClientCert> {
    use rustls::pki_types::{PrivateKeyDer, pem::PemObject};

    let chain = certificates(cert)?;
    let ders = chain.iter().map(|it| it.der().to_vec().into()).collect();
    rustls::sign::CertifiedKey::from_der(ders, PrivateKeyDer::from_pem_slice(key)?, provider)
        .context("`key` is not the key of `cert`")?;
    Ok(ClientCert::new_with_certs(&chain, PrivateKey::from_pem(key)?))
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    stratum_base::input::read_plain(path).with_context(|| format!("cannot read {}", path.display()))
}

fn system_roots() -> Vec<Certificate<'static>> {
    let found = rustls_native_certs::load_native_certs().certs;
    found.iter().map(|it| Certificate::from_der(it).to_owned()).collect()
}

fn certificates(pem: &[u8]) -> Result<Vec<Certificate<'static>>> {
    let items = parse_pem(pem).collect::<Result<Vec<_>, _>>()?;
    Ok(items
        .into_iter()
        .filter_map(|item| if let PemItem::Certificate(cert) = item { Some(cert) } else { None })
        .collect())
}

/// A login costs etcd some 60 ms of a core, also if its client has given up, and all machines log in at once.
/// So a client waits ever longer for an answer, and repeats a login that was refused ever more rarely.
#[derive(Default)]
pub struct Logins {
    /// How many in a row have had no answer in time.
    timeouts: u32,
    refusal: Option<Refusal>,
}

struct Refusal {
    login: Value,
    why: Denied,
    at: Instant,
    pause: Duration,
}

impl Logins {
    /// How long to wait for the answer to `login`, or its last refusal if that still stands.
    pub fn patience(&self, now: Instant, login: &Value) -> Result<Duration, Denied> {
        match &self.refusal {
            Some(it) if it.login == *login && now < it.at + it.pause => Err(it.why.clone()),
            _ => Ok(HANDSHAKE * (1 << self.timeouts.min(6))),
        }
    }

    /// Takes note of how `login` and the request after it have failed, if they have.
    pub fn note(&mut self, now: Instant, login: Value, error: Option<&anyhow::Error>) {
        let has_timed_out = matches!(error.and_then(|it| it.downcast_ref()), Some(ureq::Error::Timeout(_)));
        self.timeouts = if has_timed_out { self.timeouts + 1 } else { 0 };
        let earlier = self.refusal.take().filter(|it| it.login == login);
        let pause = earlier.map_or(ETCD_REQUEST, |it| SCHEDULER_PATIENCE.min(2 * it.pause));
        let why = error.and_then(|it| it.downcast_ref()).cloned();
        self.refusal = why.map(|why| Refusal { login, why, at: now, pause });
    }
}

#[test]
fn a_refused_login_is_repeated_ever_more_rarely_and_a_new_password_is_tried_at_once() {
    let (mut logins, began, wrong) = (Logins::default(), Instant::now(), Value::from("wrong"));
    let (mut now, mut sent) = (began, 0);
    while now < began + Duration::from_secs(600) {
        now += Duration::from_millis(100);
        if logins.patience(now, &wrong).is_ok() {
            logins.note(now, wrong.clone(), Some(&Denied::User("no".into()).into()));
            sent += 1;
        }
    }
    assert_eq!(sent, 15);
    assert!(logins.patience(now, &wrong).is_err() && logins.patience(now, &"right".into()).is_ok());
}

#[test]
fn a_login_comes_to_wait_for_as_long_as_a_thousand_take() {
    let (mut logins, now) = (Logins::default(), Instant::now());
    for _ in 0..3 {
        logins.note(now, Value::Null, Some(&ureq::Error::Timeout(ureq::Timeout::Global).into()));
    }
    assert!(logins.patience(now, &Value::Null).is_ok_and(|it| it > 1000 * Duration::from_millis(60)));
}
