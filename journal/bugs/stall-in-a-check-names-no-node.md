# D27: A stall in a check named no node, and capped links were called cut

**Shown by** `clients/recheck_stall_names_no_node.py` and `clients/false_stall_on_capped_links.py`.

**Causes.** A machine that had a slot in a check only to hold copies had none of the check's nodes to be named by. And a fetch of a checkpoint counted only a whole
frame of 256 kB as a sign of life, which on a crowded link takes many seconds.

**Fix.** Such a machine is named by the run's nodes, whether it is silent or has restarted. A fetch counts each part of a frame that arrives. With that alone the second script still
failed, on the nodes' own links. It passes since the monitor also gives a starved link longer while others flow.

**Tests.** `a_machine_that_only_holds_copies_for_the_check_is_named_by_the_runs_nodes` in `paused.rs`, and `a_frame_that_comes_slowly_is_no_silence` in `query.rs`. Both fail without the fix.

**Cost.** None.
