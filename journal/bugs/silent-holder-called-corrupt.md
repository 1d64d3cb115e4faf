# N1: `verify` said `corrupt` when a holder was only silent

**How it showed.** In the first check of the promises, 40 calls failed as `corrupt` while a machine was away and no copy was bad.

**Cause.** Too few good copies were called corrupt, whoever had not been read.

**Fix.** That of B3. What is missing is lost only if every machine was read. Otherwise it is `unchecked`, the silent machines are named, and the exit code is 1.

**Test.** `test_a_run_that_went_on_alone` and `test_a_finished_run_is_read_from_its_folder` in `test_answers.py`, which allow no `(corrupt)`.

**Cost.** None.
