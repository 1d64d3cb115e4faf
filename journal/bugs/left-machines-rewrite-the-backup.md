# Machines that a run had left rewrote its backup

**Found by** the testing of recorded histories.

**How it showed.** After a move to another launcher, the old agents put their old job into the backup, and `predict` from it waited for them for ever.

**Cause.** A machine's keeper never compared its assignment with the backup's.

**Fix.** It stops if the backup's is newer.

**Test.** `test_identity.py::test_machines_that_a_run_has_left_leave_its_backup_alone`.
