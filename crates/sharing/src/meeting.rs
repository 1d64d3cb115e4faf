//! How a worker learns the leader's address and the attempt's credentials, through the dataset's folder or bucket.
//!
//! It makes an empty file that is named after a new public key, and the leader writes its answer beside that, sealed for
//! the key. So whoever can write there may join, and whoever can only read learns nothing.

use std::collections::HashSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::agreement::{EphemeralPrivateKey, UnparsedPublicKey, X25519, agree_ephemeral};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::rand::SystemRandom;
use serde::{Deserialize, Serialize};
use stratum_base::warn;
use stratum_cluster::process::location;
use stratum_graph::{FolderStore, Meeting, Sharing, Store, TaskStore};
use stratum_wire::Credentials;

use crate::disk::check_name;
use crate::view::View;

const ANSWER: &str = ".answer";
const PUBLIC_KEY_BYTES: usize = 32;
const ANSWERS_AT_ONCE: usize = 16;

/// What the leader tells a worker.
#[derive(Serialize, Deserialize)]
pub(crate) struct Invitation {
    pub ips: Vec<IpAddr>,
    pub port: u16,
    /// The leader's kernel and network namespace.
    host: Option<(u64, u64)>,
    /// The name and the bytes of each file.
    credentials: Vec<(String, Vec<u8>)>,
}

fn this_host() -> Option<(u64, u64)> {
    location().map(|it| (it.kernel, it.network))
}

/// The loopback address of the same family.
pub(crate) fn loopback_like(ip: IpAddr) -> IpAddr {
    match ip {
        _ if ip.is_loopback() => ip,
        IpAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
    }
}

/// The folder of an attempt's credentials.
pub(crate) fn credentials_of(attempt: &str) -> String {
    format!("{attempt}/credentials")
}

/// Looks are frequent while something has just happened, and rare in the long run.
pub(crate) fn pause_since(event: Instant) {
    thread::sleep((event.elapsed() / 8).clamp(Duration::from_millis(10), Duration::from_secs(1)));
}

impl Invitation {
    pub fn new(ips: Vec<IpAddr>, port: u16, credentials: &Credentials) -> Result<Self> {
        let read = |entry: std::io::Result<fs::DirEntry>| {
            entry.and_then(|it| Ok((it.file_name().display().to_string(), fs::read(it.path())?)))
        };
        let credentials = fs::read_dir(credentials.dir())?.map(read).collect::<Result<_, _>>()?;
        Ok(Self { ips, port, host: this_host(), credentials })
    }

    /// Where to call the leader from here.
    pub fn routes(&self) -> Vec<IpAddr> {
        if self.host.is_some() && self.host == this_host() {
            return self.ips.iter().take(1).copied().map(loopback_like).collect();
        }
        self.ips.iter().copied().filter(|ip| !ip.is_loopback() || self.host.is_none()).collect()
    }

    /// Saves the credentials in a worker's private folder.
    pub fn credentials(&self, scratch: &Path, attempt: &str) -> Result<Credentials> {
        let (store, folder) = (FolderStore::new(scratch, Sharing::Alone), credentials_of(attempt));
        for (name, bytes) in &self.credentials {
            let name = format!("{folder}/{name}");
            check_name(&name).and_then(|()| store.put(&name, bytes))?;
        }
        Credentials::load(&scratch.join(folder))
    }

    /// Answers whoever asks, until the attempt ends.
    pub fn offer(&self, Meeting { home, folder, .. }: &Meeting, view: &View) {
        let (folder, mut answered, mut last_asked) =
            (format!("{folder}/meeting"), HashSet::new(), Instant::now());
        let answer = |key: &String| {
            let sealed = seal(&hex::decode(key).ok()?, postcard::to_stdvec(self).ok()?)?;
            let put = (!view.is_over()).then(|| home.put(&format!("{folder}/{key}{ANSWER}"), &sealed))?;
            put.inspect_err(|error| warn(format_args!("cannot yet admit a worker: {error:#}")))
                .ok()
                .map(|()| key.clone())
        };
        while !view.is_over() {
            let names = home.list(&folder).unwrap_or_default();
            answered.extend(names.iter().filter_map(|it| it.strip_suffix(ANSWER)).map(String::from));
            let is_new = |name: &&String| name.len() == 2 * PUBLIC_KEY_BYTES && !answered.contains(*name);
            for some in Vec::from_iter(names.iter().filter(is_new)).chunks(ANSWERS_AT_ONCE) {
                thread::scope(|scope| {
                    let all = Vec::from_iter(some.iter().map(|key| scope.spawn(|| answer(key))));
                    answered.extend(all.into_iter().filter_map(|it| it.join().ok().flatten()));
                });
                last_asked = Instant::now();
            }
            pause_since(last_asked);
        }
    }
}

