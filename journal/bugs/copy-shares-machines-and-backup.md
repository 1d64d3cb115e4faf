# A copy of a run's folder shared the original's backup and machines

**Found by** the testing of the fixes, and a look for siblings.

**How it showed.** A copy took the backup over with `--redo-lost-epochs`. The original, on machines that had seemed gone, took it back and pruned the copy's last epoch. A copy could also train on the original's agents.

**Cause.** A copy has its original's id, writer and credentials, and a restore kept the writer of any folder that had one.

**Fix.** A restore into another folder than the backup's last draws a new writer. A copy that could reach machines or a site's etcd is refused while it has the credentials of an original that is still in place.

**Cost.** A copy of a run's folder needs new credentials and a `backup` of its own.

**Test.** `test_identity.py::test_its_backup_outlives_new_credentials_and_a_move_and_is_no_copys` and `test_a_copy_of_a_folder_leaves_the_originals_machines_alone`.

**Tried again.** The testing of upgrades found that a copy of a run of f70ca5ab still took the backup, which names no folder. The copy's own assignment names the original, and now stands in
(`test_stored.py::test_a_copy_does_not_take_its_backup`).
