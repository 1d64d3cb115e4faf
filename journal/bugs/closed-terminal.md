# A closed terminal left the log unfinished

**Found by** the newcomer's testing.

**How it showed.** After Ctrl-Z and a closed terminal, the metrics gave epoch 1's loss for a finished run. If it was closed in a stall, the count of stalled seconds went back, and later took in the whole pause.

**Cause.** SIGHUP killed `train`. The metrics took the epoch from the stores and its numbers from the log.

**Fix.** SIGHUP does what SIGTERM does, unless it was ignored at the start, as under `nohup`. Where the log is behind, the metrics take the latest epoch's record.

**Cost.** A script that relied on SIGHUP to kill `train` at once now waits for its orderly end.

**Test.** `test_a_terminal_that_is_closed_in_a_stall_ends_the_log` and `test_the_metrics_of_a_run_whose_log_is_behind_are_the_latest` in `tests/test_true_answers.py`
