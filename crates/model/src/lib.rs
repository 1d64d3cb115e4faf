//! The mathematics of training, which knows nothing of nodes.
//!
//! A [`Model`] is a small graph of row-wise operations and aggregations, and a [`Tape`] is that graph with
//! its gradient. The engine, the memory budget and the reference all read the tape, so a new layer
//! touches none of them.

mod balance;
mod builder;
pub mod curves;
pub mod formula;
mod gelu;
mod graph;
mod layers;
pub mod links;
mod loss;
pub mod means;
mod messages;
mod muon;
mod objective;
mod ops;
mod optimizer;
mod packed;
mod precision;
mod reference;
mod revisions;
pub mod rounding;
pub mod rows;
mod scores;
pub mod shard;
mod soap;
mod softmax;
mod state;
mod tables;
mod tape;
mod tensor_file;
pub mod twice;
mod weights;

pub use builder::Builder;
pub use graph::{Init, Model, Parameter, Role};
pub use layers::RELATIONS;
pub use loss::{Given, Loss};
pub use messages::{Attention, Side};
pub use objective::Objective;
pub use ops::{Degree, Edges, Loops, Op, OpNode, Param, Submatrix, Unary, Value};
pub use optimizer::{Optimizer, StepLog};
pub use packed::Packed;
pub use precision::{Type, Types, rounds_results, spares_frozen};
pub use reference::{Reference, sampled};
pub use revisions::revisions;
pub use scores::Scores;
pub use state::{Digests, State};
pub use tables::HeldRows;
pub use tape::Tape;
pub use weights::{Weights, diverged};

/// What a random stream is for: its first key after the seed.
enum Purpose {
    Weights,
    Dropout,
    Batches,
    Links,
    Embeddings,
    Rounding,
}
