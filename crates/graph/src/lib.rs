//! Datasets: a graph with its features and labels, renumbered for locality and cut into tiles.
//!
//! [`import`] and [`generate`] make one within a memory cap. [`Dataset`] reads one by position and checks
//! every byte that it hands out. The layout on disk is described in `docs/datasets.md`.

mod adjacency;
mod dataset;
mod generate;
mod import;
mod meta;
mod order;
mod sorter;
mod source;
mod table;
pub mod testing;
mod workspace;

pub use adjacency::{Direction, TileEdges};
pub use dataset::{Dataset, Vertex};
pub use generate::{Recipe, generate};
pub use import::{Observer, Options, Task, import};
pub use meta::{Labels, Meta};
pub use workspace::Progress;

#[cfg(target_endian = "big")]
compile_error!("datasets are little-endian and are read without conversion");
