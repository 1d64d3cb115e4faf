# D12: `status` said `training` while nodes could not start

**How it showed.** With `train` detached (`stalls/status_hides_dataset_stall.py`).

**Cause.** `Monitor::snapshot` looked only at silences and the coordinator's obstacle.

**Fix.** It also looks at nodes that keep failing, and at whether any work moves.

**Tests.** `the_agents_alone_show_nodes_that_cannot_start_and_work_that_stands_still`, not run without the fix.

**Cost.** Nothing.
