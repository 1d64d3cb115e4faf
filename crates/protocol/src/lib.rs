//! Every decision about saving, recovery, repair and retention, with no sockets, threads or clock.
//!
//! Each part takes messages and the time, and returns work. Messages are whole states, not changes: an
//! [`Agent`] says all that is true of its machine in a [`Report`], and the [`Coordinator`] says all that
//! should be true of it in a [`Directive`]. So any message may be lost or repeated.
//!
//! The protocol leans on one fact: a job has one possible history. Any intact copy of an epoch is as good as
//! any other, whichever generation or grid made it, and two ledgers can differ only in length.
//!
//! `docs/protocol.md` tells the whole story, and `stratum-simulation` runs this code through random faults.

pub mod agent;
pub mod charter;
mod clock;
pub mod coordinator;
mod ledger;
mod lineup;
mod message;
pub mod narrator;
mod order;
mod presence;
mod stall;
pub mod store;

use std::time::Duration;

pub use agent::Agent;
pub use clock::Clock;
pub use coordinator::Coordinator;
pub use ledger::{Facts, Ledger, Record, Scores};
pub use lineup::Lineup;
pub use message::*;
pub use order::{Ballot, Epoch, Goal, Machine, Order, Training};
pub use presence::Presence;
pub use stall::{Cause, Stall, listed};

/// How often a state is repeated when it has not changed.
pub const HEARTBEAT: Duration = Duration::from_millis(500);

/// How long a process may be silent before it counts as unreachable. A stall must be told within 10 s.
pub const SILENCE: Duration = Duration::from_secs(6);

/// A reading of a process's own steady clock. Readings of different processes are never compared.
pub type Time = Duration;