/// A worker's request for an invitation. Dropping it removes its files.
pub(crate) struct Application {
    home: Arc<dyn Store>,
    name: String,
    key: Option<EphemeralPrivateKey>,
}

impl Application {
    pub fn make(Meeting { home, folder, .. }: &Meeting) -> Result<Self> {
        let (key, public) = new_key().context("no random bytes")?;
        let name = format!("{folder}/meeting/{}", hex::encode(public));
        home.put(&name, b"").map(|()| Self { home: home.clone(), name, key: Some(key) })
    }

    /// The leader's answer, if it has come. It can be opened only once.
    pub fn answer(&mut self) -> Result<Option<Invitation>> {
        let Some(sealed) = self.home.get_one(&format!("{}{ANSWER}", self.name))? else { return Ok(None) };
        let opened = self.key.take().and_then(|key| open(key, sealed));
        let invitation = opened.and_then(|it| postcard::from_bytes::<Invitation>(&it).ok());
        invitation.filter(|it| !it.ips.is_empty()).context("the leader's answer is damaged").map(Some)
    }
}

impl Drop for Application {
    fn drop(&mut self) {
        // What stays goes when the import ends.
        _ = self
            .home
            .remove_file(&self.name)
            .and_then(|()| self.home.remove_file(&format!("{}{ANSWER}", self.name)));
    }
}

fn new_key() -> Option<(EphemeralPrivateKey, Vec<u8>)> {
    let key = EphemeralPrivateKey::generate(&X25519, &SystemRandom::new()).ok()?;
    key.compute_public_key().ok().map(|public| (key, public.as_ref().into()))
}

/// The cipher that both ends can derive. It serves one message, so its nonce is zero.
fn cipher(own: EphemeralPrivateKey, other: &[u8]) -> Option<(LessSafeKey, Nonce)> {
    let derive = |secret: &[u8]| {
        let key = Salt::new(HKDF_SHA256, b"stratum import").extract(secret);
        key.expand(&[], &CHACHA20_POLY1305).ok().map(UnboundKey::from)
    };
    let key = agree_ephemeral(own, &UnparsedPublicKey::new(&X25519, other), derive).ok()??;
    Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12])))
}

fn seal(public_key: &[u8], mut message: Vec<u8>) -> Option<Vec<u8>> {
    let (key, own_public) = new_key()?;
    let (cipher, nonce) = cipher(key, public_key)?;
    cipher.seal_in_place_append_tag(nonce, Aad::from(&own_public), &mut message).ok()?;
    Some([own_public, message].concat())
}

fn open(key: EphemeralPrivateKey, mut sealed: Vec<u8>) -> Option<Vec<u8>> {
    let (public, message) = sealed.split_at_mut_checked(PUBLIC_KEY_BYTES)?;
    let (cipher, nonce) = cipher(key, public)?;
    cipher.open_in_place(nonce, Aad::from(&*public), message).ok().map(|it| it.to_vec())
}

#[test]
fn only_the_worker_that_asked_can_open_its_answer() {
    let [(own, public), (other, _)] = [(); 2].map(|()| new_key().unwrap());
    let sealed = seal(&public, b"a secret".into()).unwrap();
    assert!(!sealed.windows(6).any(|it| it == b"secret"));
    assert_eq!(open(other, sealed.clone()), None);
    assert_eq!(open(own, sealed), Some(b"a secret".into()));
}
