# The backup of a moved project served a wrong epoch

**Found by** reading.

**How it showed.** A project was moved with its run and its backup. `verify --recompute` found epoch 5 wrong, and `export` of the backup still gave epoch 6.

**Cause.** The run's folder has the backup's absolute path. The mark went to a new backup at the old place.

**Fix.** A command with no job file looks for the backup where it would lie had both moved together, and then at its old path. It takes a folder that has epochs of this run and is open to it. That replaces the special case in `verify --recompute` for a backup with no note, and `status` uses it too.

**Test.** `test_the_mark_of_a_wrong_epoch_follows_a_project_that_has_moved` in `tests/test_backup_claims.py`.
