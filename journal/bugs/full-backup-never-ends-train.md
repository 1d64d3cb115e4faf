# With a full backup, `train` never ended

**Found by** the record of clients' requests. [A fix](full-backup-never-recovers.md) had brought it.

**How it showed.** The disk was still full after one epoch had been removed. `train` logged `finished` and spun for good, with no warning, and `verify` called the backup corrupt.

**Cause.** The new index was made from the old one, and so still listed what had been removed. That was surplus again in every round, which counted as progress.

**Fix.** The index leaves the surplus out, and only a copy that has really gone counts as progress. If the index cannot be written first, it is removed until it can be. Meanwhile `verify` cannot miss an epoch whose whole folder is lost, unless a restore needs it.

**Cost.** A full backup can be without its index for a while.

**Test.** `test_one_that_stays_full_is_sound_and_train_ends_with_a_warning` in `tests/test_full_backup.py`.
