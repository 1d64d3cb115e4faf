//! Every timeout and period of a run, in one place.

use std::time::Duration;

/// How often a process gives a sign of life to those that listen for it.
pub const HEARTBEAT: Duration = Duration::from_millis(500);

/// How often a link between nodes does so while it rests. Its silence counts from when that is due.
pub const RESTING_HEARTBEAT: Duration = Duration::from_millis(1500);

/// How long a command and a machine may not hear each other before they turn to the run's folder, if they share it.
pub const OUT_OF_TOUCH: Duration = Duration::from_millis(1250);

/// How long a peer may give no sign of life before a node tells its agent.
pub const LATE: Duration = Duration::from_millis(2500);

/// How long something may give no sign of life before it is reported as unreachable.
pub const SILENCE: Duration = Duration::from_secs(5);

/// How long no work may move anywhere before the run is stalled, whatever the cause. It is longer than [`SILENCE`], so
/// that a cause which is known gets told first.
pub const STANDSTILL: Duration = Duration::from_secs(7);

/// How long a connection may give no sign of life before another is dialled. TCP doubles its wait after each loss, so
/// after a cut a new connection moves long before the old one would.
pub const RECONNECT: Duration = Duration::from_secs(2);

/// How long a new connection keeps its place at a crowded port, before it must have shown that it is no stranger's.
pub const KNOCK: Duration = Duration::from_millis(200);

/// How long a listener waits for a caller to finish its handshake.
pub const HANDSHAKE: Duration = Duration::from_secs(10);

/// How often a waiting thread checks that there is still something to wait for.
pub const POLL: Duration = Duration::from_millis(50);

/// The time within which a stall must be reported. Silences that fall within it add up.
pub const STALL_DEADLINE: Duration = Duration::from_secs(10);

/// The least default of `replace_after_seconds`. A run whose epochs take longer waits for the length of one.
pub const REPLACE_AFTER: Duration = Duration::from_secs(20);

/// How long an agent that has had notice may take to hand its checkpoints over. The usual notice is 30 s.
pub const HAND_OVER: Duration = Duration::from_secs(25);

/// How long one member of etcd may take to answer, before the next is asked.
pub const ETCD_REQUEST: Duration = Duration::from_secs(1);

/// How long a run that has just been submitted may take to start etcd and elect a coordinator.
pub const FIRST_ELECTION: Duration = Duration::from_secs(30);

/// How long a bucket or a file system may hang before a machine gives it up, if nobody else has its tiles.
pub const LAST_SUPPLIER: Duration = Duration::from_secs(30);

/// How long a machine may take over an answer that needs no work.
pub const PROMPT: Duration = Duration::from_secs(3);

/// How long an idle connection for queries is used again.
pub const IDLE_CONNECTION: Duration = Duration::from_secs(15);

/// The least rest between two rounds of reading stored checkpoints, by which rot is found.
pub const SCRUB_REST: Duration = Duration::from_secs(5);

/// How long a machine may take over a piece of a checkpoint, or over measuring itself, before others are asked.
pub const ONE_READ: Duration = Duration::from_secs(40);

/// How long a machine may take to read its checkpoints through, when it starts and when it is given back.
pub const STORE_SCAN: Duration = Duration::from_secs(120);

/// How often Slurm's controller is asked, which serves a whole site. It is also the first pause after a failure.
pub const SCHEDULER_POLL: Duration = Duration::from_secs(3);

/// How long a scheduler may take to give machines back, and the longest pause before it is tried again.
pub const SCHEDULER_PATIENCE: Duration = Duration::from_secs(60);

/// After a machine has been waited for and no spare has come, the run waits this many times as long again
/// before it shrinks onto the survivors.
pub const SHRINK_PATIENCE: u32 = 2;

/// How long a command that trains nothing waits for a stall to end, before it gives up.
pub const ERRAND_STALL: Duration = Duration::from_secs(600);

/// How long a run that trains on keeps a check due, whose base only machines that are away may have. A reboot takes less.
pub const HOLDERS_AWAY: Duration = Duration::from_secs(600);
