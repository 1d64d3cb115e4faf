# An error of reading made a run forget what it had inherited

**Found by** a lead from reading the code.

**How it showed.** After a passing EIO, `verify --recompute` trained an inherited epoch under the new rate, and marked it as wrong.

**Cause.** `train` took an unreadable assignment for none.

**Fix.** The error ends the command, also where it is an emulated machine's copy that cannot be read. So does a `machines/` that cannot be listed, which passed for an empty one. What was inherited is part of the comparison of jobs.

**Cost.** A passing error of reading fails `train`, which must then be typed again.

**Test.** `test_identity.py::test_errors_of_reading_make_no_run_forget_what_it_inherited`.
