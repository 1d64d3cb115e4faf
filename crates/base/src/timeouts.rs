//! Every timeout and period of a run, in one place.

use std::time::Duration;

/// How often a process gives a sign of life to those that listen for it.
pub const HEARTBEAT: Duration = Duration::from_millis(500);

/// How long a peer may give no sign of life before a node tells its agent.
pub const LATE: Duration = Duration::from_millis(2500);

/// How long something may give no sign of life before it is reported as unreachable.
pub const SILENCE: Duration = Duration::from_secs(5);

/// How long a connection may give no sign of life before another is dialled. TCP doubles its wait after each loss, so
/// after a cut a new connection moves long before the old one would.
pub const RECONNECT: Duration = Duration::from_secs(2);

/// How long a listener waits for a caller to finish its handshake.
pub const HANDSHAKE: Duration = Duration::from_secs(10);

/// How often a waiting thread checks that there is still something to wait for.
pub const POLL: Duration = Duration::from_millis(50);
