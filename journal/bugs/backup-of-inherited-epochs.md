# The backup of a `--from` run passed `verify`, and could not be restored

**Found by** the testing of backup, restore and upgrades.

**How it showed.** The run began after epoch 6, and its best was 2. The host was lost when the backup had epochs 0 and 2. `verify` passed, and the restore ended in "no copy is left of epoch 6 or a later one".

**Cause.** A run never trains inherited epochs again. The keeper, `status` and `verify` all took any best epoch for one to go on from, and the keeper rested after copying it.

**Fix.** The keeper goes straight on to the latest epoch. While a backup has no good epoch from the last inherited one on, `status` gives it none and `verify` fails. `--from BACKUP` goes on from what it has.

**Cost.** `verify` fails on a sound backup of a `--from` run until it has an epoch to go on from.

**Test.** `tests/test_backup_damage.py::test_a_backup_with_only_older_inherited_epochs_does_not_pass_for_usable`. No test times the keeper's rest.
