# An agent that was elected a second time had a coordinator that could not write

**Found by** the soak of the last build (`relayed-soak`, seed 99001), which it ended after 26 minutes.

**How it showed.** The elected machine came back with an old disk, and its agent was frozen for 5 s a little later. From then on the run stalled, with "etcd answers, but refuses the run's writes", until the audit gave up two minutes later. No epoch was lost.

**Cause.** [The fix for an elected agent that keeps being killed](elected-agent-keeps-being-killed.md) put `has_restarted` in the leader's key. An agent that had taken the key over from its earlier self, lost its lease and won again
wrote the key without that mark. Its coordinator lived on, and guarded every write with the old value. No release had this.

**Fix.** The agent starts its coordinator anew whenever the key differs from the one that it was given (`crates/agent/src/leader.rs`).

**Cost.** One start of the coordinator, in a case that hung.

**Test.** `tests/test_elected_again.py`. Without the fix it reached the same stall 3 times of 3, and with it passed 10 of 10.
