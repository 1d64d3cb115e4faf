# A detached Ray run was given back in the middle of its last backup

**Found by** the testing of launchers.

**How it showed.** An epoch that took over 90 s to upload never reached the backup, and the log said `finished`.

**Cause.** Machines leave the backup to any command that they hear, and `stratum collect` kept none.

**Fix.** `collect` completes the backup before it collects, and so before the machines go. The testing of the cluster's leads found the same fault in `predict`,
so every command that borrows a finished run's machines does that first.

**Test.** `tests/schedulers/test_ray_giving_back.py::test_a_collector_completes_the_backup`.

**Cost.** The machines are held during that upload.
