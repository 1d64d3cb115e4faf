# N7: A crawling node was called a cut in the network

**How it showed.** The audit's `crawling_node`, which runs 20 ms in every 2 s. Once the cut was between a machine and itself.

**Cause.** The node reached its agent often enough never to be late, but did not serve every link. A silent link between nodes that are not late was a cut.

**Fix.** The detector remembers each node's pauses. A silent link is blamed on a node at its end that has paused twice in 7 s, with the cause `process`.
A link within one machine is never a cut. The coordinator decides as before, since starting the nodes again is the cure for both.

**Test.** `a_crawling_node_is_no_cut` and `no_machine_is_cut_from_itself` in `protocol/tests/late_listeners.rs` failed before (seen).
An audit with seven of `crawling_node` (pipeline 71111) then held, and both stalls that it logged named the node.

**Cost.** A true cut beside a crawling node is told as that node's fault until it recovers.

**The fix's own bug.** A firewall on a node's port was told as a crawl when the only silent link lay within its machine, which failed
`test_a_firewall_on_a_node_is_reported_while_the_mesh_is_joined` now and then. With no pauses to show, the stall now says only that the port cannot be reached from its own
machine, and calls that a cut if it does not answer `train` either. `a_firewall_between_a_machines_own_nodes_is_no_crawl` failed before.

**Tried again.** Without `train`, or with a firewall that let `train` through, that stall still had the cause `process`. Now the agent itself calls a port that is late within its machine,
which costs a call every 2 s while that lasts. `test_status_alone_calls_a_firewall_within_a_machine_a_cut` failed before (seen).

**A crawl was told late, or never.** Pauses of under 2.5 s made nothing late, and each moment of work put off the backstop. So it took a link that happened to starve: 12.9 s in one audit, and over 15.4 s
in another. The agent now keeps each node's pauses, in place of the detector, so `status` knows them too. They are a stall once they come to 5 s with no second of running between and no epoch committed.
They hold up no save and end no generation, since a crowded host that crawls and saves must go on. `test_a_node_that_runs_only_in_moments_is_named_in_time` saw no stall in 30 s before (seen).
`a_crawling_node_is_no_cut` and `one_pause_of_a_node_hides_no_cut` assert what they did, with the pauses now dealt to a real agent.

**What remains.** A node whose pauses are under 1.5 s is only slow. Its work moves, and that is no stall.

**Tried again,** for false stalls. With five runnable threads to a core, the tests that allow no stall passed, and those of `test_hindered_nodes.py` six times of six.
A whole machine that crawls was still not told of, which [has its own page](crawling-machine-untold.md).
