# `verify` misjudged backups

**Found by** the testing of the operator's tools, and the recorded histories.

**How it showed.** It passed a backup whose best epoch had a damaged manifest, and failed about one call in 100 on a sound backup that was being pruned.

**Cause.** A damaged manifest looked like an unfinished upload, and a pruned epoch like a damaged one.

**Fix.** An index names the epochs that should be there, and loses one before it is pruned. `verify` holds the backup to that and to the best epoch, and tells only of epochs that are still due afterwards.

**Cost.** A backup has one more file, its index, which is written before each pruning.

**Test.** `test_backup_damage.py::test_no_file_takes_more_than_its_own_epoch_with_it` and `test_an_epoch_that_is_being_pruned_is_no_damage`.
