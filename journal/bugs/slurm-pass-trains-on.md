# The agents of a Slurm prediction trained the run on

**Found by** the testing of Ray and Slurm.

**How it showed.** A job's processes were all killed at epoch 12. The job of a later `predict` trained 10 to 50 more epochs, pruned epoch 12, and stalled for want of it.

**Cause.** An agent takes up the assignment in its store as it starts. On the same hosts, or with a site's etcd, a coordinator was elected before the command had issued its own.

**Fix.** An agent is told the number that its command puts into every assignment's id. It still reports another command's assignment and serves its epochs, but does not join its etcd.

**Test.** `tests/schedulers/test_slurm_endings.py::test_a_later_commands_agents_do_not_train_on_where_a_killed_one_left_off`.

**Tried first.** The assignment named the start of its Slurm job. But a script of the user's own that runs a second command after its `stratum train` was killed has one start for both,
and so still trained a few epochs on. The test now stays in one job.

**Cost.** None.
