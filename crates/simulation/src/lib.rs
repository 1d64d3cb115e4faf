//! Runs the real protocol through a seeded schedule of faults, and holds what happens against the promises.
//!
//! The agents, coordinators, etcd's founding, the narrator and the store's writes and syncs are the code that
//! ships. The clock, the network, the disks, etcd and the nodes are models. Nothing but the seed decides a
//! schedule, so any failure replays: `cargo run -p stratum-simulation -- --replay SEED`.
//!
//! It checks promises 1 and 4, and of promise 2 that a restart changes no weight. Its nodes have neither staleness
//! nor memory, so the rest is for the tests of real ones.

mod checker;
mod disk;
mod etcd;
mod faults;
mod government;
mod host;
mod network;
mod nodes;
mod splits;
mod world;

pub use checker::Tally;
pub use faults::FIRST_CHAIN_SEED;
pub use splits::FIRST_SPLIT_SEED;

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

/// Runs one schedule. Fails with the first broken promise. With `trace`, it prints what happens.
pub fn simulate(seed: u64, bug: Option<Bug>, trace: bool) -> Result<Tally, String> {
    world::World::new(seed, bug, trace).run()
}
