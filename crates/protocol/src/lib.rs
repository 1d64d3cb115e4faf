//! Every decision about checkpoints, stalls and recovery, with no sockets, threads or clock.
//!
//! Each part takes messages and the time, and returns work. Messages are whole states, not changes: an [`Agent`]
//! says all that is true of its machine in a [`Heartbeat`], and the [`Coordinator`] says all that should be true of
//! it in a [`Directive`]. So any message may be lost or repeated, and a new coordinator carries on where the last
//! one was.
//!
//! | to learn | read |
//! |---|---|
//! | when a run is stalled | `failure_detector.rs` |
//! | how an epoch is committed | `coordinator/commit.rs` |
//! | which epoch a command is told is the latest | `saved.rs` |
//! | which epoch a run resumes from | `coordinator/base.rs` |
//! | where its copies go | `pieces.rs`, `coordinator/placement.rs` |
//! | whether a machine that was named as gone still is | `gone.rs` |
//! | which epochs are kept | `keeping.rs` |
//! | when a checkpoint is removed | `coordinator/removal.rs` |
//! | when nodes start again, and when a machine is replaced | `coordinator/generation.rs` |
//! | which spare takes over, and how it gets ready | `coordinator/spares.rs` |
//! | when a machine that has had notice may go | `coordinator/notices.rs` |
//! | which machines are slow | `stragglers.rs` |
//! | what a backup copies and removes | `backup.rs` |
//! | what the user is told | `monitor.rs` |
//!
//! `docs/protocol.md` and `docs/recovery.md` explain the design, and `stratum-simulation` runs this code through faults.

pub mod agent;
pub mod backup;
mod clock;
mod commit_log;
pub mod coordinator;
pub mod etcd_members;
mod failure_detector;
mod gone;
mod keeping;
mod leeway;
mod location;
mod message;
pub mod monitor;
mod paused;
mod pieces;
mod remedy;
pub mod saved;
mod spec;
mod stall;
pub mod store;
pub mod stragglers;
pub mod tenure;

pub use agent::Agent;
pub use clock::Clock;
pub use commit_log::{CommitLog, Facts, Record, Scores, Unchecked};
pub use coordinator::Coordinator;
pub use failure_detector::FailureDetector;
pub use keeping::{Keeping, Review};
pub use leeway::{Leeway, Resizing};
pub use location::Location;
pub use message::*;
pub use pieces::{Layout, Origin, Pieces, Share, Spread};
pub use remedy::Remedy;
pub use spec::{AssignmentId, Epoch, Goal, Leave, Machine, REDO, RunSpec, Training};
pub use stall::{Cause, Stall, listed};

/// A reading of a process's own steady clock. Readings of different processes are never compared.
pub type Time = std::time::Duration;
