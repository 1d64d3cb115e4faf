//! How agents, the coordinator and the submitter talk. All of it is authenticated and encrypted.
//!
//! A *message* goes one way, holds its sender's whole state, and is repeated as a heartbeat. A *query* gets an answer.

mod messages;
mod ports;
mod query;
mod roster;
mod sender;
mod server;

use stratum_wire::{Credentials, Security};

pub use self::messages::*;
pub use self::ports::{Interface, Reserved, resolve};
pub use self::query::{Answer, Client, Query, bytes_answer, json_answer};
pub use self::roster::{Contact, Roster};
pub use self::sender::Sender;
pub use self::server::{Received, Server};

/// Control traffic is small, and an agent must be heard before it knows the job, so it always uses TLS.
pub fn secured(credentials: &Credentials) -> Security {
    Security { credentials: credentials.clone(), tls: true }
}
