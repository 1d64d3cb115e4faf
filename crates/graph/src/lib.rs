//! Datasets: a graph with its features and labels, renumbered for locality and cut into tiles.
//!
//! [`Dataset`] reads one by position and checks every byte that it hands out. The layout on disk is
//! described in `docs/datasets.md`.

mod adjacency;
mod dataset;
mod meta;
mod table;

pub use adjacency::{Direction, TileEdges};
pub use dataset::{Dataset, Vertex};
pub use meta::{Labels, Meta};

#[cfg(target_endian = "big")]
compile_error!("datasets are little-endian and are read without conversion");
