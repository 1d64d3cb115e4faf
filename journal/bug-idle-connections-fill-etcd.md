# F4: Idle connections fill the bundled etcd's port for clients

**Open.** With a hard limit of 2,048 descriptors and 7,000 idle connections to each member, a run went on saving over the connections that it had.
When its coordinator was killed, no successor could reach etcd. The stall was told, and ended when the stranger let go. The same crowd at the
ports for peers only slowed a recovery.

**Cause:** etcd gives any caller 10 s for its handshake, and stops accepting 150 short of its limit on descriptors. Its limit is the machine's hard limit.

**Not attempted:** the fix is a door in the agent that asks for a knock and relays to etcd on a Unix socket. That changes how every client
reaches etcd, and how a frozen member is told from a dead one.

**Test:** `test_idle_connections_keep_nobody_from_etcd`, which is expected to fail.
