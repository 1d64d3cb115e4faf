# One bad file made a whole backup useless

**Found by** the testing of the operator's tools and the guards.

**How it showed.** After a flipped bit in `stratum-backup.json` or `run.json`, or the loss of the second, no epoch could be had, and `status` called the backup current. An empty object in a bucket stopped every restore.

**Cause.** Those files were there once, and the keeper went by its memory of having written them. A bucket's answer to a range of an empty object passed for an outage.

**Fix.** Each file that serves more than one epoch has a twin, and every round compares both with what they should be. The owner is also found by listing. With no keeper at work, `status` looks at the backup itself. A round costs about ten more small requests. A backup of the earlier release gets its twins from the next `train`; until then the loss of its `run.json` is refused, as the marks on wrong epochs go with it.

**Test.** `test_backup_damage.py::test_no_file_takes_more_than_its_own_epoch_with_it` and the two after it.
