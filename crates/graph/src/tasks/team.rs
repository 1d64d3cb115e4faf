//! What a shared import needs of the network. The crate `stratum-sharing` provides it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{Store, TaskStore};

/// A worker gives up if there is no import to join, or no leader of its import, for so long.
pub const WAIT_FOR_LEADER: Duration = Duration::from_secs(120);

/// The import has no more work for this process.
#[derive(Debug, thiserror::Error)]
#[error("the import has ended, or another has taken its place")]
pub struct Ended;

/// The import's work so far is given up, and a worker may join the new attempt.
#[derive(Debug, thiserror::Error)]
#[error("the import has begun anew")]
pub struct BegunAnew;

/// Makes the processes of an import a [`Team`].
pub trait Network: Sync {
    /// Begins or resumes one, and admits workers from now on. The steps' records are kept in the folder `records`.
    fn lead(&self, meeting: Meeting, records: PathBuf) -> Result<Arc<dyn Team>>;
    /// Waits for the leader. While that is away, `check_current` fails with [`Ended`] or [`BegunAnew`] if it will not be back.
    fn join(&self, meeting: Meeting, check_current: CheckCurrent) -> Result<Arc<dyn Team>>;
}

/// See [`Network::join`].
pub type CheckCurrent = Box<dyn Fn() -> Result<()> + Send>;

/// Where the processes of one attempt find each other, and where this one keeps its files.
pub struct Meeting {
    /// The dataset's hidden folder or its bucket. Whoever can write there may join.
    pub home: Arc<dyn Store>,
    /// The attempt's folder, with which all its names begin.
    pub folder: String,
    /// A private folder on this host, for the outputs that it holds.
    pub scratch: PathBuf,
}

/// The processes of an import, as one of them sees them.
///
/// As a store, it keeps what is [created](TaskStore::create) with two processes, and what is [put](TaskStore::put) with the
/// leader. Only the leader puts and removes.
pub trait Team: TaskStore {
    /// Asks for a task. If this process has none running, it waits a moment for one, or for the step's end.
    fn take(&self, request: TaskRequest) -> Result<Dealt>;
    /// Gives the leader a task's receipt. With the last, the leader writes the step's record.
    fn hand_in(&self, record: &str, task: u32, receipt: Vec<u8>) -> Result<()>;
    /// Whether this process has an output on its own disk.
    fn holds(&self, name: &str) -> bool;
    /// A worker that takes no more tasks serves its outputs for as long as they are needed. Returns why it then ends.
    fn stay(&self, failure: Option<anyhow::Error>) -> anyhow::Error;
    /// The leader tells its workers that this attempt is over, and whether another follows.
    fn end(&self, begins_anew: bool);
}

/// A process asks for one of a step's tasks.
#[derive(Serialize, Deserialize)]
pub struct TaskRequest {
    /// The name of the record that says that the step is done.
    pub record: String,
    /// How many tasks it has.
    pub count: u32,
    /// The records of the steps that it only prepares for.
    pub goals: Vec<String>,
    /// The tasks whose input this process holds. It names them once.
    pub near: Vec<u32>,
    /// How many of the step's tasks it is running.
    pub running: u32,
}

/// The answer to a [`TaskRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Dealt {
    /// The step is under way.
    Open {
        /// The task to run, if one is to be had now.
        task: Option<u32>,
        /// How many are done.
        finished: u32,
    },
    /// The step has its record, or one of its goals has.
    Over,
}
