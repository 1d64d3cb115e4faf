# N52: A machine that restarted just as `train` did was not told of

**How it showed.** In two of 4,000 new seeds of the simulation's `--commands`, the checker found a node held away or dead with no stall that named it. They had different causes.

**9103216, a fault of the monitor.** A machine lost power 0.1 s after `train` had started again, before its first heartbeat, and was back 2.9 s later. The monitor knew a restart only by
comparing two heartbeats, so it said `resumed` with no stall before it.

**Fix.** A heartbeat has the first generation that its agent was told of. An agent whose nodes run in a generation has made them ready in the one before. So if the monitor has found
nodes running, and a machine's first heartbeat is of an agent that came no earlier than that generation, the machine has restarted.

**9103929, a fault of the checker.** A node was frozen for 9.5 s, and `train` was dead for all but the last 0.3 s of that. The new `train` ended the pass, so the agent killed the node.
The fault was healed in the one step in which the node had no process, and healing let go only of nodes that had one. So the checker waited for a healthy node to be named.

**Fix.** Healing lets go of that node either way, as it did a step earlier or later. What a fault holds away, and the 10 s, are as they were.

**Tests.** The last two of `simulation/tests/schedules.rs` failed before (seen). `a_machine_that_restarts_before_it_is_first_heard_is_told_of` in `protocol/tests/late_listeners.rs`
fails if the monitor does not use the new field (seen).

**Cost.** One more field in heartbeats.

**Tried again.** In some 3,000 new seeds, each verdict on a first heartbeat was compared with the agent that the generation had started on. All 12,000 were right, 188 of them restarts.
With processes, 27 restarts of `train` told no stall, beside a new spare, a replaced machine that came back, and agents of the build before. The checker's change
took effect 26 times, and never on a host that was down.
