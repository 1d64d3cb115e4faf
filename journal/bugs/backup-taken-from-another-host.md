# A folder took a backup whose run was on another host

**Found by** the testing of backups.

**How it showed.** With a bucket that needed over 3 s to be listed, a copy on another host trained with no word, and pruned the original's backup from 121 epochs to 5. And `predict` in a first folder took the backup from a second on another host, whose `train` was then refused.

**Cause.** Only the first check compared hosts, and it passes if it gets no answer. `predict` looked for the second folder, and took one that it could not see for gone.

**Fix.** The claim and the keeper of `stratum train` compare hosts too, unless the folder attaches, its machines may be training, or Slurm runs the command. `predict` leaves a backup alone that was last written from another folder on another host. The listing is [faster](slow-backup-called-silent.md) too.

**Tried again.** `verify --recompute` still took the backup when it had a new verdict, as a mark that never arrived would be a wrong answer. Now its keeper compares hosts too, and the verdict goes into `run.json` by itself, if the backup's record of that epoch has the same weights.
So a run that has only moved still marks its backup, and a copy prunes nothing. `test_a_mark_from_a_copy_on_another_host_leaves_the_backup_to_the_original` shows both.

**Test.** `test_a_copy_on_another_host_takes_no_backup_that_answers_late` in `tests/test_backup_slow.py`, and `test_predict_leaves_the_backup_to_the_folder_that_has_gone_on[other]`.

**Cost.** None.
