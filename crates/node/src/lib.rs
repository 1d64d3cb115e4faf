//! A node: the process that runs one cell of a plan.
//!
//! Start at `stage`, which follows the schedule, and `exchange`, which is all that crosses cut edges.

mod all_to_all;
mod arithmetic;
mod bands;
mod batch;
mod block;
mod cell;
mod collective;
mod decoder;
mod delegation;
mod digests;
mod exchange;
mod fetch;
#[cfg(test)]
mod flipped_bits;
#[cfg(all(test, target_arch = "x86_64"))]
mod flipped_buffers;
mod formulas;
mod fusing;
mod generation;
mod handoff;
mod legs;
mod long_lists;
mod maximum;
mod mesh;
mod messages;
mod mirrors;
mod parking;
mod part;
mod partial_sums;
mod pass;
mod pool;
mod rack_mirrors;
#[cfg(test)]
mod random_flows;
mod references;
mod relays;
mod routes;
mod seals;
mod serve;
mod shares;
mod sites;
mod sorting;
mod spill;
mod stage;
mod steps;
mod sums;
mod tables;
mod term_bias;
mod timeline;
mod wanted;
mod workers;

pub use serve::{main, serve};
