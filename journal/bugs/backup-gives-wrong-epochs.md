# A backup gave epochs that were proved wrong

**Found by** the testing of the operator's tools.

**How it showed.** After `verify --recompute` had marked an epoch, the backup exported it and a restore trained on from it.

**Cause.** Only a `train` that was allowed to train started the keeper.

**Fix.** `verify --recompute` and a `train` that refuses a marked run both bring the backup up to date, or warn. A restore into an older folder adds the backup's marks to it.

**Cost.** `verify --recompute` and a refused `train` wait for a round of the backup before they end.

**Test.** `test_backup_damage.py::test_the_mark_of_a_wrong_epoch_reaches_it`.
