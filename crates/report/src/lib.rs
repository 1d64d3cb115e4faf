//! A run as people and their tools see it. Everything here is made from the run's folder, and nothing here
//! can hold training up.
//!
//! ```text
//! events.jsonl ── history ─┬───────────────────────── tensorboard   RUN/tensorboard/
//! job.json, plan.json,     └─ snapshot ─┬─ page    ─┬─ server       RUN/report.html, or live
//! nodes.json, trace.json ───────────────┴─ metrics ─┘               for Prometheus
//! ```

mod history;
mod metrics;
mod page;
mod server;
mod snapshot;
pub mod tensorboard;
mod timeline;

pub use server::Server;
pub use snapshot::{Observer, Snapshot};
