//! A caller's first bytes, which show that it holds the run's token before it is given a place or any work.
//!
//! TLS shows the same, but only after a round trip, during which a stranger would hold a place too. A knock opens
//! nothing: whoever has overheard one still fails the handshake.

use std::io::{self, Read};
use std::net::TcpStream;

use ring::hmac;
use ring::rand::{SystemRandom, generate};

use crate::Credentials;
use crate::frame::invalid;

/// Makes each knock different, so that a listener can tell one that is played again.
pub(crate) type Nonce = [u8; 8];

/// A nonce and its SHA-256 HMAC.
const KNOCK_BYTES: usize = size_of::<Nonce>() + 32;

fn key(credentials: &Credentials) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &credentials.key_for("knocking"))
}

pub(crate) fn make(credentials: &Credentials) -> io::Result<Vec<u8>> {
    let nonce =
        generate::<Nonce>(&SystemRandom::new()).map_err(|_| io::Error::other("no random bytes"))?.expose();
    Ok([&nonce, hmac::sign(&key(credentials), &nonce).as_ref()].concat())
}

/// Reads the rest of a knock into `heard`, or as much as has come and fails with `WouldBlock`.
pub(crate) fn hear(credentials: &Credentials, socket: &TcpStream, heard: &mut Vec<u8>) -> io::Result<Nonce> {
    socket.take((KNOCK_BYTES - heard.len()) as u64).read_to_end(heard)?;
    match heard.split_first_chunk() {
        Some((nonce, tag)) if hmac::verify(&key(credentials), nonce, tag).is_ok() => Ok(*nonce),
        _ => {
            // Hanging up on an unread hello would be a reset, which the caller could not tell from a dying listener's.
            let _ = (&mut &*socket).read(&mut [0; 2048]);
            Err(invalid("a stranger knocks"))
        }
    }
}
