//! How agents, the coordinator and the submitter talk. All of it is authenticated and encrypted.
//!
//! A *message* goes one way, holds its sender's whole state, and is repeated as a heartbeat. A *query* gets an answer.

mod address;
mod agent_watch;
mod messages;
mod port_watch;
mod ports;
mod query;
mod repeats;
mod roster;
mod sender;
mod server;
mod stores;
mod turns;

pub use self::address::*;
pub use self::agent_watch::AgentWatch;
pub use self::messages::*;
pub use self::port_watch::PortWatch;
pub use self::ports::{Interface, Reserved};
pub use self::query::{
    Ahead, Answer, Client, CountTask, Offered, Prefetch, Query, SearchTask, ShardFile, bytes_answer,
    json_answer, note_for_asker,
};
pub use self::roster::{Contact, Roster};
pub use self::sender::Sender;
pub use self::server::{Received, Server};
pub use self::stores::answer_from_store;
