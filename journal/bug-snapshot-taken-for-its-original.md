# A snapshot of a run's folder passed for the folder itself

**Found by** the testing of Ray and Slurm.

**How it showed.** A copy on another volume had its original's inode number. `predict` there was not refused, and swapped the copy's epochs for the original's later ones.

**Cause.** Equal inodes were taken for one folder that is mounted twice. Devices cannot settle that, since two mounts of one export may differ in them.

**Fix.** If the inodes are equal and the devices differ, the command makes a hidden file in its own folder, and looks for it in the other. A folder that takes no file passes, as before.

**Test.** `test_so_does_a_snapshot_that_has_its_inode` in `tests/test_identity.py`.

**Cost.** None.
