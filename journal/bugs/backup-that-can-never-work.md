# A run ended well with a backup that could never work

**Found by** the testing of the guards.

**How it showed.** With an endpoint that lacked `http://`, the backup's thread panicked. `train` exited with 0, and `status` had no error.

**Cause.** A thread that had ended was taken for one that was done, and only a new run's backup was looked at before training.

**Fix.** Every `train` claims its backup first, and is refused if that is bad input. An outage holds it up for at most 6 s. A panic in a round is an error like any other.

**Cost.** A job with such a `backup` no longer trains, and an outage of the backup delays every start by up to 6 s.

**Test.** `test_identity.py::test_a_backup_that_can_never_work_is_refused`.
