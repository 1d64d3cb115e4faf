# The agents of a Slurm prediction trained the run on

**Found by** the testing of Ray and Slurm.

**How it showed.** A job's processes were all killed at epoch 12. The job of a later `predict` trained 10 to 50 more epochs, pruned epoch 12, and stalled for want of it.

**Cause.** An agent takes up the assignment in its store as it starts. On the same hosts, or with a site's etcd, a coordinator was elected before the command had issued its own.

**Fix.** An assignment names the start of the Slurm job that issued it. An agent of another start still reports it and serves its epochs, but does not join its etcd.

**Cost.** The assignment has one more field.

**Test.** `tests/schedulers/test_slurm_endings.py::test_a_later_jobs_agents_do_not_train_on_where_a_killed_job_left_off`.

**What stays.** A script of the user's own that runs a second command after its `stratum train` was killed has one start for both, and so still has that window.
