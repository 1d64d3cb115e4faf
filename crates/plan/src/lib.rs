//! What the planner and the nodes must agree on: the grid, what each stage does, in what order, and how
//! much memory that takes.

mod amendment;
mod budget;
mod compile;
mod exchanging;
mod fetching;
mod grid;
mod mirrors;
mod outline;
mod parking;
mod program;
mod racks;
mod registers;
mod room;
mod schedule;
mod searching;

pub use amendment::{Amendment, AmendmentId};
pub use budget::{
    Budget, DISK_BLOCK_BYTES, Demand, HANDOFF_WORDS, LINK_BYTES, Layout, MirrorWidths, PREDICTED_WORDS,
    STACK_BYTES, TLS_LINK_BYTES, Workload, delegated_edge_words,
};
pub use exchanging::{
    CREDITS_A_QUOTA, Exchanging, FEW_PARTITIONS, MOST_LONG_LISTS, PACKED_COLUMN_BYTES, SENT_GRADIENT_BYTES,
};
pub use fetching::{BatchSize, Fetching};
pub use grid::{Cell, Counts, Flow, MOST_UNSAVED_EPOCHS, Plan};
pub use mirrors::{Choices, Cover, ListedMirrors, MirrorIndex, VertexSet};
pub use outline::Outline;
pub use parking::{Move, Parked};
pub use program::{Held, Instruction, Matrices, Place, Program, Routine, Shape, Step, Work};
pub use racks::{MOST_LANES, Racks};
pub use room::Room;
pub use schedule::{Action, epochs_in_flight, in_flight, schedule};
pub use searching::{BLOCK_QUESTIONS, STRIP_CANDIDATES, Searching};
pub use stratum_job::Stash;
