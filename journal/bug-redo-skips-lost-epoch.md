# A redo trained through a lost epoch without saving it

**Found by** the testing of runs' histories.

**How it showed.** A run with `save_every = 10` had ended at epoch 62, its best, and lost it. `--redo-lost-epochs` with more epochs ended well, and 62 could never be exported. Where the records were lost too, a redo under another `save_every` dropped the best epoch, and one with `patience` added restarted for ever.

**Cause.** Only a run that still ended at such an epoch was refused.

**Fix.** A redo is refused, with the setting that mends it, if it would not save any lost epoch that the run keeps. The run's log says which is the best if no record does. No redo ends before the epoch that the run had reached.

**Test.** `test_a_redo_that_would_not_save_a_lost_epoch_is_refused` and the next in `tests/test_keeping.py`.
