# Under Slurm, results stayed on a compute host

**Found by** the testing of launchers.

**How it showed.** `predict --parts` exited with 0 and left nothing in a folder of the login machine. `predict` of a backup failed with no reason.

**Cause.** The batch job made the folder on its own host. A backup was restored beside the result, where the job could not even write its log.

**Fix.** The login machine marks the folder. A job that does not see the mark writes into the run's folder, and the login machine moves the parts, `parts.json` last. A Slurm run's backup is restored within itself, which the compute machines see. A job that leaves no log is told as that.

**Test.** `tests/schedulers/test_slurm_sites.py::test_results_reach_the_login_machines_own_disk`.

**Cost.** Such parts are written twice, and need room in the run's folder.

**What failed.** The testing of this fix broke it twice. A job was known as submitted by its name, which the user's own may share, so its script now sets a variable.
And a copy of the backup may lie where no compute machine sees it, so only the job's own `backup` is restored within itself.
