# One Ctrl-C does not end the reading of a finished run's backup (open)

**Found by** the testing of the last fixes for backups.

**How it shows.** With 61 epochs in a bucket at 150 kB/s, `train` still ran 45 s after Ctrl-C, and said nothing. A second Ctrl-C ends it at once. Nothing is lost.

**Cause.** The first Ctrl-C stops training and has the backup completed, and `Keeper::finish` does not tell copying from checking. Since [a finished run reads all of its backup](bug-large-backup-never-mended.md), that wait has no bound but the backup's size.

**Why it stays.** No fix was tried. The reading could end at the first Ctrl-C, once the latest epoch has been copied.

**Test.** `test_one_ctrl_c_ends_the_reading_of_a_complete_backup` in `tests/test_backup_slow.py` is expected to fail.
