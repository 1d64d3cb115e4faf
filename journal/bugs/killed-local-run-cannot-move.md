# A killed local run waited for its emulated machines

**Found by** the testing of the operator's tools.

**How it showed.** Moved to real machines, it stalled for good on `m0` and `m1`.

**Cause.** The new job's launcher decided whether the old machines might still be training.

**Fix.** The filed assignment's launcher does too.

**Test.** `test_identity.py::test_a_local_run_that_was_killed_moves_to_machines_and_needs_no_old_keys`.

**Tried again.** The record of clients' requests found the same stall on machines that the run had had before, since those have an assignment. The etcd of a launcher that goes with its command now
counts as retired there too. `test_identity.py::test_a_local_run_that_was_killed_returns_to_machines_that_it_has_had` shows it.
