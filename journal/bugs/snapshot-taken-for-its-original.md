# A snapshot of a run's folder passed for the folder itself

**Found by** the testing of Ray and Slurm.

**How it showed.** A copy on another volume had its original's inode number. `predict` there was not refused, and swapped the copy's epochs for the original's later ones.

**Cause.** Equal inodes were taken for one folder that is mounted twice. Devices cannot settle that, since two mounts of one export may differ in them.

**Fix.** If the inodes are equal and the devices differ, the command makes a hidden file in its own folder, and looks for it in the other. A folder that takes no file passes, as before.

**Test.** `test_so_does_a_snapshot_that_has_its_inode` in `tests/test_identity.py`.

**Cost.** None.

**Siblings,** from reading. Three more places compared inodes alone, and now use that look, `RunFolder::is_at`. With no backup, a first folder gave epoch 6 as the latest when a second with its inode had gone on to 9.
A snapshot was called older than its original's backup, and was told of that one's waiting Slurm job. The tests are `test_a_folder_is_not_taken_for_a_later_one_with_its_inode` and `test_a_snapshot_is_a_run_of_its_own_like_any_copy`
in `tests/test_backup_claims.py`, and `test_a_snapshot_with_the_folders_inode_waits_for_no_job` in `tests/schedulers/test_slurm_queue.py`.
