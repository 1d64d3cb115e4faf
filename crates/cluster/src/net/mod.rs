//! How agents, the coordinator and the submitter talk. All of it is authenticated and encrypted.
//!
//! *Letters* go one way, say their sender's whole state, and are repeated as heartbeats. *Queries* get an answer.

mod letters;
mod office;
mod ports;
mod post;
mod query;
mod roster;
mod rota;

use stratum_wire::{Credentials, Security};

pub use self::letters::*;
pub use self::office::{Mail, Open, open_office};
pub use self::ports::{Interface, Reserved, resolve};
pub use self::post::Post;
pub use self::query::{Answer, Client, Query, bytes_answer, json_answer};
pub use self::roster::{Contact, Gossip, Roster};
pub use self::rota::{Rota, wanted};

/// Control traffic is small, and an agent must be heard before it knows the job, so it always uses TLS.
pub fn secured(credentials: &Credentials) -> Security {
    Security { credentials: credentials.clone(), tls: true }
}
