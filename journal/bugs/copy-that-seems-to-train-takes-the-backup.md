# A copy that seemed to be training took its original's backup

**Found by** the testing of the promises' limits.

**How it showed.** With a bucket that was silent for 6 s, a copy on the same host trained on its own agents, and pruned the original's backup from 31 epochs to 4. A copy that was made while its run trained took the backup with no fault. The original was then refused as a copy.

**Cause.** A folder whose machines may be training is allowed the backup, since it may have attached to the run. Both copies looked so.

**Fix.** That allowance takes the other folder's credentials, and a folder with none has no machines. A copy whose original is in sight, with the same writer and backup, is refused without asking the backup. The keeper's refusal alone would not do, as a detached copy's agents have the original's writer.

**Cost.** None.

**Test.** `test_nor_does_one_on_the_same_host` in `tests/test_backup_slow.py`, and `test_a_copy_of_a_folder_that_was_training_takes_no_backup` in `tests/test_backup_claims.py`.
