//! What the planner and the nodes must agree on: the grid, what each stage does, in what order, and how
//! much memory that takes.

mod grid;

pub use grid::{Cell, Counts, Flow, Plan, Stash};
