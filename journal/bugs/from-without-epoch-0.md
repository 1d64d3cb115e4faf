# A run that began without epoch 0 or its best never passed `verify`

**Found by** the testing of the fixes to clusters.

**How it showed.** `--from` a backup that had lost epoch 0 or its best went on with a warning. The new run and its backup then failed `verify` for ever, which masked true faults.

**Cause.** The new run noted its gaps as a restored one does, and those never include epoch 0 or the best. Its backup wanted both before any later epoch.

**Fix.** What the run has inherited now lists those that the old run had lost. `verify`, the backup and the collecting of epochs leave out just these. The list travels with the assignment, so it outlives a restore. To refuse `--from` instead would have cost the sound epochs.

**Test.** `test_nor_is_its_epoch_0_or_its_best` in `tests/test_from.py`, which also shows that a later loss still fails `verify`.

**Cost.** None.
