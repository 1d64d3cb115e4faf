//! What a node and its agent say to each other, as JSON lines on the node's stdin and stdout.
//!
//! The first line in is a [`Setup`], and the rest are [`Order`]s. The node exits when its stdin closes.

pub mod partners;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use stratum_base::progress::Pace;
use stratum_base::{NodeId, Stage};
use stratum_graph::{Likeness, Meta};
use stratum_job::{OptimizerSpec, TrainingSpec};
use stratum_model::Model;
pub use stratum_model::Scores;
use stratum_plan::{AmendmentId, Plan};

/// What a node is started with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// Which cell of the plan this is.
    pub node: NodeId,
    /// The plan, which is all that may change while the node lives.
    pub plan: Plan,
    /// Whether it may be offered amendments.
    #[serde(default)]
    pub rebalances: bool,
    /// The whole model.
    pub model: Model,
    /// The job's optimizer.
    pub optimizer: OptimizerSpec,
    /// The job's training options.
    pub training: TrainingSpec,
    /// The dataset, or a partial copy that has this node's tiles.
    pub dataset: PathBuf,
    /// What the run's dataset is. The folder may have been imported anew since the run began.
    pub meta: Meta,
    /// Which of its edges state pairs. A node has none of its names.
    pub likeness: Option<Likeness>,
    /// For a folder that others may write: how its files were when they last gave its fingerprint.
    pub stamp: Option<String>,
    /// A folder of this machine for shards, predictions and spilled rows. The agent removes what it takes.
    pub outbox: PathBuf,
    /// The folder with the run's credentials.
    pub credentials: PathBuf,
    /// Whether links to other machines are encrypted.
    pub tls: bool,
    /// The address to listen on.
    pub listen: IpAddr,
    /// The ports to try, or none to let the kernel choose.
    pub ports: Option<Range<u16>>,
}

/// What a generation is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Trains up to the job's last epoch.
    Train,
    /// Writes every vertex's output, or its embedding.
    Predict {
        /// Whether to stop before the head.
        embeddings: bool,
    },
    /// Trains likewise, but offers the last epoch's shards as a prediction, and acknowledges none.
    Recompute,
}

/// The beginning of a generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    /// Links from any other generation are refused.
    pub generation: u64,
    /// Every node's address, by [`NodeId`].
    pub peers: Vec<SocketAddr>,
    /// The saved epoch to start from.
    pub epoch: u64,
    /// Files of that epoch, written on any grid, that between them hold this stage's layers.
    pub shards: Vec<PathBuf>,
    /// What to do.
    pub task: Task,
    /// Lost epochs that are to be saved again, though the job would pass over them.
    #[serde(default)]
    pub also_saves: Vec<u64>,
}

/// From the agent to the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Asks for a [`Report::Present`] with the same numbers, as soon as every peer has said them too.
    Roll(u64, u64),
    /// Abandons any generation under way, and begins this one.
    Start(Start),
    /// Abandons the generation under way. Tiles stay loaded.
    Halt,
    /// This epoch is saved, so training may run [`Plan::unsaved_epochs`] beyond it.
    Saved(u64),
    /// In this generation, the machine has the tiles for this amendment.
    Offer(u64, AmendmentId),
    /// Answers a [`Report::WantsPlan`].
    Plan(Box<Plan>),
}

/// What a node's forward passes have taken since its tiles last moved, or its generation began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    /// The generation.
    pub generation: u64,
    /// The amendment in force.
    pub amendment: AmendmentId,
    /// The last epoch before that.
    pub after_epoch: u64,
    /// How long the move kept the node from its work.
    pub pause_seconds: f64,
    /// The epochs measured since. Of each, the last batch's forward pass counts.
    pub epochs: u64,
    /// The time from the move to the last of those.
    pub seconds: f64,
    /// What they took of its cores and its disk.
    pub busy_seconds: f64,
    /// How long they waited for other partitions.
    #[serde(default)]
    pub waited_seconds: f64,
    /// How long after each exchange's start its usual link had carried its sums, in the slower direction.
    pub late_seconds: f64,
}

/// Something that a node spent time on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// Such as `forward`, `backward`, `exchange` or `wait`.
    pub name: String,
    /// The batch that it was for.
    pub batch: u64,
    /// The stage that it waited for, received from or sent to.
    pub neighbour: Option<Stage>,
    /// When it began, in microseconds of Unix time.
    pub start_us: u64,
    /// How long it took.
    pub duration_us: u64,
}

