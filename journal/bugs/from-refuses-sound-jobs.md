# `--from` refused what Stratum advises, and allowed what it should not

**Found by** the testing of the operator's tools, a researcher's study, and leads from reading the code.

**How it showed.** It refused a new `layer_precision`, the fix for a job that planning had refused, a module with fresh first weights on resuming, and any backup. It let a centered RMSprop turn momentum off.

**Cause.** Its list of what may differ was incomplete, and it filled the folder before planning.

**Fix.** The list is mended, and the epochs come after planning. Under Slurm they must come first, so there the job may change until it has been assigned. A run that has inherited keeps the first weights that it has on record. A backup is gone on from at its newest epoch.

**Cost.** `--from` refuses to turn RMSprop's momentum off, and a job that planning refuses has not begun, so `--from` must be repeated.

**Test.** `test_identity.py`, the tests of `from` and of Python's job files.
