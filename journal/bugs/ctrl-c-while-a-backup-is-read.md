# One Ctrl-C did not end the reading of a finished run's backup

**Found by** the testing of the last fixes for backups.

**How it showed.** With 61 epochs in a bucket at 150 kB/s, `train` still ran 45 s after Ctrl-C, and said nothing. A second Ctrl-C ends it at once. Nothing is lost.

**Cause.** The first Ctrl-C stops training and has the backup completed, and `Keeper::finish` did not tell copying from checking. Since [a finished run reads all of its backup](large-backup-never-mended.md), that wait had no bound but the backup's size.

**Fix.** After Ctrl-C, a finished run's keeper checks no more older epochs. It still reads the latest and the best, and copies all that the backup lacks.

**Not changed.** `look_for_later_epochs` also waits through the first Ctrl-C. That Ctrl-C is what leads there, Ray's machines cannot be given back without its answer, and each of its requests to a host ends after 30 s.

**Cost.** Rot in an epoch that was not read waits for the next `train`.

**Test.** `test_one_ctrl_c_ends_the_reading_of_a_complete_backup` in `tests/test_backup_slow.py`.