/// The file in its outbox in which a node of a model with tables lists what it needs of an epoch, before it is ready.
pub const SELECTION_FILE: &str = "selection";

/// A shard that is written but not synced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    /// Where it is.
    pub path: PathBuf,
    /// The digest of the state that went into it.
    pub digest: u64,
    /// Whether it only repeats what its stage's writer saves on another machine.
    pub is_replica: bool,
}

/// A node acknowledges its part of an epoch. Each node sends these in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EpochDone {
    /// The generation that computed it.
    pub generation: u64,
    /// The epoch.
    pub epoch: u64,
    /// How many epochs since the last report were not reported, as the job does not save them.
    pub skipped: u64,
    /// Of the stage's weights and optimizer state, without its tables: equal in all replicas.
    pub digest: u64,
    /// What this node saves, if anything: its rows of tables, and the rest of the stage if it writes that.
    pub shard: Option<Shard>,
    /// The epoch's training loss, from the last stage.
    pub loss: Option<f64>,
    /// From the last stage, if the epoch was evaluated.
    pub scores: Option<Box<Scores>>,
    /// Of the stage's last step, from one of its replicas.
    #[serde(default)]
    pub step: Box<stratum_model::StepLog>,
    /// Bytes sent to other nodes for this epoch, by the machine that they went to.
    pub bytes_sent: BTreeMap<u32, u64>,
    /// The largest resident size so far, as the kernel reports it.
    pub peak_bytes: u64,
    /// The most versions by which weights that a layer used were behind its batch.
    pub oldest_version_age: u64,
    /// The seconds spent on each kind of [`Span`] for this epoch.
    pub seconds: BTreeMap<String, f64>,
    /// The spans since the last report, if the job asks for a trace.
    pub spans: Vec<Span>,
}

/// Why a node gave up on a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// The link with this node delivered a frame that failed a check.
    Link(NodeId),
    /// A peer closed its link. The cause is at that end.
    HungUp,
    /// A loss or gradient is not finite. Trying again would give the same.
    Diverged,
    /// Data on this machine failed a check: in memory, spilled, in a shard or in the dataset.
    Corrupt,
    /// The dataset cannot be opened, as when its file system is away.
    Dataset,
    /// Anything else, such as a full disk.
    Other,
}

/// From the node to the agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// Answers an [`Order::Roll`].
    Present(u64, u64),
    /// Sent twice a second from the first moment, however busy the node is.
    Heartbeat {
        /// What has become of its work since the last.
        pace: Pace,
        /// Whether data has moved on its links since then.
        has_exchanged: bool,
        /// Whether a peer has made its first call since then.
        was_greeted: bool,
    },
    /// The tiles are loaded, the budget is allocated, and the node listens here.
    Ready(SocketAddr),
    /// The node has its weights and all its links.
    Running {
        /// The generation.
        generation: u64,
    },
    /// The peers that the node cannot hear have changed. It waits for them, and goes on when it hears them again.
    Unheard {
        /// The generation.
        generation: u64,
        /// All whose links have given no sign of life for [`LATE`](stratum_base::timeouts::LATE).
        peers: Vec<NodeId>,
    },
    /// See [`Carried`].
    Carried(Carried),
    /// The node has let go of its tiles, and waits for the plan with this amendment.
    WantsPlan(AmendmentId),
    /// See [`EpochDone`].
    Epoch(EpochDone),
    /// A prediction is complete.
    Predicted {
        /// The generation.
        generation: u64,
        /// From the stage that computes them: for each owned vertex, its original id as a `u32` and then
        /// its row as `f32`s, and at the end the sum of their [`record_digest`]s as a `u64`, all little-endian.
        /// After [`Task::Recompute`], the node's shard, if any.
        rows: Option<PathBuf>,
    },
    /// The node has left the generation and awaits orders. With no generation, it could not load and exits.
    Fault {
        /// The generation.
        generation: Option<u64>,
        /// What kind of trouble it was.
        kind: FaultKind,
        /// The trouble, for the user.
        reason: String,
    },
}

/// A vertex's term in the digest of a node's predictions.
pub fn record_digest(vertex: u32, row: &[u8]) -> u64 {
    stratum_model::twice::digest(vertex.into(), row)
}
