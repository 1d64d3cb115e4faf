# A backup got past the guard on a stranger's places

**Found by** the testing of the fixes.

**How it showed.** `predict BACKUP` opened a dataset's URL that it refused of the same run's folder. `verify --recompute` made a backup at a place that it had said it left out.

**Cause.** A restore set the job's `run` to its scratch folder, which then counted as lying where it was trained. The mark of a wrong epoch went to whatever backup the folder named.

**Fix.** Only the user's own backup, in the place that its job names, is trusted. A place that is left out gets the mark only if it has that run's epochs already.

**Cost.** `predict` from a backup that is not in its job's place needs `--dataset` for a dataset in a bucket, unless the user has trained with that URL.

**Test.** `test_identity.py::test_a_strangers_backup_and_folder_choose_no_place`.
