//! How two ends prove to each other that they hold the run's token. There is no I/O here.
//!
//! 1. The caller says *hello*: the version, whether TLS follows, its greeting's length and a nonce.
//! 2. The listener answers with a *challenge*: a nonce of its own.
//! 3. The caller sends its *greeting*.
//!
//! Each message ends with an HMAC of everything said so far. So a stranger gets no answer and has nothing
//! allocated for it, and a recorded conversation gets no further than the fresh nonce.
//!
//! If TLS follows, the caller's first words in it are a *digest* of this handshake. Otherwise someone on the way
//! could join one caller's greeting to another's session.

use std::io::{self, ErrorKind};

use ring::digest::{Digest, SHA256, digest};
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};

use crate::Security;

const VERSION: &[u8; 8] = b"stratum3";
const NONCE_BYTES: usize = 16;
const SEAL_BYTES: usize = 32;

pub(crate) const HELLO_BYTES: usize = VERSION.len() + 1 + 2 + NONCE_BYTES + SEAL_BYTES;
pub(crate) const CHALLENGE_BYTES: usize = NONCE_BYTES + SEAL_BYTES;

pub(crate) fn random_bytes<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).map_err(|_| io::Error::other("the system gives no random bytes"))?;
    Ok(bytes)
}

/// One end's record of a handshake.
pub(crate) struct Handshake {
    security: Security,
    said: Vec<u8>,
}

impl Handshake {
    pub fn new(security: &Security) -> Self {
        Self { security: security.clone(), said: Vec::new() }
    }

    /// The caller's first message.
    pub fn hello(&mut self, greeting: &[u8]) -> io::Result<Vec<u8>> {
        let length = u16::try_from(greeting.len())
            .map_err(|_| io::Error::new(ErrorKind::InvalidInput, "a greeting holds less than 64 KiB"))?;
        let nonce = random_bytes::<NONCE_BYTES>()?;
        Ok(self.seal(&[VERSION, &[self.security.tls.into()][..], &length.to_le_bytes(), &nonce].concat()))
    }

    /// The listener's answer to `hello`, and how many bytes the caller will send next.
    pub fn challenge(&mut self, hello: &[u8]) -> io::Result<(Vec<u8>, usize)> {
        match self.open(hello)?.strip_prefix(VERSION) {
            Some(&[tls, low, high, ..]) if tls == u8::from(self.security.tls) => {
                let greeting_bytes = usize::from(u16::from_le_bytes([low, high]));
                Ok((self.seal(&random_bytes::<NONCE_BYTES>()?), greeting_bytes + SEAL_BYTES))
            }
            _ => Err(stranger()),
        }
    }

    /// The caller's answer to `challenge`.
    pub fn greet(&mut self, challenge: &[u8], greeting: &[u8]) -> io::Result<Vec<u8>> {
        self.open(challenge)?;
        Ok(self.seal(greeting))
    }

    /// What the other end's next message says, if its seal is right.
    pub fn open<'a>(&mut self, message: &'a [u8]) -> io::Result<&'a [u8]> {
        let (body, seal) = message.split_last_chunk::<SEAL_BYTES>().ok_or_else(stranger)?;
        self.record(body);
        hmac::verify(self.security.credentials.token(), &self.said, seal).map_err(|_| stranger())?;
        Ok(body)
    }

    /// Stands for all that has been said, nonces included.
    pub fn digest(&self) -> Digest {
        digest(&SHA256, &self.said)
    }

    fn seal(&mut self, body: &[u8]) -> Vec<u8> {
        self.record(body);
        [body, hmac::sign(self.security.credentials.token(), &self.said).as_ref()].concat()
    }

    fn record(&mut self, body: &[u8]) {
        self.said.extend((body.len() as u64).to_le_bytes());
        self.said.extend(body);
    }
}

fn stranger() -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, "the other end does not hold this run's credentials")
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;
    use crate::Credentials;

    static SECURITY: LazyLock<Security> = LazyLock::new(|| {
        let dir = tempfile::tempdir().unwrap();
        Security { credentials: Credentials::create(&dir.path().join("credentials")).unwrap(), tls: false }
    });

    /// Runs a handshake in which `meddle` sees each message, with its number, on the way.
    fn converse(greeting: &[u8], mut meddle: impl FnMut(usize, Vec<u8>) -> Vec<u8>) -> io::Result<Vec<u8>> {
        let (mut caller, mut listener) = (Handshake::new(&SECURITY), Handshake::new(&SECURITY));
        let (challenge, next_bytes) = listener.challenge(&meddle(0, caller.hello(greeting)?))?;
        let last = caller.greet(&meddle(1, challenge), greeting)?;
        assert_eq!(last.len(), next_bytes);
        listener.open(&meddle(2, last)).map(Vec::from)
    }

    #[test]
    fn a_recorded_conversation_cannot_be_replayed() {
        let mut recorded = Vec::new();
        let mut record = |_, message: Vec<u8>| {
            recorded.push(message.clone());
            message
        };
        converse(b"hi", &mut record).unwrap();
        let mut listener = Handshake::new(&SECURITY);
        listener.challenge(&recorded[0]).unwrap();
        assert!(listener.open(&recorded[2]).is_err());
        let mut caller = Handshake::new(&SECURITY);
        caller.hello(b"hi").unwrap();
        assert!(caller.greet(&recorded[1], b"hi").is_err());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn the_greeting_arrives(greeting: Vec<u8>) {
            prop_assert_eq!(converse(&greeting, |_, message| message).unwrap(), greeting);
        }

        #[test]
        fn any_changed_byte_is_refused(greeting: Vec<u8>, victim in 0..3usize, place: Index, flips in 1..=255u8) {
            let outcome = converse(&greeting, |number, mut message| {
                *place.get_mut(&mut message) ^= if number == victim { flips } else { 0 };
                message
            });
            prop_assert_eq!(outcome.unwrap_err().kind(), ErrorKind::PermissionDenied);
        }

        #[test]
        fn noise_is_refused(noise: Vec<u8>, victim in 0..3usize) {
            let outcome = converse(b"hi", |number, message| if number == victim { noise.clone() } else { message });
            prop_assert_eq!(outcome.unwrap_err().kind(), ErrorKind::PermissionDenied);
        }
    }
}
