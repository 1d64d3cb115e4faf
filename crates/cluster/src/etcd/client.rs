//! The few etcd calls that Stratum makes, through etcd's JSON gateway.
//!
//! The gRPC clients need `protoc` to build and an async runtime to run, and a few blocking calls need neither.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stratum_base::timeouts::ETCD_REQUEST;
use stratum_job::EtcdSpec;
use stratum_protocol::etcd_members::Member;
use stratum_protocol::{AssignmentId, Machine};
use stratum_wire::{Credentials, etcd_knock};

use super::access::{Logins, Pems, read};
use crate::process::within;

/// Which etcd to use, and the run's corner of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    /// Where it is, and how to prove who we are.
    pub spec: EtcdSpec,
    /// Goes before every key.
    pub prefix: String,
    /// What to [knock](etcd_knock) with, if the agents run it.
    pub knock: Option<String>,
    /// Which bundled etcd it is. A later one may answer at the same addresses, with the same credentials.
    pub cluster: AssignmentId,
}

impl Target {
    /// The site's own etcd, or else the members of the bundled `cluster` that listen at `members`.
    pub fn new(
        site: Option<&EtcdSpec>,
        credentials: &Credentials,
        cluster: AssignmentId,
        members: impl IntoIterator<Item = SocketAddr>,
    ) -> Self {
        let spec = site.cloned().unwrap_or_else(|| {
            let files = credentials.pem_files();
            let endpoints = members.into_iter().map(super::url).collect();
            EtcdSpec {
                endpoints,
                ca: Some(files.ca),
                cert: Some(files.cert),
                key: Some(files.key),
                ..EtcdSpec::default()
            }
        });
        let knock = site.is_none().then(|| etcd_knock::key(credentials));
        Self { spec, prefix: format!("/stratum/{}/", credentials.id()), knock, cluster }
    }
}

/// etcd is there, and will not serve this client until the user has changed something.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum Denied {
    #[error(
        "TLS with etcd has failed ({0}); name its authority as `ca`, and a certificate that it takes as `cert` and `key`"
    )]
    Certificate(String),
    #[error(
        "etcd refuses this run ({0}). If it has authentication, give a `user` who may write under /stratum/ and a \
         `password_file`. Any `cert` must then have no common name"
    )]
    User(String),
}

/// Whether an answer is about who asks. etcd gives 400 for a missing or wrong login, but also for a lease that exists.
fn is_denial(status: u16, text: &str) -> bool {
    let is_of_the_request = text.contains("etcdserver: ") && !text.contains("auth") && !text.contains("user");
    matches!(status, 401 | 403) || (status == 400 && !is_of_the_request)
}

/// Refuses a site's etcd whose files cannot be read here, or that turns the run away. One that is silent is waited for.
pub fn check_site(spec: &EtcdSpec) -> Result<()> {
    let has_certificates = spec.ca.is_some() || spec.cert.is_some();
    if let Some(plain) = spec.endpoints.iter().find(|it| has_certificates && it.starts_with("http://")) {
        stratum_base::bad_input!(
            "[cluster.etcd]: {plain} has no TLS, so `ca` and `cert` would be unused; write https://, or leave them out"
        );
    }
    let target =
        Target { spec: spec.clone(), prefix: "/stratum/".into(), knock: None, cluster: Default::default() };
    let endpoints = spec.endpoints.len();
    let check = move || {
        let (mut etcd, mut verdict) = (Etcd::new(target)?, Ok(()));
        for _ in 0..endpoints {
            match etcd.remove_if("absent", "") {
                Ok(()) => return Ok(()),
                Err(error) if error.is::<Denied>() => verdict = Err(error),
                Err(_) => {}
            }
        }
        verdict
    };
    within(2 * ETCD_REQUEST, check)
        .unwrap_or(Ok(()))
        .map_err(|error| stratum_base::BadInput(format!("[cluster.etcd]: {error:#}")).into())
}

/// What etcd calls the member of `cluster` on `host`.
pub fn member_name(host: &Machine, cluster: AssignmentId) -> String {
    format!("{host}@{}", cluster.0)
}

/// Whether a member's name is of `cluster`.
fn is_of(name: &str, cluster: AssignmentId) -> bool {
    name.split_once('@').is_some_and(|(_, id)| id == cluster.0.to_string())
}

