# D24: A redo hung with few `epochs`, and kept every epoch

**How it showed.** `saving/redo_hangs.py` never ended, and `saving/redo_keeps_every_epoch.py` needed the disk of `keep_epochs = "all"`.

**Cause.** The nodes stopped at `epochs`, short of the lost epoch. Nothing was removed while that lacked its copies.

**Fix.** Such a redo is refused before any node starts, with the number to set. During a redo, `keep_epochs` counts from the latest
epoch that has been redone and has all its copies.

**Test.** `test_a_redo_with_too_few_epochs_is_refused` and `test_a_redo_keeps_no_more_epochs_than_training_does` in
`test_lost_epochs.py` fail on the unfixed build (seen).

**Cost.** None.
