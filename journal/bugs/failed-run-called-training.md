# After a blackout, a failed run was called `training` for 5 s

**Found by** the testing of the fix for [forgotten failures](detached-failure-forgotten.md), twice of twice.

**How it showed.** A detached run failed, and all agents were killed and started. `status` said `stopped`, then `training`, then `stopped`. `predict` was refused in between.

**Cause.** A new coordinator gives a `train` 5 s to ask for another try, and said nothing of the failure meanwhile. Before it was elected, agents that knew nothing passed for ones about to train.

**Fix.** The coordinator's state names the earlier failure while it waits, and `status` gives that as `stopped`. If all agents have restarted with records and none has had a coordinator, it says `stalled`.
`predict` waits for the coordinator's verdict, since to follow the run sooner would count as asking for another try.

Naming the failure as the obstacle was weighed. A `train` that came just then would log it as a stall.

**Cost.** `predict` takes up to 20 s to refuse a run whose machines have no coordinator.

**Test.** `a_failed_run_is_not_called_training_after_a_blackout` in `crates/simulation/tests/errands.rs`, seen to fail before. `predict` was tried by the finder's script, on the real programs.
