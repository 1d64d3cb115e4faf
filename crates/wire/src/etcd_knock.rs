//! Shows the bundled etcd in a call's first bytes that it is no stranger's. The other half is `etcd/knock.go`.
//!
//! The knock stands in for the random bytes of a TLS hello: half are random, and the rest are their HMAC. So an etcd that knows
//! nothing of it takes the call all the same.

use std::collections::BTreeMap;
use std::sync::Mutex;

use ring::hmac;
use ring::rand::{SecureRandom as _, SystemRandom};
use rustls::crypto::{GetRandomFailed, SecureRandom};
use stratum_base::lock;

use crate::Credentials;

const NONCE_BYTES: usize = 16;

/// What etcd and its callers make knocks with.
pub fn key(credentials: &Credentials) -> String {
    hex::encode(credentials.key_for("knocking at etcd"))
}

/// Random bytes for a TLS client that knocks. rustls makes no keys from them.
pub fn random(key: &str) -> &'static dyn SecureRandom {
    // rustls wants one that lives for ever, so each is made only once.
    static MADE: Mutex<BTreeMap<String, &'static Knocker>> = Mutex::new(BTreeMap::new());
    let make = || &*Box::leak(Box::new(Knocker(hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()))));
    *lock(&MADE).entry(key.to_owned()).or_insert_with(make)
}

#[derive(Debug)]
struct Knocker(hmac::Key);

impl SecureRandom for Knocker {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        SystemRandom::new().fill(bytes).map_err(|_| GetRandomFailed)?;
        if bytes.len() == 2 * NONCE_BYTES {
            let (nonce, tag) = bytes.split_at_mut(NONCE_BYTES);
            tag.copy_from_slice(&hmac::sign(&self.0, nonce).as_ref()[..NONCE_BYTES]);
        }
        Ok(())
    }
}
