# `verify` failed on a run that was restored from a backup that lagged

**Found by** the testing of the fixes.

**How it showed.** After a sound restore, `verify` said that kept epochs had no copy. With `keep_epochs = "all"` it said so for good, which hid any real loss.

**Cause.** A backup that lags skips epochs, and the restored record still counts them as kept.

**Fix.** A restore notes the gaps between the epochs that it found, and the run's assignment carries them. `verify` passes over an epoch in a gap of which nobody has a copy, unless it is the best.

**Not taken.** Raising the record's `kept_from`, as `--from` does, would have had the machines remove every restored epoch before the last gap.

**Cost.** The assignment has one more field.

**Test.** `tests/test_backup.py::test_a_restored_run_misses_only_the_epochs_that_its_backup_had`