/// A condition of a transaction.
pub enum Guard {
    /// The key has this value, or with `None` does not exist.
    Is(&'static str, Option<String>),
    /// The key exists.
    Exists(String),
}

/// A client. It stays with a member until that one fails to answer.
pub struct Etcd {
    target: Target,
    /// What `http` was made from.
    pems: Pems,
    http: ureq::Agent,
    /// Counts up to the next member at each failure.
    turn: usize,
    /// From the last login.
    token: Option<String>,
    logins: Logins,
}

impl Etcd {
    /// Reads the certificates, and connects to nothing yet.
    pub fn new(target: Target) -> Result<Self> {
        let pems = Pems::read(&target.spec)?;
        let http = pems.client(target.knock.as_deref())?;
        target.spec.password_file.as_deref().map(read).transpose()?;
        let turn = fastrand::usize(..1 << 16);
        Ok(Self { target, pems, http, turn, token: None, logins: Logins::default() })
    }

    /// Makes `client` one of `target`, and keeps its connections if only the members have changed.
    pub fn aim(client: &mut Option<Self>, target: Target) -> Result<&mut Self> {
        match client.take() {
            Some(mut etcd) if etcd.target.spec.cert == target.spec.cert => {
                let (before, after) = (&etcd.target.spec.endpoints, &target.spec.endpoints);
                let current = before.get(etcd.turn % before.len().max(1));
                etcd.turn = after.iter().position(|endpoint| Some(endpoint) == current).unwrap_or(etcd.turn);
                Ok(client.insert(Self { target, ..etcd }))
            }
            _ => Ok(client.insert(Self::new(target)?)),
        }
    }

    /// Whether it is the agents' own etcd, and not the site's.
    pub fn is_bundled(&self) -> bool {
        self.target.knock.is_some()
    }

    /// Which bundled etcd it is meant for.
    pub(super) fn cluster(&self) -> AssignmentId {
        self.target.cluster
    }

    /// Calls a method of the v3 API, such as `lease/grant`.
    pub fn call(&mut self, method: &str, request: &Value) -> Result<Value> {
        // Tokens expire, and an etcd that has lost its data asks for none. A request that is denied has done nothing.
        let answer = self.post(method, request, ETCD_REQUEST).or_else(|error| {
            match (error.downcast_ref(), &self.target.spec) {
                (Some(Denied::User(_)), EtcdSpec { user: Some(name), password_file: Some(file), .. }) => {
                    let login =
                        json!({ "name": name, "password": String::from_utf8(read(file)?)?.lines().next() });
                    self.post_after(login, method, request)
                }
                _ => Err(error),
            }
        });
        if answer.is_err() {
            self.turn += 1;
            // Files that are half written leave the old ones in use.
            _ = self.take_renewed_certificates();
        }
        answer
    }

    fn post_after(&mut self, login: Value, method: &str, request: &Value) -> Result<Value> {
        let patience = self.logins.patience(Instant::now(), &login)?;
        self.token = None;
        let answer = self.post("auth/authenticate", &login, patience).and_then(|answer| {
            self.token = answer["token"].as_str().map(Into::into);
            self.post(method, request, ETCD_REQUEST)
        });
        self.logins.note(Instant::now(), login, answer.as_ref().err());
        answer
    }

    fn take_renewed_certificates(&mut self) -> Result<()> {
        if !self.is_bundled()
            && let pems = Pems::read(&self.target.spec)?
            && pems != self.pems
        {
            (self.http, self.pems) = (pems.client(None)?, pems);
        }
        Ok(())
    }

    fn post(&self, method: &str, request: &Value, patience: Duration) -> Result<Value> {
        let endpoints = &self.target.spec.endpoints;
        ensure!(!endpoints.is_empty(), "etcd has no members");
        let url = format!("{}/v3/{method}", endpoints[self.turn % endpoints.len()].trim_end_matches('/'));
        let post = self.http.post(&url).config().timeout_global(Some(patience)).build();
        let post = self.token.iter().fold(post, |post, it| post.header("Authorization", it));
        let mut response = match post.send(request.to_string()) {
            Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::InvalidData && !self.is_bundled() => {
                bail!(Denied::Certificate(error.to_string()))
            }
            response => response?,
        };
        let text = response.body_mut().read_to_string()?;
        let is_denied = is_denial(response.status().as_u16(), &text) && !self.is_bundled();
        ensure!(!is_denied, Denied::User(text.trim().into()));
        let body: Value = serde_json::from_str(&text)?;
        ensure!(response.status().is_success() && body.get("error").is_none(), "etcd answered {body}");
        Ok(body)
    }

    /// A key's value, as a quorum knows it.
    pub fn get(&mut self, key: &str) -> Result<Option<String>> {
        let answer = self.call("kv/range", &json!({ "key": self.key(key) }))?;
        answer["kvs"].get(0).map(|entry| decode(&entry["value"])).transpose()
    }

    /// The keys under `prefix`, which ends in a slash, without that and with their values.
    pub fn get_all(&mut self, prefix: &str) -> Result<Vec<(String, String)>> {
        let range = json!({ "key": self.key(prefix), "range_end": self.key(&prefix.replace('/', "0")) });
        let (answer, skipped) = (self.call("kv/range", &range)?, self.target.prefix.len() + prefix.len());
        let pair =
            |entry: &Value| Ok((decode(&entry["key"])?[skipped..].to_owned(), decode(&entry["value"])?));
        answer["kvs"].as_array().into_iter().flatten().map(pair).collect()
    }

