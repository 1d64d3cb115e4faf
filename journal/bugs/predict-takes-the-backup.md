# `predict` in a run's first folder took the backup from its second

**Found by** the testing of the fixes of backups. A fix had brought it.

**How it showed.** `train` was detached, and a second folder attached and stopped the run. After a `predict` in the first folder, `train` in the second was refused as a copy.

**Cause.** A pass completes the backup of a run that its folder has not seen end, and that claims the backup for this folder. The first folder never sees the end.

**Fix.** A pass leaves a backup alone whose last folder is another that still holds the run.

**Test.** `test_predict_leaves_the_backup_to_the_folder_that_has_gone_on` in `tests/test_backup_claims.py`.

**Tried again.** Ray was left out at first, as its machines go with the command. But a second folder that has seen the run end has completed the backup itself, and one that has not
takes it back unasked. So under Ray a pass leaves it to a folder that has seen the end. `test_a_prediction_leaves_the_backup_to_the_folder_that_has_gone_on` in
`tests/schedulers/test_ray_giving_back.py` shows it. It costs a few small reads, for at most 3 s.
