# After a restore, `verify` misses an older epoch that the backup had damaged

**Found by** the testing of backups.

**How it showed.** With `keep_epochs = "all"` and one flipped bit in epoch 3 of the backup, the restore named that epoch. Both `verify`s then failed for good, and each `train` said that the backup was not completed.

**Cause.** A restore gives up only the epochs that the backup never had. A damaged one is a true loss, and stays due for as long as it is kept.

**Not fixed.** No change was tried. To give it up, the keeper would have to remove the bad copy, of which most shards are good, and a machine that comes back may yet have the rest. `--from` the backup gives a run that passes.

**Test.** `test_a_restore_gives_up_an_older_epoch_that_is_damaged` in `tests/test_backup_claims.py` is expected to fail.
