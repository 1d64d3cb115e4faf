# An assignment that a full disk refused was never written

**Found by** the testing of leads.

**How it showed.** Disks filled, `keep_epochs` was lowered, and the run went on. After a later blackout it stayed stalled.

**Cause.** The write was tried once.

**Fix.** It is tried until it succeeds, or another assignment is in force.

**Test.** `test_an_assignment_that_a_full_disk_refused_is_written_later` in `tests/test_keeping.py`.
