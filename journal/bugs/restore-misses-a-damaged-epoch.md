# After a restore, `verify` missed an older epoch that the backup had damaged

**Found by** the testing of backups.

**How it showed.** With `keep_epochs = "all"` and one flipped bit in epoch 3 of the backup, the restore named that epoch. Both `verify`s then failed for good, and each `train` said that the backup was not completed.

**Cause.** A restore gave up only the epochs that the backup never had. A damaged one stayed due for as long as it was kept.

**Fix.** A damaged epoch before the one that the run goes on from counts among the restore's gaps, unless the folder or a machine has it. The keeper takes it out of the index and removes only its manifest, since its good shards may be all that is left. A damaged best epoch is still missed.

**Cost.** A second restore says that the backup never had the epoch.

**Test.** `test_a_restore_gives_up_an_older_epoch_that_is_damaged` in `tests/test_backup_claims.py`.
