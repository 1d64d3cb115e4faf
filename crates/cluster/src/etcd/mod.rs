//! etcd: it elects the coordinator, holds the current generation, and commits each epoch under that fence.

mod client;
mod election;
mod fence;
mod member;
mod scratch;

pub use self::client::{Etcd, Target};
pub use self::election::{Election, Elector};
pub use self::fence::carry_out;
pub use self::member::{Member, News, binary};

/// Holds the elected agent's mandate, under its lease.
const LEADER_KEY: &str = "leader";
/// Holds the current generation.
const GENERATION_KEY: &str = "generation";
/// Holds the latest records.
const SAVED_KEY: &str = "saved";
