# `predict` erased the failure of a detached run

**Found by** the testing that records clients' requests.

**How it showed.** A run failed with no `stratum train`, and `status` gave the reason. After one `predict` it said only `stopped`, and the log never got `failed`.

**Cause.** The reason belongs to the machines' assignment, which a pass replaces.

**Fix.** A command that borrows the machines of such a run first follows it to its end, as `stratum train` would. The log gets the epochs that it lacks, and then the failure.
The failure alone would not do, as a log with an ending passes for having every epoch.

**Test.** `test_a_run_that_has_failed_while_detached_keeps_its_reason_through_predict` in `tests/test_failed_runs.py`.
