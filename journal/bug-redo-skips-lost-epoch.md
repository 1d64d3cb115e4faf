# A redo trained through a lost epoch without saving it

**Found by** the testing of runs' histories.

**How it showed.** A run with `save_every = 10` had ended at epoch 62, its best, and lost it. `--redo-lost-epochs` with more epochs ended well, and 62 could never be exported.

**Cause.** Only a run that still ended at such an epoch was refused.

**Fix.** A redo is refused, with the setting that mends it, if it would not save any lost epoch that the run keeps.

**Test.** `test_a_redo_that_would_not_save_a_lost_epoch_is_refused` in `tests/test_keeping.py`.
