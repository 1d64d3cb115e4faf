# Under Slurm, a backup landed on a compute host

**Found by** the testing of launchers.

**How it showed.** A `backup` on the login machine's own disk stayed empty, while `status` called it current.

**Cause.** The command in the batch job made the folder wherever it ran.

**Fix.** The login machine claims the backup before it submits. A batch job that does not see that claim is refused before it trains.

**Cost.** Such a job is refused only once it has waited in the queue.

**Test.** `tests/schedulers/test_slurm_sites.py::test_so_is_a_backup`.

**Not chosen.** A refusal before submitting cannot be right, since a login machine may export its own disk.
