//! Connections between the processes of a run.
//!
//! Every connection opens with a TLS handshake, in which both ends prove that they hold the run's [`Credentials`].
//! It then carries checksummed frames. There are two ways to use one:
//!
//! - A [`Link`] is a single encrypted connection that blocks. It suits requests and control messages.
//! - A [`Channel`] joins two nodes for a whole generation. It has heartbeats, and after a cut it reconnects and
//!   resumes at the byte where it stopped. One thread runs [`keep_connected`] for all of a node's channels.

mod channel;
mod connection;
mod connector;
mod credentials;
pub mod etcd_knock;
mod frame;
mod handshake;
mod knock;
mod link;
mod listener;
mod loan;
mod pacing;
mod poller;
mod records;
mod tls;

pub use channel::{Channel, Mark};
pub use connector::{is_this_host, keep_connected};
pub use credentials::{Credentials, PemFiles, SERVER_NAME};
pub use frame::{FRAME_OVERHEAD_BYTES, Incoming, Outgoing};
pub use link::{Link, Needless};
pub use listener::Listener;
pub use loan::Loan;
pub use poller::{Poller, Way};
pub use tls::has_refused_another_version;
