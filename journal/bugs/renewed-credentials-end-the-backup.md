# New credentials ended the backup

**Found by** the testing of the operator's tools, and a lead from reading the code.

**How it showed.** After the documented renewal, `train` took its own backup for another run's. Without credentials, a finished and collected run could not be read.

**Cause.** A run was known by the id of its credentials, and readers loaded them even if they needed no machine.

**Fix.** A run has [an id of its own](../run-identity.md). A folder whose run has ended is read without credentials.

**Cost.** A run's folder has one more file, `identity.json`.

**Test.** `test_identity.py::test_its_backup_outlives_new_credentials_and_a_move_and_is_no_copys`, `test_a_local_run_that_was_killed_moves_to_machines_and_needs_no_old_keys`, and `released/test_stored.py`, whose runs have no keys.
