# A backup could be put in another's place

**Found by** the testing of the guards and the operator's tools.

**How it showed.** A `backup` that named a run's folder made that run give another job's weights. A second run took a backup that had no epoch yet. A link led a backup into its own run, and another user's folder was accepted.

**Cause.** A place was judged by its spelling, was free until it had an epoch, and was a backup if it had one file. Its owner was checked only if Stratum made it.

**Fix.** Places are compared once links are followed, and their owner is checked. A run's folder is never a backup. A run lays its claim before it trains, and then lists the others, so two that start together cannot both win. A path that is not UTF-8 is refused, where it was changed in silence.

**Cost.** `train` exits with 2 for such a `backup`, and a run writes its claim before it trains.

**Test.** `test_identity.py::test_a_backup_that_can_never_work_is_refused`.
