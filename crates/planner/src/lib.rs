//! Chooses how to split a job over its machines, or refuses it.

mod probe;
mod resources;

pub use resources::{Hardware, Machine, Resources};
