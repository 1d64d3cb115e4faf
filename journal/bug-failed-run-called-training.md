# After a blackout, a failed run was called `training` for 5 s (open)

**Found by** the testing of the fix for [forgotten failures](bug-detached-failure-forgotten.md), twice of twice.

**How it showed.** A detached run failed, and all agents were killed and started. `status` said `stopped`, then `training`, then `stopped`. `predict` was refused in between.

**Cause.** A new coordinator gives a `train` 5 s to ask for another try, and names no obstacle meanwhile.

**Not yet tried.** Naming the old failure as the obstacle. A `train` that comes just then would log it as a stall.

**Test.** `a_failed_run_is_not_called_training_after_a_blackout` in `crates/simulation/tests/errands.rs` is expected to fail.
