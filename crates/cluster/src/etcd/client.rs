//! The few etcd calls that Stratum makes, through etcd's JSON gateway.
//!
//! The gRPC clients need `protoc` to build and an async runtime to run, and five blocking calls need neither.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stratum_job::EtcdSpec;
use stratum_wire::Credentials;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};

/// Short enough to try every member within one lease.
const TIMEOUT: Duration = Duration::from_millis(1500);

/// Which etcd to use, and the run's corner of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    /// Where it is, and how to prove who we are.
    pub spec: EtcdSpec,
    /// Goes before every key.
    pub prefix: String,
}

impl Target {
    /// The site's own etcd, or else the bundled members that listen at `members`.
    pub fn new(
        site: Option<&EtcdSpec>,
        credentials: &Credentials,
        members: impl Iterator<Item = SocketAddr>,
    ) -> Self {
        let spec = site.cloned().unwrap_or_else(|| {
            let files = credentials.pem_files();
            let endpoints = members.map(|address| format!("https://{address}")).collect();
            EtcdSpec { endpoints, ca: Some(files.ca), cert: Some(files.cert), key: Some(files.key) }
        });
        Self { spec, prefix: format!("/stratum/{}/", credentials.id()) }
    }
}

/// A condition of a transaction: the key has this value, or does not exist.
pub type Guard<'a> = (&'a str, Option<&'a str>);

/// A client. It stays with a member until that one fails to answer.
#[derive(Debug)]
pub struct Etcd {
    target: Target,
    http: ureq::Agent,
    failures: usize,
}

impl Etcd {
    /// Reads the certificates, and connects to nothing yet.
    pub fn new(target: Target) -> Result<Self> {
        let spec = &target.spec;
        let identity = spec.cert.as_deref().zip(spec.key.as_deref()).map(|(cert, key)| -> Result<_> {
            Ok(ClientCert::new_with_certs(&certificates(cert)?, PrivateKey::from_pem(&read(key)?)?))
        });
        #[allow(deprecated, reason = "as in `wire`: the successor, aws-lc, is a far longer build")]
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::ring::default_provider()))
            .root_certs(RootCerts::new_with_certs(&spec.ca.as_deref().map_or(Ok(Vec::new()), certificates)?))
            .client_cert(identity.transpose()?);
        let config = ureq::Agent::config_builder().tls_config(tls.build()).proxy(None);
        let http = config.timeout_global(Some(TIMEOUT)).http_status_as_error(false).build().into();
        Ok(Self { target, http, failures: 0 })
    }

    /// What it talks to.
    pub fn target(&self) -> &Target {
        &self.target
    }

    /// Calls a method of the v3 API, such as `lease/grant`.
    pub fn call(&mut self, method: &str, request: &Value) -> Result<Value> {
        let endpoints = &self.target.spec.endpoints;
        ensure!(!endpoints.is_empty(), "etcd has no members");
        let url = format!("{}/v3/{method}", endpoints[self.failures % endpoints.len()].trim_end_matches('/'));
        let post = || -> Result<Value> {
            let mut response = self.http.post(&url).send(request.to_string())?;
            let body: Value = serde_json::from_slice(&response.body_mut().read_to_vec()?)?;
            ensure!(response.status().is_success() && body.get("error").is_none(), "etcd answered {body}");
            Ok(body)
        };
        post().inspect_err(|_| self.failures += 1)
    }

    /// A key's value, as a quorum knows it.
    pub fn get(&mut self, key: &str) -> Result<Option<String>> {
        let answer = self.call("kv/range", &json!({ "key": self.key(key) }))?;
        let value = answer["kvs"][0]["value"].as_str();
        value.map(|value| Ok(String::from_utf8(BASE64_STANDARD.decode(value)?)?)).transpose()
    }

    /// Sets a key, under a lease if one is given, if all guards hold. Returns whether they did.
    pub fn put_if(&mut self, guards: &[Guard], key: &str, value: &str, lease: Option<&str>) -> Result<bool> {
        let compare = |&(key, value): &Guard| match value {
            Some(value) => {
                json!({ "key": self.key(key), "target": "VALUE", "value": BASE64_STANDARD.encode(value) })
            }
            None => json!({ "key": self.key(key), "target": "CREATE", "create_revision": "0" }),
        };
        let put = json!({ "key": self.key(key), "value": BASE64_STANDARD.encode(value), "lease": lease.unwrap_or("0") });
        let compare: Vec<_> = guards.iter().map(compare).collect();
        Ok(
            self.call("kv/txn", &json!({ "compare": compare, "success": [{ "request_put": put }] }))?["succeeded"]
                == true,
        )
    }

    /// A new lease's id.
    pub fn grant(&mut self, life: Duration) -> Result<String> {
        let answer = self.call("lease/grant", &json!({ "TTL": life.as_secs() }))?;
        answer["ID"].as_str().map(String::from).ok_or_else(|| anyhow!("etcd granted no lease: {answer}"))
    }

    /// Renews a lease, and returns whether it was still alive.
    pub fn renew(&mut self, lease: &str) -> Result<bool> {
        let answer = self.call("lease/keepalive", &json!({ "ID": lease }))?;
        Ok(answer["result"]["TTL"].as_str().is_some_and(|seconds| seconds != "0"))
    }

    fn key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.target.prefix))
    }
}

fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

fn certificates(path: &Path) -> Result<Vec<Certificate<'static>>> {
    let pem = read(path)?;
    let items = parse_pem(&pem).collect::<Result<Vec<_>, _>>()?;
    Ok(items
        .into_iter()
        .filter_map(|item| if let PemItem::Certificate(cert) = item { Some(cert) } else { None })
        .collect())
}
