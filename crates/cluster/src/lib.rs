//! What agents and commands share: assignments, connections, etcd, child processes, stores and the run's folder.
//!
//! `stratum-protocol` decides, and the crates above this one do. Each uses only those after it.
//!
//! | crate | who runs it |
//! |---|---|
//! | `stratum-submit` | `train` and `predict`, which give the machines work |
//! | `stratum-agent` | each machine: its supervisor, its agent, and on one of them the coordinator |
//! | `stratum-archive` | `status`, `export` and `verify`, which only read a run |
//! | `stratum-launcher` | whoever has Ray or Slurm start agents |

pub mod arithmetic;
pub mod assignment;
mod copies;
pub mod disk;
pub mod etcd;
pub mod events;
pub mod held;
pub mod identity;
pub mod locks;
pub mod net;
pub mod parts;
pub mod places;
pub mod process;
pub mod run_folder;
pub mod run_state;
pub mod sealed_json;
pub mod slurm;
pub mod stall_ends;
pub mod verdicts;
