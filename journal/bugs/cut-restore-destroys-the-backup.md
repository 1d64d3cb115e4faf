# After a killed restore, a new run pruned the backup

**Found by** the testing of the operator's tools.

**How it showed.** `train --redo-lost-epochs` was killed while it copied. Plain `train` then began at epoch 0, even with another job, and pruned the only copies.

**Cause.** The folder owned the backup by its credentials, and counted as new because it had no assignment.

**Fix.** `identity.json` says that the folder is being filled, before the backup is taken over. Until the assignment is written, every other command refuses the folder. A folder that holds no run never writes to a backup that has epochs, whatever credentials it has.

**Cost.** A folder whose restore was cut off serves no command until that restore is repeated.

**Test.** `test_identity.py::test_a_restore_that_is_cut_off_passes_for_no_run`.
