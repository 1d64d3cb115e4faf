# A backup that only machines had written had no names

**Found by** the testing of backups and upgrades.

**How it showed.** A run was detached before its first epoch. A restore on a dataset with other ids passed, and every id got another row.

**Cause.** The names came from the run's folder, which machines do not have.

**Fix.** The assignment carries the digests of the files of names, and they stand in. Describing the run sooner would still have failed in an outage of the backup.

**Cost.** The assignment has one more field, and a restore under other names is refused.

**Test.** `tests/test_identity.py::test_a_dataset_with_other_ids_is_refused`
