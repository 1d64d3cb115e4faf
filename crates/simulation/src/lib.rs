//! Runs the real protocol through faults, and holds what happens against the promises.
//!
//! The agents, the coordinator, the monitor, a command's reading of the latest epoch, and the store's writes and syncs are the code that ships. The clock, the
//! network, the disks, etcd and the nodes are models. A [`World`] can be driven by a script, as in
//! `tests/scenarios.rs`, or by a seed: `cargo run -p stratum-simulation -- --replay SEED`.
//!
//! It checks promises 1 and 4, and of promise 2 that a restart changes no weight. Its nodes have neither staleness
//! nor memory, and its etcd has no members that come and go, so those are for the tests of real ones.

mod checker;
mod commands;
mod detached;
mod disk;
mod etcd;
mod faults;
mod host;
mod lasting;
mod market;
mod nodes;
mod notices;
mod reader;
mod shards;
mod spread;
mod storage;
mod submitter;
mod world;

pub use commands::simulate_commands;
pub use detached::simulate_detached;
pub use faults::{Fault, simulate, simulate_moves, simulate_saving_every};
pub use lasting::simulate_lasting;
pub use market::simulate_market;
pub use notices::simulate_notices;
pub use spread::simulate_spread;
pub use world::{Load, Setup, World};

/// A mistake to plant, to show that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// Shards are not synced.
    SkippedSync,
    /// An epoch is committed on one copy.
    OneCopy,
    /// etcd takes commits from any generation.
    MissingFence,
    /// The submitter tells what it knows only every 15 seconds.
    LateStall,
}
