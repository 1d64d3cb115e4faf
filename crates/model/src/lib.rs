//! The mathematics of training, which knows nothing of nodes.
//!
//! A [`Model`] is a small graph of row-wise operations and aggregations, and a [`Tape`] is that graph with
//! its gradient. The engine, the memory budget and the reference all read the tape, so a new layer
//! touches none of them.

mod builder;
mod graph;
mod layers;
mod ops;
mod tape;

pub use builder::Builder;
pub use graph::{Init, Model, Parameter};
pub use ops::{Degree, Edges, Loops, Node, Op, Param, Unary, Value};
pub use tape::Tape;
