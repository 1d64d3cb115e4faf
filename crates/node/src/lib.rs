//! A node: the process that runs one cell of a plan.
//!
//! Start at `stage`, which follows the schedule, and `exchange`, which is all that crosses cut edges.

mod arithmetic;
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
mod flow;
mod formulas;
mod fusing;
mod generation;
mod handoff;
mod mesh;
mod moving;
mod numa;
mod parking;
mod part;
mod pass;
mod pool;
mod reduction;
mod routes;
mod seals;
pub mod searcher;
mod serve;
mod shares;
mod sites;
mod sorting;
mod spill;
mod stage;
mod steps;
mod sums;
mod tables;
mod timeline;
mod workers;

pub use serve::{main, serve};
