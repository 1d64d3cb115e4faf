# Epochs that a restore had given up were still waited for

**Found by** the testing of the promises' limits.

**How it showed.** A run that keeps all was restored from a backup with gaps. `--from` it was then refused, a change of launcher needed `--gone`, and later machines were not given back.

**Cause.** Only `verify` asked which epochs the restore had given up.

**Fix.** So do the collection, the change of launcher and `--from`. Such an epoch is still copied if a machine that answers has it.

**Cost.** None.

**Test.** `test_nothing_waits_for_an_epoch_that_a_restore_has_given_up` in `tests/test_backup_claims.py`.
