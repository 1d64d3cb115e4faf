# A pipe in a backup hung commands

**Found by** the testing of the guards.

**How it showed.** `status`, `verify` and `export` waited for ever on a pipe, and a link to `/dev/zero` filled the memory.

**Cause.** A backup's folder was read without the check for plain files that a run's has.

**Fix.** `FolderStore` uses that check. The keeper replaces such a file.

**Test.** `test_backup_damage.py::test_no_file_takes_more_than_its_own_epoch_with_it`.
