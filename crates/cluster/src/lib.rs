//! The processes around the nodes, and the run's folder.
//!
//! `stratum-protocol` decides, and this crate does: it gives those decisions sockets, disks, child processes,
//! a clock and etcd.
//!
//! ```text
//! stratum train ── events.jsonl                      submit
//!   ╎ assignment ↓   ↑ heartbeats
//! supervisor ── agent ─┬─ nodes                      agent       on each machine
//!                      ├─ etcd member                etcd        on three or five
//!                      └─ coordinator                coordinator on the one that etcd elects
//! ```

pub mod agent;
pub mod archive;
mod arithmetic;
mod assignment;
pub mod coordinator;
mod disk;
mod etcd;
mod events;
mod net;
mod open_files;
mod process;
pub mod run_folder;
mod run_state;
mod sealed_json;
mod solo;
pub mod status;
pub mod submit;
pub mod supervisor;
mod verdicts;

pub use disk::{replace_durably, scratch_in};
pub use open_files::lift_open_files_limit;
pub use solo::train_alone;
