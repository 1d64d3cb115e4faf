//! Connections between the processes of a run.
//!
//! A [`Link`] is a TCP connection that carries checksummed frames. Both ends always prove that they
//! hold the run's [`Credentials`]. With [`Security::tls`] the frames are also encrypted, and safe from someone
//! who can rewrite packets on the way. Nothing here starts a thread, and a plain link owns no buffer.
//!
//! A link blocks, unless it is told to stop. Its frames then move piece by piece, and a [`Bell`] does the waiting.

mod bell;
mod brake;
mod credentials;
mod frame;
mod handshake;
mod link;
mod listener;
mod pacing;
mod tls;
mod watch;

pub use bell::Bell;
pub use credentials::{Credentials, PemFiles, SERVER_NAME};
pub use frame::{FRAME_OVERHEAD_BYTES, Incoming, Outgoing};
pub use link::Link;
pub use listener::Listener;
pub use watch::{Tripwire, Watch};

/// How links are protected. Both ends must agree.
#[derive(Clone, Debug)]
pub struct Security {
    /// What each end must prove that it holds.
    pub credentials: Credentials,
    /// Whether frames are encrypted.
    pub tls: bool,
}
