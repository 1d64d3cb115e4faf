# F5: Another user could take the coordinator's port

**How it showed.** A stranger listened on the port that an agent had reserved, and every new coordinator died on it (`security/reserved_port_can_be_taken.py`).
The ports of etcd's members were open in the same way.

**Cause.** The reservation was a bound socket with `SO_REUSEADDR`, which lets any user listen beside it.

**Fix.** It has `SO_REUSEPORT` instead, which the kernel grants only to the same user. The coordinator and etcd ask with that. An agent and the submitter
listen on the reserved socket itself, so their ports are never shared.

**Test.** `nobody_else_can_listen_on_a_reserved_port` in `cluster/src/net/ports.rs`. The test before it asserted that a plain listener gets a reserved port,
which was the bug. It now asserts that of the coordinator's way of listening.

**Cost.** None.

**Tried again.** A port that is reclaimed after a restart could still be taken by another user, until etcd first listened on it. Linux skips its
check for conflicts on a port that was first bound with `SO_REUSEADDR`, even after the option is cleared. Listening once ends that, so `reclaim` now does.
`nobody_else_can_bind_a_reclaimed_port` is the test, which was not run without the fix. The theft, and its end, were shown with the same socket calls under two user ids.
