# A copy that had trained as far as its moved original took that one's records

**Found by** reading [the guard on such copies](copy-whose-original-has-moved.md).

**How it showed.** A run was copied at epoch 6, trained to 12 under Ray with `keep_epochs = 1`, and moved. The copy trained to 12 on one host, keeping all. Once it had trained on under Ray, `kept/` had only epochs 0, 2, 12 and 13, and the rest survived only in the emulated machines' stores.
With `save_every = 6` in the original and a copy at 14, `export` said that the copy's epoch 8 had never been saved. Under Slurm the first case lost nothing, as a mirror wins a tie. No weights were wrong.

**Cause.** The guard compared only the numbers of the last epochs, and the machines' commit log then counted as the copy's.

**Fix.** The machines' last record is held to the folder's of that epoch, in what it keeps and what it has skipped.

**Not chosen.** Comparing whole records, with their times, would also refuse a moved run that had once trained an epoch again. So two folders still pass if they saved other epochs on the way and have alike last records.

**Cost.** A moved folder reads one more record. One that has redone epochs with another `save_every` or `keep_epochs`, and meets a host from before that, needs its `credentials/` removed.

**Test.** `check_a_copy_that_is_as_far_keeps_its_epochs` in `tests/schedulers/copies.py`, under both schedulers.
