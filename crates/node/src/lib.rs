//! A node: the process that runs one cell of a plan.

pub mod control;