    /// Sets keys, under a lease unless that is zero, if all guards hold. Returns whether they did.
    pub fn put_if(&mut self, guards: &[Guard], pairs: &[(&str, String)], lease: i64) -> Result<bool> {
        let compare = |guard: &Guard| match guard {
            Guard::Is(key, Some(value)) => {
                json!({ "key": self.key(key), "target": "VALUE", "value": BASE64_STANDARD.encode(value) })
            }
            Guard::Is(key, None) => {
                json!({ "key": self.key(key), "target": "CREATE", "create_revision": "0" })
            }
            Guard::Exists(key) => {
                json!({ "key": self.key(key), "target": "CREATE", "result": "GREATER", "create_revision": "0" })
            }
        };
        let put = |(key, value): &(&str, String)| {
            let value = BASE64_STANDARD.encode(value);
            json!({ "request_put": { "key": self.key(key), "value": value, "lease": lease.to_string() } })
        };
        let (compare, puts) =
            (Vec::from_iter(guards.iter().map(compare)), Vec::from_iter(pairs.iter().map(put)));
        let answer = self.call("kv/txn", &json!({ "compare": compare, "success": puts }))?;
        Ok(answer["succeeded"] == true)
    }

    /// Removes a key, if it has this value.
    pub fn remove_if(&mut self, key: &str, value: &str) -> Result<()> {
        let compare =
            json!({ "key": self.key(key), "target": "VALUE", "value": BASE64_STANDARD.encode(value) });
        let remove = json!({ "request_delete_range": { "key": self.key(key) } });
        self.call("kv/txn", &json!({ "compare": [compare], "success": [remove] })).map(drop)
    }

    /// Creates the lease with this id.
    pub fn grant(&mut self, lease: i64, life: Duration) -> Result<()> {
        self.call("lease/grant", &json!({ "ID": lease.to_string(), "TTL": life.as_secs() })).map(drop)
    }

    /// Renews a lease, and if it was still alive returns etcd's revision, which every write changes.
    pub fn renew(&mut self, lease: i64) -> Result<Option<Value>> {
        let answer = self.call("lease/keepalive", &json!({ "ID": lease.to_string() }))?;
        let is_alive = answer["result"]["TTL"].as_str().is_some_and(|seconds| seconds != "0");
        Ok(is_alive.then(|| answer["result"]["header"]["revision"].clone()))
    }

    /// Whether a member answers at all, with or without a quorum.
    pub fn answers(&mut self) -> bool {
        self.call("cluster/member/list", &json!({})).is_ok()
    }

    /// etcd's members, as a quorum knows them. It fails if their names show them to be of another cluster.
    pub fn members(&mut self) -> Result<Vec<Member>> {
        let answer = self.call("cluster/member/list", &json!({ "linearizable": true }))?;
        let mut names =
            answer["members"].as_array().into_iter().flatten().filter_map(|entry| entry["name"].as_str());
        if !names.all(|name| is_of(name, self.target.cluster)) {
            self.turn += 1;
            bail!("another etcd answers there");
        }
        let member = |entry: &Value| {
            Some(Member {
                id: entry["ID"].as_str()?.into(),
                name: entry["name"].as_str().and_then(|name| name.split('@').next()).map(Into::into),
                peer_url: entry["peerURLs"][0].as_str()?.into(),
                client_url: entry["clientURLs"][0].as_str().map(Into::into),
                is_learner: entry["isLearner"] == true,
            })
        };
        let members = answer["members"].as_array().and_then(|all| all.iter().map(member).collect());
        members.with_context(|| format!("etcd lists its members as {answer}"))
    }

    fn key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.target.prefix))
    }
}

fn decode(field: &Value) -> Result<String> {
    Ok(String::from_utf8(BASE64_STANDARD.decode(field.as_str().unwrap_or_default())?)?)
}

#[test]
fn members_of_another_cluster_are_told_apart() {
    let (old, new) = (AssignmentId(1), AssignmentId(2));
    let name = member_name(&"a".into(), new);
    assert!(is_of(&name, new) && !is_of(&name, old));
}

#[test]
fn a_request_that_etcd_finds_wrong_is_no_refused_login() {
    for why in ["user name is empty", "authentication is not enabled", "revision of auth store is old"] {
        assert!(is_denial(400, &format!("etcdserver: {why}")), "{why}");
    }
    for why in ["lease already exists", "too many operations in txn request"] {
        assert!(!is_denial(400, &format!("etcdserver: {why}")), "{why}");
    }
}
