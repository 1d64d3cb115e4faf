# Two machines that came back together ran their old etcd, and never asked the one that they joined

**Found by** the testing of the fixes to the cluster, in 2 of 8 runs.

**How it showed.** The run had gone on with new machines after `--gone a,b`. a and b came back together, with `--join` at one of those, and stayed at epoch 6 while the others reached 1,024. Those then left at their notice with nothing handed over.

**Cause.** An agent asks its `--join` address only by lot, and only while it has no etcd. The elected one keeps asking absent machines, but only those of its own roster.

**Fix.** It also asks its `--join` address (`crates/agent/src/discovery.rs`). It asks one address in 5 s, by lot, so the two sides can stay apart for some of those turns.

**Cost.** At most one call in 5 s, from one machine.

**Test.** `test_machines_that_come_back_to_their_old_etcd_still_ask_the_machine_that_they_join`, which keeps the new machines down until the old have elected one.
