# An interrupted `export` leaves hidden files (open)

**Found by** the testing of the promises' limits.

**How it shows.** Ctrl-C leaves `.weights-*` and `.stratum-draft-*` beside the output, each up to the size of an epoch. No later command removes them.

**Cause.** The signal ends the process at once.

**Why it stays.** No fix was tried. It costs only room.

**Test.** `test_an_export_that_is_interrupted_leaves_nothing` in `tests/test_backup_slow.py` is expected to fail.
