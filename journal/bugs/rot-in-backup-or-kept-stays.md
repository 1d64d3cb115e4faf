# Rot in a backup or in `kept/` was never mended

**Found by** the testing of the operator's tools.

**How it showed.** `verify` said that `train` restores a corrupt epoch, and `train` left it corrupt.

**Cause.** The keeper read only the newest epoch again, and nothing looked after a local run's `kept/`.

**Fix.** The keeper reads every kept epoch again after 100 times as long as it last took, and at the run's end, for at most 30 s a round beside the latest and the best. A local run mends `kept/` from its machines' folders when it ends.

**Cost.** The backup is read through again from time to time, and that lengthens a run's end.

**Test.** `test_backup_damage.py::test_no_file_takes_more_than_its_own_epoch_with_it`, and `test_identity.py::test_from_takes_all_kept_epochs_or_has_not_begun`.
