# D22: A requeued job failed on the old lock, and `train` misread how its job had ended

**How it showed.** `splits/slurm_paused_batch_host.py` and `splits/slurm_submission.py`.

**Cause.** The lock was waited for 3 s. `NODE_FAIL` and `PREEMPTED` passed for waiting. `%` in the run's path was a pattern
to Slurm. The first of two commands that followed one prediction moved its rows away.

**Fix.** A requeued job waits for the lock, and says so. Those states end the command once they are seen twice, as a requeue
may pass through them. The path is escaped. The rows are copied, and the last follower removes them.

**Test.** `tests/schedulers/test_slurm_endings.py`.
Seen to fail at c4cd5c8.

**Cost.** A prediction's rows are copied once more. A requeued job holds its machines while it waits.

**Tried again.** Its tests were run again on a loaded machine, and passed. No other fault was tried.
