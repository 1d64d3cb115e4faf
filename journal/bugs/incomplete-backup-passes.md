# A finished run's backup passed while it lacked kept epochs

**Found by** the testing of the promises' limits.

**How it showed.** `train` was killed while it filled in the epochs that its backup had skipped. That lacked 239 of 501, yet `verify BACKUP` passed and `status` told of no lag.

**Cause.** A backup was held only to its own index.

**Fix.** Once it has the run's last epoch, each copy's record names the saved epoch before it, which must be there too if it is kept and was not given up. The index is now written before the filling begins, since a backup without one is not held to this: it is an earlier release's, or was too full to note a lower `keep_epochs`.
The backup of a run that has not finished may skip epochs, as before.

**Cost.** None in requests, but for one early index.

**Test.** `test_a_backup_that_has_yet_to_get_older_epochs_does_not_pass` in `tests/test_backup_slow.py`.

**Tried again.** The testing of this fix found that a backup now fails for good if it lacks an epoch that its run has lost too. The run's own `verify` always did, and the backup cannot know, so that stays.
`test_a_backup_that_has_all_that_its_run_has_left_passes_or_is_warned_of` in `tests/test_backup_claims.py` is expected to fail. A restore by the third release has no test.
