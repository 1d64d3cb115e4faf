# A job that kept all its epochs was accepted, and filled its disks

**Found by** the review of the known issues.

**Cause.** With `keep_epochs = "all"`, a job of 1,000 epochs or more, or one with `patience`, was taken to stop early, and only warned.

**Fix.** All of its epochs are counted, and the refusal gives the `keep_epochs` and the `epochs` that fit. The warning, the second search and the rule against moves that lose room are gone.

**Cost.** A job that would have stopped in time is refused too, until it states a number.

**Test.** `test_a_long_run_that_cannot_keep_all_its_epochs_is_refused` in `tests/test_disks.py`.
